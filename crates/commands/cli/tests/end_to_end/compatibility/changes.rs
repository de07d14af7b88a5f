//! The seals and change files of `fixtures/vN-changes`, and the signatures that no history holds.

use serde_json::{Value, json};
use silverbrook_access::{AccessKey, AccessToken, Audience};
use silverbrook_cli_support::keys::KeyKind;
use silverbrook_storage::{Options, VotingIdentity};
use silverbrook_types::{
    AbsenceStatement, AddressBook, ChangeProposal, Epoch, Signed, ValidatorIndex,
};

use super::{Fixtures, list_versions, open_storage};
use crate::harness::Workspace;

pub const CHANGE_FILES: [&str; 5] =
    ["change.json", "notice.json", "restart.json", "rules.json", "time-repair.json"];

/// What an approval of the change file `name` signs.
pub fn compute_change_digest(workspace: &Workspace, name: &str) -> Value {
    let mut file: Value = workspace.read_file(name).parse().unwrap();
    let proposal: ChangeProposal = serde_json::from_value(file["proposal"].take()).unwrap();
    json!(proposal.get_signing_digest(serde_json::from_value(file["genesis_root"].take()).unwrap()))
}

fn copy_changed_ledgers() -> impl Iterator<Item = Fixtures> {
    list_versions(3).map(|version| Fixtures::copy_version(format!("{version}-changes")))
}

#[test]
fn ledger_with_every_kind_of_seal_verifies_offline_across_its_switch_of_circuit() {
    for fixtures in copy_changed_ledgers() {
        assert_eq!(fixtures.expected["offline"].as_object().unwrap().len(), 3);
        fixtures.repeat_commands("offline");
    }
}

#[test]
fn change_files_keep_their_digests() {
    for Fixtures { workspace, expected, .. } in copy_changed_ledgers() {
        let digests = CHANGE_FILES.map(|name| compute_change_digest(&workspace, name));
        assert_eq!(json!(digests), expected["change_digests"]);
        for name in CHANGE_FILES {
            assert_eq!(workspace.run_command(&format!("change show {name}")).code, 0, "{name}");
        }
    }
}

/// A validator replaces a file that it cannot read, so its start alone would not show this.
#[test]
fn epoch_chain_addresses_and_restart_approval_are_read_intact() {
    for Fixtures { workspace, expected, .. } in copy_changed_ledgers() {
        std::fs::remove_dir_all(workspace.get_path("net/validator-0/data/history")).unwrap();
        let (epochs, storage) = open_storage(&workspace, Options::default());
        let (latest, epoch) =
            (epochs.get_latest(), Epoch(expected["epoch"].as_u64().unwrap() as u32));
        let identity_key = latest.descriptor.members[0].get_identity_key().unwrap();
        let identity =
            VotingIdentity { index: ValidatorIndex(0), identity_key, other_keys: Vec::new() };
        let (ban, _) = storage.prepare_voting_record(&identity, &epochs, &[]).unwrap();
        assert_eq!((latest.epoch(), ban.end_epoch), (epoch, epoch));
        let mut verified = AddressBook::default();
        verified.merge_records(&latest, storage.read_addresses().unwrap().list_records());
        assert!(verified.get_record(ValidatorIndex(3)).unwrap().value.api_url.is_some());
    }
}

#[test]
fn access_token_reader_key_and_statement_of_absence_verify() {
    for Fixtures { workspace, .. } in list_versions(3).map(Fixtures::copy_version) {
        let (epochs, _) = open_storage(&workspace, Options::default());
        let identity_key = epochs.genesis().members[0].identity_key;
        let token: AccessToken = workspace.read_file("reader.token").parse().unwrap();
        token
            .verify_signature(Audience { genesis_root: epochs.genesis_root(), identity_key })
            .unwrap();
        let seed = KeyKind::Reader.read_file(&workspace.get_path("reader.key")).unwrap();
        assert_eq!(AccessKey::from_seed(&seed).get_public_key(), token.key);

        let bytes = std::fs::read(workspace.get_path("absence.statement")).unwrap();
        let statement: Signed<AbsenceStatement> = borsh::from_slice(&bytes).unwrap();
        statement.verify_signature(&epochs.get_latest().committee).unwrap();
    }
}
