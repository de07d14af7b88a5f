use rustix::process::Signal;
use serde_json::json;
use silverbrook_api::paths;
use silverbrook_client::Endpoint;
use silverbrook_types::{Epoch, EpochPage};

use super::{
    CLUSTER, Load, apply_change, audit_ledger, create_profile, submit_transfer, wait_until_voting,
};
use crate::gateway::{CREATE, start_gateway};
use crate::harness::{Devnet, Process, Workspace, find_free_ports, lock_machine, wait_until};

#[test]
fn members_join_and_leave_under_load() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let load = Load::start(&workspace, 10);
    workspace.expect_json(
        0,
        &format!(
            "change join --dir net/validator-4 --name Newcomer --genesis-root {}",
            devnet.get_genesis_root()
        ),
    );
    let proposal = workspace.expect_json(0, "change propose --cluster net --add-member net/validator-4/member.json --output change.json");
    assert_eq!(proposal["required_approvals"], 3);
    assert!(
        workspace
            .run_command("change show change.json")
            .stdout
            .contains("Add the member \"Newcomer\"")
    );
    std::fs::create_dir(workspace.get_path("approvals")).unwrap();
    let apply = format!("change apply change.json {CLUSTER} --approvals approvals");
    for index in 0..3 {
        workspace.expect_error(2, &apply, &format!("has {index} approvals, but needs 3"));
        workspace.expect_json(0, &format!("change approve change.json --admin-key net/validator-{index}/admin.key --output approvals/{index}.json"));
    }
    workspace.expect_json(0, &apply);

    let port = find_free_ports(2).unwrap();
    let url = move_validator(&workspace, 0, 4, port);
    let _newcomer = workspace.start_command("node --config net/validator-4/node.toml");
    wait_until_voting(&workspace, &url);
    apply_change(&workspace, "--remove-member 1 --set batch_interval_ms=120");
    wait_until("the removed validator exits", || !devnet.is_running(1));
    load.check_results(&workspace);

    // Validators 0, 2 and 4 are a quorum only if 1 no longer counts and 4 does.
    devnet.kill_validators(&[3]);
    submit_transfer(&workspace, 1, "");
    workspace.expect_json(0, "change propose --cluster net --remove-member 0 --output change.json");
    workspace.expect_error(1, &format!("change apply change.json {CLUSTER}"), "no working quorum");

    apply_change(&workspace, "--freeze 1");
    let frozen =
        workspace.expect_json(1, "transfer --cluster net --from 1 --to 0 --amount 1 --timeout 20");
    assert_eq!(frozen["status"], "expired");
    assert_eq!(
        workspace.expect_json(1, &format!("open-account {CLUSTER} --member 4"))["status"],
        "quota_exceeded"
    );
    apply_change(&workspace, "--set-quota 4=1 --unfreeze 1");
    workspace.expect_json(0, &format!("open-account {CLUSTER} --member 4"));
    submit_transfer(&workspace, 1, "");
    workspace.expect_json(0, &format!("balances {CLUSTER} --at-height 1 --output past.csv"));
    workspace.expect_json(
        0,
        &format!("balances {CLUSTER} --validator 4 --min-height 1 --output now.csv"),
    );
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn running_gateway_pays_after_every_validator_of_genesis_has_been_replaced() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let (_gateway, caller) = start_gateway(&workspace, CREATE);
    let body = json!({ "transfers": [{ "from": 0, "to": 1, "amount": "5" }] });
    let first_result = caller.post_json("/v1/transfers", "first", &body);
    let _newcomers = [0, 1, 2, 3].map(|index| {
        let newcomer = add_validator(&workspace, &devnet, index + 4);
        apply_change(&workspace, &format!("--remove-member {index}"));
        wait_until("the removed validator exits", || !devnet.is_running(index));
        let result = caller.post_json("/v1/transfers", &format!("key-{index}"), &body);
        assert_eq!(result["results"][0]["status"], "applied", "without {index}: {result}");
        newcomer
    });
    assert_eq!(caller.post_json("/v1/transfers", "first", &body), first_result);
    // An answer without a proof needs the agreement of validators that joined later.
    let statement = caller.get_json("/v1/accounts/0/statement");
    assert_eq!(statement["entries"].as_array().map(Vec::len), Some(5), "{statement}");
    workspace.expect_json(0, "statement --cluster net --account 0 --output statement.json");
    let url = workspace.expect_json(0, "access token --cluster net")["url"].take();
    let source =
        format!("--genesis-root {} --url {}", devnet.get_genesis_root(), url.as_str().unwrap());
    let height = submit_transfer(&workspace, 0, "");
    workspace.expect_json(0, &format!("audit {source} --min-height {height} --timeout 300"));

    // A host that knows only genesis needs the address of one running validator, at any index.
    let read_config = |index| -> toml::Table {
        workspace.read_file(&format!("net/validator-{index}/node.toml")).parse().unwrap()
    };
    let mut template = read_config(0);
    template["peers"][0] = read_config(7)["peer_listen"].clone();
    workspace.write_file("net/validator-0/node.toml", template.to_string());
    let _newcomer = add_validator(&workspace, &devnet, 8);
    devnet.manifest["validators"][0]["api_url"] = url;
    let profile = create_profile(&workspace, &devnet, "stale", 1);
    workspace
        .expect_json(0, &format!("transfer {profile} --from 1 --to 0 --amount 1 --timeout 300"));
}

