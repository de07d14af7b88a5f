//! Rule S8, and what it changes in S3 to S6. Each planted bug fails in a model in which the production
//! rules pass.

use silverbrook_types::Rules;
use silverbrook_types::limits::RULES_VERSION;

use super::*;

/// A branch that fills three rounds, and two forks from it.
pub const BRANCHES: Tips =
    Tips::Tree(&[(0, 1, Valid), (1, 2, Valid), (2, 3, Valid), (0, 3, Valid), (1, 4, Valid)]);

pub fn get_production_depth() -> u64 {
    Rules::find(RULES_VERSION).unwrap().pipeline_depth
}

fn create_ordered_model(variant: Variant, tips: Tips, round_count: u64, depth: u64) -> Ordering {
    Ordering::with_pipeline_depth(variant, tips, 4, round_count, depth)
        .with_disk_fault(DiskFault::None)
        .without_equivocation()
        .in_round_order()
}

/// Four rounds with the timeouts of production.
fn create_branch_model(variant: Variant, depth: u64) -> Ordering {
    let mut model = create_ordered_model(variant, BRANCHES, 4, depth);
    model.timeout_leads.start = depth;
    model
}

/// Four rounds, each of which may time out, so that leaders can certify two batches in turn.
fn create_alternating_model(variant: Variant) -> Ordering {
    let mut model = create_ordered_model(variant, SIBLINGS, 4, 1);
    model.timeout_leads = 0..1;
    model
}

/// One round more than S5 skips. Blocks add no batch, because only their rounds matter.
/// Only the random executions have timeouts beside a disk loss.
fn create_loss_model(variant: Variant) -> Ordering {
    let mut model = Ordering::with_pipeline_depth(variant, Tips::Tree(&[]), 4, 5, 1);
    (model.timeout_leads, model.ends_at_disk_loss) = (0..0, true);
    model.without_equivocation()
}

fn create_random_model(variant: Variant, tips: Tips) -> Ordering {
    Ordering::with_pipeline_depth(variant, tips, 4, 9, get_production_depth())
}

#[test]
fn pipelined_votes_never_fork_in_any_execution_of_four_rounds() {
    for depth in [1, get_production_depth()] {
        check_exhaustively(create_branch_model(Variant::Production, depth))
            .assert_any_discovery(PIPELINED_FINALITY);
    }
}

#[test]
fn pipelined_block_forks_if_it_commits_its_parent_or_follows_any_vote() {
    for variant in [Variant::CommitByPipelinedBlock, Variant::PipelineAfterAnyVote] {
        assert_discovery(create_branch_model(variant, 1), NO_BATCH_FORK);
    }
}

#[test]
fn early_vote_under_the_lock_of_a_later_round_forks() {
    assert_discovery(create_sibling_model(Variant::EarlyVoteInLaterRound), NO_BATCH_FORK);
}

#[test]
#[ignore = "searches two million states"]
fn pipelined_votes_fork_two_batches_in_turn_only_under_the_lock_of_a_later_round() {
    assert_discovery(create_alternating_model(Variant::EarlyVoteInLaterRound), NO_BATCH_FORK);
    check_exhaustively(create_alternating_model(Variant::Production));
}

#[test]
fn wiped_validator_skips_exactly_the_rounds_that_it_may_have_signed() {
    check_safety(create_loss_model(Variant::Production));
    for variant in [Variant::RejoinAsIfSerial, Variant::RejoinEarly] {
        assert_discovery(create_loss_model(variant), NO_FORGOTTEN_ROUND);
    }
}

#[test]
fn pipelined_votes_never_fork_in_random_executions_of_nine_rounds_with_a_disk_fault() {
    let expected =
        [COMMIT, COMMIT_OF_NONE, COMMIT_OF_SEVERAL, EARLY_FINALITY, PIPELINED_FINALITY, REJOIN];
    let model = create_random_model(Variant::Production, LARGE_TREE);
    assert_eq!(run_random_executions(model), expected.into());
    let model =
        create_random_model(Variant::Production, SEALS).with_disk_fault(DiskFault::Rollback);
    let expected = expected.into_iter().chain([CROSSING_AFTER_REJOIN]);
    assert_eq!(run_random_executions(model), expected.collect());
}

#[test]
fn wiped_validator_that_skips_only_two_rounds_certifies_two_blocks_of_a_round() {
    let model = create_random_model(Variant::RejoinAsIfSerial, LARGE_TREE);
    assert!(run_random_executions(model).contains(ONE_BLOCK_PER_ROUND));
}
