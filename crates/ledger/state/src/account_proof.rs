//! Merkle proofs of one account's content or absence.

use std::array;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_stark::hash::{decode_state_root, encode_state_root};
use silverbrook_types::limits::MAX_ACCOUNTS;
use silverbrook_types::{Account, AccountId, StateRoot};

use crate::layout::{
    ACCOUNT_ROOT_LEVEL, COUNT_NODE_LEVEL, SLOTS_PER_LEAF, STATE_ROOT_LEVEL, Slot, encode_leaf,
    hash_pair,
};
use crate::state::hash_state_root;
use crate::tree::Tree;
use crate::{AccountProofError, State};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountProof {
    leaf: [Option<Account>; SLOTS_PER_LEAF],
    /// The sibling at each level from the leaf up, encoded like a [`StateRoot`].
    siblings: [[u8; 32]; STATE_ROOT_LEVEL],
}

/// The two children of a state root or account root. Every account proof yields them, and they show no
/// account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootPreimage([StateRoot; 2]);

impl State {
    /// Proves the content of account `id`, or that it does not exist.
    pub fn prove_account(&self, id: AccountId) -> AccountProof {
        let leaf_index = get_leaf_index(id);
        let first_id = leaf_index as usize * SLOTS_PER_LEAF;
        AccountProof {
            leaf: array::from_fn(|offset| self.accounts().get(first_id + offset).copied()),
            siblings: array::from_fn(|level| {
                encode_state_root(self.get_node(level, (leaf_index >> level) ^ 1)).0
            }),
        }
    }
}

impl AccountProof {
    /// Returns account `id` in the state with `state_root`, or `None` if it does not exist.
    pub fn verify(
        &self,
        state_root: StateRoot,
        id: AccountId,
    ) -> Result<Option<Account>, AccountProofError> {
        let actual = self.compute_root_preimage(id)?.compute_root()?;
        if actual != state_root {
            return Err(AccountProofError::RootMismatch { id, expected: state_root, actual });
        }
        Ok(self.leaf[id.0 as usize % SLOTS_PER_LEAF].filter(|_| id.0 < MAX_ACCOUNTS))
    }

    pub fn compute_root_preimage(&self, id: AccountId) -> Result<RootPreimage, AccountProofError> {
        self.compute_preimage(id, STATE_ROOT_LEVEL)
    }

    pub fn compute_account_root_preimage(
        &self,
        id: AccountId,
    ) -> Result<RootPreimage, AccountProofError> {
        self.compute_preimage(id, ACCOUNT_ROOT_LEVEL)
    }

    /// Whether the state with `state_root`, which has this proof of `id`, has `account_count` accounts and
    /// the remaining `quotas`. A root does not fix the number of trailing zero quotas.
    pub fn has_quotas(
        &self,
        (state_root, id): (StateRoot, AccountId),
        account_count: u32,
        quotas: &[u32],
    ) -> bool {
        let compute_root = || {
            let RootPreimage([account_root, _]) = self.compute_root_preimage(id).ok()?;
            let quota_root = Tree::new(quotas.to_vec(), COUNT_NODE_LEVEL).get_root();
            Some(hash_state_root(decode_state_root(&account_root).ok()?, quota_root, account_count))
        };
        compute_root() == Some(state_root)
    }

    fn compute_preimage(
        &self,
        id: AccountId,
        root_level: usize,
    ) -> Result<RootPreimage, AccountProofError> {
        let leaf_index = get_leaf_index(id);
        let slots = self.leaf.map(|account| account.map(Slot::from_account).unwrap_or_default());
        let mut children = None;
        for (level, &sibling) in self.siblings[..root_level].iter().enumerate() {
            let node = children.map_or_else(|| encode_leaf(slots), hash_pair);
            let sibling = decode_state_root(&StateRoot(sibling))?;
            let is_left = leaf_index >> level & 1 == 0;
            children = Some(if is_left { [node, sibling] } else { [sibling, node] });
        }
        Ok(RootPreimage(children.expect("the tree has levels").map(encode_state_root)))
    }
}

impl RootPreimage {
    pub fn compute_root(&self) -> Result<StateRoot, AccountProofError> {
        let [left, right] = self.0.each_ref().map(decode_state_root);
        Ok(encode_state_root(hash_pair([left?, right?])))
    }
}

/// No state has an account past [`MAX_ACCOUNTS`], so the proof for such an id opens the last leaf.
fn get_leaf_index(id: AccountId) -> u32 {
    id.0.min(MAX_ACCOUNTS - 1) / SLOTS_PER_LEAF as u32
}
