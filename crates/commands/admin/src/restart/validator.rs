//! A member's stopped validator, and the check that a restart keeps all that the member knows (rule D3).

use std::path::Path;

use itertools::Itertools;
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_cli_support::session::Session;
use silverbrook_client::find_restart_height;
use silverbrook_node::{NodeConfig, fetch_peer_epochs, read_genesis};
use silverbrook_storage::{
    ApprovedRestart, LockedDirectory, StoredLedger, find_omitted_archive_height,
};
use silverbrook_types::{
    ChangeProposal, Epoch, EpochHistory, FinalityHeader, Height, ValidatorIndex,
};

use super::proof::VerifiedRestart;
use super::time_repair::compute_restart_timestamp_ms;
use crate::change_file::ChangeFile;

pub(super) struct StoppedValidator {
    pub config: NodeConfig,
    /// The chain in `data_dir`.
    pub epochs: EpochHistory,
    pub stored: StoredLedger,
    pub directory: LockedDirectory,
}

/// What the running validators show.
pub(super) struct RunningPeers {
    pub epochs: EpochHistory,
    /// Of their last finalized heights.
    headers: Vec<FinalityHeader>,
    /// Where the member's own validator has answered.
    pub own_address: Option<String>,
}

/// What a member knows besides its `data_dir`, and what it accepts to lose.
pub(super) struct MemberEvidence<'a> {
    pub index: ValidatorIndex,
    pub profile: Option<&'a Session>,
    /// `None` if they show the restart in force.
    pub peers: Option<&'a RunningPeers>,
    /// Oldest first.
    pub approved_restarts: &'a [ApprovedRestart],
    /// Whether the member has approved a validator that may have joined after the restart's height.
    pub may_omit_admission: bool,
    pub discard_through: Option<Height>,
}

pub(super) fn load_config(path: &Path) -> Result<(NodeConfig, EpochHistory), InputError> {
    let config = NodeConfig::load(path).with_input_context("the validator's configuration")?;
    let epochs = read_genesis(&config).with_input_context(path.display())?;
    Ok((config, epochs))
}

impl StoppedValidator {
    /// Fails while the validator runs.
    pub fn open(config: NodeConfig, epochs: EpochHistory) -> anyhow::Result<Self> {
        let directory = LockedDirectory::open(&config.data_dir, epochs.genesis_root())?;
        let stored = StoredLedger::read(&config.data_dir, &epochs)?;
        Ok(Self { config, epochs, stored, directory })
    }

    pub async fn query_peers(
        &self,
        profile: Option<&Session>,
        own_index: ValidatorIndex,
    ) -> anyhow::Result<RunningPeers> {
        let epochs = self.epochs.copy_through(Epoch(0));
        let cached = profile.map(|session| session.client.get_addresses());
        let books = itertools::chain!([self.directory.read_addresses()?], cached);
        let published = books.flat_map(|book| book.list_records()).collect();
        let answers = fetch_peer_epochs(&self.config, own_index, published, &epochs).await;
        Ok(RunningPeers {
            epochs,
            headers: answers.values().filter_map(|(_, header)| *header).collect(),
            own_address: answers.get(&own_index).map(|(address, _)| address.clone()),
        })
    }

    /// The validator that the voting log names.
    pub fn find_owner(&self) -> Option<ValidatorIndex> {
        self.epochs.find_key_holder(self.stored.owner?).map(Into::into)
    }

    /// Whether this validator would object if `restart` omitted a height that it has voted for.
    pub fn has_intact_record(&self, index: ValidatorIndex, restart: &VerifiedRestart) -> bool {
        let StoredLedger { voting, has_complete_record, owner, .. } = &self.stored;
        *has_complete_record
            && (owner.is_none() || self.find_owner() == Some(index))
            && voting.has_ordered_batches(
                restart.finalized_epochs.get_latest().epoch(),
                &restart.proof.certificate.statement,
                restart.proof.unfinalized.as_ref().map(|unfinalized| &unfinalized.branch),
            )
    }

