//! What the threads that follow the chain write, and request handlers read.

use std::{sync::Arc, time::Instant};

use kestrel_chain::{Block, Tx};
use kestrel_history::{History, HistoryError};
use kestrel_node::Node;
use tokio::sync::mpsc;

use crate::{
    backlog::BacklogLimit,
    backoff::Backoff,
    load::Load,
    read::{blocks::Blocks, index::TxIndex, pending::Pending},
    sync::SyncState,
    watchers::Watchers,
};

/// It only hands the parts out while a node is put together. Each user keeps those that it needs.
#[derive(Clone)]
pub struct Parts {
    pub blocks: Arc<Blocks>,
    pub txs: Arc<TxIndex>,
    pub pending: Arc<Pending>,
    pub sync: Arc<SyncState>,
    pub load: Arc<Load>,
    pub backoff: Arc<Backoff>,
    pub watchers: Arc<Watchers>,
}

impl Parts {
    /// The parts of a node that starts from the committed block `head`.
    pub fn new(
        node: &Node,
        head: Arc<Block>,
        history: Arc<History>,
        pending: Pending,
        doubts: mpsc::Sender<Arc<Tx>>,
    ) -> Result<Self, HistoryError> {
        let blocks = Arc::new(Blocks::new(head, history)?);
        let backoff = Arc::new(Backoff::new(Instant::now()));
        let txs = Arc::new(TxIndex::new(blocks.clone(), doubts, backoff.clone()));
        let sync = Arc::new(SyncState::new(blocks.clone(), node.data.clone()));
        let load =
            Load::new(txs.clone(), sync.progress.clone(), BacklogLimit::new(&node.limits)).into();
        Ok(Self {
            blocks,
            txs,
            pending: pending.into(),
            sync,
            load,
            backoff,
            watchers: Arc::default(),
        })
    }
}
