//! The one thread that feeds the [`Chain`](kestrel_chain::Chain) and publishes what it reports.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_chain::{
    Chain,
    follower::{Input, Inputs},
};
use kestrel_net::Health;
use parking_lot::RwLockWriteGuard;
use tokio::sync::oneshot;

use crate::{history::writer::Writer, shared::Shared, tracker::Tracker, vitals::Reading};

/// With no input, the driver still looks this often at whether the stores have gone silent.
const TICK: Duration = Duration::from_millis(100);
/// The most inputs taken between two advances, so that a backlog of the log delays no commit.
const INPUTS_PER_TURN: usize = 8;

pub struct Driver {
    shared: Arc<Shared>,
    tracker: Tracker,
    inputs: Inputs,
    writer: Writer,
    health: Health,
    caught_up: Option<oneshot::Sender<()>>,
    reported_at: Instant,
}

impl Driver {
    pub fn new(
        shared: Arc<Shared>,
        inputs: Inputs,
        writer: Writer,
        health: Health,
        caught_up: oneshot::Sender<()>,
    ) -> Self {
        Self {
            tracker: Tracker::new(shared.clone()),
            caught_up: Some(caught_up),
            reported_at: Instant::now(),

            shared,
            inputs,
            writer,
            health,
        }
    }

    pub fn run(mut self, is_wanted: &dyn Fn() -> bool) -> anyhow::Result<()> {
        let shared = self.shared.clone();
        let timer = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        let mut waiting = None;
        while is_wanted() {
            let mut chain = shared.pending.drive();
            self.feed(&mut chain, waiting.take());
            let events = chain.advance()?;
            let chain = RwLockWriteGuard::downgrade(chain);

            for block in self.tracker.apply(&events, &chain) {
                let evicted = self.tracker.evict(self.writer.written_below());
                if self.writer.write(block, evicted).is_err() {
                    // The writer reports why it stopped.
                    return Ok(());
                }
            }
            self.report(&chain);
            if !chain.has_work() {
                let next = self.inputs.next(&chain);
                drop(chain);
                waiting = timer.block_on(async { tokio::time::timeout(TICK, next).await }).ok();
            }
        }
        Ok(())
    }

    fn feed(&mut self, chain: &mut Chain, mut waiting: Option<Input>) {
        for _ in 0..INPUTS_PER_TURN {
            let Some(input) = waiting.take().or_else(|| self.inputs.try_next(chain)) else { break };
            let (progress, now) = (&self.shared.progress, Instant::now());
            match &input {
                Input::Log(log) => progress.heard_log(log.end, now),
                Input::Commits(batch) => progress.heard_harrowgate(batch.heartbeat, now),
            }
            input.feed(chain);
        }
    }

    fn report(&mut self, chain: &Chain) {
        self.shared.progress.set_applied(chain.executed_to());

        let now = Instant::now();
        let reading = self.tracker.observe(chain, now);
        let is_starting = self.caught_up.is_some();
        if is_starting && reading.harrowgate_reachable && self.inputs.has_caught_up(chain) {
            self.tracker.is_live = true;
            self.caught_up.take().map(|caught_up| caught_up.send(()));
        }
        if is_starting || now - self.reported_at >= TICK {
            self.reported_at = now;
            self.export(&reading, now);
            self.shared.pending.release_snapshot(now);
        }
    }

    fn export(&self, reading: &Reading, now: Instant) {
        let (shared, view) = (&self.shared, self.shared.view());
        self.health.set("head", view.head_number());
        self.health.set("waitingFor", self.caught_up.is_some().then_some("the head of the chain"));
        metrics::gauge!("kestrel_rpc_head").set(view.head_number() as f64);
        metrics::gauge!("kestrel_rpc_blocks_in_flight").set(view.in_flight.len() as f64);
        metrics::gauge!("kestrel_rpc_open_transactions").set(shared.open.count() as f64);
        metrics::gauge!("kestrel_rpc_lag_seconds").set(shared.progress.lag(now));
        metrics::gauge!("kestrel_rpc_busy").set(u8::from(shared.overload(now).is_some()));
        metrics::gauge!("kestrel_rpc_stalled").set(u8::from(reading.is_stalled(&shared.params)));
    }
}
