//! Restarts a ledger whose validators have lost too many voting records to recover by themselves.
//! This module does the I/O, and `silverbrook_recovery` decides. `crates/protocol/recovery/README.md` has the rules.

mod draft;
mod proof;
mod validator;

use std::path::{Path, PathBuf};

use silverbrook_ceremony::first_start::RecoveryMarker;
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_cli_support::session::{LedgerArguments, Session};
use silverbrook_cli_support::state_directory::list_state_paths;
use silverbrook_client::get_unix_time_ms;
use silverbrook_node::{load_validator_keys, prepare_voting, read_identity_keys};
use silverbrook_recovery::{
    ApprovalDecision, ApprovalRequest, Consent, Installation, Losses, Refusal, Restart,
    check_key_changes, decide_approval, decide_installation,
};
use silverbrook_storage::{ApprovalEvidence, Options, Storage, StoredLedger};
use silverbrook_types::{
    Epoch, EpochDescriptor, EpochHistory, Height, MemberIndex, RESTART_WAIT_ADVICE, ValidatorIndex,
};

pub(crate) use self::draft::{Draft, DraftArguments};
use self::proof::VerifiedProof;
use self::validator::{MemberMedia, StoppedValidator};
use crate::approval::{ApprovalFile, Approver, select_approvals, select_valid_files};
use crate::approved_numbers::ApprovedNumbers;
use crate::change_file::ChangeFile;
use crate::seal_files::{get_parent, record_chain, write_chains};
use crate::submission::AppliedChange;

/// That of `deploy/silverbrook-gateway.service`.
const SERVICE_STATE_HOME: &str = "/var/lib/silverbrook-gateway";

#[derive(clap::Args)]
pub(crate) struct RestartArguments {
    /// For a restart: the node.toml of the member's stopped validator, which after an approval votes no more before a restart
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// For a restart: accept the loss of the saved heights up to this one, which no validator, backup or archive has
    #[arg(long, value_name = "HEIGHT", requires = "config")]
    discard_through: Option<Height>,
    /// For a restart from a replaced branch: accept that it undoes the removals and key changes of these members, such as 1,3
    #[arg(long, value_name = "LIST", value_delimiter = ',', requires = "config")]
    undo_changes_of: Vec<MemberIndex>,
    /// For a restart: the XDG_STATE_HOME of a gateway whose profile is read-only, or a copy of it. May be repeated. /var/lib/silverbrook-gateway is read too
    #[arg(long, value_name = "DIR", requires = "config")]
    gateway_state: Vec<PathBuf>,
}

/// One member's step of a restart.
pub(crate) struct RestartStep<'a> {
    change: &'a ChangeFile,
    change_path: &'a Path,
    media: MemberMedia<'a>,
    consent: Consent,
}

impl RestartArguments {
    /// The directories in which the member's gateways keep what they have verified.
    pub fn list_gateway_paths(&self, ledger: &LedgerArguments) -> Result<Vec<PathBuf>, InputError> {
        let has_profile = ledger.profile.is_some() || ledger.cluster.is_some();
        ensure_input!(
            self.gateway_state.is_empty() || has_profile,
            "--gateway-state needs --profile"
        );
        match self.config.as_ref().filter(|_| has_profile) {
            Some(_) => collect_state_paths(&self.gateway_state, Path::new(SERVICE_STATE_HOME)),
            None => Ok(Vec::new()),
        }
    }

    /// Returns `None` unless `change` is a restart, which alone needs `--config`.
    pub fn select_step<'a>(
        &'a self,
        change: &'a ChangeFile,
        change_path: &'a Path,
        profile: Option<&'a Session>,
    ) -> Result<Option<RestartStep<'a>>, InputError> {
        let Self { config, discard_through, undo_changes_of, .. } = self;
        ensure_input!(
            change.proposal.find_restart().is_some() == config.is_some(),
            "give --config with the validator's node.toml for a restart, and for no other change"
        );
        Ok(config.as_deref().map(|config_path| RestartStep {
            change,
            change_path,
            media: MemberMedia { config_path, profile, key_path: None },
            consent: Consent {
                discard_through: *discard_through,
                undone_members: undo_changes_of.clone(),
            },
        }))
    }
}

