//! The forms of a deadline.

use jiff::civil::Time;
use jiff::{Timestamp, ZonedDateTime};
use std::time::Duration;

/// Returns the time from now until `text`, which is a duration, the next occurrence of a local time of
/// day, or a timestamp with an offset. It is zero for a timestamp that has passed.
pub fn parse_deadline(text: &str) -> Result<Duration, String> {
    compute_remaining_time(text, &ZonedDateTime::now()).ok_or_else(|| {
        "expected a duration such as 2h30m, a time of day such as 06:00, or a timestamp with an \
         offset such as 2027-01-09T06:00:00Z"
            .to_owned()
    })
}

fn compute_remaining_time(text: &str, now: &ZonedDateTime) -> Option<Duration> {
    let deadline = if let Ok(duration) = humantime::parse_duration(text) {
        now.timestamp().checked_add(duration).ok()?
    } else if let Ok(timestamp) = text.parse::<Timestamp>() {
        timestamp
    } else {
        let time =
            (["%H:%M", "%H:%M:%S"].iter()).find_map(|form| Time::strptime(form, text).ok())?;
        ([now.date(), now.date().tomorrow().ok()?].into_iter())
            .filter_map(|date| {
                (date
                    .to_datetime(time)
                    .to_zoned_datetime(now.time_zone().clone()))
                .ok()
            })
            .find(|deadline| deadline > now)?
            .timestamp()
    };
    Some((deadline.duration_since(now.timestamp()).try_into()).unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use jiff::tz::TimeZone;

    use super::*;

    #[test]
    fn each_form_gives_the_remaining_time() {
        // The clocks advance by an hour at 02:00 of the next day.
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let now =
            ("2027-03-27T23:00:00+01:00".parse::<Timestamp>().unwrap()).to_zoned_datetime(zone);
        for (text, expected_minutes) in [
            ("2h30m", Some(150)),
            ("23:30", Some(30)),
            ("06:00:00", Some(6 * 60)),
            ("23:00", Some(23 * 60)),
            ("2027-03-27T23:00:00Z", Some(60)),
            ("2027-03-27 23:10:00+01", Some(10)),
            ("2020-01-01T00:00:00Z", Some(0)),
            ("2027-03-28T06:00:00", None),
            ("30", None),
            ("25:00", None),
            ("99999years", None),
        ] {
            let expected = expected_minutes.map(|minutes| Duration::from_secs(60 * minutes));
            assert_eq!(compute_remaining_time(text, &now), expected, "{text}");
        }
    }
}
