//! Writes the fixtures of a release. `fixtures/README.md` has the command.

mod changes;
mod grants;
mod restarts;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use itertools::Itertools;
use serde_json::{Map, Value, json};
use silverbrook_cli_support::keys::KeyKind;
use silverbrook_node::Evidence;
use silverbrook_state::State;
use silverbrook_storage::Options;
use silverbrook_types::{
    AbsenceStatement, BatchProof, Block, Digest, Epoch, Height, QuorumCertificate, Round, Signed,
    SigningDomain, Term, ValidatorIndex, ValidatorKeys, encode,
};
use walkdir::WalkDir;

use super::payments::{
    KEYED_TRANSFER, LINKED_RUN, LIST_RUNS, NAMED_RUNS, PENDING_TRANSFER, post_desk_transfer,
    post_gateway_run,
};
use super::{
    PLACEHOLDER_NAME, URL_PREFIX, copy_tree, follow_ledger, get_fixture_directory, open_storage,
};
use crate::epochs::{apply_change, rotate_key};
use crate::gateway::{CREATE, RESTART, start_gateway};
use crate::harness::{Workspace, wait_until};

const ACCOUNTS: &str = "account,member,balance\n0,0,9000000000000000000\n1,1,0\n2,2,100\n3,0,0\n";
/// Every outcome of a transfer.
const PAYMENTS: &str = "from,to,amount,reference,linked
0,1,12,18446744073709551615,false
0,0,1,2,false
0,9,1,3,false
2,1,1,4,false
3,1,1,5,false
0,1,1,6,true
3,1,1,7,false
0,2,10,1,false
";
const SETTINGS: &str = "--accounts-file accounts.csv --account-quota 10 --seed public-test-keys";
pub const WARNING: &str = "# TEST ONLY: the keys of this ledger are public.\n";
const FILE_NAMES: [&str; 32] = [
    "absence.statement",
    "accounts.csv",
    "approvals",
    "audit-state.json",
    "audit.bundle",
    "backup",
    "balance.proof",
    "call.receipt",
    "change.json",
    "contributions",
    "data",
    "desk.token",
    "evidence",
    "expected.json",
    "half-paid.csv",
    "history.archive",
    "history.path",
    "linked.csv",
    "member-0/validator.recovered",
    "member.json",
    "net",
    "payments.csv",
    "profile.toml",
    "reader.key",
    "reader.token",
    "receipts.csv",
    "rejected.csv",
    "repeated.csv",
    "token",
    "tokens.toml",
    "tokens.toml.log",
    "trade.receipt",
];

#[test]
#[ignore = "writes into the repository; run it once for each new format version"]
fn create_fixtures() {
    let version = std::env::var("FIXTURE_VERSION").unwrap();
    let target = get_fixture_directory(&version);
    assert!(!target.exists(), "{} exists, and a released fixture never changes", target.display());
    changes::create_changes_fixture(&get_fixture_directory(format!("{version}-changes")));
    restarts::create_halted_fixture(&version);
    let workspace = Workspace::new();
    write_member_files(&workspace);
    let payments = start_payments(&workspace);
    let mut expected = run_ledger(&workspace);
    expected["payments"] = payments;
    let genesis_root = expected["genesis_root"].as_str().unwrap().to_owned();
    write_snapshot_and_index(&workspace);
    write_evidence(&workspace);
    remove_machine_details(&workspace);
    remove_unneeded_proofs(&workspace);
    // The aggregate covers every height, so the backup is complete without batch proofs.
    let backup = "backup create --config net/validator-3/node.toml --output backup";
    assert_eq!(workspace.expect_json(0, backup)["height"], expected["height"]);
    fs::remove_file(workspace.get_path("net/validator-3/data/aggregate")).unwrap();

    let root = format!("--genesis-root {genesis_root}");
    expected["offline"] = record_commands(
        &workspace,
        [
            "genesis assemble --contributions contributions --accounts-file accounts.csv --output new".into(),
            format!("verify {root} trade.receipt"),
            format!("verify {root} call.receipt"),
            format!("verify {root} balance.proof"),
            format!("verify {root} trade.receipt --bundle audit.bundle --path history.path"),
            format!("audit {root} --bundle audit.bundle"),
            format!("history verify {root} --genesis-file net/genesis.json --archive history.archive"),
        ],
    );
    workspace.write_file("expected.json", format!("{expected:#}\n"));

    save_fixtures(&workspace, &FILE_NAMES, &target);
}

