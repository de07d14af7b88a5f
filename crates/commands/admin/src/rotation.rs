//! `rotate-key` and `revoke-key`: the changes that a member makes alone.

use std::path::{Path, PathBuf};

use silverbrook_cli_support::error::ensure_input;
use silverbrook_cli_support::files::{print_json, read_json, write_json};
use silverbrook_cli_support::session::{LedgerArguments, Session};
use silverbrook_client::ClientError;
use silverbrook_types::{Action, Authority, Height, KeyPurpose, MemberIndex};

use crate::approval::select_approvals;
use crate::change_file::{ChangeFile, ValidityArguments};
use crate::key_files::{KeyRole, MemberKeyFiles};
use crate::pending_key::PendingKey;
use crate::proposal::publish_proposal;
use crate::remaining_grants::{read_grants, warn_of_grants};
use crate::restart::Draft;
use crate::seal_files::record_sealed_change;
use crate::submission::{AppliedChange, Overrides, SubmissionArguments};

#[derive(clap::Args)]
pub struct RotateArguments {
    #[command(flatten)]
    own: OwnChangeArguments,
    /// The key to replace. The old one may be lost, unless it is the admin key
    #[arg(long)]
    key: KeyRole,
    /// The file of that key [default: the profile's transfer_key_file, or validator.key or admin.key beside the profile]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Ask a quorum for approval, because the member's admin key is lost or stolen. For a new admin key, run the command again without this flag 7 days after the change is applied
    #[arg(long, requires = "output")]
    by_quorum: bool,
    /// Generate a validator key that only this proposed restart of a halted ledger can install
    #[arg(long, value_name = "FILE", requires = "by_quorum")]
    draft: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct RevokeArguments {
    #[command(flatten)]
    own: OwnChangeArguments,
}

#[derive(clap::Args)]
struct OwnChangeArguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// The member [default: the one whose transfer key the profile names]
    #[arg(long, value_name = "INDEX")]
    member: Option<MemberIndex>,
    /// The member's admin key [default: admin.key beside the profile]
    #[arg(long, value_name = "FILE", conflicts_with = "output")]
    admin_key: Option<PathBuf>,
    /// Only write the change, for `change approve` where the admin key is, and then `change apply`
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    validity: ValidityArguments,
    #[command(flatten)]
    submission: SubmissionArguments,
}

impl RotateArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let (session, member, mut files) = self.own.open_session(self.draft.is_some())?;
        let draft = self.draft.as_deref().map(|path| {
            ensure_input!(self.key == KeyRole::Validator, "--draft needs --key validator");
            let change: ChangeFile = read_json(path)?;
            change.check_ledger(session.client.epochs().genesis_root())?;
            Draft::new(&change)
        });
        let draft = draft.transpose()?;
        let path = &self.key_file.as_deref().unwrap_or(files.get_path(self.key)).to_owned();
        ensure_input!(
            self.key != KeyRole::Validator
                || path.exists()
                || self.key_file.is_some()
                || self.own.ledger.cluster.is_some(),
            "{} does not exist; run this on the validator's machine, and give its key_file as --key-file",
            path.display()
        );
        let latest = session.fetch_latest_epoch();
        let pending_key = PendingKey::open(&session.client, member, self.key, path)?;
        if let (Some(draft), Some(output)) = (draft, &self.own.output) {
            return draft.write_key_replacement(
                member,
                &pending_key.prepare_seed(Authority::Quorum)?,
                output,
            );
        }
        if pending_key.install_key(self.own.submission).await? {
            tracing::info!("finished an earlier rotation; starting the new one");
        }
        let authority = if self.by_quorum { Authority::Quorum } else { Authority::Member(member) };
        let seed = pending_key.prepare_seed(authority)?;
        let record = latest.descriptor.get_member(member)?;
        if self.key == KeyRole::Admin && record.admin_key_notice.is_some() {
            // The pending key approves its own installation.
            files.admin.clone_from(path);
        }
        if self.key_file.is_some() && self.own.output.is_some() {
            let link_path = files.get_link_path(self.key.derive_public_key(&seed));
            write_json(&link_path, &std::path::absolute(path)?)?;
        }
        let purpose = KeyPurpose {
            genesis_root: latest.committee.genesis_root(),
            member_name: &record.name,
            authority,
        };
        let mut actions = vec![self.key.create_action(&seed, member, purpose)];
        // The thief of an admin key must not be able to void its replacement.
        if self.by_quorum && self.key != KeyRole::Admin {
            actions.push(Action::UseSequence { member, sequence: record.sequence });
        }
        let result = self.own.request_change(&session, &files, path, authority, actions).await;
        let is_unused =
            session.client.epochs().find_key_holder(self.key.derive_public_key(&seed)).is_none();
        if result.is_err() && is_unused && pending_key.install_key(self.own.submission).await? {
            tracing::info!("an earlier rotation took effect first; starting the new one again");
            drop(pending_key);
            return Box::pin(self.run()).await;
        }
        let Some(applied) = result? else { return Ok(()) };
        pending_key.install_key(self.own.submission).await?;
        if self.key == KeyRole::Transfer {
            warn_of_grants(&session, member, applied, None).await;
        }
        print_json(&applied)
    }
}

