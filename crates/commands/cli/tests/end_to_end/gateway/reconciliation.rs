//! Feed filters, periods by time, transfers by position, and what each token may read.

use std::time::Duration;

use itertools::Itertools;
use jiff::Timestamp;
use serde_json::{Value, json};

use super::runs::start_ready_gateway;
use super::tokens::add_token;
use super::{Caller, create_body};
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

const FEED: &str = "feed --cluster net --member 0";

/// Member 0 owns the accounts 0 and 1, member 1 account 2, and member 2 account 3.
fn start_devnet(workspace: &Workspace) -> Devnet {
    workspace
        .write_file("accounts.csv", "account,member,balance\n0,0,90000\n1,0,900\n2,1,900\n3,2,0\n");
    workspace.start_devnet("--accounts-file accounts.csv")
}

/// Each test gives every transfer another amount. Returns its position.
fn submit_transfer(workspace: &Workspace, from: u32, to: u32, amount: u64, flags: &str) -> String {
    let command =
        format!("transfer --cluster net --from {from} --to {to} --amount {amount} {flags}");
    let output = workspace.run_command(command.trim_end());
    let result: Value = output.stdout.parse().expect(&output.stderr);
    format!("{}-{}", result["height"], result["index"])
}

fn list_amounts<'a>(entries: impl IntoIterator<Item = &'a Value>) -> Vec<u64> {
    entries.into_iter().filter_map(|entry| entry["amount"].as_str()?.parse().ok()).collect()
}

/// Follows the cursors of pages with `limit` entries.
fn read_feed(caller: &Caller, query: &str, limit: usize) -> Vec<u64> {
    let (mut amounts, mut cursor) = (Vec::new(), String::new());
    loop {
        let page = caller.get_json(&format!("/v1/feed?wait_ms=0&limit={limit}&{query}{cursor}"));
        let entries = page["entries"].as_array().unwrap_or_else(|| panic!("{query}: {page}"));
        assert!(entries.len() <= limit);
        amounts.extend(list_amounts(entries));
        if page["is_caught_up"] == true {
            return amounts;
        }
        cursor = format!("&cursor={}", page["next_cursor"].as_str().unwrap());
    }
}

/// The lines that `command` prints with the parameters of `query` as its flags.
fn read_lines(workspace: &Workspace, command: &str, query: &str) -> Vec<Value> {
    let flags = query.split('&').map(|pair| format!("--{}", pair.replace('_', "-"))).join(" ");
    let output = workspace.run_command(&format!("{command} {flags}"));
    assert_eq!(output.code, 0, "{flags}: {}", output.stderr);
    output.stdout.lines().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn filters_select_each_matching_transfer_once_on_every_page_size() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = start_devnet(&workspace);
    let token = add_token(&workspace, "desk --accounts 1");
    let (_process, caller) = start_ready_gateway(&workspace, "data", "--tokens tokens.toml");
    submit_transfer(&workspace, 0, 2, 2, "--reference T-1/buy");
    // More entries than one page has, none of which a filter selects.
    for key in ["a", "b", "c"] {
        let transfers = vec![json!({ "from": 0, "to": 99, "amount": "1" }); 1000];
        caller.post_transfers(key, json!({ "transfers": transfers }));
    }
    submit_transfer(&workspace, 2, 1, 3, "--reference T-1/sell");
    submit_transfer(&workspace, 1, 0, 4, "--reference 0042");
    submit_transfer(&workspace, 2, 0, 5, "");
    submit_transfer(&workspace, 0, 1, 99_999, "--reference T-2");
    submit_transfer(&workspace, 2, 3, 6, "--reference T-1/other");
    for (query, expected) in [
        ("account=1", &[3, 4, 99_999][..]),
        ("account=2", &[2, 3, 5]),
        ("direction=incoming", &[3, 4, 5]),
        ("account=1&direction=incoming", &[3]),
        ("account=1&direction=outgoing", &[4]),
        ("reference_prefix=T-1", &[2, 3]),
        ("reference_prefix=T-&direction=outgoing", &[2, 99_999]),
        ("reference_prefix=0", &[4]),
        ("reference=T-2&direction=incoming", &[]),
    ] {
        for limit in [1, 100] {
            assert_eq!(read_feed(&caller, query, limit), expected, "{query}");
        }
        assert_eq!(list_amounts(&read_lines(&workspace, FEED, query)), expected, "{query}");
    }
    let desk = Caller { token, ..caller.clone() };
    assert_eq!(read_feed(&desk, "", 1), [3, 4]);
    assert_eq!(read_feed(&desk, "account=0", 100), [4]);
    assert_eq!(read_feed(&desk, "reference=T-2", 100), [0; 0]);
    for query in ["direction=both", "account=x", "cursor=newest", "from_time=2027-01-31"] {
        assert_eq!(caller.get_json(&format!("/v1/feed?{query}"))["code"], "malformed", "{query}");
    }

    let start = caller.get_json("/v1/feed?cursor=latest&wait_ms=60000");
    let summary = read_lines(&workspace, FEED, "cursor=latest");
    assert_eq!((&start["entries"], summary.len()), (&json!([]), 1));
    submit_transfer(&workspace, 2, 1, 7, "");
    for cursor in [&start["next_cursor"], &summary[0]["next_cursor"]] {
        let page = caller.get_json(&format!("/v1/feed?cursor={}", cursor.as_str().unwrap()));
        assert_eq!(list_amounts(page["entries"].as_array().unwrap()), [7]);
    }
}

