//! The faults that are in force on one node.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{Fault, Remote, link::Direction};

const SLOWEST_PROOFS: f64 = 1_000.0;

/// One node's faults. Clones share them.
#[derive(Clone, Default)]
pub struct Injector(watch::Sender<BTreeMap<u64, InForce>>);

struct InForce {
    fault: Fault,
    /// How many syncs it has covered.
    syncs: AtomicU64,
    /// For each [`Direction`], when a capped link will have carried all that it has been given.
    free_at: Mutex<[Instant; 2]>,
    /// The bytes that a capped link has been given, each way.
    bytes: [AtomicU64; 2],
}

/// A fault, which ends when this is dropped.
#[must_use = "the fault ends when this is dropped"]
pub struct Injected {
    injector: Injector,
    id: u64,
}

impl Injected {
    /// The bytes that the node has sent over this capped link.
    pub fn sent_bytes(&self) -> u64 {
        self.injector.0.borrow()[&self.id].bytes[Direction::Out as usize].load(Relaxed)
    }
}

impl Drop for Injected {
    fn drop(&mut self) {
        self.injector.0.send_modify(|faults| drop(faults.remove(&self.id)));
    }
}

impl Injector {
    pub fn inject(&self, fault: Fault) -> Injected {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let id = NEXT_ID.fetch_add(1, Relaxed);
        let (syncs, bytes) = Default::default();
        let in_force = InForce { fault, syncs, free_at: [Instant::now(); 2].into(), bytes };
        self.0.send_modify(|faults| drop(faults.insert(id, in_force)));
        Injected { injector: self.clone(), id }
    }

    /// Whether to lose the reply to this call, which has taken effect. Ask once for each reply.
    pub fn drops_reply(&self, call: &str) -> bool {
        self.0.borrow().values().any(|in_force| {
            matches!(&in_force.fault, Fault::DropReplies { calls, share }
                if calls.contains(call) && rand::random::<f64>() < *share)
        })
    }

    /// Returns once a builder is to compete, or is not to.
    pub async fn until_competing(&self, wanted: bool) {
        self.until(wanted, |fault| *fault == Fault::Compete).await;
    }

    /// Waits for as long as a proof takes that would usually take this long.
    pub async fn take_a_proofs_time(&self, mut left: Duration) {
        let factor_of = |in_force: &InForce| match in_force.fault {
            Fault::SlowProofs { factor } => factor,
            _ => 1.0,
        };
        let mut faults = self.0.subscribe();
        loop {
            let factor: f64 = faults.borrow_and_update().values().map(factor_of).product();
            let (factor, began) = (factor.clamp(1.0, SLOWEST_PROOFS), Instant::now());
            if timeout(left.mul_f64(factor), faults.changed()).await.is_err() {
                return;
            }
            left = left.saturating_sub(began.elapsed().div_f64(factor));
        }
    }

    /// Returns once bytes may pass to and from `remote`.
    pub async fn until_reachable(&self, remote: &Remote) {
        let cuts = |fault: &_| matches!(fault, Fault::Cut { peers } if remote.is_among(peers));
        self.until(false, cuts).await;
    }

    async fn until(&self, wanted: bool, is_it: impl Fn(&Fault) -> bool) {
        let mut faults = self.0.subscribe();
        let reached = faults.wait_for(|faults| faults.values().any(|f| is_it(&f.fault)) == wanted);
        // The sender is `self`, so the wait cannot fail.
        reached.await.ok();
    }

    pub(crate) fn delay(&self, remote: &Remote) -> Duration {
        let delay_ms = |in_force: &InForce| match &in_force.fault {
            Fault::SlowLink { delay_ms, except } if !remote.is_among(except) => *delay_ms,
            _ => 0,
        };
        Duration::from_millis(self.0.borrow().values().map(delay_ms).fold(0, u64::saturating_add))
    }

    /// Queues `bytes` behind those of every connection, and says when they have passed each cap.
    pub(crate) fn pass_caps(&self, direction: Direction, bytes: usize) -> Option<Instant> {
        let pass = |in_force: &InForce| {
            let Fault::CappedLink { kbit_s } = in_force.fault else { return None };
            in_force.bytes[direction as usize].fetch_add(bytes as u64, Relaxed);
            let free_at = &mut in_force.free_at.lock()[direction as usize];
            let takes = Duration::from_micros(bytes as u64 * 8_000 / kbit_s);
            *free_at = Instant::now().max(*free_at) + takes;
            Some(*free_at)
        };
        self.0.borrow().values().filter_map(pass).max()
    }

    pub(crate) fn clock_offset_ms(&self) -> i64 {
        let offset_ms = |in_force: &InForce| match in_force.fault {
            Fault::Clock { offset_ms } => offset_ms,
            _ => 0,
        };
        self.0.borrow().values().map(offset_ms).fold(0, i64::saturating_add)
    }

    /// Blocks for as long as a sync of `path` is held up, and returns whether it may then succeed.
    pub(crate) fn admits_sync(&self, path: &Path) -> bool {
        const RECHECK: Duration = Duration::from_millis(5);
        let hits = |(_, InForce { fault, syncs, .. }): &(&u64, &InForce)| {
            fault
                .syncs()
                .is_some_and(|of| of.covers(path) && syncs.fetch_add(1, Relaxed) >= of.after)
        };
        let copy = |(id, in_force): (&u64, &InForce)| (*id, in_force.fault.clone());
        let faults: Vec<_> = self.0.borrow().iter().filter(hits).map(copy).collect();
        for (id, fault) in &faults {
            match fault {
                Fault::SlowSync { delay_ms, .. } => {
                    std::thread::sleep(Duration::from_millis(*delay_ms));
                }
                Fault::StuckSync { .. } => {
                    while self.0.borrow().contains_key(id) {
                        std::thread::sleep(RECHECK);
                    }
                }
                _ => {}
            }
        }
        !faults.iter().any(|(_, fault)| matches!(fault, Fault::FailSync { .. }))
    }
}
