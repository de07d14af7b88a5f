//! A valid proof holds for its own statement only, and malformed input gets an error.

use silverbrook_circuit::{
    BatchError, OperationsDigest, SizeClass, StatementError, verify_batch, verify_transition,
};
use silverbrook_prover::{MemoryTraces, prove_batch};
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_HEIGHT};
use silverbrook_types::{AccountId, GenesisRoot, Height, RowOutcome, StateRoot, Transition};

use crate::fixtures::*;

#[test]
fn proof_is_rejected_for_any_other_statement() {
    let witness = execute_operations(create_state(), &create_mixed_batch());
    let (transition, operations, outcomes) =
        (witness.transition, &witness.operations[..], &witness.outcomes[..]);
    let proof = prove_batch(&witness);
    assert_eq!(verify_batch(&transition, operations, outcomes, &proof), Ok(()));

    for other in [
        Transition { genesis_root: GenesisRoot([8; 32]), ..transition },
        Transition { height: HEIGHT.next(), ..transition },
        Transition { height: Height(5), ..transition },
        Transition { previous_root: transition.new_root, ..transition },
        Transition { new_root: transition.previous_root, ..transition },
    ] {
        assert!(verify_batch(&other, operations, outcomes, &proof).is_err(), "{other:?}");
    }
    for operation in [
        create_transfer(1, 3, 1, (1 << 44) + 1),
        create_transfer(0, 2, 1, (1 << 44) + 1),
        create_transfer(0, 3, 2, (1 << 44) + 1),
        create_transfer(0, 3, 1, 1),
        link_transfer(operations[0]),
        create_open(0),
    ] {
        let other = [&[operation], &operations[1..]].concat();
        assert!(verify_batch(&transition, &other, outcomes, &proof).is_err(), "{operation:?}");
    }
    for (index, outcome) in [
        (0, RowOutcome::Opened(AccountId(1))),
        (6, RowOutcome::Opened(AccountId(8))),
        (7, RowOutcome::InsufficientFunds),
        (12, RowOutcome::Applied),
    ] {
        let mut other = outcomes.to_vec();
        other[index] = outcome;
        assert!(verify_batch(&transition, operations, &other, &proof).is_err(), "{outcome:?}");
    }
    assert!(verify_batch(&transition, &operations[..12], &outcomes[..12], &proof).is_err());
}

#[test]
fn valid_proof_in_a_larger_class_than_needed_is_refused() {
    let witness = execute_operations(create_state(), &create_mixed_batch());
    let traces = MemoryTraces::generate(&witness, SizeClass::ALL[1])
        .complete(&witness.transition, &witness.siblings);
    let proof = traces.prove();
    assert_eq!(verify_transition(&witness.transition, &traces.operations_digest, &proof), Ok(()));
    assert_eq!(
        verify_batch(&witness.transition, &witness.operations, &witness.outcomes, &proof),
        Err(BatchError::WrongSizeClass { expected: 0, actual: 1 })
    );
}

#[test]
fn malformed_input_gets_a_specific_error() {
    let witness = execute_operations(create_state(), &[]);
    let (transition, proof) = (witness.transition, prove_batch(&witness));
    let verify = |transition, proof: &[u8]| verify_batch(&transition, &[], &[], proof).unwrap_err();

    assert_eq!(verify(transition, &[]), BatchError::EmptyProof);
    assert_eq!(verify(transition, &[255]), BatchError::UnknownSizeClass { index: 255 });
    let digest = OperationsDigest::compute(&[], &[]).unwrap();
    for index in 1..SizeClass::ALL.len() as u8 {
        let relabelled = [&[index], &proof[1..]].concat();
        let expected = BatchError::WrongSizeClass { expected: 0, actual: index.into() };
        assert_eq!(verify(transition, &relabelled), expected);
        let result = verify_transition(&transition, &digest, &relabelled);
        assert!(matches!(result, Err(BatchError::Proof(_))));
    }
    assert!(matches!(verify(transition, &proof[..proof.len() - 1]), BatchError::Proof(_)));
    let height = Height(MAX_HEIGHT + HEIGHT.0);
    assert_eq!(
        verify(Transition { height, ..transition }, &proof),
        StatementError::HeightTooLarge { height }.into()
    );
    let new_root = StateRoot([255; 32]);
    assert!(matches!(
        verify(Transition { new_root, ..transition }, &proof),
        BatchError::Statement(StatementError::Digest(_))
    ));

    let operations = vec![create_open(0); MAX_BATCH_OPERATIONS + 1];
    assert_eq!(
        verify_batch(&transition, &operations, &[], &proof),
        Err(StatementError::TooManyOperations { count: operations.len() }.into())
    );
    assert_eq!(
        verify_batch(&transition, &operations[..1], &[], &proof),
        Err(StatementError::OutcomeCount { operation_count: 1, outcome_count: 0 }.into())
    );
}
