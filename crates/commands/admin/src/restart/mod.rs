//! Restarts a ledger whose validators have lost too many voting records to recover by themselves.
//! `docs/epochs.md` has the rules, D1 to D7.

mod proof;
mod time_repair;
mod validator;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use silverbrook_ceremony::first_start::RecoveryMarker;
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_cli_support::files::{print_json, read_json};
use silverbrook_cli_support::keys::Seed;
use silverbrook_cli_support::session::Session;
use silverbrook_client::get_unix_time_ms;
use silverbrook_node::{
    UnfinalizedHeights, load_validator_keys, prepare_voting, read_identity_keys,
};
use silverbrook_storage::{
    ApprovalEvidence, ApprovalLog, ApprovalTerms, ApprovedRestart, Options, Storage, StoredLedger,
};
use silverbrook_types::{
    Action, Authority, ChangeError, ChangeProposal, Epoch, EpochDescriptor, EpochHistory,
    EpochState, FinalityCertificate, FinalizedBatch, FormatVersion, GenesisRoot, Height,
    KeyPurpose, MemberIndex, RESTART_WAIT_ADVICE, Record, ValidatorIndex, encode,
};

use self::proof::{RestartProof, VerifiedRestart};
use self::time_repair::{check_time_repair, compute_restart_timestamp_ms, plan_time_repair};
use self::validator::{MemberEvidence, StoppedValidator, load_config};
use crate::admission_log::AdmissionLog;
use crate::approval::{ApprovalFile, select_approvals, select_finality_votes};
use crate::change_file::{ChangeFile, ValidityArguments, write_output};
use crate::key_files::KeyRole;
use crate::submission::AppliedChange;

/// The time of a proposal orders conflicting restarts, so it may exceed an approver's clock only by this.
const MAX_PROPOSAL_LEAD_MS: u64 = 60_000;

#[derive(clap::Args)]
pub(crate) struct RestartArguments {
    /// For a restart: the node.toml of the member's stopped validator, which after an approval votes no more before a restart
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// For a restart: accept the loss of the saved heights up to this one, which no validator or backup has
    #[arg(long, value_name = "HEIGHT", requires = "config")]
    discard_through: Option<Height>,
}

/// One member's step of a restart.
pub(crate) struct RestartStep<'a> {
    change: &'a ChangeFile,
    config_path: &'a Path,
    profile: Option<&'a Session>,
    discard_through: Option<Height>,
}

impl RestartArguments {
    /// Returns `None` unless `change` is a restart, which alone needs `--config`.
    pub fn select_step<'a>(
        &'a self,
        change: &'a ChangeFile,
        profile: Option<&'a Session>,
    ) -> Result<Option<RestartStep<'a>>, InputError> {
        let Self { config, discard_through } = self;
        ensure_input!(
            change.proposal.find_restart().is_some() == config.is_some(),
            "give --config with the validator's node.toml for a restart, and for no other change"
        );
        let discard_through = *discard_through;
        Ok(config.as_deref().map(|config_path| RestartStep {
            change,
            config_path,
            profile,
            discard_through,
        }))
    }
}

