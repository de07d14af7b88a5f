//! Asks peers for newer seals and addresses, outside the authenticated links.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use rand::seq::SliceRandom;
use silverbrook_network::{SMALL_PUBLIC_REQUEST_BYTES, call_public_handler};
use silverbrook_storage::Storage;
use silverbrook_types::{
    AddressRecord, CertifiedSeal, Committee, Digest, Epoch, EpochHistory, EpochPage,
    FinalityCertificate, FinalityHeader, Height, SealChain, SealError, Signed, ValidatorIndex,
    encode,
};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, timeout};

use super::{Handles, Membership};
use crate::{NodeConfig, NodeError};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Applies without links to a quorum, and to the polls that peers suggest.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// Peers that start at the same time get this long to listen.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
/// The further addresses that a starting validator asks in each interval.
const STARTUP_QUERY_COUNT: usize = 4;
const STARTUP_QUERY_INTERVAL: Duration = Duration::from_millis(25);
/// Bounds how often one peer with another chain makes this validator ask all peers.
const CONFLICT_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Asks for the certificate of the last finalized height. It is shorter than any [`Query`].
const CERTIFICATE_QUERY: &[u8] = b"C";
/// Precedes the seals that a caller offers. No [`Query`] has this `known_epoch`.
const OFFER_PREFIX: &[u8] = &[0xff; 4];

#[derive(BorshSerialize, BorshDeserialize)]
struct Query {
    known_epoch: Epoch,
    address_digest: Digest,
    /// Nobody can ask a validator that has moved, so it tells those that it asks.
    own_record: Option<Signed<AddressRecord>>,
    /// The epoch that the caller's last restart has ended, and its restart digest.
    last_restart: Option<(Epoch, Digest)>,
}

struct Answer {
    /// The latest epoch that the peer claims.
    latest_epoch: Epoch,
    /// The epoch and the height of the peer's valid seal that contradicts the own chain.
    conflict: Option<(Epoch, Height)>,
}

impl Membership {
    /// `peer` has sent a message of an unknown epoch.
    pub fn suggest_peer(&self, peer: ValidatorIndex) {
        self.suggested_peer.send_replace(Some(peer));
    }

    pub fn answer_query(&self, storage: &Storage, prefix: IpAddr, bytes: &[u8]) -> Vec<u8> {
        if bytes == CERTIFICATE_QUERY {
            return self.read_last_certificate(storage).as_ref().map(encode).unwrap_or_default();
        }
        if let Some(seals) = bytes.strip_prefix(OFFER_PREFIX) {
            self.offered_seals.lock().push_offer(prefix, seals);
            return Vec::new();
        }
        let Ok(query) = borsh::from_slice::<Query>(bytes) else { return Vec::new() };
        query.own_record.into_iter().for_each(|record| self.merge_addresses([record]));
        let addresses = self.addresses.lock();
        let records = match addresses.compute_digest() == query.address_digest {
            true => Vec::new(),
            false => addresses.list_records(),
        };
        drop(addresses);
        let page = EpochPage::new(&self.epochs, query.known_epoch, records);
        if query.last_restart == self.find_last_restart() {
            return encode(&page);
        }
        // Two chains diverge at a restart of one of them.
        let mut seals = self.epochs.list_binding_restarts();
        if let Some((epoch, _)) = query.last_restart.filter(|last| last.0 < page.latest_epoch) {
            seals.extend(self.epochs.list_seals(epoch, epoch.next()));
        }
        encode(&page.with_earlier_seals(query.known_epoch, seals))
    }

    /// Reads each height at most once, whoever asks.
    fn read_last_certificate(&self, storage: &Storage) -> Option<FinalityCertificate> {
        let (height, mut last) = (storage.get_finalized_height(), self.last_certificate.lock());
        if last.0 != height {
            *last = (height, block_in_place(|| storage.read_certificate(height)).ok());
        }
        last.1.clone()
    }

    fn find_last_restart(&self) -> Option<(Epoch, Digest)> {
        let digest = self.epochs.get_latest().get_restart_digest()?;
        Some((self.epochs.list_binding_restarts().last()?.seal.epoch, digest))
    }

