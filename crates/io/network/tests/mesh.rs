//! Meshes on loopback, with peers that restart, pause, stop reading or hold the wrong key.

use std::time::Duration;

use silverbrook_network::*;
use silverbrook_types::limits::MAX_MESSAGE_BYTES;
use silverbrook_types::{GenesisRoot, ValidatorIndex, ValidatorKeys};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(60);
const FIRST: ValidatorIndex = ValidatorIndex(0);
const SECOND: ValidatorIndex = ValidatorIndex(1);
const THIRD: ValidatorIndex = ValidatorIndex(2);

type Node = (Network, Inboxes);

async fn bind_listener() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").await.unwrap()
}

async fn create_configs(size: u8) -> Vec<(NetworkConfig, TcpListener)> {
    let keys: Vec<_> = (0..size).map(|index| ValidatorKeys::from_seed(&[index; 32])).collect();
    let (mut listeners, mut peers) = (Vec::new(), Vec::new());
    for keys in &keys {
        let listener = bind_listener().await;
        let address = format!("localhost:{}", listener.local_addr().unwrap().port());
        peers.push(Some(PeerConfig {
            address: Some(address),
            identity_key: keys.get_identity_key(),
        }));
        listeners.push(listener);
    }
    let configs = keys.iter().zip(0..).map(|(keys, index)| NetworkConfig {
        genesis_root: GenesisRoot([1; 32]),
        index: ValidatorIndex(index),
        identity_secret: keys.get_identity_secret(),
        peers: peers.clone(),
        public_handler: std::sync::Arc::new(|_, request| request.repeat(2)),
        silence_timeout: TIMEOUT,
    });
    configs.zip(listeners).collect()
}

fn start_nodes(configs: Vec<(NetworkConfig, TcpListener)>) -> Vec<Node> {
    configs.into_iter().map(|(config, socket)| Network::start(config, socket).unwrap()).collect()
}

async fn start_mesh(size: u8) -> Vec<Node> {
    let nodes = start_nodes(create_configs(size).await);
    let is_meshed = |(network, _): &Node| network.list_connected_peers().len() + 1 == size.into();
    wait_until(|| nodes.iter().all(is_meshed)).await;
    nodes
}

async fn wait_until(mut condition: impl FnMut() -> bool) {
    let mut interval = tokio::time::interval(Duration::from_millis(2));
    let poll_condition = async {
        while !condition() {
            interval.tick().await;
        }
    };
    timeout(TIMEOUT, poll_condition).await.expect("the condition did not hold before the timeout");
}

async fn receive_frame(inbox: &mut Inbox) -> (ValidatorIndex, Bytes) {
    loop {
        if let Event::Frame { from, frame } = timeout(TIMEOUT, inbox.receive()).await.unwrap() {
            return (from, frame);
        }
    }
}

async fn wait_for_link(inbox: &mut Inbox, peer: ValidatorIndex, is_connected: bool) {
    while timeout(TIMEOUT, inbox.receive()).await.unwrap() != (Event::Link { peer, is_connected }) {
    }
}

