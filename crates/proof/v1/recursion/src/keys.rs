//! The key set: one preprocessed commitment per recipe, compiled in from `keys.txt`.

use std::array;
use std::collections::VecDeque;
use std::sync::{Arc, LazyLock, OnceLock};

use parking_lot::Mutex;
use rayon::prelude::*;
use silverbrook_stark::hash::{Digest, compress, decode_state_root, encode_state_root};
use silverbrook_stark::{ProvingKey, VerifyingKey};

use crate::builder::{Builder, Circuit};
use crate::recipe::{RECIPES, Recipe};
use crate::step::{ChildWitness, StepWitness, build_step};
use crate::tables::{CircuitTable, TABLE_COUNT};
use crate::{AggregationError, RangeError};

/// An upper bound on the length of [`crate::RangeProof::proof`].
pub const MAX_RANGE_PROOF_BYTES: usize = 465_000;
/// The heights of the permutation, gate, pack and Horner tables of every step.
pub const STEP_LOG_HEIGHTS: [usize; TABLE_COUNT] = [17, 16, 16, 16];
/// A proof names its key in one byte.
pub const KEY_SET_DEPTH: usize = 8;
/// A proving key holds over 150 MB and takes a sixth of a step to build.
/// An aggregator alternates between a few recipes.
const CACHED_PROVING_KEY_COUNT: usize = 3;

pub const KEY_FILE: &str = include_str!("keys.txt");

pub static KEY_SET: LazyLock<KeySet> = LazyLock::new(|| {
    let parse_line = |line: &str| decode_state_root(&line.split_once(' ')?.0.parse().ok()?).ok();
    let keys = KEY_FILE.lines().map(parse_line).collect::<Option<_>>();
    KeySet::new(keys.expect("each line of keys.txt starts with a digest"))
});

/// Recipe indices and their keys, most recently used first. The lock is not held while a key is
/// built, because rayon can run another caller's task on the thread that holds it.
static PROVING_KEYS: Mutex<VecDeque<(usize, Arc<ProvingKey<CircuitTable>>)>> =
    Mutex::new(VecDeque::new());

/// A Merkle tree of keys. Its root is part of every step's statement.
pub struct KeySet {
    /// The nodes of each level, from the keys to the root.
    levels: Vec<Vec<Digest>>,
    verifying_keys: Vec<OnceLock<VerifyingKey<CircuitTable>>>,
}

/// Shows that `key` is in the key set.
#[derive(Clone, Default)]
pub struct KeyPath {
    pub key: Digest,
    pub index: usize,
    pub siblings: [Digest; KEY_SET_DEPTH],
}

/// Returns the digest that a genesis descriptor records as `proof_parameters`.
///
/// The step keys depend on the parameters and on the constraints of every circuit.
pub fn get_proof_parameters() -> silverbrook_types::Digest {
    silverbrook_types::Digest::compute("proof parameters", &encode_state_root(KEY_SET.get_root()))
}

/// Frees the cached proving keys. The next step builds its key again.
pub fn clear_proving_keys() {
    PROVING_KEYS.lock().clear();
}

/// Computes the content of `keys.txt`: the key, name and row counts of each recipe.
pub fn generate_key_file() -> String {
    let generate_line = |recipe: &Recipe| {
        let blanks: Vec<_> = recipe.get_slots().map(ChildWitness::create_blank).collect();
        let witness = StepWitness { slots: blanks.iter().collect(), ..Default::default() };
        let circuit = build_step(Builder::new(), &witness).pad(STEP_LOG_HEIGHTS);
        let key =
            VerifyingKey::new(circuit.create_tables(), &STEP_LOG_HEIGHTS).expect(VALID_TABLES);
        let root = encode_state_root(key.preprocessed_root().expect(VALID_TABLES));
        format!("{root} {} {:?}\n", recipe.format_name(), circuit.get_row_counts())
    };
    // The group size bounds the memory in use.
    let generate_group = |group: &[Recipe]| group.par_iter().map(generate_line).collect::<String>();
    RECIPES.chunks(8).map(generate_group).collect()
}

impl KeySet {
    pub fn new(keys: Vec<Digest>) -> Self {
        assert!(
            (1..=1 << KEY_SET_DEPTH).contains(&keys.len()),
            "{} keys do not fit the tree",
            keys.len()
        );
        let verifying_keys = keys.iter().map(|_| OnceLock::new()).collect();
        // Spare leaves repeat the first key, so every leaf is the key of a recipe.
        let leaves = (0..1 << KEY_SET_DEPTH).map(|index| *keys.get(index).unwrap_or(&keys[0]));
        let mut levels = vec![leaves.collect::<Vec<_>>()];
        for level in 0..KEY_SET_DEPTH {
            levels.push(levels[level].chunks(2).map(|pair| compress(pair[0], pair[1])).collect());
        }
        Self { levels, verifying_keys }
    }

    pub fn get_root(&self) -> Digest {
        self.levels[KEY_SET_DEPTH][0]
    }

    pub fn get_path(&self, index: usize) -> KeyPath {
        let siblings = array::from_fn(|level| self.levels[level][index >> level ^ 1]);
        KeyPath { key: self.levels[0][index], index, siblings }
    }

    pub fn get_verifying_key(
        &self,
        index: usize,
    ) -> Result<&VerifyingKey<CircuitTable>, RangeError> {
        let key_count = self.verifying_keys.len();
        let cell =
            self.verifying_keys.get(index).ok_or(RangeError::UnknownKey { index, key_count })?;
        Ok(cell.get_or_init(|| create_verifying_key(self.levels[0][index])))
    }
}

const VALID_TABLES: &str = "the step tables are valid and have preprocessed columns";

pub fn create_verifying_key(root: Digest) -> VerifyingKey<CircuitTable> {
    VerifyingKey::with_preprocessed_root(
        CircuitTable::create_unwired(),
        &STEP_LOG_HEIGHTS,
        Some(root),
    )
    .expect(VALID_TABLES)
}

/// Returns the proving key of recipe `index`, from the cache or from the wiring of `circuit`.
pub fn get_proving_key(
    index: usize,
    circuit: &Circuit,
) -> Result<Arc<ProvingKey<CircuitTable>>, AggregationError> {
    let cached = PROVING_KEYS.lock().iter().find(|(key_index, _)| *key_index == index).cloned();
    let key = cached.map_or_else(
        || {
            Arc::new(
                ProvingKey::new(circuit.create_tables(), &STEP_LOG_HEIGHTS).expect(VALID_TABLES),
            )
        },
        |(_, key)| key,
    );
    if key.verifying_key().preprocessed_root() != Some(KEY_SET.get_path(index).key) {
        return Err(AggregationError::StaleKey(RECIPES[index].format_name()));
    }
    let mut cache = PROVING_KEYS.lock();
    cache.retain(|(key_index, _)| *key_index != index);
    cache.push_front((index, key.clone()));
    cache.truncate(CACHED_PROVING_KEY_COUNT);
    Ok(key)
}
