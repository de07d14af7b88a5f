//! `replay`: merges the receipts of a bench run, and checks them.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use itertools::Itertools;
use silverbrook_api::write_rows;
use silverbrook_cli_support::arguments::parse_seconds;
use silverbrook_cli_support::cluster_directory::ClusterDirectory;
use silverbrook_cli_support::files::{OutputFile, print_json};
use silverbrook_cli_support::output_guard::has_header;
use silverbrook_cli_support::session::Session;
use silverbrook_cli_support::table::accounts::read_balances;
use silverbrook_cli_support::table::receipts::{RowStatus, read_receipts};

use crate::get_signer;
use crate::packed_receipts::read_packed_receipts;
use crate::replay::{check_by_replay, collect_balances, replay_rows};
use crate::report::{BurstReport, Report, Sample, write_latency_sample, write_timeline};
use crate::workload::Workload;

#[derive(clap::Args)]
pub struct Arguments {
    /// A devnet directory
    #[arg(long, value_name = "DIR")]
    cluster: PathBuf,
    /// The receipts files of the run, which together hold every row
    #[arg(long, value_name = "CSV", required_unless_present = "packed_receipts", num_args = 1..)]
    receipts: Vec<PathBuf>,
    /// The files of `bench --packed-receipts` instead
    #[arg(long, value_name = "CSV", conflicts_with = "receipts", num_args = 1..)]
    packed_receipts: Vec<PathBuf>,
    /// The balances before the run [default: genesis]
    #[arg(long, value_name = "CSV")]
    initial_balances: Option<PathBuf>,
    /// The balances after the run [default: read from the running ledger]
    #[arg(long, value_name = "CSV")]
    balances: Option<PathBuf>,
    /// Check only the outcomes, and write the final balances that they imply, as `balances` would
    #[arg(long, value_name = "CSV", conflicts_with_all = ["balances", "report_only"])]
    expected_balances: Option<PathBuf>,
    /// Accept operations of other clients between the rows. They must not change a balance
    #[arg(long, requires = "expected_balances")]
    allow_gaps: bool,
    /// Also report on the transfers that were scheduled between these seconds. May be repeated
    #[arg(long, value_name = "START:END", value_parser = parse_window)]
    window: Vec<Range<Duration>>,
    /// Only merge the latencies
    #[arg(long, conflicts_with_all = ["initial_balances", "balances"])]
    report_only: bool,
    /// Write each second's throughput and latency
    #[arg(long, value_name = "CSV")]
    timeline: Option<PathBuf>,
    /// Write the member, height, scheduled time and receipt time of up to 20,000 saved transfers, evenly spaced
    #[arg(long, value_name = "CSV")]
    latency_sample: Option<PathBuf>,
    /// Time limit for reading the balances
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    timeout: Duration,
    #[command(flatten)]
    workload: Workload,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let directory = ClusterDirectory(self.cluster.clone());
        let session = Session::open_cluster(&directory)?;
        let accounts = directory.get_genesis_directory().read_accounts()?;
        let schedule = self.workload.load_schedule(&accounts)?.collect_transfers();
        let member_count = session.client.genesis().members.len();
        let samples = schedule.iter().enumerate().map(|(row_index, &transfer)| {
            let member = get_signer(&accounts, member_count, transfer.from);
            Sample::new(row_index, member, transfer, RowStatus::Unknown)
        });
        let mut samples = samples.collect_vec();
        if self.receipts.is_empty() {
            read_packed_receipts(&self.packed_receipts, &mut samples)?;
        } else {
            let statuses = read_receipts(&self.receipts, schedule.len())?;
            samples.iter_mut().zip(statuses).for_each(|(sample, status)| sample.status = status);
        }
        if let Some(path) = &self.timeline {
            let mut file = OutputFile::create(path, has_header("second,submitted,"))?;
            write_timeline(&mut file, &samples)?;
            file.commit()?;
        }
        if let Some(path) = &self.latency_sample {
            let mut file = OutputFile::create(path, has_header("member,height,scheduled_us,"))?;
            write_latency_sample(&mut file, &samples)?;
            file.commit()?;
        }
        let report = Report::new(&samples);
        let mut output = serde_json::to_value(&report)?;
        if let Some(bursts) = BurstReport::new(&samples, &self.workload.list_bursts()) {
            output["bursts"] = serde_json::to_value(bursts)?;
        }
        for Range { start, end } in &self.window {
            let find_row = |time: &Duration| {
                samples.partition_point(|sample| u128::from(sample.offset_ms) < time.as_millis())
            };
            let name = format!("{}:{}", start.as_secs_f64(), end.as_secs_f64());
            let report = Report::new(&samples[find_row(start)..find_row(end)]);
            output["windows"][name] = serde_json::json!({
                "submitted": report.submitted,
                "p50_ms": report.p50_ms,
                "p99_ms": report.p99_ms,
                "max_ms": report.max_ms,
                "worst_member_p99_ms": report.worst_member_p99_ms,
                "lightest_member_p99_ms": report.lightest_member_p99_ms,
                "accepted_p99_ms": report.accepted_p99_ms,
            });
        }
        if self.report_only {
            return print_json(&output);
        }
        let statuses = samples.into_iter().map(|sample| sample.status).collect_vec();
        let initial_balances = match &self.initial_balances {
            Some(path) => read_balances(path)?,
            None => collect_balances(&accounts),
        };
        if let Some(path) = &self.expected_balances {
            print_json(&output)?;
            let mut file = OutputFile::create(path, has_header("account,balance\n"))?;
            let balances = replay_rows(initial_balances, &schedule, &statuses, self.allow_gaps)?;
            write_rows(&mut file, &["account", "balance"], balances.iter().enumerate())?;
            return file.commit();
        }
        let final_balances = match &self.balances {
            Some(path) => read_balances(path)?,
            None => collect_balances(
                session.client.get_all_accounts(report.height, self.timeout).await?.accounts(),
            ),
        };
        let verdict = check_by_replay(initial_balances, &schedule, &statuses, &final_balances);
        output["verified"] = verdict.is_ok().into();
        print_json(&output)?;
        Ok(verdict?)
    }
}

fn parse_window(text: &str) -> Result<Range<Duration>, String> {
    let message = "expected START:END with START below END, such as 0:8";
    let (start, end) = text.split_once(':').ok_or(message)?;
    let window = parse_seconds(start)?..parse_seconds(end)?;
    if window.is_empty() { Err(message.to_owned()) } else { Ok(window) }
}
