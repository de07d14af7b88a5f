//! The signatures that a change needs: approvals, and a proof of possession of each new key.

use crate::{
    Action, Approval, ApprovalSignature, ApprovedChange, Authority, ChangeError, ChangeProposal,
    Digest, Ed25519PublicKey, EpochDescriptor, GenesisRoot, KeyPurpose, MemberRecord,
    compute_quorum,
};

impl EpochDescriptor {
    pub fn count_required_approvals(&self, authority: Authority) -> usize {
        match authority {
            Authority::Member(_) => 1,
            Authority::Quorum => compute_quorum(self.iterate_validators().count()),
        }
    }

    /// Checks the signatures of `change` against the keys of this epoch.
    pub fn verify_change(
        &self,
        change: &ApprovedChange,
        genesis_root: GenesisRoot,
    ) -> Result<(), ChangeError> {
        let ApprovedChange { proposal, approvals } = change;
        let expected = self.count_required_approvals(proposal.authority);
        if approvals.len() < expected {
            return Err(ChangeError::TooFewApprovals { actual: approvals.len(), expected });
        } else if !approvals.is_sorted_by(|left, right| left.member < right.member) {
            return Err(ChangeError::ApprovalOrder);
        }
        let digest = proposal.get_signing_digest(genesis_root);
        for approval in approvals {
            self.verify_approval(approval, proposal, digest)?;
        }
        self.verify_new_keys(proposal, genesis_root)
    }

    /// The admin key with which the member of `record` approves `proposal`, if it has one.
    pub fn find_approving_key(
        &self,
        record: &MemberRecord,
        proposal: &ChangeProposal,
    ) -> Option<Ed25519PublicKey> {
        self.find_claimed_notice(proposal).map(|notice| notice.key).or(record.admin_key)
    }

    /// `digest` is the signing digest of `proposal`.
    pub fn verify_approval(
        &self,
        approval: &Approval,
        proposal: &ChangeProposal,
        digest: Digest,
    ) -> Result<(), ChangeError> {
        let Approval { member, signature } = *approval;
        let record = self.get_member(member)?;
        let is_eligible = match proposal.authority {
            Authority::Member(owner) => member == owner,
            Authority::Quorum => record.validator_key.is_some(),
        };
        if !is_eligible {
            return Err(ChangeError::IneligibleApprover(member));
        }
        let verify = |key: Option<Ed25519PublicKey>, signature| {
            key.is_some_and(|key| key.verify_signature(digest, &signature))
        };
        let admin_key = self.find_approving_key(record, proposal);
        let is_valid = match signature {
            ApprovalSignature::Admin(signature) => verify(admin_key, signature),
            ApprovalSignature::OnlineKeys { transfer, identity } => {
                admin_key.is_none()
                    && verify(record.transfer_key, transfer)
                    && verify(record.get_identity_key(), identity)
            }
        };
        is_valid.then_some(()).ok_or(ChangeError::Approval(member))
    }

    /// Checks the proof of possession of each key that `proposal` installs.
    pub fn verify_new_keys(
        &self,
        proposal: &ChangeProposal,
        genesis_root: GenesisRoot,
    ) -> Result<(), ChangeError> {
        let draft_digest =
            proposal.keeps_membership().then(|| proposal.compute_draft_digest(genesis_root));
        proposal.actions.iter().try_for_each(|action| {
            self.verify_possession(action, proposal.authority, draft_digest, genesis_root)
        })
    }

    fn verify_possession(
        &self,
        action: &Action,
        authority: Authority,
        draft_digest: Option<Digest>,
        genesis_root: GenesisRoot,
    ) -> Result<(), ChangeError> {
        let name = match (action, action.get_member()) {
            (Action::AddMember(new_member), _) => &new_member.name,
            (_, Some(member)) if action.is_key_change() => &self.get_member(member)?.name,
            _ => return Ok(()),
        };
        let compute_message = |member_name: &str| {
            KeyPurpose { genesis_root, member_name, authority }.compute_digest()
        };
        let message = compute_message(name);
        let is_valid = match action {
            Action::SetTransferKey { key, .. } | Action::SetAdminKey { key, .. } => {
                key.verify_possession(message)
            }
            Action::SetValidatorKey { member, key } if let Some(digest) = draft_digest => key
                .verify_possession(compute_message(&KeyPurpose::format_draft_name(
                    *member, digest,
                ))),
            Action::SetValidatorKey { member, key } => {
                key.verify_possession(message)
                    || authority == Authority::Quorum
                        && key.verify_possession(compute_message(&KeyPurpose::format_index_name(
                            *member,
                        )))
            }
            Action::AddMember(new_member) => {
                new_member.admin_key.verify_possession(message)
                    && new_member.transfer_key.verify_possession(message)
                    && new_member.validator_key.verify_possession(message)
            }
            _ => true,
        };
        is_valid.then_some(()).ok_or_else(|| ChangeError::Possession(name.clone()))
    }
}
