//! The state that every part may read. Only the replica changes it.

use std::ops::Deref;

use silverbrook_broadcast::Receiver;
use silverbrook_chain::BatchStore;
use silverbrook_consensus::Consensus;
use silverbrook_finality::{CertificateStore, Finality};
use silverbrook_mempool::{Deadlines, GrantHistory, RequestHistory};
use silverbrook_peers::PeerTable;
use silverbrook_types::{Height, Lock, SignerSet, Time, ValidatorIndex};

use crate::Context;
use crate::settings::Settings;

pub struct SharedState {
    pub context: Context,
    pub settings: Settings,
    pub deadlines: Deadlines,
    pub peers: PeerTable,
    pub batches: BatchStore,
    pub consensus: Consensus,
    pub finality: Finality,
    pub certificates: CertificateStore,
    pub history: RequestHistory,
    pub grants: GrantHistory,
}

/// The shared state at one time.
pub struct View<'a> {
    pub now: Time,
    state: &'a SharedState,
}

impl SharedState {
    pub fn at(&self, now: Time) -> View<'_> {
        View { now, state: self }
    }

    pub fn get_leader(&self) -> ValidatorIndex {
        self.consensus.get_leader(0)
    }

    /// Rules B1 and O6: the site of `index`, and whether it may relay.
    pub fn describe_receiver(&self, index: ValidatorIndex, spared: &SignerSet) -> Receiver {
        let is_usable = self.peers.is_usable(index) && !spared.contains(index);
        Receiver { index, site: self.peers.get_site(index), is_usable }
    }

    /// Rule O4: the largest size class that gets a vote.
    pub fn get_max_size_class(&self) -> u8 {
        self.context.proof_system.get_max_cost().size_class
    }

    /// Rule F2: the locks on the chain, highest first. Rule D2 needs the batches up to the highest QC
    /// beside an early vote, so there are none while the chain lacks those.
    pub fn list_locks(&self) -> Vec<Lock> {
        let (tip, locks) = (self.consensus.get_certified().tip, self.consensus.iterate_locks());
        locks.rev().take_while(|lock| self.batches.is_ancestor(lock.tip, tip)).collect()
    }

    /// The highest height that is known to be under a quorum certificate.
    pub fn get_ordered_height(&self) -> Height {
        let tip = self.batches.get_batch(self.consensus.get_certified().tip);
        tip.map_or(self.finality.tip().height, |batch| batch.height)
    }
}

impl Deref for View<'_> {
    type Target = SharedState;

    fn deref(&self) -> &SharedState {
        self.state
    }
}
