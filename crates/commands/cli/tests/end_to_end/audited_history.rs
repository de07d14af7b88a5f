//! `verify` shows that a certified state lies on the audited history.

use std::fs;

use serde_json::Value;
use silverbrook_cli_support::genesis_directory::GenesisDirectory;
use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_state::{AccountProof, State};
use silverbrook_types::*;

use crate::harness::{Workspace, lock_machine};

/// Returns the height of a new transfer, whose receipt is `INDEX.receipt`.
fn save_transfer(workspace: &Workspace, index: usize) -> Value {
    let transfer = "transfer --cluster net --from 0 --to 1 --amount 5 --timeout 300";
    let command = format!("{transfer} --key {index} --receipt {index}.receipt");
    workspace.expect_json(0, &command)["height"].clone()
}

#[test]
fn path_comes_from_a_synced_validator_a_file_or_archives_and_a_missing_one_fails() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let verify = format!("verify --genesis-root {} --timeout 300", devnet.get_genesis_root());
    let urls = [0, 3].map(|index| format!("--url {}", devnet.get_field(index, "api_url")));
    let export_bundle = |url: &str, height: &Value| {
        let export = format!("export-proof {url} --output bundle --min-height {height}");
        workspace.expect_json(0, &format!("{export} --timeout 300"))["height"].clone()
    };
    let first_height = save_transfer(&workspace, 0);
    workspace.expect_json(0, "balance --cluster net --account 1 --proof balance.proof");
    export_bundle(&urls[0], &save_transfer(&workspace, 1));
    let audit = format!("audit --genesis-root {} --bundle bundle", devnet.get_genesis_root());
    let header = workspace.expect_json(0, &audit);
    workspace.expect_json(0, "history export --config net/validator-0/node.toml --output archive");

    devnet.kill_validators(&[0, 1, 2, 3]);
    for index in 0..3 {
        fs::remove_dir_all(format!("{}/proofs", devnet.get_field(index, "data_dir"))).unwrap();
    }
    fs::remove_dir_all(devnet.get_field(3, "data_dir")).unwrap();
    (0..4).for_each(|index| devnet.restart_validator(&workspace, index));
    let audited_height = export_bundle(&urls[1], &save_transfer(&workspace, 2));
    assert!(devnet.read_restart_log().contains("state sync finished"));

    let (url, state_root) = (&urls[1], header["state_root"].as_str().unwrap());
    for arguments in [
        format!("0.receipt --bundle bundle {url} --save-path path"),
        "0.receipt --bundle bundle --path path".into(),
        format!("0.receipt --bundle bundle --archive archive {url}"),
        format!("balance.proof {url}"),
        format!("--height {} --state-root {state_root} {url}", header["height"]),
    ] {
        let result = workspace.expect_json(0, &format!("{verify} {arguments}"));
        assert!(result["audited_height"].as_u64() >= audited_height.as_u64(), "{arguments}");
    }
    assert!(workspace.expect_json(0, &format!("{verify} 0.receipt"))["audited_height"].is_null());
    for (source, expected) in [
        ("--path path".into(), false),
        (url.clone(), false),
        (format!("--archive archive {url}"), true),
    ] {
        let result =
            workspace.expect_json(0, &format!("{verify} 0.receipt --bundle bundle {source}"));
        assert_eq!(result["operations_proved"], expected, "{source}");
    }
    for (arguments, message) in [
        ("0.receipt --bundle bundle".into(), "history path: there is none"),
        ("0.receipt --bundle bundle --archive archive".into(), "the archives lack height"),
        ("1.receipt --bundle bundle --path path".into(), "history path: it is for height"),
        (format!("--height {first_height} --state-root {state_root} {url}"), "has the state root"),
    ] {
        workspace.expect_error(1, &format!("{verify} {arguments}"), message);
    }
}

#[test]
fn archive_proves_the_operations_of_a_receipt_without_a_key() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --set access.trust_loopback=false");
    let height = save_transfer(&workspace, 0);
    workspace.expect_json(
        0,
        &format!("balance --cluster net --account 0 --validator 0 --min-height {height}"),
    );
    workspace.expect_json(0, "history export --config net/validator-0/node.toml --output archive");
    let source = format!("--url {} --timeout 300", devnet.get_field(0, "api_url"));
    let height = save_transfer(&workspace, 1);
    workspace
        .expect_json(0, &format!("export-proof {source} --output bundle --min-height {height}"));
    let verify = format!("verify 0.receipt --genesis-root {} {source}", devnet.get_genesis_root());
    let result = workspace.expect_json(0, &format!("{verify} --archive archive"));
    assert_eq!(result["operations_proved"], true);
}

/// The last fields are the kind of claim, the account and its proof.
type BalanceFile = (GenesisDescriptor, FinalityCertificate, u8, AccountId, AccountProof);

