//! Model check of the production `SafetyRules`. Of four validators, one signs anything and one may
//! lose its disk once. Of two or three, all are honest and one may lose its disk once. The network
//! and the leaders are the adversary's.

mod model;

use std::collections::BTreeSet;

use model::*;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rayon::prelude::*;
use stateright::{Checker, Expectation, HasDiscoveries, Model, Property};

fn count_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(8))
}

fn assert_violation(variant: Variant, validator_count: u16, property: &'static str) {
    let checker = Ordering::new(variant, validator_count, 3).checker().threads(count_threads());
    let checker = checker.finish_when(HasDiscoveries::AllOf([property].into())).spawn_bfs().join();
    checker.assert_any_discovery(property);
}

/// The properties with a counterexample or an example in random executions of five rounds. The
/// library's own simulation cannot report a path through a model that refuses actions.
fn check_randomly(variant: Variant, validator_count: u16) -> BTreeSet<&'static str> {
    let model = Ordering::new(variant, validator_count, 5);
    let run_execution = |seed| {
        let (mut rng, mut state) = (StdRng::seed_from_u64(seed), model.init_states().remove(0));
        loop {
            let mut actions = Vec::new();
            model.actions(&state, &mut actions);
            actions.shuffle(&mut rng);
            match actions.into_iter().find_map(|action| model.next_state(&state, action)) {
                Some(next) => state = next,
                None => break,
            }
        }
        // Votes are never withdrawn, so the last state shows every violation.
        let is_found = |it: &Property<Ordering>| {
            (it.condition)(&model, &state) == (it.expectation == Expectation::Sometimes)
        };
        model.properties().into_iter().filter(is_found).map(|it| it.name).collect::<Vec<_>>()
    };
    (0..10_000).into_par_iter().flat_map_iter(run_execution).collect()
}

fn check_exhaustively(model: Ordering) -> impl Checker<Ordering> {
    let checker = model.checker().threads(count_threads()).spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_no_discovery(NO_FORK);
    checker.assert_no_discovery(NO_DOUBLE_VOTE);
    checker.assert_no_discovery(ONE_BLOCK_PER_ROUND);
    checker.assert_any_discovery(COMMIT);
    checker
}

#[test]
fn production_rules_never_fork_in_any_execution_of_three_rounds() {
    let mut model = Ordering::new(Variant::Production, 4, 3);
    model.may_lose_disk = false;
    check_exhaustively(model);
}

/// `MODEL_ROUNDS=3` visits 6 million states in 3 core-minutes.
#[test]
fn production_rules_never_fork_in_any_execution_of_two_rounds_with_a_disk_loss() {
    let round_count = std::env::var("MODEL_ROUNDS").map_or(2, |text| text.parse().unwrap());
    check_exhaustively(Ordering::new(Variant::Production, 4, round_count))
        .assert_any_discovery(REJOIN);
}

#[test]
fn production_rules_never_fork_in_random_executions_of_five_rounds() {
    assert_eq!(check_randomly(Variant::Production, 4), [COMMIT, REJOIN].into());
}

#[test]
fn committing_across_a_gap_in_rounds_forks() {
    assert!(check_randomly(Variant::CommitAcrossGap, 4).contains(NO_FORK));
}

#[test]
fn quorum_of_half_the_validators_forks() {
    assert_violation(Variant::SmallQuorum, 4, NO_FORK);
}

#[test]
fn rejoining_at_once_after_a_disk_loss_votes_twice() {
    assert_violation(Variant::RejoinAtOnce, 4, NO_DOUBLE_VOTE);
}

#[test]
fn rejoining_one_round_early_votes_twice() {
    assert_violation(Variant::RejoinEarly, 4, NO_DOUBLE_VOTE);
}

#[test]
fn two_or_three_validators_never_fork_in_any_execution_of_three_rounds_with_a_disk_loss() {
    for validator_count in [2, 3] {
        check_exhaustively(Ordering::new(Variant::Production, validator_count, 3))
            .assert_any_discovery(REJOIN);
    }
}

#[test]
fn two_or_three_validators_never_fork_in_random_executions_of_five_rounds() {
    for validator_count in [2, 3] {
        assert_eq!(check_randomly(Variant::Production, validator_count), [COMMIT, REJOIN].into());
    }
}

#[test]
fn one_of_two_validators_rejoining_at_once_votes_twice() {
    assert_violation(Variant::RejoinAtOnce, 2, NO_DOUBLE_VOTE);
}

#[test]
fn rejoin_rule_of_three_validators_certifies_two_blocks_of_a_round_with_four() {
    assert_violation(Variant::RejoinAsIfUnanimous, 4, ONE_BLOCK_PER_ROUND);
}
