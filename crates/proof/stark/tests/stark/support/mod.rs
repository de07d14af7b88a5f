//! A circuit that uses every supported feature, with the proportions of a ledger batch: a tall
//! Poseidon2 table that hashes a Merkle tree, a shorter table of leaves and a range table.
#![allow(dead_code)]

use std::array;

use p3_air::{Air, AirBuilder, BaseAir, WindowAccess};
use p3_field::{PrimeCharacteristicRing, PrimeField32};
use p3_lookup::Count;
use silverbrook_stark::hash::{Digest, permute_many};
use silverbrook_stark::poseidon2::{Poseidon2Columns, eval_permutation, fill_permutations};
use silverbrook_stark::{Parameters, ProvingKey, TableBuilder, Trace, Val, impl_columns};

pub const LOG_RANGE: usize = 6;
const LIMB_COUNT: usize = 8;

#[derive(Clone)]
pub enum TestTable {
    /// Row `i` holds node `i` of a binary heap. Row 0 has no valid children, so its counts are 0.
    Hash {
        log_height: usize,
    },
    Leaves,
    Range,
    /// Has no lookups, and one constraint of degree `exponent`.
    Power {
        exponent: u64,
    },
}

#[repr(C)]
pub struct HashColumns<T> {
    pub children: [Digest<T>; 2],
    pub rounds: Poseidon2Columns<T>,
    pub digest: Digest<T>,
}
impl_columns!(HashColumns);

/// Preprocessed columns of the hash table.
#[repr(C)]
pub struct NodeColumns<T> {
    pub index: T,
    pub has_children: T,
    pub has_parent: T,
    pub is_root: T,
}
impl_columns!(NodeColumns);

#[repr(C)]
pub struct LeafColumns<T> {
    pub index: T,
    pub is_odd: T,
    pub limbs: [T; LIMB_COUNT],
    /// `limbs[0]` of the next row.
    pub successor: T,
}
impl_columns!(LeafColumns);

impl BaseAir<Val> for TestTable {
    fn width(&self) -> usize {
        match self {
            Self::Hash { .. } => HashColumns::WIDTH,
            Self::Leaves => LeafColumns::WIDTH,
            Self::Range => 1,
            Self::Power { .. } => 2,
        }
    }

    fn preprocessed_width(&self) -> usize {
        match self {
            Self::Hash { .. } => NodeColumns::WIDTH,
            Self::Range => 1,
            _ => 0,
        }
    }

    fn preprocessed_trace(&self) -> Option<Trace> {
        let values = match self {
            Self::Hash { log_height } => (0..1_usize << log_height)
                .flat_map(|index| {
                    let has_children = (1..1 << (log_height - 1)).contains(&index);
                    [index, has_children.into(), (index > 1).into(), (index == 1).into()]
                })
                .map(Val::from_usize)
                .collect(),
            Self::Range => (0..1 << LOG_RANGE).map(Val::from_usize).collect(),
            _ => return None,
        };
        Some(Trace::new(values, self.preprocessed_width()))
    }

    fn main_next_row_columns(&self) -> Vec<usize> {
        if matches!(self, Self::Leaves) { (0..self.width()).collect() } else { Vec::new() }
    }

    fn preprocessed_next_row_columns(&self) -> Vec<usize> {
        if matches!(self, Self::Range) { vec![0] } else { Vec::new() }
    }

    fn num_public_values(&self) -> usize {
        match self {
            Self::Hash { .. } => 8,
            Self::Leaves => 1,
            _ => 0,
        }
    }
}

impl<AB: TableBuilder> Air<AB> for TestTable {
    fn eval(&self, builder: &mut AB) {
        let (main, preprocessed) = (builder.main(), builder.preprocessed().clone());
        let row = main.current_slice();
        match self {
            Self::Hash { .. } => eval_hash(
                builder,
                HashColumns::from_row(row),
                NodeColumns::from_row(preprocessed.current_slice()),
            ),
            Self::Leaves => eval_leaves(
                builder,
                LeafColumns::from_row(row),
                LeafColumns::from_row(main.next_slice()),
            ),
            Self::Range => {
                let (value, next) = (preprocessed.current_slice()[0], preprocessed.next_slice()[0]);
                builder.when_transition().assert_one(next - value);
                builder.push_interaction("range", [value], -Count::provided(row[0].into()));
            }
            Self::Power { exponent } => builder.assert_eq(row[0].into().exp_u64(*exponent), row[1]),
        }
    }
}

fn eval_hash<AB: TableBuilder>(
    builder: &mut AB,
    row: &HashColumns<AB::Var>,
    node: &NodeColumns<AB::Var>,
) {
    let input = array::from_fn(|index| row.children.as_flattened()[index].into());
    let output = eval_permutation(builder, input, &row.rounds);
    for (index, (expected, actual)) in output.into_iter().zip(row.digest).enumerate() {
        builder.assert_eq(expected, actual);
        let root = builder.public_values()[index];
        builder.when(node.is_root).assert_eq(actual, root);
    }
    let mut send = |index: AB::Expr, digest: Digest<AB::Var>, count: AB::Expr| {
        let fields = [index].into_iter().chain(digest.map(Into::into));
        builder.push_interaction("node", fields, Count::bounded(count, 1));
    };
    send(node.index.into(), row.digest, node.has_parent.into());
    for (side, child) in row.children.into_iter().enumerate() {
        send(node.index * Val::TWO + Val::from_usize(side), child, -node.has_children.into());
    }
}

