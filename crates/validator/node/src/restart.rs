//! Proves, checks and finalizes the heights that a halted ledger has ordered, but of which no
//! certificate has survived (rules D1 and D2 of `crates/protocol/recovery/README.md`).

mod archive_import;

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_circuit2::history::{append_leaf, is_entry_of};
use silverbrook_executor::execute_batch;
use silverbrook_replica::VerifiedProof;
use silverbrook_state::{LazyState, State};
use silverbrook_storage::{ApprovalLog, Storage, StoredLedger, VotingBan, VotingIdentity};
use silverbrook_types::{
    Account, AccountOwners, Batch, BatchProof, Certificate, CertifiedSeal, ChainBatch,
    Ed25519PublicKey, Epoch, EpochHistory, FinalityCertificate, FinalityHeader, FinalizedBatch,
    GrantTable, HeaderVersion, Height, HistoryEntry, LaneState, LaneTable, OrderedBranch,
    QuorumCertificate, Record, SafetyRecord, Signed, SignedProof, ValidatorKeys,
};

pub use self::archive_import::prove_archived_heights;
use crate::identity::{Identity, read_validator_keys};
use crate::metrics::Metrics;
use crate::proof_system::{StarkProofSystem, select_circuits};
use crate::read_store::{apply_finalized_batch, check_root, read_genesis_accounts};
use crate::{NodeConfig, NodeError};

/// In each method, the heights belong to the latest epoch of `epochs`.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct UnfinalizedHeights {
    pub branch: OrderedBranch,
    /// `None` if there is no batch.
    #[borsh(serialize_with = "write_base_state", deserialize_with = "read_base_state")]
    base_state: Option<BaseState>,
    /// One for each batch.
    pub proofs: Vec<Arc<SignedProof>>,
    /// One for each batch.
    pub headers: Vec<FinalityHeader>,
}

/// All that the next header derives from, so that a member without a disk can check it.
#[derive(BorshSerialize, BorshDeserialize)]
struct BaseState {
    accounts: Vec<Account>,
    quotas: Vec<u32>,
    lane_table: LaneTable,
    history: Option<Arc<HistoryEntry>>,
    #[borsh(skip)]
    grants: GrantTable,
}

/// Format version 4 has an `Option` of a state without grants. The tag 2 announces that they follow.
fn write_base_state(state: &Option<BaseState>, writer: &mut impl io::Write) -> io::Result<()> {
    match state {
        None => 0_u8.serialize(writer),
        Some(state) => (2_u8, state, &state.grants).serialize(writer),
    }
}

fn read_base_state(reader: &mut impl io::Read) -> io::Result<Option<BaseState>> {
    match u8::deserialize_reader(reader)? {
        0 => Ok(None),
        1 => BaseState::deserialize_reader(reader).map(Some),
        2 => <(BaseState, GrantTable)>::deserialize_reader(reader)
            .map(|(state, grants)| Some(BaseState { grants, ..state })),
        tag => Err(io::Error::other(format!("the state's tag is {tag}, expected 0 to 2"))),
    }
}

impl BaseState {
    /// `state` and `header` are those of the last finalized height of `stored`.
    fn new(
        stored: &StoredLedger,
        state: &State,
        header: FinalityHeader,
    ) -> Result<Self, NodeError> {
        let recent = Vec::from(stored.recovered.state.lane_batches.clone());
        let lanes = LaneState::recover(header, &recent, &collect_owners(state.accounts()));
        Ok(Self {
            accounts: state.accounts().to_vec(),
            quotas: state.quotas().to_vec(),
            lane_table: lanes.map_err(describe_defect)?.table,
            history: recent.last().and_then(|batch| batch.history.clone()),
            grants: stored.recovered.state.grants.clone(),
        })
    }

    fn is_state_of(&self, header: &FinalityHeader) -> bool {
        self.lane_table.compute_root() == header.get_lane_root()
            && self.grants.check_root(header).is_ok()
            && is_entry_of(header, self.history.as_deref())
            && State::new(self.accounts.clone(), self.quotas.clone())
                .is_ok_and(|state| check_root(&state, header).is_ok())
    }
}

