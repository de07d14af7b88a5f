//! Keeps members signing while their transfer keys are rotated.
//!
//! A request's digest does not cover its signature, and the ledger deduplicates by member and id. So a
//! request in flight can be signed again with the new key, and still executes at most once.

use std::collections::HashMap;
use std::sync::Arc;

use silverbrook_types::{Ed25519PublicKey, MemberIndex, SignedRequest, TransferKey};

use crate::{Client, ClientError};

/// A request is renewed across this many rotations. Each costs every request a signature check.
const MAX_RENEWABLE_KEYS: usize = 2;

/// Returns the keys of which one is, or is about to be, a member's transfer key.
pub type KeySource = Arc<dyn Fn() -> Vec<TransferKey> + Send + Sync>;

#[derive(Default)]
pub(crate) struct Keyring {
    entries: HashMap<MemberIndex, Entry>,
    /// The number of keys that have been replaced.
    pub rotation_count: u64,
}

struct Entry {
    key: TransferKey,
    source: KeySource,
    /// Only what these signed is signed again. Oldest first.
    retired_keys: Vec<Ed25519PublicKey>,
}

impl Client {
    /// Finds the member whose transfer key `source` has, and authenticates this client with that key.
    pub(crate) fn add_key_source(&self, source: KeySource) -> Result<MemberIndex, ClientError> {
        let (member, key) = self
            .find_current_key(&source)
            .ok_or_else(|| ClientError::UnknownKey(self.epochs().get_latest().epoch()))?;
        self.set_access_key(key.clone());
        let mut keyring = self.shared.keyring.write();
        let entry = Entry { key: key.clone(), source: source.clone(), retired_keys: Vec::new() };
        keyring.entries.entry(member).or_insert(entry).source = source;
        keyring.replace_key(member, key);
        Ok(member)
    }

    /// `member` has a key source.
    pub(crate) fn get_signing_key(&self, member: MemberIndex) -> TransferKey {
        self.shared.keyring.read().entries[&member].key.clone()
    }

    /// Returns `signed` with a signature of the current key, if a key that this client has since
    /// replaced signed it.
    pub(crate) fn renew_signature(&self, signed: &SignedRequest) -> Option<SignedRequest> {
        let (keyring, genesis_root) = (self.shared.keyring.read(), self.epochs().genesis_root());
        let entry = keyring.entries.get(&signed.request.key.member)?;
        let mut retired_keys = entry.retired_keys.iter().rev().take(MAX_RENEWABLE_KEYS);
        retired_keys
            .any(|key| {
                key.verify_signature(
                    signed.request.get_signing_digest(genesis_root),
                    &signed.signature,
                )
            })
            .then(|| signed.request.clone().sign(genesis_root, &entry.key))
    }

    /// Whether a key has been replaced since the keyring had `rotation_count`, or can be now.
    pub(crate) async fn detect_key_rotation(&self, rotation_count: u64) -> bool {
        let has_rotated = || self.shared.keyring.read().rotation_count != rotation_count;
        if !has_rotated() && !self.shared.keyring.read().entries.is_empty() {
            self.refresh_epochs().await;
        }
        has_rotated()
    }

    pub(crate) fn reload_retired_keys(&self) {
        let latest = self.epochs().get_latest();
        let mut keyring = self.shared.keyring.write();
        let replacements = keyring.entries.iter().filter_map(|(&member, entry)| {
            let old_key = entry.key.get_public_key();
            latest
                .descriptor
                .get_member(member)
                .ok()?
                .transfer_key
                .filter(|&key| key != old_key)?;
            let (owner, key) = self.find_current_key(&entry.source)?;
            (owner == member).then_some((member, old_key, key))
        });
        for (member, old_key, key) in replacements.collect::<Vec<_>>() {
            tracing::info!(%member, epoch = %latest.epoch(), "switched to the new transfer key");
            self.replace_access_key(old_key, key.clone());
            keyring.replace_key(member, key);
        }
        // The client has one access key, which the last signer has set. The other members need a valid one.
        if self.is_access_key_retired()
            && let Some(key) = keyring.entries.values().map(|entry| &entry.key).find(|key| {
                let public_key = Some(key.get_public_key());
                latest.descriptor.find_member(|record| record.transfer_key == public_key).is_some()
            })
        {
            self.set_access_key(key.clone());
            keyring.rotation_count += 1;
        }
    }

    fn find_current_key(&self, source: &KeySource) -> Option<(MemberIndex, TransferKey)> {
        let latest = self.epochs().get_latest();
        source().into_iter().find_map(|key| {
            let public_key = Some(key.get_public_key());
            Some((latest.descriptor.find_member(|record| record.transfer_key == public_key)?, key))
        })
    }
}

impl Keyring {
    fn replace_key(&mut self, member: MemberIndex, key: TransferKey) {
        if let Some(entry) = self.entries.get_mut(&member)
            && entry.key.get_public_key() != key.get_public_key()
        {
            entry.retired_keys.push(std::mem::replace(&mut entry.key, key).get_public_key());
            self.rotation_count += 1;
        }
    }
}
