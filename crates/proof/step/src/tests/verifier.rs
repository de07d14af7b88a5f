//! The same proofs through the native verifier and the verifier circuit.

use std::sync::LazyLock;

use p3_air::{Air, AirBuilder, BaseAir, WindowAccess};
use p3_field::PrimeCharacteristicRing;
use p3_lookup::Count;
use silverbrook_stark::config::Commitment;
use silverbrook_stark::testing::check_traces;
use silverbrook_stark::{Challenge, Parameters, Proof, ProvingKey, TableBuilder, Trace, Val};

use crate::builder::{Builder, Circuit, Wire};
use crate::tables::WireBus;
use crate::testing::find_free_hints;
use crate::verifier::{ProofHints, ProofShape, verify_proof};

const LOG_HEIGHTS: [usize; 3] = [10, 6, 8];

/// Uses the features that the real circuits lack.
#[derive(Clone, Copy)]
enum SampleTable {
    /// Counts from the public value, sends its preprocessed row index modulo 64, and has a local
    /// lookup. Reads the next row of both its matrices.
    Counter,
    /// Receives each residue 16 times.
    Residues,
    /// Has degree 5, so four quotient chunks, and no lookup.
    Powers,
}

impl BaseAir<Val> for SampleTable {
    fn width(&self) -> usize {
        if matches!(self, Self::Powers) { 11 } else { 2 }
    }

    fn preprocessed_width(&self) -> usize {
        matches!(self, Self::Counter).into()
    }

    fn preprocessed_trace(&self) -> Option<Trace> {
        matches!(self, Self::Counter)
            .then(|| Trace::new_col((0..1024).map(Val::from_u32).collect()))
    }

    fn num_public_values(&self) -> usize {
        matches!(self, Self::Counter).into()
    }

    fn main_next_row_columns(&self) -> Vec<usize> {
        if matches!(self, Self::Counter) { vec![0] } else { Vec::new() }
    }
}

impl<AB: TableBuilder> Air<AB> for SampleTable {
    fn eval(&self, builder: &mut AB) {
        let (main, preprocessed) = (builder.main(), builder.preprocessed().clone());
        let row = main.current_slice();
        match self {
            Self::Counter => {
                let start: AB::Expr = builder.public_values()[0].into();
                let step = preprocessed.next_slice()[0] - preprocessed.current_slice()[0];
                builder.when_first_row().assert_eq(row[0], start.clone());
                builder.when_transition().assert_eq(main.next_slice()[0], row[0] + step);
                builder.push_interaction("residue", [row[1]], 1);
                let index = preprocessed.current_slice()[0];
                builder.push_local_interaction([
                    (vec![row[0] - start], Count::from(1)),
                    (vec![AB::Expr::from_u32(1023) - index], Count::from(-1)),
                ]);
            }
            Self::Residues => {
                builder.push_interaction("residue", [row[0]], Count::provided(-row[1].into()))
            }
            Self::Powers => {
                row[1..].iter().for_each(|&cell| builder.assert_eq(row[0].into().exp_u64(5), cell))
            }
        }
    }
}

static KEY: LazyLock<ProvingKey<SampleTable>> = LazyLock::new(|| {
    let tables = vec![SampleTable::Counter, SampleTable::Residues, SampleTable::Powers];
    ProvingKey::new(tables, &LOG_HEIGHTS, Parameters::CIRCUIT_2).unwrap()
});
static SHAPE: LazyLock<ProofShape> = LazyLock::new(|| ProofShape::new(KEY.verifying_key()));
static VALID_PROOF: LazyLock<Vec<u8>> =
    LazyLock::new(|| KEY.verifying_key().encode_proof(&prove(|_| {})));

const START: u32 = 7;

fn create_public_values(start: u32) -> Vec<Vec<Val>> {
    vec![vec![Val::from_u32(start)], Vec::new(), Vec::new()]
}

