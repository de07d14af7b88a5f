//! `runs`: the runs that `submit` has paid for a member.

use std::time::Duration;

use serde_json::{Value, json};
use silverbrook_runs::{Ledger, RunList, RunSummary, format_time};
use silverbrook_types::{LedgerClock, MemberIndex};

use crate::arguments::parse_seconds;
use crate::files::print_json;
use crate::paying::PaymentContext;
use crate::session::LedgerArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// With --cluster, the member that paid
    #[arg(long, value_name = "INDEX")]
    member: Option<MemberIndex>,
    /// For each read
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    timeout: Duration,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let session = self.ledger.open_session()?;
        let signer = session.wait_for_signer(self.member, self.timeout)?;
        let PaymentContext { ledger, index, .. } =
            PaymentContext::open(&session, &signer, self.timeout)?;
        let RunList { height, runs, gap } = index.list_runs(&ledger).await?;
        let clock = ledger.get_clock();
        let runs: Value = runs.iter().map(|run| describe_run(run, &clock)).collect();
        let gap_end = gap.map(|gap| format_time(clock.to_unix_ms(gap.timestamp_ms)));
        if let Some(time) = &gap_end {
            tracing::warn!(
                "runs up to {time} may be missing: they were pruned before this host read them"
            );
        }
        print_json(&json!({ "runs": runs, "incomplete_until": gap_end, "height": height }))
    }
}

fn describe_run(run: &RunSummary, clock: &LedgerClock) -> Value {
    json!({
        "run": run.name.to_string(),
        "paid_rows": run.row_count,
        "paid_amount": run.amount.to_string(),
        "first_time": format_time(clock.to_unix_ms(run.first_timestamp_ms)),
        "last_time": format_time(clock.to_unix_ms(run.last_timestamp_ms)),
    })
}
