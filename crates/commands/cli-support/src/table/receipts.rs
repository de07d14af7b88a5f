//! The receipts CSV: `row,status,height,index,latency_ms`.

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use silverbrook_api::write_rows;
use silverbrook_client::Completion;
use silverbrook_types::{Height, Outcome};

use super::reader::{Schema, read_table};
use crate::error::InputError;

const RECEIPTS: Schema = Schema {
    required: &["row", "status", "height", "index", "latency_ms"],
    optional: &[],
    generated: &[],
};
const TRANSFER_OUTCOMES: [Outcome; 6] = [
    Outcome::Applied,
    Outcome::Invalid,
    Outcome::UnknownAccount,
    Outcome::NotOwner,
    Outcome::InsufficientFunds,
    Outcome::LinkedFailed,
];

/// What became of one input row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowStatus {
    Saved {
        outcome: Outcome,
        height: Height,
        index: u32,
        latency_us: u64,
    },
    /// Never sent.
    Refused,
    /// Shown never to execute.
    Expired,
    Unknown,
}

impl RowStatus {
    /// The status of the operation at `operation_index` of a completed submission.
    pub fn new(completion: &Completion, operation_index: usize, latency: Duration) -> Self {
        match completion {
            Completion::Saved(saved) => Self::Saved {
                outcome: saved.outcomes()[operation_index],
                height: saved.height(),
                index: saved.first_index() + operation_index as u32,
                latency_us: latency.as_micros() as u64,
            },
            Completion::Expired => Self::Expired,
            Completion::Unknown { .. } => Self::Unknown,
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Saved { outcome, .. } => outcome.as_str(),
            Self::Refused => "refused",
            Self::Expired => "expired",
            Self::Unknown => "unknown",
        }
    }

    /// The height and the index within the batch of a saved row.
    pub fn get_position(self) -> Option<(Height, u32)> {
        match self {
            Self::Saved { height, index, .. } => Some((height, index)),
            _ => None,
        }
    }

    pub fn get_latency_us(self) -> Option<u64> {
        match self {
            Self::Saved { latency_us, .. } => Some(latency_us),
            _ => None,
        }
    }
}

pub fn parse_transfer_outcome(name: &str) -> Option<Outcome> {
    TRANSFER_OUTCOMES.into_iter().find(|outcome| outcome.as_str() == name)
}

pub fn write_receipts(
    output: impl Write,
    rows: impl Iterator<Item = (usize, RowStatus)>,
) -> csv::Result<()> {
    let rows = rows.map(|(row_index, status)| {
        let (height, index) = status.get_position().unzip();
        let latency_ms = status.get_latency_us().map(|latency_us| latency_us as f64 / 1e3);
        (row_index, status.as_str(), height, index, latency_ms)
    });
    write_rows(output, RECEIPTS.required, rows)
}

/// Combines receipts files that together hold each of `row_count` rows exactly once.
pub fn read_receipts(
    paths: &[impl AsRef<Path>],
    row_count: usize,
) -> Result<Vec<RowStatus>, InputError> {
    let mut statuses = vec![None; row_count];
    for path in paths {
        read_table(path.as_ref(), RECEIPTS, |row| {
            let row_index: usize = row.parse_number("row")?;
            let status = match row.get_text("status") {
                "refused" => RowStatus::Refused,
                "expired" => RowStatus::Expired,
                "unknown" => RowStatus::Unknown,
                name => {
                    let outcome = parse_transfer_outcome(name);
                    let latency_ms = row.get_text("latency_ms").parse::<f64>();
                    let latency_ms =
                        latency_ms.map_err(|error| format!("`latency_ms`: {error}"))?;
                    RowStatus::Saved {
                        outcome: outcome.ok_or_else(|| format!("{name:?} is not a status"))?,
                        height: Height(row.parse_number("height")?),
                        index: row.parse_number("index")?,
                        latency_us: (latency_ms * 1e3).round() as u64,
                    }
                }
            };
            let slot = statuses.get_mut(row_index).ok_or_else(|| {
                format!("`row` is {row_index}, but there are only {row_count} transfers")
            })?;
            match slot.replace(status) {
                None => Ok(()),
                Some(_) => Err(format!("row {row_index} already has a receipt")),
            }
        })?;
    }
    let describe_gap = |row_index| InputError(format!("no receipts file holds row {row_index}"));
    let statuses = statuses.into_iter().enumerate();
    statuses.map(|(row_index, status)| status.ok_or_else(|| describe_gap(row_index))).collect()
}
