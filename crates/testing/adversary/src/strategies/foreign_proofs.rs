//! Sends a valid STARK with a statement that it does not prove.

use silverbrook_types::{BatchProof, RowOutcome, Transition};

use super::Strategy;
use crate::attacker::Attacker;

pub struct ForeignProofs;

impl Strategy for ForeignProofs {
    fn filter_proof(&mut self, attacker: &mut Attacker, proof: BatchProof) -> Option<BatchProof> {
        let earlier = attacker.last_finalized.as_ref()?.1.value.clone();
        let BatchProof { batch_id, transition, .. } = proof;
        Some(match attacker.select_variant(&[0, 1, 2, 3]) {
            // An earlier batch's whole statement, under this batch's id.
            0 => {
                let transition = Transition { height: transition.height, ..earlier.transition };
                BatchProof { batch_id, transition, ..earlier }
            }
            1 => BatchProof { stark: earlier.stark, ..proof },
            2 => BatchProof {
                outcomes: vec![RowOutcome::InsufficientFunds; proof.outcomes.len()],
                ..proof
            },
            _ => {
                let new_root = attacker.context.committee.ledger().genesis_state_root;
                BatchProof { transition: Transition { new_root, ..transition }, ..proof }
            }
        })
    }
}
