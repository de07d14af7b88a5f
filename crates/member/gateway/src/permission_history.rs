//! The permissions that each name had recently. Another gateway may have signed a call under them,
//! so a refusal under narrower ones is not final until that request has expired.

use std::path::PathBuf;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use silverbrook_atomic_file::replace_file;
use silverbrook_submitter::sum_amounts;
use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::{Amount, Operation};

use crate::token_file::{NamedPermissions, Permissions, RecordedLimits, TokenFile};

/// A request's longest lifetime, plus the time to reload the tokens and a batch's lag behind the clock.
const RETENTION: SignedDuration = SignedDuration::from_millis(MAX_EXPIRY_MS as i64 + 10_000);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct PermissionHistory {
    /// Of the last valid tokens file.
    pub current: NamedPermissions,
    superseded: Vec<SupersededPermissions>,
    /// Of the last valid tokens file.
    #[serde(default)]
    recorded_limits: Vec<RecordedLimits>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct SupersededPermissions {
    name: String,
    permissions: Permissions,
    /// No request that was signed under `permissions` is ordered later.
    expires: Timestamp,
}

/// Keeps the history across a restart. Without it, a gateway knows only those in the tokens file.
pub struct HistoryFile(pub PathBuf);

impl PermissionHistory {
    /// Also adds the earlier limits in `file` that are new to this gateway. Another one may have used
    /// them until `changed_at`.
    pub fn record_file(&mut self, file: &TokenFile, changed_at: Timestamp) {
        let known = std::mem::replace(&mut self.recorded_limits, file.recorded_limits.clone());
        for entry in file.recorded_limits.iter().filter(|entry| !known.contains(entry)) {
            let (name, permissions) = (entry.name.clone(), entry.limits.clone());
            if file.tokens.get(&name).is_none_or(|token| token.extract_limits() != permissions) {
                let expires = changed_at + RETENTION;
                self.superseded.push(SupersededPermissions { name, permissions, expires });
            }
        }
        self.record_permissions(&file.tokens, changed_at);
    }

    /// `current` came into force at `changed_at` at the latest.
    fn record_permissions(&mut self, current: &NamedPermissions, changed_at: Timestamp) {
        for (name, permissions) in std::mem::replace(&mut self.current, current.clone()) {
            if current.get(&name) != Some(&permissions) {
                let expires = changed_at + RETENTION;
                self.superseded.push(SupersededPermissions { name, permissions, expires });
            }
        }
        // A call that began before an expiry still asks for it. The clock may have been set back.
        let now = Timestamp::now();
        self.superseded.retain_mut(|entry| {
            entry.expires = entry.expires.min(now + RETENTION);
            now < entry.expires + RETENTION
        });
    }

    /// Whether a request with `operations` of `name`, which has paid `spent` today, may have been
    /// signed under superseded permissions and be ordered after `time`.
    pub fn may_execute_after(
        &self,
        time: Timestamp,
        name: &str,
        operations: &[Operation],
        spent: Amount,
    ) -> bool {
        let total = Amount(spent.0.saturating_add(sum_amounts(operations).0));
        self.superseded.iter().any(|entry| {
            entry.name == name
                && time < entry.expires
                && entry.permissions.check_operations(operations).is_ok()
                && entry.permissions.max_daily_amount.is_none_or(|limit| total <= limit)
        })
    }
}

impl HistoryFile {
    pub fn read_history(&self) -> PermissionHistory {
        serde_json::from_slice(&std::fs::read(&self.0).unwrap_or_default()).unwrap_or_default()
    }

    pub fn write_history(&self, history: &PermissionHistory) {
        let bytes = serde_json::to_vec(history).expect("the history has only string keys");
        if let Err(error) = replace_file(&self.0, &bytes) {
            tracing::warn!("cannot write {}: {error}", self.0.display());
        }
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_types::{AccountId, Transfer};

    use super::*;

    #[test]
    fn only_a_call_that_superseded_permissions_allowed_may_execute_until_they_expire() {
        let (mut history, now) = (PermissionHistory::default(), Timestamp::now());
        for limit in [Some(100), None, Some(10)] {
            let permissions = limit.map(|limit| Permissions {
                max_daily_amount: Some(Amount(limit)),
                ..Permissions::default()
            });
            let tokens = permissions.map(|permissions| ("desk".to_owned(), permissions));
            history.record_permissions(&tokens.into_iter().collect(), now);
        }
        let (from, to, amount) = (AccountId(0), AccountId(1), Amount(60));
        let call =
            [Operation::Transfer(Transfer { from, to, amount, reference: 0, linked: false })];
        assert!(history.may_execute_after(now, "desk", &call, Amount(40)));
        assert!(!history.may_execute_after(now, "desk", &call, Amount(41)));
        assert!(!history.may_execute_after(now, "other", &call, Amount(0)));
        assert!(!history.may_execute_after(now + RETENTION, "desk", &call, Amount(0)));
    }
}
