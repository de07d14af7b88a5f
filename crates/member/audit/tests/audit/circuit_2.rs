//! Audits ledgers of circuit 2 whose validators all lie.

use silverbrook_audit::{AuditError, Bundle, InclusionError, InclusionProof, encode_path};
use silverbrook_circuit2::compute_leaf;
use silverbrook_circuit2::history::{PathError, append_leaf};
use silverbrook_executor::execute_batch;
use silverbrook_recursion2::testing::{TestLedger, switch_circuit};
use silverbrook_recursion2::{BRIDGED_KEY_SET, Child, KEY_SET, RangeProof, prove_bridge};
use silverbrook_state::State;
use silverbrook_step::testing::create_transfer;
use silverbrook_types::{BatchInput, Digest, EpochHistory, FinalityHeader, Height, HistoryEntry};

const MEMBER_COUNT: u16 = 4;

/// Returns the ledger after `inputs`, its aggregate, and the entry of each height.
fn prove_history(inputs: Vec<BatchInput>) -> (TestLedger, RangeProof, Vec<HistoryEntry>) {
    let mut ledger = TestLedger::new(50, MEMBER_COUNT);
    let (mut batches, mut entries) = (Vec::new(), Vec::new());
    for input in inputs {
        ledger.height = ledger.height.next();
        let genesis_root = ledger.descriptor.compute_root();
        let (witness, _) =
            execute_batch(&mut ledger.state, genesis_root, ledger.height, input).unwrap();
        batches.push(ledger.prover.prove_witness(&witness));
        let (_, leaf) = compute_leaf(&witness.get_statement()).unwrap();
        entries.push(append_leaf(entries.last(), leaf).unwrap().0);
    }
    let genesis = ledger.prove_genesis();
    let mut children = vec![Child::Range(&genesis)];
    children.extend(batches.iter().map(|batch| batch.as_child()));
    let aggregate = KEY_SET.aggregate(&children).unwrap();
    (ledger, aggregate, entries)
}

fn create_bundle(
    ledger: &TestLedger,
    aggregate: &RangeProof,
    history_root: Option<Digest>,
) -> Bundle {
    let header = ledger.certify(ledger.height, ledger.state.root(), 1).statement;
    let certificate =
        ledger.certify_header(FinalityHeader { history_root, ..header }, MEMBER_COUNT);
    Bundle::new(
        &EpochHistory::new(ledger.descriptor.clone()).unwrap(),
        aggregate.clone(),
        Some(certificate),
    )
}

/// Returns the path of height 1 in the accumulator that ends at height 2.
fn create_first_path(entries: &[HistoryEntry]) -> Vec<u8> {
    let read_entry = |height: Height| Ok::<_, PathError>(entries[height.0 as usize - 1].clone());
    encode_path(&InclusionProof::create(Height(1), Height(2), read_entry).unwrap())
}

/// The quorum certifies a minted state at height 1 and a clean one at height 2, and aggregates other batches.
#[test]
fn mint_and_burn_fails_the_audit_or_leaves_the_minted_state_without_a_path() {
    let (ledger, aggregate, entries) =
        prove_history(vec![(&[create_transfer(0, 1, 15)]).into(); 2]);
    let genesis_root = ledger.descriptor.compute_root();
    let mut accounts = ledger.genesis_accounts.clone();
    accounts[0].balance.0 += 1_000_000;
    let minted_root = State::new(accounts, ledger.descriptor.get_quotas()).unwrap().root();
    let [mut mint, mut burn] = [entries[0].leaf, entries[1].leaf];
    (mint.transition.new_root, burn.transition.previous_root) = (minted_root, minted_root);
    let (mint, _) = append_leaf(None, mint).unwrap();
    let (burn, certified_history) = append_leaf(Some(&mint), burn).unwrap();

    let proved = ledger.prover.checkpoint.history_root;
    for history_root in [Some(certified_history), None] {
        let result = create_bundle(&ledger, &aggregate, history_root).verify(genesis_root);
        assert_eq!(result, Err(AuditError::CertifiedHistory { proved }));
    }

    let report = create_bundle(&ledger, &aggregate, Some(proved)).verify(genesis_root).unwrap();
    let verify = |state_root, entries: &[HistoryEntry]| {
        report.verify_inclusion(Height(1), state_root, Some(&create_first_path(entries)))
    };
    assert_eq!(verify(entries[0].leaf.transition.new_root, &entries), Ok(()));
    assert!(matches!(
        verify(minted_root, &entries),
        Err(InclusionError::Path(PathError::StateRoot { .. }))
    ));
    assert!(matches!(
        verify(minted_root, &[mint, burn]),
        Err(InclusionError::Path(PathError::Root { .. }))
    ));
    assert_eq!(
        report.verify_inclusion(Height(1), minted_root, None),
        Err(InclusionError::MissingPath(Height(1)))
    );
    for height in [0, 2, 3].map(Height) {
        assert!(report.verify_inclusion(height, minted_root, None).is_err(), "height {height}");
    }
}