impl RestartStep<'_> {
    /// Ends the validator's voting before a restart, and only then returns the member's approval.
    pub async fn approve_restart(
        &self,
        approver: &Approver,
        is_first_approval: bool,
    ) -> anyhow::Result<ApprovalFile> {
        let (change, key_path) = (self.change, &*approver.key_path);
        let media = MemberMedia { key_path: Some(key_path), ..self.media };
        let (config, epochs) = media.load_config()?;
        let (proof, restart) = VerifiedProof::from_change(change, &epochs)?;
        let mut approval = approver.sign_change(change);
        let signer = approval.verify(change, &restart.membership.descriptor);
        if signer.is_err() {
            // The restart may lack the rotation that has installed this key.
            check_key_changes(&restart, &media.read_chains(&config, &epochs)?, &self.consent)
                .map_err(|refusal| self.explain_refusal(refusal))?;
        }
        let member = signer.with_input_context(key_path.display())?.member;
        // The validator key may be from a discarded rotation, or one that is about to replace a lost key.
        let (index, keys) = (ValidatorIndex::from(member), read_identity_keys(&config));
        let identity_keys = keys.as_ref().cloned().unwrap_or_default();
        let holders = identity_keys
            .iter()
            .filter_map(|&key| restart.history.kept_epochs.find_key_holder(key));
        let holder = holders.min_by_key(|&holder| holder != member).unwrap_or(member);
        ensure_input!(
            holder == member,
            "--config is that of validator {holder}, but {} is the key of member {member}",
            key_path.display()
        );
        let validator = StoppedValidator::open(config, epochs)?;
        if validator.find_owner() != Some(index) {
            keys.with_input_context(
                "--config must be that of the validator itself, on its host. If its key is lost, first \
                 generate one there with `rotate-key --key validator --by-quorum --draft FILE`",
            )?;
        }

        let StoppedValidator { config, epochs, directory, .. } = &validator;
        let evidence = validator.collect_evidence(index, &restart, media).await?;
        let request = ApprovalRequest {
            member,
            consent: self.consent.clone(),
            may_have_lost_approval: !is_first_approval
                && RecoveryMarker::new(&config.key_file).exists(),
            identity_keys,
            is_profile_state_unknown: media.is_profile_state_unknown(),
            known_account_count: media.read_account_count(),
            unix_ms: get_unix_time_ms(),
        };
        let ApprovalDecision {
            approved_restarts,
            has_intact_record,
            signed_headers,
            accepted_losses,
        } = decide_approval(&restart, &evidence, &request)
            .map_err(|refusal| self.explain_refusal(refusal))?;
        report_losses(&restart, &accepted_losses);
        // The epoch cache is deleted after the restart, but a discarded admission must stay known.
        if let Some(session) = media.profile
            && session.client.epochs().get_latest().descriptor.members.len()
                > restart.membership.descriptor.members.len()
        {
            record_chain(session.state_directory.get_path(), session.client.epochs());
        }
        let evidence = ApprovalEvidence { has_intact_record, signed_headers };
        directory.record_restart_approval(index, epochs, &approved_restarts, evidence, || {
            media.open_approval_log(config, epochs, index).write_restarts(&approved_restarts)
        })?;
        if let Ok((_, keys)) = load_validator_keys(config, &restart.history.finalized_epochs) {
            approval.finality_votes = proof.sign_votes(&restart.history, &keys);
        }
        approval.intact_record = has_intact_record.then(|| approver.sign_intact_record(change));
        Ok(approval)
    }

    /// A repeat completes an interrupted call, and can add `absent_validators`.
    pub async fn install_restart(
        &self,
        absent_validators: &[ValidatorIndex],
        read_approvals: impl FnOnce(&EpochDescriptor) -> Result<Vec<(String, ApprovalFile)>, InputError>,
    ) -> anyhow::Result<AppliedChange> {
        let Self { change, media, .. } = *self;
        let (config, epochs) = media.load_config()?;
        let (proof, restart) = VerifiedProof::from_change(change, &epochs)?;
        let descriptor = &restart.membership.descriptor;
        for &absent in absent_validators {
            ensure_input!(
                descriptor.iterate_validators().any(|(index, _)| index == absent),
                "--without-validator: the ledger has no validator {absent}"
            );
        }
        let files = read_approvals(descriptor)?;
        let approved = select_approvals(change, descriptor, &files);
        (descriptor.verify_change(&approved, change.genesis_root))
            .with_input_context("the restart is invalid")?;
        let files = select_valid_files(change, descriptor, &files);
        let certificates = proof.aggregate_votes(&restart.history, &files)?;

        let mut validator = StoppedValidator::open(config, epochs)?;
        let is_stored = restart.is_in_chain(&validator.epochs);
        let epochs = match is_stored {
            true => validator.epochs.clone(),
            false => proof.create_chain(&restart.history, approved, &certificates)?,
        };
        let identity =
            load_validator_keys(&validator.config, &epochs).map(|(identity, _)| identity);
        let index =
            match (&identity, validator.directory.find_approver()?.or(validator.find_owner())) {
                (Err(_), Some(index)) => index,
                _ => identity.as_ref().with_input_context("--config")?.index,
            };
        if !is_stored {
            let evidence = validator.collect_evidence(index, &restart, media).await?;
            let intact = files
                .iter()
                .filter(|&(&member, file)| file.has_intact_record(change, descriptor, member));
            let (intact_count, unix_ms) = (intact.count(), get_unix_time_ms());
            let installation =
                decide_installation(&restart, evidence, intact_count, &self.consent, unix_ms)
                    .map_err(|refusal| self.explain_refusal(refusal))?;
            report_losses(&restart, &installation.accepted_losses);
            move_discarded_data(&mut validator, &restart, &installation)?;
        }

        // No account is opened under a restart before a quorum has installed it.
        let account_count = epochs.get_latest().descriptor.count_used_numbers();
        ApprovedNumbers::record_approval(&get_parent(media.config_path), change, account_count)?;
        let parent = validator.stored.get_last_certificate(&validator.epochs).statement;
        let StoppedValidator { config, directory, .. } = validator;
        drop(directory);
        let (storage, _) =
            Storage::open(&config.data_dir, change.genesis_root, Options::default())?;
        storage.append(&proof.create_records(&parent, certificates))?;
        storage.write_epochs(&epochs)?;
        let applied = AppliedChange {
            epoch: descriptor.epoch.next(),
            height: restart.history.get_last_header().height,
        };
        let Ok(identity) = identity else {
            tracing::warn!(
                "key_file lacks the key of validator {index}; once the ledger runs, replace it with \
                 `rotate-key --key validator`, and then start the validator"
            );
            return Ok(applied);
        };
        let (_, record) = prepare_voting(&config, &storage, &identity, &epochs)?;
        storage.extend_restart_permit(absent_validators)?;
        let record = record.filter(|record| record.epoch >= applied.epoch);
        if record.is_none_or(|record| record.is_recovering && record.restart_permit.is_none()) {
            tracing::warn!(
                "this data_dir gets no new voting record: only one that approved the restart does, once. \
                 Without an intact record, the validator votes once a quorum of the others runs"
            );
        }
        report_next_step(media.config_path, &epochs);
        Ok(applied)
    }

    /// Writes the key changes that the restart omits to a file for the proposer.
    fn explain_refusal(&self, refusal: Refusal) -> InputError {
        let Refusal::OmittedKeyChanges(chains) = &refusal else { return convert_refusal(refusal) };
        let path = self.change_path.with_extension("key-changes");
        let written = write_chains(&path, chains.iter().map(|chain| chain.epochs.clone()));
        InputError(match written {
            Ok(()) => format!(
                "{refusal}. Send {} to the proposer, who proposes again with `--key-changes FILE`",
                path.display()
            ),
            Err(error) => format!(
                "{refusal}. Repeat this command with the change file in a writable directory: {error:#}"
            ),
        })
    }
}

