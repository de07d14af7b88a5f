//! Decides whether a path that the user named as an output may be replaced.
//!
//! An output replaces only an earlier output of its own kind, which is recognized by its contents.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use clap::ArgMatches;
use silverbrook_client::ProofFile;

use crate::error::{InputError, ensure_input};
use crate::files::{get_parent, read_limited_file};

const INSPECTED_BYTES: usize = ProofFile::MAX_BYTES;
/// A file of each directory of state, and how its contents start.
const STATE_MARKERS: [(&str, &str); 3] =
    [("ledger", "SILVERBK"), ("identity", "silverbrook "), ("subject", "version ")];
const CALL_LOG_PREFIX: &[u8] = br#"{"time_ms":"#;

static PATH_ARGUMENTS: OnceLock<Vec<PathBuf>> = OnceLock::new();

/// Records the paths on the command line, so that no output replaces an input or another output.
pub fn register_path_arguments(matches: &ArgMatches) {
    let levels = std::iter::successors(Some(matches), |level| Some(level.subcommand()?.1));
    let paths = levels.flat_map(|level| {
        // An argument of another type gives an error.
        level.ids().filter_map(|id| level.try_get_many::<PathBuf>(id.as_str()).ok()?).flatten()
    });
    PATH_ARGUMENTS.get_or_init(|| paths.filter_map(|path| resolve_path(path)).collect());
}

/// Recognizes the files that start with `header`.
pub fn has_header(header: &str) -> impl Fn(&[u8]) -> bool {
    |contents| contents.starts_with(header.as_bytes())
}

/// `path` is a regular file, or does not exist.
pub(crate) fn check_replaceable(
    path: &Path,
    is_earlier_output: impl Fn(&[u8]) -> bool,
) -> Result<(), InputError> {
    let (resolved, arguments) = (resolve_path(path), PATH_ARGUMENTS.get().into_iter().flatten());
    ensure_input!(
        arguments.filter(|&argument| Some(argument) == resolved.as_ref()).count() <= 1,
        "{} is given both as an output and as another argument; choose another output path",
        path.display()
    );
    ensure_input!(
        !is_in_state_directory(path),
        "{} is inside a data directory, backup or journal; choose another output path",
        path.display()
    );
    check_contents(path, is_earlier_output)
}

/// Refuses to append a gateway's call log to another kind of file.
pub fn check_call_log(path: &Path) -> Result<(), InputError> {
    // A full disk may have cut the first record short.
    check_contents(path, |contents| {
        let line = contents.iter().take_while(|&&byte| byte != b'\n');
        line.zip(CALL_LOG_PREFIX).all(|(actual, expected)| actual == expected)
    })
}

fn check_contents(
    path: &Path,
    is_earlier_output: impl Fn(&[u8]) -> bool,
) -> Result<(), InputError> {
    let Some(metadata) = path.metadata().ok().filter(|metadata| metadata.is_file()) else {
        return Ok(());
    };
    ensure_input!(
        !metadata.permissions().readonly(),
        "{} is read-only; choose another output path",
        path.display()
    );
    ensure_input!(
        metadata.len() == 0 || is_earlier_output(&read_limited_file(path, INSPECTED_BYTES)?),
        "{} exists, and is not an earlier version of this output; remove it, or choose another \
         output path",
        path.display()
    );
    Ok(())
}

fn is_in_state_directory(path: &Path) -> bool {
    let has_marker = |directory: &Path| {
        STATE_MARKERS.iter().any(|(name, prefix)| {
            let marker = directory.join(name);
            let has_prefix = |bytes: Vec<u8>| bytes.starts_with(prefix.as_bytes());
            marker.is_file() && read_limited_file(&marker, prefix.len()).is_ok_and(has_prefix)
        })
    };
    resolve_path(path).is_some_and(|path| path.ancestors().any(has_marker))
}

/// The path without links. The file need not exist, but its directory must.
fn resolve_path(path: &Path) -> Option<PathBuf> {
    let resolve_parent = || Some(get_parent(path).canonicalize().ok()?.join(path.file_name()?));
    path.canonicalize().ok().or_else(resolve_parent)
}
