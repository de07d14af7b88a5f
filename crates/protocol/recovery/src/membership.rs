//! Rule D8: a restart discards heights, but no change of a member's record.
//!
//! The seals that continue the kept chain go into the restart. Those of another branch cannot, because
//! readers would have to trust keys that the kept chain has retired. The restart repeats their revocations
//! and freezes. It is refused if it would undo any other change that was in force at the halt.

use itertools::Itertools;
use silverbrook_types::limits::MAX_KEPT_SEAL_BYTES;
use silverbrook_types::{
    Action, CertifiedSeal, Epoch, EpochDescriptor, EpochHistory, MemberIndex, MemberRecord,
    SealChain, decode_kept_seals, encode,
};

use crate::{Consent, KeptHistory, KnownChain, Refusal, Restart};

/// Fails if one of `chains` offers later or more changes than `restart` keeps, or has one that `restart`
/// should repeat, or one that it undoes without `consent`.
pub fn check_key_changes(
    restart: &Restart,
    chains: &[KnownChain],
    consent: &Consent,
) -> Result<(), Refusal> {
    let Restart { history, kept_seals, .. } = restart;
    let next = restart.derive_descriptor(history.get_last_header().timestamp_ms)?;
    let is_omitted = |chain: &&KnownChain| {
        compute_rank(&select_kept_seals(history, std::slice::from_ref(chain)))
            > compute_rank(kept_seals)
            || !list_revocations(history, kept_seals, &next, &chain.epochs).is_empty()
    };
    let omitted = chains.iter().filter(is_omitted).cloned().collect_vec();
    if !omitted.is_empty() {
        return Err(Refusal::OmittedKeyChanges(omitted));
    }
    let changes = chains
        .iter()
        .flat_map(|chain| list_undone_changes(history, kept_seals, &next, &chain.epochs));
    // A key that the restart installs is newer than that of any seal.
    let is_replaced = |action: &Action| {
        matches!(*action, Action::SetValidatorKey { member, .. }
            if restart.proposal.iterate_rekeyed().contains(&member.into()))
    };
    let members = changes.filter(|action| !is_replaced(action)).filter_map(|it| it.get_member());
    let members = members.sorted().dedup().collect_vec();
    let is_accepted = members.iter().all(|member| consent.undone_members.contains(member));
    is_accepted.then_some(()).ok_or(Refusal::UndoneChanges(members))
}

/// The continuation of the kept chain that has the greatest rank.
pub(crate) fn select_kept_seals(
    history: &KeptHistory,
    chains: &[KnownChain],
) -> Vec<CertifiedSeal> {
    let branches = chains.iter().flat_map(|chain| list_branches(chain.epochs.list_all_seals()));
    let continuations = branches.map(|branch| list_later_seals(history, &branch));
    continuations.max_by_key(|seals| compute_rank(seals)).unwrap_or_default()
}

/// The actions that stop the transfer keys of `next` that `epochs` has retired, and repeat its freezes.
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
    let undone = list_undone_changes(history, kept_seals, next, epochs);
    let (latest, mut actions) = (epochs.get_latest(), Vec::new());
    for (member, record) in next.iterate_members() {
        let Ok(known) = latest.descriptor.get_member(member) else { continue };
        let mut undone = undone.iter().filter(|action| action.get_member() == Some(member));
        let is_retired = undone.clone().any(|action| {
            matches!(action, Action::SetTransferKey { .. } | Action::RevokeTransferKey { .. })
        }) || record.transfer_key.is_some_and(|key| {
            epochs.find_key_holder(key) == Some(member) && known.transfer_key != Some(key)
        });
        // Only its online keys approve for a member without an admin key, so it must keep them.
        let is_revoked = is_retired && record.admin_key.is_some();
        let is_frozen = !record.is_frozen
            && (is_retired && !is_revoked
                || undone.any(|action| matches!(action, Action::SetFrozen { .. })));
        actions.extend(is_revoked.then_some(Action::RevokeTransferKey { member }));
        actions.extend(is_frozen.then_some(Action::SetFrozen { member, is_frozen }));
        if is_retired && (is_revoked || is_frozen) {
            // Otherwise anybody could apply a discarded rotation again, without the later revocation.
            let sequences = record.sequence..known.sequence;
            actions.extend(sequences.map(|sequence| Action::UseSequence { member, sequence }));
        }
    }
    actions
}

