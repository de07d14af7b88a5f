//! Field types and proof parameters. `journal/proof-parameters.md` derives the numbers.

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

/// FRI requires every table to be taller than the final polynomial.
pub const MIN_LOG_HEIGHT: usize = LOG_FINAL_POLYNOMIAL_LENGTH + 1;
/// The field's two-adicity is 24, and the low-degree extension must fit in it.
pub const MAX_LOG_HEIGHT: usize = 24 - LOG_BLOWUP;

/// The parameters in which the proofs of the two circuits differ. They are part of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parameters {
    /// Proof-of-work bits before the challenge that combines all openings is sampled.
    pub batch_grinding_bits: usize,
    /// Proof-of-work bits before each FRI folding challenge is sampled.
    pub commit_grinding_bits: usize,
    /// The theorem under which a key must reach [`crate::MIN_SECURITY_BITS`].
    pub proximity_bound: ProximityBound,
}

/// A bound on the number of bad challenges, named by its degree in the multiplicity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProximityBound {
    /// Theorem 5.12 of ePrint 2026/2056.
    Cubic,
    /// Theorem 4.6 of ePrint 2025/2055, which yields fewer bits.
    Quintic,
}

impl Parameters {
    pub const CIRCUIT_1: Self = Self {
        batch_grinding_bits: 0,
        commit_grinding_bits: 0,
        proximity_bound: ProximityBound::Cubic,
    };
    /// Grinding offsets the larger bound in a few milliseconds. More queries would add 20 kB.
    pub const CIRCUIT_2: Self = Self {
        batch_grinding_bits: 16,
        commit_grinding_bits: 12,
        proximity_bound: ProximityBound::Quintic,
    };

    pub const fn create_fri_parameters<M>(self, mmcs: M) -> FriParameters<M> {
        FriParameters {
            log_blowup: LOG_BLOWUP,
            log_final_poly_len: LOG_FINAL_POLYNOMIAL_LENGTH,
            max_log_arity: MAX_LOG_ARITY,
            num_queries: QUERY_COUNT,
            batch_proof_of_work_bits: self.batch_grinding_bits,
            commit_proof_of_work_bits: self.commit_grinding_bits,
            query_proof_of_work_bits: QUERY_GRINDING_BITS,
            mmcs,
        }
    }

    pub fn create_config(self) -> Config {
        let fri_parameters = self.create_fri_parameters(ChallengeMmcs::new(create_mmcs()));
        let pcs = Pcs::new(Radix2DitParallel::default(), create_mmcs(), fri_parameters);
        Config::new(pcs, create_challenger())
    }
}

/// Returns the SIMD lane count of this build: 16 for AVX-512, 8 for AVX2, 4 for NEON, 1 for none.
pub const fn get_packing_width() -> usize {
    PackedVal::WIDTH
}

pub fn create_mmcs() -> ValMmcs {
    PackedMmcs::new()
}

/// Returns the challenger in the state from which every transcript starts.
pub fn create_challenger() -> Challenger {
    Challenger::new(Poseidon2)
}
