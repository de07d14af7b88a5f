//! Configuration and its validation.

use std::time::Duration;

use silverbrook_types::limits::MAX_MEMBERS;
use silverbrook_types::{Ed25519PublicKey, GenesisRoot, ValidatorIndex, parse_peer_address};

use crate::PublicHandler;

pub const DEFAULT_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct NetworkConfig {
    pub genesis_root: GenesisRoot,
    pub index: ValidatorIndex,
    pub identity_secret: [u8; 32],
    /// Every validator by index, this one included. `None` for one that was removed.
    pub peers: Vec<Option<PeerConfig>>,
    pub public_handler: PublicHandler,
    /// A link that carries nothing for this long is closed, and a third later in a large mesh. It also
    /// sets the interval of keepalives, so all validators should use the same value.
    pub silence_timeout: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerConfig {
    /// `host:port`. The host is resolved at every connection attempt. Without an address,
    /// only the peer dials.
    pub address: Option<String>,
    pub identity_key: Ed25519PublicKey,
}

#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error("the peer list has {0} entries, but the limit is {MAX_MEMBERS}")]
    PeerCount(usize),
    #[error("the address {address:?} of validator {index} is not of the form host:port")]
    Address { index: usize, address: String },
    #[error("the identity secret is not that of validator {0}: check the key file and genesis")]
    IdentityKey(ValidatorIndex),
    #[error("silence_timeout is {0:?}, but must be at least {MIN_SILENCE_TIMEOUT:?}")]
    SilenceTimeout(Duration),
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
}

impl NetworkConfig {
    pub(crate) fn validate(&self) -> Result<(), NetworkError> {
        let mut addresses = self
            .peers
            .iter()
            .enumerate()
            .filter_map(|(index, peer)| Some((index, peer.clone()?.address?)));
        if self.peers.len() > MAX_MEMBERS {
            Err(NetworkError::PeerCount(self.peers.len()))
        } else if let Some((index, address)) =
            addresses.find(|(_, address)| parse_peer_address(address).is_none())
        {
            Err(NetworkError::Address { index, address })
        } else if self.silence_timeout < MIN_SILENCE_TIMEOUT {
            Err(NetworkError::SilenceTimeout(self.silence_timeout))
        } else {
            Ok(())
        }
    }
}
