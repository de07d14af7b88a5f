//! Builds a straight-line circuit and evaluates it in the same pass.
//!
//! The sequence of operations must not depend on any value, because it becomes the verifying key.
//! Key generation runs the same code with every hint zero and ignores the failed checks.

mod arithmetic;
mod traces;
mod tree_top;

use std::collections::{BTreeSet, HashMap};
use std::{array, iter};

use p3_field::{BasedVectorSpace, ExtensionField, PrimeCharacteristicRing};
use silverbrook_stark::config::EXTENSION_DEGREE;
use silverbrook_stark::hash::{RATE, WIDTH, permute, permute_many};
use silverbrook_stark::{Challenge, Val};

pub use self::arithmetic::Element;
pub use self::traces::Circuit;
use self::tree_top::TreeTopRole;
pub use self::tree_top::{Level, TREE_TOP_DEPTH};
use crate::tables::{Block, Coefficients, Extension};

/// Names one block of the witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Wire(u32);

impl Wire {
    pub const ZERO: Self = Self(0);

    const fn index(self) -> usize {
        self.0 as usize
    }
}

/// The second input of a permutation.
#[derive(Clone, Copy)]
pub enum RightInput {
    Wire(Wire),
    /// A wire with a constant added to its first element.
    Tagged(Wire, Val),
    /// A hint, which changes sides with the left input if the wire `swap` is 1.
    Sibling {
        digest: Block,
        swap: Wire,
    },
}

/// An evaluation point for [`Builder::fold_block`], with its powers 0 to 8.
pub struct HornerPoint {
    pub wire: Wire,
    powers: [Challenge; RATE + 1],
}

pub struct Builder {
    values: Vec<Block>,
    /// Union-find forest of the wires that must be equal. Each root is a bus address.
    parents: Vec<Wire>,
    permutations: Vec<PermutationOperation>,
    gates: Vec<GateOperation>,
    packs: Vec<PackOperation>,
    horner_steps: Vec<HornerOperation>,
    scalars_by_block: HashMap<Wire, Block<Wire>>,
    wires_by_element: HashMap<Element, Wire>,
    /// Bit hints that still need a gate. The permutation table checks those that are swaps.
    unchecked_bits: BTreeSet<Wire>,
    failed_checks: BTreeSet<&'static str>,
    #[cfg(feature = "testing")]
    hint_count: usize,
    /// Index of a hint to which a dishonest prover adds 1.
    #[cfg(feature = "testing")]
    pub mutated_hint: Option<usize>,
}

#[derive(Clone, Copy)]
struct PermutationOperation {
    left: Wire,
    right: RightInput,
    outputs: [Wire; 2],
    role: TreeTopRole,
}

#[derive(Clone, Copy)]
struct GateOperation {
    wires: [Wire; 4],
    coefficients: Coefficients<Val>,
}

#[derive(Clone, Copy)]
struct PackOperation {
    block: Wire,
    scalars: Block<Wire>,
}

#[derive(Clone, Copy)]
struct HornerOperation {
    block: Wire,
    point: Wire,
    accumulator: Wire,
    output: Wire,
}

impl GateOperation {
    /// Constrains [`Wire::ZERO`] to zero, and pads the gate table.
    fn create_zero() -> Self {
        Self { wires: [Wire::ZERO; 4], coefficients: Coefficients::default() }
    }
}

impl Default for Builder {
    fn default() -> Self {
        Self::new()
    }
}

impl Builder {
    pub fn new() -> Self {
        Self {
            values: vec![Block::default()],
            parents: vec![Wire::ZERO],
            permutations: Vec::new(),
            gates: vec![GateOperation::create_zero()],
            packs: Vec::new(),
            horner_steps: Vec::new(),
            scalars_by_block: HashMap::from([(Wire::ZERO, [Wire::ZERO; RATE])]),
            wires_by_element: HashMap::from([(Element::ZERO, Wire::ZERO)]),
            unchecked_bits: BTreeSet::new(),
            failed_checks: BTreeSet::new(),
            #[cfg(feature = "testing")]
            hint_count: 0,
            #[cfg(feature = "testing")]
            mutated_hint: None,
        }
    }

    pub fn get_block(&self, wire: Wire) -> Block {
        self.values[wire.index()]
    }

    /// Returns a wire whose value the prover chooses. `values` is padded with zeros.
    pub fn hint(&mut self, values: &[Val]) -> Wire {
        let block = self.take_hint(pad_block(values));
        self.allocate(block)
    }

    /// Returns one wire per value. Each is proved to be a scalar only once it is packed.
    pub fn hint_scalars<const N: usize>(&mut self, values: [Val; N]) -> [Wire; N] {
        values.map(|value| self.hint(&[value]))
    }

    /// [`Self::hint_scalars`] for a slice.
    pub fn hint_each(&mut self, values: &[Val]) -> Vec<Wire> {
        values.iter().map(|&value| self.hint(&[value])).collect()
    }

    pub fn hint_extension(&mut self, value: Challenge) -> Wire {
        self.hint(value.as_basis_coefficients_slice())
    }

    /// Constrains two wires to be equal by giving them one address. `check` names the failure.
    pub fn connect(&mut self, left: Wire, right: Wire, check: &'static str) {
        if self.get_block(left) != self.get_block(right) {
            self.failed_checks.insert(check);
        }
        let (left, right) = (self.find_root(left), self.find_root(right));
        self.parents[left.index().max(right.index())] = Wire(left.0.min(right.0));
    }