fn create_frame(length: usize) -> Bytes {
    (0..length).map(|index| (index % 251) as u8).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_pair_exchanges_frames_sent_from_plain_threads() {
    let mut nodes = start_mesh(12).await;
    for (index, (network, _)) in nodes.iter().enumerate() {
        let network = network.clone();
        let frame = Bytes::from(vec![index as u8]);
        std::thread::spawn(move || {
            network.send(&network.list_connected_peers(), Lane::Bulk, frame)
        });
    }
    for (network, inboxes) in &mut nodes {
        let mut senders = Vec::new();
        for _ in 0..11 {
            let (from, frame) = receive_frame(&mut inboxes.replica).await;
            assert_eq!(frame, vec![from.0 as u8]);
            senders.push(from);
        }
        senders.sort();
        assert_eq!(senders, network.list_connected_peers());
    }
}

#[tokio::test]
async fn frames_of_every_size_arrive_in_order_in_their_inbox() {
    let mut nodes = start_mesh(2).await;
    let frames = [0, 1, 16_380, 16_381, 16_382, 100_000, MAX_MESSAGE_BYTES].map(create_frame);
    for lane in [Lane::Bulk, Lane::Aggregation, Lane::StateSync] {
        nodes[0].0.send(&[SECOND], lane, create_frame(MAX_MESSAGE_BYTES + 1));
        frames.iter().for_each(|frame| nodes[0].0.send(&[SECOND], lane, frame.clone()));
    }
    let Inboxes { replica, aggregation, state_sync, .. } = &mut nodes[1].1;
    for inbox in [replica, aggregation, state_sync] {
        for frame in &frames {
            assert!(receive_frame(inbox).await == (FIRST, frame.clone()));
        }
    }
    wait_until(|| nodes[0].0.get_counters().sent_frames == 21).await;
    let counters = nodes[0].0.get_counters();
    assert_eq!((counters.dropped_outbound_frames, counters.queued_outbound_bytes), (3, 0));
    assert_eq!(nodes[1].0.get_counters().received_frames, 21);
}

#[tokio::test]
async fn second_process_with_one_key_is_named_by_lower_and_higher_peers() {
    let mut configs = create_configs(3).await;
    configs.push((configs[1].0.clone(), bind_listener().await));
    let nodes = start_nodes(configs);
    for (network, _) in [&nodes[0], &nodes[2]] {
        wait_until(|| network.list_duplicated_validators() == [SECOND]).await;
    }
}

#[tokio::test]
async fn vote_overtakes_a_bulk_frame() {
    let mut nodes = start_mesh(2).await;
    nodes[0].0.send(&[SECOND], Lane::Bulk, create_frame(MAX_MESSAGE_BYTES));
    nodes[0].0.send(&[SECOND], Lane::Priority, "vote".into());
    assert!(receive_frame(&mut nodes[1].1.replica).await.1 == "vote");
}

#[tokio::test]
async fn full_background_inbox_does_not_delay_votes() {
    let mut nodes = start_mesh(2).await;
    while nodes[1].0.get_counters().dropped_inbound_frames == 0 {
        nodes[0].0.send(&[SECOND], Lane::StateSync, vec![0; MAX_MESSAGE_BYTES].into());
        wait_until(|| nodes[0].0.get_counters().queued_outbound_bytes == 0).await;
    }
    nodes[0].0.send(&[SECOND], Lane::Priority, "vote".into());
    assert_eq!(receive_frame(&mut nodes[1].1.replica).await.1, "vote");
}

#[tokio::test]
async fn peers_that_stop_reading_hold_bounded_memory_and_delay_no_one() {
    let mut nodes = start_mesh(12).await;
    for round in 0..20 {
        for peer in (1..12).rev().map(ValidatorIndex) {
            nodes[0].0.send(&[peer], Lane::Bulk, vec![round; 2 << 20].into());
            assert!(nodes[0].0.get_counters().queued_outbound_bytes <= 64 << 20);
        }
        assert_eq!(receive_frame(&mut nodes[1].1.replica).await.1[0], round);
    }
    assert!(nodes[0].0.get_counters().dropped_outbound_frames > 0);
    assert!(nodes[2].0.get_counters().received_bytes < 5 << 20);
}

#[tokio::test]
async fn peer_that_stops_reading_is_disconnected() {
    let mut configs = create_configs(2).await;
    configs.iter_mut().for_each(|(config, _)| config.silence_timeout = Duration::from_millis(300));
    let nodes = start_nodes(configs);
    let frame = Bytes::from(vec![0; 1 << 20]);
    wait_until(|| {
        nodes[0].0.send(&[SECOND], Lane::Bulk, frame.clone());
        nodes[0].0.get_counters().opened_links > 1
    })
    .await;
}

#[tokio::test]
async fn back_pressure_loses_no_frame_and_does_not_block_another_peer() {
    let mut nodes = start_mesh(3).await;
    for index in 0..7000u32 {
        nodes[1].0.send(&[FIRST], Lane::Priority, index.to_le_bytes().to_vec().into());
    }
    wait_until(|| nodes[0].0.get_counters().received_frames > 5000).await;
    receive_frame(&mut nodes[0].1.replica).await;
    nodes[2].0.send(&[FIRST], Lane::Priority, "vote".into());
    let mut next_index = 1u32;
    for _ in 0..7000 {
        match receive_frame(&mut nodes[0].1.replica).await {
            (THIRD, frame) => assert_eq!(frame, "vote"),
            (_, frame) => {
                assert_eq!(frame[..], next_index.to_le_bytes());
                next_index += 1;
            }
        }
    }
}

#[tokio::test]
async fn muted_peer_is_not_read_and_its_backlog_is_discarded_when_the_mute_ends() {
    let mut nodes = start_mesh(2).await;
    nodes[0].0.mute_peer(SECOND, Duration::MAX);
    nodes[1].0.send(&[FIRST], Lane::Priority, "muted".into());
    let send_until_blocked = || {
        nodes[1].0.send(&[FIRST], Lane::Bulk, vec![0; 1 << 20].into());
        nodes[1].0.get_counters().dropped_outbound_frames > 0
    };
    wait_until(send_until_blocked).await;
    wait_until(|| nodes[0].0.get_counters().received_bytes > 0).await;
    let counters = nodes[0].0.get_counters();
    assert!(counters.received_frames == 0 && counters.received_bytes < 1000, "{counters:?}");
    nodes[0].0.mute_peer(SECOND, Duration::ZERO);
    wait_for_link(&mut nodes[1].1.replica, FIRST, false).await;
    wait_for_link(&mut nodes[1].1.replica, FIRST, true).await;
    nodes[1].0.send(&[FIRST], Lane::Priority, "unmuted".into());
    assert_eq!(receive_frame(&mut nodes[0].1.replica).await.1, "unmuted");
}

#[tokio::test]
async fn restarted_peer_reconnects_even_from_a_new_address() {
    for (restarted, survivor) in [(SECOND, FIRST), (FIRST, SECOND)] {
        let configs = create_configs(2).await;
        let config = configs[restarted.as_usize()].0.clone();
        let mut nodes = start_nodes(configs);
        let (_network, mut inboxes) = nodes.remove(survivor.as_usize());
        wait_for_link(&mut inboxes.replica, restarted, true).await;
        drop(nodes);
        wait_for_link(&mut inboxes.replica, restarted, false).await;
        let (network, _) = Network::start(config, bind_listener().await).unwrap();
        wait_until(|| network.is_connected(survivor)).await;
        network.send(&[survivor], Lane::Priority, "vote".into());
        assert_eq!(receive_frame(&mut inboxes.replica).await, (restarted, "vote".into()));
    }
}

#[tokio::test]
async fn paused_peer_is_reported_down_and_reconnects_when_resumed() {
    let mut configs = create_configs(2).await;
    configs.iter_mut().for_each(|(config, _)| config.silence_timeout = Duration::from_millis(600));
    let (config, listener) = configs.pop().unwrap();
    let listener = listener.into_std().unwrap();
    let (pause_sender, mut pause_receiver) = tokio::sync::mpsc::unbounded_channel();
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let _node = Network::start(config, TcpListener::from_std(listener).unwrap()).unwrap();
            while let Some(resume) = pause_receiver.recv().await {
                // Blocks the runtime's only thread until the sender is dropped.
                std::sync::mpsc::Receiver::<()>::recv(&resume).unwrap_err();
            }
        });
    });
    let (_network, mut inboxes) = start_nodes(configs).remove(0);
    wait_for_link(&mut inboxes.replica, SECOND, true).await;
    let (resume_sender, resume_receiver) = std::sync::mpsc::channel();
    pause_sender.send(resume_receiver).unwrap();
    wait_for_link(&mut inboxes.replica, SECOND, false).await;
    drop(resume_sender);
    wait_for_link(&mut inboxes.replica, SECOND, true).await;
}

