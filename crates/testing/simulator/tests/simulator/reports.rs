//! Attacks on the reports of overdue requests (rules R3 to R5), and on the budgets of relays (B4).
//! A test named `control_*` omits the one harmful step. All times are simulated.

use std::sync::Arc;

use silverbrook_adversary::Kind;
use silverbrook_broadcast::{
    BroadcastMessage, BroadcastOutput, Broadcaster, PayloadKind, Redundancy, Topic,
};
use silverbrook_replica::Message;
use silverbrook_simulator::mocks::{MockSigner, create_committee, sign_request};
use silverbrook_simulator::{Fault, Report, START_UNIX_MS, Scenario};
use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::*;

use crate::support::{check_seeds, is_within_bound};

/// The validator that leads `faulty_term` is faulty, and sends nothing harmful but what is injected.
fn create_scenario(seed: u64, validator_count: u16, faulty_term: usize) -> Scenario {
    let mut scenario = Scenario::new(seed, validator_count).with_adversaries(Kind::Colluding, 0);
    scenario.collusion = "".parse().unwrap();
    scenario.adversaries.truncate(1);
    scenario.adversaries[0].machine = scenario.list_leaders()[faulty_term];
    scenario
}

fn inject_message(scenario: &mut Scenario, time_ms: u64, to: usize, message: Message) {
    let (from, message) = (scenario.adversaries[0].machine, Box::new(message));
    scenario.faults.push((time_ms, Fault::InjectMessage { from, to, message }));
}

fn get_committee(scenario: &Scenario) -> Committee {
    create_committee(scenario.seed, scenario.validator_count, Arc::default())
}

/// A report with one request for each of `expiries_ms`.
fn create_report(scenario: &Scenario, expiries_ms: &[u64]) -> Message {
    let create_request = |&expiry_ms: &u64| {
        let id = RequestId::new(START_UNIX_MS + expiry_ms, u64::MAX);
        let key = RequestKey { member: MemberIndex(scenario.adversaries[0].machine as u16), id };
        let request = Request::new(key, START_UNIX_MS + expiry_ms, vec![Operation::OpenAccount]);
        sign_request(request, get_committee(scenario).genesis_root())
    };
    Message::Report(expiries_ms.iter().map(create_request).collect())
}

/// A faulty validator shows one report to `f` followers at a time, `interval_ms` apart.
fn create_staggered_report(seed: u64, interval_ms: u64) -> Scenario {
    let mut scenario = create_scenario(seed, 7, 6);
    scenario.workload.end_ms = 6000 + 2 * interval_ms;
    let (leaders, report) = (scenario.list_leaders(), create_report(&scenario, &[100_000]));
    for (step, followers) in (0..).zip(leaders[1..].rchunks(2)) {
        for &follower in followers {
            inject_message(&mut scenario, 3000 + step * interval_ms, follower, report.clone());
        }
    }
    scenario
}

#[test]
fn complaints_about_a_report_do_not_outlast_its_notices() {
    check_seeds(12, |seed| create_staggered_report(seed, 1000 * (seed + 1)), is_within_bound);
}

#[test]
fn control_report_that_all_followers_get_at_once_is_pulled() {
    check_seeds(12, |seed| create_staggered_report(seed, 0), is_within_bound);
}

/// The followers get a report twice. At first, one of its requests has `lifetime_ms` left.
fn create_repeated_report(seed: u64, lifetime_ms: u64) -> Scenario {
    let mut scenario = create_scenario(seed, 7, 6);
    let report = create_report(&scenario, &[100_000, 3000 + lifetime_ms]);
    for &follower in &scenario.list_leaders()[1..] {
        for time_ms in [3000, 5150] {
            inject_message(&mut scenario, time_ms, follower, report.clone());
        }
    }
    scenario
}

#[test]
fn report_is_pulled_again_once_another_of_its_requests_is_orderable() {
    check_seeds(12, |seed| create_repeated_report(seed, MAX_EXPIRY_MS + 140), is_within_bound);
}

#[test]
fn control_report_whose_requests_are_all_orderable_needs_one_pull() {
    check_seeds(12, |seed| create_repeated_report(seed, MAX_EXPIRY_MS), is_within_bound);
}

/// The first leader censors a member, and resets its link to one follower `reset_count` times.
fn create_censor(seed: u64, reset_count: u64) -> Scenario {
    // The complaints fall in every part of a time slot.
    let onset_ms = 3000 + 330 * seed % 4000;
    let mut scenario = Scenario::new(seed, 4).with_adversaries(Kind::Censor, onset_ms);
    scenario.workload.end_ms = onset_ms + 7000;
    let leaders = scenario.list_leaders();
    let create_reset = |step| (onset_ms + 400 * step, Fault::ResetLink(leaders[0], leaders[3]));
    scenario.faults.extend((0..reset_count).map(create_reset));
    scenario
}

/// P8 covers the members whose own validator is honest.
fn are_honest_members_within_bound(scenario: &Scenario, report: &Report) -> bool {
    let mut report = report.clone();
    report.samples.retain(|sample| usize::from(sample.member) != scenario.adversaries[0].machine);
    is_within_bound(scenario, &report)
}

#[test]
fn censoring_leader_does_not_keep_its_term_by_resetting_a_link() {
    check_seeds(12, |seed| create_censor(seed, 17), are_honest_members_within_bound);
}

#[test]
fn control_censoring_leader_with_stable_links_is_replaced() {
    check_seeds(12, |seed| create_censor(seed, 0), are_honest_members_within_bound);
}

/// The first leader gives one relay eight large shards. If `is_banned`, its successor has banned it.
fn create_large_shards(seed: u64, is_banned: bool) -> Scenario {
    let mut scenario = create_scenario(seed, 16, 0);
    let leaders = scenario.list_leaders();
    let (kind, redundancy) = (PayloadKind::Batch, Redundancy::Full);
    let create_topic = |height| Topic { term: Term(0), height: Height(height), kind, redundancy };
    if is_banned {
        let malformed = BroadcastMessage::Direct { topic: create_topic(0), payload: Vec::new() };
        inject_message(&mut scenario, 3000, leaders[1], Message::Broadcast(malformed));
    }
    let [origin, relay] = [leaders[0], leaders[2]].map(|machine| ValidatorIndex(machine as u16));
    let signer = Arc::new(MockSigner { index: origin, meter: Arc::default() });
    let mut broadcaster = Broadcaster::new(get_committee(&scenario), origin, signer, seed);
    for height in 1..=8 {
        broadcaster.broadcast(create_topic(height), &vec![0; 4 << 20], &[relay]);
        while let Some(BroadcastOutput::Send { to, message }) = broadcaster.poll_output() {
            if to == [relay] {
                let shard = Message::Broadcast(message);
                inject_message(&mut scenario, 3000 + 100 * height, leaders[2], shard);
            }
        }
    }
    scenario.faults.push((4000, Fault::Crash(leaders[0])));
    scenario
}

#[test]
fn shards_of_a_leader_that_the_receiver_has_banned_do_not_pause_their_relay() {
    check_seeds(6, |seed| create_large_shards(seed, true), is_within_bound);
}

#[test]
fn control_large_shards_do_not_pause_their_relay() {
    check_seeds(6, |seed| create_large_shards(seed, false), is_within_bound);
}
