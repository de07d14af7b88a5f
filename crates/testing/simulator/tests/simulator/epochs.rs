//! Every checker holds through seals, with each kind of fault. `FUZZ_FACTOR` multiplies the seeds of the profiles.

use std::sync::Arc;

use rayon::prelude::*;
use silverbrook_adversary::Kind;
use silverbrook_broadcast::{BroadcastMessage, PayloadKind, Redundancy, Topic};
use silverbrook_consensus::{Certificates, ConsensusMessage, ProposalMessage};
use silverbrook_fuzz::scale_count;
use silverbrook_replica::Message;
use silverbrook_simulator::mocks::{MockSigner, create_committee};
use silverbrook_simulator::{
    Adversary, DELAY_BOUND_MS, Fault, Profile, Report, START_UNIX_MS, Scenario,
    TERM_DELAY_BOUND_MS, run_scenario,
};
use silverbrook_types::*;

/// Slightly longer than the shortest epoch, and prime to the periods of faults and timers.
const CHANGE_INTERVAL_MS: usize = 1370;

fn run_with_seals(scenario: Scenario, interval_ms: usize) -> Report {
    run_with_changes(scenario, interval_ms, std::iter::repeat(Fault::SubmitChange))
}

fn run_with_changes(
    mut scenario: Scenario,
    interval_ms: usize,
    changes: impl Iterator<Item = Fault>,
) -> Report {
    let times_ms = (1000..scenario.workload.end_ms).step_by(interval_ms);
    scenario.faults.extend(times_ms.zip(changes));
    scenario.faults.sort_by_key(|&(time_ms, _)| time_ms);
    let Scenario { seed, validator_count, .. } = scenario;
    run_scenario(&scenario).unwrap_or_else(|violation| {
        panic!("seed {seed}, {validator_count} validators: {violation}")
    })
}

fn run_profile(profile: Profile) {
    let runs: Vec<_> = (0..scale_count(16)).flat_map(|seed| [(seed, 4), (seed, 7)]).collect();
    let reports = runs.par_iter().map(|&(seed, count)| {
        run_with_seals(profile.generate_scenario(seed, count), CHANGE_INTERVAL_MS)
    });
    let seal_count: u64 = reports.map(|report| report.seal_count).sum();
    assert!(seal_count >= 3 * runs.len() as u64, "{seal_count} seals");
}

#[test]
fn promises_hold_through_seals_with_crashes_partitions_and_lost_disks() {
    run_profile(Profile::Combined);
}

#[test]
fn promises_hold_when_a_disk_returns_to_an_earlier_epoch() {
    run_with_seals(Profile::Disks.generate_scenario(43, 4), 2691);
    run_with_seals(Profile::Damage.generate_scenario(23, 7), 1951);
    run_with_seals(Profile::Disks.generate_scenario(200, 7), 1174);
    run_profile(Profile::Damage);
}

#[test]
fn promises_hold_through_seals_with_twins() {
    run_profile(Profile::Twins);
}

#[test]
fn promises_hold_through_seals_with_adversaries() {
    run_profile(Profile::Byzantine);
}

#[test]
fn promises_hold_through_seals_with_colluders() {
    let runs: Vec<_> = (0..scale_count(8)).flat_map(|seed| [(seed, 4), (seed, 7)]).collect();
    runs.into_par_iter().for_each(|(seed, count)| {
        let scenario = Scenario::new(seed, count).with_adversaries(Kind::Colluding, 130 * seed);
        let report = run_with_seals(scenario, CHANGE_INTERVAL_MS);
        assert!(report.seal_count >= 3, "seed {seed}, {count} validators: {report}");
    });
}

