//! The changes with which a key has approved further validators, listed beside that key.
//!
//! A restart from before such a change does not wait for the new validator, which may alone hold the
//! later heights. The approvers of the two overlap, so this is evidence (rule D3) that survives the
//! loss of every data directory.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use silverbrook_cli_support::error::InputError;
use silverbrook_cli_support::files::{read_json, write_json};
use silverbrook_types::{Action, Authority, EpochState, FormatVersion, GenesisRoot, MemberIndex};

use crate::change_file::ChangeFile;

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AdmissionLog {
    format_version: FormatVersion,
    admissions: BTreeSet<Admission>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Admission {
    /// The quorum's sequence number.
    sequence: u32,
    /// The member that gets a validator key, which admits it if it was removed. `None` for a new one.
    member: Option<MemberIndex>,
}

impl AdmissionLog {
    pub fn read(genesis_root: GenesisRoot, key_path: &Path) -> Result<Self, InputError> {
        let path = get_log_path(genesis_root, key_path);
        if path.exists() { read_json(&path) } else { Ok(Self::default()) }
    }

    /// Only warns of a failure, because the key may be on a read-only medium.
    pub fn record_change(change: &ChangeFile, key_path: &Path) {
        let ChangeFile { genesis_root, ref proposal, .. } = *change;
        let is_admission = |action: &&Action| {
            matches!(action, Action::AddMember(_) | Action::SetValidatorKey { .. })
        };
        let members =
            Vec::from_iter(proposal.actions.iter().filter(is_admission).map(Action::get_member));
        if members.is_empty()
            || proposal.authority != Authority::Quorum
            || proposal.find_restart().is_some()
        {
            return;
        }
        let write_log = || {
            let (mut log, sequence) = (Self::read(genesis_root, key_path)?, proposal.sequence);
            log.admissions.extend(members.into_iter().map(|member| Admission { sequence, member }));
            write_json(&get_log_path(genesis_root, key_path), &log)
        };
        if let Err(error) = write_log() {
            tracing::warn!("cannot list the change beside {}: {error:#}", key_path.display());
        }
    }

    /// Whether a listed change can follow `epoch`, and admits a validator that `epoch` lacks.
    pub fn has_admission_after(&self, epoch: &EpochState) -> bool {
        self.admissions.iter().any(|&Admission { sequence, member }| {
            sequence >= epoch.descriptor.quorum_sequence
                && member.is_none_or(|member| !epoch.committee.contains(member.into()))
        })
    }
}

fn get_log_path(genesis_root: GenesisRoot, key_path: &Path) -> PathBuf {
    key_path.with_file_name(format!("approved-admissions-{:.16}", genesis_root.to_string()))
}
