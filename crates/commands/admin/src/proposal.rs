//! `change propose` and `change join`.

use std::path::{Path, PathBuf};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::json;
use silverbrook_ceremony::first_start::FirstStartMarker;
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_cli_support::files::{print_json, read_json, write_json};
use silverbrook_cli_support::keys::{
    ADMIN_KEY_FILE, KeyKind, TRANSFER_KEY_FILE, VALIDATOR_KEY_FILE, check_published_keys,
    load_or_generate_key,
};
use silverbrook_cli_support::session::LedgerArguments;
use silverbrook_types::{
    Action, Authority, ChangeError, Digest, EpochDescriptor, FormatVersion, GenesisRoot, GrantId,
    KeyPurpose, MemberIndex, NewKey, NewMember, NewValidatorKey, QuotaChange, Setting, TransferKey,
    ValidatorKeys, is_valid_member_name,
};

use crate::approved_numbers::{ApprovedNumbers, NewIndexes};
use crate::change_file::{ChangeFile, ValidityArguments, open_optional_session, write_output};
use crate::description::{describe_change, describe_new_member};
use crate::restart::DraftArguments;
use crate::seal_files::check_new_indexes;

#[derive(clap::Args)]
pub struct ProposeArguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    #[command(flatten)]
    actions: ActionArguments,
    #[command(flatten)]
    restart: DraftArguments,
    #[command(flatten)]
    validity: ValidityArguments,
    /// Let a new member take the index of another one, whose admission a restart has discarded
    #[arg(long, requires = "add_member")]
    reuse_index: bool,
    /// The change file, to send to the members
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(clap::Args)]
struct ActionArguments {
    /// Add the member whose `change join` wrote this member.json. It gets the next index
    #[arg(long, value_name = "FILE")]
    add_member: Vec<PathBuf>,
    /// Remove a member's validator and its vote on changes
    #[arg(long, value_name = "INDEX")]
    remove_member: Vec<MemberIndex>,
    /// Stop a member from paying, and end its unlocked grants
    #[arg(long, value_name = "INDEX")]
    freeze: Vec<MemberIndex>,
    /// Let a frozen member pay again
    #[arg(long, value_name = "INDEX")]
    unfreeze: Vec<MemberIndex>,
    /// Withdraw the quorum's replacement of a member's admin key, before that key is installed
    #[arg(long, value_name = "INDEX")]
    cancel_admin_key: Vec<MemberIndex>,
    /// Let the validators without archives rely on this member's, once there are three such archivists
    #[arg(long, value_name = "INDEX")]
    add_archivist: Vec<MemberIndex>,
    /// Stop relying on this member's archives
    #[arg(long, value_name = "INDEX")]
    remove_archivist: Vec<MemberIndex>,
    /// End a grant, also a locked one
    #[arg(long, value_name = "HEX")]
    end_grant: Vec<GrantId>,
    /// Set the number of accounts that a member may still open
    #[arg(long, value_name = "INDEX=COUNT", value_parser = parse_quota)]
    set_quota: Vec<QuotaChange>,
    /// Fix batch_interval_ms or leader_timeout_ms for all validators
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_setting)]
    set: Vec<(Setting, u64)>,
    /// Switch to a later version of the ledger rules
    #[arg(long, value_name = "VERSION")]
    rules_version: Option<u16>,
    /// Move a ledger that started on circuit 1 to circuit 2
    #[arg(long)]
    switch_circuit: bool,
}

