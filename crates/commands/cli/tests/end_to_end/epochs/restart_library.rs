//! A program that uses the client library, and runs throughout a restart that discards heights.

use std::time::Duration;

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
    let genesis = serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
    let urls = [0, 1, 2, 3].map(|index| devnet.get_field(index, "api_url").to_owned());
    let client = Client::new(genesis, &urls).unwrap();
    let seed =
        read_key_file(&workspace.get_path("net/validator-0/transfer.key"), KeyKind::Transfer);
    let signer = RequestSigner::new(&client, TransferKey::from_seed(&seed.unwrap())).unwrap();
    let [expiry, timeout] = [10, 15].map(Duration::from_secs);
    let config = BatcherConfig { expiry, timeout, ..BatcherConfig::default() };
    let batcher = Batcher::new(&client, signer, config).unwrap();
    let pay_transfer = || {
        let (from, to, amount) = (AccountId(0), AccountId(7), Amount(1));
        let transfer = Transfer { from, to, amount, ..Transfer::default() };
        runtime.block_on(batcher.submit_operations(vec![Operation::Transfer(transfer)]))
    };
    for _ in 0..8 {
        assert!(matches!(pay_transfer(), Ok(Completion::Saved(_))));
    }
    halt_ledger(&workspace, &devnet, client.get_verified_height().0, &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, "");
    (0..3).for_each(|index| wait_until_voting(&workspace, &urls[index]));

    // The client learns of the restart from the response to this payment.
    _ = pay_transfer();
    match pay_transfer() {
        Ok(Completion::Saved(_)) | Err(ClientError::DiscardedHeight(_)) => {}
        Ok(Completion::Unknown { cause, .. }) => panic!("the result is unknown: {cause}"),
        result => panic!("expected a receipt or DiscardedHeight, got {result:?}"),
    }
}
