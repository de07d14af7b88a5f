//! Measures the CPU time and memory of one validator's links, on Linux.
//!
//! `link_cost hub PORT` is the measured validator, and `link_cost peers PORT`, in a second process,
//! plays the other 399. They listen on loopback from PORT to PORT + 399. After an idle phase, the hub
//! sends and receives what a leader that also collects votes and relays shards does at 10 batches/s.

use std::error::Error;
use std::time::{Duration, Instant};

use silverbrook_network::*;
use silverbrook_types::{GenesisRoot, ValidatorIndex, ValidatorKeys};
use tokio::net::TcpListener;
use tokio::time::{interval, sleep};

const VALIDATOR_COUNT: u16 = 400;
const PHASE_DURATION: Duration = Duration::from_secs(10);
const VOTE_BYTES: usize = 200;
/// The mean of a batch's and a proof's shard, with the header and the Merkle path.
const SHARD_BYTES: usize = 7_000;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

#[tokio::main(flavor = "current_thread")]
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
            address: format!("127.0.0.1:{}", base_port + member),
            identity_key: keys[usize::from(member)].get_identity_key(),
        });
        let config = NetworkConfig {
            genesis_root: GenesisRoot::default(),
            index: ValidatorIndex(index as u16),
            identity_secret: keys[usize::from(members[index])].get_identity_secret(),
            peers: peers.collect(),
            silence_timeout: DEFAULT_SILENCE_TIMEOUT,
        };
        let listener = TcpListener::bind(&config.peers[index].address).await?;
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
        tokio::spawn(run_peer(member, network, inboxes.replica));
    }
    sleep(3 * PHASE_DURATION).await;
    Ok(())
}

async fn run_hub(network: Network, mut inbox: Inbox) -> Result<()> {
    tokio::spawn(async move {
        loop {
            inbox.receive().await;
        }
    });
    let mut ticks = interval(Duration::from_millis(50));
    report_phase("connect", &network, async {
        while network.list_connected_peers().len() + 1 < VALIDATOR_COUNT.into() {
            ticks.tick().await;
        }
    })
    .await?;
    report_phase("idle", &network, sleep(PHASE_DURATION)).await?;
    let (peers, start_time) = (network.list_connected_peers(), Instant::now());
    ticks.reset();
    report_phase("load", &network, async {
        for tick in (0..).take_while(|_| start_time.elapsed() < PHASE_DURATION) {
            ticks.tick().await;
            network.send(&peers, Lane::Priority, vec![0; VOTE_BYTES].into());
            // A validator is one of the 64 relays for one broadcast in six.
            if tick % 6 == 0 {
                network.send(&peers, Lane::Bulk, vec![0; SHARD_BYTES].into());
            }
        }
    })
    .await
}

async fn run_peer(member: u16, network: Network, mut inbox: Inbox) {
    loop {
        if let Event::Frame { from, frame } = inbox.receive().await
            && frame.len() == VOTE_BYTES
        {
            network.send(&[from], Lane::Priority, frame);
            if member <= 64 {
                network.send(&[from], Lane::Bulk, vec![0; SHARD_BYTES].into());
            }
        }
    }
}

async fn report_phase(name: &str, network: &Network, phase: impl Future) -> Result<()> {
    let read_cpu_seconds = || -> Result<f64> {
        let statistics = std::fs::read_to_string("/proc/self/schedstat")?;
        Ok(statistics.split(' ').next().unwrap_or_default().parse::<f64>()? / 1e9)
    };
    let (start_time, start_cpu, start) =
        (Instant::now(), read_cpu_seconds()?, network.get_counters());
    phase.await;
    let (seconds, end) = (start_time.elapsed().as_secs_f64(), network.get_counters());
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!(
        "{name}: {seconds:.1} s, {:.3} cores, {:.0} frames/s out, {:.0} in, {} links opened, {}",
        (read_cpu_seconds()? - start_cpu) / seconds,
        (end.sent_frames - start.sent_frames) as f64 / seconds,
        (end.received_frames - start.received_frames) as f64 / seconds,
        end.opened_links,
        status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default(),
    );
    Ok(())
}
