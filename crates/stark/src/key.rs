//! Proving and verifying keys: a circuit's tables at fixed heights.

use std::panic::{AssertUnwindSafe, catch_unwind};

use p3_air::symbolic::AirLayout;
use p3_batch_stark::common::{GlobalPreprocessed, PreprocessedInstanceMeta};
use p3_batch_stark::symbolic::get_log_num_quotient_chunks;
use p3_batch_stark::{CommonData, ProverData, StarkInstance, prove_batch, verify_batch};
use p3_lookup::{LogUpGadget, Lookups};

use crate::config::{Challenge, Commitment, Config, Proof, Val, create_config};
use crate::error::{KeyError, ProveError, VerifyError};
use crate::hash::Digest;
use crate::table::{Table, Trace};

pub struct VerifyingKey<A> {
    tables: Vec<A>,
    log_heights: Vec<usize>,
    common: CommonData<Config>,
    config: Config,
}

pub struct ProvingKey<A> {
    verifying_key: VerifyingKey<A>,
    data: ProverData<Config>,
}

impl<A: Table> ProvingKey<A> {
    pub fn new(tables: Vec<A>, log_heights: &[usize]) -> Result<Self, KeyError> {
        let data = ProverData::from_airs_and_degrees(&create_config(), &tables, log_heights)
            .map_err(|error| KeyError(format!("{error:?}")))?;
        let root = data.common.preprocessed.as_ref().map(|global| global.commitment.roots()[0]);
        Ok(Self {
            verifying_key: VerifyingKey::with_preprocessed_root(tables, log_heights, root)?,
            data,
        })
    }

    pub fn verifying_key(&self) -> &VerifyingKey<A> {
        &self.verifying_key
    }

    pub fn prove(&self, traces: &[Trace], public_values: &[Vec<Val>]) -> Result<Proof, ProveError> {
        let key = &self.verifying_key;
        let traces: Vec<_> = traces.iter().collect();
        let instances = StarkInstance::new_multiple(&key.tables, &traces, public_values);
        Ok(prove_batch(&key.config, &instances, &self.data).expect("table heights are valid"))
    }
}

impl<A: Table> VerifyingKey<A> {
    pub fn new(tables: Vec<A>, log_heights: &[usize]) -> Result<Self, KeyError> {
        Ok(ProvingKey::new(tables, log_heights)?.verifying_key)
    }

    pub fn with_preprocessed_root(
        tables: Vec<A>,
        log_heights: &[usize],
        root: Option<Digest>,
    ) -> Result<Self, KeyError> {
        let gadget = LogUpGadget::new();
        let mut matrix_to_instance = Vec::new();
        let mut instances = Vec::new();
        let mut lookups = Vec::new();
        for (index, (table, &degree_bits)) in tables.iter().zip(log_heights).enumerate() {
            let width = table.preprocessed_width();
            instances.push((width > 0).then(|| {
                matrix_to_instance.push(index);
                PreprocessedInstanceMeta {
                    matrix_index: matrix_to_instance.len() - 1,
                    width,
                    degree_bits,
                }
            }));
            let unpacked = Lookups::from_air::<Challenge, A>(table);
            let log_chunk_count = get_log_num_quotient_chunks::<Val, Challenge, A, _>(
                table,
                AirLayout::from_air(table),
                1 << degree_bits,
                &unpacked,
                0,
                &gadget,
            );
            lookups.push(unpacked.pack_same_bus(&gadget, (1 << log_chunk_count) + 1));
        }
        let preprocessed = root.map(|root| GlobalPreprocessed {
            commitment: Commitment::new(vec![root]),
            instances,
            matrix_to_instance,
        });
        Ok(Self {
            tables,
            log_heights: log_heights.to_vec(),
            common: CommonData::new(preprocessed, lookups),
            config: create_config(),
        })
    }

    pub fn tables(&self) -> &[A] {
        &self.tables
    }

    pub fn log_heights(&self) -> &[usize] {
        &self.log_heights
    }

    pub fn common(&self) -> &CommonData<Config> {
        &self.common
    }

    pub fn preprocessed_root(&self) -> Option<Digest> {
        self.common.preprocessed.as_ref().map(|global| global.commitment.roots()[0])
    }

    pub fn encode_proof(&self, proof: &Proof) -> Vec<u8> {
        postcard::to_allocvec(proof).expect("encoding to memory cannot fail")
    }

    pub fn decode_proof(&self, bytes: &[u8]) -> Result<Proof, VerifyError> {
        postcard::from_bytes(bytes).map_err(|error| VerifyError::Malformed(error.to_string()))
    }

    pub fn verify_bytes(
        &self,
        bytes: &[u8],
        public_values: &[Vec<Val>],
    ) -> Result<(), VerifyError> {
        self.verify(&self.decode_proof(bytes)?, public_values)
    }

    pub fn verify(&self, proof: &Proof, public_values: &[Vec<Val>]) -> Result<(), VerifyError> {
        if proof.degree_bits != self.log_heights {
            return Err(VerifyError::Malformed("table heights differ from the key".into()));
        }
        catch_unwind(AssertUnwindSafe(|| {
            verify_batch(&self.config, &self.tables, proof, public_values, &self.common)
        }))
        .map_err(|_| VerifyError::Malformed("the verifier panicked".into()))?
        .map_err(|error| VerifyError::Rejected(format!("{error:?}")))
    }
}
