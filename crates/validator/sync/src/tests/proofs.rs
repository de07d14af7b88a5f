//! Fetching lost batch proofs.

use silverbrook_replica::{BatchCost, ProofSystem};

use super::*;

struct FixedVerdict {
    is_valid: bool,
}

impl ProofSystem for FixedVerdict {
    fn verify_batch(
        &self,
        _: Epoch,
        _: &Batch,
        _: &BatchProof,
    ) -> Result<Option<HistoryLeaf>, String> {
        self.is_valid.then_some(None).ok_or("the STARK is invalid".into())
    }

    fn estimate_cost(&self, _: &[MemberOperation]) -> BatchCost {
        self.get_max_cost()
    }

    fn get_max_cost(&self) -> BatchCost {
        BatchCost::default()
    }

    fn choose_batch_length(&self, operations: &[MemberOperation], _: u64) -> usize {
        operations.len()
    }
}

#[test]
fn lost_proofs_above_the_aggregate_are_fetched_only_if_they_verify() {
    let source = Source::generate(250, None);
    let (_directory, storage) = open_storage(&source.epochs);
    source.sync(&storage, &[HONEST]).unwrap();
    storage.recover().unwrap();
    storage.write_aggregate(Height(285), b"").unwrap();
    let refusing: Behaviour = |_, response| match response {
        Response::Proof(proof) => {
            Some(Response::Refusal(Request::Proof { height: proof.value.transition.height }))
        }
        _ => None,
    };
    let repair_proofs = |is_valid| {
        source.run_client(&storage, &[refusing, HONEST], |client| {
            client.repair_proofs(&FixedVerdict { is_valid }, &|| false)
        })
    };
    assert!(matches!(repair_proofs(false), Err(SyncError::Unavailable(_))));
    assert_eq!(storage.list_missing_proofs(), [Height(286)..Height(AGGREGATE_HEIGHT + 1)]);
    repair_proofs(true).unwrap();
    for height in (286..=AGGREGATE_HEIGHT).map(Height) {
        let expected = source.storage.read_proof(height).unwrap().unwrap();
        assert_eq!(storage.read_proof(height).unwrap(), Some(expected));
    }
}
