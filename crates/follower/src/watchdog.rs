//! Compares what this node has read with what the two groups say now.
//!
//! A node cannot tell that its disk is old, or that a group has lost history. So it keeps asking
//! both groups linearizably, each time about what it had read *before* it asked.
//!
//! | The answer | Meaning | The node |
//! | --- | --- | --- |
//! | has all of that | nothing is wrong | must reach the first such answer before it serves |
//! | lacks or contradicts it | history has been lost | raises an alarm |
//! | is of a higher generation | an operator has restored the chain | drops its data and starts over |
//! | is of a lower generation | the group runs on data from before a restore | takes nothing from it |

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kestrel_chain::{Block, Chain};
use kestrel_net::Feed;
use kestrel_node::{Alarm, Node};
use kestrel_protocol::{
    BlockHash, Call, Position, Proposal, Role,
    ledger::{GetHead, Heartbeat, LedgerUpdate},
    log::{CheckLog, FollowLog, LogBatch, LogChecked, Record},
};
use parking_lot::Mutex;
use tokio::{sync::watch, time::sleep};

use crate::committed::log_contradicts;
use crate::last_heard::{LastHeard, LogKeeper};

const ATTEMPT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(100);
/// Each node asks this often, or less often if all together would ask more than 25 times a second.
const SHORTEST_PERIOD: Duration = Duration::from_secs(1);
const PERIOD_PER_NODE: Duration = Duration::from_millis(40);

/// Further changes of stream go unchecked until the log has answered about these.
const MAX_SEAMS: usize = 64;

pub const LEDGER_ALARM: &str = "ledger_contradicted";
const LOG_ALARM: &str = "log_contradicted";

/// The furthest that this node has read, whether or not it has executed it.
#[derive(Clone)]
struct Read {
    number: u64,
    hash: BlockHash,
    /// The log must reach this far, since a committed block does.
    committed_end: Position,
    /// The last record, with the position after it.
    record: Option<(Position, Record)>,
    /// The same for each place where the feed changed streams, until it has been checked. A log that
    /// has lost records soon grows past them, and then only these show it.
    seams: VecDeque<(Position, Record)>,
}

/// Where the groups stood when they first answered, and had all that this node had read.
#[derive(Clone, Copy, Default)]
struct Targets {
    ledger: Option<Heartbeat>,
    log: Option<Position>,
    /// See [`Inputs::log_forced_s`](crate::Inputs::log_forced_s). It follows later answers too.
    log_forced_s: u64,
    /// How many times the log has been found to have all that this node had read.
    log_checks: u64,
}

/// Holds back a hold list that is for a recovered log, until this node's records have been checked
/// against that log. Otherwise it could build or confirm new blocks from records that were lost.
pub(super) struct LogGate {
    targets: watch::Receiver<Targets>,
    passed: u64,
}

impl LogGate {
    pub async fn pass(&mut self, heartbeat: &Heartbeat) {
        let Some(forced_s) = heartbeat.log_forced_s.filter(|it| *it != self.passed) else { return };
        // The log may have been recovered again since. Of two checks, the second began after this call.
        let enough = self.targets.borrow().log_checks + 2;
        let is_checked = |it: &Targets| it.log_forced_s == forced_s || it.log_checks >= enough;
        if self.targets.wait_for(is_checked).await.is_err() {
            return std::future::pending().await;
        }
        self.passed = forced_s;
    }
}

/// Told of everything that the feeds bring.
#[derive(Clone)]
pub(super) struct FeedWitness {
    node: Node,
    read: Arc<Mutex<Read>>,
}

/// It asks until it is dropped.
pub(super) struct Watchdog {
    pub witness: FeedWitness,
    targets: watch::Receiver<Targets>,
    has_caught_up: watch::Sender<bool>,
}

