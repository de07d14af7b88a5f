//! A signature is the product of the signer's key and the message modulo 2^128, so votes add like
//! BLS signatures. Adversaries see only the traits, and therefore cannot forge one.

use std::sync::Arc;

use silverbrook_types::{
    ApprovedChange, BlsSignature, Certificate, ChangeError, Committee, Digest, Ed25519PublicKey,
    Ed25519Signature, FinalityCertificate, GenesisRoot, LedgerId, MemberIndex, MemberRegistry,
    Request, RequestScheme, Signable, SignatureScheme, SignedRequest, ValidatorIndex,
    ValidatorSigner,
};

use super::{CpuMeter, Ledger};

const PAIRING_US: u64 = 650;
const VOTE_SIGNING_US: u64 = 400;
const IDENTITY_CHECK_US: u64 = 35;
const REQUEST_CHECK_US: u64 = 15;

#[derive(Clone, Copy)]
enum KeyRole {
    Voting = 1,
    Identity,
    Transfer,
}

pub struct MockSignatureScheme {
    pub validator_count: u16,
    pub meter: Arc<CpuMeter>,
}

pub struct MockSigner {
    pub index: ValidatorIndex,
    pub meter: Arc<CpuMeter>,
}

/// The genesis root, and with it the leader order, depends on `seed`.
pub fn create_committee(seed: u64, validator_count: u16, meter: Arc<CpuMeter>) -> Committee {
    let ledger = LedgerId {
        genesis_root: GenesisRoot(Digest::compute("simulated genesis", &seed).0),
        genesis_state_root: Ledger::new(validator_count).compute_root(),
    };
    Committee::with_scheme(
        ledger,
        validator_count,
        Arc::new(MockSignatureScheme { validator_count, meter }),
    )
}

/// Each validator of `committee` belongs to the member of the same index.
pub fn create_members(committee: &Committee, meter: Arc<CpuMeter>) -> MemberRegistry {
    let scheme = MockSignatureScheme { validator_count: committee.size() as u16, meter };
    MemberRegistry::with_scheme(committee.ledger(), committee.size(), Arc::new(scheme))
}

/// The members and the committee of the epoch after the seal that `certificate` certifies.
pub fn create_successors(
    (members, committee): &(MemberRegistry, Committee),
    certificate: &FinalityCertificate,
    meter: Arc<CpuMeter>,
) -> (MemberRegistry, Committee) {
    let scheme = Arc::new(MockSignatureScheme { validator_count: committee.size() as u16, meter });
    let verified = certificate.clone().verify(committee).expect("a finalized seal is certified");
    (
        members.create_successor(&certificate.statement, committee.size(), scheme.clone()),
        committee.create_successor(verified, committee.validators(), scheme),
    )
}

/// A certificate with the votes of all validators.
pub fn certify_by_all<T: Signable>(committee: &Committee, statement: T) -> Certificate<T> {
    let message = statement.get_signing_digest(committee.domain());
    let sign = |index| MockSigner { index, meter: Arc::default() }.sign_vote(message);
    let votes: Vec<_> = committee.validators().map(sign).collect();
    let signature = committee.scheme().aggregate_votes(&votes).expect("there is a vote");
    Certificate { statement, signers: committee.validators().collect(), signature }
}

pub fn sign_request(request: Request, genesis_root: GenesisRoot) -> SignedRequest {
    let message = request.get_signing_digest(genesis_root);
    let product = compute_product(KeyRole::Transfer, request.key.member.0, message);
    SignedRequest { request, signature: Ed25519Signature(pad_product(product)) }
}

impl ValidatorSigner for MockSigner {
    fn sign_vote(&self, message: Digest) -> BlsSignature {
        self.meter.charge(VOTE_SIGNING_US);
        BlsSignature(pad_product(compute_product(KeyRole::Voting, self.index.0, message)))
    }

    fn sign_identity(&self, message: Digest) -> Ed25519Signature {
        Ed25519Signature(pad_product(compute_product(KeyRole::Identity, self.index.0, message)))
    }
}

