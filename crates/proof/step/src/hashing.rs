//! The sponge and Merkle paths, as a circuit. Functions take many inputs, to fill the SIMD lanes.

use std::array;
use std::ops::Range;

use silverbrook_stark::Val;
use silverbrook_stark::hash::{Digest, RATE};

use crate::builder::{Builder, Element, HornerPoint, RightInput, Wire};

/// A sequence of scalars, held as full blocks and a remainder.
pub struct Row {
    blocks: Vec<Wire>,
    remainder: Vec<Wire>,
}

impl Row {
    pub fn hint(builder: &mut Builder, values: &[Val]) -> Self {
        let (blocks, remainder) = values.as_chunks::<RATE>();
        Self {
            blocks: blocks.iter().map(|block| builder.hint(block)).collect(),
            remainder: remainder.iter().map(|&value| builder.hint(&[value])).collect(),
        }
    }

    pub fn pack(builder: &mut Builder, scalars: &[Wire]) -> Self {
        let (blocks, remainder) = scalars.as_chunks::<RATE>();
        Self {
            blocks: blocks.iter().map(|block| builder.pack(block)).collect(),
            remainder: remainder.to_vec(),
        }
    }

    /// Returns `Σ row[i]·point^(i - base)` over `columns`, where `base` is the start of the block
    /// that holds the first column.
    pub fn fold_columns(
        &self,
        builder: &mut Builder,
        columns: Range<usize>,
        point: &HornerPoint,
    ) -> Wire {
        let block_indices = columns.start / RATE..columns.end.div_ceil(RATE);
        block_indices.rev().fold(Wire::ZERO, |accumulator, block_index| {
            let start = block_index * RATE;
            let block = if columns.contains(&start) && columns.contains(&(start + RATE - 1)) {
                self.blocks[block_index]
            } else {
                let mut scalars = match self.blocks.get(block_index) {
                    Some(&block) => builder.unpack(block).to_vec(),
                    None => self.remainder.clone(),
                };
                scalars.truncate(columns.end - start);
                scalars[..columns.start.saturating_sub(start)].fill(Wire::ZERO);
                if accumulator == Wire::ZERO && scalars.len() <= 2 {
                    // One gate is cheaper than a pack row and a Horner row.
                    let sum = builder.evaluate_polynomial(&scalars, point.wire.into());
                    return builder.materialize(sum);
                }
                builder.pack(&scalars)
            };
            builder.fold_block(accumulator, block, point)
        })
    }
}

/// Returns the sponge digest of each of `rows`, which have one length.
pub fn hash_rows(builder: &mut Builder, rows: &[Row]) -> Vec<Wire> {
    let mut states = vec![[Wire::ZERO; 2]; rows.len()];
    for index in 0..rows[0].blocks.len() {
        let inputs = rows.iter().zip(states);
        states = builder.permute_all(
            inputs.map(|(row, [_, capacity])| (row.blocks[index], RightInput::Wire(capacity))),
        );
    }
    if !rows[0].remainder.is_empty() {
        // A partial block overwrites only the start of the rate.
        let absorb_remainder = |(row, [rate, capacity]): (&Row, [Wire; 2])| {
            let mut scalars = builder.unpack(rate);
            scalars[..row.remainder.len()].copy_from_slice(&row.remainder);
            (builder.pack(&scalars), RightInput::Wire(capacity))
        };
        let inputs: Vec<_> = rows.iter().zip(states).map(absorb_remainder).collect();
        states = builder.permute_all(inputs);
    }
    states.into_iter().map(|[rate, _]| rate).collect()
}

pub fn hash_scalars(builder: &mut Builder, scalars: &[Wire]) -> Wire {
    let row = Row::pack(builder, scalars);
    hash_rows(builder, &[row])[0]
}

/// Returns the parent of each pair of nodes.
pub fn compress_all(
    builder: &mut Builder,
    pairs: impl IntoIterator<Item = (Wire, RightInput)>,
) -> Vec<Wire> {
    builder.permute_all(pairs).into_iter().map(|[digest, _]| digest).collect()
}

/// Returns the left and the right child. The caller has constrained `is_right` to 0 or 1.
pub fn order_children(
    builder: &mut Builder,
    node: Digest<Element>,
    sibling: Digest<Element>,
    is_right: Element,
) -> [Digest<Wire>; 2] {
    [(sibling, node), (node, sibling)].map(|(if_right, if_left)| {
        array::from_fn(|index| {
            let element = builder.select(is_right, if_right[index], if_left[index]);
            builder.materialize(element)
        })
    })
}

/// Returns the root above `leaf`, whose index has `index_bits`, least significant first.
pub fn compute_root(
    builder: &mut Builder,
    leaf: Wire,
    index_bits: &[Wire],
    siblings: &[Digest],
) -> Wire {
    index_bits.iter().zip(siblings).fold(leaf, |node, (&swap, &digest)| {
        compress_all(builder, [(node, RightInput::Sibling { digest, swap })])[0]
    })
}