impl Watchdog {
    /// `known` is the last block that this node knows to be committed, if any is past genesis.
    pub fn spawn(node: &Node, known: Option<&Proposal>) -> Self {
        let read = known.map_or_else(|| Read::new(0, node.genesis.hash, Position(0)), Read::of);
        let witness = FeedWitness { node: node.clone(), read: Arc::new(Mutex::new(read)) };
        let (found, targets) = watch::channel(Targets::default());
        let asker = witness.clone();
        node.net.spawn(async move {
            tokio::select! {
                () = found.closed() => {}
                () = asker.keep_checking_ledger(&found) => {}
                () = asker.keep_checking_log(&found) => {}
            }
        });
        Self { witness, targets, has_caught_up: watch::Sender::new(false) }
    }

    /// Waits for as long as Harrowgate does not answer, or its answer stops this node.
    pub async fn ledger_head(&mut self) -> Heartbeat {
        let targets = self.targets.wait_for(|targets| targets.ledger.is_some()).await;
        match targets.ok().and_then(|targets| targets.ledger) {
            Some(head) => head,
            None => std::future::pending().await,
        }
    }

    /// Where the committed head ended when Harrowgate first answered, or 0 if it has not.
    pub fn committed_end(&self) -> Position {
        self.targets.borrow().ledger.map_or(Position(0), |head| head.end)
    }

    pub fn log_forced_s(&self) -> u64 {
        self.targets.borrow().log_forced_s
    }

    pub fn log_gate(&self) -> LogGate {
        LogGate { targets: self.targets.clone(), passed: 0 }
    }

    pub fn has_caught_up(&mut self, chain: &Chain) -> bool {
        if !*self.has_caught_up.borrow()
            && let Targets { ledger: Some(ledger), log: Some(log_end), .. } = *self.targets.borrow()
        {
            // Execution may wait at a question for as long as no builder runs.
            let is_waiting = chain.log_end() >= log_end && !chain.is_busy();
            if chain.head().header.number >= ledger.number
                && (chain.executed_to() >= log_end || is_waiting)
                && !chain.is_behind_ledger()
                && !chain.head().needs_upgrade()
            {
                self.has_caught_up.send_replace(true);
            }
        }
        *self.has_caught_up.borrow()
    }

    /// Ends once [`Self::has_caught_up`] has said so, or never can.
    pub fn until_caught_up(&self) -> impl Future<Output = ()> + use<> {
        let mut has_caught_up = self.has_caught_up.subscribe();
        async move { drop(has_caught_up.wait_for(|it| *it).await) }
    }
}

impl Read {
    fn new(number: u64, hash: BlockHash, committed_end: Position) -> Self {
        Self { number, hash, committed_end, record: None, seams: VecDeque::new() }
    }

    fn of(Proposal { header, manifest }: &Proposal) -> Self {
        Self::new(header.number, header.hash(), manifest.end())
    }

    /// `hash` is what Harrowgate says that block `number` is.
    fn check_block(&self, number: u64, hash: BlockHash) -> Result<(), Alarm> {
        if number != self.number || hash == self.hash {
            return Ok(());
        }
        let detail = format!(
            "Harrowgate committed {} as block {number}, and now has {hash} there.",
            self.hash
        );
        Err(Alarm::new(LEDGER_ALARM, detail))
    }

    fn check_head(&self, head: &Heartbeat) -> Result<(), Alarm> {
        if head.number >= self.number {
            return self.check_block(head.number, head.hash);
        }
        let Self { number, hash, .. } = self;
        let detail = format!(
            "Harrowgate committed {hash} as block {number}, and now says that its head is block {}.",
            head.number
        );
        Err(Alarm::new(LEDGER_ALARM, detail))
    }

    fn record_to_check(&self) -> Option<&(Position, Record)> {
        self.seams.front().or(self.record.as_ref())
    }

    fn check_log(&self, log: &LogChecked) -> Result<(), Alarm> {
        let end = log.end;
        let detail = match self.record_to_check() {
            _ if end < self.committed_end => {
                format!("The log ends at {end}, and committed blocks reach {}.", self.committed_end)
            }
            Some((after, _)) if end < *after => {
                format!("The log ends at {end}, and this node has read it up to {after}.")
            }
            Some((after, record)) if log.record != Some(record.digest()) => {
                format!("The log's record {} is not the one that this node read.", after.0 - 1)
            }
            _ => return Ok(()),
        };
        Err(Alarm::new(LOG_ALARM, detail))
    }
}

