//! Durations as people type them.

use std::time::Duration;

/// Reads a duration such as `90s` or `1h 30min`, in any letter case.
///
/// A lone `M` is refused, since it is a month to systemd and a minute to whoever types in capitals.
pub fn parse(text: &str) -> Result<Duration, String> {
    if text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "M") {
        return Err(format!("{text:?} could be minutes or months: write `min` or `months`"));
    }
    humantime::parse_duration(&text.trim().to_lowercase())
        .map_err(|_| format!("{text:?} is not a duration such as 250ms, 30s, 12h or 7d"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn letter_case_changes_no_duration() {
        for (text, seconds) in [("3m", 180), (" 3 MIN ", 180), ("2H", 7200), ("3000MS", 3)] {
            assert_eq!(parse(text), Ok(Duration::from_secs(seconds)));
        }
        assert!(parse("3 Months").unwrap() > parse("90d").unwrap());
        for text in ["3M", "3 M ", "1H30M", "1M2d"] {
            assert!(parse(text).unwrap_err().contains("minutes or months"), "{text}");
        }
    }
}
