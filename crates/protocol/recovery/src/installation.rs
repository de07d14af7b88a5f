//! Whether a member installs a restart that a quorum has approved (rules D3 and D7 to D9).

use silverbrook_types::{Action, Epoch, Height, compute_quorum};

use crate::losses::check_losses;
use crate::{Consent, Evidence, Losses, Refusal, Restart, Source, check_key_changes};

/// What `data_dir` keeps. All else must be moved out of use before the restart is stored.
pub struct Installation {
    pub last_epoch: Epoch,
    pub last_height: Height,
    pub accepted_losses: Losses,
}

/// `intact_count` is the number of valid approvals that state an intact voting record.
pub fn decide_installation(
    restart: &Restart,
    mut evidence: Evidence,
    intact_count: usize,
    consent: &Consent,
    unix_ms: u64,
) -> Result<Installation, Refusal> {
    // What a source has verified after this restart is no loss.
    let later = evidence.chains.extract_if(.., |chain| restart.is_in_chain(&chain.epochs));
    let later_sources: Vec<_> = later.map(|chain| chain.source).collect();
    evidence.headers.retain(|header| !later_sources.contains(&header.source));
    let is_in_force = later_sources.contains(&Source::Peer);

    let (history, disk) = (&restart.history, &evidence.disk);
    let header = history.get_last_header();
    let now_ms = if is_in_force { header.timestamp_ms } else { history.compute_start_ms(unix_ms) };
    let accepted_losses = check_losses(restart, &evidence, None, consent.discard_through, now_ms)?;
    // Release 3's approvals have neither statement, and a refusal would not undo a restart in force.
    if restart.proposal.keeps_membership() && !is_in_force {
        check_key_changes(restart, &evidence.list_chains(), consent)?;
        check_validators_are_known(restart, intact_count)?;
    }

    let (mut last_epoch, mut last_height) =
        (history.kept_epochs.get_latest().epoch(), header.height);
    if let Some(link) = disk.epochs.find_seal_absent_from(&history.kept_epochs) {
        // The histories agree only up to the lower of their two ends of this epoch.
        let kept_end = history.kept_epochs.get_epoch(link.seal.epoch.next());
        let kept_end = kept_end.map_or(last_height, |next| next.committee.start_header().height);
        (last_epoch, last_height) = (link.seal.epoch, kept_end.min(link.header().height));
    }
    last_height = last_height.min(disk.find_superseded_base(history).unwrap_or(last_height));
    Ok(Installation { last_epoch, last_height, accepted_losses })
}

/// Rules D9 and D10. A quorum voted for any later admission, so one of `f` + 1 intact records would show it.
fn check_validators_are_known(restart: &Restart, intact_count: usize) -> Result<(), Refusal> {
    let validator_count = restart.membership.descriptor.iterate_validators().count();
    let required_count = validator_count - compute_quorum(validator_count) + 1;
    let proposal = &restart.proposal;
    let repairs_time = matches!(proposal.actions[0], Action::Restart { time_repair: Some(_), .. });
    if intact_count >= required_count {
        Ok(())
    } else if proposal.find_declared_validators().is_none() {
        Err(Refusal::UndeclaredValidators { intact_count, required_count })
    } else if repairs_time && proposal.find_retired_accounts().is_none() {
        Err(Refusal::UnprovenHeights { intact_count, required_count })
    } else {
        Ok(())
    }
}