#[tokio::test]
async fn keepalives_hold_an_idle_link_open() {
    let mut configs = create_configs(2).await;
    configs.iter_mut().for_each(|(config, _)| config.silence_timeout = Duration::from_millis(600));
    let nodes = start_nodes(configs);
    wait_until(|| nodes[0].0.get_counters().received_bytes >= 3 * 10).await;
    assert_eq!(nodes[0].0.get_counters().opened_links, 1);
}

#[tokio::test]
async fn peer_with_another_key_or_ledger_gets_no_link() {
    let alterations: [fn(&mut NetworkConfig); 2] = [
        |config| config.genesis_root = GenesisRoot([2; 32]),
        |config| {
            let keys = ValidatorKeys::from_seed(&[99; 32]);
            config.identity_secret = keys.get_identity_secret();
            config.peers[1].as_mut().unwrap().identity_key = keys.get_identity_key();
        },
    ];
    for alter_config in alterations {
        let mut configs = create_configs(2).await;
        alter_config(&mut configs[1].0);
        let nodes = start_nodes(configs);
        wait_until(|| nodes.iter().all(|node| node.0.get_counters().failed_handshakes >= 2)).await;
        assert!(nodes.iter().all(|node| node.0.get_counters().opened_links == 0));
    }
}

#[tokio::test]
async fn validator_at_the_address_of_another_is_not_mistaken_for_it() {
    let mut configs = create_configs(3).await;
    let _unserved_listener = configs.remove(1);
    configs[0].0.peers[1].as_mut().unwrap().address =
        configs[0].0.peers[2].clone().unwrap().address;
    let nodes = start_nodes(configs);
    wait_until(|| nodes[1].0.get_counters().failed_handshakes >= 3).await;
    wait_until(|| nodes[0].0.is_connected(THIRD)).await;
    assert_eq!(nodes[0].0.list_connected_peers(), [THIRD]);
}

