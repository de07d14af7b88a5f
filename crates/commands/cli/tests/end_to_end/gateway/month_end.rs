//! Past balances, statements by date, feeds and searches: from the member's validator, from the
//! others, and from an archive.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde_json::{Value, json};

use super::{CREATE, Caller, start_gateway};
use crate::harness::{Workspace, lock_machine};

const TIME_ZONE: &str = "Pacific/Kiritimati";

/// The standard output of a command on the devnet.
fn read_output(workspace: &Workspace, command: &str) -> String {
    let output = workspace.run_command(&format!("{command} --cluster net"));
    assert_eq!(output.code, 0, "{command}: {}", output.stderr);
    output.stdout
}

fn parse_line(output: &str, index: usize) -> Value {
    serde_json::from_str(output.lines().nth(index).expect(output)).expect(output)
}

#[test]
fn every_source_gives_the_same_history() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let adversary = if cfg!(feature = "adversary") { " --byzantine lying-reads:1" } else { "" };
    let devnet = workspace.start_devnet(&format!("--accounts 8{adversary}"));
    let (_gateway, caller) = start_gateway(&workspace, CREATE);
    let save = |command: &str| {
        let result = workspace.expect_json(0, &format!("{command} --cluster net --timeout 300"));
        result["height"].as_u64().unwrap()
    };
    let height = save("transfer --from 0 --to 1 --amount 5 --reference =RE/0001");
    save("open-account --member 0");
    let last_height = save("transfer --from 2 --to 8 --amount 7 --reference 0004711");

    let balances = "balances --member 0 --output /dev/stdout";
    let output = read_output(&workspace, &format!("{balances} --at-height {height}"));
    assert!(output.starts_with("account,balance\n0,999999995\n4,1000000000\n{"), "{output}");
    let timestamp_ms = parse_line(&output, 3)["timestamp_ms"].as_i64().unwrap();
    let [earlier, time] =
        [1, 0].map(|offset_ms| Timestamp::from_millisecond(timestamp_ms - offset_ms).unwrap());
    let date = time.to_zoned_datetime(TimeZone::get(TIME_ZONE).unwrap()).date();
    let statement = format!("statement --account 0 --time-zone {TIME_ZONE}");
    let commands = [
        format!("{balances} --at-time {time}"),
        format!("{balances} --at-time {earlier}"),
        format!("{balances} --at-height {last_height}"),
        format!("{statement} --from-date {date} --to-height {last_height} --format csv"),
        format!("{statement} --to-date {}", date.yesterday().unwrap()),
        format!("statement --account 8 --from-height {last_height} --to-height {last_height}"),
        "feed --member 0".to_owned(),
        "feed --member 0 --reference 0004711".to_owned(),
        "feed --member 0 --reference 4711".to_owned(),
    ];
    let run_commands = |source: &str| {
        commands.each_ref().map(|command| {
            let output = read_output(&workspace, &format!("{command}{source}"));
            // An empty batch may move the cursor that ends a feed.
            output.split("{\"next_cursor\"").next().unwrap().to_owned()
        })
    };
    let expected = run_commands("");
    assert_eq!(expected[0], output);
    assert_eq!(parse_line(&expected[1], 3)["total"], "2000000000");
    assert!(expected[2].contains("\n8,7\n"));
    assert!(
        expected[3].contains(",0,1,5,'=RE/0001,999999995,") && expected[3].contains("+14:00,1,")
    );
    assert_eq!(parse_line(&expected[4], 0)["closing_balance"], "1000000000");
    assert_eq!(parse_line(&expected[5], 0)["counterparty"], 2);
    assert_eq!([6, 7, 8].map(|index| expected[index].lines().count()), [2, 1, 0]);

    let routes = [
        format!("/v1/accounts?at_time={time}&limit=1"),
        format!("/v1/accounts?at_height={last_height}&cursor=4"),
        format!("/v1/accounts/0?at_time={earlier}"),
        format!("/v1/accounts/0/statement?from_date={date}&to_date={date}&time_zone={TIME_ZONE}"),
        "/v1/feed?reference=%3DRE/0001".to_owned(),
        format!("/v1/feed?cursor={height}-1"),
        format!("/v1/accounts/0/statement?from_date={date}"),
        "/v1/accounts/9/statement".to_owned(),
    ];
    let check_routes = || {
        let bodies = routes.each_ref().map(|route| caller.get_json(route));
        let values = [
            &bodies[0]["next_cursor"],
            &bodies[1]["accounts"][1]["balance"],
            &bodies[2]["balance"],
            &bodies[3]["entries"][0]["counterparty"],
            &bodies[4]["entries"][0]["amount"],
            &bodies[5]["entries"][0]["reference"],
            &bodies[6]["code"],
            &bodies[7]["code"],
        ];
        let expected =
            json!(["4", "7", "1000000000", 1, "5", "0004711", "malformed", "unknown_account"]);
        assert_eq!(json!(values), expected, "{bodies:?}");
    };
    check_routes();
    read_output(
        &workspace,
        &format!("balance --account 0 --validator 0 --min-height {last_height}"),
    );
    workspace
        .expect_json(0, "history export --config net/validator-0/node.toml --output all.archive");

    devnet.kill_validators(&[0]);
    assert_eq!(run_commands(""), expected);
    check_routes();
    for option in ["", " --proof balance.proof"] {
        let output =
            read_output(&workspace, &format!("balance --account 2 --at-time {time}{option}"));
        assert_eq!(parse_line(&output, 0)["balance"], "1000000000");
    }

    devnet.kill_validators(&[1, 2, 3]);
    assert_eq!(run_commands(" --archive all.archive"), expected);
    let command =
        format!("{balances} --cluster net --archive all.archive --at-time 2999-01-01T00:00Z");
    workspace.expect_error(2, &command, "before the requested height or time");
}