#[test]
fn peers_and_clients_follow_validators_that_move() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    // Neither has the other's new address in its configuration.
    for index in [2, 3] {
        devnet.send_signal(index, Signal::TERM);
        let url = move_validator(&workspace, index, index, find_free_ports(2).unwrap());
        devnet.restart_validator(&workspace, index);
        wait_until_voting(&workspace, &url);
    }
    devnet.kill_validators(&[1]);
    let height = submit_transfer(&workspace, 0, "");
    workspace.expect_json(
        0,
        &format!("balance {CLUSTER} --account 0 --validator 3 --min-height {height}"),
    );
    assert_eq!(workspace.get_status()["epoch"], 0);
}

#[test]
fn sighup_publishes_a_new_address_without_a_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let endpoint = Endpoint::new(devnet.get_field(0, "api_url")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // The second record must replace the first.
    for _ in 0..2 {
        let url = move_validator(&workspace, 3, 3, find_free_ports(2).unwrap());
        devnet.send_signal(3, Signal::HUP);
        wait_until("validator 0 serves the new address of validator 3", || {
            let path = paths::format_epochs(Epoch(0));
            let page: EpochPage =
                runtime.block_on(endpoint.get_borsh(&path, EpochPage::MAX_BYTES)).unwrap();
            let mut records = page.addresses.iter().filter(|record| record.signer.0 == 3);
            records.any(|record| record.value.api_url.as_ref() == Some(&url))
        });
        wait_until("a command has learned that address", || {
            let token = workspace.expect_json(0, "access token --cluster net --validator 3");
            token["url"] == url.replace("http:", "https:")
        });
    }
    assert!(devnet.is_running(3));
}

#[test]
fn past_balances_are_the_same_from_validators_and_archives_across_quota_changes() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let read_balances = |arguments: String| {
        workspace.expect_json(0, &format!("balances {CLUSTER} {arguments} --output balances.csv"));
        workspace.read_file("balances.csv")
    };
    let samples = [3, 2, 1].map(|quota| {
        apply_change(&workspace, &format!("--set-quota 0={quota}"));
        workspace.expect_json(0, &format!("open-account {CLUSTER} --member 0"));
        let height = submit_transfer(&workspace, 0, "");
        (height, read_balances(format!("--validator 0 --min-height {height}")))
    });
    // It starts after the first change and the account that was opened under it.
    let export = "history export --config net/validator-0/node.toml --output late.archive";
    workspace.expect_json(0, &format!("{export} --from-height {}", samples[0].0));
    for (height, expected) in samples {
        for source in ["", " --archive late.archive"] {
            assert_eq!(read_balances(format!("--at-height {height}{source}")), expected);
        }
    }
}

