//! Attacks from the review of the protocol. Each test states the documented behaviour, and fails
//! until its defect is fixed. A test named `control_*` is the same scenario without the one step
//! that causes the failure, and passes. All times are simulated.

use std::sync::Arc;

use silverbrook_adversary::Kind;
use silverbrook_broadcast::{
    BroadcastMessage, BroadcastOutput, Broadcaster, PayloadKind, Redundancy, Topic,
};
use silverbrook_consensus::{Certificates, ConsensusMessage};
use silverbrook_replica::{Message, ProveTask};
use silverbrook_simulator::mocks::{
    MockSigner, ProofOracle, certify_by_all, create_committee, sign_request,
};
use silverbrook_simulator::{DELAY_BOUND_MS, Fault, START_UNIX_MS, Scenario};
use silverbrook_types::*;

use crate::support::{check_seeds, is_within_bound};

const ONSET_MS: u64 = 3000;

/// `REVIEW_VALIDATORS` overrides `validator_count`.
fn create_scenario(
    seed: u64,
    validator_count: u16,
    leader_count: usize,
    strategy: &str,
) -> Scenario {
    let validator_count = read_variable("REVIEW_VALIDATORS").unwrap_or(validator_count);
    let mut scenario = Scenario::new(seed, validator_count)
        .with_adversaries(Kind::Colluding, ONSET_MS)
        .with_faulty_leaders(leader_count);
    scenario.collusion = strategy.parse().unwrap();
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (ONSET_MS, 12_000);
    scenario
}

/// The work of the real size classes: 1 ms for an empty batch, and 468 ms for a full one of class 6.
fn apply_real_work(mut scenario: Scenario) -> Scenario {
    (scenario.prover.base_ms, scenario.prover.per_operation_us) = (21, 28);
    scenario
}

fn read_variable<T: std::str::FromStr>(name: &str) -> Option<T> {
    std::env::var(name).ok()?.parse().ok()
}

fn inject_message(scenario: &mut Scenario, time_ms: u64, from: usize, to: usize, message: Message) {
    scenario.faults.push((time_ms, Fault::InjectMessage { from, to, message: Box::new(message) }));
}

fn create_batch_broadcast(batch: &ChainBatch) -> Message {
    let (kind, redundancy) = (PayloadKind::Batch, Redundancy::Low);
    let topic = Topic { term: Term(0), height: batch.height, kind, redundancy };
    Message::Broadcast(BroadcastMessage::Direct { topic, payload: encode(batch) })
}

fn get_committee(scenario: &Scenario) -> Committee {
    create_committee(scenario.seed, scenario.validator_count, Arc::default())
}

fn get_genesis_ref(committee: &Committee) -> BatchRef {
    BatchRef { height: Height(0), id: BatchId(committee.genesis_root().0) }
}

fn create_signer(machine: usize) -> MockSigner {
    MockSigner { index: ValidatorIndex(machine as u16), meter: Arc::default() }
}

/// A request of one operation. All such requests of `member` have the same idempotency key.
fn create_keyed_request(
    committee: &Committee,
    member: usize,
    sequence: u64,
    checked_height: Height,
) -> SignedRequest {
    let (expiry_ms, salt) = (START_UNIX_MS + 100_000, Salt::default());
    let id = RequestId::new(expiry_ms, u64::MAX - sequence);
    let key = RequestKey { member: MemberIndex(member as u16), id };
    let operations = vec![Operation::OpenAccount];
    let call = Call { key: Some(KeyDigest([7; 16])), operations, ..Call::default() };
    let request = Request::from_calls(key, expiry_ms, Lane::Keys, checked_height, salt, [call]);
    sign_request(request, committee.genesis_root())
}

/// One faulty validator sends a branch to exactly a quorum, certifies it, and never votes again.
fn create_hidden_branch(seed: u64, batch_count: u64, full_batch_count: u64) -> Scenario {
    let strategy = format!(
        "branch_batch_count={batch_count},branch_full_batch_count={full_batch_count},\
         branch_reaches_only_quorum=1,branch_resignation_ms=400"
    );
    let mut scenario = apply_real_work(create_scenario(seed, 31, 1, &strategy));
    scenario.adversaries.truncate(1);
    scenario
}

