//! Finds the rows of a file that match the member's payments, in a payment index like that of `submit`.
//!
//! The first search creates the index. From then on it follows the member's checked payments, and after the first
//! check of a file also those of programs.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use silverbrook_api::{ErrorCode, Problem};
use silverbrook_client::{Client, HistoryReader, RequestSigner};
use silverbrook_runs::{
    ClientLedger, FileCheck, Index, PaymentFile, RunError, SavedCall, SavedIds, Turn, Waivers,
    check_keyed_file, compare_saved_ids, get_index_directory,
};
use silverbrook_submitter::IdempotencyKey;
use silverbrook_types::{Height, Operation, Transfer, ValidatorIndex};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::timeout;

use crate::reads::READ_TIMEOUT;
use crate::tokens::Token;
use crate::{GatewayConfig, RETRY_AFTER_MS};

/// For one file. The index goes on reading the ledger after that.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);
/// Without a search, the index is brought up to date this often.
const UPDATE_INTERVAL: Duration = Duration::from_secs(10);
pub const MAX_QUEUED_SEARCHES: usize = 256;

pub struct PaidRowFinder {
    sender: mpsc::Sender<Search>,
    worker: Arc<Worker>,
}

/// The payment index, and the ledger that it follows.
pub struct IndexAccess {
    pub ledger: ClientLedger,
    pub ignores_pruned: bool,
    directory: PathBuf,
}

struct Worker {
    searches: Mutex<mpsc::Receiver<Search>>,
    access: Arc<IndexAccess>,
}

struct Search {
    /// A call that has ended frees its file.
    file: Weak<PaymentFile>,
    task: Task,
}

/// Each `result` is closed once the call has timed out, which cancels the search.
enum Task {
    CheckFile(FileQuery, oneshot::Sender<Result<FileCheck, Problem>>),
    CompareIds(SavedCall, oneshot::Sender<Result<SavedIds, Problem>>),
}

/// One attempt at a file whose key is unused.
pub struct FileQuery {
    pub key: IdempotencyKey,
    pub token: Arc<Token>,
    pub is_repeat: bool,
    pub ignores_pruned: bool,
    pub turn: Turn,
}

impl IndexAccess {
    pub fn new(config: &GatewayConfig, client: &Client, signer: RequestSigner) -> Self {
        let member = signer.member();
        let history = HistoryReader::new(client, Some(ValidatorIndex(member.0)), READ_TIMEOUT);
        let name = get_index_directory(client.committee().genesis_root(), member);
        Self {
            ledger: ClientLedger::new(client.clone(), signer, history, READ_TIMEOUT),
            ignores_pruned: config.submitter.ignores_pruned_keys,
            directory: config.data_dir.join(name),
        }
    }

    /// Each search opens the index, so that an operator may delete or replace it.
    pub fn open_index(&self) -> Result<Index, Problem> {
        std::fs::create_dir_all(&self.directory).map_err(describe_failure)?;
        Index::open(&self.directory.join(Index::FILE_NAME), READ_TIMEOUT).map_err(describe_failure)
    }
}

impl PaidRowFinder {
    pub fn new(access: Arc<IndexAccess>) -> Self {
        let (sender, searches) = mpsc::channel(MAX_QUEUED_SEARCHES);
        Self { sender, worker: Arc::new(Worker { searches: Mutex::new(searches), access }) }
    }

    /// Compares `file` with every payment through at least `min_height`, which a quorum has confirmed. A token
    /// learns nothing about the payments from other accounts than its own.
    pub async fn check_file(
        &self,
        file: &Arc<PaymentFile>,
        mut query: FileQuery,
        min_height: Height,
    ) -> Result<FileCheck, Problem> {
        query.ignores_pruned |= self.worker.access.ignores_pruned;
        self.run_search(file, min_height, |result| Task::CheckFile(query, result)).await
    }

    /// For a `call` that has the transfers of `file`.
    pub async fn compare_ids(
        &self,
        file: &Arc<PaymentFile>,
        call: SavedCall,
        ignores_pruned: bool,
    ) -> Result<SavedIds, Problem> {
        match self
            .run_search(file, call.time.height, |result| Task::CompareIds(call, result))
            .await?
        {
            SavedIds::Unknown if ignores_pruned || self.worker.access.ignores_pruned => {
                Ok(SavedIds::Equal)
            }
            ids => Ok(ids),
        }
    }