pub(crate) fn propose_restart(
    config_path: &Path,
    is_finalized_only: bool,
    key_change_paths: &[PathBuf],
    validity: ValidityArguments,
) -> anyhow::Result<(ChangeFile, Arc<EpochState>)> {
    let (config, known_epochs) = load_config(config_path)?;
    let mut stored = StoredLedger::read(&config.data_dir, &known_epochs)?;
    if is_finalized_only {
        stored.voting.certificates.clear();
    }
    let certificate = stored.get_last_certificate(&known_epochs);
    // A peer may have shown seals that the history has not reached.
    let epoch = known_epochs.get_epoch_at(certificate.statement.height.next()).epoch();
    let epochs = known_epochs.copy_through(epoch);
    let unfinalized = UnfinalizedHeights::prove_stored(&config, &epochs, &stored)?;
    let proof = RestartProof { seals: epochs.list_all_seals(), certificate, unfinalized };
    let restart = VerifiedRestart::new(proof, &epochs)?;
    let (header, sealed) = (restart.get_header(), restart.kept_epochs.get_latest());
    let action = Action::Restart {
        height: header.height,
        header_digest: header.compute_digest(),
        time_repair: plan_time_repair(&sealed, &header),
    };
    let mut actions = vec![action, Action::BindSignatures { proposed_at_ms: get_unix_time_ms() }];
    let header_digests = restart.list_header_digests();
    actions
        .extend((!header_digests.is_empty()).then_some(Action::CertifyHeights { header_digests }));
    for path in key_change_paths {
        actions.extend(read_key_replacement(path, &restart.kept_epochs)?);
    }
    let now_ms = compute_restart_timestamp_ms(&sealed, &header);
    let change =
        ChangeFile::with_start_time(&sealed, Authority::Quorum, actions, validity, now_ms)?;
    Ok((ChangeFile { restart_proof: encode(&restart.proof), ..change }, sealed))
}

