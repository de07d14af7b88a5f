//! Blocks of format version 1 that arrive from a peer.

use std::sync::Arc;

use silverbrook_chain::BatchStore;
use silverbrook_simulator::stand_ins::create_committee;
use silverbrook_types::{
    ChainBatch, Ed25519Signature, FinalityCertificate, Height, QuorumCertificate, Round, Signed,
    Term, ValidatorIndex, encode, version_1,
};

#[test]
fn placeholder_from_the_leader_enters_the_chain_only_as_an_ancestor_of_the_anchor() {
    let committee = create_committee(0, 4, Arc::default());
    let (parent, term) = (QuorumCertificate::genesis(&committee).statement, Term(0));
    let (round, height) = (Round(1), Height(0));
    let value = version_1::Block { round, term, parent, timestamp_ms: 1, height, payload: None };
    let block = Signed { value, signer: ValidatorIndex(0), signature: Ed25519Signature([0; 64]) };
    let placeholder: Arc<ChainBatch> = borsh::from_slice(&encode(&(block, None::<u8>))).unwrap();
    let mut store = BatchStore::new(FinalityCertificate::genesis(&committee).statement, &[]);
    store.insert_batch(placeholder.clone(), Some(term));
    for anchor in [parent.tip, placeholder.id] {
        store.follow_branch(anchor, term);
        assert_eq!(store.get_tip().id, anchor);
    }
}
