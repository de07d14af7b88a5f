//! `change`: proposes, shows, approves and applies changes as files.

use std::path::PathBuf;

use itertools::Itertools;
use serde_json::json;
use silverbrook_cli_support::error::{InputError, ensure_input};
use silverbrook_cli_support::files::{list_json_files, print_json, read_json};
use silverbrook_cli_support::session::{LedgerArguments, Session};
use silverbrook_types::{Action, Authority, EpochDescriptor, ValidatorIndex};

use crate::approval::{ApprovalFile, Approver, select_approvals};
use crate::change_file::{ChangeFile, JsonOutput, open_optional_session};
use crate::change_history::print_history;
use crate::description::{describe_change, describe_notice};
use crate::key_files::MemberKeyFiles;
use crate::pending_key::PendingKey;
use crate::proposal::{JoinArguments, ProposeArguments};
use crate::remaining_grants::warn_of_grants;
use crate::restart::RestartArguments;
use crate::seal_files::record_sealed_change;
use crate::submission::{AppliedChange, Overrides, SubmissionArguments};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// List the members, their keys and the settings of the latest epoch
    Members(LedgerArguments),
    /// List every change that took effect, with its time and the members that approved it
    History(LedgerArguments),
    /// Generate the keys of a member that joins a running ledger
    Join(JoinArguments),
    /// Write a change that needs a quorum of admin keys
    Propose(Box<ProposeArguments>),
    /// Say what a change does
    Show(FileArguments),
    /// Sign a change with an admin key. It needs no network
    Approve(ApproveArguments),
    /// Send a change with its approvals, and wait until it is in force
    Apply(ApplyArguments),
}

#[derive(clap::Args)]
pub struct FileArguments {
    /// The change file
    change: PathBuf,
    #[command(flatten)]
    ledger: LedgerArguments,
}

#[derive(clap::Args)]
pub struct ApproveArguments {
    #[command(flatten)]
    file: FileArguments,
    /// The member's admin key
    #[arg(long, value_name = "FILE", required_unless_present = "online_keys")]
    admin_key: Option<PathBuf>,
    /// For a member that has not registered an admin key
    #[arg(long, num_args = 2, value_names = ["TRANSFER_KEY", "VALIDATOR_KEY"], conflicts_with = "admin_key")]
    online_keys: Vec<PathBuf>,
    #[command(flatten)]
    restart: RestartArguments,
    /// For a restart on a host from `init --recover`: assert that the lost host neither approved nor installed it
    #[arg(long, requires = "config")]
    first_approval: bool,
    /// The approval, to send to the member that applies the change
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct ApplyArguments {
    #[command(flatten)]
    file: FileArguments,
    /// Approval files, or directories whose *.json files are approvals [default with --cluster: sign with its keys]
    #[arg(long, value_name = "PATH", num_args = 1.., required_unless_present = "cluster")]
    approvals: Vec<PathBuf>,
    #[command(flatten)]
    restart: RestartArguments,
    /// For a restart: this validator does not wait for these validators, and its member accepts the loss of any saved height that only they hold. Each member that has lost its voting record gives it, for each restart. For a new rules version: these validators need not be upgraded
    #[arg(long, value_name = "INDEX", value_delimiter = ',')]
    without_validator: Vec<ValidatorIndex>,
    /// Release an archivist although too few others hold all heights. Pruned history may then be lost for ever
    #[arg(long)]
    accept_history_loss: bool,
    #[command(flatten)]
    submission: SubmissionArguments,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Members(ledger) => print_members(&ledger.open_session()?),
            Self::History(ledger) => print_history(&ledger.open_session()?).await,
            Self::Join(arguments) => arguments.run(),
            Self::Propose(arguments) => arguments.run(),
            Self::Show(arguments) => arguments.show_change(),
            Self::Approve(arguments) => arguments.run().await,
            Self::Apply(arguments) => arguments.run().await,
        }
    }
}

impl FileArguments {
    /// The session is `None` on a machine without a profile.
    fn open_change(
        &self,
        state_paths: &[PathBuf],
    ) -> Result<(ChangeFile, Option<Session>), InputError> {
        let change: ChangeFile = read_json(&self.change)?;
        let session = open_optional_session(&self.ledger, state_paths)?;
        session
            .iter()
            .try_for_each(|session| change.check_ledger(session.client.epochs().genesis_root()))?;
        Ok((change, session))
    }

    fn show_change(&self) -> anyhow::Result<()> {
        let (change, session) = self.open_change(&[])?;
        println!("{}", fetch_description(&change, session.as_ref()));
        let applied = session
            .and_then(|session| AppliedChange::find(session.client.epochs(), &change.proposal));
        print_json(&json!({ "digest": change.compute_digest(), "applied": applied }))
    }
}

impl ApproveArguments {
    async fn run(self) -> anyhow::Result<()> {
        let (change, session) =
            self.file.open_change(&self.restart.list_gateway_paths(&self.file.ledger)?)?;
        eprintln!("{}", fetch_description(&change, session.as_ref()));
        let approver = match &self.admin_key {
            Some(path) => Approver::load_admin_key(path)?,
            None => Approver::load_online_keys(&self.online_keys[0], &self.online_keys[1])?,
        };
        // A recorded approval of a restart is final, so every input is checked before it.
        let output = JsonOutput::create(&self.output)?;
        let approval =
            match self.restart.select_step(&change, &self.file.change, session.as_ref())? {
                Some(step) => step.approve_restart(&approver, self.first_approval).await?,
                None => approver.approve_change(&change)?,
            };
        output.commit_value(&approval)?;
        print_json(
            &json!({ "approval": self.output.to_string_lossy(), "digest": change.compute_digest() }),
        )
    }
}

