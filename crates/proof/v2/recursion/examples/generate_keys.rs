//! Rewrites `src/keys.txt` and `src/fingerprint.txt`. New keys are a new circuit: a binary that has
//! them cannot open or audit a ledger of the old ones.

use std::fs;
use std::path::Path;

use silverbrook_recursion2::STEPS;
use silverbrook_step::builder::Builder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::io::Result<()> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let key_file = STEPS.generate_key_file();
    println!("writing {} keys to {}", key_file.lines().count(), directory.display());
    fs::write(
        directory.join("fingerprint.txt"),
        format!("{}\n", STEPS.compute_fingerprint(Builder::new(), &key_file)),
    )?;
    fs::write(directory.join("keys.txt"), key_file)
}
