//! Dishonest witnesses for the chunk circuit and for its link to the checkpoints.

use std::iter::zip;
use std::sync::LazyLock;

use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::testing::{TraceChecker, Violation, check_traces};
use silverbrook_stark::{Parameters, Trace, Val};
use silverbrook_step::Slot;
use silverbrook_step::builder::{Builder, Circuit};
use silverbrook_step::genesis::chunk::{ChunkSummary, Totals, TreeColumns, hash_rows};
use silverbrook_step::genesis::{
    ChunkClass, ChunkSlot, ChunkWitness, DIGIT_BITS, MAX_STEP_CHUNKS, split_digits,
};
use silverbrook_step::testing::{find_free_hints, mutate_hint};
use silverbrook_types::{Amount, GenesisDescriptor};

use crate::history::{HistoryStart, start_history};
use crate::testing::TestLedger;
use crate::{
    AggregationError, CancellationToken, Checkpoint, GenesisPlan, KEY_SET, prove_genesis_unit,
};

const CLASS: ChunkClass = ChunkClass::Small;
const ACCOUNT_COUNT: u32 = 2 * CLASS.get_slot_count() as u32 + 5;

static LEDGER: LazyLock<TestLedger> = LazyLock::new(|| TestLedger::new(ACCOUNT_COUNT, 1));
static CHUNKS: LazyLock<Vec<HistoryStart<ChunkSlot>>> = LazyLock::new(|| prove_chunks(&LEDGER));

fn create_plan(ledger: &TestLedger) -> GenesisPlan<'_> {
    GenesisPlan::new(&ledger.descriptor, &ledger.genesis_accounts).expect("the accounts match")
}

fn prove_chunks(ledger: &TestLedger) -> Vec<HistoryStart<ChunkSlot>> {
    let chunks = create_plan(ledger).prove_chunks(0, Parameters::CIRCUIT_2).unwrap();
    chunks.into_iter().map(HistoryStart).collect()
}

fn build_chunks(
    builder: Builder,
    ledger: &TestLedger,
    chunks: &[impl Slot],
    order: &[usize],
) -> Circuit {
    let slots: Vec<_> = chunks.iter().map(|chunk| chunk as &dyn Slot).collect();
    KEY_SET.build_chain(builder, ledger.descriptor.compute_root(), &slots, order)
}

fn check_chunks(chunks: &[impl Slot], order: &[usize]) -> Vec<&'static str> {
    build_chunks(Builder::new(), &LEDGER, chunks, order).get_failed_checks()
}

fn check_forged_link(index: usize, forge: impl FnOnce(&mut ChunkWitness)) -> Vec<&'static str> {
    let mut child = CHUNKS[index].clone();
    forge(&mut child.0.witness);
    check_chunks(&[child], &[0])
}

/// Changes the slots of a chunk of 6 accounts, then makes every other cell consistent with them.
fn check_forged_slots(forge: impl FnOnce(&mut [TreeColumns<Val>])) -> Result<(), Violation> {
    let (mut traces, _) = CLASS.create_traces(&LEDGER.genesis_accounts[..6]);
    let rows = TreeColumns::from_rows_mut(&mut traces[0].values);
    forge(rows);
    let mut totals = [Val::ZERO; Totals::WIDTH];
    let mut use_counts = vec![Val::ZERO; 1 << DIGIT_BITS];
    for row in rows.iter_mut() {
        for slot in row.slots {
            zip(&mut totals, slot.value.as_cells()).for_each(|(sum, &term)| *sum += term);
            let indices = slot
                .value
                .digits
                .map(|digit| p3_field::PrimeField32::as_canonical_u32(&digit) as usize);
            indices
                .into_iter()
                .filter(|&index| index < 1 << DIGIT_BITS)
                .for_each(|index| use_counts[index] += Val::ONE);
        }
        row.totals = *Totals::from_row(&totals);
    }
    // Each pass hashes one more level.
    for _ in 0..=CLASS.get_level() {
        hash_rows(rows);
        let inner_nodes = rows[1..].iter().map(|row| row.node_digest);
        let nodes: Vec<_> = [Default::default()]
            .into_iter()
            .chain(inner_nodes)
            .chain(rows.iter().map(|row| row.slot_digest))
            .collect();
        zip(rows.iter_mut(), nodes.chunks(2))
            .for_each(|(row, pair)| row.children.copy_from_slice(pair.as_flattened()));
    }
    let summary = ChunkSummary { root: rows[1].node_digest, totals: *Totals::from_row(&totals) };
    traces[1] = Trace::new(
        zip(0.., use_counts).flat_map(|(digit, count)| [Val::from_u32(digit), count]).collect(),
        2,
    );
    check_traces(
        CLASS.create_verifying_key(Parameters::CIRCUIT_2).tables(),
        &traces,
        &summary.to_table_values(),
    )
}

