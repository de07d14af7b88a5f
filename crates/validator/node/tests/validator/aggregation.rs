//! Audit bundles from a running cluster.

use std::sync::Arc;

use silverbrook_aggregation::{Message, RangeProof, Span};
use silverbrook_api::{ErrorCode, paths};
use silverbrook_audit::{AuditReport, Bundle, verify_bundle};
use silverbrook_network::{Event, Lane, Network, NetworkConfig, PeerConfig};
use silverbrook_selector::Circuit;
use silverbrook_types::{Height, ValidatorIndex, ValidatorKeys, encode};

use crate::cluster::{
    ACCOUNT_COUNT, Cluster, GENESIS_BALANCE, TIMEOUT, create_transfer, expect_problem, get_unix_ms,
    wait_until,
};

/// Aggregation has the lowest priority, so it may wait for the other tests.
const MAX_ATTEMPTS: usize = 10;

fn audit_validator(cluster: &Cluster, index: usize, min_height: Height) -> AuditReport {
    let path = format!("{}?min_height={min_height}&wait_ms=60000", paths::AUDIT_BUNDLE);
    let mut responses = (0..MAX_ATTEMPTS).map(|_| cluster.get(index, &path));
    let response = responses.find(|response| response.status().is_success());
    let bytes = response.expect("no bundle before the timeout").bytes().unwrap();
    let report = verify_bundle(cluster.committee.genesis_root(), &bytes).unwrap();
    assert!(report.height >= min_height);
    assert_eq!(report.total_supply.0, GENESIS_BALANCE * u64::from(ACCOUNT_COUNT));
    report
}

#[test]
fn every_validator_serves_a_valid_bundle_across_restarts() {
    let mut cluster = Cluster::start(4);
    assert_eq!(audit_validator(&cluster, 0, Height(0)).height, Height(0));
    let path = format!("{}?min_height=1000&wait_ms=0", paths::AUDIT_BUNDLE);
    expect_problem(cluster.get(0, &path), ErrorCode::BundleNotReady);

    // More batches than one step takes, so that workers prove ranges and a later step joins them.
    let height = Height(Circuit::default().get_leaf_length() + 1);
    for id in 0..height.0 as u8 {
        cluster.save(0, &cluster.sign_request(0, id, vec![create_transfer(0, 1, 5)]));
    }
    let reports = [0, 1, 2, 3].map(|index| audit_validator(&cluster, index, height));
    assert_eq!(reports, [reports[0]; 4]);

    (0..4).for_each(|index| cluster.stop_node(index));
    cluster.start_node(0);
    assert_eq!(cluster.get_status(0).heights.aggregated, reports[0].height);
    assert_eq!(audit_validator(&cluster, 0, height), reports[0]);

    (1..3).for_each(|index| cluster.start_node(index));
    cluster.wait_until_ready(0);
    cluster.save(0, &cluster.sign_request(0, u8::MAX, vec![create_transfer(0, 1, 5)]));
    let report = audit_validator(&cluster, 0, height.next());
    cluster.start_node(3);
    assert_eq!(audit_validator(&cluster, 3, height.next()), report);
}

#[test]
fn lag_includes_the_time_before_a_restart() {
    const DOWNTIME_SECONDS: u64 = 3;
    let mut cluster = Cluster::start(4);
    cluster.save(0, &cluster.sign_request(0, 0, vec![create_transfer(0, 1, 5)]));
    let saved_ms = get_unix_ms();
    (0..4).for_each(|index| cluster.stop_node(index));
    wait_until("the end of the downtime", || get_unix_ms() > saved_ms + 1000 * DOWNTIME_SECONDS);
    cluster.start_node(0);
    let mut lag_seconds = 0;
    wait_until("a lag", || {
        lag_seconds = cluster.get_status(0).aggregation_lag_seconds;
        lag_seconds > 0
    });
    assert!(lag_seconds >= DOWNTIME_SECONDS, "the lag is {lag_seconds} s");
}

#[test]
fn valid_proof_of_another_height_is_not_stored_and_its_sender_is_banned() {
    let mut cluster = Cluster::start(4);
    audit_validator(&cluster, 0, Height(0));
    let bundle = Bundle::decode(&cluster.get(0, paths::AUDIT_BUNDLE).bytes().unwrap()).unwrap();
    // Repeats if validator 0 aggregates the transfer before it stops.
    let mut ids = 0..;
    let height = loop {
        let request = cluster.sign_request(0, ids.next().unwrap(), vec![create_transfer(0, 1, 5)]);
        cluster.save(0, &request);
        let height = cluster.get_status(0).heights.finalized;
        (0..4).for_each(|index| cluster.stop_node(index));
        cluster.start_node(0);
        if cluster.get_status(0).heights.aggregated < height {
            break height;
        }
        (1..4).for_each(|index| cluster.start_node(index));
        cluster.wait_until_ready(0);
    };

    // Validator 3 offers the genesis proof as the aggregate of `height`.
    let span = Span { start: 0, end: Circuit::default().get_leaf_length() + height.0 };
    let proof = RangeProof { span, bytes: Arc::new(encode(&bundle.aggregate)) };
    let peers = cluster.configs[0].peers.iter().zip(&bundle.descriptor.members);
    let peers = peers.map(|(address, member)| PeerConfig {
        address: Some(address.clone()),
        identity_key: member.identity_key,
    });
    let config = NetworkConfig {
        genesis_root: cluster.committee.genesis_root(),
        index: ValidatorIndex(3),
        identity_secret: ValidatorKeys::from_seed(&[3; 32]).get_identity_secret(),
        peers: peers.map(Some).collect(),
        public_handler: std::sync::Arc::new(|_, _| Vec::new()),
        silence_timeout: silverbrook_network::DEFAULT_SILENCE_TIMEOUT,
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.spawn(serve_aggregate(config, proof));
    wait_until("a ban", || cluster.get_status(0).validators.banned == [ValidatorIndex(3)]);
    runtime.shutdown_timeout(TIMEOUT);

    (1..3).for_each(|index| cluster.start_node(index));
    audit_validator(&cluster, 0, height);
}

/// Announces `proof` to every peer, and sends it on request.
async fn serve_aggregate(config: NetworkConfig, proof: RangeProof) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (network, mut inboxes) = Network::start(config, listener).unwrap();
    loop {
        let Event::Frame { from, frame } = inboxes.aggregation.receive().await else { continue };
        let reply = match borsh::from_slice(&frame).unwrap() {
            Message::Subscription(_) => Message::Announcement(proof.span),
            Message::Request(_) => Message::Response(proof.clone()),
            _ => continue,
        };
        network.send(&[from], Lane::Aggregation, encode(&reply).into());
    }
}
