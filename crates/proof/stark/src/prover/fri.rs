//! The FRI commit and query phases, on codewords in the layout of [`super::domain`].

use std::array;

use p3_dft::{Radix2Dit, TwoAdicSubgroupDft};
use p3_field::{BasedVectorSpace, Field, PackedField, PrimeCharacteristicRing, TwoAdicField};
use p3_fri::{BatchMultiOpening, CommitPhaseMultiStep, FriShape, ProverTranscript};
use p3_util::reverse_bits_len;
use rayon::prelude::*;

use super::column::{BLOCK_LENGTH, Block, Column, generate_columns, get_extension};
use super::domain::Extension;
use super::tree::{CommittedMatrices, MatrixView, Tree, locate_node};
use crate::config::{
    Challenge, Challenger, Config, EXTENSION_DEGREE, LOG_BLOWUP, LOG_FINAL_POLYNOMIAL_LENGTH,
    MAX_LOG_ARITY, PackedChallenge, PackedVal, Val,
};
use crate::lanes::LANE_COUNT;
use crate::shape::Shape;

/// Proves that `codewords`, one per distinct height in descending order, have low degree, and
/// opens `inputs` at the query indices.
pub fn prove_low_degree(
    shape: &Shape,
    codewords: Vec<Extension>,
    inputs: &[&CommittedMatrices],
    batch_pow_witness: Val,
    challenger: &mut Challenger,
) -> p3_batch_stark::PcsProof<Config> {
    let max_depth = shape.get_max_depth();
    let fri_shape = FriShape::with_schedule(
        &shape.parameters.create_fri_parameters(()),
        shape.log_arities.clone(),
        max_depth,
    );
    let mut transcript = ProverTranscript::<_, Val, Challenge>::new(challenger, fri_shape);

    let mut codewords = codewords.into_iter().peekable();
    let mut codeword = codewords.next().expect("a circuit has at least one table");
    let mut rounds = Vec::new();
    let mut commit_pow_witnesses = Vec::new();
    for &log_arity in &shape.log_arities {
        let tree = Tree::new(&[view_as_leaves(&codeword, log_arity)]);
        let (beta, witness) = transcript.commit_round(tree.get_commitment());
        commit_pow_witnesses.push(witness.unwrap_or(Val::ZERO));
        let length = codeword[0][0].len() >> log_arity;
        let addend = codewords.next_if(|next| next[0][0].len() == length);
        let mut folded = Extension::default();
        folded.par_iter_mut().enumerate().for_each(|(coset, output)| {
            let addend = addend.as_ref().map(|addend| &addend[coset][..]);
            *output = fold_coset(&codeword[coset], coset, log_arity, beta, addend);
        });
        rounds.push((log_arity, std::mem::replace(&mut codeword, folded), tree));
    }

    let evaluations = (0..1 << LOG_FINAL_POLYNOMIAL_LENGTH).map(|row| get_value(&codeword[0], row));
    let final_poly = Radix2Dit::<Val>::default().idft_algebra(evaluations.collect());
    let (indices, query_pow_witness) = transcript.query_phase(&final_poly);
    transcript.finish();

    let shift_indices =
        |depth: usize| -> Vec<_> { indices.iter().map(|i| i >> (max_depth - depth)).collect() };
    let open_input = |input: &&CommittedMatrices| {
        let leaves = shift_indices(input.tree.get_depth());
        BatchMultiOpening {
            opened_values: leaves.par_iter().map(|&leaf| input.get_rows(leaf)).collect(),
            opening_proof: input.open(&leaves),
        }
    };
    let open_round = |(log_arity, codeword, tree): &(usize, Extension, Tree)| {
        let depth = tree.get_depth() + log_arity;
        let list_siblings = |position: usize| {
            let first = position >> log_arity << log_arity;
            (first..first + (1 << log_arity))
                .filter(|&sibling| sibling != position)
                .map(|sibling| locate_node(sibling, depth))
                .map(|(coset, row)| get_value(&codeword[coset], row))
                .collect()
        };
        CommitPhaseMultiStep {
            sibling_values: shift_indices(depth).into_iter().map(list_siblings).collect(),
            opening_proof: tree.open(&shift_indices(tree.get_depth())),
        }
    };
    p3_fri::FriProof {
        batch_pow_witness,
        commit_phase_commits: rounds.iter().map(|(.., tree)| tree.get_commitment()).collect(),
        commit_pow_witnesses,
        input_openings: inputs.par_iter().map(open_input).collect(),
        commit_phase_openings: rounds.par_iter().map(open_round).collect(),
        final_poly,
        query_pow_witness: query_pow_witness.unwrap_or(Val::ZERO),
    }
}

fn get_value(columns: &[Column], row: usize) -> Challenge {
    Challenge::from_basis_coefficients_fn(|index| columns[index].as_values()[row])
}

/// Views `codeword` as a matrix whose rows are the groups that fold to one value.
fn view_as_leaves(codeword: &Extension, log_arity: usize) -> MatrixView<'_> {
    codeword.each_ref().map(|columns| {
        let length = columns[0].len() >> log_arity;
        (0..1 << log_arity)
            .map(|position| reverse_bits_len(position, log_arity) * length)
            .flat_map(|start| columns.iter().map(move |column| &column[start..start + length]))
            .collect()
    })
}

/// Halves the degree `log_arity` times, with `beta`, its square and so on, then adds `addend`
/// times the next such power.
fn fold_coset(
    columns: &[Column],
    coset: usize,
    log_arity: usize,
    beta: Challenge,
    addend: Option<&[Column]>,
) -> Vec<Column> {
    let length = columns[0].len() >> log_arity;
    let log_height = (columns[0].len() * LANE_COUNT).ilog2() as usize;
    let row_step = Val::two_adic_generator(log_height).inverse();
    let vector_step = row_step.exp_u64(LANE_COUNT as u64);
    let first = Val::two_adic_generator(log_height + LOG_BLOWUP).inverse().exp_u64(coset as u64);
    // Within a group, member `j` lies at the first member's point times `root^-j`.
    let root = Val::two_adic_generator(log_arity).inverse();
    let factors: Vec<Vec<Challenge>> = (0..log_arity)
        .map(|step| {
            let members = root.powers().take(1 << (log_arity - 1 - step));
            members.map(|power| (beta * power).exp_power_of_2(step)).collect()
        })
        .collect();
    let addend_factor = beta.exp_power_of_2(log_arity);
    let scale = Val::ONE.div_2exp_u64(log_arity as u64);

    let fill = |_: &mut (), block: &mut Block| {
        let start = first * vector_step.exp_u64(block.start as u64);
        let inverse_points = PackedVal::packed_shifted_powers(row_step, start);
        for (offset, mut inverse_point) in inverse_points.take(block.len()).enumerate() {
            let index = block.start + offset;
            let mut group: [_; 1 << MAX_LOG_ARITY] =
                array::from_fn(|member| match member >> log_arity {
                    0 => get_extension(columns, index + member * length),
                    _ => PackedChallenge::ZERO,
                });
            for factors in &factors {
                for (member, &factor) in factors.iter().enumerate() {
                    let (low, high) = (group[member], group[member + factors.len()]);
                    group[member] = low + high + (low - high) * inverse_point * factor;
                }
                inverse_point = inverse_point.square();
            }
            let mut value = group[0] * PackedVal::from(scale);
            if let Some(addend) = addend {
                value += get_extension(addend, index) * addend_factor;
            }
            block.set_extension(0, offset, value);
        }
    };
    generate_columns(EXTENSION_DEGREE, length, BLOCK_LENGTH, || (), fill)
}
