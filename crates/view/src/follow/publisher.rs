//! The thread that takes the driver's turns, and makes them known: to clients through the tracker,
//! to the history's writer, and to the operator.

use std::{
    sync::mpsc::Receiver,
    time::{Duration, Instant},
};

use kestrel_node::Health;
use kestrel_protocol::ManifestV2;
use tokio::sync::oneshot;

use crate::{
    follow::{driver::TICK, refusals::Refusals, tracker::Tracker, turn::Turn},
    health::Reading,
    history::writer::Writer,
    parts::Parts,
    payments::PaymentWatch,
};

/// Turns that may wait for this thread. Past this the driver waits, lags, and admission closes.
pub const QUEUED_TURNS: usize = 256;
/// A node that has caught up may still lag by what arrived meanwhile. Wallets go elsewhere while its
/// port is shut, but may give up when its send is shed, so it waits this long for admission to open.
const OPENING_TIMEOUT: Duration = Duration::from_secs(15);

pub struct Publisher {
    pub parts: Parts,
    pub writer: Writer,
    pub health: Health,
    /// Told once, when the node may start to answer.
    pub caught_up: Option<oneshot::Sender<()>>,
}

/// A head with no cut-off has passed any earlier fence, and nothing that it covers can be called expired.
fn cut_off_by(head: &ManifestV2) -> u64 {
    head.cutoff.map_or(head.end_ms, |it| it.before_ms.min(head.end_ms))
}

impl Publisher {
    /// Runs until the driver, the writer or the record of refusals stops, and leaves it to that one to report why.
    pub fn run(mut self, turns: Receiver<Turn>, refusals: Refusals) {
        let Parts { blocks, sync, load, pending, .. } = &self.parts;
        let mut tracker = Tracker::new(&self.parts, refusals);
        let (mut exported_at, mut caught_up_at) = (Instant::now(), None);
        let mut payments = PaymentWatch::default();
        for turn in turns {
            sync.progress.heartbeat().terms.inspect(|terms| blocks.note_terms(*terms));
            sync.marks.begin_turn(turn.mark);
            let Ok(finalized) = tracker.apply(&turn) else { return };
            for block in finalized {
                let evicted = tracker.evict(self.writer.written_below());
                if self.writer.write(block, evicted).is_err() {
                    return;
                }
            }
            sync.progress.set_applied(turn.applied);
            sync.progress.set_executed(turn.executed_to);
            let passed_ms = match tracker.deadlines_mark_ms() {
                // No mark shows while the log is being recovered, but the head has ended what it cut off.
                0 => blocks.view().head().block.manifest.v2().map_or(0, cut_off_by),
                mark_ms => mark_ms,
            };
            sync.marks.end_turn(turn.mark, passed_ms, turn.is_at_rest);
            pending.count_published_turn();

            let now = Instant::now();
            let reading = tracker.observe(turn.reading, now);
            let is_starting = self.caught_up.is_some();
            if is_starting && reading.harrowgate_reachable && turn.has_caught_up {
                let waited = now - *caught_up_at.get_or_insert(now);
                if waited >= OPENING_TIMEOUT || !load.is_strained(now) {
                    tracker.is_live = true;
                    self.caught_up.take().map(|caught_up| caught_up.send(()));
                }
            }
            if is_starting || now - exported_at >= TICK {
                exported_at = now;
                self.export(&reading, now);
                let shedding = load.why_busy(now);
                for (key, problem) in payments.problems(&reading, &blocks.params(), shedding, now) {
                    self.health.set(key, problem);
                }
                pending.release_snapshot(now);
            }
        }
    }

    fn export(&self, reading: &Reading, now: Instant) {
        let Parts { blocks, txs, sync, load, .. } = &self.parts;
        let view = blocks.view();
        self.health.set("head", view.head_number());
        self.health.set("waitingFor", self.caught_up.is_some().then_some("the head of the chain"));
        metrics::gauge!("kestrel_rpc_head").set(view.head_number() as f64);
        metrics::gauge!("kestrel_rpc_blocks_in_flight").set(view.in_flight.len() as f64);
        metrics::gauge!("kestrel_rpc_open_transactions").set(txs.open.count() as f64);
        metrics::gauge!("kestrel_rpc_lag_seconds").set(sync.progress.lag(now));
        // An idle log has a record only once in each interval.
        let log_ms = sync.progress.read_ms() + blocks.params().block_interval_ms;
        let behind_ms = sync.progress.heartbeat().time_ms.saturating_sub(log_ms);
        metrics::gauge!("kestrel_rpc_log_time_behind_seconds").set(behind_ms as f64 / 1e3);
        metrics::gauge!("kestrel_rpc_busy").set(u8::from(load.is_busy(now)));
        metrics::gauge!("kestrel_rpc_stalled").set(u8::from(reading.is_stalled(&blocks.params())));
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::deadline::Cutoff;

    use super::*;

    #[test]
    fn a_head_still_shows_that_it_has_passed_a_fence_once_blocks_no_longer_name_it() {
        let fence = Some(Cutoff { before_ms: 5, spared: None });
        let head = |cutoff| ManifestV2 { cutoff, end_ms: 40, ..ManifestV2::default() };
        assert_eq!([fence, None].map(|it| cut_off_by(&head(it))), [5, 40]);
    }
}
