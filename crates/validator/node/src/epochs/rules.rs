//! The rules and settings that an epoch fixes for every validator.

use silverbrook_types::limits::{RULES_VERSION, TEST_RULES_VERSION};
use silverbrook_types::{EpochDescriptor, Setting};

use crate::{NodeError, ReplicaConfig};

/// With this variable, a test build stands for a later release.
const TEST_RULES_VARIABLE: &str = "SILVERBROOK_TEST_RULES";

pub(crate) fn get_max_rules_version() -> u16 {
    match cfg!(feature = "adversary") && std::env::var_os(TEST_RULES_VARIABLE).is_some() {
        true => TEST_RULES_VERSION,
        false => RULES_VERSION,
    }
}

/// `own` with the settings of `descriptor`. Fails if this release lacks its rules.
pub(crate) fn configure_replica(
    own: &ReplicaConfig,
    descriptor: &EpochDescriptor,
) -> Result<ReplicaConfig, NodeError> {
    let (actual, max) = (descriptor.rules_version, get_max_rules_version());
    if actual > max {
        return Err(NodeError::RulesVersion { epoch: descriptor.epoch, actual, max });
    }
    let mut config = own.clone();
    for (setting, &value) in &descriptor.settings {
        match setting {
            Setting::BatchIntervalMs => config.batch_interval_ms = value,
            Setting::LeaderTimeoutMs => config.leader_timeout_ms = value,
        }
    }
    Ok(config)
}
