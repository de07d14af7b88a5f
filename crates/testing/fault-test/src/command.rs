//! `fault-test`: records clients' calls while faults occur, and checks them against each promise.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::ValueEnum;
use itertools::Itertools;
use serde::Serialize;
use silverbrook_cli_support::arguments::parse_seconds;
use silverbrook_cli_support::cluster_directory::{ClusterDirectory, ClusterManifest};
use silverbrook_cli_support::error::InputContext;
use silverbrook_cli_support::files::{OutputFile, print_json, read_file, read_json};
use silverbrook_cli_support::keys::{KeyKind, TRANSFER_KEY_FILE, read_key_file};
use silverbrook_cli_support::process::listen_for_termination;
use silverbrook_cli_support::session::Session;
use silverbrook_devnet::command::{self as devnet, Devnet};
use silverbrook_devnet::supervisor::Supervisor;
use silverbrook_types::{TransferKey, ValidatorIndex, encode};

use crate::check::{Summary, check_record};
use crate::injector::{Fault, Injector};
use crate::record::{Outage, Record};
use crate::recorder::Recorder;
use crate::traffic::Traffic;
use crate::violation::{Promise, Violation};

const RECORD_FILE: &str = "fault-test.record";
const MAX_PRINTED_VIOLATIONS: usize = 20;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Start a devnet on this machine, and inject faults into it under load
    Inject(Box<InjectArguments>),
    /// Start a devnet and two gateways per member, pay through them and the commands under faults, and check the ledger
    Payments(crate::payments::Arguments),
    /// Send load to a running devnet while faults come from outside. No other client may write
    Observe {
        /// A devnet directory
        #[arg(long, value_name = "DIR")]
        cluster: PathBuf,
        /// Send load for this long. The faults must end by then
        #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
        duration: Duration,
        #[command(flatten)]
        load: LoadArguments,
    },
    /// Check the record of an earlier run
    Check {
        /// The file fault-test.record in the devnet directory
        #[arg(long, value_name = "FILE")]
        record: PathBuf,
        /// No quorum was connected between these Unix times in seconds, and clients could reach these validators. May be repeated
        #[arg(long, value_name = "START:END[:INDEX,...]", value_parser = parse_outage)]
        outage: Vec<Outage>,
    },
}

#[derive(clap::Args)]
pub struct InjectArguments {
    #[command(flatten)]
    schedule: FaultSchedule,
    #[command(flatten)]
    load: LoadArguments,
    #[command(flatten)]
    devnet: devnet::Arguments,
}

#[derive(clap::Args)]
pub(crate) struct FaultSchedule {
    /// The faults of validators
    #[arg(long, value_name = "KIND,...", value_delimiter = ',', num_args = 0.., value_enum)]
    #[arg(default_values_t = Fault::value_variants())]
    pub faults: Vec<Fault>,
    /// Inject each kind this many times
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub rounds: u32,
    /// Least length of a fault
    #[arg(long, value_name = "SECONDS", default_value = "5", value_parser = parse_seconds)]
    pub fault_duration: Duration,
}

#[derive(clap::Args)]
pub struct LoadArguments {
    /// Operations per second
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub(crate) rate: u32,
    /// Seed of the operations and of the faults
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    pub(crate) test_seed: u64,
    /// Fail if one step of recovery, or a verdict after a request's expiry, takes longer
    #[arg(long, value_name = "SECONDS", default_value = "180", value_parser = parse_seconds)]
    pub(crate) timeout: Duration,
}

#[derive(Serialize)]
struct Output<'a, S> {
    violation_count: usize,
    violation_counts: BTreeMap<Promise, usize>,
    violations: Vec<&'a Violation>,
    #[serde(flatten)]
    summary: S,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let record = match self {
            Self::Inject(arguments) => {
                let termination = listen_for_termination()?;
                let mut devnet = arguments.devnet.prepare_devnet()?;
                let mut supervisor = Supervisor::default();
                let result = tokio::select! {
                    result = arguments.record_faults(&mut devnet, &mut supervisor) => result,
                    () = termination => Err(anyhow!("interrupted")),
                };
                supervisor.stop_validators().await;
                result?
            }
            Self::Payments(arguments) => return arguments.run().await,
            Self::Observe { cluster, duration, load } => {
                let wait = async |_: &Recorder| {
                    tokio::time::sleep(duration).await;
                    Ok(())
                };
                load.record_run(&ClusterDirectory(cluster), wait).await?
            }
            Self::Check { record: path, outage } => {
                let mut record = read_record(&path)?;
                record.outages.extend(outage);
                record
            }
        };
        report_violations(&check_record(&record)?, Summary::new(&record))
    }
}

