//! Fits the pipeline's parameters to the cores that a devnet's validators share.

use silverbrook_node::NodeConfig;
use silverbrook_types::limits::MAX_BATCH_OPERATIONS;

/// CPU time of one batch that a longer interval saves: its aggregation, and its proof's padding.
const BATCH_FIXED_CORE_MS: usize = 1_000;
/// CPU time of one batch on each validator: shards, votes, certificates and proof verification.
const BATCH_VALIDATOR_CORE_MS: usize = 15;
/// The fixed costs may take one part in this many of all cores.
const FIXED_COST_DIVISOR: usize = 3;
/// On 2 cores, full batches took longer than any deadline, and 10 GB per validator.
const BATCH_OPERATIONS_PER_CORE: usize = 2_048;
/// With this, all of four validators keep their provers warm.
const MIN_POOL_SIZE: usize = 3;
/// A host that needs a long batch interval also takes longer for each batch.
const INTERVALS_PER_TIMEOUT: u64 = 11;
const CORES_PER_PROVER: usize = 8;
const MAX_PROVER_THREADS: usize = 8;
/// Validators on one host take turns to prove, and cannot pause each other's aggregation. If each has
/// `MAX_PROVER_THREADS` cores, this split lowers p99 by an eighth (journal/batch-size.md).
const SHARED_HOST_PROVER_THREADS: usize = 12;
const SHARED_HOST_AGGREGATOR_THREADS: usize = 6;

/// Machines of equal size, with the validators spread evenly over them.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    pub cores_per_host: usize,
    pub host_count: usize,
    pub validator_count: usize,
}

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Sizing (the defaults follow the number of cores)")]
pub struct SizingOverrides {
    /// Threads with which each validator proves
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    prover_threads: Option<u16>,
    /// Validators that keep their provers warm
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    prover_pool_size: Option<u16>,
    /// Least time between batches under load
    #[arg(long, value_name = "MS")]
    batch_interval_ms: Option<u64>,
    /// Bound on batches that are ordered but not finalized
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..))]
    max_unproved_batches: Option<u64>,
    /// Any other key of node.toml, such as replica.leader_timeout_ms=2000. May be repeated
    #[arg(long = "set", value_name = "KEY=VALUE")]
    assignments: Vec<toml::Table>,
}

impl Hardware {
    pub fn size_config(self, config: &mut NodeConfig) {
        let Self { cores_per_host, host_count, validator_count } = self;
        let total_cores = cores_per_host * host_count;
        let validators_per_host = validator_count.div_ceil(host_count);
        let pool_size = (total_cores / CORES_PER_PROVER).clamp(2, 32).min(validator_count);
        // Provers are idle part of the time, so those on one host overcommit its cores twofold.
        let prover_threads = 2 * cores_per_host / pool_size.div_ceil(host_count);
        let prover_threads = prover_threads.clamp(1, cores_per_host.min(MAX_PROVER_THREADS));
        let service_threads = (cores_per_host / validators_per_host).clamp(1, 4);
        config.threads.prover = Some(prover_threads);
        if validators_per_host > 1 && cores_per_host >= MAX_PROVER_THREADS * validators_per_host {
            config.threads.prover = Some(SHARED_HOST_PROVER_THREADS);
            config.threads.aggregator = Some(SHARED_HOST_AGGREGATOR_THREADS);
        }
        config.threads.job = Some(service_threads);
        config.threads.io = Some(service_threads);

        let batch_core_ms = BATCH_FIXED_CORE_MS + BATCH_VALIDATOR_CORE_MS * validator_count;
        let interval_ms = (FIXED_COST_DIVISOR * batch_core_ms / total_cores).min(1_500);
        let replica = &mut config.replica;
        replica.prover_pool_size = pool_size.max(MIN_POOL_SIZE);
        // The replica paces batches by the threads that validators claim, which holds only with a core for each.
        if validators_per_host * prover_threads > cores_per_host {
            replica.batch_interval_ms = replica.batch_interval_ms.max(interval_ms as u64);
        }
        replica.max_batch_operations =
            (BATCH_OPERATIONS_PER_CORE * cores_per_host).min(MAX_BATCH_OPERATIONS);
        replica.max_unproved_batches = (2 * pool_size).clamp(4, 32) as u64;
        // A timeout that fires only because processes wait for a core adds work to a full machine.
        if validators_per_host > cores_per_host {
            replica.leader_timeout_ms *= 3;
        }
        replica.leader_timeout_ms = replica
            .leader_timeout_ms
            .max((INTERVALS_PER_TIMEOUT * replica.batch_interval_ms).min(6_000));
        // This limits the size of a batch, and smaller batches cost more CPU per transfer.
        replica.batch_latency_ms = replica.leader_timeout_ms;
        replica.proof_timeout_ms = replica.proof_timeout_ms.max(16_000 / prover_threads as u64);
    }
}

impl SizingOverrides {
    pub fn override_config(&self, config: &mut NodeConfig) -> anyhow::Result<()> {
        let replica = &mut config.replica;
        replica.prover_pool_size =
            self.prover_pool_size.map_or(replica.prover_pool_size, usize::from);
        replica.batch_interval_ms = self.batch_interval_ms.unwrap_or(replica.batch_interval_ms);
        replica.max_unproved_batches =
            self.max_unproved_batches.unwrap_or(replica.max_unproved_batches);
        if let Some(count) = self.prover_threads {
            (config.threads.prover, config.threads.aggregator) = (Some(count.into()), None);
        }
        let mut table = toml::Table::try_from(&*config)?;
        for assignment in &self.assignments {
            merge_tables(&mut table, assignment);
        }
        *config = table.try_into()?;
        Ok(config.replica.validate()?)
    }
}

fn merge_tables(target: &mut toml::Table, source: &toml::Table) {
    for (key, value) in source {
        match (target.get_mut(key), value) {
            (Some(toml::Value::Table(target)), toml::Value::Table(source)) => {
                merge_tables(target, source)
            }
            _ => _ = target.insert(key.clone(), value.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_host_with_eight_cores_per_validator_keeps_the_default_interval() {
        for (cores_per_host, host_count, expected) in [
            (32, 1, (60, Some(12), Some(6))),
            (16, 1, (198, Some(8), None)),
            (8, 4, (60, Some(8), None)),
        ] {
            let text = "data_dir = 'a'\nkey_file = 'b'\ngenesis_file = 'c'\naccounts_file = 'd'\n\
                        api_listen = '127.0.0.1:1'\npeer_listen = '127.0.0.1:2'\npeers = []";
            let mut config: NodeConfig = toml::from_str(text).unwrap();
            Hardware { cores_per_host, host_count, validator_count: 4 }.size_config(&mut config);
            let NodeConfig { replica, threads, .. } = config;
            assert_eq!((replica.batch_interval_ms, threads.prover, threads.aggregator), expected);
        }
    }
}