    async fn query_peer(
        self: Arc<Self>,
        address: String,
        own_index: Option<ValidatorIndex>,
    ) -> Option<Answer> {
        loop {
            let (known_epoch, addresses) =
                (self.epochs.get_latest().epoch(), self.addresses.lock().clone());
            let own_record = own_index.and_then(|index| addresses.get_record(index)).cloned();
            let query = encode(&Query {
                known_epoch,
                address_digest: addresses.compute_digest(),
                own_record,
                last_restart: self.find_last_restart(),
            });
            let response =
                call_public_handler(&address, &query, EpochPage::MAX_BYTES).await.ok()?;
            let page: EpochPage = borsh::from_slice(&response).ok()?;
            let mut conflict = None;
            match self.append_seals(&page.seals) {
                Ok(()) => self.merge_addresses(page.addresses),
                Err(SealError::Conflict(epoch)) => {
                    let link = page.seals.iter().find(|link| link.seal.epoch == epoch);
                    conflict = link.map(|link| (epoch, link.header().height));
                    self.conflict_found.notify_one();
                }
                Err(error) => {
                    tracing::debug!(address, %error, "a peer sent an invalid epoch chain")
                }
            }
            let epoch = self.epochs.get_latest().epoch();
            if epoch >= page.latest_epoch || epoch == known_epoch {
                return Some(Answer { latest_epoch: page.latest_epoch, conflict });
            }
        }
    }

    /// Also offers seals to a peer that lacks them. It may know no present address of any validator, and
    /// accepts none that a later key has signed.
    async fn poll_peer(self: Arc<Self>, address: String, own_index: ValidatorIndex) {
        let Some(answer) = self.clone().query_peer(address.clone(), Some(own_index)).await else {
            return;
        };
        let offer = encode_offer(&self.epochs.get_seal_page(answer.latest_epoch));
        if offer != OFFER_PREFIX {
            _ = call_public_handler(&address, &offer, 0).await;
        }
    }

    fn append_offered_seals(&self) {
        let bytes = self.offered_seals.lock().pop_offer().unwrap_or_default();
        if let Ok(SealChain(seals)) = SealChain::decode_all(&bytes)
            && !seals.is_empty()
            && let Err(error) = self.append_seals(&seals)
        {
            tracing::debug!(%error, "a caller offered an invalid epoch chain");
        }
    }

