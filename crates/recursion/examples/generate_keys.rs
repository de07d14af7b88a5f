//! Rewrites `src/keys.txt`. Run it after any change to a circuit or to the proof parameters.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::io::Result<()> {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/src/keys.txt");
    let content = silverbrook_recursion::generate_key_file();
    println!("writing {} keys to {path}", content.lines().count());
    std::fs::write(path, content)
}
