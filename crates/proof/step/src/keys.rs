//! Key sets: one commitment to the wiring per layout, compiled in from a circuit's `keys.txt`.

use std::collections::HashMap;
use std::sync::OnceLock;

use itertools::Itertools;
use rayon::prelude::*;
use silverbrook_stark::hash::{Digest, compress, decode_state_root, encode_state_root};
use silverbrook_stark::{Proof, VerifyingKey};

use crate::builder::{Builder, Circuit};
use crate::tables::{CircuitTable, distribute_public_block};
use crate::verifier::ProofHints;
use crate::{
    ChildKind, RangeError, RangeProof, RangeSlot, Slot, StepLayout, StepWitness, build_step,
};

/// All steps of one circuit.
pub struct StepFamily {
    /// In the order of `key_file`.
    pub list_layouts: fn() -> Vec<StepLayout>,
    /// Returns a slot with every value zero.
    pub create_blank_slot: fn(ChildKind) -> Box<dyn Slot>,
    pub key_set_depth: usize,
    /// The result of [`Self::generate_key_file`].
    pub key_file: &'static str,
    /// The result of [`Self::compute_fingerprint`].
    pub fingerprint: &'static str,
}

/// The steps that one ledger accepts. Its root is part of every step's statement.
pub struct KeySet {
    pub(crate) family: &'static StepFamily,
    /// The index of a layout is the index of its key.
    layouts: Vec<StepLayout>,
    tree: KeyTree,
    verifying_keys: Vec<OnceLock<VerifyingKey<CircuitTable>>>,
}

/// A Merkle tree of keys.
pub struct KeyTree {
    /// The nodes of each level, from the keys to the root.
    levels: Vec<Vec<Digest>>,
}

/// Shows that `key` is in the key set.
#[derive(Clone, Default)]
pub struct KeyPath {
    pub key: Digest,
    pub index: usize,
    pub siblings: Vec<Digest>,
}

impl StepFamily {
    /// Computes the content of `keys.txt`: the key, name and row counts of each layout.
    pub fn generate_key_file(&self) -> String {
        let generate_line = |layout: &StepLayout| {
            let circuit = self.build_blank_step(Builder::new(), layout.get_slots());
            let circuit = circuit.pad(layout.shape.log_heights);
            let root =
                layout.shape.create_proving_key(&circuit).verifying_key().preprocessed_root();
            let root = encode_state_root(root.expect("a step has wiring"));
            format!("{root} {} {:?}\n", layout.format_name(), circuit.get_row_counts())
        };
        // The group size bounds the memory in use.
        let generate_group =
            |group: &[StepLayout]| group.par_iter().map(generate_line).collect::<String>();
        (self.list_layouts)().chunks(8).map(generate_group).collect()
    }

    pub fn build_blank_step(
        &self,
        builder: Builder,
        kinds: impl IntoIterator<Item = ChildKind>,
    ) -> Circuit {
        let blanks: Vec<_> = kinds.into_iter().map(self.create_blank_slot).collect();
        let slots = blanks.iter().map(Box::as_ref).collect();
        build_step(builder, &StepWitness { slots, ..Default::default() })
    }
}