#[derive(clap::Args)]
pub struct JoinArguments {
    /// The new member's private directory, which receives its three keys and the public member.json
    #[arg(long)]
    dir: PathBuf,
    /// The member's public name
    #[arg(long)]
    name: String,
    /// The ledger to join
    #[arg(long, value_name = "HEX")]
    genesis_root: GenesisRoot,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MemberFile {
    format_version: FormatVersion,
    member: NewMember,
}

impl ProposeArguments {
    pub fn run(self) -> anyhow::Result<()> {
        if let Some(config_path) = &self.restart.restart_from {
            let session = open_optional_session(&self.ledger, &[])?;
            let (change, restart) =
                self.restart.propose_restart(config_path, session.as_ref(), self.validity)?;
            return publish_proposal(&change, &restart.membership.descriptor, &self.output);
        }
        let actions = self.actions.list_actions()?;
        let session = self.ledger.open_session()?;
        let latest = session.fetch_latest_epoch();
        let discarded =
            if self.reuse_index { Vec::new() } else { check_new_indexes(&session, &actions)? };
        let new_indexes = NewIndexes::new(&latest, &actions, self.reuse_index, discarded);
        let change = ChangeFile::new(&latest, Authority::Quorum, actions, self.validity)?;
        let change = ChangeFile { new_indexes, ..change };
        let members = latest.descriptor.iterate_members().filter(|_| change.new_indexes.is_some());
        for directory in members.map(|(member, _)| session.get_member_directory(member)).unique() {
            ApprovedNumbers::read_record(&directory, change.genesis_root)?
                .check_admissions(&change)?;
        }
        publish_proposal(&change, &latest.descriptor, &self.output)
    }
}

impl ActionArguments {
    fn list_actions(self) -> Result<Vec<Action>, InputError> {
        let files: Vec<MemberFile> =
            self.add_member.iter().map(|path| read_json(path)).try_collect()?;
        let actions = itertools::chain!(
            files.into_iter().map(|file| Action::AddMember(Box::new(file.member))),
            self.remove_member.into_iter().map(|member| Action::RemoveMember { member }),
            self.freeze.into_iter().map(|member| Action::SetFrozen { member, is_frozen: true }),
            self.unfreeze.into_iter().map(|member| Action::SetFrozen { member, is_frozen: false }),
            self.cancel_admin_key.into_iter().map(|member| Action::CancelAdminKey { member }),
            self.add_archivist
                .into_iter()
                .map(|member| Action::SetArchivist { member, is_archivist: true }),
            self.remove_archivist
                .into_iter()
                .map(|member| Action::SetArchivist { member, is_archivist: false }),
            self.end_grant.into_iter().map(|grant_id| Action::EndGrant { grant_id }),
            self.set_quota.into_iter().map(Action::SetQuota),
            self.set.into_iter().map(|(setting, value)| Action::SetSetting { setting, value }),
            self.rules_version.map(|version| Action::SetRulesVersion { version }),
            self.switch_circuit.then_some(Action::SwitchCircuit),
        );
        let actions = actions.collect_vec();
        ensure_input!(
            !actions.is_empty(),
            "give at least one action, such as --add-member FILE; see --help"
        );
        Ok(actions)
    }
}

impl JoinArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let Self { dir, name, genesis_root } = self;
        ensure_input!(is_valid_member_name(&name), "--name: {}", ChangeError::Name);
        std::fs::create_dir_all(&dir).with_input_context(dir.display())?;
        let path = dir.join("member.json");
        if path.exists() {
            check_published_keys(
                &dir,
                &path,
                &[ADMIN_KEY_FILE, TRANSFER_KEY_FILE, VALIDATOR_KEY_FILE],
            )?;
        }
        if !dir.join(VALIDATOR_KEY_FILE).exists() {
            FirstStartMarker::new(&dir).add_launch(Some(Digest(genesis_root.0)))?;
        }
        let load_seed = |file, kind| load_or_generate_key(&dir.join(file), kind);
        let purpose = KeyPurpose { genesis_root, member_name: &name, authority: Authority::Quorum };
        let create_key = |seed| NewKey::new(&TransferKey::from_seed(&seed), purpose);
        let keys = ValidatorKeys::from_seed(&load_seed(VALIDATOR_KEY_FILE, KeyKind::Validator)?);
        let member = NewMember {
            admin_key: create_key(load_seed(ADMIN_KEY_FILE, KeyKind::Admin)?),
            transfer_key: create_key(load_seed(TRANSFER_KEY_FILE, KeyKind::Transfer)?),
            validator_key: NewValidatorKey::new(&keys, purpose),
            name,
        };
        let admin_key = member.admin_key.public_key;
        eprintln!("Each approver must see {}.", describe_new_member(&member));
        write_json(&path, &MemberFile { format_version: FormatVersion, member })?;
        tracing::info!(
            "send {} to a member; back up the three key files, and move {ADMIN_KEY_FILE} offline",
            path.display()
        );
        print_json(&json!({ "member": path.to_string_lossy(), "admin_key": admin_key }))
    }
}

pub(crate) fn publish_proposal(
    change: &ChangeFile,
    descriptor: &EpochDescriptor,
    output: &Path,
) -> anyhow::Result<()> {
    write_output(output, change)?;
    eprintln!("{}", describe_change(change, Some(descriptor), true));
    let required_approvals = descriptor.count_required_approvals(change.proposal.authority);
    print_json(
        &json!({ "change": output.to_string_lossy(), "digest": change.compute_digest(), "required_approvals": required_approvals }),
    )
}

fn parse_quota(text: &str) -> Result<QuotaChange, String> {
    let parse = || {
        let (member, quota) = text.split_once('=')?;
        Some(QuotaChange { member: member.parse().ok()?, quota: quota.parse().ok()? })
    };
    parse().ok_or_else(|| "expected a member's index and a count, as in 4=100000".into())
}

fn parse_setting(text: &str) -> Result<(Setting, u64), String> {
    let parse = || {
        let (name, value) = text.split_once('=')?;
        Some((
            Setting::ALL.into_iter().find(|setting| setting.to_string() == name)?,
            value.parse().ok()?,
        ))
    };
    parse().ok_or_else(|| {
        format!("expected NAME=NUMBER, with one of the names {}", Setting::ALL.iter().join(", "))
    })
}
