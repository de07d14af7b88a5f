//! A mirror's answers equal the validators', through kills, damage, seals, lies and restarts of the ledger.

use std::io::{Read, Write};
use std::net::TcpStream;

use reqwest::blocking::Client;
use rustix::process::Signal;
use serde_json::{Value, json};
use silverbrook_types::KeyDigest;

use super::restart_evidence::{halt_ledger, restart_without_seals, start_with_backup};
use super::restart_feeds::{restart_ledger, submit_transfers_past};
use super::{CLUSTER, Load, apply_change, rotate_key, submit_transfer};
use crate::harness::{Devnet, Process, Workspace, lock_machine, wait_until};
use crate::reads::requests::{RequestSender, create_payment, create_request};

const MIRROR: &str = "mirror --data-dir mirror --listen 127.0.0.1:0 --archive-interval 1";
const RESUME: &str = " --state-dir verified";
const AS_MEMBER: &str = "--cluster net --member 1";

pub struct Mirror {
    process: Process,
    pub url: String,
}

impl Mirror {
    pub fn start(workspace: &Workspace, arguments: &str) -> Self {
        let access = if arguments.contains("--token-file") { "" } else { " --trust-loopback" };
        Self::start_with_token(workspace, &format!("{arguments}{access}"))
    }

    pub fn start_with_token(workspace: &Workspace, arguments: &str) -> Self {
        let mut process = workspace.start_command(&format!("{MIRROR} {arguments}"));
        let mut announcement = None;
        wait_until("the mirror listens", || {
            assert!(process.is_running(), "{}", process.read_log());
            announcement = process.read_log().lines().find_map(|line| line.parse::<Value>().ok());
            announcement.is_some()
        });
        Self { process, url: announcement.unwrap()["url"].as_str().unwrap().to_owned() }
    }

    pub fn get_json(&self, path: &str) -> Value {
        serde_json::from_slice(&fetch_body(&self.url, path).1).unwrap()
    }

    pub fn wait_for_height(&mut self, height: u64) {
        wait_until("the mirror is ready at the height", || {
            assert!(self.process.is_running(), "{}", self.process.read_log());
            let path = format!("/v1/accounts/0?min_height={height}&wait_ms=500");
            fetch_body(&self.url, &path).0 == 200
        });
    }

    pub fn kill(mut self) {
        self.process.send_signal(Signal::KILL);
        self.process.wait_for_exit();
    }

    pub fn list_transfers(&self, height: u64, limit: usize) -> Vec<Value> {
        let (mut entries, mut cursor) = (Vec::new(), "0-0".to_owned());
        loop {
            let query = format!("cursor={cursor}&limit={limit}&to_height={height}");
            let page = self.get_json(&format!("/v1/transfers?{query}"));
            entries.extend(page["entries"].as_array().unwrap_or_else(|| panic!("{page}")).clone());
            cursor = page["next_cursor"].as_str().unwrap().to_owned();
            if page["is_caught_up"] == true {
                return entries;
            }
        }
    }

    /// Compares the answers through `height` with those of validator 0, and all transfers with its feeds.
    fn check_answers(&mut self, devnet: &Devnet, height: u64) {
        self.wait_for_height(height);
        let validator = devnet.get_field(0, "api_url");
        let fetch_expected = |path: &str| {
            let mut response = (0, Vec::new());
            wait_until("the validator answers", || {
                response = fetch_body(validator, path);
                response.0 != 503
            });
            assert_eq!(response.0, 200, "{path}");
            response
        };
        for path in [
            format!("/v1/accounts/7/statement?to_height={height}&format=csv"),
            format!("/v1/members/0/feed?to_height={height}&limit=1000"),
            format!("/v1/headers?from=0&limit={}", height + 1),
        ] {
            assert!(fetch_body(&self.url, &path) == fetch_expected(&path), "{path}");
        }
        let mut expected = Vec::new();
        for member in 0..4 {
            let mut cursor = "0-0".to_owned();
            loop {
                let query = format!("cursor={cursor}&limit=1000&to_height={height}");
                let body = fetch_expected(&format!("/v1/members/{member}/feed?{query}")).1;
                let mut page: Value = serde_json::from_slice(&body).unwrap();
                for entry in page["entries"].as_array_mut().unwrap() {
                    let fields = entry.as_object_mut().unwrap();
                    fields.remove("is_incoming");
                    if fields.remove("is_outgoing") == Some(true.into()) {
                        expected.push(entry.take());
                    }
                }
                cursor = page["next_cursor"].as_str().unwrap().to_owned();
                if page["is_caught_up"] == true {
                    break;
                }
            }
        }
        expected.sort_by_key(|entry| (entry["height"].as_u64(), entry["index"].as_u64()));
        assert!(!expected.is_empty() && self.list_transfers(height, 37) == expected);
    }
}

