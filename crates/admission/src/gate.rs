//! Decides whether to take work before anything is spent on it.
//!
//! Work is let in while the queues ahead of it are short in time: the gate's own, which ends when a
//! [`Ticket`] is dropped, and one further on that the caller measures. Each has a [`Window`].
//!
//! While they are full, callers that ask for little still get in through a [`Lane`]. The others
//! first wait a moment, since a queue also fills in an election or a burst. Once such a wait has
//! been in vain, the gate is shedding, and turns them away at once.

mod lane;
mod rate;
mod resends;
mod shedding;
mod shortfall;
mod window;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

pub(crate) use self::rate::Rate;
use self::{
    lane::Lane,
    shedding::{Shedding, Weight},
};
pub use self::{
    resends::{Called, Resends},
    shedding::FAR_SMALLER,
    window::{Fill, Window},
};
use crate::Caller;

/// This many groups of a request get in together or not at all. A request is answered whole, so if
/// each got a little in, all that are shed would wait for that, and their callers would send again.
const TOGETHER: usize = 16;
/// One in this many units of the capacity can be had only through the lane.
const KEPT_FOR_LANE: usize = 16;
/// How often the first in line looks for room.
const POLL: Duration = Duration::from_millis(5);
/// The quickest service is taken from between one and two spans of this length.
const SERVICE_SPAN: Duration = Duration::from_millis(2_500);
/// A service that takes longer than this is itself taken for a queue.
const LONGEST_SERVICE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug)]
pub struct GateShape {
    /// How long work may queue between the gate and the end of its ticket. While the gate is
    /// shedding it allows half of that, since the queue then stands and does not just peak.
    pub delay: Duration,
    /// How long a request may wait for room, while the gate is not shedding.
    pub patience: Duration,
    /// Up to this rate, a delay is a fault and no overload, so turning work away would not help.
    pub light_per_s: f64,
    /// The units that may hold tickets, whatever the delays.
    pub capacity: usize,
}

pub struct Gate {
    state: Arc<Mutex<State>>,
    line: tokio::sync::Mutex<()>,
}

struct State {
    shape: GateShape,
    entered: u64,
    left: u64,
    window: Window,
    /// The quickest service in this span and in the one before, and when this one began.
    quickest: ([Option<Duration>; 2], Instant),
    offered: Rate,
    admitted: Rate,
    lane: Lane,
    shedding: Shedding,
}

/// One request at the gate.
pub struct Visit<'a> {
    gate: &'a Gate,
    caller: Caller,
    units: usize,
    until: Instant,
}

/// Work that was let in. Dropping it says that the work has left the gate's queue.
pub struct Ticket {
    state: Arc<Mutex<State>>,
    units: usize,
}

impl Gate {
    pub fn new(shape: GateShape) -> Self {
        let now = Instant::now();
        let state = State {
            shape,
            entered: 0,
            left: 0,
            window: Window::default(),
            quickest: ([None; 2], now),
            offered: Rate::default(),
            admitted: Rate::default(),
            lane: Lane::new(now),
            shedding: Shedding::default(),
        };
        Self { state: Arc::new(state.into()), line: Default::default() }
    }

    /// Notes that `caller` asks for so many units.
    pub fn arrive(&self, caller: &Caller, units: usize) -> Visit<'_> {
        let (caller, mut state, now) = (caller.clone(), self.state.lock(), Instant::now());
        state.offered.add(units, now);
        caller.usages().iter().for_each(|usage| usage.add_writes(units, now));
        let until = if state.shedding.goes_on(now) { now } else { now + state.shape.patience };
        Visit { gate: self, caller, units, until }
    }
}

