//! Intercepts the disk operations of the current thread, to list them or to make them fail.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

thread_local! {
    static PLAN: RefCell<Option<Plan>> = const { RefCell::new(None) };
    /// The files stay open, so that no replacement gets their inode numbers.
    static UNREADABLE: RefCell<Vec<(File, Range<u64>)>> = const { RefCell::new(Vec::new()) };
    /// The number of reads and changes so far, and the indexes of those that fail.
    static TRANSIENT: Cell<Option<(usize, usize, usize)>> = const { Cell::new(None) };
}

struct Plan {
    success_count: usize,
    /// Whether the removal of a file succeeds, and ends the fault.
    is_freed_by_removal: bool,
    operations: Vec<String>,
}

/// Runs `action` on a disk that is full after `success_count` operations. Also returns the
/// operations that were attempted, each as its verb and file name.
pub fn run_with_fault<T>(success_count: usize, action: impl FnOnce() -> T) -> (T, Vec<String>) {
    PLAN.set(Some(Plan { success_count, is_freed_by_removal: false, operations: Vec::new() }));
    (action(), PLAN.take().unwrap().operations)
}

/// Runs `action` on a disk that is full until a file is removed.
pub fn run_on_full_disk<T>(action: impl FnOnce() -> T) -> T {
    PLAN.set(Some(Plan { success_count: 0, is_freed_by_removal: true, operations: Vec::new() }));
    let result = action();
    PLAN.take();
    result
}

/// Runs `action` while those of its reads and changes whose indexes are in `failing` fail with `EIO`.
/// Also returns their total number.
pub fn run_with_transient_fault<T>(
    failing: Range<usize>,
    action: impl FnOnce() -> T,
) -> (T, usize) {
    TRANSIENT.set(Some((0, failing.start, failing.end)));
    (action(), TRANSIENT.take().unwrap().0)
}

fn intercept_transient() -> io::Result<()> {
    let Some((index, start, end)) = TRANSIENT.get() else { return Ok(()) };
    TRANSIENT.set(Some((index + 1, start, end)));
    if (start..end).contains(&index) { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
}

pub fn intercept(action: &str, path: &Path) -> io::Result<()> {
    intercept_transient()?;
    PLAN.with_borrow_mut(|plan| {
        let Some(plan) = plan else { return Ok(()) };
        let name: std::path::PathBuf = path.iter().skip(path.iter().count() - 2).collect();
        plan.operations.push(format!("{action} {}", name.display()));
        if plan.is_freed_by_removal && action == "remove" {
            plan.success_count = usize::MAX;
        } else if plan.is_freed_by_removal && action == "sync" {
            return Ok(());
        }
        match plan.operations.len() > plan.success_count {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    })
}

/// Runs `action` while each read of the given bytes of the given files fails with `EIO`.
pub fn run_with_unreadable<T>(
    sectors: impl IntoIterator<Item = (impl AsRef<Path>, Range<u64>)>,
    action: impl FnOnce() -> T,
) -> T {
    UNREADABLE
        .set(sectors.into_iter().map(|(path, bytes)| (File::open(path).unwrap(), bytes)).collect());
    let result = action();
    UNREADABLE.take();
    result
}

pub fn intercept_read(file: &File, bytes: Range<u64>) -> io::Result<()> {
    intercept_transient()?;
    let get_inode = |file: &File| file.metadata().unwrap().ino();
    let is_hit = |(unreadable, range): &(File, Range<u64>)| {
        get_inode(unreadable) == get_inode(file)
            && bytes.start < range.end
            && range.start < bytes.end
    };
    match UNREADABLE.with_borrow(|sectors| sectors.iter().any(is_hit)) {
        true => Err(rustix::io::Errno::IO.into()),
        false => Ok(()),
    }
}
