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
    let refusal =
        submitter.refuse_call(create_submission(key, 1), RefusalCause::CallLimit, TIMEOUT);
    refusal.await.unwrap().unwrap()
}

fn is_refused(resolution: &Resolution) -> bool {
    matches!(resolution, Resolution::Refused(RefusalCause::CallLimit, _))
}

async fn pay_call(submitter: &Submitter, submission: Submission) -> Resolution {
    let handle = submitter.submit_call(submission).unwrap();
    submitter.wait_for_resolution(&handle, TIMEOUT).await.unwrap()
}

/// A cache that format version 5 has filled keeps only the annotations that it knows.
#[tokio::test]
async fn missed_deadline_has_an_annotation_that_earlier_releases_keep() {
    let ((ledger, ..), directory) = (start_ledger([Honest; 4]).await, tempdir().unwrap());
    let (submitter, owner) =
        (start_submitter(&ledger, directory.path(), false), Owner::from_name("desk"));
    let submission = create_submission("key", 1).with_owner(owner, None);
    let missed = pay_call(&submitter, submission.clone().with_deadline(Some(1))).await;
    let Resolution::DeadlinePassed(record) = &missed else { panic!("{missed:?}") };
    assert_eq!(record.annotation, Some(Annotation::Owner(owner)));
    assert_eq!(pay_call(&submitter, submission).await, missed);
}

#[tokio::test]
async fn refusal_ends_no_call_of_another_owner() {
    let ((ledger, ..), directory) = (start_ledger([Honest; 4]).await, tempdir().unwrap());
    let submitter = start_submitter(&ledger, directory.path(), false);
    let create = |name| create_submission("key", 1).with_owner(Owner::from_name(name), None);
    // The payment waits behind the refusal, which has its key and contents.
    let (refused, paid) = tokio::join!(
        biased;
        submitter.refuse_call(create("reader"), RefusalCause::CallLimit, TIMEOUT),
        pay_call(&submitter, create("desk")),
    );
    assert!(refused.unwrap().is_some());
    assert!(matches!(&paid, Resolution::Saved(record) if record.is_paid()), "{paid:?}");
}

#[tokio::test]
async fn near_deadline_does_not_expire_the_request_of_a_later_one() {
    let ((ledger, ..), directory) = (start_ledger([Honest; 4]).await, tempdir().unwrap());
    let submitter = start_submitter(&ledger, directory.path(), false);
    submitter.synchronize_cache(TIMEOUT).await.unwrap();
    let now_ms = silverbrook_client::get_unix_time_ms();
    let calls = [("early", 1_000), ("late", 4_900)].map(|(key, offset_ms)| {
        pay_call(&submitter, create_submission(key, 1).with_deadline(Some(now_ms + offset_ms)))
    });
    join_all(calls).await;
    let late_key = Some("late".parse::<IdempotencyKey>().unwrap().compute_digest());
    for (.., body) in &ledger.records.lock().submissions {
        let request = borsh::from_slice::<SignedRequest>(body).unwrap().request;
        let has_late_call = request.iterate_calls().any(|(_, call)| call.key == late_key);
        assert!(!has_late_call || request.expiry_ms >= now_ms + 4_900);
    }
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
    assert!(
        matches!(resolution, Some(Resolution::Refused(RefusalCause::DailyLimit { .. }, _))),
        "{resolution:?}"
    );
    let completion = client.submit_request(held, Duration::from_secs(3)).await;
    assert!(!matches!(completion, Completion::Saved(_)), "the refused call executed");
}

#[tokio::test]
async fn writer_refuses_the_same_call_before_and_after_a_refusal_and_pays_a_corrected_one() {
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
        let refused = refuse_key(&fast, refused_key).await;
        assert!(is_refused(&refused), "{refused:?}");
        ledger.records.lock().behaviours = [Honest; 4];
        assert_eq!(slow.wait_for_resolution(&held, TIMEOUT).await.as_ref(), Some(&refused));
        assert_eq!(submit_key(&slow, held_key).await, refused);
        assert_eq!(ledger.records.lock().executed.len(), 1);
        assert!(matches!(
            pay_call(&slow, create_submission(held_key, 2)).await,
            Resolution::Saved(_)
        ));
    }
}

#[tokio::test]
async fn refusal_claims_no_key_and_replaces_no_payment() {
    let (ledger, ..) = start_ledger([Honest; 4]).await;
    let [first, second] = [(); 2].map(|()| tempdir().unwrap());
    let submitter = start_submitter(&ledger, first.path(), false);
    for expected_count in [1, 2] {
        assert!(is_refused(&refuse_key(&submitter, "key").await));
        assert_eq!(ledger.records.lock().executed.len(), expected_count);
    }
    assert!(submitter.find_call(&"key".parse().unwrap(), TIMEOUT).await.unwrap().is_none());
    let paid = pay_call(&submitter, create_submission("key", 2)).await;
    assert!(matches!(&paid, Resolution::Saved(record) if record.is_paid()), "{paid:?}");
    let rebuilt = start_submitter(&ledger, second.path(), false);
    let refusal =
        rebuilt.refuse_call(create_submission("key", 2), RefusalCause::CallLimit, TIMEOUT);
    assert_eq!(refusal.await.unwrap(), Some(paid));
    assert_eq!(ledger.records.lock().executed.len(), 3);
}

#[tokio::test]
async fn owner_beyond_its_rate_of_refusals_delays_no_other() {
    let ((ledger, ..), directory) = (start_ledger([Honest; 4]).await, tempdir().unwrap());
    let submitter = start_submitter(&ledger, directory.path(), false);
    let refuse_as = async |name, index: u32| {
        let submission = create_submission(&format!("key-{index}"), 1);
        let owned = submission.with_owner(Owner::from_name(name), None);
        submitter.refuse_call(owned, RefusalCause::CallLimit, TIMEOUT).await.unwrap().unwrap()
    };
    let resolutions = join_all((0..3_000).map(|index| refuse_as("reader", index))).await;
    assert!(resolutions[..1_000].iter().all(is_refused));
    assert!(resolutions.contains(&Resolution::Unsent(UnsentReason::TooManyRefusals)));
    assert!(is_refused(&refuse_as("desk", 3_000).await));
}
