//! The lag of the aggregate at a validator that has fetched its batches.

use crate::cluster::{Cluster, create_transfer, get_unix_ms, wait_until};

#[test]
fn lag_includes_the_time_before_a_validator_fetched_the_batch() {
    const DOWNTIME_SECONDS: u64 = 5;
    let mut cluster = Cluster::start_with(4, |config| config.threads.aggregator = Some(0));
    cluster.stop_node(3);
    cluster.save(0, &cluster.sign_request(0, 0, vec![create_transfer(0, 1, 5)]));
    let (saved_ms, height) = (get_unix_ms(), cluster.get_status(0).heights.ordered);
    wait_until("the end of the downtime", || get_unix_ms() > saved_ms + 1000 * DOWNTIME_SECONDS);
    cluster.start_node(3);
    let mut lag_seconds = 0;
    wait_until("a lag", || {
        let status = cluster.get_status(3);
        lag_seconds = status.aggregation_lag_seconds;
        status.heights.finalized >= height && lag_seconds > 0
    });
    assert!(lag_seconds >= DOWNTIME_SECONDS, "the lag is {lag_seconds} s");
}
