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
use kestrel_net::batcher::{Batcher, Full, Shape};

use super::{
    GROUP, QUEUED_GROUPS,
    check::{Check, check_all},
    in_groups, units_of,
};
use crate::{
    limits::{SEND_TIME, SENDS},
    shared::Shared,
    workers::quarter_of_cores,
};

/// The most groups that one thread checks at once.
const BATCH: usize = 8;
/// This many sends, with no more bytes than this together, take about as long as one.
const FEW_SENDS: usize = 8;
const FEW_BYTES: usize = 4_096;

pub struct Checker {
    shared: Arc<Shared>,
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
    pub fn spawn(shared: Arc<Shared>) -> Self {
        let count = quarter_of_cores();
        Self {
            checking: Threads::spawn(shared.clone(), "checks", 2 * count, SENDS.longest_wait),
            identifying: Threads::spawn(shared.clone(), "shedding", count, SEND_TIME),
            groups_in_check: 0.into(),
            shared,
        }
    }

    /// Checks sends that had no turn, only to learn whether the log has them.
    /// `None` if there is no turn for that either.
    pub async fn identify(&self, raws: Vec<Bytes>, since: Instant) -> Option<Vec<Check>> {
        let turn = self.identifying.turns.take_since(units_of(&raws), since).await.ok()?;
        self.identifying.groups.submit_holding(raws, turn).await.ok()
    }

    pub async fn wait_for_turn(&self, units: usize, since: Instant) -> Result<Permit, Busy> {
        self.checking.turns.take_since(units, since).await
    }

    pub async fn check(&self, raws: &[Bytes], turn: Permit) -> Result<Vec<Check>, Full> {
        let is_idle = self.groups_in_check.fetch_add(1, Relaxed) == 0;
        let _in_check = InCheck(&self.groups_in_check);
        let bytes = || raws.iter().map(|raw| raw.len()).sum::<usize>();
        if is_idle && raws.len() <= FEW_SENDS && bytes() <= FEW_BYTES {
            return Ok(check_all(&self.shared, raws.to_vec()));
        }
        self.checking.groups.submit_holding(raws.to_vec(), turn).await
    }
}

impl Threads {
    fn spawn(shared: Arc<Shared>, name: &'static str, count: usize, wait: Duration) -> Self {
        let at_once = count * BATCH * GROUP;
        let turns = Budget::new(kestrel_admission::Shape {
            name,
            capacity: at_once,
            client_share: at_once,
            reserve: Reserve { capacity: at_once, ..SENDS.reserve },
            longest_wait: wait,
        });
        let shape = Shape { queue: QUEUED_GROUPS, batch: BATCH, slots: count };
        let groups = Batcher::spawn_blocking(shape, move |groups| {
            let (raws, regroup) = in_groups(groups);
            regroup(check_all(&shared, raws))
        });
        Self { turns, groups }
    }
}

impl Drop for InCheck<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
