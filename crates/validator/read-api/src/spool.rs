//! Files for the exports of slow clients, so that their memory is free for another caller.

use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;

use parking_lot::Mutex;
use silverbrook_http_server::CallerId;

/// Bound on the files, and so on their disk space and on what the kernel writes back.
const MAX_SPOOL_FILES: usize = 16;

/// Gets the bytes that must be free on the file's disk.
type FileFactory = Box<dyn Fn(u64) -> io::Result<File> + Send + Sync>;

pub(crate) struct Spool {
    create_file: FileFactory,
    /// One entry for each file.
    callers: Arc<Mutex<Vec<Option<CallerId>>>>,
}

/// Counts as one of the files until it is dropped.
pub(crate) struct SpoolPermit {
    callers: Arc<Mutex<Vec<Option<CallerId>>>>,
    caller: Option<CallerId>,
}

impl Spool {
    pub fn new(create_file: impl Fn(u64) -> io::Result<File> + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { create_file: Box::new(create_file), callers: Arc::default() })
    }

    pub fn has_caller(&self, caller: CallerId) -> bool {
        self.callers.lock().contains(&Some(caller))
    }

    pub fn try_acquire(&self, caller: Option<CallerId>) -> Option<SpoolPermit> {
        let mut callers = self.callers.lock();
        (callers.len() < MAX_SPOOL_FILES).then(|| {
            callers.push(caller);
            SpoolPermit { callers: self.callers.clone(), caller }
        })
    }

    /// Blocks. It fails unless as much space stays free as all files together may take.
    pub fn write_file(&self, bytes: &[u8]) -> io::Result<File> {
        let mut file = (self.create_file)(((MAX_SPOOL_FILES + 1) * bytes.len()) as u64)?;
        file.write_all(bytes).map(|()| file)
    }
}

impl SpoolPermit {
    pub fn is_contended(&self) -> bool {
        self.callers.lock().len() == MAX_SPOOL_FILES
    }
}

impl Drop for SpoolPermit {
    fn drop(&mut self) {
        let mut callers = self.callers.lock();
        if let Some(index) = callers.iter().position(|&caller| caller == self.caller) {
            callers.swap_remove(index);
        }
    }
}
