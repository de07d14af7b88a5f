//! Model check of the production `SafetyRules` and `BatchStore`. Of four validators, one signs anything
//! and one may lose its disk once. Of two or three, all are honest and one may lose its disk once. The
//! network and the leaders are the adversary's.

mod batches;
mod finality;
mod model;

use std::collections::BTreeSet;

use model::*;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rayon::prelude::*;
use stateright::{Checker, Expectation, HasDiscoveries, Model, Property};

/// A branch of two batches, one of one batch, and an invalid batch.
const SMALL_TREE: Tips = Tips::Tree { parents: &[0, 1, 0, 0], invalid: Some(4) };
/// Forks at heights 1 and 2, and an invalid batch with a valid child.
const LARGE_TREE: Tips = Tips::Tree { parents: &[0, 1, 0, 1, 3, 5], invalid: Some(5) };

fn count_threads() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(8))
}

fn assert_violation(variant: Variant, validator_count: u16, property: &'static str) {
    assert_discovery(Ordering::new(variant, Tips::NewChildren, validator_count, 3), property);
}

fn assert_discovery(model: Ordering, property: &'static str) {
    let checker = model.checker().threads(count_threads());
    let checker = checker.finish_when(HasDiscoveries::AllOf([property].into())).spawn_bfs().join();
    checker.assert_any_discovery(property);
}

/// The properties with a counterexample or an example in random executions of five rounds. The
/// library's own simulation cannot report a path through a model that refuses actions.
fn check_randomly(variant: Variant, tips: Tips, validator_count: u16) -> BTreeSet<&'static str> {
    let model = Ordering::new(variant, tips, validator_count, 5);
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

/// A round has at most one certified block, and a vote for another only restricts its voter. So leaders
/// that do not equivocate reach the same commits, in far fewer states.
fn create_tree_model(variant: Variant) -> Ordering {
    let mut model = Ordering::new(variant, SMALL_TREE, 4, 3);
    (model.may_lose_disk, model.may_equivocate) = (false, false);
    model
}

fn check_exhaustively(model: Ordering) -> impl Checker<Ordering> {
    let checker = model.checker().threads(count_threads()).spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_no_discovery(NO_FORK);
    checker.assert_no_discovery(NO_BATCH_FORK);
    checker.assert_no_discovery(NO_INVALID_BATCH);
    checker.assert_no_discovery(NO_DOUBLE_VOTE);
    checker.assert_no_discovery(ONE_BLOCK_PER_ROUND);
    checker.assert_any_discovery(COMMIT);
    checker
}

#[test]
fn production_rules_never_fork_in_any_execution_of_three_rounds() {
    let mut model = Ordering::new(Variant::Production, Tips::NewChildren, 4, 3);
    model.may_lose_disk = false;
    check_exhaustively(model);
}

/// `MODEL_ROUNDS=3` visits 6 million states in 3 core-minutes.
#[test]
fn production_rules_never_fork_in_any_execution_of_two_rounds_with_a_disk_loss() {
    let round_count = std::env::var("MODEL_ROUNDS").map_or(2, |text| text.parse().unwrap());
    check_exhaustively(Ordering::new(Variant::Production, Tips::NewChildren, 4, round_count))
        .assert_any_discovery(REJOIN);
}

#[test]
fn production_rules_never_fork_in_random_executions_of_five_rounds() {
    assert_eq!(check_randomly(Variant::Production, Tips::NewChildren, 4), [COMMIT, REJOIN].into());
}

#[test]
fn committing_across_a_gap_in_rounds_forks() {
    assert!(check_randomly(Variant::CommitAcrossGap, Tips::NewChildren, 4).contains(NO_FORK));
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
        check_exhaustively(Ordering::new(
            Variant::Production,
            Tips::NewChildren,
            validator_count,
            3,
        ))
        .assert_any_discovery(REJOIN);
    }
}

#[test]
fn two_or_three_validators_never_fork_in_random_executions_of_five_rounds() {
    for validator_count in [2, 3] {
        assert_eq!(
            check_randomly(Variant::Production, Tips::NewChildren, validator_count),
            [COMMIT, REJOIN].into()
        );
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

#[test]
fn committed_tips_of_a_tree_form_one_chain_in_any_execution_of_three_rounds() {
    let checker = check_exhaustively(create_tree_model(Variant::Production));
    checker.assert_any_discovery(COMMIT_OF_SEVERAL);
    checker.assert_any_discovery(COMMIT_OF_NONE);
}

#[test]
fn committed_tips_of_a_tree_form_one_chain_in_random_executions_of_five_rounds() {
    for validator_count in [2, 3, 4] {
        let expected = [COMMIT, COMMIT_OF_NONE, COMMIT_OF_SEVERAL, REJOIN].into();
        assert_eq!(check_randomly(Variant::Production, LARGE_TREE, validator_count), expected);
    }
}

#[test]
fn tips_fork_without_the_ancestry_check_of_o3_although_blocks_do_not() {
    for variant in [Variant::AnyValidTip, Variant::AnyHigherTip] {
        let discoveries = check_randomly(variant, LARGE_TREE, 4);
        assert!(discoveries.contains(NO_BATCH_FORK) && !discoveries.contains(NO_FORK));
        assert_discovery(create_tree_model(variant), NO_BATCH_FORK);
    }
}

#[test]
fn invalid_batch_is_certified_without_the_validity_check_of_o3() {
    assert_discovery(create_tree_model(Variant::AnyDescendantTip), NO_INVALID_BATCH);
}

#[test]
fn quorum_of_half_the_validators_forks_the_tips_of_a_tree() {
    assert!(check_randomly(Variant::SmallQuorum, LARGE_TREE, 4).contains(NO_BATCH_FORK));
}
