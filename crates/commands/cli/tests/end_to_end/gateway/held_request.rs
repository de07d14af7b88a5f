//! A request that another gateway has signed, and that a faulty validator keeps for later.

use std::time::Duration;

use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_client::{Client, Completion, DEFAULT_EXPIRY, RequestSigner, get_unix_time_ms};
use silverbrook_submitter::IdempotencyKey;
use silverbrook_types::*;

use super::RUNTIME;
use crate::harness::{Devnet, Workspace};

pub struct HeldRequest(Client, SignedRequest);

impl HeldRequest {
    pub const AMOUNT: u64 = 2;

    /// Pays `AMOUNT` from account 0 to account 1 under `key`, and expires `lifetime_ms` from now.
    pub fn sign(
        workspace: &Workspace,
        devnet: &Devnet,
        key: &str,
        checked_height: Height,
        lifetime_ms: u64,
    ) -> Self {
        Self::sign_with_key(workspace, devnet, &key.parse().unwrap(), checked_height, lifetime_ms)
    }

    /// As release 1 does.
    pub fn sign_without_key(workspace: &Workspace, devnet: &Devnet) -> Self {
        let mut held = Self::sign(workspace, devnet, "unused", Height(0), 110_000);
        let request = Request { extension: None, ..held.1.request };
        held.1 = request.sign(
            held.0.committee().genesis_root(),
            &TransferKey::from_seed(&read_seed(workspace)),
        );
        held
    }

    pub fn sign_with_key(
        workspace: &Workspace,
        devnet: &Devnet,
        key: &IdempotencyKey,
        checked_height: Height,
        lifetime_ms: u64,
    ) -> Self {
        let _runtime = RUNTIME.enter();
        let genesis = serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
        let urls = [0, 1, 2, 3].map(|index| devnet.get_field(index, "api_url").to_owned());
        let client = Client::new(genesis, &urls).unwrap();
        let seed = read_seed(workspace);
        let signer = RequestSigner::new(&client, TransferKey::from_seed(&seed)).unwrap();
        let (from, to, amount) = (AccountId(0), AccountId(1), Amount(Self::AMOUNT));
        let transfer = Transfer { from, to, amount, reference: 0, linked: false };
        let key = Some(key.compute_digest());
        let call = Call { key, operations: vec![Operation::Transfer(transfer)], ..Call::default() };
        let expiry_ms = client.compute_expiry_ms(DEFAULT_EXPIRY);
        let signed = signer.sign_calls([call], Lane::Keys, checked_height, expiry_ms).unwrap();
        let mut request = Request { expiry_ms: get_unix_time_ms() + lifetime_ms, ..signed.request };
        request.key.id = RequestId::new(request.expiry_ms, request.key.id.get_nonce());
        let root = client.committee().genesis_root();
        Self(client, request.sign(root, &TransferKey::from_seed(&seed)))
    }

    /// Returns whether the request is saved.
    pub fn try_execute(self) -> bool {
        let completion = RUNTIME.block_on(async {
            self.0.refresh_epochs().await;
            self.0.submit_request(self.1, Duration::from_secs(20)).await
        });
        matches!(completion, Completion::Saved(_))
    }
}

fn read_seed(workspace: &Workspace) -> [u8; 32] {
    read_key_file(&workspace.get_path("net/validator-0/transfer.key"), KeyKind::Transfer).unwrap()
}
