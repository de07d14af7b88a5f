use std::sync::LazyLock;

use silverbrook_types::{Amount, ContentDigest, Outcome, RequestId};
use walkdir::WalkDir;

use super::*;
use crate::{Annotation, IdempotencyKey, Owner};

static BUDGET: LazyLock<Budget> = LazyLock::new(|| Budget::for_today(Owner::from_name("desk")));
const START_MS: u64 = 1_800_000_000_000;

fn create_record(height: u64, outcome: Outcome) -> CallRecord {
    CallRecord {
        height: Height(height),
        timestamp_ms: 0,
        request_id: RequestId::default(),
        first_index: 0,
        content_digest: ContentDigest::default(),
        outcomes: vec![outcome],
        annotation: Some(Annotation::Spending(*BUDGET, Amount(1))),
    }
}

fn count_records(cache: &KeyCache) -> Result<u64> {
    let mut entries = cache.entries.prefix(Table::Records.encode_key(&[]));
    cache.mark_damage(entries.try_fold(0, |count, entry| {
        Ok(count + u64::from(StoredKey::decode(&entry.value()?)?.into_record().is_some()))
    }))
}

#[test]
fn latest_use_of_a_key_wins_and_rereading_counts_nothing_twice() {
    for key_count in [3, MIN_INGESTED_RECORDS as u128] {
        let directory = tempfile::tempdir().unwrap();
        let cache = KeyCache::open(directory.path()).unwrap();
        let keys = (0..key_count).map(|index| KeyDigest(index.to_le_bytes()));
        let uses = [create_record(1, Outcome::NotOwner), create_record(2, Outcome::Applied)];
        let records: Vec<_> =
            uses.iter().flat_map(|record| keys.clone().map(|key| (key, record.clone()))).collect();
        let mut cursor = LaneCursor { height: Height(2), ..LaneCursor::default() };
        (0..2).for_each(|_| cache.append_records(&records, &mut cursor).unwrap());

        drop(cache);
        let cache = KeyCache::open(directory.path()).unwrap();
        assert_eq!(cache.recover_cursor().unwrap(), cursor);
        assert_eq!(cache.read_record(records[2].0).unwrap().as_ref(), Some(&uses[1]));
        assert_eq!(cache.read_sum(*BUDGET).unwrap(), key_count as u64);
    }
}

#[test]
fn damage_to_any_file_never_leaves_a_cursor_without_its_keys() {
    let record = create_record(1, Outcome::Applied);
    let keys = (0..MIN_INGESTED_RECORDS as u128 + 10).map(|index| KeyDigest(index.to_be_bytes()));
    let records: Vec<_> = keys.map(|key| (key, record.clone())).collect();
    let overwrite_bytes = |path: &Path| {
        let file = std::fs::File::options().write(true).open(path)?;
        file.write_all_at(&[0x55; 8], (file.metadata()?.len() / 2).min(500))
    };
    let empty_file = |path: &Path| std::fs::write(path, "");
    for damage_file in [overwrite_bytes, empty_file, |path: &Path| std::fs::remove_file(path)] {
        for file_index in 0.. {
            let directory = tempfile::tempdir().unwrap();
            let (cache, mut cursor) =
                (KeyCache::open(directory.path()).unwrap(), LaneCursor::default());
            for chunk in records.chunks(MIN_INGESTED_RECORDS) {
                cursor.height.0 += chunk.len() as u64;
                cache.append_records(chunk, &mut cursor).unwrap();
            }
            drop(cache);
            let entries = WalkDir::new(&directory).sort_by_file_name().into_iter().flatten();
            let Some(file) = entries.filter(|entry| entry.file_type().is_file()).nth(file_index)
            else {
                break;
            };
            damage_file(file.path()).unwrap();

            _ = count_records(&KeyCache::open(directory.path()).unwrap());
            let cache = KeyCache::open(directory.path()).unwrap();
            let key_count = count_records(&cache).unwrap();
            assert!(cache.recover_cursor().unwrap().height.0 <= key_count, "{file:?}");
        }
    }
}

/// Appends one ingested table and then one batch. The cursor's height counts the keys.
fn append_table_and_batch(directory: &Path) {
    let cache = KeyCache::open(directory).unwrap();
    let mut cursor = cache.recover_cursor().unwrap();
    for count in [MIN_INGESTED_RECORDS as u64, 10] {
        let heights = cursor.height.0 + 1..=cursor.height.0 + count;
        let records = heights.map(|height| {
            (KeyDigest(u128::from(height).to_be_bytes()), create_record(height, Outcome::Applied))
        });
        cursor.height.0 += count;
        cache.append_records(&Vec::from_iter(records), &mut cursor).unwrap();
    }
}

fn restore_directory(source: &Path, target: &Path) {
    _ = std::fs::remove_dir_all(target);
    for entry in WalkDir::new(source).into_iter().map(|entry| entry.unwrap()) {
        let path = target.join(entry.path().strip_prefix(source).unwrap());
        match entry.file_type().is_dir() {
            true => std::fs::create_dir_all(path).unwrap(),
            false => _ = std::fs::copy(entry.path(), path).unwrap(),
        }
    }
}

