//! Answers that a quorum of voting keys has signed, and that are false.

use std::ops::ControlFlow;
use std::sync::Arc;

use axum::routing::get;
use silverbrook_api::{Certified, paths};
use silverbrook_cli_support::genesis_directory::GenesisDirectory;
use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_client::ProofFile;
use silverbrook_state::State;
use silverbrook_storage::{ArchiveReader, Options, Storage};
use silverbrook_types::*;

use super::{export_archive, write_profile};
use crate::audited_history::sign_with_all_keys;
use crate::epochs::{CLUSTER, rotate_key, submit_transfer};
use crate::harness::{Workspace, lock_machine};

fn read_genesis(workspace: &Workspace) -> EpochHistory {
    EpochHistory::new(serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap())
        .unwrap()
}

/// The API of a validator that hides every seal, moves validator 1 to `forged_url`, and certifies that account 0 is empty.
fn create_forging_router(workspace: &Workspace, forged_url: Option<&str>) -> axum::Router {
    let epochs = read_genesis(workspace);
    let mut accounts = GenesisDirectory(workspace.get_path("net")).read_accounts().unwrap();
    accounts[0].balance = Amount(0);
    let state = State::new(accounts, epochs.genesis().get_quotas()).unwrap();
    let mut certificate = epochs.get_genesis_certificate().into_inner();
    (certificate.statement.height, certificate.statement.state_root) = (Height(999), state.root());
    sign_with_all_keys(workspace, epochs.genesis(), &mut certificate);
    let proof = Certified { certificate, value: state.prove_account(AccountId(0)) };
    let seed =
        read_key_file(&workspace.get_path("net/validator-1/validator.key"), KeyKind::Validator);
    let record = forged_url.map(|url| AddressRecord {
        sequence: u64::MAX,
        peer_address: None,
        api_url: Some(url.into()),
    });
    let (domain, keys) =
        (epochs.get_latest().committee.domain(), ValidatorKeys::from_seed(&seed.unwrap()));
    let addresses =
        Vec::from_iter(record.map(|record| Signed::new(record, domain, ValidatorIndex(1), &keys)));
    let page = EpochPage { latest_epoch: Epoch(0), seals: Vec::new(), addresses };
    axum::Router::new()
        .route(paths::ACCOUNT_PROOF, get(encode(&proof)))
        .route(paths::EPOCHS, get(encode(&page)))
}

#[test]
fn one_validator_with_retired_keys_does_not_forge_a_balance_while_the_others_are_down() {
    check_forgery_with_retired_keys(false);
}

#[test]
fn retired_keys_do_not_move_a_validator_to_a_forging_host() {
    check_forgery_with_retired_keys(true);
}

fn check_forgery_with_retired_keys(forges_address: bool) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let forged_url = forges_address.then_some(url.as_str());
    runtime
        .spawn(axum::serve(listener, create_forging_router(&workspace, forged_url)).into_future());
    for member in 0..3 {
        rotate_key(&workspace, member, "validator");
    }
    let (profile, path) = (write_profile(&workspace, &devnet, 0), "member-0/profile.toml");
    workspace
        .write_file(path, workspace.read_file(path).replace(devnet.get_field(3, "api_url"), &url));
    devnet.kill_validators(&[0, 1, 2, 3]);
    let output = workspace.run_command(&format!("balance {profile} --account 0 --timeout 5"));
    assert!(output.code != 0 && !output.stdout.contains("balance"), "{}", output.stdout);
    let token = workspace.expect_json(0, &format!("access token {profile} --validator 1"));
    assert_ne!(token["url"], url.replace("http:", "https:"), "the forged address is cached");
}

#[test]
fn own_or_named_validator_or_two_others_confirm_the_epoch() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    rotate_key(&workspace, 0, "transfer");
    let read = format!("balance --account 0 --min-height {}", submit_transfer(&workspace, 0, ""));
    for index in [0, 1] {
        workspace.expect_json(0, &format!("{read} {CLUSTER} --validator {index}"));
    }
    let [own, other] = [0, 3].map(|member| write_profile(&workspace, &devnet, member));
    let path = "member-0/profile.toml";
    workspace.write_file(path, workspace.read_file(path) + "preferred_validator = 0\n");
    devnet.kill_validators(&[2, 3]);
    workspace.expect_json(0, &format!("{read} {other}"));
    devnet.kill_validators(&[1]);
    for ledger in [&own, &format!("{other} --validator 0"), CLUSTER] {
        workspace.expect_json(0, &format!("{read} {ledger}"));
    }
}

/// Writes `batches`, which start at height 1, to the archive `name`.
fn write_archive(workspace: &Workspace, batches: Vec<FinalizedBatch>, name: &str) {
    let (epochs, directory) = (read_genesis(workspace), workspace.get_path("forged-data"));
    let (storage, _) =
        Storage::open(&directory, epochs.genesis_root(), Options::default()).unwrap();
    for batch in batches {
        let FinalityHeader { batch_id, batch_digest, .. } = *batch.header();
        let (transition, outcomes) =
            (batch.history.as_ref().unwrap().leaf.transition, batch.outcomes.clone());
        let value = BatchProof { batch_id, batch_digest, transition, outcomes, stark: Vec::new() };
        let proof = Signed { value, signer: ValidatorIndex(0), signature: Default::default() };
        storage.append(&[Record::Finalized { batch: batch.into(), proof: proof.into() }]).unwrap();
    }
    let (path, progress) = (workspace.get_path(name), &|_| ControlFlow::Continue(()));
    silverbrook_storage::export_archive(&directory, &epochs, (None, None), &path, progress)
        .unwrap();
}

#[test]
fn forged_receipt_is_refused_with_an_archive_of_its_forgers() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let transfer = format!("transfer {CLUSTER} --from 0 --to 1 --amount 5 --receipt true.receipt");
    let height = workspace.expect_json(0, &transfer)["height"].as_u64().unwrap();
    let last_height = submit_transfer(&workspace, 0, "");
    export_archive(&workspace, last_height, "true.archive");
    let source = format!("--url {} --timeout 300", devnet.get_field(0, "api_url"));
    workspace.expect_json(
        0,
        &format!("export-proof {source} --output bundle --min-height {last_height}"),
    );

    let epochs = read_genesis(&workspace);
    let reader = ArchiveReader::open(&workspace.get_path("true.archive"), &epochs).unwrap();
    let mut batches = Vec::from_iter(reader.take(height as usize).map(Result::unwrap));
    let forged = batches.last_mut().unwrap();
    let batch = Arc::make_mut(&mut forged.batch);
    let Operation::Transfer(transfer) = &mut batch.requests[0].request.operations[0] else {
        panic!("height {height} has no transfer")
    };
    transfer.amount = Amount(5_000_000);
    let receipts = ReceiptTree::new(epochs.genesis_root(), batch, &forged.outcomes).unwrap();
    let header = &mut forged.certificate.statement;
    (header.batch_digest, header.receipt_root) = (batch.compute_digest(), receipts.root());
    sign_with_all_keys(&workspace, epochs.genesis(), &mut forged.certificate);
    let receipt = ProofFile::from_batch(&epochs, forged, 0).unwrap().next().unwrap();
    workspace.write_file("forged.receipt", receipt.encode());
    write_archive(&workspace, batches, "forged.archive");

    let verify =
        format!("verify --genesis-root {} --bundle bundle {source}", epochs.genesis_root());
    workspace.expect_json(0, &format!("{verify} true.receipt --archive true.archive"));
    let forgery = format!("{verify} forged.receipt --archive forged.archive");
    workspace.expect_error(1, &forgery, "has other operations or outcomes");
}
