//! The one finalized history, replayed on a reference ledger.

use std::collections::HashMap;

use silverbrook_reference_ledger::LedgerWithGrants;
use silverbrook_types::{
    BatchId, CertifiedSeal, Committee, Epoch, FinalityCertificate, FinalityHeader, FinalizedBatch,
    GrantTable, Height, MemberRegistry, ReceiptTree, Record, Request, RequestKey, ValidatorIndex,
    Verdict,
};

use super::votes::VoteLog;
use crate::clients::Clients;
use crate::disk::HistoryEntry;
use crate::mocks::{Ledger, MockEpoch};
use crate::{Property, Violation};

pub struct SafetyChecker {
    pub(super) votes: VoteLog,
    pub(super) finalized_heights: HashMap<BatchId, Height>,
    committee: Committee,
    members: MemberRegistry,
    /// The verifiers of each epoch so far.
    epochs: Vec<MockEpoch>,
    /// The first entry that an honest validator stored for each height.
    history: Vec<HistoryEntry>,
    ledger: Ledger,
    /// It executes the signed operations, where `ledger` executes the rows that the leader chose.
    model: LedgerWithGrants,
    request_heights: HashMap<RequestKey, Height>,
}

impl SafetyChecker {
    pub fn new(committee: Committee, members: MemberRegistry) -> Self {
        Self {
            votes: VoteLog::new(committee.size()),
            finalized_heights: [(BatchId(committee.genesis_root().0), Height(0))].into(),
            history: Vec::new(),
            epochs: vec![MockEpoch::new(committee.clone(), Default::default())],
            ledger: Ledger::new(committee.size() as u16),
            model: Ledger::new(committee.size() as u16).to_model(),
            request_heights: HashMap::new(),
            committee,
            members,
        }
    }

    pub fn get_height(&self) -> Height {
        Height(self.history.len() as u64)
    }

    pub fn get_latest_committee(&self) -> &Committee {
        &self.epochs.last().expect("epoch 0 always exists").committee
    }

    pub fn list_entries(&self) -> &[HistoryEntry] {
        &self.history
    }

    /// Whether the request can no longer execute, and has not.
    pub fn is_absent(&self, request: &Request) -> bool {
        let timestamp_ms = self.history.last().map_or(0, |(last, _)| last.header().timestamp_ms);
        timestamp_ms > request.expiry_ms && !self.request_heights.contains_key(&request.key)
    }

    /// Ends the latest epoch at the last finalized height, and returns the next committee.
    pub fn record_restart(&mut self) -> &Committee {
        let (last, _) = self.history.last().expect("a restart follows a finalized height");
        let link =
            CertifiedSeal { certificate: last.certificate.clone(), seal: Default::default() };
        self.epochs.push(self.epochs[self.epochs.len() - 1].create_successor(&link));
        self.votes.discard_above(self.get_height());
        self.get_latest_committee()
    }

    pub fn find_seal_certificate(&self, epoch: Epoch) -> Option<FinalityCertificate> {
        let next = self.epochs.get(epoch.next().as_usize())?;
        Some(FinalityCertificate::genesis(&next.committee).into_inner())
    }

    pub fn get_request_height(&self, key: RequestKey) -> Option<Height> {
        self.request_heights.get(&key).copied()
    }

    pub fn record_disk_loss(&mut self, validator: ValidatorIndex, is_rollback: bool) {
        self.votes.record_disk_loss(validator, is_rollback);
    }

    /// Whether `validator` has a rolled-back disk and has not detected that.
    pub fn is_stale(&self, validator: ValidatorIndex) -> bool {
        self.votes.is_stale(validator)
    }

    /// Replaces a finalized record by the history's equivalent, so that disks share its memory.
    pub fn share_record(&self, record: Record) -> Record {
        let Record::Finalized { batch, .. } = &record else { return record };
        match self
            .find_entry(batch.header().height)
            .filter(|entry| entry.0.header() == batch.header())
        {
            Some((batch, proof)) => {
                Record::Finalized { batch: batch.clone(), proof: proof.clone() }
            }
            None => record,
        }
    }

