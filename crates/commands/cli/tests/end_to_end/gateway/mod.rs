//! The gateway process, called over HTTP.

mod access;
mod bodies;
mod deadlines;
mod exactly_once;
mod final_answers;
mod grants;
mod heights;
pub mod held_request;
mod load_balancer;
mod month_end;
mod negative_answers;
mod open_calls;
mod reconciliation;
mod references;
mod refusals;
pub mod runs;
mod shares;
mod stopping;
mod system_faults;
mod token_file;
pub mod tokens;
mod trading;

use std::sync::LazyLock;

use reqwest::{Client, RequestBuilder};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::harness::{Process, Workspace, wait_until};

pub const COMMAND: &str = "gateway --cluster net --member 0 --data-dir data --token-file token";
pub const CREATE: &str = "--create --listen 127.0.0.1:0";
pub const RESTART: &str = "--listen 127.0.0.1:0";

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());

/// Calls member 0's gateway with its token.
#[derive(Clone)]
pub struct Caller {
    http: Client,
    pub url: String,
    pub token: String,
    /// That of the token file, which reads every member's balances.
    unrestricted_token: String,
}

pub fn start_gateway(workspace: &Workspace, arguments: &str) -> (Process, Caller) {
    start_gateway_in(workspace, "data", arguments)
}

pub fn start_gateway_in(
    workspace: &Workspace,
    data_directory: &str,
    arguments: &str,
) -> (Process, Caller) {
    let command = COMMAND.replace("--data-dir data", &format!("--data-dir {data_directory}"));
    let process = workspace.start_command(&format!("{command} {arguments}"));
    let caller = connect_caller(workspace, &process);
    (process, caller)
}

pub fn connect_caller(workspace: &Workspace, process: &Process) -> Caller {
    let mut announcement = None;
    wait_until("the gateway listens", || {
        let log = process.read_log();
        assert!(!log.contains("error: "), "{log}");
        announcement = log.lines().find_map(|line| serde_json::from_str::<Value>(line).ok());
        announcement.is_some()
    });
    let token = workspace.read_file("token").trim().to_owned();
    Caller {
        http: Client::builder().no_proxy().tls_certs_only([]).build().unwrap(),
        url: announcement.unwrap()["url"].as_str().unwrap().to_owned(),
        unrestricted_token: token.clone(),
        token,
    }
}

fn create_body(from: u32, to: u32, amount: u64) -> Value {
    json!({ "transfers": [{ "from": from, "to": to, "amount": amount.to_string() }] })
}

/// Returns the JSON body, after checking that an error is a problem document.
async fn send_call(call: RequestBuilder) -> reqwest::Result<Value> {
    let response = call.send().await?;
    let (status, headers) = (response.status(), response.headers().clone());
    let body: Value = serde_json::from_slice(&response.bytes().await?).unwrap();
    if !status.is_success() {
        assert_eq!(headers["content-type"], "application/problem+json");
        assert_eq!(body["status"], status.as_u16());
    }
    Ok(body)
}

/// Repeats the call while the gateway asks for that, so that a slow machine changes no result.
async fn retry_call(call: RequestBuilder) -> reqwest::Result<Value> {
    for _ in 0..30 {
        let body = send_call(call.try_clone().unwrap()).await?;
        if !["result_pending", "request_expired"].iter().any(|code| body["code"] == *code) {
            return Ok(body);
        }
    }
    panic!("{call:?} has no result after 30 attempts");
}

fn send_once(call: RequestBuilder) -> Value {
    RUNTIME.block_on(send_call(call)).unwrap()
}

impl Caller {
    fn create_get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.url)).bearer_auth(&self.token)
    }

    fn create_post(&self, path: &str, key: &str, body: impl ToString) -> RequestBuilder {
        let call = self.http.post(format!("{}{path}", self.url)).bearer_auth(&self.token);
        let call = call.header("idempotency-key", key).header("content-type", "application/json");
        call.body(body.to_string())
    }

    pub fn read_readiness(&self) -> (u16, String) {
        let call = self.http.get(format!("{}/ready", self.url));
        let response = RUNTIME.block_on(async { call.send().await }).unwrap();
        (response.status().as_u16(), RUNTIME.block_on(response.text()).unwrap())
    }

    pub fn wait_until_ready(&self) {
        wait_until("the gateway is ready", || self.read_readiness().0 == 200);
    }

    pub fn wait_until_unready(&self, cause: &str) {
        wait_until(
            &format!("/ready names {cause}"),
            || matches!(self.read_readiness(), (503, text) if text.contains(cause)),
        );
    }

    pub fn get_bytes(&self, path: &str) -> Vec<u8> {
        let call = self.create_get(path);
        let download = async { call.send().await?.error_for_status()?.bytes().await };
        RUNTIME.block_on(download).unwrap().into()
    }

    pub fn get_json(&self, path: &str) -> Value {
        send_once(self.create_get(path))
    }

    pub fn post_json(&self, path: &str, key: &str, body: impl ToString) -> Value {
        RUNTIME.block_on(retry_call(self.create_post(path, key, body))).unwrap()
    }

    pub fn post_once(&self, path: &str, key: &str, body: impl ToString) -> Value {
        send_once(self.create_post(path, key, body))
    }

    fn post_transfers(&self, key: &str, body: impl ToString) -> Value {
        self.post_json("/v1/transfers", key, body)
    }

    fn get_balance(&self, account: u32) -> u64 {
        let reader = Self { token: self.unrestricted_token.clone(), ..self.clone() };
        let record = reader.get_json(&format!("/v1/accounts/{account}?wait_ms=60000"));
        record["balance"].as_str().unwrap_or_else(|| panic!("{record}")).parse().unwrap()
    }
}
