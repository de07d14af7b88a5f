//! The heights of reads. The replay checks their values.

use std::collections::HashMap;

use itertools::Itertools;
use silverbrook_types::{Height, ValidatorIndex};

use super::{Violations, require};
use crate::high_water_mark::HighWaterMark;
use crate::record::{Read, Record};

pub fn check_read_heights(record: &Record, violations: &mut Violations) {
    for Read { call, min_height, certificate, .. } in &record.reads {
        let height = certificate.statement.height;
        require!(
            violations,
            P4,
            height >= *min_height,
            "{call}: height {height} is below {min_height}"
        );
    }
    for (read, earlier_height) in find_height_regressions(record, None) {
        let (call, height) = (read.call, read.certificate.statement.height);
        require!(violations, P4, false, "{call}: height {height} follows {earlier_height}");
    }
}

/// A validator's reads are not below its own earlier receipts, unless it has lost its disk since.
pub fn check_reads_after_receipts(record: &Record, violations: &mut Violations) {
    let Some(disk_losses) = &record.disk_losses else { return };
    let identify_disk = |validator: Option<ValidatorIndex>, time_ms: u64| {
        let is_earlier = |loss: &&(_, u64)| Some(loss.0) == validator && loss.1 <= time_ms;
        Some((validator?, disk_losses.iter().filter(is_earlier).count()))
    };
    let receipts = record.iterate_receipts().filter_map(|(submission, receipt)| {
        let call = submission.call;
        Some((identify_disk(call.validator, call.start_ms)?, (call.end_ms, receipt.value.height)))
    });
    let marks = receipts.into_group_map();
    let marks: HashMap<_, _> =
        marks.into_iter().map(|(disk, answers)| (disk, HighWaterMark::new(answers))).collect();
    for Read { call, certificate, .. } in &record.reads {
        let mark = identify_disk(call.validator, call.end_ms).and_then(|disk| marks.get(&disk));
        let floor = mark.map_or(Height(0), |mark| mark.get_height_before(call.start_ms));
        let height = certificate.statement.height;
        require!(
            violations,
            P4,
            height >= floor,
            "{call}: height {height} follows its receipt of height {floor}"
        );
    }
}

/// Reads from `source` below a height that it returned before they started, with that height.
pub fn find_height_regressions(
    record: &Record,
    source: Option<ValidatorIndex>,
) -> Vec<(&Read, Height)> {
    let calls = record.iterate_certificates().filter(|(call, _)| call.validator == source);
    let mark = HighWaterMark::new(
        calls.map(|(call, certificate)| (call.end_ms, certificate.statement.height)),
    );
    let reads = record.reads.iter().filter(|read| read.call.validator == source);
    let pairs = reads.map(|read| (read, mark.get_height_before(read.call.start_ms)));
    pairs.filter(|(read, floor)| read.certificate.statement.height < *floor).collect()
}
