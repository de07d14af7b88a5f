//! Verification of BLS12-381 votes: aggregates, and the search for the invalid votes in one.

use std::sync::{Arc, LazyLock, OnceLock};

use blst::min_sig::{AggregatePublicKey, PublicKey, SecretKey, Signature};
use blst::{
    BLST_ERROR, MultiPoint, Pairing, blst_fp12, blst_p1_affine, blst_p2_affine, blst_scalar,
};

use crate::{BlsPublicKey, BlsSignature, Digest};

pub(crate) const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// With it, both sides of the verification equation share one Miller loop.
static NEGATED_GENERATOR: LazyLock<blst_p2_affine> = LazyLock::new(|| {
    let one: [u8; 32] = std::array::from_fn(|index| u8::from(index == 31));
    let generator = SecretKey::from_bytes(&one).expect("1 is a valid secret").sk_to_pk();
    let mut negated = sum_keys(&[]);
    negated.sub_aggregate(&AggregatePublicKey::from_public_key(&generator));
    negated.to_public_key().into()
});

/// The voting keys of one committee. A voter is an index into `keys`.
pub struct VotingKeys {
    /// By member. `None` without a validator, or if the key is not a curve point.
    pub keys: Vec<Option<Arc<PublicKey>>>,
    total: OnceLock<AggregatePublicKey>,
}

type ParsedVote = (usize, Signature);

/// The quotient of the two sides of the verification equation, which is 1 for a valid aggregate.
/// That of a set of votes is the product of those of its parts.
#[derive(Clone, Copy)]
struct Residue {
    numerator: blst_fp12,
    denominator: blst_fp12,
}

impl VotingKeys {
    pub fn new(keys: Vec<Option<Arc<PublicKey>>>) -> Self {
        Self { keys, total: OnceLock::new() }
    }

    /// Checks that `aggregate` sums, for each group, its voters' signatures of its message.
    pub fn verify_votes(&self, groups: &[(Digest, Vec<usize>)], aggregate: &BlsSignature) -> bool {
        let sum_group =
            |(message, voters): &(_, Vec<_>)| Some((*message, self.sum_voters(voters)?));
        let groups: Option<Vec<_>> = groups.iter().map(sum_group).collect();
        let aggregate = parse_vote(aggregate).filter(|point| point.validate(true).is_ok());
        groups.zip(aggregate).is_some_and(|(groups, aggregate)| {
            compute_pairing_product(&groups, aggregate) == blst_fp12::default()
        })
    }

    /// Checks that each aggregate sums its voters' signatures of its message. With random weights, they
    /// share one final exponentiation, and errors in two of them do not cancel. It fails without `items`.
    pub fn verify_aggregates(&self, items: &[(Digest, Vec<usize>, &BlsSignature)]) -> bool {
        const WEIGHT_BITS: usize = 128;
        let parse_item = |(_, voters, aggregate): &(_, Vec<_>, &BlsSignature)| {
            self.sum_voters(voters)
                .zip(parse_vote(aggregate).filter(|it| it.validate(true).is_ok()))
        };
        let Some(points) = items.iter().map(parse_item).collect::<Option<Vec<_>>>() else {
            return false;
        };
        let (keys, aggregates): (Vec<_>, Vec<_>) = points.iter().map(|it| (&it.0, &it.1)).unzip();
        let messages: Vec<&[u8]> = items.iter().map(|(message, ..)| &message.0[..]).collect();
        let weights: Vec<_> = items.iter().map(|_| blst_scalar { b: rand::random() }).collect();
        // It fails for a key at infinity, whose only valid aggregate is refused too.
        Signature::verify_multiple_aggregate_signatures(
            &messages,
            SIGNATURE_DOMAIN,
            &keys,
            false,
            &aggregates,
            false,
            &weights,
            WEIGHT_BITS,
        ) == BLST_ERROR::BLST_SUCCESS
    }

    /// The voters of those `votes` of `message` without which the others add up to a valid aggregate.
    pub fn find_invalid_votes<'a>(
        &self,
        message: Digest,
        votes: impl Iterator<Item = (usize, &'a BlsSignature)>,
    ) -> Vec<usize> {
        let (mut parsed, mut invalid_voters) = (Vec::new(), Vec::new());
        for (voter, signature) in votes {
            match self.get_key(voter).and(parse_vote(signature)) {
                Some(point) => parsed.push((voter, point)),
                None => invalid_voters.push(voter),
            }
        }
        [invalid_voters, self.search_votes(message, &parsed)].concat()
    }

    fn search_votes(&self, message: Digest, votes: &[ParsedVote]) -> Vec<usize> {
        match self.compute_residue(message, votes) {
            Some(residue) => self.bisect_votes(message, votes, residue),
            None if votes.is_empty() => Vec::new(),
            None => self.search_subgroup(message, votes),
        }
    }

