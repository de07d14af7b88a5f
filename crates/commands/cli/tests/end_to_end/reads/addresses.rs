//! Clients follow published addresses, but those that retired keys have signed hide no seal.

use std::process::Command;

use axum::http::StatusCode;
use axum::{Json, Router};
use silverbrook_api::{ErrorCode, Problem};

use super::write_profile;
use crate::epochs::members::move_validator;
use crate::epochs::{CLUSTER, rotate_key};
use crate::harness::{Process, Workspace, find_free_ports, lock_machine, wait_until};

const TRANSFER: &str = "transfer --from 0 --to 7 --amount 1 --timeout 300";

/// Runs all validators of the stopped devnet at new, published addresses. Returns their URLs.
fn start_moved_validators(workspace: &Workspace) -> [(Process, String); 4] {
    let port = find_free_ports(8).unwrap();
    let peers = [1, 3, 5, 7].map(|offset| format!("127.0.0.1:{}", port + offset));
    let validators = [0, 1, 2, 3].map(|index| {
        let url = move_validator(workspace, index, index, port + 2 * index as u16);
        let path = format!("net/validator-{index}/node.toml");
        let mut config: toml::Table = workspace.read_file(&path).parse().unwrap();
        config["peers"] = peers.to_vec().into();
        workspace.write_file(&path, config.to_string());
        (workspace.start_command(&format!("node --config {path}")), url)
    });
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    wait_until("every validator serves all addresses", || {
        validators.iter().all(|(_, server_url)| {
            let response = http.get(format!("{server_url}/v1/epochs?from_epoch=0")).send();
            let page = response.and_then(|response| response.text()).unwrap_or_default();
            validators.iter().all(|(_, url)| page.contains(url))
        })
    });
    validators
}

fn replace_url(workspace: &Workspace, old_url: &str, new_url: &str) {
    let path = "member-0/profile.toml";
    workspace.write_file(path, workspace.read_file(path).replace(old_url, new_url));
}

#[test]
fn profile_with_one_live_url_pays_also_after_that_validator_stops() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let profile = write_profile(&workspace, &devnet, 0);
    devnet.kill_validators(&[0, 1, 2, 3]);
    // The former host of validator 0 is silent, and the others refuse connections.
    let address = devnet.get_field(0, "api_url").trim_start_matches("http://");
    let _listener = std::net::TcpListener::bind(address).unwrap();
    let [first, second, _third, (process, url)] = start_moved_validators(&workspace);
    replace_url(&workspace, devnet.get_field(3, "api_url"), &url);
    let has_warning = |reference: u32| {
        let output =
            workspace.run_command(&format!("{TRANSFER} {profile} --reference {reference}"));
        assert_eq!(output.code, 0, "{}", output.stderr);
        output.stderr.contains("update validator_urls")
    };
    assert!(has_warning(1));
    drop(process);
    assert!(has_warning(2));
    for (index, (_, url)) in [&first, &second].into_iter().enumerate() {
        replace_url(&workspace, devnet.get_field(index, "api_url"), url);
    }
    assert!(!has_warning(3));
}

#[test]
fn refusing_validator_does_not_block_the_published_addresses() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let profile = write_profile(&workspace, &devnet, 0);
    devnet.kill_validators(&[0, 1, 2, 3]);
    let validators = start_moved_validators(&workspace);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let problem = Json(Problem::new(ErrorCode::NotReady, "not ready"));
    let router = Router::new().fallback((StatusCode::SERVICE_UNAVAILABLE, problem));
    runtime.spawn(axum::serve(listener, router).into_future());
    replace_url(&workspace, devnet.get_field(0, "api_url"), &url);
    replace_url(&workspace, devnet.get_field(3, "api_url"), &validators[3].1);
    workspace.expect_json(0, &format!("balance {profile} --account 0 --timeout 30"));
}

#[test]
fn updated_urls_are_called_although_published_ones_are_cached() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[0, 1, 2, 3]);
    let mut former_hosts = Vec::new();
    for _ in 0..2 {
        let profile = write_profile(&workspace, &devnet, 0);
        let validators = start_moved_validators(&workspace);
        for (index, (_, url)) in validators.iter().enumerate() {
            replace_url(&workspace, devnet.get_field(index, "api_url"), url);
        }
        workspace.expect_json(0, &format!("balance {profile} --account 0 --timeout 30"));
        for (process, url) in validators {
            drop(process);
            former_hosts.push(std::net::TcpListener::bind(url.trim_start_matches("http://")));
        }
    }
}

#[test]
fn cached_addresses_of_retired_keys_do_not_hide_the_validators_that_have_returned() {
    check_payment_beside_retired_hosts(true);
}

// Known failure: this client gets the same answers as one whose validators have moved.
#[test]
#[should_panic(expected = "the receipt is forged")]
fn client_that_reaches_no_correct_validator_refuses_the_addresses_of_retired_keys() {
    check_payment_beside_retired_hosts(false);
}

/// Member 3 runs a copy of all validators with their retired keys.
fn check_payment_beside_retired_hosts(is_ledger_reachable: bool) {
    let (_machine, workspace, copy) = (lock_machine(), Workspace::new(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let start_validators = || [0, 1, 2].map(|index| devnet.start_validator(&workspace, index, &[]));
    let read_balance = |ledger: &str| {
        workspace.expect_json(0, &format!("balance {ledger} --account 0"))["balance"].clone()
    };
    let initial_balance = read_balance(CLUSTER);
    devnet.kill_validators(&[0, 1, 2, 3]);
    let paths = [&workspace, &copy].map(|workspace| workspace.get_path("net"));
    assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    let validators = (start_validators(), devnet.start_validator(&workspace, 3, &[]));
    for member in 0..4 {
        rotate_key(&workspace, member, "validator");
    }
    let retired_hosts = start_moved_validators(&copy);
    drop(validators);
    let profile = write_profile(&workspace, &devnet, 0);
    replace_url(&workspace, devnet.get_field(3, "api_url"), &retired_hosts[3].1);
    workspace.expect_json(0, &format!("access token {profile}"));

    let validators = is_ledger_reachable.then(start_validators);
    if is_ledger_reachable {
        read_balance(CLUSTER);
    }
    let height = workspace.expect_json(0, &format!("{TRANSFER} {profile}"))["height"].clone();
    let validators = validators.unwrap_or_else(start_validators);
    let balance = read_balance(&format!("{CLUSTER} --min-height {height}"));
    drop((validators, retired_hosts, devnet, workspace, copy));
    assert_ne!(balance, initial_balance, "the receipt is forged");
}
