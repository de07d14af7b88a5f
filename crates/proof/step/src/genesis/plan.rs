//! Splits the genesis proof into units that can be proved independently.

use std::ops::Range;

use p3_field::PrimeCharacteristicRing;
use rayon::prelude::*;
use silverbrook_stark::hash::{Digest, encode_state_root};
use silverbrook_stark::{Parameters, Val};
use silverbrook_state::layout::{ACCOUNT_ROOT_LEVEL, hash_pair};
use silverbrook_types::{Account, Amount, GenesisDescriptor, GenesisRoot, Height};

use super::link::generate_empty_nodes;
use super::{ChunkClass, ChunkSlot, ChunkWitness, MAX_STEP_CHUNKS, split_digits};
use crate::cancellation::check_cancellation;
use crate::verifier::ProofHints;
use crate::{AggregationError, Checkpoint, GenesisProgress, RangeStatement};

/// The units of one ledger's genesis proof. Each starts where the previous one ends, the first at
/// [`Checkpoint::create_origin`], and the last ends at height 0.
pub struct GenesisPlan<'a> {
    genesis_root: GenesisRoot,
    class: ChunkClass,
    /// The accounts of each chunk, and the progress before it. There is at least one.
    chunks: Vec<(&'a [Account], GenesisProgress)>,
    /// The nodes of each level, from the chunk roots up, padded to an even count.
    levels: Vec<Vec<Digest>>,
}

impl<'a> GenesisPlan<'a> {
    /// `accounts` are the accounts at genesis. This hashes them once, on the current rayon pool.
    pub fn new(
        descriptor: &GenesisDescriptor,
        accounts: &'a [Account],
    ) -> Result<Self, AggregationError> {
        let origin = GenesisProgress::create_origin(descriptor);
        origin.encode().map_err(|_| AggregationError::GenesisMismatch("limits"))?;
        if accounts.len() != origin.account_count as usize {
            return Err(AggregationError::GenesisMismatch("account_count"));
        }
        let supply: u128 = accounts.iter().map(|account| u128::from(account.balance.0)).sum();
        if supply != origin.remaining_supply.0.into() {
            return Err(AggregationError::GenesisMismatch("total_supply"));
        }

        let class = choose_class(accounts.len());
        let mut progress = origin;
        let mut chunks = Vec::new();
        for chunk in
            accounts.chunks(class.get_slot_count()).chain(accounts.is_empty().then_some(accounts))
        {
            chunks.push((chunk, progress));
            progress.next_account += chunk.len() as u32;
            progress.remaining_supply.0 -=
                chunk.iter().map(|account| account.balance.0).sum::<u64>();
        }

        let mut nodes: Vec<_> =
            chunks.par_iter().map(|(chunk, _)| class.hash_accounts(chunk)[1]).collect();
        let mut levels = Vec::new();
        for empty_node in generate_empty_nodes().take(ACCOUNT_ROOT_LEVEL).skip(class.get_level()) {
            nodes.resize(nodes.len().next_multiple_of(2), empty_node);
            let parents = nodes.as_chunks().0.iter().copied().map(hash_pair).collect();
            levels.push(std::mem::replace(&mut nodes, parents));
        }
        if encode_state_root(nodes[0]).0 != origin.account_root.0 {
            return Err(AggregationError::GenesisMismatch("account_root"));
        }
        Ok(Self { genesis_root: descriptor.compute_root(), class, chunks, levels })
    }

    /// Returns the unit count without the accounts. A unit covers up to 2,097,152 of them.
    pub fn count_units(descriptor: &GenesisDescriptor) -> usize {
        let account_count = descriptor.account_count as usize;
        account_count
            .div_ceil(MAX_STEP_CHUNKS * choose_class(account_count).get_slot_count())
            .max(1)
    }

    /// Returns the work of each unit in steps: its own, and about one for each large chunk.
    pub fn estimate_unit_steps(descriptor: &GenesisDescriptor) -> Vec<u64> {
        let account_count = descriptor.account_count as usize;
        let slot_count = choose_class(account_count).get_slot_count();
        let estimate_steps = |unit_index: usize| {
            let remaining_count = account_count.div_ceil(slot_count) - unit_index * MAX_STEP_CHUNKS;
            let unit_slot_count = remaining_count.min(MAX_STEP_CHUNKS) * slot_count;
            1 + (unit_slot_count / ChunkClass::Large.get_slot_count()) as u64
        };
        (0..Self::count_units(descriptor)).map(estimate_steps).collect()
    }

    pub fn get_unit_count(&self) -> usize {
        self.chunks.len().div_ceil(MAX_STEP_CHUNKS)
    }

    /// The last unit ends at a [`Checkpoint::State`], to which circuit 2 adds the empty history.
    pub fn get_statement(&self, unit_index: usize) -> Result<RangeStatement, AggregationError> {
        let chunk_indices = self.get_chunk_indices(unit_index)?;
        let start = self.chunks[chunk_indices.start].1;
        let end = match self.chunks.get(chunk_indices.end) {
            Some(&(_, progress)) => Checkpoint::Genesis(progress),
            None => Checkpoint::State { height: Height(0), root: start.state_root },
        };
        Ok(RangeStatement {
            genesis_root: self.genesis_root,
            start: Checkpoint::Genesis(start),
            end,
        })
    }

    /// Proves the unit's chunks one at a time, on the current rayon pool. One step takes them all.
    pub fn prove_chunks(
        &self,
        unit_index: usize,
        parameters: Parameters,
    ) -> Result<Vec<ChunkSlot>, AggregationError> {
        self.get_chunk_indices(unit_index)?
            .map(|index| check_cancellation().map(|()| self.prove_chunk(index, parameters)))
            .collect()
    }

    fn prove_chunk(&self, index: usize, parameters: Parameters) -> ChunkSlot {
        let (accounts, start) = self.chunks[index];
        let (traces, summary) = self.class.create_traces(accounts);
        let stark =
            self.class.create_proving_key(parameters).prove(&traces, &summary.to_table_values());
        let proof = ProofHints::new(stark.expect("traces have the dimensions of the key"));

        let next_start = self.chunks.get(index + 1).map(|(_, progress)| progress);
        let remaining_supply = next_start.map_or(Amount(0), |progress| progress.remaining_supply);
        let witness = ChunkWitness {
            start: start.encode().expect("the origin was checked"),
            summary,
            remaining_supply: split_digits(remaining_supply.0).map(Val::from_u32),
            siblings: self
                .levels
                .iter()
                .enumerate()
                .map(|(level, nodes)| nodes[index >> level ^ 1])
                .collect(),
            is_last: next_start.is_none(),
        };
        ChunkSlot { class: self.class, parameters, witness, proof }
    }

    fn get_chunk_indices(&self, unit_index: usize) -> Result<Range<usize>, AggregationError> {
        let unit_count = self.get_unit_count();
        if unit_index >= unit_count {
            return Err(AggregationError::UnknownUnit { index: unit_index, unit_count });
        }
        let start = unit_index * MAX_STEP_CHUNKS;
        Ok(start..self.chunks.len().min(start + MAX_STEP_CHUNKS))
    }
}

/// Small chunks are used only if one step takes them all.
fn choose_class(account_count: usize) -> ChunkClass {
    let is_small = account_count <= MAX_STEP_CHUNKS * ChunkClass::Small.get_slot_count();
    if is_small { ChunkClass::Small } else { ChunkClass::Large }
}
