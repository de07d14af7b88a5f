//! Ties the compiled keys to the circuits of this build.
//!
//! `proof_parameters` is a digest of the keys, which are a file. The fingerprint is computed from the
//! circuits themselves, in a fraction of the time of one key.

use p3_field::PrimeField32;
use silverbrook_circuit::SizeClass;
use silverbrook_stark::Val;
use silverbrook_types::Digest;

use crate::StaleKeysError;
use crate::builder::Builder;
use crate::genesis::ChunkClass;
use crate::keys::{KEY_FILE, STEP_LOG_HEIGHTS};
use crate::recipe::{ChildKind, RECIPES, Recipe};
use crate::step::{ChildWitness, StepWitness, build_step};

/// Checks that the compiled keys were generated from the circuits of this build.
pub fn check_keys() -> Result<(), StaleKeysError> {
    check_fingerprint(compute_fingerprint(KEY_FILE))
}

/// Computes the content of `fingerprint.txt` from that of `keys.txt`.
pub fn compute_fingerprint(key_file: &str) -> Digest {
    hash_circuits(Builder::new(), key_file)
}

fn check_fingerprint(actual: Digest) -> Result<(), StaleKeysError> {
    let expected = include_str!("fingerprint.txt").trim();
    (actual.to_string() == expected).then_some(()).ok_or(StaleKeysError { expected, actual })
}

/// The wiring of a slot holds the constraints and the proof parameters of its child. The classes of
/// one kind of child differ only in their heights.
fn hash_circuits(builder: Builder, key_file: &str) -> Digest {
    let (batch, chunk) = (SizeClass::ALL[0], ChunkClass::ALL[0]);
    let kinds = [ChildKind::Range, ChildKind::Batch(batch), ChildKind::Chunk(chunk)];
    let blanks = kinds.map(ChildWitness::create_blank);
    let witness = StepWitness { slots: blanks.iter().collect(), ..Default::default() };
    let circuit = build_step(builder, &witness);
    let log_heights = circuit.get_row_counts().map(p3_util::log2_ceil_usize);
    let tables = circuit.pad(log_heights).create_tables();
    let hash_cells = |cells: &[Val]| {
        Digest::compute("circuit wiring", &Vec::from_iter(cells.iter().map(Val::as_canonical_u32)))
    };
    // Hashing in chunks avoids two copies of the wiring.
    let wirings = tables.iter().flat_map(|table| &table.wiring);
    let wiring: Vec<_> = wirings.flat_map(|it| it.values.chunks(1 << 14)).map(hash_cells).collect();
    let recipes: Vec<_> = RECIPES.iter().map(Recipe::format_name).collect();
    let heights = (
        STEP_LOG_HEIGHTS,
        SizeClass::ALL.map(SizeClass::log_heights),
        ChunkClass::ALL.map(ChunkClass::get_log_height),
    );
    Digest::compute("circuit fingerprint", &(key_file, recipes, heights, wiring))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compiled_keys_pass_the_check() {
        assert_eq!(check_keys(), Ok(()));
    }

    #[test]
    fn step_with_one_more_constraint_fails_the_check() {
        let mut builder = Builder::new();
        builder.hint_bit(false);
        assert!(check_fingerprint(hash_circuits(builder, KEY_FILE)).is_err());
    }
}