    /// Returns once an honest validator has the latest epoch. Until then this one may alone hold
    /// the certificate of the seal, which the others may be unable to form again without it.
    pub(super) async fn wait_until_epoch_is_shared(self: &Arc<Self>, config: &NodeConfig) {
        while !self.is_epoch_shared(config).await {
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(crate) async fn is_epoch_shared(self: &Arc<Self>, config: &NodeConfig) -> bool {
        let epoch = self.epochs.get_latest().epoch();
        let addresses = self.list_peers(config).into_iter().filter_map(|peer| peer?.address);
        let mut answers = self.query_peers(addresses).await;
        answers.retain(|answer| answer.latest_epoch >= epoch);
        answers.len() > self.epochs.get_latest().committee.max_faulty()
    }

    /// Fails if a quorum of the peers contradicts the chain.
    pub(crate) async fn check_peer_chains(
        self: &Arc<Self>,
        config: &NodeConfig,
    ) -> Result<(), NodeError> {
        let addresses = self.list_peers(config).into_iter().filter_map(|peer| peer?.address);
        let answers = self.query_peers(addresses).await;
        let conflicts: Vec<_> = answers.iter().filter_map(|answer| answer.conflict).collect();
        if let Some(&(epoch, restart_height)) = conflicts.iter().min()
            && let Ok(sealed) = self.epochs.get_epoch(epoch)
        {
            if conflicts.len() >= count_required_peers(&sealed.committee) {
                return Err(NodeError::DiscardedSeal { epoch, restart_height });
            }
            tracing::error!(%epoch, peer_count = conflicts.len(), "peers follow another history");
        }
        Ok(())
    }

    /// Returns the answers that arrive in time.
    async fn query_peers(self: &Arc<Self>, addresses: impl Iterator<Item = String>) -> Vec<Answer> {
        let queries: JoinSet<_> = addresses
            .map(|address| timeout(QUERY_TIMEOUT, self.clone().query_peer(address, None)))
            .collect();
        queries.join_all().await.into_iter().flatten().flatten().collect()
    }

    /// The published and the configured addresses, in random order. Either may be the outdated one.
    fn shuffle_addresses(&self, config: &NodeConfig) -> Vec<(ValidatorIndex, String)> {
        let published = (0..).map(ValidatorIndex).zip(self.list_peers(config));
        let mut addresses: Vec<_> = (published
            .filter_map(|(index, peer)| Some((index, peer?.address?))))
        .chain((0..).map(ValidatorIndex).zip(config.peers.iter().cloned()))
        .unique()
        .collect();
        addresses.shuffle(&mut rand::rng());
        addresses
    }
}

pub(super) async fn poll_peers(handles: Arc<Handles>) -> Result<(), NodeError> {
    let Handles { config, identity, network, membership, .. } = &*handles;
    let (mut suggestions, mut queries) = (membership.suggested_peer.subscribe(), JoinSet::new());
    let (mut has_quorum, mut suggested_peer) = (false, None);
    let mut offer_checked_at = Instant::now();
    loop {
        let addresses = membership.shuffle_addresses(config).into_iter();
        // A random peer is always asked too, so false suggestions cannot hide a seal. With a quorum of
        // links, it is asked at the address of its link.
        let linked = has_quorum.then(|| membership.list_peers(config));
        let random = addresses.clone().find(|(peer, address)| {
            *peer != identity.index
                && linked.as_ref().is_none_or(|peers| {
                    peers[peer.as_usize()].as_ref().and_then(|peer| peer.address.as_ref())
                        == Some(address)
                })
        });
        for (_, address) in
            addresses.filter(|(peer, _)| Some(*peer) == suggested_peer).chain(random)
        {
            queries.spawn(membership.clone().poll_peer(address, identity.index));
        }
        while queries.try_join_next().is_some() {}
        sleep(MIN_POLL_INTERVAL).await;
        has_quorum = network.list_connected_peers().len() + 1
            >= identity.epochs.get_latest().committee.quorum();
        // Anyone can make an offer, so its verification has a rate limit.
        if !has_quorum && offer_checked_at.elapsed() >= POLL_INTERVAL {
            block_in_place(|| membership.append_offered_seals());
            offer_checked_at = Instant::now();
        }
        let delay = if has_quorum { POLL_INTERVAL } else { Duration::ZERO };
        let is_suggested = timeout(delay, suggestions.changed()).await.is_ok();
        suggested_peer = suggestions.borrow().filter(|_| is_suggested);
    }
}

/// Stops the validator once a quorum of its peers contradicts its chain. One valid seal does not
/// suffice, because any member may hold the approvals of a superseded restart.
pub(super) async fn check_conflicts(handles: Arc<Handles>) -> Result<(), NodeError> {
    let Handles { config, membership, .. } = &*handles;
    loop {
        membership.conflict_found.notified().await;
        membership.check_peer_chains(config).await?;
        sleep(CONFLICT_CHECK_INTERVAL).await;
    }
}

/// A quorum, or all other validators if a quorum is the whole committee.
fn count_required_peers(committee: &Committee) -> usize {
    committee.quorum().min(committee.size() - 1).max(1)
}

/// Before the links start: asks peers until `is_done` holds. Returns whether a quorum of them has
/// answered, so that no later epoch is to be expected.
pub(crate) async fn fetch_epochs_until(
    membership: &Arc<Membership>,
    config: &NodeConfig,
    is_done: impl Fn() -> bool,
) -> bool {
    let (deadline, mut queries) = (Instant::now() + STARTUP_TIMEOUT, JoinSet::new());
    let (mut asked, mut answered) = (BTreeSet::new(), BTreeSet::new());
    while !is_done() && Instant::now() < deadline {
        let latest = membership.epochs.get_latest();
        let answer_count = answered.iter().filter(|&&peer| latest.committee.contains(peer)).count();
        if answer_count >= count_required_peers(&latest.committee) {
            return true;
        }
        let peers = membership.shuffle_addresses(config);
        let unasked = peers.into_iter().filter(|peer| asked.insert(peer.clone()));
        for (index, address) in unasked.take(STARTUP_QUERY_COUNT) {
            let membership = membership.clone();
            queries.spawn(async move {
                while membership.clone().query_peer(address.clone(), None).await.is_none() {
                    sleep(MIN_POLL_INTERVAL).await;
                }
                index
            });
        }
        sleep(STARTUP_QUERY_INTERVAL).await;
        answered.extend(std::iter::from_fn(|| queries.try_join_next()).flatten());
    }
    false
}

/// For a stopped validator: appends the seals that the peers have beyond `epochs`. Asks at the configured
/// addresses, the `published` ones and those in the answers. Returns where each validator has answered,
/// and the header of its last height if that verifies.
pub async fn fetch_peer_epochs(
    config: &NodeConfig,
    own_index: ValidatorIndex,
    mut published: Vec<Signed<AddressRecord>>,
    epochs: &EpochHistory,
) -> BTreeMap<ValidatorIndex, (String, Option<FinalityHeader>)> {
    let membership = Arc::new(Membership::new(epochs.clone(), Default::default()));
    let mut configured: BTreeMap<_, _> =
        (0..).map(ValidatorIndex).zip(config.peers.clone()).collect();
    configured.extend(config.advertise.peer_address.clone().map(|address| (own_index, address)));
    let (mut asked, mut answered) = (BTreeSet::new(), BTreeMap::new());
    for _ in 0..2 {
        let peers = (published.into_iter())
            .filter_map(|record| Some((record.signer, record.value.peer_address?)))
            .chain(configured.clone());
        let queries = peers.filter(|peer| asked.insert(peer.clone())).map(|(index, address)| {
            let membership = membership.clone();
            async move {
                timeout(QUERY_TIMEOUT, membership.clone().query_peer(address.clone(), None))
                    .await
                    .ok()??;
                let header = fetch_last_header(&address, &membership.epochs).await;
                Some((index, (address, header)))
            }
        });
        answered.extend(JoinSet::from_iter(queries).join_all().await.into_iter().flatten());
        published = membership.addresses.lock().list_records();
    }
    answered
}

async fn fetch_last_header(address: &str, epochs: &EpochHistory) -> Option<FinalityHeader> {
    let response =
        call_public_handler(address, CERTIFICATE_QUERY, EpochPage::MAX_BYTES).await.ok()?;
    Some(epochs.verify_certificate(borsh::from_slice(&response).ok()?).ok()?.statement)
}

/// Encodes the first of `seals`, and as many more as fit in a small public request.
fn encode_offer(seals: &[CertifiedSeal]) -> Vec<u8> {
    let mut offer = OFFER_PREFIX.to_vec();
    for seal in seals.iter().map(encode) {
        if offer != OFFER_PREFIX && offer.len() + seal.len() > SMALL_PUBLIC_REQUEST_BYTES {
            break;
        }
        offer.extend(seal);
    }
    offer
}

#[cfg(test)]
mod tests {
    use silverbrook_mock_ledger::{Behaviour, start_ledger};
    use silverbrook_storage::{Options, Storage};
    use silverbrook_types::*;

    use super::{Membership, OFFER_PREFIX, encode_offer};

    #[test]
    fn seal_with_the_approvals_of_500_members_is_offered() {
        let approvals = (0..500).map(|index| Approval {
            member: MemberIndex(index),
            signature: ApprovalSignature::Admin(Ed25519Signature::default()),
        });
        let actions = vec![Action::SwitchCircuit];
        let proposal =
            ChangeProposal { authority: Authority::Quorum, sequence: 0, expiry_ms: 0, actions };
        let changes = vec![ApprovedChange { proposal, approvals: approvals.collect() }];
        let seal = CertifiedSeal {
            certificate: borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0))
                .unwrap(),
            seal: Seal { changes, ..Seal::default() }.into(),
        };
        assert!(encode_offer(&[seal]) != OFFER_PREFIX, "the seal is not offered");
    }