impl RevokeArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let (session, member, files) = self.own.open_session(false)?;
        let (latest, authority) = (session.fetch_latest_epoch(), Authority::Member(member));
        let record = latest.descriptor.get_member(member)?;
        let mut actions = vec![Action::RevokeTransferKey { member }];
        // The rules refuse to revoke an absent key, but only a change voids the pending rotations. This
        // one sets a key and revokes it, so that key is never in force.
        let is_revoked = record.transfer_key.is_none();
        if is_revoked {
            let (genesis_root, member_name) = (latest.committee.genesis_root(), &record.name);
            let purpose = KeyPurpose { genesis_root, member_name, authority };
            actions.insert(0, KeyRole::Transfer.create_action(&rand::random(), member, purpose));
        }
        let key_path = files.get_path(KeyRole::Transfer);
        // After the revocation, this profile may have no credential for a read.
        let read_earlier_grants = async {
            if is_revoked || self.own.output.is_some() {
                None
            } else {
                read_grants(&session, member, Height(0)).await.ok()
            }
        };
        let (earlier_page, result) = tokio::join!(
            read_earlier_grants,
            self.own.request_change(&session, &files, key_path, authority, actions)
        );
        let applied = result.inspect_err(|_| {
            if is_revoked {
                tracing::warn!(
                    "the transfer key of member {member} was already revoked. A repeat only voids pending \
                     rotations, and counts as a key change. If the ledger refuses that, run this command \
                     again once such a rotation is applied"
                );
            }
        })?;
        let Some(applied) = applied else { return Ok(()) };
        warn_of_grants(&session, member, applied, earlier_page).await;
        print_json(&applied)
    }
}

impl OwnChangeArguments {
    /// With `allows_unknown_member`, `--member` may be of an epoch that no validator supplies now.
    fn open_session(
        &self,
        allows_unknown_member: bool,
    ) -> anyhow::Result<(Session, MemberIndex, MemberKeyFiles)> {
        let session = self.ledger.open_session()?;
        let member = session.resolve_member(self.member).or_else(|error| {
            let is_unconfirmed =
                matches!(error.downcast_ref(), Some(ClientError::UnconfirmedEpoch { .. }));
            self.member.filter(|_| allows_unknown_member && is_unconfirmed).ok_or(error)
        })?;
        let mut files = MemberKeyFiles::locate(&session, member);
        files.admin = self.admin_key.clone().unwrap_or(files.admin);
        Ok((session, member, files))
    }

    /// `key_path` is the file of the key that changes. Returns `None` if it only wrote the change to `--output`.
    async fn request_change(
        &self,
        session: &Session,
        files: &MemberKeyFiles,
        key_path: &Path,
        authority: Authority,
        actions: Vec<Action>,
    ) -> anyhow::Result<Option<AppliedChange>> {
        let (latest, member) =
            (session.fetch_latest_epoch(), actions[0].get_member().unwrap_or_default());
        let change = ChangeFile::new(&latest, authority, actions, self.validity)?;
        if let Some(output) = &self.output {
            return publish_proposal(&change, &latest.descriptor, output).map(|()| None);
        }
        let approval = files.approve_change(
            &change,
            &latest.descriptor,
            latest.descriptor.get_member(member)?,
        )?;
        let approved = select_approvals(&change, &latest.descriptor, &[approval]);
        let result =
            self.submission.submit_change(&session.client, &approved, Overrides::default()).await;
        record_sealed_change(session, &change.proposal, &[&files.admin, key_path]);
        result.map(Some)
    }
}
