//! Lists every file of a backup with its digest. Checksums show damage inside a file, and the
//! manifest shows one that is deleted or replaced.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use super::merge::copy_file;
use super::{BACKUP_NAME, BackupDefect, BackupState, HEIGHTS_NAME, read_backup_state};
use crate::Result;
use crate::blobs::{AGGREGATE_NAME, EVIDENCE_NAME};
use crate::checked_files::CheckedFiles;
use crate::disk::Directory;
use crate::epochs::{ADDRESSES_NAME, EPOCHS_NAME};
use crate::error::{IoContext, tolerate_loss};
use crate::frame::{is_value_intact, read_value, write_value};
use crate::history::HISTORY_NAME;
use crate::outputs::OUTPUTS_NAME;
use crate::own_log::{LOST_HEIGHTS_NAME, MEMBER_NAME, OWN_LOG_NAME, OwnLogCopy};
use crate::quotas::QUOTAS_NAME;
use crate::retention::{PRUNED_GAPS_NAME, RETENTION_NAME};
use crate::snapshot::{DAMAGED_SUFFIX, SNAPSHOTS_NAME};
use crate::storage::{MARKER_NAME, PROOFS_NAME};

const MANIFEST_NAME: &str = "manifest";
/// Marks a backup from the first write of an update until its manifest is current.
const PENDING_UPDATE_NAME: &str = "update.pending";

/// The files and subdirectories that a manifest covers.
const CONTENTS: [(&str, Lifetime); 16] = [
    (MARKER_NAME, Lifetime::Rewritten),
    (HEIGHTS_NAME, Lifetime::Rewritten),
    (RETENTION_NAME, Lifetime::Rewritten),
    (PRUNED_GAPS_NAME, Lifetime::Rewritten),
    (EPOCHS_NAME, Lifetime::Rewritten),
    (HISTORY_NAME, Lifetime::Rewritten),
    (LOST_HEIGHTS_NAME, Lifetime::Rewritten),
    (MEMBER_NAME, Lifetime::Rewritten),
    (OWN_LOG_NAME, Lifetime::Removable),
    (ADDRESSES_NAME, Lifetime::Removable),
    (AGGREGATE_NAME, Lifetime::Removable),
    (OUTPUTS_NAME, Lifetime::Removable),
    (PROOFS_NAME, Lifetime::Removable),
    (SNAPSHOTS_NAME, Lifetime::Removable),
    (EVIDENCE_NAME, Lifetime::Permanent),
    (QUOTAS_NAME, Lifetime::Permanent),
];

/// What an update may do to a file.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lifetime {
    Removable,
    /// It may be replaced. Other checks show whether the replacement is complete.
    Rewritten,
    /// Only the manifest shows that the backup must have it, so it stays listed if it is lost.
    Permanent,
}

/// The BLAKE3 digest of each file, by its path in the backup.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest(BTreeMap<String, [u8; blake3::OUT_LEN]>);

impl Manifest {
    /// Returns `None` if the file is lost, or if an earlier release has written the backup last.
    pub fn read(backup: &Directory) -> Result<Option<Self>> {
        if read_backup_state(backup)? == Some(BackupState::WithoutManifest) {
            return Ok(None);
        }
        tolerate_loss(read_value(backup, MANIFEST_NAME))
    }

    /// Splits off the files of `backup` that are in `checked`.
    pub fn take_checked(&mut self, backup: &Directory, checked: &CheckedFiles) -> Self {
        Self(self.0.extract_if(.., |path, _| checked.contains(&backup.path.join(path))).collect())
    }

    /// Reads the own log of `root`, which is `backup` or restored from it. The manifest shows its member
    /// also if the backup does not name one, and has lost all segments.
    pub fn read_own_log(&self, root: &Directory, backup: &Directory) -> Result<OwnLogCopy> {
        let mut own_log = OwnLogCopy::read(root, backup, &|_| false)?;
        let names =
            self.0.keys().filter_map(|path| path.strip_prefix(OWN_LOG_NAME)?.strip_prefix('/'));
        own_log.add_listed_members(names);
        Ok(own_log)
    }

    /// Lists each of the quota files `names` that `backup` lacks, with a digest that no file has.
    pub fn add_absent_quotas(&mut self, backup: &Directory, names: Vec<String>) -> Result<()> {
        let present = backup.get_child(QUOTAS_NAME).list()?;
        for name in names.into_iter().filter(|name| !present.contains(name)) {
            self.0.entry(format!("{QUOTAS_NAME}/{name}")).or_default();
        }
        Ok(())
    }

    /// Replaces each permanent file of `backup` that has changed and is intact in `source`. Returns the
    /// permanent files that `source` cannot supply.
    pub fn repair_permanent_files(self, source: &Directory, backup: &Directory) -> Result<Self> {
        let mut irreplaceable = Self::default();
        for (path, digest) in self.select_files(|lifetime| lifetime == Lifetime::Permanent).0 {
            if !is_value_intact(source, &path)? {
                irreplaceable.0.insert(path, digest);
            } else if compute_digest(&backup.path.join(&path)).ok() != Some(digest)
                && let Some((directory_name, name)) = path.split_once('/')
            {
                let [source, backup] = [source, backup].map(|it| it.get_child(directory_name));
                backup.create()?;
                copy_file(&source, &backup, name)?;
            }
        }
        Ok(irreplaceable)
    }

