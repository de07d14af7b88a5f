//! Keeps the gateway from calling a key unpaid that `submit` has paid as the name of a run.
//!
//! It reads the payment index on a thread of its own, so a look-up does not wait for the check of a file.

use std::convert::Infallible;
use std::sync::Arc;

use silverbrook_api::{ErrorCode, Problem};
use silverbrook_runs::{FileRefusal, check_unpaid_keys, format_time};
use silverbrook_submitter::IdempotencyKey;
use silverbrook_types::Height;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::timeout;

use crate::paid_rows::{IndexAccess, MAX_QUEUED_SEARCHES, describe_failure, run_on_thread};
use crate::reads::READ_TIMEOUT;

type Search = (IdempotencyKey, oneshot::Sender<Result<(), Problem>>);

pub struct RunNameFinder {
    sender: mpsc::Sender<Search>,
    searches: Arc<Mutex<mpsc::Receiver<Search>>>,
    access: Arc<IndexAccess>,
}

impl RunNameFinder {
    pub fn new(access: Arc<IndexAccess>) -> Self {
        let (sender, searches) = mpsc::channel(MAX_QUEUED_SEARCHES);
        Self { sender, searches: Arc::new(Mutex::new(searches)), access }
    }

    /// Fails if a run with the name `key` may have paid a row through `min_height`, which a quorum has confirmed.
    pub async fn check_name_unused(
        &self,
        key: &IdempotencyKey,
        min_height: Height,
    ) -> Result<(), Problem> {
        self.access.ledger.client().raise_verified_height(min_height);
        let (result, receiver) = oneshot::channel();
        let answer = async {
            self.sender.send((key.clone(), result)).await.ok()?;
            receiver.await.ok()
        };
        timeout(READ_TIMEOUT, answer).await.ok().flatten().ok_or_else(|| {
            describe_failure(format_args!("it did not finish within {READ_TIMEOUT:?}"))
        })?
    }

    pub async fn run_worker(&self) -> Infallible {
        let (searches, access) = (self.searches.clone(), self.access.clone());
        run_on_thread(async move || answer_searches(&mut *searches.lock().await, &access).await)
            .await
    }
}

/// Says nothing about the run's rows, whose accounts the token may lack.
pub fn describe_used_name() -> Problem {
    let detail = "the key names a run of `silverbrook submit`, which has paid; repeat that command to get its \
                  result, or give a new payment a new key";
    Problem::new(ErrorCode::RequestConflict, detail)
}

/// All waiting searches share one read of the ledger.
async fn answer_searches(
    receiver: &mut mpsc::Receiver<Search>,
    access: &IndexAccess,
) -> Infallible {
    let earliest_payment_ms = if access.ignores_pruned { u64::MAX } else { 0 };
    loop {
        let mut searches = Vec::new();
        receiver.recv_many(&mut searches, MAX_QUEUED_SEARCHES).await;
        let (keys, results): (Vec<_>, Vec<_>) = searches.into_iter().unzip();
        let check = async {
            let index = access.open_index()?;
            let refusals = check_unpaid_keys(&access.ledger, &index, &keys, earliest_payment_ms);
            refusals.await.map_err(describe_failure)
        };
        let refusals = check.await;
        for (key_index, result) in results.into_iter().enumerate() {
            _ = result.send(match refusals.as_ref().map(|refusals| &refusals[key_index]) {
                Ok(Some(FileRefusal::UsedName)) => Err(describe_used_name()),
                Ok(Some(FileRefusal::Uncovered { end_ms })) => Err(describe_gap(*end_ms)),
                Ok(Some(FileRefusal::Matches(_)) | None) => Ok(()),
                Err(problem) => Err(problem.clone()),
            });
        }
    }
}

fn describe_gap(end_ms: u64) -> Problem {
    let detail = format!(
        "this call sent nothing, but the key may name a run of `silverbrook submit`: the validators pruned the \
         member's runs up to {} before this gateway read them. Start the member's validator, or run `history \
         refill` on a wiped one",
        format_time(end_ms)
    );
    Problem::new(ErrorCode::HistoryPruned, detail)
}
