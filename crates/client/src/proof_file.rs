//! Self-contained receipts and balance proofs, which verify offline against the genesis root.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_state::AccountProof;
use silverbrook_types::{
    AccountId, BinaryFormat, Committee, FinalityCertificate, GenesisDescriptor, GenesisRoot,
    Receipt, Request, Signable,
};

use crate::{ProofError, VerifiedAccount, VerifiedReceipt};

const FORMAT: BinaryFormat =
    BinaryFormat { name: "a receipt or balance proof file", magic: b"silverbrook proof\n" };

/// One claim, with its finality certificate and the genesis descriptor that holds the signers' keys.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProofFile {
    genesis: GenesisDescriptor,
    certificate: FinalityCertificate,
    claim: Claim,
}

#[derive(Clone, Debug)]
pub enum VerifiedClaim {
    Receipt(Box<VerifiedReceipt>),
    Account(Box<VerifiedAccount>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
enum Claim {
    Receipt(Request, Receipt),
    Account(AccountId, Box<AccountProof>),
}

impl ProofFile {
    /// Bound on an encoding: 1,024 members and a full request need under half of it.
    pub const MAX_BYTES: usize = 1 << 20;

    pub fn from_receipt(genesis: &GenesisDescriptor, receipt: &VerifiedReceipt) -> Self {
        let claim = Claim::Receipt(receipt.request().clone(), receipt.receipt().clone());
        Self { genesis: genesis.clone(), certificate: receipt.certificate().clone(), claim }
    }

    pub fn from_account(genesis: &GenesisDescriptor, account: &VerifiedAccount) -> Self {
        let claim = Claim::Account(account.id(), Box::new(account.proof.clone()));
        Self { genesis: genesis.clone(), certificate: account.certificate().clone(), claim }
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

    /// Trusts only `genesis_root`.
    pub fn verify(self, genesis_root: GenesisRoot) -> Result<VerifiedClaim, ProofError> {
        let actual = self.genesis.compute_root();
        if actual != genesis_root {
            return Err(ProofError::GenesisRoot { actual, expected: genesis_root });
        }
        let certificate = Arc::new(self.certificate.verify(&Committee::new(&self.genesis)?)?);
        Ok(match self.claim {
            Claim::Receipt(request, receipt) => {
                let digest = request.get_signing_digest(genesis_root);
                VerifiedClaim::Receipt(
                    VerifiedReceipt::new(request, digest, receipt, certificate)?.into(),
                )
            }
            Claim::Account(id, proof) => {
                VerifiedClaim::Account(VerifiedAccount::new(id, *proof, certificate)?.into())
            }
        })
    }
}
