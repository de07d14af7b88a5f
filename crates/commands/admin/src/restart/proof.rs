//! The `restart_proof` of a change file: the history that a restart keeps.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_node::{UnfinalizedHeights, create_unsigned_certificate};
use silverbrook_recovery::{KeptHistory, Refusal, Restart};
use silverbrook_state::{AccountProof, State};
use silverbrook_types::{
    AccountId, ApprovedChange, BlsSignature, Certificate, CertifiedSeal, Epoch, EpochHistory,
    FinalityCertificate, FinalityHeader, FinalizedBatch, Record, Seal, Signable, ValidatorIndex,
    ValidatorKeys, ValidatorSigner,
};

use super::convert_refusal;
use crate::approval::ValidFiles;
use crate::change_file::ChangeFile;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct RestartProof {
    /// The epoch chain up to `certificate`.
    pub seals: Vec<CertifiedSeal>,
    /// Of the proposer's last finalized height.
    pub certificate: FinalityCertificate,
    pub unfinalized: Option<UnfinalizedHeights>,
    /// Absent from the proposals of earlier releases.
    #[borsh(deserialize_with = "read_count_proof")]
    pub account_count: Option<AccountCountProof>,
}

/// Proofs of the last account and of the next one, at the restart's height.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct AccountCountProof([AccountProof; 2]);

impl AccountCountProof {
    pub fn new(state: &State) -> Self {
        Self(Self::list_ids(state.account_count()).map(|id| state.prove_account(id)))
    }

    fn is_proof_of(&self, count: u32, header: &FinalityHeader) -> bool {
        let ids = Self::list_ids(count);
        let exists = |index: usize| {
            Some(self.0[index].verify(header.state_root, ids[index]).ok()?.is_some())
        };
        [exists(0), exists(1)] == [Some(count > 0), Some(false)]
    }

    fn has_quotas(&self, count: u32, quotas: &[u32], header: &FinalityHeader) -> bool {
        self.0[1].has_quotas((header.state_root, AccountId(count)), count, quotas)
    }

    fn list_ids(count: u32) -> [AccountId; 2] {
        [count.saturating_sub(1), count].map(AccountId)
    }
}

fn read_count_proof(reader: &mut impl io::Read) -> io::Result<Option<AccountCountProof>> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    if bytes.is_empty() { Ok(None) } else { borsh::from_slice(&bytes) }
}

pub(super) struct VerifiedProof {
    pub proof: RestartProof,
    /// The unfinalized heights, with unsigned certificates.
    batches: Vec<FinalizedBatch>,
}

impl VerifiedProof {
    /// `ledger` is any epoch chain of the ledger.
    pub fn new(
        proof: RestartProof,
        ledger: &EpochHistory,
    ) -> Result<(Self, KeptHistory), InputError> {
        let epochs = ledger.copy_through(Epoch(0));
        epochs.append_seals(&proof.seals).with_input_context("restart_proof")?;
        let latest = epochs.get_latest();
        let certificate = proof.certificate.clone().verify(&latest.committee);
        let certificate = certificate.with_input_context("restart_proof")?.into_inner();
        let unfinalized = proof.unfinalized.as_ref();
        let batches =
            unfinalized.map(|heights| heights.verify_batches(&epochs, certificate.statement));
        let batches = batches.transpose().with_input_context("restart_proof")?.unwrap_or_default();
        let history = KeptHistory {
            kept_epochs: epochs.copy_through(latest.epoch()),
            finalized_epochs: epochs,
            base: certificate.statement,
            branch: unfinalized.map(|heights| heights.branch.clone()),
            unfinalized_headers: batches.iter().map(|batch| *batch.header()).collect(),
        };
        let verified = Self { batches, proof: RestartProof { certificate, ..proof } };
        let seal =
            verified.find_unfinalized_seal(&create_unsigned_certificate(history.get_last_header()));
        (history.kept_epochs.append_trusted_seals(seal.as_slice()))
            .with_input_context("restart_proof")?;
        Ok((verified, history))
    }

