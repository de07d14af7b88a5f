//! The `restart_proof` of a change file: the history that a restart keeps.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_node::{UnfinalizedHeights, create_unsigned_certificate};
use silverbrook_types::{
    ApprovedChange, BlsSignature, Certificate, CertifiedSeal, Digest, Epoch, EpochHistory,
    FinalityCertificate, FinalityHeader, FinalizedBatch, Height, Seal, Signable, ValidatorKeys,
    ValidatorSigner,
};

use crate::approval::FinalityVotes;
use crate::change_file::ChangeFile;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct RestartProof {
    /// The epoch chain up to `certificate`.
    pub seals: Vec<CertifiedSeal>,
    /// Of the proposer's last finalized height.
    pub certificate: FinalityCertificate,
    pub unfinalized: Option<UnfinalizedHeights>,
}

pub(super) struct VerifiedRestart {
    pub proof: RestartProof,
    /// The unfinalized heights, with unsigned certificates.
    pub batches: Vec<FinalizedBatch>,
    /// The chain of the proof's seals.
    pub finalized_epochs: EpochHistory,
    /// The same, and the seal among the unfinalized heights. The restart ends its latest epoch.
    pub kept_epochs: EpochHistory,
}

impl VerifiedRestart {
    /// `ledger` is any epoch chain of the ledger.
    pub fn new(proof: RestartProof, ledger: &EpochHistory) -> Result<Self, InputError> {
        let epochs = ledger.copy_through(Epoch(0));
        epochs.append_seals(&proof.seals).with_input_context("restart_proof")?;
        let latest = epochs.get_latest();
        let certificate = proof.certificate.clone().verify(&latest.committee);
        let certificate = certificate.with_input_context("restart_proof")?.into_inner();
        let batches = (proof.unfinalized.as_ref())
            .map(|unfinalized| unfinalized.verify_batches(&epochs, certificate.statement));
        let restart = Self {
            batches: batches.transpose().with_input_context("restart_proof")?.unwrap_or_default(),
            proof: RestartProof { certificate, ..proof },
            kept_epochs: epochs.copy_through(latest.epoch()),
            finalized_epochs: epochs,
        };
        let seal =
            restart.find_unfinalized_seal(&create_unsigned_certificate(restart.get_header()));
        (restart.kept_epochs.append_trusted_seals(seal.as_slice()))
            .with_input_context("restart_proof")?;
        Ok(restart)
    }

    pub fn from_change(change: &ChangeFile, ledger: &EpochHistory) -> Result<Self, InputError> {
        change.check_ledger(ledger.genesis_root())?;
        ensure_input!(
            change.proposal.is_binding_restart(),
            "expected the actions restart and bind_signatures; propose the restart again with this release"
        );
        let proof = borsh::from_slice(&change.restart_proof).with_input_context("restart_proof")?;
        let restart = Self::new(proof, ledger)?;
        let header = restart.get_header();
        ensure_input!(
            change.proposal.find_restart() == Some((header.height, header.compute_digest()))
                && change.proposal.list_certified_headers() == restart.list_header_digests(),
            "restart_proof is of another header than the change names"
        );
        Ok(restart)
    }

    /// The last header that the restart keeps.
    pub fn get_header(&self) -> FinalityHeader {
        *self.get_unfinalized_headers().last().unwrap_or(&self.proof.certificate.statement)
    }

    pub fn get_unfinalized_headers(&self) -> &[FinalityHeader] {
        self.proof.unfinalized.as_ref().map_or(&[], |unfinalized| &unfinalized.headers)
    }

    pub fn list_header_digests(&self) -> Vec<Digest> {
        self.get_unfinalized_headers().iter().map(FinalityHeader::compute_digest).collect()
    }

    /// The greatest unfinalized height whose header differs from one of `signed_headers`.
    pub fn find_replaced_height(&self, signed_headers: &[FinalityHeader]) -> Option<Height> {
        let replacement = self.get_unfinalized_headers().iter().rfind(|&header| {
            signed_headers.iter().any(|signed| signed.height == header.height && signed != header)
        });
        replacement.map(|header| header.height)
    }

    pub fn keeps_change(&self, digest: Digest) -> bool {
        let (seals, genesis_root) =
            (self.kept_epochs.list_all_seals(), self.kept_epochs.genesis_root());
        let mut changes = seals.iter().flat_map(|link| &link.seal.changes);
        changes.any(|change| change.proposal.get_signing_digest(genesis_root) == digest)
    }

    pub fn sign_votes(&self, keys: &ValidatorKeys) -> Vec<BlsSignature> {
        let domain = self.finalized_epochs.get_latest().committee.domain();
        let headers = self.get_unfinalized_headers().iter();
        headers.map(|header| keys.sign_vote(header.get_signing_digest(domain))).collect()
    }

    /// Forms the certificate of each unfinalized height from the valid ones of `votes`.
    pub fn aggregate_votes(
        &self,
        votes: &FinalityVotes,
    ) -> Result<Vec<FinalityCertificate>, InputError> {
        let committee = &self.finalized_epochs.get_latest().committee;
        let aggregate = |(index, &statement): (usize, &FinalityHeader)| {
            let (scheme, message) =
                (committee.scheme(), statement.get_signing_digest(committee.domain()));
            let (signers, signatures): (Vec<_>, Vec<_>) = (votes.iter())
                .filter_map(|(&voter, votes)| Some((voter, *votes.get(index)?)))
                .filter(|(voter, vote)| scheme.verify_votes(&[(message, vec![*voter])], vote))
                .unzip();
            let signature = scheme.aggregate_votes(&signatures).unwrap_or_default();
            let certificate =
                Certificate { statement, signers: signers.into_iter().collect(), signature };
            let context = format!("the approvals' votes for height {}", statement.height);
            Ok(certificate.verify(committee).with_input_context(context)?.into_inner())
        };
        self.get_unfinalized_headers().iter().enumerate().map(aggregate).collect()
    }

    /// The chain that ends with the restart. `certificates` are those of the unfinalized heights.
    pub fn create_chain(
        &self,
        change: ApprovedChange,
        certificates: &[FinalityCertificate],
    ) -> Result<EpochHistory, InputError> {
        let certificate = certificates.last().unwrap_or(&self.proof.certificate).clone();
        let epoch = self.kept_epochs.get_latest().epoch();
        let seal = Arc::new(Seal { epoch, changes: vec![change], ..Seal::default() });
        let mut seals = Vec::from_iter(self.find_unfinalized_seal(&certificate));
        seals.push(CertifiedSeal { certificate, seal });
        let epochs = self.finalized_epochs.copy_through(epoch);
        epochs.append_seals(&seals).with_input_context("the restart is invalid")?;
        Ok(epochs)
    }

    /// `certificate` is that of the last height, because no batch follows a seal.
    fn find_unfinalized_seal(&self, certificate: &FinalityCertificate) -> Option<CertifiedSeal> {
        let seal = self.proof.unfinalized.as_ref()?.branch.batches.last()?.batch.seal.clone()?;
        Some(CertifiedSeal { certificate: certificate.clone(), seal })
    }
}
