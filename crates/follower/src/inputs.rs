//! The log and the ledger's feed, decoded on arrival and queued for the role's own loop.

use std::{ops::Range, sync::Arc, task::Wake};

use kestrel_chain::{Block, Chain, Decoded, Mode};
use kestrel_net::Feed;
use kestrel_node::{Node, heard::Heard};
use kestrel_protocol::Position;
use kestrel_protocol::ledger::{FollowLedger, LedgerUpdate};
use tokio::sync::{Notify, mpsc, oneshot, watch};

use super::decode::decode_log;
use super::provisional::{Fate, Guard};
use super::replay::upgrade;
use super::signed_head::Keeper;
use super::watchdog::{FeedWitness, LogGate, Watchdog};

/// Inputs of each kind that wait for the role. When they are full, the source waits.
const QUEUE: usize = 64;

/// Consecutive records of the log. One with none is a heartbeat.
pub struct LogInput {
    pub first: Position,
    pub records: Vec<Decoded>,
    /// Where the log ended when the records were sent.
    pub end: Position,
}

#[allow(clippy::large_enum_variant, reason = "an input is moved once, and never stored")]
pub enum Input {
    Log(LogInput),
    Ledger(LedgerUpdate),
    /// The head, which is the last block of protocol version 1, prepared for version 2.
    Upgraded(Arc<Block>),
    /// Another thread has sealed a block, which the chain's next advance reports.
    Sealed,
}

impl Input {
    pub fn feed(self, chain: &mut Chain) {
        match self {
            Self::Log(log) => chain.on_log(log.first, log.records),
            Self::Ledger(update) => chain.on_ledger(update),
            Self::Upgraded(head) => chain.upgrade(head),
            Self::Sealed => {}
        }
    }
}

/// Both feeds, in order and with no gap. They stop when this is dropped.
pub struct Inputs {
    pub log: mpsc::Receiver<LogInput>,
    ledger: mpsc::Receiver<LedgerUpdate>,
    /// What the ledger's feed has brought, whether or not the role has taken it yet.
    pub heard: Heard,
    /// Takes the head to upgrade, until that has been asked for.
    to_upgrade: Option<oneshot::Sender<Arc<Block>>>,
    upgraded: mpsc::Receiver<Arc<Block>>,
    sealed: Arc<Sealed>,
    watchdog: Watchdog,
    fate: watch::Receiver<Fate>,
}

#[derive(Default)]
struct Sealed(Notify);

impl Wake for Sealed {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Inputs {
    pub(super) fn spawn(
        node: &Node,
        head: &Block,
        fate: Fate,
        (mode, missed): (Mode, Range<Position>),
        watchdog: Watchdog,
    ) -> Self {
        let (net, params, witness) = (&node.net, &head.params, &watchdog.witness);

        let (decoded, log) = mpsc::channel(QUEUE);
        let feed = witness.follow_log(head.manifest.end());
        tokio::spawn(decode_log(feed, mode, node.clone(), missed, decoded));

        let (updates, ledger) = mpsc::channel(QUEUE);
        let guard = (fate == Fate::InFlight).then(|| Guard::new(&head.proposal()));
        let mut from = FollowLedger::after(&head.proposal());
        from.commit -= u64::from(guard.is_some());
        let (feed, (judged, fate)) = (net.ledger_feed(from, params), watch::channel(fate));
        let checks = (witness.clone(), watchdog.log_gate(), Keeper::spawn(node));
        let heard = Heard::serve(&node.net);
        let passing = pass_on_updates(feed, checks, guard, judged, heard.clone(), updates);
        let checking = (heard.clone(), net.clone());
        tokio::spawn(async move {
            tokio::select! { () = passing => {}, never = checking.0.check_feed(&checking.1) => never }
        });

        let ((to_upgrade, last), (done, upgraded)) = (oneshot::channel(), mpsc::channel(1));
        let node = node.clone();
        net.spawn(async move {
            if let Ok(last) = last.await {
                node.health.set("upgrading", true);
                let _ = done.send(upgrade(&node.net, last).await).await;
                node.health.set("upgrading", ());
            }
        });
        Self {
            log,
            ledger,
            heard,
            to_upgrade: Some(to_upgrade),
            upgraded,
            sealed: Arc::default(),
            watchdog,
            fate,
        }
    }

    /// What has become of the block that the node started from.
    pub fn fate_of_start(&self) -> watch::Receiver<Fate> {
        self.fate.clone()
    }

    /// The log's last restore or forced recovery that the records read from here are known to have
    /// survived, in Unix seconds, or 0.
    pub fn log_forced_s(&self) -> u64 {
        self.watchdog.log_forced_s()
    }

    /// Lets `chain` go on while other threads work for it, since the end of a seal is now an input.
    pub fn watch_seals(&self, chain: &mut Chain) {
        chain.wake_when_sealed(self.sealed.clone().into());
    }

    /// Waits for an input that `chain` has room for, the ledger's first. The future is safe to
    /// cancel, needs no runtime, and does not borrow `chain`.
    pub fn next<'a>(&'a mut self, chain: &Chain) -> impl Future<Output = Input> + Send + use<'a> {
        if let Some(to_upgrade) = self.to_upgrade.take_if(|_| chain.upgrade_due()) {
            let _ = to_upgrade.send(chain.head().clone());
        }
        let (for_log, for_commits) = (chain.has_capacity(), chain.has_capacity_for_commits());
        async move {
            tokio::select! {
                biased;
                Some(head) = self.upgraded.recv() => Input::Upgraded(head),
                () = self.sealed.0.notified() => Input::Sealed,
                Some(update) = self.ledger.recv(), if for_commits => Input::Ledger(update),
                Some(log) = self.log.recv(), if for_log => Input::Log(log),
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
        self.watchdog.has_caught_up(chain)
    }
}

async fn pass_on_updates(
    mut feed: Feed<FollowLedger>,
    (witness, mut gate, mut keeper): (FeedWitness, LogGate, Keeper),
    mut guard: Option<Guard>,
    fate: watch::Sender<Fate>,
    heard: Heard,
    out: mpsc::Sender<LedgerUpdate>,
) {
    loop {
        let next = async {
            let verified = feed.next().await;
            gate.pass(&verified.update.heartbeat).await;
            verified
        };
        let verified = tokio::select! {
            () = out.closed() => return,
            verified = next => verified,
        };
        if !witness.accepts(&verified.update) {
            return;
        }
        keeper.offer(&verified, feed.has_resumed());
        let update = verified.update;
        heard.note(update.heartbeat);
        let judged = guard.as_mut().map(|guard| guard.judge(&update));
        if let Some(settled) = judged.filter(|judged| *judged != Fate::InFlight) {
            guard = None;
            fate.send_replace(settled);
        }
        if judged == Some(Fate::Lost) || out.send(update).await.is_err() {
            return;
        }
    }
}
