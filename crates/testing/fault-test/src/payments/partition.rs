//! Relays the connections of validators and gateways, so that a partition can cut them.

use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use itertools::Itertools;
use rand::RngExt;
use rand::seq::IndexedRandom;
use silverbrook_cli_support::cluster_directory::{CONFIG_FILE, ClusterDirectory, ClusterManifest};
use silverbrook_types::ValidatorIndex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::gateway_calls::GatewayClient;
use super::gateways::GATEWAY_COUNT;
use super::{Rng, Run};
use crate::injector::Injector;

/// Of each member's gateways, this one is on the minority side.
const MINORITY_GATEWAY: usize = 1;
/// A gateway must report within this time that it is cut off.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum NetworkFault {
    /// One gateway of each member, and as many validators as the fault budget allows, are cut from the rest
    Partition,
}

pub struct RelayNetwork {
    /// The validators' URLs, as each of a member's gateways calls them.
    pub gateway_urls: [Vec<String>; GATEWAY_COUNT],
    partition: watch::Sender<Option<Partition>>,
    relays: JoinSet<()>,
}

#[derive(Clone, Copy)]
enum Host {
    Validator(ValidatorIndex),
    Gateway(usize),
}

struct Partition {
    minority: Vec<ValidatorIndex>,
    /// Whether a connection across it stays open and silent, instead of closing.
    is_silent: bool,
}

impl RelayNetwork {
    /// Replaces the peer addresses in each validator's configuration by those of relays.
    pub async fn start(
        directory: &ClusterDirectory,
        manifest: &ClusterManifest,
    ) -> anyhow::Result<Self> {
        let mut network = Self {
            gateway_urls: Default::default(),
            partition: watch::Sender::default(),
            relays: JoinSet::new(),
        };
        for entry in &manifest.validators {
            let path = directory.get_member_path(entry.index.0, CONFIG_FILE);
            let mut config: toml::Table = toml::from_slice(&fs::read(&path)?)?;
            let peers = config.get_mut("peers").and_then(toml::Value::as_array_mut);
            for (peer, index) in
                peers.context("the configuration has no peers")?.iter_mut().zip(0..)
            {
                let hosts = [entry.index, ValidatorIndex(index)].map(Host::Validator);
                *peer =
                    network.add_relay(hosts, peer.clone().try_into()?).await?.to_string().into();
            }
            fs::write(path, config.to_string())?;
            for gateway in 0..GATEWAY_COUNT {
                let hosts = [Host::Gateway(gateway), Host::Validator(entry.index)];
                let address = network
                    .add_relay(hosts, entry.api_url.trim_start_matches("http://").parse()?)
                    .await?;
                network.gateway_urls[gateway].push(format!("http://{address}"));
            }
        }
        Ok(network)
    }

    async fn add_relay(
        &mut self,
        hosts: [Host; 2],
        target: SocketAddr,
    ) -> anyhow::Result<SocketAddr> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (address, partition) = (listener.local_addr()?, self.partition.subscribe());
        self.relays.spawn(async move {
            loop {
                if let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(relay_connection(stream, target, hosts, partition.clone()));
                }
            }
        });
        Ok(address)
    }
}

impl Partition {
    fn separates_hosts(&self, hosts: [Host; 2]) -> bool {
        let [left, right] = hosts.map(|host| match host {
            Host::Validator(validator) => self.minority.contains(&validator),
            Host::Gateway(index) => index == MINORITY_GATEWAY,
        });
        left != right
    }
}

/// Fails if a gateway on the minority side stays ready.
pub async fn inject_partition(
    run: &Run,
    injector: &mut Injector<'_>,
    clients: &[Arc<GatewayClient>],
    rng: &mut Rng,
) -> anyhow::Result<()> {
    let count = injector.require_fault_budget(NetworkFault::Partition)?;
    let minority = run.list_honest_validators().sample(rng, count).copied().collect_vec();
    tracing::info!(
        "cutting off validators {} at {} ms",
        minority.iter().join(", "),
        run.get_time_ms()
    );
    run.add_fault("Network", NetworkFault::Partition);
    run.network.partition.send_replace(Some(Partition { minority, is_silent: rng.random() }));
    let result = injector.hold_state(DETECTION_TIMEOUT).await;
    let readiness = join_all(clients.iter().map(|client| client.is_ready(MINORITY_GATEWAY))).await;
    let result = result.and(injector.hold_state(injector.fault_duration).await);
    run.network.partition.send_replace(None);
    ensure!(
        !readiness.contains(&true),
        "a gateway is ready {DETECTION_TIMEOUT:?} after it was cut off"
    );
    result
}

async fn relay_connection(
    mut inbound: TcpStream,
    target: SocketAddr,
    hosts: [Host; 2],
    mut partition: watch::Receiver<Option<Partition>>,
) -> anyhow::Result<()> {
    let mut outbound = TcpStream::connect(target).await?;
    inbound.set_nodelay(true).and(outbound.set_nodelay(true))?;
    let is_silent = tokio::select! {
        biased;
        cut = partition.wait_for(|cut| cut.as_ref().is_some_and(|cut| cut.separates_hosts(hosts))) => {
            cut?.as_ref().is_some_and(|cut| cut.is_silent)
        }
        _ = tokio::io::copy_bidirectional(&mut inbound, &mut outbound) => false,
    };
    if is_silent {
        partition.wait_for(Option::is_none).await?;
    }
    Ok(())
}
