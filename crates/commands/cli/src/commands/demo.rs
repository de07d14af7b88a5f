//! `demo`: a whole ledger's life on this machine, in a temporary directory.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use clap::Parser;
use silverbrook_audit::verify_bundle;
use silverbrook_client::{Completion, DEFAULT_EXPIRY};
use silverbrook_devnet::command::{self as devnet, Devnet};
use silverbrook_devnet::ports::find_free_ports;
use silverbrook_devnet::supervisor::Supervisor;
use silverbrook_types::{AccountId, Amount, Height, MemberIndex, Operation, Outcome, Transfer};

use super::audit::describe_result;
use super::export_proof::fetch_bundle;
use crate::arguments::ReadArguments;
use crate::files::{print_json, write_file};
use crate::process::listen_for_termination;
use crate::session::Session;

const VALIDATOR_COUNT: u16 = 4;
const ACCOUNTS: &str = "account,member,balance\n0,0,1000\n1,1,1000\n2,2,1000\n3,3,1000\n";
const TIMEOUT: Duration = Duration::from_secs(300);

/// A description, the signing member, and linked `(from, to, amount, expected outcome)` transfers.
type Step = (&'static str, u16, &'static [(u32, u32, u64, Outcome)]);

const STEPS: [Step; 4] = [
    ("Member 0 pays member 1", 0, &[(0, 1, 250, Outcome::Applied)]),
    (
        "Member 1 pays two members atomically",
        1,
        &[(1, 2, 1100, Outcome::Applied), (1, 3, 50, Outcome::Applied)],
    ),
    ("Member 0 tries to overdraw", 0, &[(0, 3, 751, Outcome::InsufficientFunds)]),
    ("Member 3 tries to debit member 2", 3, &[(2, 3, 1, Outcome::NotOwner)]),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// The first of 8 ports [default: a free range]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let termination = listen_for_termination()?;
        let directory = tempfile::Builder::new().prefix("silverbrook-demo-").tempdir()?;
        let accounts_path = directory.path().join("accounts.csv");
        write_file(&accounts_path, ACCOUNTS)?;
        let base_port = self.base_port.map_or_else(|| find_free_ports(2 * VALIDATOR_COUNT), Ok)?;
        let arguments = devnet::Arguments::try_parse_from([
            "devnet".to_owned(),
            format!("--dir={}", directory.path().display()),
            format!("--validators={VALIDATOR_COUNT}"),
            format!("--accounts-file={}", accounts_path.display()),
            format!("--base-port={base_port}"),
            "--batch-interval-ms=100".to_owned(),
        ])?;
        let mut devnet = arguments.prepare_devnet()?;
        let mut supervisor = Supervisor::default();
        let result = tokio::select! {
            result = run_steps(&mut devnet, &mut supervisor) => result,
            () = termination => Err(anyhow::anyhow!("interrupted")),
        };
        supervisor.stop_validators().await;
        result
    }
}

async fn run_steps(devnet: &mut Devnet, supervisor: &mut Supervisor) -> anyhow::Result<()> {
    let mut output = std::io::stdout();
    devnet.start_validators(supervisor).await?;
    let genesis_root = devnet.manifest.genesis_root;
    writeln!(output, "{VALIDATOR_COUNT} validators run the ledger {genesis_root}")?;
    let session = Session::open_cluster(&devnet.directory)?;
    for step in STEPS {
        submit_step(&session, step, &mut output).await?;
    }

    let table = session.client.get_all_accounts(Height(0), TIMEOUT).await?;
    writeln!(
        output,
        "\nBalances, verified against the state root of height {}",
        table.header().height
    )?;
    for (id, account) in table.accounts().iter().enumerate() {
        writeln!(output, "  account {id}: {}", account.balance)?;
    }

    writeln!(output, "\nWaiting for one recursive proof from genesis to this state")?;
    let read = ReadArguments { min_height: session.client.get_verified_height(), timeout: TIMEOUT };
    let bundle = fetch_bundle(&session.client.endpoints()[0], read).await?;
    let start = Instant::now();
    let result = verify_bundle(genesis_root, &bundle).map_err(Into::into);
    writeln!(
        output,
        "  audited {} bytes in {:.0?}, trusting only the genesis root",
        bundle.len(),
        start.elapsed()
    )?;
    print_json(&describe_result(&result))?;
    result.map(drop)
}

async fn submit_step(session: &Session, step: Step, output: &mut impl Write) -> anyhow::Result<()> {
    let (description, member, transfers) = step;
    writeln!(output, "\n{description}")?;
    let operations = transfers.iter().enumerate().map(|(index, &(from, to, amount, _))| {
        let (from, to, linked) = (AccountId(from), AccountId(to), index + 1 < transfers.len());
        Operation::Transfer(Transfer { from, to, amount: Amount(amount), reference: 0, linked })
    });
    let signer = session.load_signer(Some(MemberIndex(member)))?;
    let request = signer.sign_request(operations.collect(), DEFAULT_EXPIRY)?;
    let start = Instant::now();
    let saved =
        match session.get_member_client(signer.member())?.submit_request(request, TIMEOUT).await {
            Completion::Saved(saved) => saved,
            Completion::Expired => bail!("the request expired"),
            Completion::Unknown { cause, .. } => bail!(cause),
        };
    for (&(from, to, amount, expected), &outcome) in transfers.iter().zip(saved.outcomes()) {
        writeln!(
            output,
            "  {amount} credits from account {from} to account {to}: {}",
            outcome.as_str()
        )?;
        ensure!(outcome == expected, "expected the outcome {}", expected.as_str());
    }
    let (height, signer_count) =
        (saved.height(), saved.receipt().certificate().signers.count_signers());
    writeln!(
        output,
        "  receipt verified after {:.0?}: height {height}, certified by {signer_count} validators",
        start.elapsed()
    )?;
    Ok(())
}