#[tokio::test]
async fn idle_and_malformed_connections_do_not_exclude_a_validator() {
    let mut configs = create_configs(2).await;
    let (config, _unserved_listener) = configs.pop().unwrap();
    let address = configs[0].1.local_addr().unwrap();
    let nodes = start_nodes(configs);
    let mut sockets = Vec::new();
    for _ in 0..260 {
        sockets.push(TcpStream::connect(address).await.unwrap());
    }
    sockets[259].write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(sockets[0].read(&mut [0]).await.unwrap(), 0);
    let _node = Network::start(config, bind_listener().await).unwrap();
    wait_until(|| nodes[0].0.is_connected(SECOND)).await;
    assert!(nodes[0].0.get_counters().failed_handshakes >= 5);
}

#[tokio::test]
async fn invalid_configuration_names_the_value() {
    let (config, _) = create_configs(2).await.remove(0);
    let get_error = async |config| {
        Network::start(config, bind_listener().await).err().expect("start must fail").to_string()
    };
    let error = get_error(NetworkConfig { index: SECOND, ..config.clone() }).await;
    assert!(error.contains("not that of validator 1"), "{error}");
    let mut peers = config.peers.clone();
    peers[1].as_mut().unwrap().address = Some("localhost".into());
    let error = get_error(NetworkConfig { peers, ..config }).await;
    assert!(error.contains("\"localhost\" of validator 1"), "{error}");
}

#[tokio::test]
async fn new_peer_list_closes_only_the_links_of_retired_keys() {
    let mut configs = create_configs(4).await;
    let (mut joining_config, joining_listener) = configs.pop().unwrap();
    configs.iter_mut().for_each(|(config, _)| config.peers.truncate(3));
    let nodes = start_nodes(configs);
    wait_until(|| nodes[0].0.list_connected_peers() == [SECOND, THIRD]).await;

    joining_config.peers[1] = None;
    joining_config.peers[3].as_mut().unwrap().address = None;
    nodes[0].0.set_peers(joining_config.peers.clone());
    let _joining = Network::start(joining_config, joining_listener).unwrap();
    wait_until(|| {
        assert!(nodes[0].0.is_connected(THIRD));
        nodes[0].0.list_connected_peers() == [THIRD, ValidatorIndex(3)]
            && nodes[0].0.get_counters().failed_handshakes >= 2
    })
    .await;
}

#[tokio::test]
async fn public_handler_answers_a_caller_without_a_key() {
    let configs = create_configs(1).await;
    let address = configs[0].1.local_addr().unwrap().to_string();
    let _nodes = start_nodes(configs);
    let response = silverbrook_network::call_public_handler(&address, b"abc", 5).await;
    assert_eq!(response.unwrap(), b"abcab");
}

#[tokio::test]
async fn concurrent_large_public_requests_arrive_whole() {
    let configs = create_configs(1).await;
    let address = configs[0].1.local_addr().unwrap().to_string();
    let _nodes = start_nodes(configs);
    let calls = tokio::task::JoinSet::from_iter((0..8).map(|index| {
        let (address, request) = (address.clone(), vec![index; (32 << 10) + (1 << index) - 1]);
        async move {
            let response = silverbrook_network::call_public_handler(&address, &request, 1 << 20);
            assert!(response.await.unwrap() == request.repeat(2), "request {index} was cut");
        }
    }));
    calls.join_all().await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn queued_queries_of_one_address_do_not_exclude_another() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let mut configs = create_configs(1).await;
    configs[0].0.public_handler = std::sync::Arc::new(|_, _| vec![0; 1 << 20]);
    let address = configs[0].1.local_addr().unwrap();
    let nodes = start_nodes(configs);
    let mut oldest = tokio::net::TcpStream::connect(address).await.unwrap();
    let mut queries = Vec::new();
    for _ in 0..300 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        let mut query = socket.connect(address).await.unwrap();
        query.write_all(b"S").await.and(query.shutdown().await).ok();
        queries.push(query);
    }
    wait_until(|| nodes[0].0.get_counters().failed_handshakes > 0).await;
    oldest.write_all(b"S").await.and(oldest.shutdown().await).unwrap();
    assert_eq!(oldest.read_to_end(&mut Vec::new()).await.unwrap(), 1 << 20);
}
