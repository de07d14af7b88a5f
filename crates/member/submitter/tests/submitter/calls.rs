//! The submitter against validators that lie about the lane, or have pruned it.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use silverbrook_client::*;
use silverbrook_mock_ledger::Behaviour::*;
use silverbrook_mock_ledger::{MockLedger, create_transfer, start_ledger};
use silverbrook_submitter::*;
use silverbrook_types::*;
use tempfile::tempdir;

pub const TIMEOUT: Duration = Duration::from_secs(60);

pub fn start_submitter(
    ledger: &MockLedger,
    directory: &Path,
    ignores_pruned_keys: bool,
) -> Submitter {
    let client = ledger.create_client();
    let signer = RequestSigner::new(&client, TransferKey::from_seed(&[0; 32])).unwrap();
    let config = SubmitterConfig { ignores_pruned_keys, ..SubmitterConfig::default() };
    Submitter::start(client, signer, KeyCache::open(directory).unwrap(), config).unwrap()
}

pub async fn stop_submitter(submitter: Submitter, directory: &Path) {
    drop(submitter);
    while KeyCache::open(directory).is_err() {
        tokio::task::yield_now().await;
    }
}

pub fn create_submission(key: &str, amount: u64) -> Submission {
    let call = Call { operations: vec![create_transfer(amount, false)], ..Call::default() };
    Submission::new(&key.parse().unwrap(), call)
}

fn queue_key(submitter: &Submitter, key: &str) -> CallHandle {
    submitter.submit_call(create_submission(key, 1)).unwrap()
}

/// The daily limit is 600.
fn queue_limited_call(
    submitter: &Submitter,
    key: &str,
    amount: u64,
) -> Result<CallHandle, SubmitterError> {
    submitter.submit_call(
        create_submission(key, amount).with_owner(Owner::from_name("desk"), Some(Amount(600))),
    )
}

pub async fn submit_key(submitter: &Submitter, key: &str) -> Resolution {
    submitter.wait_for_resolution(&queue_key(submitter, key), TIMEOUT).await.unwrap()
}

pub(super) fn create_uuid(time_ms: u64) -> String {
    uuid::Builder::from_unix_timestamp_millis(time_ms, &[0; 10]).into_uuid().to_string()
}

#[tokio::test]
async fn lie_about_the_lane_does_not_make_an_empty_cache_pay_again() {
    for behaviour in [AltersValue, ForgesCertificate, Replays, ClaimsPruned, Silent] {
        let (ledger, ..) = start_ledger([Honest; 4]).await;
        let [first, second] = [(); 2].map(|()| tempdir().unwrap());
        let expected = submit_key(&start_submitter(&ledger, first.path(), false), "key").await;
        ledger.records.lock().behaviours[0] = behaviour;
        let actual = submit_key(&start_submitter(&ledger, second.path(), true), "key").await;
        assert_eq!((actual, ledger.records.lock().executed.len()), (expected, 1), "{behaviour:?}");
    }
}

