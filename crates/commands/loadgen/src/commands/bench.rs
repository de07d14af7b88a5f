//! `bench`: open-loop load through the client library.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use itertools::Itertools;
use serde::Serialize;
use silverbrook_cli_support::arguments::{parse_index_range, parse_seconds};
use silverbrook_cli_support::cluster_directory::ClusterDirectory;
use silverbrook_cli_support::error::ensure_input;
use silverbrook_cli_support::files::{OutputFile, print_json};
use silverbrook_cli_support::output_guard::has_header;
use silverbrook_cli_support::process::disable_huge_pages;
use silverbrook_cli_support::progress::create_progress_bar;
use silverbrook_cli_support::session::Session;
use silverbrook_cli_support::table::receipts::write_receipts;
use silverbrook_cli_support::table::transfers::{ScheduledTransfer, write_schedule};
use silverbrook_client::{Batcher, BatcherConfig, SendWindow};
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{Account, AccountId, Height, MemberIndex};

use crate::gateway::{GatewayReport, GatewayTarget};
use crate::get_signer;
use crate::grants::{Delegations, GrantArguments};
use crate::packed_receipts::write_packed_receipts;
use crate::recorder::list_statuses;
use crate::replay::{check_by_replay, collect_balances};
use crate::report::{BurstReport, Report, write_timeline};
use crate::runner::{LoadRow, ReadReport, send_reads, send_transfers};
use crate::sender::MemberSender;
use crate::workload::{Schedule, Workload, parse_non_negative};

/// Long, so that a transfer outlasts an outage, but 20 s below the limit for clock error.
const REQUEST_EXPIRY: Duration = Duration::from_secs(100);
/// Per member. Beyond this backlog a transfer is `refused`.
const MAX_PENDING_OPERATIONS: u32 = 1 << 22;
const READ_TIMEOUT: Duration = Duration::from_secs(120);
const OWNER_LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// A devnet directory
    #[arg(long, value_name = "DIR")]
    cluster: PathBuf,
    /// Write each row's status, position and latency
    #[arg(long, value_name = "CSV")]
    receipts: Option<PathBuf>,
    /// Write the same in about one line per request, for `replay`. Latencies are rounded up to 1 ms
    #[arg(long, value_name = "CSV", help_heading = "Several machines")]
    packed_receipts: Option<PathBuf>,
    /// Write each second's throughput and latency
    #[arg(long, value_name = "CSV")]
    timeline: Option<PathBuf>,
    /// Write the schedule, in the format of --transfers
    #[arg(long, value_name = "CSV")]
    schedule: Option<PathBuf>,
    /// Stop waiting this long after the last send
    #[arg(long, value_name = "SECONDS", default_value = "150", value_parser = parse_seconds)]
    timeout: Duration,
    /// Check every outcome and final balance by sequential replay. No other client may write meanwhile
    #[arg(long, conflicts_with = "members")]
    verify: bool,
    /// Verified balance reads per second, beside the transfers
    #[arg(long, value_name = "RATE", value_parser = parse_non_negative)]
    read_rate: Option<f64>,
    /// Least time between a member's requests [default: 5 ms, rising to 100 ms at 400 members]
    #[arg(long, value_name = "MS")]
    linger_ms: Option<u16>,
    /// Sign each transfer as a request of its own
    #[arg(long, conflicts_with = "linger_ms")]
    pub unbatched: bool,
    /// Refuse a transfer whenever its member has a backlog, and not only under a lasting overload
    #[arg(long, conflicts_with = "unbatched")]
    shed_load: bool,
    /// Refuse a transfer that is still unsent after this time. An outage counts for at most 2 s [default: 5]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    max_queue_delay: Option<Duration>,
    /// Start a gateway for this member, and post 7 in 8 of its transfers there
    #[arg(long, value_name = "MEMBER")]
    gateway: Option<MemberIndex>,
    /// Most transfers in one gateway call. A call holds only transfers of the same millisecond
    #[arg(long, value_name = "COUNT", default_value_t = 1, requires = "gateway")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=MAX_REQUEST_OPERATIONS as i64))]
    gateway_call_length: u16,
    /// Call the gateway with a named token that has this daily limit. The gateway then keeps a call log
    #[arg(long, value_name = "N", requires = "gateway")]
    gateway_daily_limit: Option<u64>,
    /// Send only these members' rows. `replay` merges the receipts of all machines
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_index_range, help_heading = "Several machines")]
    members: Option<RangeInclusive<u16>>,
    /// Start the schedule at this Unix time. A late start counts as latency
    #[arg(long, value_name = "SECONDS", value_parser = parse_non_negative, help_heading = "Several machines")]
    start_at: Option<f64>,
    #[command(flatten)]
    grants: GrantArguments,
    #[command(flatten)]
    workload: Workload,
}