/// Copies the files and directories `names` to the new directory `target`.
pub fn save_fixtures(workspace: &Workspace, names: &[&str], target: &Path) {
    fs::create_dir(target).unwrap();
    for name in names {
        fs::create_dir_all(target.join(name).parent().unwrap()).unwrap();
        copy_tree(&workspace.get_path(name), &target.join(name));
    }
    let local_path = workspace.get_path("").display().to_string();
    for entry in WalkDir::new(target).into_iter().map(Result::unwrap).collect_vec() {
        if entry.file_type().is_file() {
            let text = String::from_utf8_lossy(&fs::read(entry.path()).unwrap()).into_owned();
            // The record of a backup's or an export's directory holds its path, which nothing reads.
            let is_output_record = entry.path().parent().unwrap().ends_with("outputs");
            assert!(
                is_output_record || !text.contains(&local_path),
                "{} names {local_path}",
                entry.path().display()
            );
        } else if entry.path().read_dir().unwrap().next().is_none() {
            fs::write(entry.path().join(PLACEHOLDER_NAME), "").unwrap();
        }
    }
}

/// Pays in every way, across three seals. Returns the results of the keyed payments.
fn start_payments(workspace: &Workspace) -> Value {
    workspace.write_file("payments.csv", PAYMENTS);
    let devnet = workspace.start_devnet(&format!("{SETTINGS} --prover-threads 1"));
    let transfer = "transfer --cluster net --from 0 --to 1 --amount 250 --link 0:2:3";
    workspace.expect_json(0, &format!("{transfer} --reference 7001 --receipt trade.receipt"));
    workspace.expect_json(
        1,
        &format!(
            "{} --allow-partial --receipts receipts.csv --rejected rejected.csv",
            NAMED_RUNS[0]
        ),
    );
    rotate_key(workspace, 1, "transfer");
    rotate_key(workspace, 2, "validator");
    apply_change(workspace, "--set-quota 1=5");
    let keyed = workspace.expect_json(0, &format!("{KEYED_TRANSFER} --receipt call.receipt"));

    let add = "token add --tokens tokens.toml --name desk --accounts 0 --max-daily-amount 30";
    workspace.write_file("desk.token", workspace.expect_json(0, add)["token"].as_str().unwrap());
    // No command issues a token that lasts as long as a fixture.
    let tokens = workspace.read_file("tokens.toml");
    workspace.write_file("tokens.toml", tokens.replace("expires = \"20", "expires = \"30"));
    let call = post_desk_transfer(workspace, CREATE);
    post_gateway_run(workspace);

    workspace.write_file(
        "linked.csv",
        "from,to,amount,id,linked\n0,3,77,Zähler 1,true\n3,0,77,Zähler 2,false\n",
    );
    workspace.write_file("repeated.csv", "from,to,amount\n0,1,10000\n");
    let write_rows = |row_count| {
        let rows: String = (0..row_count).map(|row| format!("0,1,1,R{row},row-{row}\n")).collect();
        workspace.write_file("half-paid.csv", format!("from,to,amount,reference,id\n{rows}"));
    };
    write_rows(1024);
    for command in NAMED_RUNS[1..].iter().chain([&LINKED_RUN, &PENDING_TRANSFER]) {
        workspace.expect_json(0, command);
    }
    write_rows(1030);

    let (root, url) =
        (devnet.get_genesis_root(), devnet.get_field(0, "api_url").replace("http:", "https:"));
    workspace.expect_json(
        0,
        &format!("access init-reader --dir reader --url {url} --genesis-root {root}"),
    );
    let token = workspace.expect_json(0, "access token --profile reader/profile.toml");
    workspace.write_file("reader.token", token["token"].as_str().unwrap());
    workspace.write_file("reader.key", workspace.read_file("reader/reader.key"));
    json!({ "keyed": keyed, "call": call })
}

/// Writes an approved change that is not applied, and the file of a member that asks to join.
fn write_pending_change(workspace: &Workspace, genesis_root: &str) {
    workspace.expect_json(0, "change propose --cluster net --set-quota 2=7 --output change.json");
    extend_expiry(workspace, "change.json");
    fs::create_dir(workspace.get_path("approvals")).unwrap();
    for index in 0..3 {
        let key = format!("--admin-key net/validator-{index}/admin.key");
        workspace.expect_json(
            0,
            &format!("change approve change.json {key} --output approvals/{index}.json"),
        );
    }
    workspace.expect_json(
        0,
        &format!("change join --dir newcomer --name Newcomer --genesis-root {genesis_root}"),
    );
    workspace.write_file("member.json", workspace.read_file("newcomer/member.json"));
}