    /// Refuses a restart that has expired, is superseded, or loses a height without consent.
    pub fn check_restart(
        &self,
        change: &ChangeFile,
        restart: &VerifiedRestart,
        evidence: &MemberEvidence,
    ) -> Result<(), InputError> {
        self.check_finalized_height(restart)?;
        let (sealed, header) = (restart.kept_epochs.get_latest(), restart.get_header());
        let digest = change.compute_digest();
        // Others may have installed the restart in time.
        let may_be_in_force = evidence.peers.is_none()
            || evidence.approved_restarts.last().is_some_and(|last| last.digest == digest);
        let now_ms = match may_be_in_force {
            true => header.timestamp_ms,
            false => compute_restart_timestamp_ms(&sealed, &header),
        };
        (sealed.descriptor.apply_proposal(&change.proposal, now_ms))
            .and_then(|_| restart.kept_epochs.check_new_proposal(&change.proposal))
            .with_input_context("the ledger would refuse this restart")?;
        if let Some((last, earlier)) = evidence.approved_restarts.split_last() {
            ensure_input!(
                earlier.iter().all(|approved| approved.digest != digest),
                "the member has since approved the restart {}, after height {}, which supersedes this \
                 one; use that change file, or propose again",
                last.digest,
                last.height
            );
        }
        let mut losses = self.list_losses(change, restart, evidence);
        if let Some(directory) = &self.config.storage.archive_dir {
            losses.extend(self.list_archive_losses(directory, change, restart, evidence)?);
        }
        let signed_headers =
            self.directory.list_signed_headers(evidence.index).with_input_context("data_dir")?;
        if let Some(height) = restart.find_replaced_height(&signed_headers) {
            let source = "an earlier approval has signed, and may have saved, another batch at";
            losses.push((height, source.into()));
        }
        let mut discard_through = evidence.discard_through;
        match evidence.approved_restarts.last() {
            Some(last) if last.digest == digest => {
                discard_through =
                    discard_through.max(last.approval.and_then(|terms| terms.discard_through));
            }
            Some(last)
                if !restart.keeps_change(last.digest)
                    && !self
                        .directory
                        .has_approval(evidence.index, last)
                        .with_input_context("data_dir")? =>
            {
                let source = "with another data_dir, this validator may have voted under an earlier restart from";
                losses.push((last.height.next(), source.into()));
            }
            _ => {}
        }
        let Some(last_height) = losses.iter().map(|loss| loss.0).max() else { return Ok(()) };
        let reasons = losses
            .iter()
            .map(|(height, source)| format!("{source} height {height}"))
            .join(", and ");
        ensure_input!(
            discard_through >= Some(last_height),
            "the restart is after height {}, but {reasons}. Propose it from a validator or a restored \
             backup that has those heights. If none has them, `--discard-through {last_height}` gives up \
             every transfer and every change of keys or members in them",
            header.height
        );
        tracing::warn!("restarting after height {}, although {reasons}", header.height);
        Ok(())
    }

    /// Like [`Self::list_losses`], for the archives in `directory`. An earlier restart that `restart`
    /// keeps counts too, unless the member has approved or stored it.
    fn list_archive_losses(
        &self,
        directory: &Path,
        change: &ChangeFile,
        restart: &VerifiedRestart,
        evidence: &MemberEvidence,
    ) -> Result<Vec<(Height, String)>, InputError> {
        let (name, kept_epochs) = (directory.display(), &restart.kept_epochs);
        directory.metadata().with_input_context(format_args!(
            "archive_dir {name} may hold later heights; mount its volume, or, if it is lost or was \
             never written, create it as an empty directory"
        ))?;
        let find_height = |epochs: &EpochHistory, proposal: &ChangeProposal| {
            find_omitted_archive_height(directory, epochs, proposal).with_input_context(
                "archive_dir may hold later heights; repair it, or unset it in --config",
            )
        };
        let height = find_height(kept_epochs, &change.proposal)?;
        let mut losses = Vec::from_iter(height.map(|height| (height, format!("{name} holds"))));
        let stored_restarts = self.epochs.list_restarts();
        let stored_changes = || stored_restarts.iter().flat_map(|link| &link.seal.changes);
        for link in kept_epochs.list_restarts() {
            for proposal in link.seal.changes.iter().map(|change| &change.proposal) {
                let digest = proposal.get_signing_digest(kept_epochs.genesis_root());
                if stored_changes().all(|stored| stored.proposal != *proposal)
                    && evidence.approved_restarts.iter().all(|approved| approved.digest != digest)
                    && proposal.find_restart().is_some()
                    && let Some(height) =
                        find_height(&kept_epochs.copy_through(link.seal.epoch), proposal)?
                {
                    let source = format!(
                        "an earlier restart, of which the member has no record, omits what {name} holds at"
                    );
                    losses.push((height, source));
                }
            }
        }
        Ok(losses)
    }

