//! Aggregation under virtual time. `--nocapture` prints the simulated lag and cost.

mod cluster;
mod fuzz;

use cluster::{Behavior, Cluster, STEP_LENGTH, STEP_RANGES, create_proof};
use silverbrook_aggregation::{Config, Job, Message, Output, Span};
use silverbrook_types::ValidatorIndex;

const MAX_LAG_MS: u64 = 30_000;

/// A cluster that finalizes 10 batches a second, 20 s after its start.
fn start_busy_cluster(size: u16, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(size, 4, seed);
    cluster.batch_interval_ms = Some(100);
    cluster.run_for(20_000);
    cluster
}

/// Steps used, relative to a tree in which every step is full.
fn get_step_ratio(cluster: &Cluster) -> f64 {
    let leaf_count = cluster.head as f64 / STEP_LENGTH as f64;
    cluster.count_steps() as f64 / (leaf_count * STEP_RANGES as f64 / (STEP_RANGES - 1) as f64)
}

#[test]
fn genesis_proof_is_shared_out_and_an_idle_chain_then_costs_nothing() {
    for (size, timeout_ms) in [(1, 30_000), (4, 15_000), (40, 10_000)] {
        let mut cluster = Cluster::new(size, 16, 0);
        cluster.run_until_stored(cluster.head, timeout_ms);
        let (step_count, coordinator) = (cluster.count_steps(), cluster.get_coordinator());
        assert!((19..=21).contains(&step_count), "{step_count} steps");
        assert_eq!(cluster.run_for(600_000), 0);
        assert_eq!((cluster.count_steps(), cluster.get_coordinator()), (step_count, coordinator));
    }
}

#[test]
fn peak_load_is_aggregated_with_full_steps_and_bounded_lag() {
    for (size, step_duration_ms) in [(4, 500), (4, 1_500), (16, 3_000), (400, 1_000)] {
        let mut cluster = Cluster::new(size, 16, 1);
        (cluster.batch_interval_ms, cluster.step_duration_ms) = (Some(100), step_duration_ms);
        cluster.run_until_stored(cluster.head, MAX_LAG_MS);
        let lag_ms = cluster.run_for(120_000);
        let ratio = get_step_ratio(&cluster);
        println!(
            "{size} validators, {step_duration_ms} ms steps: lag {lag_ms} ms, ratio {ratio:.3}"
        );
        assert!(lag_ms <= MAX_LAG_MS && ratio <= 1.1, "lag {lag_ms} ms, step ratio {ratio}");
    }
}

#[test]
fn validator_outside_the_pool_sends_few_messages_and_proofs() {
    let mut cluster = start_busy_cluster(400, 2);
    cluster.nodes.iter_mut().for_each(|node| node.sent_message_count = 0);
    cluster.run_for(40_000);
    let (workers, others): (Vec<_>, Vec<_>) =
        cluster.nodes.iter().partition(|node| node.step_count > 0);
    let max_received = others.iter().map(|node| node.received_proof_count).max().unwrap();
    let max_sent = others.iter().map(|node| node.sent_proof_count).max().unwrap();
    let max_worker_sent = workers.iter().map(|node| node.sent_proof_count).max().unwrap();
    println!("proofs in 60 s: {max_received} in, {max_sent} out, {max_worker_sent} by a worker");
    let max_messages = others.iter().map(|node| node.sent_message_count).max().unwrap();
    println!("messages in 40 s: {max_messages}");
    assert!(max_messages <= 4 * 40);
    let pool_size = Config::new(STEP_LENGTH, STEP_RANGES).pool_size;
    assert!(workers.len() <= pool_size && max_received <= 15 && max_sent <= 60);
}

#[test]
fn idle_chain_and_requested_height_are_aggregated_promptly() {
    let mut cluster = start_busy_cluster(4, 3);
    cluster.batch_interval_ms = None;
    cluster.run_until_stored(cluster.head, 10_000);

    cluster.head += 2;
    cluster.run_for(100);
    let requester = (cluster.get_coordinator() + 1) % 4;
    cluster.nodes[requester].scheduler.handle_flush_request(cluster.now_ms, cluster.head);
    cluster.run_until_stored(cluster.head, 2_200);
}

