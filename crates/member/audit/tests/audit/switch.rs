//! A ledger whose seal at height 1 switches to circuit 2, and ranges that switch at another height.

use std::sync::LazyLock;

use silverbrook_audit::{AuditError, AuditReport, Bundle, InclusionError};
use silverbrook_recursion as circuit1;
use silverbrook_recursion2::testing::switch_circuit;
use silverbrook_recursion2::{
    BRIDGED_KEY_SET, Checkpoint, Child, RangeProof, RangeStatement, prove_bridge,
};
use silverbrook_selector::CircuitSelector;
use silverbrook_step::testing::{create_certificate, create_keys};
use silverbrook_types::{
    Action, Approval, ApprovalSignature, ApprovedChange, Authority, Batch, CertifiedSeal,
    ChangeProposal, Epoch, EpochHistory, FinalityHeader, Height, MemberIndex, Seal,
    ValidatorSigner,
};

const SEAL_HEIGHT: usize = 1;

struct Fixture {
    epochs: EpochHistory,
    /// The ledger on circuit 1 and its aggregate, at heights 0 to 2.
    prefixes: Vec<(circuit1::testing::TestLedger, RangeProof)>,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let mut ledger = circuit1::testing::TestLedger::new(50, 1);
    let mut prefixes = vec![(ledger.clone(), ledger.prove_genesis())];
    for height in 0..2 {
        let batch = ledger.prove_next_batch(0);
        let children = [circuit1::Child::Range(&prefixes[height].1), batch.as_child()];
        prefixes.push((ledger.clone(), circuit1::KEY_SET.aggregate(&children).unwrap()));
    }
    let epochs = EpochHistory::new(ledger.descriptor).unwrap();
    epochs.append_seals(&[certify_switch(&prefixes[SEAL_HEIGHT].0)]).unwrap();
    Fixture { epochs, prefixes }
});

fn certify_switch(ledger: &circuit1::testing::TestLedger) -> CertifiedSeal {
    let actions = vec![Action::SwitchCircuit];
    let proposal =
        ChangeProposal { authority: Authority::Quorum, sequence: 0, expiry_ms: u64::MAX, actions };
    let digest = proposal.get_signing_digest(ledger.descriptor.compute_root());
    let identity = create_keys(0).sign_identity(digest);
    let signature = ApprovalSignature::OnlineKeys { transfer: identity, identity };
    let approvals = vec![Approval { member: MemberIndex(0), signature }];
    let changes = vec![ApprovedChange { proposal, approvals }];
    let batch = Batch::from_seal(Seal { changes, ..Seal::default() });
    let header = ledger.certify(ledger.height, ledger.state.root(), 1).statement;
    let header = FinalityHeader { is_seal: true, batch_digest: batch.compute_digest(), ..header };
    CertifiedSeal { certificate: ledger.certify_header(header, 1), seal: batch.seal.unwrap() }
}

/// Proves heights `switch_height + 1` to `last_height` on circuit 2, as an extension of `bridge`.
fn prove_batches(
    bridge: Option<&RangeProof>,
    switch_height: usize,
    last_height: usize,
) -> RangeProof {
    let mut ledger = switch_circuit(FIXTURE.prefixes[switch_height].0.clone());
    let batches: Vec<_> =
        (switch_height..last_height).map(|_| ledger.prove_next_batch(0)).collect();
    let mut children = Vec::from_iter(bridge.map(Child::Range));
    children.extend(batches.iter().map(|batch| batch.as_child()));
    BRIDGED_KEY_SET.aggregate(&children).unwrap()
}

/// Audits `aggregate` with a certificate of epoch 1 that agrees with its end.
fn audit_aggregate(aggregate: RangeProof) -> Result<AuditReport, AuditError> {
    let (height, state_root, history_root) = match aggregate.statement.end {
        Checkpoint::History(end) => (end.height, end.root, Some(end.history_root)),
        Checkpoint::State { height, root } => (height, root, None),
        Checkpoint::Genesis(_) => unreachable!("the aggregate is complete"),
    };
    let (epochs, epoch) = (&FIXTURE.epochs, Epoch(1));
    let genesis = FinalityHeader::genesis(epochs.ledger());
    let header = FinalityHeader { height, state_root, history_root, epoch, ..genesis };
    let certificate = create_certificate(&epochs.get_latest().committee, header, 1);
    Bundle::new(epochs, aggregate, Some(certificate)).verify(epochs.genesis_root())
}

#[test]
fn audit_accepts_a_bridge_only_at_the_height_of_the_seal() {
    let [early, exact, late] = [0, SEAL_HEIGHT, 2].map(|height| {
        let bridge = prove_bridge(&FIXTURE.prefixes[height].1).unwrap();
        audit_aggregate(prove_batches(Some(&bridge), height, 3))
    });
    assert_eq!([early, late], [const { Err(AuditError::EpochMismatch) }; 2]);

    let report = exact.unwrap();
    let results = FIXTURE
        .prefixes
        .iter()
        .map(|(ledger, _)| report.verify_inclusion(ledger.height, ledger.state.root(), None));
    let expected = [
        Ok(()),
        Err(InclusionError::Circuit1(Height(1))),
        Err(InclusionError::MissingPath(Height(2))),
    ];
    assert_eq!(results.collect::<Vec<_>>(), expected);
}

#[test]
fn audit_refuses_circuit_1_after_the_seal() {
    let result = audit_aggregate(FIXTURE.prefixes[2].1.clone());
    assert!(matches!(result, Err(AuditError::Proof(_))), "{result:?}");
}

#[test]
fn two_proofs_form_a_range_only_if_both_are_valid_and_they_meet_at_the_seal() {
    let selector = CircuitSelector::new(&FIXTURE.epochs).unwrap();
    let batch = FIXTURE.prefixes[0].0.clone().prove_next_batch(0);
    let before = circuit1::KEY_SET.aggregate(&[batch.as_child()]).unwrap();
    let after = prove_batches(None, SEAL_HEIGHT, 2);
    let verify_pair = |proofs: [&RangeProof; 2]| selector.verify_ranges(&proofs.map(Clone::clone));
    let expected = RangeStatement { end: after.statement.end, ..before.statement };
    assert_eq!(verify_pair([&before, &after]), Some(expected));

    let (aggregate, after_gap) = (&FIXTURE.prefixes[SEAL_HEIGHT].1, prove_batches(None, 2, 3));
    for (name, proofs) in [
        ("gap", [&before, &after_gap]),
        ("swap", [&after, &before]),
        ("aggregate without the bridge", [aggregate, &after]),
        ("invalid first", [&RangeProof { proof: aggregate.proof.clone(), ..before }, &after]),
        ("invalid second", [&before, &RangeProof { proof: after_gap.proof.clone(), ..after }]),
    ] {
        assert_eq!(verify_pair(proofs), None, "{name}");
    }
}