impl Visit<'_> {
    /// Gives a ticket to as many of `groups` as have room, in order. None means that they are shed.
    /// `room_ahead` says how many more units the queue further on can take.
    pub async fn enter(&self, groups: &[usize], room_ahead: impl Fn() -> usize) -> Vec<Ticket> {
        let try_now = || {
            let (room_ahead, state) = (room_ahead(), &self.gate.state);
            let count = state.lock().let_in(&self.caller, groups, room_ahead, Instant::now());
            let ticket = |&units: &usize| Ticket { state: state.clone(), units };
            Vec::from_iter(groups[..count].iter().map(ticket))
        };
        let mut tickets = try_now();
        if tickets.is_empty() && !groups.is_empty() && Instant::now() < self.until {
            let in_line = async {
                let _first = self.gate.line.lock().await;
                tickets = try_now();
                while tickets.is_empty() {
                    sleep(POLL).await;
                    tickets = try_now();
                }
            };
            let mut in_line = std::pin::pin!(in_line);
            // At a high rate an election's backlog is more than the capacity, and the rest waits here.
            if timeout_at(self.until, &mut in_line).await.is_err() {
                let owed = self.gate.state.lock().stall();
                timeout_at(self.until + owed, in_line).await.ok();
            }
        }
        tickets
    }

    /// Notes that some of this request was turned away. Returns the [distance](Ticket::note_service).
    pub fn note_shed(&self) -> Duration {
        self.caller.note_shed(self.units);
        let (mut state, now) = (self.gate.state.lock(), Instant::now());
        state.shedding.note(self.weight(now), now);
        state.service()
    }

    /// Whether an earlier request of the same user may have just been turned away, wherever it came from.
    pub fn may_follow_shed(&self) -> bool {
        let now = Instant::now();
        self.gate.state.lock().shedding.has_shed_the_like_of(|| self.weight(now), now)
    }

    fn weight(&self, now: Instant) -> Weight {
        Weight { rank: self.caller.rank_in_writes(now), units: self.units }
    }
}

impl State {
    fn let_in(
        &mut self,
        caller: &Caller,
        groups: &[usize],
        room_ahead: usize,
        now: Instant,
    ) -> usize {
        let (mut room, admitted_per_s) = (self.room(room_ahead, now), self.admitted.per_s(now));
        let (mut free, kept) =
            (self.shape.capacity - self.inside(), self.shape.capacity / KEPT_FOR_LANE);
        let fits = |together: &&[usize]| {
            let (units, had_room) = (together.iter().sum(), room > 0);
            let Some(left) = free.checked_sub(units) else { return false };
            (room, free) = (room.saturating_sub(units), left);
            (had_room && free >= kept)
                || self.lane.take(caller, units, admitted_per_s, free as f64 / kept as f64, now)
        };
        let count = groups.chunks(TOGETHER).take_while(fits).map(<[_]>::len).sum();
        let units: usize = groups[..count].iter().sum();
        self.entered += units as u64;
        self.admitted.add(units, now);
        self.window.note(self.entered, self.left, now);
        count
    }

    fn service(&self) -> Duration {
        self.quickest.0.into_iter().flatten().min().unwrap_or_default()
    }

    /// How long the gate's own queue has stood still, if that may be why there is no room.
    fn stall(&self) -> Duration {
        if self.inside() > self.shape.capacity / 2 { self.window.owed() } else { Duration::ZERO }
    }

    fn inside(&self) -> usize {
        (self.entered - self.left) as usize
    }

    /// How many more units the delays allow.
    fn room(&mut self, room_ahead: usize, now: Instant) -> usize {
        if self.offered.per_s(now) <= self.shape.light_per_s {
            return usize::MAX;
        }
        let (service, is_shedding) = (self.service(), self.shedding.goes_on(now));
        let delay = self.shape.delay / if is_shedding { 2 } else { 1 };
        // Work that just misses one trip to a distant site waits for the next.
        let own = self.window.fill(delay + 2 * service, is_shedding, now);
        // What is inside will join the queue ahead, apart from what the distance always keeps on its way.
        let on_its_way = (self.admitted.per_s(now) * service.as_secs_f64()) as usize;
        own.room().min(room_ahead.saturating_sub(self.inside().saturating_sub(on_its_way)))
    }
}

impl Ticket {
    /// Reports how long the last step took, which includes no wait at this node. The quickest such
    /// time is distance and not queueing, so the gate allows for it.
    pub fn note_service(&self, took: Duration) {
        let (([newer, older], since), now) = (&mut self.state.lock().quickest, Instant::now());
        if now - *since > SERVICE_SPAN {
            (*older, *since) = (newer.take(), now);
        }
        *newer = Some(newer.unwrap_or(LONGEST_SERVICE).min(took));
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let state = &mut *self.state.lock();
        state.left += self.units as u64;
        state.window.note(state.entered, state.left, Instant::now());
    }
}

#[cfg(test)]
mod tests;
