//! The driver in a real validator, whose periodic status is slower than a batch.

#[expect(dead_code, reason = "the integration tests use the rest")]
#[path = "../../tests/validator/cluster.rs"]
mod cluster;

use self::cluster::{Cluster, create_transfer};

#[test]
fn status_shows_a_height_before_its_receipt_leaves() {
    let cluster = Cluster::start(1);
    for id in 0..5 {
        let receipt = cluster.save(0, &cluster.sign_request(0, id, vec![create_transfer(0, 1, 1)]));
        let heights = cluster.get_status(0).heights;
        assert!(heights.ordered >= receipt.height, "{heights:?} lacks height {}", receipt.height);
    }
}
