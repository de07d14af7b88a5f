//! A program that uses the client library across changes of the epoch.

use std::time::Duration;

use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_client::{
    Batcher, BatcherConfig, Client, ClientError, Completion, RequestSigner, get_unix_time_ms,
};
use silverbrook_types::{
    AccountId, Amount, GrantTerms, MemberIndex, Operation, Outcome, Transfer, TransferKey,
};

use super::apply_change;
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

/// The batchers of `members` share a client that knows only genesis.
pub fn create_batchers<const N: usize>(
    workspace: &Workspace,
    devnet: &Devnet,
    members: [usize; N],
    config: BatcherConfig,
) -> (Client, [Batcher; N]) {
    let genesis = serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
    let urls = [0, 1, 2, 3].map(|index| devnet.get_field(index, "api_url").to_owned());
    let client = Client::new(genesis, &urls).unwrap();
    let batchers = members.map(|member| {
        let path = workspace.get_path(&format!("net/validator-{member}/transfer.key"));
        let key = TransferKey::from_seed(&read_key_file(&path, KeyKind::Transfer).unwrap());
        Batcher::new(&client, RequestSigner::new(&client, key).unwrap(), config).unwrap()
    });
    (client, batchers)
}

#[track_caller]
fn expect_outcome(result: Result<Completion, ClientError>) -> Outcome {
    match result {
        Ok(Completion::Saved(saved)) => saved.outcomes()[0],
        result => panic!("expected a receipt, got {result:?}"),
    }
}

#[test]
fn new_client_follows_a_change_of_rules_and_outlives_another_members_key() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet =
        workspace.start_devnet("--accounts 8 --rules-version 1 --set access.trust_loopback=false");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _runtime_guard = runtime.enter();
    let config = BatcherConfig { timeout: Duration::from_secs(60), ..BatcherConfig::default() };
    let create_grant = |account| {
        let (grantee, expiry_ms) = (MemberIndex(2), get_unix_time_ms() + 3_600_000);
        let terms =
            GrantTerms { account: AccountId(account), grantee, expiry_ms, is_locked: false };
        vec![Operation::CreateGrant { terms, reference: 1 }]
    };
    let (_, [early]) = create_batchers(&workspace, &devnet, [0], config);
    let refusal = runtime.block_on(early.submit_operations(create_grant(0)));
    assert!(matches!(refusal, Err(ClientError::Request(_))), "{refusal:?}");

    apply_change(&workspace, "--rules-version 2");
    let (_, [batcher, _]) = create_batchers(&workspace, &devnet, [0, 1], config);
    let ticket = early.enqueue_operations(create_grant(0)).unwrap();
    for result in [
        runtime.block_on(ticket.wait_for_completion()),
        runtime.block_on(batcher.submit_operations(create_grant(4))),
    ] {
        assert!(matches!(expect_outcome(result), Outcome::Granted(_)));
    }

    workspace.expect_json(0, "revoke-key --cluster net --member 1");
    // A validator accepts the revoked key's token until it has the seal.
    for index in 0..4 {
        let status = format!("status --url {}", devnet.get_field(index, "api_url"));
        let has_seal = || workspace.run_command(&status).stdout.contains("\"epoch\":2");
        wait_until("the validator has epoch 2", has_seal);
    }
    let transfer = Transfer { to: AccountId(7), amount: Amount(1), ..Transfer::default() };
    let result = runtime.block_on(batcher.submit_operations(vec![Operation::Transfer(transfer)]));
    assert_eq!(expect_outcome(result), Outcome::Applied);
}
