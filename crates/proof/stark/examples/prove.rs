//! Times the prover and the verifier on a circuit with the proportions of a ledger batch.
//!
//! Usage: `prove [log2 of the permutation count] [repeat count]`. Set `RAYON_NUM_THREADS`.

#[path = "../tests/stark/support/mod.rs"]
mod support;

use std::error::Error;
use std::time::Instant;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1).map(|argument| argument.parse::<usize>());
    let log_height = arguments.next().unwrap_or(Ok(17))?;
    let repeat_count = arguments.next().unwrap_or(Ok(3))?;
    let circuit = support::Circuit::new(log_height, log_height - 3);
    let proving_key = circuit.create_key();
    let key = proving_key.verifying_key();
    println!(
        "{} SIMD lanes, {:.2} proven bits, at most {} bytes",
        silverbrook_stark::get_packing_width(),
        key.compute_security_bits(),
        key.max_proof_size()
    );
    for _ in 0..repeat_count {
        let start = Instant::now();
        let bytes = key.encode_proof(&proving_key.prove(&circuit.traces, &circuit.public_values)?);
        let prove_time = start.elapsed();
        key.verify_bytes(&bytes, &circuit.public_values)?;
        let verify_time = start.elapsed() - prove_time;
        println!("prove {prove_time:.1?}, verify {verify_time:.2?}, {} bytes", bytes.len());
    }
    Ok(())
}