impl RestartStep<'_> {
    /// Must succeed before `approval`, signed with the key at `key_path`, leaves. Ends the validator's
    /// voting before a restart, and adds its votes for the unfinalized heights to `approval`.
    pub async fn prepare_restart(
        &self,
        approval: &mut ApprovalFile,
        key_path: &Path,
        is_first_approval: bool,
    ) -> anyhow::Result<()> {
        let Self { change, profile, discard_through, .. } = *self;
        let (config, epochs) = load_config(self.config_path)?;
        let restart = VerifiedRestart::from_change(change, &epochs)?;
        let (sealed, header) = (restart.kept_epochs.get_latest(), restart.get_header());
        let signer = approval.verify(change, &sealed.descriptor);
        let member = signer.with_input_context(key_path.display())?.member;
        // The key may be from a discarded rotation, or one that is about to replace a lost key.
        let (index, keys) = (ValidatorIndex::from(member), read_identity_keys(&config));
        let holders =
            keys.iter().flatten().filter_map(|&key| restart.kept_epochs.find_key_holder(key));
        let holder = holders.min_by_key(|&holder| holder != member).unwrap_or(member);
        ensure_input!(
            holder == member,
            "--config is that of validator {holder}, but {} is the key of member {member}",
            key_path.display()
        );
        for action in &change.proposal.actions {
            if let Action::SetValidatorKey { member: owner, key } = action {
                let key = key.identity_key.public_key;
                ensure_input!(
                    *owner != member || keys.as_ref().is_ok_and(|keys| keys.contains(&key)),
                    "the restart gives validator {index} the identity key {key}, but {}.new does not \
                     hold it. Copy that file from the host where the member generated it. Otherwise run \
                     `rotate-key --key validator --by-quorum` here, and have the restart proposed again",
                    config.key_file.display()
                );
            }
        }
        let voter = load_validator_keys(&config, &restart.finalized_epochs);
        let votes = voter.map(|(_, keys)| restart.sign_votes(&keys)).unwrap_or_default();

        let validator = StoppedValidator::open(config, epochs)?;
        if validator.find_owner() != Some(index) {
            keys.with_input_context(
                "--config must be that of the validator itself, on its host. If its key is lost, first \
                 generate one there with `rotate-key --key validator --by-quorum`",
            )?;
        }
        let StoppedValidator { config, epochs, directory, .. } = &validator;
        let peers = validator.query_peers(profile, index).await?;
        ensure_input!(
            peers.own_address.is_none(),
            "validator {index} answers at {}, so it runs with another data_dir; stop it, and approve with its node.toml",
            peers.own_address.unwrap_or_default()
        );
        let chains = [epochs, &peers.epochs]
            .into_iter()
            .chain(profile.map(|session| session.client.epochs()));
        ensure_input!(
            chains.clone().all(|epochs| AppliedChange::find(epochs, &change.proposal).is_none()),
            "the ledger has already restarted; start the validator, which recovers from its peers"
        );
        let log = ApprovalLog::new(change.genesis_root, index, &[&config.key_file, key_path]);
        let mut restarts = log.read_restarts(&directory.list_approved_restarts(index)?)?;
        let has_intact_record = validator.has_intact_record(index, &restart);
        // An intact record itself shows whether this validator has voted for the admission's seal.
        let may_omit_admission = !has_intact_record
            && AdmissionLog::read(change.genesis_root, key_path)
                .inspect_err(|error| {
                    tracing::warn!("{error}; assuming that it lists a later validator")
                })
                .map_or(true, |log| log.has_admission_after(&sealed));
        let evidence = MemberEvidence {
            index,
            profile,
            may_omit_admission,
            peers: Some(&peers),
            approved_restarts: &restarts,
            discard_through,
        };
        validator.check_restart(change, &restart, &evidence)?;
        check_time_repair(change, plan_time_repair(&sealed, &header))?;

        ensure_input!(
            change.proposal.find_restart_time_ms()
                <= Some(get_unix_time_ms() + MAX_PROPOSAL_LEAD_MS),
            "the restart's proposed_at_ms is ahead of this host's clock; correct the wrong clock, and propose it again"
        );

        let (digest, epoch) = (change.compute_digest(), sealed.epoch().next());
        let min_voting_epoch =
            chains.map(|known| known.get_latest().epoch().next()).fold(epoch, Epoch::max);
        let terms = ApprovalTerms { min_voting_epoch, discard_through };
        let approved =
            ApprovedRestart { digest, epoch, height: header.height, approval: Some(terms) };
        if restarts.iter().any(|listed| listed.digest == digest) {
            ensure_input!(
                directory.has_approval(index, &approved)?,
                "the member has approved or installed this restart with a data_dir that is lost, so its \
                 validator may have voted since; start the validator, which recovers from its peers"
            );
        } else {
            let recovered_at_ms = RecoveryMarker::new(&config.key_file).read_time_ms()?;
            ensure_input!(
                is_first_approval || recovered_at_ms < change.proposal.find_restart_time_ms(),
                "the restart was proposed before `init --recover` replaced this host, and a second \
                 approval can fork the ledger. If the lost host has approved or installed it, only start \
                 the validator. Otherwise give --first-approval"
            );
            restarts.push(approved);
        }
        let mut signed_headers = directory.list_signed_headers(index)?;
        signed_headers.retain(|signed| !restart.get_unfinalized_headers().contains(signed));
        signed_headers.extend(restart.get_unfinalized_headers());
        let evidence = ApprovalEvidence { has_intact_record, signed_headers };
        directory.record_restart_approval(index, epochs, &restarts, evidence, || {
            log.write_restarts(&restarts)
        })?;
        approval.finality_votes = votes;
        Ok(())
    }

    /// A repeat completes an interrupted call, and can add `absent_validators`.
    pub async fn install_restart(
        &self,
        absent_validators: &[ValidatorIndex],
        read_approvals: impl FnOnce(&EpochDescriptor) -> Result<Vec<(String, ApprovalFile)>, InputError>,
    ) -> anyhow::Result<AppliedChange> {
        let Self { change, profile, discard_through, .. } = *self;
        let (config, epochs) = load_config(self.config_path)?;
        let restart = VerifiedRestart::from_change(change, &epochs)?;
        let (sealed, height) = (restart.kept_epochs.get_latest(), restart.get_header().height);
        if let Some(unknown) =
            absent_validators.iter().find(|&&index| !sealed.committee.contains(index))
        {
            return Err(InputError(format!(
                "--without-validator: the ledger has no validator {unknown}"
            ))
            .into());
        }
        let files = read_approvals(&sealed.descriptor)?;
        let approved = select_approvals(change, &sealed.descriptor, &files);
        (sealed.descriptor.verify_change(&approved, change.genesis_root))
            .with_input_context("the restart is invalid")?;
        let certificates =
            restart.aggregate_votes(&select_finality_votes(change, &sealed.descriptor, &files))?;

        let mut validator = StoppedValidator::open(config, epochs)?;
        let is_stored = AppliedChange::find(&validator.epochs, &change.proposal).is_some();
        let epochs = match is_stored {
            true => validator.epochs.clone(),
            false => restart.create_chain(approved, &certificates)?,
        };
        let identity =
            load_validator_keys(&validator.config, &epochs).map(|(identity, _)| identity);
        let index =
            match (&identity, validator.directory.find_approver()?.or(validator.find_owner())) {
                (Err(_), Some(index)) => index,
                _ => identity.as_ref().with_input_context("--config")?.index,
            };
        if !is_stored {
            let log = ApprovalLog::new(change.genesis_root, index, &[&validator.config.key_file]);
            let approved_restarts =
                &log.read_restarts(&validator.directory.list_approved_restarts(index)?)?;
            let peers = validator.query_peers(profile, index).await?;
            // What a profile or a peer has verified after this restart is no loss.
            let is_earlier = |epochs| AppliedChange::find(epochs, &change.proposal).is_none();
            let evidence = MemberEvidence {
                index,
                profile: profile.filter(|session| is_earlier(session.client.epochs())),
                peers: Some(&peers).filter(|peers| is_earlier(&peers.epochs)),
                approved_restarts,
                may_omit_admission: false,
                discard_through,
            };
            validator.check_restart(change, &restart, &evidence)?;
            move_discarded_data(&mut validator, &restart, change)?;
        }

        let records = create_records(&validator, &restart, certificates);
        let StoppedValidator { config, directory, .. } = validator;
        drop(directory);
        let (storage, _) =
            Storage::open(&config.data_dir, change.genesis_root, Options::default())?;
        storage.append(&records)?;
        storage.write_epochs(&epochs)?;
        let applied = AppliedChange { epoch: sealed.epoch().next(), height };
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
        tracing::info!(
            "start the validator with `silverbrook node --config {}`. The ledger resumes once a quorum \
             runs in which {} validators have kept their voting records, or once all run that \
             --without-validator does not name. {RESTART_WAIT_ADVICE}",
            self.config_path.display(),
            sealed.committee.max_faulty() + 1
        );
        Ok(applied)
    }
}

