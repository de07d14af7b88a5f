//! Mistakes in a table's definition yield errors.

use std::sync::atomic::{AtomicBool, Ordering};

use p3_air::{Air, BaseAir, WindowAccess};
use p3_field::PrimeCharacteristicRing;
use p3_lookup::Count;
use silverbrook_stark::{Parameters, ProvingKey, TableBuilder, Trace, Val, VerifyError};

#[derive(Clone)]
enum FaultyTable {
    UndeclaredNextRow,
    SelectorAsCount,
    MixedMessageWidths(usize),
    CountBoundAboveModulus,
    PanicsOnceEnabled,
}

static PANIC_ENABLED: AtomicBool = AtomicBool::new(false);

impl BaseAir<Val> for FaultyTable {
    fn width(&self) -> usize {
        1
    }

    fn main_next_row_columns(&self) -> Vec<usize> {
        Vec::new()
    }
}

impl<AB: TableBuilder> Air<AB> for FaultyTable {
    fn eval(&self, builder: &mut AB) {
        let main = builder.main();
        let cell = main.current_slice()[0];
        match self {
            Self::UndeclaredNextRow => builder.assert_eq(cell, main.next_slice()[0]),
            Self::SelectorAsCount => {
                let count = Count::bounded(builder.is_first_row(), 1);
                builder.push_interaction("bus", [cell], count);
            }
            Self::MixedMessageWidths(width) => {
                builder.push_interaction("bus", vec![cell; *width], 1)
            }
            Self::CountBoundAboveModulus => builder.push_interaction("bus", [cell], 1 << 25),
            Self::PanicsOnceEnabled => {
                assert!(!PANIC_ENABLED.load(Ordering::Relaxed), "expected panic");
                builder.assert_zero(cell);
            }
        }
    }
}

fn describe_key_error(tables: &[FaultyTable]) -> String {
    ProvingKey::new(tables.to_vec(), &vec![6; tables.len()], Parameters::CIRCUIT_2)
        .err()
        .unwrap()
        .to_string()
}

#[test]
fn reading_an_unopened_next_row_gets_no_key() {
    assert!(describe_key_error(&[FaultyTable::UndeclaredNextRow]).contains("next row is read"));
}

#[test]
fn row_selector_in_a_lookup_gets_no_key() {
    assert!(describe_key_error(&[FaultyTable::SelectorAsCount]).contains("row selector"));
}

#[test]
fn bus_with_two_message_widths_gets_no_key() {
    let tables = [1, 2].map(FaultyTable::MixedMessageWidths);
    assert!(describe_key_error(&tables).contains("widths 1 and 2 differ"));
}

#[test]
fn counts_that_can_wrap_around_get_no_key() {
    assert!(describe_key_error(&[FaultyTable::CountBoundAboveModulus]).contains("height-bound"));
}

#[test]
fn panic_during_verification_becomes_an_error() {
    let key =
        ProvingKey::new(vec![FaultyTable::PanicsOnceEnabled], &[6], Parameters::CIRCUIT_2).unwrap();
    let public_values = [Vec::new()];
    let proof = key.prove(&[Trace::new_col(Val::zero_vec(64))], &public_values).unwrap();
    key.verifying_key().verify(&proof, &public_values).unwrap();
    PANIC_ENABLED.store(true, Ordering::Relaxed);
    let result = key.verifying_key().verify(&proof, &public_values);
    assert_eq!(result, Err(VerifyError::Malformed("the verifier panicked".into())));
}
