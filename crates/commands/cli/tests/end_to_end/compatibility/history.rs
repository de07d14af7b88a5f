//! `history verify` on the history that the first release wrote.

use serde_json::{Value, json};

use super::{Fixtures, assert_contains};

#[test]
fn consecutive_archives_replay_to_the_audited_root_and_a_partial_check_says_so() {
    let Fixtures { workspace, genesis_root, .. } = Fixtures::copy();
    let export = "history export --config net/validator-0/node.toml";
    workspace.expect_json(0, &format!("{export} --to-height 1 --output first"));
    workspace.expect_json(0, &format!("{export} --from-height 2 --output second"));
    let root = format!("--genesis-root {genesis_root}");
    let audit = workspace.expect_json(0, &format!("audit {root} --bundle audit.bundle"));
    let verify = format!("history verify {root} --genesis-file net/genesis.json");
    let verify_all = format!("{verify} --archive first --archive second");
    let expected = json!({
        "first_height": 1,
        "last_height": audit["height"],
        "operation_count": 11,
        "header_digest": audit["header_digest"],
        "replayed": true,
        "state_root": audit["state_root"],
    });
    assert_contains(&workspace.expect_json(0, &verify_all), &expected);
    let overlapping =
        format!("{verify} --archive first --archive history.archive --archive second");
    assert_contains(&workspace.expect_json(0, &overlapping), &expected);
    workspace.expect_json(0, &format!("{export} --from-height 3 --output third"));
    workspace.expect_error(
        2,
        &format!("{verify} --archive first --archive third"),
        "ends at height 1",
    );
    let reversed = format!("{verify} --no-replay --archive second --archive first");
    workspace.expect_error(2, &reversed, "ends at height 3");

    let not_replayed = json!({ "replayed": false, "state_root": Value::Null });
    let verify_second = format!("{verify} --archive second");
    workspace.expect_error(2, &verify_second, "--no-replay");
    assert_contains(
        &workspace.expect_json(0, &format!("{verify_second} --no-replay")),
        &not_replayed,
    );
    let accounts = "--genesis-accounts net/accounts.bin";
    workspace.expect_error(2, &format!("{verify_second} {accounts}"), "every height below 2");

    let path = workspace.get_path("net/accounts.bin");
    let mut bytes = std::fs::read(&path).unwrap();
    *bytes.iter_mut().nth_back(7).unwrap() ^= 1;
    workspace.write_file("net/accounts.bin", bytes);
    workspace.expect_error(2, &verify_all, "another genesis");
    std::fs::remove_file(path).unwrap();
    workspace.expect_error(2, &verify_all, "--no-replay");
    assert_contains(&workspace.expect_json(0, &format!("{verify_all} --no-replay")), &not_replayed);
    workspace.expect_error(2, &format!("{verify_all} {accounts}"), "needs the genesis accounts");
}
