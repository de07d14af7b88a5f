//! Tests of each part alone. A test's prefix is the rule of `docs/protocol.md` that it checks.

mod catch_up;
mod certificates;
mod early_votes;

use std::sync::Arc;

use silverbrook_finality::{
    CertificateStore, Finality, HistoryResponse, ProveTask, VerifiedHistory, VerifiedProof,
};
use silverbrook_simulator::Scenario;
use silverbrook_simulator::mocks::{
    self, MockProofSystem, MockSigner, ProofOracle, certify_by_all,
};
use silverbrook_types::*;

fn create_committee() -> Committee {
    mocks::create_committee(0, 4, Arc::default())
}

fn create_signer(index: u16) -> MockSigner {
    MockSigner { index: ValidatorIndex(index), meter: Arc::default() }
}

fn create_header(height: u64) -> FinalityHeader {
    let genesis = FinalityCertificate::genesis(&create_committee()).statement;
    FinalityHeader { height: Height(height), ..genesis }
}

fn create_store() -> CertificateStore {
    CertificateStore::new(create_committee(), FinalityCertificate::genesis(&create_committee()))
}

fn create_finality() -> Finality {
    let genesis = LaneState { header: create_header(0), table: Default::default() };
    Finality::new(Default::default(), genesis, None, Default::default(), Default::default())
}

fn create_proof_system() -> MockProofSystem {
    MockProofSystem { meter: Arc::default(), skips_check: false, model: Scenario::new(0, 4).prover }
}

/// A proof of the last of the empty batches `chain`, which follow `base`.
fn prove_chain(base: FinalityHeader, chain: &[Arc<ChainBatch>]) -> VerifiedProof {
    let (committee, signer) = (create_committee(), create_signer(0));
    let task =
        ProveTask { base_height: base.height, base_root: base.state_root, chain: chain.to_vec() };
    let proof = ProofOracle::new(committee.genesis_root(), 4, 0).prove_task(&task).unwrap();
    let proof = Arc::new(Signed::new(proof, committee.domain(), signer.index, &signer));
    VerifiedProof::verify(&committee, &create_proof_system(), &chain[chain.len() - 1].batch, proof)
        .unwrap()
}

/// An empty batch after `previous`, with its certificate and proof.
fn create_response(previous: FinalityHeader) -> (HistoryResponse, VerifiedHistory) {
    let (committee, mut header) = (create_committee(), create_header(previous.height.0 + 1));
    let (height, batch) = (header.height, Arc::<Batch>::default());
    let verified = prove_chain(
        previous,
        &[Arc::new(ChainBatch::new(previous.get_batch_ref(), 1, batch.clone()))],
    );
    let proof = verified.signed().clone();
    (header.batch_id, header.batch_digest) = (proof.value.batch_id, proof.value.batch_digest);
    (header.parent, header.receipt_root) = (previous.compute_digest(), verified.receipt_root());
    let certificate = certify_by_all(&committee, header);
    let finalized = FinalizedBatch {
        certificate,
        batch,
        outcomes: Vec::new(),
        checkpoint: None,
        history: None,
    };
    let verified =
        VerifiedHistory::verify(&committee, &create_proof_system(), &finalized, proof.clone())
            .unwrap();
    (HistoryResponse { height, entry: Some((Arc::new(finalized), proof)) }, verified)
}