#[test]
fn colluders_keep_the_delay_bound_through_seals() {
    let runs: Vec<_> = (0..scale_count(16)).flat_map(|seed| [(seed, 7), (seed, 16)]).collect();
    runs.into_par_iter().for_each(|(seed, count)| {
        let onset_ms = 2000 + 130 * (seed % 16);
        let mut scenario = Scenario::new(seed, count).with_adversaries(Kind::Colluding, onset_ms);
        scenario.workload.end_ms = 20_000;
        let report = run_with_seals(scenario, CHANGE_INTERVAL_MS);
        let context = format!("seed {seed}, {count} validators: {report}");
        assert!(report.seal_count >= 12 && report.honest_replacement_count == 0, "{context}");
        assert!(report.is_within_delay_bound(), "{context}");
    });
}

/// Each change replaces one validator's key, and removes validator 1 or admits it again. With 5 or 8
/// validators, both committees tolerate the profile's faults.
fn run_with_committee_changes(profile: Profile, seeds: impl IntoIterator<Item = u64>) {
    let runs: Vec<_> = seeds.into_iter().flat_map(|seed| [(seed, 5), (seed, 8)]).collect();
    let reports = runs.par_iter().map(|&(seed, count)| {
        let changes = (0..).map(|index: u16| match (index % 2, 2 + index % (count - 2)) {
            (0, other) => Fault::ChangeCommittee { removed: vec![1], rekeyed: vec![other] },
            (_, other) => Fault::ChangeCommittee { removed: Vec::new(), rekeyed: vec![1, other] },
        });
        run_with_changes(profile.generate_scenario(seed, count), CHANGE_INTERVAL_MS, changes)
    });
    let readmission_count: u64 = reports.map(|report| report.readmission_count).sum();
    assert!(readmission_count >= runs.len() as u64, "{readmission_count} readmissions");
}

#[test]
fn promises_hold_through_committee_changes_with_crashes_partitions_and_lost_disks() {
    run_with_committee_changes(Profile::Combined, 0..scale_count(8));
}

#[test]
fn rebuilt_replica_mutes_no_peer_for_late_history_responses() {
    run_with_committee_changes(Profile::Combined, [18, 46]);
}

/// Exactly a quorum runs, and one of them has missed the QC that commits the seal.
#[test]
fn new_leader_commits_a_seal_again_for_a_restarted_validator() {
    run_with_committee_changes(Profile::Byzantine, [40]);
}

/// The faulty third orders a seal but withholds its finality votes, so the seal needs the vote of an
/// honest validator that is down. That one returns after a change of leader has superseded the QC that
/// commits the seal. It is the last to lead, so another leader has to commit the seal again.
#[test]
fn validator_that_missed_the_commit_of_a_seal_finalizes_it_without_leading() {
    (0..scale_count(8)).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario::new(seed, 10);
        let leaders = scenario.list_leaders();
        let create_adversary =
            |&machine| Adversary { machine, kind: Kind::SplitProofs, onset_ms: 0 };
        scenario.adversaries = leaders[6..9].iter().map(create_adversary).collect();
        // Terms pass while no quorum votes, so after a longer outage its own term would be due.
        let restart_ms = 6000 + 130 * (seed % 20);
        scenario.workload.idle_ms = 1000..3500;
        scenario.workload.end_ms = restart_ms + 2000;
        scenario.faults = vec![
            (2500, Fault::Crash(leaders[9])),
            (3000, Fault::SubmitChange),
            (restart_ms, Fault::Restart(leaders[9])),
        ];
        let report = run_with_changes(scenario, 1, std::iter::empty());
        assert!(report.term_starts_ms[1] < restart_ms, "seed {seed}: {report:?}");
        assert!(report.seal_count == 1 && report.term_starts_ms.len() < 9, "seed {seed}: {report}");
    });
}

#[test]
fn promises_hold_through_committee_changes_with_twins() {
    run_with_committee_changes(Profile::Twins, 0..scale_count(8));
}

#[test]
fn promises_hold_through_committee_changes_with_adversaries() {
    run_with_committee_changes(Profile::Byzantine, 0..scale_count(8));
}

