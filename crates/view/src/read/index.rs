//! Finds any transaction that this node has read, whether it is open or has ended.

use std::sync::Arc;

use kestrel_chain::Tx;
use kestrel_protocol::TxHash;
use kestrel_rpc_types::error::Result;
use tokio::sync::mpsc;

use crate::{
    backoff::Backoff,
    read::{
        block_reader::BlockReader,
        blocks::Blocks,
        first::First,
        open::{OpenTx, OpenTxs},
    },
};

pub struct TxIndex {
    /// They hold the transactions that have ended.
    pub blocks: Arc<Blocks>,
    pub open: OpenTxs,
    /// The records that only the archive can tell from copies.
    pub(super) doubts: mpsc::Sender<Arc<Tx>>,
    /// It is charged for each record that proves to be a copy.
    pub(super) backoff: Arc<Backoff>,
}

pub enum FoundTx<'a> {
    Open(OpenTx),
    /// Its block, and its index among that block's outcomes.
    Final(BlockReader<'a>, u32),
}

impl TxIndex {
    pub fn new(blocks: Arc<Blocks>, doubts: mpsc::Sender<Arc<Tx>>, backoff: Arc<Backoff>) -> Self {
        let (head, open) = (blocks.view().head().block.clone(), OpenTxs::new());
        open.accept(head.queued().map(|tx| (tx, None)));
        head.queued().for_each(|tx| open.mark_certain(tx));
        Self { blocks, open, doubts, backoff }
    }

    /// A transaction's [first copy](Self::first), with its block if that is final.
    pub fn find_tx(&self, hash: TxHash) -> Result<Option<FoundTx<'_>>> {
        let view = self.blocks.view();
        Ok(match self.first(hash)? {
            None => None,
            Some(First::Open(open)) => Some(match open.final_place(view.head_number()) {
                Some((live, index)) => FoundTx::Final(self.blocks.reader(live), *index),
                None => FoundTx::Open(open),
            }),
            Some(First::Stored(place)) => {
                Some(FoundTx::Final(self.blocks.finalized(&view, place.number)?, place.index))
            }
        })
    }
}
