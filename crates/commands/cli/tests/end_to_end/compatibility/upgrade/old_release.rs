//! Runs the binary of an earlier release, whose path is in `OLD_BINARY`. `fixtures/README.md` has the commands.

use std::fs;
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;

use super::stored_state::{Stage, StoredStates};
use super::{
    VALIDATOR_COUNT, audit_ledger, check_ledger, format_node_command, get_fixture_directory,
    kill_validator, read_manifest, read_results, start_validator,
};
use crate::compatibility::SUBMIT;
use crate::compatibility::create::{WARNING, save_fixtures};
use crate::epochs::grants::{expect_debit, give_grant};
use crate::epochs::{apply_change, wait_until_voting};
use crate::harness::{Process, Workspace, find_free_ports, lock_machine, wait_until};

/// Slow provers and a long pipeline leave several heights unfinalized at any time.
const SETTINGS: &str = "--accounts 16 --seed public-test-keys --prover-threads 1 \
                        --batch-interval-ms 100 --max-unproved-batches 8";
/// Above the row indices of `bench`.
const PAYMENT_REFERENCES: Range<u64> = 1_000_000..1_000_040;
/// Each finalized height adds a proof of 300 kB to the fixture.
const MAX_FIXTURE_HEIGHT: u64 = 2;

/// A ledger of an earlier release under load.
pub(super) struct Run {
    pub bench: Process,
    pub validators: Vec<Process>,
    pub workspace: Workspace,
    pub rng: StdRng,
}

/// Even seeds kill every validator before the first upgrade. Odd ones upgrade one at a time, so that
/// the earlier release continues without the first. This release finishes an interrupted `submit`.
#[test]
#[ignore = "needs the binary of an earlier release"]
fn ledgers_of_an_earlier_release_survive_kills_and_upgrades_in_random_order() {
    let _machine = lock_machine();
    for seed in iterate_seeds() {
        let mut run = Run::start(seed);
        let mut stored = StoredStates::default();
        wait_for_height(&run.workspace, 1);
        run.sleep_randomly(1000);
        let rows: String = PAYMENT_REFERENCES
            .map(|reference| format!("{},15,1,{reference}\n", reference % 4 * 4))
            .collect();
        run.workspace.write_file("payments.csv", format!("from,to,amount,reference\n{rows}"));
        let mut submit = start_old_release(&run.workspace, SUBMIT);
        if seed % 2 == 0 {
            run.kill_validators(400);
        }
        for index in run.shuffle_indices() {
            kill_validator(&mut run.validators[index]);
            stored.read_validator(&run.workspace, index);
            run.validators[index] = start_validator(&run.workspace, index);
            run.sleep_randomly(1200);
            if run.rng.random_bool(0.25) {
                kill_validator(&mut run.validators[index]);
                if run.validators[index].read_log().contains("started") {
                    let mut rollback =
                        start_old_release(&run.workspace, &format_node_command(index));
                    rollback.wait_for_exit();
                    assert!(rollback.read_log().contains("has format version 6"));
                }
                run.validators[index] = start_validator(&run.workspace, index);
            }
        }
        let (heights, stages) = (stored.list_finalized_heights(), stored.list_stages());
        println!("seed {seed}: finalized {heights:?}, unfinalized {stages:?}");
        submit.send_signal(Signal::KILL);
        submit.wait_for_exit();
        run.bench.wait_for_exit();
        if run.workspace.run_command(SUBMIT).code != 0 {
            let flags = run.workspace.expect_advice(SUBMIT, "retry");
            // All rows have one payee and amount, and the run recorded no digest of its file.
            run.workspace.expect_json(0, &format!("{SUBMIT} {flags} --repeat"));
        }
        // Aggregation takes ten times as long as the rest of a run.
        if seed % 5 == 0 {
            audit_ledger(&run.workspace);
        }
        check_ledger(&run.workspace, run.validators, &stored, Stage::Committed);
        let transfers = read_results(&run.workspace, "transfers.csv", "reference");
        assert!(
            PAYMENT_REFERENCES
                .into_iter()
                .all(|reference| transfers.contains_key(&reference.to_string()))
        );
        println!("seed {seed}: passed with {} transfers", transfers.len());
    }
}

/// The earlier release must run circuit 2.
#[test]
#[ignore = "needs the binary of an earlier release"]
fn ledger_that_is_upgraded_under_load_passes_the_seal_and_uses_a_grant() {
    let _machine = lock_machine();
    let (mut run, mut stored) = (Run::start(0), StoredStates::default());
    wait_for_height(&run.workspace, 1);
    run.kill_validators(100);
    for index in 0..VALIDATOR_COUNT {
        stored.read_validator(&run.workspace, index);
        run.validators[index] = start_validator(&run.workspace, index);
    }
    for index in 0..VALIDATOR_COUNT {
        let manifest = read_manifest(&run.workspace);
        wait_until_voting(
            &run.workspace,
            manifest["validators"][index]["api_url"].as_str().unwrap(),
        );
    }
    apply_change(&run.workspace, "--rules-version 3");
    let lock = give_grant(&run.workspace, 1, true);
    expect_debit(&run.workspace, 1, None, "account_locked");
    expect_debit(&run.workspace, 1, Some(&lock), "applied");
    run.bench.wait_for_exit();
    audit_ledger(&run.workspace);
    check_ledger(&run.workspace, run.validators, &stored, Stage::Committed);
}