#[test]
fn trickle_of_batches_shares_steps() {
    for batch_interval_ms in [500, 1_000, 2_500] {
        let mut cluster = Cluster::new(4, 1, 4);
        cluster.batch_interval_ms = Some(batch_interval_ms);
        let lag_ms = cluster.run_for(300_000);
        let step_count = cluster.count_steps();
        println!(
            "a batch per {batch_interval_ms} ms: lag {lag_ms} ms, {step_count} steps in 300 s"
        );
        assert!(lag_ms <= 15_000 && 2 * step_count <= cluster.head + 6);
    }
}

#[test]
fn continuous_requests_add_at_most_one_concurrent_step() {
    let mut cluster = start_busy_cluster(16, 5);
    for _ in 0..1_000 {
        cluster.nodes[0].scheduler.handle_flush_request(cluster.now_ms, u64::MAX);
        assert!(cluster.run_for(100) <= MAX_LAG_MS);
    }
    assert!(get_step_ratio(&cluster) <= 1.3);
}

#[test]
fn faulty_coordinator_and_a_faulty_third_only_delay_the_aggregate() {
    use Behavior::*;
    for behavior in [Crashed, Silent, Lying, Slow, MissingProofs] {
        let mut lags_ms = Vec::new();
        for seed in 0..20 {
            let mut cluster = start_busy_cluster(31, seed);
            let coordinator = cluster.get_coordinator();
            (0..10).for_each(|offset| cluster.set_behavior((coordinator + offset) % 31, behavior));
            lags_ms.push(cluster.run_for(400_000));
            let lag_ms = cluster.run_for(200_000);
            assert!(lag_ms <= MAX_LAG_MS, "{behavior:?}, seed {seed}: lag {lag_ms} ms");
        }
        lags_ms.sort();
        println!("{behavior:?}: peak lag median {} ms, worst {} ms", lags_ms[10], lags_ms[19]);
        // The worst seeds have three faulty coordinators in a row, at 20 s each.
        assert!(lags_ms[19] <= 80_000, "{behavior:?}: peak lag {} ms", lags_ms[19]);
    }
}

#[test]
fn liars_cost_a_bounded_number_of_checks_and_cannot_replace_the_coordinator() {
    let mut cluster = start_busy_cluster(100, 6);
    let coordinator = cluster.get_coordinator();
    (1..=33).for_each(|offset| cluster.set_behavior((coordinator + offset) % 100, Behavior::Lying));
    assert!(cluster.run_for(290_000) <= MAX_LAG_MS);
    assert_eq!(cluster.get_coordinator(), coordinator);
    let counts = cluster.list_honest_nodes().map(|node| node.failed_verification_count);
    assert!((1..=2 * 33).contains(&counts.max().unwrap()));
}

#[test]
fn one_honest_validator_is_enough() {
    for behavior in [Behavior::Crashed, Behavior::Silent, Behavior::Lying] {
        for honest_index in 0..4 {
            let mut cluster = Cluster::new(4, 3, 7);
            cluster.head += 20;
            let faulty_indexes = (0..4).filter(|&index| index != honest_index);
            faulty_indexes.for_each(|index| cluster.set_behavior(index, behavior));
            cluster.run_until_stored(cluster.head, 600_000);
        }
    }
}

#[test]
fn lost_messages_and_restarts_only_delay_the_aggregate() {
    for seed in 0..30 {
        let mut cluster = start_busy_cluster(7, seed);
        cluster.loss_probability = 0.1;
        for round in 0..20 {
            let index = if round % 3 == 0 { cluster.get_coordinator() } else { round % 7 };
            cluster.set_behavior(index, Behavior::Crashed);
            cluster.run_for(100 + 400 * round as u64);
            if round % 4 == 0 {
                cluster.nodes[index].stored = None;
            }
            cluster.restart_node(index);
            cluster.run_for(2_000);
        }
        (0..7).for_each(|index| cluster.restart_node(index));
        (cluster.batch_interval_ms, cluster.loss_probability) = (None, 0.0);
        cluster.run_until_stored(cluster.head, 120_000);
    }
}

