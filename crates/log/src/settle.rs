//! The leader's part of the [fence](crate::Fence): a mark, a pause, and a barrier.
//!
//! Safety needs no pause. It lets the appends that are in flight arrive, and their nodes hear of the
//! mark. Without it, a stream of rejections would void every append of a distant node.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use kestrel_raft::{Error, Replica};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{Command, Log, Request, tail::Tail};

/// Each round stores two entries, and anybody can cause one for free. At this spacing they are no
/// more than an idle leader writes anyway.
const ROUND_SPACING: Duration = Duration::from_millis(200);
/// Covers the jitter of nodes that are near.
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
/// However far some node is, or says that it is, other nodes' rejections must fit in a send's time.
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
/// A pause that no append asks for again shrinks to nothing in this many times its length.
const FADING: u32 = 4;

type Round = Shared<BoxFuture<'static, Result<(), Error>>>;

pub(crate) struct Settler {
    log: Replica<Log>,
    tail: Arc<Tail>,
    /// The round that has yet to write its mark, and the earliest start of the one after it.
    next: Mutex<(Option<Round>, Instant)>,
    pause: Mutex<Pause>,
}

impl Settler {
    pub fn new(log: Replica<Log>, tail: Arc<Tail>) -> Self {
        let now = Instant::now();
        Self { log, tail, next: Mutex::new((None, now)), pause: Mutex::new(Pause { gone_at: now }) }
    }

    /// Notes that a node whose appends take this long must send one again.
    pub fn allow_for(&self, round_trip: Duration) {
        self.pause.lock().allow_for(round_trip, Instant::now());
    }

    /// Returns once no append that was sent before the call can still be taken. Calls that wait
    /// together share a round.
    pub async fn settle(self: &Arc<Self>) -> Result<(), Error> {
        self.next_round().await
    }

    fn next_round(self: &Arc<Self>) -> Round {
        let (round, earliest) = &mut *self.next.lock();
        let schedule = || {
            let start = Instant::now().max(*earliest);
            *earliest = start + ROUND_SPACING;
            let running = tokio::spawn(self.clone().run_round(start));
            running.map(|ended| ended.unwrap_or(Err(Error::InDoubt))).boxed().shared()
        };
        round.get_or_insert_with(schedule).clone()
    }

    async fn run_round(self: Arc<Self>, start: Instant) -> Result<(), Error> {
        sleep_until(start).await;
        // A mark serves only the calls that came before it.
        self.next.lock().0 = None;
        self.log.propose(Command::V2(Request::Mark { recovery: self.log.forced_s() })).await?;
        let (mark, marked_at) = (self.tail.fence().mark, Instant::now());
        // An append that arrives meanwhile can lengthen the pause.
        let due = || marked_at + self.pause.lock().length(Instant::now());
        while Instant::now() < due() {
            sleep_until(due()).await;
        }
        metrics::histogram!("kestrel_log_settle_pause_seconds").record(marked_at.elapsed());
        self.log.propose(Command::V2(Request::Barrier(mark))).await.map(drop)
    }
}

/// Two round trips of the farthest node that has lately had an append voided.
struct Pause {
    gone_at: Instant,
}

impl Pause {
    fn allow_for(&mut self, round_trip: Duration, now: Instant) {
        self.gone_at = self.gone_at.max(now + LONGEST_PAUSE.min(2 * round_trip) * FADING);
    }

    fn length(&self, now: Instant) -> Duration {
        SHORTEST_PAUSE.max((self.gone_at - now) / FADING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pause_outlasts_the_farthest_nodes_round_trip_and_is_bounded_and_fades() {
        let (start, far) = (Instant::now(), Duration::from_secs(1));
        let mut pause = Pause { gone_at: start };
        pause.allow_for(far, start);
        pause.allow_for(Duration::from_millis(1), start + far / 2);
        assert!(pause.length(start + far) > far * 3 / 2);
        assert_eq!(pause.length(start + 8 * far), SHORTEST_PAUSE);
        pause.allow_for(Duration::from_millis(u32::MAX.into()), start + 8 * far);
        assert_eq!(pause.length(start + 8 * far), LONGEST_PAUSE);
    }
}
