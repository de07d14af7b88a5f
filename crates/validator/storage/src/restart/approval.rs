//! Decides with which voting record a validator starts: its own, none, or after a restart that its
//! member has approved, an empty one or a permit for it (rules D4 and D5).

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_recovery::ApprovedRestart;
use silverbrook_types::{
    Digest, Ed25519PublicKey, Epoch, EpochHistory, FinalityHeader, Height, Record, RestartPermit,
    SafetyRecord, ValidatorIndex, deserialize_or_default,
};

use super::LockedDirectory;
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{read_value, write_value};
use crate::{Result, Storage};

const RESTART_NAME: &str = "restart";
/// The next contents of that file. It has no effect, because the approval has not left yet.
const PENDING_NAME: &str = "restart.pending";

/// What only the data directory records of an approval.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ApprovalEvidence {
    /// Whether the directory shows every vote of the validator.
    pub has_intact_record: bool,
    /// The headers that this approval and the superseded ones have signed.
    pub signed_headers: Vec<FinalityHeader>,
}

/// Rule D4: until when a validator must not vote, because a restart could end its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VotingBan {
    /// The first epoch without the ban.
    pub end_epoch: Epoch,
    /// A finalized height above this one also ends it, because its signers approve no such restart.
    pub last_height: Height,
}

impl VotingBan {
    fn before_epoch(end_epoch: Epoch) -> Self {
        Self { end_epoch, last_height: Height(u64::MAX) }
    }

    pub fn applies_to(&self, epoch: Epoch, finalized_height: Height) -> bool {
        epoch < self.end_epoch && finalized_height <= self.last_height
    }
}

/// The validator that is about to vote from a data directory.
pub struct VotingIdentity {
    pub index: ValidatorIndex,
    pub identity_key: Ed25519PublicKey,
    /// Its identity keys of other epochs.
    pub other_keys: Vec<Ed25519PublicKey>,
}

/// The digest of the first restart of `epochs` that begins the epoch of `restart` or a later one.
fn find_restart_in_force(restart: &ApprovedRestart, epochs: &EpochHistory) -> Option<Digest> {
    let mut links = epochs.list_binding_restarts().into_iter();
    let link = links.find(|link| link.seal.epoch.next() >= restart.epoch)?;
    Some(link.seal.find_binding_restart()?.get_signing_digest(epochs.genesis_root()))
}

impl From<&ApprovedRestart> for VotingBan {
    fn from(restart: &ApprovedRestart) -> Self {
        let discard_through = restart.approval.and_then(|terms| terms.discard_through);
        Self {
            end_epoch: restart.approval.map_or(restart.epoch, |terms| terms.min_voting_epoch),
            last_height: restart.height.max(discard_through.unwrap_or_default()),
        }
    }
}

/// The member has approved a restart. No backup holds this file.
#[derive(BorshSerialize, BorshDeserialize)]
struct RestartApproval {
    /// The epoch that the restart begins.
    epoch: Epoch,
    /// Whether a restart is in force, and the voting record has been prepared for it.
    is_installed: bool,
    /// `None` in version 3, whose approvals only forbid votes before `epoch`.
    #[borsh(deserialize_with = "deserialize_or_default")]
    details: Option<ApprovalDetails>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ApprovalDetails {
    validator: ValidatorIndex,
    /// Oldest first. The last supersedes the others.
    restarts: Vec<ApprovedRestart>,
    /// That of the stored chain at the approval.
    restart_digest: Option<Digest>,
    #[borsh(deserialize_with = "deserialize_or_default")]
    evidence: ApprovalEvidence,
}

impl LockedDirectory {
    /// The restarts that the member of `validator` has approved, oldest first.
    pub fn list_approved_restarts(
        &self,
        validator: ValidatorIndex,
    ) -> Result<Vec<ApprovedRestart>> {
        read_restarts(&self.root, RESTART_NAME, validator)
    }

    /// The validator whose member has approved a restart with this directory.
    pub fn find_approver(&self) -> Result<Option<ValidatorIndex>> {
        let approval: Option<RestartApproval> =
            tolerate_loss(read_value(&self.root, RESTART_NAME))?;
        Ok(approval.and_then(|approval| Some(approval.details?.validator)))
    }