    pub fn from_change(
        change: &ChangeFile,
        ledger: &EpochHistory,
    ) -> Result<(Self, Restart), InputError> {
        change.check_ledger(ledger.genesis_root())?;
        if !change.proposal.is_binding_restart() {
            return Err(convert_refusal(Refusal::EarlierRelease));
        }
        let proof = borsh::from_slice(&change.restart_proof).with_input_context("restart_proof")?;
        let (proof, history) = Self::new(proof, ledger)?;
        if let Some(range) = change.proposal.find_retired_accounts() {
            let (count_proof, header) =
                (proof.proof.account_count.as_ref(), history.get_last_header());
            ensure_input!(
                count_proof.is_some_and(|it| it.is_proof_of(range.start.0, &header)),
                "restart_proof does not show that the ledger has {} accounts at height {}",
                range.start,
                header.height
            );
            ensure_input!(
                change.proposal.find_waived_quotas().is_none_or(|quotas| {
                    quotas.len() == history.kept_epochs.get_latest().descriptor.members.len()
                        && count_proof
                            .is_some_and(|it| it.has_quotas(range.start.0, quotas, &header))
                }),
                "restart_proof does not show the quotas that the restart lists for height {}",
                header.height
            );
        }
        Ok((proof, Restart::new(history, change.proposal.clone()).map_err(convert_refusal)?))
    }

    pub fn sign_votes(&self, history: &KeptHistory, keys: &ValidatorKeys) -> Vec<BlsSignature> {
        let domain = history.finalized_epochs.get_latest().committee.domain();
        let headers = self.batches.iter().map(FinalizedBatch::header);
        headers.map(|header| keys.sign_vote(header.get_signing_digest(domain))).collect()
    }

    /// Forms the certificate of each unfinalized height from the valid votes in `approvals`.
    pub fn aggregate_votes(
        &self,
        history: &KeptHistory,
        approvals: &ValidFiles,
    ) -> Result<Vec<FinalityCertificate>, InputError> {
        let committee = &history.finalized_epochs.get_latest().committee;
        let aggregate = |(index, &statement): (usize, &FinalityHeader)| {
            let (scheme, message) =
                (committee.scheme(), statement.get_signing_digest(committee.domain()));
            let (signers, signatures): (Vec<_>, Vec<_>) = (approvals.iter())
                .filter_map(|(&member, file)| {
                    Some((ValidatorIndex::from(member), *file.finality_votes.get(index)?))
                })
                .filter(|(voter, vote)| scheme.verify_votes(&[(message, vec![*voter])], vote))
                .unzip();
            let signature = scheme.aggregate_votes(&signatures).unwrap_or_default();
            let certificate =
                Certificate { statement, signers: signers.into_iter().collect(), signature };
            let context = format!("the approvals' votes for height {}", statement.height);
            Ok(certificate.verify(committee).with_input_context(context)?.into_inner())
        };
        self.batches.iter().map(FinalizedBatch::header).enumerate().map(aggregate).collect()
    }

    /// The chain that ends with the restart. `certificates` are those of the unfinalized heights.
    pub fn create_chain(
        &self,
        history: &KeptHistory,
        change: ApprovedChange,
        certificates: &[FinalityCertificate],
    ) -> Result<EpochHistory, InputError> {
        let certificate = certificates.last().unwrap_or(&self.proof.certificate).clone();
        let epoch = history.kept_epochs.get_latest().epoch();
        let seal = Arc::new(Seal { epoch, changes: vec![change], ..Seal::default() });
        let mut seals = Vec::from_iter(self.find_unfinalized_seal(&certificate));
        seals.push(CertifiedSeal { certificate, seal });
        let epochs = history.finalized_epochs.copy_through(epoch);
        epochs.append_seals(&seals).with_input_context("the restart is invalid")?;
        Ok(epochs)
    }

    /// The unfinalized heights from the child of `parent` on. `certificates` are those of all.
    pub fn create_records(
        &self,
        parent: &FinalityHeader,
        certificates: Vec<FinalityCertificate>,
    ) -> Vec<Record> {
        let parent = parent.compute_digest();
        let proofs = self.proof.unfinalized.iter().flat_map(|heights| heights.proofs.clone());
        let parts = itertools::izip!(certificates, proofs, self.batches.clone());
        let parts = parts.skip_while(|(certificate, ..)| certificate.statement.parent != parent);
        let records = parts.map(|(certificate, proof, batch)| Record::Finalized {
            batch: Arc::new(FinalizedBatch { certificate, ..batch }),
            proof,
        });
        records.collect()
    }

    /// `certificate` is that of the last height, because no batch follows a seal.
    fn find_unfinalized_seal(&self, certificate: &FinalityCertificate) -> Option<CertifiedSeal> {
        let seal = self.proof.unfinalized.as_ref()?.branch.batches.last()?.batch.seal.clone()?;
        Some(CertifiedSeal { certificate: certificate.clone(), seal })
    }
}
