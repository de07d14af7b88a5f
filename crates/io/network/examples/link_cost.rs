//! Measures the CPU time and memory of one validator's links, on Linux.
//!
//! `link_cost hub PORT` is the measured validator, and `link_cost peers PORT`, in a second process,
//! plays the other 399. They listen on loopback from PORT to PORT + 399. The hub has a node's threads.
//! It is idle, then a voter that relays shards, and then also the leader, at 10 batches/s.

use std::error::Error;
use std::time::{Duration, Instant};

use silverbrook_network::*;
use silverbrook_types::{GenesisRoot, ValidatorIndex, ValidatorKeys};
use tokio::net::TcpListener;
use tokio::time::{interval, sleep};

const VALIDATOR_COUNT: u16 = 400;
const PHASE_DURATION: Duration = Duration::from_secs(6);
const BROADCAST_INTERVAL: Duration = Duration::from_millis(50);
const RELAY_COUNT: usize = 64;
const VOTE_BYTES: usize = 200;
/// The mean of a batch's and a proof's shard, with the header and the Merkle path.
const SHARD_BYTES: usize = 7_000;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [role, port] = &arguments[..] else { return Err("usage: link_cost hub|peers PORT".into()) };
    let base_port: u16 = port.parse()?;
    let keys: Vec<_> = (0..VALIDATOR_COUNT)
        .map(|index| [index.to_le_bytes(); 16].as_flattened().try_into())
        .map(|seed| seed.map(|seed| ValidatorKeys::from_seed(&seed)))
        .collect::<std::result::Result<_, _>>()?;
    let start_validator = async |members: &[u16], index: usize| -> Result<_> {
        let peers = members.iter().map(|&member| PeerConfig {
            address: Some(format!("127.0.0.1:{}", base_port + member)),
            identity_key: keys[usize::from(member)].get_identity_key(),
        });
        let config = NetworkConfig {
            genesis_root: GenesisRoot::default(),
            index: ValidatorIndex(index as u16),
            identity_secret: keys[usize::from(members[index])].get_identity_secret(),
            peers: peers.map(Some).collect(),
            public_handler: std::sync::Arc::new(|_, _| Vec::new()),
            silence_timeout: DEFAULT_SILENCE_TIMEOUT,
        };
        let listener = TcpListener::bind(("127.0.0.1", base_port + members[index])).await?;
        Ok(Network::start(config, listener)?)
    };
    if role == "hub" {
        let members: Vec<_> = (0..VALIDATOR_COUNT).collect();
        let (network, inboxes) = start_validator(&members, 0).await?;
        return run_hub(network, inboxes.replica).await;
    }
    // Each peer knows only the hub, so that this process needs 399 links and not 159,600.
    for member in 1..VALIDATOR_COUNT {
        let (network, inboxes) = start_validator(&[0, member], 1).await?;
        tokio::spawn(run_peer(network, inboxes.replica));
        // Validators start at unrelated times.
        sleep(Duration::from_millis(1)).await;
    }
    sleep(4 * PHASE_DURATION).await;
    Ok(())
}

async fn run_hub(network: Network, mut inbox: Inbox) -> Result<()> {
    let consumer = tokio::runtime::Builder::new_current_thread().build()?;
    std::thread::spawn(move || {
        loop {
            consumer.block_on(inbox.receive());
        }
    });
    let mut ticks = interval(BROADCAST_INTERVAL);
    report_phase("connect", &network, async {
        while network.list_connected_peers().len() + 1 < VALIDATOR_COUNT.into() {
            ticks.tick().await;
        }
    })
    .await?;
    report_phase("idle", &network, sleep(PHASE_DURATION)).await?;
    let peers = network.list_connected_peers();
    for (name, voters) in [("voter", &peers[..1]), ("leader", &peers[..])] {
        let start_time = Instant::now();
        ticks.reset();
        network.send(&peers[..RELAY_COUNT], Lane::Priority, Bytes::new());
        report_phase(name, &network, async {
            for tick in (0..).take_while(|_| start_time.elapsed() < PHASE_DURATION) {
                ticks.tick().await;
                network.send(voters, Lane::Priority, vec![0; VOTE_BYTES].into());
                // A validator is one of the 64 relays for one broadcast in six.
                if tick % 6 == 0 {
                    network.send(&peers, Lane::Bulk, vec![0; SHARD_BYTES].into());
                }
            }
        })
        .await?;
    }
    Ok(())
}

/// Echoes votes. After the first empty frame, it also relays a shard of each broadcast.
async fn run_peer(network: Network, mut inbox: Inbox) {
    let mut relay = Some(relay_shards(network.clone()));
    loop {
        match inbox.receive().await {
            Event::Frame { from, frame } if frame.len() == VOTE_BYTES => {
                network.send(&[from], Lane::Priority, frame)
            }
            Event::Frame { frame, .. } if frame.is_empty() => _ = relay.take().map(tokio::spawn),
            _ => {}
        }
    }
}

async fn relay_shards(network: Network) {
    // The relays' delays differ.
    sleep(Duration::from_millis(rand::random_range(0..40))).await;
    let mut ticks = interval(BROADCAST_INTERVAL);
    loop {
        ticks.tick().await;
        network.send(&[ValidatorIndex(0)], Lane::Bulk, vec![0; SHARD_BYTES].into());
    }
}

/// The CPU seconds and the number of time slices of all threads.
fn read_scheduler_statistics() -> Result<(f64, f64)> {
    let (mut cpu_seconds, mut slice_count) = (0.0, 0.0);
    for thread in std::fs::read_dir("/proc/self/task")? {
        let text = std::fs::read_to_string(thread?.path().join("schedstat"))?;
        let fields: Vec<_> = text.split_whitespace().collect();
        cpu_seconds += fields[0].parse::<f64>()? / 1e9;
        slice_count += fields[2].parse::<f64>()?;
    }
    Ok((cpu_seconds, slice_count))
}

async fn report_phase(name: &str, network: &Network, phase: impl Future) -> Result<()> {
    let (start_time, (start_cpu, start_slices), start) =
        (Instant::now(), read_scheduler_statistics()?, network.get_counters());
    phase.await;
    let (seconds, end) = (start_time.elapsed().as_secs_f64(), network.get_counters());
    let (end_cpu, end_slices) = read_scheduler_statistics()?;
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!(
        "{name}: {seconds:.1} s, {:.4} cores, {:.0} wake-ups/s, {:.0} frames/s out, {:.0} in, {} links opened, {}",
        (end_cpu - start_cpu) / seconds,
        (end_slices - start_slices) / seconds,
        (end.sent_frames - start.sent_frames) as f64 / seconds,
        (end.received_frames - start.received_frames) as f64 / seconds,
        end.opened_links,
        status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default(),
    );
    Ok(())
}
