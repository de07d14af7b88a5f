//! Argument types that several commands share.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use jiff::tz::TimeZone;
use silverbrook_client::{Day, LedgerPoint, Rfc3339Time, Zone};
use silverbrook_types::Height;

use crate::error::InputError;

const MAX_SECONDS: f64 = 1e8;

pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=MAX_SECONDS).contains(seconds));
    let message = || format!("expected a number of seconds from 0 to {MAX_SECONDS}");
    seconds.map(Duration::from_secs_f64).ok_or_else(message)
}

/// Parses `FIRST-LAST` or a single index.
pub fn parse_index_range(text: &str) -> Result<RangeInclusive<u16>, String> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.parse(), last.parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err("expected an index or an inclusive range, such as 7 or 0-99".to_owned()),
    }
}

/// The options of a command that reads finalized state.
#[derive(Clone, Copy, clap::Args)]
pub struct ReadArguments {
    /// Wait for a finalized height of at least H
    #[arg(long, value_name = "H", default_value = "0")]
    pub min_height: Height,
    /// Fail after this long
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    pub timeout: Duration,
}

/// Chooses a past height, in a command that has [`ReadArguments`].
#[derive(clap::Args)]
pub struct PointArguments {
    /// Read the state after this height
    #[arg(long, value_name = "H", conflicts_with_all = ["at_time", "at_date", "min_height"])]
    at_height: Option<Height>,
    /// Read the last height at or before this time, such as 2027-01-31T23:59:59.999+01:00
    #[arg(long, value_name = "RFC3339", conflicts_with_all = ["at_date", "min_height"])]
    at_time: Option<Rfc3339Time>,
    /// Read the last height of this day, which must have ended
    #[arg(long, value_name = "YYYY-MM-DD", conflicts_with = "min_height")]
    at_date: Option<Day>,
    /// The time zone of --at-date, such as Europe/Berlin [default: this host's]
    #[arg(long, value_name = "NAME", requires = "at_date")]
    time_zone: Option<Zone>,
}

#[derive(clap::Args)]
pub struct ArchiveArguments {
    /// Read this archive, or directory of archives, instead of the history that validators keep
    #[arg(long, value_name = "PATH", conflicts_with = "validator")]
    pub archive: Option<PathBuf>,
}

impl PointArguments {
    pub fn find_point(&self) -> Result<LedgerPoint, InputError> {
        let time = match self.at_date {
            Some(day) => Some(day.find_end(&resolve_time_zone(&self.time_zone)?)),
            None => self.at_time.map(|time| time.0),
        };
        Ok(LedgerPoint::new(self.at_height, time))
    }
}

/// The value of `--time-zone`, or else this host's time zone.
pub fn resolve_time_zone(argument: &Option<Zone>) -> Result<TimeZone, InputError> {
    let zone = argument.clone().map_or_else(Zone::from_system, Ok);
    zone.map(|zone| zone.0).map_err(|error| InputError(format!("{error}; give --time-zone")))
}
