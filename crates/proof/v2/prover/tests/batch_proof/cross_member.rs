//! A linked group whose rows name different members, as under grants.

use silverbrook_circuit2::verify_batch;
use silverbrook_prover2::prove_batch;
use silverbrook_state::State;
use silverbrook_types::{Account, Amount, MemberIndex, MemberOperation, RowOutcome};

use crate::fixtures::*;

const MEMBER_COUNT: u16 = 400;

/// Member `i` owns account `i`. Account 0 is the operator's empty clearing account.
fn create_market() -> State {
    let create_account = |owner| Account {
        owner: MemberIndex(owner),
        balance: Amount(u64::from(owner.min(1)) * 1000),
    };
    State::new((0..MEMBER_COUNT).map(create_account).collect(), vec![0; MEMBER_COUNT.into()])
        .unwrap()
}

/// Members 1 to 200 pay in, and members 201 to 399 are paid. Row 7 has `amount`.
fn create_settlement(amount: u64) -> Vec<MemberOperation> {
    let debits = (1..=200).map(|member| {
        create_transfer(member, member.into(), 0, if member == 8 { amount } else { 100 })
    });
    let credits = (201..MEMBER_COUNT).map(|member| create_transfer(0, 0, member.into(), 100));
    let mut rows: Vec<_> = debits.chain(credits).collect();
    let last = rows.pop();
    rows.into_iter().map(link_transfer).chain(last).collect()
}

#[test]
fn group_of_400_members_applies_entirely_or_not_at_all() {
    for (amount, expected) in [
        (100, RowOutcome::Applied),
        (1001, RowOutcome::InsufficientFunds),
        (0, RowOutcome::Invalid),
    ] {
        let mut witness = execute_operations(create_market(), &create_settlement(amount));
        let is_applied = expected == RowOutcome::Applied;
        let others = if is_applied { RowOutcome::Applied } else { RowOutcome::LinkedFailed };
        assert_eq!(witness.outcomes[7], expected);
        assert_eq!(
            witness.outcomes.iter().filter(|&&outcome| outcome != others).count(),
            usize::from(!is_applied)
        );
        assert_eq!(witness.transition.new_root != witness.transition.previous_root, is_applied);
        let proof = prove_batch(&witness);
        assert_eq!(verify_batch(&witness.get_statement(), &proof).err(), None);
        witness.outcomes[0] =
            if is_applied { RowOutcome::LinkedFailed } else { RowOutcome::Applied };
        assert!(verify_batch(&witness.get_statement(), &proof).is_err());
    }
}

#[test]
fn row_that_names_a_grantor_who_is_not_the_owner_is_rejected() {
    let rows = [link_transfer(create_transfer(1, 1, 0, 5)), create_transfer(2, 3, 0, 5)];
    let witness = execute_operations(create_market(), &rows);
    assert_eq!(witness.outcomes, [RowOutcome::LinkedFailed, RowOutcome::NotOwner]);
    assert_eq!(verify_batch(&witness.get_statement(), &prove_batch(&witness)).err(), None);
}