#[track_caller]
fn assert_consistent(directory: &Path) {
    let cache = KeyCache::open(directory).unwrap();
    let key_count = count_records(&cache).unwrap();
    assert!(cache.recover_cursor().unwrap().height.0 <= key_count);
    assert_eq!(cache.read_sum(*BUDGET).unwrap(), key_count);
}

#[test]
fn journal_that_is_newer_than_the_tables_leaves_no_cursor_without_its_keys() {
    let [directory, backup] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let keyspaces = directory.path().join("database/keyspaces");
    drop(KeyCache::open(directory.path()).unwrap());
    restore_directory(&keyspaces, backup.path());
    append_table_and_batch(directory.path());
    restore_directory(backup.path(), &keyspaces);
    assert_consistent(directory.path());
}

#[test]
fn flipped_bit_at_any_byte_of_a_manifest_is_found() {
    let directory = tempfile::tempdir().unwrap();
    append_table_and_batch(directory.path());
    let database = directory.path().join("database");
    damage::verify_manifests(&database).unwrap();
    let version = std::fs::read(database.join("keyspaces/1/current")).unwrap()[0];
    let path = database.join(format!("keyspaces/1/v{version}"));
    let manifest = std::fs::read(&path).unwrap();
    for index in 0..manifest.len() {
        let mut damaged = manifest.clone();
        damaged[index] ^= 1;
        std::fs::write(&path, damaged).unwrap();
        assert!(damage::verify_manifests(&database).is_err(), "{index}");
    }
    let cache = KeyCache::open(directory.path()).unwrap();
    assert_eq!(cache.recover_cursor().unwrap(), LaneCursor::default());
}

#[test]
fn lost_write_moves_the_cursor_back_to_before_it() {
    let directory = tempfile::tempdir().unwrap();
    let cache = KeyCache::open(directory.path()).unwrap();
    let mut expected = LaneCursor { height: Height(5), ..LaneCursor::default() };
    cache.append_records(&[], &mut expected).unwrap();
    let mut after_loss = LaneCursor { sequence: 2, height: Height(7), ..expected };
    cache.append_records(&[], &mut after_loss).unwrap();
    assert_eq!(cache.recover_cursor().unwrap(), expected);
}

#[test]
fn old_results_are_dropped_and_their_keys_stay() {
    let directory = tempfile::tempdir().unwrap();
    let cache = KeyCache::open(directory.path()).unwrap();
    let create_uuid = |offset_ms| {
        uuid::Builder::from_unix_timestamp_millis(START_MS + offset_ms, &[0; 10]).into_uuid()
    };
    let texts =
        (0..1000).flat_map(|index| [create_uuid(index).to_string(), format!("trade-{index}")]);
    let keys = texts.map(|text| text.parse::<IdempotencyKey>().unwrap().compute_digest());
    let mut records: Vec<_> = keys.map(|key| (key, create_record(1, Outcome::Applied))).collect();
    // An old key that was used recently.
    records[0].1.timestamp_ms = u64::MAX;
    cache.append_records(&records, &mut LaneCursor::default()).unwrap();
    while cache.drop_results(START_MS + dropping::DROP_DELAY_MS + 900).unwrap() {}
    assert!(!cache.drop_results(START_MS).unwrap(), "the clock went back");

    drop(cache);
    let cache = KeyCache::open(directory.path()).unwrap();
    let compute_digest = |offset_ms| {
        let uuid = uuid::Builder::from_unix_timestamp_millis(START_MS + offset_ms, &[1; 10]);
        uuid.into_uuid().to_string().parse::<IdempotencyKey>().unwrap().compute_digest()
    };
    let count_dropped =
        || records.iter().filter(|(key, _)| cache.is_result_dropped(*key).unwrap()).count();
    assert_eq!((count_records(&cache).unwrap(), count_dropped()), (1101, 899));
    assert!(!cache.is_result_dropped(compute_digest(5)).unwrap(), "an unused key of the same age");
    let mut cursor = cache.recover_cursor().unwrap();
    cache.append_records(&records, &mut cursor).unwrap();
    assert_eq!((count_records(&cache).unwrap(), count_dropped()), (1101, 899));
    assert_eq!(cache.delete_records_above(Height(0), &mut cursor).unwrap(), 2000);
    assert_eq!(count_dropped(), 0);

    // Format version 3 stored only the end of the times that it had deleted.
    cache.entries.insert(Table::Horizon.encode_key(&[]), encode(&(START_MS + 6))).unwrap();
    drop(cache);
    let cache = KeyCache::open(directory.path()).unwrap();
    let is_dropped = |offset_ms| cache.is_result_dropped(compute_digest(offset_ms)).unwrap();
    assert_eq!([is_dropped(5), is_dropped(6)], [true, false]);
    cache.mark_keys_restored().unwrap();
    assert!(!is_dropped(5));
}
