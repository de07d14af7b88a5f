//! Loads the files that say which ledger this is and which of its validators runs here.

use std::path::Path;
use std::sync::Arc;

use silverbrook_key_file::KeyKind;
use silverbrook_selector::CircuitSelector;
use silverbrook_storage::VotingIdentity;
use silverbrook_types::{
    Digest, EpochHistory, EpochState, GenesisDescriptor, ValidatorIndex, ValidatorKeys,
};

use crate::{NodeConfig, NodeError};

/// The node starts again when its key changes, so `keys` are those of the latest epoch or retired.
pub(crate) struct Identity {
    pub epochs: EpochHistory,
    pub circuits: CircuitSelector,
    pub index: ValidatorIndex,
    pub keys: Arc<ValidatorKeys>,
    /// That of the latest epoch at the start. The voting record and the peer links are bound to it, so
    /// the node also starts again when it changes.
    pub restart_digest: Option<Digest>,
}

impl Identity {
    /// Finds the one of `candidates` that is a validator's key in the latest epoch.
    pub fn find(circuits: &CircuitSelector, candidates: &[Arc<ValidatorKeys>]) -> Option<Self> {
        Self::find_in(circuits, candidates, &circuits.epochs().get_latest())
    }

    /// Finds the one of `candidates` whose validator the last seal has removed.
    pub fn find_removed(
        circuits: &CircuitSelector,
        candidates: &[Arc<ValidatorKeys>],
    ) -> Option<Self> {
        let latest = circuits.epochs().get_latest();
        let sealed = circuits.epochs().get_epoch(latest.previous_seal.as_ref()?.seal.epoch).ok()?;
        Self::find_in(circuits, candidates, &sealed)
            .filter(|identity| !latest.committee.contains(identity.index))
    }

    fn find_in(
        circuits: &CircuitSelector,
        candidates: &[Arc<ValidatorKeys>],
        epoch: &EpochState,
    ) -> Option<Self> {
        let epochs = circuits.epochs();
        candidates.iter().find_map(|keys| {
            let public_key = keys.get_public_key();
            let (index, _) =
                epoch.descriptor.iterate_validators().find(|(_, key)| **key == public_key)?;
            Some(Self {
                epochs: epochs.clone(),
                circuits: circuits.clone(),
                index,
                keys: keys.clone(),
                restart_digest: epoch.get_restart_digest(),
            })
        })
    }

    pub fn can_sign_in(&self, epoch: &EpochState) -> bool {
        self.has_key_in(epoch) && epoch.get_restart_digest() == self.restart_digest
    }

    pub fn get_voting_identity(&self) -> VotingIdentity {
        let get_key = |state: Arc<EpochState>| {
            state.descriptor.get_member(self.index.into()).ok()?.get_identity_key()
        };
        VotingIdentity {
            index: self.index,
            identity_key: self.keys.get_identity_key(),
            other_keys: self.epochs.iterate_epochs().filter_map(get_key).collect(),
        }
    }

    pub fn has_key_in(&self, epoch: &EpochState) -> bool {
        let record = epoch.descriptor.get_member(self.index.into());
        record.is_ok_and(|record| record.validator_key == Some(self.keys.get_public_key()))
    }
}

/// Whether `keys`, which the latest epoch lacks, were a validator's in an earlier one.
pub(crate) fn is_retired(epochs: &EpochHistory, keys: &ValidatorKeys) -> bool {
    let public_key = keys.get_public_key();
    let mut states = epochs.iterate_epochs();
    states.any(|state| state.descriptor.iterate_validators().any(|(_, key)| *key == public_key))
}

/// Epoch 0.
pub fn read_genesis(config: &NodeConfig) -> Result<EpochHistory, NodeError> {
    let path = &config.genesis_file;
    let genesis: GenesisDescriptor = serde_json::from_slice(&read_file(path)?)
        .map_err(|error| NodeError::from_file(path, error))?;
    let (expected, epochs) = (genesis.members.len(), EpochHistory::new(genesis)?);
    if config.peers.len() != expected {
        return Err(NodeError::Config(format!(
            "peers has {} addresses, but genesis has {expected} validators; list all in genesis order",
            config.peers.len(),
        )));
    }
    Ok(epochs)
}

/// The key in `key_file`, and the one that is about to replace it.
pub(crate) fn read_validator_keys(
    config: &NodeConfig,
) -> Result<Vec<Arc<ValidatorKeys>>, NodeError> {
    let seeds = KeyKind::Validator.read_with_pending(&config.key_file)?;
    Ok(seeds.iter().map(|seed| Arc::new(ValidatorKeys::from_seed(seed))).collect())
}

fn read_file(path: &Path) -> Result<Vec<u8>, NodeError> {
    std::fs::read(path).map_err(|error| NodeError::from_file(path, error))
}
