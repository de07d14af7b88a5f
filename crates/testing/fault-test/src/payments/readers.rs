//! Reads feeds, statements and balances, for comparison with the ledger.

use anyhow::{Context, bail};
use itertools::Itertools;
use rand::RngExt;
use reqwest::Method;
use serde::Deserialize;
use silverbrook_types::{Height, ValidatorIndex};
use tokio::sync::SetOnce;
use tokio::time::sleep;

use super::binary::{parse_result, read_csv};
use super::gateway_calls::{GatewayClient, WAIT_MS};
use super::gateways::GATEWAY_COUNT;
use super::record::{BalanceRead, Balances, Feed, LedgerEntry, Statement};
use super::{POLL_INTERVAL, Rng, Run};
use crate::requests::draw_skewed_index;

/// Bound on the heights of a statement during the faults, because the record keeps its lines.
const MAX_STATEMENT_HEIGHTS: usize = 100;

#[derive(Deserialize)]
struct FeedPage {
    entries: Vec<LedgerEntry>,
    next_cursor: String,
    height: Height,
    is_caught_up: bool,
}

#[derive(Deserialize)]
struct BalancesResult {
    height: Height,
}

/// Reads the member's whole feed, with one cursor, from its gateways in turn.
pub async fn follow_feed(
    run: &Run,
    client: &GatewayClient,
    final_height: &SetOnce<Height>,
) -> anyhow::Result<()> {
    let (member, mut feed, mut cursor) = (client.member, Feed::default(), "0-0".to_owned());
    let read_pages = async {
        for gateway in (0..GATEWAY_COUNT).cycle() {
            if final_height.get().is_some_and(|&height| feed.complete_height >= height) {
                break;
            }
            let path = format!("feed?cursor={cursor}&limit=1000&wait_ms={WAIT_MS}");
            match client.call_gateway(gateway, (Method::GET, &path), |request| request).await {
                Ok(FeedPage { entries, next_cursor, height, is_caught_up }) => {
                    feed.entries.extend(entries);
                    cursor = next_cursor;
                    if is_caught_up {
                        feed.complete_height = feed.complete_height.max(height);
                    }
                }
                Err(response) if response.is_final() => {
                    bail!("gateway {gateway} answered {response}")
                }
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        }
        Ok(())
    };
    let deadline = async {
        let height = final_height.wait().await;
        sleep(run.timeout).await;
        bail!("it did not reach height {height}")
    };
    let result = tokio::select! {
        result = read_pages => result,
        result = deadline => result,
    };
    run.record.lock().feeds.insert(member, feed);
    result.with_context(|| format!("the feed of member {member} at the cursor {cursor}"))
}

/// Reads balances of the member from its gateways in turn, until the faults end. The reads may fail.
pub async fn read_latest_balances(run: &Run, client: &GatewayClient, mut rng: Rng) {
    for gateway in (0..GATEWAY_COUNT).cycle().take_while(|_| !run.faults_ended.initialized()) {
        let account = run.draw_transfer(client.member, &mut rng).from;
        let (path, start_ms) = (format!("accounts/{account}?wait_ms={WAIT_MS}"), run.get_time_ms());
        match client.call_gateway(gateway, (Method::GET, &path), |request| request).await {
            Ok(read) => {
                let read = BalanceRead { start_ms, end_ms: run.get_time_ms(), ..read };
                run.record.lock().add_balance_read(read);
            }
            Err(response) if response.is_final() => {
                let failure = format!("gateway {gateway} answered {response} to {path}");
                run.record.lock().failures.push(failure);
            }
            Err(_) => {}
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Reads statements of random accounts from random validators until the faults end. They may fail.
pub async fn read_statements(run: &Run, mut rng: Rng) {
    while !run.faults_ended.initialized() {
        let validator = rng.random_range(0..run.manifest.validators.len());
        let height_count = draw_skewed_index(&mut rng, MAX_STATEMENT_HEIGHTS) as u64;
        let from_height = run.get_saved_height().0.saturating_sub(height_count);
        let account = run.draw_account(&mut rng);
        let options = format!(
            "--validator {validator} --account {account} --from-height {from_height} --timeout 2"
        );
        if let Err(error) = read_statement(run, &options).await {
            tracing::debug!("{error:#}");
        }
        sleep(POLL_INTERVAL).await;
    }
}

pub async fn read_statement(run: &Run, options: &str) -> anyhow::Result<()> {
    let arguments = format!("statement --cluster . {options}");
    let stdout = run.binary.run_command(&run.directory.0, &arguments).await?;
    let lines = stdout.lines().dropping_back(1).map(serde_json::from_str).try_collect()?;
    let statement = Statement { lines, ..parse_result(&stdout)? };
    run.record.lock().statements.push(statement);
    Ok(())
}

pub async fn read_balances(
    run: &Run,
    validator: ValidatorIndex,
    min_height: Height,
) -> anyhow::Result<Balances> {
    let arguments = format!(
        "balances --cluster . --validator {validator} --min-height {min_height} --timeout {} \
         --output balances.csv",
        run.timeout.as_secs_f64()
    );
    let BalancesResult { height } =
        parse_result(run.binary.run_command(&run.directory.0, &arguments).await?)?;
    let rows: Vec<(u32, u64)> = read_csv(&run.directory.0.join("balances.csv"))?;
    Ok(Balances {
        validator,
        height,
        balances: rows.into_iter().map(|(_, balance)| balance).collect(),
    })
}
