//! What the steps that one range slot can verify have in common: everything but the wiring.

use std::fmt;
use std::sync::OnceLock;

use silverbrook_stark::hash::Digest;
use silverbrook_stark::{Parameters, ProvingKey, TreeTop, VerifyingKey};

use crate::builder::Circuit;
use crate::tables::{CircuitTable, WireBus};
use crate::verifier::ProofShape;

const VALID_TABLES: &str = "the step tables are constants that a test checks";

pub struct StepShape {
    /// Unique among all shapes.
    pub name: &'static str,
    /// Of the permutation, gate and pack tables and, if there is one, the Horner table.
    pub log_heights: &'static [usize],
    pub bus: WireBus,
    parameters: Parameters,
    proof_shape: OnceLock<ProofShape>,
}

impl StepShape {
    pub const fn new(
        name: &'static str,
        log_heights: &'static [usize],
        bus: WireBus,
        parameters: Parameters,
    ) -> Self {
        Self { name, log_heights, bus, parameters, proof_shape: OnceLock::new() }
    }

    /// `root` is the commitment to the wiring.
    pub fn create_verifying_key(&self, root: Digest) -> VerifyingKey<CircuitTable> {
        let tables = CircuitTable::create_unwired(self.bus, self.log_heights.len());
        VerifyingKey::with_preprocessed_root(tables, self.log_heights, self.parameters, Some(root))
            .expect(VALID_TABLES)
    }

    /// `circuit` is padded to this shape's heights.
    pub fn create_proving_key(&self, circuit: &Circuit) -> ProvingKey<CircuitTable> {
        self.rebuild_proving_key(circuit, None)
    }

    /// `tree_top` is that of an earlier key with the same wiring.
    pub(crate) fn rebuild_proving_key(
        &self,
        circuit: &Circuit,
        tree_top: Option<TreeTop>,
    ) -> ProvingKey<CircuitTable> {
        ProvingKey::with_tree_top(
            circuit.create_tables(self.bus),
            self.log_heights,
            self.parameters,
            tree_top,
        )
        .expect(VALID_TABLES)
    }

    pub(crate) fn get_proof_shape(&self) -> &ProofShape {
        self.proof_shape
            .get_or_init(|| ProofShape::new(&self.create_verifying_key(Digest::default())))
    }
}

impl PartialEq for StepShape {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for StepShape {}

impl fmt::Debug for StepShape {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name)
    }
}
