//! Keeps the epoch chain and the address book, and applies them to the peer links.
//!
//! The chain may be ahead of the replica: it grows with each seal that the replica finalizes, and with
//! each that a peer shows. Links, tokens and new requests follow its latest epoch at once.

mod exchange;
mod offers;
mod replicas;
mod rules;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silverbrook_network::{Network, PeerConfig};
use silverbrook_storage::Storage;
use silverbrook_types::{
    AddressBook, AddressRecord, CertifiedSeal, Epoch, EpochHistory, EpochPage, FinalityCertificate,
    Height, SealError, Signed, ValidatorIndex,
};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};

pub(crate) use self::exchange::fetch_epochs_until;
pub use self::exchange::fetch_peer_epochs;
pub(crate) use self::replicas::{ReplicaFactory, list_retired_validators};
pub(crate) use self::rules::get_max_rules_version;
use crate::clock::get_unix_ms;
use crate::config::AdvertiseConfig;
use crate::identity::Identity;
use crate::supervisor::Supervisor;
use crate::{NodeConfig, NodeError};

/// A validator whose key has been replaced runs on this long, so that its last messages leave.
const REKEY_LINGER: Duration = Duration::from_millis(200);
/// A removed one runs on this long, because it may be among the few that hold the seal's proof.
const REMOVAL_LINGER: Duration = Duration::from_secs(5);

pub(crate) struct Handles {
    pub config: Arc<NodeConfig>,
    pub identity: Arc<Identity>,
    pub supervisor: Supervisor,
    pub storage: Storage,
    pub network: Network,
    pub membership: Arc<Membership>,
}

/// Who the validators are, and where.
pub(crate) struct Membership {
    epochs: EpochHistory,
    addresses: Mutex<AddressBook>,
    /// What this validator's own record must say.
    advertised: Mutex<AdvertiseConfig>,
    latest_epoch: watch::Sender<Epoch>,
    /// Signals that the chain or the address book may have changed.
    changed: Notify,
    /// Signals that a peer has shown a valid seal that contradicts the chain.
    conflict_found: Notify,
    /// The last peer that claimed to be in an unknown epoch.
    suggested_peer: watch::Sender<Option<ValidatorIndex>>,
    offered_seals: Mutex<offers::OfferQueue>,
    /// The finalized height at the last query for its certificate, and the answer.
    last_certificate: Mutex<(Height, Option<FinalityCertificate>)>,
}

impl Membership {
    pub fn load(epochs: EpochHistory, storage: &Storage) -> Result<Self, NodeError> {
        storage.load_epochs(&epochs)?;
        Ok(Self::new(epochs, storage.read_addresses()?))
    }

    fn new(epochs: EpochHistory, mut addresses: AddressBook) -> Self {
        addresses.merge_records(&epochs.get_latest(), []);
        Self {
            advertised: Mutex::default(),
            addresses: Mutex::new(addresses),
            latest_epoch: watch::Sender::new(epochs.get_latest().epoch()),
            changed: Notify::new(),
            conflict_found: Notify::new(),
            suggested_peer: watch::Sender::new(None),
            offered_seals: Mutex::default(),
            last_certificate: Mutex::default(),
            epochs,
        }
    }

    pub fn subscribe_epoch(&self) -> watch::Receiver<Epoch> {
        self.latest_epoch.subscribe()
    }

    pub fn append_seals(&self, seals: &[CertifiedSeal]) -> Result<(), SealError> {
        self.epochs.append_seals(seals)?;
        let epoch = self.epochs.get_latest().epoch();
        self.latest_epoch
            .send_if_modified(|known| std::mem::replace(known, epoch.max(*known)) < epoch);
        self.merge_addresses([]);
        Ok(())
    }

    pub fn get_page(&self, known_epoch: Epoch) -> EpochPage {
        EpochPage::new(&self.epochs, known_epoch, self.addresses.lock().list_records())
            .with_earlier_seals(known_epoch, self.epochs.list_restarts())
    }

    pub fn publish_addresses(&self, identity: &Identity, advertised: &AdvertiseConfig) {
        *self.advertised.lock() = advertised.clone();
        self.renew_own_record(identity);
    }

