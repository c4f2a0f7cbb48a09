//! Takes a large state from several peers at once.
//!
//! One peer sends a snapshot that has an [`Outline`] in place of its accounts. The reader then asks for
//! each span from whichever peer has that block and is free, so a fast peer sends more, and the loss
//! of one costs only its open calls. The spans are not checked one by one, so if the state's root is
//! wrong, the reader goes back to taking it whole from one peer, which can then be named.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use kestrel_chain::Block;
use kestrel_net::{CallError, Net, Peer, blocking};
use kestrel_protocol::{BlockHash, Role, call};
use kestrel_state::{SPAN_BYTES, Span};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex as Queue, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{STALL, pace::Pacer};
use crate::checkpoints::Offered;

/// A state with fewer spans than this, which is 25 MB, is sent whole.
pub(super) const LEAST_SPANS: usize = if cfg!(test) { 4 } else { 64 };
/// These fill a round trip of 15 ms at a peer's full rate.
const CALLS_PER_PEER: usize = 16;
/// The spans that may wait for an earlier one, which are 100 MB.
const SPANS_AHEAD: usize = 256;
/// A peer that takes longer over one span is not asked again.
const SPAN_LIMIT: Duration = Duration::from_secs(5);
/// An old state keeps every leaf that has been replaced since, so none is kept for longer.
const LONGEST_LOAN: Duration = Duration::from_secs(600);

#[derive(Serialize, Deserialize)]
pub(crate) struct Outline {
    pub block: BlockHash,
    pub spans: Vec<Span>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GetSpan {
    block: BlockHash,
    pub span: Span,
}
call!(GetSpan => Bytes, "/follower/Span", Role::FOLLOWERS);

/// Keeps at most one block for peers to read, besides the newest.
#[derive(Clone)]
pub(super) struct Lender {
    offered: Offered,
    loan: Arc<Mutex<Option<Loan>>>,
}

struct Loan {
    block: Arc<Block>,
    since: Instant,
    used_at: Instant,
}

impl Lender {
    pub fn serve(net: &Net, offered: Offered) -> Self {
        let this = Self { offered, loan: Arc::default() };
        let (lender, pacer) = (this.clone(), Arc::new(Queue::new(Pacer::new())));
        net.handle(move |_, GetSpan { block, span }| {
            let (lent, pacer) = (lender.lend(block), pacer.clone());
            async move {
                let lent =
                    lent.ok_or(CallError::Unavailable("this node has another block".into()))?;
                let mut turn = pacer.lock().await;
                let delay = turn.delay(SPAN_BYTES);
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                drop(turn);
                let bytes = blocking(move || lent.state.encode_span(&span)).await;
                let bytes = bytes.map_err(|error| CallError::Invalid(error.to_string()))?;
                metrics::counter!("kestrel_snapshot_sent_bytes_total")
                    .increment(bytes.len() as u64);
                Ok(bytes.into())
            }
        });
        this
    }

    /// The block that is on loan, if it is hardly older than the newest.
    pub fn just_lent(&self) -> Option<Arc<Block>> {
        let loan = self.loan.lock();
        loan.as_ref().filter(|it| it.since.elapsed() < STALL).map(|it| it.block.clone())
    }

    fn lend(&self, hash: BlockHash) -> Option<Arc<Block>> {
        let lent = self.loan.lock().as_ref().map(|loan| loan.block.clone());
        let block = lent.unwrap_or_else(|| self.offered.newest());
        (block.hash() == hash && self.keep(&block)).then_some(block)
    }

    /// Keeps `block` for a while longer, unless another is on loan.
    pub fn keep(&self, block: &Arc<Block>) -> bool {
        let (mut loan, now) = (self.loan.lock(), Instant::now());
        let loan = loan.get_or_insert_with(|| {
            tokio::spawn(self.clone().end_loan());
            Loan { block: block.clone(), since: now, used_at: now }
        });
        (loan.block.hash() == block.hash()).then(|| loan.used_at = now).is_some()
    }

    async fn end_loan(self) {
        let is_over =
            |it: &mut Loan| it.used_at.elapsed() > STALL || it.since.elapsed() > LONGEST_LOAN;
        while self.loan.lock().take_if(is_over).is_none() {
            sleep(STALL / 10).await;
        }
    }
}

/// The right to make one call to a peer. The channel closes when the last is dropped.
#[derive(Clone)]
struct Turn {
    peer: Peer,
    free: mpsc::UnboundedSender<Turn>,
}

impl Turn {
    async fn get(&self, request: &GetSpan) -> Option<Bytes> {
        let bytes = timeout(SPAN_LIMIT, self.peer.call(request, SPAN_LIMIT)).await.ok()?.ok()?;
        (bytes.len() <= 4 * SPAN_BYTES).then_some(bytes)
    }

    fn give_back(&self) {
        self.free.send(self.clone()).ok();
    }
}

/// The bytes that `outline` stands for, from those of `peers` that have its block.
pub(super) fn gather(
    peers: Vec<Peer>,
    Outline { block, spans }: Outline,
) -> impl Stream<Item = io::Result<Bytes>> {
    let (free, turns) = mpsc::unbounded_channel();
    for peer in peers {
        let turn = Turn { peer: peer.for_bulk(), free: free.clone() };
        let trial = GetSpan { block, span: spans.first().copied().unwrap_or_default() };
        tokio::spawn(async move {
            if turn.get(&trial).await.is_some() {
                tracing::info!(peer = turn.peer.name(), "taking part of a snapshot");
                (0..CALLS_PER_PEER).for_each(|_| turn.give_back());
            }
        });
    }
    let turns = Arc::new(Queue::new(turns));
    let spawn = move |span| {
        AbortOnDropHandle::new(tokio::spawn(get(turns.clone(), GetSpan { block, span })))
    };
    stream::iter(spans).map(spawn).buffered(SPANS_AHEAD).map(|joined| joined?)
}

async fn get(
    turns: Arc<Queue<mpsc::UnboundedReceiver<Turn>>>,
    request: GetSpan,
) -> io::Result<Bytes> {
    loop {
        let turn = turns.lock().await.recv().await;
        let turn = turn.ok_or_else(|| io::Error::other("no peer sends its spans in time"))?;
        if let Some(bytes) = turn.get(&request).await {
            turn.give_back();
            return Ok(bytes);
        }
    }
}