#[test]
fn promises_hold_with_a_crash_at_each_write_of_a_handover() {
    let machine_sets = [0..1, 1..2, 2..3, 3..4, 0..4];
    let runs = machine_sets.map(|machines| [(machines.clone(), false), (machines, true)]).concat();
    runs.into_par_iter().for_each(|(machines, keeps_writes)| {
        let has_crashed = |&write_index: &usize| {
            let mut scenario = Scenario::new(0, 4);
            scenario.workload.end_ms = 4000;
            let create_crash =
                |machine| (0, Fault::CrashInHandover { machine, write_index, keeps_writes });
            scenario.faults.extend(machines.clone().map(create_crash));
            run_with_seals(scenario, CHANGE_INTERVAL_MS).handover_crash_count > 0
        };
        let write_count = (0..).take_while(has_crashed).count();
        // The seal and the next height each need a batch, a vote, a header and a certificate.
        assert!(write_count >= 8, "machines {machines:?} made {write_count} writes");
    });
}

#[test]
fn handover_replaces_no_leader_and_delays_no_request_by_a_second() {
    (0..scale_count(8)).into_par_iter().for_each(|seed| {
        let report = run_with_seals(Scenario::new(seed, 16).with_scaled_load(), CHANGE_INTERVAL_MS);
        assert!(report.seal_count >= 3 && report.state_sync_count == 0, "seed {seed}: {report}");
        assert!(report.complaint_counts.is_empty(), "seed {seed}: {report}");
        assert!(report.get_percentile_ms(100) < 1000, "seed {seed}: {report}");
    });
}

/// Seals follow each other as fast as the rules allow, which is faster than any deadline of a leader.
#[test]
fn faulty_leader_neither_keeps_nor_regains_its_term_through_seals() {
    let kinds = [Kind::Censor, Kind::Starve, Kind::SlowLeader, Kind::Withhold];
    let runs: Vec<_> =
        kinds.iter().flat_map(|&kind| (0..8).map(move |seed| (kind, seed))).collect();
    runs.into_par_iter().for_each(|(kind, seed)| {
        let mut scenario = Scenario::new(seed, 7).with_adversaries(kind, 2000 + 130 * seed);
        scenario.adversaries.truncate(1);
        scenario.workload.end_ms = 20_000;
        let report = run_with_seals(scenario, 100);
        assert!(report.seal_count >= 12, "{kind:?}, seed {seed}: {report}");
        let max_ms = DELAY_BOUND_MS + TERM_DELAY_BOUND_MS;
        assert!(report.get_percentile_ms(100) <= max_ms, "{kind:?}, seed {seed}: {report}");
        // A leader that serves every report in time keeps its term without seals too.
        let late_ms = report.get_period_percentile_ms(8000..20_000, 100);
        assert!(late_ms < 600 || kind == Kind::Starve, "{kind:?}, seed {seed}: {late_ms} ms");
    });
}

/// All clocks jump ahead by `lead_ms`, on odd seeds twice, and each time a restart follows after 3 s.
/// Requests are signed under the wrong clocks too.
fn create_time_repairs(seed: u64, lead_ms: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, if seed < 4 { 4 } else { 7 });
    for (count, jump_ms) in (1..=1 + seed % 2).zip([2000, 8000]) {
        let skew = Fault::SkewAllClocks((count * lead_ms) as i64);
        scenario
            .faults
            .extend([(jump_ms, skew), (jump_ms + 3000 + 37 * seed, Fault::RestartLedger)]);
    }
    scenario.workload.end_ms = 40_000;
    scenario
}

