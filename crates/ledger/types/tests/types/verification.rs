//! Certificates, votes, requests and receipts under the production signature scheme.

use blst::min_sig::{PublicKey, Signature};
use silverbrook_types::limits::{MAX_EXPIRY_MS, MAX_TIMEOUT_GROUPS};
use silverbrook_types::*;

/// In a compressed point, this bit of the first byte is the sign of the y coordinate.
const SIGN_FLAG: u8 = 0x20;

struct Fixture {
    committee: Committee,
    members: MemberRegistry,
    validators: Vec<ValidatorKeys>,
    transfer_keys: Vec<TransferKey>,
}

impl Fixture {
    fn new(size: u8) -> Self {
        Self::with_members(size, |_| {})
    }

    fn with_members(size: u8, edit_members: impl FnOnce(&mut [Member])) -> Self {
        let validators: Vec<_> = (0..size).map(|i| ValidatorKeys::from_seed(&[i; 32])).collect();
        let transfer_keys: Vec<_> = (0..size).map(|i| TransferKey::from_seed(&[i; 32])).collect();
        let members = validators
            .iter()
            .zip(&transfer_keys)
            .map(|(keys, transfer_key)| Member::new("", 0, keys, transfer_key));
        let mut genesis = GenesisDescriptor::from_members(members.collect());
        edit_members(&mut genesis.members);
        let members = MemberRegistry::new(&genesis);
        Self { committee: Committee::new(&genesis).unwrap(), members, validators, transfer_keys }
    }

    fn cast_vote<T: Signable>(&self, voter: u16, statement: T) -> (u16, Vote<T>) {
        let message = statement.get_signing_digest(self.committee.domain());
        (
            voter,
            Vote { statement, signature: self.validators[usize::from(voter)].sign_vote(message) },
        )
    }

    /// The first certificate of `votes`, and the voters that were found invalid before it.
    fn collect_votes<T: Collectable>(
        &self,
        votes: impl IntoIterator<Item = (u16, Vote<T>)>,
    ) -> (Option<T::Certificate>, Vec<u16>) {
        let (mut collector, mut invalid_voters) = (VoteCollector::default(), Vec::new());
        for (voter, vote) in votes {
            let mut next_set = collector.add_vote(&self.committee, ValidatorIndex(voter), vote);
            while let Some(set) = next_set.take() {
                let aggregation = set.aggregate(&self.committee);
                invalid_voters.extend(
                    aggregation.result.as_ref().err().into_iter().flatten().map(|voter| voter.0),
                );
                match collector.handle_aggregation(&self.committee, aggregation) {
                    Collected::Certified(certificate) => {
                        return (Some(certificate.into_inner()), invalid_voters);
                    }
                    Collected::Retry(set) => next_set = Some(set),
                    Collected::Pending => {}
                }
            }
        }
        (None, invalid_voters)
    }

    fn create_certificate(&self, statement: BlockStatement) -> QuorumCertificate {
        self.collect_votes((0..).map(|voter| self.cast_vote(voter, statement))).0.unwrap()
    }

    fn cast_timeout(&self, voter: u16, high_round: u64) -> (u16, Vote<TimeoutStatement>) {
        self.cast_vote(voter, TimeoutStatement { round: Round(9), high_round: Round(high_round) })
    }

    fn sign_request(&self, member: u16, id: u8, operations: Vec<Operation>) -> SignedRequest {
        let key =
            RequestKey { member: MemberIndex(member), id: RequestId::new(200_000, id.into()) };
        Request::new(key, 200_000, operations)
            .sign(self.committee.genesis_root(), &self.transfer_keys[usize::from(member)])
    }
}

fn negate_signature(signature: BlsSignature) -> BlsSignature {
    let mut bytes = Signature::deserialize(&signature.0).unwrap().compress();
    bytes[0] ^= SIGN_FLAG;
    BlsSignature(Signature::uncompress(&bytes).unwrap().serialize())
}

/// Almost every point of the curve lies outside the subgroup.
fn create_point_outside_subgroup() -> BlsSignature {
    let decompress_point = |x: u8| {
        let mut bytes = [0; 48];
        (bytes[0], bytes[47]) = (0x80, x);
        Signature::uncompress(&bytes).ok().filter(|point| !point.subgroup_check())
    };
    BlsSignature((1..=u8::MAX).find_map(decompress_point).unwrap().serialize())
}