fn fetch_body(url: &str, path: &str) -> (u16, Vec<u8>) {
    let http = Client::builder().no_proxy().tls_certs_only([]).timeout(None).build().unwrap();
    let response = http.get(format!("{url}{path}")).send().unwrap();
    (response.status().as_u16(), response.bytes().unwrap().into())
}

/// Waits until the mirror's archives replay through `height`.
fn verify_archives(workspace: &Workspace, devnet: &Devnet, height: u64, flags: &str) -> Value {
    let files = "--genesis-file mirror/genesis/genesis.json --archive mirror/archives";
    let command =
        format!("history verify --genesis-root {} {files}{flags}", devnet.get_genesis_root());
    let mut report = Value::Null;
    wait_until("the archives hold the height", || {
        report = workspace.run_command(&command).stdout.parse::<Value>().unwrap_or_default();
        report["replayed"] == true && report["last_height"].as_u64() >= Some(height)
    });
    report
}

#[test]
fn mirror_equals_the_validators_after_kills_seals_and_damage() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let mut mirror = Mirror::start(&workspace, AS_MEMBER);
    let load = Load::start(&workspace, 10);
    for (member, key) in [(1, "transfer"), (2, "validator")] {
        mirror.wait_for_height(rotate_key(&workspace, member, key)["height"].as_u64().unwrap());
        verify_archives(&workspace, &devnet, 1, RESUME);
        mirror.kill();
        mirror = Mirror::start(&workspace, AS_MEMBER);
    }
    load.check_results(&workspace);
    apply_change(&workspace, "--freeze 2");
    devnet.kill_validators(&[1]);
    let transfer = format!("transfer {CLUSTER} --from 0 --to 7 --amount 1 --reference =1+1");
    let height = workspace.expect_json(0, &transfer)["height"].as_u64().unwrap();
    mirror.check_answers(&devnet, height);
    let (resumed, whole) = (
        verify_archives(&workspace, &devnet, height, RESUME),
        verify_archives(&workspace, &devnet, height, ""),
    );
    assert!(resumed["resumed_height"].is_u64() && whole["resumed_height"].is_null());
    assert!(
        ["last_height", "operation_count", "state_root"]
            .iter()
            .all(|key| resumed[key] == whole[key])
    );
    let audit = format!("audit --genesis-root {} --timeout 300", devnet.get_genesis_root());
    workspace.expect_json(0, &format!("{audit} --url {} --min-height {height}", mirror.url));

    let expected = mirror.list_transfers(height, 10_000);
    let dump = format!("history dump --data-dir mirror --to-height {height}");
    let check_dump = || {
        let lines = workspace.run_command(&format!("{dump} --format jsonl")).stdout;
        assert!(lines.lines().map(|line| line.parse::<Value>().unwrap()).eq(expected.clone()));
    };
    check_dump();
    let summary = workspace.expect_json(0, &format!("{dump} --output all.csv"));
    assert_eq!(summary["transfer_count"], expected.len());
    assert!(workspace.read_file("all.csv").ends_with(",0,7,1,'=1+1,false,applied,\n"));
    workspace.expect_error(1, &format!("{dump}0000"), "but the mirror is at height");

    mirror.kill();
    let history = std::fs::read_dir(workspace.get_path("mirror/store/history")).unwrap();
    let paths = history.map(|entry| entry.unwrap().path());
    let path = paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = std::fs::read(&path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    check_dump();
    std::fs::rename(workspace.get_path("mirror/archives"), workspace.get_path("kept")).unwrap();
    workspace.expect_error(1, &dump, "no archive in mirror/archives has it");
    mirror = Mirror::start(&workspace, AS_MEMBER);
    mirror.check_answers(&devnet, submit_transfer(&workspace, 0, ""));

    let history = workspace.expect_json(0, "change history --cluster net");
    let [rotation, _, freeze] = &history["changes"].as_array().unwrap()[..] else {
        panic!("{history}");
    };
    assert_eq!(rotation["approvers"][0]["member"], 1);
    assert_eq!((&freeze["authority"], &freeze["epoch"]), (&json!("quorum"), &json!(3)));
    assert!(freeze["approvers"].as_array().unwrap().len() >= 3);
    assert!(freeze["description"][0].as_str().unwrap().starts_with("Freeze member 2"));

    // Without validators, a lost store returns from the archives, and no balance is served.
    drop(mirror);
    devnet.kill_validators(&[0, 3]);
    std::fs::remove_dir_all(workspace.get_path("mirror/store")).unwrap();
    mirror = Mirror::start(&workspace, "--cluster net --archive-dir kept");
    wait_until("the archives are replayed", || {
        mirror.get_json("/v1/status")["heights"]["finalized"].as_u64() >= Some(height)
    });
    assert!(mirror.list_transfers(height, 10_000) == expected);
    assert_eq!(mirror.get_json("/v1/accounts/0")["code"], "not_ready");
    assert_eq!(mirror.get_json("/ready")["code"], "not_ready");
}

