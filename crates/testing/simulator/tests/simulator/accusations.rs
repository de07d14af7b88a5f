//! A faulty member tries to have an honest leader replaced, and a faulty leader tries to keep its
//! term by filling its batches with other requests.

use silverbrook_adversary::Kind;
use silverbrook_consensus::ConsensusMessage;
use silverbrook_replica::Message;
use silverbrook_simulator::mocks::{MockSigner, create_committee, sign_request};
use silverbrook_simulator::{Fault, START_UNIX_MS, Scenario, run_scenario};
use silverbrook_types::limits::{MAX_EXPIRY_MS, MAX_REQUEST_OPERATIONS};
use silverbrook_types::{
    Complaint, MemberIndex, Operation, Request, RequestId, RequestKey, Signable, SignedRequest,
    Term, ValidatorIndex, ValidatorSigner, Vote,
};

use crate::support::{check_seeds, is_within_bound};

/// At 3 s, a faulty validator sends one message to the leader and another to the other followers.
/// Returns the final term.
fn run_accusation(
    mut scenario: Scenario,
    to_leader: Option<Message>,
    to_followers: Message,
) -> u64 {
    let leader = scenario.find_first_leader();
    let from = (leader + 1) % 4;
    let followers = [2, 3].map(|offset| (3050, (leader + offset) % 4, to_followers.clone()));
    let messages = to_leader.map(|message| (3000, leader, message)).into_iter().chain(followers);
    let inject = |(time_ms, to, message)| {
        (time_ms, Fault::InjectMessage { from, to, message: Box::new(message) })
    };
    scenario.faults = messages.map(inject).chain([(9000, Fault::Heal)]).collect();
    run_scenario(&scenario).unwrap().term
}

fn create_report(request: SignedRequest) -> Message {
    Message::Report(vec![request])
}

fn create_request(expiry_ms: u64) -> SignedRequest {
    create_sized_request(u8::MAX, expiry_ms, 1)
}

fn create_sized_request(id: u8, expiry_ms: u64, operation_count: usize) -> SignedRequest {
    let id = RequestId::new(START_UNIX_MS + expiry_ms, u64::from_le_bytes([id; 8]));
    let key = RequestKey { member: MemberIndex(0), id };
    let request = Request {
        key,
        expiry_ms: START_UNIX_MS + expiry_ms,
        operations: vec![Operation::OpenAccount; operation_count],
        extension: None,
        fields: Default::default(),
    };
    sign_request(request, create_committee(0, 4, Default::default()).genesis_root())
}

/// Two members keep every batch full, while the first leader follows `kind`.
fn create_full_batch_scenario(seed: u64, kind: Kind, strategy: &str) -> Scenario {
    let mut scenario = Scenario::new(seed, 7).with_adversaries(kind, 1000);
    scenario.adversaries.truncate(1);
    scenario.collusion = strategy.parse().unwrap();
    scenario.config.max_batch_operations = 2048;
    scenario.workload.greedy_member_count = 2;
    scenario.workload.requests_per_second = 70;
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (8000, 11_000);
    scenario
}

fn check_leader_is_replaced(kind: Kind, strategy: &str) {
    check_seeds(
        8,
        |seed| create_full_batch_scenario(seed, kind, strategy),
        |_, report| report.term == 1 && report.get_percentile_ms(99) < 1000,
    );
}

#[test]
fn heartbeat_request_that_bypasses_the_leader_does_not_replace_it() {
    let mut scenario = Scenario::new(0, 4);
    scenario.workload.end_ms = 500;
    assert_eq!(run_accusation(scenario, None, Message::HeartbeatRequest), 0);
}

#[test]
fn overdue_report_that_bypasses_the_leader_does_not_replace_it() {
    assert_eq!(run_accusation(Scenario::new(0, 4), None, create_report(create_request(60_000))), 0);
}

#[test]
fn overdue_request_whose_id_is_taken_by_a_premature_one_does_not_replace_the_leader() {
    let premature = Message::Forward(vec![create_request(3000 + MAX_EXPIRY_MS + 1900)]);
    let overdue = create_report(create_request(60_000));
    assert_eq!(run_accusation(Scenario::new(0, 4), Some(premature), overdue), 0);
}