fn create_statement(round: u64) -> BlockStatement {
    let (tip, parent_tip) = (BatchId([1; 32]), BatchId([2; 32]));
    BlockStatement { tip, round: Round(round), parent_tip, parent_round: Round(round - 1) }
}

#[test]
fn certificate_covers_its_round_signers_and_ledger() {
    let fixture = Fixture::new(4);
    let certificate = fixture.create_certificate(create_statement(5));
    assert_eq!(certificate.signers.count_signers(), 3);
    assert!(certificate.clone().verify(&fixture.committee).is_ok());
    assert!(certificate.clone().verify(&Fixture::new(3).committee).is_err());
    let moved = Certificate { statement: create_statement(6), ..certificate.clone() };
    assert!(moved.verify(&fixture.committee).is_err());
    for signers in [&[0, 1, 3][..], &[0, 1], &[0, 1, 2, 4], &[]] {
        let signers = signers.iter().map(|&index| ValidatorIndex(index)).collect();
        assert!(Certificate { signers, ..certificate.clone() }.verify(&fixture.committee).is_err());
    }
}

#[test]
fn repeated_vote_counts_once() {
    let fixture = Fixture::new(4);
    let votes = [0, 0, 1, 1, 0].map(|voter| fixture.cast_vote(voter, create_statement(1)));
    assert_eq!(fixture.collect_votes(votes), (None, Vec::new()));
}

#[test]
fn collector_certifies_without_the_invalid_votes() {
    let fixture = Fixture::new(10);
    let mut votes: Vec<_> =
        (0..10).map(|voter| fixture.cast_vote(voter, create_statement(1))).collect();
    votes[0].1.signature = BlsSignature([0xff; 96]);
    for (voter, vote) in &mut votes[3..5] {
        vote.signature = fixture.cast_vote(*voter, create_statement(2)).1.signature;
    }
    let (certificate, invalid_voters) = fixture.collect_votes(votes);
    assert_eq!(invalid_voters, [0, 3, 4]);
    assert_eq!(
        certificate.unwrap().signers,
        [1, 2, 5, 6, 7, 8, 9].map(ValidatorIndex).into_iter().collect()
    );
}

/// Each vote is valid, or has an error inside or outside the subgroup that another's may cancel.
#[test]
fn search_blames_no_valid_vote_and_leaves_a_valid_aggregate() {
    let (fixture, message) = (Fixture::new(4), Digest::default());
    let scheme = fixture.committee.scheme();
    let errors =
        [fixture.validators[0].sign_vote(Digest([1; 32])), create_point_outside_subgroup()];
    let errors = [errors, errors.map(negate_signature)].concat();
    for case in 0..5usize.pow(4) {
        let get_error =
            |voter: ValidatorIndex| errors.get(case / 5usize.pow(voter.0.into()) % 5).copied();
        let create_vote = |voter: ValidatorIndex| {
            let terms = get_error(voter)
                .into_iter()
                .chain([fixture.validators[voter.as_usize()].sign_vote(message)]);
            (voter, scheme.aggregate_votes(&Vec::from_iter(terms)).unwrap())
        };
        let mut votes: Vec<_> = fixture.committee.validators().map(create_vote).collect();
        let invalid_voters = scheme.find_invalid_votes(message, &votes);
        assert!(invalid_voters.iter().all(|&voter| get_error(voter).is_some()), "case {case}");
        votes.retain(|(voter, _)| !invalid_voters.contains(voter));
        let (voters, signatures): (_, Vec<_>) = votes.into_iter().unzip();
        let aggregate = scheme.aggregate_votes(&signatures);
        assert!(
            aggregate.is_none_or(|sum| scheme.verify_votes(&[(message, voters)], &sum)),
            "case {case}"
        );
    }
}

#[test]
fn certificate_with_a_signature_outside_the_subgroup_or_at_infinity_is_refused() {
    let fixture = Fixture::new(4);
    let certificate = fixture.create_certificate(create_statement(5));
    // The point (0, 2) has order 3, so adding it does not change a pairing.
    let mut torsion = blst::blst_p1_affine::default();
    torsion.y.l = [
        0x3213_0000_0006_554f,
        0xb93c_0018_d6c4_0005,
        0x5760_5e0d_b0dd_bb51,
        0x8b25_6521_ed1f_9bcb,
        0x6cf2_8d79_0162_2c03,
        0x11eb_ab9d_bb81_e28c,
    ];
    let terms = [Signature::deserialize(&certificate.signature.0).unwrap(), torsion.into()];
    let shifted = blst::MultiPoint::add(&terms[..]).to_signature();
    assert!(Signature::deserialize(&shifted.serialize()).is_ok() && !shifted.subgroup_check());
    for point in [shifted, blst::blst_p1_affine::default().into()] {
        let forged =
            Certificate { signature: BlsSignature(point.serialize()), ..certificate.clone() };
        assert!(forged.verify(&fixture.committee).is_err());
    }
}

