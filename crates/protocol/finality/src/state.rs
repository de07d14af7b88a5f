//! The finality state machine: one slot for each batch of the chain.

use std::collections::VecDeque;
use std::sync::Arc;

use silverbrook_circuit2::history::{PathError, append_leaf};
use silverbrook_memo::memoize;
use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::{
    AccountOwners, Batch, BatchId, BatchRef, ChainBatch, Digest, Epoch, FinalityCertificate,
    FinalityHeader, FinalizedBatch, GrantRootError, GrantTable, HeaderVersion, Height,
    HistoryEntry, LaneError, LaneState, Lock, Record, SignedProof, Throttle, Time, ValidatorIndex,
    Verified,
};

use crate::proof_inbox::{ProofInbox, QueuedProof};
use crate::{BatchCost, CertificateStore, ProveTask, VerifiedHistory, VerifiedProof};

const MAX_CONCURRENT_VERIFICATIONS: usize = 3;

pub struct Finality {
    epoch: Epoch,
    /// The last finalized header, with its lane table.
    tip: Arc<LaneState>,
    /// Opens the history root of `tip`.
    tip_history: Option<Arc<HistoryEntry>>,
    tip_grants: GrantTable,
    owners: AccountOwners,
    slots: VecDeque<PendingHeight>,
    /// The number of slots whose proofs form a chain from `tip`.
    linked_count: usize,
    committed_height: Height,
    /// The last finalized height that is durable.
    synced_height: Height,
    /// The locks of consensus at the last tick.
    locks: Vec<Lock>,
    inbox: ProofInbox,
    verification_count: usize,
    outputs: VecDeque<Output>,
}

#[derive(Debug)]
pub enum Output {
    /// A `Record::Finalized` also means that the chain has to finalize that batch.
    Store(Record),
    /// Sign the header, and send the vote to the leader once every earlier record is durable.
    Vote(FinalityHeader),
    /// Answer with `handle_proof_verdict`.
    VerifyProof { sender: ValidatorIndex, batch: Arc<Batch>, proof: Arc<SignedProof> },
    /// The validator vouched for a proof that does not start at the root of the previous height.
    WrongStartingRoot { validator: ValidatorIndex, height: Height },
}

