//! Who has held which key, over all epochs.

use std::collections::HashSet;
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
    /// The retired keys of the members whose admission a restart has discarded.
    discarded_holders: Vec<(Ed25519PublicKey, MemberIndex)>,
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
        let previous = previous.map(|(_, history)| history.clone());
        Self { holders: holders.collect(), discarded_holders: Vec::new(), previous }
    }

    /// Adds the keys that the kept seals of a restart have retired. `halted` is the epoch after those
    /// seals. A key in force there stays admissible, so that its member can join again.
    pub(super) fn add_discarded_holders(self: &Arc<Self>, halted: &EpochState) -> Self {
        let known: HashSet<_> = self.iterate_holders().map(|(key, _)| key).collect();
        let is_retired = |&(key, _): &(Ed25519PublicKey, MemberIndex)| {
            !known.contains(&key)
                && halted.descriptor.find_member(|record| record.has_key(key)).is_none()
        };
        let discarded_holders =
            halted.keys.key_history.iterate_holders().filter(is_retired).collect();
        Self { holders: Vec::new(), discarded_holders, previous: Some(self.clone()) }
    }

    fn iterate_holders(&self) -> impl Iterator<Item = (Ed25519PublicKey, MemberIndex)> {
        let histories = std::iter::successors(Some(self), |history| history.previous.as_deref());
        histories
            .flat_map(|history| history.holders.iter().chain(&history.discarded_holders))
            .copied()
    }

    pub(crate) fn check_new_keys(&self, proposal: &ChangeProposal) -> Result<(), ChangeError> {
        let mut keys = proposal.actions.iter().flat_map(list_new_keys);
        let holder = keys.find_map(|key| self.iterate_holders().find(|entry| entry.0 == key));
        holder.map_or(Ok(()), |(_, holder)| Err(ChangeError::RetiredKey(holder)))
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
