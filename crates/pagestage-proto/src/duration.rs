//! Durations in configuration files and options, for `#[serde(with = "pagestage_proto::duration")]`.

use std::time::Duration;

use humantime::DurationError;
pub use humantime_serde::serialize;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// A longer duration counts as this one, so that deadlines and small multiples cannot overflow.
const MAX_DURATION: Duration = Duration::from_hours(100 * 365 * 24);

/// Parses a sum of terms such as `1h 30m`.
pub fn parse_duration(mut text: &str) -> Result<Duration, DurationError> {
    let mut total = Duration::ZERO;
    loop {
        // `humantime` panics if the nanoseconds of a sum carry into an overflowing second.
        let unit_start = text.find(char::is_alphabetic).unwrap_or(text.len());
        let unit_length = text[unit_start..].find(|character: char| character.is_ascii_digit());
        let term;
        (term, text) = text.split_at(unit_length.map_or(text.len(), |length| unit_start + length));
        total = (total.checked_add(humantime::parse_duration(term)?))
            .ok_or(DurationError::NumberOverflow)?;
        if text.is_empty() {
            return Ok(total.min(MAX_DURATION));
        }
    }
}

/// Deserializes a [`Duration`] from the text that [`parse_duration`] accepts.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    let text = String::deserialize(deserializer)?;
    parse_duration(&text)
        .map_err(|error| D::Error::custom(format!("expected a duration, found {text:?}: {error}")))
}

/// The same for an `Option<Duration>`.
pub mod optional {
    pub use super::serialize;
    use super::*;

    /// Deserializes an optional [`Duration`].
    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<Duration>, D::Error> {
        #[derive(Deserialize)]
        #[serde(transparent)]
        struct Value(#[serde(with = "super")] Duration);

        Ok(Option::<Value>::deserialize(deserializer)?.map(|value| value.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extreme_durations_are_refused_or_limited() {
        for text in [
            "0",
            "500ms",
            "1h 30m",
            "1h30m5s",
            " 2 min 1 us ",
            "1.5h 2µs",
            "",
            "5",
            "s",
            "1s 2",
        ] {
            assert_eq!(
                parse_duration(text).ok(),
                humantime::parse_duration(text).ok(),
                "{text:?}"
            );
        }
        assert_eq!(parse_duration("18446744073709551615s"), Ok(MAX_DURATION));
        assert_eq!(
            parse_duration("18446744073709551615s 1000000000ns"),
            Err(DurationError::NumberOverflow)
        );
    }
}
