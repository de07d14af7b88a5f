//! `change history`: every change in the verified epoch chain, with its time and its approvers.

use std::collections::HashSet;

use itertools::Itertools;
use serde_json::{Value, json};
use silverbrook_cli_support::files::print_json;
use silverbrook_cli_support::session::Session;
use silverbrook_types::{Action, ApprovalSignature, ApprovedChange, CertifiedSeal, EpochHistory};

use crate::description::{convert_time, describe_actions, flatten_seals};

/// Fails unless a quorum confirms that no later change exists.
pub(crate) async fn print_history(session: &Session) -> anyhow::Result<()> {
    session.client.confirm_latest_epoch().await?;
    let epochs = session.client.epochs();
    let (epoch, seals) = (epochs.get_latest().epoch(), epochs.list_all_seals());
    let in_chain = HashSet::<_>::from_iter(seals.iter().map(|link| link.header().compute_digest()));
    let mut changes = Vec::new();
    // A restart may keep changes of the seals that it discards.
    for link in flatten_seals(seals) {
        let is_discarded = !in_chain.contains(&link.header().compute_digest());
        let describe = |change| describe_sealed_change(epochs, &link, change, is_discarded);
        changes.extend(link.seal.changes.iter().map(describe));
    }
    print_json(&json!({ "epoch": epoch, "changes": changes }))
}

fn describe_sealed_change(
    epochs: &EpochHistory,
    link: &CertifiedSeal,
    ApprovedChange { proposal, approvals }: &ApprovedChange,
    is_discarded: bool,
) -> Value {
    // Members' names never change.
    let (descriptor, header) = (&epochs.get_latest().descriptor, link.header());
    let approvers = approvals.iter().map(|approval| {
        json!({
            "member": approval.member,
            "name": descriptor.get_member(approval.member).ok().map(|record| &record.name),
            "signed_with": match approval.signature {
                ApprovalSignature::Admin(_) => "admin_key",
                ApprovalSignature::OnlineKeys { .. } => "online_keys",
            },
        })
    });
    let mut change = json!({
        "epoch": link.seal.epoch.next(),
        "height": header.height,
        "time": convert_time(descriptor.clock.to_unix_ms(header.timestamp_ms)),
        "digest": proposal.get_signing_digest(epochs.genesis_root()),
        "authority": proposal.authority,
        "description": describe_actions(proposal, Some(descriptor)),
        "actions": proposal.actions,
        "approvers": approvers.collect_vec(),
        "is_seal_discarded": is_discarded,
    });
    let undone =
        proposal.actions.iter().filter(|action| is_discarded && is_undone(action)).collect_vec();
    if !undone.is_empty() {
        change["undone_actions"] = json!(undone);
    }
    change
}

/// Whether a restart that keeps the seal of `action` lacks its effect all the same (rule D8).
fn is_undone(action: &Action) -> bool {
    matches!(
        action,
        Action::AddMember(_)
            | Action::SetQuota(_)
            | Action::SetSetting { .. }
            | Action::SetRulesVersion { .. }
            | Action::SwitchCircuit
    )
}
