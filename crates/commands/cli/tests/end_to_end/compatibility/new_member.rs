//! A member joins a pruned ledger. The fixture supplies heights that are older than a deduplication window.

use serde_json::json;

use super::Fixtures;
use crate::epochs::{CLUSTER, apply_change};
use crate::harness::{lock_machine, wait_until};

#[test]
fn search_of_a_member_that_joined_after_the_pruned_heights_is_complete() {
    let (_machine, Fixtures { workspace, genesis_root, .. }) =
        (lock_machine(), Fixtures::copy_version(5));
    let devnet = workspace.start_devnet("--set storage.snapshot_interval_heights=1");
    let transfer = format!("transfer {CLUSTER} --from 0 --to 1 --amount 3 --reference recent");
    let [.., height] = [0, 1, 2]
        .map(|index| workspace.expect_json(0, &format!("{transfer}-{index}"))["height"].take());
    let url = devnet.get_field(0, "api_url");
    let export = format!("export-proof --url {url} --output bundle --min-height {height}");
    workspace.expect_json(0, &format!("{export} --timeout 300"));
    let config = "--config net/validator-0/node.toml";
    workspace.expect_json(0, &format!("history export {config} --output exported/"));
    let prune = format!("history prune {config} --archive exported --min-age-days 0");
    assert!(workspace.expect_json(0, &prune)["first_height"].as_u64() > Some(1));
    let join = "change join --dir newcomer --name Newcomer";
    workspace.expect_json(0, &format!("{join} --genesis-root {genesis_root}"));
    apply_change(&workspace, "--add-member newcomer/member.json");
    let token =
        workspace.expect_json(0, "access token --cluster net --validator 0")["token"].take();
    let search = |member: usize| {
        let url = format!("{url}/v1/members/{member}/feed");
        let http = reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]);
        http.build()
            .unwrap()
            .get(format!("{url}?reference=unpaid&wait_ms=0"))
            .bearer_auth(token.as_str().unwrap())
            .send()
            .unwrap()
    };
    wait_until("the validator has pruned", || search(1).status() == 410);
    wait_until("the validator knows the member", || search(4).status() != 404);
    let page: serde_json::Value = search(4).text().unwrap().parse().unwrap();
    assert_eq!((&page["entries"], &page["is_caught_up"]), (&json!([]), &json!(true)), "{page}");
}
