//! Pays one credit from account 0 to account 1 under each of the keys `trade-0` to `trade-(COUNT-1)`.
//! A second run pays nothing, although it starts with an empty cache.
//!
//! `cargo run --release -p silverbrook-submitter --example submit_keys -- DEVNET_DIRECTORY COUNT`

#[path = "../../client/examples/devnet/mod.rs"]
mod devnet;

use std::path::Path;
use std::time::Duration;

use devnet::{Result, create_client, load_signer};
use futures_util::{StreamExt, TryStreamExt, stream};
use silverbrook_submitter::{KeyCache, Resolution, Submission, Submitter, SubmitterConfig};
use silverbrook_types::{AccountId, Amount, Call, Reference, Transfer};

/// Below the submitter's window, so that no call is refused.
const CALLS_IN_FLIGHT: usize = 48_000;
const TIMEOUT: Duration = Duration::from_secs(120);

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let [_, directory, count] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("expected a devnet directory and a count".into());
    };
    let client = create_client(Path::new(directory))?;
    let signer = load_signer(&client, Path::new(directory), 0)?;
    let cache_directory = tempfile::tempdir()?;
    let cache = KeyCache::open(cache_directory.path())?;
    let submitter = Submitter::start(client, signer, cache, SubmitterConfig::default())?;
    let pay = async |index: u64| -> Result<()> {
        let mut call = Call::default();
        let transfer = Transfer { to: AccountId(1), amount: Amount(1), ..Transfer::default() };
        call.push_transfer(transfer, Reference::Number(index));
        let key = format!("trade-{index}").parse()?;
        let handle = submitter.submit_call(Submission::new(&key, call))?;
        match submitter.wait_for_resolution(&handle, TIMEOUT).await {
            Some(Resolution::Saved(record)) if record.is_paid() => Ok(()),
            other => Err(format!("trade-{index}: {other:?}").into()),
        }
    };
    stream::iter(0..count.parse()?).map(Ok).try_for_each_concurrent(CALLS_IN_FLIGHT, pay).await
}
