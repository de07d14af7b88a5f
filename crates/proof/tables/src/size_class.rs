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
        BatchSize::new(addresses.enumerate()).select_class(operation_count)
    }

    /// [`Self::select`] before the outcomes are known. Without opens the two are equal. With opens
    /// this is an upper bound, if `account_count` is the count before the batch.
    pub fn estimate(operations: &[MemberOperation], account_count: u32) -> Self {
        BatchSize::estimate(operations, account_count).select_class(operations.len())
    }

    /// Returns how many of a backlog's `operations` a leader should put in one batch, so that little
    /// of its proof is padding. `account_count` is as for [`Self::estimate`].
    pub fn choose_batch_length(operations: &[MemberOperation], account_count: u32) -> usize {
        let size = BatchSize::estimate(operations, account_count);
        let class = size.select_class(operations.len());
        let Some(smaller) = class.0.checked_sub(1).map(Self) else { return operations.len() };
        let length = size.count_fitting_operations(smaller, operations);
        let should_cut =
            class > Self::LARGEST_CHOSEN || 100 * length >= MIN_CUT_PERCENT * operations.len();
        if should_cut { length } else { operations.len() }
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
    /// Each accessed leaf's index with the index of the first operation that accesses it, sorted.
    leaves: Vec<(u32, u32)>,
}

impl BatchSize {
    /// `results` has the index of an operation with the addresses of each outcome that it may have.
    fn new(results: impl Iterator<Item = (usize, [u32; 2])>) -> Self {
        // One integer per access sorts about twice as fast as a pair.
        let mut accesses = Vec::with_capacity(2 * results.size_hint().0);
        for (index, addresses) in results {
            accesses.extend(addresses.map(|address| {
                u64::from(address / SLOTS_PER_LEAF as u32) << u32::BITS | index as u64
            }));
        }
        accesses.sort_unstable();
        accesses.dedup_by_key(|access| *access >> u32::BITS);
        let split_access = |&access: &u64| ((access >> u32::BITS) as u32, access as u32);
        Self { leaves: accesses.iter().map(split_access).collect() }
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
        Self::new(rejected.chain(opened))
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
        // Every batch hashes the ancestors of the account count node, which is right of all leaves.
        let mut row_count = STATE_ROOT_LEVEL - COUNT_NODE_LEVEL;
        let mut right_index = COUNT_NODE_INDEX << COUNT_NODE_LEVEL;
        for &(index, first_operation) in self.leaves.iter().rev() {
            if (first_operation as usize) < operation_count {
                // A leaf's path ends where it meets the path of its right neighbour.
                row_count += (index ^ right_index).ilog2() as usize;
                right_index = index;
            }
        }
        let levels = 1..=OPERATION_TREE_DEPTH;
        row_count + levels.map(|level| count_level_nodes(operation_count, level)).sum::<usize>()
    }
}
