//! Shows which grants match a filter, and that no other does, given a certified header.

use borsh::{BorshDeserialize, BorshSerialize};

use super::table::{OwnerSummary, hash_summaries};
use crate::{FinalityHeader, Grant, GrantId, GrantKey, GrantRootError, GrantTable, MemberIndex};

/// Selects the first `limit` grants from `start` on that meet each condition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GrantFilter {
    pub owner: Option<MemberIndex>,
    pub grantee: Option<MemberIndex>,
    pub id: Option<GrantId>,
    pub start: GrantKey,
    pub limit: usize,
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
struct Selection {
    filter: GrantFilter,
    grants: Vec<Grant>,
}

impl GrantTable {
    /// Returns the selected grants too.
    pub fn prove_grants(&self, filter: GrantFilter) -> (Vec<Grant>, GrantProof) {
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
        (selection.grants, GrantProof(owners))
    }
}

impl GrantProof {
    /// Returns the grants that `filter` selects at the height of `header`.
    pub fn verify(
        &self,
        filter: GrantFilter,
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

impl Selection {
    fn needs_grants(&self, owner: MemberIndex, summary: &OwnerSummary) -> bool {
        let filter = &self.filter;
        self.grants.len() < filter.limit
            && owner >= filter.start.owner
            && filter.owner.is_none_or(|expected| expected == owner)
            && filter.id.is_none_or(|id| id.get_owner() == owner)
            && filter.grantee.is_none_or(|grantee| summary.grantees.contains(&grantee))
    }

    fn add_matches(&mut self, grants: &[Grant]) {
        let filter = &self.filter;
        let matches = grants.iter().filter(|grant| {
            grant.get_key() >= filter.start
                && filter.owner.is_none_or(|owner| owner == grant.id.get_owner())
                && filter.id.is_none_or(|id| id == grant.id)
                && filter.grantee.is_none_or(|grantee| grantee == grant.terms.grantee)
        });
        self.grants.extend(matches.take(filter.limit - self.grants.len()));
    }
}
