//! A model of what clerks mean, which drives the production logic against a mock ledger.
//!
//! The ledger attributes each payment to the job of the command that signed it. The checks:
//! - No job is paid more than is due, and a refusal or a dry run pays nothing.
//! - After exit code 0, the file is paid, by its own job.
//! - A new file that resembles nothing is not refused.
//! - The advice of a refusal leads to exit code 0, and a dry run shows the amount that is then paid.

mod cancellation;
mod commands;
mod corrections;
mod id_spellings;
mod incidents;
mod job;
mod ledger;
mod office;
mod races;
mod recurring;
mod resemblance;
mod retries;
mod rewrites;
mod scenarios;
mod skips;

use std::collections::BTreeMap;

use self::office::Office;

const SEED_COUNT: u64 = 150;
const STEP_COUNT: usize = 120;

/// The error describes a violation.
type Check<T> = Result<T, String>;

macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(format!($($message)+));
        }
    };
}
use ensure;

#[derive(Clone, Copy, Debug, PartialEq)]
enum PlantedBug {
    SkipsSimilarRows,
    TrustsAnyName,
    DropsRowIdentities,
    IgnoresTransfers,
    IgnoresPruning,
    /// In the model a gap in the lane masks it, so a scenario covers it.
    IgnoresFeedPruning,
    /// As validators of release 2 do.
    IgnoresRowGuards,
    OmitsGuardKeys,
    OverstatesCheckedHeight,
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn run_seed(seed: u64, bug: Option<PlantedBug>) -> (Office, Check<()>) {
    let mut office = Office::new(seed, bug);
    let result = office.run_steps(STEP_COUNT).await;
    (office, result)
}

/// `FIRST_SEED` in the environment selects other seeds.
#[test]
fn each_command_does_what_was_meant_or_says_how_to() {
    let first_seed = std::env::var("FIRST_SEED").map_or(0, |text| text.parse().unwrap());
    let mut counts = BTreeMap::<String, usize>::new();
    for seed in first_seed..first_seed + SEED_COUNT {
        let (office, result) = run_seed(seed, None);
        if let Err(violation) = result {
            panic!("{}\nseed {seed}: {violation}", office.log.join("\n"));
        }
        office
            .event_counts
            .into_iter()
            .for_each(|(name, count)| *counts.entry(name).or_default() += count);
    }
    println!("{counts:#?}");
    let commands = counts
        .iter()
        .filter(|(name, _)| name.starts_with("submit") || name.starts_with("transfer"));
    assert!(commands.map(|(_, count)| count).sum::<usize>() >= 10_000);
    for name in [
        "submit Killed",
        "transfer Killed",
        "rejected rows paid",
        "new run after pruning",
        "advice for rejected rows",
        "advice Retry",
        "advice NewRows",
        "advice PaidRows",
        "advice MixedRows",
        "advice PrunedRemainder",
        "advice PaidCall",
        "advice NewCall",
        "repeated job",
        "equal rows",
        "invoice series",
        "key during a run",
        "key in a race",
        "expired transfer",
        "ledger of release 1",
    ] {
        assert!(counts.get(name) >= Some(&20), "{name}");
    }
}

#[test]
fn each_planted_bug_is_caught() {
    use PlantedBug::*;
    for (bug, expected) in [
        (SkipsSimilarRows, "not paid"),
        (TrustsAnyName, "paid twice"),
        (DropsRowIdentities, "not paid"),
        (IgnoresTransfers, "paid twice"),
        (IgnoresPruning, "paid twice"),
        (IgnoresRowGuards, "paid twice"),
        (OmitsGuardKeys, "paid twice"),
        (OverstatesCheckedHeight, "paid twice"),
    ] {
        let mut violations = (0..SEED_COUNT).filter_map(|seed| run_seed(seed, Some(bug)).1.err());
        assert!(violations.any(|violation| violation.starts_with(expected)), "{bug:?}");
    }
}