    /// The last finalized height of a stored restart that `restart` supersedes.
    pub fn find_superseded_base(&self, restart: &VerifiedRestart) -> Option<Height> {
        let epoch = self.epochs.find_seal_absent_from(&restart.kept_epochs)?.seal.epoch;
        find_restart_height(&self.epochs, epoch)
    }

    /// No consent discards a height from which this validator could restart the ledger, unless only the
    /// approvals of a superseded restart have certified it.
    fn check_finalized_height(&self, restart: &VerifiedRestart) -> Result<(), InputError> {
        let certificate = self.stored.get_last_certificate(&self.epochs);
        let (own, base) = (certificate.statement, restart.proof.certificate.statement);
        let (height, data_dir) = (restart.get_header().height, self.config.data_dir.display());
        let is_kept = own == base
            || restart.get_unfinalized_headers().contains(&own)
            || (own.height < base.height
                && restart.finalized_epochs.verify_certificate(certificate).is_ok());
        let is_superseded =
            self.find_superseded_base(restart).is_some_and(|height| height <= base.height)
                && (self.epochs.list_restarts().iter())
                    .filter_map(|link| link.seal.find_binding_restart())
                    .any(|stored| stored.list_certified_headers().contains(&own.compute_digest()));
        ensure_input!(
            is_kept || is_superseded,
            "the restart is after height {height}, but {data_dir} has finalized height {}, which it \
             discards; propose a restart from this validator instead",
            own.height
        );
        Ok(())
    }

    /// The greatest omitted height of each source, and the words that precede it in a message.
    fn list_losses(
        &self,
        change: &ChangeFile,
        restart: &VerifiedRestart,
        evidence: &MemberEvidence,
    ) -> Vec<(Height, String)> {
        let (height, data_dir) = (restart.get_header().height, self.config.data_dir.display());
        let heights = [
            (Some(self.stored.highest_height), format!("{data_dir} holds data of")),
            (
                evidence.approved_restarts.last().map(|last| last.height),
                "the member has approved a restart after".into(),
            ),
        ];
        let heights =
            heights.map(|(known, source)| (known.filter(|&known| known > height), source));
        let find_lost_height =
            |height, digest| (!change.proposal.keeps_header(height, digest)).then_some(height);
        let verified = evidence.profile.and_then(|session| {
            find_lost_height(session.client.get_verified_height(), session.read_verified_digest())
        });
        let shown = (evidence.peers.iter().flat_map(|peers| &peers.headers))
            .filter_map(|header| find_lost_height(header.height, Some(header.compute_digest())));
        let headers = [
            (verified, "this profile has verified"),
            (shown.max(), "a running peer has finalized"),
        ];
        let headers = headers.map(|(lost, source)| match lost <= Some(height) {
            true => (lost, format!("{source} what may be another batch at")),
            false => (lost, source.into()),
        });
        let chains = [
            (Some(&self.epochs), data_dir.to_string()),
            (evidence.profile.map(|session| session.client.epochs()), "this profile".into()),
            (evidence.peers.map(|peers| &peers.epochs), "a running peer".into()),
        ];
        let seals = chains.map(|(epochs, source)| {
            let epochs = epochs
                .filter(|epochs| epochs.find_seal_absent_from(&restart.kept_epochs).is_some());
            let seal_height =
                epochs.map(|epochs| epochs.get_latest().committee.start_header().height);
            (seal_height, format!("{source} has verified a seal, which the restart omits, at"))
        });
        let voted_height = self.stored.voting.find_omitted_height(
            restart.finalized_epochs.get_latest().epoch(),
            restart.proof.certificate.statement.get_batch_ref(),
            restart.proof.unfinalized.as_ref().map(|unfinalized| &unfinalized.branch),
        );
        let vote = (voted_height, "this validator has voted for a possibly saved batch at".into());
        let admission = (
            evidence.may_omit_admission.then(|| height.next()),
            "the member has approved a further validator, which, if it has joined, may alone hold the ledger from".into(),
        );
        let losses = itertools::chain!([vote, admission], heights, headers, seals);
        losses.filter_map(|(height, source)| Some((height?, source))).collect()
    }
}