/// No command proposes a change that lasts as long as a fixture.
fn extend_expiry(workspace: &Workspace, name: &str) {
    let mut change: Value = workspace.read_file(name).parse().unwrap();
    change["proposal"]["expiry_ms"] = (1u64 << 44).into();
    workspace.write_file(name, format!("{change:#}\n"));
}

/// Finalizes one more batch and aggregates all, and returns the results to expect from them.
fn run_ledger(workspace: &Workspace) -> Value {
    let devnet = workspace.start_devnet(SETTINGS);
    let (genesis_root, url) = (devnet.get_genesis_root(), devnet.get_field(0, "api_url"));
    let opened = {
        let (_gateway, caller) =
            start_gateway(workspace, &format!("{RESTART} --tokens tokens.toml"));
        caller.post_json("/v1/accounts", "open", "")
    };
    // A second use truncates a key cache's journal, which is created with 64 MiB.
    workspace.expect_json(0, KEYED_TRANSFER);

    let height = &opened["height"];
    let read = format!("--min-height {height} --timeout 300");
    for index in 0..4 {
        let balance = format!("balance --cluster net --account 1 --validator {index}");
        workspace.expect_json(0, &format!("{balance} {read} --proof balance.proof"));
    }
    for url in [devnet.get_field(3, "api_url"), url] {
        workspace.expect_json(0, &format!("export-proof --url {url} {read} --output audit.bundle"));
    }
    follow_ledger(workspace, genesis_root, url);
    let verify =
        format!("verify --genesis-root {genesis_root} trade.receipt --bundle audit.bundle");
    workspace.expect_json(0, &format!("{verify} --url {url} --save-path history.path"));
    let export = "history export --config net/validator-0/node.toml --output history.archive";
    workspace.expect_json(0, export);
    let receipt =
        workspace.expect_json(0, &format!("verify --genesis-root {genesis_root} trade.receipt"));
    let source = "--cluster net --validator 0 --timeout 300";
    let online = [
        format!("request {source} --member 0 --id {}", receipt["request_id"].as_str().unwrap()),
        format!("statement {source} --account 2 --to-height {height}"),
    ];
    write_pending_change(workspace, genesis_root);
    json!({
        "genesis_root": genesis_root,
        "height": height,
        "opened": opened,
        "runs": workspace.expect_json(0, LIST_RUNS)["runs"],
        "online": record_commands(workspace, online),
    })
}

fn record_commands(workspace: &Workspace, commands: impl IntoIterator<Item = String>) -> Value {
    let run_command = |command: String| (command.clone(), workspace.expect_json(0, &command));
    commands.into_iter().map(run_command).collect::<Map<_, _>>().into()
}

/// A validator writes these only after more operations than a fixture can hold.
fn write_snapshot_and_index(workspace: &Workspace) {
    let (_, storage) =
        open_storage(workspace, Options { index_buffer_entries: 1, ..Options::default() });
    let genesis = storage.read_snapshot(Height(0)).unwrap().unwrap();
    let mut state = State::new(genesis.accounts, genesis.quotas).unwrap();
    let first = storage.read_batch(Height(1)).unwrap();
    state.apply_outcomes(&first.batch.collect_operations(), &first.outcomes).unwrap();
    storage
        .write_snapshot(
            Height(1),
            state.quotas(),
            state.accounts().iter().copied(),
            &Default::default(),
        )
        .unwrap();
    let index_directory = workspace.get_path("net/validator-0/data/index");
    wait_until("an index run is written", || {
        let mut entries = index_directory.read_dir().unwrap();
        entries.any(|entry| entry.unwrap().file_name().to_string_lossy().contains(".run"))
    });
}