#[test]
fn every_chunk_cell_and_public_value_is_constrained() {
    let (traces, summary) = CLASS.create_traces(&LEDGER.genesis_accounts[..6]);
    let (key, public_values) =
        (CLASS.create_verifying_key(Parameters::CIRCUIT_2), summary.to_table_values());
    let checker = TraceChecker::new(key.tables(), &traces, &public_values);
    assert_eq!(checker.check_all(), Ok(()));
    assert_eq!(checker.find_unconstrained_cells(1, Val::ONE), []);
    for (row, column) in itertools::iproduct!([0, 1, 2, 1024, 2047], 0..TreeColumns::WIDTH) {
        assert!(
            checker.check_mutation(0, row, column, Val::ONE).is_err(),
            "row {row}, column {column}"
        );
    }
    for index in 0..ChunkSummary::WIDTH {
        let mut public_values = public_values.clone();
        public_values[0][index] += Val::ONE;
        assert!(check_traces(key.tables(), &traces, &public_values).is_err(), "value {index}");
    }
}

#[test]
fn digit_out_of_range_is_refused() {
    let check_digit =
        |digit| check_forged_slots(|rows| rows[0].slots[2].value.digits[3] = Val::from_i32(digit));
    assert_eq!(check_digit((1 << DIGIT_BITS) - 1), Ok(()));
    for digit in [-1, 1 << DIGIT_BITS] {
        assert!(matches!(check_digit(digit), Err(Violation::Bus { bus, .. }) if bus == "digit"));
    }
}

#[test]
fn content_past_the_account_count_is_refused() {
    let forgeries: [fn(&mut [TreeColumns<Val>]); 5] = [
        |rows| rows[9].slots[0].value.digits[0] = Val::ONE,
        |rows| rows[9].slots[0].owner_tag = Val::ONE,
        |rows| rows[1].slots[3].value.account_count = Val::ONE,
        |rows| rows[2].slots[0].value.account_count = Val::ONE,
        |rows| rows[1].slots[2].value.account_count = Val::NEG_ONE,
    ];
    for (index, forge) in forgeries.into_iter().enumerate() {
        assert!(
            matches!(check_forged_slots(forge), Err(Violation::Constraint { .. })),
            "forgery {index}"
        );
    }
}

#[test]
fn chunks_chain_from_the_origin_to_height_zero_only_in_order() {
    let statement = start_history(create_plan(&LEDGER).get_statement(0).unwrap());
    assert_eq!(statement.end, Checkpoint::History(LEDGER.prover.checkpoint));
    assert_eq!(statement.start, Checkpoint::create_origin(&LEDGER.descriptor));
    KEY_SET
        .assert_statement(&build_chunks(Builder::new(), &LEDGER, &CHUNKS, &[0, 1, 2]), statement);
    for order in [&[0, 2][..], &[1, 0, 2], &[0, 0, 2]] {
        assert_eq!(check_chunks(&CHUNKS, order), ["adjacency"], "{order:?}");
    }
}

#[test]
fn wrong_supply_is_refused() {
    let last_sum: u64 = LEDGER.genesis_accounts[ACCOUNT_COUNT as usize - 5..]
        .iter()
        .map(|account| account.balance.0)
        .sum();
    let claim_supply = |before: u64, after: [i32; 6]| {
        check_forged_link(2, |witness| {
            witness.start.remaining_supply = split_digits(before).map(Val::from_u32);
            witness.remaining_supply = after.map(Val::from_i32);
        })
    };
    assert!(claim_supply(last_sum, [0; 6]).is_empty());
    let field_order = u64::from(<Val as p3_field::PrimeField32>::ORDER_U32);
    for before in [last_sum - 1, last_sum + 1, last_sum + field_order, last_sum + (1 << 63)] {
        assert_eq!(claim_supply(before, [0; 6]), ["supply"], "{before}");
    }
    assert_eq!(claim_supply(last_sum + 1, [1, 0, 0, 0, 0, 0]), ["supply"]);
    assert_eq!(claim_supply(last_sum - 1, [-1, 0, 0, 0, 0, 0]), ["supply"]);
}

