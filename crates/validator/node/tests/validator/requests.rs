//! Submitting, retrying and looking up requests.

use silverbrook_api::{AccountTable, Certified, ErrorCode, Problem, RequestStatus, paths};
use silverbrook_state::State;
use silverbrook_types::limits::MAX_REQUEST_BYTES;
use silverbrook_types::{AccountId, Height, MemberIndex, Operation, Outcome, Receipt, encode};

use crate::cluster::*;

#[test]
fn transfer_is_saved_once_wherever_it_is_retried() {
    let cluster = Cluster::start(4);
    let operations =
        vec![create_transfer(1, 2, 5), create_transfer(2, 1, 5), Operation::OpenAccount];
    let request = cluster.sign_request(1, 1, operations);
    let receipt = cluster.save(1, &request);
    let opened = Outcome::Opened(AccountId(ACCOUNT_COUNT));
    assert_eq!(receipt.leaf.outcomes, [Outcome::Applied, Outcome::NotOwner, opened]);
    for index in 0..4 {
        assert_eq!(cluster.save(index, &request), receipt);
        assert_eq!(cluster.get_balance(index, 1, receipt.height), Some(GENESIS_BALANCE - 5));
    }
    assert_eq!(cluster.get_balance(0, ACCOUNT_COUNT, receipt.height), Some(0));
    assert_eq!(cluster.get_balance(0, u32::MAX, receipt.height), None);

    let response = cluster.get(3, &format!("{}?min_height={}", paths::ACCOUNTS, receipt.height));
    let Certified::<AccountTable> { certificate, value } = parse_borsh(response);
    let header = certificate.verify(&cluster.committee).unwrap().statement;
    assert_eq!(State::new(value.accounts, value.quotas).unwrap().root(), header.state_root);
}

#[test]
fn first_read_sees_every_batch_that_was_saved_while_nobody_read() {
    let cluster = Cluster::start(1);
    for id in 1..=5 {
        cluster.save(0, &cluster.sign_request(0, id, vec![create_transfer(0, 1, 5)]));
    }
    assert_eq!(cluster.get_balance(0, 0, Height(0)), Some(GENESIS_BALANCE - 25));
}

#[test]
fn reused_id_is_a_conflict_until_its_expiry_and_then_absent() {
    let cluster = Cluster::start(1);
    let first = cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5)]);
    let receipt = cluster.save(0, &first);
    let sign_other = |expiry_ms| {
        cluster.sign_with_key(first.request.key, vec![create_transfer(0, 1, 6)], expiry_ms)
    };
    for expiry_ms in [first.request.expiry_ms, first.request.expiry_ms + 1] {
        expect_problem(cluster.submit(0, &sign_other(expiry_ms)), ErrorCode::RequestConflict);
    }
    let expired = sign_other(get_unix_ms() - 1);
    assert!(matches!(parse_borsh(cluster.submit(0, &expired)), RequestStatus::Absent(_)));

    let path = paths::format_receipt(first.request.key);
    assert_eq!(parse_borsh::<Certified<Receipt>>(cluster.get(0, &path)).value, receipt);
    assert_eq!(cluster.get_balance(0, 0, receipt.height), Some(GENESIS_BALANCE - 5));
}

#[test]
fn expired_request_on_an_idle_ledger_gets_a_signed_absence() {
    let cluster = Cluster::start(4);
    let expiry_ms = get_unix_ms() - 5000;
    let request = cluster.sign_with_expiry(0, 1, vec![create_transfer(0, 1, 5)], expiry_ms);
    for index in [2, 3] {
        let status = parse_borsh(cluster.submit(index, &request));
        let RequestStatus::Absent(signed) = status else { panic!("expected absence: {status:?}") };
        signed.verify_signature(&cluster.committee).unwrap();
        let digest = request.request.get_signing_digest(cluster.committee.genesis_root());
        assert_eq!((signed.signer.as_usize(), signed.value.request_digest), (index, digest));
        assert!(signed.value.timestamp_ms > expiry_ms);
    }
}

#[test]
fn receipt_can_be_awaited_without_the_signed_bytes() {
    let cluster = Cluster::start(1);
    let request = cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5)]);
    let path = paths::format_receipt(request.request.key);
    expect_problem(cluster.get(0, &format!("{path}?wait_ms=0")), ErrorCode::UnknownRequest);
    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| cluster.get(0, &format!("{path}?wait_ms=60000")));
        let receipt = cluster.save(0, &request);
        assert_eq!(parse_borsh::<Certified<Receipt>>(waiter.join().unwrap()).value, receipt);
    });
}

