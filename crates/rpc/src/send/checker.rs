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
use kestrel_chain::Tx;
use kestrel_history::Reach;
use kestrel_net::batcher::{Batcher, Full, Shape};

use super::{
    GROUP, QUEUED_GROUPS,
    check::{Check, Checked, check_all},
    in_groups,
    known::Known,
    units_of,
};
use crate::{
    error::{Error, Result},
    limits::{SEND_TIME, SENDS},
    parts::Parts,
    read::{
        index::TxIndex,
        reach::{self, Source, is_out_of_reach},
    },
    workers::quarter_of_cores,
};

/// The most groups that one thread checks at once.
const BATCH: usize = 8;
/// The same for sends that are being turned away. Work is handed on by the threads that serve
/// requests, which an overload keeps waiting. With less at hand those waits, and not the checks,
/// would limit how many sends can be told `busy`.
const SHEDDING_BATCH: usize = 128;
/// Looks at the history for sends whose nonce is spent. One worker's turn for each would cost more
/// than the looks, and keep whole batches waiting. Those that do not fit here do take such turns.
const SEARCHES: Shape = Shape { queue: 1_024, batch: 1_024, slots: 1 };
/// This many sends, with no more bytes than this together, take about as long as one.
const FEW_SENDS: usize = 8;
const FEW_BYTES: usize = 4_096;

pub struct Checker {
    parts: Arc<Parts>,
    checking: Threads,
    groups_in_check: AtomicUsize,
    /// Fewer threads, for sends that will not be taken.
    identifying: Threads,
    searches: Batcher<Tx, Result<Option<Known>>>,
}

struct Threads {
    /// Sends whose signatures are being checked. The rest wait here, where callers take turns.
    turns: Budget,
    groups: Batcher<Vec<Bytes>, Vec<Check>>,
}

struct InCheck<'a>(&'a AtomicUsize);

impl Checker {
    pub fn spawn(parts: Arc<Parts>) -> Self {
        let count = quarter_of_cores();
        let threads = |slots, batch| Shape { queue: QUEUED_GROUPS, batch, slots };
        let (checks, shedding) = (threads(2 * count, BATCH), threads(count, SHEDDING_BATCH));
        let (index, progress) = (parts.txs.clone(), parts.sync.progress.clone());
        let search = move |txs: Vec<Tx>| {
            reach::with(Reach::Disk, || {
                txs.iter().map(|tx| Known::find(&index, &progress, tx)).collect()
            })
        };
        Self {
            searches: Batcher::spawn_blocking(SEARCHES, search),
            checking: Threads::spawn(&parts, "checks", checks, SENDS.longest_wait),
            identifying: Threads::spawn(&parts, "shedding", shedding, SEND_TIME),
            groups_in_check: 0.into(),
            parts,
        }
    }

    /// Checks sends that had no turn, only to learn whether the log has them.
    /// `None` if there is no turn for that either by `until`.
    pub async fn identify(&self, raws: Vec<Bytes>, until: Instant) -> Option<Vec<Check>> {
        let turn = self.identifying.turns.take_until(units_of(&raws), until).await.ok()?;
        self.identifying.groups.submit_holding(raws, turn).await.ok()
    }

    pub async fn wait_for_turn(&self, units: usize, until: Instant) -> Result<Permit, Busy> {
        self.checking.turns.take_until(units, until).await
    }

    /// What this node knows of an earlier copy. If a block that it cannot read may have ended one,
    /// the send is in doubt.
    pub async fn known(&self, checked: &Checked) -> Result<Option<Known>> {
        let mut known = Known::find(&self.parts.txs, &self.parts.sync.progress, &checked.record);
        if is_out_of_reach(&known) {
            known = Box::pin(self.search(checked.record.clone())).await;
        }
        known.map_err(|_| Error::InDoubt(checked.hash()))
    }

    async fn search(&self, tx: Tx) -> Result<Option<Known>> {
        let progress = self.parts.sync.progress.clone();
        match self.searches.submit(tx.clone()).await {
            Ok(known) if !is_out_of_reach(&known) => known,
            _ => self.parts.txs.work(move |txs: &TxIndex| Known::find(txs, &progress, &tx)).await,
        }
    }

    pub async fn check(&self, raws: &[Bytes], turn: Permit) -> Result<Vec<Check>, Full> {
        let is_idle = self.groups_in_check.fetch_add(1, Relaxed) == 0;
        let _in_check = InCheck(&self.groups_in_check);
        let bytes = || raws.iter().map(|raw| raw.len()).sum::<usize>();
        if is_idle && raws.len() <= FEW_SENDS && bytes() <= FEW_BYTES {
            return Ok(check_all(&self.parts, raws.to_vec()));
        }
        self.checking.groups.submit_holding(raws.to_vec(), turn).await
    }
}

impl Threads {
    fn spawn(parts: &Arc<Parts>, name: &'static str, shape: Shape, wait: Duration) -> Self {
        let (parts, at_once) = (parts.clone(), shape.slots * shape.batch * GROUP);
        let turns = Budget::new(kestrel_admission::Shape {
            name,
            capacity: at_once,
            client_share: at_once,
            reserve: Reserve { capacity: at_once, ..SENDS.reserve },
            longest_wait: wait,
        });
        let groups = Batcher::spawn_blocking(shape, move |groups| {
            let (raws, regroup) = in_groups(groups);
            regroup(check_all(&parts, raws))
        });
        Self { turns, groups }
    }
}

impl Drop for InCheck<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
