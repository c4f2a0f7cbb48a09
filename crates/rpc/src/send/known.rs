//! The answer to a send of a transaction that the log already has.

use std::time::{Duration, Instant};

use kestrel_chain::Tx;
use kestrel_protocol::TxHash;

use crate::{
    error::{Error, Result},
    follow::progress::Progress,
    limits::REPEAT_TIME,
    read::{first::First, index::TxIndex},
    status::Status,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Known {
    hash: TxHash,
    status: Status,
    /// A moment by which the log had it, if that may be recent.
    accepted_by: Option<Instant>,
    /// Whether this node has read the copy, so that its status is more than a guess.
    pub is_read: bool,
}

impl Known {
    /// An earlier copy of `tx`, whose sender has been recovered. A forged record is no copy.
    pub fn find(txs: &TxIndex, progress: &Progress, tx: &Tx) -> Result<Option<Self>> {
        let head_number = txs.blocks.head_number();
        let Some(first) = txs.first_copy(tx)? else { return Ok(None) };
        let accepted_by = match &first {
            First::Open(open) if !open.is_copy_of(tx.sender, &tx.raw) => return Ok(None),
            First::Open(open) => Some(open.read_at),
            // A development chain can finalize a transaction before its repeat arrives.
            First::Stored(place) => {
                let times = txs.blocks.finalized(&txs.blocks.view(), place.number)?.summary.times;
                let age_ms =
                    times.proposed_ms.map(|at_ms| progress.unix_ms().saturating_sub(at_ms));
                age_ms.and_then(|age_ms| Instant::now().checked_sub(Duration::from_millis(age_ms)))
            }
        };
        Ok(Some(Self {
            hash: tx.hash,
            status: txs.status_of(&first, head_number)?,
            accepted_by,
            is_read: true,
        }))
    }

    /// A copy that the log has, and that this node may not have read.
    pub fn in_log(hash: TxHash, accepted_by: Option<Instant>) -> Self {
        Self { hash, status: Status::Accepted, accepted_by, is_read: false }
    }

    pub fn is_refused(&self) -> bool {
        matches!(self.status, Status::Refused(..))
    }

    /// Its hash, unless its status is final.
    pub fn open_hash(&self) -> Option<TxHash> {
        (!matches!(self.status, Status::Finalized(_) | Status::Refused(..))).then_some(self.hash)
    }

    /// The same copy, with the status that it has now.
    pub fn updated(self, txs: &TxIndex) -> Result<Self> {
        let head_number = txs.blocks.head_number();
        let Some(first) = txs.first(self.hash)? else { return Ok(self) };
        Ok(Self { status: txs.status_of(&first, head_number)?, ..self })
    }

    /// A resend gets the hash, unless its sender is likely to take that for more than it means.
    pub fn answer(self, sent_at: Instant) -> Result<TxHash> {
        let Self { hash, status, accepted_by, .. } = self;
        match status {
            Status::Refused(_, cause) => Err(Error::AlreadyRefused(cause)),
            Status::Refusing(cause) => Err(Error::AlreadyRefusing { hash, cause }),
            _ if accepted_by.is_some_and(|at| sent_at < at + REPEAT_TIME) => {
                Err(Error::Repeat(hash))
            }
            _ => Ok(hash),
        }
    }
}