impl KeySet {
    /// Takes the layouts of `family` whose slots all satisfy `is_accepted`.
    pub fn new(family: &'static StepFamily, is_accepted: fn(ChildKind) -> bool) -> Self {
        let parse_line = |line: &'static str| {
            let (key, name) = line.split(' ').next_tuple()?;
            Some((name, decode_state_root(&key.parse().ok()?).ok()?))
        };
        let keys_by_name: Option<HashMap<_, _>> = family.key_file.lines().map(parse_line).collect();
        let keys_by_name =
            keys_by_name.expect("each line of keys.txt starts with a key and a name");
        let mut layouts = (family.list_layouts)();
        layouts.retain(|layout| layout.get_slots().all(is_accepted));
        let keys: Vec<_> =
            layouts.iter().map(|layout| keys_by_name[&*layout.format_name()]).collect();
        let verifying_keys = keys.iter().map(|_| OnceLock::new()).collect();
        Self { family, layouts, tree: KeyTree::new(&keys, family.key_set_depth), verifying_keys }
    }

    /// Returns the digest that a genesis descriptor records as `proof_parameters`.
    ///
    /// The step keys depend on the parameters and on the constraints of every circuit.
    pub fn get_proof_parameters(&self) -> silverbrook_types::Digest {
        silverbrook_types::Digest::compute("proof parameters", &encode_state_root(self.get_root()))
    }

    /// Checks that `proof` proves its statement. The caller checks what the statement says.
    pub fn verify_range(&self, proof: &RangeProof) -> Result<(), RangeError> {
        let public_block = proof.statement.compute_public_block(self.get_root())?;
        let (index, stark) = self.decode_proof(&proof.proof)?;
        let key = self.get_verifying_key(index)?;
        Ok(key.verify(&stark, &distribute_public_block(public_block, key.tables().len()))?)
    }

    /// Checks only the encoding of `proof`.
    pub fn create_range_slot(&self, proof: &RangeProof) -> Result<RangeSlot, RangeError> {
        let (index, stark) = self.decode_proof(&proof.proof)?;
        Ok(RangeSlot {
            shape: self.layouts[index].shape,
            span: proof.statement.encode_span()?,
            key: self.get_path(index),
            proof: ProofHints::new(stark),
        })
    }

    pub fn get_layouts(&self) -> &[StepLayout] {
        &self.layouts
    }

    pub fn get_root(&self) -> Digest {
        self.tree.get_root()
    }

    pub fn get_path(&self, index: usize) -> KeyPath {
        self.tree.get_path(index)
    }

    /// Prefixes `stark` with the index of its key, least significant byte first.
    pub fn encode_proof(&self, index: usize, stark: &[u8]) -> Vec<u8> {
        [&index.to_le_bytes()[..self.get_index_length()], stark].concat()
    }

    fn decode_proof(&self, bytes: &[u8]) -> Result<(usize, Proof), RangeError> {
        let (prefix, stark) =
            bytes.split_at_checked(self.get_index_length()).ok_or(RangeError::MissingKeyIndex)?;
        let index = prefix.iter().rfold(0, |index, &byte| index << 8 | usize::from(byte));
        Ok((index, self.get_verifying_key(index)?.decode_proof(stark)?))
    }

    fn get_index_length(&self) -> usize {
        self.family.key_set_depth.div_ceil(8)
    }

    fn get_verifying_key(&self, index: usize) -> Result<&VerifyingKey<CircuitTable>, RangeError> {
        let key_count = self.verifying_keys.len();
        let cell =
            self.verifying_keys.get(index).ok_or(RangeError::UnknownKey { index, key_count })?;
        Ok(cell.get_or_init(|| {
            self.layouts[index].shape.create_verifying_key(self.get_path(index).key)
        }))
    }
}

impl KeyTree {
    pub fn new(keys: &[Digest], depth: usize) -> Self {
        assert!((1..=1 << depth).contains(&keys.len()), "{} keys do not fit the tree", keys.len());
        // Spare leaves repeat the first key, so every leaf is the key of a layout.
        let leaves = (0..1 << depth).map(|index| *keys.get(index).unwrap_or(&keys[0]));
        let mut levels = vec![leaves.collect::<Vec<_>>()];
        for level in 0..depth {
            levels.push(levels[level].chunks(2).map(|pair| compress(pair[0], pair[1])).collect());
        }
        Self { levels }
    }

    pub fn get_root(&self) -> Digest {
        self.levels[self.levels.len() - 1][0]
    }

    pub fn get_path(&self, index: usize) -> KeyPath {
        let siblings =
            (0..self.levels.len() - 1).map(|level| self.levels[level][index >> level ^ 1]);
        KeyPath { key: self.levels[0][index], index, siblings: siblings.collect() }
    }
}