    /// The headers that the approvals of the member of `validator` have signed.
    pub fn list_signed_headers(&self, validator: ValidatorIndex) -> Result<Vec<FinalityHeader>> {
        let approval = read_approval(&self.root, RESTART_NAME, validator)?;
        let details = approval.and_then(|approval| approval.details);
        Ok(details.map(|details| details.evidence.signed_headers).unwrap_or_default())
    }

    /// The digests of the last approval that was made with this directory, and of an interrupted one.
    pub fn list_approval_digests(&self, validator: ValidatorIndex) -> Result<Vec<Digest>> {
        let pending = read_restarts(&self.root, PENDING_NAME, validator)?.pop();
        let recorded = self.list_approved_restarts(validator)?.pop();
        Ok(pending.into_iter().chain(recorded).map(|last| last.digest).collect())
    }

    /// Call it before the member's approval of the last of `restarts` leaves. `epochs` is the stored
    /// chain. `write_copy` stores `restarts` where they survive the loss of this directory.
    pub fn record_restart_approval(
        &self,
        validator: ValidatorIndex,
        epochs: &EpochHistory,
        restarts: &[ApprovedRestart],
        evidence: ApprovalEvidence,
        write_copy: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let Some(last) = restarts.last() else { return Ok(()) };
        let recorded = self.list_approved_restarts(validator)?.pop();
        if recorded.is_some_and(|recorded| recorded.digest == last.digest) {
            self.root.sync()?;
            return write_copy();
        }
        let (restarts, restart_digest) =
            (restarts.to_vec(), epochs.get_latest().get_restart_digest());
        let details = Some(ApprovalDetails { validator, restarts, restart_digest, evidence });
        let approval = RestartApproval { epoch: last.epoch, is_installed: false, details };
        // Without this file, an interruption after the copy would look like a lost directory.
        write_value(&self.root, PENDING_NAME, &approval)?;
        write_copy()?;
        self.root.rename(PENDING_NAME, RESTART_NAME)?;
        self.root.sync()
    }
}

impl Storage {
    /// Call it before `identity` signs under the restarts of `epochs`, and after they are stored.
    /// `listed_restarts` is its [`ApprovalLog`](super::ApprovalLog). Returns until when it
    /// must not vote, and its safety record.
    pub fn prepare_voting_record(
        &self,
        identity: &VotingIdentity,
        epochs: &EpochHistory,
        listed_restarts: &[ApprovedRestart],
    ) -> Result<(VotingBan, Option<SafetyRecord>)> {
        self.assign_voting_log(identity)?;
        let mut ban = match read_approval(&self.store.root, RESTART_NAME, identity.index)? {
            Some(approval) => self.apply_approval(approval, epochs)?,
            None => VotingBan::default(),
        };
        let recorded = read_restarts(&self.store.root, RESTART_NAME, identity.index)?;
        // The member has approved with another directory, as while this one was not mounted.
        if let Some(last) = listed_restarts.iter().rfind(|listed| listed.approval.is_some())
            && recorded.iter().all(|restart| restart.digest != last.digest)
        {
            let record_epoch =
                self.store.voting_log.lock().state.safety.as_ref().map(|record| record.epoch);
            if find_restart_in_force(last, epochs).is_none() {
                let latest = VotingBan::from(last);
                ban = VotingBan { end_epoch: ban.end_epoch.max(latest.end_epoch), ..latest };
            } else if record_epoch.is_some_and(|epoch| epoch < last.epoch) {
                self.discard_safety_record("another data_dir has approved the restart")?;
            }
        }
        self.replace_record_without_history(epochs)?;
        Ok((ban, self.store.voting_log.lock().state.safety.clone()))
    }

    /// Adds `validators` to those for which an unused permit does not wait.
    pub fn extend_restart_permit(&self, validators: &[ValidatorIndex]) -> Result<()> {
        let mut log = self.store.voting_log.lock();
        let permit = log.state.safety.as_mut().and_then(|record| record.restart_permit.as_mut());
        let Some(RestartPermit { absent_validators }) = permit else { return Ok(()) };
        validators.iter().for_each(|&validator| absent_validators.insert(validator));
        log.write_checkpoint()
    }

