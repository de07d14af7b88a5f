//! Measures the cost of executing, proving and verifying one batch of transfers.
//!
//! Run with `cargo run --release -p silverbrook-prover --example prove_batch -- --help`.

use std::error::Error;
use std::time::{Duration, Instant};

use clap::Parser;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use silverbrook_circuit::{OperationsDigest, SizeClass, verify_batch};
use silverbrook_circuit2 as circuit2;
use silverbrook_executor::{Witness, compute_outcomes, execute_batch};
use silverbrook_prover::{MemoryTraces, prove_batch};
use silverbrook_state::State;
use silverbrook_types::limits::MAX_BATCH_OPERATIONS;
use silverbrook_types::{
    Account, AccountId, Amount, GenesisRoot, Height, MemberIndex, MemberOperation, RowOperation,
    Transfer,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEMBER_COUNT: u32 = 400;

#[derive(Parser)]
struct Arguments {
    #[arg(long, value_delimiter = ',', default_value = "2000000,20000000")]
    accounts: Vec<u32>,
    /// Zipf exponents. Zero is uniform traffic.
    #[arg(long, value_delimiter = ',', default_value = "0.99,0")]
    skew: Vec<f64>,
    #[arg(long, value_delimiter = ',', default_value = "7500")]
    transfers: Vec<usize>,
    /// Shorten each batch as a leader shortens its backlog.
    #[arg(long, conflicts_with = "fill")]
    cut: bool,
    /// Shorten each batch until it fills the next smaller size class.
    #[arg(long)]
    fill: bool,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
    circuit: u8,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Batches per line. Each figure is their median.
    #[arg(long, default_value = "3")]
    repeats: std::num::NonZeroUsize,
}

/// Draws account ids with Zipf popularity. Ranks are assigned to ids at random.
struct Traffic {
    ids_by_rank: Vec<u32>,
    cumulative_weights: Vec<f64>,
    generator: StdRng,
}

impl Traffic {
    fn new(account_count: u32, skew: f64) -> Self {
        let mut generator = StdRng::seed_from_u64(1);
        let mut ids_by_rank: Vec<u32> = (0..account_count).collect();
        ids_by_rank.shuffle(&mut generator);
        let add_weight = |sum: &mut f64, rank| {
            *sum += f64::from(rank).powf(-skew);
            Some(*sum)
        };
        let cumulative_weights = (1..=account_count).scan(0.0, add_weight).collect();
        Self { ids_by_rank, cumulative_weights, generator }
    }

    fn draw_account(&mut self) -> AccountId {
        let weights = &self.cumulative_weights;
        let target = self.generator.random_range(0.0..weights[weights.len() - 1]);
        AccountId(self.ids_by_rank[weights.partition_point(|&sum| sum < target)])
    }

    fn draw_transfers(&mut self, count: usize) -> Vec<MemberOperation> {
        let draw_transfer = |_| {
            let (from, to) = (self.draw_account(), self.draw_account());
            let amount = Amount(self.generator.random_range(1..1000));
            let operation =
                RowOperation::Transfer(Transfer { from, to, amount, ..Transfer::default() });
            MemberOperation { member: get_owner(from.0), operation }
        };
        (0..count).map(draw_transfer).collect()
    }
}

fn get_owner(id: u32) -> MemberIndex {
    MemberIndex((id % MEMBER_COUNT) as u16)
}

fn measure<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (run(), start.elapsed())
}

/// A proof, and the times to generate the traces, to prove and to verify.
type Measurement = Result<(Vec<u8>, [Duration; 3]), Box<dyn Error>>;

fn measure_circuit_1(witness: &Witness, class: SizeClass) -> Measurement {
    let Witness { transition, operations, outcomes, siblings, .. } = witness;
    let (_, trace_time) =
        measure(|| MemoryTraces::generate(witness, class).complete_packed(transition, siblings));
    let (proof, prove_time) = measure(|| prove_batch(witness));
    let (result, verify_time) = measure(|| verify_batch(transition, operations, outcomes, &proof));
    result?;
    Ok((proof, [trace_time, prove_time, verify_time]))
}