fn eval_leaves<AB: TableBuilder>(
    builder: &mut AB,
    row: &LeafColumns<AB::Var>,
    next: &LeafColumns<AB::Var>,
) {
    builder.when_first_row().assert_zeros([row.index, row.is_odd]);
    builder.when_transition().assert_one(next.index - row.index);
    builder.when_transition().assert_one(next.is_odd + row.is_odd);
    let last_index = builder.public_values()[0];
    builder.when_last_row().assert_eq(row.index, last_index);
    for limb in &row.limbs[2..] {
        builder.push_interaction("range", [*limb], 1);
    }
    builder.push_exclusive_interaction(
        "range",
        [
            (AB::Expr::ONE - row.is_odd, 1.into(), vec![row.limbs[0].into()]),
            (row.is_odd.into(), 1.into(), vec![row.limbs[1].into()]),
        ],
    );
    builder.push_local_interaction([
        (vec![row.index.into(), row.successor.into()], 1.into()),
        (vec![row.index.into(), next.limbs[0].into()], (-1).into()),
    ]);
}

pub struct Circuit {
    pub parameters: Parameters,
    pub tables: Vec<TestTable>,
    pub log_heights: Vec<usize>,
    pub traces: Vec<Trace>,
    pub public_values: Vec<Vec<Val>>,
}

impl Circuit {
    /// Builds the hash, leaf and range tables with a valid witness.
    pub fn new(log_hash_height: usize, log_leaf_height: usize) -> Self {
        let (hash, root) = generate_hash_trace(log_hash_height);
        let (leaves, range) = generate_leaf_traces(log_leaf_height);
        let last_index = Val::from_usize((1 << log_leaf_height) - 1);
        Self {
            parameters: Parameters::CIRCUIT_2,
            tables: vec![
                TestTable::Leaves,
                TestTable::Hash { log_height: log_hash_height },
                TestTable::Range,
            ],
            log_heights: vec![log_leaf_height, log_hash_height, LOG_RANGE],
            traces: vec![leaves, hash, range],
            public_values: vec![vec![last_index], root.to_vec(), Vec::new()],
        }
    }

    pub fn empty() -> Self {
        Self {
            parameters: Parameters::CIRCUIT_2,
            tables: vec![],
            log_heights: vec![],
            traces: vec![],
            public_values: vec![],
        }
    }

    pub fn add_power_table(mut self, exponent: u64, log_height: usize) -> Self {
        let bases = (0..1 << log_height).map(|row| Val::from_usize(row * row + 3));
        self.tables.push(TestTable::Power { exponent });
        self.log_heights.push(log_height);
        self.traces.push(Trace::new(bases.flat_map(|x| [x, x.exp_u64(exponent)]).collect(), 2));
        self.public_values.push(Vec::new());
        self
    }

    pub fn create_key(&self) -> ProvingKey<TestTable> {
        ProvingKey::new(self.tables.clone(), &self.log_heights, self.parameters)
            .expect("the circuit is valid")
    }
}

fn generate_hash_trace(log_height: usize) -> (Trace, Digest) {
    let height = 1 << log_height;
    let mut inputs: Vec<[Val; 16]> =
        (0..height).map(|row| array::from_fn(|index| Val::from_usize(16 * row + index))).collect();
    for level in (1..log_height).rev() {
        let mut outputs = inputs[1 << level..2 << level].to_vec();
        permute_many(&mut outputs);
        for (input, pair) in inputs[1 << (level - 1)..].iter_mut().zip(outputs.chunks(2)) {
            *input = array::from_fn(|index| pair[index / 8][index % 8]);
        }
    }
    let mut trace = Trace::new(Val::zero_vec(height * HashColumns::WIDTH), HashColumns::WIDTH);
    let rows = HashColumns::from_rows_mut(&mut trace.values);
    for (row, input) in rows.iter_mut().zip(&inputs) {
        row.children.as_flattened_mut().copy_from_slice(input);
    }
    fill_permutations(
        rows,
        |row| array::from_fn(|index| row.children.as_flattened()[index]),
        |row, rounds, output| {
            row.rounds = *rounds;
            row.digest.copy_from_slice(&output[..8]);
        },
    );
    let root = rows[1].digest;
    (trace, root)
}

fn generate_leaf_traces(log_height: usize) -> (Trace, Trace) {
    let height = 1 << log_height;
    let get_limb = |row: usize, limb| Val::from_usize((row * row / 7 + limb) % (1 << LOG_RANGE));
    let mut trace = Trace::new(Val::zero_vec(height * LeafColumns::WIDTH), LeafColumns::WIDTH);
    let mut counts = Val::zero_vec(1 << LOG_RANGE);
    for (index, row) in LeafColumns::from_rows_mut(&mut trace.values).iter_mut().enumerate() {
        *row = LeafColumns {
            index: Val::from_usize(index),
            is_odd: Val::from_usize(index % 2),
            limbs: array::from_fn(|limb| get_limb(index, limb)),
            successor: get_limb((index + 1) % height, 0),
        };
        for limb in row.limbs[2..].iter().chain([&row.limbs[index % 2]]) {
            counts[limb.as_canonical_u32() as usize] += Val::ONE;
        }
    }
    (trace, Trace::new_col(counts))
}
