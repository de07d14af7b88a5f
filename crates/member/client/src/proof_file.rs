//! Self-contained receipts and balance proofs, which verify offline against the genesis root.

use std::collections::HashMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_state::AccountProof;
use silverbrook_types::limits::MAX_SEAL_CHAIN_BYTES;
use silverbrook_types::{
    AccountId, BinaryFormat, CallReceipt, Digest, EpochHistory, FinalityCertificate,
    FinalizedBatch, GenesisDescriptor, GenesisRoot, KeyDigest, Receipt, ReceiptTree, Request,
    SealChain, encode,
};

use crate::certificates::{MAX_CACHED_HEIGHTS, SharedCertificate};
use crate::{ProofError, VerifiedAccount, VerifiedCall, VerifiedReceipt};

const FORMAT: BinaryFormat =
    BinaryFormat { name: "a receipt or balance proof file", magic: b"silverbrook proof\n" };

/// One claim, with its finality certificate and the path from genesis to the signers' keys.
#[derive(Clone, Debug, BorshSerialize)]
pub struct ProofFile {
    genesis: GenesisDescriptor,
    certificate: FinalityCertificate,
    claim: Claim,
    seals: SealChain,
}

/// Verifies many files of one ledger. A certificate's signature is most of a file's cost, and is
/// checked once for all files that hold the same certificate, so pass files in order of height.
pub struct ProofVerifier {
    genesis_root: GenesisRoot,
    /// The epochs of the files so far.
    epochs: Option<EpochHistory>,
    /// By digest of the whole certificate. With the header alone as the key, a file with an invalid
    /// signature would pass here and fail for whoever checks it next.
    certificates: HashMap<Digest, SharedCertificate>,
}

#[derive(Clone, Debug)]
pub enum VerifiedClaim {
    Receipt(Box<VerifiedReceipt>),
    Account(Box<VerifiedAccount>),
    Call(Box<VerifiedCall>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
enum Claim {
    Receipt(Request, Receipt),
    Account(AccountId, Box<AccountProof>),
    Call(CallReceipt),
}

impl BorshDeserialize for ProofFile {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (genesis, certificate, claim) =
            <(_, FinalityCertificate, _)>::deserialize_reader(reader)?;
        let seals = SealChain::read_to(reader, certificate.statement.epoch)?;
        Ok(Self { genesis, certificate, claim, seals })
    }
}

impl ProofFile {
    /// Bound without the seals: 1,024 members and a full request need under half of it.
    pub const MAX_CLAIM_BYTES: usize = 1 << 20;
    pub const MAX_BYTES: usize = Self::MAX_CLAIM_BYTES + MAX_SEAL_CHAIN_BYTES;

    fn new(epochs: &EpochHistory, certificate: &FinalityCertificate, claim: Claim) -> Self {
        let seals = epochs.get_chain_to(certificate.statement.epoch);
        Self { genesis: epochs.genesis().clone(), certificate: certificate.clone(), claim, seals }
    }

    pub fn from_receipt(epochs: &EpochHistory, receipt: &VerifiedReceipt) -> Self {
        let claim = match receipt.extract_own_call() {
            Some(call) => Claim::Call(call),
            None => Claim::Receipt(receipt.request().clone(), receipt.receipt().clone()),
        };
        Self::new(epochs, receipt.certificate(), claim)
    }

    pub fn from_call(epochs: &EpochHistory, call: &VerifiedCall) -> Self {
        let claim = Claim::Call(call.receipt().clone());
        Self::new(epochs, call.certificate(), claim)
    }

    /// The receipts of the request at `request_index` of an archived batch: one for each call, or one
    /// for a request without calls. They are not verified yet.
    pub fn from_batch(
        epochs: &EpochHistory,
        finalized: &FinalizedBatch,
        request_index: usize,
    ) -> Option<impl Iterator<Item = Self>> {
        let tree = ReceiptTree::new(epochs.genesis_root(), &finalized.batch, &finalized.outcomes)?;
        let receipt = tree.get_receipt(finalized.header().height, request_index)?;
        let request = &finalized.batch.requests[request_index].request;
        let claims = match receipt.split_into_calls(request) {
            calls if calls.is_empty() => vec![Claim::Receipt(request.clone(), receipt)],
            calls => calls.into_iter().map(Claim::Call).collect(),
        };
        Some(claims.into_iter().map(|claim| Self::new(epochs, &finalized.certificate, claim)))
    }

