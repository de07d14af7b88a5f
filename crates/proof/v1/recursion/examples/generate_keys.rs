//! Rewrites `src/keys.txt` and `src/fingerprint.txt`. Run it after any change to a circuit or to the
//! proof parameters.

use std::fs;
use std::path::Path;

use silverbrook_recursion::{compute_fingerprint, generate_key_file};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::io::Result<()> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let key_file = generate_key_file();
    println!("writing {} keys to {}", key_file.lines().count(), directory.display());
    fs::write(directory.join("fingerprint.txt"), format!("{}\n", compute_fingerprint(&key_file)))?;
    fs::write(directory.join("keys.txt"), key_file)
}
