//! Times a batch proof of size class 3 alone and beside an aggregation job, at a validator's thread
//! priorities. Both use every core, so choose the cores with `taskset`.

use std::error::Error;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use silverbrook_executor::execute_batch;
use silverbrook_recursion2::KEY_SET;
use silverbrook_recursion2::testing::TestLedger;
use silverbrook_selector::Circuit;
use silverbrook_stark::preemption::set_preemptible_until;
use silverbrook_step::testing::create_transfer;
use silverbrook_types::{GenesisRoot, Height};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROOF_COUNT: usize = 30;
const PROOF_INTERVAL: Duration = Duration::from_millis(60);

fn build_pool(niceness: i32) -> Result<ThreadPool, ThreadPoolBuildError> {
    ThreadPoolBuilder::new().start_handler(move |_| _ = rustix::process::nice(niceness)).build()
}

fn main() -> Result<(), Box<dyn Error>> {
    let (prover, aggregator) = (build_pool(13)?, build_pool(19)?);
    let mut ledger = TestLedger::new(200_000, 4);
    let batch = ledger.prove_next_batch(3);
    let aggregate = || KEY_SET.aggregate(&[batch.as_child()]);
    aggregator.install(aggregate)?;
    let transfers: Vec<_> =
        (0..1200).map(|index| create_transfer(index * 160, index * 160 + 8, 1)).collect();
    let (witness, _) =
        execute_batch(&mut ledger.state, GenesisRoot::default(), Height(1), &transfers)?;
    let measure_proof = |()| {
        std::thread::sleep(PROOF_INTERVAL);
        let start = Instant::now();
        prover.install(|| Circuit::V2.prove_batch(&witness));
        start.elapsed()
    };
    for (name, preemptible_seconds) in
        [("not paused", Some(0)), ("paused", Some(3600)), ("absent", None)]
    {
        let is_finished = AtomicBool::new(false);
        aggregator.in_place_scope(|scope| {
            if let Some(seconds) = preemptible_seconds {
                aggregator.broadcast(|_| {
                    set_preemptible_until(Instant::now() + Duration::from_secs(seconds))
                });
                scope.spawn(|_| {
                    while !is_finished.load(Ordering::Relaxed) {
                        aggregate().expect("it succeeded before");
                    }
                });
            }
            let mut times = [(); PROOF_COUNT].map(measure_proof);
            is_finished.store(true, Ordering::Relaxed);
            times.sort();
            let [median, p90] = [PROOF_COUNT / 2, PROOF_COUNT * 9 / 10].map(|index| times[index]);
            println!("aggregation {name}: median {median:.1?}, p90 {p90:.1?}");
        });
    }
    Ok(())
}
