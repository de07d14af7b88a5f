//! States, operations and traces that the tests share.

use p3_field::Field;
use silverbrook_circuit::tables::OperationColumns;
use silverbrook_circuit::{BatchTable, SizeClass};
use silverbrook_executor::{Witness, execute_batch};
use silverbrook_prover::{BatchTraces, MemoryTraces};
use silverbrook_stark::Val;
use silverbrook_stark::testing::{Violation, check_traces};
use silverbrook_state::State;
use silverbrook_types::{
    Account, AccountId, Amount, GenesisRoot, Height, MemberIndex, MemberOperation, Operation,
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
    let operation = Operation::Transfer(Transfer { from, to, amount, ..Transfer::default() });
    MemberOperation { member: MemberIndex(member), operation }
}

pub fn link_transfer(mut operation: MemberOperation) -> MemberOperation {
    if let Operation::Transfer(transfer) = &mut operation.operation {
        transfer.linked = true;
    }
    operation
}

pub fn create_open(member: u16) -> MemberOperation {
    MemberOperation { member: MemberIndex(member), operation: Operation::OpenAccount }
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
