//! The chunk circuit: hashes one subtree of the account tree and sums its balances.
//!
//! Nodes have heap indices: the root is 1 and the children of `i` are `2i` and `2i + 1`. Row `i` of
//! `n` hashes four accounts into node `n + i`, and two children into node `i`.

use std::array;
use std::iter::zip;

use p3_air::{Air, AirBuilder, BaseAir, WindowAccess};
use p3_field::{Algebra, PrimeCharacteristicRing};
use p3_lookup::Count;
use silverbrook_stark::hash::{DIGEST_LENGTH, Digest, WIDTH};
use silverbrook_stark::poseidon2::{Poseidon2Columns, eval_permutation, fill_permutations};
use silverbrook_stark::{
    Parameters, ProvingKey, TableBuilder, Trace, Val, VerifyingKey, impl_columns,
};
use silverbrook_state::layout::{
    SLOTS_PER_LEAF, Slot, encode_leaf, encode_owner, feed_forward, hash_pairs,
};
use silverbrook_types::Account;

use super::{DIGIT_BITS, DIGIT_COUNT, split_digits};

const SLOTS_PER_ROW: usize = 2 * SLOTS_PER_LEAF;
const NODE_BUS: &str = "node";
const DIGIT_BUS: &str = "digit";

/// The size of a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkClass {
    Small,
    Large,
}

#[derive(Clone)]
pub enum ChunkTable {
    Tree(ChunkClass),
    /// Every digit, in increasing order.
    Digits,
}

/// The public values of a chunk.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct ChunkSummary<T> {
    pub root: Digest<T>,
    pub totals: Totals<T>,
}
impl_columns!(ChunkSummary);

/// Sums without carries. A chunk has at most 2^18 slots, so each is below 2^29.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Totals<T> {
    pub account_count: T,
    pub digits: [T; DIGIT_COUNT],
}
impl_columns!(Totals);

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct SlotColumns<T> {
    /// Only hashed. The supply does not depend on who owns an account.
    pub owner_tag: T,
    /// `account_count` is 1 for an account and 0 for an empty slot.
    pub value: Totals<T>,
}

#[repr(C)]
pub struct TreeColumns<T> {
    pub index: T,
    pub is_first: T,
    pub slots: [SlotColumns<T>; SLOTS_PER_ROW],
    /// Includes this row.
    pub totals: Totals<T>,
    pub slot_rounds: Poseidon2Columns<T>,
    pub slot_digest: Digest<T>,
    /// The first row has no node of its own: its left child is zero and its right is the root.
    pub children: [T; WIDTH],
    pub node_rounds: Poseidon2Columns<T>,
    pub node_digest: Digest<T>,
}
impl_columns!(TreeColumns);

#[repr(C)]
struct DigitColumns<T> {
    digit: T,
    use_count: T,
}
impl_columns!(DigitColumns);

impl ChunkClass {
    pub const ALL: [Self; 2] = [Self::Small, Self::Large];

    pub const fn get_log_height(self) -> usize {
        match self {
            Self::Small => DIGIT_BITS,
            Self::Large => 16,
        }
    }

    /// Returns the level of the chunk's root in the account tree.
    pub const fn get_level(self) -> usize {
        self.get_log_height() + 1
    }

    pub const fn get_slot_count(self) -> usize {
        SLOTS_PER_ROW << self.get_log_height()
    }

    /// There are no preprocessed columns, so both keys are cheap to create.
    pub fn create_verifying_key(self, parameters: Parameters) -> VerifyingKey<ChunkTable> {
        let tables = vec![ChunkTable::Tree(self), ChunkTable::Digits];
        VerifyingKey::with_preprocessed_root(
            tables,
            &[self.get_log_height(), DIGIT_BITS],
            parameters,
            None,
        )
        .expect("the chunk tables are valid")
    }

    pub fn create_proving_key(self, parameters: Parameters) -> ProvingKey<ChunkTable> {
        let key = self.create_verifying_key(parameters);
        ProvingKey::new(key.tables().to_vec(), key.log_heights(), parameters)
            .expect("the chunk tables are valid")
    }