#[test]
fn mirror_moves_aside_the_heights_that_a_restart_discards() {
    for (lost, is_running) in [(&[0, 1, 2, 3][..], true), (&[0, 1, 2, 3], false), (&[], true)] {
        let (_machine, workspace) = (lock_machine(), Workspace::new());
        let (mut devnet, _) = start_with_backup(&workspace);
        let mut mirror = Mirror::start(&workspace, AS_MEMBER);
        let height = submit_transfer(&workspace, 0, "");
        mirror.wait_for_height(height);
        verify_archives(&workspace, &devnet, height, "");
        let cursor = mirror.get_json("/v1/transfers")["next_cursor"].take();
        let mirror = is_running.then_some(mirror);
        restart_ledger(&workspace, &mut devnet, height, lost);
        let height = submit_transfers_past(&workspace, height + 2);
        let mut mirror = mirror.unwrap_or_else(|| Mirror::start(&workspace, AS_MEMBER));
        mirror.check_answers(&devnet, height);
        verify_archives(&workspace, &devnet, height, "");
        let page = mirror.get_json(&format!("/v1/transfers?cursor={}", cursor.as_str().unwrap()));
        assert_eq!(page["code"] == "history_discarded", !lost.is_empty(), "{page}");
        assert_eq!(has_discarded_data(&workspace), !lost.is_empty());
        assert!(!mirror.process.read_log().contains("ERROR"), "{}", mirror.process.read_log());
    }
}

#[test]
fn mirror_follows_a_restart_while_a_download_is_stalled() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let mut mirror = Mirror::start(&workspace, AS_MEMBER);
    // The statement exceeds the buffers of the socket and the server.
    workspace.write_file(
        "rows.csv",
        format!("offset_ms,from,to,amount\n{}", "0,0,7,1\n".repeat(100_000)),
    );
    workspace.expect_json(0, &format!("bench {CLUSTER} --transfers rows.csv"));
    let height = submit_transfer(&workspace, 0, "");
    mirror.wait_for_height(height);
    let mut download = TcpStream::connect(mirror.url.trim_start_matches("http://")).unwrap();
    let request = "GET /v1/accounts/0/statement?format=csv HTTP/1.1\r\nhost: localhost\r\n\r\n";
    download.write_all(request.as_bytes()).unwrap();
    let mut status_line = [0; 12];
    download.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200");

    restart_ledger(&workspace, &mut devnet, height, &[0, 1, 2, 3]);
    submit_transfer(&workspace, 0, "");
    wait_until("the mirror discards the heights", || {
        assert!(mirror.process.is_running(), "{}", mirror.process.read_log());
        has_discarded_data(&workspace)
    });
}

fn has_discarded_data(workspace: &Workspace) -> bool {
    let mut entries = std::fs::read_dir(workspace.get_path("mirror/store")).unwrap();
    entries.any(|entry| entry.unwrap().file_name().to_string_lossy().starts_with("discarded-"))
}

#[test]
fn mirror_follows_a_restart_that_discards_a_seal_only_after_its_operator_confirms() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let mut mirror = Mirror::start(&workspace, AS_MEMBER);
    rotate_key(&workspace, 2, "transfer");
    let height = submit_transfer(&workspace, 0, "");
    mirror.wait_for_height(height);
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    restart_without_seals(&workspace, &mut devnet);
    assert_eq!(mirror.process.wait_for_exit(), Some(1));
    assert!(mirror.process.read_log().contains("discarded a seal"));
    for entry in std::fs::read_dir(workspace.get_path("net")).unwrap().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with("epochs-") || name.starts_with("verified-") {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
    let height = submit_transfers_past(&workspace, height);
    Mirror::start(&workspace, AS_MEMBER).check_answers(&devnet, height);
    assert!(has_discarded_data(&workspace));
}

