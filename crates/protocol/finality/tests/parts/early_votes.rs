use std::sync::Arc;

use silverbrook_finality::{CertificateStore, Finality, Output};
use silverbrook_simulator::mocks::certify_by_all;
use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::*;

use crate::{create_committee, create_finality, create_header, create_store, prove_chain};

struct Fixture {
    finality: Finality,
    certificates: CertificateStore,
    chain: Vec<Arc<ChainBatch>>,
}

impl Fixture {
    /// A chain of empty batches that name `rounds`, without proofs.
    fn new(rounds: &[u64]) -> Self {
        let (mut finality, mut parent) = (create_finality(), create_header(0).get_batch_ref());
        let append_batch = |&round| {
            let batch = Arc::new(ChainBatch::with_round(
                parent,
                Round(round),
                parent.height.0 + 1,
                Arc::default(),
            ));
            finality.append_batch(batch.clone(), Default::default());
            parent = batch.get_ref();
            batch
        };
        let chain = rounds.iter().map(append_batch).collect();
        Self { finality, certificates: create_store(), chain }
    }

    fn with_proofs(mut self) -> Self {
        for (index, batch) in self.chain.iter().enumerate() {
            self.finality.handle_proof_verdict(
                batch.id,
                Some(prove_chain(create_header(0), &self.chain[..=index])),
            );
        }
        self
    }

    /// Runs a tick with a lock of `round` on `height`, and returns the headers that get a vote.
    fn take_votes(&mut self, round: u64, height: usize) -> Vec<FinalityHeader> {
        let lock = Lock { round: Round(round), tip: self.chain[height - 1].id };
        self.finality
            .handle_tick(Time::default(), &mut self.certificates, Some(lock), true)
            .unwrap();
        let get_header =
            |output| if let Output::Vote(header) = output { Some(header) } else { None };
        std::iter::from_fn(|| self.finality.poll_output()).filter_map(get_header).collect()
    }

    fn certify_header(&mut self, header: FinalityHeader) {
        let committee = create_committee();
        let certificate = certify_by_all(&committee, header).verify(&committee).unwrap();
        self.certificates.insert_certificate(certificate);
    }
}

fn list_heights(headers: Vec<FinalityHeader>) -> Vec<u64> {
    headers.iter().map(|header| header.height.0).collect()
}

#[test]
fn f2_lock_covers_only_the_ordered_batches_of_its_round() {
    let mut fixture = Fixture::new(&[4, 5, 5, 5]).with_proofs();
    assert_eq!(fixture.take_votes(6, 3), []);
    assert_eq!(list_heights(fixture.take_votes(5, 3)), [2, 3]);
    assert!(fixture.finality.needs_commit(Time::default(), Height(u64::MAX)));
    fixture.finality.commit_through(Height(3));
    assert_eq!(list_heights(fixture.take_votes(6, 4)), [1]);
}

#[test]
fn f2_commit_is_needed_only_once_the_early_votes_are_overdue() {
    let (mut fixture, later) =
        (Fixture::new(&[5]), Time { monotonic_ms: RETRY_INTERVAL_MS, unix_ms: 0 });
    assert_eq!(fixture.take_votes(5, 1), []);
    assert!(!fixture.finality.needs_commit(later, Height(u64::MAX)));
    let mut fixture = fixture.with_proofs();
    let header = fixture.take_votes(5, 1)[0];
    assert_eq!(
        [Time::default(), later].map(|now| fixture.finality.needs_commit(now, Height(u64::MAX))),
        [false, true]
    );
    fixture.certify_header(header);
    fixture.take_votes(5, 1);
    assert_eq!(
        (*fixture.finality.tip(), fixture.finality.needs_commit(later, Height(u64::MAX))),
        (header, false)
    );
}

#[test]
fn f2_seal_gets_its_vote_only_once_its_parent_is_finalized_and_durable() {
    let mut fixture = Fixture::new(&[5]);
    let body = Arc::new(Batch::from_seal(Seal::default()));
    let seal = Arc::new(ChainBatch::with_round(fixture.chain[0].get_ref(), Round(5), 9, body));
    fixture.finality.append_batch(seal.clone(), Default::default());
    fixture.chain.push(seal);
    let mut fixture = fixture.with_proofs();
    let [parent] = fixture.take_votes(5, 2).try_into().unwrap();
    fixture.certify_header(parent);
    assert_eq!(fixture.take_votes(5, 2), []);
    fixture.finality.handle_finalized_synced(parent.height);
    let [seal] = fixture.take_votes(5, 2).try_into().unwrap();
    assert!(!fixture.finality.is_sealed());
    fixture.certify_header(seal);
    fixture.take_votes(5, 2);
    assert!(fixture.finality.is_sealed());
}