    /// Checks an entry that an honest validator stores. Returns whether its height is new.
    pub(super) fn check_finalized(
        &mut self,
        entry: HistoryEntry,
        clients: &Clients,
    ) -> Result<bool, Violation> {
        let finalized = &*entry.0;
        let header = finalized.header();
        let signer_count = finalized.certificate.signers.count_signers();
        let is_certified = self.epochs.get(header.epoch.as_usize()).is_some_and(|epoch| {
            3 * signer_count > 2 * epoch.committee.size()
                && finalized.certificate.clone().verify(&epoch.committee).is_ok()
        });
        Property::Durability
            .require(is_certified, || format!("invalid certificate of {header:?}"))?;
        if let Some((known, _)) = self.find_entry(header.height) {
            let is_equal = (known.header(), &known.batch, &known.outcomes)
                == (header, &finalized.batch, &finalized.outcomes);
            let describe = || format!("{header:?} differs from {:?}", known.header());
            return Property::Agreement.require(is_equal, describe).map(|()| false);
        }
        self.check_link(header)?;
        self.check_execution(finalized)?;
        self.check_grants(finalized)?;
        self.check_requests(finalized, clients)?;
        self.finalized_heights.insert(header.batch_id, header.height);
        if let Some(link) = finalized.get_certified_seal() {
            self.epochs.push(self.epochs[header.epoch.as_usize()].create_successor(&link));
        }
        self.history.push(entry);
        Ok(true)
    }

    fn find_entry(&self, height: Height) -> Option<&HistoryEntry> {
        self.history.get(height.0.checked_sub(1)? as usize)
    }

    fn check_link(&self, header: &FinalityHeader) -> Result<(), Violation> {
        let genesis = FinalityCertificate::genesis(&self.committee).statement;
        let parent = self.history.last().map_or(&genesis, |(last, _)| last.header());
        let is_linked = header.height == parent.height.next()
            && header.parent == parent.compute_digest()
            && header.epoch.as_usize() + 1 == self.epochs.len()
            && header.timestamp_ms > parent.timestamp_ms;
        Property::Agreement.require(is_linked, || format!("{header:?} does not follow {parent:?}"))
    }

    fn check_requests(
        &mut self,
        finalized: &FinalizedBatch,
        clients: &Clients,
    ) -> Result<(), Violation> {
        let header = finalized.header();
        for signed in &finalized.batch.requests {
            let key = signed.request.key;
            let is_authentic = signed.clone().verify(&self.members).is_ok()
                && clients.find_request(key).is_none_or(|own| own.signature == signed.signature);
            let is_unexpired = header.timestamp_ms <= signed.request.expiry_ms;
            let earlier = self.request_heights.insert(key, header.height);
            Property::AtMostOnce.require(
                is_authentic && is_unexpired && earlier.is_none(),
                || {
                    format!(
                        "{key:?} at height {}: authentic {is_authentic}, unexpired {is_unexpired}, \
                     earlier height {earlier:?}",
                        header.height
                    )
                },
            )?;
        }
        Ok(())
    }

    fn check_grants(&mut self, finalized: &FinalizedBatch) -> Result<(), Violation> {
        let (header, root) = (finalized.header(), self.committee.genesis_root());
        let mut verdicts = finalized.batch.get_verdicts().iter();
        let has_version_2_grant = verdicts.any(|entry| matches!(entry.1, Verdict::Granted(_)));
        self.model.rules_version = if has_version_2_grant { 2 } else { 3 };
        self.model.start_batch(header.timestamp_ms, finalized.batch.seal.as_deref());
        let requests = finalized.batch.requests.iter().map(|signed| &signed.request);
        let expected = Vec::from_iter(requests.flat_map(|it| self.model.execute_request(root, it)));
        let table = GrantTable::from_grants(&Vec::from_iter(self.model.grants.values().copied()));
        let is_equal = finalized.derive_outcomes() == expected
            && table.is_some_and(|table| table.check_root(header).is_ok());
        Property::Authority.require(is_equal, || format!("{header:?} breaks the grant rules"))
    }

    fn check_execution(&mut self, finalized: &FinalizedBatch) -> Result<(), Violation> {
        let header = finalized.header();
        let outcomes = self.ledger.execute_batch(&finalized.batch);
        let receipts = ReceiptTree::new(self.committee.genesis_root(), &finalized.batch, &outcomes);
        let is_executed = header.batch_digest == finalized.batch.compute_digest()
            && header.state_root == self.ledger.compute_root()
            && finalized.outcomes == outcomes
            && receipts.is_some_and(|tree| tree.root() == header.receipt_root);
        Property::ProvedState
            .require(is_executed, || format!("{header:?} is not its batch's result"))?;
        let is_conserved = self.ledger.is_supply_conserved();
        Property::Conservation.require(is_conserved, || format!("{header:?} changes the supply"))
    }
}
