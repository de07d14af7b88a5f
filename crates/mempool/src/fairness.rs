//! Start-time fair queueing by operations: members with a backlog get equal numbers of operations,
//! whatever the size of their requests, and a member without one goes first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use silverbrook_types::{Batch, MemberIndex};

use crate::queue::{Entry, Queue};

#[derive(Default)]
pub struct FairShares {
    /// Operations by which each member is ahead of the least served one. Absent means zero.
    leads: BTreeMap<MemberIndex, usize>,
}

impl FairShares {
    /// The entries of `queue`, always taking the next from the least served member.
    pub fn iterate_entries<'a>(
        &self,
        queue: &'a Queue,
    ) -> impl Iterator<Item = &'a Entry> + use<'a> {
        let mut cursors: Vec<_> =
            queue.members().values().map(|it| it.entries.iter().peekable()).collect();
        // Among equally served members, the oldest request goes first.
        let heads = queue.members().keys().zip(&mut cursors).enumerate().filter_map(
            |(index, (member, cursor))| {
                Some(Reverse((self.get_lead(*member), *cursor.peek()?.0, index)))
            },
        );
        let mut heads: BinaryHeap<_> = heads.collect();
        std::iter::from_fn(move || {
            let Reverse((lead, _, index)) = heads.pop()?;
            let (_, entry) = cursors[index].next()?;
            if let Some(&(&sequence, _)) = cursors[index].peek() {
                heads.push(Reverse((lead + entry.count_operations(), sequence, index)));
            }
            Some(entry)
        })
    }

    /// Charges the members of `batch`. `queue` no longer holds its requests.
    pub fn charge_batch(&mut self, batch: &Batch, queue: &Queue) {
        for signed in &batch.requests {
            *self.leads.entry(signed.request.key.member).or_default() +=
                signed.request.operations.len();
        }
        let waiting = queue.members().keys().map(|&member| self.get_lead(member));
        let least = waiting.min().unwrap_or(usize::MAX);
        self.leads.retain(|_, lead| {
            *lead = lead.saturating_sub(least);
            *lead > 0
        });
    }

    fn get_lead(&self, member: MemberIndex) -> usize {
        self.leads.get(&member).copied().unwrap_or(0)
    }
}