/// The log's feed, which notes what it yields.
pub(super) struct WitnessedLog {
    feed: Feed<FollowLog>,
    read: Arc<Mutex<Read>>,
}

impl WitnessedLog {
    pub async fn next(&mut self) -> LogBatch {
        let batch = self.feed.next().await;
        self.note(batch)
    }

    pub fn try_next(&mut self) -> Option<LogBatch> {
        self.feed.try_next().map(|batch| self.note(batch))
    }

    fn note(&self, batch: LogBatch) -> LogBatch {
        let Read { record, seams, .. } = &mut *self.read.lock();
        if self.feed.has_resumed() && seams.len() < MAX_SEAMS && seams.back() != record.as_ref() {
            seams.extend(record.clone());
        }
        if let Some(last) = batch.records.last() {
            *record = Some((Position(batch.first.0 + batch.records.len() as u64), last.clone()));
        }
        batch
    }
}

impl FeedWitness {
    /// For a node that goes on from a peer's snapshot.
    pub fn start_from(&self, head: &Block) {
        *self.read.lock() = Read::of(&head.proposal());
    }

    pub fn follow_log(&self, from: Position) -> WitnessedLog {
        WitnessedLog { feed: self.node.net.feed(FollowLog { from }), read: self.read.clone() }
    }

    /// Whether the update continues what this node has read. If not, it has raised an alarm.
    pub fn accepts(&self, update: &LedgerUpdate) -> bool {
        kestrel_node::minimum_version::exit_if_too_old(update.heartbeat.active_version);
        self.node.data.note_forced(Role::Ledger, update.heartbeat.forced_s);
        let mut read = self.read.lock();
        let followed = update.commits.iter().try_for_each(|commit| {
            read.check_block(commit.header.number - 1, commit.header.parent_hash)?;
            (read.number, read.hash) = (commit.header.number, commit.header.hash());
            read.committed_end = read.committed_end.max(commit.manifest.end());
            Ok(())
        });
        let Heartbeat { number, hash, .. } = update.heartbeat;
        self.is_clear(followed.and_then(|()| read.check_block(number, hash)))
    }

    fn is_clear(&self, checked: Result<(), Alarm>) -> bool {
        checked.map_err(|alarm| self.node.health.raise(alarm)).is_ok()
    }

    /// Returns once the node must stop.
    async fn keep_checking_ledger(&self, found: &watch::Sender<Targets>) {
        let own = self.node.data.generation();
        loop {
            let read = self.read.lock().clone();
            let head = ask(&self.node, Role::Ledger, &GetHead).await;
            if has_been_restored(&self.node, &head) {
                return leave_for(&self.node, head.generation).await;
            }
            self.note_generation("Harrowgate", "olderLedger", head.generation);
            if head.generation == own {
                self.node.data.note_forced(Role::Ledger, head.forced_s);
                if !self.is_clear(read.check_head(&head)) {
                    return;
                }
                self.node.net.note_end(Role::Ledger, head.number + 1);
                self.node.net.note_terms(&head);
                let mut read = self.read.lock();
                read.committed_end = read.committed_end.max(head.end);
                found.send_modify(|targets| _ = targets.ledger.get_or_insert(head));
            }
            sleep(period(&self.node)).await;
        }
    }

    /// Returns once the node must stop. Only the ledger's generation makes it start over.
    async fn keep_checking_log(&self, found: &watch::Sender<Targets>) {
        let (keeper, mut compared_recovery) = (LogKeeper::spawn(&self.node), 0);
        loop {
            let read = self.read.lock().clone();
            let before = read.record_to_check().map_or(Position(0), |(after, _)| *after);
            let log = ask(&self.node, Role::Log, &CheckLog { before }).await;
            self.note_generation("the log", "olderLog", log.generation);
            if log.generation == self.node.data.generation() {
                *self.node.log_fork.lock() = log.fork;
                keeper.offer(LastHeard {
                    generation: log.generation,
                    recovery: log.forced_s,
                    head: read.number,
                    time_ms: read.record.as_ref().map_or(0, |(_, last)| last.timestamp_ms),
                });
                if !self.is_clear(read.check_log(&log)) {
                    return;
                }
                if std::mem::replace(&mut compared_recovery, log.forced_s) != log.forced_s
                    && !self.is_clear(self.check_committed_records().await)
                {
                    return;
                }
                // Clients take the number to say that all which this node has read has been compared.
                if read.seams.is_empty() {
                    self.node.data.note_forced(Role::Log, log.forced_s);
                }
                self.node.net.note_end(Role::Log, log.end.0);
                found.send_modify(|targets| _ = targets.log.get_or_insert(log.end));
                if !read.seams.is_empty() {
                    self.read.lock().seams.pop_front();
                    continue;
                }
                found.send_modify(|targets| {
                    (targets.log_forced_s, targets.log_checks) =
                        (log.forced_s, targets.log_checks + 1);
                });
            }
            sleep(period(&self.node)).await;
        }
    }

