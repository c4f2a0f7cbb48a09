//! Keeps reads from going back when a client moves among rpc nodes.
//!
//! Every node's head was committed by Harrowgate, so none is past a linearizable read of
//! Harrowgate's head that began later. A read therefore waits for such a check, and for this node
//! to reach the head that it found. All the reads that arrive between two starts share a check.
//!
//! Without one a reply is marked stale, which stock clients ignore. So a read that they would take
//! for the latest then waits for what [the other rpc nodes have shown](super::shown).

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use kestrel_admission::Request;
use kestrel_history::HistoryError;
use kestrel_net::{Group, Net};
use kestrel_protocol::{Role, ledger::GetHead};
use kestrel_rpc_types::{
    error::{Error, Result, left_behind},
    limits::{HEAD_CHECK_TIME, SHOWN_HEAD_TIME},
};
use tokio::{
    sync::{Notify, watch},
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    follow::driver::TICK,
    history::committed,
    read::{
        blocks::Blocks,
        shown::{PeerRounds, Unheard},
    },
    sync::SyncState,
};

/// The least time between the starts of two checks on average, which bounds what a node costs Harrowgate.
const SPACING: Duration = Duration::from_millis(5);
/// So much unused spacing is saved up. A tool that reads one thing after another, as a fork does, then
/// waits for each check alone. They still run one at a time.
const SAVED_SPACING: Duration = Duration::from_secs(5);
/// A check that takes longer than this does not hold up the next. Between distant sites a read
/// would otherwise wait for two.
const OVERLAP_AFTER: Duration = Duration::from_millis(20);
/// The least time between two starts after a failure.
const RETRY_SPACING: Duration = Duration::from_millis(100);
/// After this many failures in a row, reads stop waiting until a check passes. One is too few,
/// since a node that was paused fails one and passes the next.
const FAILURES_TO_STOP_WAITING: u64 = 2;

const UNSURE: Error = Error::Behind(
    "Harrowgate is out of reach, and another rpc node may have shown a newer block; ask again",
);

pub struct HeadCheck {
    blocks: Arc<Blocks>,
    peers: PeerRounds,
    sync: Arc<SyncState>,
    rounds: Arc<Rounds>,
    task: AbortHandle,
}

/// Checks are numbered from 1, in the order in which they start.
#[derive(Default)]
struct Rounds {
    started: AtomicU64,
    ended: watch::Sender<Ended>,
    wanted: Notify,
}

#[derive(Default)]
struct Ended {
    last_passed: u64,
    /// In a row. Those that were in flight together count as one.
    failures: u64,
    /// The last check that had started when a failure was last counted.
    counted_to: u64,
}

impl Ended {
    fn is_failing(&self) -> bool {
        self.failures >= FAILURES_TO_STOP_WAITING
    }

    fn note(&mut self, round: u64, has_passed: bool, started: u64) {
        if has_passed {
            (self.last_passed, self.failures) = (self.last_passed.max(round), 0);
        } else if round > self.last_passed.max(self.counted_to) {
            (self.failures, self.counted_to) = (self.failures + 1, started);
        }
    }
}

impl HeadCheck {
    pub fn spawn(blocks: Arc<Blocks>, sync: Arc<SyncState>, net: &Net) -> Self {
        let (rounds, ledger) = (Arc::<Rounds>::default(), net.group(Role::Ledger).for_reads());
        let task =
            tokio::spawn(run(rounds.clone(), blocks.clone(), sync.clone(), ledger)).abort_handle();
        Self { blocks, peers: PeerRounds::spawn(sync.clone(), net), sync, rounds, task }
    }

    /// As [`Self::wait`], but fails if this node's head is likely to be an old one.
    pub async fn before_read(&self, request: &Request) -> Result<bool> {
        let is_current = self.wait(request).await;
        (is_current || !self.sync.freshness().is_behind())
            .then_some(is_current)
            .ok_or_else(left_behind)
    }

    /// For a read whose check has failed. Waits until this node has every block that any node had
    /// shown when this was called, or all that the nodes which reply have shown if the read
    /// `may_do_without` the rest.
    ///
    /// An error ends a stock client's wait. So it gives one at once only if another node would do better.
    pub async fn reach_shown<Deciding: Future<Output = bool>>(
        &self,
        may_do_without: impl Fn(Unheard) -> Deciding,
    ) -> Result<()> {
        let (needed, mut ended) = (self.ask(), self.rounds.ended.subscribe());
        let by_harrowgate = async { drop(ended.wait_for(|it| it.last_passed >= needed).await) };
        let by_peers = async {
            loop {
                let round = self.peers.next().await?;
                if round.has_missed_recovery {
                    return Err(left_behind());
                }
                let mut views = self.blocks.views.subscribe();
                drop(views.wait_for(|view| view.head_number() >= round.highest).await);
                if round.unheard == Unheard::Nobody || may_do_without(round.unheard).await {
                    return Ok(());
                }
                sleep(RETRY_SPACING).await;
            }
        };
        let is_behind = async {
            while !self.sync.freshness().is_behind() {
                sleep(TICK).await;
            }
        };
        tokio::select! {
            biased;
            () = by_harrowgate => Ok(()),
            () = is_behind => Err(left_behind()),
            reached = by_peers => reached,
            () = sleep(SHOWN_HEAD_TIME) => Err(UNSURE),
        }
    }