    pub fn from_account(epochs: &EpochHistory, account: &VerifiedAccount) -> Self {
        let claim = Claim::Account(account.id(), Box::new(account.proof.clone()));
        Self::new(epochs, account.certificate(), claim)
    }

    pub fn encode(&self) -> Vec<u8> {
        FORMAT.encode_file(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, ProofError> {
        if bytes.len() > Self::MAX_BYTES {
            return Err(ProofError::TooLarge(Self::MAX_BYTES));
        }
        FORMAT.decode_file(bytes).map_err(|error| ProofError::Malformed(error.to_string()))
    }

    /// Whether `bytes` are a receipt of a call with the idempotency key `key`.
    pub fn holds_call(bytes: &[u8], key: KeyDigest) -> bool {
        let claim = Self::decode(bytes).map(|file| file.claim);
        matches!(claim, Ok(Claim::Call(receipt)) if receipt.leaf.call.key == Some(key))
    }

    /// Whether `bytes` are a balance proof of `account` on the ledger `genesis_root`.
    pub fn holds_balance(bytes: &[u8], genesis_root: GenesisRoot, account: AccountId) -> bool {
        Self::decode(bytes).is_ok_and(|file| {
            matches!(file.claim, Claim::Account(id, _) if id == account)
                && file.genesis.compute_root() == genesis_root
        })
    }

    /// Whether `bytes` prove the same as this file, perhaps with other signers.
    pub fn has_same_claim(&self, bytes: &[u8]) -> bool {
        Self::decode(bytes).is_ok_and(|other| encode(&other.claim) == encode(&self.claim))
    }

    /// Trusts only `genesis_root`. For many files, use one [`ProofVerifier`].
    pub fn verify(self, genesis_root: GenesisRoot) -> Result<VerifiedClaim, ProofError> {
        ProofVerifier::new(genesis_root).verify_file(self)
    }
}

impl ProofVerifier {
    /// Trusts only `genesis_root`.
    pub fn new(genesis_root: GenesisRoot) -> Self {
        Self { genesis_root, epochs: None, certificates: HashMap::new() }
    }

    pub fn verify_file(&mut self, file: ProofFile) -> Result<VerifiedClaim, ProofError> {
        let (actual, genesis_root) = (file.genesis.compute_root(), self.genesis_root);
        if actual != genesis_root {
            return Err(ProofError::GenesisRoot { actual, expected: genesis_root });
        }
        let epochs = self.epochs.clone().map_or_else(|| EpochHistory::new(file.genesis), Ok)?;
        self.epochs.insert(epochs.clone()).append_seals(&file.seals.0)?;
        let certificate = self.verify_certificate(file.certificate, &epochs)?;
        Ok(match file.claim {
            Claim::Receipt(request, receipt) => {
                let digest = request.get_signing_digest(genesis_root);
                VerifiedClaim::Receipt(
                    VerifiedReceipt::new(request, digest, receipt, certificate)?.into(),
                )
            }
            Claim::Call(receipt) => {
                VerifiedClaim::Call(VerifiedCall::new(receipt, certificate)?.into())
            }
            Claim::Account(id, proof) => {
                VerifiedClaim::Account(VerifiedAccount::new(id, *proof, certificate)?.into())
            }
        })
    }

    fn verify_certificate(
        &mut self,
        certificate: FinalityCertificate,
        epochs: &EpochHistory,
    ) -> Result<SharedCertificate, ProofError> {
        let digest = Digest::compute("cached certificate", &certificate);
        if let Some(verified) = self.certificates.get(&digest) {
            return Ok(verified.clone());
        }
        let verified = Arc::new(epochs.verify_certificate(certificate)?);
        if self.certificates.len() == MAX_CACHED_HEIGHTS {
            self.certificates.clear();
        }
        self.certificates.insert(digest, verified.clone());
        Ok(verified)
    }
}