#[test]
fn restart_repairs_a_ledger_time_that_ran_ahead() {
    let runs: Vec<_> = (0..8).flat_map(|seed| [(seed, 6000), (seed, 86_400_000)]).collect();
    runs.into_par_iter().for_each(|(seed, lead_ms)| {
        let report = run_with_changes(create_time_repairs(seed, lead_ms), 1, std::iter::empty());
        // Only the requests in flight at a jump expire.
        assert!(report.expired_count <= 16, "seed {seed}: {report}");
        assert!(
            report.get_period_percentile_ms(16_000..40_000, 100) < 500,
            "seed {seed}: {report}"
        );
        // The lead falls by half a second per second from the last restart on.
        let elapsed_ms = 40_000 - [5000, 11_000][seed as usize % 2];
        let expected_ms = ((1 + seed % 2) * lead_ms).saturating_sub(elapsed_ms / 2);
        assert!(
            report.final_timestamp_lead_ms.abs_diff(expected_ms) < 1000,
            "seed {seed}: {report:?}"
        );
    });
}

#[test]
fn promises_hold_through_time_repairs_with_seals_and_adversaries() {
    let kinds = [Kind::BadTimestamps, Kind::Equivocate, Kind::Replay, Kind::Censor];
    let runs: Vec<_> = (0..8).flat_map(|seed| kinds.map(|kind| (seed, kind))).collect();
    runs.into_par_iter().for_each(|(seed, kind)| {
        let scenario = create_time_repairs(seed, 100_000).with_adversaries(kind, 1000);
        let report = run_with_seals(scenario, CHANGE_INTERVAL_MS);
        assert!(report.seal_count >= 12, "{kind:?}, seed {seed}: {report}");
    });
}

/// The first leader never starts, so all that it sends is one seal and the block that orders it.
#[test]
fn seal_gets_votes_only_if_it_names_its_own_leader() {
    let count_votes = |seed, named_term: usize| {
        let mut scenario = Scenario::new(seed, 7);
        let workload = &mut scenario.workload;
        (workload.idle_ms, workload.measure_from_ms, workload.end_ms) = (0..560, 450, 560);
        let (committee, leaders) =
            (create_committee(seed, 7, Arc::default()), scenario.list_leaders());
        scenario.faults.push((0, Fault::Crash(leaders[0])));
        let proposal = ChangeProposal {
            authority: Authority::Quorum,
            sequence: 0,
            expiry_ms: u64::MAX,
            actions: Vec::new(),
        };
        let seal = Seal {
            leader: ValidatorIndex(leaders[named_term] as u16),
            changes: vec![ApprovedChange { proposal, approvals: Vec::new() }],
            ..Seal::default()
        };
        let batch = ChainBatch::new(
            committee.start_header().get_batch_ref(),
            START_UNIX_MS,
            Batch::from_seal(seal).into(),
        );
        let quorum = QuorumCertificate::genesis(&committee).into_inner();
        let block =
            Block { round: Round(1), term: Term(0), parent: quorum.statement, tip: batch.id };
        let signer = MockSigner { index: ValidatorIndex(leaders[0] as u16), meter: Arc::default() };
        let proposal = Signed::new(block, committee.domain(), signer.index, &signer);
        let certificates = Certificates { quorum, timeout: None, term: None };
        let proposal = Message::Consensus(ConsensusMessage::Proposal(ProposalMessage {
            proposal,
            certificates,
        }));
        let (kind, redundancy) = (PayloadKind::Batch, Redundancy::Low);
        let topic = Topic { term: Term(0), height: batch.height, kind, redundancy };
        let broadcast =
            Message::Broadcast(BroadcastMessage::Direct { topic, payload: encode(&batch) });
        for &to in &leaders[1..] {
            for message in [broadcast.clone(), proposal.clone()] {
                let (from, message) = (leaders[0], Box::new(message));
                scenario.faults.push((450, Fault::InjectMessage { from, to, message }));
            }
        }
        run_scenario(&scenario)
            .unwrap()
            .messages
            .get("ordering_vote")
            .map_or(0, |&(count, _)| count)
    };
    (0..4).for_each(|seed| {
        assert_eq!([0, 1].map(|named_term| count_votes(seed, named_term)), [6, 0])
    });
}
