//! Times the genesis proof and each kind of step. Set `RAYON_NUM_THREADS=1` to get core-seconds.
//!
//! Usage: `measure_aggregation [account_count] [size_class_index]`

use std::error::Error;
use std::time::Instant;

use silverbrook_recursion::testing::{ProvedBatch, TestLedger};
use silverbrook_recursion::{Child, MAX_STEP_BATCHES, RangeProof, aggregate, verify_range};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let account_count = arguments.next().map_or(Ok(1000), |text| text.parse())?;
    let class_index = arguments.next().map_or(Ok(0), |text| text.parse())?;
    let mut ledger = TestLedger::new(account_count, 1);
    let mut ranges = vec![measure("genesis", || Ok(ledger.prove_genesis()))?];
    for _ in 0..3 {
        let batches: Vec<_> =
            (0..MAX_STEP_BATCHES).map(|_| ledger.prove_next_batch(class_index)).collect();
        let children: Vec<_> = batches.iter().map(ProvedBatch::as_child).collect();
        ranges.push(measure("step over batches", || Ok(aggregate(&children)?))?);
    }
    let children: Vec<_> = ranges.iter().map(Child::Range).collect();
    for _ in 0..2 {
        measure("step over ranges", || Ok(aggregate(&children)?))?;
    }
    Ok(())
}

fn measure(
    name: &str,
    prove: impl FnOnce() -> Result<RangeProof, Box<dyn Error>>,
) -> Result<RangeProof, Box<dyn Error>> {
    let start = Instant::now();
    let proof = prove()?;
    let prove_time = start.elapsed();
    verify_range(&proof)?;
    let verify_time = start.elapsed() - prove_time;
    println!(
        "{name}: prove {prove_time:.2?}, verify {verify_time:.2?}, {} bytes",
        proof.proof.len()
    );
    Ok(proof)
}
