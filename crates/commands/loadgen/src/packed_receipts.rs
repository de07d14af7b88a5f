//! Receipts with one line for each run of a member's consecutive rows that have one status, consecutive
//! positions and one receipt time. That is about one line per request, which a large run can afford to copy.

use std::io::Write;
use std::path::PathBuf;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silverbrook_cli_support::error::{InputContext, InputError, ensure_input};
use silverbrook_cli_support::table::receipts::{RowStatus, parse_transfer_outcome};
use silverbrook_types::{Height, MemberIndex};

use crate::report::Sample;

#[derive(Serialize, Deserialize)]
struct ReceiptRun<Text> {
    member: MemberIndex,
    row_count: u32,
    status: Text,
    height: Option<Height>,
    first_index: Option<u32>,
    /// From the start of the schedule. It is rounded up, so no latency is understated.
    receipt_ms: Option<u64>,
}

/// `samples` hold all rows of their members, each member's in schedule order.
pub fn write_packed_receipts(output: impl Write, samples: &[Sample]) -> csv::Result<()> {
    let runs = samples.iter().sorted_by_key(|sample| sample.member).map(|sample| {
        let (height, first_index) = sample.status.get_position().unzip();
        let receipt_ms = sample.get_interval_us().map(|(_, end_us)| end_us.div_ceil(1000));
        let (member, status) = (sample.member, sample.status.as_str());
        ReceiptRun { member, row_count: sample.row_count, status, height, first_index, receipt_ms }
    });
    let mut runs = runs.coalesce(|run, next| {
        let get_common_fields =
            |run: &ReceiptRun<&'static str>| (run.member, run.status, run.height, run.receipt_ms);
        let next_index = run.first_index.map(|index| index + run.row_count);
        match get_common_fields(&run) == get_common_fields(&next) && next.first_index == next_index
        {
            true => Ok(ReceiptRun { row_count: run.row_count + next.row_count, ..run }),
            false => Err((run, next)),
        }
    });
    let mut writer = csv::Writer::from_writer(output);
    runs.try_for_each(|run| writer.serialize(run))?;
    Ok(writer.flush()?)
}

/// Sets the status of each of `samples`, which have one row each, from files that together hold each row exactly once.
pub fn read_packed_receipts(paths: &[PathBuf], samples: &mut [Sample]) -> Result<(), InputError> {
    let by_member = samples.iter_mut().rev().map(|sample| (sample.member, sample));
    let mut remaining = by_member.into_group_map();
    for path in paths {
        for run in
            csv::Reader::from_path(path).with_input_context(path.display())?.into_deserialize()
        {
            let run: ReceiptRun<String> = run.with_input_context(path.display())?;
            let create_error = |problem| {
                InputError(format!("{}: member {} has {problem}", path.display(), run.member))
            };
            let samples = remaining.entry(run.member).or_default();
            for row_index in 0..run.row_count {
                let sample =
                    samples.pop().ok_or_else(|| create_error("more receipts than transfers"))?;
                let status = run.get_status(row_index, sample.offset_ms);
                sample.status = status.ok_or_else(|| {
                    create_error("a receipt with an invalid status, position or time")
                })?;
            }
        }
    }
    let members = remaining.iter().filter(|(_, samples)| !samples.is_empty());
    let members = members.map(|(member, _)| member).sorted().join(", ");
    ensure_input!(members.is_empty(), "the receipts of these members are incomplete: {members}");
    Ok(())
}

impl ReceiptRun<String> {
    fn get_status(&self, row_index: u32, offset_ms: u32) -> Option<RowStatus> {
        let Some(outcome) = parse_transfer_outcome(&self.status) else {
            let statuses = [RowStatus::Refused, RowStatus::Expired, RowStatus::Unknown];
            return statuses.into_iter().find(|status| status.as_str() == self.status);
        };
        let latency_us = self.receipt_ms?.checked_sub(offset_ms.into())?.checked_mul(1000)?;
        let index = self.first_index?.checked_add(row_index)?;
        Some(RowStatus::Saved { outcome, height: self.height?, index, latency_us })
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_types::Outcome::{Applied, Invalid};

    use super::*;

    #[test]
    fn packed_receipts_restore_each_row_and_must_hold_it_once() {
        let create_saved = |outcome, index, latency_us| RowStatus::Saved {
            outcome,
            height: Height(3),
            index,
            latency_us,
        };
        let rows = [
            (0, create_saved(Applied, 0, 9000)),
            (1, RowStatus::Expired),
            (0, create_saved(Applied, 1, 7000)),
            (0, create_saved(Invalid, 2, 6000)),
            (0, create_saved(Invalid, 4, 5000)),
            (0, create_saved(Invalid, 5, 5000)),
        ];
        let samples = (0..).zip(rows).map(|(offset_ms, (member, status))| Sample {
            row_index: offset_ms,
            row_count: 1,
            offset_ms,
            member: MemberIndex(member),
            status,
        });
        let mut samples = samples.collect_vec();
        let file = tempfile::NamedTempFile::new().unwrap();
        write_packed_receipts(file.as_file(), &samples).unwrap();
        // The header, and one line for rows 0 and 2 together.
        assert_eq!(std::fs::read_to_string(file.path()).unwrap().lines().count(), rows.len());

        samples.iter_mut().for_each(|sample| sample.status = RowStatus::Unknown);
        let paths = [file.path().to_owned(), file.path().to_owned()];
        read_packed_receipts(&paths[..1], &mut samples).unwrap();
        assert_eq!(
            samples.iter().map(|sample| (sample.member.0, sample.status)).collect_vec(),
            rows
        );
        assert!(
            read_packed_receipts(&paths, &mut samples).unwrap_err().0.contains("more receipts")
        );
        assert!(
            read_packed_receipts(&[], &mut samples).unwrap_err().0.ends_with("incomplete: 0, 1")
        );
    }
}
