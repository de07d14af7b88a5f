//! `fault-test payments`: pays through gateways, `submit` and `transfer` while they, their files and
//! the validators fail, and compares what they reported with the ledger's exported history.
//!
//! Invariants: the product is used only through its commands, JSON and CSV, so `--binary` may be
//! another build; every transfer is unique, unless a payment deliberately repeats another.

mod binary;
mod check;
mod client_directory;
mod commands;
mod gateway_calls;
mod gateways;
mod history;
mod partition;
mod readers;
mod record;
mod summary;

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use clap::ValueEnum;
use futures_util::future::{join_all, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use silverbrook_cli_support::cluster_directory::{ClusterDirectory, ClusterManifest};
use silverbrook_cli_support::error::{InputContext, ensure_input};
use silverbrook_cli_support::files::read_json;
use silverbrook_cli_support::process::listen_for_termination;
use silverbrook_client::get_unix_time_ms;
use silverbrook_devnet::supervisor::Supervisor;
use silverbrook_types::{AccountId, Amount, Height, MemberIndex, ValidatorIndex};
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};

use self::binary::Binary;
use self::commands::CommandUser;
use self::gateway_calls::GatewayClient;
use self::gateways::{GatewayFault, GatewayPair};
use self::history::{HistoryFault, HistoryOperator};
use self::partition::{NetworkFault, RelayNetwork};
use self::record::{PaymentRecord, Transfer};
use crate::command::{FaultSchedule, LoadArguments, report_violations};
use crate::injector::{Fault, Injector, list_honest_validators};
use crate::requests::draw_skewed_index;

const ACCOUNTS_PER_MEMBER: u32 = 100;
const DAY_MS: u64 = 86_400_000;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Every drawn amount is below this.
const AMOUNT_BOUND: u64 = 100;

type Rng = Xoshiro256PlusPlus;

#[derive(clap::Args)]
pub struct Arguments {
    /// A new directory for the ledger, the clients' files, the logs and calls.csv
    #[arg(long)]
    dir: PathBuf,
    /// Number of validators, and of members
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(4..=64))]
    validators: u16,
    /// Add rounds until this many idempotency keys were sent to the gateways
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    keys: usize,
    /// The faults of gateways, which occur during those of validators
    #[arg(long, value_name = "KIND,...", value_delimiter = ',', num_args = 0.., value_enum)]
    #[arg(default_values_t = GatewayFault::value_variants())]
    gateway_faults: Vec<GatewayFault>,
    /// The faults of stored history
    #[arg(long, value_name = "KIND,...", value_delimiter = ',', num_args = 0.., value_enum)]
    #[arg(default_values_t = HistoryFault::value_variants())]
    history_faults: Vec<HistoryFault>,
    /// The faults of the network
    #[arg(long, value_name = "KIND,...", value_delimiter = ',', num_args = 0.., value_enum)]
    #[arg(default_values_t = NetworkFault::value_variants())]
    network_faults: Vec<NetworkFault>,
    /// The program to test [default: this one]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    #[command(flatten)]
    schedule: FaultSchedule,
    #[command(flatten)]
    load: LoadArguments,
    /// Further options of `devnet`, such as --base-port
    #[arg(last = true)]
    devnet_options: Vec<OsString>,
}

/// The faults that occur one at a time.
#[derive(Clone, Copy)]
enum ScheduledFault {
    Validator(Fault),
    History(HistoryFault),
    Network(NetworkFault),
}