/// The quorum certifies a payment of 15 and its refund, and later proves a payment of 1 and its refund.
#[test]
fn header_of_other_batches_with_the_same_state_root_is_refused() {
    let create_inputs =
        |amount| vec![(&[create_transfer(0, 1, amount), create_transfer(1, 0, amount)]).into(); 2];
    let (ledger, aggregate, entries) = prove_history(create_inputs(1));
    let genesis_root = ledger.descriptor.compute_root();
    let bundle = create_bundle(&ledger, &aggregate, Some(ledger.prover.checkpoint.history_root));
    let report = bundle.verify(genesis_root).unwrap();
    let input: BatchInput = create_inputs(15).remove(0);
    let (witness, _) =
        execute_batch(&mut ledger.state.clone(), genesis_root, Height(1), input).unwrap();
    let (_, certified_leaf) = compute_leaf(&witness.get_statement()).unwrap();
    assert_eq!(certified_leaf.transition, entries[0].leaf.transition);

    let first_header = ledger.certify(Height(1), ledger.state.root(), 1).statement;
    let path = create_first_path(&entries);
    let verify_first = |leaf: Option<_>| {
        let history_root = leaf.map(|leaf| append_leaf(None, leaf).unwrap().1);
        report.verify_header(&FinalityHeader { history_root, ..first_header }, Some(&path))
    };
    assert_eq!(verify_first(Some(entries[0].leaf)), Ok(()));
    for leaf in [Some(certified_leaf), None] {
        assert_eq!(verify_first(leaf), Err(InclusionError::OtherBatches(Height(1))));
    }
    let result = report.verify_header(&first_header, None);
    assert_eq!(result, Err(InclusionError::MissingPath(Height(1))));

    let last_header = bundle.certificate.unwrap().statement;
    assert_eq!(report.verify_header(&last_header, None), Ok(()));
    let fork = FinalityHeader { receipt_root: Digest([1; 32]), ..last_header };
    assert_eq!(report.verify_header(&fork, None), Err(InclusionError::OtherBatches(Height(2))));
}

#[test]
fn member_that_no_seal_added_is_refused() {
    let (ledger, aggregate, _) =
        prove_history(vec![BatchInput { new_member_count: 1, ..BatchInput::default() }]);
    let mut bundle =
        create_bundle(&ledger, &aggregate, Some(ledger.prover.checkpoint.history_root));
    assert_eq!(bundle.verify(ledger.descriptor.compute_root()), Err(AuditError::EpochMismatch));

    let header = FinalityHeader { is_seal: true, ..bundle.certificate.unwrap().statement };
    bundle.certificate = Some(ledger.certify_header(header, MEMBER_COUNT));
    assert_eq!(bundle.verify(ledger.descriptor.compute_root()).err(), None);
}

#[test]
fn bridge_that_no_seal_approved_is_refused() {
    let ledger = silverbrook_recursion::testing::TestLedger::new(50, MEMBER_COUNT);
    let bridged = prove_bridge(&ledger.prove_genesis()).unwrap();
    let ledger = switch_circuit(ledger);
    assert_eq!(BRIDGED_KEY_SET.verify_range(&bridged), Ok(()));
    let result = create_bundle(&ledger, &bridged, None).verify(ledger.descriptor.compute_root());
    assert!(matches!(result, Err(AuditError::Proof(_))), "{result:?}");
}
