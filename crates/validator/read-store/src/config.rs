//! The `[storage]` table of the validator's configuration.

use std::num::{NonZeroU32, NonZeroU64};
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silverbrook_runtime::NodeError;
use silverbrook_runtime::clock::get_unix_ms;
use silverbrook_runtime::supervisor::Priority;
use silverbrook_storage::{DEFAULT_MIN_HISTORY_DAYS, Options, PrunePolicy};

use crate::maintenance::draw_limit;

/// Covers the default retention of idempotency keys, of which the history is the record.
const KEY_HISTORY_DAYS: u16 = 35;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// Heights of batch proofs kept below the aggregate, for peers that lag.
    pub proof_margin: u64,
    /// Most heights between snapshots. History is pruned only below a snapshot.
    pub snapshot_interval_heights: NonZeroU64,
    /// If set, the validator adds its new history to the archives in this directory.
    pub archive_dir: Option<PathBuf>,
    pub archive_interval_seconds: NonZeroU32,
    /// Younger history is never pruned. Without `archive_dir`, older history is once archivists hold it.
    pub min_history_days: Option<u16>,
    /// If set, older history is pruned once it is in `archive_dir`.
    pub max_history_days: Option<u16>,
    /// If set, the oldest history beyond this size is pruned once it is in `archive_dir`.
    pub max_history_mib: Option<u32>,
}

impl StorageConfig {
    pub fn create_options(&self) -> Options {
        let defaults = Options::default();
        Options {
            proof_margin: self.proof_margin,
            index_buffer_entries: draw_limit(defaults.index_buffer_entries),
            prepare_worker: || Priority::Background.apply_to_thread(),
            ..defaults
        }
    }

    pub fn get_archive_interval(&self) -> Duration {
        Duration::from_secs(self.archive_interval_seconds.get().into())
    }

    /// The policy of scheduled pruning, at the current time.
    pub fn create_prune_policy(&self) -> PrunePolicy {
        PrunePolicy {
            now_ms: get_unix_ms(),
            min_age_days: self.get_min_history_days(),
            max_age_days: self.max_history_days,
            max_bytes: self.max_history_mib.map(|mib| u64::from(mib) << 20),
        }
    }

    /// The default yields to a lower `max_history_days`, as long as that covers the keys.
    fn get_min_history_days(&self) -> u16 {
        let max_days = self.max_history_days.unwrap_or(u16::MAX);
        self.min_history_days.unwrap_or(max_days.clamp(KEY_HISTORY_DAYS, DEFAULT_MIN_HISTORY_DAYS))
    }

    pub fn validate(&self) -> Result<(), NodeError> {
        let min_days = self.get_min_history_days();
        if let Some(max_days) = self.max_history_days.filter(|&max_days| max_days < min_days) {
            return Err(NodeError::Config(format!(
                "max_history_days is {max_days}, below min_history_days {min_days}, which must cover \
                 the retention of idempotency keys"
            )));
        }
        let has_limit = self.max_history_days.is_some() || self.max_history_mib.is_some();
        if has_limit && self.archive_dir.is_none() {
            return Err(NodeError::Config(
                "max_history_days and max_history_mib need archive_dir, because only archived \
                 history is pruned"
                    .into(),
            ));
        }
        Ok(())
    }
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            proof_margin: Options::default().proof_margin,
            snapshot_interval_heights: const { NonZeroU64::new(6000).unwrap() },
            archive_dir: None,
            archive_interval_seconds: const { NonZeroU32::new(3600).unwrap() },
            min_history_days: None,
            max_history_days: None,
            max_history_mib: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_that_cannot_take_effect_is_refused() {
        let validate = |text| toml::from_str::<StorageConfig>(text).unwrap().validate();
        let get_message = |text| validate(text).unwrap_err().to_string();
        assert!(get_message("max_history_mib = 1").contains("need archive_dir"));
        assert!(get_message("archive_dir = 'a'\nmax_history_days = 7").contains("is 7, below"));
        validate("archive_dir = 'a'\nmax_history_days = 35").unwrap();
    }

    #[test]
    fn default_minimum_age_covers_two_months() {
        assert_eq!(StorageConfig::default().get_min_history_days(), 65);
    }
}
