//! A replica that may misbehave. A driver uses it exactly like a [`Replica`].

use std::ops::{Deref, DerefMut};

use silverbrook_aggregation::adversary::Strategy as AggregationStrategy;
use silverbrook_replica::{Context, Message, Output, Replica, SubmitError};
use silverbrook_types::{BatchProof, SignedRequest, Time, ValidatorIndex, Verified};

use crate::attacker::Attacker;
use crate::strategies::Strategy;
use crate::{Coalition, Kind};

/// An attacking validator ticks at least this often.
const TICK_INTERVAL_MS: u64 = 20;

#[derive(Clone)]
pub struct Attack {
    pub kind: Kind,
    /// The validator is honest before this Unix time.
    pub onset_unix_ms: u64,
    /// Junk proofs per tick of 20 ms. The driver sets it to what fills the validator's links.
    pub junk_proof_count: usize,
    pub coalition: Coalition,
}

pub struct Participant {
    replica: Replica,
    adversary: Option<Box<Adversary>>,
}

struct Adversary {
    onset_unix_ms: u64,
    strategy: Box<dyn Strategy>,
    attacker: Attacker,
}

impl Attack {
    /// Whether `validator` follows `kind` at `unix_ms`. The driver asks this for the kinds that act
    /// outside the replica: on sockets, the HTTP API and state sync.
    pub fn is_active(&self, kind: Kind, validator: ValidatorIndex, unix_ms: u64) -> bool {
        self.kind.resolve(validator) == kind && unix_ms >= self.onset_unix_ms
    }

    /// How `validator` attacks aggregation at `unix_ms`, if it does.
    pub fn get_aggregation_strategy(
        &self,
        validator: ValidatorIndex,
        unix_ms: u64,
    ) -> Option<AggregationStrategy> {
        match self.kind.resolve(validator) {
            _ if unix_ms < self.onset_unix_ms => None,
            Kind::JunkProofs => Some(AggregationStrategy::create_junk()),
            Kind::Withhold | Kind::Colluding => Some(AggregationStrategy::WORST),
            _ => None,
        }
    }
}

impl Participant {
    /// Without an `attack`, the participant is the honest `replica`.
    pub fn new(replica: Replica, context: &Context, attack: Option<Attack>, seed: u64) -> Self {
        let adversary =
            attack.map(|Attack { kind, onset_unix_ms, junk_proof_count, coalition }| {
                let mut attacker = Attacker::new(context.clone(), junk_proof_count, seed);
                Box::new(Adversary {
                    onset_unix_ms,
                    strategy: kind.create_strategy(&mut attacker, coalition),
                    attacker,
                })
            });
        Self { replica, adversary }
    }

    pub fn handle_message(&mut self, now: Time, from: ValidatorIndex, mut message: Message) {
        let Some((strategy, attacker)) = activate(&mut self.adversary, now) else {
            return self.replica.handle_message(now, from, message);
        };
        attacker.collect_vote(from, &message);
        if let Message::Forward(requests)
        | Message::PartForward(requests)
        | Message::MergedForward(requests) = &mut message
        {
            requests.retain(|signed| strategy.admits_request(signed));
        }
        if let Some(message) = strategy.filter_message(attacker, from, message) {
            self.replica.handle_message(strategy.get_time(attacker), from, message);
        }
    }

    pub fn handle_request(
        &mut self,
        now: Time,
        request: Verified<SignedRequest>,
    ) -> Result<(), SubmitError> {
        let is_admitted = activate(&mut self.adversary, now)
            .is_none_or(|active| active.0.admits_request(&request));
        if is_admitted { self.replica.handle_request(now, request) } else { Ok(()) }
    }

    pub fn handle_proof(&mut self, now: Time, proof: BatchProof) {
        let proof = match activate(&mut self.adversary, now) {
            Some((strategy, attacker)) => strategy.filter_proof(attacker, proof),
            None => Some(proof),
        };
        if let Some(proof) = proof {
            self.replica.handle_proof(now, proof);
        }
    }

    pub fn handle_tick(&mut self, now: Time) {
        let Some((strategy, attacker)) = activate(&mut self.adversary, now) else {
            return self.replica.handle_tick(now);
        };
        if strategy.needs_signed_proposals() {
            self.replica.set_max_running_rounds(0);
        }
        for (from, message) in attacker.take_due_inputs() {
            self.replica.handle_message(strategy.get_time(attacker), from, message);
        }
        self.replica.handle_tick(strategy.get_time(attacker));
        if attacker.tick.try_acquire(now, TICK_INTERVAL_MS) {
            attacker.status = self.replica.get_status();
            strategy.handle_tick(attacker);
        }
    }

    pub fn poll_deadline(&self) -> u64 {
        let tick_ms = self
            .adversary
            .as_ref()
            .map(|adversary| adversary.attacker.now.monotonic_ms + TICK_INTERVAL_MS);
        self.replica.poll_deadline().min(tick_ms.unwrap_or(u64::MAX))
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        let Some(adversary) = &mut self.adversary else { return self.replica.poll_output() };
        let Adversary { onset_unix_ms, strategy, attacker } = &mut **adversary;
        while let Some(output) = self.replica.poll_output() {
            attacker.observe_output(&output);
            let is_active = attacker.now.unix_ms >= *onset_unix_ms;
            match output {
                Output::Send { to, message } if is_active => {
                    strategy.send_message(attacker, to, message)
                }
                Output::ServeHistory { to, height } if is_active => {
                    strategy.serve_history(attacker, to, height);
                }
                output => attacker.push_output(0, output),
            }
        }
        attacker.poll_output()
    }
}

impl Deref for Participant {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        &self.replica
    }
}

impl DerefMut for Participant {
    fn deref_mut(&mut self) -> &mut Replica {
        &mut self.replica
    }
}

/// Advances the adversary's clock, and returns its parts if it has turned.
fn activate(
    adversary: &mut Option<Box<Adversary>>,
    now: Time,
) -> Option<(&mut dyn Strategy, &mut Attacker)> {
    let Adversary { onset_unix_ms, strategy, attacker } = adversary.as_deref_mut()?;
    attacker.now = now;
    (now.unix_ms >= *onset_unix_ms).then_some((&mut **strategy, attacker))
}