#[test]
fn accounts_cannot_be_left_out_of_the_sum() {
    // The descriptor claims only the first chunk's accounts and supply, but the tree holds more.
    let first_accounts = &LEDGER.genesis_accounts[..CLASS.get_slot_count()];
    let checks = check_forged_link(0, |witness| {
        let supply = first_accounts.iter().map(|account| account.balance.0).sum();
        witness.start.account_count = Val::from_usize(first_accounts.len());
        witness.start.remaining_supply = split_digits(supply).map(Val::from_u32);
        witness.remaining_supply = Default::default();
        witness.is_last = true;
    });
    assert_eq!(checks, ["empty remainder"]);
    assert_eq!(
        check_forged_link(2, |witness| witness.start.account_count -= Val::ONE),
        ["account count"]
    );
    assert_eq!(check_forged_link(2, |witness| witness.is_last = false), ["account count"]);
    assert_eq!(
        check_forged_link(1, |witness| witness.start.next_account = Val::ZERO),
        ["account root"]
    );
    assert!(
        check_forged_link(1, |witness| witness.start.next_account += Val::ONE)
            .contains(&"chunk index")
    );
}

#[test]
fn link_hints_are_constrained_or_part_of_the_statement() {
    let build = |builder| build_chunks(builder, &LEDGER, &CHUNKS[2..], &[0]);
    let honest = build(Builder::new());
    let hint_count = honest.get_hint_count();
    let free_hints = find_free_hints((0..30).chain(hint_count - 450..hint_count), build);
    // The genesis root, the key set root and the final state root are only copied.
    assert_eq!(free_hints.len(), 9 + 1 + 8);
    for index in free_hints {
        assert_ne!(
            build(mutate_hint(index)).get_public_block(),
            honest.get_public_block(),
            "hint {index}"
        );
    }
}

#[test]
fn chunk_boundaries_and_large_chunks_satisfy_the_circuit() {
    let slot_count = CLASS.get_slot_count() as u32;
    for account_count in [0, 1, slot_count, MAX_STEP_CHUNKS as u32 * slot_count + 1] {
        let ledger = TestLedger::new(account_count, 1);
        let plan = create_plan(&ledger);
        let statement = start_history(plan.get_statement(0).unwrap());
        KEY_SET.assert_statement(
            &build_chunks(Builder::new(), &ledger, &prove_chunks(&ledger), &[0]),
            statement,
        );
    }
}

#[test]
fn units_are_adjacent() {
    let ledger = TestLedger::new(2_100_000, 1);
    let plan = create_plan(&ledger);
    assert_eq!([plan.get_unit_count(), GenesisPlan::count_units(&ledger.descriptor)], [2; 2]);
    assert_eq!(GenesisPlan::estimate_unit_steps(&ledger.descriptor), [9, 2]);
    let [first, second] = [0, 1].map(|index| plan.get_statement(index).unwrap());
    assert_eq!(first.end, second.start);
    assert_eq!(
        second.end,
        Checkpoint::State { height: Default::default(), root: ledger.state.root() }
    );
    assert_eq!(
        prove_genesis_unit(&plan, 2),
        Err(AggregationError::UnknownUnit { index: 2, unit_count: 2 })
    );
}

#[test]
fn cancellation_ends_chunks_and_steps_only_inside_its_scope() {
    let (plan, token) = (create_plan(&LEDGER), CancellationToken::default());
    let slots: Vec<_> = CHUNKS.iter().map(|chunk| chunk as &dyn Slot).collect();
    let statement = start_history(plan.get_statement(0).unwrap());
    token.cancel();
    let errors = token.run_cancellable(|| {
        let chunk_error = plan.prove_chunks(0, Parameters::CIRCUIT_2).err();
        [chunk_error, KEY_SET.prove_step(statement, &slots).err()]
    });
    assert_eq!(errors, [const { Some(AggregationError::Cancelled) }; 2]);
    assert!(plan.prove_chunks(0, Parameters::CIRCUIT_2).is_ok());
}

#[test]
fn plan_refuses_accounts_that_differ_from_the_descriptor() {
    let descriptor = &LEDGER.descriptor;
    let cases = [
        ("account_count", GenesisDescriptor { account_count: 1, ..descriptor.clone() }),
        ("total_supply", GenesisDescriptor { total_supply: Amount(1), ..descriptor.clone() }),
        (
            "account_root",
            GenesisDescriptor { account_root: Default::default(), ..descriptor.clone() },
        ),
        ("limits", GenesisDescriptor { account_count: u32::MAX, ..descriptor.clone() }),
    ];
    for (field, descriptor) in cases {
        let error = GenesisPlan::new(&descriptor, &LEDGER.genesis_accounts).err();
        assert_eq!(error, Some(AggregationError::GenesisMismatch(field)));
    }
}
