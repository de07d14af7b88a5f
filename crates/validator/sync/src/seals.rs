//! Finalizes the heights up to the last seal, which peers in a later epoch no longer gossip.

use std::sync::Arc;

use silverbrook_replica::ProofSystem;
use silverbrook_types::{FinalityHeader, Height, Record};

use super::client::{Client, check_link};
use super::protocol::SyncError;

/// The batches that are held in memory while their proofs are fetched.
const GROUP_HEIGHTS: u64 = 64;

impl Client<'_> {
    /// Appends each height after the finalized one through `target`, once its proof has verified.
    pub fn finalize_through(
        &self,
        target: &FinalityHeader,
        system: &dyn ProofSystem,
    ) -> Result<(), SyncError> {
        let mut parent = match self.storage.get_finalized_height() {
            Height(0) => self.epochs.get_genesis_certificate().statement,
            height => self.storage.read_certificate(height)?.statement,
        };
        while parent.height < target.height {
            let (mut batches, end) =
                (Vec::new(), target.height.min(parent.height + GROUP_HEIGHTS).next());
            self.fetch_batches(parent.height.next()..end, &|_, _| true, |finalized| {
                batches.push(Arc::new(finalized.clone()));
                Ok(())
            })?;
            for batch in batches {
                let header = *batch.header();
                let proof = self.fetch_proof(system, &batch)?;
                check_link(&parent, &header)?;
                if proof.value.transition.previous_root != parent.state_root {
                    let reason =
                        format!("a proof of height {} from its parent's state root", header.height);
                    return Err(SyncError::Unavailable(reason));
                }
                self.storage.append(&[Record::Finalized { batch, proof }])?;
                parent = header;
            }
        }
        Ok(())
    }
}
