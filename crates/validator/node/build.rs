//! Compiles the mimalloc of `libmimalloc-sys` without its large pages, for which that crate has no feature.
//!
//! With them, each thread holds 4 MiB for each size class from 84 to 512 KiB, and batches and proofs
//! make all of it resident (journal/validator-memory.md). This crate precedes its dependencies on the
//! linker's command line, so its archive defines the symbols. `tests/memory.rs` checks that.
//! Unlike `CFLAGS` in `.cargo/config.toml`, this also applies to `cargo install`.

use std::path::PathBuf;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let include_directory = std::env::var_os("DEP_MIMALLOC_INCLUDE_DIR").map(PathBuf::from);
    let include_directory = include_directory.expect("libmimalloc-sys exports its headers");
    // The other options are those of a release build of `libmimalloc-sys`.
    cc::Build::new()
        .file(include_directory.join("../src/static.c"))
        .include(include_directory)
        .define("MI_ENABLE_LARGE_PAGES", "0")
        .define("MI_DEBUG", "0")
        .define("MI_BUILD_RELEASE", None)
        .define("NDEBUG", None)
        .flag("-ftls-model=initial-exec")
        .opt_level(3)
        .warnings(false)
        .compile("mimalloc_without_large_pages");
}