    /// Ends an update: lists the files of `backup` and those of `self`. Returns the defects of the latter.
    /// A file that is still in `checked` keeps its digest from `known`.
    pub fn write_with_current_files(
        self,
        backup: &Directory,
        (known, checked): (&Self, &CheckedFiles),
    ) -> Result<Vec<BackupDefect>> {
        let (defects, mut files) = (self.compare_files(backup), self.0);
        for (name, _) in CONTENTS {
            for path in list_paths(backup, name)? {
                let absolute = backup.path.join(&path);
                let digest = match known.0.get(&path).filter(|_| checked.contains(&absolute)) {
                    Some(&digest) => digest,
                    None => compute_digest(&absolute).context("read", &absolute)?,
                };
                files.entry(path).or_insert(digest);
            }
        }
        write_value(backup, MANIFEST_NAME, &Self(files))?;
        write_value(backup, BACKUP_NAME, &BackupState::WithManifest)?;
        backup.remove(PENDING_UPDATE_NAME)?;
        backup.sync().map(|()| defects)
    }

    /// The files of `backup` that `restored` lacks, and that no height, proof or snapshot would show.
    pub fn compare_permanent_files(
        self,
        backup: &Directory,
        restored: &Directory,
    ) -> Vec<BackupDefect> {
        let permanent = self.select_files(|lifetime| lifetime == Lifetime::Permanent);
        let defects = permanent.compare_files(backup);
        if defects.is_empty() { permanent.compare_files(restored) } else { defects }
    }

    fn select_files(mut self, is_selected: impl Fn(Lifetime) -> bool) -> Self {
        self.0.retain(|path, _| find_lifetime(path).is_some_and(&is_selected));
        self
    }

    fn compare_files(&self, backup: &Directory) -> Vec<BackupDefect> {
        let compare_file = |(path, expected): (&String, &_)| {
            let path = backup.path.join(path);
            (compute_digest(&path).ok() != Some(*expected)).then(|| describe_loss(&path))
        };
        self.0.iter().filter_map(compare_file).collect()
    }
}

/// Compares `backup` with its manifest. After an interrupted update the digests are outdated, so
/// only deletions show.
pub(super) fn list_file_defects(backup: &Directory) -> Result<Vec<BackupDefect>> {
    match read_backup_state(backup)? {
        Some(BackupState::WithManifest) => {}
        Some(_) => {
            tracing::warn!(
                "{} has no manifest, so a deleted file may not show; `backup create` adds one",
                backup.path.display()
            );
            return Ok(Vec::new());
        }
        None => return Ok(vec![describe_loss(&backup.path.join(BACKUP_NAME))]),
    }
    let Some(manifest) = Manifest::read(backup)? else {
        return Ok(vec![describe_loss(&backup.path.join(MANIFEST_NAME))]);
    };
    if !is_update_pending(backup) {
        return Ok(manifest.compare_files(backup));
    }
    let kept = manifest.select_files(|lifetime| lifetime != Lifetime::Removable).0.into_keys();
    let paths = kept.map(|path| backup.path.join(path));
    Ok(paths.filter(|path| !path.exists()).map(BackupDefect::MissingFile).collect())
}

/// The files of `backup` that grow with the history, and that an update checks in full.
pub(super) fn list_history_files(backup: &Directory) -> Result<Vec<PathBuf>> {
    let paths = [list_paths(backup, HISTORY_NAME)?, list_paths(backup, OWN_LOG_NAME)?].concat();
    Ok(paths.iter().map(|path| backup.path.join(path)).collect())
}

/// Marks an update of `backup`, and runs its first step. If `prepare` refuses the update, the
/// backup stays as it was.
pub(super) fn start_update(backup: &Directory, prepare: impl FnOnce() -> Result<()>) -> Result<()> {
    if is_update_pending(backup) {
        return prepare();
    }
    write_value(backup, PENDING_UPDATE_NAME, &())?;
    let result = prepare();
    if matches!(result, Err(crate::StorageError::OtherHistory { .. })) {
        backup.remove(PENDING_UPDATE_NAME)?;
    }
    result
}

fn is_update_pending(backup: &Directory) -> bool {
    backup.path.join(PENDING_UPDATE_NAME).exists()
}

/// Returns `None` for a path that no manifest covers, such as one that leaves the backup.
fn find_lifetime(path: &str) -> Option<Lifetime> {
    let (name, file_name) = path.split_once('/').unwrap_or((path, ""));
    let entry = CONTENTS.iter().find(|entry| entry.0 == name && !file_name.contains('/'));
    entry.map(|&(_, lifetime)| lifetime)
}

/// The file `name` if it exists, or the files of that subdirectory. Omits quarantined snapshots, and
/// the hidden files that other programs leave.
fn list_paths(backup: &Directory, name: &str) -> Result<Vec<String>> {
    if is_file(&backup.path.join(name))? {
        return Ok(vec![name.to_owned()]);
    }
    let names = backup.get_child(name).list()?.into_iter();
    let names = names.filter(|name| !name.starts_with('.') && !name.ends_with(DAMAGED_SUFFIX));
    let paths = names.map(|file_name| format!("{name}/{file_name}"));
    let select_file = |path: String| Ok(is_file(&backup.path.join(&path))?.then_some(path));
    paths.map(select_file).filter_map(Result::transpose).collect()
}

/// Unlike [`Path::is_file`], it does not take an error for absence.
fn is_file(path: &Path) -> Result<bool> {
    Ok(tolerate_loss(path.metadata().context("inspect", path))?.is_some_and(|it| it.is_file()))
}

fn describe_loss(path: &Path) -> BackupDefect {
    match path.exists() {
        true => BackupDefect::DamagedFile(path.to_owned()),
        false => BackupDefect::MissingFile(path.to_owned()),
    }
}

fn compute_digest(path: &Path) -> io::Result<[u8; blake3::OUT_LEN]> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize().into())
}
