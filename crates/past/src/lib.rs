//! Past state and the index of wallets, which an rpc node keeps on its own disk if it is set to.
//!
//! Both are made from the [`Footprint`] of each finalized block. [`PastState`] stores the value that
//! each write replaced, and [`WalletIndex`] stores each wallet's transactions and transfers.
//!
//! # Invariants
//!
//! - A block's rows, and the note that they are there, are one atomic batch.
//! - Each store holds one chain, and a read names a block of the node's own that the store must have
//!   too. So rows of a block that was undone give an error, and never an answer.
//! - A read that lacks any block which could change its answer fails.
//!
//! # Crash recovery
//!
//! Nothing here is irreplaceable. A store that is damaged, or holds another chain, is emptied when
//! it is next opened, and the node derives its blocks again from the log.

mod coverage;
mod listing;
mod references;
mod state;
mod tables;
mod view;
mod wallets;

use std::sync::Arc;

use kestrel_chain::{Block, Diverges, Footprint, footprint};

pub use listing::{Cursor, Listing, Page};
pub use references::Purpose;
pub use state::{Moment, PastState};
pub use wallets::{Ending, Paid, Sent, Swept, WalletIndex};

/// A finalized block, ready to be stored.
pub struct Recording {
    parent: Arc<Block>,
    block: Arc<Block>,
    footprint: Footprint,
}

impl Recording {
    /// Runs `block` again.
    pub fn new(parent: Arc<Block>, block: Arc<Block>) -> Result<Self> {
        Ok(Self { footprint: footprint(&parent, &block)?, parent, block })
    }

    fn number(&self) -> u64 {
        self.block.header.number
    }
}

type Result<T> = std::result::Result<T, PastError>;

#[derive(Debug, thiserror::Error)]
pub enum PastError {
    /// It lacks a block that the read needs.
    #[error("a block has not been recorded")]
    Lacking,
    #[error(
        "it is not from this listing, or a restore or a forced recovery has undone what it follows"
    )]
    Cursor,
    #[error("its index of wallets no longer has the blocks before {0}")]
    Expired(u64),
    #[error("what was recorded of block {0} is from another chain")]
    Undone(u64),
    #[error(transparent)]
    Diverges(#[from] Diverges),
    #[error(transparent)]
    Disk(#[from] kestrel_disk::Error),
    #[error("a row is malformed: {0}")]
    Malformed(#[from] postcard::Error),
}

impl From<std::io::Error> for PastError {
    fn from(error: std::io::Error) -> Self {
        Self::Disk(error.into())
    }
}

impl PastError {
    /// Whether the store's contents are wrong, so that only emptying it helps.
    fn is_damage(&self) -> bool {
        use kestrel_disk::Error::Damaged;
        matches!(self, Self::Undone(_) | Self::Malformed(_) | Self::Disk(Damaged(_)))
    }
}
