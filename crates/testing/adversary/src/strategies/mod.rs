//! One strategy per file.

pub mod bad_pipelining;
pub mod bad_timestamps;
pub mod bad_votes;
pub mod censor;
pub mod colluding;
pub mod equivocate;
pub mod false_heights;
pub mod false_verdicts;
pub mod flood;
pub mod foreign_proofs;
pub mod inconsistent_shards;
pub mod junk_proofs;
pub mod junk_shards;
pub mod lying_reads;
pub mod mutate;
pub mod replay;
pub mod selective;
pub mod silent_collector;
pub mod silent_delegate;
pub mod silent_prover;
pub mod silent_relay;
pub mod sleeper;
pub mod slow_leader;
pub mod slow_prover;
pub mod small_junk;
pub mod split_pipeline;
pub mod split_proofs;
pub mod starve;
pub mod stop_reading;
pub mod withhold;

use silverbrook_replica::{Message, Output};
use silverbrook_types::{BatchProof, Height, SignedRequest, Time, ValidatorIndex};

use crate::attacker::Attacker;

/// Every default is the honest behaviour.
pub trait Strategy: Send {
    /// The message that the replica receives instead of `message`.
    fn filter_message(
        &mut self,
        _: &mut Attacker,
        _from: ValidatorIndex,
        message: Message,
    ) -> Option<Message> {
        Some(message)
    }

    /// Whether the replica receives a request that a client submits or a peer forwards.
    fn admits_request(&self, _: &SignedRequest) -> bool {
        true
    }

    /// The proof that the replica signs and broadcasts instead of its prover's `proof`.
    fn filter_proof(&mut self, _: &mut Attacker, proof: BatchProof) -> Option<BatchProof> {
        Some(proof)
    }

    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        attacker.send(to, message);
    }

    fn serve_history(&mut self, attacker: &mut Attacker, to: ValidatorIndex, height: Height) {
        attacker.push_output(0, Output::ServeHistory { to, height });
    }

    fn handle_tick(&mut self, _: &mut Attacker) {}

    /// Whether the replica has to send each block as a message of its own, which a pipelined one is not.
    fn needs_signed_proposals(&self) -> bool {
        false
    }

    /// The time that the replica sees.
    fn get_time(&self, attacker: &Attacker) -> Time {
        attacker.now
    }
}