#[test]
fn consecutive_periods_have_each_transfer_once() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = start_devnet(&workspace);
    let (_process, caller) = start_ready_gateway(&workspace, "data", "");
    let [first, second, third, _] = [1, 2, 3, 4].map(|amount| {
        std::thread::sleep(Duration::from_millis(5));
        let saved = caller.post_transfers(&amount.to_string(), create_body(0, 2, amount));
        Timestamp::from_millisecond(saved["timestamp_ms"].as_i64().unwrap()).unwrap()
    });
    let config = "--config net/validator-0/node.toml";
    workspace.expect_json(0, "balance --cluster net --account 0 --validator 0");
    workspace.expect_json(0, &format!("history export {config} --output all.archive"));
    let (after_second, future) = (second + Duration::from_micros(1), "2127-01-01T00:00:00Z");
    let statement = "statement --cluster net --account 0";
    for (query, expected, is_final) in [
        (format!("to_time={second}"), &[1][..], Some(true)),
        (format!("from_time={second}&to_time={third}"), &[2], Some(true)),
        (format!("from_time={third}"), &[3, 4], None),
        (format!("from_time={first}&to_time={after_second}"), &[1, 2], Some(true)),
        (format!("from_time={after_second}&to_time={third}"), &[], Some(true)),
        (format!("from_time={third}&to_time={future}"), &[3, 4], Some(false)),
    ] {
        assert_eq!(read_feed(&caller, &query, 1), expected, "{query}");
        for path in ["feed", "accounts/0/statement"] {
            let page = caller.get_json(&format!("/v1/{path}?{query}"));
            let amounts = list_amounts(page["entries"].as_array().unwrap());
            assert_eq!((&amounts[..], page["is_final"].as_bool()), (expected, is_final), "{page}");
        }
        let sources = ["", " --archive all.archive"];
        let sources = &sources[..if is_final == Some(false) { 1 } else { 2 }];
        for (command, source) in itertools::iproduct!([FEED, statement], sources) {
            let lines = read_lines(&workspace, &format!("{command}{source}"), &query);
            assert_eq!(list_amounts(&lines), expected, "{command}{source} {query}");
            assert_eq!(lines.last().unwrap()["is_final"] == true, is_final == Some(true));
        }
    }
    for path in ["feed", "accounts/0/statement"] {
        let get_code =
            |query: String| caller.get_json(&format!("/v1/{path}?{query}"))["code"].clone();
        assert_eq!(get_code(format!("from_time={third}&to_time={second}")), "malformed");
        assert_eq!(get_code(format!("from_time={future}")), "period_not_ended");
    }
    workspace.expect_error(
        2,
        &format!("{FEED} --from-time {third} --to-time {second}"),
        "ends before",
    );
}

