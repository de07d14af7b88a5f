//! Tests of each part alone. A test's prefix is the rule of `docs/protocol.md` that it checks.
#![allow(clippy::unwrap_used)]

mod fairness;
mod forwarder;
mod history;
mod leader_queue;
mod merging;
mod reporter;
mod reports;

use std::sync::Arc;

use silverbrook_simulator::mocks;
use silverbrook_types::*;

use crate::{Deadlines, LeaderClock, RequestHistory};

const EXPIRY_MS: u64 = 60_000;
/// The deadline is 1 s, and the quantum 100.
const DEADLINES: Deadlines = Deadlines {
    timeout_ms: 1000,
    load_ms: 0,
    fair_share: 200,
    total_share: 80_000,
    clock: LeaderClock { stopped_ms: 0, term_start_ms: 0, finalized_ms: 0, unseen_ms: 0 },
};

fn create_time(time_ms: u64) -> Time {
    Time { monotonic_ms: time_ms, unix_ms: time_ms }
}

fn create_committee(size: u16) -> Committee {
    mocks::create_committee(0, size, Arc::default())
}

fn create_history() -> RequestHistory {
    RequestHistory::new(RecoveredState::default(), 0)
}

fn create_request(member: u16, id: u128, cost: usize) -> SignedRequest {
    let key = RequestKey { member: MemberIndex(member), id: RequestId(id.to_le_bytes()) };
    let request = Request::new(key, EXPIRY_MS, vec![Operation::OpenAccount; cost - 4]);
    mocks::sign_request(request, create_committee(4).genesis_root())
}

/// Under rules version 1, which also lets two requests with one id differ in their expiry.
fn verify_request(signed: SignedRequest) -> Verified<SignedRequest> {
    let members = mocks::create_members(&create_committee(4), Arc::default());
    signed.verify(&members.with_rules_version(1)).unwrap()
}

fn list_ids<'a>(requests: impl IntoIterator<Item = &'a SignedRequest>) -> Vec<u128> {
    requests.into_iter().map(|signed| u128::from_le_bytes(signed.request.key.id.0)).collect()
}

fn create_batch(height: u64, timestamp_ms: u64, requests: &[SignedRequest]) -> Arc<ChainBatch> {
    let parent = BatchRef { height: Height(height - 1), id: BatchId::default() };
    Arc::new(ChainBatch::new(parent, timestamp_ms, Arc::new(Batch::new(requests.to_vec()))))
}

fn create_finalized_event(batch: &ChainBatch) -> ChainEvent {
    let (ledger, signers, signature, outcomes) = Default::default();
    let statement = FinalityHeader {
        height: batch.height,
        timestamp_ms: batch.timestamp_ms,
        ..FinalityHeader::genesis(ledger)
    };
    let (certificate, batch) = (Certificate { statement, signers, signature }, batch.batch.clone());
    ChainEvent::Finalized(Arc::new(FinalizedBatch {
        certificate,
        batch,
        outcomes,
        checkpoint: None,
        history: None,
    }))
}