    /// A validator that has lost the batches under its certificates cannot confirm a restart, even with
    /// an intact record. So it gets a permit instead, as does one whose record is from an earlier permit.
    fn replace_record_without_history(&self, epochs: &EpochHistory) -> Result<()> {
        let (latest, mut log) = (epochs.get_latest(), self.store.voting_log.lock());
        if let Some(link) =
            latest.previous_seal.as_ref().filter(|_| latest.committee.follows_binding_restart())
            && let Some(record) = &log.state.safety
            && record.epoch < latest.epoch()
            && record.is_complete()
            && (record.restart_permit.is_some()
                || !log.state.collect_evidence().has_ordered_batches(
                    link.seal.epoch,
                    link.header(),
                    None,
                ))
        {
            log.state.replace_safety(Some(create_first_record(latest.epoch(), false)));
            log.write_checkpoint()?;
        }
        Ok(())
    }

    fn discard_safety_record(&self, reason: &str) -> Result<()> {
        tracing::warn!("{reason}; rejoining");
        let mut log = self.store.voting_log.lock();
        log.state.replace_safety(None);
        log.write_checkpoint()
    }

    /// Another validator's record says nothing of this one's votes. A log of version 3 has no owner.
    fn assign_voting_log(&self, identity: &VotingIdentity) -> Result<()> {
        let mut log = self.store.voting_log.lock();
        match log.state.extension.owner.replace(identity.identity_key) {
            Some(owner) if owner == identity.identity_key => return Ok(()),
            Some(owner) if !identity.other_keys.contains(&owner) => {
                tracing::warn!(%owner, "the voting log belongs to another validator; rejoining");
                log.state.replace_safety(None);
            }
            _ => {}
        }
        log.write_checkpoint()
    }

    /// The record is written before the approval is marked, and the validator votes only after both.
    /// So a repeat after an interruption overwrites no vote.
    fn apply_approval(
        &self,
        approval: RestartApproval,
        epochs: &EpochHistory,
    ) -> Result<VotingBan> {
        let details = approval.details.as_ref().filter(|_| !approval.is_installed);
        let Some((details, last)) =
            details.and_then(|details| Some((details, details.restarts.last()?)))
        else {
            return Ok(VotingBan::before_epoch(approval.epoch));
        };
        let has_restarted = epochs.get_latest().get_restart_digest() != details.restart_digest;
        match find_restart_in_force(last, epochs).filter(|_| has_restarted) {
            None => return Ok(VotingBan::from(last)),
            Some(digest) if digest == last.digest => {
                let record =
                    create_first_record(approval.epoch, details.evidence.has_intact_record);
                self.append(&[Record::Safety(Box::new(record))])?;
            }
            Some(_) => self.discard_safety_record("the member has approved another restart")?,
        }
        let installed = RestartApproval { is_installed: true, ..approval };
        write_value(&self.store.root, RESTART_NAME, &installed)
            .map(|_| VotingBan::before_epoch(installed.epoch))
    }
}

/// The record with which a validator starts the `epoch` after a restart.
fn create_first_record(epoch: Epoch, is_intact: bool) -> SafetyRecord {
    let restart_permit = (!is_intact).then(RestartPermit::default);
    SafetyRecord { epoch, is_recovering: !is_intact, restart_permit, ..SafetyRecord::default() }
}

fn read_restarts(
    root: &Directory,
    name: &str,
    validator: ValidatorIndex,
) -> Result<Vec<ApprovedRestart>> {
    let details = read_approval(root, name, validator)?.and_then(|approval| approval.details);
    Ok(details.map(|details| details.restarts).unwrap_or_default())
}

/// Ignores a file that was copied from another validator.
fn read_approval(
    root: &Directory,
    name: &str,
    validator: ValidatorIndex,
) -> Result<Option<RestartApproval>> {
    let approval: Option<RestartApproval> = tolerate_loss(read_value(root, name))?;
    Ok(approval.filter(|approval| {
        approval.details.as_ref().is_none_or(|details| details.validator == validator)
    }))
}
