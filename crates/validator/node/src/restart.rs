//! Proves, checks and finalizes the heights that a halted ledger has ordered, but of which no
//! certificate has survived (rules D1 and D2 of `docs/epochs.md`).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::izip;
use silverbrook_circuit2::history::append_leaf;
use silverbrook_executor::execute_batch;
use silverbrook_replica::VerifiedProof;
use silverbrook_state::{LazyState, State};
use silverbrook_storage::{ApprovalLog, Storage, StoredLedger, VotingIdentity};
use silverbrook_types::{
    AccountOwners, Batch, BatchProof, Certificate, CertifiedSeal, ChainBatch, Epoch, EpochHistory,
    FinalityCertificate, FinalityHeader, FinalizedBatch, HeaderVersion, Height, LaneState,
    OrderedBranch, QuorumCertificate, Record, SafetyRecord, Signed, SignedProof, ValidatorKeys,
};

use crate::identity::{Identity, read_genesis_accounts, read_validator_keys};
use crate::metrics::Metrics;
use crate::proof_system::{StarkProofSystem, select_circuits};
use crate::read_store::{apply_finalized_batch, check_root};
use crate::{NodeConfig, NodeError};

/// In each method, the heights belong to the latest epoch of `epochs`.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct UnfinalizedHeights {
    pub branch: OrderedBranch,
    /// One for each batch.
    pub proofs: Vec<Arc<SignedProof>>,
    /// One for each batch.
    pub headers: Vec<FinalityHeader>,
}

impl UnfinalizedHeights {
    /// Proves what `stored` has ordered after its last finalized height. Fails unless the accounts of
    /// that height can be rebuilt.
    pub fn prove_stored(
        config: &NodeConfig,
        epochs: &EpochHistory,
        stored: &StoredLedger,
    ) -> Result<Option<Self>, NodeError> {
        let (state, base) = rebuild_state(config, epochs, stored)?;
        let latest = epochs.get_latest();
        let Some(branch) = stored.voting.find_branch(latest.epoch(), base.get_batch_ref()) else {
            return Ok(None);
        };
        Self::prove_branch(config, epochs, stored, state, branch).map(|proved| Some(proved.0))
    }

    /// `state` is that of the last finalized height of `stored`. Also returns the derived batches.
    fn prove_branch(
        config: &NodeConfig,
        epochs: &EpochHistory,
        stored: &StoredLedger,
        mut state: State,
        branch: OrderedBranch,
    ) -> Result<(Self, Vec<FinalizedBatch>), NodeError> {
        let (latest, base) = (epochs.get_latest(), stored.get_last_certificate(epochs).statement);
        let mut heights = Self { branch, proofs: Vec::new(), headers: Vec::new() };
        if heights.branch.batches.is_empty() {
            return Ok((heights, Vec::new()));
        }
        let Identity { circuits, index, keys, .. } = load_identity(config, epochs)?;
        for entry in &heights.branch.batches {
            let &ChainBatch { id: batch_id, height, batch_digest, .. } = &**entry;
            let (witness, _) = execute_batch(
                &mut state,
                epochs.genesis_root(),
                height,
                entry.batch.collect_input(),
            )
            .map_err(|error| NodeError::Proving { height, reason: error.to_string() })?;
            let stark = circuits.get_latest_circuit().prove_batch(&witness);
            let (transition, outcomes) = (witness.transition, witness.outcomes.clone());
            let proof = BatchProof { batch_id, batch_digest, transition, outcomes, stark };
            heights.proofs.push(Arc::new(Signed::new(
                proof,
                latest.committee.domain(),
                index,
                &*keys,
            )));
        }
        let derived = heights.derive_batches(epochs, stored, &state, base)?;
        heights.headers = derived.iter().map(|batch| *batch.header()).collect();
        Ok((heights, derived))
    }

