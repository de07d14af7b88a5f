//! Status messages, which repair lost certificates and publish each validator's profile.

use rand::{Rng, RngExt};
use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::{Recipients, Throttle, Time, ValidatorIndex, VerificationError};

use super::Replica;
use crate::{Message, PeerStatus, Profile};

const GOSSIP_INTERVAL_MS: u64 = 2 * RETRY_INTERVAL_MS;
/// A leader can leave up to a third of the validators out, and they are too few to replace it. So
/// for `REPAIR_PERIOD_MS` after a repair, a validator gossips this often.
const REPAIR_INTERVAL_MS: u64 = 40;
const REPAIR_PERIOD_MS: u64 = 1000;
/// The finality certificates that follow one reply.
const MAX_REPLY_CERTIFICATES: usize = 12;

pub struct Gossip {
    timer: Throttle,
    repair_timer: Throttle,
    /// When another peer than the leader last supplied a finalized height or its certificate.
    repaired_ms: Option<u64>,
    published_profile: Profile,
    /// Rule V1: a private number from 0 to 1, and whether it is below the standby probability.
    standby_draw: f64,
    is_standing_by: bool,
}

impl Gossip {
    pub fn new(published_profile: Profile, rng: &mut impl Rng) -> Self {
        let (timer, repair_timer) = Default::default();
        let (repaired_ms, standby_draw, is_standing_by) = (None, rng.random(), false);
        Self { timer, repair_timer, repaired_ms, published_profile, standby_draw, is_standing_by }
    }

    pub fn record_repair(&mut self, now: Time) {
        self.repaired_ms = Some(now.monotonic_ms);
    }

    pub fn is_repairing(&self, now: Time) -> bool {
        self.repaired_ms.is_some_and(|repaired_ms| now.since(repaired_ms) < REPAIR_PERIOD_MS)
    }
}

impl Replica {
    /// Lets the shell slow the chain while honest validators lack the capacity to aggregate.
    pub fn set_min_batch_interval_ms(&mut self, interval_ms: u64) {
        self.profiles.own_mut().min_batch_interval_ms = interval_ms.try_into().unwrap_or(u32::MAX);
    }

    pub fn set_prover_warm(&mut self, is_warm: bool) {
        self.profiles.own_mut().is_prover_warm = is_warm && self.is_ready();
    }

    /// Rule V1: whether this validator keeps its prover warm.
    pub fn is_in_prover_pool(&self) -> bool {
        self.is_ready() && self.gossip.is_standing_by
    }

    pub(super) fn update_settings(&mut self, now: Time) {
        self.apply_profile(self.context.index, self.profiles.own());
        self.settings = self.profiles.compute_settings();
        self.monitor.set_base_timeout_ms(self.settings.leader_timeout_ms);
        let (member_count, timeout_ms) =
            (self.context.members.member_count(), self.monitor.get_timeout_ms(now));
        self.watches.set_limits(self.settings.get_watch_limits(member_count, timeout_ms));
        let probability = self.profiles.compute_standby_probability(self.config.prover_pool_size);
        self.gossip.is_standing_by = self.gossip.standby_draw < probability;
    }

    pub(super) fn gossip_status(&mut self, now: Time) {
        let is_periodic = self.gossip.timer.try_acquire(now, GOSSIP_INTERVAL_MS);
        let is_late = self.gossip.is_repairing(now) || self.monitor.has_late_batch(now);
        if is_periodic || is_late && self.gossip.repair_timer.try_acquire(now, REPAIR_INTERVAL_MS) {
            let peers = self.peers.usable().sample(&mut self.rng, 1);
            self.send_status(Recipients::Listed(peers), false);
        }
        if self.gossip.is_repairing(now) {
            self.wake_after(now, REPAIR_INTERVAL_MS);
        }
        if !is_periodic {
            return;
        }
        let profile = self.profiles.own();
        if std::mem::replace(&mut self.gossip.published_profile, profile) != profile {
            self.send_status(Recipients::Peers, true);
        }
        if self.consensus.needs_reports() {
            for peer in self.peers.usable().as_slice().to_vec() {
                self.send_rejoin_query(peer);
            }
        }
    }

    pub(super) fn handle_status(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        status: PeerStatus,
        is_reply: bool,
    ) -> Result<(), VerificationError> {
        let PeerStatus { certificates, highest_finality, finalized_height, profile } = status;
        let certified_height = self.certificates.get_certified_height();
        let is_behind = certificates.get_round().next() < self.consensus.get_round()
            || certificates.get_term() < self.consensus.get_term()
            || finalized_height < certified_height;
        // One height may be a certificate of the leader that is still in flight.
        if highest_finality.statement.height > certified_height.next() {
            self.gossip.record_repair(now);
        }
        self.apply_profile(from, profile);
        self.consensus.apply_certificates(from, &certificates)?;
        self.certificates.add_certificate(highest_finality)?;
        if is_behind && !is_reply {
            self.send_status(from, true);
            let certificates = self.certificates.iterate_above(finalized_height);
            for certificate in certificates.take(MAX_REPLY_CERTIFICATES) {
                self.outbox.send(from, Message::FinalityCertificate(certificate.clone()));
            }
        }
        Ok(())
    }

    pub(super) fn send_status(&mut self, to: impl Into<Recipients>, is_reply: bool) {
        let status = Box::new(PeerStatus {
            certificates: self.consensus.get_certificates(),
            highest_finality: self.certificates.highest().clone(),
            finalized_height: self.finality.tip().height,
            profile: self.profiles.own(),
        });
        self.outbox.send(to, Message::Status { status, is_reply });
    }

    pub(super) fn send_rejoin_query(&mut self, to: ValidatorIndex) {
        if let Some(nonce) = self.consensus.get_query_nonce(to) {
            self.outbox.send(to, Message::RejoinQuery { nonce });
        }
    }

    fn apply_profile(&mut self, validator: ValidatorIndex, profile: Profile) {
        self.profiles.set_profile(validator, Some(profile));
        self.scheduler.set_profile(validator, profile);
        self.peers.set_capacity_hint(validator, profile.prover_thread_count);
    }
}
