//! The key window against a model that keeps the whole chain.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use silverbrook_mempool::{KeyError, KeyWindow};
use silverbrook_types::limits::KEY_WINDOW_MS;
use silverbrook_types::*;

fn create_request(member: u16, lane: Lane, checked_height: u64, key: Option<u32>) -> Request {
    let key = key.map(|key| KeyDigest::compute("test", &key));
    let call = Call { key, operations: vec![Operation::OpenAccount], ..Call::default() };
    let key = RequestKey { member: MemberIndex(member), id: RequestId::default() };
    Request::from_calls(key, 0, lane, Height(checked_height), Salt::default(), [call])
}

fn create_batch(height: u64, timestamp_ms: u64, request: &Request) -> BatchKeys {
    BatchKeys { height: Height(height), timestamp_ms, keys: request.iterate_keys().collect() }
}

fn is_allowed(chain: &[BatchKeys], request: &Request) -> bool {
    let checked_height = request.extension.as_ref().unwrap().checked_height;
    chain.iter().filter(|batch| batch.height > checked_height).all(|batch| {
        batch.timestamp_ms + KEY_WINDOW_MS >= chain.last().unwrap().timestamp_ms
            && request.iterate_keys().all(|key| !batch.keys.contains(&key))
    })
}

#[test]
fn window_agrees_with_the_whole_chain_across_reverts_and_restarts() {
    for seed in 0..100 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (mut window, mut chain) = (KeyWindow::default(), Vec::<BatchKeys>::new());
        let mut finalized_count = 0;
        for _ in 0..500 {
            let height = chain.len() as u64;
            let lane = if rng.random() { Lane::Keys } else { Lane::Rows };
            let checked_height = (height + 1).saturating_sub(rng.random_range(0..8));
            let key = Some(rng.random_range(0..2));
            let request = create_request(rng.random_range(0..2), lane, checked_height, key);
            assert_eq!(window.check_request(&request).is_ok(), is_allowed(&chain, &request));
            if window.check_finalized(&request).is_err() {
                assert!(!is_allowed(&chain[..finalized_count], &request));
            }
            match rng.random_range(0..10) {
                0 => {
                    chain.truncate(rng.random_range(finalized_count..=chain.len()));
                    window.revert_above(Height(chain.len() as u64));
                }
                1 => {
                    chain.truncate(finalized_count);
                    let last_ms = chain.last().map_or(0, |last| last.timestamp_ms);
                    let is_recent =
                        |keys: &&BatchKeys| keys.timestamp_ms + KEY_WINDOW_MS >= last_ms;
                    window = KeyWindow::new(chain.iter().filter(is_recent).cloned());
                }
                2..5 => {
                    finalized_count = rng.random_range(finalized_count..=chain.len());
                    window.finalize_height(Height(finalized_count as u64));
                }
                _ => {
                    let interval_ms = KEY_WINDOW_MS / 8 * rng.random_range(1..5);
                    let last_ms = chain.last().map_or(0, |last| last.timestamp_ms);
                    let batch = create_batch(height + 1, last_ms + interval_ms, &request);
                    window.append_batch(batch.clone());
                    chain.push(batch);
                }
            }
        }
    }
}

#[test]
fn key_count_does_not_grow_with_the_chain() {
    let mut window = KeyWindow::default();
    for height in 1..=1000 {
        let request = create_request(0, Lane::Keys, 0, Some(height as u32));
        window.append_batch(create_batch(height, height * KEY_WINDOW_MS / 10, &request));
        window.finalize_height(Height(height));
    }
    assert_eq!(window.count_keys(), 11);
    let check = |height, key| window.check_finalized(&create_request(0, Lane::Keys, height, key));
    let stale = KeyError::StaleCheckedHeight { actual: Height(988), min_height: Height(989) };
    assert_eq!(check(988, Some(989)), Err(stale));
    assert!(matches!(check(989, Some(990)), Err(KeyError::Conflict { height: Height(990), .. })));
    assert_eq!((check(990, Some(990)), check(0, None)), (Ok(()), Ok(())));
}

#[test]
fn batch_holds_a_key_once_per_member_and_lane() {
    let window = KeyWindow::default();
    let mut selection = window.start_selection();
    let lanes = [(0, Lane::Keys), (0, Lane::Rows), (1, Lane::Keys), (0, Lane::Keys)];
    let results = lanes.map(|(member, lane)| create_request(member, lane, 0, Some(7)));
    assert_eq!(results.map(|request| selection.try_add(&request)), [true, true, true, false]);
}

#[test]
fn row_guard_and_row_key_exclude_each_other_and_nothing_else() {
    let [row, keyed] = [Lane::Rows, Lane::Keys].map(|lane| create_request(0, lane, 0, Some(7)));
    let calls = [Call::create_row_guard(KeyDigest::compute("test", &7u32))];
    let guard = Request::from_calls(row.key, 0, Lane::Keys, Height(0), Salt::default(), calls);
    let foreign_row = create_request(1, Lane::Rows, 0, Some(7));
    for (other, expected) in [(&row, false), (&keyed, true), (&guard, true), (&foreign_row, true)] {
        for (first, second) in [(&guard, other), (other, &guard)] {
            let mut window = KeyWindow::default();
            let mut selection = window.start_selection();
            assert_eq!([first, second].map(|it| selection.try_add(it)), [true, expected]);
            window.append_batch(create_batch(1, 1, first));
            assert_eq!(window.check_request(second).is_ok(), expected);
            window.revert_above(Height(0));
            assert_eq!((window.count_keys(), window.check_request(second)), (0, Ok(())));
        }
    }
}

#[test]
fn h2_reverted_batch_with_a_repeated_key_leaves_no_key() {
    let (mut window, request) = (KeyWindow::default(), create_request(0, Lane::Keys, 1, Some(0)));
    let mut invalid = create_batch(2, 2, &request);
    invalid.keys.extend(request.iterate_keys());
    window.append_batch(BatchKeys { height: Height(1), timestamp_ms: 1, keys: Vec::new() });
    window.append_batch(invalid);
    window.revert_above(Height(1));
    assert_eq!((window.count_keys(), window.check_request(&request)), (0, Ok(())));
}
