//! Cost, overload and recovery without Byzantine faults.

use silverbrook_aggregation::MAX_BATCH_INTERVAL_MS;

use crate::cluster::Cluster;
use crate::scenario::{Fault, Machine, Scenario};

#[test]
fn genesis_proof_is_shared_out_and_an_idle_ledger_then_costs_nothing() {
    for (validator_count, timeout_ms) in [(1, 40_000), (4, 20_000), (40, 15_000)] {
        let scenario = Scenario::create_uniform(validator_count, 1_000, None);
        let mut cluster = Cluster::new(Scenario { genesis_unit_count: 16, ..scenario }, 0);
        cluster.run_until_aggregated(timeout_ms);
        cluster.run_for(1_000);
        let report = cluster.run_for(60_000);
        assert_eq!((report.step_count, report.max_voter_messages_per_second), (0, 0));
    }
}

#[test]
fn few_fast_validators_do_the_work_with_full_steps_and_voters_pay_little() {
    for (fast_count, batch_interval_ms) in [(24, 40), (48, 31), (400, 31)] {
        let batch_interval_ms = Some(batch_interval_ms);
        let scenario = Scenario { fast_count, batch_interval_ms, ..Scenario::LARGE };
        let report = scenario.run(Fault::None, 60_000, 0);
        assert!(report.max_lag_ms <= 12_000 && report.get_step_ratio() <= 1.15, "{report:?}");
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
    let mut cluster = Cluster::new(Scenario::create_uniform(4, 800, None), 0);
    cluster.run_until_aggregated(10_000);
    cluster.finalize_batch();
    cluster.run_for(100);
    cluster.nodes[0].scheduler.handle_flush_request(u64::MAX);
    cluster.run_until_aggregated(5_000);
}

/// Four validators on two cores, where each step takes 14 s. They aggregate 1.75 batches a second.
#[test]
fn sustained_overload_keeps_the_lag_and_the_stored_proofs_bounded() {
    let fast_machine = Machine { thread_count: 2, step_ms: 14_000 };
    let scenario = Scenario { fast_machine, ..Scenario::create_uniform(4, 0, Some(200)) };
    for seed in 0..10 {
        let mut cluster = Cluster::new(scenario, seed);
        let (onset, sustained) = (cluster.run_for(600_000), cluster.run_for(3_600_000));
        println!("overload: lag {} ms at first, then {sustained:?}", onset.max_lag_ms);
        for report in [onset, sustained] {
            assert!(report.max_lag_ms <= 300_000, "seed {seed}: {report:?}");
            assert!(report.max_unaggregated_batches <= 300, "seed {seed}: {report:?}");
            assert!(report.max_lag_interval_difference_ms <= 300, "seed {seed}: {report:?}");
            // An idle validator drops its floor, which is 875 ms and varies with the step time.
            assert!(report.max_interval_difference_ms <= 1_050, "seed {seed}: {report:?}");
        }
        assert!(sustained.max_lag_ms <= 120_000, "seed {seed}: {sustained:?}");
        cluster.scenario.batch_interval_ms = None;
        cluster.run_until_aggregated(120_000);
        cluster.run_for(25_000);
        // Only the floor remains. It lasts for 20 idle steps, each up to 20% longer than the mean.
        let recovery = cluster.run_for(24 * fast_machine.step_ms - 25_000);
        assert!(recovery.max_interval_ms <= 1_050, "seed {seed}: {recovery:?}");
        assert_eq!(cluster.run_for(1_000).max_interval_ms, 0);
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
