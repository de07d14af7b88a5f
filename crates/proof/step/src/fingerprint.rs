//! Ties the compiled keys to the circuits of this build.
//!
//! `proof_parameters` is a digest of the keys, which are a file. The fingerprint is computed from the
//! circuits themselves, in a fraction of the time of one key.

use itertools::Itertools;
use p3_field::PrimeField32;
use silverbrook_stark::Val;
use silverbrook_tables::SizeClass;
use silverbrook_types::Digest;

use crate::builder::Builder;
use crate::genesis::ChunkClass;
use crate::tables::TABLE_COUNT;
use crate::{ChildKind, KeySet, StaleKeysError, StepFamily, StepLayout};

impl KeySet {
    /// Checks that the compiled keys were generated from the circuits of this build.
    pub fn check_keys(&self) -> Result<(), StaleKeysError> {
        let expected = self.family.fingerprint.trim();
        let actual = self.family.compute_fingerprint(Builder::new(), self.family.key_file);
        (actual.to_string() == expected).then_some(()).ok_or(StaleKeysError { expected, actual })
    }
}

impl StepFamily {
    /// Computes the content of `fingerprint.txt` from an empty `builder` and that of `keys.txt`.
    ///
    /// The wiring of a slot holds the constraints and the proof parameters of its child. The classes
    /// of a batch or a chunk differ only in their heights.
    pub fn compute_fingerprint(&self, builder: Builder, key_file: &str) -> Digest {
        let layouts = (self.list_layouts)();
        let ranges = layouts.iter().map(|layout| layout.shape).unique_by(|shape| shape.name);
        let smallest = [ChildKind::Batch(SizeClass::ALL[0]), ChildKind::Chunk(ChunkClass::ALL[0])];
        let bridge =
            layouts.iter().flat_map(StepLayout::get_slots).find(|&kind| kind == ChildKind::Bridge);
        let circuit = self
            .build_blank_step(builder, ranges.map(ChildKind::Range).chain(smallest).chain(bridge));

        let shape = layouts[0].shape;
        let log_heights = circuit.get_row_counts().map(p3_util::log2_ceil_usize);
        let tables = circuit.pad(&log_heights).create_tables(shape.bus);
        let hash_cells = |cells: &[Val]| {
            Digest::compute(
                "circuit wiring",
                &Vec::from_iter(cells.iter().map(Val::as_canonical_u32)),
            )
        };
        // Hashing in chunks avoids two copies of the wiring.
        let wirings = tables.iter().flat_map(|table| &table.wiring);
        let wiring: Vec<_> =
            wirings.flat_map(|trace| trace.values.chunks(1 << 14)).map(hash_cells).collect();
        let names: Vec<_> = layouts.iter().map(StepLayout::format_name).collect();
        let heights = (
            shape
                .log_heights
                .first_chunk::<TABLE_COUNT>()
                .expect("the first layout verifies ranges"),
            SizeClass::ALL.map(SizeClass::log_heights),
            ChunkClass::ALL.map(ChunkClass::get_log_height),
        );
        Digest::compute("circuit fingerprint", &(key_file, names, heights, wiring))
    }
}
