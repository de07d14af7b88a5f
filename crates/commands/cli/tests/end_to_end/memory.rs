//! The memory that `docs/operate/network.md` states for a validator with 2 million accounts.
//! These benchmarks run with `cargo test --release --test end_to_end memory:: -- --ignored --nocapture`.

use crate::harness::{Workspace, lock_machine, wait_until};

fn read_anonymous_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

/// The lowest under which a validator with 2 million accounts proves.
const PROVER_LIMIT_MIB: u64 = 2133;
const MOUNT_MOCK_CGROUP: &str = "mount --bind cgroup /proc/$$/cgroup && \
                                 mount --bind mountinfo /proc/$$/mountinfo && exec \"$@\"";
/// The process reads the limit of `create_mock_cgroup`, which the kernel does not enforce.
const MOCK_CGROUP_WRAPPER: &[&str] =
    &["unshare", "--mount", "--map-root-user", "sh", "-c", MOUNT_MOCK_CGROUP, "sh"];

fn create_mock_cgroup(workspace: &Workspace) {
    workspace.write_file("cgroup", "0::/\n");
    workspace.write_file("mountinfo", "36 27 0:32 / . rw - cgroup2 cgroup2 rw\n");
    workspace.write_file("memory.max", (PROVER_LIMIT_MIB << 20).to_string());
}

/// Returns the peak of validator `index` during each `bench` of `loads`. Only validator 0 proves, with
/// batches of any size and a limit of `PROVER_LIMIT_MIB`, and none aggregates.
fn measure_peak_mib(index: usize, loads: &[&str]) -> u64 {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 2000000 --set threads.aggregator=0");
    devnet.kill_validators(&[0, 1, 2, 3]);
    create_mock_cgroup(&workspace);
    let validators = [0, 1, 2, 3].map(|index| {
        let path = devnet.manifest["validators"][index]["command"][3].as_str().unwrap();
        let mut config: toml::Table = workspace.read_file(path).parse().unwrap();
        config["threads"]["prover"] = if index == 0 { 4 } else { 0 }.into();
        config["replica"].as_table_mut().unwrap().remove("max_batch_operations");
        workspace.write_file(path, config.to_string());
        devnet.start_validator(
            &workspace,
            index,
            if index == 0 { MOCK_CGROUP_WRAPPER } else { &[] },
        )
    });
    wait_until("the ledger is ready", || workspace.run_command("status --cluster net").code == 0);
    let log = validators[0].read_log();
    assert!(log.contains("fewer concurrent proofs"), "{log}");
    assert!(!log.contains("leaving batch proofs"), "{log}");
    let mut peak_mib = 0;
    for load in loads {
        let mut bench = workspace.start_command(&format!("bench --cluster net {load}"));
        wait_until("the load ends", || {
            peak_mib = peak_mib.max(read_anonymous_mib(validators[index].get_pid()));
            !bench.is_running()
        });
    }
    println!("validator {index} peaked at {peak_mib} MiB");
    peak_mib
}

#[test]
#[ignore = "known failure: a lasting backlog on 4 busy cores took the voter to 509 MiB"]
fn voter_stays_within_500_mib_under_many_small_requests() {
    let peak_mib = measure_peak_mib(1, &["--rate 8000 --unbatched --duration 100"; 3]);
    assert!(peak_mib <= 500, "the peak is {peak_mib} MiB");
}

#[test]
#[ignore = "a benchmark of a minute, which needs a mount namespace"]
fn prover_stays_within_the_limit_under_which_it_chooses_to_prove() {
    let load = "--rate 3000 --duration 25 --zipf 0 --burst 5:2:100000 --max-queue-delay 60";
    let peak_mib = measure_peak_mib(0, &[load]);
    assert!(peak_mib <= PROVER_LIMIT_MIB, "the peak is {peak_mib} MiB");
}