#[test]
fn other_validator_gives_a_recent_receipt_before_and_after_it_is_saved() {
    let cluster = Cluster::start(4);
    let since_ms = get_unix_ms() - 1;
    let request = cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5)]);
    let path = format!("{}?since_ms={since_ms}", paths::format_receipt(request.request.key));
    let read_receipt = || {
        parse_borsh::<Certified<Receipt>>(cluster.get(1, &format!("{path}&wait_ms=60000"))).value
    };
    expect_problem(cluster.get(1, &format!("{path}&wait_ms=0")), ErrorCode::UnknownRequest);
    std::thread::scope(|scope| {
        let waiter = scope.spawn(read_receipt);
        let receipt = cluster.save(0, &request);
        assert_eq!(waiter.join().unwrap(), receipt);
        assert_eq!(read_receipt(), receipt);
    });
}

#[test]
fn bad_input_gets_a_specific_error_and_changes_nothing() {
    let cluster = Cluster::start(1);
    let transfers = || vec![create_transfer(0, 1, 5)];
    let valid = cluster.sign_request(0, 1, transfers());
    let (mut altered, mut foreign) = (valid.clone(), valid.clone());
    altered.request.operations = vec![create_transfer(0, 1, 6)];
    foreign.request.key.member = MemberIndex(9);
    for (body, expected) in [
        (vec![], ErrorCode::Malformed),
        (vec![0xff; 200], ErrorCode::Malformed),
        ([encode(&valid), vec![0]].concat(), ErrorCode::Malformed),
        (vec![0; MAX_REQUEST_BYTES + 1], ErrorCode::BodyTooLarge),
        (encode(&altered), ErrorCode::InvalidSignature),
        (encode(&foreign), ErrorCode::InvalidRequest),
        (encode(&cluster.sign_request(0, 2, vec![])), ErrorCode::InvalidRequest),
        (encode(&cluster.sign_with_expiry(0, 3, transfers(), u64::MAX)), ErrorCode::ExpiryTooLate),
    ] {
        expect_problem(cluster.prepare_post(0, body, 60_000).send().unwrap(), expected);
    }
    for (path, expected) in [
        ("/v1/accounts/-1", ErrorCode::Malformed),
        ("/v1/accounts/0?min_heigth=1", ErrorCode::Malformed),
        ("/v1/accounts/8", ErrorCode::UnknownAccount),
        ("/v1/accounts/0?min_height=18446744073709551615&wait_ms=1", ErrorCode::HeightNotReached),
        ("/v1/members/0/feed?cursor=99999-0&wait_ms=0", ErrorCode::HeightNotReached),
        ("/v1/accounts/0/statement?cursor=1", ErrorCode::Malformed),
        ("/v1/accounts/0/statement?cursor=1-0", ErrorCode::Malformed),
        ("/v1/members/0/requests/12", ErrorCode::Malformed),
        ("/v1/members/1/feed", ErrorCode::UnknownMember),
        ("/v1/requests", ErrorCode::MethodNotAllowed),
        ("/v2/status", ErrorCode::NotFound),
    ] {
        expect_problem(cluster.get(0, path), expected);
    }
    assert_eq!(cluster.get_status(0).pending_operations, 0);
    assert_eq!(cluster.get_balance(0, 0, Height(0)), Some(GENESIS_BALANCE));
    assert_eq!(cluster.save(0, &valid).leaf.outcomes, [Outcome::Applied]);
}

#[test]
fn repeat_of_a_held_request_is_pending_while_its_member_is_overloaded() {
    let mut cluster = Cluster::start_with(4, |config| config.replica.max_pending_operations = 1);
    let sign_request =
        |cluster: &Cluster| cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5)]);
    let saved = sign_request(&cluster);
    cluster.save(0, &saved);
    (2..4).for_each(|index| cluster.stop_node(index));
    let find_error = |request: &_| {
        let response = cluster.prepare_post(0, encode(request), 0).send().unwrap();
        serde_json::from_slice::<Problem>(&response.bytes().unwrap()).ok().map(|it| it.code)
    };
    let held = sign_request(&cluster);
    assert_eq!(find_error(&held), None);
    wait_until("a repeat between two refusals before the signature check", || {
        let mut forged = sign_request(&cluster);
        forged.signature = saved.signature;
        let errors = [&sign_request(&cluster), &held, &forged].map(find_error);
        assert_ne!(errors[1], Some(ErrorCode::Overloaded));
        errors == [Some(ErrorCode::Overloaded), None, Some(ErrorCode::Overloaded)]
    });
}
