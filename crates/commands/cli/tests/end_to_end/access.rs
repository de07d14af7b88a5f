//! A validator that listens beyond loopback serves accounts only to members and admitted readers.

use std::fs::File;
use std::os::unix::fs::PermissionsExt;

use reqwest::Certificate;
use reqwest::blocking::{Client, RequestBuilder};
use rustix::process::Signal;
use serde_json::Value;
use silverbrook_api::GrantQuery;
use silverbrook_types::{AccountId, GrantCondition, GrantFilter, MemberIndex, encode};

use crate::epochs::{apply_change, submit_transfer};
use crate::gateway::{CREATE, start_gateway};
use crate::harness::{Workspace, lock_machine, wait_until};
use crate::reads::write_profile;

const PUBLIC_PATHS: &[&str] = &[
    "/health",
    "/metrics",
    "/ready",
    "/v1/audit-bundle",
    "/v1/changes",
    "/v1/epochs",
    "/v1/genesis",
    "/v1/headers",
    "/v1/history-path/by-evidence",
    "/v1/members",
    "/v1/status",
    "/v1/status/activity",
    "/v1/tls-certificate",
];

fn send_call(call: RequestBuilder) -> (u16, String) {
    let response = call.send().unwrap();
    (response.status().as_u16(), response.text().unwrap())
}

#[test]
fn ledger_beyond_loopback_admits_members_and_readers_over_tls() {
    let (_lock, workspace) = (lock_machine(), Workspace::new());
    // Not a loopback address, so clients use TLS, but a connection to it stays on this host.
    let devnet = workspace.start_devnet("--accounts 8 --hosts 0.0.0.0 --only 0-3");
    let (root, url) = (devnet.get_genesis_root(), devnet.get_field(1, "api_url"));
    let tls_url = url.replace("http:", "https:");
    workspace.expect_json(0, "transfer --cluster net --from 1 --to 2 --amount 5");
    workspace.expect_json(0, &format!("export-proof --url {url} --output bundle --timeout 300"));
    workspace.expect_json(0, &format!("audit --genesis-root {root} --url {tls_url}"));

    workspace.expect_json(0, "access certificate --cluster net --validator 1 --output api.pem");
    let certificate = Certificate::from_pem(workspace.read_file("api.pem").as_bytes()).unwrap();
    let http = Client::builder().no_proxy().tls_certs_only([certificate]).build().unwrap();
    for base_url in [url, &tls_url] {
        check_public_paths(&http, base_url);
    }
    let read_account = |token_arguments: &str| {
        let token = workspace.expect_json(0, &format!("access token {token_arguments}"));
        let call = http.get(format!("{tls_url}/v1/accounts/1"));
        send_call(call.bearer_auth(token["token"].as_str().unwrap()))
    };
    assert_eq!(read_account("--cluster net --validator 1").0, 200);
    assert!(read_account("--cluster net --validator 0").1.contains("for another validator"));

    let create = format!("access init-reader --dir auditor --url {tls_url} --genesis-root");
    workspace.expect_error(2, &format!("{create} {}", "0".repeat(64)), "has the genesis root");
    let reader_key = workspace.expect_json(0, &format!("{create} {root}"))["reader_key"].take();
    let profile = "--profile auditor/profile.toml";
    let balance = format!("balance {profile} --account 1 --min-height 1");
    workspace.expect_error(1, &format!("{balance} --timeout 3600"), "[access.readers]");

    let config = workspace.read_file("net/validator-1/node.toml");
    let reload_readers = |entries: &str, expected_status: u16| {
        let table = format!("[access.readers]\n{entries}");
        workspace
            .write_file("net/validator-1/node.toml", config.replace("[access.readers]", &table));
        devnet.send_signal(1, Signal::HUP);
        wait_until("the readers are reloaded", || read_account(profile).0 == expected_status);
    };
    reload_readers(&format!("auditor = {reader_key}"), 200);
    assert_eq!(workspace.expect_json(0, &balance)["balance"], "999999995");
    workspace.expect_json(0, &format!("balances {profile} --output balances.csv"));
    // The profile lists only validator 1, whose unproved answer is enough only for its own member.
    let statement = "statement --account 1 --profile";
    workspace.expect_error(1, &format!("{statement} auditor/profile.toml"), "has no proof");
    workspace.expect_json(0, &format!("{statement} auditor/profile.toml --validator 1"));
    for (member, expected_code) in [(0, 1), (1, 0)] {
        let key = format!("transfer_key_file = \"../net/validator-{member}/transfer.key\"");
        let text = workspace.read_file("auditor/profile.toml");
        let text = text.replace("reader_key_file = \"reader.key\"", &key);
        workspace.write_file("auditor/member.toml", text);
        let output = workspace.run_command(&format!("{statement} auditor/member.toml"));
        assert_eq!(output.code, expected_code, "member {member}: {}", output.stderr);
    }
    reload_readers("", 401);

    let text = workspace.read_file("auditor/profile.toml");
    let text = text.replace(&tls_url, devnet.get_field(2, "api_url"));
    workspace.write_file("auditor/profile.toml", text);
    workspace.expect_error(1, &format!("status {profile}"), "belongs to another validator");
}