#[test]
fn f3_certificate_of_another_header_is_a_conflict_unless_an_uncommitted_batch_has_lost() {
    for (is_same_batch, committed_height, is_conflict) in
        [(false, 0, false), (false, 1, true), (true, 0, true)]
    {
        let mut fixture = Fixture::new(&[5]).with_proofs();
        let header = fixture.take_votes(5, 1)[0];
        let batch_id = if is_same_batch { header.batch_id } else { BatchId::default() };
        fixture.certify_header(FinalityHeader { batch_id, timestamp_ms: 9, ..header });
        fixture.finality.commit_through(Height(committed_height));
        let result =
            fixture.finality.handle_tick(Time::default(), &mut fixture.certificates, None, true);
        assert_eq!((result.is_err(), fixture.finality.tip().height), (is_conflict, Height(0)));
    }
}

#[test]
fn f1_flood_of_proofs_leaves_each_batch_of_the_chain_one() {
    let (Fixture { mut finality, mut certificates, chain }, reverted) =
        (Fixture::new(&[1; 64]), Fixture::new(&[2; 64]).chain);
    let prove_prefix = |chain: &[_], height| prove_chain(create_header(0), &chain[..height]);
    for (height, branch) in (1..=64).flat_map(|height| [(height, &reverted), (height, &chain)]) {
        let proof = prove_prefix(branch, height).signed().clone();
        (0..40).for_each(|sender| finality.handle_proof(ValidatorIndex(sender), proof.clone()));
    }
    for _ in 0..64 {
        finality.handle_tick(Time::default(), &mut certificates, None, true).unwrap();
        while let Some(Output::VerifyProof { proof, .. }) = finality.poll_output() {
            let BatchRef { height, id } = proof.value.get_batch_ref();
            finality.handle_proof_verdict(id, Some(prove_prefix(&chain, height.0 as usize)));
        }
    }
    assert_eq!(finality.get_proved_height(), Height(64));
}

#[test]
fn s6_early_task_needs_an_unbroken_branch_from_a_seal_that_keeps_the_rules() {
    let create_child =
        |parent: BatchRef, batch| Arc::new(ChainBatch::new(parent, 9, Arc::new(batch)));
    let create_seal = |actions| {
        let proposal =
            ChangeProposal { authority: Authority::Quorum, sequence: 0, expiry_ms: 0, actions };
        let changes = vec![ApprovedChange { proposal, approvals: Vec::new() }];
        Batch::from_seal(Seal { changes, ..Seal::default() })
    };
    for (last_body, expected) in [
        (create_seal(vec![Action::RevokeTransferKey { member: MemberIndex(0) }]), Some(4)),
        (create_seal(vec![Action::SwitchCircuit]), None),
        (Batch::default(), None),
    ] {
        let Fixture { mut finality, chain, .. } = Fixture::new(&[5]);
        let last = create_child(chain[0].get_ref(), last_body);
        finality.append_batch(last.clone(), Default::default());
        let count_batches = |branch: &[&Arc<ChainBatch>]| {
            finality.create_early_task(branch.iter().copied()).map(|task| task.chain.len())
        };
        let first = create_child(last.get_ref(), Batch::default());
        let second = create_child(first.get_ref(), Batch::default());
        assert_eq!(count_batches(&[&second, &first, &last, &chain[0]]), expected);

        let sibling = create_child(chain[0].get_ref(), create_seal(Vec::new()));
        let sibling_child = create_child(sibling.get_ref(), Batch::default());
        let second_seal = create_child(last.get_ref(), create_seal(Vec::new()));
        let skipping = create_child(BatchRef { height: Height(3), id: last.id }, Batch::default());
        assert_eq!(count_batches(&[&second]), None, "missing parent");
        assert_eq!(count_batches(&[&sibling_child, &sibling, &chain[0]]), None, "another seal");
        assert_eq!(count_batches(&[&second_seal, &last]), None, "two seals");
        assert_eq!(count_batches(&[&skipping, &last]), None, "skipped height");
    }
}
