//! Keys of any form and date, while validators prune and caches are lost.

use std::path::Path;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use silverbrook_client::{RequestSigner, get_unix_time_ms};
use silverbrook_mock_ledger::{Behaviour, MockLedger, start_ledger};
use silverbrook_submitter::{KeyCache, Resolution, Submitter, SubmitterConfig};
use silverbrook_types::TransferKey;
use tempfile::tempdir;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::calls::{create_submission, create_uuid, start_submitter, stop_submitter, submit_key};

const DAY_MS: i64 = 86_400_000;
const TIMEOUT: Duration = Duration::from_secs(60);
const SEED_COUNT: u64 = 16;
const STEP_COUNT: usize = 25;

fn start_with_retention(
    ledger: &MockLedger,
    directory: &Path,
    key_retention: Duration,
) -> Submitter {
    let client = ledger.create_client();
    let signer = RequestSigner::new(&client, TransferKey::from_seed(&[0; 32])).unwrap();
    let config = SubmitterConfig { key_retention, ..SubmitterConfig::default() };
    Submitter::start(client, signer, KeyCache::open(directory).unwrap(), config).unwrap()
}

/// A text, a UUIDv4, or a UUIDv7 in some format, which is dated from two years ago to centuries ahead.
fn generate_key(rng: &mut StdRng) -> String {
    let lead_days = [-700, -66, -31, -1, 0, 2, 10, 59, 365, 70_000].choose(rng).unwrap();
    let time_ms = get_unix_time_ms().saturating_add_signed(lead_days * DAY_MS);
    let uuid = uuid::Builder::from_unix_timestamp_millis(time_ms, &rng.random()).into_uuid();
    match rng.random_range(0..6) {
        0 => format!("invoice-{}", rng.random::<u64>()),
        1 => uuid::Builder::from_random_bytes(rng.random()).into_uuid().to_string(),
        2 => uuid.simple().to_string(),
        3 => format!("uuid:{uuid}"),
        _ => uuid.to_string(),
    }
}

/// Returns how many retries got their result, and how many were refused although no history was lacking.
async fn run_schedule(seed: u64) -> [usize; 2] {
    let (ledger, ..) = start_ledger([Behaviour::Honest; 4]).await;
    let (mut rng, mut directory) = (StdRng::seed_from_u64(seed), tempdir().unwrap());
    let (mut paid, mut counts) = (Vec::<(String, Resolution)>::new(), [0; 2]);
    for step in 0..STEP_COUNT {
        // Otherwise the member's validator is wiped, and not refilled yet.
        let has_own_log = rng.random_bool(0.8);
        ledger.records.lock().has_own_log = has_own_log;
        if rng.random_bool(0.3) {
            ledger.records.lock().pruned_before_ms = get_unix_time_ms() + 1;
        }
        if rng.random_bool(0.3) {
            directory = tempdir().unwrap();
        }
        let key_retention = Duration::from_hours(*[0, 720].choose(&mut rng).unwrap());
        let submitter = start_with_retention(&ledger, directory.path(), key_retention);
        let key = generate_key(&mut rng);
        match submit_key(&submitter, &key).await {
            saved @ Resolution::Saved(_) => paid.push((key, saved)),
            Resolution::Pruned if !has_own_log => {}
            other => panic!("seed {seed}, step {step}: the new key {key} got {other:?}"),
        }
        for (key, expected) in &paid {
            match submit_key(&submitter, key).await {
                Resolution::Pruned => counts[1] += usize::from(has_own_log),
                actual => {
                    assert_eq!(&actual, expected, "seed {seed}, step {step}: {key} is paid twice");
                    counts[0] += 1;
                }
            }
        }
        assert_eq!(ledger.records.lock().executed.len(), paid.len(), "seed {seed}, step {step}");
        stop_submitter(submitter, directory.path()).await;
    }
    counts
}

#[tokio::test(flavor = "multi_thread")]
async fn each_paid_key_returns_its_result_or_is_refused_and_each_new_key_is_paid() {
    let counts = JoinSet::from_iter((0..SEED_COUNT).map(run_schedule)).join_all().await;
    let [result_count, dropped_count] =
        [0, 1].map(|index| counts.iter().map(|it| it[index]).sum::<usize>());
    assert!(
        dropped_count > 0 && result_count > dropped_count,
        "{result_count} and {dropped_count}"
    );
}

#[tokio::test]
async fn postdated_key_returns_its_result_after_pruning() {
    let (ledger, ..) = start_ledger([Behaviour::Honest; 4]).await;
    let [first, second] = [(); 2].map(|()| tempdir().unwrap());
    let hash = format!("{:012x}7f03a9d86894a57f9324", get_unix_time_ms() + 365 * DAY_MS as u64);
    let keys = [hash, create_uuid(get_unix_time_ms() + 10 * DAY_MS as u64)];
    let submitter = start_submitter(&ledger, first.path(), false);
    let expected = [submit_key(&submitter, &keys[0]).await, submit_key(&submitter, &keys[1]).await];
    assert!(matches!(expected, [Resolution::Saved(_), Resolution::Saved(_)]), "{expected:?}");
    ledger.records.lock().pruned_before_ms = get_unix_time_ms() + 1;
    ledger.records.lock().has_own_log = true;
    let rebuilt = start_submitter(&ledger, second.path(), false);
    for (key, expected) in keys.iter().zip(expected) {
        assert_eq!(submit_key(&rebuilt, key).await, expected);
    }
}

#[tokio::test]
async fn running_submitter_fills_its_gap_once_the_own_validator_has_the_history() {
    let (ledger, ..) = start_ledger([Behaviour::Honest; 4]).await;
    let [first, second] = [(); 2].map(|()| tempdir().unwrap());
    let expected = submit_key(&start_submitter(&ledger, first.path(), false), "paid").await;
    ledger.records.lock().pruned_before_ms = get_unix_time_ms() + 1;
    let submitter = start_submitter(&ledger, second.path(), false);
    for key in ["paid", &create_uuid(get_unix_time_ms() + 60_000)] {
        assert_eq!(submit_key(&submitter, key).await, Resolution::Pruned);
    }
    ledger.records.lock().has_own_log = true;
    // The key can be checked now, although the submitter has yet to read it.
    let handle = submitter.submit_call(create_submission("paid", 1)).unwrap();
    assert_ne!(submitter.wait_for_resolution(&handle, TIMEOUT).await, Some(Resolution::Pruned));
    let wait_for_refill = async {
        while submitter.get_status().refuses_unknown_keys {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, wait_for_refill).await.expect("the gap stays");
    assert_eq!(submit_key(&submitter, "paid").await, expected);
    assert!(matches!(submit_key(&submitter, "new").await, Resolution::Saved(_)));
}
