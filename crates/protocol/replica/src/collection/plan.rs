//! The parts and their collectors.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{Committee, SignerSet, ValidatorIndex};

pub const MAX_COLLECTORS_PER_PART: usize = 3;
pub const MAX_PART_COUNT: usize = 24;

/// The leader collects the votes of a validator that is in no part.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CollectorPlan {
    pub parts: Vec<Part>,
    /// The collectors that also merge the forwards of their part (rule R6).
    pub mergers: SignerSet,
}

/// Validators that are near each other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Part {
    pub members: SignerSet,
    pub collectors: Vec<ValidatorIndex>,
}

impl CollectorPlan {
    /// A validator that is named twice would get each vote and sum twice, and charge their honest senders.
    pub fn is_well_formed(&self, committee: &Committee) -> bool {
        let mut named = SignerSet::default();
        self.parts.len() <= MAX_PART_COUNT
            && self.parts.iter().all(|Part { members, collectors, .. }| {
                let is_disjoint = named.count_common(members) == 0;
                named.insert_all(members);
                is_disjoint
                    && members.decode(committee).is_ok()
                    && collectors.is_sorted_by(|left, right| left < right)
                    && collectors.len() <= MAX_COLLECTORS_PER_PART
                    && collectors.iter().all(|&collector| members.contains(collector))
            })
    }

    pub fn find_part(&self, member: ValidatorIndex) -> Option<&Part> {
        self.parts.iter().find(|part| part.members.contains(member))
    }

    pub fn find_collected_part(&self, collector: ValidatorIndex) -> Option<&Part> {
        self.find_part(collector).filter(|part| part.collectors.contains(&collector))
    }

    pub fn iterate_collectors(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.parts.iter().flat_map(|part| &part.collectors).copied()
    }
}
