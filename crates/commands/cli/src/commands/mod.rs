//! One module per command. Each has an `Arguments` struct with a `run` method.

mod access;
mod audit;
mod balance;
mod balances;
mod completions;
mod demo;
mod dump_history;
mod evidence;
mod export_proof;
mod feed;
mod gateway;
mod grant;
mod inclusion;
mod init;
mod mirror;
mod node;
mod open_account;
mod request;
mod runs;
mod statement;
mod status;
mod storage;
mod submit;
mod tls_arguments;
mod token;
mod transfer;
mod verify;
mod verify_history;

/// Enough for 100,000 transfers a second, and few enough to share a machine with validators.
const MAX_RUNTIME_THREADS: usize = 4;
/// A gateway writes all responses of a batch at once, and the last one waits for the others.
const MAX_GATEWAY_THREADS: usize = 16;
/// One thread signs and sends about 10,000 requests a second.
const MAX_UNBATCHED_THREADS: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start four validators, transfer credits, verify the receipts, audit the ledger and stop
    Demo(demo::Arguments),
    /// Run a test network, one process per validator
    Devnet(silverbrook_devnet::command::Arguments),
    /// Launch a ledger: generate a member's keys, or assemble genesis
    #[command(subcommand)]
    Genesis(silverbrook_ceremony::command::Arguments),
    /// Write a member's node.toml and profile.toml, and prepare its validator's first start
    Init(init::Arguments),
    /// Run a validator
    Node(node::Arguments),
    /// Follow and replay the whole ledger without a vote, and serve its history
    Mirror(mirror::Arguments),
    /// Replace a member's transfer, validator or admin key, also a lost or stolen one
    RotateKey(silverbrook_admin::rotation::RotateArguments),
    /// Stop a stolen transfer key at once
    RevokeKey(silverbrook_admin::rotation::RevokeArguments),
    /// Add, remove or freeze members, change settings or rules, or restart a halted ledger
    #[command(subcommand)]
    Change(silverbrook_admin::change::Arguments),
    /// Create credentials for a validator's API
    #[command(subcommand)]
    Access(access::Arguments),
    /// Serve a member's JSON API, which signs, retries and verifies
    Gateway(gateway::Arguments),
    /// Add or revoke a gateway's named tokens
    #[command(subcommand)]
    Token(token::Arguments),
    /// Show a validator's heights and peers, and what delays finality
    Status(status::Arguments),
    /// Export, verify or prune a validator's history, or dump a mirror's
    #[command(subcommand)]
    History(storage::HistoryArguments),
    /// Back up or restore a validator's data
    #[command(subcommand)]
    Backup(storage::BackupArguments),
    /// Transfer credits, and wait for the verified receipt
    Transfer(transfer::Arguments),
    /// Pay a CSV file of transfers, each row once
    Submit(submit::Arguments),
    /// List the runs that `submit` has paid, with their totals
    Runs(runs::Arguments),
    /// Open an account with balance zero
    OpenAccount(open_account::Arguments),
    /// Let another member debit an account, or lock it as collateral
    #[command(subcommand)]
    Grant(grant::Arguments),
    /// Read one verified balance
    Balance(balance::Arguments),
    /// Export every balance at one finalized height
    Balances(balances::Arguments),
    /// List an account's transfers, with its opening and closing balances
    Statement(statement::Arguments),
    /// List a member's outgoing and incoming transfers from a cursor
    Feed(feed::Arguments),
    /// Get the verified receipt of an earlier request
    Request(request::Arguments),
    /// Save an audit bundle
    ExportProof(export_proof::Arguments),
    /// Check that a finalized state conserves the supply, trusting only the genesis root
    Audit(audit::Arguments),
    /// Check a saved receipt or balance proof offline, or also against the audited history
    Verify(verify::Arguments),
    /// Check stored evidence of a validator's misbehaviour offline
    Evidence(evidence::Arguments),
    /// Send open-loop load, and report latency and throughput
    Bench(silverbrook_loadgen::commands::bench::Arguments),
    /// Merge the receipts of a bench run, and check them by sequential replay
    Replay(silverbrook_loadgen::commands::replay::Arguments),
    /// Record what clients send and get back under faults, and check it against each promise
    #[command(subcommand)]
    FaultTest(silverbrook_fault_test::command::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    /// Whether it runs until it is stopped, so that a blocked standard error must not stop its work.
    pub fn is_service(&self) -> bool {
        matches!(
            self,
            Self::Node(_)
                | Self::Gateway(_)
                | Self::Mirror(_)
                | Self::Feed(feed::Arguments { follow: true, .. })
                | Self::Audit(audit::Arguments { follow: true, .. })
        )
    }

    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(arguments) => block_on(arguments.run()),
            Self::Devnet(arguments) => block_on(arguments.run()),
            Self::Genesis(arguments) => arguments.run(),
            Self::Init(arguments) => arguments.run(),
            Self::Node(arguments) => arguments.run(),
            Self::Mirror(arguments) => block_on(arguments.run()),
            Self::Gateway(arguments) => block_on_threads(MAX_GATEWAY_THREADS, arguments.run()),
            Self::RotateKey(arguments) => block_on(arguments.run()),
            Self::RevokeKey(arguments) => block_on(arguments.run()),
            Self::Change(arguments) => block_on(arguments.run()),
            Self::Access(arguments) => block_on(arguments.run()),
            Self::Token(arguments) => arguments.run(),
            Self::Status(arguments) => block_on(arguments.run()),
            Self::History(arguments) => arguments.run(),
            Self::Backup(arguments) => arguments.run(),
            Self::Transfer(arguments) => block_on(arguments.run()),
            Self::Submit(arguments) => block_on(arguments.run()),
            Self::Runs(arguments) => block_on(arguments.run()),
            Self::OpenAccount(arguments) => block_on(arguments.run()),
            Self::Grant(arguments) => block_on(arguments.run()),
            Self::Balance(arguments) => block_on(arguments.run()),
            Self::Balances(arguments) => block_on(arguments.run()),
            Self::Statement(arguments) => block_on(arguments.run()),
            Self::Feed(arguments) => block_on(arguments.run()),
            Self::Request(arguments) => block_on(arguments.run()),
            Self::ExportProof(arguments) => block_on(arguments.run()),
            Self::Audit(arguments) => arguments.run(),
            Self::Verify(arguments) => arguments.run(),
            Self::Evidence(arguments) => arguments.run(),
            Self::Bench(arguments) if arguments.unbatched => {
                block_on_threads(MAX_UNBATCHED_THREADS, arguments.run())
            }
            Self::Bench(arguments) => block_on(arguments.run()),
            Self::Replay(arguments) => block_on(arguments.run()),
            Self::FaultTest(arguments) => block_on(arguments.run()),
            Self::Completions(arguments) => arguments.run(),
        }
    }
}

fn block_on<T>(command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    block_on_threads(MAX_RUNTIME_THREADS, command)
}

fn block_on_threads<T>(
    max_thread_count: usize,
    command: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let thread_count = std::thread::available_parallelism()?.get().min(max_thread_count);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(thread_count).enable_all().build()?;
    let result = runtime.block_on(command);
    // A wait for a lock file or a blocked standard output must not delay the exit.
    runtime.shutdown_background();
    result
}
