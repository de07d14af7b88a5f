//! Cost, overload and recovery without Byzantine faults.

use rayon::prelude::*;
use silverbrook_aggregation::MAX_BATCH_INTERVAL_MS;
use silverbrook_aggregation::adversary::Strategy;
use silverbrook_fuzz::scale_count;

use crate::cluster::Cluster;
use crate::scenario::{Fault, Machine, Scenario};

const SEED_COUNT: u64 = 10;

/// A cluster that finalizes 10 batches a second, 20 s after its start.
fn start_busy_cluster(validator_count: usize, seed: u64) -> Cluster {
    let scenario = Scenario::create_uniform(validator_count, 1_000, Some(100));
    let mut cluster = Cluster::new(Scenario { genesis_unit_count: 4, ..scenario }, seed);
    cluster.run_for(20_000);
    cluster
}

#[track_caller]
fn assert_step_ratio(cluster: &Cluster, max_ratio: f64) {
    let ratio = cluster.get_step_ratio();
    assert!(ratio <= max_ratio, "step ratio {ratio:.3} in {:?}", cluster.scenario);
}

#[test]
fn genesis_proof_is_shared_out_and_an_idle_ledger_then_costs_nothing() {
    for (validator_count, timeout_ms) in [(1, 30_000), (4, 15_000), (40, 10_000)] {
        for seed in 0..scale_count(SEED_COUNT) {
            let scenario = Scenario::create_uniform(validator_count, 1_000, None);
            let mut cluster = Cluster::new(Scenario { genesis_unit_count: 16, ..scenario }, seed);
            cluster.run_until_aggregated(timeout_ms);
            assert!((19..=21).contains(&cluster.step_count), "{} steps", cluster.step_count);
            cluster.run_for(1_000);
            let report = cluster.run_for(60_000);
            assert_eq!((report.step_count, report.max_voter_messages_per_second), (0, 0));
        }
    }
}

#[test]
fn genesis_unit_of_nine_steps_is_proved_once() {
    for validator_count in [4, 40] {
        for seed in 0..scale_count(SEED_COUNT) {
            let scenario = Scenario::create_uniform(validator_count, 800, None);
            let mut cluster = Cluster::new(Scenario { unit_step_count: 9, ..scenario }, seed);
            cluster.run_until_aggregated(15_000);
            assert_eq!(cluster.step_count, 9, "{validator_count} validators, seed {seed}");
        }
    }
}

#[test]
fn genesis_unit_is_proved_once_if_links_connect_300_ms_after_the_start() {
    for seed in 0..scale_count(SEED_COUNT) {
        let mut cluster = Cluster::new(Scenario::create_uniform(4, 800, None), seed);
        cluster.loss_probability = 1.0;
        cluster.run_for(300);
        cluster.loss_probability = 0.0;
        cluster.run_until_aggregated(15_000);
        assert_eq!(cluster.step_count, 1, "seed {seed}");
    }
}

#[test]
fn false_claims_of_a_genesis_unit_do_not_delay_the_aggregate_by_30_s() {
    let lying = Strategy { honest_ms: 0, claims_extensions: true, ..Strategy::WORST };
    for seed in 0..scale_count(SEED_COUNT) {
        let mut cluster = Cluster::new(Scenario { unit_step_count: 9, ..Scenario::SMALL }, seed);
        cluster.inject_fault(Fault::Collusion(Strategy { stops_proving: true, ..lying }));
        let report = cluster.run_for(60_000);
        println!("{report:?}");
        assert!(report.max_lag_ms <= 30_000, "seed {seed}: {report:?}");
    }
}

#[test]
fn steady_load_is_aggregated_with_full_steps_and_bounded_lag() {
    for (validator_count, step_ms, seed_count) in
        [(4, 500, SEED_COUNT), (4, 1_500, SEED_COUNT), (16, 3_000, SEED_COUNT), (400, 1_000, 2)]
    {
        for seed in 0..scale_count(seed_count) {
            let scenario = Scenario::create_uniform(validator_count, step_ms, Some(100));
            let mut cluster = Cluster::new(Scenario { genesis_unit_count: 16, ..scenario }, seed);
            cluster.run_until_aggregated(30_000);
            let report = cluster.run_for(120_000);
            assert!(report.max_lag_ms <= 30_000, "{scenario:?}, seed {seed}: {report:?}");
            assert_step_ratio(&cluster, 1.1);
        }
    }
}