#[test]
fn system_root_stands_in_for_a_validator_only_at_a_proxy_url() {
    let workspace = Workspace::new();
    workspace.run_command("devnet --dir net --validators 1 --accounts 2 --generate-only");
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    workspace.write_file("tls.crt", identity.cert.pem());
    workspace.write_file("tls.key", identity.signing_key.serialize_pem());
    let mut manifest: Value =
        serde_json::from_str(&workspace.read_file("net/cluster.json")).unwrap();
    let mut set_url = |url: String| {
        manifest["validators"][0]["api_url"] = url.into();
        workspace.write_file("net/cluster.json", manifest.to_string());
    };
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    set_url(format!("http://{}", silent.local_addr().unwrap()));
    // A gateway is the TLS server here. Its refusal shows that the token has reached it.
    let (_process, caller) =
        start_gateway(&workspace, &format!("{CREATE} --tls-certificate tls.crt --tls-key tls.key"));
    for (fragment, expected) in [("", "append #proxy"), ("#proxy", "token of this gateway")] {
        set_url(format!("{}{fragment}", caller.url));
        let mut command = workspace.build_command("status --cluster net --timeout 300");
        let stderr = command.env("SSL_CERT_FILE", "tls.crt").output().unwrap().stderr;
        assert!(String::from_utf8_lossy(&stderr).contains(expected), "{expected}");
    }
    workspace.expect_error(2, "access token --cluster net --days 32", "at most 31 days");

    let file = File::create(workspace.get_path("token.json")).unwrap();
    file.set_permissions(PermissionsExt::from_mode(0o644)).unwrap();
    let mut command = workspace.build_command("access token --cluster net");
    assert!(command.stdout(file.try_clone().unwrap()).status().unwrap().success());
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

/// Calls every documented route without a token.
fn check_public_paths(http: &Client, base_url: &str) {
    let (_, text) = send_call(http.get(format!("{base_url}/openapi.json")));
    let document: Value = serde_json::from_str(&text).unwrap();
    let mut public_paths = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let url = format!("{base_url}{path}?wait_ms=0");
            let (status, _) = send_call(http.request(method.to_uppercase().parse().unwrap(), url));
            assert_eq!(status == 401, operation["security"].is_null(), "{path}");
            public_paths.extend((status != 401).then_some(path));
        }
    }
    public_paths.sort();
    assert_eq!(public_paths, PUBLIC_PATHS);
    assert_eq!(send_call(http.get(base_url)).0, 200);
    let local_call =
        http.get(format!("{}/v1/accounts/1", base_url.replace("0.0.0.0", "127.0.0.1")));
    assert_eq!(send_call(local_call).0, 401);
}