    /// Returns the block of up to eight `scalars`, padded with zeros.
    pub fn pack(&mut self, scalars: &[Wire]) -> Wire {
        let scalars = array::from_fn(|index| scalars.get(index).copied().unwrap_or(Wire::ZERO));
        let block = self.allocate(scalars.map(|scalar| self.get_block(scalar)[0]));
        self.push_pack(block, scalars);
        block
    }

    pub fn pack_constants(&mut self, values: &[Val]) -> Wire {
        let scalars: Vec<_> = values.iter().map(|&value| self.materialize(value)).collect();
        self.pack(&scalars)
    }

    pub fn unpack(&mut self, block: Wire) -> Block<Wire> {
        if let Some(&scalars) = self.scalars_by_block.get(&block) {
            return scalars;
        }
        let scalars = self.get_block(block).map(|value| self.allocate(pad_block(&[value])));
        self.push_pack(block, scalars);
        scalars
    }

    pub fn unpack_extension(&mut self, extension: Wire) -> Extension<Wire> {
        let scalars = self.unpack(extension);
        for &scalar in &scalars[EXTENSION_DEGREE..] {
            self.connect(scalar, Wire::ZERO, "extension element padding");
        }
        array::from_fn(|index| scalars[index])
    }

    /// Applies Poseidon2 to independent inputs, with SIMD. Returns both halves of each output.
    pub fn permute_all(
        &mut self,
        inputs: impl IntoIterator<Item = (Wire, RightInput)>,
    ) -> Vec<[Wire; 2]> {
        self.permute_with_roles(inputs.into_iter().collect(), iter::repeat(TreeTopRole::None))
    }

    pub fn create_horner_point(&self, wire: Wire) -> HornerPoint {
        let point = self.get_value(wire);
        HornerPoint { wire, powers: array::from_fn(|exponent| point.exp_u64(exponent as u64)) }
    }

    /// Returns `accumulator·point^8 + Σ block[i]·point^i`.
    pub fn fold_block(&mut self, accumulator: Wire, block: Wire, point: &HornerPoint) -> Wire {
        let terms = point.powers.iter().zip(self.get_block(block));
        let sum: Challenge = terms.map(|(&power, coefficient)| power * coefficient).sum();
        let output =
            self.allocate_extension(self.get_value(accumulator) * point.powers[RATE] + sum);
        self.horner_steps.push(HornerOperation { block, point: point.wire, accumulator, output });
        output
    }

    fn permute_with_roles(
        &mut self,
        mut inputs: Vec<(Wire, RightInput)>,
        roles: impl Iterator<Item = TreeTopRole>,
    ) -> Vec<[Wire; 2]> {
        for (_, right) in &mut inputs {
            if let RightInput::Sibling { digest, swap } = right {
                *digest = self.take_hint(*digest);
                self.unchecked_bits.remove(swap);
            }
        }
        let mut states: Vec<_> =
            inputs.iter().map(|&(left, right)| self.get_input_state(left, right)).collect();
        match states.as_mut_slice() {
            [state] => *state = permute(*state),
            states => permute_many(states),
        }
        let push_operation = |((left, right), state, role): (_, [Val; WIDTH], _)| {
            let outputs = [0, RATE].map(|start| self.allocate(pad_block(&state[start..][..RATE])));
            self.permutations.push(PermutationOperation { left, right, outputs, role });
            outputs
        };
        itertools::izip!(inputs, states, roles).map(push_operation).collect()
    }

    fn push_pack(&mut self, block: Wire, scalars: Block<Wire>) {
        if !scalars
            .iter()
            .all(|&scalar| ExtensionField::<Val>::is_in_basefield(&self.get_value(scalar)))
        {
            self.failed_checks.insert("scalar type");
        }
        self.packs.push(PackOperation { block, scalars });
        self.scalars_by_block.insert(block, scalars);
    }

    fn get_input_state(&self, left: Wire, right: RightInput) -> [Val; WIDTH] {
        let left = self.get_block(left);
        let halves = match right {
            RightInput::Wire(wire) => [left, self.get_block(wire)],
            RightInput::Tagged(wire, tag) => {
                let mut right = self.get_block(wire);
                right[0] += tag;
                [left, right]
            }
            RightInput::Sibling { digest, swap } if self.get_block(swap)[0] == Val::ONE => {
                [digest, left]
            }
            RightInput::Sibling { digest, .. } => [left, digest],
        };
        array::from_fn(|index| halves.as_flattened()[index])
    }

    fn take_hint(&mut self, block: Block) -> Block {
        #[cfg(feature = "testing")]
        {
            self.hint_count += 1;
            if self.mutated_hint == Some(self.hint_count - 1) {
                return array::from_fn(|index| block[index] + Val::from_bool(index == 0));
            }
        }
        block
    }

    fn allocate(&mut self, value: Block) -> Wire {
        silverbrook_stark::preemption::wait_for_urgent_proofs();
        let wire = Wire(self.values.len() as u32);
        self.values.push(value);
        self.parents.push(wire);
        wire
    }

    fn allocate_extension(&mut self, value: Challenge) -> Wire {
        self.allocate(pad_block(value.as_basis_coefficients_slice()))
    }

    fn find_root(&self, mut wire: Wire) -> Wire {
        while self.parents[wire.index()] != wire {
            wire = self.parents[wire.index()];
        }
        wire
    }
}

fn pad_block(values: &[Val]) -> Block {
    let mut block = Block::default();
    block[..values.len()].copy_from_slice(values);
    block
}
