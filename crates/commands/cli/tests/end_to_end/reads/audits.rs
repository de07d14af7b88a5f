//! What an auditor without a token can check, and what it cannot read.

use silverbrook_audit::{HeightEvidence, decode_path};
use silverbrook_client::{ProofFile, VerifiedClaim};
use silverbrook_types::merkle::MerklePath;
use silverbrook_types::{FinalityHeader, encode};

use crate::epochs::submit_transfer;
use crate::harness::{Workspace, lock_machine, wait_until};

#[test]
fn history_path_needs_a_token_or_evidence_of_its_height() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --set access.trust_loopback=false");
    let (root, url) = (devnet.get_genesis_root(), devnet.get_field(0, "api_url"));
    let height = submit_transfer(&workspace, 0, "--receipt trade.receipt");
    workspace.expect_json(0, "balance --cluster net --account 0 --proof balance.proof");
    let table = workspace.expect_json(0, "balances --cluster net --output balances.csv");
    let source = format!("--genesis-root {root} --url {url} --timeout 300");
    let last_height = submit_transfer(&workspace, 1, "");
    workspace.expect_json(0, &format!("audit {source} --min-height {last_height}"));

    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let query = format!("?height={height}&audited_height={height}");
    assert_eq!(http.get(format!("{url}/v1/history-path{query}")).send().unwrap().status(), 401);
    let response = http.get(format!("{url}/v1/headers?from={height}")).send().unwrap();
    let headers: Vec<FinalityHeader> = borsh::from_slice(&response.bytes().unwrap()).unwrap();
    for siblings in [vec![], vec![headers[0].receipt_root]] {
        let path = MerklePath { index: 0, siblings };
        let evidence = HeightEvidence::Call { leaf_digest: headers[0].receipt_root, path };
        let call = http.post(format!("{url}/v1/history-path/by-evidence{query}"));
        assert_eq!(call.body(encode(&evidence)).send().unwrap().status(), 401);
    }

    let state_root = table["state_root"].as_str().unwrap();
    let header = format!("--height {} --state-root {state_root}", table["height"]);
    workspace.expect_error(1, &format!("verify {source} {header}"), "use a profile");
    for claim in ["trade.receipt", "balance.proof", &format!("{header} --cluster net")] {
        let result = workspace.expect_json(0, &format!("verify {source} {claim}"));
        assert!(result["audited_height"].as_u64() >= Some(last_height), "{claim}");
    }
}

#[test]
fn history_paths_do_not_reveal_that_two_transfers_are_equal() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let heights = [0, 0].map(|from| submit_transfer(&workspace, from, ""));
    let read =
        format!("balance --cluster net --account 0 --validator 0 --min-height {}", heights[1]);
    workspace.expect_json(0, &read);
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let [first, second] = heights.map(|height| {
        let url = devnet.get_field(0, "api_url");
        let call =
            http.get(format!("{url}/v1/history-path?height={height}&audited_height={height}"));
        let path = call.send().unwrap().error_for_status().unwrap().bytes().unwrap();
        decode_path(&path).unwrap().leaf
    });
    assert_ne!(first.transition, second.transition);
    // The digest is two roots, and either could be compared alone.
    for (first, second) in
        first.operations_digest.chunks(32).zip(second.operations_digest.chunks(32))
    {
        assert_ne!(first, second, "the paths show that the transfers are equal");
    }
}

#[test]
fn balance_proof_of_a_state_that_equals_genesis_is_verified_without_a_key() {
    check_proof_of_genesis_balances(false);
}

#[test]
fn earlier_balance_proof_of_a_state_that_equals_genesis_is_verified_without_a_key() {
    check_proof_of_genesis_balances(true);
}

fn check_proof_of_genesis_balances(has_later_bundle: bool) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --set access.trust_loopback=false");
    let payment_height = submit_transfer(&workspace, 0, "");
    let refund = workspace.expect_json(0, "transfer --cluster net --from 7 --to 0 --amount 1");
    let read = "balance --cluster net --account 0 --proof balance.proof --min-height";
    workspace.expect_json(0, &format!("{read} {}", refund["height"]));
    let (root, url) = (devnet.get_genesis_root(), devnet.get_field(0, "api_url"));
    if has_later_bundle {
        let export = format!("export-proof --url {url} --output bundle --timeout 300 --min-height");
        workspace.expect_json(0, &format!("{export} {}", submit_transfer(&workspace, 0, "")));
    }
    let verify = format!("verify balance.proof --genesis-root {root} --url {url} --timeout 300");
    workspace.expect_json(0, &format!("{verify} --cluster net"));
    assert_eq!(workspace.run_command(&verify).code, 0, "the true proof is refused without a key");

    // The genesis descriptor yields the first preimage. The second is no evidence of another state.
    let file = ProofFile::decode(&std::fs::read(workspace.get_path("balance.proof")).unwrap());
    let Ok(VerifiedClaim::Account(account)) = file.unwrap().verify(root.parse().unwrap()) else {
        panic!("balance.proof is not a balance proof")
    };
    let (proof, id) = (account.get_proof(), account.id());
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    for (height, evidence) in [
        (
            account.header().height.0,
            HeightEvidence::State(proof.compute_root_preimage(id).unwrap()),
        ),
        (
            payment_height,
            HeightEvidence::GenesisAccounts(proof.compute_account_root_preimage(id).unwrap()),
        ),
    ] {
        let query = format!("?height={height}&audited_height={height}");
        let call = http.post(format!("{url}/v1/history-path/by-evidence{query}"));
        assert_eq!(call.body(encode(&evidence)).send().unwrap().status(), 401);
    }
}

#[test]
fn follower_refuses_a_bundle_below_min_height() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (root, url) = (devnet.get_genesis_root(), devnet.get_field(0, "api_url"));
    workspace.expect_json(0, &format!("export-proof --url {url} --output bundle --timeout 300"));
    let bundle = std::fs::read(workspace.get_path("bundle")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().fallback(move || async { bundle });
    runtime.spawn(axum::serve(listener, router).into_future());

    let mut audit = workspace.start_command(&format!(
        "audit --follow --genesis-root {root} --url {url} --min-height 99"
    ));
    wait_until("the audit prints a result", || audit.read_log().contains("\"valid\""));
    assert!(audit.read_log().contains("freshness"), "{}", audit.read_log());
    assert_eq!(audit.wait_for_exit(), Some(1));
}