#[test]
fn h1_certified_branch_above_the_detached_limit_does_not_halt_the_ledger() {
    let create_scenario = |seed| {
        let mut scenario = create_hidden_branch(seed, 64, 4);
        scenario.max_stall_ms = 50_000;
        scenario.workload.end_ms = 55_000;
        scenario
    };
    check_seeds(12, create_scenario, |_, _| true);
}

#[test]
fn control_h1_certified_branch_within_the_detached_limit_is_finalized() {
    let create_scenario = |seed| {
        let mut scenario = create_hidden_branch(seed, 57, 4);
        scenario.max_stall_ms = 50_000;
        scenario.workload.end_ms = 55_000;
        scenario
    };
    check_seeds(12, create_scenario, |_, _| true);
}

/// The first leader sends all but its successor a batch with `copy_count` uses of one key. It then
/// forwards a valid request with that key to its successor.
fn create_repeated_key(seed: u64, copy_count: u64) -> Scenario {
    let mut scenario = create_scenario(seed, 16, 1, "");
    scenario.adversaries.truncate(1);
    scenario.workload.idle_ms = 0..4000;
    let (committee, leaders) = (get_committee(&scenario), scenario.list_leaders());
    let (faulty, successor) = (leaders[0], leaders[1]);
    let create_request = |sequence| create_keyed_request(&committee, faulty, sequence, Height(0));
    let first = ChainBatch::new(get_genesis_ref(&committee), START_UNIX_MS + 2000, Arc::default());
    let batch = Batch::new((1..=copy_count).map(create_request).collect());
    let second = ChainBatch::new(first.get_ref(), first.timestamp_ms + 1, Arc::new(batch));
    for &follower in &leaders[2..] {
        for batch in [&first, &second] {
            inject_message(&mut scenario, 2000, faulty, follower, create_batch_broadcast(batch));
        }
    }
    let forward = Message::Forward(vec![create_request(0)]);
    inject_message(&mut scenario, 3500, faulty, successor, forward);
    scenario
}

#[test]
fn h2_reverted_batch_with_a_repeated_key_does_not_get_an_honest_leader_banned() {
    check_seeds(12, |seed| create_repeated_key(seed, 2), is_within_bound);
}

#[test]
fn control_h2_reverted_batch_with_one_use_of_a_key_bans_nobody() {
    check_seeds(12, |seed| create_repeated_key(seed, 1), is_within_bound);
}

/// The first leader sends one honest validator a batch with a low id. That validator pulls its proof
/// from random peers. `sender_count` faulty validators answer at once, and then all of them stop.
fn create_full_proof_inbox(seed: u64, sender_count: usize) -> Scenario {
    const ANSWER_MS: u64 = 30_000;
    let mut scenario = create_scenario(seed, 130, 1, "");
    scenario.workload.idle_ms = 0..ANSWER_MS + 2000;
    (scenario.workload.end_ms, scenario.max_stall_ms) = (ANSWER_MS + 4000, 25_000);
    let (committee, leaders) = (get_committee(&scenario), scenario.list_leaders());
    let faulty: Vec<_> = scenario.adversaries.iter().map(|adversary| adversary.machine).collect();
    let victim = *leaders.iter().rfind(|machine| !faulty.contains(machine)).unwrap();
    let create_batch = |offset_ms| {
        ChainBatch::new(get_genesis_ref(&committee), START_UNIX_MS + offset_ms, Arc::default())
    };
    let batch = Arc::new((1..3000).map(create_batch).min_by_key(|batch| batch.id).unwrap());
    inject_message(&mut scenario, 2000, leaders[0], victim, create_batch_broadcast(&batch));
    let (genesis_root, base_root) =
        (committee.genesis_root(), committee.ledger().genesis_state_root);
    let task = ProveTask { base_height: Height(0), base_root, chain: vec![batch] };
    let proof = ProofOracle::new(genesis_root, scenario.validator_count, 64).prove_task(&task);
    let signer = create_signer(leaders[0]);
    let proof = Arc::new(Signed::new(proof.unwrap(), committee.domain(), signer.index, &signer));
    for &sender in faulty.iter().skip(1).take(sender_count) {
        inject_message(&mut scenario, ANSWER_MS, sender, victim, Message::Proof(proof.clone()));
    }
    scenario.faults.extend(faulty.iter().map(|&machine| (ANSWER_MS + 100, Fault::Crash(machine))));
    scenario
}

