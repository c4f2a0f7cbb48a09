//! How this node stands against the rest of the cluster.

use std::{
    sync::{Arc, OnceLock, atomic::AtomicU64},
    time::{Duration, Instant},
};

use kestrel_node::{Health, data_dir::DataIdentity, heard::HEARING_LASTS};
use kestrel_protocol::ledger::{Heartbeat, Recovery};
use kestrel_rpc_types::mark::Marks;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    follow::progress::Progress,
    read::{blocks::Blocks, shown::ShownHead},
};

/// If nobody has named a head for this long, Harrowgate is away for all. It outlasts a round of calls.
const PEERS_SILENCE: Duration = Duration::from_secs(3);

/// How far this node's head can be trusted to be the chain's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// It hears Harrowgate, and has read every transaction that a committed block has ended.
    Current,
    /// It may lack an outcome, but knows of no node that does better. Every node is in this state
    /// while Harrowgate is away.
    Unsure,
    /// It has reason to think that others have a newer head, and is not about to get it.
    Behind,
    /// Others hear a Harrowgate that may have undone blocks which this node holds for final.
    MissedRecovery,
}

impl Freshness {
    /// Whether a client would be better off at another node.
    pub fn is_behind(self) -> bool {
        matches!(self, Self::Behind | Self::MissedRecovery)
    }
}

/// What the nodes that hear Harrowgate have told one that does not. A greater value is later news.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeersHead {
    #[default]
    Unknown,
    At(u64),
    /// There has been a restore or a forced recovery, so their numbers say nothing about this node's.
    Recovered,
}

/// A head's number, which only rises until Harrowgate is next forced to recover.
#[derive(Default)]
pub struct HighestHead(Mutex<(u64, u64)>);

impl HighestHead {
    pub fn raise(&self, forced_s: u64, number: u64) {
        let mut highest = self.0.lock();
        *highest = (forced_s, number).max(*highest);
    }

    fn get(&self, forced_s: u64) -> u64 {
        let (noted_s, number) = *self.0.lock();
        if noted_s == forced_s { number } else { 0 }
    }
}

pub struct SyncState {
    blocks: Arc<Blocks>,
    /// The generation of the chain that this run follows. Only a restore raises it.
    pub generation: u64,
    pub data: DataIdentity,
    pub progress: Arc<Progress>,
    pub marks: Marks,
    /// What `/ready` answers from, once the node serves.
    pub readiness: OnceLock<Health>,
    pub peers_head: Mutex<PeersHead>,
    /// When a peer last named a head.
    pub peers_told_at: Mutex<Option<Instant>>,
    /// While this node does not hear Harrowgate, the highest block that another has lately said it has shown.
    pub peers_shown: AtomicU64,
    /// Whether it has been behind for so long that its subscribers must go elsewhere.
    is_stranded: watch::Sender<bool>,
    /// See [`Health::is_isolated`].
    pub is_isolated: watch::Sender<bool>,
    /// The highest head that a replica of the log has named to this node.
    pub logs_head: HighestHead,
    /// The highest that a client has been told by [`Self::name_trusted_head`].
    named_head: HighestHead,
}

impl SyncState {
    pub fn new(blocks: Arc<Blocks>, data: DataIdentity) -> Self {
        Self {
            progress: Progress::new(blocks.view().head().block.manifest.end()).into(),
            blocks,
            generation: data.generation(),
            data,
            marks: Marks::default(),
            readiness: OnceLock::new(),
            peers_head: Mutex::default(),
            peers_told_at: Mutex::default(),
            peers_shown: AtomicU64::default(),
            is_stranded: watch::Sender::new(false),
            is_isolated: watch::Sender::new(false),
            logs_head: HighestHead::default(),
            named_head: HighestHead::default(),
        }
    }

