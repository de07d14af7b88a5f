//! Status, metrics and the OpenAPI document.

use serde_json::Value;
use silverbrook_api::{Activity, ErrorCode, RETRY_HEADER, paths};
use silverbrook_node::{Node, NodeConfig};
use silverbrook_types::{GenesisDescriptor, ValidatorIndex, encode};

use crate::cluster::*;

#[test]
fn status_explains_a_lost_quorum() {
    let mut cluster = Cluster::start(4);
    wait_until("all links", || cluster.get_status(0).validators.quorum_margin == 1);
    (2..4).for_each(|index| cluster.stop_node(index));
    let request = cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5)]);
    cluster.prepare_post(0, encode(&request), 0).send().unwrap();
    let has_stall = |text: &String| text.starts_with("Stalled for");
    wait_until("a stall", || cluster.get_status(0).diagnoses.iter().any(has_stall));
    let status = cluster.get_status(0);
    assert_eq!(status.validators.missing, [2, 3].map(ValidatorIndex));
    assert!(status.diagnoses[0].starts_with("No quorum: 2 of 4"), "{:?}", status.diagnoses);
    assert!(status.disk.total_bytes > 0);
}

#[test]
fn wiped_validator_does_not_count_towards_the_quorum() {
    let mut cluster = Cluster::start(4);
    (2..4).for_each(|index| cluster.stop_node(index));
    std::fs::remove_dir_all(&cluster.configs[3].data_dir).unwrap();
    cluster.start_node(3);
    let expected = "Contact <b>Utility 2</b> (validator 2): missing; <b>Utility 3</b> (validator 3): recovering";
    wait_until("its report", || cluster.get_status(0).diagnoses.concat().contains(expected));

    let problem = expect_problem(cluster.get(0, paths::READY), ErrorCode::NotReady);
    assert!(problem.detail.starts_with("No quorum: 2 of 4 validators can vote"), "{problem}");
    let metrics = cluster.get(0, paths::METRICS).text().unwrap();
    for line in [
        "quorum_margin -1",
        "ready 0",
        "problem{kind=\"no_quorum\"} 2",
        "validators{state=\"recovering\"} 1",
    ] {
        assert!(metrics.contains(&format!("\nsilverbrook_{line}\n")), "{line} is not in {metrics}");
    }
    cluster.start_node(2);
    wait_until("the recovery", || cluster.get_status(0).validators.quorum_margin == 1);
}

#[test]
fn complaint_about_a_stopped_leader_is_counted_with_its_reason() {
    let mut cluster = Cluster::start(4);
    let leader = cluster.get_status(0).leader.as_usize();
    cluster.stop_node(leader);
    // Any two complaints end the term, so the third validator may never complain by itself.
    let has_complained = |offset: &usize| {
        cluster.get_status((leader + offset) % 4).complaints.contains_key("unusable")
    };
    wait_until("two complaints", || (1..4).filter(has_complained).count() >= 2);
}

#[test]
fn both_processes_with_one_key_name_that_cause() {
    let cluster = Cluster::start(4);
    let directory = tempfile::tempdir().unwrap();
    let (data_dir, peer_listen) = (directory.path().join("data"), "127.0.0.1:0".parse().unwrap());
    let duplicate =
        Node::start(NodeConfig { data_dir, peer_listen, ..cluster.configs[3].clone() }).unwrap();
    for address in [cluster.get_address(3), duplicate.api_address()] {
        wait_until("the diagnosis", || {
            let response = cluster.http.get(format!("http://{address}{}", paths::READY)).send();
            response.unwrap().text().unwrap().to_lowercase().contains("duplicate key")
        });
    }
}

#[test]
fn request_that_is_sent_to_every_validator_is_timed_once() {
    let cluster = Cluster::start(2);
    let request = cluster.sign_request(1, 1, vec![create_transfer(1, 0, 5)]);
    cluster.prepare_post(1, encode(&request), 0).send().unwrap();
    cluster.prepare_post(0, encode(&request), 0).header(RETRY_HEADER, "1").send().unwrap();
    cluster.save(1, &request);
    let count_requests = |index| {
        let activity: Activity = parse_json(cluster.get(index, paths::ACTIVITY));
        activity.samples.iter().filter_map(|sample| Some(sample.request_latency?.count)).max()
    };
    wait_until("a sample", || count_requests(1) == Some(1));
    assert!(!cluster.get(0, paths::METRICS).text().unwrap().contains("submit_to_saved"));
}

#[test]
fn metrics_time_every_stage() {
    let cluster = Cluster::start(1);
    let receipt = cluster.save(0, &cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5)]));
    let stages =
        ["submit_to_ordered", "execution", "proving", "verification", "fsync", "finality", "apply"];
    let mut expected =
        stages.map(|stage| format!("stage_seconds_count{{stage=\"{stage}\"}}")).to_vec();
    expected.push(format!("height{{stage=\"applied\"}} {}", receipt.height));
    expected.push("finalized_operations_total 1".into());
    expected.push("network_failed_handshakes_total 0".into());
    expected.push(format!("build_info{{version=\"{}\"", env!("CARGO_PKG_VERSION")));
    for line in expected {
        let line = format!("\nsilverbrook_{line}");
        wait_until(&line, || cluster.get(0, paths::METRICS).text().unwrap().contains(&line));
    }
}

#[test]
fn served_documents_are_consistent() {
    let cluster = Cluster::start(1);
    let genesis: GenesisDescriptor = parse_json(cluster.get(0, paths::GENESIS));
    assert_eq!(genesis.compute_root(), cluster.committee.genesis_root());
    let document: Value = parse_json(cluster.get(0, paths::OPENAPI));
    assert!(document["paths"][paths::REQUESTS]["post"]["responses"]["default"].is_object());
    let text = document.to_string();
    for reference in text.split("\"$ref\":\"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer} is not defined");
    }
}
