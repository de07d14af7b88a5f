//! The gateway's directory: an identity file, the key cache, and any database of release 1.

use std::fs::{DirBuilder, Metadata};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use rustix::process::{getegid, getgroups};
use silverbrook_atomic_file::replace_file;
use silverbrook_client::get_unix_time_ms;
use silverbrook_submitter::{KeyCache, SubmitterError};
use silverbrook_types::limits::FORMAT_VERSION;
use silverbrook_types::{FormatVersion, GenesisDescriptor, MemberIndex};

use crate::GatewayError;
use crate::compatibility::Release1Store;

/// A text file with the format version, ledger and member. It is read before a database is opened,
/// so that no release modifies the data of a later one.
const IDENTITY_FILE: &str = "identity";
const VERSION_LABEL: &str = "silverbrook gateway data version ";
/// Starts the identity's last line. Release 1 refuses the directory once it has that line.
const HORIZON_LABEL: &str = "keys are on the ledger since ";
const CACHE_DIRECTORY: &str = "key-cache";
pub const PERMISSIONS_FILE: &str = "permissions.json";

pub struct DataDirectory {
    pub cache: KeyCache,
    pub release1_store: Option<Release1Store>,
    /// A UUIDv7 key below this time may have been used in release 1, without any remaining record.
    pub horizon_ms: u64,
}

impl DataDirectory {
    /// On a ledger that release 1 launched, a new directory needs `may_create`: it would replace
    /// the only record of that release's keys.
    pub fn open(
        path: &Path,
        genesis: &GenesisDescriptor,
        member: MemberIndex,
        may_create: bool,
    ) -> Result<Self, GatewayError> {
        let describe_error =
            |error| GatewayError::Io(format!("cannot use {}", path.display()), error);
        let identity_path = path.join(IDENTITY_FILE);
        let owner = format!("genesis {}\nmember {member}\n", genesis.compute_root());
        // `None` for a directory that only release 1 has used.
        let horizon_ms = match std::fs::read_to_string(&identity_path) {
            Ok(identity) => {
                FormatVersion::check_first_line(&identity, VERSION_LABEL)
                    .map_err(GatewayError::StoreFormat)?;
                let (_, last_line) = (identity.split_once(&owner))
                    .ok_or_else(|| GatewayError::ForeignStore(identity_path.clone()))?;
                last_line.strip_prefix(HORIZON_LABEL).and_then(|text| text.trim().parse().ok())
            }
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(describe_error(error)),
            Err(_) if genesis.launch_nonce.is_some() => Some(0),
            Err(_) if may_create => Some(get_unix_time_ms()),
            Err(_) => return Err(GatewayError::MissingStore(path.to_owned())),
        };
        DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(describe_error)?;
        let metadata = path.metadata().map_err(describe_error)?;
        if is_exposed(&metadata) {
            return Err(GatewayError::ExposedStore {
                path: path.to_owned(),
                mode: metadata.mode() & 0o777,
            });
        }
        let cache_path = path.join(CACHE_DIRECTORY);
        let cache = KeyCache::open(&cache_path).map_err(|error| match error {
            SubmitterError::Locked => GatewayError::LockedStore(path.to_owned()),
            error => GatewayError::Io(
                format!("cannot open {}", cache_path.display()),
                std::io::Error::other(error),
            ),
        })?;
        let release1_store = Release1Store::open(path)?;
        let horizon_ms = match (horizon_ms, &release1_store) {
            (Some(horizon_ms), _) => horizon_ms,
            (None, Some(store)) => store.read_horizon_ms()?,
            (None, None) => return Err(GatewayError::MissingStore(path.to_owned())),
        };
        let identity =
            format!("{VERSION_LABEL}{FORMAT_VERSION}\n{owner}{HORIZON_LABEL}{horizon_ms}\n");
        replace_file(&identity_path, identity.as_bytes()).map_err(describe_error)?;
        Ok(Self { cache, release1_store, horizon_ms })
    }
}

/// A group of this process may have access, because Kubernetes' `fsGroup` adds it at each mount.
fn is_exposed(metadata: &Metadata) -> bool {
    let mut groups = getgroups().unwrap_or_default().into_iter().chain([getegid()]);
    let is_own_group = groups.any(|group| group.as_raw() == metadata.gid());
    metadata.mode() & if is_own_group { 0o007 } else { 0o077 } != 0
}
