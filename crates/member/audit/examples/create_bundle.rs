//! Writes the bundle of a ledger with 400 members, to time `silverbrook audit` at any height.
//!
//! Usage: `create_bundle <batch_count> <output_path>`. Prints the genesis root.

use std::error::Error;
use std::iter::once;

use silverbrook_audit::Bundle;
use silverbrook_recursion2::testing::{ProvedBatch, TestLedger};
use silverbrook_recursion2::{Child, KEY_SET, MAX_STEP_BATCHES};
use silverbrook_types::FinalityHeader;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEMBER_COUNT: u16 = 400;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [batch_count, output_path] = &arguments[..] else {
        return Err("expected the arguments <batch_count> <output_path>".into());
    };
    let batch_count: u64 = batch_count.parse()?;
    let mut ledger = TestLedger::new(1000, MEMBER_COUNT);
    let mut proof = ledger.prove_genesis();
    // Each iteration extends the last proof, so the depth of the recursion grows with the height.
    while ledger.height.0 < batch_count {
        let step_length = (batch_count - ledger.height.0).min(MAX_STEP_BATCHES as u64);
        let batches: Vec<_> = (0..step_length).map(|_| ledger.prove_next_batch(0)).collect();
        let children = once(Child::Range(&proof)).chain(batches.iter().map(ProvedBatch::as_child));
        proof = KEY_SET.aggregate(&children.collect::<Vec<_>>())?;
    }
    let header = FinalityHeader {
        history_root: Some(ledger.prover.checkpoint.history_root),
        ..ledger.certify(ledger.height, ledger.state.root(), 1).statement
    };
    let certificate = Some(ledger.certify_header(header, MEMBER_COUNT));
    println!("{}", ledger.descriptor.compute_root());
    let bundle = Bundle {
        descriptor: ledger.descriptor,
        aggregate: proof,
        certificate,
        seals: Default::default(),
    };
    Ok(std::fs::write(output_path, bundle.encode())?)
}
