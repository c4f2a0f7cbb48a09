//! Durations as people type them.

use std::time::Duration;

/// Reads a duration such as `90s` or `1h 30min`, in any letter case.
///
/// A lone `M` is refused, since it is a month to systemd and a minute to whoever types in capitals.
pub fn parse(text: &str) -> Result<Duration, String> {
    if text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "M") {
        return Err(format!("{text:?} could be minutes or months: write `min` or `months`"));
    }
    let lower = text.trim().to_lowercase();
    let duration = humantime::parse_duration(&lower)
        .map_err(|_| format!("{text:?} is not a duration such as 250ms, 30s, 12h or 7d"))?;
    if is_several(&lower) {
        return Err(format!(
            "{text:?} looks like several durations: write one, with its largest unit first, such \
             as `1h 30min`, or `5s..20s` where a range is allowed"
        ));
    }
    Ok(duration)
}

/// `humantime` would add up `5s 20s`, and read `5 20s` as 520 s.
fn is_several(text: &str) -> bool {
    let units = text.split(|c: char| !c.is_alphabetic()).filter(|unit| !unit.is_empty());
    let sizes = units.map(|unit| humantime::parse_duration(&format!("1{unit}")).ok());
    let mut numbers = text.split(char::is_alphabetic);
    !sizes.is_sorted_by(|larger, smaller| larger > smaller)
        || numbers.any(|number| number.trim().contains(char::is_whitespace))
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

    #[test]
    fn two_durations_are_not_added_up() {
        for text in ["5s 20s", "5s20s", "5 sec 20 s", "500ms 2s", "1h 5s 2m", "5 20s", "1 500ms"] {
            assert!(parse(text).unwrap_err().contains("several durations"), "{text}");
        }
        for (text, ms) in [("1h 30min", 5_400_000), ("1 m 5 s 20ms", 65_020), ("1.5s", 1_500)] {
            assert_eq!(parse(text), Ok(Duration::from_millis(ms)));
        }
    }
}
