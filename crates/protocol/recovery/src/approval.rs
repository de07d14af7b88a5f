//! Whether a member approves a restart (rules D3, D4 and D8).

use silverbrook_types::limits::MAX_ACCOUNTS;
use silverbrook_types::{AccountId, Action, Ed25519PublicKey, Epoch, FinalityHeader, MemberIndex};

use crate::losses::check_losses;
use crate::{
    ApprovalTerms, ApprovedRestart, Consent, DEFAULT_RETIRED_MARGIN, Evidence, Loss, LossCause,
    Losses, Refusal, Restart, Source, check_key_changes,
};

pub struct ApprovalRequest {
    pub member: MemberIndex,
    pub consent: Consent,
    /// Whether this host has replaced one that may have approved the restart.
    pub may_have_lost_approval: bool,
    /// The identity keys whose secrets are on this host.
    pub identity_keys: Vec<Ed25519PublicKey>,
    /// Whether the profile has no record of a verified height, although a gateway may have used it.
    pub is_profile_state_unknown: bool,
    /// The greatest number of accounts that the member's profile has verified.
    pub known_account_count: u32,
    /// This host's clock. It can only cause a refusal.
    pub unix_ms: u64,
}

/// What the member must store before its approval leaves.
pub struct ApprovalDecision {
    /// Oldest first. The last is this restart.
    pub approved_restarts: Vec<ApprovedRestart>,
    /// Whether `data_dir` shows every vote of the validator.
    pub has_intact_record: bool,
    /// The headers that this approval and the superseded ones sign.
    pub signed_headers: Vec<FinalityHeader>,
    pub accepted_losses: Losses,
}

pub fn decide_approval(
    restart: &Restart,
    evidence: &Evidence,
    request: &ApprovalRequest,
) -> Result<ApprovalDecision, Refusal> {
    let (history, disk, chains) = (&restart.history, &evidence.disk, evidence.list_chains());
    if chains.iter().any(|chain| restart.is_in_chain(&chain.epochs)) {
        return Err(Refusal::AlreadyRestarted);
    } else if !restart.proposal.keeps_membership() {
        return Err(Refusal::EarlierRelease);
    }
    let has_new_key = check_own_key(restart, request)?;
    let kept_seal = (restart.kept_seals.last())
        .map(|link| Loss { height: link.header().height, cause: LossCause::KeptSeal });
    // An intact validator has about the heights that its member's gateway has verified.
    let may_hide_heights = request.is_profile_state_unknown
        && !disk.has_complete_record
        && restart.proposal.find_retired_accounts().is_some();
    let unknown_height = may_hide_heights.then(|| Loss {
        height: history.get_last_header().height.next(),
        cause: LossCause::UnknownProfileState,
    });
    let known_losses = kept_seal.into_iter().chain(unknown_height);
    let (discard_through, now_ms) =
        (request.consent.discard_through, history.compute_start_ms(request.unix_ms));
    let accepted_losses = check_losses(restart, evidence, known_losses, discard_through, now_ms)?;
    check_key_changes(restart, &chains, &request.consent)?;
    // A profile learns only of a restart that was confirmed. Another chain may end with a superseded one.
    let ends = chains
        .iter()
        .filter(|chain| chain.source == Source::Profile)
        .map(|chain| chain.epochs.get_latest().descriptor.count_used_numbers());
    let known_count = ends.fold(request.known_account_count, u32::max);
    check_retired_accounts(restart, known_count, &accepted_losses)?;
    restart.check_times(request.unix_ms)?;

    let mut approved_restarts = evidence.approved_restarts.clone();
    if approved_restarts.iter().any(|approved| approved.digest == restart.digest) {
        if !disk.approval_digests.contains(&restart.digest) {
            return Err(Refusal::ApprovedWithLostDirectory);
        }
    } else if request.may_have_lost_approval && !has_new_key && !disk.has_complete_record {
        // A restart with a key from this host is newer than the host. So is a complete record.
        return Err(Refusal::RecoveredHost);
    } else {
        let epoch = history.kept_epochs.get_latest().epoch().next();
        let known_epochs = (chains.iter().filter(|chain| chain.source != Source::Archives))
            .map(|chain| chain.epochs.get_latest().epoch())
            .chain(restart.kept_seals.last().map(|link| link.seal.epoch.next()));
        let min_voting_epoch = known_epochs.map(|known| known.next()).fold(epoch, Epoch::max);
        approved_restarts.push(ApprovedRestart {
            digest: restart.digest,
            epoch,
            height: history.get_last_header().height,
            approval: Some(ApprovalTerms { min_voting_epoch, discard_through }),
        });
    }
    let mut signed_headers = disk.signed_headers.clone();
    signed_headers.retain(|signed| !history.unfinalized_headers.contains(signed));
    signed_headers.extend(&history.unfinalized_headers);
    let has_intact_record = disk.has_intact_record(history);
    Ok(ApprovalDecision { approved_restarts, has_intact_record, signed_headers, accepted_losses })
}

/// Rule D10.
fn check_retired_accounts(
    restart: &Restart,
    known_count: u32,
    losses: &Losses,
) -> Result<(), Refusal> {
    // Records of what an earlier restart has discarded stay for ever. Intact validators hold every other seal.
    let is_earlier = |loss: &Loss| {
        matches!(loss.cause, LossCause::Seal(_) | LossCause::ArchiveOfEarlierRestart)
            && !restart.history.kept_epochs.list_restarts().is_empty()
    };
    // Other members may have opened accounts after the known ones. No range ends above `MAX_ACCOUNTS`.
    let compute_min_end = |start: u32| {
        known_count
            .saturating_add(known_count.saturating_sub(start).min(DEFAULT_RETIRED_MARGIN) / 2)
            .min(MAX_ACCOUNTS)
    };
    match restart.proposal.find_retired_accounts() {
        None if losses.0.iter().all(is_earlier) => Ok(()),
        None => Err(Refusal::UndeclaredLoss(losses.clone())),
        Some(range) if compute_min_end(range.start.0) <= range.end.0 => Ok(()),
        Some(range) => Err(Refusal::ReusedAccount {
            account: AccountId(known_count - 1),
            count: known_count.saturating_sub(range.start.0).saturating_add(DEFAULT_RETIRED_MARGIN),
        }),
    }
}

/// Returns whether `restart` replaces the member's validator key. Fails if this host lacks the new one.
fn check_own_key(restart: &Restart, request: &ApprovalRequest) -> Result<bool, Refusal> {
    let member = request.member;
    let key = restart.proposal.actions.iter().rev().find_map(|action| match action {
        Action::SetValidatorKey { member: owner, key } if *owner == member => {
            Some(key.identity_key.public_key)
        }
        _ => None,
    });
    match key {
        Some(key) if !request.identity_keys.contains(&key) => {
            Err(Refusal::MissingValidatorKey { member, key })
        }
        key => Ok(key.is_some()),
    }
}