    async fn run_search<T>(
        &self,
        file: &Arc<PaymentFile>,
        min_height: Height,
        create_task: impl FnOnce(oneshot::Sender<Result<T, Problem>>) -> Task,
    ) -> Result<T, Problem> {
        self.worker.access.ledger.client().raise_verified_height(min_height);
        let (result, receiver) = oneshot::channel();
        let search = Search { file: Arc::downgrade(file), task: create_task(result) };
        let answer = async {
            self.sender.send(search).await.ok()?;
            receiver.await.ok()
        };
        timeout(SEARCH_TIMEOUT, answer).await.ok().flatten().ok_or_else(|| {
            describe_failure(format_args!("it did not finish within {SEARCH_TIMEOUT:?}"))
        })?
    }

    pub async fn run_worker(&self) -> Infallible {
        let worker = self.worker.clone();
        run_on_thread(async move || worker.answer_searches().await).await
    }
}

/// Runs `work` on a thread of its own, because the index waits for the disk.
pub async fn run_on_thread(work: impl AsyncFnOnce() -> Infallible + Send + 'static) -> Infallible {
    let runtime = Handle::current();
    let (_stop_on_drop, stopped) = oneshot::channel::<Infallible>();
    let thread = tokio::task::spawn_blocking(move || {
        runtime.block_on(async {
            tokio::select! {
                biased;
                _ = stopped => {}
                _ = work() => {}
            }
        })
    });
    match thread.await {
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down.
        _ => std::future::pending().await,
    }
}

impl Worker {
    async fn answer_searches(&self) -> Infallible {
        let mut receiver = self.searches.lock().await;
        loop {
            let mut searches = Vec::new();
            _ = timeout(UPDATE_INTERVAL, receiver.recv_many(&mut searches, MAX_QUEUED_SEARCHES))
                .await;
            if searches.is_empty() && !self.access.directory.exists() {
                continue;
            }
            let index = self.update_index(searches.is_empty()).await;
            if let Err(problem) = &index {
                tracing::warn!("cannot update {}: {problem}", self.access.directory.display());
            }
            for Search { file, task } in searches {
                let Some(file) = file.upgrade() else { continue };
                match task {
                    Task::CheckFile(query, result) => {
                        let check =
                            async |index: &Index| self.check_file(index, &file, query).await;
                        send_result(&index, result, check).await;
                    }
                    Task::CompareIds(call, result) => {
                        let compare = async |index: &Index| {
                            compare_saved_ids(&self.access.ledger, index, &file, &call).await
                        };
                        send_result(&index, result, compare).await;
                    }
                }
            }
        }
    }

    async fn check_file(
        &self,
        index: &Index,
        file: &PaymentFile,
        FileQuery { key, token, is_repeat, ignores_pruned, turn }: FileQuery,
    ) -> Result<FileCheck, RunError> {
        let is_visible =
            |&transfer: &Transfer| token.check_debits(&[Operation::Transfer(transfer)]).is_ok();
        let earliest_payment_ms = if ignores_pruned { u64::MAX } else { 0 };
        let waivers = Waivers { is_repeat, earliest_payment_ms };
        check_keyed_file(&self.access.ledger, index, (file, &key), &is_visible, waivers, turn).await
    }

    async fn update_index(&self, is_idle: bool) -> Result<Index, Problem> {
        let index = self.access.open_index()?;
        index.synchronize_payments(&self.access.ledger).await.map_err(describe_failure)?;
        if is_idle {
            index.follow_programs(&self.access.ledger).await.map_err(describe_failure)?;
        }
        Ok(index)
    }
}

/// Stops `search` once nobody waits for `result`.
async fn send_result<T>(
    index: &Result<Index, Problem>,
    mut result: oneshot::Sender<Result<T, Problem>>,
    search: impl AsyncFnOnce(&Index) -> Result<T, RunError>,
) {
    let search =
        async { search(index.as_ref().map_err(Problem::clone)?).await.map_err(describe_failure) };
    tokio::select! {
        biased;
        () = result.closed() => {}
        value = search => drop(result.send(value)),
    }
}

pub fn describe_failure(cause: impl std::fmt::Display) -> Problem {
    let detail =
        format!("this call sent nothing, because the search for earlier payments failed: {cause}");
    Problem::new(ErrorCode::NotReady, detail).with_retry_after(RETRY_AFTER_MS)
}
