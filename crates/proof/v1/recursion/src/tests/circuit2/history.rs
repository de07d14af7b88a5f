//! Appends a batch to the history accumulator on the wires of a step.

use p3_field::PrimeCharacteristicRing;
use silverbrook_circuit::HEIGHT_LIMB_BITS;
use silverbrook_circuit2::PublicValues;
use silverbrook_circuit2::history::{EMPTY_NODES, HistoryPath};
use silverbrook_stark::Val;
use silverbrook_stark::hash::Digest;
use silverbrook_types::Height;

use super::super::find_free_hints;
use crate::builder::{Builder, Circuit, RightInput, Wire};
use crate::hashing::{compress_all, hash_scalars};

/// Returns the accumulator's roots without and with `batch`.
///
/// Both paths must have the same siblings. So these are wires, and not the free hints of
/// `RightInput::Sibling`, with which a prover could rewrite earlier heights.
fn append_batch(
    builder: &mut Builder,
    batch: &PublicValues<Wire>,
    siblings: &[Digest],
) -> [Wire; 2] {
    let bits = batch.transition.height.map(|limb| {
        let bits = builder.hint_bits(builder.get_integer(limb), HEIGHT_LIMB_BITS as usize);
        let composed = builder.compose_bits(&bits);
        builder.assert_equal(composed, limb, "height range");
        bits
    });
    let leaves = [builder.pack_constants(&EMPTY_NODES[0]), hash_scalars(builder, batch.as_cells())];
    bits.concat().into_iter().zip(siblings).fold(leaves, |nodes, (is_right, &sibling)| {
        let sibling = builder.hint_scalars(sibling);
        nodes.map(|node| {
            let node = builder.unpack(node);
            let [left, right] = [[sibling, node], [node, sibling]].map(|[if_right, if_left]| {
                let scalars: Digest<Wire> = std::array::from_fn(|i| {
                    let scalar =
                        builder.select(is_right.into(), if_right[i].into(), if_left[i].into());
                    builder.materialize(scalar)
                });
                builder.pack(&scalars)
            });
            compress_all(builder, [(left, RightInput::Wire(right))])[0]
        })
    })
}

fn create_batch(height: Height) -> PublicValues<Val> {
    let mut batch = *PublicValues::from_row(&[Val::ONE; PublicValues::WIDTH]);
    batch.transition.height =
        [height.0 % (1 << HEIGHT_LIMB_BITS), height.0 >> HEIGHT_LIMB_BITS].map(Val::from_u64);
    batch
}

/// Requires that appending the batch of `path` leads from the first of `roots` to the second.
fn build_append(mut builder: Builder, path: &HistoryPath, roots: [Digest; 2]) -> Circuit {
    let batch = builder.hint_each(create_batch(path.height).as_cells());
    let wires = append_batch(&mut builder, PublicValues::from_row(&batch), &path.siblings);
    for (wire, root) in wires.into_iter().zip(roots) {
        let expected = builder.pack_constants(&root);
        builder.connect(wire, expected, "history root");
    }
    builder.finish(wires[1])
}

#[test]
fn circuit_appends_like_the_native_accumulator_and_cannot_replace_a_height() {
    let first = HistoryPath::create_first(Height((3 << HEIGHT_LIMB_BITS) - 1));
    let second = first.derive_next(&create_batch(first.height));
    let roots = [&first, &second].map(|path| path.compute_root(&create_batch(path.height)));
    let build = |builder| build_append(builder, &second, roots);
    let circuit = build(Builder::new());
    println!("{:?} rows", circuit.get_row_counts());
    assert_eq!(circuit.get_failed_checks(), [""; 0]);
    assert_eq!(find_free_hints(0..circuit.get_hint_count(), build), [0; 0]);

    let repeated = build_append(Builder::new(), &first, [roots[0]; 2]);
    assert_eq!(repeated.get_failed_checks(), ["history root"]);
}

/// A changed hint fails with unshared siblings too, so only the number of hints shows the sharing.
#[test]
fn append_has_one_hint_for_each_sibling_element() {
    let path = HistoryPath::create_first(Height(1));
    let circuit = build_append(Builder::new(), &path, [Digest::default(); 2]);
    let (bit_count, sibling_count) = (path.siblings.len(), path.siblings.as_flattened().len());
    assert_eq!(circuit.get_hint_count(), PublicValues::WIDTH + bit_count + sibling_count);
}
