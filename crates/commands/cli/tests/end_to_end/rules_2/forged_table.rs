//! Snapshots with valid checksums and true balances, in whose grant table a lock is a mandate.

use std::fs;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use silverbrook_storage::{Options, Snapshot, Storage};
use silverbrook_types::{Grant, GrantTable, GrantTerms};
use tempfile::TempDir;

use crate::compatibility::copy_tree;
use crate::epochs::grants::{expect_debit, give_grant};
use crate::epochs::restart::{delete_data_directories, wait_for_height};
use crate::epochs::{submit_transfer, wait_until_voting};
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};
use crate::storage::pruning::start_devnet_with_snapshots;

/// A stopped validator's snapshot files, each with its true and its forged contents.
struct Forgery(Vec<(PathBuf, [Vec<u8>; 2])>);

impl Forgery {
    fn new(devnet: &Devnet, validator: usize) -> Self {
        let directory = Path::new(devnet.get_field(validator, "data_dir"));
        let copy = TempDir::new().unwrap();
        copy_tree(directory, copy.path());
        let genesis_root = devnet.get_genesis_root().parse().unwrap();
        let (storage, _) = Storage::open(copy.path(), genesis_root, Options::default()).unwrap();
        let forge_snapshot = |height| {
            let Snapshot { accounts, quotas, grants, .. } =
                storage.read_snapshot(height).unwrap()?;
            let unlock_grant =
                |&Grant { id, terms, .. }| Grant::new(id, GrantTerms { is_locked: false, ..terms });
            let grants = grants.iterate_grants().map(unlock_grant).collect_vec();
            let grants = GrantTable::from_grants(&grants).unwrap();
            storage.write_snapshot(height, &quotas, accounts.into_iter(), &grants).unwrap();
            let name = format!("snapshots/{:013}.snapshot", height.0);
            let [original, forged] = [directory, copy.path()].map(|it| fs::read(it.join(&name)));
            Some((directory.join(name), [original.unwrap(), forged.ok()?]))
        };
        Self(storage.list_snapshots().unwrap().into_iter().filter_map(forge_snapshot).collect())
    }

    fn write_files(&self, is_forged: bool) {
        for (path, contents) in &self.0 {
            let temporary = path.with_extension("replacement");
            fs::write(&temporary, &contents[usize::from(is_forged)]).unwrap();
            fs::rename(temporary, path).unwrap();
        }
    }
}

#[test]
fn forged_grant_table_is_refused_at_a_start_and_in_a_state_sync() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet_with_snapshots(&workspace);
    let lock = give_grant(&workspace, 1, true);
    let height = (0..4).map(|_| submit_transfer(&workspace, 0, "")).max().unwrap();
    for url in (0..4).map(|index| devnet.get_field(index, "api_url")) {
        let export = format!("export-proof --url {url} --output bundle --min-height {height}");
        workspace.expect_json(0, &format!("{export} --timeout 300"));
    }
    devnet.kill_validators(&[0, 1, 2, 3]);
    let forgeries = [0, 1, 2, 3].map(|index| Forgery::new(&devnet, index));
    let start_validator = |index| devnet.start_validator(&workspace, index, &[]);

    forgeries[3].write_files(true);
    let mut restarted = start_validator(3);
    wait_until("the validator exits or starts", || {
        !restarted.is_running() || restarted.read_log().contains("started")
    });
    let log = restarted.read_log();
    assert!(!restarted.is_running() && log.contains("the stored snapshot is false"), "{log}");

    // Without batch proofs, the peers can only bring the wiped validator up to date with a snapshot.
    delete_data_directories(&devnet, &[3]);
    let [_first, _second, third] = [0, 1, 2].map(|index| {
        fs::remove_dir_all(format!("{}/proofs", devnet.get_field(index, "data_dir"))).unwrap();
        start_validator(index)
    });
    for (index, forgery) in forgeries[..3].iter().enumerate() {
        wait_until_voting(&workspace, devnet.get_field(index, "api_url"));
        forgery.write_files(true);
    }
    let mut wiped = start_validator(3);
    wait_until("the validator has refused the snapshot of each peer", || {
        let log = wiped.read_log();
        assert!(wiped.is_running() && !log.contains("state sync finished"), "{log}");
        (0..3).all(|peer| log.contains(&format!("no valid snapshot from a peer peer={peer} ")))
    });

    forgeries[..3].iter().for_each(|forgery| forgery.write_files(false));
    wait_until("the validator has synced", || wiped.read_log().contains("state sync finished"));
    wait_for_height(&workspace, 3, submit_transfer(&workspace, 0, ""));
    wait_until_voting(&workspace, devnet.get_field(3, "api_url"));
    // Each quorum now needs the validator that has synced.
    drop(third);
    expect_debit(&workspace, 1, None, "account_locked");
    expect_debit(&workspace, 1, Some(&lock), "applied");
}
