//! Model check of the production `SafetyRules` and `BatchStore`. Of four validators, one signs anything
//! and one may lose its disk once. Of two or three, all are honest and one may lose its disk once. The
//! network and the leaders are the adversary's.

mod batches;
mod blocks;
mod finality;
mod model;
mod pipelined;
mod properties;
mod recovery;
mod restart;
mod resumption;

use std::collections::{BTreeSet, HashMap};

use batches::BatchKind::{Invalid, Seal, Valid};
use blocks::Tips;
use model::*;
use properties::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use stateright::{Checker, Expectation, HasDiscoveries, Model, Property};

/// A branch of two batches, one of one batch, and an invalid batch.
const SMALL_TREE: Tips =
    Tips::Tree(&[(0, 1, Valid), (1, 3, Valid), (0, 2, Valid), (0, 1, Invalid)]);
/// Forks at heights 1 and 2, and an invalid batch with a valid child.
const LARGE_TREE: Tips = Tips::Tree(&[
    (0, 1, Valid),
    (1, 1, Valid),
    (0, 2, Valid),
    (1, 4, Valid),
    (3, 3, Invalid),
    (5, 3, Valid),
]);
/// Two batches of one height, which leaders may propose in turn.
const SIBLINGS: Tips = Tips::Tree(&[(0, 1, Valid), (0, 2, Valid)]);
/// A seal with a child.
const SEAL: Tips = Tips::Tree(&[(0, 1, Seal), (1, 2, Valid)]);
/// Two seals with a child each, on different branches.
const SEALS: Tips =
    Tips::Tree(&[(0, 1, Seal), (1, 2, Valid), (0, 2, Valid), (3, 4, Seal), (4, 4, Valid)]);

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
    run_random_executions(Ordering::new(variant, tips, validator_count, 5))
}

/// Returns the last state.
fn run_random_execution(model: &Ordering, seed: u64, mut check_state: impl FnMut(&State)) -> State {
    let (mut rng, mut state) = (StdRng::seed_from_u64(seed), model.init_states().remove(0));
    // Each execution favours other kinds of action. With equal rates, validators learn every
    // certificate so soon that few executions have competing branches.
    let mut scales = HashMap::new();
    loop {
        let mut actions = Vec::new();
        model.actions(&state, &mut actions);
        actions.sort_by_cached_key(|(_, action)| {
            let scale = scales.entry(std::mem::discriminant(action));
            let scale = *scale.or_insert_with(|| rng.random_range(0..8));
            u64::from(rng.random::<u32>()) << scale
        });
        match actions.into_iter().find_map(|action| model.next_state(&state, action)) {
            Some(next) => state = next,
            None => return state,
        }
        check_state(&state);
    }
}

fn run_random_executions(model: Ordering) -> BTreeSet<&'static str> {
    let run_execution = |seed| {
        let state = run_random_execution(&model, seed, |_| {});
        // Votes are never withdrawn, so the last state shows every violation.
        let is_found = |property: &Property<Ordering>| {
            (property.condition)(&model, &state) == (property.expectation == Expectation::Sometimes)
        };
        Vec::from_iter(
            model.properties().into_iter().filter(is_found).map(|property| property.name),
        )
    };
    (0..10_000).into_par_iter().flat_map_iter(run_execution).collect()
}

fn create_tree_model(variant: Variant) -> Ordering {
    Ordering::new(variant, SMALL_TREE, 4, 3).with_disk_fault(DiskFault::None).without_equivocation()
}

fn create_sibling_model(variant: Variant) -> Ordering {
    Ordering::new(variant, SIBLINGS, 4, 4)
        .with_disk_fault(DiskFault::None)
        .without_equivocation()
        .in_round_order()
}

fn check_safety(model: Ordering) -> impl Checker<Ordering> {
    let properties = model.properties();
    let checker = model.checker().threads(count_threads()).spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    for property in properties.iter().filter(|property| property.expectation == Expectation::Always)
    {
        checker.assert_no_discovery(property.name);
    }
    checker
}

fn check_exhaustively(model: Ordering) -> impl Checker<Ordering> {
    let checker = check_safety(model);
    checker.assert_any_discovery(COMMIT);
    checker.assert_any_discovery(EARLY_FINALITY);
    checker
}

#[test]
fn production_rules_never_fork_in_any_execution_of_three_rounds() {
    let model = Ordering::new(Variant::Production, Tips::NewChildren, 4, 3);
    check_exhaustively(model.with_disk_fault(DiskFault::None));
}

/// `MODEL_ROUNDS` overrides the number of rounds.
#[test]
fn production_rules_never_fork_in_any_execution_of_two_rounds_with_a_disk_loss() {
    let round_count = std::env::var("MODEL_ROUNDS").map_or(2, |text| text.parse().unwrap());
    check_exhaustively(Ordering::new(Variant::Production, Tips::NewChildren, 4, round_count))
        .assert_any_discovery(REJOIN);
}

