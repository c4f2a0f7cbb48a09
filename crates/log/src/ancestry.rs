//! What the log records of its own past, for the archive's epochs and for reviews.

use kestrel_protocol::{Position, encoding::Extensible};
use kestrel_raft::{ReadTables, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use crate::machine::STATE;

/// The row exists from the first declaration or forced start on.
const KEY: &[u8] = b"ancestry";
/// Only the newest that was used counts, so this many would have to fail in a row to push it out.
const MOST_DECLARATIONS: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ancestry {
    /// The nonces of the epochs that were to declare this log the chain's, the oldest first.
    pub declarations: Vec<u64>,
    /// The number of the last restore or forced recovery, and the time of the last cut before it.
    pub forced: Option<(u64, u64)>,
    /// That number again, since an earlier release may have changed only the first, and the log's end then.
    #[serde(default)]
    pub forced_end: Option<(u64, Position)>,
}

impl Ancestry {
    pub fn read(tables: &dyn ReadTables) -> Self {
        let row = tables.get(STATE, KEY).map(|row| decode::<Extensible<Self>>(&row));
        row.map(|row| Self::clone(&row)).unwrap_or_default()
    }

    fn change(tables: &mut dyn Tables, change: impl FnOnce(&mut Self)) {
        let mut ancestry = Self::read(tables);
        change(&mut ancestry);
        tables.put(STATE, KEY, encode(&Extensible::from(ancestry)));
    }

    pub fn declare(nonce: u64, tables: &mut dyn Tables) {
        Self::change(tables, |Self { declarations, .. }| {
            declarations.push(nonce);
            declarations.drain(..declarations.len().saturating_sub(MOST_DECLARATIONS));
        });
    }

    pub fn note_forced(unix_s: u64, last_cut_ms: u64, end: Position, tables: &mut dyn Tables) {
        Self::change(tables, |it| {
            (it.forced, it.forced_end) = (Some((unix_s, last_cut_ms)), Some((unix_s, end)));
        });
    }
}
