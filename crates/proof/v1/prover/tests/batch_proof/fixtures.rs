//! States, operations and traces that the tests share.

use p3_field::{Field, PrimeField32};
use proptest::prelude::*;
use proptest::sample::select;
use silverbrook_circuit::{BatchTable, SizeClass};
use silverbrook_executor::{Witness, execute_batch};
use silverbrook_prover::{BatchTraces, MemoryTraces};
use silverbrook_stark::Val;
use silverbrook_stark::testing::{Violation, check_traces};
use silverbrook_state::State;
use silverbrook_state::layout::{EMPTY_ADDRESS, LIMB_BITS};
use silverbrook_tables::OperationColumns;
use silverbrook_types::limits::{MAX_ACCOUNTS, MAX_MEMBERS, MAX_SUPPLY};
use silverbrook_types::{
    Account, AccountId, Amount, GenesisRoot, Height, MemberIndex, MemberOperation, RowOperation,
    Transfer,
};

pub const GENESIS_ROOT: GenesisRoot = GenesisRoot([7; 32]);
pub const HEIGHT: Height = Height((1 << 39) + 5);

/// Member 0 owns accounts 0 to 3 and may open one more. Member 1 owns accounts 4 to 6.
pub fn create_state() -> State {
    let accounts = [(0, 100), (0, 0), (0, 0), (0, 1 << 50), (1, 100), (1, 0), (1, 0)]
        .map(|(owner, balance)| Account { owner: MemberIndex(owner), balance: Amount(balance) });
    State::new(accounts.into(), vec![1, 0]).unwrap()
}

pub fn create_transfer(member: u16, from: u32, to: u32, amount: u64) -> MemberOperation {
    let (from, to, amount) = (AccountId(from), AccountId(to), Amount(amount));
    let operation = RowOperation::Transfer(Transfer { from, to, amount, ..Transfer::default() });
    MemberOperation { member: MemberIndex(member), operation }
}

pub fn link_transfer(mut operation: MemberOperation) -> MemberOperation {
    if let RowOperation::Transfer(transfer) = &mut operation.operation {
        transfer.linked = true;
    }
    operation
}

pub fn create_open(member: u16) -> MemberOperation {
    MemberOperation { member: MemberIndex(member), operation: RowOperation::OpenAccount }
}

/// An odd number of operations that has every outcome on [`create_state`].
pub fn create_mixed_batch() -> Vec<MemberOperation> {
    vec![
        create_transfer(0, 3, 1, (1 << 44) + 1),
        create_transfer(0, 0, 0, 1),
        create_transfer(0, 0, 1, 0),
        create_transfer(0, 0, u32::MAX, 1),
        create_transfer(0, 4, 0, 1),
        create_transfer(0, 0, 1, u64::MAX),
        create_open(0),
        create_open(0),
        link_transfer(create_transfer(0, 0, 7, 60)),
        create_transfer(0, 7, 4, 60),
        link_transfer(create_transfer(0, 0, 2, 30)),
        link_transfer(create_transfer(0, 0, 2, 30)),
        create_transfer(0, 2, 0, 1),
    ]
}

pub fn execute_operations(mut state: State, operations: &[MemberOperation]) -> Witness {
    execute_batch(&mut state, GENESIS_ROOT, HEIGHT, operations).unwrap().0
}

pub fn generate_traces(witness: &Witness) -> BatchTraces {
    let class = SizeClass::select(&witness.operations, &witness.outcomes);
    MemoryTraces::generate(witness, class).complete(&witness.transition, &witness.siblings)
}

pub fn check_constraints(traces: &BatchTraces) -> Result<(), Violation> {
    check_traces(&BatchTable::ALL, &traces.traces, &traces.encode_public_values())
}

/// Returns the inverse columns that `row` multiplies by zero. `column` holds each column's index.
pub fn list_free_inverses(
    row: &OperationColumns<Val>,
    column: &OperationColumns<usize>,
) -> impl Iterator<Item = usize> {
    let inverses = [
        (row.is_valid, column.validity_inverse),
        (row.are_accounts, column.owner_tags_inverse),
        (row.is_foreign, column.owner_difference_inverse),
        (row.from.is_first_in_group, column.from.group_difference_inverse),
        (row.to.is_first_in_group, column.to.group_difference_inverse),
    ];
    inverses.into_iter().filter(|(flag, _)| flag.is_zero()).map(|(_, index)| index)
}

pub const LAST_MEMBER: u16 = MAX_MEMBERS as u16 - 1;

pub fn generate_member() -> impl Strategy<Value = u16> {
    prop_oneof![5 => Just(0), 1 => Just(LAST_MEMBER)]
}

/// Favours the boundaries of limbs, of the field and of the supply.
pub fn generate_amount() -> impl Strategy<Value = u64> {
    let modulus = u64::from(Val::ORDER_U32);
    let boundaries = vec![1 << LIMB_BITS, 1 << (2 * LIMB_BITS), modulus, MAX_SUPPLY, u64::MAX - 1];
    prop_oneof![
        5 => 0..6_u64,
        4 => (select(boundaries), -1..=1_i64).prop_map(|(base, offset)| base.wrapping_add_signed(offset)),
        1 => any::<u64>(),
    ]
}

/// Includes the addresses of quota slots and ids that equal an account's modulo the field order.
pub fn generate_id() -> impl Strategy<Value = u32> {
    let extremes =
        vec![MAX_ACCOUNTS - 1, MAX_ACCOUNTS, EMPTY_ADDRESS, Val::ORDER_U32 + 1, u32::MAX];
    prop_oneof![16 => 0..6_u32, 2 => select(extremes), 1 => any::<u32>()]
}

pub fn generate_batch() -> impl Strategy<Value = Vec<MemberOperation>> {
    let transfer = (generate_id(), generate_id(), generate_amount());
    let group =
        (generate_member(), prop::collection::vec(transfer, 0..4)).prop_map(|(member, legs)| {
            let mut transfers = legs
                .into_iter()
                .map(|(from, to, amount)| create_transfer(member, from, to, amount));
            let last = transfers.next_back().unwrap_or(create_open(member));
            transfers.map(link_transfer).chain([last]).collect::<Vec<_>>()
        });
    prop::collection::vec(group, 0..20).prop_map(|groups| groups.concat())
}

/// Transfers whose accounts are evenly spread over the whole id range: the most tree rows.
pub fn create_scattered_batch(operation_count: usize) -> Vec<MemberOperation> {
    let get_id = |index: u32| index.reverse_bits() >> MAX_ACCOUNTS.leading_zeros() >> 1;
    (0..operation_count as u32)
        .map(|index| create_transfer(0, get_id(2 * index), get_id(2 * index + 1), 1))
        .collect()
}
