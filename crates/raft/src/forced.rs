//! The term that an operator's forced recovery begins.
//!
//! It leaps, as no run of elections can, and it holds the time. So the Raft log itself shows every
//! replica where entries may be missing, whoever leads and whatever crashes afterwards.

#[cfg(test)]
mod search;

use std::{fs, io::ErrorKind, path::Path};

use kestrel_net::{
    checked,
    files::{self, Access},
    unix_ms,
};
use serde::{Deserialize, Serialize};

use crate::{Fatal, types::LogId};

const FILE: &str = "recovery.json";

/// A forced term is the Unix time in seconds times this, and leaps at least this far.
const LEAP: u64 = 1 << 20;
/// A history uses up the seconds for which it runs, and nobody knows how long a missed one ran.
const MISSED_LIFE_S: u64 = 24 * 3600;

#[derive(Serialize, Deserialize)]
struct Numbered {
    unix_s: u64,
}

/// The term of the recovery numbered `unix_s`. It is beyond any that an absent replica can have won,
/// if `known` is the highest in sight.
pub fn term(unix_s: u64, known: u64) -> u64 {
    unix_s.saturating_mul(LEAP).max(known.saturating_add(LEAP))
}

/// Records a recovery's number in `folder`. In a data folder, it is that of the next forced start.
pub fn number_recovery(folder: &Path, unix_s: u64) -> Result<(), Fatal> {
    write_number(&folder.join(FILE), unix_s)
}

/// The number that was last recorded in `folder`.
pub fn last_recovery(folder: &Path) -> Result<Option<u64>, Fatal> {
    read_number(&folder.join(FILE))
}

/// Makes the number in `folder` later than `used_s`, which is that of a recovery that it missed.
pub fn outnumber(folder: &Path, used_s: u64) -> Result<(), Fatal> {
    match last_recovery(folder)?.unwrap_or(unix_ms() / 1000) > used_s {
        true => Ok(()),
        false => number_recovery(folder, used_s + MISSED_LIFE_S),
    }
}

pub fn write_number(path: &Path, unix_s: u64) -> Result<(), Fatal> {
    let text = checked::encode(&Numbered { unix_s });
    files::replace(path, text.as_bytes(), Access::Everyone).map_err(|it| Fatal::io(path, &it))
}

pub fn read_number(path: &Path) -> Result<Option<u64>, Fatal> {
    match fs::read(path).map(|file| checked::decode::<Numbered>(&file)) {
        Ok(read) => Ok(Some(read.map_err(|error| Fatal::damaged(path, error))?.value.unix_s)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(Fatal::io(path, &error)),
    }
}

/// The Unix time, in seconds, at which `term` was forced.
pub fn unix_s(term: u64) -> u64 {
    term / LEAP
}

/// Whether a leader that has `applied` this entry takes a command from the history numbered `made_s`.
pub fn takes_command(applied: Option<LogId>, made_s: u64) -> bool {
    history_of(applied) == made_s
}

/// The number of the last recovery before this entry, or 0.
pub fn history_of(entry: Option<LogId>) -> u64 {
    entry.map_or(0, |entry| unix_s(entry.leader_id.term))
}

/// Whether the group was forced to go on between these two neighbouring entries.
pub fn lies_between(before: LogId, after: LogId) -> bool {
    leaps(before.leader_id.term, after.leader_id.term)
}

/// The same for two terms.
pub fn leaps(before: u64, after: u64) -> bool {
    after.saturating_sub(before) >= LEAP
}