/// The unfinalized heights that directly follow the history of `validator`. `certificates` are of all.
fn create_records(
    validator: &StoppedValidator,
    restart: &VerifiedRestart,
    certificates: Vec<FinalityCertificate>,
) -> Vec<Record> {
    let parent =
        validator.stored.get_last_certificate(&validator.epochs).statement.compute_digest();
    let proofs = restart.proof.unfinalized.iter().flat_map(|heights| heights.proofs.clone());
    let parts = itertools::izip!(certificates, proofs, restart.batches.clone());
    let parts = parts.skip_while(|(certificate, ..)| certificate.statement.parent != parent);
    let records = parts.map(|(certificate, proof, batch)| Record::Finalized {
        batch: Arc::new(FinalizedBatch { certificate, ..batch }),
        proof,
    });
    records.collect()
}

/// Writes a file for `--replace-key` without the epoch of `member`. As a change, it has expired.
pub(crate) fn write_key_replacement(
    genesis_root: GenesisRoot,
    member: MemberIndex,
    seed: &Seed,
    output: &Path,
) -> anyhow::Result<()> {
    let (authority, member_name) = (Authority::Quorum, &KeyPurpose::format_index_name(member));
    let purpose = KeyPurpose { genesis_root, member_name, authority };
    let actions = vec![KeyRole::Validator.create_action(seed, member, purpose)];
    let proposal = ChangeProposal { authority, sequence: 0, expiry_ms: 0, actions };
    write_output(
        output,
        &ChangeFile {
            format_version: FormatVersion,
            genesis_root,
            proposal,
            created_at_ms: Some(get_unix_time_ms()),
            restart_proof: Vec::new(),
        },
    )?;
    tracing::warn!(
        "no validator supplies the epoch of member {member}, so {} is valid only for `change propose \
         --replace-key`. Its identity key is {}",
        output.display(),
        KeyRole::Validator.derive_public_key(seed)
    );
    print_json(&serde_json::json!({ "change": output }))
}

