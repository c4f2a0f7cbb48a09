//! Decides what a restore brings back, before it changes anything.
//!
//! | Module | Job |
//! | --- | --- |
//! | `pairing` | whether a log has the very records that a ledger's blocks were made from |
//! | `damage` | reads the newest segments, and says what each lost one costs |
//! | `backup` | checks a backup's two files |
//! | `given_up` | whether a history that an older one has outlived may be the chain's |
//! | `archive` | picks a ledger and a log from the archive, and says what they would lose |

pub mod archive;
pub mod backup;
pub mod damage;
mod given_up;
mod pairing;

use std::time::{Duration, UNIX_EPOCH};

pub fn date(unix_ms: u64) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms))
}
