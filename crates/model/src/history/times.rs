//! Points in time, as users write them.

use std::time::{Duration, UNIX_EPOCH};

use crate::Time;

/// In RFC 3339, exactly.
pub fn format(time: Time) -> String {
    humantime::format_rfc3339_nanos(UNIX_EPOCH + Duration::from_nanos(time)).to_string()
}

/// It is UTC too, in a spelling that no clock gives.
const ZONE_OF_STAMPS: &str = "-00:00";

/// Like [`format`], for a write's time.
pub fn format_stamp(time: Time) -> String {
    format(time).replace('Z', ZONE_OF_STAMPS)
}

/// Whether [`format_stamp`] has written it.
pub fn is_stamp(text: &str) -> bool {
    parse_rfc3339(text.trim()).is_some_and(|time| format_stamp(time) == text.trim())
}

const MICROSECOND: Time = 1000;

/// The first time from `time` on that a write may have, which is no whole microsecond. The nanosecond before it names the state before the write.
pub fn next_stamp(time: Time) -> Time {
    time.saturating_add(2_u64.saturating_sub(time % MICROSECOND))
}

/// The stamp of a session that has seen `time` ahead of its clock. History names a version by its time alone, so each
/// session goes on by a step of its own. Limited credentials may go 100 µs beyond a cut.
pub fn stamp_after(time: Time, session: crate::SessionId) -> Time {
    const SPREAD: Time = 1 << 16;
    next_stamp(time.saturating_add(1 + session.wrapping_mul(time | 1) / (u64::MAX / SPREAD)))
}

/// Takes such as `2h` or `1day 12h`.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    // `humantime` panics if the parts add up to just 2^64 seconds. Within these bounds they stay below that.
    if text.trim().len() > 64 || text.split(|it: char| it.is_alphabetic()).any(|it| it.trim().len() > 11) {
        return Err("that length of time has too many digits".into());
    }
    humantime::parse_duration(text).map_err(|error| error.to_string())
}

/// Takes RFC 3339, `now`, or such as `2h ago`.
pub fn parse(text: &str, now: Time) -> Result<Time, String> {
    let ago = |length: &str| Time::try_from(parse_duration(length).ok()?.as_nanos()).ok();
    let time = match text.trim() {
        "now" => Some(now),
        text if let Some(length) = text.strip_suffix("ago") => ago(length).map(|it| now.saturating_sub(it)),
        text => parse_rfc3339(&text.to_ascii_uppercase()),
    };
    time.ok_or_else(|| {
        format!(
            "{text:?} is not a time such as \"2h ago\", 2027-01-08T09:30:00Z or 2027-01-08T10:30:00+01:00"
        )
    })
}

fn parse_rfc3339(text: &str) -> Option<Time> {
    let utc = |local: &str| {
        // `humantime` passes over a zone that follows a fraction.
        let local = Some(local).filter(|local| !local.contains(['+', 'Z']))?;
        let time = humantime::parse_rfc3339(&format!("{}Z", local.replacen(' ', "T", 1))).ok()?;
        Time::try_from(time.duration_since(UNIX_EPOCH).ok()?.as_nanos()).ok()
    };
    if let Some(local) = text.strip_suffix('Z') {
        return utc(local);
    }
    let (local, zone) = text.split_at_checked(text.len().checked_sub("+00:00".len())?)?;
    let offset = utc(&format!("1970-01-01T{}:00", zone.get(1..)?))?;
    match zone.as_bytes()[0] {
        b'+' => Some(utc(local)?.saturating_sub(offset)),
        b'-' => utc(local)?.checked_add(offset),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_length_that_just_overflows_is_refused() {
        assert!(parse("18446744073709551615s 1000ms ago", 0).is_err());
    }
    use crate::ids::SECOND;

    #[test]
    fn a_time_needs_its_zone() {
        let (hour, now) = (3600 * SECOND, 9 * 3600 * SECOND);
        let seven =
            ["2h ago", "1970-01-01T07:00:00Z", "1970-01-01 08:30:00+01:30", "1970-01-01t05:00:00.000-02:00"];
        assert_eq!(seven.map(|text| parse(text, now).unwrap()), [7 * hour; 4]);
        for (text, is) in [(format(now + 1), false), (format_stamp(now + 1), true)] {
            assert_eq!((parse(&text, 0), is_stamp(&text)), (Ok(now + 1), is));
        }
        for text in [
            "",
            "2h",
            "ago",
            "1970-01-01",
            "1970-01-01T07:00:00",
            "1970-01-01T07:00:00+25:00",
            "1970-01-01T07:00:00.5+0100Z",
            "9999-01-01T00:00:00Z",
            "ééééé",
        ] {
            assert!(parse(text, now).is_err(), "{text}");
        }
    }
}
