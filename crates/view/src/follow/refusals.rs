//! Has each sealed block's refusals [recorded](kestrel_refusals) before a client can read them as final.

use std::sync::Arc;

use alloy_primitives::map::B256Map;
use anyhow::Context;
use kestrel_chain::repeats;
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::{
    BlockHash, BlockHeader, Position, TxHash,
    log::LogFork,
    undone::{BlockLink, FenceExpiries},
};
use kestrel_refusals::{
    Entry, Expiry, Recorder, Sealed, Stopped, THEN_POSTPONED, Ticket, archived, forked, journal,
    on_log,
};
use parking_lot::Mutex;

use crate::{
    follow::turn::Proposed,
    read::{
        first::may_refuse_copy,
        live_block::{LiveBlock, Standing},
    },
};

pub struct Refusals {
    recorder: Recorder,
    /// The blocks in flight that refuse anything.
    in_flight: B256Map<Ticket>,
    fence: Arc<Mutex<Option<FenceExpiries>>>,
    log_fork: Arc<Mutex<Option<LogFork>>>,
}

impl Refusals {
    /// The future must run for as long as the node does.
    pub async fn open(
        node: &Node,
    ) -> anyhow::Result<(Self, impl Future<Output = anyhow::Result<()>> + use<>)> {
        let archive = node.open_archive()?.filter(|_| !node.is_drill());
        let archive = archive.map(|it| it.part(archived::FOLDER).apart());
        let folder = node.data_dir.join(journal::FOLDER);
        let failed = format!("cannot use {}", folder.display());
        let opened = blocking(move || Recorder::open(folder, archive)).await;
        let (recorder, work) = opened.context(failed.clone())?;
        let (in_flight, fence) = (B256Map::default(), node.expiry_fence.clone());
        let log_fork = node.log_fork.clone();
        Ok((Self { recorder, in_flight, fence, log_fork }, async { work.await.context(failed) }))
    }

    pub(super) fn on_sealed(&mut self, live: &LiveBlock, proposed: Proposed) {
        let block = link(&live.block.header, live.block.manifest.end());
        let sealed = Sealed { block, history: proposed.history, epoch: proposed.epoch };
        let mut refused = refused_by(live);
        let is_awaited = !refused.is_empty();
        let log = live.block.manifest.amendment().map(|it| it.recoveries.log_forced_s);
        let fork = self.log_fork.lock().filter(|it| Some(it.forced_s) == log).map(forked);
        refused
            .splice(..0, log.filter(|forced_s| *forced_s > 0).map(on_log).into_iter().chain(fork));
        // Even with no cut-off, since a limit that is set later can expire these.
        let mut postponed = live.block.queued().map(|tx| tx.hash).peekable();
        refused.extend(postponed.peek().map(|_| THEN_POSTPONED));
        refused.extend(postponed);
        let ticket = self.recorder.record(Entry { sealed, refused });
        if is_awaited {
            self.in_flight.insert(block.hash, ticket);
        }
    }

    pub(super) fn on_superseded(&mut self, block: BlockHash) {
        self.in_flight.remove(&block);
    }

    /// It records nothing if there is nothing to show.
    pub(super) fn on_expired(&self, expiry: Expiry, refused: Vec<TxHash>) -> Option<Ticket> {
        let is_due = !refused.is_empty() && !self.is_fenced(expiry);
        is_due.then(|| self.recorder.record(Entry { sealed: expiry.into(), refused }))
    }

    pub(super) fn is_archived(&self, ticket: Ticket) -> bool {
        self.recorder.is_archived(ticket)
    }

    /// Whether Harrowgate may have gathered the records of that history already. It then stays so.
    pub(super) fn is_fenced(&self, Expiry { history, log_forced_s, .. }: Expiry) -> bool {
        *self.fence.lock() > Some(FenceExpiries { history, log_forced_s })
    }

    /// Blocks until the block's refusals may be shown as final.
    pub(super) fn before_final(&mut self, live: &LiveBlock) -> Result<(), Stopped> {
        let ticket = self.in_flight.remove(&live.id().hash);
        ticket.map_or(Ok(()), |ticket| self.recorder.wait_until_stored(ticket))
    }
}

pub(crate) fn link(header: &BlockHeader, end: Position) -> BlockLink {
    let (number, parent, timestamp_s) = (header.number, header.parent_hash, header.timestamp);
    BlockLink { number, hash: header.hash(), parent, timestamp_s, end }
}

/// It leaves out what is known to be a later copy, which may be of a transaction that was included.
fn refused_by(live: &LiveBlock) -> Vec<TxHash> {
    let block = &live.block;
    let refusals = (block.txs.len()..).zip(&block.refusals).filter(|(index, refusal)| {
        !may_refuse_copy(refusal.reason) || live.standing(*index) != Standing::Repeat
    });
    let listed = block.manifest.amendment().into_iter().flat_map(|it| it.refused.iter().copied());
    let ran = block.txs.iter().zip(&block.receipts).filter_map(|(tx, it)| repeats::record(tx, it));
    refusals.map(|(_, refusal)| refusal.tx.hash).chain(ran).chain(listed).collect()
}
