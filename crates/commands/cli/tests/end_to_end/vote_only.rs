//! Validators without proving threads.

use crate::harness::{Workspace, lock_machine, wait_until};

#[test]
fn validators_that_only_vote_make_no_proof_and_follow_the_aggregate() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[0, 1, 2]);
    for index in 0..3 {
        let path = devnet.manifest["validators"][index]["command"][3].as_str().unwrap();
        let mut config: toml::Table = workspace.read_file(path).parse().unwrap();
        let threads = config["threads"].as_table_mut().unwrap();
        threads.insert("prover".into(), 0.into());
        threads.remove("aggregator");
        workspace.write_file(path, config.to_string());
        devnet.restart_validator(&workspace, index);
    }
    let bench = "bench --cluster net --rate 50 --duration 3 --timeout 300 --verify";
    wait_until("the ledger is ready", || workspace.run_command("status --cluster net").code == 0);
    workspace.expect_json(0, bench);
    let http = reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    for index in 0..4 {
        let (root, url) = (devnet.get_genesis_root(), devnet.get_field(index, "api_url"));
        let audit = format!("audit --genesis-root {root} --url {url} --min-height 5 --timeout 300");
        workspace.expect_json(0, &audit);
        let metrics = http.get(format!("{url}/metrics")).send().unwrap().text().unwrap();
        let has_stage = |stage| metrics.contains(&format!("stage=\"{stage}\""));
        assert_eq!(["proving", "aggregation"].map(has_stage), [index == 3; 2], "validator {index}");
    }
    assert_eq!(workspace.get_status()["validators"]["quorum_margin"], 0);
    devnet.kill_validators(&[3]);
    wait_until("the status names the missing prover", || {
        workspace.get_status()["problems"][0]["kind"] == "no_prover"
    });
}
