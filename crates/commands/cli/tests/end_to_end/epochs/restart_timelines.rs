//! Heights from before a restart that a caller, a signer or a starting command still holds.

use std::time::Duration;

use rustix::process::Signal;
use silverbrook_api::ErrorCode;
use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_client::{Client, ClientError, DEFAULT_EXPIRY, RequestSigner};
use silverbrook_types::{Height, KeyDigest, Lane, RequestField, TimelineId, TransferKey};

use super::restart::{
    delete_data_directories, format_approval, format_config_path, install_restart,
    install_restart_with, propose_restart, wait_for_height,
};
use super::restart_evidence::{complete_restart, halt_ledger, start_with_backup};
use super::{CLUSTER, submit_transfer};
use crate::gateway::{CREATE, RESTART, start_gateway};
use crate::harness::{Workspace, lock_machine, wait_until};
use crate::reads::requests::{RequestSender, create_payment, create_request};

#[test]
fn cursor_of_a_list_of_accounts_is_refused_exactly_if_its_height_is_discarded() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, kept_height) = start_with_backup(&workspace);
    let height = (0..3).map(|_| submit_transfer(&workspace, 0, "")).max().unwrap();
    let (gateway, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    let format_route = |height: u64| format!("/v1/accounts?at_height={height}&limit=1");
    let get_next_route = |page: serde_json::Value| {
        let cursor = page["next_cursor"].to_string();
        format!(
            "{}&cursor={}",
            format_route(page["height"].as_u64().unwrap()),
            cursor.trim_matches('"')
        )
    };
    let [kept, discarded] =
        [kept_height, height].map(|height| get_next_route(caller.get_json(&format_route(height))));
    drop(gateway);
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, "");
    while submit_transfer(&workspace, 1, "") <= height {}

    let (_gateway, caller) = start_gateway(&workspace, RESTART);
    caller.wait_until_ready();
    assert_eq!(caller.get_json(&discarded)["code"], "history_discarded");
    for route in [kept, get_next_route(caller.get_json(&format_route(height)))] {
        assert_eq!(caller.get_json(&route)["accounts"][0]["account"], 4, "{route}");
    }
}

#[test]
fn key_is_neither_signed_nor_accepted_with_a_height_from_before_a_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let height = (0..3).map(|_| submit_transfer(&workspace, 0, "")).max().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let urls = [0, 1, 2, 3].map(|index| devnet.get_field(index, "api_url").to_owned());
    let key_path = workspace.get_path("net/validator-0/transfer.key");
    let key = TransferKey::from_seed(&read_key_file(&key_path, KeyKind::Transfer).unwrap());
    let create_signer = || {
        let _runtime = runtime.enter();
        let genesis = serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
        let client = Client::new(genesis, &urls).unwrap();
        (RequestSigner::new(&client, key.clone()).unwrap(), client)
    };
    let (stale, fresh) = (create_signer(), create_signer());
    runtime.block_on(stale.1.get_certificate(Height(height), Duration::from_secs(300))).unwrap();
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, "");
    let checked_height = submit_transfer(&workspace, 1, "");

    let [keyed, keyless] =
        [Some(KeyDigest::compute("test", &0)), None].map(|key| create_payment(key, "fee"));
    let sign_call = |(signer, client): &(RequestSigner, Client), call| {
        wait_until("the client knows the restart", || {
            runtime.block_on(client.refresh_epochs())
                && client.epochs().get_latest().follows_restart()
        });
        let expiry_ms = client.compute_expiry_ms(DEFAULT_EXPIRY);
        signer.sign_calls([call], Lane::Keys, Height(checked_height), expiry_ms)
    };
    let error = sign_call(&stale, keyed.clone()).unwrap_err();
    assert!(matches!(error, ClientError::DiscardedHeight(found) if found.0 >= height), "{error}");
    let sender = RequestSender::new(&workspace, &devnet, 0);
    let without_timeline = create_request(keyed.clone(), checked_height, 110_000);
    let mut of_other_timeline = without_timeline.clone();
    of_other_timeline.fields.insert(RequestField::Timeline(TimelineId::default()));
    for request in [without_timeline, of_other_timeline] {
        assert_eq!(sender.send_request(0, &request), Err(ErrorCode::WrongTimeline));
    }
    for signed in [sign_call(&stale, keyless), sign_call(&fresh, keyed)] {
        assert!(matches!(sender.send_request(0, &signed.unwrap().request), Ok(Some(_))));
    }
}