/// Only a directory with the name of `service_home` stands for that, if this user cannot read it.
fn collect_state_paths(
    directories: &[PathBuf],
    service_home: &Path,
) -> Result<Vec<PathBuf>, InputError> {
    let mut paths = Vec::new();
    for directory in directories {
        let context = format!("--gateway-state {}", directory.display());
        let state_paths = list_state_paths(directory).with_input_context(&context)?;
        ensure_input!(
            state_paths.iter().any(|path| has_verified_height(path)),
            "{context} has no file verified-height-*; expected a gateway's XDG_STATE_HOME or a profile's directory"
        );
        paths.extend(state_paths);
    }
    let name = service_home.file_name().unwrap_or_default();
    match list_state_paths(service_home) {
        Err(_) if !service_home.exists() || directories.iter().any(|it| it.ends_with(name)) => {}
        result => paths.extend(result.with_input_context(format_args!(
            "cannot read {}; give --gateway-state with a readable copy that is also named {}",
            service_home.display(),
            name.display()
        ))?),
    }
    Ok(paths)
}

fn has_verified_height(directory: &Path) -> bool {
    let mut entries = directory.read_dir().into_iter().flatten().flatten();
    entries.any(|entry| entry.file_name().to_string_lossy().starts_with("verified-height-"))
}

