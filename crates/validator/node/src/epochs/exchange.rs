//! Asks peers for newer seals and addresses, outside the authenticated links.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::seq::{IndexedRandom, IteratorRandom};
use silverbrook_network::call_public_handler;
use silverbrook_types::{
    AddressRecord, Digest, Epoch, EpochHistory, EpochPage, SealError, Signed, ValidatorIndex,
    encode,
};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::{Handles, Membership};
use crate::{NodeConfig, NodeError};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Applies without links to a quorum, and to the polls that peers suggest.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// Peers that start at the same time get this long to listen.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
/// With a third of the peers faulty or behind, all of these are once in 43 million starts.
const STARTUP_ANSWER_COUNT: usize = 16;

#[derive(BorshSerialize, BorshDeserialize)]
struct Query {
    known_epoch: Epoch,
    address_digest: Digest,
    /// Nobody can ask a validator that has moved, so it tells those that it asks.
    own_record: Option<Signed<AddressRecord>>,
}

impl Membership {
    /// `peer` has sent a message of an unknown epoch.
    pub fn suggest_peer(&self, peer: ValidatorIndex) {
        self.suggested_peer.send_replace(Some(peer));
    }

    pub fn answer_query(&self, bytes: &[u8]) -> Vec<u8> {
        let Ok(query) = borsh::from_slice::<Query>(bytes) else { return Vec::new() };
        query.own_record.into_iter().for_each(|record| self.merge_addresses([record]));
        let addresses = self.addresses.lock();
        let records = match addresses.compute_digest() == query.address_digest {
            true => Vec::new(),
            false => addresses.list_records(),
        };
        drop(addresses);
        encode(&EpochPage::new(&self.epochs, query.known_epoch, records))
    }

    /// Returns the latest epoch that the peer at `address` claims, if it answered.
    async fn query_peer(
        self: Arc<Self>,
        address: String,
        own_index: Option<ValidatorIndex>,
    ) -> Option<Epoch> {
        loop {
            let (known_epoch, addresses) =
                (self.epochs.get_latest().epoch(), self.addresses.lock().clone());
            let own_record = own_index.and_then(|index| addresses.get_record(index)).cloned();
            let query = encode(&Query {
                known_epoch,
                address_digest: addresses.compute_digest(),
                own_record,
            });
            let response =
                call_public_handler(&address, &query, EpochPage::MAX_BYTES).await.ok()?;
            let page: EpochPage = borsh::from_slice(&response).ok()?;
            match self.append_seals(&page.seals) {
                Ok(()) => self.merge_addresses(page.addresses),
                Err(error @ SealError::Conflict(_)) => {
                    tracing::error!(address, %error, "a peer follows another history")
                }
                Err(error) => {
                    tracing::debug!(address, %error, "a peer sent an invalid epoch chain")
                }
            }
            let epoch = self.epochs.get_latest().epoch();
            if epoch >= page.latest_epoch || epoch == known_epoch {
                return Some(page.latest_epoch);
            }
        }
    }

    /// Returns once an honest validator has the latest epoch. Until then this one may alone hold
    /// the certificate of the seal, which the others may be unable to form again without it.
    pub(super) async fn wait_until_epoch_is_shared(self: &Arc<Self>, config: &NodeConfig) {
        let committee = self.epochs.get_latest().committee.clone();
        loop {
            let addresses = self.list_peers(config).into_iter().filter_map(|peer| peer?.address);
            let mut epochs = self.query_peers(addresses).await;
            epochs.retain(|&epoch| epoch >= committee.epoch());
            if epochs.len() > self.epochs.get_latest().committee.max_faulty() {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the latest epoch of each peer that answers in time.
    async fn query_peers(self: &Arc<Self>, addresses: impl Iterator<Item = String>) -> Vec<Epoch> {
        let queries: JoinSet<_> = addresses
            .map(|address| timeout(QUERY_TIMEOUT, self.clone().query_peer(address, None)))
            .collect();
        queries.join_all().await.into_iter().flatten().flatten().collect()
    }

    /// The address of `preferred`, or else of a random validator other than `own_index`.
    fn choose_address(
        &self,
        config: &NodeConfig,
        own_index: Option<ValidatorIndex>,
        preferred: Option<ValidatorIndex>,
    ) -> Option<String> {
        let peers = (0..).map(ValidatorIndex).zip(self.list_peers(config));
        let peers = peers.filter(|(peer, _)| Some(*peer) != own_index);
        let addresses: Vec<_> =
            peers.filter_map(|(peer, config)| Some((peer, config?.address?))).collect();
        let found = addresses.iter().find(|(peer, _)| Some(*peer) == preferred);
        found.or(addresses.choose(&mut rand::rng())).map(|(_, address)| address.clone())
    }
}

pub(super) async fn poll_peers(handles: Arc<Handles>) -> Result<(), NodeError> {
    let Handles { config, identity, network, membership, .. } = &*handles;
    let (mut suggestions, mut queries) = (membership.suggested_peer.subscribe(), JoinSet::new());
    let (own_index, mut suggested_peer) = (Some(identity.index), None);
    loop {
        // A random peer is always asked too, so false suggestions cannot hide a seal.
        for peer in [None].into_iter().chain(suggested_peer.map(Some)) {
            if let Some(address) = membership.choose_address(config, own_index, peer) {
                queries.spawn(membership.clone().query_peer(address, own_index));
            }
        }
        while queries.try_join_next().is_some() {}
        sleep(MIN_POLL_INTERVAL).await;
        let has_quorum = network.list_connected_peers().len() + 1
            >= identity.epochs.get_latest().committee.quorum();
        let delay = if has_quorum { POLL_INTERVAL } else { Duration::ZERO };
        let is_suggested = timeout(delay, suggestions.changed()).await.is_ok();
        suggested_peer = suggestions.borrow().filter(|_| is_suggested);
    }
}

/// Before the links start: asks peers until `is_done` holds, or enough have shown nothing new. Returns
/// whether any has answered.
pub(crate) async fn fetch_epochs_until(
    membership: &Arc<Membership>,
    config: &NodeConfig,
    is_done: impl Fn() -> bool,
) -> bool {
    let (deadline, mut queries, mut answer_count) =
        (Instant::now() + STARTUP_TIMEOUT, JoinSet::new(), 0);
    while !is_done() && answer_count < STARTUP_ANSWER_COUNT && Instant::now() < deadline {
        // A stored address may be older than the configured one.
        let configured = config.peers.iter().choose(&mut rand::rng()).cloned();
        for address in configured.into_iter().chain(membership.choose_address(config, None, None)) {
            queries.spawn(membership.clone().query_peer(address, None));
        }
        sleep(MIN_POLL_INTERVAL / 4).await;
        let results = std::iter::from_fn(|| queries.try_join_next());
        answer_count += results.filter(|result| matches!(result, Ok(Some(_)))).count();
    }
    answer_count > 0
}

/// For a stopped validator: appends the seals that its configured peers have beyond `epochs`.
pub async fn fetch_peer_epochs(config: &NodeConfig, epochs: &EpochHistory) {
    let membership = Arc::new(Membership::new(epochs.clone(), Default::default()));
    membership.query_peers(config.peers.iter().cloned()).await;
}
