//! Points and periods of the ledger's history, by height, time or date.

use std::str::FromStr;

use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde::Deserialize;
use silverbrook_types::{FinalityHeader, Height};

/// A calendar day. Unlike a `Date`, it does not parse from text whose time it would have to drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Day(pub Date);

#[derive(Clone, Debug, thiserror::Error)]
pub enum PeriodError {
    #[error("expected a date of the form YYYY-MM-DD, such as 2027-01-31")]
    Format,
    #[error("the first day {0} is after the last day {1}")]
    Order(Date, Date),
    #[error(transparent)]
    Range(#[from] jiff::Error),
}

/// Names one finalized height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerPoint {
    Height(Height),
    /// The last height whose timestamp is at most this Unix time in milliseconds.
    Time(u64),
    Latest,
}

/// The heights above `after`, through `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period {
    pub after: LedgerPoint,
    pub last: LedgerPoint,
}

impl LedgerPoint {
    /// `height` takes precedence over `time`.
    pub fn new(height: Option<Height>, time: Option<jiff::Timestamp>) -> Self {
        let time = time.map(|time| Self::Time(time.as_millisecond().max(0) as u64));
        height.map(Self::Height).or(time).unwrap_or(Self::Latest)
    }

    /// Whether `header` is at or before this point.
    pub fn includes(self, header: &FinalityHeader) -> bool {
        match self {
            Self::Height(height) => header.height <= height,
            Self::Time(time_ms) => header.timestamp_ms <= time_ms,
            Self::Latest => true,
        }
    }
}

impl Period {
    /// Each end is inclusive, and is a height or else a whole day in `time_zone`.
    pub fn new(
        (from_height, from_day): (Option<Height>, Option<Day>),
        (to_height, to_day): (Option<Height>, Option<Day>),
        time_zone: &TimeZone,
    ) -> Result<Self, PeriodError> {
        if let (Some(Day(first)), Some(Day(last))) = (from_day, to_day)
            && first > last
        {
            return Err(PeriodError::Order(first, last));
        }
        let get_time_before = |date: Date| {
            let start = date.to_zoned_datetime(time_zone.clone())?.timestamp();
            start.checked_sub(jiff::SignedDuration::from_millis(1))
        };
        let after = match (from_height, from_day) {
            (None, Some(Day(date))) => LedgerPoint::new(None, Some(get_time_before(date)?)),
            (height, _) => LedgerPoint::Height(height.unwrap_or_default().previous()),
        };
        let end = to_day.map(|Day(date)| get_time_before(date.tomorrow()?)).transpose()?;
        Ok(Self { after, last: LedgerPoint::new(to_height, end) })
    }
}

impl FromStr for Day {
    type Err = PeriodError;

    fn from_str(text: &str) -> Result<Self, PeriodError> {
        let date = text.parse().ok().filter(|date: &Date| date.to_string() == text);
        date.map(Self).ok_or(PeriodError::Format)
    }
}

impl TryFrom<String> for Day {
    type Error = PeriodError;

    fn try_from(text: String) -> Result<Self, PeriodError> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn month_ends_at_local_midnight_across_a_change_of_offset() {
        let [first, last] = ["2027-03-01", "2027-03-31"].map(|text| (None, text.parse().ok()));
        let time_zone = TimeZone::get("Europe/Berlin").unwrap();
        let [after, end] = ["2027-02-28T22:59:59.999Z", "2027-03-31T21:59:59.999Z"]
            .map(|text| LedgerPoint::new(None, Some(text.parse().unwrap())));
        assert_eq!(Period::new(first, last, &time_zone).unwrap(), Period { after, last: end });
        assert!(Period::new(last, first, &time_zone).is_err());
        for text in ["2027-02-29", "2027-03-01T12:00:00+01:00", "01.03.2027"] {
            assert!(text.parse::<Day>().is_err());
        }
    }
}
