//! All that a front asks of a node that executes the chain.
//!
//! An rpc node is its own backend, which is `Local`. A front node's is `Remote`, and has a session
//! with each rpc node, whose `server` answers from that node's `Local`.
//!
//! Every question about transactions or state takes a batch of plain data and gives one back: sends
//! as cases for a judge, and reads as their JSON. No block or state passes through here. Each question
//! is complete in itself, so one that an rpc node leaves unanswered can be put to another.

use std::{
    borrow::Cow,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::BoxFuture;
use kestrel_admission::{
    ReadPoint, Request,
    jsonrpc::{Answer, Encoded, Params, Push},
};
use kestrel_protocol::{Position, TxHash};
use serde::{Deserialize, Serialize};

use crate::case::{Case, Step};

/// One answer for each call, in their order.
pub type Answers = BoxFuture<'static, Vec<Answer<Encoded>>>;

/// Counts sends against their senders' allowances. It is dropped once they have been
/// [appended](Backend::note_appended), or never will be.
pub type Counted = Arc<dyn Send + Sync>;

/// An accepted transaction that has no final outcome.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Unfinished {
    /// No block that ends before this can end it.
    pub position: Position,
    pub age: Duration,
    /// The head when it was looked up.
    pub head_number: u64,
    #[serde(default)]
    pub nearby: NearbyBlocks,
    /// It has not run yet, so it may be queued or deferred, and passed by blocks of any size.
    #[serde(default)]
    pub may_be_passed: bool,
}

/// Upper bounds for the replies with whole blocks that a wallet may ask for, while it waits.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct NearbyBlocks {
    pub largest_bytes: usize,
    pub total_bytes: usize,
}

pub trait Backend: Send + Sync {
    /// Runs calls of one method, and marks the reply if they are stale.
    fn read(
        &self,
        request: &Request,
        method: &str,
        calls: Vec<jsonrpsee::types::Params>,
    ) -> Answers;

    /// Tells it that a client will never see the answer to this poll of a filter.
    fn note_withheld(&self, poll: &Params);

    fn subscribe(
        &self,
        request: &Request,
        method: &str,
        params: Params,
    ) -> BoxFuture<'static, Answer<Push>>;

    /// The head's number, for when `eth_blockNumber` fails beside a send. `None` if a recovery may have
    /// undone it.
    fn name_trusted_head<'a>(&'a self, request: &'a Request) -> BoxFuture<'a, Option<u64>>;

    /// The head's number and its end in the log, once that is not `number`. It can go back.
    fn head_after(&self, number: u64) -> BoxFuture<'_, (u64, Position)>;

    /// Looks at a head no older than the last from [`Self::head_after`]. It is only a hint for how
    /// long to wait, so what cannot be told soon is `None`.
    fn find_unfinished<'a>(
        &'a self,
        request: &'a Request,
        hash: TxHash,
    ) -> BoxFuture<'a, Option<Unfinished>>;

    /// Starts a check of the head for a call that is about to be held, so that it need not wait for one
    /// afterwards. A front starts none, since another node may answer in the end.
    fn check_early(&self) -> ReadPoint {
        ReadPoint::default()
    }

    /// Returns while it has been behind for so long that clients should go elsewhere.
    fn until_stranded(&self) -> BoxFuture<'_, ()>;

    /// If not, it is out of reach, or any verdict may rest on a block that has been undone.
    fn can_judge(&self) -> bool;

    fn is_out_of_reach(&self) -> bool {
        false
    }

    /// The end of this node's latest append. Only a backend that can be out of reach keeps it.
    fn appended_end(&self) -> Position {
        Position(0)
    }

    /// The parameters that a new transaction must meet.
    fn params(&self) -> Arc<kestrel_protocol::Params>;

    /// Begins [`Step::Admit`], as far as that can be done on the thread that checked the signatures.
    fn screen(&self, cases: &mut [&mut Case]);

    /// Refines the cases' verdicts, as far as it gets by `deadline`.
    fn judge<'a>(
        &'a self,
        request: &'a Request,
        step: Step,
        cases: Vec<&'a mut Case>,
        deadline: Instant,
    ) -> BoxFuture<'a, Option<Counted>>;

    /// How many more transactions the chain can take without delay, or why it takes none at all.
    fn room(&self) -> Result<usize, Cow<'static, str>>;

    /// Tells it that sends are being turned away, by a node whose appends take `distance`.
    fn note_shed(&self, distance: Duration);

    /// Where Harrowgate's head ends in the log, as last heard.
    fn committed_end(&self) -> Position;

    /// Harrowgate's time, as last heard and with the time since.
    fn harrowgate_ms(&self) -> u64;

    /// Tells it that the log has records up to `end`.
    fn note_appended(&self, end: Position);
}
