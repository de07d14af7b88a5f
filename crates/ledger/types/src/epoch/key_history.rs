//! Who has held which key, over all epochs.

use std::sync::Arc;

use crate::{
    Action, ChangeError, ChangeProposal, Ed25519PublicKey, Epoch, EpochDescriptor, EpochHistory,
    EpochState, MemberIndex, RequestScheme,
};

impl EpochHistory {
    /// From epoch 0 to the latest.
    pub fn iterate_epochs(&self) -> impl Iterator<Item = Arc<EpochState>> {
        (0..).map_while(|epoch| self.get_epoch(Epoch(epoch)).ok())
    }

    /// The last member for which `key` was in force, in any role.
    pub fn find_key_holder(&self, key: Ed25519PublicKey) -> Option<MemberIndex> {
        self.get_latest().keys.key_history.find_holder(key)
    }

    /// The checks that the seals of earlier releases may fail. `proposal` must not remove too many
    /// validators, or install a key that has been in force before, and so may be stolen.
    pub fn check_new_proposal(&self, proposal: &ChangeProposal) -> Result<(), ChangeError> {
        self.get_latest().keys.check_new_proposal(proposal)
    }
}

/// The keys that were in force up to one epoch, as a linked list whose tail the earlier epochs share.
pub(crate) struct KeyHistory {
    /// The keys that this epoch installs.
    holders: Vec<(Ed25519PublicKey, MemberIndex)>,
    previous: Option<Arc<Self>>,
}

impl KeyHistory {
    /// `previous` is of the epoch before that of `descriptor`.
    pub(crate) fn new(
        descriptor: &EpochDescriptor,
        previous: Option<(&EpochDescriptor, &Arc<Self>)>,
    ) -> Self {
        let holders = descriptor.iterate_members().flat_map(|(member, record)| {
            let old = previous.and_then(|(descriptor, _)| descriptor.get_member(member).ok());
            let is_changed = old.is_none_or(|old| !std::ptr::eq(old, record));
            let keys = is_changed
                .then(|| [record.admin_key, record.transfer_key, record.get_identity_key()]);
            (keys.into_iter().flatten().flatten())
                .filter(move |&key| old.is_none_or(|old| !old.has_key(key)))
                .map(move |key| (key, member))
        });
        Self { holders: holders.collect(), previous: previous.map(|(_, history)| history.clone()) }
    }

    pub(crate) fn check_new_keys(&self, proposal: &ChangeProposal) -> Result<(), ChangeError> {
        let mut keys = proposal.actions.iter().flat_map(list_new_keys);
        let holder = keys.find_map(|key| self.find_holder(key));
        holder.map_or(Ok(()), |holder| Err(ChangeError::RetiredKey(holder)))
    }

    fn find_holder(&self, key: Ed25519PublicKey) -> Option<MemberIndex> {
        std::iter::successors(Some(self), |history| history.previous.as_deref())
            .flat_map(|history| &history.holders)
            .find_map(|&(installed, member)| (installed == key).then_some(member))
    }
}

impl Drop for KeyHistory {
    /// Iterates, because recursion over a long chain would overflow the stack.
    fn drop(&mut self) {
        while let Some(mut previous) = self.previous.take().and_then(Arc::into_inner) {
            self.previous = previous.previous.take();
        }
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