    /// Checks all that needs no state: everything but the lane table and the history root.
    pub fn verify_headers(
        &self,
        epochs: &EpochHistory,
        base: &FinalityHeader,
    ) -> Result<(), NodeError> {
        let (latest, OrderedBranch { certificate, batches }) = (epochs.get_latest(), &self.branch);
        certificate.clone().verify(&latest.committee).map_err(describe_defect)?;
        if self.branch.find_round(base.get_batch_ref()).is_none() {
            return Err(describe_defect("the quorum certificate does not order these batches"));
        } else if [self.proofs.len(), self.headers.len()] != [batches.len(); 2] {
            return Err(describe_defect("expected one proof and one header for each batch"));
        }
        let mut parent = base;
        for (batch, proof, header) in izip!(batches, self.verify_proofs(epochs)?, &self.headers) {
            let expected = FinalityHeader {
                height: batch.height,
                parent: parent.compute_digest(),
                batch_id: batch.id,
                round: batch.round,
                batch_digest: batch.batch_digest,
                timestamp_ms: batch.timestamp_ms,
                state_root: proof.transition().new_root,
                receipt_root: proof.receipt_root(),
                epoch: latest.epoch(),
                is_seal: batch.batch.seal.is_some(),
                ..*header
            };
            if *header != expected
                || proof.signed().value.get_batch_ref() != batch.get_ref()
                || proof.transition().previous_root != parent.state_root
            {
                return Err(describe_false_header(batch.height));
            }
            parent = header;
        }
        Ok(())
    }

    /// The heights that directly follow the last finalized one of `stored`, with unsigned certificates.
    /// Fails unless their headers are the ones that its state yields.
    pub fn list_next_batches(
        &self,
        config: &NodeConfig,
        epochs: &EpochHistory,
        stored: &StoredLedger,
    ) -> Result<Vec<FinalizedBatch>, NodeError> {
        let parent = stored.get_last_certificate(epochs).statement.compute_digest();
        if self.headers.iter().all(|header| header.parent != parent) {
            return Ok(Vec::new());
        }
        let (state, last) = rebuild_state(config, epochs, stored)?;
        let batches = self.derive_batches(epochs, stored, &state, last)?;
        match batches.iter().find(|batch| !self.headers.contains(batch.header())) {
            Some(batch) => Err(describe_false_header(batch.header().height)),
            None => Ok(batches),
        }
    }

    fn verify_proofs(&self, epochs: &EpochHistory) -> Result<Vec<VerifiedProof>, NodeError> {
        if self.proofs.is_empty() {
            return Ok(Vec::new());
        }
        let (metrics, latest) = (Arc::new(Metrics::new()), epochs.get_latest());
        let system = StarkProofSystem::new(
            select_circuits(epochs)?,
            metrics,
            epochs.genesis().account_count,
        );
        let results = self.branch.batches.iter().zip(&self.proofs).map(|(entry, proof)| {
            VerifiedProof::verify(&latest.committee, &system, &entry.batch, proof.clone())
        });
        results.collect::<Result<_, _>>().map_err(describe_defect)
    }

    /// Derives the heights after `last`, the last finalized header of `stored`. `state` is not older.
    fn derive_batches(
        &self,
        epochs: &EpochHistory,
        stored: &StoredLedger,
        state: &State,
        last: FinalityHeader,
    ) -> Result<Vec<FinalizedBatch>, NodeError> {
        let mut owners: AccountOwners =
            state.accounts().iter().map(|account| account.owner).collect();
        let recent = Vec::from(stored.recovered.state.lane_batches.clone());
        let mut parent =
            Arc::new(LaneState::recover(last, &recent, &owners).map_err(describe_defect)?);
        let mut history = recent.last().and_then(|batch| batch.history.clone());
        let proved = self.branch.batches.iter().zip(self.verify_proofs(epochs)?);
        let derive_batch = |(entry, proof): (&Arc<ChainBatch>, VerifiedProof)| {
            let appended = proof.history_leaf().map(|leaf| append_leaf(history.as_deref(), leaf));
            let (history_entry, history_root) =
                appended.transpose().map_err(describe_defect)?.unzip();
            history = history_entry.map(Arc::new);
            let outcomes = proof.signed().value.outcomes.clone();
            let proved =
                proof.create_proved_batch(epochs.get_latest().epoch(), entry, history_root);
            let next = parent
                .derive_next(HeaderVersion::V2, proved, &mut owners)
                .map_err(describe_defect)?;
            let certificate = create_unsigned_certificate(next.header);
            let batch = FinalizedBatch::new(certificate, entry.batch.clone(), outcomes, &parent);
            parent = Arc::new(next);
            Ok(FinalizedBatch { history: history.clone(), ..batch })
        };
        proved.filter(|(entry, _)| entry.height > last.height).map(derive_batch).collect()
    }
}

