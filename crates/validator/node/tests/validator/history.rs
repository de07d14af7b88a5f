//! Statements, feeds and look-ups.

use serde_json::{Value, json};
use silverbrook_api::{ErrorCode, FeedPage, StatementPage, paths};
use silverbrook_types::{AccountId, FinalityHeader, Operation};

use crate::cluster::*;

#[test]
fn statement_pages_stay_at_one_height_while_transfers_continue() {
    let cluster = Cluster::start(1);
    let first = vec![create_transfer(0, 1, 1), create_transfer(0, 0, 9), create_transfer(2, 0, 20)];
    cluster.save(0, &cluster.sign_request(0, 1, first));
    let second = cluster.sign_request(0, 2, vec![create_transfer(0, 3, 4)]);
    let height = cluster.save(0, &second).height;
    let path = format!("{}?to_height={height}", paths::format_statement(AccountId(0)));

    let first_page: StatementPage = parse_json(cluster.get(0, &format!("{path}&limit=2")));
    cluster.save(0, &cluster.sign_request(0, 3, vec![create_transfer(0, 1, 100)]));
    let cursor = first_page.next_cursor.unwrap();
    let last_page: StatementPage = parse_json(cluster.get(0, &format!("{path}&cursor={cursor}")));
    assert_eq!(last_page.next_cursor, None);
    let pages = [first_page, last_page];
    for page in &pages {
        let balances = (page.opening_balance.0, page.closing_balance.0);
        assert_eq!(balances, (GENESIS_BALANCE, GENESIS_BALANCE + 15));
    }
    let balances = pages.iter().flat_map(|page| &page.entries).map(|entry| entry.balance.0);
    assert!(balances.eq([GENESIS_BALANCE - 1, GENESIS_BALANCE + 19, GENESIS_BALANCE + 15]));

    let response = cluster.get(0, &format!("{path}&format=csv&from_height={height}"));
    assert_eq!(response.headers()["opening-balance"], (GENESIS_BALANCE + 19).to_string());
    let text = response.text().unwrap();
    let [header, row] = text.lines().collect::<Vec<_>>()[..] else { panic!("{text}") };
    assert_eq!(header, "height,index,timestamp_ms,request_id,from,to,amount,reference,balance");
    let expected = format!("{},0,3,4,{},{}", second.request.key.id, u64::MAX, GENESIS_BALANCE + 15);
    assert!(row.starts_with(&format!("{height},0,")) && row.ends_with(&expected), "{row}");
}

#[test]
fn feed_resumes_on_any_validator_without_a_gap_or_repeat() {
    let cluster = Cluster::start(4);
    let read_page = |index: usize, cursor: silverbrook_api::PageCursor, wait_ms: u64| -> FeedPage {
        let path = format!("/v1/members/1/feed?cursor={cursor}&limit=1&wait_ms={wait_ms}");
        parse_json(cluster.get(index, &path))
    };
    let empty = read_page(0, Default::default(), 0);
    assert!(empty.entries.is_empty() && empty.is_caught_up);
    let outgoing =
        vec![create_transfer(1, 2, 1), create_transfer(2, 1, 2), create_transfer(1, 5, 3)];
    cluster.save(1, &cluster.sign_request(1, 1, outgoing));
    let others = vec![create_transfer(0, 2, 4), create_transfer(0, 1, 5)];
    let height = cluster.save(0, &cluster.sign_request(0, 1, others)).height;

    let (mut cursor, mut entries) = (empty.next_cursor, Vec::new());
    for index in (0..4).cycle() {
        let page = read_page(index, cursor, 60_000);
        entries.extend(page.entries);
        cursor = page.next_cursor;
        if cursor.position.height > height {
            break;
        }
    }
    let summaries = entries.iter().map(|entry| {
        let record = &entry.record;
        (record.transfer.amount.0, record.status.as_str(), entry.is_outgoing, entry.is_incoming)
    });
    let expected = [
        (1, "applied", true, false),
        (2, "not_owner", true, false),
        (3, "applied", true, true),
        (5, "applied", false, true),
    ];
    assert_eq!(summaries.collect::<Vec<_>>(), expected);
}

#[test]
fn json_carries_64_bit_values_as_decimal_strings() {
    let cluster = Cluster::start(1);
    let operations = vec![create_transfer(0, 1, u64::MAX), Operation::OpenAccount];
    let request = cluster.sign_request(0, 1, operations);
    cluster.save(0, &request);
    let record: Value = parse_json(cluster.get(0, &paths::format_request(request.request.key)));
    let max = "18446744073709551615";
    let transfer = json!({"from": 0, "to": 1, "amount": max, "reference": max, "linked": false});
    let expected = json!([
        {"index": 0, "status": "insufficient_funds", "transfer": transfer, "opened_account": null},
        {"index": 1, "status": "applied", "transfer": null, "opened_account": ACCOUNT_COUNT},
    ]);
    assert_eq!(record["operations"], expected);
    let account: Value = parse_json(cluster.get(0, &paths::format_account(AccountId(0))));
    assert_eq!(account["balance"], "9007199254740993");
}

#[test]
fn headers_chain_from_genesis_to_the_finalized_height() {
    let cluster = Cluster::start(1);
    cluster.save(0, &cluster.sign_request(0, 1, vec![create_transfer(0, 1, 1)]));
    let last = cluster.save(0, &cluster.sign_request(0, 2, vec![create_transfer(0, 1, 1)]));
    let headers: Vec<FinalityHeader> = parse_borsh(cluster.get(0, "/v1/headers?from=0"));
    assert!(headers.windows(2).all(|pair| pair[1].parent == pair[0].compute_digest()));
    assert!(last.is_included_in(&headers[last.height.0 as usize]));
    let page: Vec<FinalityHeader> = parse_borsh(cluster.get(0, "/v1/headers?from=1&limit=1"));
    assert_eq!(page, headers[1..2]);
    expect_problem(cluster.get(0, "/v1/headers?from=1000"), ErrorCode::HeightNotReached);
}
