//! The fixed table heights of a batch proof, and the size of a batch in rows.

use silverbrook_state::layout::{
    COUNT_NODE_INDEX, COUNT_NODE_LEVEL, SLOTS_PER_LEAF, STATE_ROOT_LEVEL, get_addresses,
};
use silverbrook_types::limits::MAX_BATCH_OPERATIONS;
use silverbrook_types::{AccountId, MemberOperation, RowOperation, RowOutcome};

use crate::PIECE_BITS;
use crate::TableKind;
use crate::operations_digest::{OPERATION_TREE_DEPTH, count_level_nodes};

/// The last class holds the largest batch with every access in a different subtree.
const TREE_LOG_HEIGHTS: [usize; 8] = [9, 12, 13, 14, 15, 16, 17, 19];
const CLASS_COUNT: usize = TREE_LOG_HEIGHTS.len();
/// Skewed traffic over 2 million accounts needs 8 to 12 tree rows per operation.
const TREE_ROWS_PER_OPERATION_ROW: usize = 8;
/// A backlog is cut to the next smaller class if that holds this share of it. The rest waits for
/// one batch interval, and the proof costs half as much.
const MIN_CUT_PERCENT: usize = 75;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SizeClass(usize);

impl SizeClass {
    /// All classes, smallest first.
    pub const ALL: [Self; CLASS_COUNT] =
        [Self(0), Self(1), Self(2), Self(3), Self(4), Self(5), Self(6), Self(7)];

    /// The largest class that [`Self::choose_batch_length`] fills. The only larger one costs four
    /// times as much, and exists so that every ordered batch can be proved.
    pub const LARGEST_CHOSEN: Self = Self(CLASS_COUNT - 2);

    /// Returns the smallest class that holds `operations` with `outcomes`, which is the only class
    /// that validators accept. Above [`MAX_BATCH_OPERATIONS`] it returns the largest class.
    pub fn select(operations: &[MemberOperation], outcomes: &[RowOutcome]) -> Self {
        let results = operations.iter().zip(outcomes);
        Self::select_for_addresses(
            results.map(|(operation, &outcome)| get_addresses(operation, outcome)),
        )
    }

    /// [`Self::select`], given the two addresses of each operation.
    pub fn select_for_addresses(addresses: impl ExactSizeIterator<Item = [u32; 2]>) -> Self {
        let operation_count = addresses.len();
        BatchSize::new(operation_count, addresses.enumerate()).select_class(operation_count)
    }

    /// [`Self::select`] before the outcomes are known. Without opens the two are equal. With opens
    /// this is an upper bound, if `account_count` is the count before the batch.
    pub fn estimate(operations: &[MemberOperation], account_count: u32) -> Self {
        BatchSize::estimate(operations, account_count).select_class(operations.len())
    }

    /// Returns how many of a backlog's `operations` a leader should put in one batch, so that little
    /// of its proof is padding. `account_count` is as for [`Self::estimate`].
    pub fn choose_batch_length(operations: &[MemberOperation], account_count: u32) -> usize {
        Self::LARGEST_CHOSEN.choose_fitting_length(operations, account_count)
    }

    /// [`Self::choose_batch_length`] for a batch of at most this class.
    pub fn choose_fitting_length(
        self,
        operations: &[MemberOperation],
        account_count: u32,
    ) -> usize {
        let operations = &operations[..operations.len().min(self.max_operations())];
        let size = BatchSize::estimate(operations, account_count);
        let operations = &operations[..size.count_fitting_operations(self, operations)];
        let class = size.select_class(operations.len());
        let Some(smaller) = class.0.checked_sub(1).map(Self) else { return operations.len() };
        let length = size.count_fitting_operations(smaller, operations);
        if 100 * length >= MIN_CUT_PERCENT * operations.len() { length } else { operations.len() }
    }

    /// Returns the length of the longest prefix of `operations` that this class holds and that
    /// does not end inside a linked group. `account_count` is as for [`Self::estimate`].
    pub fn count_fitting_operations(
        self,
        operations: &[MemberOperation],
        account_count: u32,
    ) -> usize {
        BatchSize::estimate(operations, account_count).count_fitting_operations(self, operations)
    }

    pub fn index(self) -> usize {
        self.0
    }

    /// The row count of the tree table. The proving time is about proportional to it.
    pub fn tree_height(self) -> usize {
        1 << TREE_LOG_HEIGHTS[self.0]
    }

    pub fn max_operations(self) -> usize {
        (self.tree_height() / TREE_ROWS_PER_OPERATION_ROW).min(MAX_BATCH_OPERATIONS)
    }

    pub fn get_table_height(self, table: TableKind) -> usize {
        match table {
            TableKind::Tree => self.tree_height(),
            TableKind::Operation => self.max_operations(),
            // An operation accesses at most two leaves.
            TableKind::Leaf => 2 * self.max_operations(),
            TableKind::Range => 1 << PIECE_BITS,
        }
    }

    /// In the order of [`TableKind::ALL`].
    pub fn log_heights(self) -> [usize; TableKind::ALL.len()] {
        TableKind::ALL.map(|table| self.get_table_height(table).ilog2() as usize)
    }
}

