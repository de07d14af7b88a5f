//! The genesis descriptor, whose digest is the genesis root.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_ACCOUNTS, MAX_MEMBERS, MAX_SUPPLY, RULES_VERSION};
use crate::{
    Amount, BlsPublicKey, Digest, Ed25519PublicKey, FormatVersion, GenesisRoot, Rules, RulesError,
    StateRoot, TransferKey, ValidatorKeys, read_vector,
};

/// Set in the encoded rules version if a launch nonce follows the members.
const LAUNCH_NONCE_FLAG: u16 = 1 << 15;
/// Set in the encoded rules version if the admin keys come last.
const ADMIN_KEYS_FLAG: u16 = 1 << 14;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisDescriptor {
    pub format_version: FormatVersion,
    pub rules_version: u16,
    /// Digest of the proof parameters and verifying keys.
    pub proof_parameters: Digest,
    /// Poseidon2 root of the account tree, encoded like a state root.
    pub account_root: Digest,
    /// The state root at height 0, which follows from `account_root`, the count and the quotas.
    pub state_root: StateRoot,
    pub account_count: u32,
    pub total_supply: Amount,
    pub members: Vec<Member>,
    /// Distinguishes launches that have the same members and accounts. Absent in release 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub launch_nonce: Option<Digest>,
    /// The offline key of each member, by index. A member without one can register it later.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub admin_keys: Vec<Option<Ed25519PublicKey>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    /// Signs the member's requests.
    pub transfer_key: Ed25519PublicKey,
    /// Authenticates the validator's links, proposals and proofs.
    pub identity_key: Ed25519PublicKey,
    /// Signs the validator's votes.
    pub voting_key: BlsPublicKey,
    /// Number of accounts that the member may open.
    pub account_quota: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error(transparent)]
    Rules(#[from] RulesError),
    #[error("genesis has {0} members, expected 1 to {MAX_MEMBERS}")]
    MemberCount(usize),
    #[error("total supply {0} exceeds the limit of {MAX_SUPPLY}")]
    Supply(Amount),
    #[error("accounts and quotas sum to {0}, which exceeds the limit of {MAX_ACCOUNTS}")]
    AccountCapacity(u64),
    #[error("the voting key of member {0} is not a BLS12-381 point")]
    VotingKey(usize),
}

impl Member {
    pub fn new(
        name: impl Into<String>,
        account_quota: u32,
        keys: &ValidatorKeys,
        transfer_key: &TransferKey,
    ) -> Self {
        Self {
            name: name.into(),
            transfer_key: transfer_key.get_public_key(),
            identity_key: keys.get_identity_key(),
            voting_key: keys.get_voting_key(),
            account_quota,
        }
    }
}

/// The two roots of genesis, which stay the same whoever the members and validators are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LedgerId {
    pub genesis_root: GenesisRoot,
    pub genesis_state_root: StateRoot,
}

impl LedgerId {
    pub fn new(genesis: &GenesisDescriptor) -> Self {
        Self { genesis_root: genesis.compute_root(), genesis_state_root: genesis.state_root }
    }
}

impl GenesisDescriptor {
    /// A descriptor of this release's versions whose other fields are zero. It defines a committee,
    /// but commits to no state or circuit.
    pub fn from_members(members: Vec<Member>) -> Self {
        Self {
            format_version: FormatVersion,
            rules_version: RULES_VERSION,
            proof_parameters: Digest::default(),
            account_root: Digest::default(),
            state_root: StateRoot::default(),
            account_count: 0,
            total_supply: Amount(0),
            members,
            launch_nonce: None,
            admin_keys: Vec::new(),
        }
    }

    pub fn compute_root(&self) -> GenesisRoot {
        GenesisRoot(Digest::compute("genesis", self).0)
    }

    pub fn get_quotas(&self) -> Vec<u32> {
        self.members.iter().map(|member| member.account_quota).collect()
    }