#[test]
fn removed_member_empties_its_accounts_and_reads_only_its_own_on_every_route() {
    let (_lock, workspace) = (lock_machine(), Workspace::new());
    let devnet =
        workspace.start_devnet_of_size(5, "--accounts 10 --set access.trust_loopback=false");
    let (url, profile) = (devnet.get_field(0, "api_url"), write_profile(&workspace, &devnet, 3));
    let urls = format!("{:?}]", devnet.get_field(3, "api_url"));
    let all_urls = urls.replace(']', &format!(", {:?}]", devnet.get_field(4, "api_url")));
    let path = "member-3/profile.toml";
    workspace.write_file(path, workspace.read_file(path).replace(&urls, &all_urls));
    let token = workspace.expect_json(0, &format!("access token {profile} --validator 0"));
    let http = Client::builder().no_proxy().tls_certs_only([]).timeout(None).build().unwrap();
    let create_call = |method: &str, path: &str| {
        let call = http.request(method.to_uppercase().parse().unwrap(), format!("{url}{path}"));
        call.bearer_auth(token["token"].as_str().unwrap())
    };
    let waiting = create_call("get", "/v1/accounts/1?min_height=999&wait_ms=20000");
    let waiting = std::thread::spawn(|| send_call(waiting));
    apply_change(&workspace, "--remove-member 3");
    let transfer = format!("transfer {profile} --from 3 --to 1 --amount 5 --timeout 300");
    let height = workspace.expect_json(0, &format!("{transfer} --key last"))["height"].take();
    workspace.expect_json(0, &transfer.replace("5 --timeout", "6 --timeout"));
    for read in ["balance --account 3", "statement --account 3", "feed", "grant list --role owner"]
    {
        workspace.expect_json(0, &format!("{read} {profile} --timeout 300"));
    }
    assert_ne!(waiting.join().unwrap().0, 200);
    assert_eq!(
        send_call(create_call("get", &format!("/v1/accounts/3?min_height={height}"))).0,
        200
    );

    let shared_paths =
        ["/v1/requests", "/v1/certificate", "/v1/finalized", "/v1/heights", "/v1/grants/proof"];
    let document: Value = send_call(create_call("get", "/openapi.json")).1.parse().unwrap();
    for (template, operations) in document["paths"].as_object().unwrap() {
        if !PUBLIC_PATHS.iter().chain(&shared_paths).any(|path| path == template) {
            let path = template.replace("{member}", "1").replace("{account}", "1");
            let method = operations.as_object().unwrap().keys().next().unwrap();
            assert_eq!(
                send_call(create_call(method, &path.replace(['{', '}'], ""))).0,
                401,
                "{path}"
            );
        }
    }
    let read_grants = |owner, account| {
        let (condition, accounts) =
            (GrantCondition::Owner(MemberIndex(owner)), Some(vec![AccountId(account)]));
        let filter = GrantFilter { condition, start: Default::default(), limit: 1 };
        let call =
            create_call("post", "/v1/grants/proof").body(encode(&GrantQuery { filter, accounts }));
        call.send().unwrap().status()
    };
    assert_eq!([read_grants(3, 3), read_grants(1, 3), read_grants(3, 1)], [200, 401, 401]);
}

#[test]
fn read_that_waits_during_the_revocation_of_its_reader_gets_401() {
    let (_lock, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --set access.trust_loopback=false");
    let (root, url) = (devnet.get_genesis_root(), devnet.get_field(1, "api_url"));
    let create = format!("access init-reader --dir auditor --url {url} --genesis-root {root}");
    let entry =
        format!("[access.readers]\nauditor = {}", workspace.expect_json(0, &create)["reader_key"]);
    let token = workspace.expect_json(0, "access token --profile auditor/profile.toml");
    let http = Client::builder().no_proxy().tls_certs_only([]).timeout(None).build().unwrap();
    let create_read = |query: &str| {
        http.get(format!("{url}/v1/accounts/0?{query}"))
            .bearer_auth(token["token"].as_str().unwrap())
    };
    let config = workspace.read_file("net/validator-1/node.toml");
    let reload_config = |text: &str, expected_status| {
        workspace.write_file("net/validator-1/node.toml", text);
        devnet.send_signal(1, Signal::HUP);
        wait_until("the readers change", || send_call(create_read("")).0 == expected_status);
    };
    reload_config(&config.replace("[access.readers]", &entry), 200);
    let height = submit_transfer(&workspace, 0, "");
    let waiting = create_read(&format!("min_height={}&wait_ms=60000", height + 2));
    let waiting = std::thread::spawn(|| send_call(waiting));
    submit_transfer(&workspace, 0, "");
    reload_config(&config, 401);
    submit_transfer(&workspace, 0, "");
    assert_eq!(waiting.join().unwrap().0, 401);
}