#[test]
fn timeouts_in_too_many_groups_certify_once_a_voter_reports_the_highest_round() {
    let fixture = Fixture::new(7);
    let mut votes: Vec<_> = (0..5).map(|voter| fixture.cast_timeout(voter, voter.into())).collect();
    assert_eq!(fixture.collect_votes(votes.clone()), (None, Vec::new()));
    votes.push(fixture.cast_timeout(0, 4));
    assert_eq!(fixture.collect_votes(votes).0.unwrap().groups.len(), MAX_TIMEOUT_GROUPS);
}

#[test]
fn timeout_certificate_cannot_understate_a_reported_round() {
    let fixture = Fixture::new(4);
    let votes =
        [(0, 3), (1, 7), (2, 3)].map(|(voter, high_round)| fixture.cast_timeout(voter, high_round));
    let mut certificate = fixture.collect_votes(votes).0.unwrap();
    assert_eq!(certificate.get_high_round(), Round(7));
    certificate.groups[1].0 = Round(4);
    assert!(certificate.verify(&fixture.committee).is_err());
}

/// Two members can choose the secrets `x` and `-x`, and prove possession of both.
#[test]
fn opposite_voting_keys_do_not_prevent_a_timeout_certificate() {
    let fixture = Fixture::with_members(7, |members| {
        let mut bytes = PublicKey::deserialize(&members[0].voting_key.0).unwrap().compress();
        bytes[0] ^= SIGN_FLAG;
        members[1].voting_key = BlsPublicKey(PublicKey::uncompress(&bytes).unwrap().serialize());
    });
    let first = fixture.cast_timeout(0, 3);
    let opposite = Vote { signature: negate_signature(first.1.signature), ..first.1 };
    let votes = [first, (1, opposite)]
        .into_iter()
        .chain((2..5).map(|voter| fixture.cast_timeout(voter, 7)));
    let mut certificate = fixture.collect_votes(votes).0.unwrap();
    certificate.groups[1].0 = Round(8);
    assert!(certificate.verify(&fixture.committee).is_err());
}

#[test]
fn degenerate_signatures_blame_only_their_senders() {
    let fixture = Fixture::new(13);
    let mut votes: Vec<_> =
        (0..13).map(|voter| fixture.cast_vote(voter, create_statement(1))).collect();
    let infinity = BlsSignature(Signature::from(blst::blst_p1_affine::default()).serialize());
    let mut compressed = [0; 96];
    let signature = Signature::deserialize(&votes[3].1.signature.0).unwrap();
    compressed[..48].copy_from_slice(&signature.compress());
    votes[1].1.signature = votes[0].1.signature;
    votes[2].1.signature = infinity;
    votes[3].1.signature = BlsSignature(compressed);
    votes[4].1.signature = create_point_outside_subgroup();
    let (certificate, mut invalid_voters) = fixture.collect_votes(votes);
    invalid_voters.sort();
    assert_eq!((certificate.is_some(), invalid_voters), (true, vec![1, 2, 3, 4]));
}

#[test]
fn voting_key_has_one_encoding_and_is_not_infinity() {
    let keys = ValidatorKeys::from_seed(&[0; 32]);
    let mut compressed = [0; 192];
    let key = PublicKey::deserialize(&keys.get_voting_key().0).unwrap();
    compressed[..96].copy_from_slice(&key.compress());
    let (mut infinite_key, mut infinite_proof) = ([0; 192], [0; 96]);
    (infinite_key[0], infinite_proof[0]) = (0x40, 0x40);
    assert!(PublicKey::deserialize(&compressed).is_err());
    assert!(!BlsPublicKey(infinite_key).verify_possession(&BlsSignature(infinite_proof)));
}

#[test]
fn possession_proof_fits_only_its_own_key() {
    let fixture = Fixture::new(2);
    let key = fixture.validators[0].get_voting_key();
    assert!(key.verify_possession(&fixture.validators[0].prove_possession()));
    assert!(!key.verify_possession(&fixture.validators[1].prove_possession()));
}

