//! Times batch proofs of skewed transfers over 2 million accounts, and their verification.
//!
//! Usage: `measure_proof THREAD_COUNTS TRANSFER_COUNTS [PROOF_COUNT]`, with comma-separated lists.

use std::error::Error;
use std::time::{Duration, Instant};

use rayon::ThreadPoolBuilder;
use silverbrook_executor::execute_batch;
use silverbrook_recursion2::testing::TestLedger;
use silverbrook_selector::Circuit;
use silverbrook_step::testing::create_transfer;
use silverbrook_types::{GenesisRoot, Height};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNT_COUNT: u32 = 2_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let parse_list = |position| -> Result<Vec<u32>, Box<dyn Error>> {
        let text = std::env::args().nth(position).ok_or("expected two lists of counts")?;
        Ok(text.split(',').map(str::parse).collect::<Result<_, _>>()?)
    };
    let (thread_counts, transfer_counts) = (parse_list(1)?, parse_list(2)?);
    let proof_count = std::env::args().nth(3).map_or(Ok(20), |text| text.parse())?;
    let mut ledger = TestLedger::new(ACCOUNT_COUNT, 1);
    for transfer_count in transfer_counts {
        let transfers: Vec<_> = (0..transfer_count)
            .map(|index| create_transfer(draw_account(2 * index), draw_account(2 * index + 1), 1))
            .collect();
        let (witness, _) =
            execute_batch(&mut ledger.state, GenesisRoot::default(), Height(1), &transfers)?;
        let proof = Circuit::V2.prove_batch(&witness);
        let statement = witness.get_statement();
        Circuit::V2.verify_batch(&statement, &proof)?;
        let verification = measure_times(50, || Circuit::V2.verify_batch(&statement, &proof));
        println!("{transfer_count} transfers, {} bytes, verification: {verification}", proof.len());
        for &thread_count in &thread_counts {
            let pool = ThreadPoolBuilder::new().num_threads(thread_count as usize).build()?;
            let prove = || pool.install(|| Circuit::V2.prove_batch(&witness));
            prove();
            println!("  {thread_count} threads: {}", measure_times(proof_count, prove));
        }
    }
    Ok(())
}

/// Approximates a Zipf distribution with exponent 1, whose ranks are scattered over the accounts.
fn draw_account(index: u32) -> u32 {
    let fraction = (f64::from(index) * std::f64::consts::GOLDEN_RATIO).fract();
    let rank = f64::from(ACCOUNT_COUNT).powf(fraction) as u64;
    ((rank.pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % u64::from(ACCOUNT_COUNT)) as u32
}

/// Returns the minimum, the median and the 90th percentile.
fn measure_times<R>(count: usize, run: impl Fn() -> R) -> String {
    let measure_time = |_| {
        let start = Instant::now();
        run();
        start.elapsed()
    };
    let mut times: Vec<Duration> = (0..count).map(measure_time).collect();
    times.sort();
    format!("{:.1?}", [0, count / 2, count * 9 / 10].map(|index| times[index]))
}