#[test]
fn h4_proofs_of_a_reverted_batch_do_not_halt_the_ledger() {
    check_seeds(6, |seed| create_full_proof_inbox(seed, usize::MAX), |_, _| true);
}

#[test]
fn control_h4_fewer_proofs_than_the_inbox_holds_do_not_halt_the_ledger() {
    check_seeds(6, |seed| create_full_proof_inbox(seed, 20), |_, _| true);
}

#[test]
fn h5_lost_unsynced_height_below_a_full_window_does_not_halt_the_ledger() {
    check_seeds(12, |seed| create_lost_height(seed, 64), |_, _| true);
}

#[test]
fn control_h5_lost_unsynced_height_below_48_batches_is_finalized_again() {
    check_seeds(12, |seed| create_lost_height(seed, 48), |_, _| true);
}

/// One faulty leader certifies `batch_count` batches. All machines then lose power before their
/// history lanes have synced the last finalized height. The faulty one does not restart.
fn create_lost_height(seed: u64, batch_count: u64) -> Scenario {
    let strategy = format!("branch_batch_count={batch_count},branch_resignation_ms=100");
    let mut scenario = apply_real_work(create_scenario(seed, 7, 1, &strategy));
    scenario.adversaries.truncate(1);
    (scenario.max_stall_ms, scenario.history_sync_ms) = (25_000, 400);
    for machine in 0..scenario.count_machines() {
        scenario.faults.push((ONSET_MS + 500, Fault::PowerLoss(machine)));
        if machine != scenario.find_first_leader() {
            scenario.faults.push((ONSET_MS + 700, Fault::Restart(machine)));
        }
    }
    scenario
}

/// The first two leaders are faulty. The first closes its links to enough honest validators that
/// the second can form a term certificate with the faulty complaints, which no other collector
/// receives. The second sends that certificate and three shards to one honest relay.
#[test]
fn h6_shards_of_a_term_that_only_the_relay_knows_do_not_get_it_muted() {
    let create_scenario = |seed| {
        let mut scenario = create_scenario(seed, 16, 2, "");
        let (committee, leaders) = (get_committee(&scenario), scenario.list_leaders());
        let mut voters: Vec<_> =
            scenario.adversaries.iter().map(|adversary| adversary.machine).collect();
        let honest: Vec<_> =
            leaders.iter().copied().filter(|leader| !voters.contains(leader)).collect();
        let statement = Complaint::new(Term(0), START_UNIX_MS + ONSET_MS);
        for &machine in &honest[..statement.get_threshold(&committee) - voters.len()] {
            scenario.faults.push((ONSET_MS, Fault::ResetLink(leaders[0], machine)));
            voters.push(machine);
        }
        let digest = statement.get_signing_digest(committee.domain());
        let votes: Vec<_> =
            voters.iter().map(|&voter| create_signer(voter).sign_vote(digest)).collect();
        let signature = committee.scheme().aggregate_votes(&votes).unwrap();
        let signers = voters.iter().map(|&voter| ValidatorIndex(voter as u16)).collect();
        let (quorum, term) = (
            QuorumCertificate::genesis(&committee).into_inner(),
            Some(Certificate { statement, signers, signature }),
        );
        let sync = ConsensusMessage::Sync(Certificates { quorum, timeout: None, term });
        let (origin, relay) = (leaders[1], honest[0]);
        // Keeps the origin's own replica from announcing the term.
        scenario.faults.push((3990, Fault::Pause { machine: origin, duration_ms: 1500 }));
        inject_message(&mut scenario, 4000, origin, relay, Message::Consensus(sync));
        let signer = Arc::new(create_signer(origin));
        let mut broadcaster = Broadcaster::new(committee.clone(), signer.index, signer, seed);
        let relay_index = ValidatorIndex(relay as u16);
        for index in 0..u64::from(scenario.validator_count) / 4 {
            let (kind, redundancy) = (PayloadKind::Batch, Redundancy::Full);
            let topic = Topic { term: Term(1), height: Height(index), kind, redundancy };
            broadcaster.broadcast(topic, &vec![0; 4 << 20], &[relay_index]);
            while let Some(BroadcastOutput::Send { to, message }) = broadcaster.poll_output() {
                if to == [relay_index] {
                    let (time_ms, shard) = (4001 + 40 * index, Message::Broadcast(message));
                    inject_message(&mut scenario, time_ms, origin, relay, shard);
                }
            }
        }
        scenario
    };
    check_seeds(12, create_scenario, |_, _| true);
}

