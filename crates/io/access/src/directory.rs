//! The keys that identify validators and members to each other's API clients and servers.

use std::collections::HashMap;

use silverbrook_types::{
    Ed25519PublicKey, GenesisDescriptor, GenesisRoot, MemberIndex, ValidatorIndex,
};

use crate::Audience;

#[derive(Debug)]
pub struct KeyDirectory {
    genesis_root: GenesisRoot,
    identity_keys: Vec<Ed25519PublicKey>,
    members_by_transfer_key: HashMap<Ed25519PublicKey, MemberIndex>,
}

impl KeyDirectory {
    pub fn from_genesis(genesis: &GenesisDescriptor) -> Self {
        let transfer_keys = genesis.members.iter().map(|member| member.transfer_key);
        Self {
            genesis_root: genesis.compute_root(),
            identity_keys: genesis.members.iter().map(|member| member.identity_key).collect(),
            members_by_transfer_key: transfer_keys.zip((0..).map(MemberIndex)).collect(),
        }
    }

    /// Panics if `validator` is not in the ledger.
    pub fn get_audience(&self, validator: ValidatorIndex) -> Audience {
        let identity_key = self.identity_keys[validator.as_usize()];
        Audience { genesis_root: self.genesis_root, identity_key }
    }

    pub fn find_member(&self, transfer_key: Ed25519PublicKey) -> Option<MemberIndex> {
        self.members_by_transfer_key.get(&transfer_key).copied()
    }
}
