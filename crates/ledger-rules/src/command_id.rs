//! A command ID that states when its command was issued.
//!
//! The time is part of the ID, so no copy of a command can state another one, and none can be taken
//! for a new command once its result has been forgotten.

const DIGITS: usize = 13;

/// The ID of a command that is issued at this Unix time. `name` tells it from the party's others.
pub fn dated_command_id(issued_ms: u64, name: impl std::fmt::Display) -> String {
    format!("@{issued_ms:0DIGITS$}/{name}")
}

pub fn issued_ms(command_id: &[u8]) -> Option<u64> {
    let (digits, rest) = command_id.strip_prefix(b"@")?.split_first_chunk::<DIGITS>()?;
    let is_dated = rest.starts_with(b"/") && digits.iter().all(u8::is_ascii_digit);
    is_dated.then(|| digits.iter().fold(0, |time_ms, digit| time_ms * 10 + u64::from(digit - b'0')))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_exact_form_states_a_time() {
        for time_ms in [0, 7, 1_799_236_800_123] {
            assert_eq!(issued_ms(dated_command_id(time_ms, "a/b").as_bytes()), Some(time_ms));
        }
        for id in ["", "@", "@1799236800/a", "@1799236800123", "1799236800123/a", "@+799236800123/"]
        {
            assert_eq!(issued_ms(id.as_bytes()), None, "{id}");
        }
    }
}