    /// The same, but it does without only those nodes that are too old to be asked.
    pub async fn reach_all_shown(&self) -> Result<()> {
        self.reach_shown(|it| async move { it == Unheard::OldNodes }).await
    }

    /// Waits until this node has every block that Harrowgate had committed when this was called. If it
    /// cannot be sure of that in time, it marks the reply stale and returns false.
    pub async fn wait(&self, request: &Request) -> bool {
        if request.point.head_check.is_some_and(|it| self.still_stands(it)) {
            return true;
        }
        // One that was asked for on its behalf will do if it is still under way.
        let needed =
            request.point.head_check.filter(|it| *it > self.rounds.ended.borrow().last_passed);
        let passing = self.passes(needed.unwrap_or_else(|| self.ask()));
        let is_current = timeout(HEAD_CHECK_TIME, passing).await == Ok(true);
        if !is_current {
            request.mark_stale();
        }
        is_current
    }

    /// Waits until this check or a later one has passed, or until checks keep failing.
    pub async fn passes(&self, needed: u64) -> bool {
        let mut ended = self.rounds.ended.subscribe();
        let decided = ended.wait_for(|ended| ended.last_passed >= needed || ended.is_failing());
        decided.await.is_ok_and(|ended| ended.last_passed >= needed)
    }

    /// Has a check start after now, and gives its number.
    pub fn ask(&self) -> u64 {
        let needed = self.rounds.started.load(Ordering::SeqCst) + 1;
        self.rounds.wanted.notify_one();
        needed
    }

    /// Whether it has passed, and this node has had no sign of trouble since.
    fn still_stands(&self, needed: u64) -> bool {
        let Ended { last_passed, failures, .. } = *self.rounds.ended.borrow();
        last_passed >= needed && failures == 0 && !self.sync.freshness().is_behind()
    }

    pub fn is_failing(&self) -> bool {
        self.rounds.ended.borrow().is_failing()
    }
}

impl Drop for HeadCheck {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Checks when a read asks, and after a failure until one passes, so that no later read is marked
/// stale for an outage that has ended.
async fn run(rounds: Arc<Rounds>, blocks: Arc<Blocks>, sync: Arc<SyncState>, ledger: Group) {
    let (mut checks, mut began) = (JoinSet::new(), Instant::now() - RETRY_SPACING);
    let (mut is_wanted, mut saved) = (false, Duration::ZERO);
    loop {
        let has_failed = rounds.ended.borrow().failures > 0;
        let spacing = match (checks.is_empty(), has_failed) {
            (true, false) => is_wanted.then_some(SPACING.saturating_sub(saved)),
            (true, true) => Some(RETRY_SPACING),
            (false, false) => is_wanted.then_some(OVERLAP_AFTER),
            (false, true) => None,
        };
        let due = async {
            // A timer fires up to a millisecond late, so none is set for a time that has come.
            if let Some(at) = spacing.map(|it| began + it).filter(|at| *at > Instant::now()) {
                sleep_until(at).await;
            }
        };
        tokio::select! {
            () = rounds.wanted.notified(), if !is_wanted => is_wanted = true,
            Some(Ok((round, has_passed))) = checks.join_next() => {
                let started = rounds.started.load(Ordering::SeqCst);
                rounds.ended.send_modify(|ended| ended.note(round, has_passed, started));
            }
            () = due, if spacing.is_some() => {
                saved = (saved + began.elapsed()).saturating_sub(SPACING).min(SAVED_SPACING);
                (is_wanted, began) = (false, Instant::now());
                let round = rounds.started.fetch_add(1, Ordering::SeqCst) + 1;
                metrics::counter!("kestrel_rpc_head_checks_total").increment(1);
                let checking = timeout(HEAD_CHECK_TIME, check(blocks.clone(), sync.clone(), ledger.clone()));
                checks.spawn(async move { (round, checking.await == Ok(Some(()))) });
            }
        }
    }
}

async fn check(blocks: Arc<Blocks>, sync: Arc<SyncState>, ledger: Group) -> Option<()> {
    let shown = blocks.view().head().id();
    let head = ledger.call(&GetHead, HEAD_CHECK_TIME).await.ok()?;
    // Another generation's numbers say nothing about this one's blocks.
    (head.generation == sync.generation).then_some(())?;
    sync.data.note_forced(Role::Ledger, head.forced_s);
    let mut views = blocks.views.subscribe();
    let view = views.wait_for(|view| view.head_number() >= head.number).await.ok()?.clone();
    let own = view.finalized(head.number).map(|live| live.id().hash);
    if head.number < shown.number || own.is_some_and(|hash| hash != head.hash) {
        let undone = HistoryError::Undone(shown.number.max(head.number));
        sync.readiness.get()?.raise(committed::alarm(&undone));
    }
    // An alarm stops the node only once it is on the disk.
    (!sync.is_alarmed()).then_some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checks_that_were_in_flight_together_fail_as_one_and_not_after_a_later_one_has_passed() {
        let mut ended = Ended::default();
        (1..=5).for_each(|round| ended.note(round, false, 5));
        assert!(!ended.is_failing());
        ended.note(6, false, 6);
        assert!(ended.is_failing());
        ended.note(9, true, 9);
        [7, 8].into_iter().for_each(|round| ended.note(round, false, 9));
        assert_eq!((ended.failures, ended.last_passed), (0, 9));
    }
}