/// Writes `minted.proof`: `balance.proof` for a state with more credits.
fn certify_minted_balance(workspace: &Workspace) {
    forge_balance_proof(workspace, "minted.proof", |(genesis, certificate, _, id, proof)| {
        let mut accounts = GenesisDirectory(workspace.get_path("net")).read_accounts().unwrap();
        accounts[id.0 as usize].balance.0 += 1_000_000;
        let state = State::new(accounts, genesis.get_quotas()).unwrap();
        (certificate.statement.state_root, *proof) = (state.root(), state.prove_account(*id));
    });
}

/// Writes `balance.proof` to `name`, changed by `edit_file` and signed by all validators.
fn forge_balance_proof(workspace: &Workspace, name: &str, edit_file: impl Fn(&mut BalanceFile)) {
    let format = BinaryFormat { name: "a balance proof", magic: b"silverbrook proof\n" };
    let bytes = fs::read(workspace.get_path("balance.proof")).unwrap();
    let mut file: BalanceFile = format.decode_file(&bytes).unwrap();
    edit_file(&mut file);
    sign_with_all_keys(workspace, &file.0, &mut file.1);
    workspace.write_file(name, format.encode_file(&file));
}

/// Signs the header of `certificate` with the key files in `net`, as the committee of genesis.
pub fn sign_with_all_keys(
    workspace: &Workspace,
    genesis: &GenesisDescriptor,
    certificate: &mut FinalityCertificate,
) {
    let committee = EpochHistory::new(genesis.clone()).unwrap().get_latest().committee.clone();
    let digest = certificate.statement.get_signing_digest(committee.domain());
    let votes = Vec::from_iter(committee.validators().map(|index| {
        let path = workspace.get_path(&format!("net/validator-{index}/validator.key"));
        ValidatorKeys::from_seed(&read_key_file(&path, KeyKind::Validator).unwrap())
            .sign_vote(digest)
    }));
    certificate.signers = committee.validators().collect();
    certificate.signature = committee.scheme().aggregate_votes(&votes).unwrap();
}

/// The later heights have the right supply, as after a burn, so the audit alone passes.
#[test]
fn balance_that_a_quorum_minted_at_one_height_is_not_on_the_audited_history() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    save_transfer(&workspace, 0);
    workspace.expect_json(0, "balance --cluster net --account 1 --proof balance.proof");
    certify_minted_balance(&workspace);
    let (url, height) = (devnet.get_field(0, "api_url"), save_transfer(&workspace, 1));
    let export = format!("export-proof --url {url} --output bundle --min-height {height}");
    workspace.expect_json(0, &format!("{export} --timeout 300"));

    let verify = format!("verify --genesis-root {} --timeout 300", devnet.get_genesis_root());
    workspace.expect_json(0, &format!("{verify} minted.proof"));
    let verify = format!("{verify} --bundle bundle --url {url}");
    workspace.expect_json(0, &format!("{verify} balance.proof"));
    workspace.expect_error(1, &format!("{verify} minted.proof"), "the history has the state root");
}

/// Expects that `verify` refuses a header with a false receipt root, under which any receipt could lie.
fn check_forged_receipt_root(has_url: bool) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    save_transfer(&workspace, 0);
    workspace.expect_json(0, "balance --cluster net --account 1 --proof balance.proof");
    forge_balance_proof(&workspace, "forged.proof", |(_, certificate, ..)| {
        certificate.statement.receipt_root = Digest::default();
    });
    let (url, height) = (devnet.get_field(0, "api_url"), save_transfer(&workspace, 1));
    let source = format!("--url {url} --timeout 300");
    workspace
        .expect_json(0, &format!("export-proof {source} --output bundle --min-height {height}"));
    let verify = format!("verify --genesis-root {} --bundle bundle", devnet.get_genesis_root());
    workspace.expect_json(0, &format!("{verify} balance.proof {source} --save-path path"));
    let source = if has_url { &source } else { "--path path" };
    let output = workspace.run_command(&format!("{verify} forged.proof {source}"));
    drop((devnet, workspace));
    assert!(output.code == 1 && output.stderr.contains("has lied"), "the forgery is accepted");
}

#[test]
fn forged_receipt_root_differs_from_the_header_of_an_honest_validator() {
    check_forged_receipt_root(true);
}

// Known failure: the proof does not cover receipt roots.
#[test]
#[should_panic(expected = "the forgery is accepted")]
fn forged_receipt_root_is_refused_by_the_path_alone() {
    check_forged_receipt_root(false);
}

#[test]
fn ledger_of_circuit_1_audits_but_has_no_paths() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --circuit 1");
    let source = format!(
        "--genesis-root {} --url {}",
        devnet.get_genesis_root(),
        devnet.get_field(0, "api_url")
    );
    let [_, height] = [0, 1].map(|index| save_transfer(&workspace, index));
    let audit = format!("audit {source} --min-height {height} --timeout 300");
    assert!(workspace.expect_json(0, &audit)["history_root"].is_null());
    workspace.expect_error(1, &format!("verify {source} 0.receipt"), "circuit 1 proved height");
}