#[test]
fn overloaded_cluster_wastes_little_work_and_catches_up() {
    for step_duration_ms in [4_000, 30_000] {
        let mut cluster = Cluster::new(4, 4, 8);
        (cluster.batch_interval_ms, cluster.step_duration_ms) = (Some(100), step_duration_ms);
        cluster.run_for(300_000);
        cluster.batch_interval_ms = None;
        cluster.run_until_stored(cluster.head, 300 * step_duration_ms);
        let ratio = get_step_ratio(&cluster);
        println!("overload with {step_duration_ms} ms steps: ratio {ratio:.3}");
        assert!(ratio <= 1.3, "step ratio {ratio}");
    }
}

#[test]
fn worker_declines_malformed_jobs_and_jobs_of_other_validators() {
    let mut cluster = Cluster::new(4, 10, 9);
    let coordinator = cluster.get_coordinator();
    let scheduler = &mut cluster.nodes[(coordinator + 1) % 4].scheduler;
    while scheduler.poll_output().is_some() {}
    let mut is_accepted = |from: usize, (start, end), ranges: &[(u64, u64)]| {
        let ranges = ranges.iter().map(|&(start, end)| create_proof(Span { start, end })).collect();
        let job = Job { span: Span { start, end }, ranges };
        scheduler.handle_message(0, ValidatorIndex(from as u16), Message::Job(job));
        matches!(scheduler.poll_output().unwrap(), Output::Task(_))
    };
    assert!(!is_accepted((coordinator + 2) % 4, (0, 6), &[]));
    assert!(!is_accepted(coordinator, (0, STEP_LENGTH + 1), &[]));
    assert!(!is_accepted(coordinator, (6, 6), &[]));
    assert!(!is_accepted(coordinator, (u64::MAX, 1), &[]));
    assert!(!is_accepted(coordinator, (0, 12), &[(0, 6), (7, 12)]));
    assert!(!is_accepted(coordinator, (0, 12), &[(0, 6), (6, 13)]));
    let ranges: Vec<_> = (0..=STEP_RANGES as u64).map(|start| (start, start + 1)).collect();
    assert!(!is_accepted(coordinator, (0, ranges.len() as u64), &ranges));
    assert!(is_accepted(coordinator, (0, 12), &[(0, 6), (6, 12)]));
    assert!(!is_accepted(coordinator, (12, 18), &[]), "one job at a time");
}

#[test]
fn starved_cluster_keeps_its_work_when_it_replaces_coordinators() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(4, 2, seed);
        (cluster.batch_interval_ms, cluster.step_duration_ms) = (Some(1_500), 40_000);
        let mut coordinators = vec![];
        for _ in 0..30 {
            cluster.run_for(10_000);
            coordinators.push(cluster.get_coordinator());
        }
        coordinators.dedup();
        cluster.batch_interval_ms = None;
        cluster.run_until_stored(cluster.head, 1_000_000);
        let ratio = get_step_ratio(&cluster);
        println!("starved, {} coordinators: ratio {ratio:.3}", coordinators.len());
        assert!(coordinators.len() > 1 && ratio <= 1.3, "step ratio {ratio}");
    }
}

#[test]
fn unrequested_proofs_cost_a_bounded_number_of_checks() {
    let mut cluster = Cluster::new(4, 10, 10);
    let coordinator = cluster.get_coordinator();
    let scheduler = &mut cluster.nodes[(coordinator + 1) % 4].scheduler;
    let mut count_checks = |from: usize| {
        let proof = create_proof(Span { start: 0, end: 6 });
        let messages = [
            Message::JobResult { span: proof.span, bytes: Some(proof.bytes.clone()) },
            Message::AggregateResponse(Some(proof.clone())),
            Message::Handover(proof),
        ];
        for message in messages.into_iter().cycle().take(3_000) {
            scheduler.handle_message(0, ValidatorIndex(from as u16), message);
        }
        let outputs = std::iter::from_fn(|| scheduler.poll_output());
        outputs.filter(|output| matches!(output, Output::Task(_))).count()
    };
    assert_eq!([count_checks((coordinator + 2) % 4), count_checks(coordinator)], [0, 64]);
}