#[test]
fn batch_check_names_each_defect() {
    let fixture = Fixture::new(4);
    let transfer = Operation::Transfer(Transfer::default());
    let linked = Operation::Transfer(Transfer { linked: true, ..Transfer::default() });
    let valid = fixture.sign_request(0, 0, vec![linked, transfer]);
    let check = |other: SignedRequest, timestamp_ms| {
        Batch::new(vec![valid.clone(), other]).check(&fixture.members, timestamp_ms)
    };
    let other = fixture.sign_request(2, 0, vec![transfer]);
    assert_eq!(check(other.clone(), 200_000), Ok(()));
    assert_eq!(check(valid.clone(), 200_000), Err(BatchError::Duplicate(valid.request.key)));
    let (expiry_ms, early_ms) = (200_000, 199_999 - MAX_EXPIRY_MS);
    let cases = [
        (other.clone(), 200_001, RequestError::Expired { expiry_ms, now_ms: 200_001 }),
        (other.clone(), early_ms, RequestError::ExpiryTooLate { expiry_ms, now_ms: early_ms }),
        (
            SignedRequest { signature: valid.signature, ..other },
            expiry_ms,
            RequestError::Signature(MemberIndex(2)),
        ),
        (fixture.sign_request(1, 1, vec![]), expiry_ms, RequestError::OperationCount(0)),
        (
            fixture.sign_request(1, 1, vec![transfer; 1025]),
            expiry_ms,
            RequestError::OperationCount(1025),
        ),
        (
            fixture.sign_request(1, 1, vec![linked, Operation::OpenAccount]),
            expiry_ms,
            RequestError::DanglingLink(0),
        ),
    ];
    for (request, timestamp_ms, expected) in cases {
        assert_eq!(check(request, timestamp_ms), Err(expected.into()));
    }
}

#[test]
fn receipt_verifies_only_with_its_own_outcome_and_position() {
    let fixture = Fixture::new(1);
    let requests = (0..5).map(|id| fixture.sign_request(0, id, vec![Operation::OpenAccount; 2]));
    let batch = Batch::new(requests.collect());
    let outcomes: Vec<_> = (0..10).map(|id| RowOutcome::Opened(AccountId(id))).collect();
    let genesis_root = fixture.committee.genesis_root();
    assert!(ReceiptTree::new(genesis_root, &batch, &outcomes[1..]).is_none());
    let tree = ReceiptTree::new(genesis_root, &batch, &outcomes).unwrap();
    let genesis = FinalityCertificate::genesis(&fixture.committee).statement;
    let header = FinalityHeader { height: Height(1), receipt_root: tree.root(), ..genesis };
    for index in 0..5 {
        let receipt = tree.get_receipt(Height(1), index).unwrap();
        assert_eq!(receipt.leaf.first_index as usize, 2 * index);
        assert!(receipt.is_included_in(&header));
        let forgeries: [fn(&mut Receipt); 4] = [
            |receipt| receipt.leaf.outcomes[1] = Outcome::QuotaExceeded,
            |receipt| receipt.leaf.first_index += 1,
            |receipt| receipt.path.index += 8,
            |receipt| receipt.height = Height(2),
        ];
        for forge in forgeries {
            let mut forged = receipt.clone();
            forge(&mut forged);
            assert!(!forged.is_included_in(&header));
        }
    }
}

#[test]
fn decoder_accepts_a_full_batch_and_refuses_one_more_operation() {
    let fixture = Fixture::new(1);
    let decode_batch = |lengths: &[usize]| {
        let sign = |&length| fixture.sign_request(0, 0, vec![Operation::OpenAccount; length]);
        let batch = Batch::new(lengths.iter().map(sign).collect());
        let decoded = borsh::from_slice::<Batch>(&encode(&batch));
        decoded.map(|decoded| assert_eq!(decoded, batch)).map_err(|error| error.to_string())
    };
    assert_eq!(decode_batch(&[1024; 16]), Ok(()));
    assert_eq!(
        decode_batch(&[1025]).unwrap_err(),
        "the operation count 1025 exceeds the limit of 1024"
    );
    assert_eq!(
        decode_batch(&[&[1024; 16][..], &[1]].concat()).unwrap_err(),
        "the total operation count 16385 exceeds the limit of 16384"
    );
}

