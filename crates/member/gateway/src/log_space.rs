//! Shares the last free space of the call log's file system among tokens, because a full log stops them all.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use rustix::process::{Resource, getrlimit};

/// With this much free space, no token has a limit.
const RESERVE_BYTES: u64 = 256 << 20;
/// From `linux/quota.h`.
const USER_QUOTA: libc::c_int = 0;
const GROUP_QUOTA: libc::c_int = 1;
const QUOTA_BLOCK_BYTES: u64 = 1024;

#[derive(Default)]
pub struct LogSpace {
    /// `None` while it is unknown, or the reserve is free.
    usage: Option<DiskUsage>,
    /// What each token's name has written of the reserve since the last rotation.
    written_bytes: HashMap<String, u64>,
}

#[derive(Clone, Copy)]
pub struct DiskUsage {
    pub inode: u64,
    pub file_bytes: u64,
    /// By how much the file can grow, within its disk, its owner's quotas and `RLIMIT_FSIZE`.
    pub free_bytes: u64,
}

impl DiskUsage {
    /// `None` for a pipe, a device, or a file system that reports no size.
    pub fn from_file(file: &File) -> Option<Self> {
        let metadata = file.metadata().ok().filter(|metadata| metadata.is_file())?;
        let statistics =
            rustix::fs::fstatvfs(file).ok().filter(|statistics| statistics.f_blocks > 0)?;
        let is_root = rustix::process::geteuid().is_root();
        let block_count = if is_root { statistics.f_bfree } else { statistics.f_bavail };
        let limits = [
            getrlimit(Resource::Fsize).current.map(|limit| limit.saturating_sub(metadata.len())),
            read_free_quota(file, USER_QUOTA, metadata.uid()),
            read_free_quota(file, GROUP_QUOTA, metadata.gid()),
        ];
        let disk_bytes = block_count.saturating_mul(statistics.f_frsize);
        let free_bytes = limits.into_iter().flatten().fold(disk_bytes, u64::min);
        Some(Self { inode: metadata.ino(), file_bytes: metadata.len(), free_bytes })
    }

    /// How much of the file's end lies in the reserve, if only the file has used that.
    pub fn count_reserve_bytes(self) -> u64 {
        RESERVE_BYTES.saturating_sub(self.free_bytes).min(self.file_bytes)
    }
}

/// The bytes up to the lowest limit that `owner` has not exceeded. `None` without a quota, or before Linux 5.14.
fn read_free_quota(file: &File, kind: libc::c_int, owner: u32) -> Option<u64> {
    let (command, mut quota) = (libc::QCMD(libc::Q_GETQUOTA, kind), [0u64; 9]);
    const { assert!(size_of::<libc::dqblk>() <= size_of::<[u64; 9]>()) };
    #[expect(unsafe_code, reason = "the call writes one `dqblk`, for which `quota` has the size")]
    let result = unsafe {
        libc::syscall(libc::SYS_quotactl_fd, file.as_raw_fd(), command, owner, quota.as_mut_ptr())
    };
    let [hard_blocks, soft_blocks, used_bytes, ..] = quota;
    let get_free_bytes = |blocks: u64| match blocks {
        0 => None,
        _ => blocks.saturating_mul(QUOTA_BLOCK_BYTES).checked_sub(used_bytes),
    };
    get_free_bytes(soft_blocks).or(get_free_bytes(hard_blocks)).filter(|_| result == 0)
}

impl LogSpace {
    pub fn set_usage(&mut self, usage: Option<DiskUsage>) {
        let usage = usage.filter(|usage| usage.free_bytes < RESERVE_BYTES);
        let is_same_file = (self.usage.zip(usage))
            .is_some_and(|(old, new)| old.inode == new.inode && old.file_bytes <= new.file_bytes);
        if !is_same_file {
            self.written_bytes.clear();
        }
        self.usage = usage;
    }

    pub fn record_write(&mut self, token: &str, byte_count: u64) {
        if let Some(usage) = &mut self.usage {
            usage.free_bytes = usage.free_bytes.saturating_sub(byte_count);
            *self.written_bytes.entry(token.to_owned()).or_default() += byte_count;
        }
    }

    /// Whether some of `names` have written of the reserve, and all of those are refused.
    pub fn is_exhausted_for(&self, names: &BTreeSet<String>) -> bool {
        let active_count = self.written_bytes.keys().filter(|name| names.contains(*name)).count();
        let refused_names = self.iterate_refused_tokens().filter(|name| names.contains(*name));
        active_count > 0 && refused_names.count() == active_count
    }

    /// The names that have written more of the reserve than is left of it.
    pub fn iterate_refused_tokens(&self) -> impl Iterator<Item = &String> {
        let free_bytes = self.usage.map_or(u64::MAX, |usage| usage.free_bytes);
        let entries = self.written_bytes.iter();
        entries.filter_map(move |(name, &byte_count)| (byte_count > free_bytes).then_some(name))
    }
}