/// Each faulty validator sends the same honest validator one invalid TC whose signers form
/// `group_count` groups, and then stops.
fn create_invalid_timeouts(seed: u64, group_count: usize) -> Scenario {
    let mut scenario = create_scenario(seed, 400, 0, "");
    (scenario.workload.idle_ms, scenario.workload.end_ms) = (0..ONSET_MS, ONSET_MS + 1000);
    (scenario.workload.requests_per_second, scenario.max_stall_ms) = (10, 28_000);
    scenario.workload.retries_accepted_requests = false;
    let (committee, leaders) = (get_committee(&scenario), scenario.list_leaders());
    let faulty: Vec<_> = scenario.adversaries.iter().map(|adversary| adversary.machine).collect();
    let victim = *leaders.iter().rfind(|machine| !faulty.contains(machine)).unwrap();
    let validators: Vec<_> = committee.validators().collect();
    let signer_sets = validators.chunks(validators.len().div_ceil(group_count));
    let groups = (0..).map(Round).zip(signer_sets.map(|signers| signers.iter().copied().collect()));
    let signature = create_signer(faulty[0]).sign_vote(Digest::default());
    let timeout = TimeoutCertificate { round: Round(1 << 40), groups: groups.collect(), signature };
    let quorum = QuorumCertificate::genesis(&committee).into_inner();
    let sync = ConsensusMessage::Sync(Certificates { quorum, timeout: Some(timeout), term: None });
    for sender in faulty {
        let message = Message::Consensus(sync.clone());
        inject_message(&mut scenario, ONSET_MS + 100, sender, victim, message);
        scenario.faults.push((ONSET_MS + 101, Fault::Crash(sender)));
    }
    scenario
}

#[test]
fn h3_invalid_timeout_certificates_do_not_stall_the_ledger() {
    check_seeds(3, |seed| create_invalid_timeouts(seed, 400), is_within_bound);
}

#[test]
fn control_h3_invalid_timeout_certificates_of_one_group_stay_within_the_bound() {
    check_seeds(3, |seed| create_invalid_timeouts(seed, 1), is_within_bound);
}

/// A validator sends a peer a certificate with the signatures of another height, and then stops.
#[test]
fn f4_forged_certificate_is_refused_at_any_distance() {
    for height in [1, limits::MAX_UNFINALIZED_BATCHES, 100 * limits::MAX_UNFINALIZED_BATCHES] {
        let create_forgery = |seed| {
            let mut scenario = create_scenario(seed, 4, 0, "");
            // The ledger is idle, so the first `height` is within the window and not yet certified.
            (scenario.workload.idle_ms, scenario.workload.end_ms) = (0..ONSET_MS, ONSET_MS + 2000);
            let (committee, sender) = (get_committee(&scenario), scenario.adversaries[0].machine);
            let header = FinalityCertificate::genesis(&committee).statement;
            let mut forged =
                certify_by_all(&committee, FinalityHeader { height: Height(2), ..header });
            forged.statement.height = Height(height);
            let message = Message::FinalityCertificate(forged);
            inject_message(&mut scenario, ONSET_MS + 100, sender, (sender + 1) % 4, message);
            scenario.faults.push((ONSET_MS + 101, Fault::Crash(sender)));
            scenario
        };
        check_seeds(4, create_forgery, |scenario, report| {
            report.banned_count == 1 && is_within_bound(scenario, report)
        });
    }
}

