//! `devnet`: a test network of validator processes.

use std::fs::File;
use std::io::Write;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::Context;
use rayon::prelude::*;
use silverbrook_cli_support::arguments::parse_index_range;
use silverbrook_cli_support::cluster_directory::{
    CONFIG_FILE, ClusterDirectory, ClusterManifest, ValidatorEntry,
};
use silverbrook_cli_support::error::{InputContext, ensure_input};
use silverbrook_cli_support::files::{lock_file, sync_parent, write_json};
use silverbrook_cli_support::process::listen_for_termination;
use silverbrook_node::{NodeConfig, check_resources, read_genesis, wait_for_resources};
use silverbrook_types::ValidatorIndex;
use tokio::task::spawn_blocking;

use crate::generate::ClusterSettings;
use crate::supervisor::{Supervisor, ValidatorExit};

#[derive(clap::Parser)]
pub struct Arguments {
    /// Directory of the ledger. If it already holds one, that ledger resumes
    #[arg(long)]
    dir: PathBuf,
    /// Start only these validators
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_index_range, help_heading = "Several machines")]
    only: Option<RangeInclusive<u16>>,
    /// Write the directory and exit, for example on a machine that only runs `bench`
    #[arg(long, conflicts_with = "only", help_heading = "Several machines")]
    generate_only: bool,
    /// These validators ran before on a machine that was lost, so they must recover from their peers
    #[arg(long, requires = "only", help_heading = "Several machines")]
    recover: bool,
    #[command(flatten)]
    settings: ClusterSettings,
    #[cfg(feature = "adversary")]
    #[command(flatten)]
    adversaries: crate::byzantine::DevnetAdversaries,
}

/// A prepared directory, locked against other devnets.
pub struct Devnet {
    pub directory: ClusterDirectory,
    pub manifest: ClusterManifest,
    /// The validators that run on this machine.
    local: RangeInclusive<u16>,
    is_recovering: bool,
    _lock: File,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let mut devnet = self.prepare_devnet()?;
        if self.generate_only {
            return write_json(&devnet.directory.get_manifest_path(), &devnet.manifest);
        }
        let termination = listen_for_termination()?;
        let mut supervisor = Supervisor::default();
        let supervise = async {
            let mut entries = devnet.spawn_validators(&mut supervisor).await?;
            while let Err(error) = supervisor.wait_until_ready(&entries).await {
                let exit: ValidatorExit = error.downcast()?;
                entries.retain(|entry| entry.index != exit.index);
                if exit.has_failed || entries.is_empty() {
                    return Err(exit.into());
                }
                tracing::warn!("{exit}");
            }
            writeln!(std::io::stdout(), "ready")?;
            loop {
                let description = supervisor.wait_for_exit().await;
                tracing::warn!("{description}");
            }
        };
        let result = tokio::select! {
            result = supervise => result,
            () = termination => Ok(()),
        };
        supervisor.stop_validators().await;
        result
    }

    pub fn prepare_devnet(&self) -> anyhow::Result<Devnet> {
        ensure_input!(
            self.settings.hosts.is_empty() || self.generate_only || self.only.is_some(),
            "with --hosts, give --only FIRST-LAST or --generate-only"
        );
        let directory = ClusterDirectory::create(&self.dir)?;
        let lock = lock_file(&directory.0.join("devnet.lock"), "a devnet")?;
        #[cfg(feature = "adversary")]
        let first_leaders = self.adversaries.get_first_leaders();
        #[cfg(not(feature = "adversary"))]
        let first_leaders = None;
        let (genesis, configs) = self.settings.prepare_directory(&directory, first_leaders)?;
        let last_index = configs.len() as u16 - 1;
        let local = self.only.clone().unwrap_or(0..=last_index);
        ensure_input!(*local.end() <= last_index, "--only must be within 0-{last_index}");
        let entries =
            (0..).zip(&configs).map(|(index, config)| self.create_entry(&directory, index, config));
        let validators = entries.collect::<anyhow::Result<_>>()?;
        #[cfg(feature = "adversary")]
        let validators = self.adversaries.extend_commands(validators)?;
        let manifest = ClusterManifest { genesis_root: genesis.compute_root(), validators };
        Ok(Devnet { directory, manifest, local, is_recovering: self.recover, _lock: lock })
    }

    fn create_entry(
        &self,
        directory: &ClusterDirectory,
        index: u16,
        config: &NodeConfig,
    ) -> anyhow::Result<ValidatorEntry> {
        let convert_path =
            |path: PathBuf| path.into_os_string().into_string().map_err(|path| format!("{path:?}"));
        let executable =
            convert_path(std::env::current_exe()?).with_input_context("path is not UTF-8")?;
        let config_path = convert_path(directory.get_member_path(index, CONFIG_FILE))
            .with_input_context("path is not UTF-8")?;
        let own_address = config
            .peers
            .get(usize::from(index))
            .or(config.advertise.peer_address.as_ref())
            .and_then(|peer| peer.rsplit_once(':'));
        let (host, _) =
            own_address.with_context(|| format!("{config_path} has no peer {index}"))?;
        Ok(ValidatorEntry {
            index: ValidatorIndex(index),
            api_url: format!("http://{host}:{}", config.api_listen.port()),
            pid: None,
            data_dir: directory.get_member_path(index, "").join(&config.data_dir),
            command: vec![executable, "node".to_owned(), "--config".to_owned(), config_path],
        })
    }
}

