//! Transfers, receipts and history through the gateway.

use itertools::Itertools;
use serde_json::{Value, json};

use super::{CREATE, Caller, create_body, start_gateway};
use crate::harness::{Workspace, lock_machine};

const ACCOUNTS: &str = "account,member,balance\n0,0,9000000000000000000\n1,1,0\n2,1,100\n";
/// The least integer that a double cannot represent.
const LARGE_AMOUNT: u64 = (1 << 53) + 1;

fn get_fields<'a>(list: &'a Value, name: &str) -> Vec<&'a str> {
    list.as_array().unwrap().iter().map(|item| item[name].as_str().unwrap()).collect()
}

fn post_references(caller: &Caller, references: std::ops::Range<u32>) {
    let key = format!("from-{}", references.start);
    let transfers = references
        .map(|reference| json!({ "from": 0, "to": 1, "amount": "1", "reference": reference.to_string() }));
    let saved = caller.post_transfers(&key, json!({ "transfers": transfers.collect_vec() }));
    assert!(get_fields(&saved["results"], "status").iter().all(|&status| status == "applied"));
}

#[test]
fn results_are_exact_and_survive_the_loss_of_the_members_validator() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, caller) = start_gateway(&workspace, CREATE);

    let (large, max) = (LARGE_AMOUNT.to_string(), u64::MAX.to_string());
    let body = json!({ "transfers": [
        { "from": 0, "to": 1, "amount": large, "reference": max },
        { "from": 0, "to": 1, "amount": max },
        { "from": 0, "to": 1, "amount": "5", "linked": true },
        { "from": 2, "to": 0, "amount": "5" },
        { "from": 0, "to": 1, "amount": "10", "linked": true },
        { "from": 0, "to": 2, "amount": "20" },
    ] });
    let saved = caller.post_transfers("trade/1", body);
    let expected =
        ["applied", "insufficient_funds", "linked_failed", "not_owner", "applied", "applied"];
    assert_eq!(get_fields(&saved["results"], "status"), expected);
    assert_eq!([1, 2].map(|account| caller.get_balance(account)), [LARGE_AMOUNT + 10, 120]);

    devnet.kill_validators(&[0]);
    assert_eq!(get_fields(&caller.get_json("/v1/feed")["entries"], "status"), expected);
    assert_eq!(caller.get_json("/v1/accounts/3")["code"], "unknown_account");
    let opened = caller.post_json("/v1/accounts", "open", "");
    assert_eq!(opened["results"][0]["account"], 3);
    assert_eq!(caller.post_json("/v1/accounts", "open", ""), opened);
    assert_eq!(caller.get_json("/v1/accounts/3")["owner"], 0);
    assert_eq!(caller.get_json("/v1/accounts/4")["code"], "unknown_account");

    workspace.write_file("trade.receipt", caller.get_bytes("/v1/submissions/trade%2F1/receipt"));
    let verify = format!("verify --genesis-root {} trade.receipt", devnet.get_genesis_root());
    drop(devnet);
    let receipt = workspace.expect_json(0, &verify);
    assert_eq!(
        (&receipt["request_id"], &receipt["height"]),
        (&saved["request_id"], &saved["height"])
    );
    assert_eq!(get_fields(&receipt["operations"], "status"), expected);
    assert_eq!(get_fields(&receipt["operations"], "amount")[..2], [&large, &max]);
    assert_eq!(receipt["operations"][0]["reference"], max);
}