#[test]
fn request_that_names_a_timeline_is_refused_under_rules_version_1() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --rules-version 1");
    let sender = RequestSender::new(&workspace, &devnet, 0);
    let request =
        create_request(create_payment(Some(KeyDigest::compute("test", &0)), "fee"), 0, 110_000);
    let mut with_timeline = request.clone();
    with_timeline.fields.insert(RequestField::Timeline(TimelineId::default()));
    assert_eq!(sender.send_request(0, &with_timeline), Err(ErrorCode::RulesNotActive));
    assert!(matches!(sender.send_request(0, &request), Ok(Some(_))));
}

#[test]
fn payments_that_start_before_the_restarted_validators_are_saved() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    (0..10).for_each(|_| _ = submit_transfer(&workspace, 1, ""));
    let transfer = format!("transfer {CLUSTER} --from 0 --to 7 --amount 2 --key invoice-1");
    workspace.expect_json(0, &transfer);
    // The repeat stores a cursor at the payment's height.
    let height = workspace.expect_json(0, &transfer)["height"].as_u64().unwrap();
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    workspace.write_file("rows.csv", "from,to,amount,reference\n1,7,3,rent\n");
    let commands = [transfer, format!("submit {CLUSTER} --transfers rows.csv")];
    let mut payments = commands.map(|command| workspace.start_command(&command));
    wait_until("both commands find no validator", || {
        payments.iter().all(|payment| payment.read_log().contains("too few validators"))
    });
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, "");
    assert_eq!(payments[0].expect_json(0)["saved_earlier"], false);
    assert_eq!(payments[1].expect_json(0)["paid_now"], 1);
}

/// With every voting record intact, no validator needs a new block for its own recovery.
#[test]
fn idle_ledger_finalizes_a_height_after_its_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, height) = start_with_backup(&workspace);
    halt_ledger(&workspace, &devnet, height, &[]);
    let proposer = (0..4).max_by_key(|&index| propose_restart(&workspace, index)).unwrap();
    let restart_height = propose_restart(&workspace, proposer);
    (0..4).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    for index in 0..4 {
        assert!(install_restart(&workspace, index));
        devnet.restart_validator(&workspace, index);
    }
    let (root, url) = (devnet.get_genesis_root(), devnet.get_field(1, "api_url"));
    let audit = format!("audit --genesis-root {root} --url {url} --timeout 300");
    workspace.expect_json(0, &format!("{audit} --min-height {}", restart_height + 1));
}

#[test]
fn validator_that_lacks_the_restart_answers_no_search_from_its_discarded_heights() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (devnet, _) = start_with_backup(&workspace);
    let height = (0..8).map(|_| submit_transfer(&workspace, 3, "")).max().unwrap();
    wait_for_height(&workspace, 3, height);
    devnet.send_signal(3, Signal::STOP);
    devnet.kill_validators(&[0, 1, 2]);
    delete_data_directories(&devnet, &[0, 1, 2]);
    for config in [0, 1, 2].map(format_config_path) {
        workspace.expect_json(0, &format!("backup restore --config {config} --backup old-backup"));
    }
    propose_restart(&workspace, 0);
    (0..3).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    let validators = [0, 1, 2].map(|index| {
        assert!(install_restart_with(&workspace, index, "--without-validator 3"));
        devnet.start_validator(&workspace, index, &[])
    });
    workspace.expect_json(
        0,
        &format!("transfer {CLUSTER} --from 0 --to 3 --amount 1 --reference INV-1"),
    );
    drop(validators);

    devnet.send_signal(3, Signal::CONT);
    let search = "feed --cluster net --member 3 --validator 3 --reference INV-1 --timeout 2";
    wait_until("the validator names the restart that it lacks", || {
        let output = workspace.run_command(search);
        assert_ne!(output.code, 0, "{}", output.stdout);
        output.stderr.contains("lacks the caller's restart")
    });
}
