//! Verifies range proofs, and aggregates children in as few steps as the recipes allow.

use silverbrook_circuit::{OperationsDigest, PublicValues, split_proof, verify_transition};
use silverbrook_stark::hash::{hash_values, split_genesis_root};
use silverbrook_stark::{Proof, Val, VerifyingKey};
use silverbrook_types::{GenesisRoot, Height, Transition};

use crate::builder::Builder;
use crate::keys::{KEY_SET, STEP_LOG_HEIGHTS, get_proving_key};
use crate::recipe::{ChildKind, RECIPES, choose_step, find_recipe};
use crate::step::{ChildWitness, Claim, StepWitness, build_step};
use crate::tables::{CircuitTable, distribute_public_block};
use crate::verifier::ProofHints;
use crate::{AggregationError, Checkpoint, RangeError, RangeProof, RangeStatement};

/// One input of [`aggregate`].
#[derive(Clone, Copy)]
pub enum Child<'a> {
    Range(&'a RangeProof),
    Batch { transition: &'a Transition, operations_digest: &'a OperationsDigest, proof: &'a [u8] },
}

/// Checks that `proof` proves its statement. The caller checks what the statement says.
pub fn verify_range(proof: &RangeProof) -> Result<(), RangeError> {
    let decoded = DecodedRange::new(proof)?;
    Ok(decoded.key.verify(&decoded.stark, &decoded.public_values)?)
}

/// Proves the union of `children`, which must be adjacent and in order. Verifies all of them before
/// the first step, and runs on the current rayon pool.
pub fn aggregate(children: &[Child]) -> Result<RangeProof, AggregationError> {
    let first = children.first().ok_or(AggregationError::NoChildren)?.get_statement();
    let mut kinds = Vec::new();
    let mut previous_end = first.start;
    for (index, child) in children.iter().enumerate() {
        let RangeStatement { genesis_root, start, end } = child.get_statement();
        if genesis_root != first.genesis_root {
            return Err(AggregationError::OtherLedger {
                index,
                expected: first.genesis_root,
                actual: genesis_root,
            });
        }
        if start != previous_end {
            return Err(AggregationError::NotAdjacent {
                index,
                expected: previous_end.into(),
                actual: start.into(),
            });
        }
        previous_end = end;
        kinds.push(child.verify(index)?);
    }

    let mut pending: Vec<_> = children.iter().map(|&child| Pending::Given(child)).collect();
    while let Some(run) = choose_step(&kinds) {
        let step_children: Vec<_> = pending[run.clone()].iter().map(Pending::as_child).collect();
        let statement = RangeStatement {
            end: step_children[run.len() - 1].get_statement().end,
            ..step_children[0].get_statement()
        };
        let witnesses: Vec<_> = step_children.into_iter().map(create_witness).collect();
        let proof = prove_step(statement, &witnesses)?;
        pending.splice(run.clone(), [Pending::Proved(proof)]);
        kinds.splice(run, [ChildKind::Range]);
    }
    match pending[0].as_child() {
        Child::Range(proof) => Ok(proof.clone()),
        Child::Batch { .. } => unreachable!("every size class has a recipe"),
    }
}

/// Proves `statement` from `children`, which are in order and fit one recipe.
pub fn prove_step(
    statement: RangeStatement,
    children: &[ChildWitness],
) -> Result<RangeProof, AggregationError> {
    let (recipe_index, witness) = assign_slots(&statement.genesis_root, children);
    let circuit = build_step(Builder::new(), &witness).pad(STEP_LOG_HEIGHTS);
    if let Some(check) = circuit.get_failed_checks().first() {
        return Err(AggregationError::Unsatisfied(check));
    }
    let key = get_proving_key(recipe_index, &circuit)?;
    let public_values = distribute_public_block(circuit.get_public_block());
    let traces = circuit.create_traces();
    drop(circuit);
    let stark = key.prove(&traces, &public_values).expect("traces have the dimensions of the key");
    let proof = [vec![recipe_index as u8], key.verifying_key().encode_proof(&stark)].concat();
    Ok(RangeProof { statement, proof })
}

/// Returns the index of a recipe for `children`, and its witness.
pub fn assign_slots<'a>(
    genesis_root: &GenesisRoot,
    children: &'a [ChildWitness],
) -> (usize, StepWitness<'a>) {
    let kinds: Vec<_> = children.iter().map(ChildWitness::get_kind).collect();
    let recipe_index = find_recipe(&kinds).expect("the children were chosen to fit a recipe");
    let mut order = vec![None; children.len()];
    let fill_slot = |(slot, kind)| {
        // The first child of this kind that has no slot, or else any child of this kind.
        let candidates = (0..children.len()).filter(|&index| kinds[index] == kind);
        let index = candidates
            .min_by_key(|&index| order[index].is_some())
            .expect("a recipe has only its children's kinds");
        order[index].get_or_insert(slot);
        &children[index]
    };
    let witness = StepWitness {
        genesis_root: split_genesis_root(genesis_root),
        key_set_root: KEY_SET.get_root(),
        slots: RECIPES[recipe_index].get_slots().enumerate().map(fill_slot).collect(),
        order: order.into_iter().flatten().collect(),
    };
    (recipe_index, witness)
}