/// More than a third of the validators are faulty.
#[derive(Debug, thiserror::Error)]
pub enum FinalityError {
    #[error(
        "more than a third of the validators are faulty: the certified {certified:?} contradicts \
         the verified {verified:?}"
    )]
    Conflict { certified: Box<FinalityHeader>, verified: Box<FinalityHeader> },
    #[error(transparent)]
    Lanes(#[from] LaneError),
    #[error(transparent)]
    Grants(#[from] GrantRootError),
    #[error("the history entry of a finalized height is invalid: {0}")]
    History(#[from] PathError),
}

struct PendingHeight {
    batch: Arc<ChainBatch>,
    cost: BatchCost,
    proof: Option<VerifiedProof>,
    is_verifying: bool,
    /// Present once the batch is proved, and it or a descendant has been signable.
    result: Option<Arc<LaneState>>,
    /// Opens the history root of `result`.
    history: Option<Arc<HistoryEntry>>,
    /// Opens the grant root of `result`.
    grants: GrantTable,
    /// The monotonic time of this validator's first vote.
    first_vote_ms: Option<u64>,
    vote_retry: Throttle,
}

impl Finality {
    /// `owners` are those of all accounts that exist at `tip`.
    pub fn new(
        epoch: Epoch,
        tip: LaneState,
        tip_history: Option<Arc<HistoryEntry>>,
        tip_grants: GrantTable,
        owners: AccountOwners,
    ) -> Self {
        Self {
            epoch,
            committed_height: tip.header.height,
            synced_height: tip.header.height,
            locks: Vec::new(),
            tip: Arc::new(tip),
            tip_history,
            tip_grants,
            owners,
            slots: VecDeque::new(),
            linked_count: 0,
            inbox: ProofInbox::default(),
            verification_count: 0,
            outputs: VecDeque::new(),
        }
    }

    /// The state of the next epoch, once this one is sealed.
    pub fn create_successor(&self) -> Self {
        Self::new(
            self.epoch.next(),
            (*self.tip).clone(),
            self.tip_history.clone(),
            self.tip_grants.clone(),
            self.owners.clone(),
        )
    }

    /// The header of the last finalized height.
    pub fn tip(&self) -> &FinalityHeader {
        &self.tip.header
    }

    /// The grant table of the last finalized height.
    pub fn tip_grants(&self) -> &GrantTable {
        &self.tip_grants
    }

    /// Whether the epoch has ended, because its seal is finalized.
    pub fn is_sealed(&self) -> bool {
        self.tip().is_seal_of(self.epoch)
    }

    /// Whether the leader has to run a second round: its own locks do not cover some batch up to
    /// `ordered_height`, or the early votes for one have not reached a quorum in time.
    pub fn needs_commit(&self, now: Time, ordered_height: Height) -> bool {
        let heights = self.committed_height.next()..=ordered_height;
        let mut uncommitted = self.slots.iter().filter(|slot| heights.contains(&slot.batch.height));
        uncommitted.any(|slot| {
            !self.is_signable(&slot.batch)
                || slot.first_vote_ms.is_some_and(|time_ms| now.since(time_ms) >= RETRY_INTERVAL_MS)
        })
    }

    /// The highest height that this validator has a verified chain of proofs for.
    pub fn get_proved_height(&self) -> Height {
        self.tip().height + self.linked_count as u64
    }

    /// The unfinalized proofs up to the proved height, lowest first.
    pub fn iterate_linked_proofs(&self) -> impl Iterator<Item = &Arc<SignedProof>> {
        let slots = self.slots.range(..self.linked_count);
        slots.filter_map(|slot| slot.proof.as_ref().map(VerifiedProof::signed))
    }

    /// The verified proof of an unfinalized batch, even if an earlier batch still lacks one.
    pub fn find_proof(&self, id: BatchId) -> Option<&Arc<SignedProof>> {
        let slot = self.slots.iter().find(|slot| slot.batch.id == id)?;
        slot.proof.as_ref().map(VerifiedProof::signed)
    }

    /// The batches without a verified proof, with their work, lowest first.
    pub fn list_unproved(&self) -> Vec<(BatchRef, u64)> {
        let unproved = self.slots.iter().filter(|slot| slot.proof.is_none());
        unproved.map(|slot| (slot.batch.get_ref(), slot.cost.work_ms)).collect()
    }

    /// Whether a proof of `batch` is verified, or awaits its verdict or its turn.
    pub fn has_proof(&self, batch: BatchRef) -> bool {
        let mut slots = self.slots.iter().filter(|slot| slot.batch.id == batch.id);
        slots.any(|slot| slot.proof.is_some() || slot.is_verifying) || self.inbox.has_proof(batch)
    }

    /// Rule O4: the highest height up to which no unproved batch exceeds `max_size_class`, and all
    /// together have at most the size of `max_count` batches of that class. Each class doubles the size.
    pub fn get_max_orderable_height(&self, max_size_class: u8, max_count: u64) -> Height {
        let mut size = 0;
        let orderable = self.slots.range(self.linked_count..).take_while(|slot| {
            size += 1 << slot.cost.size_class;
            slot.cost.size_class <= max_size_class && size <= max_count << max_size_class
        });
        self.get_proved_height() + orderable.count() as u64
    }

    /// `None` if the chain does not contain `id`.
    pub fn create_prove_task(&self, id: BatchId) -> Option<ProveTask> {
        let index = self.slots.iter().position(|slot| slot.batch.id == id)?;
        let chain = self.slots.range(..=index).map(|slot| slot.batch.clone()).collect();
        Some(ProveTask { base_height: self.tip().height, base_root: self.tip().state_root, chain })
    }

    /// `branch` is a batch and its ancestors, newest first. `None` unless it extends the chain's seal,
    /// and that keeps the rules: under other rules the proof would be false, and its signer banned.
    pub fn create_early_task<'a>(
        &self,
        branch: impl Iterator<Item = &'a Arc<ChainBatch>>,
    ) -> Option<ProveTask> {
        let last = &self.slots.back()?.batch;
        last.batch.seal.as_ref().filter(|seal| seal.keeps_rules())?;
        let early: Vec<_> = branch.take_while(|batch| batch.id != last.id).collect();
        let mut task =
            self.create_prove_task(early.last().filter(|first| first.parent == last.id)?.parent)?;
        for batch in early.into_iter().rev() {
            if batch.height != task.chain.last()?.height.next() || batch.batch.seal.is_some() {
                return None;
            }
            task.chain.push(batch.clone());
        }
        Some(task)
    }

    pub fn append_batch(&mut self, batch: Arc<ChainBatch>, cost: BatchCost) {
        let (proof, result, history, grants, first_vote_ms, vote_retry) = Default::default();
        let slot = PendingHeight {
            batch,
            cost,
            proof,
            is_verifying: false,
            result,
            history,
            grants,
            first_vote_ms,
            vote_retry,
        };
        self.slots.push_back(slot);
    }

    /// A reverted batch may yet be certified, so its proof is kept.
    pub fn revert_above(&mut self, height: Height) {
        while let Some(slot) = self.slots.pop_back_if(|slot| slot.batch.height > height) {
            self.linked_count = self.linked_count.min(self.slots.len());
            if let Some(proof) = slot.proof.as_ref().map(VerifiedProof::signed) {
                self.handle_proof(proof.signer, proof.clone());
            }
        }
    }

    /// Every `Record::Finalized` up to `height` is durable.
    pub fn handle_finalized_synced(&mut self, height: Height) {
        self.synced_height = self.synced_height.max(height);
    }

    pub fn commit_through(&mut self, height: Height) {
        self.committed_height = height;
    }

    pub fn handle_proof(&mut self, sender: ValidatorIndex, proof: Arc<SignedProof>) {
        if proof.value.transition.height > self.get_proved_height() {
            let is_in_chain = |batch| self.slots.iter().any(|slot| slot.batch.get_ref() == batch);
            self.inbox.insert_proof(QueuedProof { sender, proof }, is_in_chain);
        }
    }

    /// `verified` is `None` if the proof failed; the caller deals with the offender.
    pub fn handle_proof_verdict(&mut self, id: BatchId, verified: Option<VerifiedProof>) {
        self.verification_count = self.verification_count.saturating_sub(1);
        if let Some(slot) = self.slots.iter_mut().find(|slot| slot.batch.id == id) {
            slot.is_verifying = false;
            slot.proof = slot.proof.take().or(verified);
        }
        self.link_proofs();
    }

    /// Drops the queued proofs of a banned `sender`.
    pub fn discard_proofs(&mut self, sender: ValidatorIndex) {
        self.inbox.remove_sender(sender);
    }

    /// Repeats this validator's votes at the next tick, for a new leader.
    pub fn repeat_votes(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.vote_retry = Throttle::default());
    }

    /// `may_vote` is false while the validator boots or recovers.
    pub fn handle_tick(
        &mut self,
        now: Time,
        certificates: &mut CertificateStore,
        locks: impl IntoIterator<Item = Lock>,
        may_vote: bool,
    ) -> Result<(), FinalityError> {
        self.locks = locks.into_iter().collect();
        self.derive_headers()?;
        while let Some(slot) = self.slots.front()
            && let (Some(result), Some(proof)) = (slot.result.clone(), slot.proof.clone())
            && let Some(certificate) = certificates.get_certificate(slot.batch.height).cloned()
            // A batch that is only locked may lose its height, and is then reverted.
            && (certificate.statement.batch_id == slot.batch.id || slot.batch.height <= self.committed_height)
        {
            if certificate.statement != result.header {
                return Err(FinalityError::from_conflict(certificate.statement, result.header));
            }
            self.tip_grants = slot.grants.clone();
            self.finalize_height(
                certificates,
                certificate,
                slot.batch.batch.clone(),
                &proof,
                result,
                slot.history.clone(),
            );
        }
        self.start_verifications();
        if may_vote {
            self.send_votes(now, certificates);
        }
        Ok(())
    }

    /// Rule F4: finalizes the next height from the history of `sender`.
    pub fn apply_history(
        &mut self,
        certificates: &mut CertificateStore,
        sender: ValidatorIndex,
        VerifiedHistory { certificate, batch, proof }: VerifiedHistory,
    ) -> Result<(), FinalityError> {
        let header = certificate.statement;
        if header.parent != self.tip().compute_digest() {
            return Err(FinalityError::from_conflict(header, *self.tip()));
        }
        if proof.transition().previous_root != self.tip().state_root {
            let (validator, height) = (sender, header.height);
            self.outputs.push_back(Output::WrongStartingRoot { validator, height });
            return Ok(());
        }
        let (history, history_root) = append_history(self.tip_history.as_deref(), &proof)?;
        if header.history_root != history_root {
            return Err(FinalityError::from_conflict(
                header,
                FinalityHeader { history_root, ..header },
            ));
        }
        let outcomes = &proof.signed().value.outcomes;
        self.owners.record_opened(&batch, outcomes);
        let result = (*self.tip).clone().replay_batch(&header, &batch, outcomes, &self.owners)?;
        self.tip_grants =
            self.tip_grants.apply_executed_batch(header.timestamp_ms, &batch, outcomes);
        self.tip_grants.check_root(&header)?;
        self.finalize_height(certificates, certificate, batch, &proof, Arc::new(result), history);
        Ok(())
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn start_verifications(&mut self) {
        for slot in self.slots.iter_mut().filter(|slot| slot.proof.is_none() && !slot.is_verifying)
        {
            if self.verification_count < MAX_CONCURRENT_VERIFICATIONS
                && let Some(QueuedProof { sender, proof, .. }) =
                    self.inbox.take_proof(slot.batch.get_ref())
            {
                slot.is_verifying = true;
                self.verification_count += 1;
                let batch = slot.batch.batch.clone();
                self.outputs.push_back(Output::VerifyProof { sender, batch, proof });
            }
        }
    }

    /// Rule F1. The batch id fixes the ancestors, and so the root at which an honest prover starts.
    fn link_proofs(&mut self) {
        let last_linked = self.iterate_linked_proofs().last();
        let mut root =
            last_linked.map_or(self.tip().state_root, |last| last.value.transition.new_root);
        for slot in self.slots.range_mut(self.linked_count..) {
            let Some(proof) = &slot.proof else { return };
            if proof.transition().previous_root != root {
                let (validator, height) = (proof.signed().signer, slot.batch.height);
                slot.proof = None;
                return self.outputs.push_back(Output::WrongStartingRoot { validator, height });
            }
            root = proof.transition().new_root;
            self.linked_count += 1;
        }
    }

    /// Rule F2: whether consensus permits a vote for `batch`, which is in the chain.
    fn is_signable(&self, batch: &ChainBatch) -> bool {
        let is_ancestor_of = |tip| {
            let mut descendants =
                self.slots.iter().skip_while(|slot| slot.batch.height < batch.height);
            descendants.any(|slot| slot.batch.id == tip)
        };
        batch.height <= self.committed_height
            || self.locks.iter().any(|lock| lock.covers_batch(batch, is_ancestor_of))
    }

    /// Derives the headers up to the last proved and signable batch. A quorum has checked all of
    /// those batches. If they are reverted, a later batch overwrites the owners that they record.
    fn derive_headers(&mut self) -> Result<(), FinalityError> {
        let last_index =
            self.slots.range(..self.linked_count).rposition(|slot| self.is_signable(&slot.batch));
        let Some(last_index) = last_index else { return Ok(()) };
        let (mut parent, mut parent_history) = (self.tip.clone(), self.tip_history.clone());
        let mut parent_grants = self.tip_grants.clone();
        for PendingHeight { batch, proof, result, history, grants, .. } in
            self.slots.range_mut(..=last_index)
        {
            let Some(proof) = proof else { break };
            if result.is_none() {
                // Validators of release 1 may have signed the header already.
                let version =
                    batch.version_1_block().map_or(HeaderVersion::V2, |_| HeaderVersion::V1);
                let history_root;
                (*history, history_root) = append_history(parent_history.as_deref(), proof)?;
                let outcomes = &proof.signed().value.outcomes;
                *grants =
                    parent_grants.apply_executed_batch(batch.timestamp_ms, &batch.batch, outcomes);
                let proved = proof.create_proved_batch(self.epoch, batch, history_root, grants);
                self.owners.record_opened(proved.batch, proved.outcomes);
                let input = (parent.header, proof.signed().clone());
                let derive = || parent.derive_next(version, proved, &mut self.owners).map(Arc::new);
                *result = Some(memoize(batch.height.0, &input, derive)?);
            }
            parent = result.clone().unwrap_or(parent);
            parent_history.clone_from(history);
            parent_grants.clone_from(grants);
        }
        Ok(())
    }

    /// Rule F3. The caller has matched `proof` with `certificate`, and both with the tip.
    fn finalize_height(
        &mut self,
        certificates: &mut CertificateStore,
        certificate: Verified<FinalityCertificate>,
        batch: Arc<Batch>,
        proof: &VerifiedProof,
        result: Arc<LaneState>,
        history: Option<Arc<HistoryEntry>>,
    ) {
        let BatchRef { height, id } = result.header.get_batch_ref();
        if self.slots.pop_front_if(|slot| slot.batch.id == id).is_none() {
            self.slots.clear();
        }
        self.linked_count = self.linked_count.saturating_sub(1).min(self.slots.len());
        self.inbox.finalize_height(height);
        certificates.finalize_height(certificate.clone());
        let (parent, proof) = (std::mem::replace(&mut self.tip, result), proof.signed().clone());
        let outcomes = proof.value.outcomes.clone();
        let batch = FinalizedBatch::new(certificate.into_inner(), batch, outcomes, &parent);
        self.tip_history.clone_from(&history);
        let batch = Arc::new(FinalizedBatch { history, ..batch });
        self.outputs.push_back(Output::Store(Record::Finalized { batch, proof }));
        self.link_proofs();
    }

    fn send_votes(&mut self, now: Time, certificates: &CertificateStore) {
        for index in 0..self.linked_count {
            let is_signable = self.is_signable(&self.slots[index].batch);
            let PendingHeight {
                proof: Some(proof),
                result: Some(result),
                first_vote_ms,
                vote_retry,
                ..
            } = &mut self.slots[index]
            else {
                return;
            };
            let header = result.header;
            // A seal's certificate may disband the committee, so every lower height needs its own first.
            let is_premature = header.is_seal && self.synced_height < header.height.previous();
            if !is_signable || is_premature || certificates.get_certificate(header.height).is_some()
            {
                continue;
            }
            first_vote_ms.get_or_insert_with(|| {
                let outcomes = proof.signed().value.outcomes.clone();
                self.outputs.push_back(Output::Store(Record::Proved { header, outcomes }));
                now.monotonic_ms
            });
            if vote_retry.try_acquire(now, RETRY_INTERVAL_MS) {
                self.outputs.push_back(Output::Vote(header));
            }
        }
    }
}

/// Returns the history entry and the history root of the height of `proof`, if its circuit has them.
fn append_history(
    parent: Option<&HistoryEntry>,
    proof: &VerifiedProof,
) -> Result<(Option<Arc<HistoryEntry>>, Option<Digest>), PathError> {
    let appended = proof.history_leaf().map(|leaf| append_leaf(parent, leaf)).transpose()?;
    Ok(appended.map(|(entry, root)| (Arc::new(entry), root)).unzip())
}

impl FinalityError {
    fn from_conflict(certified: FinalityHeader, verified: FinalityHeader) -> Self {
        Self::Conflict { certified: Box::new(certified), verified: Box::new(verified) }
    }
}
