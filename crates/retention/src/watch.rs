//! Tells the operator while a restore from the archive would not work.
//!
//! A problem stands until a later check passes, or another term begins. A new leader says that its
//! status is pending until it has made its own checks.

use std::{collections::BTreeMap, future::pending, pin::pin, time::Duration};

use kestrel_node::Node;
use kestrel_protocol::Role;
use kestrel_raft::{Machine, Replica, Status};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{RESTORE_LOSS, sharing::Sharing};

/// How often a leader stores what its group has gained.
pub const PIECE_INTERVAL: Duration = Duration::from_secs(2);
/// The first store has then missed a round, and the second still has time to keep within [`RESTORE_LOSS`].
const STAND_IN_AFTER: Duration = PIECE_INTERVAL.saturating_mul(2);
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
const SHARING_INTERVAL: Duration = Duration::from_secs(10);
/// How long a node that does not answer keeps a new leader's status pending.
const SHARING_WAIT: Duration = Duration::from_secs(5);

/// What a leader's uploads and checks have found.
#[derive(Default)]
pub struct Watch {
    found: watch::Sender<Found>,
    sharing: Sharing,
    /// The last term in which this replica has compared its archive with the other nodes'.
    compared_in: Mutex<Option<u64>>,
}

#[derive(Clone)]
struct Found {
    /// The archive can restore all that the group had at this moment.
    current_at: Instant,
    /// Until this holds, that moment is only when this replica began to lead.
    has_stored: bool,
    upload: Option<String>,
    check: Option<String>,
    manifest: Option<String>,
    /// Why each kind of object is not being copied to the second store.
    copies: BTreeMap<&'static str, Option<String>>,
}

impl Default for Found {
    fn default() -> Self {
        Self {
            current_at: Instant::now(),
            has_stored: false,
            upload: None,
            check: None,
            manifest: None,
            copies: BTreeMap::new(),
        }
    }
}

impl Watch {
    pub fn current_at(&self, moment: Instant) {
        self.found.send_modify(|found| {
            found.has_stored |= moment >= found.current_at;
            found.current_at = found.current_at.max(moment);
        });
    }

    pub fn upload_problem(&self, problem: Option<String>) {
        self.found.send_modify(|found| found.upload = problem);
    }

    pub fn check_problem(&self, problem: Option<String>) {
        self.found.send_modify(|found| found.check = problem);
    }

    pub fn manifest_problem(&self, problem: Option<String>) {
        self.found.send_modify(|found| found.manifest = problem);
    }

    pub fn copy_problem(&self, objects: &'static str, problem: Option<String>) {
        self.found.send_modify(|found| _ = found.copies.insert(objects, problem));
    }

    /// Has `store` give the second store the group's newest data, in each round in which the first is
    /// behind. [`copy_pieces`](crate::copy_pieces) has nothing to copy then. `store` is told whether the
    /// round is the first of an outage.
    pub async fn stand_in<Round: Future<Output = anyhow::Result<()>>>(
        &self,
        store: impl Fn(bool) -> Round,
    ) -> ! {
        let mut was_behind = false;
        loop {
            let next = Instant::now() + PIECE_INTERVAL;
            let is_behind = self.found.borrow().current_at.elapsed() > STAND_IN_AFTER;
            let stored = if is_behind { store(!was_behind).await } else { Ok(()) };
            was_behind = is_behind;
            self.copy_problem("newest data", crate::problem(stored));
            tokio::time::sleep_until(next).await;
        }
    }

    /// It is apart from the work, so that an upload which hangs is reported as one that fails is.
    pub async fn run<M: Machine>(&self, node: &Node, replica: &Replica<M>) -> ! {
        tokio::select! {
            never = self.report(node, replica) => never,
            never = self.check_sharing(node, replica), if node.role == Role::Log => never,
        }
    }

    async fn check_sharing<M: Machine>(&self, node: &Node, replica: &Replica<M>) -> ! {
        in_each_term(replica, |term| async move {
            self.sharing.forget();
            loop {
                let mut round = pin!(self.sharing.check(node));
                let has_ended = timeout(SHARING_WAIT, &mut round).await.is_ok();
                *self.compared_in.lock() = Some(term);
                if !has_ended {
                    round.await;
                }
                rest(replica, SHARING_INTERVAL).await;
            }
        })
        .await
    }

    async fn report<M: Machine>(&self, node: &Node, replica: &Replica<M>) -> ! {
        let failing = metrics::gauge!(format!("kestrel_{}_archive_tail_failing", node.role));
        node.health.set("archivePending", true);
        node.health.set("hasArchive", true);
        let mut led_in = None;
        loop {
            kestrel_net::next_tick(REPORT_INTERVAL).await;
            let Status { leading, term, .. } = *replica.status().borrow();
            led_in = if leading { Some(term) } else { led_in.filter(|it| *it == term) };
            if !leading {
                self.found.send_modify(|found| {
                    // A leader that has only lost touch for a moment keeps its problems.
                    let kept = led_in.map(|_| found.clone()).unwrap_or_default();
                    *found = Found { current_at: Instant::now(), has_stored: false, ..kept };
                });
            }
            // Any node's problem fails the status, and only a leader would find that one has ended.
            let found = if leading { self.found.borrow().clone() } else { Found::default() };
            let has_compared = *self.compared_in.lock() == Some(term);
            let is_pending = !found.has_stored || node.role == Role::Log && !has_compared;
            let unshared = self.sharing.problem(node).filter(|_| leading && has_compared);
            node.health.set_age("archiveLagMs", Some(found.current_at.elapsed()));
            let behind = Some(found.current_at.elapsed()).filter(|it| *it > RESTORE_LOSS);
            let behind = behind.map(|it| format!("it is {} s behind", it.as_secs()));
            let problem = found.upload.or(found.check).or(behind).or(found.manifest).or(unshared);
            let problem = problem
                .map(|why| format!("the {} cannot be restored from the archive: {why}", node.role));
            failing.set(u8::from(problem.is_some()));
            let uncopied = found.copies.into_iter().find_map(|(objects, why)| {
                Some(format!(
                    "the {}'s newest {objects} may have only one copy: {}",
                    node.role, why?
                ))
            });
            node.health.set("archiveTailProblem", problem.or(uncopied));
            node.health.set("archivePending", is_pending.then_some(true));
        }
    }
}

/// Starts `work` anew in each term that this replica leads. A stall does not end it.
async fn in_each_term<M: Machine, Work: Future<Output = ()>>(
    replica: &Replica<M>,
    work: impl Fn(u64) -> Work,
) -> ! {
    let mut status = replica.status();
    while let Ok(term) = status.wait_for(|it| it.leading).await.map(|it| it.term) {
        let work = async {
            work(term).await;
            pending().await
        };
        tokio::select! {
            biased;
            () = async { _ = status.wait_for(|it| it.term != term).await } => {}
            () = work => {}
        }
    }
    pending().await
}

/// Lasts at least for `time`, and until this replica leads.
async fn rest<M: Machine>(replica: &Replica<M>, time: Duration) {
    sleep(time).await;
    replica.status().wait_for(|it| it.leading).await.ok();
}
