//! Votes normally, but never sends a proof.

use silverbrook_types::BatchProof;

use super::Strategy;
use crate::attacker::Attacker;

pub struct SilentProver;

impl Strategy for SilentProver {
    fn filter_proof(&mut self, _: &mut Attacker, _: BatchProof) -> Option<BatchProof> {
        None
    }
}
