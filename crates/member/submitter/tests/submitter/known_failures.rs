//! Promises that the submitter does not yet keep. Each test is a known failure.

use std::time::Duration;

use silverbrook_client::get_unix_time_ms;
use silverbrook_mock_ledger::{Behaviour, create_transfer, start_ledger};
use silverbrook_submitter::{
    IdempotencyKey, KeyCache, Resolution, Submission, Submitter, SubmitterConfig,
};
use silverbrook_types::Call;

const TIMEOUT: Duration = Duration::from_secs(60);

fn create_call(key: &IdempotencyKey) -> Call {
    let operations = vec![create_transfer(500, false)];
    Call { key: Some(key.compute_digest()), operations, ..Call::default() }
}

/// Known failure: this hash has the digits of a UUIDv7 that is dated a year ahead.
#[tokio::test]
#[should_panic(expected = "Pruned")]
async fn hash_that_reads_as_a_postdated_uuid_is_paid() {
    let (_ledger, client, signer) = start_ledger([Behaviour::Honest; 4]).await;
    let directory = tempfile::tempdir().unwrap();
    let cache = KeyCache::open(directory.path()).unwrap();
    let submitter = Submitter::start(client, signer, cache, SubmitterConfig::default()).unwrap();
    let time_ms = get_unix_time_ms() + 365 * 86_400_000;
    let key = format!("{time_ms:012x}7f03a9d86894a57f9324").parse().unwrap();
    let handle = submitter.submit_call(Submission::new(&key, create_call(&key))).unwrap();
    let resolution = submitter.wait_for_resolution(&handle, TIMEOUT).await;
    assert!(matches!(resolution, Some(Resolution::Saved(_))), "{resolution:?}");
}