/// Returns the witness of a child that has been verified.
pub fn create_witness(child: Child) -> ChildWitness {
    const VERIFIED: &str = "the child has been verified";
    let statement = child.get_statement();
    let span =
        [statement.start, statement.end].map(|checkpoint| checkpoint.encode().expect(VERIFIED));
    match child {
        Child::Range(proof) => {
            let DecodedRange { key_index, stark, .. } = DecodedRange::new(proof).expect(VERIFIED);
            let claim = Claim::Range { span, key: KEY_SET.get_path(key_index) };
            ChildWitness { claim, proof: ProofHints::new(stark) }
        }
        Child::Batch { transition, operations_digest, proof } => {
            let (class, bytes) = split_proof(proof).expect(VERIFIED);
            let stark = class.verifying_key().decode_proof(bytes).expect(VERIFIED);
            let values = PublicValues::new(transition, operations_digest).expect(VERIFIED);
            let claim = Claim::Batch { class, span, operations_digest: values.operations_digest };
            ChildWitness { claim, proof: ProofHints::new(stark) }
        }
    }
}

impl Child<'_> {
    pub fn get_statement(&self) -> RangeStatement {
        match *self {
            Self::Range(proof) => proof.statement,
            Self::Batch { transition, .. } => RangeStatement {
                genesis_root: transition.genesis_root,
                start: Checkpoint::State {
                    height: transition.height.previous(),
                    root: transition.previous_root,
                },
                end: Checkpoint::State { height: transition.height, root: transition.new_root },
            },
        }
    }

    fn verify(&self, index: usize) -> Result<ChildKind, AggregationError> {
        match *self {
            Self::Range(proof) => verify_range(proof)
                .map(|()| ChildKind::Range)
                .map_err(|source| AggregationError::InvalidRange { index, source }),
            Self::Batch { transition, .. } if transition.height == Height(0) => {
                Err(AggregationError::BatchAtGenesis { index })
            }
            Self::Batch { transition, operations_digest, proof } => {
                verify_transition(transition, operations_digest, proof)
                    .and_then(|()| Ok(ChildKind::Batch(split_proof(proof)?.0)))
                    .map_err(|source| AggregationError::InvalidBatch { index, source })
            }
        }
    }
}

/// A child of a later step.
enum Pending<'a> {
    Given(Child<'a>),
    Proved(RangeProof),
}

impl Pending<'_> {
    fn as_child(&self) -> Child<'_> {
        match self {
            Self::Given(child) => *child,
            Self::Proved(proof) => Child::Range(proof),
        }
    }
}

struct DecodedRange {
    key_index: usize,
    key: &'static VerifyingKey<CircuitTable>,
    stark: Proof,
    public_values: Vec<Vec<Val>>,
}

impl DecodedRange {
    fn new(proof: &RangeProof) -> Result<Self, RangeError> {
        let (&key_index, bytes) = proof.proof.split_first().ok_or(RangeError::Empty)?;
        let key = KEY_SET.get_verifying_key(key_index.into())?;
        let public_block = hash_values(proof.statement.encode(KEY_SET.get_root())?.as_cells());
        Ok(Self {
            key_index: key_index.into(),
            key,
            stark: key.decode_proof(bytes)?,
            public_values: distribute_public_block(public_block),
        })
    }
}