    /// Checks the rules version and the limits.
    pub fn validate(&self) -> Result<(), GenesisError> {
        let quota_sum: u64 = self.get_quotas().into_iter().map(u64::from).sum();
        let capacity = quota_sum + u64::from(self.account_count);
        Rules::find(self.rules_version)?.check_circuit(self.proof_parameters)?;
        if self.rules_version > RULES_VERSION {
            Err(RulesError::UnknownVersion(self.rules_version).into())
        } else if !(1..=MAX_MEMBERS).contains(&self.members.len()) {
            Err(GenesisError::MemberCount(self.members.len()))
        } else if self.total_supply.0 > MAX_SUPPLY {
            Err(GenesisError::Supply(self.total_supply))
        } else if capacity > MAX_ACCOUNTS.into() {
            Err(GenesisError::AccountCapacity(capacity))
        } else {
            Ok(())
        }
    }
}

impl BorshSerialize for GenesisDescriptor {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            format_version,
            rules_version,
            proof_parameters,
            account_root,
            state_root,
            account_count,
            total_supply,
            members,
            launch_nonce,
            admin_keys,
        } = self;
        let admin_keys = Some(admin_keys).filter(|keys| !keys.is_empty());
        let flagged_version = rules_version
            | launch_nonce.map_or(0, |_| LAUNCH_NONCE_FLAG)
            | admin_keys.map_or(0, |_| ADMIN_KEYS_FLAG);
        BorshSerialize::serialize(&(format_version, flagged_version, proof_parameters), writer)?;
        let ledger = (account_root, state_root, account_count, total_supply, members);
        BorshSerialize::serialize(&ledger, writer)?;
        launch_nonce.map_or(Ok(()), |nonce| BorshSerialize::serialize(&nonce, writer))?;
        admin_keys.map_or(Ok(()), |keys| BorshSerialize::serialize(keys, writer))
    }
}

impl BorshDeserialize for GenesisDescriptor {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (format_version, flagged_version, proof_parameters) =
            <(_, u16, _)>::deserialize_reader(reader)?;
        let (account_root, state_root, account_count, total_supply, members) =
            BorshDeserialize::deserialize_reader(reader)?;
        let has_nonce = flagged_version & LAUNCH_NONCE_FLAG != 0;
        let launch_nonce = has_nonce.then(|| Digest::deserialize_reader(reader)).transpose()?;
        let has_admin_keys = flagged_version & ADMIN_KEYS_FLAG != 0;
        let admin_keys = match has_admin_keys {
            false => Vec::new(),
            true => read_vector(reader, "admin key count", MAX_MEMBERS)?,
        };
        if has_admin_keys && admin_keys.is_empty() {
            let message = "the admin key count is 0, expected at least 1 after its flag";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self {
            format_version,
            rules_version: flagged_version & !(LAUNCH_NONCE_FLAG | ADMIN_KEYS_FLAG),
            proof_parameters,
            account_root,
            state_root,
            account_count,
            total_supply,
            members,
            launch_nonce,
            admin_keys,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn descriptor_without_admin_keys_has_one_encoding() {
        let mut genesis = GenesisDescriptor::from_members(Vec::new());
        genesis.admin_keys.push(None);
        let bytes = encode(&genesis);
        assert_eq!(borsh::from_slice(&bytes).ok().as_ref(), Some(&genesis));
        let prefix = bytes.strip_suffix(&encode(&genesis.admin_keys)[..]).unwrap();
        assert!(
            borsh::from_slice::<GenesisDescriptor>(&[prefix, &encode(&0_u32)].concat()).is_err()
        );
    }

    #[test]
    fn launch_nonce_changes_the_root_and_decodes_inside_a_container() {
        let roots = [None, Some(Digest([0; 32])), Some(Digest([1; 32]))].map(|launch_nonce| {
            let genesis =
                GenesisDescriptor { launch_nonce, ..GenesisDescriptor::from_members(Vec::new()) };
            let container = (genesis.clone(), 7u8);
            assert_eq!(borsh::from_slice(&encode(&container)).ok(), Some(container));
            genesis.compute_root()
        });
        assert_eq!(std::collections::BTreeSet::from(roots).len(), 3);
    }
}
