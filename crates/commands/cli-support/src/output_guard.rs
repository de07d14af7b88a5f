//! Decides whether a path that the user named as an output may be replaced.
//!
//! Files are recognized by their contents, so that a renamed copy or a link is protected too.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use clap::ArgMatches;

use crate::error::{InputError, ensure_input};
use crate::files::{get_parent, read_limited_file};

/// Enough for the genesis descriptor or the configuration of the largest ledger.
const INSPECTED_BYTES: usize = 1 << 20;
/// A file of each directory of state, and how its contents start.
const STATE_MARKERS: [(&str, &str); 3] =
    [("ledger", "SILVERBK"), ("identity", "silverbrook "), ("subject", "version ")];
const CALL_LOG_KIND: &str = "a gateway's call log";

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

/// `path` is a regular file, or does not exist.
pub(crate) fn check_replaceable(path: &Path) -> Result<(), InputError> {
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
    check_unprotected(path, None)
}

/// Refuses to append a gateway's call log to another kind of protected file.
pub fn check_call_log(path: &Path) -> Result<(), InputError> {
    check_unprotected(path, Some(CALL_LOG_KIND))
}

fn check_unprotected(path: &Path, allowed_kind: Option<&str>) -> Result<(), InputError> {
    let kind = path.is_file().then(|| identify_protected(path)).transpose()?.flatten();
    match kind.filter(|&kind| Some(kind) != allowed_kind) {
        None => Ok(()),
        Some(kind) => Err(InputError(format!(
            "{} is {kind}, which no output replaces; choose another output path",
            path.display()
        ))),
    }
}

fn identify_protected(path: &Path) -> Result<Option<&'static str>, InputError> {
    let bytes = read_limited_file(path, INSPECTED_BYTES)?;
    let contents = String::from_utf8_lossy(&bytes);
    let text = contents.trim_start_matches('\u{feff}').trim();
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let has_json_key = |key| text.starts_with(['{', '[']) && text.contains(&format!("\"{key}\":"));
    let is_secret = (text.starts_with("silverbrook ") && !text.starts_with("silverbrook proof\n"))
        || (text.len() == 64 && text.bytes().all(|byte| byte.is_ascii_hexdigit()))
        || text.lines().any(|line| line.ends_with(" PRIVATE KEY-----"));
    let is_toml = text.parse::<toml::Table>().is_ok_and(|table| !table.is_empty());
    let kinds = [
        (is_secret || name.ends_with(".key"), "a key, token or identity file"),
        (text.starts_with("SILVERBK"), "an archive, or a file of a data directory or backup"),
        (
            text.starts_with("SBKACCTS") || text.lines().next() == Some("account,member,balance"),
            "a file of genesis accounts",
        ),
        (has_json_key("format_version"), "a genesis, contribution or audit state file"),
        (is_toml || name.ends_with(".toml") || has_json_key("data_dir"), "a configuration file"),
        (has_json_key("token") && has_json_key("event"), CALL_LOG_KIND),
        (name.starts_with("verified-height-"), "a client's state"),
        (path.metadata().is_ok_and(|found| found.permissions().readonly()), "a read-only file"),
    ];
    Ok(kinds.into_iter().find_map(|(is_match, kind)| is_match.then_some(kind)))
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
