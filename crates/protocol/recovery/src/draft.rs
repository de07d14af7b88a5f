//! Builds the proposal of a restart.

use silverbrook_types::{
    Action, Authority, ChangeProposal, MemberIndex, NewValidatorKey, SealChain, ValidatorIndex,
    encode,
};

use crate::membership::{list_revocations, select_kept_seals};
use crate::{KeptHistory, KnownChain, Refusal, Restart};

pub struct DraftRequest {
    /// The validators at the halt, by the cooperative's own records, in increasing order.
    pub validators: Option<Vec<ValidatorIndex>>,
    /// How long the restart can be approved.
    pub validity_ms: u64,
    /// The proposer's clock.
    pub unix_ms: u64,
}

/// The restart after `history` that keeps the key changes of `chains`, and replaces no validator key.
pub fn create_draft(
    history: KeptHistory,
    chains: &[KnownChain],
    request: DraftRequest,
) -> Result<Restart, Refusal> {
    let DraftRequest { validators, validity_ms, unix_ms } = request;
    let (header, kept_seals) = (history.get_last_header(), select_kept_seals(&history, chains));
    let descriptor = history.kept_epochs.get_latest().verify_membership(&kept_seals)?.descriptor;
    let mut actions = vec![
        Action::Restart {
            height: header.height,
            header_digest: header.compute_digest(),
            time_repair: history.plan_time_repair(unix_ms),
        },
        Action::BindSignatures { proposed_at_ms: unix_ms },
    ];
    let header_digests = history.list_header_digests();
    actions
        .extend((!header_digests.is_empty()).then_some(Action::CertifyHeights { header_digests }));
    actions
        .push(Action::KeepMembership { seals: encode(&SealChain(kept_seals.clone())), validators });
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