#[test]
fn few_fast_validators_do_the_work_with_full_steps_and_voters_pay_little() {
    for (fast_count, batch_interval_ms) in [(24, 40), (48, 31), (400, 31)] {
        let batch_interval_ms = Some(batch_interval_ms);
        let scenario = Scenario { fast_count, batch_interval_ms, ..Scenario::LARGE };
        let report = scenario.run(Fault::None, 60_000, 0);
        assert!(report.max_lag_ms <= 12_000 && report.step_ratio <= 1.1, "{report:?}");
        assert!(report.worker_count <= 12, "{report:?}");
        assert!(report.max_voter_kbit_per_second <= 4_500, "{report:?}");
        assert!(report.max_voter_messages_per_second <= 20, "{report:?}");
    }
}

#[test]
fn infrequent_batches_share_steps() {
    for batch_interval_ms in [500, 1_000, 2_500] {
        let scenario = Scenario::create_uniform(4, 1_000, Some(batch_interval_ms));
        let report = scenario.run(Fault::None, 300_000, 0);
        assert!(report.max_lag_ms <= 12_000, "{report:?}");
        assert!(2 * report.step_count <= report.batch_count, "{report:?}");
    }
}

#[test]
fn requested_position_is_aggregated_before_an_extension_is_due() {
    for seed in 0..scale_count(SEED_COUNT) {
        let mut cluster = start_busy_cluster(4, seed);
        cluster.scenario.batch_interval_ms = None;
        cluster.run_until_aggregated(10_000);
        (0..2).for_each(|_| cluster.finalize_batch());
        cluster.run_for(100);
        cluster.nodes[seed as usize % 4].scheduler.handle_flush_request(u64::MAX);
        cluster.run_until_aggregated(2_200);
    }
}

#[test]
fn continuous_requests_add_few_steps() {
    for seed in 0..scale_count(SEED_COUNT) {
        let mut cluster = start_busy_cluster(16, seed);
        for _ in 0..1_000 {
            cluster.nodes[0].scheduler.handle_flush_request(u64::MAX);
            assert!(cluster.run_for(100).max_lag_ms <= 30_000);
        }
        assert_step_ratio(&cluster, 1.3);
    }
}

#[test]
fn overloaded_cluster_wastes_little_work_and_catches_up() {
    for step_ms in [4_000, 30_000] {
        for seed in 0..scale_count(SEED_COUNT) {
            let scenario = Scenario::create_uniform(4, step_ms, Some(100));
            let mut cluster = Cluster::new(Scenario { genesis_unit_count: 4, ..scenario }, seed);
            cluster.run_for(300_000);
            cluster.scenario.batch_interval_ms = None;
            cluster.run_until_aggregated(300 * step_ms);
            assert_step_ratio(&cluster, 1.3);
        }
    }
}

/// The 200 batches ignore the throttle.
#[test]
fn starved_cluster_wastes_little_work_and_catches_up() {
    for seed in 0..scale_count(SEED_COUNT) {
        let scenario = Scenario::create_uniform(4, 40_000, None);
        let mut cluster = Cluster::new(Scenario { genesis_unit_count: 2, ..scenario }, seed);
        for _ in 0..200 {
            cluster.run_for(1_500);
            cluster.finalize_batch();
        }
        cluster.run_until_aggregated(1_000_000);
        assert_step_ratio(&cluster, 1.3);
    }
}

#[test]
fn one_honest_validator_is_enough() {
    let silent = Strategy {
        attack_ms: 1,
        stops_proving: true,
        withheld_percent: 100,
        ..Strategy::default()
    };
    let lying = Strategy { honest_ms: 0, claims_extensions: true, ..Strategy::WORST };
    let strategies = [silent, lying, Strategy::create_junk()];
    for fault in strategies.map(Fault::Collusion).into_iter().chain([Fault::Crash]) {
        for honest_index in 0..4 {
            let scenario = Scenario::create_uniform(4, 1_000, None);
            let mut cluster = Cluster::new(Scenario { genesis_unit_count: 3, ..scenario }, 7);
            (0..20).for_each(|_| cluster.finalize_batch());
            cluster.inject_fault_where(fault, |index| index != honest_index);
            cluster.run_until_aggregated(600_000);
        }
    }
}

