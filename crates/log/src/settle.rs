//! The leader's part of the [fence](crate::Fence): a mark, a pause, and a barrier.
//!
//! Safety needs no pause. It lets the appends that are in flight arrive, and their nodes hear of the
//! mark. Without it, a stream of rejections would void every append of a distant node. So there is a
//! pause only while appends are being voided, and otherwise a round takes one commit.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, Shared, try_join},
};
use kestrel_protocol::Position;
use kestrel_raft::{Error, Replica};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::{Command, Fence, Log, Request, tail::Tail};

/// Each round stores two commands, and anybody can cause one for free. At this spacing they are no
/// more than an idle leader writes anyway.
const ROUND_SPACING: Duration = Duration::from_millis(200);
/// So many rounds that were not needed can be saved up.
const SAVED_ROUNDS: f64 = 600.0;
/// The log's own growth earns a further round for this many records, beside which a round is small.
const RECORDS_PER_ROUND: f64 = 10.0;
/// Covers the jitter of a node that is near, once one of its appends has been void.
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
/// However far some node is, or says that it is, other nodes' rejections must fit in a send's time.
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
/// A pause that no append asks for again shrinks to nothing in this many times its length.
const FADING: u32 = 4;

type Round = Shared<BoxFuture<'static, Result<(), Error>>>;

pub(crate) struct Settler {
    log: Replica<Log>,
    tail: Arc<Tail>,
    /// The round that has yet to write its mark.
    next: Mutex<Option<Round>>,
    /// Held while a round writes its mark, so that the calls that come meanwhile share the next.
    credit: tokio::sync::Mutex<Credit>,
    pause: Mutex<Pause>,
}

impl Settler {
    pub fn new(log: Replica<Log>, tail: Arc<Tail>) -> Self {
        let now = Instant::now();
        let credit = Credit { rounds: 1.0, at: now, end: tail.end() }.into();
        Self {
            log,
            tail,
            next: Mutex::default(),
            credit,
            pause: Mutex::new(Pause { gone_at: now }),
        }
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
        let schedule = || {
            let running = tokio::spawn(self.clone().run_round());
            running.map(|ended| ended.unwrap_or(Err(Error::InDoubt))).boxed().shared()
        };
        self.next.lock().get_or_insert_with(schedule).clone()
    }

    async fn run_round(self: Arc<Self>) -> Result<(), Error> {
        let mut credit = self.credit.lock().await;
        let start = credit.spend(self.tail.end(), Instant::now());
        if start > Instant::now() {
            sleep_until(start).await;
        }
        // A mark serves only the calls that came before it.
        *self.next.lock() = None;
        let (recovery, mut expected) = (self.log.forced_s(), self.tail.fence());
        expected.add_mark(recovery);
        let is_prompt = self.pause.lock().length(Instant::now()).is_zero();
        let barrier = |mark| self.log.propose(Command::V2(Request::Barrier(mark)));
        let marking = self.log.propose(Command::V2(Request::Mark { recovery }));
        let prompt_barrier = OptionFuture::from(is_prompt.then(|| barrier(expected.mark)));
        let written = try_join(marking, prompt_barrier.map(Option::transpose));
        let mut written = pin!(written);
        // A log that is slow to commit must not make the next round wait for this one.
        let early = timeout(ROUND_SPACING, &mut written).await;
        drop(credit);
        match early {
            Ok(result) => result?,
            Err(_) => written.await?,
        };
        let (Fence { mark, barrier: raised_to }, marked_at) = (self.tail.fence(), Instant::now());
        // Nothing rests on the order of those two commands, or on the guess of the mark.
        if raised_to >= mark {
            return Ok(());
        }
        // An append that arrives meanwhile can lengthen the pause.
        let due = || marked_at + self.pause.lock().length(Instant::now());
        while Instant::now() < due() {
            sleep_until(due()).await;
        }
        metrics::histogram!("kestrel_log_settle_pause_seconds").record(marked_at.elapsed());
        barrier(mark).await.map(drop)
    }
}

/// The rounds that may start without a wait, as they stood at that time and that end of the log.
struct Credit {
    rounds: f64,
    at: Instant,
    end: Position,
}

impl Credit {
    /// Returns when the round may start.
    fn spend(&mut self, end: Position, now: Instant) -> Instant {
        let records = end.0.saturating_sub(self.end.0) as f64;
        let earned = (now - self.at).div_duration_f64(ROUND_SPACING) + records / RECORDS_PER_ROUND;
        let rounds = (self.rounds + earned).min(SAVED_ROUNDS) - 1.0;
        *self = Self { rounds, at: now, end };
        now + ROUND_SPACING.mul_f64(-rounds.min(0.0))
    }
}

/// Two round trips of the farthest node that has lately had an append voided.
struct Pause {
    gone_at: Instant,
}

impl Pause {
    fn allow_for(&mut self, round_trip: Duration, now: Instant) {
        let length = (2 * round_trip).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        self.gone_at = self.gone_at.max(now + length * FADING);
    }

    fn length(&self, now: Instant) -> Duration {
        (self.gone_at - now) / FADING
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_wait_only_once_a_flood_has_spent_what_time_and_the_logs_growth_have_earned() {
        for (records_per_round, seconds) in [(0, 280), (5, 80), (10, 0)] {
            let (start, mut end) = (Instant::now(), Position(0));
            let (mut credit, mut now) = (Credit { rounds: SAVED_ROUNDS, at: start, end }, start);
            for _ in 0..2_000 {
                end.0 += records_per_round;
                now = credit.spend(end, now);
            }
            assert_eq!((now - start).as_secs_f64().round() as u32, seconds);
        }
    }

    #[test]
    fn the_pause_outlasts_the_farthest_nodes_round_trip_and_is_bounded_and_fades() {
        let (start, far) = (Instant::now(), Duration::from_secs(1));
        let mut pause = Pause { gone_at: start };
        pause.allow_for(far, start);
        pause.allow_for(Duration::from_millis(1), start + far / 2);
        assert!(pause.length(start + far) > far * 3 / 2);
        assert_eq!(pause.length(start + 8 * far), Duration::ZERO);
        pause.allow_for(Duration::from_millis(u32::MAX.into()), start + 8 * far);
        assert_eq!(pause.length(start + 8 * far), LONGEST_PAUSE);
    }
}
