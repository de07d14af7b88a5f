//! The list of a member's approved restarts, which survives the loss of `data_dir` (rule D5).

use std::path::{Path, PathBuf};

use itertools::Itertools;
use silverbrook_cli_support::error::{InputContext, InputError};
use silverbrook_cli_support::files::{read_file, write_file};
use silverbrook_storage::ApprovedRestart;
use silverbrook_types::{BinaryFormat, GenesisRoot, ValidatorIndex};

const FORMAT: BinaryFormat =
    BinaryFormat { name: "a list of approved restarts", magic: b"silverbrook restarts\n" };

/// The paths of the list's copies.
pub(super) struct ApprovalLog(Vec<PathBuf>);

impl ApprovalLog {
    /// Has one copy beside each of `key_paths` that is a regular file.
    pub fn new(genesis_root: GenesisRoot, validator: ValidatorIndex, key_paths: &[&Path]) -> Self {
        let name = format!("approved-restarts-{:.16}-{validator}", genesis_root.to_string());
        let files = key_paths.iter().filter(|path| path.is_file());
        Self(files.map(|path| path.with_file_name(&name)).unique().collect())
    }

    /// Merges the copies with `stored`, the list in `data_dir`. The oldest approval comes first.
    pub fn read_restarts(
        &self,
        stored: &[ApprovedRestart],
    ) -> Result<Vec<ApprovedRestart>, InputError> {
        let mut lists = vec![stored.to_vec()];
        for path in self.0.iter().filter(|path| path.exists()) {
            lists.push(FORMAT.decode_file(&read_file(path)?).with_input_context(path.display())?);
        }
        // Each approval extends the merged list, so the longest is the newest.
        lists.sort_by_key(Vec::len);
        let mut restarts = lists.into_iter().flatten().rev().unique().collect_vec();
        restarts.reverse();
        Ok(restarts)
    }

    /// One copy suffices, because a key may be on a read-only medium.
    pub fn write_restarts(&self, restarts: &[ApprovedRestart]) -> anyhow::Result<()> {
        let results = self.0.iter().map(|path| write_file(path, FORMAT.encode_file(&restarts)));
        let errors =
            results.filter_map(Result::err).map(|error| format!("{error:#}")).collect_vec();
        anyhow::ensure!(
            errors.len() < self.0.len(),
            "cannot record the approval beside the validator key or the admin key: {}",
            errors.join("; ")
        );
        errors
            .iter()
            .for_each(|error| tracing::warn!("the approval is recorded only once: {error}"));
        Ok(())
    }
}
