//! Where validators listen. Each signs its own addresses, so they change without an epoch.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{MAX_MEMBERS, MAX_MESSAGE_BYTES};
use crate::{
    CertifiedSeal, Digest, Ed25519PublicKey, Epoch, EpochHistory, EpochState, Signable, Signed,
    ValidatorIndex, read_vector,
};

const MAX_ADDRESS_BYTES: usize = 300;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AddressRecord {
    /// A record replaces those with a lower number.
    pub sequence: u64,
    pub peer_address: Option<String>,
    pub api_url: Option<String>,
}

/// The newest record of each validator, with the identity key that signed it.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct AddressBook(BTreeMap<ValidatorIndex, (Ed25519PublicKey, Signed<AddressRecord>)>);

/// A page of the epoch chain. It authenticates itself, so anyone may serve it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct EpochPage {
    /// The server's latest epoch.
    pub latest_epoch: Epoch,
    pub seals: Vec<CertifiedSeal>,
    #[borsh(deserialize_with = "deserialize_addresses")]
    pub addresses: Vec<Signed<AddressRecord>>,
}

impl Signable for AddressRecord {
    const NAMESPACE: &'static str = "addresses";
    const IS_BOUND_TO_EPOCH: bool = false;
}

impl AddressRecord {
    pub fn is_well_formed(&self) -> bool {
        let is_printable = |text: &String| {
            text.len() <= MAX_ADDRESS_BYTES && text.bytes().all(|byte| byte.is_ascii_graphic())
        };
        self.peer_address.iter().chain(&self.api_url).all(is_printable)
            && self.peer_address.iter().all(|address| parse_peer_address(address).is_some())
    }
}

impl AddressBook {
    pub fn get_record(&self, validator: ValidatorIndex) -> Option<&Signed<AddressRecord>> {
        self.0.get(&validator).map(|(_, record)| record)
    }

    pub fn list_records(&self) -> Vec<Signed<AddressRecord>> {
        self.0.values().map(|(_, record)| record.clone()).collect()
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::compute("address book", self)
    }

    /// Drops malformed records and those of retired keys, and takes those of `records` that are valid and newer.
    pub fn merge_records(
        &mut self,
        latest: &EpochState,
        records: impl IntoIterator<Item = Signed<AddressRecord>>,
    ) {
        let get_key = |validator: ValidatorIndex| {
            latest.descriptor.get_member(validator.into()).ok()?.get_identity_key()
        };
        self.0.retain(|&validator, (key, record)| {
            get_key(validator) == Some(*key) && record.value.is_well_formed()
        });
        for record in records {
            let known_sequence = self.get_record(record.signer).map(|known| known.value.sequence);
            if known_sequence < Some(record.value.sequence)
                && record.value.is_well_formed()
                && let Some(key) = get_key(record.signer)
                && record.verify_signature(&latest.committee).is_ok()
            {
                self.0.insert(record.signer, (key, record));
            }
        }
    }
}

impl EpochPage {
    /// The largest seal fits in a peer message, and all address records in a quarter of one.
    pub const MAX_BYTES: usize = MAX_MESSAGE_BYTES + MAX_MESSAGE_BYTES / 4;

    /// The page for a reader whose latest epoch is `known_epoch`.
    pub fn new(
        epochs: &EpochHistory,
        known_epoch: Epoch,
        addresses: Vec<Signed<AddressRecord>>,
    ) -> Self {
        let latest_epoch = epochs.get_latest().epoch();
        Self { latest_epoch, seals: epochs.get_seal_page(known_epoch), addresses }
    }

    /// Prepends those of `seals` that end an epoch before `known_epoch`. A reader that has another
    /// seal of such an epoch then gets [`SealError::Conflict`](crate::SealError::Conflict).
    pub fn with_earlier_seals(mut self, known_epoch: Epoch, mut seals: Vec<CertifiedSeal>) -> Self {
        seals.retain(|link| link.seal.epoch < known_epoch);
        seals.sort_by_key(|link| link.seal.epoch);
        seals.dedup_by_key(|link| link.seal.epoch);
        self.seals.splice(..0, seals);
        self
    }
}

/// Splits `HOST:PORT`. Whatever accepts, stores or dials a peer's address checks it with this.
pub fn parse_peer_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let port = port.parse().ok()?;
    (port != 0 && !host.is_empty() && !host.contains('/')).then_some((host, port))
}

fn deserialize_addresses(reader: &mut impl io::Read) -> io::Result<Vec<Signed<AddressRecord>>> {
    read_vector(reader, "address record count", MAX_MEMBERS)
}