/// Proves the height after the stored ones, if it is a known seal. The chain holds its batch and
/// its certificate, but its proof may have reached only the validators that it removes.
pub(crate) fn prove_next_seal(
    config: &NodeConfig,
    identity: &Identity,
    finalized_height: Height,
) -> Result<Option<Record>, NodeError> {
    let sealed = identity.epochs.get_epoch_at(finalized_height.next());
    let link = identity.epochs.list_seals(sealed.epoch(), sealed.epoch().next()).pop();
    let Some(CertifiedSeal { certificate, seal }) = link.filter(|link| {
        link.header().height == finalized_height.next()
            && link.seal.find_restart().is_none()
            && identity.has_key_in(&sealed)
    }) else {
        return Ok(None);
    };
    let stored = StoredLedger::read(&config.data_dir, &identity.epochs.copy_through(Epoch(0)))?;
    let (epochs, header) = (identity.epochs.copy_through(sealed.epoch()), certificate.statement);
    let parent = stored.get_last_certificate(&epochs).statement.get_batch_ref();
    let batch = Arc::new(Batch { requests: Vec::new(), seal: Some(seal) });
    let branch = OrderedBranch {
        // The finality certificate takes the role of this one.
        certificate: QuorumCertificate::genesis(&sealed.committee).into_inner(),
        batches: vec![Arc::new(ChainBatch::with_round(
            parent,
            header.round,
            header.timestamp_ms,
            batch,
        ))],
    };
    let (state, _) = rebuild_state(config, &epochs, &stored)?;
    let (mut heights, mut batches) =
        UnfinalizedHeights::prove_branch(config, &epochs, &stored, state, branch)?;
    let proved = batches.pop().filter(|batch| *batch.header() == header).zip(heights.proofs.pop());
    Ok(proved.map(|(batch, proof)| Record::Finalized {
        batch: Arc::new(FinalizedBatch { certificate, ..batch }),
        proof,
    }))
}

/// Stands for the certificate that the approvals of a restart will form.
pub fn create_unsigned_certificate(statement: FinalityHeader) -> FinalityCertificate {
    Certificate { statement, signers: Default::default(), signature: Default::default() }
}

/// The validator of the latest epoch whose key is in the `key_file` of `config`.
pub fn load_validator_keys(
    config: &NodeConfig,
    epochs: &EpochHistory,
) -> Result<(VotingIdentity, Arc<ValidatorKeys>), NodeError> {
    load_identity(config, epochs).map(|identity| (identity.get_voting_identity(), identity.keys))
}

/// [`Storage::prepare_voting_record`], with the restarts that are listed beside the validator key.
pub fn prepare_voting(
    config: &NodeConfig,
    storage: &Storage,
    identity: &VotingIdentity,
    epochs: &EpochHistory,
) -> Result<(Epoch, Option<SafetyRecord>), NodeError> {
    let log = ApprovalLog::new(epochs.genesis_root(), identity.index, &[&config.key_file]);
    let listed_restarts = log.record_installed_restart(epochs).unwrap_or_else(|error| {
        tracing::warn!(%error, "only the approvals of restarts in data_dir apply");
        Vec::new()
    });
    Ok(storage.prepare_voting_record(identity, epochs, &listed_restarts)?)
}

fn load_identity(config: &NodeConfig, epochs: &EpochHistory) -> Result<Identity, NodeError> {
    let (key_file, epoch) = (config.key_file.clone(), epochs.get_latest().epoch());
    Identity::find(&select_circuits(epochs)?, &read_validator_keys(config)?)
        .ok_or(NodeError::NotValidator { key_file, epoch, is_final: true })
}

/// The accounts at the last finalized height of `stored`, and its header.
fn rebuild_state(
    config: &NodeConfig,
    epochs: &EpochHistory,
    stored: &StoredLedger,
) -> Result<(State, FinalityHeader), NodeError> {
    let (height, accounts, quotas) = match &stored.recovered.snapshot {
        Some(snapshot) => (snapshot.height, snapshot.accounts.clone(), snapshot.quotas.clone()),
        None => (
            Height(0),
            read_genesis_accounts(&config.accounts_file)?,
            epochs.genesis().get_quotas(),
        ),
    };
    let state = State::new(accounts, quotas)
        .map_err(|error| NodeError::State { height, reason: error.to_string() })?;
    let (mut state, last) = (LazyState::new(state), stored.get_last_certificate(epochs).statement);
    for height in (height.next().0..=last.height.0).map(Height) {
        apply_finalized_batch(&mut state, &stored.read_batch(height)?)?;
    }
    let state = state.into_state();
    check_root(&state, &last).map(|()| (state, last))
}

fn describe_defect(reason: impl ToString) -> NodeError {
    NodeError::UnfinalizedHeights(reason.to_string())
}

fn describe_false_header(height: Height) -> NodeError {
    describe_defect(format!("the header of height {height} does not follow from its batch"))
}