fn prove(forge: impl FnOnce(&mut [Trace])) -> Proof {
    let counter = (0..1024).flat_map(|index| [START + index, index % 64]).map(Val::from_u32);
    let residues = (0..64).flat_map(|residue| [residue, 16]).map(Val::from_u32);
    let powers = (0..256)
        .map(Val::from_u32)
        .flat_map(|base| [base].into_iter().chain([base.exp_u64(5); 10]));
    let mut traces = [
        Trace::new(counter.collect(), 2),
        Trace::new(residues.collect(), 2),
        Trace::new(powers.collect(), 11),
    ];
    forge(&mut traces);
    KEY.prove(&traces, &create_public_values(START)).unwrap()
}

fn get_valid_proof() -> Proof {
    KEY.verifying_key().decode_proof(&VALID_PROOF).unwrap()
}

fn build_verifier(mut builder: Builder, hints: &ProofHints, start: u32) -> Circuit {
    let root = builder.pack_constants(&KEY.verifying_key().preprocessed_root().unwrap());
    let public_values = [vec![builder.materialize(Val::from_u32(start))], Vec::new(), Vec::new()];
    verify_proof(&mut builder, &SHAPE, Some(root), &public_values, hints);
    builder.finish(Wire::ZERO)
}

/// Returns the circuit's failed checks, after checking that the native verifier agrees.
fn verify_both_ways(proof: Proof, start: u32) -> Vec<&'static str> {
    let native = KEY.verifying_key().verify(&proof, &create_public_values(start));
    let checks = build_verifier(Builder::new(), &ProofHints::new(proof), start).get_failed_checks();
    assert_eq!(native.is_ok(), checks.is_empty(), "native: {native:?}, circuit: {checks:?}");
    checks
}

fn verify_mutated(mutate: impl FnOnce(&mut Proof)) -> Vec<&'static str> {
    let mut proof = get_valid_proof();
    mutate(&mut proof);
    verify_both_ways(proof, START)
}

#[test]
fn valid_proof_satisfies_the_tables() {
    assert!(verify_both_ways(get_valid_proof(), START).is_empty());
    let circuit = build_verifier(Builder::new(), &ProofHints::new(get_valid_proof()), START)
        .pad(&[14, 13, 13, 12]);
    let public_values = circuit.get_public_values();
    assert_eq!(
        check_traces(
            &circuit.create_tables(WireBus::Constrained),
            &circuit.create_traces(),
            &public_values
        ),
        Ok(())
    );
}

#[test]
fn proof_of_a_false_trace_fails_only_the_check_that_it_violates() {
    let forge_cell = |table: usize, index: usize| {
        verify_both_ways(prove(|traces| traces[table].values[index] += Val::ONE), START)
    };
    assert_eq!(forge_cell(2, 100), ["constraints"]);
    assert_eq!(forge_cell(0, 11), ["bus balance"]);
    assert_eq!(forge_cell(1, 11), ["bus balance"]);
    // The counter also enters the local lookup.
    for row in [0, 500, 1023] {
        assert_eq!(forge_cell(0, 2 * row), ["bus balance", "constraints"]);
    }
}

#[test]
fn changed_sibling_fails_the_root_of_its_tree() {
    let fri = get_valid_proof().opening_proof;
    for tree in 0..fri.input_openings.len() {
        let checks = verify_mutated(|proof| {
            proof.opening_proof.input_openings[tree].opening_proof.sibling_hashes[0][7] += Val::ONE
        });
        assert_eq!(checks, ["Merkle root"], "tree {tree}");
    }
    for round in 0..fri.commit_phase_openings.len() {
        let checks = verify_mutated(|proof| {
            proof.opening_proof.commit_phase_openings[round].opening_proof.sibling_hashes[0][0] +=
                Val::ONE
        });
        assert_eq!(checks, ["Merkle root"], "round {round}");
    }
}

