//! The results of a run, in memory that grows with the groups that were sent, and not with their rows.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use silverbrook_cli_support::table::receipts::RowStatus;
use silverbrook_types::MemberIndex;

use crate::report::Sample;
use crate::runner::LoadRow;

#[derive(Default)]
pub struct Recorder {
    /// The rows of each group without a result, by the index of its first.
    pending: HashMap<usize, Vec<LoadRow>>,
    samples: BTreeMap<MemberIndex, Vec<Sample>>,
}

impl Recorder {
    /// `rows` is not empty, and has one member and one scheduled time. Returns the group's id.
    pub fn start_group(&mut self, rows: &[LoadRow]) -> usize {
        self.pending.insert(rows[0].row_index, rows.to_vec());
        rows[0].row_index
    }

    /// `get_status` takes a row's index in the group.
    pub fn finish_group(&mut self, id: usize, get_status: impl Fn(usize) -> RowStatus) {
        let rows = self.pending.remove(&id).unwrap_or_default();
        let mut last: Option<(LoadRow, Sample)> = None;
        for (index, &row) in rows.iter().enumerate() {
            let sample = Sample::new(row.row_index, row.member, row.transfer, get_status(index));
            if let Some((first, run)) = &mut last
                && row.member_row_index == first.member_row_index + run.row_count as usize
                && sample.status == run.get_status(run.row_count)
            {
                run.row_count += 1;
            } else if let Some((_, run)) = last.replace((row, sample)) {
                self.samples.entry(run.member).or_default().push(run);
            }
        }
        last.into_iter().for_each(|(_, run)| self.samples.entry(run.member).or_default().push(run));
    }

    /// By member, and then in schedule order. A row without a result is unknown.
    pub fn into_samples(mut self) -> Vec<Sample> {
        for id in self.pending.keys().copied().collect_vec() {
            self.finish_group(id, |_| RowStatus::Unknown);
        }
        let mut all = Vec::with_capacity(self.samples.values().map(Vec::len).sum());
        for mut samples in self.samples.into_values() {
            samples.sort_unstable_by_key(|sample| sample.row_index);
            all.extend(samples);
        }
        all
    }
}

/// The index and status of each of `rows`, which are those of `samples` in schedule order.
pub fn list_statuses(
    samples: &[Sample],
    rows: impl Iterator<Item = LoadRow>,
) -> Vec<(usize, RowStatus)> {
    let expand = |sample: &Sample| {
        let sample = *sample;
        (0..sample.row_count).map(move |index| sample.get_status(index))
    };
    let by_member = samples.chunk_by(|left, right| left.member == right.member);
    let mut statuses: HashMap<_, _> =
        by_member.map(|samples| (samples[0].member, samples.iter().flat_map(expand))).collect();
    let mut take_status = |member| statuses.get_mut(&member).and_then(Iterator::next);
    rows.map(|row| (row.row_index, take_status(row.member).unwrap_or(RowStatus::Unknown))).collect()
}

#[cfg(test)]
mod tests {
    use silverbrook_cli_support::table::transfers::ScheduledTransfer;
    use silverbrook_types::{AccountId, Amount, Height, Outcome};

    use super::*;

    #[test]
    fn rows_merge_only_while_consecutive_and_equal_and_expand_to_their_statuses() {
        let (from, to, amount) = (AccountId(0), AccountId(1), Amount(1));
        let transfer = ScheduledTransfer { offset_ms: 0, from, to, amount };
        let create_row = |index| LoadRow {
            grant_id: None,
            row_index: 2 * index,
            member: MemberIndex(0),
            member_row_index: index,
            transfer,
        };
        let rows = (0..6).map(create_row).collect_vec();
        let create_saved = |index: usize| RowStatus::Saved {
            outcome: if index == 0 { Outcome::Invalid } else { Outcome::Applied },
            height: Height(1),
            index: index as u32,
            latency_us: 7,
        };
        let mut recorder = Recorder::default();
        recorder.start_group(&rows[3..4]);
        let id = recorder.start_group(&[&rows[..3], &rows[4..]].concat());
        recorder.finish_group(id, create_saved);
        let samples = recorder.into_samples();
        assert_eq!(samples.iter().map(|sample| sample.row_count).collect_vec(), [1, 2, 1, 2]);
        let mut expected = (0..5).map(create_saved).collect_vec();
        expected.insert(3, RowStatus::Unknown);
        assert_eq!(
            list_statuses(&samples, rows.into_iter()),
            (0..).step_by(2).zip(expected).collect_vec()
        );
    }
}
