//! The log and the commits, decoded on arrival and queued for the role's own loop.

use kestrel_chain::{Block, Chain, Decoded, Mode};
use kestrel_node::Node;
use kestrel_protocol::Position;
use kestrel_protocol::ledger::{CommitBatch, FollowCommits};
use kestrel_protocol::log::FollowLog;
use tokio::sync::mpsc;

use super::catch_up::CatchUp;
use super::decode::decode_log;

/// Inputs of each kind that wait for the role. When they are full, the source waits.
const QUEUE: usize = 64;

/// Consecutive records of the log. One with none is a heartbeat.
pub struct LogInput {
    pub first: Position,
    pub records: Vec<Decoded>,
    /// Where the log ended when the records were sent.
    pub end: Position,
}

pub enum Input {
    Log(LogInput),
    Commits(CommitBatch),
}

impl Input {
    pub fn feed(self, chain: &mut Chain) {
        match self {
            Self::Log(log) => chain.on_log(log.first, log.records),
            Self::Commits(batch) => chain.on_commits(batch),
        }
    }
}

/// Both feeds, in order and with no gap. Each stops when its receiver is dropped.
pub struct Inputs {
    pub log: mpsc::Receiver<LogInput>,
    pub commits: mpsc::Receiver<CommitBatch>,
    catch_up: CatchUp,
}

impl Inputs {
    pub(super) fn spawn(node: &Node, head: &Block, mode: Mode, catch_up: CatchUp) -> Self {
        let (net, (proof_ms, _)) = (&node.net, node.genesis.params.proof_ms);
        let (decoded, log) = mpsc::channel(QUEUE);
        let feed = net.feed(FollowLog { from: head.manifest.end });
        tokio::spawn(decode_log(feed, mode, proof_ms, catch_up.committed_end(), decoded));

        let (sender, commits) = mpsc::channel(QUEUE);
        let mut feed = net.feed(FollowCommits { from: head.header.number + 1 });
        tokio::spawn(async move {
            while let Some(batch) = unless_closed(&sender, feed.next()).await {
                let _ = sender.send(batch).await;
            }
        });
        Self { log, commits, catch_up }
    }

    /// Waits for an input that `chain` has room for, commits first. The future is safe to cancel,
    /// needs no runtime, and does not borrow `chain`.
    pub fn next<'a>(&'a mut self, chain: &Chain) -> impl Future<Output = Input> + Send + use<'a> {
        let (for_log, for_commits) = (chain.has_capacity(), chain.has_capacity_for_commits());
        async move {
            tokio::select! {
                biased;
                Some(batch) = self.commits.recv(), if for_commits => Input::Commits(batch),
                Some(log) = self.log.recv(), if for_log => Input::Log(log),
                else => std::future::pending().await,
            }
        }
    }

    /// An input that has already arrived, and that `chain` has room for.
    pub fn try_next(&mut self, chain: &Chain) -> Option<Input> {
        futures::FutureExt::now_or_never(tokio::task::unconstrained(self.next(chain)))
    }

    /// Whether `chain` has reached the head and the end of the log as they were after this node
    /// started. Once true, it stays true. Until then the node must answer nobody.
    pub fn has_caught_up(&mut self, chain: &Chain) -> bool {
        self.catch_up.is_done(chain)
    }
}

async fn unless_closed<T, U>(sender: &mpsc::Sender<T>, next: impl Future<Output = U>) -> Option<U> {
    tokio::select! {
        biased;
        () = sender.closed() => None,
        item = next => Some(item),
    }
}