#[derive(Serialize)]
struct Output {
    #[serde(flatten)]
    transfers: Report,
    /// The longest time from a transfer's scheduled time until it was queued or refused.
    max_send_delay_ms: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    bursts: Option<BurstReport>,
    #[serde(flatten)]
    reads: Option<ReadReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    gateway: Option<GatewayReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    verified: Option<bool>,
}

/// Who signs each transfer, and whose transfers this process sends.
#[derive(Clone)]
struct Signers {
    accounts: Arc<[Account]>,
    member_count: usize,
    members: RangeInclusive<u16>,
    delegations: Arc<Delegations>,
}

impl Signers {
    fn select_rows(
        self,
        transfers: impl Iterator<Item = ScheduledTransfer>,
    ) -> impl Iterator<Item = LoadRow> {
        let mut row_counts = vec![0; usize::from(*self.members.end()) + 1];
        transfers.enumerate().filter_map(move |(row_index, transfer)| {
            let grant = self.delegations.0.get(&transfer.from);
            let member = grant.map_or_else(
                || get_signer(&self.accounts, self.member_count, transfer.from),
                |grant| grant.terms.grantee,
            );
            self.members.contains(&member.0).then(|| {
                let member_row_index = row_counts[member.as_usize()];
                row_counts[member.as_usize()] += 1;
                LoadRow {
                    row_index,
                    member,
                    member_row_index,
                    transfer,
                    grant_id: grant.map(|grant| grant.id),
                }
            })
        })
    }
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        if self.gateway.is_some() {
            disable_huge_pages();
        }
        let directory = ClusterDirectory(self.cluster.clone());
        let session = Session::open_cluster(&directory)?;
        let create_output = |path: &Option<PathBuf>, header| {
            path.as_deref().map(|path| OutputFile::create(path, has_header(header))).transpose()
        };
        let receipts_file = create_output(&self.receipts, "row,status,")?;
        let timeline_file = create_output(&self.timeline, "second,submitted,")?;
        let packed_file = create_output(&self.packed_receipts, "member,row_count,")?;
        let mut accounts = directory.get_genesis_directory().read_accounts()?;
        let mut schedule = self.workload.load_schedule(&accounts)?;
        // Only these options need the rows again.
        let paths = [&self.workload.transfers, &self.schedule, &self.receipts];
        let mut transfers = Vec::new();
        if self.verify || self.read_rate.is_some() || paths.iter().any(|path| path.is_some()) {
            transfers = schedule.collect_transfers();
            schedule = transfers.clone().into();
        }
        if let Some(mut file) = create_output(&self.schedule, "offset_ms,from,to,amount\n")? {
            write_schedule(&mut file, &transfers)?;
            file.commit()?;
        }
        if self.verify || debits_opened_account(&session, &transfers).await {
            accounts =
                session.client.get_all_accounts(Height(0), READ_TIMEOUT).await?.accounts().to_vec();
        }
        let member_count = session.client.genesis().members.len();
        let members = self.members.clone().unwrap_or(0..=member_count as u16 - 1);
        ensure_input!(
            usize::from(*members.end()) < member_count,
            "--members must be within 0-{}",
            member_count - 1
        );
        let run_duration = schedule.duration + self.timeout;
        let delegations =
            self.grants.create_grants(&session, &accounts, members.clone(), run_duration);
        let delegations = Arc::new(delegations.await?);
        let signers = Signers {
            accounts: accounts.into(),
            member_count,
            members: members.clone(),
            delegations,
        };
        let iterate_rows = || signers.clone().select_rows(transfers.iter().copied());

        let Schedule { transfer_count, duration, .. } = schedule;
        let senders = self.create_senders(&session, members, duration)?;
        let read_clients =
            senders.keys().map(|&member| session.get_member_client(member)).try_collect()?;
        let read_accounts = iterate_rows().take(1 << 20).map(|row| row.transfer.to).collect();
        let gateway = match self.gateway {
            Some(member) => {
                let member = session.resolve_member(Some(member))?;
                Some(
                    GatewayTarget::start(
                        &self.cluster,
                        member,
                        self.gateway_call_length.into(),
                        self.gateway_daily_limit,
                    )
                    .await?,
                )
            }
            None => None,
        };
        tracing::info!("the schedule has {transfer_count} transfers over {duration:.1?}");
        let start = self.get_start_time();
        let reads = self.read_rate.map(|rate| {
            tokio::spawn(send_reads(read_clients, read_accounts, rate, start, duration))
        });
        let progress = create_progress_bar(transfer_count);
        let rows = signers.clone().select_rows(schedule.transfers);
        let (samples, max_send_delay) =
            send_transfers(&senders, gateway.as_ref(), rows, start, self.timeout, &progress).await;
        progress.finish_and_clear();
        let reads = match reads {
            Some(task) => Some(task.await?),
            None => None,
        };

