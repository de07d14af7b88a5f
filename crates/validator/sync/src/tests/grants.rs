//! The grant table arrives with the snapshot, and no false one is installed or recovered.

use silverbrook_storage::{SNAPSHOT_CHUNK_GRANTS, Snapshot, SnapshotChunk};

use super::*;

const SNAPSHOT_HEIGHT: u64 = 250;
/// Each lives for 200 heights, so the snapshot's table needs two chunks, and some expire after it.
const GRANTS_PER_HEIGHT: u32 = 100;

fn add_locks(batch: &mut Batch, height: Height, timestamp_ms: u64) {
    let create_lock = |index: u32| {
        let terms = GrantTerms {
            account: AccountId(index),
            grantee: MemberIndex(0),
            expiry_ms: timestamp_ms + 200_000,
            is_locked: true,
        };
        let id = GrantId::compute(MemberIndex(height.0 as u16), Digest::default(), index as usize);
        (index, Verdict::Granted(Grant::new(id, terms)))
    };
    let verdicts = (0..GRANTS_PER_HEIGHT).map(create_lock).collect();
    batch.set_grant_decisions(Some(GrantDecisions { verdicts, ..Default::default() }));
}

fn edit_chunk(mut response: Response, edit: fn(&mut SnapshotChunk)) -> Option<Response> {
    if let Response::Chunk { chunk, .. } = &mut response {
        edit(chunk);
    }
    Some(response)
}

#[test]
fn sync_installs_the_certified_grants_and_no_forged_ones() {
    let source = Source::generate_with(SNAPSHOT_HEIGHT, None, add_locks);
    let forgeries: [Behaviour; 4] = [
        |_, response| edit_chunk(response, |chunk| chunk.grants[0].terms.is_locked = false),
        |_, response| {
            edit_chunk(response, |chunk| (chunk.grant_count, chunk.grants) = (0, Vec::new()))
        },
        |_, response| edit_chunk(response, |chunk| chunk.grants.swap(0, 1)),
        |_, response| edit_chunk(response, |chunk| chunk.grant_count = u32::MAX),
    ];
    let (_directory, storage) = open_storage(&source.epochs);
    for forgery in forgeries {
        assert!(matches!(source.sync(&storage, &[forgery]), Err(SyncError::Unavailable(_))));
    }
    source.sync(&storage, &[&forgeries[..], &[HONEST]].concat()).unwrap();
    source.check_synced(&storage);
    let grants = storage.recover().unwrap().state.grants;
    assert_eq!(grants.check_root(&source.get_certificate(AGGREGATE_HEIGHT).statement), Ok(()));
    assert!(grants.iterate_grants().count() > SNAPSHOT_CHUNK_GRANTS);
}

#[test]
fn recovery_replays_the_grants_after_the_snapshot_and_refuses_a_forged_table() {
    let source = Source::generate_with(SNAPSHOT_HEIGHT, None, add_locks);
    let recovered = source.storage.recover().unwrap();
    assert_eq!(
        recovered.state.grants.check_root(&source.get_certificate(LAST_HEIGHT).statement),
        Ok(())
    );

    let Snapshot { height, accounts, quotas, grants } = recovered.snapshot.unwrap();
    let mut forged: Vec<_> = grants.iterate_grants().copied().collect();
    forged.pop();
    let forged = GrantTable::from_grants(&forged).unwrap();
    source.storage.write_snapshot(height, &quotas, accounts.into_iter(), &forged).unwrap();
    assert!(matches!(source.storage.recover(), Err(StorageError::Grants(_))));
}

#[test]
fn snapshot_and_sync_keep_the_count_of_retired_numbers_that_are_unopened() {
    let source = Source::generate_with(SNAPSHOT_HEIGHT, None, |batch, height, _| {
        let restart = RestartEffects { unopened_count: Some(7), ..Default::default() };
        let decisions = GrantDecisions { restart: Some(restart), ..Default::default() };
        batch.set_grant_decisions((height == Height(10)).then_some(decisions));
    });
    let (_directory, storage) = open_storage(&source.epochs);
    let forging: Behaviour = |_, response| edit_chunk(response, |chunk| chunk.unopened_count += 1);
    assert!(matches!(source.sync(&storage, &[forging]), Err(SyncError::Unavailable(_))));
    source.sync(&storage, &[HONEST]).unwrap();
    for storage in [&source.storage, &storage] {
        assert_eq!(storage.recover().unwrap().state.grants.get_unopened_count(), 7);
    }
}