/// What the clients and the injectors of one run share.
struct Run {
    binary: Binary,
    directory: ClusterDirectory,
    manifest: ClusterManifest,
    network: RelayNetwork,
    record: Mutex<PaymentRecord>,
    start: Instant,
    faults_ended: SetOnce<()>,
    /// Bound on each wait for something that must happen once a fault has ended.
    timeout: Duration,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let termination = listen_for_termination()?;
        let mut supervisor = Supervisor::default();
        let result = tokio::select! {
            result = self.record_run(&mut supervisor) => result,
            () = termination => Err(anyhow!("interrupted")),
        };
        supervisor.stop_validators().await;
        let record = result?;
        record.write_calls(&self.dir.join("calls.csv"))?;
        report_violations(&check::check_record(&record), summary::Summary::new(&record))
    }

    async fn create_run(&self) -> anyhow::Result<Run> {
        ensure_input!(!self.dir.exists(), "--dir {} exists; give a new one", self.dir.display());
        let binary = Binary(match &self.binary {
            Some(path) => path.canonicalize().with_input_context("--binary")?,
            None => std::env::current_exe()?,
        });
        let directory = ClusterDirectory::create(&self.dir)?;
        let account_count = ACCOUNTS_PER_MEMBER * u32::from(self.validators);
        let mut devnet = binary.create_command(
            &directory.0,
            &format!("devnet --dir . --validators {} --accounts {account_count}", self.validators),
        );
        // History is pruned only below a snapshot.
        devnet.arg("--set=storage.snapshot_interval_heights=20").args(&self.devnet_options);
        let result = timeout(self.load.timeout, binary::initialize_devnet(devnet)).await;
        result.context("the validators were not ready within --timeout")??;
        let manifest = read_json(&directory.get_manifest_path())?;
        let (start, start_unix_ms) = (Instant::now(), get_unix_time_ms());
        let midnight_ms = Some(DAY_MS - 1 - start_unix_ms % DAY_MS);
        Ok(Run {
            network: RelayNetwork::start(&directory, &manifest).await?,
            manifest,
            binary,
            directory,
            record: Mutex::new(PaymentRecord {
                start_unix_ms,
                midnight_ms,
                ..PaymentRecord::default()
            }),
            start,
            faults_ended: SetOnce::new(),
            timeout: self.load.timeout,
        })
    }

    async fn record_run(&self, supervisor: &mut Supervisor) -> anyhow::Result<PaymentRecord> {
        let run = &Arc::new(self.create_run().await?);
        let mut seeds = Rng::seed_from_u64(self.load.test_seed);
        let mut create_rng = || Rng::seed_from_u64(seeds.random());
        let mut injector = Injector {
            recorder: None,
            get_verified_height: &|| run.get_saved_height(),
            supervisor,
            directory: &run.directory,
            entries: &mut run.manifest.validators.clone(),
            fault_duration: self.schedule.fault_duration,
            timeout: run.timeout,
        };
        injector.start_validators(&(0..self.validators).map(ValidatorIndex).collect_vec())?;
        let initial_balances = readers::read_balances(run, ValidatorIndex(0), Height(0)).await?;
        run.record.lock().initial_balances = initial_balances.balances;

        let tokens = gateways::add_limited_tokens(run).await?;
        let members = (0..self.validators).map(MemberIndex);
        let pairs = members.clone().map(|member| GatewayPair::start(run, member));
        let mut pairs = try_join_all(pairs).await?;
        let clients = pairs
            .iter()
            .map(|pair| GatewayClient::new(run.clone(), pair, tokens.clone()).map(Arc::new));
        let clients: Vec<_> = clients.try_collect()?;
        let users = members.map(|member| CommandUser::new(run, member, create_rng()));
        let users: Vec<_> = users.try_collect()?;
        let mut operator = HistoryOperator::new(run);
        let final_height = SetOnce::new();

        let (fault_rng, key_rng, statement_rng) = (create_rng(), create_rng(), create_rng());
        let gateway_faults = join_all(pairs.iter_mut().map(|pair| {
            let duration = self.schedule.fault_duration;
            run.record_failure(pair.inject_faults(&self.gateway_faults, duration, create_rng()))
        }));
        let balance_readers =
            clients.iter().map(|client| readers::read_latest_balances(run, client, create_rng()));
        let send_payments = async {
            let validator_faults = async {
                run.record_failure(self.inject_faults(
                    run,
                    &mut injector,
                    &mut operator,
                    &clients,
                    fault_rng,
                ))
                .await;
                tracing::info!("the faults have ended; resolving the remaining payments");
                _ = run.faults_ended.set(());
            };
            tokio::join!(
                validator_faults,
                gateway_faults,
                gateway_calls::send_keys(run, &clients, self.load.rate, key_rng),
                join_all(users.into_iter().map(|user| run.record_failure(user.run_commands()))),
                readers::read_statements(run, statement_rng),
                join_all(balance_readers),
            );
            join_all(clients.iter().map(|client| client.retry_sample_on_each_gateway())).await;
            _ = final_height.set(run.get_saved_height());
        };
        let feeds = clients.iter().map(|client| readers::follow_feed(run, client, &final_height));
        tokio::join!(send_payments, join_all(feeds.map(|feed| run.record_failure(feed))));
        drop(pairs);
        run.record_failure(operator.record_final_history()).await;
        Ok(std::mem::take(&mut run.record.lock()))
    }

    /// Pruning comes last, because clients may refuse keys after it.
    async fn inject_faults(
        &self,
        run: &Run,
        injector: &mut Injector<'_>,
        operator: &mut HistoryOperator<'_>,
        clients: &[Arc<GatewayClient>],
        mut rng: Rng,
    ) -> anyhow::Result<()> {
        let history_faults =
            self.history_faults.iter().filter(|&&fault| fault != HistoryFault::Prune);
        let mut faults = (self.schedule.faults.iter().copied().map(ScheduledFault::Validator))
            .chain(history_faults.copied().map(ScheduledFault::History))
            .chain(self.network_faults.iter().copied().map(ScheduledFault::Network))
            .collect_vec();
        let mut round_count = 0;
        while round_count < self.schedule.rounds
            || run.record.lock().count_gateway_keys() < self.keys
        {
            faults.shuffle(&mut rng);
            for &fault in &faults {
                operator.back_up_history(injector).await?;
                match fault {
                    ScheduledFault::Validator(fault) => {
                        run.add_fault("Validator", fault);
                        injector.inject_into_random_targets(fault, &mut rng).await?;
                    }
                    ScheduledFault::Network(NetworkFault::Partition) => {
                        partition::inject_partition(run, injector, clients, &mut rng).await?
                    }
                    ScheduledFault::History(fault) => {
                        operator.inject_fault(fault, injector, &mut rng).await?
                    }
                }
            }
            injector.hold_state(self.schedule.fault_duration).await?;
            round_count += 1;
        }
        if self.history_faults.contains(&HistoryFault::Prune) {
            let faults = [HistoryFault::Prune, HistoryFault::WipeEach, HistoryFault::Restore];
            for fault in faults.into_iter().filter(|fault| self.history_faults.contains(fault)) {
                operator.back_up_history(injector).await?;
                operator.inject_fault(fault, injector, &mut rng).await?;
            }
        }
        operator.back_up_history(injector).await
    }
}