    /// Returns the nodes above `accounts`, by heap index. Node 0 is zero.
    pub fn hash_accounts(self, accounts: &[Account]) -> Vec<Digest> {
        let get_slot =
            |index| accounts.get(index).copied().map(Slot::from_account).unwrap_or_default();
        let get_leaf =
            |index| encode_leaf(array::from_fn(|offset| get_slot(index * SLOTS_PER_LEAF + offset)));
        let height = 1 << self.get_log_height();
        let mut nodes = vec![Digest::default(); 2 * height];
        hash_pairs(&mut nodes[height..], |index| [get_leaf(2 * index), get_leaf(2 * index + 1)]);
        for count in (0..self.get_log_height()).rev().map(|depth| 1 << depth) {
            let (parents, children) = nodes[count..].split_at_mut(count);
            hash_pairs(parents, |index| [children[2 * index], children[2 * index + 1]]);
        }
        nodes
    }

    /// Returns the traces and the public values for `accounts`, which fit the chunk.
    pub fn create_traces(self, accounts: &[Account]) -> (Vec<Trace>, ChunkSummary<Val>) {
        let nodes = self.hash_accounts(accounts);
        let mut tree = Val::zero_vec(TreeColumns::WIDTH << self.get_log_height());
        let mut use_counts = [0_u32; 1 << DIGIT_BITS];
        let mut totals = Totals::default();
        let rows = TreeColumns::from_rows_mut(&mut tree);
        for (index, row) in rows.iter_mut().enumerate() {
            for (offset, slot) in row.slots.iter_mut().enumerate() {
                let account = accounts.get(index * SLOTS_PER_ROW + offset);
                let digits = split_digits(account.map_or(0, |account| account.balance.0));
                digits.iter().for_each(|&digit| use_counts[digit as usize] += 1);
                slot.owner_tag =
                    Val::from_u32(account.map_or(0, |account| encode_owner(account.owner)));
                slot.value = Totals {
                    account_count: Val::from_bool(account.is_some()),
                    digits: digits.map(Val::from_u32),
                };
                totals.account_count += slot.value.account_count;
                zip(&mut totals.digits, slot.value.digits).for_each(|(sum, digit)| *sum += digit);
            }
            (row.index, row.is_first) = (Val::from_usize(index), Val::from_bool(index == 0));
            row.totals = totals;
            row.children.copy_from_slice(nodes[2 * index..][..2].as_flattened());
        }
        hash_rows(rows);
        let digits =
            zip(0.., use_counts).flat_map(|(digit, count)| [digit, count]).map(Val::from_u32);
        let traces = vec![
            Trace::new(tree, TreeColumns::WIDTH),
            Trace::new(digits.collect(), DigitColumns::WIDTH),
        ];
        (traces, ChunkSummary { root: nodes[1], totals })
    }
}

impl ChunkSummary<Val> {
    pub fn to_table_values(self) -> Vec<Vec<Val>> {
        vec![self.as_cells().to_vec(), Vec::new()]
    }
}

/// Fills the rounds and digests of `rows` from their slots and children.
pub fn hash_rows(rows: &mut [TreeColumns<Val>]) {
    fill_permutations(
        rows,
        |row| encode_slots(&row.slots),
        |row, &rounds, output| {
            row.slot_rounds = rounds;
            row.slot_digest = feed_forward(&encode_slots(&row.slots), output);
        },
    );
    fill_permutations(
        rows,
        |row| row.children,
        |row, &rounds, output| {
            row.node_rounds = rounds;
            row.node_digest = feed_forward(&row.children, output);
        },
    );
}

/// Returns the two leaves that hold `slots`.
fn encode_slots<V: Copy + Into<T>, T: Algebra<Val>>(
    slots: &[SlotColumns<V>; SLOTS_PER_ROW],
) -> [T; WIDTH] {
    let elements = slots.map(|slot| {
        let (pairs, _) = slot.value.digits.as_chunks();
        let join = |[low, high]: [V; 2]| low.into() + high.into() * Val::from_u32(1 << DIGIT_BITS);
        [slot.owner_tag.into(), join(pairs[0]), join(pairs[1]), join(pairs[2])]
    });
    array::from_fn(|index| elements.as_flattened()[index].clone())
}

impl BaseAir<Val> for ChunkTable {
    fn width(&self) -> usize {
        match self {
            Self::Tree(_) => TreeColumns::WIDTH,
            Self::Digits => DigitColumns::WIDTH,
        }
    }

    fn num_public_values(&self) -> usize {
        match self {
            Self::Tree(_) => ChunkSummary::WIDTH,
            Self::Digits => 0,
        }
    }

    fn preprocessed_next_row_columns(&self) -> Vec<usize> {
        Vec::new()
    }
}