        let statuses = list_statuses(&samples, iterate_rows());
        if let Some(mut file) = receipts_file {
            write_receipts(&mut file, statuses.iter().copied())?;
            file.commit()?;
        }
        if let Some(mut file) = packed_file {
            write_packed_receipts(&mut file, &samples)?;
            file.commit()?;
        }
        if let Some(mut file) = timeline_file {
            write_timeline(&mut file, &samples)?;
            file.commit()?;
        }
        let gateway = gateway.map(|gateway| gateway.compare_samples(&samples));
        let mut output = Output {
            transfers: Report::new(&samples),
            max_send_delay_ms: max_send_delay.as_millis() as u64,
            bursts: BurstReport::new(&samples, &self.workload.list_bursts()),
            reads,
            gateway,
            verified: None,
        };
        if let unsaved_count @ 1.. = output.transfers.submitted - output.transfers.saved {
            tracing::warn!("{unsaved_count} transfers were not saved");
        }
        let mut verdict = Ok(());
        if self.verify {
            let table =
                session.client.get_all_accounts(output.transfers.height, READ_TIMEOUT).await;
            verdict = table.map_err(anyhow::Error::from).and_then(|table| {
                let balances = collect_balances(table.accounts());
                let statuses = statuses.into_iter().map(|(_, status)| status).collect_vec();
                Ok(check_by_replay(
                    collect_balances(&signers.accounts),
                    &transfers,
                    &statuses,
                    &balances,
                )?)
            });
            output.verified = Some(verdict.is_ok());
        }
        print_json(&output)?;
        verdict.and(signers.delegations.end_grants(&session).await)
    }

    fn create_senders(
        &self,
        session: &Session,
        members: RangeInclusive<u16>,
        duration: Duration,
    ) -> anyhow::Result<HashMap<MemberIndex, MemberSender>> {
        let config = BatcherConfig {
            linger: self.linger_ms.map(|linger_ms| Duration::from_millis(linger_ms.into())),
            expiry: REQUEST_EXPIRY,
            timeout: duration + self.timeout,
            max_pending_operations: MAX_PENDING_OPERATIONS,
            max_queue_delay: self
                .max_queue_delay
                .unwrap_or(BatcherConfig::default().max_queue_delay),
            sheds_load: self.shed_load,
        };
        let create_sender = |member| {
            let signer = session.load_signer(Some(member))?;
            let sender = match self.unbatched {
                true => {
                    let client = session.get_member_client(member)?;
                    MemberSender::Unbatched {
                        window: SendWindow::with_slow_start(&client),
                        client,
                        signer: signer.into(),
                        config,
                    }
                }
                false => MemberSender::Batched(Batcher::new(&session.client, signer, config)?),
            };
            Ok((member, sender))
        };
        members.map(MemberIndex).map(create_sender).collect()
    }

    fn get_start_time(&self) -> Instant {
        let now = Instant::now();
        let Some(unix_seconds) = self.start_at else { return now };
        match (UNIX_EPOCH + Duration::from_secs_f64(unix_seconds)).duration_since(SystemTime::now())
        {
            Ok(remaining) => now + remaining,
            Err(elapsed) => {
                tracing::warn!("--start-at passed {:.1?} ago", elapsed.duration());
                now.checked_sub(elapsed.duration()).unwrap_or(now)
            }
        }
    }
}

/// Whether a row debits an account that was opened after genesis, so that only the ledger knows
/// its owner. Ids are dense, so the lowest such id decides.
async fn debits_opened_account(session: &Session, schedule: &[ScheduledTransfer]) -> bool {
    let first_opened = AccountId(session.client.genesis().account_count);
    let Some(id) = schedule.iter().map(|row| row.from).filter(|&id| id >= first_opened).min()
    else {
        return false;
    };
    let result = session.client.get_account(id, Height(0), OWNER_LOOKUP_TIMEOUT).await;
    let result =
        result.inspect_err(|error| tracing::warn!("assuming that no account was opened: {error}"));
    result.is_ok_and(|verified| verified.account().is_some())
}
