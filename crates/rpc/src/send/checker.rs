//! Decides on which thread sends are checked.
//!
//! Groups that wait together are checked together, since signatures cost far less in bulk. A few
//! small sends at an idle node are checked where they arrive, which is quicker than waking a thread.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use alloy_primitives::Bytes;
use kestrel_admission::{Budget, Busy, Permit, Reserve};
use kestrel_net::batcher::{Batcher, Full, Shape};

use super::{
    GROUP, QUEUED_GROUPS,
    check::{Check, check_all},
    in_groups,
};
use crate::{limits::SENDS, shared::Shared, workers::quarter_of_cores};

/// The most groups that one thread checks at once.
const BATCH: usize = 8;
/// The groups that may wait to be turned away. Any more are in doubt.
const QUEUED_TO_IDENTIFY: usize = 4_096;
/// This many sends, with no more bytes than this together, take about as long as one.
const FEW_SENDS: usize = 8;
const FEW_BYTES: usize = 4_096;

pub struct Checker {
    shared: Arc<Shared>,
    /// Sends whose signatures are being checked. The rest wait here, where callers take turns.
    turns: Budget,
    threads: Batcher<Vec<Bytes>, Vec<Check>>,
    groups_in_check: AtomicUsize,
    /// Fewer threads, for sends that will not be taken.
    identifying: Batcher<Vec<Bytes>, Vec<Check>>,
}

struct InCheck<'a>(&'a AtomicUsize);

impl Checker {
    pub fn spawn(shared: Arc<Shared>) -> Self {
        let shape = Shape { queue: QUEUED_GROUPS, batch: BATCH, slots: 2 * quarter_of_cores() };
        let at_once = shape.slots * BATCH * GROUP;
        let turns = Budget::new(kestrel_admission::Shape {
            name: "checks",
            capacity: at_once,
            client_share: at_once,
            reserve: Reserve { capacity: at_once, ..SENDS.reserve },
            ..SENDS
        });
        let spawn = |shape| {
            let shared = shared.clone();
            Batcher::spawn_blocking(shape, move |groups| {
                let (raws, regroup) = in_groups(groups);
                regroup(check_all(&shared, raws))
            })
        };
        let identifying =
            spawn(Shape { queue: QUEUED_TO_IDENTIFY, slots: quarter_of_cores(), ..shape });
        Self { threads: spawn(shape), identifying, shared, turns, groups_in_check: 0.into() }
    }

    /// Checks sends that had no turn, only to learn whether the log has them.
    pub async fn identify(&self, raws: Vec<Bytes>) -> Result<Vec<Check>, Full> {
        self.identifying.submit(raws).await
    }

    pub async fn wait_for_turn(&self, units: usize, since: Instant) -> Result<Permit, Busy> {
        self.turns.take_since(units, since).await
    }

    pub async fn check(&self, raws: &[Bytes], _turn: Permit) -> Result<Vec<Check>, Full> {
        let is_idle = self.groups_in_check.fetch_add(1, Relaxed) == 0;
        let _in_check = InCheck(&self.groups_in_check);
        let bytes = || raws.iter().map(|raw| raw.len()).sum::<usize>();
        if is_idle && raws.len() <= FEW_SENDS && bytes() <= FEW_BYTES {
            return Ok(check_all(&self.shared, raws.to_vec()));
        }
        self.threads.submit(raws.to_vec()).await
    }
}

impl Drop for InCheck<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