    /// A node that has just started has read no record, and cuts soon regrow a log that lost some.
    async fn check_committed_records(&self) -> Result<(), Alarm> {
        let head = ledger_head(&self.node).await;
        let log = ask(&self.node, Role::Log, &CheckLog { before: Position(0) }).await;
        if log.generation != head.generation {
            // The ledger's check is about to find the restore.
            return Ok(());
        }
        Read::new(head.number, head.hash, head.end).check_log(&log)?;
        if log_contradicts(&self.node, &head).await {
            let detail = format!("The log has lost records of committed block {}.", head.number);
            return Err(Alarm::new(LOG_ALARM, detail));
        }
        Ok(())
    }

    /// Shows in the status, under `key`, whether this node refuses a group as too old.
    fn note_generation(&self, group: &str, key: &str, found: u64) {
        let (name, own) = (&self.node.name, self.node.data.generation());
        let refusal = (found < own).then(|| {
            format!(
                "{name} follows generation {own}, and refuses {group}, which has generation {found}"
            )
        });
        refusal.iter().for_each(|refusal| tracing::error!("{refusal}"));
        self.node.health.set(key, refusal);
    }
}

fn has_been_restored(node: &Node, head: &Heartbeat) -> bool {
    Node::must_leave(node.data.generation(), head.generation)
}

/// Harrowgate's head now. It waits while Harrowgate is away, or is of another generation.
pub async fn ledger_head(node: &Node) -> Heartbeat {
    loop {
        let head = ask(node, Role::Ledger, &GetHead).await;
        if head.generation == node.data.generation() {
            return head;
        }
        sleep(period(node)).await;
    }
}

/// For a follower that an alarm has stopped: returns once a restore has made the alarm moot, and
/// the next start will drop this node's data.
pub async fn until_restored(node: &Node) {
    loop {
        let head = ask(node, Role::Ledger, &GetHead).await;
        if has_been_restored(node, &head) {
            return leave_for(node, head.generation).await;
        }
        sleep(period(node)).await;
    }
}

/// Keeps telling when the log was last restored or forced to go on, whether or not this node reads it.
pub async fn follow_log_recoveries(node: Node, tell: impl Fn(u64)) {
    loop {
        tell(ask(&node, Role::Log, &CheckLog { before: Position(0) }).await.forced_s);
        sleep(period(&node)).await;
    }
}

async fn leave_for(node: &Node, generation: u64) {
    tracing::warn!(generation, "the chain has been restored; dropping this node's data");
    while let Err(error) = node.data.leave_for(generation) {
        node.health.set_ready(false);
        tracing::error!(%error, "cannot leave the old generation");
        sleep(SHORTEST_PERIOD).await;
    }
}

pub(super) async fn ask<C: Call>(node: &Node, group: Role, request: &C) -> C::Reply {
    loop {
        match node.net.group(group).call(request, ATTEMPT).await {
            Ok(reply) => return reply,
            Err(error) => tracing::warn!(call = C::PATH, %error, "no answer yet"),
        }
        sleep(PAUSE).await;
    }
}

fn period(node: &Node) -> Duration {
    let period = SHORTEST_PERIOD.max(PERIOD_PER_NODE * node.net.topology().nodes.len() as u32);
    period.mul_f64(rand::random_range(0.75..1.25))
}
