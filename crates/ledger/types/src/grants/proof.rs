//! Shows which grants match a filter, and that no other does, given a certified header.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use super::table::{OwnerSummary, UNOPENED_COUNT_OWNER, hash_summaries};
use crate::{
    AccountId, FinalityHeader, Grant, GrantId, GrantKey, GrantRootError, GrantTable, MemberIndex,
};

/// Selects the first `limit` grants from `start` on that meet `condition`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrantFilter {
    pub condition: GrantCondition,
    pub start: GrantKey,
    pub limit: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GrantCondition {
    Owner(MemberIndex),
    Grantee(MemberIndex),
    Id(GrantId),
    Keys(BTreeSet<GrantKey>),
}

/// Each owner of the table, with its grants if the filter needs them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrantProof(Vec<(MemberIndex, OwnerProof)>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum OwnerProof {
    Grants(Vec<Grant>),
    Summary(OwnerSummary),
}

/// The matches so far, while the owners are visited in order.
struct Selection<'a> {
    filter: &'a GrantFilter,
    grants: Vec<Grant>,
}

impl GrantTable {
    /// Returns the selected grants too.
    pub fn prove_grants(&self, filter: &GrantFilter) -> (Vec<Grant>, GrantProof) {
        let (mut selection, mut owners) = (Selection { filter, grants: Vec::new() }, Vec::new());
        for (owner, owned) in self.iterate_owners() {
            let proof = if selection.needs_grants(owner, owned.get_summary()) {
                selection.add_matches(&owned.grants);
                OwnerProof::Grants(owned.grants.clone())
            } else {
                OwnerProof::Summary(owned.get_summary().clone())
            };
            owners.push((owner, proof));
        }
        let count = self.summarize_unopened_count();
        owners.extend(count.map(|summary| (UNOPENED_COUNT_OWNER, OwnerProof::Summary(summary))));
        (selection.grants, GrantProof(owners))
    }
}

impl GrantProof {
    /// Returns the grants that `filter` selects at the height of `header`.
    pub fn verify(
        &self,
        filter: &GrantFilter,
        header: &FinalityHeader,
    ) -> Result<Vec<Grant>, GrantRootError> {
        let (mut selection, mut summaries) = (Selection { filter, grants: Vec::new() }, Vec::new());
        for &(owner, ref proof) in &self.0 {
            let summary = match proof {
                OwnerProof::Grants(grants) => {
                    selection.add_matches(grants);
                    OwnerSummary::new(grants)
                }
                OwnerProof::Summary(summary) if selection.needs_grants(owner, summary) => {
                    return Err(GrantRootError(header.height));
                }
                OwnerProof::Summary(summary) => summary.clone(),
            };
            summaries.push((owner, summary));
        }
        let entries = summaries.iter().map(|(owner, summary)| (*owner, summary));
        let root = (!summaries.is_empty()).then(|| hash_summaries(entries));
        (root == header.grant_root).then_some(selection.grants).ok_or(GrantRootError(header.height))
    }
}

impl Selection<'_> {
    fn needs_grants(&self, owner: MemberIndex, summary: &OwnerSummary) -> bool {
        let may_match = || match &self.filter.condition {
            GrantCondition::Owner(expected) => owner == *expected,
            GrantCondition::Grantee(grantee) => summary.grantees.contains(grantee),
            GrantCondition::Id(id) => owner == id.get_owner(),
            GrantCondition::Keys(keys) => {
                let next = keys.range(GrantKey { owner, account: AccountId(0) }..).next();
                next.is_some_and(|key| key.owner == owner)
            }
        };
        self.grants.len() < self.filter.limit
            && (self.filter.start.owner..UNOPENED_COUNT_OWNER).contains(&owner)
            && may_match()
    }

    fn add_matches(&mut self, grants: &[Grant]) {
        let GrantFilter { condition, start, limit } = self.filter;
        let remaining = grants.iter().filter(|grant| grant.get_key() >= *start);
        let matches = remaining.filter(|grant| match condition {
            GrantCondition::Owner(owner) => grant.id.get_owner() == *owner,
            GrantCondition::Grantee(grantee) => grant.terms.grantee == *grantee,
            GrantCondition::Id(id) => grant.id == *id,
            GrantCondition::Keys(keys) => keys.contains(&grant.get_key()),
        });
        self.grants.extend(matches.take(limit - self.grants.len()));
    }
}