#[test]
fn devnet_resumes_with_an_added_validator_and_without_a_removed_one() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    apply_change(&workspace, "--remove-member 1");
    wait_until("the removed validator exits", || !devnet.is_running(1));
    let root = devnet.get_genesis_root();
    workspace.expect_json(
        0,
        &format!("change join --dir net/validator-4 --name Newcomer --genesis-root {root}"),
    );
    apply_change(&workspace, "--add-member net/validator-4/member.json");
    let url = move_validator(&workspace, 0, 4, find_free_ports(2).unwrap());
    drop(devnet);
    let devnet = workspace.start_devnet("--accounts 8");
    submit_transfer(&workspace, 1, "");
    wait_until_voting(&workspace, &url);
    devnet.kill_validators(&[3]);
    submit_transfer(&workspace, 1, "");
}

#[cfg(feature = "adversary")]
#[test]
fn seal_switches_the_rules_once_a_quorum_has_upgraded() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let linked = |amount| {
        format!("transfer {CLUSTER} --from 0 --to 1 --amount {amount} --link 0:2:1 --link 0:3:1")
    };
    workspace
        .expect_json(0, "change propose --cluster net --rules-version 1000 --output change.json");
    let apply = format!("change apply change.json {CLUSTER}");
    let start_upgraded = |index| {
        let process =
            devnet.start_validator(&workspace, index, &["env", "SILVERBROOK_TEST_RULES=1"]);
        wait_until_voting(&workspace, devnet.get_field(index, "api_url"));
        process
    };
    let _upgraded = [0, 1, 2].map(|index| {
        workspace.expect_error(1, &apply, "no working quorum");
        devnet.kill_validators(&[index]);
        workspace.expect_json(0, &linked(index + 1));
        start_upgraded(index)
    });
    workspace.expect_error(1, &apply, "--without-validator 3");
    workspace.expect_json(0, &format!("{apply} --without-validator 3"));
    wait_until("the old release stops", || !devnet.is_running(3));
    assert!(workspace.read_file("net/validator-3/node.log").contains("install a later release"));
    workspace.expect_error(2, &linked(4), "has 3 operations");
    let _last = start_upgraded(3);
    audit_ledger(&workspace, &devnet, 3);
}

/// Admits the member `index`, and returns its validator once that votes.
pub fn add_validator(workspace: &Workspace, devnet: &Devnet, index: usize) -> Process {
    let (directory, root) = (format!("net/validator-{index}"), devnet.get_genesis_root());
    let join =
        format!("change join --dir {directory} --name Newcomer{index} --genesis-root {root}");
    workspace.expect_json(0, &join);
    apply_change(workspace, &format!("--add-member {directory}/member.json"));
    let url = move_validator(workspace, 0, index, find_free_ports(2).unwrap());
    let process = workspace.start_command(&format!("node --config {directory}/node.toml"));
    wait_until_voting(workspace, &url);
    process
}

/// Writes the configuration of validator `target` as that of `source`, with published addresses on
/// `port` and the next. Returns the API's URL.
pub fn move_validator(workspace: &Workspace, source: usize, target: usize, port: u16) -> String {
    let mut config: toml::Table =
        workspace.read_file(&format!("net/validator-{source}/node.toml")).parse().unwrap();
    let [api_address, peer_address] = [port, port + 1].map(|port| format!("127.0.0.1:{port}"));
    let url = format!("http://{api_address}");
    config["advertise"] =
        format!("{{ api_url = {url:?}, peer_address = {peer_address:?} }}").parse().unwrap();
    (config["api_listen"], config["peer_listen"]) = (api_address.into(), peer_address.into());
    workspace.write_file(&format!("net/validator-{target}/node.toml"), config.to_string());
    url
}
