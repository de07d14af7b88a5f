//! The memory that `docs/operate/network.md` states for a validator with 2 million accounts.

use crate::harness::{Workspace, lock_machine, wait_until};

fn read_anonymous_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

/// Returns the peak of validator `index` during each `bench` of `loads`. Only validator 0 proves, with
/// batches of any size, and none aggregates.
fn measure_peak_mib(index: usize, loads: &[&str]) -> u64 {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 2000000 --set threads.aggregator=0");
    devnet.kill_validators(&[0, 1, 2, 3]);
    let validators = [0, 1, 2, 3].map(|index| {
        let path = devnet.manifest["validators"][index]["command"][3].as_str().unwrap();
        let mut config: toml::Table = workspace.read_file(path).parse().unwrap();
        config["threads"]["prover"] = if index == 0 { 4 } else { 0 }.into();
        config["replica"].as_table_mut().unwrap().remove("max_batch_operations");
        workspace.write_file(path, config.to_string());
        devnet.start_validator(&workspace, index, &[])
    });
    wait_until("the ledger is ready", || workspace.run_command("status --cluster net").code == 0);
    let mut peak_mib = 0;
    for load in loads {
        let mut bench = workspace.start_command(&format!("bench --cluster net {load}"));
        wait_until("the load ends", || {
            peak_mib = peak_mib.max(read_anonymous_mib(validators[index].get_pid()));
            !bench.is_running()
        });
    }
    peak_mib
}

#[test]
#[ignore = "known failure: over half of a voter's memory is pages that the allocator retains"]
fn voter_stays_within_500_mib_under_many_small_requests() {
    let peak_mib = measure_peak_mib(1, &["--rate 8000 --unbatched --duration 100"; 3]);
    assert!(peak_mib <= 500, "the peak is {peak_mib} MiB");
}

#[test]
#[ignore = "known failure: the estimate omits the largest batches"]
fn prover_stays_within_the_limit_under_which_it_chooses_to_prove() {
    let load = "--rate 3000 --duration 25 --zipf 0 --burst 5:2:100000 --max-queue-delay 60";
    let peak_mib = measure_peak_mib(0, &[load]);
    assert!(peak_mib <= 1536, "the peak is {peak_mib} MiB");
}
