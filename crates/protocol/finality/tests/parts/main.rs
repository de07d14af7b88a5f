//! Tests of each part alone. A test's prefix is the rule of `docs/protocol.md` that it checks.

mod catch_up;
mod certificates;

use std::sync::Arc;

use silverbrook_finality::{HistoryResponse, ProveTask, VerifiedHistory};
use silverbrook_simulator::Scenario;
use silverbrook_simulator::stand_ins::{
    self, ProofOracle, ProofStandIn, SignerStandIn, certify_by_all,
};
use silverbrook_types::SigningDomain;
use silverbrook_types::*;

fn create_committee() -> Committee {
    stand_ins::create_committee(0, 4, Arc::default())
}

fn create_signer(index: u16) -> SignerStandIn {
    SignerStandIn { index: ValidatorIndex(index), meter: Arc::default() }
}

fn create_header(height: u64) -> FinalityHeader {
    let genesis = FinalityCertificate::genesis(&create_committee()).statement;
    FinalityHeader { height: Height(height), ..genesis }
}

/// An empty batch after `previous`, with its certificate and proof.
fn create_response(previous: FinalityHeader) -> (HistoryResponse, VerifiedHistory) {
    let (committee, mut header) = (create_committee(), create_header(previous.height.0 + 1));
    header.parent = previous.compute_digest();
    let (genesis_root, batch) = (committee.genesis_root(), Arc::<Batch>::default());
    let (parent, height) = (previous.get_batch_ref(), header.height);
    let chain = vec![Arc::new(ChainBatch::new(parent, 1, batch.clone()))];
    let task = ProveTask { base_height: parent.height, base_root: header.state_root, chain };
    let proof = ProofOracle::new(genesis_root, 4, 0).prove_task(&task).unwrap();
    (header.batch_id, header.batch_digest) = (proof.batch_id, proof.batch_digest);
    header.receipt_root = ReceiptTree::new(genesis_root, &batch, &[]).unwrap().root();
    let certificate = certify_by_all(&committee, header);
    let finalized = FinalizedBatch {
        certificate,
        batch,
        outcomes: Vec::new(),
        checkpoint: None,
        history: None,
    };
    let proof = Arc::new(Signed::new(
        proof,
        SigningDomain::from_genesis(genesis_root),
        ValidatorIndex(0),
        &create_signer(0),
    ));
    let system = ProofStandIn {
        meter: Arc::default(),
        skips_check: false,
        model: Scenario::new(0, 4).prover,
    };
    let verified = VerifiedHistory::verify(&committee, &system, &finalized, proof.clone()).unwrap();
    (HistoryResponse { height, entry: Some((Arc::new(finalized), proof)) }, verified)
}
