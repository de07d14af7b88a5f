//! Loads the files that say which ledger this is and which of its validators runs here.

use std::path::Path;
use std::sync::Arc;

use silverbrook_types::{
    Account, Committee, GenesisDescriptor, MemberRegistry, ValidatorIndex, ValidatorKeys,
    decode_accounts_file,
};

use crate::{KeyKind, NodeConfig, NodeError};

pub(crate) struct Identity {
    pub genesis: GenesisDescriptor,
    pub committee: Committee,
    pub members: MemberRegistry,
    pub index: ValidatorIndex,
    pub keys: Arc<ValidatorKeys>,
}

impl Identity {
    pub fn load(config: &NodeConfig) -> Result<Self, NodeError> {
        let path = &config.genesis_file;
        let genesis: GenesisDescriptor = serde_json::from_slice(&read_file(path)?)
            .map_err(|error| NodeError::from_file(path, error))?;
        let committee = Committee::new(&genesis)?;
        if config.peers.len() != committee.size() {
            return Err(NodeError::Config(format!(
                "peers has {} addresses, but genesis has {} validators; list all in genesis order",
                config.peers.len(),
                committee.size()
            )));
        }
        let keys = ValidatorKeys::from_seed(&KeyKind::Validator.read_file(&config.key_file)?);
        let public_keys = (keys.get_identity_key(), keys.get_voting_key());
        let mut validators = committee.validators().zip(&genesis.members);
        let Some((index, _)) =
            validators.find(|(_, member)| (member.identity_key, member.voting_key) == public_keys)
        else {
            let reason = format!("no validator in {} has these keys", path.display());
            return Err(NodeError::from_file(&config.key_file, reason));
        };
        let members = MemberRegistry::new(&genesis);
        Ok(Self { genesis, committee, members, index, keys: Arc::new(keys) })
    }
}

pub(crate) fn read_genesis_accounts(path: &Path) -> Result<Vec<Account>, NodeError> {
    decode_accounts_file(&read_file(path)?).map_err(|error| NodeError::from_file(path, error))
}

fn read_file(path: &Path) -> Result<Vec<u8>, NodeError> {
    std::fs::read(path).map_err(|error| NodeError::from_file(path, error))
}