#[test]
fn mirror_needs_an_admitted_key_and_guards_its_own_routes() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --hosts 0.0.0.0 --only 0-3");
    let height = submit_transfer(&workspace, 0, "");
    let urls = [0, 1, 2, 3].map(|index| devnet.get_field(index, "api_url")).join(" --url ");
    let urls = urls.replace("http:", "https:");
    let create = format!("access init-reader --dir auditor --url {urls} --genesis-root");
    let key = workspace.expect_json(0, &format!("{create} {}", devnet.get_genesis_root()));
    let command = "mirror --profile auditor/profile.toml";
    workspace.expect_error(
        2,
        &format!("{command} --data-dir a --listen 0.0.0.0:0"),
        "--token-file",
    );
    let validator_data = format!("--data-dir {}", devnet.get_field(0, "data_dir"));
    let misuse = format!("{command} {validator_data} --listen 127.0.0.1:0");
    workspace.expect_error(2, &misuse, "expected an empty directory");

    let mut mirror = Mirror::start(&workspace, "--profile auditor/profile.toml");
    wait_until("/ready names the missing admission", || {
        mirror.get_json("/ready")["detail"].as_str().unwrap().contains("[access.readers]")
    });
    let table = format!("[access.readers]\nauditor = {}", key["reader_key"]);
    let config = workspace.read_file("net/validator-1/node.toml");
    workspace.write_file("net/validator-1/node.toml", config.replace("[access.readers]", &table));
    devnet.send_signal(1, Signal::HUP);
    mirror.wait_for_height(height);
    let http = Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let read = |mirror: &Mirror| http.get(format!("{}/v1/transfers", mirror.url));
    assert_eq!(read(&mirror).header("via", "proxy").send().unwrap().status(), 401);

    drop(mirror);
    let token_path = workspace.get_path("token");
    std::fs::write(&token_path, "ab".repeat(32)).unwrap();
    std::fs::set_permissions(token_path, std::os::unix::fs::PermissionsExt::from_mode(0o600))
        .unwrap();
    let mirror = Mirror::start(&workspace, "--profile auditor/profile.toml --token-file token");
    wait_until("the mirror is ready", || fetch_body(&mirror.url, "/ready").0 == 200);
    assert_eq!(read(&mirror).send().unwrap().status(), 401);
    assert_eq!(read(&mirror).bearer_auth("ac".repeat(32)).send().unwrap().status(), 401);
    assert_eq!(read(&mirror).bearer_auth("ab".repeat(32)).send().unwrap().status(), 200);
}

#[cfg(feature = "adversary")]
#[test]
fn mirror_equals_the_honest_validators_although_one_lies() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --byzantine lying-reads:1");
    let _load = Load::start(&workspace, 10);
    let mut mirror = Mirror::start(&workspace, AS_MEMBER);
    for _ in 0..5 {
        mirror.wait_for_height(submit_transfer(&workspace, 0, ""));
        mirror.kill();
        std::fs::remove_dir_all(workspace.get_path("mirror")).unwrap();
        mirror = Mirror::start(&workspace, AS_MEMBER);
    }
    mirror.check_answers(&devnet, submit_transfer(&workspace, 0, ""));
}

#[test]
fn status_of_a_mirror_names_a_failing_search_for_repeated_keys() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    std::fs::create_dir(workspace.get_path("mirror")).unwrap();
    std::os::unix::fs::symlink("../volume", workspace.get_path("mirror/keys")).unwrap();
    let mirror = Mirror::start(&workspace, AS_MEMBER);
    wait_until("the status names the search", || {
        mirror.get_json("/v1/status")["failing_tasks"] == json!(["key_search"])
    });
}

#[test]
fn mirror_detects_a_key_that_paid_twice() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let mirror = Mirror::start(&workspace, AS_MEMBER);
    let (sender, mut height) = (RequestSender::new(&workspace, &devnet, 0), 0);
    for _ in 0..2 {
        let call = create_payment(Some(KeyDigest::compute("test", &0)), "INV-1");
        height = sender.send_request(0, &create_request(call, height, 110_000)).unwrap().unwrap();
    }
    let message = format!("at height {height} repeats an idempotency key");
    wait_until("the mirror reports the repeat", || mirror.process.read_log().contains(&message));
    mirror.kill();
    let mut mirror = Mirror::start(&workspace, AS_MEMBER);
    mirror.wait_for_height(submit_transfer(&workspace, 0, ""));
    wait_until("the status counts the repeat after a restart", || {
        let status = fetch_body(&mirror.url, "/v1/status").1;
        String::from_utf8_lossy(status.as_ref()).contains(r#""repeated_key_count":1,"#)
    });
}