/// The actions for a change file that `rotate-key --key validator --by-quorum` has written.
fn read_key_replacement(path: &Path, epochs: &EpochHistory) -> Result<[Action; 2], InputError> {
    let ChangeFile { proposal, created_at_ms, .. } = read_json(path)?;
    let (Authority::Quorum, [action @ Action::SetValidatorKey { member, .. }, others @ ..]) =
        (proposal.authority, &proposal.actions[..])
    else {
        return Err(InputError(format!(
            "{}: expected the output of `rotate-key --key validator --by-quorum`",
            path.display()
        )));
    };
    let get_sequence =
        |state: &EpochState| state.descriptor.get_sequence(Authority::Member(*member));
    let sequence = get_sequence(&epochs.get_latest()).with_input_context(path.display())?;
    let file_sequence = match *others {
        [Action::UseSequence { sequence, .. }] => sequence,
        _ => 0,
    };
    // A new host cannot read the sequence number from a halted ledger, so only its file has a time.
    let find_sequence_at = |unix_ms| {
        let timestamp_ms = epochs.get_clock().to_timestamp_ms(unix_ms);
        let has_started = |state: &EpochState| {
            // The header that a restart starts from is older than the halt.
            let restart_ms = (state.previous_seal.as_ref())
                .and_then(|link| link.seal.find_binding_restart()?.find_restart_time_ms());
            state.committee.start_header().timestamp_ms <= timestamp_ms
                && restart_ms.is_none_or(|restart_ms| restart_ms <= unix_ms)
        };
        let state = epochs.iterate_epochs().take_while(|state| has_started(state)).last();
        get_sequence(&*state?).ok()
    };
    let past_time_ms =
        created_at_ms.filter(|&unix_ms| unix_ms <= get_unix_time_ms() + MAX_PROPOSAL_LEAD_MS);
    ensure_input!(
        file_sequence >= sequence || past_time_ms.and_then(find_sequence_at) == Some(sequence),
        "{}: {}. If the file is newer than that, first copy `epochs-*` from beside a current profile \
         to the member's, or correct its host's clock",
        path.display(),
        ChangeError::Superseded(*member)
    );
    Ok([action.clone(), Action::UseSequence { member: *member, sequence }])
}

/// Rule D7.
fn move_discarded_data(
    validator: &mut StoppedValidator,
    restart: &VerifiedRestart,
    change: &ChangeFile,
) -> anyhow::Result<()> {
    let (mut epoch, mut height) =
        (restart.kept_epochs.get_latest().epoch(), restart.get_header().height);
    if let Some(link) = validator.epochs.find_seal_absent_from(&restart.kept_epochs) {
        // The histories agree only up to the lower of their two ends of this epoch.
        let kept_end = restart.kept_epochs.get_epoch(link.seal.epoch.next());
        let kept_end = kept_end.map_or(height, |next| next.committee.start_header().height);
        (epoch, height) = (link.seal.epoch, kept_end.min(link.header().height));
    }
    height = height.min(validator.find_superseded_base(restart).unwrap_or(height));
    if let Some(path) =
        validator.directory.move_discarded_data(epoch, height, change.compute_digest())?
    {
        tracing::warn!("the data above height {height} is now in {}", path.display());
        let epochs = validator.epochs.copy_through(Epoch(0));
        validator.stored = StoredLedger::read(&validator.config.data_dir, &epochs)?;
    }
    Ok(())
}
