//! A mirror's token, its readiness and its own key.

use std::io::Write;

use reqwest::blocking::Client;
use rustix::process::Signal;
use serde_json::Value;

use super::write_profile;
use crate::epochs::{rotate_key, submit_transfer};
use crate::harness::{Process, Workspace, find_free_ports, lock_machine, wait_until};

struct MirrorCaller {
    http: Client,
    address: String,
}

impl MirrorCaller {
    /// Also returns the command of a mirror with the default access.
    fn new(profile: &str) -> (Self, String) {
        let address = format!("127.0.0.1:{}", find_free_ports(1).unwrap());
        let command = format!("mirror {profile} --data-dir mirror --listen {address}");
        let http = Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        (Self { http, address }, command)
    }

    fn start(workspace: &Workspace, profile: &str) -> (Self, Process) {
        let (caller, command) = Self::new(profile);
        let process = workspace.start_command(&command);
        caller.wait_for_status("/ready", "", 200);
        (caller, process)
    }

    /// The status is 0 without a response.
    fn get_text(&self, path: &str, token: &str) -> (u16, String) {
        let response =
            self.http.get(format!("http://{}{path}", self.address)).bearer_auth(token).send();
        response
            .map_or_else(|_| Default::default(), |it| (it.status().as_u16(), it.text().unwrap()))
    }

    #[track_caller]
    fn wait_for_status(&self, path: &str, token: &str, status: u16) {
        wait_until(&format!("{path} gives {status}"), || self.get_text(path, token).0 == status);
    }

    fn wait_for_height(&self, height: u64) {
        wait_until("the mirror has the height", || {
            let status = self.get_text("/v1/status", "").1.parse::<Value>().unwrap_or_default();
            status["heights"]["finalized"].as_u64() >= Some(height)
        });
    }
}

#[test]
fn mirror_on_loopback_needs_its_current_token_on_every_route_that_shows_an_account() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (mirror, _process) =
        MirrorCaller::start(&workspace, &write_profile(&workspace, &devnet, 0));
    assert_eq!(mirror.get_text("/v1/transfers?wait_ms=0", "").0, 401);
    let document: Value = mirror.get_text("/openapi.json", "").1.parse().unwrap();
    for (path, operations) in document["paths"].as_object().unwrap() {
        let is_public = operations
            .as_object()
            .unwrap()
            .values()
            .all(|it| it["security"] == serde_json::json!([]));
        let status = mirror.get_text(&format!("{}?unknown=1", path.replace(['{', '}'], "")), "").0;
        assert_eq!(status != 401, is_public, "{path}");
    }
    let (old_token, new_token) = (workspace.read_file("mirror/token"), "ab".repeat(32));
    assert_eq!(mirror.get_text("/v1/accounts/0", old_token.trim()).0, 200);
    workspace.write_file("mirror/token", &new_token);
    mirror.wait_for_status("/v1/accounts/0", &new_token, 200);
    assert_eq!(mirror.get_text("/v1/accounts/0", old_token.trim()).0, 401);
    assert_eq!(mirror.get_text("/v1/transfers?cursor=999-0&wait_ms=0", &new_token).0, 503);
}

#[test]
fn mirror_that_reaches_only_a_validator_without_a_quorum_is_not_ready() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (profile, path) = (write_profile(&workspace, &devnet, 0), "member-0/profile.toml");
    for index in 1..4 {
        workspace.write_file(
            path,
            workspace.read_file(path).replace(devnet.get_field(index, "api_url"), ""),
        );
    }
    let (mirror, _process) = MirrorCaller::start(&workspace, &profile);
    devnet.kill_validators(&[1, 2, 3]);
    mirror.wait_for_status("/ready", "", 503);
}

#[test]
fn mirror_that_starts_after_one_key_rotation_follows_the_next() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --set access.trust_loopback=false");
    rotate_key(&workspace, 1, "transfer");
    let (mirror, _process) =
        MirrorCaller::start(&workspace, &write_profile(&workspace, &devnet, 1));
    rotate_key(&workspace, 1, "transfer");
    submit_transfer(&workspace, 0, "");
    mirror.wait_for_height(submit_transfer(&workspace, 0, ""));
}

#[test]
fn mirror_follows_and_stops_although_its_standard_error_blocks() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (mirror, command) = MirrorCaller::new(&write_profile(&workspace, &devnet, 0));
    let (reader, mut pipe) = std::io::pipe().unwrap();
    let mut process = workspace.start_command_with_output(&command, &pipe);
    // Declared last, so that a failed test unblocks the process before it waits for it.
    let _reader = reader;
    mirror.wait_for_status("/ready", "", 200);
    rustix::io::ioctl_fionbio(&pipe, true).unwrap();
    while pipe.write(b"x").is_ok() {}
    rustix::io::ioctl_fionbio(&pipe, false).unwrap();
    process.send_signal(Signal::HUP);
    devnet.kill_validators(&[3]);
    mirror.wait_for_height(submit_transfer(&workspace, 0, ""));
    process.send_signal(Signal::TERM);
    assert_eq!(process.wait_for_exit(), Some(0));
}