#[test]
fn statement_has_every_row_and_an_open_period_is_not_final() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (_gateway, caller) = start_gateway(&workspace, CREATE);
    workspace
        .write_file("load.csv", format!("offset_ms,from,to,amount\n{}", "0,0,1,1\n".repeat(2100)));
    workspace.expect_json(0, "bench --cluster net --transfers load.csv");

    // The ledger is idle, so nothing shows yet that this time is final.
    let now = Timestamp::now();
    let balance = read_output(&workspace, &format!("balance --account 1 --at-time {now}"));
    assert_eq!(parse_line(&balance, 0)["balance"], "1000002100");
    let latest = read_output(&workspace, "balances --output latest.csv");
    assert!(parse_line(&latest, 0)["timestamp_ms"].as_i64().unwrap() > now.as_millisecond());

    let height = &parse_line(&latest, 0)["height"];
    let path = format!("/v1/accounts/0/statement?format=csv&to_height={height}");
    let validator = Caller { url: devnet.get_field(1, "api_url").into(), ..caller.clone() };
    for (limit, expected_rows) in [("", 2100), ("&limit=5000", 2100), ("&limit=7", 7)] {
        let [csv, validator_csv] =
            [&caller, &validator].map(|server| server.get_bytes(&format!("{path}{limit}")));
        assert_eq!(csv.iter().filter(|&&byte| byte == b'\n').count(), 1 + expected_rows);
        assert!(csv == validator_csv);
    }
    let options = "--format spreadsheet --delimiter semicolon --time-zone Asia/Tokyo";
    let route =
        "/v1/accounts/0/statement?format=spreadsheet&delimiter=semicolon&time_zone=Asia/Tokyo";
    assert!(
        read_output(&workspace, &format!("statement --account 0 {options}")).as_bytes()
            == caller.get_bytes(route)
    );

    let tomorrow = now.to_zoned_datetime(TimeZone::UTC).date().tomorrow().unwrap();
    let statement = "statement --cluster net --account 0 --output statement.csv --to-date";
    for (date, is_final, entries) in [
        (&*format!("{tomorrow} --format json"), false, 2100),
        ("9999-12-31", false, 2100),
        ("2020-01-31", true, 0),
    ] {
        let summary = workspace.expect_json(0, &format!("{statement} {date} --time-zone UTC"));
        assert_eq!(json!([summary["is_final"], summary["entries"]]), json!([is_final, entries]));
    }
    workspace.expect_error(2, &format!("{statement} {tomorrow} --time-zone UTC"), "has not ended");
    let close =
        format!("balances --cluster net --output close.csv --at-date {tomorrow} --time-zone UTC");
    workspace.expect_error(2, &close, "are not final");
    let route = format!("/v1/accounts/0/statement?to_date={tomorrow}&time_zone=UTC");
    assert_eq!(caller.get_json(&route)["is_final"], false);
    for route in
        [format!("{route}&format=csv"), format!("/v1/accounts?at_date={tomorrow}&time_zone=UTC")]
    {
        assert_eq!(caller.get_json(&route)["code"], "period_not_ended");
    }
    for (zone, expected_code) in
        [("Europe/Berlim", 2), ("\"Europe/Berlin\"", 2), ("Europe/Berlin", 0)]
    {
        let mut command = workspace.build_command(&format!("{statement} 2020-01-31"));
        assert_eq!(
            command.env("TZ", zone).output().unwrap().status.code(),
            Some(expected_code),
            "{zone}"
        );
    }
}
