//! Tables that get no key, and what a key's digest binds.

use itertools::Itertools;
use p3_lookup::{InteractionBuilder, InteractionSymbolicBuilder};
use silverbrook_stark::Challenge;

use super::*;
use crate::KeyError;

type Builder = InteractionSymbolicBuilder<Val, Challenge>;
type Row = Vec<<Builder as AirBuilder>::Var>;

/// One hash per row, with the given constraints on this row and the next.
struct CustomTable(fn(&mut Builder, Row, Row));

impl BaseAir<Val> for CustomTable {
    fn width(&self) -> usize {
        24
    }
}

impl Air<Builder> for CustomTable {
    fn eval(&self, builder: &mut Builder) {
        let main = builder.main();
        self.0(builder, main.current_slice().to_vec(), main.next_slice().to_vec());
    }
}

impl Table for CustomTable {
    fn list_hash_inputs(&self) -> Vec<usize> {
        vec![0]
    }
}

fn create_key(eval: fn(&mut Builder, Row, Row)) -> Result<VerifyingKey, KeyError> {
    VerifyingKey::new(&[(CustomTable(eval), 10)])
}

fn send_cells(builder: &mut Builder, cells: &[<Builder as AirBuilder>::Var], max_count: u32) {
    builder.push_interaction("bus", cells.to_vec(), Count::bounded(cells[0].into(), max_count));
}

#[test]
fn table_that_the_proof_would_not_cover_is_refused() {
    let assert_refused = |eval, expected: &str| {
        let message = create_key(eval).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    };
    assert_refused(|it, row, _| it.assert_zero(row[0] * row[0] * row[0] * row[0]), "degree is 4");
    assert_refused(|it, _, next| it.assert_zero(next[WIDTH]), "digest column");
    assert_refused(|it, row, _| send_cells(it, &row, 1 << 21), "bus counts");
    assert_refused(|it, row, _| (1..3).for_each(|n| send_cells(it, &row[..n], 1)), "one width");
    assert_refused(
        |it, row, _| {
            it.push_local_interaction([(vec![row[0].into()], Count::bounded(row[1].into(), 1))])
        },
        "only main columns",
    );
    assert!(VerifyingKey::new(&[(TestTable::Counter, 5)]).is_err());
    assert_eq!(VerifyingKey::new::<TestTable>(&[]).err(), Some(KeyError::NoTables));
}

#[test]
fn digest_distinguishes_constraints_messages_and_heights() {
    let keys = [
        create_key(|it, row, _| it.assert_zero(row[0])),
        create_key(|it, row, _| it.assert_zero(row[1])),
        create_key(|it, _, next| it.assert_zero(next[0])),
        create_key(|it, row, _| it.when_first_row().assert_zero(row[0])),
        create_key(|it, row, _| it.when_last_row().assert_zero(row[0])),
        create_key(|it, row, _| send_cells(it, &row[..1], 1)),
        VerifyingKey::new(&[(CustomTable(|it, row, _| it.assert_zero(row[0])), 11)]),
    ];
    assert!(keys.into_iter().map(|key| key.unwrap().get_digest()).all_unique());
}

#[test]
fn three_queries_fewer_to_any_oracle_fall_below_100_bits() {
    let mut key = VerifyingKey::new(&[(TestTable::Hasher, 15)]).unwrap();
    for index in 0..key.oracles.len() {
        key.oracles[index].query_count -= 3;
        assert!(key.compute_security_bits() < 100.0, "oracle {index}");
        key.oracles[index].query_count += 3;
    }
}

#[test]
fn table_without_constraints_or_messages_still_proves_its_hashes() {
    let key = create_key(|_, _, _| {}).unwrap();
    let row = [[Val::ZERO; WIDTH], permute([Val::ZERO; WIDTH])].concat();
    let mut traces = [Trace::new(row[..24].repeat(1 << 10), 24)];
    let verify = |it: &[Trace]| key.verify_proof(&ProvingKey::new(&key).prove_traces(it, &[]), &[]);
    assert_eq!(verify(&traces), Ok(()));
    traces[0].values[0] = Val::ONE;
    assert_eq!(verify(&traces), Err(VerifyError::Failed(crate::Check::HashRound)));
}

/// No constraints: a width, the number of preprocessed columns, and the hash inputs.
struct Shape(usize, usize, &'static [usize]);

impl BaseAir<Val> for Shape {
    fn width(&self) -> usize {
        self.0
    }

    fn preprocessed_width(&self) -> usize {
        self.1
    }
}

impl Air<Builder> for Shape {
    fn eval(&self, _: &mut Builder) {}
}

impl Table for Shape {
    fn list_hash_inputs(&self) -> Vec<usize> {
        self.2.to_vec()
    }
}

/// Every input of a permutation is committed, which excludes the attack of ePrint 2025/118.
#[test]
fn hash_of_a_digest_column_an_odd_hash_count_or_a_preprocessed_column_is_refused() {
    assert!(VerifyingKey::new(&[(Shape(48, 0, &[0, 16]), 6)]).is_ok());
    for shape in [Shape(48, 0, &[0, 17]), Shape(72, 0, &[0, 16, 32]), Shape(24, 1, &[0])] {
        assert!(matches!(VerifyingKey::new(&[(shape, 6)]), Err(KeyError::Table { .. })));
    }
}

#[test]
fn key_below_100_bits_is_refused() {
    assert!(VerifyingKey::new(&[(Shape(37, 0, &[]), 19)]).is_ok());
    let result = VerifyingKey::new(&[(Shape(4000, 0, &[]), 19)]);
    assert!(matches!(result, Err(KeyError::SecurityLevel(bits)) if bits < 100.0));
}

/// The total hides these terms. The list size is 2^11, and the field has 2^154.94 elements.
#[test]
fn small_error_terms_have_their_recomputed_values() {
    let key = VerifyingKey::new(&[(Shape(37, 0, &[]), 19)]).unwrap();
    let [_, terms @ ..] = crate::security::list_error_terms(&key);
    // The sampled messages have 2^19, 2^16 and 2^12 values.
    let sample_bits = 154.94 - 22.0 - 593_920_f64.log2();
    // The degrees of the bus layers, the table, the openings and the query weights.
    let challenge_bits = 154.94 - 11.0 - f64::from(19 * 41 + 4 * 19 + 98 + 225).log2();
    for (term, expected) in terms.into_iter().zip([sample_bits, challenge_bits, 123.95]) {
        assert!((term.log2() + expected).abs() < 0.01, "{} against {expected}", term.log2());
    }
}
