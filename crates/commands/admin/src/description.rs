//! A change in plain words, for those who approve it.

use std::fmt::Write;

use itertools::Itertools;
use silverbrook_types::limits::ADMIN_KEY_NOTICE_MS;
use silverbrook_types::{
    AccountRange, Action, Authority, CertifiedSeal, ChangeProposal, EpochDescriptor, MemberIndex,
    NewMember, NewValidatorKey, QuotaChange, TimeRepair, ValidatorIndex, decode_kept_seals,
};

use crate::change_file::ChangeFile;

/// Members' names come only from the verified `descriptor`, so a proposer cannot mislabel an index.
/// They never change, but the quorum does, so its size is given only if `descriptor` `is_latest`.
pub(crate) fn describe_change(
    change: &ChangeFile,
    descriptor: Option<&EpochDescriptor>,
    is_latest: bool,
) -> String {
    let proposal = &change.proposal;
    let mut text =
        format!("Change {}\nto the ledger {}:\n", change.compute_digest(), change.genesis_root);
    let descriptions = describe_actions(proposal, descriptor);
    descriptions.iter().for_each(|description| _ = writeln!(text, "  - {description}"));
    if change.new_indexes.as_ref().is_some_and(|indexes| indexes.allows_reuse) {
        text +=
            "  - A new member may get the index of one whose admission a restart has discarded.\n";
    }
    let approvers = match (proposal.authority, descriptor.filter(|_| is_latest)) {
        (Authority::Member(member), _) => name_member(descriptor, member),
        (Authority::Quorum, None) => "more than two thirds of the members".into(),
        (Authority::Quorum, Some(descriptor)) => format!(
            "{} of the {} members that run a validator",
            descriptor.count_required_approvals(Authority::Quorum),
            descriptor.iterate_validators().count()
        ),
    };
    let clock = descriptor.map(|descriptor| descriptor.clock.clone()).unwrap_or_default();
    let expiry = convert_time(clock.to_unix_ms(proposal.expiry_ms));
    text + &format!("It needs the approval of {approvers}, and expires at {expiry}.")
}

/// One sentence or more for each action.
pub(crate) fn describe_actions(
    proposal: &ChangeProposal,
    descriptor: Option<&EpochDescriptor>,
) -> Vec<String> {
    let name_member = |member| name_member(descriptor, member);
    match proposal.actions[..] {
        [Action::SetTransferKey { member, .. }, Action::RevokeTransferKey { member: revoked }]
            if member == revoked =>
        {
            let member = name_member(member);
            vec![format!("Leave {member} without a transfer key.")]
        }
        ref actions => Vec::from_iter(
            actions.iter().map(|action| describe_action(action, proposal.authority, &name_member)),
        ),
    }
}

fn name_member(descriptor: Option<&EpochDescriptor>, member: MemberIndex) -> String {
    match descriptor.map(|descriptor| descriptor.get_member(member)) {
        Some(Ok(record)) => format!("member {member} ({:?})", record.name),
        _ => format!("member {member}"),
    }
}

/// What the member of a pending replacement of its admin key has to do.
pub(crate) fn describe_notice(descriptor: &EpochDescriptor, member: MemberIndex) -> Option<String> {
    let notice = descriptor.get_member(member).ok()?.admin_key_notice?;
    Some(format!(
        "member {member} can install its new admin key from {} on, with `rotate-key --key admin`",
        convert_time(descriptor.clock.to_unix_ms(notice.end_ms.saturating_add(999)))
    ))
}

