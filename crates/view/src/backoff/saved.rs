//! Keeps debts across a restart. The file is not synced, and one that is lost or damaged only
//! forgives them.

use std::{fs, io, path::PathBuf};

use alloy_primitives::{Address, B256, keccak256};

use super::{Backoff, Debt};

/// Saving costs a block no more than about this many debtors, since more are saved less often.
const DEBTORS_PER_BLOCK: usize = 10_000;

/// The chain's recovery, the last block that was counted, and the debts.
type Contents = (u64, u64, Vec<(Address, Debt)>);

pub struct SavedDebts {
    path: PathBuf,
    recovery: u64,
    /// The last block that the file counts, if it has any debts.
    number: Option<u64>,
}

impl SavedDebts {
    /// Charges what an earlier run saved at `path`.
    pub fn load(path: PathBuf, recovery: u64, backoff: &Backoff) -> Self {
        let read = || {
            let bytes = fs::read(&path).ok()?;
            let (sum, body) = bytes.split_at_checked(B256::len_bytes())?;
            postcard::from_bytes::<Contents>(body).ok().filter(|_| keccak256(body) == sum)
        };
        let number = read().filter(|(saved, ..)| *saved == recovery).map(|(_, number, saved)| {
            let mut debts = backoff.debts.write();
            for (sender, Debt { units, nonce }) in saved {
                debts.by_sender.insert(sender, Debt { units: 0.0, nonce });
                debts.add(sender, units);
            }
            number
        });
        Self { path, recovery, number }
    }

    /// Whether the debts count this block already, as they do while a restart replays it.
    pub fn counts(&self, number: u64) -> bool {
        self.number.is_some_and(|last| number <= last)
    }

    /// Saves the debts as they are after block `number`, if that is due.
    pub fn save(&mut self, backoff: &Backoff, number: u64) -> io::Result<()> {
        let debts = backoff.debts.read();
        let (count, waited) = (debts.by_sender.len(), self.number.map(|last| number - last));
        if waited.map_or(count == 0, |blocks| count > DEBTORS_PER_BLOCK * blocks as usize) {
            return Ok(());
        }
        let all = debts.by_sender.iter().map(|(sender, debt)| (*sender, *debt)).collect();
        drop(debts);
        let contents: Contents = (self.recovery, number, all);
        let body = postcard::to_stdvec(&contents).map_err(io::Error::other)?;
        let temporary = self.path.with_extension("tmp");
        fs::write(&temporary, [&keccak256(&body)[..], &body].concat())?;
        fs::rename(temporary, &self.path)?;
        self.number = (count > 0).then_some(number);
        Ok(())
    }
}
