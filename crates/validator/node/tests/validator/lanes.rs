//! Idempotency keys, lane pages and call receipts.

use silverbrook_api::{Certified, Cursor, ErrorCode, FeedPage, RequestStatus, paths};
use silverbrook_types::*;

use crate::cluster::*;

const MEMBER: MemberIndex = MemberIndex(0);

/// One call for each key, which is also the text reference of its transfer.
fn sign_calls(cluster: &Cluster, id: u8, checked_height: Height, keys: &[&str]) -> SignedRequest {
    let calls = keys.iter().map(|key| {
        let mut call = Call { key: Some(KeyDigest::compute("test", key)), ..Call::default() };
        let transfer = *create_transfer(0, 1, 1).get_debit().unwrap();
        call.push_transfer(transfer, key.parse().unwrap());
        call
    });
    let expiry_ms = get_unix_ms() + 110_000;
    let key = RequestKey { member: MEMBER, id: RequestId::new(expiry_ms, id.into()) };
    Request::from_calls(key, expiry_ms, Lane::Keys, checked_height, Salt([id; 16]), calls)
        .sign(cluster.committee.genesis_root(), &create_transfer_key(0))
}

/// Follows the lane until a page has links.
fn read_links(cluster: &Cluster, index: usize, mut after: Height) -> Vec<LaneLink<KeyedRequest>> {
    loop {
        let path =
            format!("{}?after={after}&wait_ms=60000", paths::format_lane(MEMBER, Lane::Keys));
        let Certified::<KeyPage> { certificate, value } = parse_borsh(cluster.get(index, &path));
        let header = certificate.verify(&cluster.committee).unwrap().statement;
        value.verify(MEMBER, Lane::Keys, LaneStart { after, since_ms: 0 }, &header).unwrap();
        if !value.links.is_empty() {
            return value.links;
        }
        assert!(header.height > after, "no link followed height {after}");
        after = header.height;
    }
}

#[test]
fn key_executes_once_across_validators_a_restart_and_a_wiped_disk() {
    let mut cluster = Cluster::start(4);
    let first = sign_calls(&cluster, 1, Height(0), &["a", "b"]);
    let (links, receipt) = std::thread::scope(|scope| {
        let follower = scope.spawn(|| read_links(&cluster, 2, Height(0)));
        let receipt = cluster.save(0, &first);
        (follower.join().unwrap(), receipt)
    });
    assert_eq!((links[0].height, links[0].entries[0].calls.len()), (receipt.height, 2));

    cluster.stop_node(2);
    cluster.start_node(2);
    cluster.wait_until_ready(2);
    cluster.stop_node(3);
    std::fs::remove_dir_all(&cluster.configs[3].data_dir).unwrap();
    cluster.start_node(3);
    cluster.wait_until_ready(3);
    let repeated = sign_calls(&cluster, 2, Height(0), &["c", "b"]);
    for index in 0..4 {
        assert_eq!(read_links(&cluster, index, Height(0)), links);
        // The code is `stale_checked_height` if the restarts took longer than the key window.
        assert_eq!(cluster.submit(index, &repeated).status(), 409);
        assert_eq!(cluster.save(index, &first), receipt);
    }
    let height = cluster.save(3, &sign_calls(&cluster, 3, receipt.height, &["c", "b"])).height;
    assert_eq!(cluster.get_balance(2, 1, height), Some(GENESIS_BALANCE + 4));

    let payee = MemberIndex(1);
    let Certified::<TransferPage> { certificate, value } =
        parse_borsh(cluster.get(3, &paths::format_feed_proof(payee)));
    value.verify(payee, LaneStart::default(), &certificate.statement).unwrap();
    let transfers = value.links.iter().flat_map(|link| &link.entries);
    assert!(
        transfers.map(|transfer| transfer.get_reference().to_string()).eq(["a", "b", "c", "b"])
    );
}

#[test]
fn call_is_found_by_its_reference_and_has_a_receipt_of_its_own() {
    let cluster = Cluster::start(1);
    let request = sign_calls(&cluster, 1, Height(0), &["0004711", "=1+1", "4711"]);
    let height = cluster.save(0, &request).height;
    let page: FeedPage = parse_json(cluster.get(0, "/v1/members/0/feed?reference=%3D1%2B1"));
    let [entry] = &page.entries[..] else { panic!("{page:?}") };
    assert_eq!((entry.record.index, entry.record.transfer.reference.as_str()), (1, "=1+1"));
    let statement = cluster.get(0, "/v1/accounts/1/statement?format=csv").text().unwrap();
    assert!(statement.contains("0004711,") && statement.contains(",'=1+1,"), "{statement}");

    let get_receipt =
        |index| cluster.get(0, &paths::format_call_receipt(MEMBER, Cursor { height, index }));
    let Certified::<CallReceipt> { certificate, value } = parse_borsh(get_receipt(1));
    assert!(value.is_included_in(&certificate.statement));
    assert_eq!(value.leaf.call, request.request.iterate_calls().nth(1).unwrap().1);
    expect_problem(get_receipt(3), ErrorCode::UnknownRequest);
}

#[test]
fn of_concurrent_requests_with_one_key_one_is_saved_and_the_others_are_refused() {
    let cluster = Cluster::start(4);
    let submit = |index: usize| {
        let response =
            cluster.submit(index % 4, &sign_calls(&cluster, index as u8, Height(0), &["a"]));
        if !response.status().is_success() {
            expect_problem(response, ErrorCode::KeyConflict);
            return None;
        }
        let RequestStatus::Saved(saved) = parse_borsh(response) else { panic!("no final result") };
        Some(saved.value.height)
    };
    let heights: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..8).map(|index| scope.spawn(move || submit(index))).collect();
        threads.into_iter().filter_map(|thread| thread.join().unwrap()).collect()
    });
    assert_eq!(heights.len(), 1);
    let height = cluster.save(0, &sign_calls(&cluster, 9, heights[0], &["b"])).height;
    assert_eq!(cluster.get_balance(0, 1, height), Some(GENESIS_BALANCE + 2));
}