impl<AB: TableBuilder> Air<AB> for ChunkTable {
    fn eval(&self, builder: &mut AB) {
        let main = builder.main();
        let window = [main.current_slice(), main.next_slice()];
        match self {
            Self::Tree(class) => {
                let [row, next] = window.map(TreeColumns::from_row);
                let summary = *ChunkSummary::from_row(builder.public_values());
                eval_slots(builder, row, next, &summary.totals);
                eval_nodes(builder, *class, row, next, summary.root);
            }
            Self::Digits => {
                let [row, next] = window.map(DigitColumns::from_row);
                builder.when_first_row().assert_zero(row.digit);
                builder.when_transition().assert_eq(row.digit + Val::ONE, next.digit);
                builder.push_interaction(
                    DIGIT_BUS,
                    [row.digit],
                    Count::provided(-row.use_count.into()),
                );
            }
        }
    }
}

fn eval_slots<AB: TableBuilder>(
    builder: &mut AB,
    row: &TreeColumns<AB::Var>,
    next: &TreeColumns<AB::Var>,
    totals: &Totals<AB::PublicVar>,
) {
    for (index, slot) in row.slots.iter().enumerate() {
        // Prevents a balance in a slot that a later operation opens as a new account.
        let is_empty = AB::Expr::ONE - slot.value.account_count;
        builder.assert_bool(slot.value.account_count);
        builder.when(is_empty.clone()).assert_zero(slot.owner_tag);
        builder.when(is_empty.clone()).assert_zeros(slot.value.digits);
        match row.slots.get(index + 1) {
            Some(following) => builder.assert_zero(is_empty * following.value.account_count),
            None => {
                builder.when_transition().assert_zero(is_empty * next.slots[0].value.account_count)
            }
        }
        // Prevents a negative balance, which would offset another in the sum.
        for digit in slot.value.digits {
            builder.push_interaction(DIGIT_BUS, [digit], 1);
        }
    }
    for (index, &total) in totals.as_cells().iter().enumerate() {
        let sum_slots = |row: &TreeColumns<AB::Var>| -> AB::Expr {
            row.slots.iter().map(|slot| slot.value.as_cells()[index].into()).sum()
        };
        let [sum, next_sum] = [row, next].map(|row| row.totals.as_cells()[index]);
        builder.when_first_row().assert_eq(sum, sum_slots(row));
        builder.when_transition().assert_eq(next_sum, sum + sum_slots(next));
        builder.when_last_row().assert_eq(sum, total);
    }
}

fn eval_nodes<AB: TableBuilder>(
    builder: &mut AB,
    class: ChunkClass,
    row: &TreeColumns<AB::Var>,
    next: &TreeColumns<AB::Var>,
    root: Digest<AB::PublicVar>,
) {
    // With consecutive indices, each node is produced once and consumed once, by its parent.
    builder.when_first_row().assert_zero(row.index);
    builder.when_first_row().assert_one(row.is_first);
    builder.when_transition().assert_eq(row.index + Val::ONE, next.index);
    builder.when_transition().assert_zero(next.is_first);

    let hashes = [
        (encode_slots(&row.slots), &row.slot_rounds, row.slot_digest),
        (row.children.map(Into::into), &row.node_rounds, row.node_digest),
    ];
    for (input, rounds, digest) in hashes {
        let output = eval_permutation(builder, input.clone(), rounds);
        zip(feed_forward(&input, &output), digest)
            .for_each(|(value, cell)| builder.assert_eq(value, cell));
    }

    let (left, right) = row.children.split_at(DIGEST_LENGTH);
    for index in 0..DIGEST_LENGTH {
        builder.when_first_row().assert_zero(left[index]);
        builder.when_first_row().assert_eq(right[index], root[index]);
    }
    let has_node = AB::Expr::ONE - row.is_first;
    let messages = [
        (
            row.index + Val::from_u32(1 << class.get_log_height()),
            &row.slot_digest[..],
            AB::Expr::ONE,
        ),
        (row.index.into(), &row.node_digest, has_node.clone()),
        (row.index * Val::TWO, left, -has_node),
        (row.index * Val::TWO + Val::ONE, right, AB::Expr::NEG_ONE),
    ];
    for (index, digest, count) in messages {
        let fields = digest.iter().map(|&cell| cell.into()).chain([index]);
        builder.push_interaction(NODE_BUS, fields, Count::bounded(count, 1));
    }
}