#[tokio::test]
async fn calls_that_share_a_request_with_a_conflicting_key_are_signed_again() {
    let (ledger, ..) = start_ledger([Halted; 4]).await;
    let directories = [(); 2].map(|()| tempdir().unwrap());
    let [left, right] =
        directories.each_ref().map(|directory| start_submitter(&ledger, directory.path(), false));
    let calls = [(&left, "both"), (&left, "left"), (&right, "both"), (&right, "right")];
    calls.iter().for_each(|(submitter, key)| drop(queue_key(submitter, key)));
    while ledger.records.lock().submissions.windows(2).all(|pair| pair[0].2 == pair[1].2) {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    ledger.records.lock().behaviours = [Honest; 4];
    for (submitter, key) in calls {
        assert!(matches!(submit_key(submitter, key).await, Resolution::Saved(_)));
    }
    assert_eq!(submit_key(&left, "both").await, submit_key(&right, "both").await);
    let counts: Vec<_> =
        ledger.records.lock().executed.iter().map(|request| request.operations.len()).collect();
    assert_eq!(counts, [2, 1]);
}

#[tokio::test]
async fn conflicting_call_on_a_lagging_cache_does_not_hide_the_first_result() {
    let (ledger, ..) = start_ledger([Honest; 4]).await;
    let [first, second] = [(); 2].map(|()| tempdir().unwrap());
    let saved = submit_key(&start_submitter(&ledger, first.path(), false), "key").await;
    // On this single thread, the follower does not run before the three calls are pending.
    let (submitter, key) = (start_submitter(&ledger, second.path(), false), "key".parse().unwrap());
    let Resolution::Saved(record) = saved.clone() else { panic!("{saved:?}") };
    let call = Call { operations: vec![Operation::OpenAccount], ..Call::default() };
    for (handle, expected) in [
        (submitter.submit_call(Submission::new(&key, call)).unwrap(), Resolution::Conflict(record)),
        (queue_key(&submitter, "key"), saved.clone()),
        (submitter.find_call(&key, TIMEOUT).await.unwrap().unwrap(), saved),
    ] {
        assert_eq!(submitter.wait_for_resolution(&handle, TIMEOUT).await, Some(expected));
    }
}

#[tokio::test]
async fn unknown_keys_are_refused_until_pruned_history_is_restored() {
    let (ledger, ..) = start_ledger([Honest; 4]).await;
    let [own, other] = [(); 2].map(|()| tempdir().unwrap());
    let submitter = start_submitter(&ledger, own.path(), false);
    let cached = submit_key(&submitter, "cached").await;
    submitter.synchronize_cache(TIMEOUT).await.unwrap();
    ledger.records.lock().behaviours = [Halted; 4];
    let handle = queue_key(&submitter, "in-flight");
    assert_eq!(submitter.wait_for_resolution(&handle, Duration::ZERO).await, None);
    stop_submitter(submitter, own.path()).await;

    ledger.records.lock().behaviours = [Honest; 4];
    let (submitter, old_uuid) =
        (start_submitter(&ledger, other.path(), false), create_uuid(get_unix_time_ms()));
    let missed = submit_key(&submitter, "in-flight").await;
    submit_key(&submitter, &old_uuid).await;
    let pruned_before_ms = get_unix_time_ms() + 1;
    ledger.records.lock().pruned_before_ms = pruned_before_ms;
    for ignores_pruned_keys in [false, true] {
        let submitter = start_submitter(&ledger, own.path(), ignores_pruned_keys);
        assert_eq!(submit_key(&submitter, "cached").await, cached);
        assert_eq!(submit_key(&submitter, "in-flight").await, Resolution::Pruned);
        assert_eq!(submit_key(&submitter, &old_uuid).await, Resolution::Pruned);
        assert_ne!(submit_key(&submitter, "new").await == Resolution::Pruned, ignores_pruned_keys);
        let later = submit_key(&submitter, &create_uuid(pruned_before_ms + 2_000)).await;
        assert_ne!(later == Resolution::Pruned, ignores_pruned_keys);
        stop_submitter(submitter, own.path()).await;
    }

    ledger.records.lock().pruned_before_ms = 0;
    assert_eq!(submit_key(&start_submitter(&ledger, own.path(), false), "in-flight").await, missed);
    assert_eq!(ledger.records.lock().executed.len(), 5);
}

#[tokio::test]
async fn rebuilt_cache_honours_a_key_of_any_age_or_refuses_it() {
    let (ledger, client, signer) = start_ledger([Honest; 4]).await;
    let [first, second, third] = [(); 3].map(|()| tempdir().unwrap());
    let submitter = start_submitter(&ledger, first.path(), false);
    // The second key is from a draft of UUIDv7, and reads as the year 2203.
    let keys = ["order-1".to_owned(), create_uuid(7_360_000_000_000)];
    let expected = [submit_key(&submitter, &keys[0]).await, submit_key(&submitter, &keys[1]).await];
    let uuid = create_uuid(get_unix_time_ms() - 1);
    submit_key(&submitter, &uuid).await;

    let rebuild_cache = |directory: &Path| {
        let config =
            SubmitterConfig { key_retention: Duration::ZERO, ..SubmitterConfig::default() };
        Submitter::start(client.clone(), signer.clone(), KeyCache::open(directory).unwrap(), config)
            .unwrap()
    };
    let submitter = rebuild_cache(second.path());
    for (key, expected) in keys.iter().zip(expected) {
        assert_eq!(submit_key(&submitter, key).await, expected);
    }
    ledger.records.lock().pruned_before_ms = get_unix_time_ms() + 1;
    let submitter = rebuild_cache(third.path());
    let spellings =
        [uuid.replace('-', ""), format!("{{{uuid}}}"), format!("urn:uuid:{uuid}"), uuid];
    for key in keys.iter().chain(&spellings) {
        assert_eq!(submit_key(&submitter, key).await, Resolution::Pruned, "{key}");
    }
    assert_eq!(ledger.records.lock().executed.len(), 3);
}

#[tokio::test]
async fn hash_that_reads_as_an_old_uuid_is_paid() {
    let (ledger, ..) = start_ledger([Honest; 4]).await;
    let [first, second, third] = [(); 3].map(|()| tempdir().unwrap());
    let (submitter, hash) =
        (start_submitter(&ledger, first.path(), false), "0190c5d41b2e7f03a9d86894a57f9324");
    assert!(submitter.find_call(&hash.parse().unwrap(), TIMEOUT).await.unwrap().is_none());
    let expected = submit_key(&submitter, hash).await;
    assert!(matches!(expected, Resolution::Saved(_)), "{expected:?}");
    let old_uuid = submit_key(&submitter, &create_uuid(0x0190_c5d4_1b2e)).await;
    assert!(matches!(old_uuid, Resolution::Saved(_)), "{old_uuid:?}");
    assert_eq!(submit_key(&start_submitter(&ledger, second.path(), false), hash).await, expected);
    ledger.records.lock().pruned_before_ms = get_unix_time_ms() + 1;
    let rebuilt = start_submitter(&ledger, third.path(), true);
    assert_eq!(submit_key(&rebuilt, hash).await, Resolution::Pruned);
    assert_eq!(ledger.records.lock().executed.len(), 2);
}

#[tokio::test]
async fn key_of_a_command_is_in_its_cache_when_it_exits() {
    let (ledger, ..) = start_ledger([Honest; 4]).await;
    let directory = tempdir().unwrap();
    for key in ["first", "second", "third", "first"] {
        let submitter = start_submitter(&ledger, directory.path(), false);
        submitter.synchronize_cache(TIMEOUT).await.unwrap();
        let (resolution, _) =
            submitter.submit_request(create_submission(key, 1), TIMEOUT).await.unwrap();
        assert!(matches!(resolution, Some(Resolution::Saved(_))), "{key}: {resolution:?}");
        stop_submitter(submitter, directory.path()).await;
        ledger.records.lock().pruned_before_ms = get_unix_time_ms() + 1;
    }
    assert_eq!(ledger.records.lock().executed.len(), 3);
}

#[tokio::test]
async fn call_that_only_unsaved_calls_put_over_the_limit_is_not_refused() {
    let (ledger, ..) = start_ledger([Halted, Honest, Honest, Honest]).await;
    let [first, second] = [(); 2].map(|()| tempdir().unwrap());
    let start_pinned = |validator, directory: &Path| {
        let client = ledger.create_client().pin_validator(ValidatorIndex(validator)).unwrap();
        let signer = RequestSigner::new(&client, TransferKey::from_seed(&[0; 32])).unwrap();
        Submitter::start(
            client,
            signer,
            KeyCache::open(directory).unwrap(),
            SubmitterConfig::default(),
        )
        .unwrap()
    };
    let (slow, fast) = (start_pinned(0, first.path()), start_pinned(1, second.path()));
    let [other, shared] =
        ["other", "shared"].map(|key| queue_limited_call(&slow, key, 350).unwrap());
    while ledger.count_submissions(0) == 0 {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(slow.wait_for_resolution(&shared, Duration::from_secs(1)).await, None);

    let saved =
        fast.wait_for_resolution(&queue_limited_call(&fast, "shared", 350).unwrap(), TIMEOUT).await;
    assert!(matches!(saved, Some(Resolution::Saved(_))));
    assert_eq!(slow.wait_for_resolution(&shared, TIMEOUT).await, saved);
    // No refusal is reported until it is saved.
    assert_eq!(slow.wait_for_resolution(&other, Duration::from_secs(1)).await, None);
    ledger.records.lock().behaviours = [Honest; 4];
    let expected = RefusalCause::DailyLimit { spent: Amount(350), limit: Amount(600) };
    let refusal = slow.wait_for_resolution(&other, 3 * TIMEOUT).await;
    assert!(matches!(refusal, Some(Resolution::Refused(it, _)) if it == expected), "{refusal:?}");
}

#[tokio::test]
async fn limit_is_not_summed_over_pruned_history_and_is_exact_once_that_is_restored() {
    let (ledger, ..) = start_ledger([Honest; 4]).await;
    let [first, second] = [(); 2].map(|()| tempdir().unwrap());
    let intact = start_submitter(&ledger, first.path(), false);
    intact
        .wait_for_resolution(&queue_limited_call(&intact, "pruned", 500).unwrap(), TIMEOUT)
        .await
        .unwrap();
    intact.synchronize_cache(TIMEOUT).await.unwrap();
    ledger.records.lock().pruned_before_ms = get_unix_time_ms() + 1;

    let (rebuilt, key) =
        (start_submitter(&ledger, second.path(), true), create_uuid(get_unix_time_ms() + 5_000));
    let handle = queue_limited_call(&rebuilt, &key, 500).unwrap();
    let resolution = rebuilt.wait_for_resolution(&handle, TIMEOUT).await;
    assert!(matches!(resolution, Some(Resolution::Expired(_))), "{resolution:?}");
    assert!(matches!(queue_limited_call(&rebuilt, &key, 500), Err(SubmitterError::PrunedBudget)));
    intact
        .wait_for_resolution(&queue_limited_call(&intact, "kept", 7).unwrap(), TIMEOUT)
        .await
        .unwrap();
    rebuilt.synchronize_cache(TIMEOUT).await.unwrap();
    stop_submitter(rebuilt, second.path()).await;

    ledger.records.lock().pruned_before_ms = 0;
    let restored = start_submitter(&ledger, second.path(), false);
    assert_eq!(
        restored.read_spending(Owner::from_name("desk"), TIMEOUT).await.unwrap(),
        Amount(507)
    );
}

#[tokio::test]
async fn stale_validator_cannot_make_a_saved_key_unknown() {
    let (ledger, ..) = start_ledger([Honest; 4]).await;
    let [first, second] = [(); 2].map(|()| tempdir().unwrap());
    submit_key(&start_submitter(&ledger, first.path(), false), "key").await;
    ledger.records.lock().behaviours = [Replays, NotReady, NotReady, NotReady];
    let (submitter, key) = (start_submitter(&ledger, second.path(), false), "key".parse().unwrap());
    assert_eq!(submitter.synchronize_cache(TIMEOUT).await.unwrap(), Height(0));
    let result = submitter.find_call(&key, Duration::from_secs(2)).await;
    assert!(matches!(result, Err(SubmitterError::NoQuorum(_))));
    ledger.records.lock().behaviours = [Replays, Honest, Honest, Honest];
    assert!(submitter.find_call(&key, TIMEOUT).await.unwrap().is_some());
}

#[tokio::test]
async fn spellings_of_a_key_pay_once_in_any_order_and_count_once() {
    let (ledger, ..) = start_ledger([Honest; 4]).await;
    let directories = [(); 2].map(|()| tempdir().unwrap());
    let submitters =
        directories.each_ref().map(|directory| start_submitter(&ledger, directory.path(), false));
    let queue_call = |index: usize, key: &str| {
        (&submitters[index], queue_limited_call(&submitters[index], key, 10).unwrap())
    };
    let resolve_call = async |(submitter, handle): (&Submitter, CallHandle)| match submitter
        .wait_for_resolution(&handle, TIMEOUT)
        .await
    {
        Some(Resolution::Saved(record)) => (record.height, record.first_index),
        resolution => panic!("{resolution:?}"),
    };
    for [first, second] in [["a1", "a1,a1"], ["a2,a2", "a2"]] {
        let expected = resolve_call(queue_call(0, first)).await;
        assert_eq!(resolve_call(queue_call(1, second)).await, expected);
    }
    let mut positions = Vec::new();
    for call in [queue_call(0, "k,k"), queue_call(0, "k"), queue_call(1, "k,k,k")] {
        positions.push(resolve_call(call).await);
    }
    assert_eq!(positions, [positions[0]; 3]);
    let spent = submitters[0].read_spending(Owner::from_name("desk"), TIMEOUT).await;
    assert_eq!((spent.unwrap(), ledger.records.lock().executed.len()), (Amount(30), 3));
}

#[tokio::test]
async fn new_daily_limit_counts_what_the_owner_paid_without_one() {
    let ((ledger, ..), directory) = (start_ledger([Honest; 4]).await, tempdir().unwrap());
    let (submitter, owner) =
        (start_submitter(&ledger, directory.path(), false), Owner::from_name("desk"));
    let handle = submitter.submit_call(create_submission("first", 500).with_owner(owner, None));
    submitter.wait_for_resolution(&handle.unwrap(), TIMEOUT).await.unwrap();
    assert_eq!(submitter.read_spending(owner, TIMEOUT).await.unwrap(), Amount(500));
}

struct SwitchablePolicy(AtomicBool);

impl CallPolicy for SwitchablePolicy {
    fn is_permitted(&self, _: &Submission) -> bool {
        self.0.load(Ordering::SeqCst)
    }
}

#[tokio::test]
async fn signed_call_that_loses_its_permission_is_abandoned_with_an_unknown_result() {
    let ((ledger, client, signer), directory) =
        (start_ledger([Halted; 4]).await, tempdir().unwrap());
    let policy = Arc::new(SwitchablePolicy(true.into()));
    let config = SubmitterConfig { policy: Some(policy.clone()), ..SubmitterConfig::default() };
    let cache = KeyCache::open(directory.path()).unwrap();
    let submitter = Submitter::start(client, signer, cache, config).unwrap();
    let handle = queue_key(&submitter, "key");
    while ledger.records.lock().submissions.is_empty() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    policy.0.store(false, Ordering::SeqCst);
    assert_eq!(submitter.wait_for_resolution(&handle, 3 * TIMEOUT).await, None);
    assert_eq!(submitter.get_status().pending_call_count, 0);
    assert!(submitter.has_unexpired_attempt(&"key".parse().unwrap()));
}

fn append_restart(client: &Client, certificate: &FinalityCertificate) {
    client.epochs().append_trusted_seals(&[create_restart(client, certificate)]).unwrap();
}

fn create_restart(client: &Client, certificate: &FinalityCertificate) -> CertifiedSeal {
    let (height, header_digest) =
        (certificate.statement.height, certificate.statement.compute_digest());
    let actions = vec![Action::Restart { height, header_digest, time_repair: None }];
    let proposal =
        ChangeProposal { authority: Authority::Quorum, sequence: 0, expiry_ms: u64::MAX, actions };
    let digest = proposal.get_signing_digest(client.epochs().genesis_root());
    let approvals = (0..3).map(|index| Approval {
        member: MemberIndex(index.into()),
        signature: ApprovalSignature::OnlineKeys {
            transfer: TransferKey::from_seed(&[index; 32]).sign_digest(digest),
            identity: ValidatorKeys::from_seed(&[index; 32]).sign_identity(digest),
        },
    });
    let changes = vec![ApprovedChange { proposal, approvals: approvals.collect() }];
    let seal = Arc::new(Seal { changes, ..Seal::default() });
    CertifiedSeal { certificate: certificate.clone(), seal }
}

#[tokio::test]
async fn payment_that_a_restart_discarded_is_not_reported_as_saved() {
    let ((ledger, client, signer), directory) =
        (start_ledger([Honest; 4]).await, tempdir().unwrap());
    let start_on_cache = |client: &Client, signer| {
        let cache = KeyCache::open(directory.path()).unwrap();
        Submitter::start(client.clone(), signer, cache, SubmitterConfig::default()).unwrap()
    };
    let submitter = start_on_cache(&client, signer);
    let kept = submit_key(&submitter, "kept").await;
    let certificate = client.get_certificate(Height(1), TIMEOUT).await.unwrap();
    submit_key(&submitter, "discarded").await;
    submitter.record_height(submitter.synchronize_cache(TIMEOUT).await.unwrap()).await;
    ledger.records.lock().behaviours = [Paused; 4];
    append_restart(&client, &certificate);
    let result = submitter.submit_call(create_submission("discarded", 1));
    assert!(matches!(result, Err(SubmitterError::DiscardedHeight(Height(2)))));
    stop_submitter(submitter, directory.path()).await;

    let client = ledger.create_client();
    append_restart(&client, &certificate);
    let signer = RequestSigner::new(&client, TransferKey::from_seed(&[0; 32])).unwrap();
    let submitter = start_on_cache(&client, signer);
    assert_eq!(
        (submit_key(&submitter, "kept").await, client.get_verified_height()),
        (kept, Height(1))
    );
    let handle = queue_key(&submitter, "discarded");
    assert_eq!(submitter.wait_for_resolution(&handle, Duration::ZERO).await, None);
}

#[tokio::test]
async fn restart_below_a_known_seal_fails_the_submitter() {
    let ((ledger, client, signer), directory) =
        (start_ledger([Honest; 4]).await, tempdir().unwrap());
    let restart = create_restart(&client, &client.epochs().get_genesis_certificate());
    client.epochs().append_seals(&[ledger.retire_keys([2, 3])]).unwrap();
    ledger.records.lock().seals = vec![restart];
    let cache = KeyCache::open(directory.path()).unwrap();
    let submitter = Submitter::start(client, signer, cache, SubmitterConfig::default()).unwrap();
    let failure = tokio::time::timeout(TIMEOUT, submitter.wait_for_failure()).await;
    assert!(matches!(failure, Ok(SubmitterError::DiscardedHeight(_))));
}

#[tokio::test]
async fn key_with_a_backslash_is_found_if_an_earlier_release_paid_it_and_is_otherwise_unsent() {
    let (ledger, client, signer) = start_ledger([Honest; 4]).await;
    let parse_key = |text: &str| text.parse::<IdempotencyKey>().unwrap();
    let call = Call { operations: vec![create_transfer(1, false)], ..Call::default() };
    let earlier = [r"a\\b", r"c\d"]
        .map(|text| Call { key: Some(parse_key(text).compute_digest()), ..call.clone() });
    let expiry_ms = client.compute_expiry_ms(TIMEOUT);
    let request = signer.sign_calls(earlier, Lane::Keys, Default::default(), expiry_ms);
    client.submit_request(request.unwrap(), TIMEOUT).await;
    let directory = tempdir().unwrap();
    let submitter = start_submitter(&ledger, directory.path(), false);
    for text in [r"a\\b", r#""a\\b""#, r"c\d", r#""c\\d""#, r#""c\d""#, r"c\d,c\d"] {
        assert!(submitter.find_call(&parse_key(text), TIMEOUT).await.unwrap().is_some(), "{text}");
        assert!(matches!(submit_key(&submitter, text).await, Resolution::Saved(_)), "{text}");
    }
    for text in [r"e\f", r#""e\\f""#, r#""e\"f""#, r"e\f,e\f", r#""e\f""#] {
        let resolution = submit_key(&submitter, text).await;
        assert_eq!(resolution, Resolution::Unsent(UnsentReason::Backslash), "{text}");
    }
    assert_eq!(ledger.records.lock().executed.len(), 1);
}