/// Signs a statement of absence and evidence of each kind as validator 3, outside the data directory.
fn write_evidence(workspace: &Workspace) {
    let (epochs, storage) = open_storage(workspace, Options::default());
    let committee = &epochs.get_epoch(Epoch(0)).unwrap().committee;
    let (root, offender) = (committee.genesis_root(), ValidatorIndex(3));
    let seed = KeyKind::Validator.read_file(&workspace.get_path("net/validator-3/validator.key"));
    let keys = ValidatorKeys::from_seed(&seed.unwrap());
    let finalized = storage.read_batch(Height(1)).unwrap();
    let parent = QuorumCertificate::genesis(committee).statement;
    let sign_proposal = |tip| {
        Signed::new(
            Block { round: Round(1), term: Term(3), parent, tip },
            SigningDomain::from_genesis(root),
            offender,
            &keys,
        )
    };
    let tips = [parent.tip, finalized.header().batch_id];
    let equivocation = Evidence::Equivocation(tips.map(sign_proposal).into());
    let sound = &storage.read_proof(Height(1)).unwrap().unwrap().value;
    let truncated = BatchProof { stark: sound.stark[..65].to_vec(), ..sound.clone() };
    let proof =
        Arc::new(Signed::new(truncated, SigningDomain::from_genesis(root), offender, &keys));
    let unsound_proof = Evidence::UnsoundProof { batch: finalized.batch.clone(), proof };

    let absence =
        AbsenceStatement { request_digest: Digest([1; 32]), height: Height(2), timestamp_ms: 3 };
    let absence = Signed::new(absence, SigningDomain::from_genesis(root), offender, &keys);
    workspace.write_file("absence.statement", encode(&absence));

    fs::create_dir(workspace.get_path("evidence")).unwrap();
    for (kind, evidence) in [("equivocation", equivocation), ("unsound_proof", unsound_proof)] {
        storage.write_evidence(offender, &encode(&evidence)).unwrap();
        let entries = workspace.get_path("net/validator-0/data/evidence").read_dir().unwrap();
        let source = entries.exactly_one().ok().unwrap().unwrap().path();
        fs::rename(source, workspace.get_path(&format!("evidence/{kind}.evidence"))).unwrap();
    }
}

/// Keeps the batch proofs of validator 0's last start, and the aggregates of validators 0 and 3.
fn remove_unneeded_proofs(workspace: &Workspace) {
    let segments = workspace.get_path("net/validator-0/data/proofs").read_dir().unwrap();
    fs::remove_file(segments.map(|entry| entry.unwrap().path()).min().unwrap()).unwrap();
    for index in 1..4 {
        let directory = workspace.get_path(&format!("net/validator-{index}/data"));
        fs::remove_dir_all(directory.join("proofs")).unwrap();
        if index < 3 {
            fs::remove_file(directory.join("aggregate")).ok();
        }
    }
}

/// Removes what names this machine or its core count.
fn remove_machine_details(workspace: &Workspace) {
    fs::remove_file(workspace.get_path("net/cluster.json")).unwrap();
    for index in 0..4 {
        let name = format!("net/validator-{index}/node.toml");
        let text = workspace.read_file(&name);
        workspace.write_file(&name, format!("{WARNING}{}", text.split("\n[").next().unwrap()));
        fs::remove_file(workspace.get_path(&format!("net/validator-{index}/node.log"))).unwrap();
    }
}

/// Generates a devnet, and replaces its genesis with that of a ceremony with the same keys.
fn write_member_files(workspace: &Workspace) {
    workspace.write_file("accounts.csv", ACCOUNTS);
    let generate = "devnet --dir net --validators 4 --accounts-file accounts.csv --generate-only";
    assert_eq!(workspace.run_command(generate).code, 0);
    fs::create_dir(workspace.get_path("contributions")).unwrap();
    for index in 0..4 {
        let directory = format!("member-{index}");
        fs::create_dir(workspace.get_path(&directory)).unwrap();
        for name in ["validator.key", "transfer.key", "admin.key"] {
            let source = workspace.get_path(&format!("net/validator-{index}/{name}"));
            fs::copy(source, workspace.get_path(&directory).join(name)).unwrap();
        }
        let member =
            format!("--dir {directory} --index {index} --name {directory} --account-quota 10");
        let addresses =
            format!("--api-url {URL_PREFIX}{index} --peer-address 127.0.0.1:3110{index}");
        workspace.expect_json(0, &format!("genesis contribute {member} {addresses}"));
        let contribution = workspace.read_file(&format!("{directory}/contribution.json"));
        workspace.write_file(&format!("contributions/{index}.json"), contribution);
    }
    let assemble = "genesis assemble --contributions contributions --accounts-file accounts.csv";
    let result = workspace.expect_json(0, &format!("{assemble} --output member-0/net"));
    let genesis_root = result["genesis_root"].as_str().unwrap();
    workspace.write_file("net/genesis.json", workspace.read_file("member-0/net/genesis.json"));
    let init = "init --dir member-0 --genesis member-0/net --recover";
    workspace.expect_json(0, &format!("{init} --genesis-root {genesis_root}"));
    let profile = workspace.read_file("member-0/profile.toml");
    let profile = profile.replace("transfer.key", "net/validator-0/transfer.key");
    workspace.write_file("profile.toml", format!("{WARNING}{profile}"));
}