impl Run {
    fn get_time_ms(&self) -> u64 {
        self.start.elapsed().as_millis() as u64
    }

    fn get_saved_height(&self) -> Height {
        self.record.lock().saved_height
    }

    fn list_honest_validators(&self) -> Vec<ValidatorIndex> {
        list_honest_validators(&self.manifest.validators)
    }

    fn add_fault(&self, subject: &str, fault: impl std::fmt::Debug) {
        *self.record.lock().fault_counts.entry(format!("{subject}{fault:?}")).or_default() += 1;
    }

    async fn record_failure(&self, task: impl Future<Output = anyhow::Result<()>>) {
        if let Err(error) = task.await {
            tracing::error!("{error:#}");
            self.record.lock().failures.push(format!("{error:#}"));
        }
    }

    /// Abandons `task` once it has run for `timeout` without faults.
    async fn run_until_deadline<T>(&self, task: impl Future<Output = T>) -> Option<T> {
        let deadline = async {
            self.faults_ended.wait().await;
            sleep(self.timeout).await;
        };
        tokio::select! {
            value = task => Some(value),
            () = deadline => None,
        }
    }

    fn draw_account(&self, rng: &mut Rng) -> AccountId {
        let account_count = ACCOUNTS_PER_MEMBER as usize * self.manifest.validators.len();
        AccountId(draw_skewed_index(rng, account_count) as u32)
    }

    /// A transfer of `member` that applies. Its random reference makes it unique.
    fn draw_transfer(&self, member: MemberIndex, rng: &mut Rng) -> Transfer {
        let rank = draw_skewed_index(rng, ACCOUNTS_PER_MEMBER as usize);
        let from = AccountId((rank * self.manifest.validators.len() + member.as_usize()) as u32);
        let to = std::iter::repeat_with(|| self.draw_account(rng)).find(|&to| to != from);
        let (amount, reference) = (Amount(rng.random_range(1..AMOUNT_BOUND)), Amount(rng.random()));
        Transfer { from, to: to.expect("the iterator is infinite"), amount, reference }
    }
}
