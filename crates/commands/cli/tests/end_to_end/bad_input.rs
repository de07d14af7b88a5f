//! Bad usage and bad files exit with code 2, name the cause and change nothing.

use std::os::unix::fs::PermissionsExt;

use crate::harness::{Output, Workspace};

#[test]
fn bad_accounts_file_is_refused_naming_the_line() {
    let workspace = Workspace::new();
    for (rows, expected) in [
        ("0,0,5\n0,1,5\n", "line 3: account 0 is already on line 2"),
        ("0,0,5\n2,1,5\n", "line 3: account 2 is present but account 1 is missing"),
        ("0,4,5\n", "line 2: `member` is 4, expected 0 to 3"),
        ("0,0,-5\n", "line 2: `balance` is \"-5\""),
        (
            "0,0,9223372036854775807\n1,0,1\n",
            "line 3: the balance of account 1 raises the total supply",
        ),
        ("", "no accounts"),
    ] {
        workspace.write_file("accounts.csv", format!("account,member,balance\n{rows}"));
        workspace.expect_error(
            2,
            "devnet --dir net --validators 4 --accounts-file accounts.csv",
            expected,
        );
        assert!(!workspace.get_path("net/validator-0").exists());
    }
}

#[test]
fn bad_arguments_are_refused_before_any_request() {
    let workspace = Workspace::new();
    assert_eq!(
        workspace.run_command("devnet --dir net --validators 4 --accounts 8 --generate-only").code,
        0
    );
    workspace.write_file("unsorted.csv", "offset_ms,from,to,amount\n5,0,1,1\n4,0,1,1\n");
    workspace.write_file("dangling.csv", "from,to,amount,linked\n0,1,1,yes\n");
    workspace.write_file("typo.csv", "from,to,amount,link\n0,1,1,yes\n0,2,1,\n");
    workspace.write_file("state.json", r#"{"format_version": 2}"#);
    let root = "0".repeat(64);
    let follow = format!("audit --genesis-root {root} --follow --url http://127.0.0.1:1");
    for (arguments, expected) in [
        (&*format!("{follow} --state state.json"), "format version 2"),
        ("submit --cluster net --transfers typo.csv", "resembles `linked`"),
        ("submit --cluster net --transfers typo.csv --receipts ./typo.csv", "both as an output"),
        ("devnet --dir new --validators 0 --accounts 8", "--validators"),
        ("devnet --dir new --validators 4", "--accounts or --accounts-file"),
        ("devnet --dir new --validators 4 --accounts 8 --base-port 65530", "do not fit"),
        ("devnet --dir new --validators 4 --accounts 8 --set replica.typo=1", "typo"),
        ("devnet --dir new --validators 4 --accounts 268435456", "exceed"),
        ("devnet --dir net --validators 5", "differs from the 4 validators"),
        ("devnet --dir net --accounts 9", "differs from the 8 genesis accounts"),
        ("transfer --cluster net --from 0 --to 1 --amount -1", "--amount"),
        ("transfer --cluster net --from 0 --to 1 --amount 1 --member 4", "expected 0 to 3"),
        ("transfer --cluster net --from 0 --to 1 --amount 1 --receipt absent/file", "cannot write"),
        ("transfer --cluster absent --from 0 --to 1 --amount 1", "cluster.json"),
        ("balance --account 0", "--cluster DIR or --profile FILE"),
        ("balance --cluster net --account 0 --validator 4", "validator 4 does not exist"),
        ("rotate-key --cluster net --member 4 --key transfer", "error: --member is 4"),
        ("bench --cluster net", "--transfers"),
        ("bench --cluster net --rate 0 --duration 1", "0 transfers"),
        ("bench --cluster net --transfers unsorted.csv", "line 3: `offset_ms` is 4"),
        ("submit --cluster net --transfers dangling.csv", "line 2: the last row is linked"),
        ("export-proof --url validator --output bundle", "is not a URL"),
        ("audit --genesis-root 12 --bundle bundle", "--genesis-root"),
        ("node --config absent.toml", "absent.toml"),
    ] {
        workspace.expect_error(2, arguments, expected);
    }
    let key_path = workspace.get_path("net/validator-0/transfer.key");
    std::fs::set_permissions(key_path, PermissionsExt::from_mode(0o644)).unwrap();
    workspace.expect_error(2, "transfer --cluster net --from 0 --to 1 --amount 1", "chmod 600");
}

#[test]
fn token_file_that_is_given_as_a_configuration_file_is_not_logged() {
    let workspace = Workspace::new();
    for arguments in [
        "devnet --dir net --validators 4 --accounts 8 --generate-only",
        "token add --tokens tokens.toml --name desk --output desk.token",
    ] {
        assert_eq!(workspace.run_command(arguments).code, 0);
    }
    let token = std::fs::read_to_string(workspace.get_path("desk.token")).unwrap();
    for arguments in [
        "gateway --cluster net --member 0 --data-dir cache --listen 127.0.0.1:0 --tokens desk.token",
        "token revoke --name desk --tokens desk.token",
        "balance --account 0 --profile desk.token",
        "node --config desk.token",
    ] {
        let Output { code, stderr, .. } = workspace.run_command(arguments);
        assert!(code == 2 && stderr.contains("line 1"), "{arguments}: exit {code}\n{stderr}");
        assert!(!stderr.contains(&token[..16]), "{arguments}: {stderr}");
    }
}

#[test]
fn devnet_on_a_port_in_use_fails_naming_it() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let arguments = format!("devnet --dir net --validators 1 --accounts 2 --base-port {port}");
    Workspace::new().expect_error(1, &arguments, &format!("cannot listen on 127.0.0.1:{port}"));
}
