//! Past balances, statements by date, feeds and searches: from the member's validator, from the
//! others, and from an archive.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde_json::{Value, json};

use super::{CREATE, start_gateway};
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
    let liar = if cfg!(feature = "adversary") { " --byzantine lying-reads:1" } else { "" };
    let devnet = workspace.start_devnet(&format!("--accounts 8{liar}"));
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
    let [earlier, time] = [1, 0].map(|it| Timestamp::from_millisecond(timestamp_ms - it).unwrap());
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
            json!([4, "7", "1000000000", 1, "5", "0004711", "malformed", "unknown_account"]);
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
