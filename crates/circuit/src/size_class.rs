//! The fixed table heights from which a prover chooses, and the size of a batch in rows.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use silverbrook_stark::VerifyingKey;
use silverbrook_state::layout::{
    COUNT_NODE_INDEX, COUNT_NODE_LEVEL, SLOTS_PER_LEAF, STATE_ROOT_LEVEL, get_addresses,
};
use silverbrook_types::limits::MAX_BATCH_OPERATIONS;
use silverbrook_types::{AccountId, MemberOperation, Operation, Outcome};

use crate::BatchTable;
use crate::operations_digest::{OPERATION_TREE_DEPTH, count_level_nodes};
use crate::tables::PIECE_BITS;

/// The last class holds the largest batch with every access in a different subtree.
const TREE_LOG_HEIGHTS: [usize; 8] = [9, 12, 13, 14, 15, 16, 17, 19];
const CLASS_COUNT: usize = TREE_LOG_HEIGHTS.len();
/// Skewed traffic over 2 million accounts needs 8 to 12 tree rows per operation.
const TREE_ROWS_PER_OPERATION_ROW: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SizeClass(usize);

impl SizeClass {
    /// All classes, smallest first.
    pub const ALL: [Self; CLASS_COUNT] =
        [Self(0), Self(1), Self(2), Self(3), Self(4), Self(5), Self(6), Self(7)];

    /// Returns the smallest class that holds `operations` whatever their outcomes, or the largest
    /// class if there are more than [`MAX_BATCH_OPERATIONS`].
    pub fn select(operations: &[MemberOperation], account_count: u32) -> Self {
        let mut size = BatchSize::new(account_count);
        operations.iter().for_each(|operation| size.add_operation(operation));
        Self::ALL.into_iter().find(|class| class.holds(&size)).unwrap_or(Self(CLASS_COUNT - 1))
    }

    /// Returns the length of the longest prefix of `operations` that this class holds and that
    /// does not end inside a linked group. `account_count` matters only for opens.
    pub fn count_fitting_operations(
        self,
        operations: &[MemberOperation],
        account_count: u32,
    ) -> usize {
        let mut size = BatchSize::new(account_count);
        let mut prefix_length = 0;
        for operation in operations {
            size.add_operation(operation);
            if !self.holds(&size) {
                break;
            }
            if !matches!(operation.operation, Operation::Transfer(transfer) if transfer.linked) {
                prefix_length = size.operation_count;
            }
        }
        prefix_length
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

    pub fn get_table_height(self, table: BatchTable) -> usize {
        match table {
            BatchTable::Tree => self.tree_height(),
            BatchTable::Operation => self.max_operations(),
            // An operation accesses at most two leaves.
            BatchTable::Leaf => 2 * self.max_operations(),
            BatchTable::Range => 1 << PIECE_BITS,
        }
    }

    /// In the order of [`BatchTable::ALL`].
    pub fn log_heights(self) -> [usize; BatchTable::ALL.len()] {
        BatchTable::ALL.map(|table| self.get_table_height(table).ilog2() as usize)
    }

    pub fn verifying_key(self) -> &'static VerifyingKey<BatchTable> {
        static KEYS: [OnceLock<VerifyingKey<BatchTable>>; CLASS_COUNT] =
            [const { OnceLock::new() }; CLASS_COUNT];
        KEYS[self.0].get_or_init(|| {
            VerifyingKey::with_preprocessed_root(BatchTable::ALL.into(), &self.log_heights(), None)
                .expect("the tables and heights are constants that a test checks")
        })
    }

    fn holds(self, size: &BatchSize) -> bool {
        size.operation_count <= self.max_operations()
            && size.count_tree_rows() <= self.tree_height()
    }
}

/// An upper bound on the rows of a growing batch. It is exact for a batch without opens.
struct BatchSize {
    operation_count: usize,
    next_account_id: u32,
    leaf_indices: BTreeSet<u32>,
    state_node_count: usize,
}

impl BatchSize {
    fn new(account_count: u32) -> Self {
        Self {
            operation_count: 0,
            next_account_id: account_count,
            // Every batch hashes the ancestors of the account count node. This index lies below it.
            leaf_indices: BTreeSet::from([COUNT_NODE_INDEX << COUNT_NODE_LEVEL]),
            state_node_count: STATE_ROOT_LEVEL - COUNT_NODE_LEVEL,
        }
    }

    fn add_operation(&mut self, operation: &MemberOperation) {
        self.operation_count += 1;
        // The addresses of a transfer do not depend on its outcome. An open counts for both of its.
        self.add_addresses(get_addresses(operation, Outcome::QuotaExceeded));
        if operation.operation == Operation::OpenAccount {
            let outcome = Outcome::Opened(AccountId(self.next_account_id));
            self.add_addresses(get_addresses(operation, outcome));
            self.next_account_id = self.next_account_id.saturating_add(1);
        }
    }

    fn add_addresses(&mut self, addresses: [u32; 2]) {
        for index in addresses.map(|address| address / SLOTS_PER_LEAF as u32) {
            if self.leaf_indices.insert(index) {
                // The new path ends where it meets the path of its nearest neighbour.
                let below = self.leaf_indices.range(..index).next_back();
                let above = self.leaf_indices.range(index + 1..).next();
                let lengths = below.into_iter().chain(above).map(|other| (other ^ index).ilog2());
                self.state_node_count += lengths.min().unwrap_or_default() as usize;
            }
        }
    }

    fn count_tree_rows(&self) -> usize {
        let levels = 1..=OPERATION_TREE_DEPTH;
        let operation_nodes = levels.map(|level| count_level_nodes(self.operation_count, level));
        self.state_node_count + operation_nodes.sum::<usize>()
    }
}