impl MockSignatureScheme {
    fn is_valid(&self, role: KeyRole, index: u16, message: Digest, signature: &[u8; 64]) -> bool {
        index < self.validator_count
            && *signature == pad_product(compute_product(role, index, message))
    }
}

impl SignatureScheme for MockSignatureScheme {
    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        self.meter.charge(signatures.len() as u64);
        let sum = signatures.iter().try_fold(0u128, |sum, signature| {
            let product = read_prefix(&signature.0);
            (signature.0 == pad_product(product)).then_some(sum.wrapping_add(product))
        })?;
        (!signatures.is_empty()).then(|| BlsSignature(pad_product(sum)))
    }

    fn verify_votes(
        &self,
        groups: &[(Digest, Vec<ValidatorIndex>)],
        aggregate: &BlsSignature,
    ) -> bool {
        self.meter.charge(PAIRING_US * (groups.len() as u64 + 1));
        let mut sum = 0u128;
        for (message, validators) in groups {
            if validators.is_empty()
                || validators.iter().any(|validator| validator.0 >= self.validator_count)
            {
                return false;
            }
            for validator in validators {
                sum = sum.wrapping_add(compute_product(KeyRole::Voting, validator.0, *message));
            }
        }
        !groups.is_empty() && aggregate.0 == pad_product(sum)
    }

    /// Costs as many pairings as the production search.
    fn find_invalid_votes(
        &self,
        message: Digest,
        votes: &[(ValidatorIndex, BlsSignature)],
    ) -> Vec<ValidatorIndex> {
        let is_invalid = |(voter, signature): &&(ValidatorIndex, BlsSignature)| {
            signature.0 != pad_product(compute_product(KeyRole::Voting, voter.0, message))
        };
        let sizes = std::iter::successors(Some(votes.len()), |size| Some(size.div_ceil(2)));
        let parts = sizes.take_while(|&size| size > 1).flat_map(|size| votes.chunks(size));
        let check_count =
            1 + parts.filter(|part| part.iter().any(|vote| is_invalid(&vote))).count();
        self.meter.charge(2 * PAIRING_US * check_count as u64);
        votes.iter().filter(is_invalid).map(|&(voter, _)| voter).collect()
    }

    fn verify_identity(
        &self,
        validator: ValidatorIndex,
        message: Digest,
        signature: &Ed25519Signature,
    ) -> bool {
        self.meter.charge(IDENTITY_CHECK_US);
        self.is_valid(KeyRole::Identity, validator.0, message, &signature.0)
    }
}

impl RequestScheme for MockSignatureScheme {
    fn get_request_key(&self, _: MemberIndex) -> Option<Ed25519PublicKey> {
        Some(Ed25519PublicKey::default())
    }

    fn check_changes(&self, changes: &[ApprovedChange], _: u64) -> Vec<Result<(), ChangeError>> {
        vec![Ok(()); changes.len()]
    }

    fn verify_requests(&self, items: &[(MemberIndex, Digest, Ed25519Signature)]) -> bool {
        self.meter.charge(REQUEST_CHECK_US * items.len() as u64);
        items.iter().all(|(member, message, signature)| {
            self.is_valid(KeyRole::Transfer, member.0, *message, &signature.0)
        })
    }
}

fn compute_product(role: KeyRole, index: u16, message: Digest) -> u128 {
    const MULTIPLIER: u128 = 0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645;
    let mut key = (role as u128) << 16 | u128::from(index);
    // The shifts keep sums of different sets of keys apart.
    for _ in 0..2 {
        key = key.wrapping_mul(MULTIPLIER);
        key ^= key >> 61;
    }
    (key | 1).wrapping_mul(read_prefix(&message.0))
}

fn read_prefix(bytes: &[u8]) -> u128 {
    u128::from_le_bytes(*bytes.first_chunk().expect("digests and signatures exceed 16 bytes"))
}

fn pad_product<const LENGTH: usize>(product: u128) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    bytes[..16].copy_from_slice(&product.to_le_bytes());
    bytes
}
