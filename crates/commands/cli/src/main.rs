//! The `silverbrook` command.
//!
//! Invariants: a JSON result is the last line of standard output, and everything else goes to
//! standard error; the exit code is 0 for success, 1 for failure and 2 for bad usage or input; an
//! output file is complete or absent; no stored secret is printed.

mod archive_replay;
#[cfg(feature = "adversary")]
mod byzantine;
mod commands;
mod paying;
#[cfg(test)]
mod reference;
mod submitter;
mod verification_state;

use std::io::{IsTerminal, Write};

use clap::{CommandFactory, FromArgMatches, Parser};
use silverbrook_api::build;
use silverbrook_cli_support::log_queue::LogQueue;
use silverbrook_cli_support::output_guard::register_path_arguments;
use silverbrook_cli_support::{
    arguments, cluster_directory, error, files, genesis_directory, history, keys, process,
    progress, session, table,
};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::MakeWriter;

/// The gateway's database would otherwise log each of its internal steps.
const DEFAULT_LOG_FILTER: &str = "info,fjall=warn,lsm_tree=warn";

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(about, max_term_width = 120)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
    /// Format of the log on standard error. RUST_LOG sets its level
    #[arg(long, global = true, value_enum, default_value_t, help_heading = "Logging")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, Default, clap::ValueEnum)]
enum LogFormat {
    #[default]
    Text,
    Json,
}

fn main() {
    process::exit_without_destructors(run_command_line())
}

/// Returns the exit code.
fn run_command_line() -> u8 {
    build::set_commit(option_env!("SILVERBROOK_COMMIT"));
    let version: &str = build::format_version(build::VERSION, build::get_commit()).leak();
    let matches = CommandLine::command().version(version).get_matches();
    register_path_arguments(&matches);
    let CommandLine { command, log_format } =
        CommandLine::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    if !command.is_service() {
        return run_command(command, log_format, std::io::stderr);
    }
    let queue = LogQueue::start(std::io::stderr()).expect("a new process can start a thread");
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!(backtrace = %std::backtrace::Backtrace::capture(), "{panic}");
    }));
    let run = std::panic::AssertUnwindSafe(|| run_command(command, log_format, queue.clone()));
    let exit_code = std::panic::catch_unwind(run).unwrap_or(1);
    queue.wait_until_written();
    exit_code
}

fn run_command(
    command: commands::Command,
    log_format: LogFormat,
    log: impl for<'a> MakeWriter<'a> + Clone + Send + Sync + 'static,
) -> u8 {
    let filter = std::env::var("RUST_LOG").ok().filter(|text| !text.is_empty());
    let filter = EnvFilter::new(filter.as_deref().unwrap_or(DEFAULT_LOG_FILTER));
    let logger = tracing_subscriber::fmt().with_env_filter(filter);
    let logger = logger.with_writer(log.clone()).log_internal_errors(false);
    match log_format {
        LogFormat::Text => {
            logger.with_target(false).with_ansi(std::io::stderr().is_terminal()).init()
        }
        LogFormat::Json => logger.json().init(),
    }
    match command.run() {
        Ok(()) => 0,
        Err(error) => {
            // Standard error may be a file on the full disk that caused the error.
            _ = log.make_writer().write_all(format!("error: {error:#}\n").as_bytes());
            error::get_exit_code(&error)
        }
    }
}
