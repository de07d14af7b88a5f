//! A program that uses the client library, and runs throughout a restart that discards heights.

use std::time::{Duration, Instant};

use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_client::{Batcher, BatcherConfig, Client, ClientError, Completion, RequestSigner};
use silverbrook_types::{AccountId, Amount, Operation, Transfer, TransferKey};

use super::restart::propose_restart;
use super::restart_evidence::{complete_restart, halt_ledger, start_with_backup};
use super::wait_until_voting;
use crate::harness::{Workspace, lock_machine};

#[test]
fn batcher_reports_a_result_or_sends_nothing_after_its_heights_are_discarded() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _runtime_guard = runtime.enter();
    let urls = [0, 1, 2, 3].map(|index| devnet.get_field(index, "api_url").to_owned());
    let create_batcher = || {
        let genesis = serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
        let client = Client::new(genesis, &urls).unwrap();
        let seed =
            read_key_file(&workspace.get_path("net/validator-0/transfer.key"), KeyKind::Transfer);
        let create_signer =
            || RequestSigner::new(&client, TransferKey::from_seed(seed.as_ref().unwrap())).unwrap();
        let [expiry, timeout] = [10, 15].map(Duration::from_secs);
        let config = BatcherConfig { expiry, timeout, ..BatcherConfig::default() };
        (Batcher::new(&client, create_signer(), config).unwrap(), create_signer(), client)
    };
    let ((batcher, signer, client), (idle_batcher, ..)) = (create_batcher(), create_batcher());
    let (from, to, amount) = (AccountId(0), AccountId(7), Amount(1));
    let operations =
        vec![Operation::Transfer(Transfer { from, to, amount, ..Transfer::default() })];
    let pay_transfer =
        |batcher: &Batcher| runtime.block_on(batcher.submit_operations(operations.clone()));
    for _ in 0..8 {
        for batcher in [&idle_batcher, &batcher] {
            assert!(matches!(pay_transfer(batcher), Ok(Completion::Saved(_))));
        }
    }
    let idle_since = Instant::now();
    halt_ledger(&workspace, &devnet, client.get_verified_height().0, &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, "");
    (0..3).for_each(|index| wait_until_voting(&workspace, &urls[index]));

    // The client learns of the restart from the response to this payment.
    let [expiry, timeout] = [10, 15].map(Duration::from_secs);
    let request = signer.sign_request(operations.clone(), expiry).unwrap();
    runtime.block_on(client.submit_request(request, timeout));
    match pay_transfer(&batcher) {
        Ok(Completion::Saved(_)) | Err(ClientError::DiscardedHeight(_)) => {}
        Ok(Completion::Unknown { cause, .. }) => panic!("the result is unknown: {cause}"),
        result => panic!("expected a receipt or DiscardedHeight, got {result:?}"),
    }

    // After 5 s without a request, a batcher asks for the epochs before it signs.
    std::thread::sleep(Duration::from_secs(5).saturating_sub(idle_since.elapsed()));
    let result = pay_transfer(&idle_batcher);
    assert!(matches!(result, Err(ClientError::DiscardedHeight(_))), "{result:?}");
}
