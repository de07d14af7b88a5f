//! Proves, verifies and aggregates with the circuit of a ledger and height.
//!
//! Invariants:
//! - The circuit and the key set follow from genesis and the seals, and never from a proof.
//! - A ledger that began on circuit 2 accepts no key set with a bridge. One that began on circuit 1
//!   switches at most once, after the height of a seal.

mod aggregation;
mod circuit;

pub use silverbrook_circuit::SizeClass;
pub use silverbrook_recursion2::{
    AggregationError, CancellationToken, Checkpoint, GenesisPlan, MAX_RANGE_PROOF_BYTES,
    MAX_STEP_RANGES, RangeError, RangeProof, RangeStatement, StaleKeysError, clear_proving_keys,
};
use silverbrook_types::{
    Batch, BatchProof, Digest, Epoch, EpochHistory, EpochState, Height, HistoryLeaf,
    VerificationError,
};

pub use self::aggregation::AggregationInput;
pub use self::circuit::Circuit;

/// Cheap to clone. It sees every seal that is appended to its epochs.
#[derive(Clone)]
pub struct CircuitSelector {
    epochs: EpochHistory,
    genesis_circuit: Circuit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "genesis has the proof parameters {0}, but this release has {v1} (circuit 1) and {v2} (circuit 2); \
     use the release that created the ledger",
    v1 = Circuit::V1.get_proof_parameters(),
    v2 = Circuit::V2.get_proof_parameters()
)]
pub struct UnknownParametersError(pub Digest);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error(transparent)]
    Epoch(#[from] VerificationError),
    #[error("circuit 1 cannot prove a quota change")]
    QuotaChange,
    #[error(transparent)]
    Circuit1(#[from] silverbrook_circuit::BatchError),
    #[error(transparent)]
    Circuit2(#[from] silverbrook_circuit2::BatchError),
}

impl CircuitSelector {
    pub fn new(epochs: &EpochHistory) -> Result<Self, UnknownParametersError> {
        let parameters = epochs.genesis().proof_parameters;
        let genesis_circuit = [Circuit::V1, Circuit::V2]
            .into_iter()
            .find(|circuit| circuit.get_proof_parameters() == parameters)
            .ok_or(UnknownParametersError(parameters))?;
        Ok(Self { epochs: epochs.clone(), genesis_circuit })
    }

    pub fn epochs(&self) -> &EpochHistory {
        &self.epochs
    }

    pub fn genesis_circuit(&self) -> Circuit {
        self.genesis_circuit
    }

    /// The circuit of `height`, if no seal below it is missing.
    pub fn get_circuit(&self, height: Height) -> Circuit {
        self.get_epoch_circuit(&self.epochs.get_epoch_at(height))
    }

    pub fn get_latest_circuit(&self) -> Circuit {
        self.get_epoch_circuit(&self.epochs.get_latest())
    }

    /// Checks `claim`, which a validator signed in `epoch`. The epoch selects the circuit, because an
    /// honest prover may have proved a height that a seal then gave to the next epoch.
    pub fn verify_batch(
        &self,
        epoch: Epoch,
        batch: &Batch,
        claim: &BatchProof,
    ) -> Result<Option<HistoryLeaf>, BatchError> {
        let (epoch, input) = (self.epochs.get_epoch(epoch)?, batch.collect_input());
        let statement =
            input.create_statement(epoch.members.member_count(), claim.transition, &claim.outcomes);
        self.get_epoch_circuit(&epoch).verify_batch(&statement, &claim.stark)
    }

    /// The height after which circuit 2 starts, with an empty history accumulator.
    pub fn find_switch_height(&self) -> Option<Height> {
        let mut epochs = (0..).map_while(|number| self.epochs.get_epoch(Epoch(number)).ok());
        let first = epochs.find(|epoch| self.get_epoch_circuit(epoch) == Circuit::V2)?;
        Some(first.committee.start_header().height)
    }

    fn get_epoch_circuit(&self, epoch: &EpochState) -> Circuit {
        let has_switched =
            epoch.descriptor.proof_parameters != self.epochs.genesis().proof_parameters;
        if has_switched { Circuit::V2 } else { self.genesis_circuit }
    }
}