#[test]
fn production_rules_never_fork_in_random_executions_of_five_rounds() {
    assert_eq!(
        check_randomly(Variant::Production, Tips::NewChildren, 4),
        [COMMIT, EARLY_FINALITY, REJOIN].into()
    );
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
            [COMMIT, EARLY_FINALITY, REJOIN].into()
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
        let expected = [COMMIT, EARLY_FINALITY, COMMIT_OF_NONE, COMMIT_OF_SEVERAL, REJOIN].into();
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

#[test]
fn early_votes_never_fork_two_batches_that_are_proposed_in_turn_for_four_rounds() {
    check_exhaustively(create_sibling_model(Variant::Production));
}

/// Few random executions reach this fork, and the search uses every reduction of the states.
#[test]
fn exhaustive_search_finds_the_fork_of_a_commit_across_a_gap() {
    assert_discovery(create_sibling_model(Variant::CommitAcrossGap), NO_BATCH_FORK);
}

#[test]
fn early_votes_of_different_rounds_add_up_to_a_fork() {
    assert_discovery(create_sibling_model(Variant::EarlyVoteInAnyRound), NO_BATCH_FORK);
}

#[test]
fn early_vote_forks_without_its_ancestry_check_its_stored_lock_or_its_stored_timeout() {
    for variant in
        [Variant::EarlyVoteOnAnyBranch, Variant::LockNotStored, Variant::TimeoutNotStored]
    {
        let model = Ordering::new(variant, Tips::NewChildren, 4, 2);
        assert_discovery(model.with_disk_fault(DiskFault::None), NO_BATCH_FORK);
    }
}

/// No leader equivocates, so only the lost lock or timeout causes the fork.
#[test]
fn early_vote_forks_if_a_wiped_or_rolled_back_validator_rejoins_at_once() {
    for disk_fault in [DiskFault::Loss, DiskFault::Rollback] {
        let model = Ordering::new(Variant::RejoinAtOnce, SIBLINGS, 4, 2).without_equivocation();
        assert_discovery(model.with_disk_fault(disk_fault), NO_BATCH_FORK);
    }
}

#[test]
fn exposed_rollback_beside_a_faulty_validator_never_forks() {
    let create_model = |round_count| {
        Ordering::new(Variant::Production, Tips::NewChildren, 4, round_count)
            .with_disk_fault(DiskFault::Rollback)
    };
    check_exhaustively(create_model(2)).assert_any_discovery(REJOIN);
    assert_eq!(run_random_executions(create_model(5)), [COMMIT, EARLY_FINALITY, REJOIN].into());
}

#[test]
fn twin_forks_only_beside_a_faulty_validator() {
    let create_model = |faulty_count, round_count| {
        let mut model = Ordering::new(Variant::Production, Tips::NewChildren, 4, round_count);
        model.faulty_count = faulty_count;
        model.with_disk_fault(DiskFault::Twin)
    };
    check_exhaustively(create_model(0, 2).in_round_order());
    assert_eq!(run_random_executions(create_model(0, 5)), [COMMIT, EARLY_FINALITY].into());
    assert_discovery(create_model(1, 2).in_round_order(), NO_BATCH_FORK);
}

#[test]
fn seal_is_crossed_safely_in_any_execution_of_three_rounds_with_a_disk_loss() {
    for validator_count in [2, 3, 4] {
        check_exhaustively(
            Ordering::new(Variant::Production, SEAL, validator_count, 3).without_equivocation(),
        );
    }
}

#[test]
fn competing_seals_are_crossed_safely_in_random_executions_of_five_rounds() {
    let expected =
        [COMMIT, COMMIT_OF_NONE, COMMIT_OF_SEVERAL, CROSSING_AFTER_REJOIN, EARLY_FINALITY, REJOIN];
    for validator_count in [2, 3, 4] {
        assert_eq!(check_randomly(Variant::Production, SEALS, validator_count), expected.into());
    }
}

#[test]
fn competing_seals_are_safe_with_a_twin_in_random_executions_of_five_rounds() {
    let mut model =
        Ordering::new(Variant::Production, SEALS, 4, 5).with_disk_fault(DiskFault::Twin);
    model.faulty_count = 0;
    let expected = [COMMIT, COMMIT_OF_NONE, COMMIT_OF_SEVERAL, EARLY_FINALITY];
    assert_eq!(run_random_executions(model), expected.into());
}

#[test]
fn validator_that_rejoins_a_sealed_epoch_starts_the_next_twice_without_s6() {
    assert_discovery(
        Ordering::new(Variant::CrossAfterRejoin, SEAL, 4, 3).without_equivocation(),
        ONE_EMPTY_RECORD,
    );
}

#[test]
fn child_of_a_seal_is_certified_without_s6() {
    assert_discovery(Ordering::new(Variant::AnyDescendantTip, SEAL, 4, 1), NO_BATCH_AFTER_SEAL);
}
