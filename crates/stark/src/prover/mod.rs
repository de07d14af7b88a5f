//! The proving key.

use p3_batch_stark::{ProverData, StarkInstance, prove_batch};

use crate::config::{Config, Proof, Val, create_config};
use crate::error::{KeyError, ProveError};
use crate::hash::Digest;
use crate::shape::Shape;
use crate::table::{Table, Trace};
use crate::verifier::VerifyingKey;

pub struct ProvingKey<A> {
    verifying_key: VerifyingKey<A>,
    data: ProverData<Config>,
}

pub(crate) struct Preprocessed(Digest);

impl Preprocessed {
    pub fn get_root(&self) -> Digest {
        self.0
    }
}

pub(crate) fn commit_preprocessed<A: Table>(
    tables: &[A],
    shape: &Shape,
) -> Result<Option<Preprocessed>, KeyError> {
    let log_heights: Vec<_> = shape.tables.iter().map(|table| table.log_height).collect();
    let data = ProverData::from_airs_and_degrees(&create_config(), tables, &log_heights)
        .map_err(|error| KeyError(format!("{error:?}")))?;
    Ok(data.common.preprocessed.map(|global| Preprocessed(global.commitment.roots()[0])))
}

impl<A: Table> ProvingKey<A> {
    pub fn new(tables: Vec<A>, log_heights: &[usize]) -> Result<Self, KeyError> {
        let shape = Shape::new(&tables, log_heights)?;
        let data = ProverData::from_airs_and_degrees(&create_config(), &tables, log_heights)
            .map_err(|error| KeyError(format!("{error:?}")))?;
        let root = data.common.preprocessed.as_ref().map(|global| global.commitment.roots()[0]);
        Ok(Self { verifying_key: VerifyingKey::from_shape(tables, shape, root)?, data })
    }

    pub fn verifying_key(&self) -> &VerifyingKey<A> {
        &self.verifying_key
    }

    pub fn prove(&self, traces: &[Trace], public_values: &[Vec<Val>]) -> Result<Proof, ProveError> {
        let traces: Vec<_> = traces.iter().collect();
        let instances =
            StarkInstance::new_multiple(self.verifying_key.tables(), &traces, public_values);
        Ok(prove_batch(&create_config(), &instances, &self.data).expect("table heights are valid"))
    }
}