/// The replica thread verifies every TC that a peer sends for a later round.
#[test]
fn h3_invalid_timeout_certificate_costs_at_most_twenty_times_that_of_one_group() {
    let Fixture { committee, validators, .. } = Fixture::new(250);
    let signers: Vec<_> = committee.validators().collect();
    let measure_rejection = |group_size| {
        let signer_sets = signers.chunks(group_size).map(|group| group.iter().copied().collect());
        let groups = (0..).map(Round).zip(signer_sets).collect();
        let signature = validators[0].sign_vote(Digest::default());
        let certificate = TimeoutCertificate { round: Round(1000), groups, signature };
        let measure_once = |_| {
            let start = std::time::Instant::now();
            assert!(certificate.clone().verify(&committee).is_err());
            start.elapsed()
        };
        (0..9).map(measure_once).min().unwrap()
    };
    let (one_group, all_groups) = (measure_rejection(signers.len()), measure_rejection(1));
    assert!(all_groups < 20 * one_group, "250 groups take {all_groups:?}, and one {one_group:?}");
}

#[test]
fn overlapping_sums_and_single_votes_add_up_to_a_certificate_without_the_invalid_ones() {
    let (fixture, statement) = (Fixture::new(10), create_statement(1));
    let committee = &fixture.committee;
    // The vote of validator 9 signs another round.
    let create_sum = |voters: &[u16]| {
        let (mut collector, mut invalid_voters) = (VoteCollector::default(), Vec::new());
        for &voter in voters {
            let signed = create_statement(1 + u64::from(voter == 9));
            let vote = Vote { statement, ..fixture.cast_vote(voter, signed).1 };
            collector.add_vote(committee, ValidatorIndex(voter), vote);
        }
        let (own_index, members) = (ValidatorIndex(voters[0]), committee.validators().collect());
        let set = collector.take_partial_set(own_index, &members).unwrap();
        assert_eq!(collector.take_partial_set(own_index, &members), None);
        let sum = set.compute_sum(committee, &mut invalid_voters).unwrap();
        assert_eq!(invalid_voters.len(), usize::from(voters.contains(&9)));
        sum
    };
    let forged = VoteSum { signers: (0..5).map(ValidatorIndex).collect(), ..create_sum(&[0]) };
    let mut collector = VoteCollector::default();
    for (sender, sum) in [(0, create_sum(&[0, 1, 2])), (1, create_sum(&[1, 2, 3, 4])), (2, forged)]
    {
        assert_eq!(collector.add_sum(committee, ValidatorIndex(sender), sum), None);
    }
    let set = collector.add_sum(committee, ValidatorIndex(5), create_sum(&[5, 6, 9])).unwrap();
    let aggregation = set.aggregate(committee);
    assert_eq!(aggregation.result, Err(vec![ValidatorIndex(2)]));
    assert!(matches!(collector.handle_aggregation(committee, aggregation), Collected::Pending));
    let mut add_vote = |voter| {
        collector.add_vote(committee, ValidatorIndex(voter), fixture.cast_vote(voter, statement).1)
    };
    assert_eq!(add_vote(3), None);
    let aggregation = add_vote(0).unwrap().aggregate(committee);
    assert_eq!(aggregation.result.unwrap().signers, (0..7).map(ValidatorIndex).collect());
}

#[test]
fn certificates_verify_together_only_if_each_verifies_alone() {
    let fixture = Fixture::new(4);
    let valid = [1, 2, 3].map(|round| fixture.create_certificate(create_statement(round)));
    let verify = |certificates: &[QuorumCertificate; 3]| {
        Certificate::verify_all(&certificates.each_ref(), &fixture.committee)
    };
    verify(&valid).unwrap();
    let edits: [fn(&mut [QuorumCertificate; 3]); 6] = [
        // The sum of the signatures stays valid.
        |[first, second, _]| std::mem::swap(&mut first.signature, &mut second.signature),
        |[_, _, last]| last.signers.insert(ValidatorIndex(3)),
        |[_, _, last]| last.signers.remove(ValidatorIndex(0)),
        |[_, second, _]| second.statement.round.0 += 5,
        |[_, second, _]| second.signature = Default::default(),
        // The point at infinity.
        |[first, ..]| first.signature.0 = std::array::from_fn(|index| u8::from(index == 0) << 6),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut certificates = valid.clone();
        edit(&mut certificates);
        assert!(verify(&certificates).is_err(), "edit {index}");
    }
}