impl UnfinalizedHeights {
    /// Proves what `stored` has ordered after its last finalized height. Fails unless the accounts of
    /// that height can be rebuilt. Also returns the state after the last of those heights.
    pub fn prove_stored(
        config: &NodeConfig,
        epochs: &EpochHistory,
        stored: &StoredLedger,
    ) -> Result<(Option<Self>, State), NodeError> {
        let (mut state, base) = rebuild_state(config, epochs, stored)?;
        let latest = epochs.get_latest();
        let Some(branch) = stored.voting.find_branch(latest.epoch(), base.get_batch_ref()) else {
            return Ok((None, state));
        };
        let (heights, _) = Self::prove_branch(epochs, stored, &mut state, branch)?;
        Ok((Some(heights), state))
    }

    /// `state` is that of the last finalized height of `stored`. Also returns the derived batches.
    fn prove_branch(
        epochs: &EpochHistory,
        stored: &StoredLedger,
        state: &mut State,
        branch: OrderedBranch,
    ) -> Result<(Self, Vec<FinalizedBatch>), NodeError> {
        let base = stored.get_last_certificate(epochs).statement;
        let mut heights =
            Self { branch, base_state: None, proofs: Vec::new(), headers: Vec::new() };
        if heights.branch.batches.is_empty() {
            return Ok((heights, Vec::new()));
        }
        heights.base_state = Some(BaseState::new(stored, state, base)?);
        let circuits = select_circuits(epochs)?;
        for entry in &heights.branch.batches {
            let &ChainBatch { id: batch_id, height, batch_digest, .. } = &**entry;
            let (witness, _) =
                execute_batch(state, epochs.genesis_root(), height, entry.batch.collect_input())
                    .map_err(|error| NodeError::Proving { height, reason: error.to_string() })?;
            let stark = circuits.get_latest_circuit().prove_batch(&witness);
            let (transition, outcomes) = (witness.transition, witness.outcomes.clone());
            let proof = BatchProof { batch_id, batch_digest, transition, outcomes, stark };
            heights.proofs.push(Arc::new(Signed::without_signer(proof)));
        }
        let derived = heights.derive_batches(epochs, base)?;
        heights.headers = derived.iter().map(|batch| *batch.header()).collect();
        Ok((heights, derived))
    }

    /// Returns the heights after `base`, with unsigned certificates.
    pub fn verify_batches(
        &self,
        epochs: &EpochHistory,
        base: FinalityHeader,
    ) -> Result<Vec<FinalizedBatch>, NodeError> {
        let (latest, OrderedBranch { certificate, batches }) = (epochs.get_latest(), &self.branch);
        certificate.clone().verify(&latest.committee).map_err(describe_defect)?;
        if self.branch.find_round(base.get_batch_ref()).is_none() {
            return Err(describe_defect("the quorum certificate does not order these batches"));
        } else if [self.proofs.len(), self.headers.len()] != [batches.len(); 2] {
            return Err(describe_defect("expected one proof and one header for each batch"));
        } else if batches.is_empty() {
            return Ok(Vec::new());
        }
        let derived = self.derive_batches(epochs, base)?;
        match derived.iter().zip(&self.headers).find(|(batch, header)| batch.header() != *header) {
            Some((batch, _)) => Err(describe_false_header(batch.header().height)),
            None => Ok(derived),
        }
    }

