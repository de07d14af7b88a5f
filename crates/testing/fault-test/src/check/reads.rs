//! The heights of reads. The replay checks their values.

use itertools::Itertools;
use silverbrook_types::{Height, ValidatorIndex};

use super::{Violations, require};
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

/// Reads from `source` below a height that it returned before they started, with that height.
pub fn find_height_regressions(
    record: &Record,
    source: Option<ValidatorIndex>,
) -> Vec<(&Read, Height)> {
    let calls = record.iterate_certificates().filter(|(call, _)| call.validator == source);
    let ends = calls.map(|(call, certificate)| (call.end_ms, certificate.statement.height));
    let mut ends = ends.sorted().peekable();
    let reads = record.reads.iter().filter(|read| read.call.validator == source);
    let mut highest = Height(0);
    let find_floor = |read: &'_ Read| {
        while let Some((_, height)) = ends.next_if(|&(end_ms, _)| end_ms < read.call.start_ms) {
            highest = highest.max(height);
        }
        highest
    };
    let reads = reads.sorted_by_key(|read| read.call.start_ms).collect_vec();
    let floors = reads.iter().copied().map(find_floor).collect_vec();
    let pairs = reads.into_iter().zip(floors);
    pairs.filter(|(read, floor)| read.certificate.statement.height < *floor).collect()
}