#[test]
fn changed_opening_fails_both_its_root_and_the_low_degree_test() {
    let expected = ["Merkle root", "final polynomial"];
    let fri = get_valid_proof().opening_proof;
    for (tree, opening) in fri.input_openings.iter().enumerate() {
        for (matrix, row) in opening.opened_values[0].iter().enumerate() {
            for column in 0..row.len() {
                let checks = verify_mutated(|proof| {
                    proof.opening_proof.input_openings[tree].opened_values[83][matrix][column] +=
                        Val::ONE
                });
                assert_eq!(checks, expected, "tree {tree}, matrix {matrix}, column {column}");
            }
        }
    }
    for (round, opening) in fri.commit_phase_openings.iter().enumerate() {
        for index in 0..opening.sibling_values[0].len() {
            let checks = verify_mutated(|proof| {
                proof.opening_proof.commit_phase_openings[round].sibling_values[5][index] +=
                    Challenge::ONE
            });
            assert_eq!(checks, expected, "round {round}, sibling {index}");
        }
    }
}

#[test]
fn every_transcript_input_changes_the_queries() {
    fn change_root(root: &mut Commitment) {
        *root = Commitment::new(vec![root.roots()[0].map(|limb| limb + Val::ONE)]);
    }
    let mutations: [fn(&mut Proof); 14] = [
        |proof| change_root(&mut proof.commitments.main),
        |proof| change_root(&mut proof.commitments.quotient_chunks),
        |proof| change_root(proof.commitments.permutation.as_mut().unwrap()),
        |proof| change_root(proof.opening_proof.commit_phase_commits.last_mut().unwrap()),
        |proof| proof.lookup_terminals.swap(0, 1),
        |proof| {
            proof.opened_values.instances[2].base_opened_values.trace_local[10] += Challenge::ONE
        },
        |proof| {
            proof.opened_values.instances[0].base_opened_values.trace_next.as_mut().unwrap()[1] +=
                Challenge::ONE
        },
        |proof| {
            proof.opened_values.instances[0]
                .base_opened_values
                .preprocessed
                .as_mut()
                .unwrap()
                .local[0] += Challenge::ONE
        },
        |proof| {
            proof.opened_values.instances[2].base_opened_values.quotient_chunks[3][4] +=
                Challenge::ONE
        },
        |proof| proof.opened_values.instances[1].permutation_local[0] += Challenge::ONE,
        |proof| proof.opened_values.instances[1].permutation_next[9] += Challenge::ONE,
        |proof| proof.opening_proof.final_poly[0] += Challenge::ONE,
        |proof| proof.opening_proof.final_poly[31] += Challenge::ONE,
        |proof| proof.opening_proof.query_pow_witness += Val::ONE,
    ];
    let other_statement = verify_both_ways(get_valid_proof(), START + 1);
    for (index, checks) in
        mutations.into_iter().map(verify_mutated).chain([other_statement]).enumerate()
    {
        assert!(checks.contains(&"Merkle root"), "mutation {index}: {checks:?}");
    }
}

#[test]
fn every_proof_of_work_is_checked() {
    let mutations: [fn(&mut Proof); 5] = [
        |proof| *proof.lookup_pow_witness.as_mut().unwrap() += Val::ONE,
        |proof| proof.ood_pow_witness += Val::ONE,
        |proof| proof.opening_proof.batch_pow_witness += Val::ONE,
        |proof| proof.opening_proof.commit_pow_witnesses[1] += Val::ONE,
        |proof| proof.opening_proof.query_pow_witness += Val::ONE,
    ];
    for (index, mutate) in mutations.into_iter().enumerate() {
        // One witness in 4,096 is valid for a folding challenge, so this tries two.
        let checks = [1, 2]
            .map(|count| verify_mutated(|proof| (0..count).for_each(|_| mutate(proof))))
            .concat();
        assert!(checks.contains(&"proof of work"), "mutation {index}: {checks:?}");
    }
}

#[test]
fn no_hint_is_free() {
    let hints = ProofHints::new(get_valid_proof());
    let build = |builder| build_verifier(builder, &hints, START);
    let hint_count = build(Builder::new()).get_hint_count();
    // The first hints are the transcript's. The rest repeat for 84 queries, which 17 does not divide.
    let indices = (0..400).chain((400..hint_count).step_by(17));
    assert_eq!(find_free_hints(indices, build), []);
}