impl ApplyArguments {
    async fn run(self) -> anyhow::Result<()> {
        let (change, session) =
            self.file.open_change(&self.restart.list_gateway_paths(&self.file.ledger)?)?;
        let read_approvals = |descriptor: &EpochDescriptor| match &session {
            Some(session) if self.approvals.is_empty() => {
                approve_for_all(&change, session, descriptor)
            }
            _ => self.read_approvals(),
        };
        if let Some(step) =
            self.restart.select_step(&change, &self.file.change, session.as_ref())?
        {
            return print_json(
                &step.install_restart(&self.without_validator, read_approvals).await?,
            );
        }
        let is_rules_change = |action: &Action| matches!(action, Action::SetRulesVersion { .. });
        ensure_input!(
            self.without_validator.is_empty()
                || change.proposal.actions.iter().any(is_rules_change),
            "--without-validator needs a restart with --config, or a change of the rules version"
        );
        let collect_approvals = |descriptor| {
            read_approvals(descriptor).map(|files| select_approvals(&change, descriptor, &files))
        };
        let session = session
            .as_ref()
            .ok_or_else(|| InputError("give --cluster DIR or --profile FILE".into()))?;
        let (latest, epochs) = (session.fetch_latest_epoch(), session.client.epochs());
        let pending_keys = PendingKey::open_all(session, &change.proposal)?;
        let applied = match AppliedChange::find(epochs, &change.proposal) {
            Some(applied) => applied,
            None => {
                self.submission
                    .submit_change(
                        &session.client,
                        &collect_approvals(&latest.descriptor)?,
                        Overrides {
                            excluded_validators: &self.without_validator,
                            accepts_history_loss: self.accept_history_loss,
                        },
                    )
                    .await?
            }
        };
        let key_paths = pending_keys.iter().map(PendingKey::get_path).collect_vec();
        record_sealed_change(session, &change.proposal, &key_paths);
        for key in pending_keys {
            key.install_key(self.submission).await?;
        }
        let owners = change.proposal.actions.iter().filter_map(|action| match *action {
            Action::SetTransferKey { member, .. } | Action::RevokeTransferKey { member } => {
                Some(member)
            }
            _ => None,
        });
        for owner in owners.unique().collect_vec() {
            warn_of_grants(session, owner, applied, None).await;
        }
        let latest = epochs.get_latest();
        for member in change.proposal.actions.iter().filter_map(Action::get_member) {
            describe_notice(&latest.descriptor, member).inspect(|text| tracing::info!("{text}"));
        }
        print_json(&applied)
    }

    fn read_approvals(&self) -> Result<Vec<(String, ApprovalFile)>, InputError> {
        let paths: Vec<_> =
            self.approvals.iter().map(|path| list_json_files(path)).flatten_ok().try_collect()?;
        let files = paths.iter().filter_map(|path| {
            let file = read_json(path)
                .inspect_err(|error| tracing::warn!("ignoring an approval: {error}"));
            Some((path.display().to_string(), file.ok()?))
        });
        Ok(files.collect())
    }
}

fn fetch_description(change: &ChangeFile, session: Option<&Session>) -> String {
    let known = session.map(Session::fetch_latest_epoch);
    let is_latest = session.is_some_and(Session::refresh_epochs);
    describe_change(change, known.as_ref().map(|known| &*known.descriptor), is_latest)
}

/// In a devnet, signs as every member whose approval counts and whose keys are there.
fn approve_for_all(
    change: &ChangeFile,
    session: &Session,
    descriptor: &EpochDescriptor,
) -> Result<Vec<(String, ApprovalFile)>, InputError> {
    let approvers =
        descriptor.iterate_members().filter(|&(member, record)| match change.proposal.authority {
            Authority::Member(owner) => member == owner,
            Authority::Quorum => record.validator_key.is_some(),
        });
    let approvals = approvers.map(|(member, record)| {
        MemberKeyFiles::locate(session, member).approve_change(change, descriptor, record)
    });
    Ok(approvals
        .filter_map(|approval| approval.inspect_err(|error| tracing::warn!("{error}")).ok())
        .collect())
}

fn print_members(session: &Session) -> anyhow::Result<()> {
    let latest = session.fetch_latest_epoch();
    let members = latest.descriptor.iterate_members().map(|(index, record)| {
        json!({
            "index": index,
            "name": record.name,
            "is_frozen": record.is_frozen,
            "is_archivist": record.is_archivist,
            "admin_key": record.admin_key,
            "admin_key_notice": record.admin_key_notice,
            "transfer_key": record.transfer_key,
            "identity_key": record.get_identity_key(),
        })
    });
    print_json(&json!({
        "epoch": latest.epoch(),
        "first_height": latest.committee.start_header().height.next(),
        "rules_version": latest.descriptor.rules_version,
        "proof_parameters": latest.descriptor.proof_parameters,
        "settings": latest.descriptor.settings,
        "members": members.collect_vec(),
    }))
}