/// Each second, one faulty validator forwards 60 requests with one idempotency key and a
/// `checked_height` that no batch reaches, and reports the last of them to every validator.
#[test]
fn d2_requests_that_share_a_key_do_not_replace_an_honest_leader() {
    const REQUEST_COUNT: u64 = 60;
    let create_scenario = |seed| {
        let mut scenario = create_scenario(seed, 16, 0, "");
        let (committee, leaders) = (get_committee(&scenario), scenario.list_leaders());
        let (&faulty, honest) = leaders.split_last().unwrap();
        scenario.adversaries.truncate(1);
        scenario.adversaries[0].machine = faulty;
        scenario.workload.end_ms = 23_000;
        for time_ms in (ONSET_MS..20_000).step_by(1000) {
            let create_request =
                |index| create_keyed_request(&committee, faulty, time_ms + index, Height(1 << 39));
            let requests: Vec<_> = (0..REQUEST_COUNT).map(create_request).collect();
            let request = create_request(REQUEST_COUNT - 1);
            let (forward, report) = (Message::Forward(requests), Message::Report(vec![request]));
            for &machine in honest {
                inject_message(&mut scenario, time_ms, faulty, machine, forward.clone());
                inject_message(&mut scenario, time_ms + 20, faulty, machine, report.clone());
            }
        }
        scenario
    };
    check_seeds(12, create_scenario, is_within_bound);
}

#[test]
fn d1_branch_that_only_a_quorum_holds_does_not_exceed_the_bound() {
    let strategy = "branch_batch_count=64,branch_reaches_only_quorum=1,branch_resignation_ms=400,\
                    withholds_votes=1,withholds_answers=1";
    let create_scenario = |seed| {
        let mut scenario = apply_real_work(create_scenario(seed, 31, 1, strategy));
        (scenario.workload.end_ms, scenario.max_stall_ms) = (25_000, 50_000);
        scenario
    };
    check_seeds(12, create_scenario, is_within_bound);
}

#[test]
fn d3_retained_proofs_do_not_overload_the_next_leader() {
    let strategy = "branch_batch_count=32,assigns_all_validators=1,branch_resignation_ms=900";
    let create_scenario = |seed| {
        let mut scenario = apply_real_work(create_scenario(seed, 100, 1, strategy));
        scenario.adversaries.truncate(1);
        (scenario.prover.proof_bytes, scenario.workload.end_ms) = (333_000, 6000);
        scenario.prover.proof_bytes =
            read_variable("REVIEW_PROOF_BYTES").unwrap_or(scenario.prover.proof_bytes);
        scenario
    };
    check_seeds(3, create_scenario, is_within_bound);
}

/// No honest validator has 8 threads. The load starts once the provers outside the pool are cold.
fn create_slow_committee(seed: u64, strategy: &str) -> Scenario {
    let mut scenario = create_scenario(seed, 130, 0, strategy).with_uneven_machines(0);
    (scenario.prover.cold_start_ms, scenario.max_stall_ms) = (1000, 25_000);
    (scenario.workload.idle_ms, scenario.workload.end_ms) = (0..66_000, 72_000);
    scenario
}

#[test]
fn d5_false_thread_counts_do_not_keep_every_honest_prover_cold() {
    let strategy = "claimed_timeout_ms=1,prover_delay_ms=60000";
    check_seeds(6, |seed| create_slow_committee(seed, strategy), is_within_bound);
}

#[test]
fn control_d5_silent_provers_with_true_thread_counts_stay_within_the_bound() {
    check_seeds(6, |seed| create_slow_committee(seed, "prover_delay_ms=60000"), is_within_bound);
}