fn measure_circuit_2(witness: Witness) -> Measurement {
    let (_, trace_time) =
        measure(|| silverbrook_prover2::MemoryTraces::generate(&witness).complete_traces(&witness));
    let (proof, prove_time) = measure(|| silverbrook_prover2::prove_batch(&witness));
    let (result, verify_time) =
        measure(|| circuit2::verify_batch(&witness.get_statement(), &proof));
    result?;
    Ok((proof, [trace_time, prove_time, verify_time]))
}

/// Returns the figures of one batch, in the order of the header line. `replayed` is another batch
/// of the same length, so that neither finds its accounts in the cache.
fn measure_batch(
    state: &mut State,
    operations: &[MemberOperation],
    replayed: &[MemberOperation],
    arguments: &Arguments,
) -> Result<[f64; 11], Box<dyn Error>> {
    let (result, replay_time) = measure(|| -> Result<_, Box<dyn Error>> {
        Ok(state.apply_outcomes(replayed, &compute_outcomes(state, replayed)?)?)
    });
    result?;
    let class = SizeClass::estimate(operations, state.account_count());
    let (result, execute_time) =
        measure(|| execute_batch(state, GenesisRoot::default(), Height(1), operations));
    let (witness, _) = result?;
    let (digest, digest_time) =
        measure(|| OperationsDigest::compute(operations, &witness.outcomes));
    digest?;
    let (proof, [trace_time, prove_time, verify_time]) = match arguments.circuit {
        1 => measure_circuit_1(&witness, class)?,
        _ => measure_circuit_2(witness)?,
    };
    let to_milliseconds = |duration: Duration| duration.as_secs_f64() * 1e3;
    Ok([
        operations.len() as f64,
        class.tree_height() as f64,
        class.max_operations() as f64,
        to_milliseconds(execute_time),
        to_milliseconds(trace_time),
        to_milliseconds(prove_time),
        prove_time.as_secs_f64() * 1e6 * arguments.threads as f64 / operations.len() as f64,
        proof.len() as f64 / 1e3,
        to_milliseconds(digest_time),
        to_milliseconds(verify_time),
        to_milliseconds(replay_time),
    ])
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    rayon::ThreadPoolBuilder::new()
        .num_threads(arguments.threads)
        .use_current_thread()
        .build_global()?;
    println!(
        "{} threads, {} SIMD lanes",
        arguments.threads,
        silverbrook_stark::get_packing_width()
    );
    println!(
        "execute = rules, witness and rehashing; prove includes trace; verify includes digest"
    );
    println!("replay = rules and rehashing, which a validator would run instead of verifying");
    println!(
        " accounts  skew  transfers  tree_rows    op_rows execute_ms   trace_ms   prove_ms \
         core_us/tr   proof_kB  digest_ms  verify_ms  replay_ms"
    );
    for &account_count in &arguments.accounts {
        let create_account = |id| Account { owner: get_owner(id), balance: Amount(1_000_000) };
        let accounts = (0..account_count).map(create_account).collect();
        let (state, build_time) = measure(|| State::new(accounts, vec![0; MEMBER_COUNT as usize]));
        let mut state = state?;
        for &skew in &arguments.skew {
            let mut traffic = Traffic::new(account_count, skew);
            for &transfer_count in &arguments.transfers {
                let mut runs = Vec::new();
                for _ in 0..arguments.repeats.get() {
                    let mut operations =
                        traffic.draw_transfers(transfer_count.min(MAX_BATCH_OPERATIONS));
                    if arguments.cut {
                        operations
                            .truncate(SizeClass::choose_batch_length(&operations, account_count));
                    } else if arguments.fill {
                        let index = SizeClass::estimate(&operations, account_count).index();
                        let class = SizeClass::ALL[index.saturating_sub(1)];
                        operations
                            .truncate(class.count_fitting_operations(&operations, account_count));
                    }
                    let replayed = traffic.draw_transfers(operations.len());
                    runs.push(measure_batch(&mut state, &operations, &replayed, &arguments)?);
                }
                print!("{account_count:9} {skew:5}");
                for column in 0..runs[0].len() {
                    runs.sort_by(|left, right| left[column].total_cmp(&right[column]));
                    print!(" {:10.1}", runs[runs.len() / 2][column]);
                }
                println!();
            }
        }
        println!("building the tree of {account_count} accounts took {build_time:.0?}");
    }
    Ok(())
}