/// Prints the first violations of each promise, and fails if there is one.
pub(crate) fn report_violations(
    violations: &[Violation],
    summary: impl Serialize,
) -> anyhow::Result<()> {
    let violation_count = violations.len();
    let mut violation_counts = BTreeMap::new();
    let violations = violations.iter().filter(|violation| {
        let count = violation_counts.entry(violation.promise).or_default();
        *count += 1;
        *count <= MAX_PRINTED_VIOLATIONS
    });
    let violations = violations.collect();
    print_json(&Output { violation_count, violation_counts, violations, summary })?;
    ensure!(violation_count == 0, "the record has {violation_count} violations");
    Ok(())
}

impl InjectArguments {
    async fn record_faults(
        &self,
        devnet: &mut Devnet,
        supervisor: &mut Supervisor,
    ) -> anyhow::Result<Record> {
        let start = tokio::time::timeout(self.load.timeout, devnet.start_validators(supervisor));
        start.await.context("the validators were not ready within --timeout")??;
        let (directory, entries) = (&devnet.directory, &mut devnet.manifest.validators);
        let inject = async |recorder: &Recorder| {
            recorder.record.lock().disk_losses = Some(Vec::new());
            let injector = Injector {
                recorder: Some(recorder),
                get_verified_height: &|| recorder.client.get_verified_height(),
                supervisor,
                directory,
                entries,
                fault_duration: self.schedule.fault_duration,
                timeout: self.load.timeout,
            };
            injector
                .inject_faults(&self.schedule.faults, self.schedule.rounds, self.load.test_seed)
                .await
        };
        self.load.record_run(directory, inject).await
    }
}

impl LoadArguments {
    /// Sends load until `run_faults` completes, and writes the record into `directory`.
    async fn record_run(
        &self,
        directory: &ClusterDirectory,
        run_faults: impl AsyncFnOnce(&Recorder) -> anyhow::Result<()>,
    ) -> anyhow::Result<Record> {
        let session = Session::open_cluster(directory)?;
        let output = OutputFile::create(&directory.0.join(RECORD_FILE), |_| true)?;
        let ClusterManifest { validators, .. } = read_json(&directory.get_manifest_path())?;
        let key_paths =
            validators.iter().map(|v| directory.get_member_path(v.index.0, TRANSFER_KEY_FILE));
        let seeds = key_paths.map(|path| read_key_file(&path, KeyKind::Transfer));
        let keys = seeds.map_ok(|seed| TransferKey::from_seed(&seed)).try_collect()?;
        let byzantine = validators.iter().filter(|entry| entry.is_byzantine());
        let byzantine = byzantine.map(|entry| entry.index).collect();
        let recorder = Recorder::start_recording(session.client.clone(), byzantine, self.timeout);
        let recorder = Arc::new(recorder.await?);
        tracing::info!("recording from {} ms", recorder.get_time_ms());
        let traffic = Traffic::new(recorder.clone(), keys, self.test_seed)?;
        traffic.run_traffic(self.rate.into(), run_faults(&recorder)).await;
        recorder.client.refresh_epochs().await;
        let seals = recorder.client.epochs().list_all_seals();
        let record = Record { seals, ..recorder.record.lock().clone() };
        output.commit_bytes(&encode(&record))?;
        Ok(record)
    }
}

fn read_record(path: &Path) -> anyhow::Result<Record> {
    Ok(borsh::from_slice(&read_file(path)?).with_input_context(path.display())?)
}

fn parse_outage(text: &str) -> Result<Outage, String> {
    let parse_fields = || {
        let mut fields = text.splitn(3, ':');
        let mut parse_time = || Some((fields.next()?.parse::<f64>().ok()? * 1e3) as u64);
        let (start_ms, end_ms) = (parse_time()?, parse_time()?);
        let indices = fields.flat_map(|list| list.split(',')).map(str::parse::<ValidatorIndex>);
        let reachable = indices.try_collect().ok()?;
        (start_ms < end_ms).then_some(Outage { start_ms, end_ms, reachable })
    };
    parse_fields().ok_or_else(|| {
        "expected START:END[:INDEX,...] with START below END, such as 1800000000:1800000030.5:0,1"
            .to_owned()
    })
}
