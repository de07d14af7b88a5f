//! Builds the proposal of a restart.

use silverbrook_types::limits::MAX_ACCOUNTS;
use silverbrook_types::{
    AccountId, AccountRange, Action, Authority, ChangeProposal, EpochDescriptor, MemberIndex,
    NewValidatorKey, Rules, SealChain, ValidatorIndex, encode,
};

use crate::membership::{list_revocations, select_kept_seals};
use crate::{KeptHistory, KnownChain, Refusal, Restart};

/// How many account numbers beyond its evidence an approver advises to retire.
pub const DEFAULT_RETIRED_MARGIN: u32 = 1_000;

pub struct DraftRequest {
    /// The validators at the halt, by the cooperative's own records, in increasing order.
    pub validators: Option<Vec<ValidatorIndex>>,
    /// How long the restart can be approved.
    pub validity_ms: u64,
    /// The proposer's clock.
    pub unix_ms: u64,
    /// Whether saved heights may be lost even if more than a third of the validators are intact.
    pub may_discard_heights: bool,
    /// The number of accounts at the restart's height.
    pub account_count: u32,
    /// By member: the remaining quota at that height.
    pub quotas: Vec<u32>,
    /// How many account numbers to retire, beyond those that the evidence shows. `None` for all that the
    /// quotas allowed.
    pub retired_margin: Option<u32>,
    /// The greatest number of accounts that the proposer's profile has verified.
    pub known_account_count: u32,
}

/// The restart after `history` that keeps the key changes of `chains`, and replaces no validator key.
pub fn create_draft(
    history: KeptHistory,
    chains: &[KnownChain],
    request: DraftRequest,
) -> Result<Restart, Refusal> {
    let DraftRequest { ref validators, validity_ms, unix_ms, .. } = request;
    let (header, kept_seals) = (history.get_last_header(), select_kept_seals(&history, chains));
    let descriptor = history.kept_epochs.get_latest().verify_membership(&kept_seals)?.descriptor;
    let time_repair = history.plan_time_repair(unix_ms);
    let mut actions = vec![
        Action::Restart {
            height: header.height,
            header_digest: header.compute_digest(),
            time_repair,
        },
        Action::BindSignatures { proposed_at_ms: unix_ms },
    ];
    let header_digests = history.list_header_digests();
    actions
        .extend((!header_digests.is_empty()).then_some(Action::CertifyHeights { header_digests }));
    let seals = encode(&SealChain(kept_seals.clone()));
    actions.push(Action::KeepMembership { seals, validators: validators.clone() });
    // Otherwise the installation needs so many intact validators that one holds every saved height.
    let expects_lost_disks = validators.is_some() && time_repair.is_none();
    let version = Rules::get_latest_version(descriptor.proof_parameters);
    if request.may_discard_heights || expects_lost_disks || !kept_seals.is_empty() {
        let margin = (request.retired_margin)
            .unwrap_or_else(|| count_allowed_openings(&request.quotas, &history, chains));
        let retired_accounts = select_retired_accounts(&request, margin, &descriptor, chains);
        actions.push(Action::DiscardHeights { retired_accounts });
        if Rules::find(version).is_ok_and(|rules| rules.applies_restarts) {
            actions.push(Action::WaiveQuotas { quotas: request.quotas });
        }
    }
    actions.extend(
        (version > descriptor.rules_version).then_some(Action::SetRulesVersion { version }),
    );
    let mut proposal = ChangeProposal {
        authority: Authority::Quorum,
        sequence: descriptor.quorum_sequence,
        expiry_ms: history.compute_start_ms(unix_ms) + validity_ms,
        actions,
    };
    for chain in chains {
        let next = descriptor.apply_proposal(&proposal, header.timestamp_ms)?;
        proposal.actions.extend(list_revocations(&history, &kept_seals, &next, &chain.epochs));
    }
    create_valid_restart(history, proposal)
}

/// The most accounts that the heights after `history` can have opened, under `quotas` and those that the
/// discarded seals of one of `chains` have set.
fn count_allowed_openings(quotas: &[u32], history: &KeptHistory, chains: &[KnownChain]) -> u32 {
    let sum_discarded_quotas = |chain: &KnownChain| {
        let first = chain.epochs.find_seal_absent_from(&history.kept_epochs)?.seal.epoch;
        let seals = chain.epochs.list_seals(first, chain.epochs.get_latest().epoch());
        let changes = seals.iter().flat_map(|link| link.seal.list_quota_changes());
        Some(changes.map(|change| change.quota).fold(0, u32::saturating_add))
    };
    let discarded_quota = chains.iter().filter_map(sum_discarded_quotas).max().unwrap_or(0);
    quotas.iter().copied().fold(discarded_quota, u32::saturating_add)
}

/// Members open accounts above the numbers that an earlier restart has retired, also on another branch.
fn select_retired_accounts(
    request: &DraftRequest,
    margin: u32,
    descriptor: &EpochDescriptor,
    chains: &[KnownChain],
) -> AccountRange {
    let known_end =
        (chains.iter().map(|chain| chain.epochs.get_latest().descriptor.count_used_numbers()))
            .chain([descriptor.count_used_numbers(), request.known_account_count])
            .fold(request.account_count, u32::max);
    let end = known_end.saturating_add(margin).min(MAX_ACCOUNTS);
    AccountRange { start: AccountId(request.account_count), end: AccountId(end) }
}

/// Adds `keys`, each of which must have been generated for `draft`. Each voids its member's pending changes.
pub fn add_validator_keys(
    draft: Restart,
    keys: impl IntoIterator<Item = (MemberIndex, NewValidatorKey)>,
) -> Result<Restart, Refusal> {
    let Restart { history, mut proposal, membership, .. } = draft;
    for (member, key) in keys {
        let timestamp_ms = history.get_last_header().timestamp_ms;
        let next = membership.descriptor.apply_proposal(&proposal, timestamp_ms)?;
        proposal.actions.extend([
            Action::SetValidatorKey { member, key: Box::new(key) },
            Action::UseSequence { member, sequence: next.get_member(member)?.sequence },
        ]);
    }
    create_valid_restart(history, proposal)
}

fn create_valid_restart(
    history: KeptHistory,
    proposal: ChangeProposal,
) -> Result<Restart, Refusal> {
    let restart = Restart::new(history, proposal)?;
    restart.derive_descriptor(restart.history.get_last_header().timestamp_ms)?;
    Ok(restart)
}
