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
use kestrel_admission::{Budget, Busy, Permit, Reserve};
use kestrel_net::batcher::{Batcher, Shape};

use super::{GROUP, QUEUED_GROUPS, case::Case, in_groups, judge::Judge, units_of};
use crate::{
    error::Rejection,
    limits::{SEND_TIME, SENDS},
    workers::quarter_of_cores,
};

/// The most groups that one thread checks at once.
const BATCH: usize = 8;
/// The same for sends that are being turned away. Work is handed on by the threads that serve
/// requests, which an overload keeps waiting. With less at hand those waits, and not the checks,
/// would limit how many sends can be told `busy`.
const SHEDDING_BATCH: usize = 128;
/// This many sends, with no more bytes than this together, take about as long as one.
const FEW_SENDS: usize = 8;
const FEW_BYTES: usize = 4_096;

type Check = Result<Case, Rejection>;

pub struct Checker {
    judge: Arc<Judge>,
    checking: Threads,
    groups_in_check: AtomicUsize,
    /// Fewer threads, for sends that will not be taken.
    identifying: Threads,
}

struct Threads {
    /// Sends whose signatures are being checked. The rest wait here, where callers take turns.
    turns: Budget,
    groups: Batcher<Vec<Bytes>, Vec<Check>>,
}

struct InCheck<'a>(&'a AtomicUsize);

impl Checker {
    pub fn spawn(judge: Arc<Judge>) -> Self {
        let count = quarter_of_cores();
        let threads = |slots, batch| Shape { queue: QUEUED_GROUPS, batch, slots };
        let (checks, shedding) = (threads(2 * count, BATCH), threads(count, SHEDDING_BATCH));
        Self {
            checking: Threads::spawn(&judge, "checks", checks, SENDS.longest_wait),
            identifying: Threads::spawn(&judge, "shedding", shedding, SEND_TIME),
            groups_in_check: 0.into(),
            judge,
        }
    }

    /// Checks sends that had no turn, only to learn whether the log has them.
    /// `None` if there is no turn for that either by `until`.
    pub async fn identify(&self, raws: &[Bytes], until: Instant) -> Option<Vec<Check>> {
        let turn = self.identifying.turns.take_until(units_of(raws), until).await.ok()?;
        self.identifying.groups.submit_holding(raws.to_vec(), turn).await.ok()
    }

    pub async fn wait_for_turn(&self, units: usize, until: Instant) -> Result<Permit, Busy> {
        self.checking.turns.take_until(units, until).await
    }

    pub async fn check(&self, raws: &[Bytes], turn: Permit) -> Option<Vec<Check>> {
        let is_idle = self.groups_in_check.fetch_add(1, Relaxed) == 0;
        let _in_check = InCheck(&self.groups_in_check);
        let bytes = || raws.iter().map(|raw| raw.len()).sum::<usize>();
        if is_idle && raws.len() <= FEW_SENDS && bytes() <= FEW_BYTES {
            return Some(check_all(&self.judge, raws.to_vec()));
        }
        self.checking.groups.submit_holding(raws.to_vec(), turn).await.ok()
    }
}

impl Threads {
    fn spawn(judge: &Arc<Judge>, name: &'static str, shape: Shape, wait: Duration) -> Self {
        let (judge, at_once) = (judge.clone(), shape.slots * shape.batch * GROUP);
        let turns = Budget::new(kestrel_admission::Shape {
            name,
            capacity: at_once,
            client_share: at_once,
            reserve: Reserve { capacity: at_once, ..SENDS.reserve },
            longest_wait: wait,
        });
        let groups = Batcher::spawn_blocking(shape, move |groups| {
            let (raws, regroup) = in_groups(groups);
            regroup(check_all(&judge, raws))
        });
        Self { turns, groups }
    }
}

fn check_all(judge: &Judge, raws: Vec<Bytes>) -> Vec<Check> {
    let mut checks = Case::open_all(&judge.params(), raws);
    judge.screen(&mut Vec::from_iter(checks.iter_mut().flatten()));
    checks
}

impl Drop for InCheck<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
