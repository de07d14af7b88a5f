//! Loads one validator's API over HTTP/2, open-loop. A latency counts from its call's scheduled time.
//!
//! - `measure_api URL RATE SECONDS` reads random balances and verifies their Merkle paths.
//! - `measure_api URL RATE SECONDS KEY_FILE` submits one-transfer requests with member 0's transfer
//!   key and verifies their Merkle paths. Then it retries them all at the same rate.

use std::error::Error;
use std::time::{Duration, SystemTime};

use reqwest::{Client, RequestBuilder};
use silverbrook_api::{Certified, MAX_WAIT_MS, RequestStatus, paths};
use silverbrook_state::AccountProof;
use silverbrook_types::{
    AccountId, Amount, GenesisDescriptor, MemberIndex, Operation, Request, RequestId, RequestKey,
    Transfer, TransferKey, encode,
};
use tokio::time::Instant;

const CONNECTION_COUNT: usize = 4;
const EXPIRY: Duration = Duration::from_secs(110);

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [url, rate, seconds, key_file @ ..] = &arguments[..] else {
        return Err("usage: measure_api URL RATE SECONDS [KEY_FILE]".into());
    };
    let (rate, seconds): (u32, u32) = (rate.parse()?, seconds.parse()?);
    let genesis = connect()?.get(format!("{url}{}", paths::GENESIS)).send().await?.bytes().await?;
    let genesis: GenesisDescriptor = serde_json::from_slice(&genesis)?;
    let draw_account = |_| AccountId(rand::random_range(0..genesis.account_count));
    let Some(key_file) = key_file.first() else {
        let accounts: Vec<_> = (0..rate * seconds).map(draw_account).collect();
        let read = |client: &Client, &account: &AccountId| {
            client.get(format!("{url}{}", paths::format_account_proof(account)))
        };
        return measure_calls("reads", rate, &accounts, read, verify_balance).await;
    };

    let seed = silverbrook_key_file::KeyKind::Transfer.read_file(key_file.as_ref())?;
    let (key, genesis_root) = (TransferKey::from_seed(&seed), genesis.compute_root());
    let expiry_ms = (SystemTime::UNIX_EPOCH.elapsed()? + EXPIRY).as_millis() as u64;
    let sign_request = |_| {
        let transfer = Transfer { to: AccountId(1), amount: Amount(1), ..Default::default() };
        let request_key =
            RequestKey { member: MemberIndex(0), id: RequestId::new(expiry_ms, rand::random()) };
        let operations = vec![Operation::Transfer(transfer)];
        encode(&Request::new(request_key, expiry_ms, operations).sign(genesis_root, &key))
    };
    let bodies: Vec<_> = (0..rate * seconds).map(sign_request).collect();
    let url = format!("{url}{}?wait_ms={MAX_WAIT_MS}", paths::REQUESTS);
    let submit = |client: &Client, body: &Vec<u8>| client.post(&url).body(body.clone());
    measure_calls("requests", rate, &bodies, submit, verify_receipt).await?;
    measure_calls("retries", rate, &bodies, submit, verify_receipt).await
}

fn connect() -> reqwest::Result<Client> {
    let builder = Client::builder().no_proxy().http2_prior_knowledge();
    builder.http2_initial_connection_window_size(64 << 20).build()
}

fn verify_balance(&account: &AccountId, body: &[u8]) -> Result<()> {
    let Certified::<AccountProof> { certificate, value } = borsh::from_slice(body)?;
    value.verify(certificate.statement.state_root, account)?.ok_or("the account is absent")?;
    Ok(())
}

fn verify_receipt<T>(_: &T, body: &[u8]) -> Result<()> {
    match borsh::from_slice(body)? {
        RequestStatus::Saved(saved) if saved.value.is_included_in(&saved.certificate.statement) => {
            Ok(())
        }
        status => Err(format!("expected a valid receipt, got {status:?}").into()),
    }
}

async fn measure_calls<T>(
    label: &str,
    rate: u32,
    items: &[T],
    build_call: impl Fn(&Client, &T) -> RequestBuilder,
    verify: impl Fn(&T, &[u8]) -> Result<()>,
) -> Result<()> {
    let clients: Vec<_> =
        (0..CONNECTION_COUNT).map(|_| connect()).collect::<reqwest::Result<_>>()?;
    let (start, mut calls) = (Instant::now(), Vec::new());
    for ((item, client), index) in items.iter().zip(clients.iter().cycle()).zip(0..) {
        let scheduled = start + Duration::from_secs(index) / rate;
        if scheduled > Instant::now() {
            tokio::time::sleep_until(scheduled).await;
        }
        let call = build_call(client, item).send();
        calls.push(tokio::spawn(async move {
            let response = call.await?;
            let (status, body) = (response.status(), response.bytes().await?.to_vec());
            reqwest::Result::Ok(status.is_success().then(|| (scheduled.elapsed(), body)))
        }));
    }
    let mut latencies = Vec::new();
    for (item, call) in items.iter().zip(calls) {
        if let Some((latency, body)) = call.await?? {
            verify(item, &body)?;
            latencies.push(latency);
        }
    }
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percent| match latencies.get(items.len() * percent / 100) {
        Some(latency) => format!("{latency:.1?}"),
        None => "infinite".into(),
    });
    println!("{rate} {label}/s: {} refused, p50 {p50}, p99 {p99}", items.len() - latencies.len());
    Ok(())
}
