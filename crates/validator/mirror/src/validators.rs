//! Decides which validators the mirror calls. It keeps a few while they serve it, and replaces one that fails.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use silverbrook_api::ErrorCode;
use silverbrook_client::{CallError, Client, Endpoint};
use silverbrook_types::ValidatorIndex;

use crate::progress::Progress;

/// The validators that supply batches at one time.
const SOURCE_COUNT: usize = 8;
const FAILURE_SUSPENSION: Duration = Duration::from_secs(3);
/// For a validator that has not admitted the mirror's key, or that has sent invalid data.
const LONG_SUSPENSION: Duration = Duration::from_secs(60);

pub(crate) struct Validators {
    pub client: Client,
    progress: Arc<Progress>,
    records: Mutex<HashMap<ValidatorIndex, Record>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Record {
    /// When it last failed or lacked data. The longest ago is called first.
    failed_at: Option<Instant>,
    random_rank: u64,
    suspended_until: Option<Instant>,
    has_refused_key: bool,
}

impl Validators {
    pub fn new(client: Client, progress: Arc<Progress>) -> Self {
        Self { client, progress, records: Mutex::default() }
    }

    pub fn get_endpoint(&self, validator: ValidatorIndex) -> &Endpoint {
        &self.client.endpoints()[validator.as_usize()]
    }

    /// The best first.
    pub fn list_sources(&self) -> Vec<ValidatorIndex> {
        let mut sources = self.list_unless_suspended(|_| true);
        sources.truncate(SOURCE_COUNT);
        sources
    }

    /// Those that may have admitted the mirror's key.
    pub fn list_admitting(&self) -> Vec<ValidatorIndex> {
        self.list_unless_suspended(|record| record.has_refused_key)
    }

    /// Runs `call`, and suspends `validator` if that fails or takes longer than `timeout`.
    pub async fn run_call<T>(
        &self,
        validator: ValidatorIndex,
        timeout: Duration,
        call: impl Future<Output = Result<T, CallError>>,
    ) -> Result<T, CallError> {
        let result = tokio::time::timeout(timeout, call).await;
        let result = result
            .unwrap_or_else(|_| Err(CallError::Transport(format!("no answer in {timeout:?}"))));
        result.inspect_err(|error| self.report_error(validator, error))
    }

    pub fn report_error(&self, validator: ValidatorIndex, error: &CallError) {
        let has_refused_key = is_key_refused(error);
        let is_long = has_refused_key || matches!(error, CallError::Invalid(_));
        let suspension = if is_long { LONG_SUSPENSION } else { FAILURE_SUSPENSION };
        self.update_record(validator, |record, now| {
            record.suspended_until = record.suspended_until.max(Some(now + suspension));
            record.has_refused_key = has_refused_key;
        });
        self.progress.report_failure(format!("validator {validator}: {error}"));
    }

    /// Lets others replace `validator`, which lacks some data or is behind.
    pub fn demote(&self, validator: ValidatorIndex) {
        self.update_record(validator, |_, _| {});
    }

    fn update_record(&self, validator: ValidatorIndex, update: impl FnOnce(&mut Record, Instant)) {
        let (mut records, now) = (self.records.lock(), Instant::now());
        let record = records.entry(validator).or_insert_with(Record::new);
        record.failed_at = Some(now);
        update(record, now);
    }

    /// Omits the suspended validators for which `applies` holds, unless that leaves none.
    fn list_unless_suspended(&self, applies: impl Fn(&Record) -> bool) -> Vec<ValidatorIndex> {
        let (committee, now) = (self.client.committee(), Instant::now());
        let mut records = self.records.lock();
        let callable = committee.validators().filter(|&it| self.get_endpoint(it).has_url());
        let mut ranked =
            Vec::from_iter(callable.map(|it| (*records.entry(it).or_insert_with(Record::new), it)));
        let is_usable = |record: &Record| !applies(record) || record.suspended_until <= Some(now);
        if ranked.iter().any(|(record, _)| is_usable(record)) {
            ranked.retain(|(record, _)| is_usable(record));
        }
        ranked.sort_unstable();
        ranked.into_iter().map(|(_, validator)| validator).collect()
    }
}

impl Record {
    fn new() -> Self {
        let random_rank = rand::random();
        Self { failed_at: None, random_rank, suspended_until: None, has_refused_key: false }
    }
}

pub(crate) fn is_key_refused(error: &CallError) -> bool {
    matches!(error, CallError::Refused(problem) if problem.code == ErrorCode::Unauthorized)
}
