//! The genesis descriptor that commits to a state.

use silverbrook_types::{Amount, Digest, GenesisDescriptor, Member, Rules};

use crate::State;

impl State {
    /// Describes a ledger that starts from this state, whose quotas are those of `members`.
    pub fn describe_genesis(
        &self,
        members: Vec<Member>,
        proof_parameters: Digest,
    ) -> GenesisDescriptor {
        GenesisDescriptor {
            rules_version: Rules::get_latest_version(proof_parameters),
            proof_parameters,
            account_root: Digest(self.account_root()),
            state_root: self.root(),
            account_count: self.account_count(),
            total_supply: Amount(self.accounts().iter().map(|account| account.balance.0).sum()),
            ..GenesisDescriptor::from_members(members)
        }
    }
}