fn describe_action(
    action: &Action,
    authority: Authority,
    name_member: &dyn Fn(MemberIndex) -> String,
) -> String {
    let member = action.get_member().map(name_member).unwrap_or_default();
    match action {
        Action::SetTransferKey { key, .. } => format!(
            "Replace the transfer key of {member} with {}. Its holder can spend all of that member's \
             credits.",
            key.public_key
        ),
        Action::RevokeTransferKey { .. } => {
            format!(
                "Revoke the transfer key of {member}, which pays nothing until it has a new one."
            )
        }
        Action::SetValidatorKey { key, .. } => format!(
            "Let the validator with {} vote for {member}, in place of any other.",
            describe_validator_key(key)
        ),
        Action::SetAdminKey { key, .. } if authority == Authority::Quorum => format!(
            "Let the holder of {} replace the admin key of {member} after {} days, and so control all of \
             that member's keys and credits. Until then the member can only revoke its transfer key.",
            key.public_key,
            ADMIN_KEY_NOTICE_MS / 86_400_000
        ),
        Action::CancelAdminKey { .. } => {
            format!("Withdraw the pending replacement of the admin key of {member}.")
        }
        Action::SetAdminKey { key, .. } => format!(
            "Replace the admin key of {member} with {}. Its holder controls all of that member's keys \
             and credits.",
            key.public_key
        ),
        Action::AddMember(new_member) => format!(
            "Add {}. Confirm all four keys with that member.",
            describe_new_member(new_member)
        ),
        Action::RemoveMember { .. } => format!(
            "Remove {member}. Its validator and its approvals no longer count. It can still empty its \
             accounts, unless it is frozen."
        ),
        Action::SetFrozen { is_frozen: true, .. } => {
            format!(
                "Freeze {member}. It cannot pay or replace its keys, and still receives credits. Its unlocked grants end."
            )
        }
        Action::SetFrozen { is_frozen: false, .. } => format!("Unfreeze {member}."),
        Action::UseSequence { sequence, .. } => format!(
            "Void the other pending key changes of {member}. This fails if one of them takes its \
             sequence number {sequence} first."
        ),
        Action::SetQuota(QuotaChange { quota, .. }) => {
            format!("Let {member} open {quota} more accounts, in place of its remaining quota.")
        }
        Action::EndGrant { grant_id } => format!(
            "End grant {grant_id} of member {}. If it is a lock, its grantee loses that collateral.",
            grant_id.get_owner()
        ),
        Action::SetArchivist { member, is_archivist: true } => format!(
            "Name {} an archivist, which must keep archives of all heights. With three archivists or \
             more, the validators without archives delete the old heights that more than two thirds \
             of them have archived.",
            name_member(*member)
        ),
        Action::SetArchivist { member, is_archivist: false } => format!(
            "Release {} as an archivist. It may then delete its archives, so `change apply` checks the others'.",
            name_member(*member)
        ),
        Action::SetSetting { setting, value } => {
            format!("Set {setting} to {value} on every validator.")
        }
        Action::SetRulesVersion { version } => {
            format!(
                "Switch to rules version {version}, which cannot be undone. A validator whose release \
                 lacks it stops, and such a gateway, command or auditor can no longer read the ledger."
            )
        }
        Action::SwitchCircuit => {
            "Prove all later heights with circuit 2. This cannot be undone.".into()
        }
        Action::BindSignatures { proposed_at_ms } => format!(
            "Bind the validators' later signatures to this restart, proposed at {}.",
            convert_time(*proposed_at_ms)
        ),
        Action::CertifyHeights { header_digests } => format!(
            "Certify the last {} of those heights, which are ordered but have no certificate.",
            header_digests.len()
        ),
        Action::KeepMembership { seals, validators } => {
            describe_membership(seals, validators.as_deref(), name_member)
        }
        Action::DiscardHeights { retired_accounts: AccountRange { start, end } } => format!(
            "End every unlocked grant, and retire the {} account numbers from {start} on. An account, a lock \
             or the end of a lock that was saved above the restart's height is lost. A member that does not \
             approve pays again only after it has replaced its transfer key.",
            end.0.saturating_sub(start.0)
        ),
        Action::WaiveQuotas { .. } => {
            "The next member that opens an account first opens the retired numbers, without using its quota.".to_owned()
        }
        Action::Restart { height, header_digest, time_repair } => format!(
            "Restart the halted ledger after height {height}, whose header is {header_digest}. Any \
             transfer that was saved at a greater height is lost.{}",
            time_repair.map(describe_time_repair).unwrap_or_default()
        ),
    }
}

fn describe_membership(
    encoded_seals: &[u8],
    validators: Option<&[ValidatorIndex]>,
    name_member: &dyn Fn(MemberIndex) -> String,
) -> String {
    let mut text = match validators {
        Some(validators) => format!(
            "Declare that the ledger halted with exactly these {} validators: {}. Compare them with your \
             own records, because a height that only another one holds is lost.",
            validators.len(),
            validators.iter().join(", ")
        ),
        None => {
            "Declare no validators, so more than a third must approve with intact voting records."
                .into()
        }
    };
    for link in flatten_seals(decode_kept_seals(encoded_seals).unwrap_or_default()) {
        let members = link.seal.iterate_actions().filter_map(Action::get_member).unique();
        let names = members.map(name_member).join(", ");
        if !names.is_empty() {
            _ = write!(
                text,
                "\n  - Keep the changes of keys and status in the discarded seal at height {}, for [{names}].",
                link.header().height,
            );
        }
    }
    text
}

/// Inserts before each restart in `seals` the seals that it keeps. Decoding has bounded their depth.
pub(crate) fn flatten_seals(seals: Vec<CertifiedSeal>) -> Vec<CertifiedSeal> {
    let groups = seals.into_iter().flat_map(|link| {
        flatten_seals(link.decode_kept_seals().unwrap_or_default()).into_iter().chain([link])
    });
    groups.collect()
}

/// Nothing binds these keys together, so the proposer could have replaced any that is not shown.
pub(crate) fn describe_new_member(member: &NewMember) -> String {
    let NewMember { name, admin_key, transfer_key, validator_key } = member;
    format!(
        "the member {name:?}, with the admin key {}, the transfer key {}, {}",
        admin_key.public_key,
        transfer_key.public_key,
        describe_validator_key(validator_key)
    )
}

fn describe_validator_key(key: &NewValidatorKey) -> String {
    format!(
        "the identity key {} and the voting key {}",
        key.identity_key.public_key, key.voting_key
    )
}

fn describe_time_repair(repair: TimeRepair) -> String {
    let [ledger_time, correct_time, end] =
        [repair.timestamp_ms, repair.unix_ms, repair.compute_end_ms()].map(convert_time);
    format!(
        " Repair the ledger's time, which was {ledger_time} when this was proposed at {correct_time}. \
         It advances at half speed until {end}."
    )
}

pub(crate) fn convert_time(unix_ms: u64) -> jiff::Timestamp {
    jiff::Timestamp::from_second((unix_ms / 1000) as i64).unwrap_or(jiff::Timestamp::MAX)
}