#[test]
#[ignore = "needs the binary of an earlier release, and writes into the repository"]
fn create_unfinalized_fixture() {
    let version = read_variable("FIXTURE_VERSION").expect("FIXTURE_VERSION is unset");
    let target = get_fixture_directory(format!("{version}-unfinalized"));
    let (workspace, stored) =
        std::iter::repeat_with(|| try_kill_at_every_stage(version)).flatten().next().unwrap();
    fs::remove_file(workspace.get_path("net/cluster.json")).unwrap();
    for (rank, index) in stored.sort_validators_by_height().into_iter().rev().enumerate() {
        let name = format!("net/validator-{index}/node.toml");
        workspace.write_file(&name, format!("{WARNING}{}", workspace.read_file(&name)));
        let directory = workspace.get_path(&format!("net/validator-{index}"));
        fs::remove_file(directory.join("node.log")).unwrap();
        if rank > 0 {
            fs::remove_dir_all(directory.join("data/proofs")).unwrap();
        }
    }
    save_fixtures(&workspace, &["net", "receipts.csv"], &target);
}

/// `None` unless the kill leaves every stage, a saved transfer and a validator that is behind.
fn try_kill_at_every_stage(version: u16) -> Option<(Workspace, StoredStates)> {
    let mut run = Run::start(rand::random());
    run.sleep_randomly(400);
    kill_validator(&mut run.validators[VALIDATOR_COUNT - 1]);
    wait_for_height(&run.workspace, 1);
    run.kill_validators(150);
    let stored = StoredStates::read_all(&run.workspace);
    let heights = stored.list_finalized_heights();
    println!("finalized {heights:?}, unfinalized {:?}", stored.list_stages());
    let is_suitable = stored.has_every_stage(version)
        && (heights.iter().min()? + 1..=MAX_FIXTURE_HEIGHT).contains(heights.iter().max()?)
        && run.bench.wait_for_exit().is_some()
        && !read_results(&run.workspace, "receipts.csv", "row").is_empty();
    is_suitable.then_some((run.workspace, stored))
}

impl Run {
    pub fn start(seed: u64) -> Self {
        Self::start_with(
            SETTINGS,
            "--rate 100 --rejection-share 0.1 --duration 3 --timeout 1",
            seed,
        )
    }

    /// `settings` are flags of `devnet`, and `load` those of `bench`.
    pub fn start_with(settings: &str, load: &str, seed: u64) -> Self {
        let workspace = Workspace::new();
        let start_command = |arguments: &str| start_old_release(&workspace, arguments);
        let port = read_variable("BASE_PORT")
            .unwrap_or_else(|| find_free_ports(2 * VALIDATOR_COUNT as u16).unwrap());
        // The devnet only initializes the data directories.
        let size = format!("--validators {VALIDATOR_COUNT}");
        let devnet =
            start_command(&format!("devnet --dir net {size} --base-port {port} {settings}"));
        wait_until("the devnet is ready", || devnet.read_log().lines().any(|line| line == "ready"));
        drop(devnet);
        let validators =
            (0..VALIDATOR_COUNT).map(|index| start_command(&format_node_command(index))).collect();
        wait_for_height(&workspace, 0);
        let load = format!("{load} --seed {seed}");
        let bench = start_command(&format!("bench --cluster net --receipts receipts.csv {load}"));
        Self { bench, validators, workspace, rng: StdRng::seed_from_u64(seed) }
    }

    /// The survivors of the second kill still get proofs, and sign headers that no quorum certifies.
    pub fn kill_validators(&mut self, max_delay_ms: u64) {
        for index in self.shuffle_indices() {
            kill_validator(&mut self.validators[index]);
            self.sleep_randomly(max_delay_ms);
        }
    }

    pub fn shuffle_indices(&mut self) -> Vec<usize> {
        let mut indices = Vec::from_iter(0..VALIDATOR_COUNT);
        indices.shuffle(&mut self.rng);
        indices
    }

    /// Chooses the time of the next fault. A third of the delays are zero.
    pub fn sleep_randomly(&mut self, max_delay_ms: u64) {
        let delay_ms =
            self.rng.random_range(0..max_delay_ms * 3 / 2).saturating_sub(max_delay_ms / 2);
        std::thread::sleep(Duration::from_millis(delay_ms));
    }
}

fn wait_for_height(workspace: &Workspace, height: u64) {
    let balance = format!("balance --cluster net --account 0 --timeout 100 --min-height {height}");
    start_old_release(workspace, &balance).expect_json(0);
}

pub(super) fn iterate_seeds() -> impl Iterator<Item = u64> {
    (read_variable("FIRST_SEED").unwrap_or(0)..).take(read_variable("SEED_COUNT").unwrap_or(10))
}

pub(super) fn start_old_release(workspace: &Workspace, arguments: &str) -> Process {
    let binary: String = read_variable("OLD_BINARY").expect("OLD_BINARY is unset");
    workspace.start_process([binary.as_str()].into_iter().chain(arguments.split(' ')))
}

pub(super) fn read_variable<T: FromStr<Err: std::fmt::Debug>>(name: &str) -> Option<T> {
    std::env::var(name).ok().map(|text| text.parse().expect(name))
}
