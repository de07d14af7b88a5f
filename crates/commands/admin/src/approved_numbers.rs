//! The member indexes and account numbers that a member's approvals have used, in a file beside its key.
//!
//! A restart can discard every other trace of an admission. But any two quorums share more than a third
//! of the members, so the quorum of a later admission includes members with this record (rule D10).

use std::path::{Path, PathBuf};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_cli_support::files::{read_json, write_json};
use silverbrook_cli_support::state_directory::assign_owner;
use silverbrook_types::{Action, EpochState, FormatVersion, GenesisRoot, MemberIndex};

use crate::change_file::ChangeFile;

/// Where a change puts its new members. It follows from the chain, which an offline approver lacks.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewIndexes {
    first_index: u16,
    /// The text of the ledger's [`Timeline`](silverbrook_types::Timeline).
    timeline: String,
    /// Whether the proposer gave `--reuse-index`.
    pub allows_reuse: bool,
    /// By the proposer's seals. No other approval of their indexes took effect on their timelines.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    discarded_admissions: Vec<Admission>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ApprovedNumbers {
    format_version: FormatVersion,
    admissions: Vec<Admission>,
    /// The greatest [`count_used_numbers`](silverbrook_types::EpochDescriptor::count_used_numbers) after
    /// an installed restart.
    pub account_count: u32,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Admission {
    pub index: MemberIndex,
    pub name: String,
    pub timeline: String,
}

impl NewIndexes {
    /// `None` unless `actions` admit a member after `latest`.
    pub fn new(
        latest: &EpochState,
        actions: &[Action],
        allows_reuse: bool,
        discarded_admissions: Vec<Admission>,
    ) -> Option<Self> {
        actions.iter().any(|action| matches!(action, Action::AddMember(_))).then(|| Self {
            first_index: latest.descriptor.members.len() as u16,
            timeline: latest.timeline.to_string(),
            allows_reuse,
            discarded_admissions,
        })
    }
}

impl ApprovedNumbers {
    /// Empty if `directory` has no record.
    pub fn read_record(directory: &Path, genesis_root: GenesisRoot) -> Result<Self, InputError> {
        let path = get_record_path(directory, genesis_root);
        let record = path.exists().then(|| read_json(&path)).transpose();
        let context =
            "a record of approvals is unusable; restore it from a backup, or move it away";
        Ok(record.with_input_context(context)?.unwrap_or_default())
    }

    /// Fails if `change` gives a member an index that this member has approved for another before a restart.
    pub fn check_admissions(&self, change: &ChangeFile) -> Result<(), InputError> {
        let Some(indexes) = change.new_indexes.as_ref().filter(|it| !it.allows_reuse) else {
            return Ok(());
        };
        let is_settled = |known: &Admission| {
            let mut applied = indexes.discarded_admissions.iter();
            applied.any(|it| it.index == known.index && it.timeline == known.timeline)
        };
        for new in list_admissions(change) {
            let earlier = (self.admissions.iter()).filter(|known| {
                known.index == new.index && known.timeline != new.timeline && !is_settled(known)
            });
            match &earlier.map(|known| &known.name).unique().collect_vec()[..] {
                [] => {}
                [earlier] => check_same_member(new.index, &new.name, earlier)?,
                names => {
                    return Err(InputError(format!(
                        "before a restart, each of {names:?} was approved for the index {}, and a repeated grant \
                         must reach the one that got it. Propose that one from the profile that applied its \
                         admission, or with --reuse-index",
                        new.index
                    )));
                }
            }
        }
        Ok(())
    }

    /// Checks the admissions of `change`, and adds them and `account_count` to the record in `directory`.
    /// Only warns if that is read-only, as the medium of an offline key may be.
    pub fn record_approval(
        directory: &Path,
        change: &ChangeFile,
        account_count: u32,
    ) -> Result<(), InputError> {
        let admissions = list_admissions(change);
        if admissions.is_empty() && account_count == 0 {
            return Ok(());
        }
        let mut record = Self::read_record(directory, change.genesis_root)?;
        record.check_admissions(change)?;
        record.admissions.retain(|known| !admissions.contains(known));
        record.admissions.extend(admissions);
        record.account_count = record.account_count.max(account_count);
        let path = get_record_path(directory, change.genesis_root);
        // A key from a pipe or from standard input has no directory that outlasts the command.
        let result = match ["/dev", "/proc"].iter().any(|root| directory.starts_with(root)) {
            true => Err(anyhow::anyhow!("{} keeps no file", directory.display())),
            false => write_json(&path, &record),
        };
        match result {
            Ok(()) => _ = assign_owner(&path),
            Err(error) => {
                tracing::warn!(
                    "cannot record the approval for a later restart of the ledger: {error:#}"
                )
            }
        }
        Ok(())
    }
}

/// `earlier` may have had the index `member` in discarded heights, and `name` would get it.
pub(crate) fn check_same_member(
    member: MemberIndex,
    name: &str,
    earlier: &str,
) -> Result<(), InputError> {
    ensure_input!(
        earlier == name,
        "{name:?} would get the index {member}, which {earlier:?} had or was approved for in heights that a \
         restart has discarded, so a repeated grant would reach the wrong member. Admit {earlier:?} first, or \
         propose with --reuse-index once every member has dropped its calls to that index"
    );
    Ok(())
}

fn list_admissions(change: &ChangeFile) -> Vec<Admission> {
    let Some(NewIndexes { first_index, timeline, .. }) = &change.new_indexes else {
        return Vec::new();
    };
    let names = change.proposal.actions.iter().filter_map(|action| match action {
        Action::AddMember(member) => Some(member.name.clone()),
        _ => None,
    });
    let indexes = (*first_index..=u16::MAX).map(MemberIndex);
    let create_admission = |(name, index)| Admission { index, name, timeline: timeline.clone() };
    names.zip(indexes).map(create_admission).collect()
}

fn get_record_path(directory: &Path, genesis_root: GenesisRoot) -> PathBuf {
    directory.join(format!("approved-numbers-{:.16}", genesis_root.to_string()))
}
