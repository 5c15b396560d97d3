//! Points in time, as PostgreSQL prints them.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use chrono::{DateTime, NaiveDate, NaiveDateTime, SecondsFormat};
use serde::{Deserialize, Serialize};

use crate::Error;

/// Microseconds since 1970. The default precedes every real time.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    pub fn now() -> Self {
        let elapsed = SystemTime::now().duration_since(UNIX_EPOCH);
        Self(elapsed.unwrap_or_default().as_micros() as u64)
    }

    pub fn saturating_sub(self, duration: Duration) -> Self {
        Self((self.0).saturating_sub(duration.as_micros().try_into().unwrap_or(u64::MAX)))
    }

    /// Returns zero for a time in the future.
    pub fn elapsed(self) -> Duration {
        Duration::from_micros(Self::now().0.saturating_sub(self.0))
    }
}

/// RFC 3339, in UTC.
impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (i64::try_from(self.0).ok()).and_then(DateTime::from_timestamp_micros) {
            Some(time) => formatter.write_str(&time.to_rfc3339_opts(SecondsFormat::Micros, true)),
            None => formatter.write_str("infinity"),
        }
    }
}

impl FromStr for Timestamp {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let upper_case = text.trim().to_ascii_uppercase().replace("UTC", "Z");
        let normalized = upper_case.replacen('T', " ", 1);
        let formats = ["%Y-%m-%d %H:%M:%S%.f", "%Y-%m-%d %H:%M"];
        for format in formats {
            if let Ok(time) = DateTime::parse_from_str(&normalized, &format!("{format} %#z")) {
                return Ok(Self(time.timestamp_micros().max(0) as u64));
            }
        }
        let is_local = |format| NaiveDateTime::parse_from_str(&normalized, format).is_ok();
        match formats.into_iter().any(is_local) || normalized.parse::<NaiveDate>().is_ok() {
            true => Err(Error::MissingZone(text.into())),
            false => Err(Error::InvalidTime(text.into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_needs_a_zone_and_may_have_the_form_of_postgres_or_rfc_3339() {
        let expected = Timestamp(1_799_499_720_000_000);
        assert_eq!(expected.to_string(), "2027-01-09T13:02:00.000000Z");
        for text in [
            "2027-01-09T13:02:00.000000Z",
            "2027-01-09t13:02:00z",
            "2027-01-09 14:02:00+01",
            "2027-01-09 18:32:00+05:30",
            "2027-01-09 05:02:00.0000009-08",
            "2027-01-09 14:02+0100",
            " 2027-01-09 13:02:00 UTC\r\n",
        ] {
            assert_eq!(text.parse::<Timestamp>().unwrap(), expected, "{text}");
        }
        for text in ["2027-01-09 14:02:00.5", "2027-01-09T14:02", "2027-01-09"] {
            assert!(
                matches!(text.parse::<Timestamp>(), Err(Error::MissingZone(_))),
                "{text}"
            );
        }
        for text in [
            "",
            "now",
            "2027-02-30 14:02:00+01",
            "2027-01-09 14:02:00 CET",
        ] {
            assert!(
                matches!(text.parse::<Timestamp>(), Err(Error::InvalidTime(_))),
                "{text}"
            );
        }
    }
}
