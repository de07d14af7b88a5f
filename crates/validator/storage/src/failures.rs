//! The background tasks whose last run has failed, for the status of the node.

use crate::storage::Store;
use crate::{Result, Storage, StorageError};

impl Storage {
    /// Records the `result` of one run of the task `name`. An interrupted run changes nothing.
    pub fn record_task_result<T>(&self, name: &'static str, result: &Result<T>) {
        self.store.record_task_result(name, result);
    }

    /// The names of the tasks whose last run has failed, in alphabetical order.
    pub fn list_failing_tasks(&self) -> Vec<&'static str> {
        self.store.failing_tasks.lock().iter().copied().collect()
    }
}

impl Store {
    pub fn record_task_result<T>(&self, name: &'static str, result: &Result<T>) {
        match result {
            Ok(_) => _ = self.failing_tasks.lock().remove(name),
            Err(StorageError::Interrupted) => {}
            Err(_) => _ = self.failing_tasks.lock().insert(name),
        }
    }
}