fn convert_refusal(refusal: Refusal) -> InputError {
    InputError(refusal.to_string())
}

fn report_losses(restart: &Restart, losses: &Losses) {
    if !losses.0.is_empty() {
        let height = restart.history.get_last_header().height;
        tracing::warn!("restarting after height {height}, although {losses}");
    }
}

fn report_next_step(config_path: &Path, epochs: &EpochHistory) {
    tracing::info!(
        "start the validator with `silverbrook node --config {}`. The ledger resumes once all run that \
         --without-validator does not name. If {} of them have kept their voting records, it waits only \
         for a quorum and for the approvers. {RESTART_WAIT_ADVICE}",
        config_path.display(),
        epochs.get_latest().committee.max_faulty() + 1
    );
}

/// Rule D7.
fn move_discarded_data(
    validator: &mut StoppedValidator,
    restart: &Restart,
    &Installation { last_epoch, last_height, .. }: &Installation,
) -> anyhow::Result<()> {
    if let Some(path) =
        validator.directory.move_discarded_data(last_epoch, last_height, restart.digest)?
    {
        tracing::warn!("the data above height {last_height} is now in {}", path.display());
        let epochs = validator.epochs.copy_through(Epoch(0));
        validator.stored = StoredLedger::read(&validator.config.data_dir, &epochs)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_state(path: PathBuf) -> PathBuf {
        std::fs::create_dir_all(&path).unwrap();
        std::fs::write(path.join("verified-height-0"), "").unwrap();
        path
    }

    #[test]
    fn service_state_is_read_beside_the_given_directories() {
        let root = tempfile::tempdir().unwrap();
        let [given, service_home] =
            ["given", "service"].map(|it| create_state(root.path().join(it)));
        let paths = collect_state_paths(std::slice::from_ref(&given), &service_home).unwrap();
        assert_eq!(paths, [given, service_home.clone()]);
        assert!(collect_state_paths(&[root.path().to_owned()], &service_home).is_err());
    }

    #[test]
    fn only_its_own_copy_stands_for_an_unreadable_service_state() {
        let root = tempfile::tempdir().unwrap();
        let [other, copy] =
            ["other", "copies/service"].map(|it| create_state(root.path().join(it)));
        // Not even root can list a regular file.
        let service_home = root.path().join("service");
        std::fs::write(&service_home, "").unwrap();
        assert!(collect_state_paths(&[other], &service_home).is_err());
        assert!(collect_state_paths(&[copy], &service_home).is_ok());
    }
}
