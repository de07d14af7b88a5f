//! Rule F2's one header per batch. The model assumes nothing of proofs: at any time, the adversary offers
//! any validator either of two headers of the batch of any height. Validators restart, but keep their disks.

use std::collections::BTreeSet;
use std::sync::Arc;

use silverbrook_consensus::safety::SafetyRules;
use silverbrook_simulator::mocks::create_committee;
use silverbrook_types::{Committee, FinalityCertificate, FinalityHeader, Height, SafetyRecord};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::model_check::model::create_rules;

const ONE_HEADER_PER_HEIGHT: &str = "at most one header of a height is certified";
const ALL_FINALIZED: &str = "every validator finalizes every height";
const HEIGHT_COUNT: u64 = 2;

/// A height, and which of its two headers.
type Header = (u64, bool);

struct Finalization {
    committee: Committee,
    /// False in the planted bug that does not store signed headers.
    has_durable_headers: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    finalized_height: u64,
    votes: BTreeSet<Header>,
    /// The headers that the last start recovered.
    recovered: BTreeSet<Header>,
    /// The headers signed since then, each after the finalized height at that time.
    signed: BTreeSet<(u64, Header)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Sign(Header),
    Finalize,
    Restart,
}

#[test]
fn f2_certifies_one_header_per_batch_whatever_is_proved() {
    Finalization::new(true).checker().spawn_dfs().join().assert_properties();
}

#[test]
fn f2_without_stored_headers_certifies_two_after_a_restart() {
    Finalization::new(false)
        .checker()
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join()
        .assert_any_discovery(ONE_HEADER_PER_HEIGHT);
}

impl Finalization {
    fn new(has_durable_headers: bool) -> Self {
        Self { committee: create_committee(0, 4, Arc::default()), has_durable_headers }
    }

    fn create_header(&self, (height, is_second): Header) -> FinalityHeader {
        let genesis = FinalityCertificate::genesis(&self.committee).statement;
        FinalityHeader { height: Height(height), timestamp_ms: is_second.into(), ..genesis }
    }

    /// The faulty validator signs both headers.
    fn count_certified(&self, validators: &[Validator], height: u64) -> usize {
        let is_certified = |header: &Header| {
            let honest_count =
                validators.iter().filter(|validator| validator.votes.contains(header)).count();
            honest_count + self.committee.max_faulty() >= self.committee.quorum()
        };
        [(height, false), (height, true)].into_iter().filter(is_certified).count()
    }

    /// Repeats the validator's calls since its last start.
    fn load_rules(&self, validator: &Validator) -> SafetyRules {
        let headers: Vec<_> =
            validator.recovered.iter().map(|&header| self.create_header(header)).collect();
        let mut rules = create_rules(&self.committee, 0, Some(SafetyRecord::default()))
            .with_signed_headers(&headers);
        for &(finalized_height, header) in &validator.signed {
            let _vote = rules
                .sign_finality_vote(self.create_header(header), Height(finalized_height))
                .unwrap();
        }
        rules
    }
}

impl Model for Finalization {
    /// The honest validators, sorted.
    type State = Vec<Validator>;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<Self::State> {
        vec![vec![Validator::default(); self.committee.quorum()]]
    }

    fn actions(&self, validators: &Self::State, actions: &mut Vec<Self::Action>) {
        let headers = (1..=HEIGHT_COUNT).flat_map(|height| [(height, false), (height, true)]);
        for action in headers.map(Action::Sign).chain([Action::Finalize, Action::Restart]) {
            actions.extend((0..validators.len()).map(|index| (index, action)));
        }
    }

    fn next_state(
        &self,
        previous: &Self::State,
        (index, action): Self::Action,
    ) -> Option<Self::State> {
        let mut validators = previous.clone();
        let validator = &mut validators[index];
        let finalized_height = validator.finalized_height;
        match action {
            Action::Sign(header) => {
                let mut rules = self.load_rules(validator);
                let _vote = rules
                    .sign_finality_vote(self.create_header(header), Height(finalized_height))
                    .ok()?;
                validator.votes.insert(header).then_some(())?;
                validator.signed.insert((finalized_height, header));
            }
            Action::Finalize => {
                (self.count_certified(previous, finalized_height + 1) > 0).then_some(())?;
                validator.finalized_height += 1;
            }
            Action::Restart => {
                let is_stored =
                    |header: &Header| self.has_durable_headers && header.0 > finalized_height;
                validator.recovered = validator.votes.iter().copied().filter(is_stored).collect();
                validator.signed.clear();
            }
        }
        validators.sort();
        Some(validators)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HEADER_PER_HEIGHT, |model: &Self, validators: &Self::State| {
                (1..=HEIGHT_COUNT).all(|height| model.count_certified(validators, height) <= 1)
            }),
            Property::sometimes(ALL_FINALIZED, |_, validators: &Self::State| {
                validators.iter().all(|validator| validator.finalized_height == HEIGHT_COUNT)
            }),
        ]
    }
}