/// Four validators on two cores, where each step takes 14 s. They aggregate 1.75 batches a second.
#[test]
fn sustained_overload_keeps_the_lag_and_the_stored_proofs_bounded() {
    let fast_machine = Machine { thread_count: 2, step_ms: 14_000 };
    let scenario = Scenario { fast_machine, ..Scenario::create_uniform(4, 0, Some(200)) };
    (0..scale_count(100)).into_par_iter().for_each(|seed| {
        let mut cluster = Cluster::new(scenario, seed);
        let (onset, sustained) = (cluster.run_for(600_000), cluster.run_for(3_600_000));
        println!("overload: lag {} ms at first, then {sustained:?}", onset.max_lag_ms);
        for report in [onset, sustained] {
            assert!(report.max_lag_ms <= 300_000, "seed {seed}: {report:?}");
            assert!(report.max_unaggregated_batches <= 300, "seed {seed}: {report:?}");
            assert!(report.max_interval_difference_ms <= 300, "seed {seed}: {report:?}");
        }
        assert!(sustained.max_lag_ms <= 120_000, "seed {seed}: {sustained:?}");
        cluster.scenario.batch_interval_ms = None;
        cluster.run_until_aggregated(120_000);
        cluster.run_for(25_000);
        assert_eq!(cluster.run_for(1_000).max_interval_ms, 0);
    });
}

/// A leader that alternates distant size classes makes a leaf of 10 batches take three steps.
#[test]
fn leaves_of_three_steps_neither_delay_the_aggregate_by_30_s_nor_slow_ordering() {
    for (scenario, seed_count) in [(Scenario::SMALL, SEED_COUNT), (Scenario::LARGE, 2)] {
        let scenario = Scenario { leaf_length: 10, leaf_step_count: 3, ..scenario };
        for fault in [Fault::None, Fault::Crash, Fault::Collusion(Strategy::WORST)] {
            (0..scale_count(seed_count)).into_par_iter().for_each(|seed| {
                let report = scenario.run(fault, 120_000, seed);
                println!("{} validators, {fault:?}: {report:?}", scenario.validator_count);
                assert!(report.max_lag_ms <= 30_000 && report.max_interval_ms == 0, "seed {seed}");
            });
        }
    }
}

#[test]
fn ordering_continues_at_the_longest_interval_if_no_validator_can_aggregate() {
    let mut cluster = Cluster::new(Scenario::create_uniform(4, 800, Some(100)), 0);
    cluster.nodes.iter_mut().for_each(|node| node.has_batch_proofs = false);
    cluster.run_for(200_000);
    assert_eq!(cluster.run_for(20 * MAX_BATCH_INTERVAL_MS).batch_count, 20);
}

#[test]
fn one_validator_with_the_batch_proofs_is_enough() {
    for able_index in 0..4 {
        let mut cluster = Cluster::new(Scenario::create_uniform(4, 800, Some(500)), 0);
        for (index, node) in cluster.nodes.iter_mut().enumerate() {
            node.has_batch_proofs = index == able_index;
        }
        let report = cluster.run_for(300_000);
        assert!(report.max_lag_ms <= 30_000, "{report:?}");
    }
}

#[test]
fn lost_messages_and_restarts_only_delay_the_aggregate() {
    for seed in 0..30 {
        let mut cluster = Cluster::new(Scenario::create_uniform(7, 1_000, Some(100)), seed);
        cluster.loss_probability = 0.1;
        for round in 0..20 {
            let index = round % 7;
            cluster.stop_node(index);
            cluster.run_for(100 + 400 * round as u64);
            if round % 4 == 0 {
                cluster.nodes[index].stored = None;
            }
            cluster.restart_node(index);
            cluster.run_for(2_000);
        }
        (0..7).for_each(|index| cluster.restart_node(index));
        cluster.scenario.batch_interval_ms = None;
        cluster.run_until_aggregated(30_000);
    }
}