    /// Checks the base state against `base`, and each proof.
    fn derive_batches(
        &self,
        epochs: &EpochHistory,
        base: FinalityHeader,
    ) -> Result<Vec<FinalizedBatch>, NodeError> {
        let state = (self.base_state.as_ref().filter(|state| state.is_state_of(&base)))
            .ok_or_else(|| {
                describe_defect(format!("expected the state of height {}", base.height))
            })?;
        let (metrics, latest) = (Arc::new(Metrics::new()), epochs.get_latest());
        let system = StarkProofSystem::new(
            select_circuits(epochs)?,
            metrics,
            epochs.genesis().account_count,
        );
        let (mut owners, mut history) = (collect_owners(&state.accounts), state.history.clone());
        let mut parent = Arc::new(LaneState { header: base, table: state.lane_table.clone() });
        let mut grants = state.grants.clone();
        let derive_batch = |(entry, proof): (&Arc<ChainBatch>, &Arc<SignedProof>)| {
            if proof.value.get_batch_ref() != entry.get_ref()
                || proof.value.transition.previous_root != parent.header.state_root
            {
                return Err(describe_false_header(entry.height));
            }
            let proof = VerifiedProof::verify_claim(
                &latest.committee,
                &system,
                &entry.batch,
                proof.clone(),
            )
            .map_err(describe_defect)?;
            let appended = proof.history_leaf().map(|leaf| append_leaf(history.as_deref(), leaf));
            let (history_entry, history_root) =
                appended.transpose().map_err(describe_defect)?.unzip();
            history = history_entry.map(Arc::new);
            let outcomes = proof.signed().value.outcomes.clone();
            grants = grants.apply_executed_batch(entry.timestamp_ms, &entry.batch, &outcomes);
            let proved = proof.create_proved_batch(latest.epoch(), entry, history_root, &grants);
            let next = parent
                .derive_next(HeaderVersion::V2, proved, &mut owners)
                .map_err(describe_defect)?;
            let certificate = create_unsigned_certificate(next.header);
            let batch = FinalizedBatch::new(certificate, entry.batch.clone(), outcomes, &parent);
            parent = Arc::new(next);
            Ok(FinalizedBatch { history: history.clone(), ..batch })
        };
        self.branch.batches.iter().zip(&self.proofs).map(derive_batch).collect()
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
        link.header().height == finalized_height.next() && link.seal.find_restart().is_none()
    }) else {
        return Ok(None);
    };
    let stored = StoredLedger::read(&config.data_dir, &identity.epochs.copy_through(Epoch(0)))?;
    let (epochs, header) = (identity.epochs.copy_through(sealed.epoch()), certificate.statement);
    let parent = stored.get_last_certificate(&epochs).statement.get_batch_ref();
    let batch = Arc::new(Batch::from_seal(seal));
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
    let (mut state, _) = rebuild_state(config, &epochs, &stored)?;
    let (mut heights, mut batches) =
        UnfinalizedHeights::prove_branch(&epochs, &stored, &mut state, branch)?;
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
    let (key_file, epoch) = (config.key_file.clone(), epochs.get_latest().epoch());
    let identity = Identity::find(&select_circuits(epochs)?, &read_validator_keys(config)?)
        .ok_or(NodeError::NotValidator { key_file, epoch, is_final: true })?;
    Ok((identity.get_voting_identity(), identity.keys))
}

/// Those of the key in the `key_file` of `config`, and of its pending replacements.
pub fn read_identity_keys(config: &NodeConfig) -> Result<Vec<Ed25519PublicKey>, NodeError> {
    Ok(read_validator_keys(config)?.iter().map(|keys| keys.get_identity_key()).collect())
}

/// [`Storage::prepare_voting_record`], with the restarts that are listed beside the validator key.
pub fn prepare_voting(
    config: &NodeConfig,
    storage: &Storage,
    identity: &VotingIdentity,
    epochs: &EpochHistory,
) -> Result<(VotingBan, Option<SafetyRecord>), NodeError> {
    let log = ApprovalLog::new(epochs.genesis_root(), identity.index, &[&config.key_file]);
    let listed_restarts = log.record_installed_restart(epochs).unwrap_or_else(|error| {
        tracing::warn!(%error, "only the approvals of restarts in data_dir apply");
        Vec::new()
    });
    Ok(storage.prepare_voting_record(identity, epochs, &listed_restarts)?)
}

fn collect_owners(accounts: &[Account]) -> AccountOwners {
    accounts.iter().map(|account| account.owner).collect()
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
