//! A daily limit with several requests in flight, through several submitters.

use std::time::Duration;

use futures_util::future::join_all;
use silverbrook_mock_ledger::Behaviour::*;
use silverbrook_mock_ledger::{MockLedger, start_ledger};
use silverbrook_submitter::*;
use silverbrook_types::*;
use tempfile::tempdir;
use tokio::time::{sleep, timeout};

use crate::calls::{TIMEOUT, create_submission, start_submitter};

/// A request that spends up to 10 is concurrent, until 4,490 are spent.
const LIMIT: u64 = 5_120;

fn queue_call(submitter: &Submitter, key: &str, amount: u64) -> CallHandle {
    let submission = create_submission(key, amount);
    let submission = submission.with_owner(Owner::from_name("desk"), Some(Amount(LIMIT)));
    submitter.submit_call(submission).unwrap()
}

async fn is_paid(submitter: &Submitter, key: &str, amount: u64) -> bool {
    match submitter.wait_for_resolution(&queue_call(submitter, key, amount), TIMEOUT).await {
        Some(Resolution::Saved(record)) => record.is_paid(),
        Some(Resolution::Refused(..)) => false,
        other => panic!("{key} ended with {other:?}"),
    }
}

fn sum_executed_amounts(ledger: &MockLedger) -> u64 {
    sum_amounts(ledger.records.lock().executed.iter().flat_map(|request| &request.operations)).0
}

#[tokio::test]
async fn small_call_is_sent_while_an_earlier_one_has_no_result() {
    let ((ledger, ..), directory) = (start_ledger([Halted; 4]).await, tempdir().unwrap());
    let submitter = start_submitter(&ledger, directory.path(), false);
    for amount in 1..=3 {
        queue_call(&submitter, &amount.to_string(), amount);
        let has_amount = |body: &[u8]| {
            let signed: SignedRequest = borsh::from_slice(body).unwrap();
            sum_amounts(&signed.request.operations) == Amount(amount)
        };
        let wait_until_sent = async {
            while !ledger.records.lock().submissions.iter().any(|(_, _, body)| has_amount(body)) {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(TIMEOUT / 4, wait_until_sent).await.expect("the call waits for the earlier one");
    }
}

#[tokio::test]
async fn several_submitters_spend_exactly_the_limit() {
    let (ledger, ..) = start_ledger([Honest; 4]).await;
    let directories = [(); 3].map(|()| tempdir().unwrap());
    let submitters = directories.each_ref().map(|it| start_submitter(&ledger, it.path(), false));
    assert!(is_paid(&submitters[0], "first", 4_200).await);
    let pay_until_refused = async |caller: usize| {
        for index in 0.. {
            if !is_paid(&submitters[caller % 3], &format!("{caller}-{index}"), 5).await {
                return;
            }
        }
    };
    join_all((0..12).map(pay_until_refused)).await;
    assert_eq!(sum_executed_amounts(&ledger), LIMIT);
}

#[tokio::test]
async fn large_call_is_paid_beside_the_stream_of_small_calls_of_another_submitter() {
    let (ledger, ..) = start_ledger([Backlogged, Honest, Honest, Honest]).await;
    let directories = [(); 2].map(|()| tempdir().unwrap());
    let distant = start_submitter(&ledger, directories[0].path(), false);
    let client = ledger.create_client().pin_validator(ValidatorIndex(1)).unwrap();
    let signer = silverbrook_client::RequestSigner::new(&client, TransferKey::from_seed(&[0; 32]));
    let cache = KeyCache::open(directories[1].path()).unwrap();
    let nearby = Submitter::start(client, signer.unwrap(), cache, Default::default()).unwrap();
    let stream_calls = async {
        for index in 0..LIMIT / 2 {
            queue_call(&nearby, &index.to_string(), 1);
            sleep(Duration::from_millis(10)).await;
        }
    };
    let pay_large_call = async {
        while sum_executed_amounts(&ledger) == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        is_paid(&distant, "large", 1_000).await
    };
    tokio::select! {
        () = stream_calls => panic!("the large call waits until the stream ends"),
        is_paid = pay_large_call => assert!(is_paid),
    }
}