/// Each second, a faulty validator fills the leader's queue with requests that cannot be ordered
/// yet, reports another to the followers only, and replaces the first ones before they fill a batch.
#[test]
fn premature_requests_that_fill_the_queue_do_not_replace_the_leader() {
    let mut scenario = Scenario::new(0, 4);
    scenario.config.max_pending_operations = 4 * MAX_REQUEST_OPERATIONS;
    let leader = scenario.find_first_leader();
    for second in 3..11 {
        let (start_ms, first_id) = (1000 * u64::from(second), 100 + 5 * second);
        let create_forward = |expiry_ms, operation_count| {
            let create = |id| create_sized_request(id, expiry_ms, operation_count);
            Message::Forward((first_id..first_id + 4).map(create).collect())
        };
        let premature = create_forward(start_ms + MAX_EXPIRY_MS + 1900, MAX_REQUEST_OPERATIONS);
        let overdue = create_report(create_sized_request(first_id + 4, 60_000, 1));
        let messages = [
            (0, 0, premature),
            (50, 2, overdue.clone()),
            (50, 3, overdue),
            (900, 0, create_forward(60_000, 1)),
        ];
        scenario.faults.extend(messages.map(|(delay_ms, offset, message)| {
            let (from, to) = ((leader + 1) % 4, (leader + offset) % 4);
            (start_ms + delay_ms, Fault::InjectMessage { from, to, message: Box::new(message) })
        }));
    }
    scenario.faults.push((12_000, Fault::Heal));
    assert_eq!(run_scenario(&scenario).unwrap().term, 0);
}

/// The first leader's successor gets a complaint at each of `times_ms`, each from another
/// follower. Returns the final term.
fn run_complaints(validator_count: u16, times_ms: &[u64]) -> u64 {
    let mut scenario = Scenario::new(0, validator_count);
    let committee = create_committee(0, validator_count, Default::default());
    let order = committee.compute_leader_order();
    let inject = |(&time_ms, &index): (&u64, &ValidatorIndex)| {
        let statement = Complaint::new(Term(0), silverbrook_simulator::START_UNIX_MS + time_ms);
        let signer = MockSigner { index, meter: Default::default() };
        let signature = signer.sign_vote(statement.get_signing_digest(committee.domain()));
        let (vote, term_certificate) = (Vote { statement, signature }, None);
        let message =
            Box::new(Message::Consensus(ConsensusMessage::Complaint { vote, term_certificate }));
        (time_ms, Fault::InjectMessage { from: index.as_usize(), to: order[1].as_usize(), message })
    };
    scenario.faults = times_ms.iter().zip(&order[2..]).map(inject).collect();
    run_scenario(&scenario).unwrap().term
}

#[test]
fn complaints_add_up_only_if_they_are_recent() {
    assert_eq!(run_complaints(4, &[2000, 3000]), 1);
    assert_eq!(run_complaints(4, &[2000, 7000]), 0);
}

#[test]
fn faulty_third_and_two_false_alarms_do_not_replace_the_leader_of_sixteen() {
    assert_eq!(run_complaints(16, &[2000; 7]), 0);
    assert_eq!(run_complaints(16, &[2000; 8]), 1);
}

#[test]
fn full_batches_do_not_excuse_omitting_a_member() {
    check_leader_is_replaced(Kind::Censor, "");
}

#[test]
fn full_batches_do_not_excuse_ordering_only_overdue_requests() {
    check_leader_is_replaced(Kind::Starve, "");
}

#[test]
fn leader_that_orders_only_overdue_requests_beside_full_batches_keeps_the_delay_bound() {
    check_seeds(8, |seed| create_full_batch_scenario(seed, Kind::Starve, ""), is_within_bound);
}

#[test]
fn full_batches_do_not_excuse_ordering_overdue_requests_late() {
    check_leader_is_replaced(Kind::Colluding, "request_delay_ms=1800");
}

#[test]
fn full_batches_do_not_excuse_delaying_requests_by_five_seconds() {
    check_leader_is_replaced(Kind::Colluding, "request_delay_ms=5000");
}

#[test]
fn leader_that_orders_only_overdue_requests_cannot_starve_the_clients_of_one_validator() {
    for validator_count in [4, 7, 16] {
        let mut scenario = Scenario::new(0, validator_count).with_adversaries(Kind::Starve, 0);
        scenario.adversaries.truncate(1);
        let leader = scenario.find_first_leader();
        scenario.workload.only_machine = Some((leader + 1) % usize::from(validator_count));
        scenario.workload.requests_per_second = 2 * u64::from(validator_count);
        scenario.workload.end_ms = 20_000;
        let report = run_scenario(&scenario).unwrap();
        assert!(report.get_percentile_ms(99) < 5000, "{validator_count} validators: {report}");
    }
}
