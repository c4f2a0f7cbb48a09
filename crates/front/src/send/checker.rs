//! Decides on which thread sends are checked.
//!
//! Groups that wait together are checked together, since signatures cost far less in bulk. A few
//! small sends at an idle node are checked where they arrive, which is quicker than waking a thread.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use alloy_primitives::Bytes;
use kestrel_admission::{Budget, Caller, Permit, Reserve, Resource};
use kestrel_net::batcher::{Batcher, Pace, Paced, Shape};
use kestrel_rpc_types::{
    backend::Backend,
    case::{Case, GROUP},
    cpu::quarter_of_cores,
    limits::CHECK_QUEUE_TIME,
    rejection::Rejection,
};
use parking_lot::Mutex;

use super::{QUEUED_GROUPS, in_groups};

/// The most groups that one thread checks at once.
const BATCH: usize = 8;
/// This many sends, with no more bytes than this together, take about as long as one.
const FEW_SENDS: usize = 8;
const FEW_BYTES: usize = 4_096;
const LONE_GAP: Duration = Duration::from_millis(10);

pub type Check = Result<Case, Rejection>;

pub struct Checker {
    backend: Arc<dyn Backend>,
    /// Sends whose signatures are being checked. The rest wait here, where callers take turns.
    turns: Budget,
    groups: Batcher<Vec<Bytes>, Vec<Check>>,
    groups_in_check: AtomicUsize,
    /// Sends that came alone, while those are frequent.
    lone: Batcher<Bytes, Check>,
    lone_pace: Mutex<Pace>,
}

struct InCheck<'a>(&'a AtomicUsize);

impl Checker {
    pub fn spawn(backend: Arc<dyn Backend>) -> Self {
        let shape = Shape { queue: QUEUED_GROUPS, batch: BATCH, slots: 2 * quarter_of_cores() };
        let (checking, at_once) = (backend.clone(), shape.slots * BATCH * GROUP);
        let turns = Budget::new(kestrel_admission::Shape {
            name: "checks",
            resource: Resource::Writes,
            capacity: at_once,
            client_share: at_once,
            reserve: Reserve { capacity: at_once, per_connection: GROUP, longest_use: None },
            longest_wait: CHECK_QUEUE_TIME,
        });
        let (alone, paced) = (backend.clone(), Paced(Shape { batch: GROUP, ..shape }, LONE_GAP));
        let lone = Batcher::spawn_blocking(paced, move |raws| check_all(&*alone, raws));
        let lone_pace = Pace::new(LONE_GAP).into();
        let groups = Batcher::spawn_blocking(shape, move |groups| {
            let (raws, regroup) = in_groups(groups);
            regroup(check_all(&*checking, raws))
        });
        Self { backend, turns, groups, groups_in_check: 0.into(), lone, lone_pace }
    }

    pub async fn wait_for_turn(
        &self,
        caller: &Caller,
        units: usize,
        until: Instant,
    ) -> Option<Permit> {
        self.turns.take_until(caller, units, until).await.ok()
    }

    pub async fn check(&self, raws: &[Bytes], turn: Permit) -> Option<Vec<Check>> {
        if let [raw] = raws
            && self.lone_pace.lock().note_batch(1)
        {
            return Some(vec![self.lone.submit_holding(raw.clone(), turn).await.ok()?]);
        }
        let is_idle = self.groups_in_check.fetch_add(1, Relaxed) == 0;
        let _in_check = InCheck(&self.groups_in_check);
        let bytes = || raws.iter().map(|raw| raw.len()).sum::<usize>();
        if is_idle && raws.len() <= FEW_SENDS && bytes() <= FEW_BYTES {
            return Some(check_all(&*self.backend, raws.to_vec()));
        }
        self.groups.submit_holding(raws.to_vec(), turn).await.ok()
    }
}

fn check_all(backend: &dyn Backend, raws: Vec<Bytes>) -> Vec<Check> {
    let mut checks = Case::open_all(&backend.params(), raws);
    backend.screen(&mut Vec::from_iter(checks.iter_mut().flatten()));
    checks
}

impl Drop for InCheck<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