impl Devnet {
    /// Starts the local validators, and waits until they are ready. Fails if one exits first.
    pub async fn start_validators(&mut self, supervisor: &mut Supervisor) -> anyhow::Result<()> {
        let entries = self.spawn_validators(supervisor).await?;
        supervisor.wait_until_ready(&entries).await
    }

    /// Writes `cluster.json`, and returns the entries of the local validators that it started.
    async fn spawn_validators(
        &mut self,
        supervisor: &mut Supervisor,
    ) -> anyhow::Result<Vec<ValidatorEntry>> {
        let mut started = Vec::new();
        for index in self.local.clone() {
            let config = NodeConfig::load(&self.directory.get_member_path(index, CONFIG_FILE))?;
            if is_removed(&config, index) {
                tracing::info!("validator {index} was removed, so it is not started");
                continue;
            }
            started.push(ValidatorIndex(index));
            if self.directory.get_first_start_marker(index).exists() {
                check_resources(&config)
                    .context("stop what uses the port, or give another --base-port")?;
            } else {
                spawn_blocking(move || wait_for_resources(&config)).await?.with_context(|| {
                    format!("validator {index} may still be running; its pid is in cluster.json")
                })?;
            }
        }
        self.local.clone().into_par_iter().try_for_each(|index| self.prepare_first_start(index))?;
        for index in &started {
            let entry = &mut self.manifest.validators[index.as_usize()];
            supervisor.start_validator(entry, self.directory.get_log_path(entry.index.0))?;
        }
        write_json(&self.directory.get_manifest_path(), &self.manifest)?;
        tracing::info!(
            "started {} validators with genesis root {}; their logs are {}/validator-*/node.log",
            started.len(),
            self.manifest.genesis_root,
            self.directory.0.display()
        );
        Ok(started.iter().map(|index| self.manifest.validators[index.as_usize()].clone()).collect())
    }

    fn prepare_first_start(&self, index: u16) -> anyhow::Result<()> {
        let marker = self.directory.get_first_start_marker(index);
        if !marker.exists() {
            return Ok(());
        }
        let config = NodeConfig::load(&self.directory.get_member_path(index, CONFIG_FILE))?;
        // The directory exists if an earlier devnet was interrupted before it removed the marker.
        if !self.is_recovering && !config.data_dir.exists() {
            silverbrook_node::init_data_dir(&config)?;
        }
        std::fs::remove_file(&marker)?;
        Ok(sync_parent(&marker)?)
    }
}

/// A directory that cannot be read is left for the validator to repair or report.
fn is_removed(config: &NodeConfig, index: u16) -> bool {
    read_genesis(config).is_ok_and(|epochs| {
        silverbrook_storage::read_last_certificate(&config.data_dir, &epochs).is_ok()
            && (epochs.get_latest().descriptor.get_member(ValidatorIndex(index).into()))
                .is_ok_and(|record| record.validator_key.is_none())
    })
}