#[test]
fn payee_reads_a_transfer_and_its_receipt_by_position() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace);
    let tokens = ["reader --read-only", "desk --accounts 1"].map(|it| add_token(&workspace, it));
    let (_process, owner) = start_ready_gateway(&workspace, "data", "--tokens tokens.toml");
    let [reader, desk] = tokens.map(|token| Caller { token, ..owner.clone() });
    let single = submit_transfer(&workspace, 2, 1, 3, "--reference T-1");
    let own_group = submit_transfer(&workspace, 2, 1, 4, "--link 2:0:5");
    let shared_group = submit_transfer(&workspace, 2, 1, 6, "--link 2:3:7");
    let foreign = submit_transfer(&workspace, 2, 3, 8, "");
    let rejected = submit_transfer(&workspace, 2, 1, 99_999, "");
    // A request that is not divided into calls.
    workspace.write_file("load.csv", "offset_ms,from,to,amount\n0,2,1,9\n");
    let height =
        workspace.expect_json(0, "bench --cluster net --transfers load.csv")["height"].clone();
    let plain = format!("{height}-0");

    let get_code = |caller: &Caller, path: &str| {
        caller.get_json(&format!("/v1/transfers/{path}"))["code"].clone()
    };
    let verify_receipt = |caller: &Caller, position: &str| {
        workspace
            .write_file("receipt", caller.get_bytes(&format!("/v1/transfers/{position}/receipt")));
        let verify = format!("verify --genesis-root {} receipt", devnet.get_genesis_root());
        list_amounts(workspace.expect_json(0, &verify)["operations"].as_array().unwrap())
    };
    let entry = desk.get_json(&format!("/v1/transfers/{single}"));
    assert_eq!(
        (&entry, &entry["is_incoming"]),
        (&desk.get_json("/v1/feed")["entries"][0], &json!(true))
    );
    assert_eq!(verify_receipt(&desk, &single), [3]);
    assert_eq!(verify_receipt(&desk, &plain), [9]);
    assert_eq!(verify_receipt(&reader, &own_group), [4, 5]);
    assert_eq!(verify_receipt(&owner, &shared_group), [6, 7]);
    assert_eq!(get_code(&desk, &format!("{own_group}/receipt")), "forbidden");
    assert_eq!(get_code(&reader, &format!("{shared_group}/receipt")), "forbidden");
    assert_eq!(get_code(&desk, &own_group.replace("-0", "-1")), "unknown_request");
    for position in [&foreign, &rejected, "0-0", "1-4294967295"] {
        for suffix in ["", "/receipt"] {
            assert_eq!(get_code(&owner, &format!("{position}{suffix}")), "unknown_request");
        }
    }
    assert_eq!(get_code(&owner, "99999-0?wait_ms=0"), "height_not_reached");
    assert_eq!(get_code(&owner, "first"), "malformed");

    let genesis: Value = workspace.read_file("net/genesis.json").parse().unwrap();
    let expected = (0..4).map(|member| {
        let name = &genesis["members"][member]["name"];
        json!({ "member": member, "name": name, "is_own": member == 0, "is_frozen": false, "is_removed": false })
    });
    assert_eq!(desk.get_json("/v1/members")["members"], json!(expected.collect_vec()));
    crate::epochs::apply_change(&workspace, "--freeze 2");
    assert_eq!(desk.get_json("/v1/members")["members"][2]["is_frozen"], true);
}

#[test]
fn token_reads_only_the_accounts_of_its_member_unless_it_is_given_more() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = start_devnet(&workspace);
    let tokens = ["plain", "reader --read-only", "listed --accounts 1,2", "auditor --all-members"];
    let tokens = tokens.map(|arguments| add_token(&workspace, arguments));
    let (_process, owner) = start_ready_gateway(&workspace, "data", "--tokens tokens.toml");
    let [plain, reader, listed, auditor] = tokens.map(|token| Caller { token, ..owner.clone() });
    submit_transfer(&workspace, 2, 3, 8, "");
    let list_readable = |caller: &Caller| {
        let is_readable = |account: &u32| {
            let codes = ["", "?at_height=0", "/statement", "/statement?to_height=1&cursor=1-0"]
                .map(|suffix| {
                    caller.get_json(&format!("/v1/accounts/{account}{suffix}"))["code"].clone()
                });
            assert!(codes.iter().all_equal() && (codes[0].is_null() || codes[0] == "forbidden"));
            codes[0].is_null()
        };
        (0..4).filter(is_readable).collect_vec()
    };
    for (caller, expected) in [
        (&plain, &[0, 1][..]),
        (&reader, &[0, 1]),
        (&listed, &[1, 2]),
        (&auditor, &[0, 1, 2, 3]),
        (&owner, &[0, 1, 2, 3]),
    ] {
        assert_eq!(list_readable(caller), expected);
        assert_eq!(caller.get_json("/v1/token")["all_members"], expected.len() == 4);
    }
    assert_eq!(reader.get_json("/v1/accounts/2/statement?format=csv")["code"], "forbidden");
    let accounts = listed.get_json("/v1/accounts")["accounts"].clone();
    assert_eq!((&accounts[0]["account"], accounts.get(1)), (&json!(1), None));

    let allow = "token allow --tokens tokens.toml --all-members --name";
    workspace.expect_error(2, &format!("{allow} listed"), "--accounts");
    workspace.expect_json(0, &format!("{allow} reader"));
    wait_until("the gateway has read the file", || {
        reader.get_json("/v1/token")["all_members"] == true
    });
    assert_eq!(list_readable(&reader), [0, 1, 2, 3]);
}
