//! The member's send window, shared among the owners of its calls so that none fills it for the others.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use parking_lot::Mutex;
use silverbrook_client::{Client, SendWindow};

use crate::{Owner, Submission};

pub(crate) struct SharedWindow {
    window: SendWindow,
    /// The cost in flight of each owner that has any.
    costs: Mutex<HashMap<Option<Owner>, usize>>,
}

impl SharedWindow {
    pub fn new(client: &Client) -> Self {
        Self { window: SendWindow::new(client), costs: Mutex::default() }
    }

    /// A full window still admits an owner that has less than an equal share of it.
    pub fn has_capacity(&self, owner: Option<Owner>) -> bool {
        self.window.has_capacity() || {
            let (size, costs) = (self.window.get_size(), self.costs.lock());
            costs.get(&owner).is_none_or(|&cost| cost < size / costs.len())
        }
    }

    pub fn record_sent(&self, submission: &Submission) {
        *self.costs.lock().entry(submission.get_owner()).or_default() += submission.compute_cost();
        self.window.record_sent(submission.compute_cost());
    }

    pub fn record_completed<'a>(
        &self,
        submissions: impl Iterator<Item = &'a Submission>,
        is_saved: bool,
    ) {
        let (mut costs, mut total_cost) = (self.costs.lock(), 0);
        for submission in submissions {
            total_cost += submission.compute_cost();
            if let Entry::Occupied(mut entry) = costs.entry(submission.get_owner()) {
                *entry.get_mut() = entry.get().saturating_sub(submission.compute_cost());
                if *entry.get() == 0 {
                    entry.remove();
                }
            }
        }
        drop(costs);
        self.window.record_completed(total_cost, is_saved);
    }
}