/// The actions of `epochs` that the restart lacks, and whose result is not in force in `next`. Empty if a
/// restart among the kept seals or before them is later than all of `epochs`, and so has dropped them.
fn list_undone_changes(
    history: &KeptHistory,
    kept_seals: &[CertifiedSeal],
    next: &EpochDescriptor,
    epochs: &EpochHistory,
) -> Vec<Action> {
    let kept = flatten_seals(&[&history.kept_epochs.list_all_seals(), kept_seals].concat());
    let known = flatten_seals(&epochs.list_all_seals());
    let find_time_ms = |seals: &[CertifiedSeal]| {
        let restarts = seals.iter().filter_map(|link| link.seal.find_binding_restart());
        restarts.filter_map(|restart| restart.find_restart_time_ms()).max()
    };
    if find_time_ms(&known) < find_time_ms(&kept) {
        return Vec::new();
    }
    let latest = epochs.get_latest();
    let get_records = |member: MemberIndex| {
        let records = next.get_member(member).ok().zip(latest.descriptor.get_member(member).ok());
        // Two branches may have admitted different members under one index.
        records.filter(|(record, known)| record.name == known.name)
    };
    let omitted = known.iter().filter(|link| !kept.iter().any(|own| own.is_equivalent_to(link)));
    let actions = omitted.flat_map(|link| link.seal.iterate_actions()).filter(|action| {
        let records = action.get_member().and_then(get_records);
        records.is_some_and(|(record, known)| is_undone(action, record, known))
    });
    actions.cloned().collect()
}

/// Whether `record` differs from `known` in a field that `action` sets. A revoked transfer key, a removed
/// validator and a freeze authorize nobody, so they undo nothing.
fn is_undone(action: &Action, record: &MemberRecord, known: &MemberRecord) -> bool {
    match action {
        Action::SetTransferKey { .. } | Action::RevokeTransferKey { .. } => {
            record.transfer_key.is_some() && record.transfer_key != known.transfer_key
        }
        Action::SetValidatorKey { .. } | Action::RemoveMember { .. } => {
            record.validator_key.is_some() && record.validator_key != known.validator_key
        }
        Action::SetAdminKey { .. } | Action::CancelAdminKey { .. } => {
            (record.admin_key, record.admin_key_notice) != (known.admin_key, known.admin_key_notice)
        }
        Action::SetFrozen { .. } => known.is_frozen && !record.is_frozen,
        Action::UseSequence { .. }
        | Action::AddMember(_)
        | Action::SetQuota(_)
        | Action::EndGrant { .. }
        | Action::SetArchivist { .. }
        | Action::SetSetting { .. }
        | Action::SetRulesVersion { .. }
        | Action::SwitchCircuit
        | Action::Restart { .. }
        | Action::BindSignatures { .. }
        | Action::CertifyHeights { .. }
        | Action::DiscardHeights { .. }
        | Action::WaiveQuotas { .. }
        | Action::KeepMembership { .. } => false,
    }
}

/// `seals`, and those that the restarts among them keep.
fn flatten_seals(seals: &[CertifiedSeal]) -> Vec<CertifiedSeal> {
    let kept_seals = seals.iter().flat_map(|link| flatten_seals(&list_kept_seals(link)));
    kept_seals.chain(seals.iter().cloned()).collect()
}

/// The chains from genesis that the restarts in `seals` have replaced and kept, and then `seals`.
fn list_branches(seals: Vec<CertifiedSeal>) -> Vec<Vec<CertifiedSeal>> {
    let mut branches = Vec::new();
    for (index, link) in seals.iter().enumerate() {
        let kept = list_branches(list_kept_seals(link)).into_iter().filter(|it| !it.is_empty());
        branches.extend(kept.map(|kept| [&seals[..index], &kept].concat()));
    }
    branches.push(seals);
    branches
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

/// The longest continuation of the kept chain in `branch` that a restart can hold, up to its last change.
fn list_later_seals(history: &KeptHistory, branch: &[CertifiedSeal]) -> Vec<CertifiedSeal> {
    let kept = history.kept_epochs.list_all_seals();
    if !kept.iter().zip(branch).all(|(own, link)| own.is_equivalent_to(link)) {
        return Vec::new();
    }
    let (sealed, mut byte_count) = (history.kept_epochs.get_latest(), 0);
    let seals = branch.iter().skip(kept.len()).cloned().take_while(|link| {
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

/// The number of actions that change a member's record, or end a grant.
fn count_own_changes(link: &CertifiedSeal) -> usize {
    let is_member_change = |action: &&Action| {
        action.get_member().is_some() && !matches!(action, Action::SetQuota(_))
            || matches!(action, Action::EndGrant { .. })
    };
    link.seal.iterate_actions().filter(is_member_change).count()
}

/// `link` is verified, so its kept seals decode.
fn list_kept_seals(link: &CertifiedSeal) -> Vec<CertifiedSeal> {
    link.decode_kept_seals().unwrap_or_default()
}