#[test]
fn statement_and_feed_pages_have_no_gap_or_repeat_while_the_ledger_grows() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, caller) = start_gateway(&workspace, CREATE);
    post_references(&caller, 1..11);
    post_references(&caller, 11..24);
    let parse_references = |page: &Value| {
        let references =
            page["entries"].as_array().unwrap().iter().map(|entry| &entry["reference"]);
        references
            .map(|text| text.as_str().map_or(0, |text| text.parse::<u32>().unwrap()))
            .collect_vec()
    };

    let to_height = caller.get_json("/v1/accounts/1")["height"].take();
    let statement = format!("/v1/accounts/1/statement?limit=4&to_height={to_height}");
    let (mut page, feed_page) = (caller.get_json(&statement), caller.get_json("/v1/feed?limit=7"));
    post_references(&caller, 24..31);
    let csv = String::from_utf8(caller.get_bytes(&format!("{statement}&format=csv"))).unwrap();
    let balances = csv.lines().filter_map(|line| line.split(',').nth(8));
    assert_eq!(balances.collect_vec(), ["balance", "1", "2", "3", "4"]);
    let mut references = parse_references(&page);
    while let Some(cursor) = page["next_cursor"].as_str() {
        page = caller.get_json(&format!("{statement}&cursor={cursor}"));
        references.extend(parse_references(&page));
    }
    assert_eq!(references, (1..24).collect_vec());
    assert_eq!((&page["opening_balance"], &page["closing_balance"]), (&json!("0"), &json!("23")));

    workspace.expect_json(
        0,
        "transfer --cluster net --from 2 --to 0 --amount 1 --reference 31 --timeout 300",
    );
    let last_height = caller.post_transfers("rejected", create_body(0, 99, 1))["height"].as_u64();
    let (mut page, mut entries) = (feed_page, Vec::new());
    loop {
        entries.extend(page["entries"].as_array().unwrap().clone());
        if page["is_caught_up"] == true && page["height"].as_u64() >= last_height {
            break;
        }
        page = caller.get_json(&format!(
            "/v1/feed?limit=7&cursor={}",
            page["next_cursor"].as_str().unwrap()
        ));
    }
    assert_eq!(parse_references(&json!({ "entries": entries })), (1..=31).chain([0]).collect_vec());
    assert_eq!(
        (&entries[30]["is_incoming"], &entries[30]["is_outgoing"]),
        (&json!(true), &json!(false))
    );
    assert_eq!(entries[31]["status"], "unknown_account");
    assert_eq!(caller.get_json("/v1/feed?cursor=first")["code"], "malformed");
    // A cursor of another ledger must not skip this one's transfers.
    assert_eq!(caller.get_json("/v1/feed?cursor=99999-0&wait_ms=0")["code"], "height_not_reached");
    workspace.expect_error(1, "feed --cluster net --member 0 --cursor 99999-0", "below 99998");
    assert_eq!(caller.get_json("/v1/accounts/99/statement")["code"], "unknown_account");
}

#[test]
fn load_through_the_gateway_matches_a_sequential_replay() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 100");
    let load = "--rate 4000 --duration 0.2 --dominant-share 0.5 --rejection-share 0.2";
    let report = workspace.expect_json(
        0,
        &format!("bench --cluster net {load} --gateway 0 --gateway-call-length 2 --verify"),
    );
    assert_eq!((&report["saved"], &report["verified"]), (&json!(800), &json!(true)));
    assert!(report["gateway"]["added_p99_ms"].is_f64(), "{report}");
}

#[test]
fn feed_page_from_a_cached_proof_is_not_below_a_later_receipt() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let (_gateway, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    let transfer = json!({ "from": 0, "to": 1, "amount": "1" });
    caller.post_json("/v1/transfers", "first", json!({ "transfers": vec![&transfer; 35] }));
    let cursor = caller.get_json("/v1/feed?limit=10")["next_cursor"].take();
    let receipt = caller.post_json("/v1/transfers", "second", json!({ "transfers": [transfer] }));
    let page = caller.get_json(&format!("/v1/feed?limit=10&cursor={}", cursor.as_str().unwrap()));
    assert!(page["height"].as_u64() >= Some(receipt["height"].as_u64().unwrap()), "{page}");
}

#[test]
fn feed_pages_within_one_batch_need_no_second_download() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (_gateway, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    let transfers =
        (1..=35).map(|amount| json!({ "from": 0, "to": 1, "amount": amount.to_string() }));
    let body = json!({ "transfers": transfers.collect_vec() });
    let height = caller.post_json("/v1/transfers", "batch", body)["height"].take();
    let route = format!("/v1/feed?limit=10&to_height={height}");
    let mut page = caller.get_json(&route);
    devnet.kill_validators(&[0, 1, 2, 3]);
    for first in [11, 21] {
        let cursor = page["next_cursor"].as_str().unwrap();
        page = caller.get_json(&format!("{route}&cursor={cursor}"));
        let expected = (first..first + 10).map(|amount| amount.to_string()).collect_vec();
        assert_eq!(get_fields(&page["entries"], "amount"), expected, "{page}");
    }
}