/// The rows that each prefix of a batch needs.
struct BatchSize {
    /// Entry `i` is the number of state tree nodes that the first `i` operations hash.
    node_counts: Vec<u32>,
}

impl BatchSize {
    /// `results` has the index of an operation, below `operation_count`, with the addresses of each
    /// outcome that it may have.
    fn new(operation_count: usize, results: impl Iterator<Item = (usize, [u32; 2])>) -> Self {
        let mut leaves = Vec::with_capacity(2 * operation_count + 1);
        for (index, addresses) in results {
            leaves.extend(
                addresses.map(|address| (address / SLOTS_PER_LEAF as u32, index as u32 + 1)),
            );
        }
        radsort::sort_by_key(&mut leaves, |&(leaf_index, _)| leaf_index);
        // Every batch hashes the ancestors of the account count node, which is right of all leaves.
        leaves.push((COUNT_NODE_INDEX << COUNT_NODE_LEVEL, 0));
        let mut node_counts = vec![0; operation_count + 1];
        node_counts[0] = (STATE_ROOT_LEVEL - COUNT_NODE_LEVEL) as u32;

        // A leaf's path ends where it meets that of the nearest leaf, on either side, of a prefix that
        // is no longer. The stack holds the leaves whose right neighbour of that kind is not yet known.
        let mut stack: Vec<(u32, u32)> = Vec::new();
        for accesses in leaves.chunk_by(|left, right| left.0 == right.0) {
            let (right_index, right_length) = accesses.iter().copied().fold(accesses[0], Ord::min);
            while let Some((index, length)) = stack.pop_if(|&mut (_, length)| length > right_length)
            {
                let left_distance =
                    stack.last().map_or(u32::MAX, |(left_index, _)| index ^ left_index);
                node_counts[length as usize] += left_distance.min(index ^ right_index).ilog2();
            }
            stack.push((right_index, right_length));
        }
        (1..=operation_count).for_each(|length| node_counts[length] += node_counts[length - 1]);
        Self { node_counts }
    }

    fn estimate(operations: &[MemberOperation], account_count: u32) -> Self {
        // The addresses of a transfer do not depend on its outcome. An open counts for both of its.
        let indexed = operations.iter().enumerate();
        let rejected = indexed
            .clone()
            .map(|(index, operation)| (index, get_addresses(operation, RowOutcome::QuotaExceeded)));
        let opens =
            indexed.filter(|(_, operation)| operation.operation == RowOperation::OpenAccount);
        let opened = (opens.zip(account_count..=u32::MAX)).map(|((index, operation), id)| {
            (index, get_addresses(operation, RowOutcome::Opened(AccountId(id))))
        });
        Self::new(operations.len(), rejected.chain(opened))
    }

    fn select_class(&self, operation_count: usize) -> SizeClass {
        let row_count = self.count_tree_rows(operation_count);
        let holds = |class: &SizeClass| {
            operation_count <= class.max_operations() && row_count <= class.tree_height()
        };
        SizeClass::ALL.into_iter().find(holds).unwrap_or(SizeClass(CLASS_COUNT - 1))
    }

    fn count_fitting_operations(&self, class: SizeClass, operations: &[MemberOperation]) -> usize {
        let ends_group = |&length: &usize| !matches!(operations[length - 1].operation, RowOperation::Transfer(transfer) if transfer.linked);
        let lengths: Vec<_> =
            (1..=operations.len().min(class.max_operations())).filter(ends_group).collect();
        let fitting_count =
            lengths.partition_point(|&length| self.count_tree_rows(length) <= class.tree_height());
        lengths[..fitting_count].last().copied().unwrap_or(0)
    }

    /// Returns the tree rows of the first `operation_count` operations.
    fn count_tree_rows(&self, operation_count: usize) -> usize {
        let row_count = self.node_counts[operation_count] as usize;
        let levels = 1..=OPERATION_TREE_DEPTH;
        row_count + levels.map(|level| count_level_nodes(operation_count, level)).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use silverbrook_state::layout::EMPTY_ADDRESS;

    use super::*;

    #[test]
    fn each_prefix_counts_the_distinct_ancestors_of_its_leaves() {
        let mut rng = StdRng::seed_from_u64(0);
        for address_limit in [3, 40, 5000, 30_000_000, EMPTY_ADDRESS + 2] {
            let mut draw_addresses = || [(); 2].map(|()| rng.random_range(0..address_limit));
            // An open has a second pair of addresses, which follows those of all operations.
            let indices = (0..300).chain((0..300).step_by(7));
            let results: Vec<_> = indices.map(|index| (index, draw_addresses())).collect();
            let size = BatchSize::new(300, results.iter().copied());
            let mut nodes = HashSet::from([(STATE_ROOT_LEVEL, 0), (STATE_ROOT_LEVEL - 1, 1)]);
            for length in 0..=300 {
                assert_eq!(size.node_counts[length] as usize, nodes.len(), "prefix of {length}");
                for (_, addresses) in results.iter().filter(|(index, _)| *index == length) {
                    for leaf_index in addresses.map(|address| address / SLOTS_PER_LEAF as u32) {
                        nodes.extend(
                            (1..=STATE_ROOT_LEVEL).map(|level| (level, leaf_index >> level)),
                        );
                    }
                }
            }
        }
    }
}
