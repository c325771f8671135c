//! Reading and writing the lengths of time in a table's options.

use std::panic::catch_unwind;
use std::time::Duration;

use crate::{Error, Result};

const DAY_SECONDS: u64 = 24 * 60 * 60;

/// Every option that is a length of time says how long something is kept at least, so a month has 31 days and a year 366.
pub fn length_of_time(text: &str) -> Option<Duration> {
    // The parser panics on some sums that overflow. A committer parses the options of every `ALTER` that
    // it finds in a write queue, so a panic here would stop each committer in turn, and the table for good.
    let parse = |text: &str| catch_unwind(|| humantime::parse_duration(text)).ok()?.ok();
    let mut length = parse(text)?;
    let mut rest = text;
    while let Some(start) = rest.find(char::is_alphabetic) {
        let (count, unit) = rest.split_at(start);
        let end = unit.find(|c: char| !c.is_alphabetic()).unwrap_or(unit.len());
        let average = parse(&format!("1{}", &unit[..end]))?;
        // The parser's own month and year are averages, and its only units that are longer than a week.
        let longest_days = match average.as_secs() / DAY_SECONDS {
            30 => Some(31),
            365 => Some(366),
            _ => None,
        };
        if let Some(days) = longest_days {
            let extra_seconds = days * DAY_SECONDS - average.as_secs();
            let count = parse(&format!("{count}s"))?;
            length = length.saturating_add(count.saturating_mul(extra_seconds as u32));
        }
        rest = &unit[end..];
    }
    Some(length)
}

/// A new value of `option`, as it is to be stored. A length of time is refused if `m` or `M` in it could
/// mean minutes or months. Stored values are not checked, so there `m` is still a minute and `M` a month.
pub fn check_length_of_time(option: &str, text: String) -> Result<String> {
    if !matches!(option, "retention" | "history" | "key_retention") {
        return Ok(text);
    }
    let (mut start, mut follows_hours) = (0, false);
    for unit in text.split(|c: char| !c.is_alphabetic()).filter(|unit| !unit.is_empty()) {
        let at = start + text[start..].find(unit).expect("it is a part of the text");
        start = at + unit.len();
        // Nobody writes months after hours, as in `1h 30m`.
        if unit == "M" || unit == "m" && !follows_hours {
            let spelt = |word| format!("{} {word}{}", text[..at].trim_end(), &text[start..]);
            let (minutes, months) = (spelt("minutes"), spelt("months"));
            return Err(Error::InvalidDefinition(format!(
                "{option}: '{text}' is ambiguous; write '{minutes}' or '{months}'"
            )));
        }
        follows_hours = unit.starts_with(['h', 'H']);
    }
    Ok(text.to_lowercase())
}

/// `length` as the value of an option, with its units in full. It has no months or years, which
/// would be read as longer.
pub fn format_length_of_time(length: Duration) -> String {
    let (seconds, nanos) = (length.as_secs(), u64::from(length.subsec_nanos()));
    let counts = [
        (seconds / DAY_SECONDS, "days"),
        (seconds / 3600 % 24, "hours"),
        (seconds / 60 % 60, "minutes"),
        (seconds % 60, "seconds"),
        (nanos / 1_000_000, "millis"),
        (nanos % 1_000_000, "nanos"),
    ];
    let words = counts.into_iter().filter(|(count, _)| *count > 0).map(|(count, unit)| {
        let is_singular = count == 1 && !matches!(unit, "millis" | "nanos");
        format!("{count} {}", if is_singular { unit.trim_end_matches('s') } else { unit })
    });
    words.reduce(|all, next| all + " " + &next).unwrap_or_else(|| "0 seconds".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_options_keep_their_meaning() {
        assert_eq!(length_of_time("1m"), Some(Duration::from_secs(60)));
        assert_eq!(length_of_time("1M"), Some(Duration::from_secs(31 * DAY_SECONDS)));
    }
}
