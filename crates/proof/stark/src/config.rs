//! Field types and the only parameter set. `journal/proof-parameters.md` derives the numbers.

use p3_challenger::DuplexChallenger;
use p3_commit::ExtensionMmcs;
use p3_dft::Radix2DitParallel;
use p3_field::extension::QuinticTrinomialExtensionField;
use p3_field::{ExtensionField, Field, PackedValue};
use p3_fri::{FriParameters, TwoAdicFriPcs};
use p3_koala_bear::KoalaBear;
use p3_uni_stark::StarkConfig;

use crate::hash::{Poseidon2, RATE, WIDTH};
use crate::mmcs::PackedMmcs;

/// The base field, of order 2^31 - 2^24 + 1.
pub type Val = KoalaBear;
/// One base field element per SIMD lane.
pub type PackedVal = <Val as Field>::Packing;
/// The challenge field: `Val[X] / (X^5 + X^2 - 1)`.
pub type Challenge = QuinticTrinomialExtensionField<Val>;
pub type PackedChallenge = <Challenge as ExtensionField<Val>>::ExtensionPacking;

pub type Challenger = DuplexChallenger<Val, Poseidon2, WIDTH, RATE>;
pub type ValMmcs = PackedMmcs;
pub type ChallengeMmcs = ExtensionMmcs<Val, Challenge, ValMmcs>;
pub type Pcs = TwoAdicFriPcs<Val, Radix2DitParallel<Val>, ValMmcs, ChallengeMmcs>;
pub type Config = StarkConfig<Pcs, Challenge, Challenger>;
pub type Commitment = p3_batch_stark::Commitment<Config>;
pub type Proof = p3_batch_stark::BatchProof<Config>;

/// Base field elements per [`Challenge`].
pub const EXTENSION_DEGREE: usize = 5;
pub const LOG_BLOWUP: usize = 2;
pub const QUERY_COUNT: usize = 84;
pub const MAX_LOG_ARITY: usize = 3;
pub const LOG_FINAL_POLYNOMIAL_LENGTH: usize = 5;
/// Proof-of-work bits before the query indices are sampled.
pub const QUERY_GRINDING_BITS: usize = 18;
/// Proof-of-work bits before the challenge that combines all openings is sampled.
pub const BATCH_GRINDING_BITS: usize = 0;
/// Proof-of-work bits before each FRI folding challenge is sampled.
pub const COMMIT_GRINDING_BITS: usize = 0;

/// FRI requires every table to be taller than the final polynomial.
pub const MIN_LOG_HEIGHT: usize = LOG_FINAL_POLYNOMIAL_LENGTH + 1;
/// The field's two-adicity is 24, and the low-degree extension must fit in it.
pub const MAX_LOG_HEIGHT: usize = 24 - LOG_BLOWUP;

/// Returns the SIMD lane count of this build: 16 for AVX-512, 8 for AVX2, 4 for NEON, 1 for none.
pub const fn get_packing_width() -> usize {
    PackedVal::WIDTH
}

pub fn create_mmcs() -> ValMmcs {
    PackedMmcs::new(None)
}

pub const fn create_fri_parameters<M>(mmcs: M) -> FriParameters<M> {
    FriParameters {
        log_blowup: LOG_BLOWUP,
        log_final_poly_len: LOG_FINAL_POLYNOMIAL_LENGTH,
        max_log_arity: MAX_LOG_ARITY,
        num_queries: QUERY_COUNT,
        batch_proof_of_work_bits: BATCH_GRINDING_BITS,
        commit_proof_of_work_bits: COMMIT_GRINDING_BITS,
        query_proof_of_work_bits: QUERY_GRINDING_BITS,
        mmcs,
    }
}

/// Returns the challenger in the state from which every transcript starts.
pub fn create_challenger() -> Challenger {
    Challenger::new(Poseidon2)
}

pub fn create_config() -> Config {
    create_config_with(create_mmcs())
}

pub(crate) fn create_config_with(mmcs: ValMmcs) -> Config {
    let fri_parameters = create_fri_parameters(ChallengeMmcs::new(mmcs.clone()));
    Config::new(Pcs::new(Radix2DitParallel::default(), mmcs, fri_parameters), create_challenger())
}
