//! Points and periods of the ledger's history, by height, time or date.

use std::str::FromStr;

use jiff::civil::Date;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use jiff::{SignedDuration, Timestamp};
use serde::Deserialize;
use silverbrook_types::{FinalityHeader, Height, LedgerClock};

/// A calendar day. Unlike a `Date`, it does not parse from text whose time it would have to drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Day(pub Date);

/// An instant with its offset from UTC.
#[derive(Clone, Copy, Debug, serde::Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Rfc3339Time(pub Timestamp);

/// A time zone from the database that is built in, so that all hosts agree on when a day ends.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Zone(pub TimeZone);

#[derive(Clone, Debug, thiserror::Error)]
pub enum PeriodError {
    #[error("expected a date of the form YYYY-MM-DD, such as 2027-01-31")]
    Format,
    #[error(
        "expected a time with its offset, such as 2027-01-31T23:59:59.999+01:00; in a URL, write + as %2B"
    )]
    Time,
    #[error("expected the IANA name of a time zone, such as Europe/Berlin or UTC")]
    Zone,
    #[error("neither TZ nor /etc/localtime gives the IANA name of this host's time zone")]
    SystemZone,
    #[error("the first day {0} is after the last day {1}")]
    Order(Date, Date),
    #[error("the period ends before it starts")]
    TimeOrder,
    #[error(transparent)]
    Range(#[from] jiff::Error),
}

/// Names one finalized height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerPoint {
    Height(Height),
    /// The last height that was ordered by this Unix time in milliseconds.
    Time(u64),
    Latest,
}

/// The heights above `after`, through `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period {
    pub after: LedgerPoint,
    pub last: LedgerPoint,
}

impl Day {
    /// The day's last millisecond. It saturates at the end of the year 9999.
    pub fn find_end(self, time_zone: &TimeZone) -> Timestamp {
        let end = self.0.tomorrow().and_then(|next| Self(next).find_time_before(time_zone));
        end.unwrap_or(Timestamp::MAX)
    }

    fn find_time_before(self, time_zone: &TimeZone) -> Result<Timestamp, jiff::Error> {
        let start = self.0.to_zoned_datetime(time_zone.clone())?.timestamp();
        start.checked_sub(SignedDuration::from_millis(1))
    }
}

impl Zone {
    pub fn from_system() -> Result<Self, PeriodError> {
        let system = TimeZone::try_system().map_err(|_| PeriodError::SystemZone)?;
        system.iana_name().and_then(|name| name.parse().ok()).ok_or(PeriodError::SystemZone)
    }
}

impl Rfc3339Time {
    /// Rounded down. A time before 1970 gives 0.
    pub fn to_unix_ms(self) -> u64 {
        self.0.as_millisecond().max(0) as u64
    }
}

impl LedgerPoint {
    /// `height` takes precedence over `time`.
    pub fn new(height: Option<Height>, time: Option<Timestamp>) -> Self {
        let time = time.map(|time| Self::Time(Rfc3339Time(time).to_unix_ms()));
        height.map(Self::Height).or(time).unwrap_or(Self::Latest)
    }

    /// Whether `header` is at or before this point.
    pub fn includes(self, header: &FinalityHeader, clock: &LedgerClock) -> bool {
        match self {
            Self::Height(height) => header.height <= height,
            Self::Time(time_ms) => clock.to_unix_ms(header.timestamp_ms) <= time_ms,
            Self::Latest => true,
        }
    }
}

impl Period {
    pub const ALL: Self = Self { after: LedgerPoint::Height(Height(0)), last: LedgerPoint::Latest };

    /// Replaces each end for which a time is given. The period includes `from_time` and excludes `to_time`, so
    /// consecutive ones share no transfer.
    pub fn with_times(
        self,
        from_time: Option<Rfc3339Time>,
        to_time: Option<Rfc3339Time>,
    ) -> Result<Self, PeriodError> {
        let find_point_before = |Rfc3339Time(time)| {
            let before = time.checked_sub(SignedDuration::from_nanos(1)).unwrap_or(time);
            LedgerPoint::new(None, Some(before))
        };
        let after = from_time.map_or(self.after, find_point_before);
        match (after, to_time.map_or(self.last, find_point_before)) {
            (LedgerPoint::Time(after), LedgerPoint::Time(last)) if after > last => {
                Err(PeriodError::TimeOrder)
            }
            (after, last) => Ok(Self { after, last }),
        }
    }

    /// Each end is inclusive, and is a height or else a whole day in `time_zone`. The end of the year
    /// 9999 stands for no end.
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
        let after = match (from_height, from_day) {
            (None, Some(day)) => LedgerPoint::new(None, Some(day.find_time_before(time_zone)?)),
            (height, _) => LedgerPoint::Height(height.unwrap_or_default().previous()),
        };
        let end = to_day.map(|day| day.find_end(time_zone)).filter(|&end| end < Timestamp::MAX);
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

impl FromStr for Rfc3339Time {
    type Err = PeriodError;

    fn from_str(text: &str) -> Result<Self, PeriodError> {
        text.parse().map(Self).map_err(|_| PeriodError::Time)
    }
}

impl FromStr for Zone {
    type Err = PeriodError;

    fn from_str(name: &str) -> Result<Self, PeriodError> {
        let time_zone = TimeZoneDatabase::bundled().get(name).ok();
        time_zone.filter(|time_zone| !time_zone.is_unknown()).map(Self).ok_or(PeriodError::Zone)
    }
}

macro_rules! implement_try_from_string {
    ($($name:ty),+) => {$(
        impl TryFrom<String> for $name {
            type Error = PeriodError;

            fn try_from(text: String) -> Result<Self, PeriodError> {
                text.parse()
            }
        }
    )+};
}

implement_try_from_string!(Day, Rfc3339Time, Zone);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn month_ends_at_local_midnight_across_a_change_of_offset() {
        let [first, last] = ["2027-03-01", "2027-03-31"].map(|text| (None, text.parse().ok()));
        let time_zone = "Europe/Berlin".parse::<Zone>().unwrap().0;
        let [after, end] = ["2027-02-28T22:59:59.999Z", "2027-03-31T21:59:59.999Z"]
            .map(|text| LedgerPoint::new(None, Some(text.parse().unwrap())));
        assert_eq!(Period::new(first, last, &time_zone).unwrap(), Period { after, last: end });
        assert!(Period::new(last, first, &time_zone).is_err());
        let open_end = (None, "9999-12-31".parse().ok());
        assert_eq!(Period::new(first, open_end, &time_zone).unwrap().last, LedgerPoint::Latest);
        for text in ["Europe/Berlim", "Etc/Unknown", "localtime", ""] {
            assert!(text.parse::<Zone>().is_err(), "{text}");
        }
        for text in ["2027-02-29", "2027-03-01T12:00:00+01:00", "01.03.2027"] {
            assert!(text.parse::<Day>().is_err());
        }
    }
}
