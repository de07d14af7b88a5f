//! Logs the result of a call for which no caller waits: one that got `result_pending`, or that an
//! earlier process left unresolved.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use silverbrook_submitter::{IdempotencyKey, Owner};
use silverbrook_types::KeyDigest;
use tokio::task::AbortHandle;

use crate::bodies::SavedSubmission;
use crate::call_log::CallEvent;
use crate::keys::{KeyAccess, KeyStatus};
use crate::state::Gateway;
use crate::tokens::Token;
use crate::writes::convert_status;

const WAIT_TIMEOUT: Duration = Duration::from_secs(600);
/// For a call that the submitter has abandoned, but that a validator may hold.
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// At most one task waits for each key.
#[derive(Default)]
pub struct LateResults(Mutex<HashMap<(Owner, KeyDigest), AbortHandle>>);

impl LateResults {
    /// For a repeated key, whose new call logs the result. Returns whether a task was waiting.
    pub fn cancel_task(&self, owner: Owner, key: &IdempotencyKey) -> bool {
        let mut tasks = self.0.lock();
        !tasks.is_empty()
            && tasks.remove(&(owner, key.compute_digest())).inspect(AbortHandle::abort).is_some()
    }
}

pub fn log_result_later(gateway: &Gateway, name: &str, key: IdempotencyKey) {
    let (token, shared) = (Token::for_own_keys(name), gateway.clone());
    let id = (token.owner, key.compute_digest());
    let log_result = async move {
        let keys = [key.clone(), key.with_namespace(token.owner)];
        let result = loop {
            let may_execute = keys.iter().any(|key| shared.submitter.has_unexpired_attempt(key));
            match KeyAccess::new(&shared, &token, &key, WAIT_TIMEOUT).find_call().await {
                Ok(KeyStatus::Pending) => {}
                Ok(KeyStatus::Unused(_)) | Err(_) if may_execute => {
                    tokio::time::sleep(POLL_INTERVAL).await
                }
                result => break result,
            }
        };
        shared.late_results.0.lock().remove(&id);
        if let (Some(log), Ok(status @ KeyStatus::Resolved(_))) = (&shared.call_log, result) {
            let result =
                convert_status(&shared, status).map(|record| SavedSubmission::from(&*record));
            let event = result.as_ref().map_or_else(CallEvent::Error, CallEvent::Saved);
            log.append_event(&token.name, key.as_str(), event).await;
        }
    };
    if gateway.call_log.is_some() {
        let mut tasks = gateway.late_results.0.lock();
        tasks.entry(id).or_insert_with(|| tokio::spawn(log_result).abort_handle());
    }
}
