//! All that a [front](crate::front) asks of a node that executes the chain.
//!
//! Every question about transactions or state takes a batch of plain data and gives one back: sends
//! as cases for the [`Judge`], and reads as their JSON. No block or state passes through here.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::BoxFuture;
use jsonrpsee::types::Params;
use kestrel_admission::jsonrpc::{Answer, Encoded};
use kestrel_protocol::{Position, TxHash};

use crate::{
    error::Result,
    limits::FIND_TIME,
    parts::Parts,
    read::{barrier::LogBarrier, head_check::HeadCheck, open::OpenTx},
    send::judge::Judge,
    sync::Freshness,
};

/// One answer for each call, in their order.
pub type Answers = BoxFuture<'static, Vec<Answer<Encoded>>>;
type Answerer = Box<dyn Fn(Vec<Params>) -> Answers + Send + Sync>;

pub struct ReadMethod {
    pub answer: Answerer,
    /// Whether its answers are small, so that all of a request's calls may be asked at once.
    /// Otherwise they are asked only while the reply has room.
    pub is_brief: bool,
}

/// An accepted transaction that has no final outcome.
#[derive(Clone, Copy)]
pub struct Unfinished {
    /// No block that ends before this can end it.
    pub position: Position,
    pub age: Duration,
    /// The head when it was looked up.
    pub head_number: u64,
}

pub struct Backend {
    pub judge: Arc<Judge>,
    reads: HashMap<&'static str, ReadMethod>,
    parts: Parts,
    barrier: Arc<LogBarrier>,
    head_check: Arc<HeadCheck>,
}

impl Backend {
    pub fn new(
        judge: Judge,
        reads: HashMap<&'static str, ReadMethod>,
        parts: Parts,
        barrier: Arc<LogBarrier>,
        head_check: Arc<HeadCheck>,
    ) -> Self {
        Self { judge: judge.into(), reads, parts, barrier, head_check }
    }

    /// Each method that [`Self::read`] takes, and whether it [is brief](ReadMethod::is_brief).
    pub fn read_methods(&self) -> impl Iterator<Item = (&'static str, bool)> {
        self.reads.iter().map(|(name, method)| (*name, method.is_brief))
    }

    pub fn read(&self, method: &'static str, calls: Vec<Params>) -> Answers {
        (self.reads[method].answer)(calls)
    }

    /// The head's number, which never goes back from one node to another.
    pub async fn checked_head(&self) -> Result<u64> {
        self.head_check.before_read().await?;
        Ok(self.parts.blocks.head_number())
    }

    /// The head's number and its end in the log, once it is past `number`.
    pub async fn head_after(&self, number: u64) -> (u64, Position) {
        let mut views = self.parts.blocks.views.subscribe();
        let view = views.wait_for(|view| view.head_number() > number).await;
        let view = view.expect("`self` holds the sender");
        (view.head_number(), view.head().block.manifest.end())
    }

    /// It is only a hint for how long to wait, so what cannot be told soon is `None`.
    pub async fn find_unfinished(&self, hashes: &[TxHash]) -> Vec<Option<Unfinished>> {
        let Parts { blocks, txs, sync, .. } = &self.parts;
        // A wallet asks as soon as its send is answered, which can be before this node has read it.
        if hashes.iter().any(|hash| txs.open.read(*hash, |_| ()).is_none()) {
            Box::pin(tokio::time::timeout(FIND_TIME, self.barrier.read_log())).await.ok();
        }
        txs.vet_hashes(hashes);
        let (head_number, now_ms) = (blocks.head_number(), sync.progress.unix_ms());
        let unfinished = |open: &OpenTx| {
            let age = Duration::from_millis(now_ms.saturating_sub(open.tx.timestamp_ms));
            let position = open.tx.position;
            open.may_be_unfinished(head_number).then_some(Unfinished { position, age, head_number })
        };
        hashes.iter().map(|hash| txs.open.read(*hash, unfinished)?).collect()
    }

    /// Returns while this node has been behind for so long that clients should go elsewhere.
    pub async fn until_stranded(&self) {
        self.parts.sync.until_stranded().await;
    }

    /// For when [`Self::checked_head`] fails.
    pub fn name_trusted_head(&self) -> u64 {
        self.parts.sync.name_trusted_head()
    }

    /// If so, any answer may rest on a block that has been undone.
    pub fn has_missed_recovery(&self) -> bool {
        self.parts.sync.freshness() == Freshness::MissedRecovery
    }

    /// How many more transactions the chain can take without delay, or why it takes none at all.
    pub fn room(&self) -> Result<usize, &'static str> {
        self.parts.load.room(Instant::now())
    }

    /// Tells it that sends are being turned away, by a node whose appends take `distance`.
    pub fn note_shed(&self, distance: Duration) {
        self.parts.load.note_shed(distance, Instant::now());
    }

    /// Where Harrowgate's head ends in the log, as last heard.
    pub fn committed_end(&self) -> Position {
        self.parts.sync.progress.heartbeat().end
    }

    /// See [`LogBarrier::settled_end`].
    pub async fn settled_end(&self) -> Result<Position> {
        self.barrier.settled_end().await
    }

    /// Tells it that the log has records up to `end`.
    pub fn note_appended(&self, end: Position) {
        self.parts.sync.progress.heard_log(end, Instant::now());
    }

    /// Waits up to `patience` to have read the log to `end`, and says how far it has.
    pub async fn read_towards(&self, end: Position, patience: Duration) -> Position {
        self.parts.sync.progress.read_to(end, patience).await;
        self.parts.sync.progress.read()
    }
}
