//! Times each feature of the library on a new devnet of at least 2,000 accounts, at two sizes.
//!
//! `cargo run --release -p silverbrook-client --example time_features -- DEVNET_DIRECTORY`

mod devnet;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use devnet::{Result, create_client, load_signer};
use futures_util::future::try_join_all;
use silverbrook_api::{Cursor, FeedPage, StatementPage, paths};
use silverbrook_client::{
    Batcher, BatcherConfig, Client, Completion, DEFAULT_EXPIRY, Endpoint, ProofFile, ProofVerifier,
    RequestSigner, SavedOperations,
};
use silverbrook_types::{AccountId, Amount, Height, MemberIndex, Operation, Outcome, Transfer};

const TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let directory = PathBuf::from(std::env::args().nth(1).ok_or("expected a devnet directory")?);
    let client = create_client(&directory)?;
    for (member, scale) in [(0, 1), (1, 10)] {
        let signer = load_signer(&client, &directory, member)?;
        // In a devnet, member `i` owns account `i`.
        let account = AccountId(member.into());
        time_history(&client, &signer, account, 30_000 * scale).await?;
        time_requests(&client, &signer, account, 1_000 * scale).await?;
    }
    Ok(())
}

async fn time_history(
    client: &Client,
    signer: &RequestSigner,
    account: AccountId,
    count: u32,
) -> Result<()> {
    let first_height = client.get_certificate(Height(0), TIMEOUT).await?.statement.height.next();
    let batcher = Batcher::new(client, signer.clone(), BatcherConfig::default())?;
    print_time("Batcher, calls of one transfer", async {
        let enqueue = |index| batcher.enqueue_operations(vec![create_transfer(account, index)]);
        for ticket in (0..count).map(enqueue).collect::<Vec<_>>() {
            expect_applied(ticket?.wait_for_completion().await?)?;
        }
        Ok(count as usize)
    })
    .await?;
    let endpoint = &client.endpoints()[signer.member().as_usize()];
    let last_height = client.get_verified_height();
    print_time("statement", count_statement(endpoint, account, last_height)).await?;
    print_time("feed", count_feed(endpoint, signer.member(), first_height)).await
}

async fn time_requests(
    client: &Client,
    signer: &RequestSigner,
    account: AccountId,
    count: u32,
) -> Result<()> {
    let mut saved = Vec::new();
    print_time("submit_request, all at once", async {
        saved = run_tasks((0..count).map(|index| {
            let (client, signer) = (client.clone(), signer.clone());
            async move {
                let operations = vec![create_transfer(account, index)];
                let request = signer.sign_request(operations, DEFAULT_EXPIRY)?;
                expect_applied(client.submit_request(request, TIMEOUT).await)
            }
        }))
        .await?;
        Ok(saved.len())
    })
    .await?;
    let lookups = saved.iter().map(|saved| {
        let (client, request) = (client.clone(), saved.receipt().request().clone());
        async move { Ok(client.get_receipt(request, TIMEOUT).await?) }
    });
    print_time("get_receipt, all at once", async { Ok(run_tasks(lookups).await?.len()) }).await?;
    let reads = (0..count).map(|index| {
        let client = client.clone();
        async move { Ok(client.get_account(AccountId(index), Height(0), TIMEOUT).await?) }
    });
    print_time("get_account, all at once", async { Ok(run_tasks(reads).await?.len()) }).await?;

    let encode_file = |saved: &SavedOperations| {
        ProofFile::from_receipt(client.epochs(), saved.receipt()).encode()
    };
    let files: Vec<_> = saved.iter().map(encode_file).collect();
    let genesis_root = client.committee().genesis_root();
    print_time("ProofFile::verify", async {
        for bytes in &files {
            ProofFile::decode(bytes)?.verify(genesis_root)?;
        }
        Ok(files.len())
    })
    .await?;
    print_time("ProofVerifier::verify_file", async {
        let mut verifier = ProofVerifier::new(genesis_root);
        for bytes in &files {
            verifier.verify_file(ProofFile::decode(bytes)?)?;
        }
        Ok(files.len())
    })
    .await
}

async fn count_statement(endpoint: &Endpoint, account: AccountId, height: Height) -> Result<usize> {
    let path = format!("{}?limit=1000&to_height={height}", paths::format_statement(account));
    let mut page: StatementPage = endpoint.get_json(&path).await?;
    let mut entry_count = page.entries.len();
    while let Some(cursor) = page.next_cursor {
        page = endpoint.get_json(&format!("{path}&cursor={cursor}")).await?;
        entry_count += page.entries.len();
    }
    Ok(entry_count)
}

async fn count_feed(endpoint: &Endpoint, member: MemberIndex, height: Height) -> Result<usize> {
    let (mut cursor, mut entry_count) =
        (Cursor { height, index: 0 }.on_timeline(Default::default()), 0);
    loop {
        let path = format!("{}?limit=1000&cursor={cursor}", paths::format_feed(member));
        let page: FeedPage = endpoint.get_json(&path).await?;
        (cursor, entry_count) = (page.next_cursor, entry_count + page.entries.len());
        if page.is_caught_up {
            return Ok(entry_count);
        }
    }
}

fn create_transfer(from: AccountId, index: u32) -> Operation {
    let (to, reference) = (AccountId(1_000 + index % 1_000), index.into());
    Operation::Transfer(Transfer { from, to, amount: Amount(1), reference, linked: false })
}

fn expect_applied(completion: Completion) -> Result<SavedOperations> {
    match completion {
        Completion::Saved(saved) if saved.outcomes() == [Outcome::Applied] => Ok(saved),
        other => Err(format!("expected an applied transfer, got {other:?}").into()),
    }
}

async fn run_tasks<T: Send + 'static>(
    tasks: impl Iterator<Item = impl Future<Output = Result<T>> + Send + 'static>,
) -> Result<Vec<T>> {
    try_join_all(tasks.map(tokio::spawn)).await?.into_iter().collect()
}

/// `job` returns the number of items that it processed.
async fn print_time(name: &str, job: impl Future<Output = Result<usize>>) -> Result<()> {
    let start = Instant::now();
    let item_count = job.await?;
    println!("{name:32}{item_count:8}{:8} ms", start.elapsed().as_millis());
    Ok(())
}
