//! A file of a later version is refused by name, and is not changed.

use std::fs;
use std::path::PathBuf;

use silverbrook_storage::Options;
use silverbrook_types::Height;

use super::{EVIDENCE, Fixtures, URL_PREFIX, open_storage};
use crate::harness::Workspace;

const NODE: &str = "node --config net/validator-0/node.toml";
const BALANCE: &str = "balance --profile profile.toml --account 0";

/// Where a format keeps its version.
#[derive(Clone, Copy)]
enum VersionField {
    /// The first text, which a later version replaces with the second.
    Text(&'static str, &'static str),
    /// A little-endian `u16` at this offset.
    Binary(usize),
    /// In the checksummed header of a storage file.
    Container,
}

const JSON: VersionField =
    VersionField::Text(r#""format_version": 1,"#, r#""format_version": 77, "added_key": 0,"#);
const TOML: VersionField =
    VersionField::Text("format_version = 1", "format_version = 77\nadded_key = 0");
const HEADER_LINE: VersionField = VersionField::Text("version 1\n", "version 77\n");

impl VersionField {
    /// If `name` is a directory, changes its last file. Returns the path and the new contents.
    fn change_file(self, workspace: &Workspace, name: &str) -> (PathBuf, Vec<u8>) {
        let mut path = workspace.get_path(name);
        if path.is_dir() {
            path = path.read_dir().unwrap().map(|entry| entry.unwrap().path()).max().unwrap();
        }
        let original = fs::read(&path).unwrap();
        let bytes = self.write_later_version(original.clone());
        assert!(bytes != original, "{name} has no version field");
        fs::write(&path, &bytes).unwrap();
        (path, bytes)
    }

    fn write_later_version(self, mut bytes: Vec<u8>) -> Vec<u8> {
        match self {
            Self::Text(old, new) => {
                return String::from_utf8(bytes).unwrap().replacen(old, new, 1).into();
            }
            Self::Binary(offset) => bytes[offset] = 77,
            Self::Container => {
                bytes[8] = 77;
                let checksum = crc32fast::hash(&bytes[..54]);
                bytes[54..58].copy_from_slice(&checksum.to_le_bytes());
            }
        }
        bytes
    }
}

/// `ROOT` in `command` is the genesis root.
#[track_caller]
fn assert_refused(name: &str, field: VersionField, command: &str) {
    let Fixtures { workspace, genesis_root, .. } = Fixtures::copy();
    let (path, bytes) = field.change_file(&workspace, name);
    let mut process = workspace.start_command(&command.replace("ROOT", &genesis_root));
    let code = process.wait_for_exit();
    let log = process.read_log();
    assert!(matches!(code, Some(1 | 2)) && log.contains("format version 77"), "{name}: {log}");
    assert!(fs::read(&path).unwrap() == bytes, "{name} was changed");
}

#[test]
fn genesis_key_and_configuration_files_are_refused() {
    let assemble =
        "genesis assemble --contributions contributions --accounts-file accounts.csv --output new";
    assert_refused("contributions", JSON, assemble);
    assert_refused("net/genesis.json", JSON, NODE);
    assert_refused("net/genesis.json", JSON, BALANCE);
    assert_refused(
        "net/accounts.bin",
        VersionField::Binary(8),
        "devnet --dir net --accounts-file accounts.csv --generate-only",
    );
    assert_refused("net/validator-0/validator.key", HEADER_LINE, NODE);
    assert_refused(
        "net/validator-0/transfer.key",
        HEADER_LINE,
        "open-account --profile profile.toml",
    );
    assert_refused("net/validator-0/node.toml", TOML, NODE);
    assert_refused("profile.toml", TOML, BALANCE);
}

#[test]
fn proof_files_and_client_state_are_refused() {
    for name in ["trade.receipt", "balance.proof"] {
        assert_refused(
            name,
            VersionField::Binary(18),
            &format!("verify --genesis-root ROOT {name}"),
        );
    }
    assert_refused(
        "audit.bundle",
        VersionField::Binary(8),
        "audit --genesis-root ROOT --bundle audit.bundle",
    );
    let follow =
        format!("audit --genesis-root ROOT --url {URL_PREFIX}0 --follow --state audit-state.json");
    assert_refused("audit-state.json", JSON, &follow);
    let submit = "submit --profile profile.toml --transfers payments.csv";
    assert_refused("payments.csv.journal/subject", HEADER_LINE, submit);
    let gateway = "gateway --profile profile.toml --data-dir data --token-file token";
    assert_refused("data/identity", HEADER_LINE, &format!("{gateway} --listen 127.0.0.1:0"));
}

#[test]
fn data_directory_archive_and_backup_are_refused() {
    for name in
        ["ledger", "voting.log", "voting.watermark", "aggregate", "snapshots", "history", "index"]
    {
        assert_refused(&format!("net/validator-0/data/{name}"), VersionField::Container, NODE);
    }
    let verify = "history verify --genesis-root ROOT --genesis-file net/genesis.json --archive history.archive";
    assert_refused("history.archive", VersionField::Container, verify);
    let restore = "backup restore --config net/validator-0/node.toml --backup backup";
    assert_refused("backup/backup", VersionField::Container, restore);
}

/// Release 1 would take the newer voting log for damage, and discard its safety record.
#[test]
fn first_start_gives_the_data_directory_a_version_that_release_1_refuses() {
    let Fixtures { workspace, .. } = Fixtures::copy();
    let read_version = || fs::read(workspace.get_path("net/validator-0/data/ledger")).unwrap()[8];
    assert_eq!(read_version(), 1);
    open_storage(&workspace, Options::default());
    assert!(read_version() > 1);
}

#[test]
fn evidence_file_is_refused() {
    let name = "evidence/equivocation.evidence";
    assert_refused(name, VersionField::Container, &format!("{EVIDENCE} {name}"));
}

/// A start reads no proof.
#[test]
fn proof_segment_is_refused_when_it_is_read() {
    let Fixtures { workspace, .. } = Fixtures::copy();
    VersionField::Container.change_file(&workspace, "net/validator-0/data/proofs");
    let (_, storage) = open_storage(&workspace, Options::default());
    let message = storage.read_proof(Height(1)).unwrap_err().to_string();
    assert!(message.contains("format version 77"), "{message}");
}