    /// The residue of the second half follows by division. So one invalid vote among `n` costs
    /// log2(`n`) pairing checks, and any number costs fewer than `n`.
    fn bisect_votes(&self, message: Digest, votes: &[ParsedVote], residue: Residue) -> Vec<usize> {
        if residue.numerator == residue.denominator {
            return Vec::new();
        } else if let [(voter, _)] = votes {
            return vec![*voter];
        }
        let (left, right) = votes.split_at(votes.len() / 2);
        let Some(left_residue) = self.compute_residue(message, left) else {
            return self.search_subgroup(message, votes);
        };
        let denominator = residue.denominator * left_residue.numerator;
        let (left_voters, right_voters) = rayon::join(
            || self.bisect_votes(message, left, left_residue),
            || self.bisect_votes(message, right, Residue { denominator, ..residue }),
        );
        [left_voters, right_voters].concat()
    }

    /// Checks each vote's subgroup, which is needed only once a sum lies outside it.
    fn search_subgroup(&self, message: Digest, votes: &[ParsedVote]) -> Vec<usize> {
        let (inside, outside): (Vec<ParsedVote>, Vec<_>) =
            votes.iter().partition(|(_, point)| point.subgroup_check());
        let outside = outside.into_iter().map(|(voter, _)| voter);
        outside.chain(self.search_votes(message, &inside)).collect()
    }

    /// `None` if there is no vote, or their sum lies outside the subgroup.
    fn compute_residue(&self, message: Digest, votes: &[ParsedVote]) -> Option<Residue> {
        let (voters, points): (Vec<_>, Vec<_>) = votes.iter().copied().unzip();
        let key = self.sum_voters(&voters)?;
        let sum = Some(points.add().to_signature()).filter(Signature::subgroup_check)?;
        let numerator = compute_pairing_product(&[(message, key)], sum);
        Some(Residue { numerator, denominator: blst_fp12::default() })
    }

    /// For a majority, subtracts the keys of the others from the total.
    fn sum_voters(&self, voters: &[usize]) -> Option<PublicKey> {
        if voters.is_empty() || voters.iter().any(|&voter| self.get_key(voter).is_none()) {
            return None;
        }
        let mut is_voter = vec![false; self.keys.len()];
        voters.iter().for_each(|&voter| is_voter[voter] = true);
        let distinct_count = is_voter.iter().filter(|&&is_voter| is_voter).count();
        if distinct_count < voters.len().max(self.keys.len() / 2 + 1) {
            return Some(self.sum_members(voters.iter().copied()).to_public_key());
        }
        let members = 0..self.keys.len();
        let mut sum = *self.total.get_or_init(|| self.sum_members(members.clone()));
        sum.sub_aggregate(&self.sum_members(members.filter(|&member| !is_voter[member])));
        Some(sum.to_public_key())
    }

    fn sum_members(&self, members: impl Iterator<Item = usize>) -> AggregatePublicKey {
        sum_keys(&Vec::from_iter(members.filter_map(|member| self.get_key(member).copied())))
    }

    fn get_key(&self, validator: usize) -> Option<&PublicKey> {
        self.keys.get(validator)?.as_deref()
    }
}

/// Returns `None` if `key` is not a curve point. Its proof of possession checks the subgroup.
pub fn parse_voting_key(key: &BlsPublicKey) -> Option<PublicKey> {
    PublicKey::deserialize(&key.0).ok()
}

/// Returns `None` if `signatures` is empty or one of them does not parse.
pub fn aggregate_votes(signatures: &[BlsSignature]) -> Option<BlsSignature> {
    let points: Vec<_> = signatures.iter().map(parse_vote).collect::<Option<_>>()?;
    (!points.is_empty()).then(|| BlsSignature(points.add().to_signature().serialize()))
}

/// Checks that the point is on the curve, but not its subgroup.
pub(crate) fn parse_vote(signature: &BlsSignature) -> Option<Signature> {
    Signature::deserialize(&signature.0).ok()
}

fn sum_keys(keys: &[PublicKey]) -> AggregatePublicKey {
    if keys.is_empty() {
        AggregatePublicKey::from_public_key(&PublicKey::default())
    } else {
        keys.add()
    }
}

/// The product of `e(H(message), key)` over `groups`, divided by `e(aggregate, generator)`.
///
/// The point at infinity contributes a factor of 1, but blst's Miller loop does not accept it.
/// Members with the secrets `x` and `-x` can form a group with that key.
fn compute_pairing_product(groups: &[(Digest, PublicKey)], aggregate: Signature) -> blst_fp12 {
    let (mut pairing, mut pair_count) = (Pairing::new(true, SIGNATURE_DOMAIN), 0);
    for (message, key) in groups.iter().filter(|(_, key)| *key != PublicKey::default()) {
        // Without validation and without a signature, this fails only for the point at infinity.
        pairing.aggregate(&blst_p2_affine::from(*key), false, &(), false, &message.0, &[]);
        pair_count += 1;
    }
    let aggregate = blst_p1_affine::from(aggregate);
    if aggregate != blst_p1_affine::default() {
        pairing.raw_aggregate(&NEGATED_GENERATOR, &aggregate);
        pair_count += 1;
    }
    if pair_count == 0 { blst_fp12::default() } else { pairing.as_fp12().final_exp() }
}
