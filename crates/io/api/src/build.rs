//! Which build this process is.
//!
//! The binary supplies its commit at run time, so that a new commit recompiles no library.

use std::sync::OnceLock;

pub const VERSION: &str = env!("CARGO_PKG_VERSION");

static COMMIT: OnceLock<Option<&str>> = OnceLock::new();

/// Only the first call has an effect.
pub fn set_commit(commit: Option<&'static str>) {
    COMMIT.get_or_init(|| commit);
}

pub fn get_commit() -> Option<&'static str> {
    *COMMIT.get()?
}

/// For example `0.2.0 (3df3f67a01)`.
pub fn format_version(version: &str, commit: Option<&str>) -> String {
    commit.map_or(version.to_owned(), |commit| format!("{version} ({commit})"))
}
