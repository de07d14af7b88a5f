//! A refusal is on the ledger, so it is final for every writer.

use std::time::Duration;

use futures_util::future::join_all;
use silverbrook_client::{Completion, DEFAULT_EXPIRY, RequestSigner};
use silverbrook_mock_ledger::Behaviour::*;
use silverbrook_mock_ledger::{create_transfer, start_ledger};
use silverbrook_submitter::*;
use silverbrook_types::*;
use tempfile::tempdir;

use crate::calls::{TIMEOUT, create_submission, start_submitter, submit_key};

fn create_call(key: &IdempotencyKey) -> Call {
    let operations = vec![create_transfer(500, false)];
    Call { key: Some(key.compute_digest()), operations, ..Call::default() }
}

async fn refuse_key(submitter: &Submitter, key: &str) -> Resolution {
    submitter.refuse_call(create_submission(key, 1), TIMEOUT).await.unwrap().unwrap()
}

/// The held request stands for one under limits that this host never read.
#[tokio::test]
async fn held_request_of_an_unknown_writer_does_not_execute_after_a_refusal() {
    let (_ledger, client, signer) = start_ledger([Honest; 4]).await;
    let (directory, key) = (tempdir().unwrap(), "key".parse().unwrap());
    let expiry_ms = client.compute_expiry_ms(DEFAULT_EXPIRY);
    let held = signer.sign_calls([create_call(&key)], Lane::Keys, Height(0), expiry_ms).unwrap();
    let (cache, config) = (KeyCache::open(directory.path()).unwrap(), SubmitterConfig::default());
    let submitter = Submitter::start(client.clone(), signer, cache, config).unwrap();
    let submission = Submission::new(&key, create_call(&key));
    let handle =
        submitter.submit_call(submission.with_owner(Owner::from_name("desk"), Some(Amount(100))));
    let resolution = submitter.wait_for_resolution(&handle.unwrap(), TIMEOUT).await;
    assert!(matches!(resolution, Some(Resolution::LimitExceeded { .. })), "{resolution:?}");
    let completion = client.submit_request(held, Duration::from_secs(3)).await;
    assert!(!matches!(completion, Completion::Saved(_)), "the refused call executed");
}

#[tokio::test]
async fn writer_abandons_the_attempt_that_it_accepted_before_a_refusal_and_pays_a_later_one() {
    for (held_key, refused_key) in [("key", "key"), ("key,key", "key"), ("key", "key,key")] {
        let (ledger, ..) = start_ledger([Halted, Honest, Honest, Honest]).await;
        let directories = [tempdir().unwrap(), tempdir().unwrap()];
        let [slow, fast] = [0, 1].map(|index| {
            let client = ledger.create_client().pin_validator(ValidatorIndex(index)).unwrap();
            let signer = RequestSigner::new(&client, TransferKey::from_seed(&[0; 32])).unwrap();
            let cache = KeyCache::open(directories[usize::from(index)].path()).unwrap();
            Submitter::start(client, signer, cache, SubmitterConfig::default()).unwrap()
        });
        let held = slow.submit_call(create_submission(held_key, 1)).unwrap();
        while ledger.count_submissions(0) == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(refuse_key(&fast, refused_key).await, Resolution::Refused);
        ledger.records.lock().behaviours = [Honest; 4];
        assert_eq!(slow.wait_for_resolution(&held, TIMEOUT).await, Some(Resolution::Refused));
        let repeated = create_submission(held_key, 1).with_accepted_height(Height(0));
        let handle = slow.submit_call(repeated).unwrap();
        assert_eq!(slow.wait_for_resolution(&handle, TIMEOUT).await, Some(Resolution::Refused));
        assert_eq!(ledger.records.lock().executed.len(), 1);
        assert!(matches!(submit_key(&slow, held_key).await, Resolution::Saved(_)));
    }
}

#[tokio::test]
async fn refusal_claims_no_key_and_replaces_no_payment() {
    let (ledger, ..) = start_ledger([Honest; 4]).await;
    let [first, second] = [(); 2].map(|()| tempdir().unwrap());
    let submitter = start_submitter(&ledger, first.path(), false);
    for expected_count in [1, 2] {
        assert_eq!(refuse_key(&submitter, "key").await, Resolution::Refused);
        assert_eq!(ledger.records.lock().executed.len(), expected_count);
    }
    assert!(submitter.find_call(&"key".parse().unwrap(), TIMEOUT).await.unwrap().is_none());
    let paid = submit_key(&submitter, "key").await;
    assert!(matches!(&paid, Resolution::Saved(record) if record.is_paid()), "{paid:?}");
    let rebuilt = start_submitter(&ledger, second.path(), false);
    assert_eq!(refuse_key(&rebuilt, "key").await, paid);
    assert_eq!(ledger.records.lock().executed.len(), 3);
}

#[tokio::test]
async fn owner_beyond_its_rate_of_refusals_delays_no_other() {
    let ((ledger, ..), directory) = (start_ledger([Honest; 4]).await, tempdir().unwrap());
    let submitter = start_submitter(&ledger, directory.path(), false);
    let refuse_as = async |name, index: u32| {
        let submission = create_submission(&format!("key-{index}"), 1);
        let owned = submission.with_owner(Owner::from_name(name), None);
        submitter.refuse_call(owned, TIMEOUT).await.unwrap().unwrap()
    };
    let resolutions = join_all((0..3_000).map(|index| refuse_as("reader", index))).await;
    assert!(resolutions[..1_000].iter().all(|resolution| *resolution == Resolution::Refused));
    assert!(resolutions.contains(&Resolution::Unsent(UnsentReason::TooManyRefusals)));
    assert_eq!(refuse_as("desk", 3_000).await, Resolution::Refused);
}
