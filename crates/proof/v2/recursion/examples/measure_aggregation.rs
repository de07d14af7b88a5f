//! Times the genesis proof and each kind of step. Set `RAYON_NUM_THREADS=1` to get core-seconds.
//!
//! Usage: `measure_aggregation [account_count] [size_class_index]`
//!
//! The first two steps over batches have one class. The next two mix it with the next smaller class, and
//! so build their proving key. The last three repeat those layouts, and build each key from its tree top.

use std::error::Error;
use std::time::Instant;

use silverbrook_recursion2::testing::{ProvedBatch, TestLedger};
use silverbrook_recursion2::{KEY_SET, MAX_STEP_BATCHES, RangeProof};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let account_count = arguments.next().map_or(Ok(1000), |text| text.parse())?;
    let class_index = arguments.next().map_or(Ok(3_usize), |text| text.parse())?;
    let mut ledger = TestLedger::new(account_count, 1);
    let mut ranges = vec![measure("genesis", || Ok(ledger.prove_genesis()))?];
    for smaller_count in [0, 0, 1, 2, 0, 1, 2] {
        let get_class_index = |slot| class_index.saturating_sub(usize::from(slot < smaller_count));
        let batches: Vec<_> = (0..MAX_STEP_BATCHES)
            .map(|slot| ledger.prove_next_batch(get_class_index(slot)))
            .collect();
        let children: Vec<_> = batches.iter().map(ProvedBatch::as_child).collect();
        ranges.push(measure("step over batches", || Ok(KEY_SET.aggregate(&children)?))?);
    }
    for _ in 0..2 {
        measure("step over ranges", || Ok(KEY_SET.aggregate(&ranges)?))?;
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
    KEY_SET.verify_range(&proof)?;
    let verify_time = start.elapsed() - prove_time;
    println!(
        "{name}: prove {prove_time:.2?}, verify {verify_time:.2?}, {} bytes",
        proof.proof.len()
    );
    Ok(proof)
}
