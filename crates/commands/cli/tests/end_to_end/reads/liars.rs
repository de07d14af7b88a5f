//! One validator gives false data and false refusals. Each read is right or refused.

use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use parking_lot::Mutex;
use serde_json::{Value, json};
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_types::Height;
use tokio::runtime::Runtime;

use super::write_profile;
use crate::epochs::{CLUSTER, submit_transfer};
use crate::gateway::{Caller, connect_caller};
use crate::harness::{Devnet, Process, Workspace, find_free_ports, lock_machine, wait_until};

const PROFILE_PATH: &str = "member-0/profile.toml";

/// What the validator does on the routes that have a proof. Each lie also alters its JSON answers.
#[derive(Clone, Copy, Debug)]
pub enum Lie {
    None,
    OnlyJson,
    /// This and the next only on the routes whose path contains the text.
    FlipsLastByte(&'static str),
    Refuses(&'static str, ErrorCode),
    /// Answers 400 to each query that contains the text.
    RefusesQuery(&'static str),
    /// Ends each JSON page after its first entry, as a validator with slower storage may.
    ShortensPages,
    OmitsEntries,
}

pub struct LyingValidator {
    url: String,
    pub lie: Arc<Mutex<Lie>>,
    /// The calls that it has refused, or whose proof it has altered.
    lie_count: Arc<AtomicUsize>,
    _runtime: Runtime,
}

impl LyingValidator {
    /// Also returns the option for a profile of member 0 that prefers this validator, which has `index`.
    pub fn start(workspace: &Workspace, devnet: &Devnet, index: usize) -> (Self, String) {
        let target = devnet.get_field(index, "api_url");
        let (validator, profile) = (Self::start_proxy(target), write_profile(workspace, devnet, 0));
        let text = workspace.read_file(PROFILE_PATH).replace(target, &validator.url);
        workspace.write_file(PROFILE_PATH, format!("{text}preferred_validator = {index}\n"));
        (validator, profile)
    }

    fn start_proxy(target: &str) -> Self {
        let (runtime, lie) = (Runtime::new().unwrap(), Arc::new(Mutex::new(Lie::None)));
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let (url, lie_count) =
            (format!("http://{}", listener.local_addr().unwrap()), Arc::default());
        let (target, shared, count) = (target.to_owned(), lie.clone(), Arc::clone(&lie_count));
        let router = axum::Router::new()
            .fallback(move |request| forward_call(target, *shared.lock(), count, request));
        runtime.spawn(axum::serve(listener, router).into_future());
        Self { url, lie, lie_count, _runtime: runtime }
    }
}

async fn forward_call(
    target: String,
    lie: Lie,
    lie_count: Arc<AtomicUsize>,
    request: Request,
) -> Response {
    let (head, body) = request.into_parts();
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let call = http.request(head.method, format!("{target}{}", head.uri.path_and_query().unwrap()));
    let call = call.headers(head.headers).body(axum::body::to_bytes(body, 1 << 20).await.unwrap());
    let Ok(response) = call.send().await else { return StatusCode::BAD_GATEWAY.into_response() };
    let (status, mut body) = (response.status(), Vec::from(response.bytes().await.unwrap()));
    match (serde_json::from_slice::<Value>(&body), lie) {
        (_, Lie::RefusesQuery(text)) if head.uri.query().is_some_and(|it| it.contains(text)) => {
            return Problem::new(ErrorCode::Malformed, "false").into_response();
        }
        (_, Lie::None | Lie::RefusesQuery(_)) => {}
        (_, Lie::Refuses(text, code)) if head.uri.path().contains(text) => {
            lie_count.fetch_add(1, Ordering::Relaxed);
            return Problem { first_height: Some(Height(2)), ..Problem::new(code, "false") }
                .into_response();
        }
        (Ok(mut page), _) if status.is_success() => {
            match lie {
                Lie::ShortensPages => shorten_page(&mut page),
                Lie::OmitsEntries => {
                    page.get_mut("entries").into_iter().for_each(|it| *it = json!([]))
                }
                _ => forge_page(&mut page),
            }
            body = page.to_string().into();
        }
        (_, Lie::FlipsLastByte(text)) if head.uri.path().contains(text) => {
            lie_count.fetch_add(1, Ordering::Relaxed);
            body.iter_mut().rev().take(1).for_each(|byte| *byte ^= 1);
        }
        _ => {}
    }
    (status, body).into_response()
}

fn forge_page(page: &mut Value) {
    if let Some(entries) = page.get_mut("entries").and_then(Value::as_array_mut) {
        entries.pop();
        entries.iter_mut().for_each(|entry| entry["amount"] = "90000".into());
    }
    if let Some(operations) = page.get_mut("operations").and_then(Value::as_array_mut) {
        operations.iter_mut().for_each(|it| it["transfer"]["amount"] = "90000".into());
    }
    for name in ["balance", "closing_balance"] {
        page.get_mut(name).into_iter().for_each(|balance| *balance = "90000".into());
    }
}

fn shorten_page(page: &mut Value) {
    if let Some(next) = page["entries"].get(1) {
        page["next_cursor"] = format!("{}-{}", next["height"], next["index"]).into();
        page["entries"] = json!([page["entries"][0]]);
    }
}

/// Returns the height of a new transfer with the reference 7.
fn pay_reference(workspace: &Workspace) -> u64 {
    let transfer =
        format!("--from 0 --to 7 --amount 1 --reference 7 --key {}", uuid::Uuid::now_v7());
    let saved = workspace.expect_json(0, &format!("transfer {CLUSTER} {transfer} --repeat"));
    saved["height"].as_u64().unwrap()
}

#[test]
fn one_lying_validator_changes_no_read_of_a_command() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let grant = "--account 0 --grantee 1 --key grant --expires-at";
    let expires_at = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24);
    let grant = workspace.expect_json(0, &format!("grant create {CLUSTER} {grant} {expires_at}"));
    let saved = workspace.expect_json(0, &format!("transfer {CLUSTER} --from 0 --to 6 --amount 2"));
    let height = [(); 3].map(|()| pay_reference(&workspace))[2];
    let time = jiff::Timestamp::now();
    let reads = [
        format!("balance --account 0 --min-height {height}"),
        format!("balance --account 0 --at-height {height} --proof balance.proof"),
        format!("balances --at-time {time} --output balances.csv"),
        "grant list --role owner".to_owned(),
        format!("feed --to-time {time}"),
        format!("feed --to-time {time} --direction outgoing --reference-prefix 7"),
        format!("grant show --grant-id {}", grant["grant_id"].as_str().unwrap()),
        format!("request --id {} --receipt id.receipt", saved["request_id"].as_str().unwrap()),
        format!("request --position {}-{} --receipt call.receipt", saved["height"], saved["index"]),
        format!("statement --account 0 --to-height {height}"),
        format!("balance --account 0 --at-height {height}"),
        format!("feed --to-time {time} --reference 7"),
    ];
    // It finalizes the height after `time`, so that no later read changes the latest height.
    let latest = submit_transfer(&workspace, 2, "");
    for index in [0, 1] {
        let (validator, profile) = LyingValidator::start(&workspace, &devnet, index);
        workspace.expect_json(0, &format!("balance {profile} --account 0 --min-height {latest}"));
        let run_read = |read: &String| {
            let output = workspace.run_command(&format!("{read} {profile} --timeout 120"));
            assert_eq!(output.code, 0, "{read} {:?}: {}", validator.lie.lock(), output.stderr);
            let Some((_, file)) = read.split_once("--receipt ") else { return output.stdout };
            let verify = format!("verify --genesis-root {} {file}", devnet.get_genesis_root());
            let description = workspace.expect_json(0, &verify);
            std::fs::remove_file(workspace.get_path(file)).unwrap();
            format!("{}{description}", output.stdout)
        };
        let expected = reads.each_ref().map(|read| (read, run_read(read)));
        for lie in [
            Lie::OnlyJson,
            Lie::FlipsLastByte("/v1/"),
            Lie::FlipsLastByte("/receipt"),
            Lie::Refuses("/receipt", ErrorCode::UnknownRequest),
            Lie::Refuses("/proof", ErrorCode::HistoryPruned),
            Lie::Refuses("/heights", ErrorCode::HistoryPruned),
            Lie::Refuses("/v1/", ErrorCode::UnknownAccount),
            Lie::Refuses("/v1/", ErrorCode::HistoryDiscarded),
        ] {
            *validator.lie.lock() = lie;
            for (read, output) in &expected {
                assert_eq!(&run_read(read), output, "validator {index}, {lie:?}: {read}");
            }
        }
    }
}

fn start_gateway(workspace: &Workspace) -> (Process, Caller) {
    let command = format!("gateway --profile {PROFILE_PATH} --data-dir data --token-file token");
    let process = workspace.start_command(&format!("{command} --create --listen 127.0.0.1:0"));
    let caller = connect_caller(workspace, &process);
    caller.wait_until_ready();
    (process, caller)
}

/// A gateway suspends a validator that it has caught, so each lie gets a new one.
#[test]
fn one_lying_validator_changes_no_read_of_a_gateway() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    write_profile(&workspace, &devnet, 0);
    let (process, caller) = start_gateway(&workspace);
    let expires_at = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24);
    let terms = json!({ "account": 0, "grantee": 1, "expires_at": expires_at.to_string(), "is_locked": false });
    let grant = caller.post_json("/v1/grants", "grant", terms);
    let body = json!({ "transfers": [{ "from": 0, "to": 7, "amount": "1", "reference": "7" }] });
    let [_, saved] = ["first", "second"].map(|key| caller.post_json("/v1/transfers", key, &body));
    let (height, time) = (&saved["height"], jiff::Timestamp::now());
    let position = format!("{height}-{}", saved["results"][0]["index"]);
    // This finalizes the height after `time`.
    caller.get_json(&format!("/v1/accounts?at_time={time}"));
    drop(process);
    let paths = [
        "accounts/0".to_owned(),
        format!("accounts/0?at_height={height}"),
        format!("accounts?at_time={time}"),
        format!("accounts/0/statement?to_height={height}"),
        format!("accounts/0/statement?to_height={height}&format=csv"),
        format!("feed?to_height={height}"),
        format!("feed?to_height={height}&reference=7"),
        "grants?role=owner".to_owned(),
        format!("grants/{}", grant["results"][0]["grant_id"].as_str().unwrap()),
        "members".to_owned(),
        "submissions/second".to_owned(),
        "submissions/second/receipt".to_owned(),
        format!("transfers/{position}"),
        format!("transfers/{position}/receipt"),
    ];
    let read_all = |caller: &Caller| {
        let reads = paths.iter().map(|path| {
            let bytes = caller.get_bytes(&format!("/v1/{path}"));
            if let Ok(mut value) = serde_json::from_slice(&bytes) {
                remove_current_height(&mut value);
                return value.to_string();
            } else if !path.ends_with("/receipt") {
                return String::from_utf8(bytes).unwrap();
            }
            workspace.write_file("receipt", bytes);
            let verify = format!("verify --genesis-root {} receipt", devnet.get_genesis_root());
            workspace.expect_json(0, &verify).to_string()
        });
        let prediction = caller.post_once("/v1/transfers/dry-run", "", &body);
        Vec::from_iter(reads.chain([prediction["results"].to_string()]))
    };
    let expected = read_all(&start_gateway(&workspace).1);
    let routes =
        ["/0/proof", "/feed/proof", "/grants/proof", "/heights", "/receipt", "/lanes", "/v1/"];
    let lies = routes.into_iter().flat_map(|route| {
        [Lie::FlipsLastByte(route), Lie::Refuses(route, ErrorCode::HistoryPruned)]
    });
    let other_lies = [
        Lie::Refuses("/receipt", ErrorCode::UnknownRequest),
        Lie::Refuses("/statement", ErrorCode::UnknownAccount),
        Lie::Refuses("/statement", ErrorCode::HistoryDiscarded),
        Lie::Refuses("/feed", ErrorCode::HistoryDiscarded),
    ];
    for index in [0, 1] {
        let (validator, _) = LyingValidator::start(&workspace, &devnet, index);
        // A gateway prefers its own validator, so it asks another first only without that.
        let text = workspace.read_file(PROFILE_PATH);
        workspace.write_file(PROFILE_PATH, text.replace(devnet.get_field(0, "api_url"), ""));
        for lie in lies.clone().chain(other_lies) {
            *validator.lie.lock() = Lie::None;
            let (_process, caller) = start_gateway(&workspace);
            *validator.lie.lock() = lie;
            for (actual, expected) in read_all(&caller).iter().zip(&expected) {
                assert_eq!(actual, expected, "validator {index}, {lie:?}");
            }
            wait_until(&format!("the gateway has met {lie:?}"), || {
                index != 0 || validator.lie_count.swap(0, Ordering::Relaxed) > 0
            });
        }
        assert!(index == 0 || validator.lie_count.load(Ordering::Relaxed) > 0);
    }
}