/// Five faulty leaders in a row. The report covers only requests from 25 s after the onset, when the
/// last change of leader is over 10 s old.
#[test]
fn d4_faulty_leader_cannot_keep_the_backoff_of_its_predecessors() {
    let create_scenario = |seed| {
        let strategy = "request_delay_ms=2300,certificate_delay_ms=600,withholds_answers=1";
        let mut scenario = create_scenario(seed, 16, 5, strategy);
        (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (28_000, 45_000);
        scenario.max_stall_ms = 25_000;
        scenario
    };
    check_seeds(12, create_scenario, |_, report| report.get_percentile_ms(50) <= DELAY_BOUND_MS);
}

/// Member 0 sends about 37 requests a second, which cost 185. Its fair share is at least 250.
#[test]
fn d8_leader_that_keeps_its_term_cannot_delay_requests_one_after_another() {
    let create_scenario = |seed| {
        let strategy = "victim_percent=1,victim_delay_ms=650,staggered_request_count=4";
        let mut scenario = create_scenario(seed, 100, 1, strategy);
        scenario.adversaries.retain(|adversary| adversary.machine != 0);
        let workload = &mut scenario.workload;
        (workload.member_zipf_exponent, workload.operations_per_request) = (4.0, 1);
        workload.retries_accepted_requests = read_variable("REVIEW_FAILOVER").unwrap_or(false);
        workload.end_ms = 20_000;
        scenario
    };
    check_seeds(12, create_scenario, is_within_bound);
}

/// One batch of size class 7 has 1,872 ms of work, which rule O4 admits.
#[test]
fn d6_largest_batch_of_a_faulty_leader_does_not_replace_its_successor() {
    let create_scenario = |seed| {
        let strategy = "branch_batch_count=1,branch_full_batch_count=1,branch_resignation_ms=900";
        let mut scenario = create_scenario(seed, 16, 1, strategy);
        scenario.adversaries.truncate(1);
        (scenario.prover.base_ms, scenario.prover.per_operation_us) = (21, 114);
        scenario
    };
    check_seeds(12, create_scenario, is_within_bound);
}

/// Three honest validators each lose their link to the leader for at most 0.3 s, 10 s apart.
fn create_isolated_complaints(seed: u64, strategy: &str) -> Scenario {
    let mut scenario = create_scenario(seed, 16, 0, strategy);
    let (leaders, adversaries) = (scenario.list_leaders(), scenario.adversaries.clone());
    let honest =
        leaders[1..].iter().filter(|&&leader| adversaries.iter().all(|a| a.machine != leader));
    for (&machine, time_ms) in honest.zip([5000, 15_000, 25_000]) {
        scenario.faults.push((time_ms, Fault::ResetLink(machine, leaders[0])));
    }
    scenario.workload.end_ms = 28_000;
    scenario
}

#[test]
fn d7_complaints_lapse_also_at_a_faulty_collector() {
    let strategy = "complains=1,retains_complaints=1";
    check_seeds(12, |seed| create_isolated_complaints(seed, strategy), is_within_bound);
}

#[test]
fn control_d7_complaints_lapse_at_an_honest_collector() {
    check_seeds(12, |seed| create_isolated_complaints(seed, "complains=1"), is_within_bound);
}

#[test]
fn d9_leader_cannot_make_every_validator_prove_every_batch() {
    let create_scenario = |seed| {
        let mut scenario = create_scenario(seed, 31, 1, "assigns_all_validators=1");
        scenario.adversaries.truncate(1);
        scenario
    };
    check_seeds(6, create_scenario, |_, report| {
        report.term > 0 || report.proof_count < 6 * report.batch_count
    });
}

#[test]
fn d10_leader_that_freezes_the_timestamp_is_replaced() {
    let create_scenario = |seed| {
        let strategy = "assigns_all_validators=1,freezes_timestamps=1";
        let mut scenario = create_scenario(seed, 16, 1, strategy);
        scenario.adversaries.truncate(1);
        scenario.workload.end_ms = 55_000;
        scenario
    };
    check_seeds(6, create_scenario, |_, report| report.max_timestamp_age_ms < 10_000);
}
