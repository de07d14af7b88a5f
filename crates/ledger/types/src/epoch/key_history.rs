//! Who has held which key, over all epochs.

use std::sync::Arc;

use crate::{
    Action, ChangeError, ChangeProposal, Ed25519PublicKey, Epoch, EpochHistory, EpochState,
    MemberIndex,
};

impl EpochHistory {
    /// From epoch 0 to the latest.
    pub fn iterate_epochs(&self) -> impl Iterator<Item = Arc<EpochState>> {
        (0..).map_while(|epoch| self.get_epoch(Epoch(epoch)).ok())
    }

    /// The last member for which `key` was in force, in any role.
    pub fn find_key_holder(&self, key: Ed25519PublicKey) -> Option<MemberIndex> {
        self.iterate_epochs()
            .filter_map(|state| state.descriptor.find_member(|record| record.has_key(key)))
            .last()
    }

    /// The checks that the seals of earlier releases may fail. `proposal` must not remove too many
    /// validators, or install a key that has been in force before, and so may be stolen.
    pub fn check_new_proposal(&self, proposal: &ChangeProposal) -> Result<(), ChangeError> {
        self.get_latest().descriptor.check_removals(proposal)?;
        let mut keys = proposal.actions.iter().flat_map(list_new_keys);
        let holder = keys.find_map(|key| self.find_key_holder(key));
        holder.map_or(Ok(()), |holder| Err(ChangeError::RetiredKey(holder)))
    }
}

fn list_new_keys(action: &Action) -> Vec<Ed25519PublicKey> {
    let keys = match action {
        Action::SetTransferKey { key, .. } | Action::SetAdminKey { key, .. } => vec![*key],
        Action::SetValidatorKey { key, .. } => vec![key.identity_key],
        Action::AddMember(member) => {
            vec![member.admin_key, member.transfer_key, member.validator_key.identity_key]
        }
        _ => Vec::new(),
    };
    keys.into_iter().map(|key| key.public_key).collect()
}