/// The height of a current balance or grant rises when a gateway saves a placeholder.
fn remove_current_height(value: &mut Value) {
    let Some(fields) = value.as_object_mut() else { return };
    if fields.contains_key("balance") || fields.contains_key("grants") {
        fields.remove("height");
    }
    let grants = fields.get_mut("grants").and_then(Value::as_array_mut);
    grants.into_iter().flatten().for_each(remove_current_height);
}

#[test]
fn own_validator_changes_no_page_of_a_gateway_while_the_others_are_down() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (validator, _) = LyingValidator::start(&workspace, &devnet, 0);
    let (_process, caller) = start_gateway(&workspace);
    let first_height = pay_reference(&workspace);
    workspace.expect_json(0, &format!("transfer {CLUSTER} --from 1 --to 0 --amount 5"));
    let transfers = [(0, 4, 2), (4, 1, 3), (0, 99, 4), (4, 0, 5), (0, 2, 6)].map(|(from, to, amount)| {
        json!({ "from": from, "to": to, "amount": amount.to_string(), "reference": "7" })
    });
    caller.post_json("/v1/transfers", "several", json!({ "transfers": transfers }));
    let expires_at = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24);
    let grant = format!("--account 0 --grantee 1 --key grant --expires-at {expires_at}");
    let grant = workspace.expect_json(0, &format!("grant create {CLUSTER} {grant}"));
    let debit =
        format!("--from 0 --to 2 --amount 7 --grant-id {}", grant["grant_id"].as_str().unwrap());
    let height = &workspace.expect_json(0, &format!("transfer {CLUSTER} {debit}"))["height"];
    pay_reference(&workspace);
    let paths = [
        format!("accounts/0/statement?to_height={height}&limit=2"),
        format!("accounts/0/statement?from_height={}&to_height={height}&limit=1", first_height + 1),
        format!("accounts/2/statement?to_height={height}"),
        format!("accounts/0?at_height={first_height}"),
        format!("feed?to_height={height}&reference=7&limit=2"),
    ];
    let read_pages = |path: &String| {
        let mut pages = vec![caller.get_json(&format!("/v1/{path}"))];
        while let Some(page) = pages.last().filter(|page| page["is_caught_up"] != true)
            && let Some(cursor) = page["next_cursor"].as_str()
        {
            pages.push(caller.get_json(&format!("/v1/{path}&cursor={cursor}")));
        }
        pages
    };
    let expected = paths.each_ref().map(read_pages);
    assert_eq!(expected.each_ref().map(Vec::len), [3, 5, 1, 1, 3], "{expected:?}");
    *validator.lie.lock() = Lie::OnlyJson;
    devnet.kill_validators(&[1, 2, 3]);
    assert_eq!(paths.each_ref().map(read_pages), expected);
}

