//! No writer of a budget and no caller waits without bound.

use std::sync::Arc;
use std::time::Duration;

use silverbrook_mock_ledger::{Behaviour, MockLedger, create_transfer, start_ledger};
use silverbrook_submitter::{
    KeyCache, Owner, Submission, Submitter, SubmitterConfig, SubmitterError,
};
use silverbrook_types::{Amount, Call, Height};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(60);

async fn start_submitter(
    store_state: impl Fn() + Send + Sync + 'static,
) -> (Submitter, Arc<MockLedger>, TempDir) {
    let (ledger, client, signer) = start_ledger([Behaviour::Honest; 4]).await;
    client.set_state_store(move |_| store_state());
    let directory = tempfile::tempdir().unwrap();
    let (cache, config) = (KeyCache::open(directory.path()).unwrap(), SubmitterConfig::default());
    (Submitter::start(client, signer, cache, config).unwrap(), ledger, directory)
}

async fn wait_until(mut is_done: impl FnMut() -> bool) {
    let poll = async {
        while !is_done() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(TIMEOUT, poll).await.unwrap();
}

#[tokio::test]
async fn writer_with_a_standing_queue_of_large_calls_leaves_others_a_turn_at_the_budget() {
    let (submitter, ledger, _directory) = start_submitter(|| ()).await;
    let mut keys = (0_u32..).map(|index| index.to_string().parse().unwrap());
    wait_until(|| {
        // It exceeds the share of a concurrent request, and is rejected, so it spends nothing.
        let operations = vec![create_transfer(u64::MAX / 500, false)];
        let call = Call { operations, ..Call::default() };
        let submission = Submission::new(&keys.next().unwrap(), call);
        let limited = submission.with_owner(Owner::from_name("desk"), Some(Amount(u64::MAX)));
        submitter.submit_call(limited).unwrap();
        let submissions = &ledger.records.lock().submissions;
        submissions.windows(2).any(|pair| pair[1].1 - pair[0].1 >= Duration::from_millis(400))
    })
    .await;
}

#[tokio::test]
async fn submitter_is_not_ready_while_a_write_hangs() {
    let disk = Arc::new(tokio::sync::Mutex::new(()));
    let hang = disk.clone().lock_owned().await;
    let (submitter, _ledger, _directory) =
        start_submitter(move || drop(disk.blocking_lock())).await;
    let call = Call { operations: vec![create_transfer(1, false)], ..Call::default() };
    submitter
        .submit_request(Submission::new(&"key".parse().unwrap(), call), TIMEOUT)
        .await
        .unwrap();
    let observe_hang = async {
        wait_until(|| {
            matches!(submitter.check_readiness(), Err(SubmitterError::StalledDisk { .. }))
        })
        .await;
        drop(hang);
    };
    tokio::join!(submitter.record_height(Height(1)), observe_hang);
    wait_until(|| submitter.check_readiness().is_ok()).await;
}
