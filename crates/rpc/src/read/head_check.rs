//! Keeps reads from going back when a client moves among rpc nodes.
//!
//! Every node's head was committed by Harrowgate, so none is past a linearizable read of
//! Harrowgate's head that began later. A read therefore waits for such a check, and for this node
//! to reach the head that it found. All the reads that arrive during one check share the next.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use kestrel_net::Group;
use kestrel_protocol::ledger::GetHead;
use tokio::{
    sync::{Notify, watch},
    task::AbortHandle,
    time::{Instant, sleep, timeout},
};

use crate::{limits::HEAD_CHECK_TIME, shared::Shared};

/// The least time between the starts of two checks, which bounds what a node costs Harrowgate.
const SPACING: Duration = Duration::from_millis(5);
/// The same after a failure.
const RETRY_SPACING: Duration = Duration::from_millis(100);
/// After this many failures in a row, reads stop waiting until a check passes. One is too few,
/// since a node that was paused fails one and passes the next.
const FAILURES_TO_STOP_WAITING: u64 = 2;

tokio::task_local! {
    static IS_STALE: Cell<bool>;
}

/// Runs a request, and says whether any of its reads was stale.
pub async fn noting_staleness<T>(request: impl Future<Output = T>) -> (T, bool) {
    IS_STALE.scope(Cell::new(false), async { (request.await, IS_STALE.with(Cell::get)) }).await
}

/// Marks the reply to the present HTTP request. A WebSocket's replies have no header to mark.
pub fn mark_stale() {
    metrics::counter!("kestrel_rpc_stale_reads_total").increment(1);
    let _ = IS_STALE.try_with(|is_stale| is_stale.set(true));
}

pub struct HeadCheck {
    rounds: Arc<Rounds>,
    task: AbortHandle,
}

/// Checks are numbered from 1, and run one at a time.
#[derive(Default)]
struct Rounds {
    started: AtomicU64,
    ended: watch::Sender<Ended>,
    wanted: Notify,
}

#[derive(Default)]
struct Ended {
    last: u64,
    last_passed: u64,
}

impl Ended {
    fn is_failing(&self) -> bool {
        self.last - self.last_passed >= FAILURES_TO_STOP_WAITING
    }
}

impl HeadCheck {
    pub fn spawn(shared: Arc<Shared>, ledger: Group) -> Self {
        let rounds = Arc::<Rounds>::default();
        Self { task: tokio::spawn(run(rounds.clone(), shared, ledger)).abort_handle(), rounds }
    }

    /// Waits until this node has every block that any node had shown when this was called. If it
    /// cannot be sure of that in time, it marks the reply stale and returns false.
    pub async fn wait(&self) -> bool {
        let needed = self.rounds.started.load(Ordering::SeqCst) + 1;
        self.rounds.wanted.notify_one();
        let mut ended = self.rounds.ended.subscribe();
        let decided = ended.wait_for(|ended| ended.last_passed >= needed || ended.is_failing());
        let is_current = matches!(
            timeout(HEAD_CHECK_TIME, decided).await,
            Ok(Ok(ended)) if ended.last_passed >= needed
        );
        if !is_current {
            mark_stale();
        }
        is_current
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
async fn run(rounds: Arc<Rounds>, shared: Arc<Shared>, ledger: Group) {
    let mut has_passed = true;
    loop {
        if has_passed {
            rounds.wanted.notified().await;
        }
        let (round, began) = (rounds.started.fetch_add(1, Ordering::SeqCst) + 1, Instant::now());
        metrics::counter!("kestrel_rpc_head_checks_total").increment(1);
        has_passed =
            matches!(timeout(HEAD_CHECK_TIME, check(&shared, &ledger)).await, Ok(Some(())));
        rounds.ended.send_modify(|ended| {
            ended.last = round;
            if has_passed {
                ended.last_passed = round;
            }
        });
        let spacing = if has_passed { SPACING } else { RETRY_SPACING };
        if let Some(rest) = spacing.checked_sub(began.elapsed()) {
            sleep(rest).await;
        }
    }
}

async fn check(shared: &Shared, ledger: &Group) -> Option<()> {
    let head = ledger.call(&GetHead, HEAD_CHECK_TIME).await.ok()?;
    // Another generation's numbers say nothing about this one's blocks.
    (head.generation == shared.generation).then_some(())?;
    shared.data.note_forced(kestrel_protocol::Role::Ledger, head.forced_s);
    let mut views = shared.views.subscribe();
    views.wait_for(|view| view.head_number() >= head.number).await.ok().map(drop)
}
