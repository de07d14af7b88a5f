//! A validator's own check of a finalized height, with real signatures and the real verifier.

use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use silverbrook_circuit::verify_batch;
use silverbrook_executor::collect_witness;
use silverbrook_finality::{BatchCost, ProofError, ProofSystem, VerifiedHistory};
use silverbrook_stark::Val;
use silverbrook_types::{
    Batch, BatchProof, Committee, Digest, Epoch, FinalityCertificate, FinalityHeader,
    FinalizedBatch, Height, HistoryLeaf, Member, MemberOperation, Operation, ReceiptTree, Request,
    RequestId, RequestKey, RowOperation, RowOutcome, Signable, Signed, SigningDomain, TransferKey,
    ValidatorIndex, ValidatorKeys, ValidatorSigner,
};

use crate::fixtures::*;
use crate::forging::forge_traces;

struct StarkVerifier;

impl ProofSystem for StarkVerifier {
    fn estimate_cost(&self, _: &[MemberOperation]) -> BatchCost {
        self.get_max_cost()
    }

    fn get_max_cost(&self) -> BatchCost {
        unreachable!("verification does not estimate work")
    }

    fn choose_batch_length(&self, _: &[MemberOperation], _: u64) -> usize {
        unreachable!("verification cuts no batch")
    }

    fn verify_batch(
        &self,
        _: Epoch,
        batch: &Batch,
        claim: &BatchProof,
    ) -> Result<Option<HistoryLeaf>, String> {
        let (BatchProof { transition, outcomes, stark, .. }, operations) =
            (claim, &batch.collect_operations());
        verify_batch(transition, operations, outcomes, stark)
            .map(|()| None)
            .map_err(|error| error.to_string())
    }
}

fn create_committee(keys: &[ValidatorKeys], transfer_key: &TransferKey) -> Committee {
    let state = create_state();
    let create_member = |(keys, &account_quota): (&ValidatorKeys, _)| {
        Member::new("member", account_quota, keys, transfer_key)
    };
    let members = keys.iter().zip(state.quotas()).map(create_member).collect();
    let descriptor = state.describe_genesis(members, Digest::default());
    Committee::new(&descriptor).unwrap()
}

/// Every validator certifies one transfer whose recipient gets `minted_amount` more than was sent.
fn verify_certified_height(minted_amount: u32) -> Result<VerifiedHistory, ProofError> {
    let keys = [1, 2].map(|seed| ValidatorKeys::from_seed(&[seed; 32]));
    let transfer_key = TransferKey::from_seed(&[3; 32]);
    let committee = create_committee(&keys, &transfer_key);
    let (genesis_root, height) = (committee.genesis_root(), Height(1));

    let transfer = create_transfer(0, 0, 1, 10);
    let key = RequestKey { member: transfer.member, id: RequestId::default() };
    let RowOperation::Transfer(signed) = transfer.operation else { unreachable!() };
    let request = Request::new(key, 0, vec![Operation::Transfer(signed)]);
    let batch = Batch::new(vec![request.sign(genesis_root, &transfer_key)]);
    let outcomes = vec![RowOutcome::Applied];
    let witness =
        collect_witness(&create_state(), genesis_root, height, &[transfer], outcomes.clone());
    let traces = forge_traces(&witness, |_, leaf_rows| {
        leaf_rows[0].final_slots[1].committed[0] += Val::from_u32(minted_amount);
    });

    let header = FinalityHeader {
        height,
        batch_digest: batch.compute_digest(),
        state_root: traces.transition.new_root,
        receipt_root: ReceiptTree::new(genesis_root, &batch, &outcomes).unwrap().root(),
        ..FinalityCertificate::genesis(&committee).statement
    };
    let votes = keys.each_ref().map(|keys| {
        keys.sign_vote(header.get_signing_digest(SigningDomain::from_genesis(genesis_root)))
    });
    let certificate = FinalityCertificate {
        statement: header,
        signers: committee.validators().collect(),
        signature: committee.scheme().aggregate_votes(&votes).unwrap(),
    };
    let proof = BatchProof {
        batch_id: header.batch_id,
        batch_digest: header.batch_digest,
        transition: traces.transition,
        outcomes: outcomes.clone(),
        stark: traces.prove(),
    };
    let proof = Arc::new(Signed::new(
        proof,
        SigningDomain::from_genesis(genesis_root),
        ValidatorIndex(0),
        &keys[0],
    ));
    let finalized = FinalizedBatch {
        certificate,
        batch: Arc::new(batch),
        outcomes,
        checkpoint: None,
        history: None,
    };
    VerifiedHistory::verify(&committee, &StarkVerifier, &finalized, proof)
}

#[test]
fn minted_credit_is_refused_although_every_validator_signed() {
    assert_eq!(verify_certified_height(0).err(), None);
    let result = verify_certified_height(1);
    assert!(matches!(result, Err(ProofError::Unsound(_))), "{result:?}");
}
