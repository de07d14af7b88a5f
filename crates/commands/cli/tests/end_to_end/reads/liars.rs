//! One validator gives false data and false refusals. Each read is right or refused.

use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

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
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

/// What the validator does on the routes that have a proof. Each lie also alters its JSON answers.
#[derive(Clone, Copy, Debug)]
enum Lie {
    None,
    OnlyJson,
    FlipsLastByte,
    /// Only on the routes whose path contains the text.
    Refuses(&'static str, ErrorCode),
    /// Answers 400 to each query that contains the text.
    RefusesQuery(&'static str),
    /// Ends each JSON page after its first entry, as a validator with slower storage may.
    ShortensPages,
}

struct LyingValidator {
    lie: Arc<Mutex<Lie>>,
    _runtime: Runtime,
}

impl LyingValidator {
    /// Also returns the option for a profile of member 0 that prefers this validator, which has `index`.
    fn start(workspace: &Workspace, devnet: &Devnet, index: usize) -> (Self, String) {
        let (runtime, lie) = (Runtime::new().unwrap(), Arc::new(Mutex::new(Lie::None)));
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (target, shared) = (devnet.get_field(index, "api_url").to_owned(), lie.clone());
        let (profile, path) = (write_profile(workspace, devnet, 0), "member-0/profile.toml");
        let text = workspace.read_file(path).replace(&target, &url);
        workspace.write_file(path, format!("{text}preferred_validator = {index}\n"));
        let router = axum::Router::new()
            .fallback(move |request| forward_call(target.clone(), *shared.lock(), request));
        runtime.spawn(axum::serve(listener, router).into_future());
        (Self { lie, _runtime: runtime }, profile)
    }
}

async fn forward_call(target: String, lie: Lie, request: Request) -> Response {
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
        (Ok(mut page), _) if status.is_success() => {
            match lie {
                Lie::ShortensPages => shorten_page(&mut page),
                _ => forge_page(&mut page),
            }
            body = page.to_string().into();
        }
        (_, Lie::FlipsLastByte) => body.iter_mut().rev().take(1).for_each(|byte| *byte ^= 1),
        (_, Lie::Refuses(text, code)) if head.uri.path().contains(text) => {
            return Problem { first_height: Some(Height(2)), ..Problem::new(code, "false") }
                .into_response();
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
fn one_lying_validator_changes_no_read_but_the_unproved_ones_of_its_own_member() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let grant = "--account 0 --grantee 1 --key grant --expires-at";
    let expires_at = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24);
    workspace.expect_json(0, &format!("grant create {CLUSTER} {grant} {expires_at}"));
    let height = [(); 3].map(|()| pay_reference(&workspace))[2];
    let time = jiff::Timestamp::now();
    let proved_reads = [
        format!("balance --account 0 --min-height {height}"),
        format!("balance --account 0 --at-height {height} --proof balance.proof"),
        format!("balances --at-time {time} --output balances.csv"),
        "grant list --role owner".to_owned(),
        format!("feed --to-time {time}"),
        format!("feed --to-time {time} --direction outgoing --reference-prefix 7"),
    ];
    let unproved_reads = [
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
            output.stdout
        };
        let reads = proved_reads.iter().chain(unproved_reads.iter().filter(|_| index != 0));
        let expected = Vec::from_iter(reads.map(|read| (read, run_read(read))));
        for lie in [
            Lie::OnlyJson,
            Lie::FlipsLastByte,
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

#[test]
fn own_validator_without_a_witness_omits_a_match_of_a_search_but_alters_none() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    (0..3).for_each(|_| _ = pay_reference(&workspace));
    let (validator, profile) = LyingValidator::start(&workspace, &devnet, 0);
    let list_matches = || {
        let output = workspace.run_command(&format!("feed --reference 7 {profile} --timeout 120"));
        Vec::from_iter(
            output.stdout.lines().filter(|line| line.contains("amount")).map(str::to_owned),
        )
    };
    wait_until("the validator has all three", || list_matches().len() == 3);
    let expected = list_matches();
    *validator.lie.lock() = Lie::OnlyJson;
    assert_eq!(list_matches(), expected);
    devnet.kill_validators(&[1, 2, 3]);
    assert_eq!(list_matches(), expected[..2]);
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
#[ignore = "known failure: without a witness, the own validator omits a match of a search"]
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
    let path = "member-0/profile.toml";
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
    let (profile, path) = (write_profile(&workspace, &devnet, 0), "member-0/profile.toml");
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
