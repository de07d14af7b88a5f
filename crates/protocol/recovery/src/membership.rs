//! Rule D8: a restart discards heights, but no change of keys.
//!
//! The seals that continue the kept chain go into the restart. Those of another branch cannot, so the
//! restart stops each transfer key that they have retired.

use itertools::Itertools;
use silverbrook_types::limits::MAX_KEPT_SEAL_BYTES;
use silverbrook_types::{
    Action, CertifiedSeal, Epoch, EpochDescriptor, EpochHistory, SealChain, decode_kept_seals,
    encode,
};

use crate::{KeptHistory, KnownChain, Refusal, Restart};

/// Fails if one of `chains` offers later or more changes than `restart` keeps, or has retired a transfer
/// key that `restart` leaves in force.
pub fn check_key_changes(restart: &Restart, chains: &[KnownChain]) -> Result<(), Refusal> {
    let Restart { history, kept_seals, .. } = restart;
    let next = restart.derive_descriptor(history.get_last_header().timestamp_ms)?;
    let is_omitted = |chain: &&KnownChain| {
        compute_rank(&list_later_seals(history, &chain.epochs)) > compute_rank(kept_seals)
            || !list_revocations(history, kept_seals, &next, &chain.epochs).is_empty()
    };
    let omitted = chains.iter().filter(is_omitted).cloned().collect_vec();
    if omitted.is_empty() { Ok(()) } else { Err(Refusal::OmittedKeyChanges(omitted)) }
}

/// The continuation of the kept chain that has the greatest rank.
pub(crate) fn select_kept_seals(
    history: &KeptHistory,
    chains: &[KnownChain],
) -> Vec<CertifiedSeal> {
    let continuations = chains.iter().map(|chain| list_later_seals(history, &chain.epochs));
    continuations.max_by_key(|seals| compute_rank(seals)).unwrap_or_default()
}

/// The actions that stop the transfer keys of `next` that `epochs` has retired.
pub(crate) fn list_revocations(
    history: &KeptHistory,
    kept_seals: &[CertifiedSeal],
    next: &EpochDescriptor,
    epochs: &EpochHistory,
) -> Vec<Action> {
    // Release 2 could install a key again, so an earlier state of the kept chain shows nothing.
    if list_omitted_seals(history, epochs).iter().all(|link| contains_seal(kept_seals, link)) {
        return Vec::new();
    }
    let (latest, mut actions) = (epochs.get_latest(), Vec::new());
    for (member, record) in next.iterate_members() {
        if let Some(key) = record.get_request_key()
            && epochs.find_key_holder(key) == Some(member)
            && let Ok(known) = latest.descriptor.get_member(member)
            && known.transfer_key != Some(key)
        {
            actions.push(match record.admin_key {
                Some(_) => Action::RevokeTransferKey { member },
                // Only its online keys approve for this member, so it must keep them.
                None => Action::SetFrozen { member, is_frozen: true },
            });
            // Otherwise anybody could apply a discarded rotation again, without the later revocation.
            let sequences = record.sequence..known.sequence;
            actions.extend(sequences.map(|sequence| Action::UseSequence { member, sequence }));
        }
    }
    actions
}

/// The seals of `epochs` that `history` lacks, except those that one of its restarts has kept.
pub(crate) fn list_omitted_seals(
    history: &KeptHistory,
    epochs: &EpochHistory,
) -> Vec<CertifiedSeal> {
    let Some(first) = epochs.find_seal_absent_from(&history.kept_epochs) else { return Vec::new() };
    let restarts = history.kept_epochs.list_restarts();
    let mut seals = epochs.list_seals(first.seal.epoch, Epoch(u32::MAX));
    seals.retain(|link| {
        !restarts.iter().any(|restart| contains_seal(&list_kept_seals(restart), link))
    });
    seals
}

/// Whether `link` is one of `seals`, or is kept by a restart among them.
fn contains_seal(seals: &[CertifiedSeal], link: &CertifiedSeal) -> bool {
    seals.iter().any(|own| own.is_equivalent_to(link) || contains_seal(&list_kept_seals(own), link))
}

/// The longest continuation of the kept chain in `epochs` that a restart can hold, up to its last change.
fn list_later_seals(history: &KeptHistory, epochs: &EpochHistory) -> Vec<CertifiedSeal> {
    if history.kept_epochs.find_seal_absent_from(epochs).is_some() {
        return Vec::new();
    }
    let (sealed, mut byte_count) = (history.kept_epochs.get_latest(), 0);
    let seals = epochs.list_seals(sealed.epoch(), Epoch(u32::MAX)).into_iter().take_while(|link| {
        byte_count += encode(link).len();
        byte_count <= MAX_KEPT_SEAL_BYTES
    });
    let mut chain = SealChain(seals.collect());
    while let Some(last) = chain.0.last()
        && (count_changes(std::slice::from_ref(last)) == 0
            || decode_kept_seals(&encode(&chain)).is_err()
            || sealed.verify_membership(&chain.0).is_err())
    {
        chain.0.pop();
    }
    chain.0
}

/// Orders the continuations of one chain. The changes since the latest restart were in force at the halt,
/// so they outrank any number of changes that this restart has dropped.
fn compute_rank(seals: &[CertifiedSeal]) -> (Option<u64>, usize) {
    (find_last_restart_time_ms(seals, None), count_changes(seals))
}

/// When the last restart was proposed that includes or precedes a change in `seals`. `restart_time_ms` is
/// that of the last restart before them. A kept seal precedes the restart that keeps it.
fn find_last_restart_time_ms(
    seals: &[CertifiedSeal],
    mut restart_time_ms: Option<u64>,
) -> Option<u64> {
    let times = seals.iter().map(|link| {
        let kept_time_ms = find_last_restart_time_ms(&list_kept_seals(link), restart_time_ms);
        let restart = link.seal.find_binding_restart();
        restart_time_ms = restart.and_then(|it| it.find_restart_time_ms()).or(restart_time_ms);
        kept_time_ms.max(restart_time_ms.filter(|_| count_own_changes(link) > 0))
    });
    times.max().flatten()
}

/// Includes the changes of the seals that restarts among `seals` keep.
fn count_changes(seals: &[CertifiedSeal]) -> usize {
    seals.iter().map(|link| count_own_changes(link) + count_changes(&list_kept_seals(link))).sum()
}

/// The number of actions that change a member's record.
fn count_own_changes(link: &CertifiedSeal) -> usize {
    let is_member_change =
        |action: &&Action| action.get_member().is_some() && !matches!(action, Action::SetQuota(_));
    link.seal.iterate_actions().filter(is_member_change).count()
}

/// `link` is verified, so its kept seals decode.
fn list_kept_seals(link: &CertifiedSeal) -> Vec<CertifiedSeal> {
    link.decode_kept_seals().unwrap_or_default()
}