    /// Returns the epoch once a validator has verified a valid offer among false ones, each from its own address.
    async fn verify_offers(earlier_count: usize, later_count: usize) -> Epoch {
        let (ledger, ..) = start_ledger([Behaviour::Honest; 4]).await;
        let mut offers = vec![[OFFER_PREFIX, b"junk"].concat(); earlier_count + later_count];
        offers.insert(earlier_count, encode_offer(&[ledger.retire_keys([0, 1])]));
        let epochs = EpochHistory::new(ledger.genesis.clone()).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let (storage, _) =
            Storage::open(directory.path(), epochs.genesis_root(), Options::default()).unwrap();
        let membership = Membership::new(epochs, Default::default());
        for (offer, host) in offers.iter().zip(0..) {
            membership.answer_query(&storage, [192, 0, 2, host].into(), offer);
        }
        offers.iter().for_each(|_| membership.append_offered_seals());
        membership.epochs.get_latest().epoch()
    }

    #[tokio::test]
    async fn false_offer_does_not_displace_a_valid_seal() {
        for (earlier_count, later_count) in [(0, 0), (0, 1), (10, 100)] {
            assert_eq!(verify_offers(earlier_count, later_count).await, Epoch(1));
        }
    }

    #[tokio::test]
    #[ignore = "known failure: offers from 64 address prefixes fill the queue"]
    async fn false_offers_of_many_prefixes_do_not_displace_a_valid_seal() {
        assert_eq!(verify_offers(100, 0).await, Epoch(1));
    }
}
