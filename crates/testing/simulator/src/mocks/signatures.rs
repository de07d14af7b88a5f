//! A signature is the product of the signer's key and the message modulo 2^128, so votes add like
//! BLS signatures. Adversaries see only the traits, and therefore cannot forge one.

use std::sync::Arc;

use silverbrook_types::{
    Action, ApprovedChange, BlsSignature, Certificate, CertifiedSeal, ChangeError, ChangeProposal,
    Committee, Digest, Ed25519PublicKey, Ed25519Signature, GenesisRoot, LedgerId, MemberIndex,
    MemberRegistry, Request, RequestScheme, Signable, SignatureScheme, SignedRequest,
    ValidatorIndex, ValidatorSigner,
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
    /// By member: the index of its validator's [`MockSigner`], or `None` once it was removed.
    key_indexes: Vec<Option<u16>>,
    meter: Arc<CpuMeter>,
}

/// The verifiers of one epoch.
pub struct MockEpoch {
    pub members: MemberRegistry,
    pub committee: Committee,
    scheme: Arc<MockSignatureScheme>,
}

pub struct MockSigner {
    /// Selects the key. It is the validator's index until a seal replaces the key.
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
        Arc::new(MockSignatureScheme::new(validator_count, meter)),
    )
}

/// Each validator of `committee` belongs to the member of the same index.
pub fn create_members(committee: &Committee, meter: Arc<CpuMeter>) -> MemberRegistry {
    MockEpoch::new(committee.clone(), meter).members
}

impl MockEpoch {
    /// Epoch 0.
    pub fn new(committee: Committee, meter: Arc<CpuMeter>) -> Self {
        let scheme = Arc::new(MockSignatureScheme::new(committee.size() as u16, meter));
        let members =
            MemberRegistry::with_scheme(committee.ledger(), committee.size(), scheme.clone());
        Self { members, committee, scheme }
    }

    pub fn create_successor(&self, link: &CertifiedSeal) -> Self {
        let (mut key_indexes, member_count) =
            (self.scheme.key_indexes.clone(), self.members.member_count());
        let first_key_index = self.committee.epoch().next().0 as u16 * member_count as u16;
        for action in link.seal.changes.iter().flat_map(|change| &change.proposal.actions) {
            match *action {
                Action::RemoveMember { member } => key_indexes[member.as_usize()] = None,
                Action::SetValidatorKey { member, .. } => {
                    key_indexes[member.as_usize()] = Some(first_key_index + member.0);
                }
                _ => {}
            }
        }
        let scheme =
            Arc::new(MockSignatureScheme { key_indexes, meter: self.scheme.meter.clone() });
        let validators = (0..member_count as u16)
            .map(ValidatorIndex)
            .filter(|&validator| scheme.get_key_index(validator).is_some());
        let certificate = link.certificate.clone().verify(&self.committee);
        let certificate = certificate.expect("a finalized seal is certified");
        Self {
            members: self.members.create_successor(link.header(), member_count, scheme.clone()),
            committee: self.committee.create_successor(
                certificate,
                &link.seal,
                validators,
                scheme.clone(),
            ),
            scheme: scheme.clone(),
        }
    }

    pub fn get_key_index(&self, validator: ValidatorIndex) -> Option<u16> {
        self.scheme.get_key_index(validator)
    }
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
    pub fn new(validator_count: u16, meter: Arc<CpuMeter>) -> Self {
        Self { key_indexes: (0..validator_count).map(Some).collect(), meter }
    }

    fn get_key_index(&self, validator: ValidatorIndex) -> Option<u16> {
        *self.key_indexes.get(validator.as_usize())?
    }

    fn compute_expected(
        &self,
        role: KeyRole,
        signer: ValidatorIndex,
        message: Digest,
    ) -> Option<u128> {
        Some(compute_product(role, self.get_key_index(signer)?, message))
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
            if validators.is_empty() {
                return false;
            }
            for &validator in validators {
                let Some(product) = self.compute_expected(KeyRole::Voting, validator, *message)
                else {
                    return false;
                };
                sum = sum.wrapping_add(product);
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
            Some(signature.0)
                != self.compute_expected(KeyRole::Voting, *voter, message).map(pad_product)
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
        Some(signature.0)
            == self.compute_expected(KeyRole::Identity, validator, message).map(pad_product)
    }
}

impl RequestScheme for MockSignatureScheme {
    fn get_request_key(&self, _: MemberIndex) -> Option<Ed25519PublicKey> {
        Some(Ed25519PublicKey::default())
    }

    fn check_changes(&self, changes: &[ApprovedChange], _: u64) -> Vec<Result<(), ChangeError>> {
        vec![Ok(()); changes.len()]
    }

    fn check_new_proposal(&self, _: &ChangeProposal) -> Result<(), ChangeError> {
        Ok(())
    }

    fn verify_requests(&self, items: &[(MemberIndex, Digest, Ed25519Signature)]) -> bool {
        self.meter.charge(REQUEST_CHECK_US * items.len() as u64);
        items.iter().all(|(member, message, signature)| {
            member.as_usize() < self.key_indexes.len()
                && signature.0
                    == pad_product(compute_product(KeyRole::Transfer, member.0, *message))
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
