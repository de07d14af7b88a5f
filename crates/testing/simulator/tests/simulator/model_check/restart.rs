//! Rules D2 and D3, as the production `VotingEvidence` decides them. The ledger halts in any state,
//! every disk that the fault budget of a restart permits is lost, and the proposer is the adversary.

use std::sync::Arc;

use rayon::prelude::*;
use silverbrook_types::{ChainBatch, Epoch, FinalityHeader, OrderedBranch, VotingEvidence};

use crate::model_check::blocks::{BlockIndex, Tips};
use crate::model_check::model::{DiskFault, Ordering, State, Validator, Variant};
use crate::model_check::pipelined::{BRANCHES, get_production_depth};
use crate::model_check::{LARGE_TREE, SIBLINGS, run_random_execution};

fn list_batches(model: &Ordering, block: BlockIndex) -> Vec<Arc<ChainBatch>> {
    let path = model.tree.batches.iterate_path(model.tree.get_block(block).tip);
    let indices: Vec<_> = path.filter(|&index| index != 0).collect();
    indices
        .iter()
        .rev()
        .map(|&index| Arc::new(model.tree.batches.get_batch(index).clone()))
        .collect()
}

/// What the voting log of `validator` holds, if no finality certificate has reached it.
fn collect_evidence(model: &Ordering, state: &State, validator: &Validator) -> VotingEvidence {
    let get_block = |&block: &BlockIndex| model.tree.get_block(block);
    let mut blocks = model.list_certified(state);
    blocks.retain(|block| get_block(block).round == validator.record.high_round);
    let serial_votes = validator.votes.iter().filter(|block| !get_block(block).is_pipelined());
    blocks.extend(serial_votes.filter_map(|&block| model.find_certified_parent(state, block)));
    blocks.extend(&validator.stored_certificates);
    let create_header = |&index| {
        let &ChainBatch { id: batch_id, height, round, .. } = model.tree.batches.get_batch(index);
        FinalityHeader { height, batch_id, round, ..*model.committee.start_header() }
    };
    let signed = validator.locks.iter().flat_map(|block| &get_block(block).early_batches);
    let stored = validator.votes.union(&validator.stored_certificates);
    VotingEvidence {
        certificates: blocks
            .iter()
            .map(|block| (Epoch(0), (*get_block(block).certificate).clone()))
            .collect(),
        batches: stored.flat_map(|&block| list_batches(model, block)).collect(),
        signed_headers: signed.map(create_header).collect(),
    }
}

/// Returns the number of proposals that would have lost a batch.
fn check_restarts(model: &Ordering, state: &State) -> usize {
    let base = model.committee.start_header().get_batch_ref();
    let create_branch = |block| OrderedBranch {
        certificate: (*model.tree.get_block(block).certificate).clone(),
        batches: list_batches(model, block),
    };
    let (saved, batches) = (model.list_final(state), &model.tree.batches);
    let mut lossy_blocks = model.list_certified(state);
    lossy_blocks.retain(|&block| {
        saved.iter().any(|&batch| !batches.is_ancestor(batch, model.tree.get_block(block).tip))
    });
    let mut lossy: Vec<_> = lossy_blocks.iter().map(|&block| Some(create_branch(block))).collect();
    lossy.extend(lossy_blocks.contains(&0).then_some(None));
    let logs: Vec<_> = state
        .validators
        .iter()
        .map(|validator| collect_evidence(model, state, validator))
        .collect();
    // Of four validators, any two honest ones intersect every quorum.
    for (index, first) in logs.iter().enumerate() {
        for intact in logs[..index].iter().map(|second| [first, second]) {
            let is_approved = |branch: &Option<OrderedBranch>| {
                intact
                    .iter()
                    .all(|log| log.find_omitted_height(Epoch(0), base, branch.as_ref()).is_none())
            };
            assert!(!lossy.iter().any(is_approved), "a saved batch is lost in {state:?}");
            let mut proposals = intact.iter().map(|log| log.find_branch(Epoch(0), base));
            assert!(
                proposals.any(|branch| is_approved(&branch)),
                "no proposal is approved in {state:?}"
            );
        }
    }
    lossy.len()
}

#[test]
fn two_intact_validators_approve_some_restart_and_none_that_loses_a_saved_batch() {
    let create_model = |tips| Ordering::new(Variant::Production, tips, 4, 5);
    for (model, faulty_count) in [
        (create_model(Tips::NewChildren), 1),
        (create_model(SIBLINGS), 1),
        (create_model(LARGE_TREE), 1),
        (create_model(LARGE_TREE), 0),
        (
            Ordering::with_pipeline_depth(
                Variant::Production,
                BRANCHES,
                4,
                7,
                get_production_depth(),
            ),
            1,
        ),
    ] {
        let mut model = model.with_disk_fault(DiskFault::None);
        (model.faulty_count, model.records_logs) = (faulty_count, true);
        let count_refusals = |seed| {
            let mut refusal_count = 0;
            run_random_execution(&model, seed, |state| {
                refusal_count += check_restarts(&model, state)
            });
            refusal_count
        };
        assert!((0..5000).into_par_iter().map(count_refusals).sum::<usize>() > 0);
    }
}
