//! Where the state of a profile is: its verified height, its epoch cache, and the caches of payments.

use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, lchown};
use std::path::{Path, PathBuf};

use rustix::fs::Access;
use silverbrook_atomic_file::get_parent;
use silverbrook_types::Digest;

const ROOT_UID: u32 = 0;
/// The directory of all profiles in `XDG_STATE_HOME`.
const APPLICATION_NAME: &str = "silverbrook";

/// The profile's own directory, or if that is read-only, one in the user's state directory.
#[derive(Clone)]
pub struct StateDirectory {
    pub profile_directory: PathBuf,
    /// It need not exist. `None` for a user without a home.
    user_directory: Option<PathBuf>,
    is_profile_writable: bool,
}

impl StateDirectory {
    pub(crate) fn new(profile_directory: &Path) -> Self {
        let find_user_directory = || {
            let path = profile_directory.canonicalize().ok()?;
            let digest = Digest::compute("profile", &path.as_os_str().as_encoded_bytes());
            let name = format!("{APPLICATION_NAME}/{:.16}", digest.to_string());
            Some(xdg::BaseDirectories::new().get_state_home()?.join(name))
        };
        Self {
            profile_directory: profile_directory.to_owned(),
            user_directory: find_user_directory(),
            is_profile_writable: is_writable(profile_directory),
        }
    }

    /// Where new state goes.
    pub fn get_path(&self) -> &Path {
        let fallback = self.user_directory.as_deref().filter(|_| !self.is_profile_writable);
        fallback.unwrap_or(&self.profile_directory)
    }

    /// [`Self::get_path`] first. The other may hold state from when the permissions differed.
    pub fn list_paths(&self) -> Vec<PathBuf> {
        let all = std::iter::once(&self.profile_directory).chain(&self.user_directory);
        let others = all.filter(|path| *path != self.get_path() && path.is_dir()).cloned();
        std::iter::once(self.get_path().to_owned()).chain(others).collect()
    }

    /// Fails unless [`Self::get_path`] is then writable.
    pub(crate) fn prepare_writes(&self) -> io::Result<()> {
        create_private_directory(self.get_path())
    }

    /// The private directory `name`. One that exists beside a read-only profile is used if it is writable.
    pub fn create_subdirectory(&self, name: &str) -> io::Result<Subdirectory> {
        let mut result = Err(io::ErrorKind::NotFound.into());
        for root in std::iter::once(&self.profile_directory).chain(&self.user_directory) {
            let path = root.join(name);
            result = create_private_directory(&path).map(|()| {
                let top = root.join(name.split('/').next().unwrap_or(name));
                Subdirectory { path, top }
            });
            if let Ok(directory) = &result {
                directory.assign_owner();
                break;
            }
        }
        result
    }
}

/// Dropping it gives the files that root has created in it to the owner of the state directory.
pub struct Subdirectory {
    pub path: PathBuf,
    /// The ancestor of `path` that is an entry of the state directory.
    top: PathBuf,
}

impl Subdirectory {
    /// Call it after creating files, so that a killed command leaves none that the owner cannot open.
    pub fn assign_owner(&self) {
        if assign_owner(&self.top) {
            let entries = walkdir::WalkDir::new(&self.top).follow_root_links(false).min_depth(1);
            entries.into_iter().flatten().for_each(|entry| _ = assign_owner(entry.path()));
        }
    }
}

impl Drop for Subdirectory {
    fn drop(&mut self) {
        self.assign_owner();
    }
}

/// Gives `path` to the owner of its directory, if root has created it. Returns false if this process is
/// not root's, or root owns the directory.
pub fn assign_owner(path: &Path) -> bool {
    let directory = rustix::process::geteuid().is_root().then(|| get_parent(path).metadata());
    let Some(directory) = directory.and_then(Result::ok).filter(|it| it.uid() != ROOT_UID) else {
        return false;
    };
    if path.symlink_metadata().is_ok_and(|metadata| metadata.uid() == ROOT_UID)
        && let Err(error) = lchown(path, Some(directory.uid()), Some(directory.gid()))
    {
        tracing::warn!("cannot give {} to the owner of its directory: {error}", path.display());
    }
    true
}

/// `directory`, and the state of each profile in it if it is a service's `XDG_STATE_HOME`.
pub fn list_state_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    directory.read_dir()?;
    let mut paths = vec![directory.to_owned()];
    match directory.join(APPLICATION_NAME).read_dir() {
        Err(error)
            if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {}
        entries => entries?.try_for_each(|entry| entry.map(|entry| paths.push(entry.path())))?,
    }
    Ok(paths)
}

pub(crate) fn is_writable(path: &Path) -> bool {
    rustix::fs::access(path, Access::WRITE_OK).is_ok()
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    Ok(rustix::fs::access(path, Access::WRITE_OK)?)
}
