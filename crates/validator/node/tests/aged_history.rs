//! A validator whose history has aged in real time.

#[path = "validator/cluster.rs"]
#[expect(dead_code, reason = "the program `validator` uses the rest")]
mod cluster;

use silverbrook_api::ErrorCode;
use silverbrook_types::Height;
use silverbrook_types::limits::MAX_EXPIRY_MS;

use self::cluster::{
    Cluster, GENESIS_BALANCE, create_transfer, expect_problem, get_unix_ms, wait_until,
};

/// This takes over 2 minutes, because a start needs the batches of the last `MAX_EXPIRY_MS`.
#[test]
fn reused_id_does_not_execute_under_a_leader_that_lost_its_first_use() {
    let mut cluster = Cluster::start_with(1, |config| {
        config.storage.snapshot_interval_heights = 1.try_into().unwrap();
    });
    let sign_transfer =
        |cluster: &Cluster, id| cluster.sign_request(0, id, vec![create_transfer(0, 1, 5)]);
    let first = sign_transfer(&cluster, 1);
    cluster.save(0, &first);
    // A start seals the segment that has the first use.
    cluster.stop_node(0);
    cluster.start_node(0);
    let files = std::fs::read_dir(cluster.configs[0].data_dir.join("history")).unwrap();
    let segment = files.map(|file| file.unwrap().path()).min().unwrap();
    cluster.wait_until_ready(0);
    cluster.save(0, &sign_transfer(&cluster, 2));
    let saved_ms = get_unix_ms();
    for age_ms in [MAX_EXPIRY_MS / 2, MAX_EXPIRY_MS + 15_000] {
        wait_until("the first use to age", || get_unix_ms() > saved_ms + age_ms);
    }
    (3..5).for_each(|id| drop(cluster.save(0, &sign_transfer(&cluster, id))));
    cluster.stop_node(0);
    std::fs::remove_file(segment).unwrap();
    cluster.start_node(0);
    let next = sign_transfer(&cluster, 5);
    wait_until("a request to be accepted", || cluster.submit(0, &next).status().is_success());
    let second =
        cluster.sign_with_key(first.request.key, first.request.operations, get_unix_ms() + 110_000);
    let response = cluster.submit(0, &second);
    assert_eq!(cluster.get_balance(0, 0, Height(0)), Some(GENESIS_BALANCE - 25), "paid twice");
    expect_problem(response, ErrorCode::RequestConflict);
}
