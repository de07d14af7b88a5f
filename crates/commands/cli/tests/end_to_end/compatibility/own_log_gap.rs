//! Pruning waits for the own log. The fixture supplies segments that are older than a deduplication window.

use std::fs;
use std::time::Duration;

use serde_json::Value;

use super::Fixtures;
use crate::epochs::{CLUSTER, apply_change};
use crate::harness::{lock_machine, wait_until};

/// Of validator 2, whose first segment has heights 1 to 5.
const PRUNABLE_SEGMENT: &str = "history/0000000000006-0000000000017.log";

#[test]
fn validator_prunes_nothing_while_its_own_log_has_a_gap() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy_version(5));
    let get_data_path =
        |index: usize, name| workspace.get_path(&format!("net/validator-{index}/data/{name}"));
    let set_storage = |index: usize, settings: toml::Table| {
        let path = format!("net/validator-{index}/node.toml");
        let mut config: toml::Table = workspace.read_file(&path).parse().unwrap();
        config["storage"].as_table_mut().unwrap().extend(settings);
        workspace.write_file(&path, config.to_string());
    };
    let flags =
        "--set storage.snapshot_interval_heights=1 --set storage.archive_interval_seconds=1";
    let devnet = workspace.start_devnet(flags);
    apply_change(&workspace, "--add-archivist 0 --add-archivist 1 --add-archivist 3");
    let transfer = format!("transfer {CLUSTER} --from 0 --to 1 --amount 3 --reference gap");
    let [.., height] = [0, 1, 2]
        .map(|index| workspace.expect_json(0, &format!("{transfer}-{index}"))["height"].take());
    for url in (0..4).map(|index| devnet.get_field(index, "api_url")) {
        let export = format!("export-proof --url {url} --output bundle --min-height {height}");
        workspace.expect_json(0, &format!("{export} --timeout 300"));
    }
    drop(devnet);

    // The archives hold all heights, but no peer can supply heights 1 to 5 to validator 2.
    for index in [0, 1, 3] {
        let directory = format!("../../archives-{index}");
        set_storage(index, toml::toml! { archive_dir = directory });
        let config = format!("--config net/validator-{index}/node.toml");
        workspace.expect_json(0, &format!("history init-archive {config}"));
        workspace.expect_json(0, &format!("history export {config} --output archives-{index}/"));
    }
    for index in 0..4 {
        let paths =
            fs::read_dir(get_data_path(index, "history")).unwrap().map(|it| it.unwrap().path());
        fs::remove_file(paths.min().unwrap()).unwrap();
    }
    for name in ["own-log", "own-index"] {
        fs::remove_dir_all(get_data_path(2, name)).unwrap();
    }
    set_storage(2, toml::toml! { min_history_days = 0 });
    let mut devnet = workspace.start_devnet(flags);
    wait_until("the archivists have attested the gap, so that the validator is ready", || {
        let output = workspace.run_command("status --cluster net --validator 2");
        let status = output.stdout.parse::<Value>().unwrap_or_default();
        output.code == 0 && status["history_gap"]["last"] == 5
    });
    // The validator tries to prune once a second.
    std::thread::sleep(Duration::from_secs(4));
    assert!(get_data_path(2, PRUNABLE_SEGMENT).exists(), "heights 6 to 17 are pruned");

    devnet.kill_validators(&[1]);
    workspace
        .expect_json(0, "history import --config net/validator-1/node.toml --archive archives-1");
    devnet.restart_validator(&workspace, 1);
    wait_until("the validator prunes", || !get_data_path(2, PRUNABLE_SEGMENT).exists());
}