#[test]
#[ignore = "known failure: three witnesses confirm a page, although four of 13 validators may be faulty"]
fn own_validator_and_three_witnesses_of_thirteen_change_no_past_balance() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    // It needs two adjacent blocks of ports.
    let mut blocks = Vec::new();
    let port = loop {
        blocks.push(find_free_ports(16).unwrap());
        if let Some(port) = blocks.iter().find(|&port| blocks.contains(&(port + 16))) {
            break port;
        }
    };
    let command = format!("devnet --dir net --validators 13 --accounts 13 --base-port {port}");
    let mut process = workspace.start_command(&command);
    process.wait_for_ready_line();
    let devnet = Devnet::new(&workspace, process);
    let (height, profile) = (pay_reference(&workspace), write_profile(&workspace, &devnet, 0));
    let liars = [0, 1, 2, 3].map(|it| LyingValidator::start_proxy(devnet.get_field(it, "api_url")));
    let urls = Vec::from_iter((0..13).map(|index| liars.get(index).map_or("", |it| &it.url)));
    let text = workspace.read_file(PROFILE_PATH);
    let (text, _) = text.split_once("validator_urls").unwrap();
    workspace.write_file(
        PROFILE_PATH,
        format!("{text}validator_urls = {urls:?}\npreferred_validator = 0"),
    );
    liars.iter().for_each(|it| *it.lie.lock() = Lie::OnlyJson);
    let output =
        workspace.run_command(&format!("balance --account 0 --at-height {height} {profile}"));
    assert!(!output.stdout.contains(r#""90000""#), "{}", output.stdout);
}

#[test]
fn own_validator_changes_no_statement_past_balance_or_search() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let height = pay_reference(&workspace);
    let (validator, profile) = LyingValidator::start(&workspace, &devnet, 0);
    let reads = [
        format!("statement --account 0 --to-height {height}"),
        format!("balance --account 0 --at-height {height}"),
        "feed --reference 7".to_owned(),
    ];
    let run_read =
        |read: &String| workspace.run_command(&format!("{read} {profile} --timeout 120"));
    let expected = reads.each_ref().map(|read| run_read(read).stdout);
    *validator.lie.lock() = Lie::OnlyJson;
    assert_eq!(reads.each_ref().map(|read| run_read(read).stdout), expected);
}

