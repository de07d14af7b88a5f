//! What an operator needs to know of a replica.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use silverbrook_peers::PeerTable;
use silverbrook_types::{Height, Round, Term, ValidatorIndex};

use super::Replica;
use crate::ComplaintReason;
use crate::leader::LARGE_COMMITTEE_SIZE;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub phase: Phase,
    /// Whether the validator has heard from a quorum and has caught up, so that it may serve reads.
    pub is_ready: bool,
    /// Rule O6: whether it responds so slowly that it leaves optional work to others.
    pub is_trailing: bool,
    pub term: Term,
    pub leader: ValidatorIndex,
    /// The validators' common value, without its growth after failed terms.
    pub leader_timeout_ms: u64,
    pub round: Round,
    pub ordered_height: Height,
    pub committed_height: Height,
    pub proved_height: Height,
    /// Finalized and durable here.
    pub finalized_height: Height,
    /// The highest height that this validator has seen a finality certificate for.
    pub certified_height: Height,
    /// The operations that this validator knows to be unsaved.
    pub pending_operations: usize,
    pub banned_validators: Vec<ValidatorIndex>,
    pub missing_validators: Vec<ValidatorIndex>,
    /// The terms in which this validator asked for another leader, by its first reason.
    pub complaint_counts: BTreeMap<ComplaintReason, u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    #[default]
    Booting,
    Recovering,
    Active,
}

/// The highest height that has passed each stage. Ordering and proving run side by side.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// Under a quorum certificate.
    pub ordered_height: Height,
    pub proved_height: Height,
    /// With a finality certificate.
    pub certified_height: Height,
}

impl Replica {
    /// Cheap enough to call after every tick.
    pub fn get_progress(&self) -> Progress {
        Progress {
            ordered_height: self.shared.get_ordered_height(),
            proved_height: self.shared.finality.get_proved_height(),
            certified_height: self.shared.certificates.get_certified_height(),
        }
    }

    pub fn get_status(&self) -> Status {
        let validators = || self.shared.context.committee.validators();
        let is_penalized = |&peer: &ValidatorIndex| {
            self.shared.peers.is_banned(peer)
                || self.budgets.are_votes_ignored(self.last_tick_ms, peer)
        };
        // Every validator boots for a round trip after a seal, which must not read as a lost quorum.
        let is_handing_over =
            self.boot_height.is_some() && self.changes.is_epoch_new(self.last_tick_ms);
        Status {
            phase: match self.shared.consensus.get_phase() {
                // Rule S6: it would recover again if it missed a seal, so it still counts against `f`.
                _ if !self.shared.consensus.record().is_complete() => Phase::Recovering,
                silverbrook_consensus::Phase::Booting if is_handing_over => Phase::Active,
                silverbrook_consensus::Phase::Booting => Phase::Booting,
                silverbrook_consensus::Phase::Recovering => Phase::Recovering,
                silverbrook_consensus::Phase::Active => Phase::Active,
            },
            is_ready: self.is_ready(),
            is_trailing: self.gossip.profiles().own().is_trailing,
            term: self.shared.consensus.get_term(),
            leader: self.shared.consensus.get_leader(0),
            leader_timeout_ms: self.shared.settings.leader_timeout_ms,
            round: self.shared.consensus.get_round(),
            ordered_height: self.shared.batches.get_promised_height(),
            committed_height: self.shared.batches.get_committed().height,
            proved_height: self.shared.finality.get_proved_height(),
            finalized_height: self.outbox.synced_height(),
            certified_height: self.shared.certificates.get_certified_height(),
            pending_operations: self.count_pending_operations(),
            banned_validators: validators().filter(is_penalized).collect(),
            missing_validators: validators()
                .filter(|&peer| !self.shared.peers.is_connected(peer))
                .collect(),
            complaint_counts: self.complaint_counts.clone(),
        }
    }

    /// See [`Status::is_ready`].
    pub fn is_ready(&self) -> bool {
        self.boot_height.is_some_and(|height| self.outbox.synced_height() >= height)
            && !self.lag.is_catching_up(
                self.last_tick_ms,
                self.has_quorum_of_links(),
                self.catch_up.is_fetching(),
            )
    }

    pub(super) fn has_quorum_of_links(&self) -> bool {
        self.shared.peers.usable().as_slice().len() + 1 >= self.shared.context.committee.quorum()
    }

    /// Rule V1: whether this validator keeps its prover warm.
    pub fn is_in_prover_pool(&self) -> bool {
        self.can_prove() && self.gossip.is_in_prover_pool()
    }

    /// Rule V1: whether a warm prover is of use, apart from passing delays. It is not at the leader of a
    /// large committee, nor once the profiles of faster peers have arrived after a start.
    pub fn is_on_standby(&self) -> bool {
        self.gossip.is_in_prover_pool()
            && self.leader.as_ref().is_none_or(|leader| leader.may_prove())
    }

    pub fn get_leader(&self) -> ValidatorIndex {
        self.shared.consensus.get_leader(0)
    }

    /// The least number of further shards that can complete a batch or a proof.
    pub fn count_missing_shards(&self) -> usize {
        self.dissemination.count_missing_shards()
    }

    pub fn peers(&self) -> &PeerTable {
        &self.shared.peers
    }

    /// Weaker than readiness, because a certified height that has lost its proof needs a new one.
    pub(super) fn can_prove(&self) -> bool {
        // Rule O6. A small committee may have no other prover.
        let is_spared = self.gossip.profiles().own().is_trailing
            && self.shared.context.committee.size() >= LARGE_COMMITTEE_SIZE;
        // A proof needs all earlier batches, and a validator that its relays have banned gets them late.
        let tip_height = self.shared.batches.get_tip().height;
        let is_behind = tip_height.next() < self.shared.certificates.get_certified_height();
        !is_spared && !is_behind && self.boot_height.is_some_and(|height| tip_height >= height)
    }

    fn count_pending_operations(&self) -> usize {
        let chain = self.shared.batches.iterate_branch(self.shared.batches.get_tip().id);
        let ordered_count: usize = chain.map(|batch| batch.operation_count).sum();
        // The senders of what a follower has queued forward it to the leader too.
        let queued_count = self.leader.as_ref().map_or(0, |_| self.queue.count_operations());
        self.forwarder.count_operations().max(ordered_count + queued_count)
    }
}