    /// Signs a new record if the newest one differs from the configuration. A peer can supply one
    /// that this validator signed on a host that it has lost.
    fn renew_own_record(&self, identity: &Identity) {
        let advertised = self.advertised.lock();
        let published =
            self.addresses.lock().get_record(identity.index).map(|record| record.value.clone());
        // With a later key, even an empty record has to replace what an earlier key published.
        let has_genesis_key = identity.has_key_in(&self.epochs.get_epoch_at(Height(0)));
        let published =
            published.or(has_genesis_key.then(|| AdvertiseConfig::default().create_record(0)));
        let sequence = published.as_ref().map_or(0, |record| record.sequence);
        // Otherwise the merge would drop the new record, and signal a change for ever.
        let is_acceptable = sequence < u64::MAX && identity.has_key_in(&self.epochs.get_latest());
        if is_acceptable && published != Some(advertised.create_record(sequence)) {
            let record = advertised.create_record(get_unix_ms().max(sequence + 1));
            let domain = self.epochs.get_latest().committee.domain();
            self.merge_addresses([Signed::new(record, domain, identity.index, &*identity.keys)]);
        }
    }

    /// The latest committee, by validator index.
    pub fn list_peers(&self, config: &NodeConfig) -> Vec<Option<PeerConfig>> {
        let (latest, addresses) = (self.epochs.get_latest(), self.addresses.lock());
        let peers = latest.descriptor.iterate_members().map(|(member, record)| {
            let published = addresses
                .get_record(member.into())
                .and_then(|record| record.value.peer_address.as_ref());
            let address = published.or(config.peers.get(member.as_usize())).cloned();
            Some(PeerConfig { address, identity_key: record.get_identity_key()? })
        });
        peers.collect()
    }

    fn merge_addresses(&self, records: impl IntoIterator<Item = Signed<AddressRecord>>) {
        self.addresses.lock().merge_records(&self.epochs.get_latest(), records);
        self.changed.notify_one();
    }
}

pub(crate) fn start_epoch_service(handles: &Arc<Handles>, runtime: &Handle) {
    handles.supervisor.spawn_task("epoch exchange", runtime, exchange::poll_peers(handles.clone()));
    handles.supervisor.spawn_task(
        "epoch conflicts",
        runtime,
        exchange::check_conflicts(handles.clone()),
    );
    handles.supervisor.spawn_task("epoch updates", runtime, apply_changes(handles.clone()));
}

/// Stops the node once its key is retired or the ledger is restarted. It then starts again, if it has
/// the key of the latest epoch.
async fn apply_changes(handles: Arc<Handles>) -> Result<(), NodeError> {
    let Handles { config, identity, supervisor, storage, network, membership } = &*handles;
    let (mut stored_epoch, mut stored_digest) = (Epoch(0), AddressBook::default().compute_digest());
    loop {
        membership.renew_own_record(identity);
        let (latest, addresses) =
            (identity.epochs.get_latest(), membership.addresses.lock().clone());
        let (epoch, digest) = (latest.epoch(), addresses.compute_digest());
        let has_key = identity.has_key_in(&latest);
        if has_key && (epoch, digest) != (stored_epoch, stored_digest) {
            network.set_peers(membership.list_peers(config));
        }
        if std::mem::replace(&mut stored_epoch, epoch) != epoch {
            tokio::task::block_in_place(|| storage.write_epochs(&identity.epochs))?;
        }
        if std::mem::replace(&mut stored_digest, digest) != digest {
            tokio::task::block_in_place(|| storage.write_addresses(&addresses))?;
        }
        if has_key && !identity.can_sign_in(&latest) {
            tracing::info!(%epoch, "a quorum has restarted the ledger; starting again");
            supervisor.request_stop();
            return Ok(());
        } else if !has_key {
            let is_removed = !latest.committee.contains(identity.index);
            tracing::info!(%epoch, is_removed, "this validator's key is retired");
            if is_removed {
                membership.wait_until_epoch_is_shared(config).await;
            }
            tokio::time::sleep(if is_removed { REMOVAL_LINGER } else { REKEY_LINGER }).await;
            supervisor.request_stop();
            return Ok(());
        }
        membership.changed.notified().await;
    }
}
