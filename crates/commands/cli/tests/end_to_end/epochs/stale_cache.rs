//! Commands on a host whose cached epochs are older than the ledger's.

use reqwest::Certificate;
use reqwest::blocking::Client;
use serde_json::Value;

use super::members::add_validator;
use super::{apply_change, create_profile, rotate_key, submit_transfer, wait_until_voting};
use crate::harness::{Devnet, Workspace, lock_machine};

const STALE_WARNING: &str = "may be outdated";

/// The arguments of a new profile of member 2, which knows only genesis.
fn create_stale_profile(workspace: &Workspace, devnet: &Devnet) -> String {
    create_profile(workspace, devnet, &format!("host-{:x}", rand::random::<u64>()), 2)
}

/// Returns the HTTP status of a read with `token`, from a server that has the certificate `api.pem`.
fn read_with_token(workspace: &Workspace, token: &Value) -> u16 {
    let certificate = Certificate::from_pem(workspace.read_file("api.pem").as_bytes()).unwrap();
    let http = Client::builder().no_proxy().tls_certs_only([certificate]).build().unwrap();
    let call = http.get(format!("{}/v1/accounts/0", token["url"].as_str().unwrap()));
    // The header makes the validator check the token on loopback too.
    let call = call.header("via", "proxy").bearer_auth(token["token"].as_str().unwrap());
    call.send().unwrap().status().as_u16()
}

#[test]
fn token_and_certificate_follow_rotations_that_another_host_made() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let retired_profile = create_stale_profile(&workspace, &devnet);
    rotate_key(&workspace, 2, "transfer");
    rotate_key(&workspace, 1, "validator");
    let save_certificate = |ledger: &str| {
        workspace
            .expect_json(0, &format!("access certificate {ledger} --validator 1 --output api.pem"))
    };
    save_certificate("--cluster net");

    let profile = create_stale_profile(&workspace, &devnet);
    let print_token = format!("access token {profile} --validator 1");
    assert_eq!(read_with_token(&workspace, &workspace.expect_json(0, &print_token)), 200);
    save_certificate(&create_stale_profile(&workspace, &devnet));
    workspace.expect_error(2, &format!("access token {retired_profile}"), "rotated or revoked");
    assert!(!workspace.run_command(&print_token).stderr.contains(STALE_WARNING));

    // Without validators, the cached epochs still give a valid token.
    devnet.kill_validators(&[0, 1, 2, 3]);
    workspace.expect_error(0, &print_token, STALE_WARNING);
    let offline_token = workspace.expect_json(0, &print_token);
    (0..4).for_each(|index| devnet.restart_validator(&workspace, index));
    wait_until_voting(&workspace, devnet.get_field(1, "api_url"));
    assert_eq!(read_with_token(&workspace, &offline_token), 200);
}

#[test]
fn reads_follow_the_committee_that_another_host_changed() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let offline_profile = create_stale_profile(&workspace, &devnet);
    rotate_key(&workspace, 1, "validator");
    let _newcomer = add_validator(&workspace, &devnet, 4);
    apply_change(&workspace, "--remove-member 0");
    let height = submit_transfer(&workspace, 1, "");
    for index in 1..5 {
        workspace.expect_json(
            0,
            &format!("balance --cluster net --account 0 --validator {index} --min-height {height}"),
        );
    }

    let run_stale_command = |command: &str| {
        let profile = create_stale_profile(&workspace, &devnet);
        let output = workspace.run_command(&format!("{command} {profile}"));
        serde_json::from_str::<Value>(output.stdout.lines().last().expect(&output.stderr)).unwrap()
    };
    for validator in [1, 4] {
        let status = run_stale_command(&format!("status --validator {validator}"));
        assert_eq!(status["validator"], validator);
        let balance = run_stale_command(&format!("balance --account 0 --validator {validator}"));
        assert!(balance["height"].as_u64() >= Some(height), "{balance}");
    }
    assert_eq!(run_stale_command("status")["validator"], 1);
    let statuses = run_stale_command("status --all")["validators"].take();
    let indices = statuses.as_array().unwrap().iter().map(|status| status["validator"].as_u64());
    assert_eq!(Vec::from_iter(indices), [None, Some(1), Some(2), Some(3), Some(4)]);

    // This profile has the URL of no validator of genesis.
    let url = workspace.expect_json(0, "access token --cluster net --validator 4")["url"].take();
    let (root, url) = (devnet.get_genesis_root(), url.as_str().unwrap());
    workspace.expect_json(
        0,
        &format!("access init-reader --dir reader --genesis-root {root} --url {url}"),
    );
    assert_eq!(workspace.expect_json(0, "access token --profile reader/profile.toml")["url"], url);

    // An epoch that no validator has confirmed is not presented as the latest.
    workspace.expect_json(0, "change propose --cluster net --freeze 1 --output change.json");
    devnet.kill_validators(&[1, 2, 3]);
    workspace.expect_error(0, &format!("change members {offline_profile}"), STALE_WARNING);
    let description = workspace.run_command(&format!("change show change.json {offline_profile}"));
    assert!(description.stdout.contains("more than two thirds"), "{}", description.stdout);
}