    pub fn freshness(&self) -> Freshness {
        if *self.peers_head.lock() == PeersHead::Recovered {
            Freshness::MissedRecovery
        } else if self.is_behind_peers()
            || self.may_be_undone()
            || self.readiness.get().is_some_and(|it| !it.is_ready())
        {
            Freshness::Behind
        } else if self.progress.heartbeat().end > self.progress.read() || !self.hears_harrowgate() {
            Freshness::Unsure
        } else {
            Freshness::Current
        }
    }

    pub fn is_stranded(&self) -> bool {
        *self.is_stranded.borrow()
    }

    pub fn set_stranded(&self, is_stranded: bool) {
        self.is_stranded.send_if_modified(|it| std::mem::replace(it, is_stranded) != is_stranded);
    }

    pub async fn until_stranded(&self) {
        self.is_stranded.subscribe().wait_for(|it| *it).await.expect("`self` holds the sender");
    }

    /// Returns once a held call should be answered. Unlike a subscription, it loses nothing by moving.
    pub async fn until_stranded_or_isolated(&self) {
        let mut is_isolated = self.is_isolated.subscribe();
        tokio::select! { () = self.until_stranded() => {}, _ = is_isolated.wait_for(|it| *it) => {} }
    }

    /// Whether others have lately said that they hear a Harrowgate which this node does not.
    pub fn peers_hear_harrowgate(&self) -> bool {
        self.peers_told_at.lock().is_some_and(|at| at.elapsed() <= PEERS_SILENCE)
    }

    /// Whether Harrowgate seems to be away for all, so that no node knows an open transaction's fate.
    pub fn is_harrowgate_away(&self) -> bool {
        !self.hears_harrowgate()
            && !self.peers_hear_harrowgate()
            && !self.may_be_undone()
            && self.progress.log_reachable(Instant::now())
    }

    /// Whether this node may hold for final what is not.
    pub fn may_be_undone(&self) -> bool {
        self.has_uncompared_recovery()
            || *self.peers_head.lock() == PeersHead::Recovered
            || self.is_alarmed()
    }

    /// It counts a recovery before its feed has shown that its own blocks have outlasted that.
    pub fn has_uncompared_recovery(&self) -> bool {
        self.data.ledger_forced_s() > self.progress.heartbeat().forced_s
    }

    pub fn is_alarmed(&self) -> bool {
        self.readiness.get().is_some_and(|health| health.alarm().is_some())
    }

    pub fn shown_head(&self) -> ShownHead {
        let forced_s = self.data.ledger_forced_s();
        let number = self.blocks.head_number().max(self.named_head.get(forced_s));
        ShownHead { recovery: Recovery { generation: self.generation, forced_s }, number }
    }

    fn is_behind_peers(&self) -> bool {
        let peers_head = *self.peers_head.lock();
        peers_head > PeersHead::At(self.blocks.head_number()) || self.lacks_named_head()
    }

    /// Whether it has [told a client](Self::name_trusted_head) of a block that it does not have.
    pub fn lacks_named_head(&self) -> bool {
        self.named_head.get(self.progress.heartbeat().forced_s) > self.blocks.head_number()
    }

    /// The newest head that a replica has vouched for, to tell a client. Builders and other rpc nodes
    /// may lie. This node is then behind until it has that block, so that no later read goes back.
    pub fn name_trusted_head(&self) -> Option<u64> {
        let Heartbeat { number, forced_s, .. } = self.progress.heartbeat();
        (!self.may_be_undone()).then_some(())?;
        let head = self.logs_head.get(forced_s).max(number).max(self.blocks.head_number());
        self.named_head.raise(forced_s, head);
        Some(self.named_head.get(forced_s).max(head))
    }

    /// Stricter than [`Self::harrowgate_reachable`], which outlasts an election.
    pub fn hears_harrowgate(&self) -> bool {
        self.progress.has_heard_harrowgate(HEARING_LASTS, Instant::now())
    }

    pub fn harrowgate_reachable(&self) -> bool {
        self.progress.harrowgate_reachable(Instant::now())
    }
}
