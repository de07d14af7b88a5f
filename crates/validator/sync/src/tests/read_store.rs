//! The read store takes over the state of a sync.

use silverbrook_read_store::{
    CertifiedState, GenesisFiles, Handles, ReadStore, StorageConfig, run_applier,
};
use silverbrook_runtime::finalized::{FinalizedEvent, get_finalized_head};
use silverbrook_runtime::supervisor::Supervisor;
use tokio::sync::{broadcast, watch};

use super::*;

#[test]
fn interval_of_snapshots_counts_from_the_first_pass_of_a_sync() {
    let source = Source::generate(250, None);
    let (directory, storage) = open_storage(&source.epochs);
    let accounts_file = directory.path().join("accounts");
    std::fs::write(&accounts_file, encode_accounts_file(source.genesis_state.accounts())).unwrap();
    let genesis_files = GenesisFiles { genesis_file: Default::default(), accounts_file };
    let genesis = CertifiedState::load_genesis(&genesis_files, &source.epochs).unwrap();
    let sync = |client: &Client| client.sync_state(|| None, || {});
    let synced = source.run_client(&storage, &[ADVANCING], sync).unwrap().unwrap();
    let ((state, grants, _), read_store) = (synced.state.unwrap(), ReadStore::new(genesis));
    read_store.set_synced_state(state, grants, synced.offer.certificate).unwrap();
    let snapshot_interval_heights = (LAST_HEIGHT - AGGREGATE_HEIGHT).try_into().unwrap();
    let handles = Arc::new(Handles {
        config: StorageConfig { snapshot_interval_heights, ..StorageConfig::default() },
        genesis_files,
        epochs: source.epochs.clone(),
        supervisor: Supervisor::new(),
        metrics: Arc::default(),
        finalized_head: watch::channel(get_finalized_head(&storage.recover().unwrap().state)).1,
        storage,
        read_store: read_store.into(),
    });
    // The applier returns after this one event, because its sender is dropped.
    let (sender, events) = broadcast::channel(1);
    assert!(sender.send(FinalizedEvent::Synced).is_ok());
    drop(sender);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    run_applier(&handles, events, runtime.handle()).unwrap();
    handles.supervisor.join_threads().unwrap();
    assert_eq!(handles.storage.list_snapshots().unwrap().pop(), Some(Height(LAST_HEIGHT)));
}