#[test]
fn own_validator_changes_no_search_while_the_others_are_down() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    pay_reference(&workspace);
    let (validator, profile) = LyingValidator::start(&workspace, &devnet, 0);
    let search = || workspace.run_command(&format!("feed --reference 7 {profile} --timeout 120"));
    wait_until("the validator has the match", || search().stdout.contains("amount"));
    *validator.lie.lock() = Lie::OnlyJson;
    devnet.kill_validators(&[1, 2, 3]);
    let output = search();
    assert!(output.code != 0 || output.stdout.contains("amount"), "{}", output.stdout);
}

#[test]
fn statement_is_read_from_two_validators_that_end_its_pages_differently() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let height = [(); 3].map(|()| pay_reference(&workspace))[2];
    let (validator, profile) = LyingValidator::start(&workspace, &devnet, 1);
    let reads =
        [format!("statement --account 0 --to-height {height}"), "feed --reference 7".into()];
    let list_entries = |read: &String| {
        let output = workspace.run_command(&format!("{read} {profile} --timeout 120"));
        assert_eq!(output.code, 0, "{read}: {}", output.stderr);
        Vec::from_iter(output.stdout.lines().rev().skip(1).map(str::to_owned))
    };
    let expected = reads.each_ref().map(list_entries);
    let path = PROFILE_PATH;
    let urls = [0, 3].map(|index| devnet.get_field(index, "api_url"));
    workspace.write_file(path, workspace.read_file(path).replace(urls[0], "").replace(urls[1], ""));
    *validator.lie.lock() = Lie::ShortensPages;
    assert_eq!(reads.each_ref().map(list_entries), expected);
}

