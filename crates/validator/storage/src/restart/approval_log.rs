//! The list of the restarts that a member has approved or installed. It is kept beside the member's
//! keys, so that it survives the loss of the data directory (rule D5).

use std::path::Path;

use itertools::Itertools;
use silverbrook_recovery::ApprovedRestart;
use silverbrook_types::{EpochHistory, GenesisRoot, ValidatorIndex};

use crate::Result;
use crate::disk::Directory;
use crate::frame::{read_value, write_value};

pub struct ApprovalLog {
    /// Each holds a copy.
    directories: Vec<Directory>,
    name: String,
}

impl ApprovalLog {
    /// Has one copy beside each of `key_paths` that is a regular file.
    pub fn new(genesis_root: GenesisRoot, validator: ValidatorIndex, key_paths: &[&Path]) -> Self {
        let files = key_paths.iter().filter(|path| path.is_file());
        let paths =
            files.filter_map(|path| Some(std::path::absolute(path).ok()?.parent()?.to_owned()));
        Self {
            directories: paths.unique().map(|path| Directory::new(&path, genesis_root)).collect(),
            name: format!("approved-restarts-{:.16}-{validator}", genesis_root.to_string()),
        }
    }

    /// Merges the copies with `stored`, the list in the data directory. The oldest restart comes first.
    pub fn read_restarts(&self, stored: &[ApprovedRestart]) -> Result<Vec<ApprovedRestart>> {
        let mut lists = vec![stored.to_vec()];
        for directory in &self.directories {
            if directory.path.join(&self.name).exists() {
                lists.push(read_value(directory, &self.name)?);
            }
        }
        // Each write extends the merged list, so the longest is the newest.
        lists.sort_by_key(Vec::len);
        let newest_first = lists.into_iter().flatten().rev();
        let mut restarts = newest_first.unique_by(|restart| restart.digest).collect_vec();
        restarts.reverse();
        Ok(restarts)
    }

    /// One copy suffices, because a key may be on a read-only medium.
    pub fn write_restarts(&self, restarts: &[ApprovedRestart]) -> Result<()> {
        let results =
            self.directories.iter().map(|directory| write_value(directory, &self.name, &restarts));
        let mut errors = results.filter_map(Result::err).collect_vec();
        let is_recorded = errors.len() < self.directories.len();
        let fatal = errors.pop_if(|_| !is_recorded);
        errors
            .iter()
            .for_each(|error| tracing::warn!(%error, "cannot list the restart beside a key"));
        fatal.map_or(Ok(()), Err)
    }

    /// Adds the last restart of `epochs`, under which the validator may now vote. Returns the list.
    pub fn record_installed_restart(&self, epochs: &EpochHistory) -> Result<Vec<ApprovedRestart>> {
        let mut restarts = self.read_restarts(&[])?;
        if let Some(link) = epochs.list_binding_restarts().pop()
            && let Some(proposal) = link.seal.find_binding_restart()
            && let digest = proposal.get_signing_digest(epochs.genesis_root())
            && restarts.iter().all(|listed| listed.digest != digest)
        {
            let (epoch, height) = (link.seal.epoch.next(), link.header().height);
            let index = restarts
                .iter()
                .rposition(|listed| listed.epoch <= epoch)
                .map_or(0, |index| index + 1);
            restarts.insert(index, ApprovedRestart { digest, epoch, height, approval: None });
            if let Err(error) = self.write_restarts(&restarts) {
                tracing::warn!(%error, "cannot list the restart beside the validator key");
            }
        }
        Ok(restarts)
    }
}
