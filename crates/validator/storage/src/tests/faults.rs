//! Intercepts the disk operations of the current thread, to list them or to make them fail.

use std::cell::RefCell;
use std::io;
use std::path::Path;

thread_local! {
    static PLAN: RefCell<Option<Plan>> = const { RefCell::new(None) };
}

struct Plan {
    success_count: usize,
    operations: Vec<String>,
}

/// Runs `action` on a disk that is full after `success_count` operations. Also returns the
/// operations that were attempted, each as its verb and file name.
pub fn run_with_fault<T>(success_count: usize, action: impl FnOnce() -> T) -> (T, Vec<String>) {
    PLAN.set(Some(Plan { success_count, operations: Vec::new() }));
    (action(), PLAN.take().unwrap().operations)
}

pub fn intercept(action: &str, path: &Path) -> io::Result<()> {
    PLAN.with_borrow_mut(|plan| {
        let Some(plan) = plan else { return Ok(()) };
        let name: std::path::PathBuf = path.iter().skip(path.iter().count() - 2).collect();
        plan.operations.push(format!("{action} {}", name.display()));
        match plan.operations.len() > plan.success_count {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    })
}