#[test]
fn other_validator_at_the_own_address_does_not_confirm_the_epoch() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (profile, path) = (write_profile(&workspace, &devnet, 0), PROFILE_PATH);
    let [own_address, other_address] =
        [0, 1].map(|index| devnet.get_field(index, "api_url").replace("http://", ""));
    let text = workspace.read_file(path).replace("http://", "https://");
    let text = text.replace(&own_address, &listener.local_addr().unwrap().to_string());
    workspace.write_file(path, text + "preferred_validator = 0\n");
    std::thread::spawn(move || {
        for client in listener.incoming().flatten().map(Arc::new) {
            let Ok(server) = TcpStream::connect(&other_address).map(Arc::new) else { return };
            for (source, sink) in [(client.clone(), server.clone()), (server, client)] {
                std::thread::spawn(move || std::io::copy(&mut &*source, &mut &*sink));
            }
        }
    });
    let height = submit_transfer(&workspace, 0, "");
    let read = format!("balance --account 0 --min-height {height}");
    wait_until("validator 1 has the height", || {
        workspace.run_command(&format!("{read} {profile} --validator 1")).code == 0
    });
    devnet.kill_validators(&[0, 2, 3]);
    workspace.expect_error(
        1,
        &format!("{read} {profile} --timeout 8"),
        "too few validators answer",
    );
}

/// A validator of an earlier release refuses a query that only a later one parses.
#[test]
fn search_that_only_the_own_validator_calls_malformed_is_answered_by_the_others() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    pay_reference(&workspace);
    let (validator, profile) = LyingValidator::start(&workspace, &devnet, 0);
    *validator.lie.lock() = Lie::RefusesQuery("reference=");
    let output = workspace.run_command(&format!("feed --reference 7 {profile} --timeout 120"));
    assert!(output.code == 0 && output.stdout.contains(r#""reference":"7""#), "{}", output.stderr);
}
