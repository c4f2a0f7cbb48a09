//! Decides whether to take work before anything is spent on it.
//!
//! Work is let in while the queues ahead of it are short in time: the gate's own, which ends when a
//! [`Ticket`] is dropped, and one further on that the caller measures. Each has a [`Window`].
//!
//! While they are full, callers that ask for little still get in through a [`Lane`]. The others
//! first wait a moment, in the order of their arrival, since a queue also fills in an election or a
//! burst. Once such a wait has been in vain, the gate is shedding, and turns all but one away at once.
//! `journal/the-gate-when-a-site-is-lost.md` has the figures.

mod lane;
mod rate;
mod resends;
mod shedding;
mod shortfall;
mod window;

use std::{pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

pub(crate) use self::rate::Rate;
use self::{
    lane::Lane,
    shedding::{Shedding, Weight},
};
pub use self::{
    resends::{Called, Full, Resends},
    shedding::FAR_SMALLER,
    window::{Fill, Window},
};
use crate::Caller;

/// This many groups of a request get in together or not at all. A request is answered whole, so if
/// each got a little in, all that are shed would wait for that, and their callers would send again.
pub const TOGETHER: usize = 16;
/// One in this many units of the capacity can be had only through the lane.
const KEPT_FOR_LANE: usize = 16;
/// How often the first in line looks for room.
const POLL: Duration = Duration::from_millis(5);
/// The quickest service is taken from between one and two spans of this length.
const SERVICE_SPAN: Duration = Duration::from_millis(2_500);
/// A service that takes longer than this is itself taken for a queue.
const LONGEST_SERVICE: Duration = Duration::from_secs(2);
/// A stall is forgotten once no request has waited for this long. Those that did have been served by then.
const STALL_MEMORY: Duration = Duration::from_secs(3);
/// How much longer the sends of a client that has a line may queue. Its resends keep the request threads busy whether they
/// get in or not, so shedding more of them would not shorten the wait.
const LINES_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub struct GateShape {
    /// How long work may queue between the gate and the end of its ticket. While the gate is
    /// shedding it allows half of that, since the queue then stands and does not just peak.
    pub delay: Duration,
    /// How long a request may wait for room.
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
    /// The units that were served, and the same times the services that each waited for.
    services: [Rate; 2],
    offered: Rate,
    admitted: Rate,
    lane: Lane,
    shedding: Shedding,
    /// The requests that wait for room.
    waiting: usize,
    /// The longest standstill of the gate's own queue that they have met, and when one last waited.
    stall: (Duration, Instant),
}

/// A request that waits for room.
struct Waiter<'a>(&'a Mutex<State>);

/// One request at the gate.
pub struct Visit<'a> {
    gate: &'a Gate,
    caller: Caller,
    units: usize,
    until: Instant,
    extra_delay: Duration,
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
            services: Default::default(),
            offered: Rate::default(),
            admitted: Rate::default(),
            lane: Lane::new(now),
            shedding: Shedding::default(),
            waiting: 0,
            stall: (Duration::ZERO, now),
        };
        Self { state: Arc::new(state.into()), line: Default::default() }
    }

    /// Notes that `caller` asks for so many units.
    pub fn arrive(&self, caller: &Caller, units: usize) -> Visit<'_> {
        let (caller, mut state, now) = (caller.clone(), self.state.lock(), Instant::now());
        state.offered.add(units, now);
        caller.usages().iter().for_each(|usage| usage.add_writes(units, now));
        Visit {
            gate: self,
            caller,
            units,
            until: now + state.shape.patience,
            extra_delay: Duration::ZERO,
        }
    }

    /// Whether a line's work would get in at once. `room_ahead` is as for [`Visit::enter`].
    pub fn has_spare_room(&self, room_ahead: usize) -> bool {
        let state = &mut *self.state.lock();
        let is_open = state.waiting == 0 && state.inside() < state.shape.capacity / 2;
        is_open && state.room(room_ahead, LINES_DELAY, Instant::now()) > 0
    }

    /// About how long work takes that gets in while the gate is shedding.
    pub fn time_inside(&self) -> Duration {
        self.state.lock().allowance(true, Instant::now())
    }

    /// The work now goes elsewhere, so its earlier [services](Ticket::note_service) say nothing of the distance.
    pub fn forget_distance(&self) {
        self.state.lock().quickest = ([None; 2], Instant::now());
    }
}

impl Visit<'_> {
    /// For a client that [has a line](Resends::has_line).
    pub fn in_line(self) -> Self {
        Self { extra_delay: LINES_DELAY, ..self }
    }

    /// Gives a ticket to as many of `groups` as have room, in order. None means that they are shed.
    /// `room_ahead` says how many more units the queue further on can take.
    pub async fn enter(&self, groups: &[usize], room_ahead: impl Fn() -> usize) -> Vec<Ticket> {
        let try_now = |is_first: bool| {
            let (room_ahead, shared) = (room_ahead(), &self.gate.state);
            let mut state = shared.lock();
            // Whoever passes those that wait makes their wait longer, until it is in vain.
            let room_ahead = if is_first || state.waiting == 0 { room_ahead } else { 0 };
            let now = Instant::now();
            let room = state.room(room_ahead, self.extra_delay, now);
            let count = state.let_in(&self.caller, groups, room, now);
            let ticket = |&units: &usize| Ticket { state: shared.clone(), units };
            Vec::from_iter(groups[..count].iter().map(ticket))
        };
        let mut tickets = try_now(false);
        if tickets.is_empty()
            && !groups.is_empty()
            && let Some(_waiter) = Waiter::join(&self.gate.state)
        {
            let mut in_line = pin!(async {
                let _first = self.gate.line.lock().await;
                tickets = try_now(true);
                while tickets.is_empty() {
                    sleep(POLL).await;
                    tickets = try_now(true);
                }
            });
            let mut until = self.until;
            while timeout_at(until, &mut in_line).await.is_err() {
                until = self.until + self.stall();
                if until <= Instant::now() {
                    break;
                }
            }
        }
        tickets
    }

    /// How much longer than usual work may wait, because it is behind the backlog of a stall.
    pub fn stall(&self) -> Duration {
        self.gate.state.lock().stall(Instant::now())
    }

    /// How long one [service](Ticket::note_service) takes at best.
    pub fn distance(&self) -> Duration {
        self.gate.state.lock().service()
    }

    /// Notes that some of this request was turned away.
    pub fn note_shed(&self) {
        self.caller.note_shed(self.units);
        let (mut state, now) = (self.gate.state.lock(), Instant::now());
        if !state.shedding.goes_on(now) {
            let (own, service, stall) = (state.fill(now), state.service(), state.stall(now));
            tracing::info!(?own, ?service, ?stall, "the gate has begun to shed");
        }
        state.shedding.note(self.weight(now), now);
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

impl<'a> Waiter<'a> {
    /// While the gate is shedding, only one may wait. Without that one, a request that is larger than the
    /// window would always be cut short, and so keep the gate shedding.
    fn join(shared: &'a Mutex<State>) -> Option<Self> {
        let state = &mut *shared.lock();
        (state.waiting == 0 || !state.shedding.goes_on(Instant::now())).then(|| {
            state.waiting += 1;
            Self(shared)
        })
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.lock().waiting -= 1;
    }
}

impl State {
    fn let_in(
        &mut self,
        caller: &Caller,
        groups: &[usize],
        mut room: usize,
        now: Instant,
    ) -> usize {
        let admitted_per_s = self.admitted.per_s(now);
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

    /// An overload has no excuse, so shedding ends it.
    fn stall(&self, now: Instant) -> Duration {
        let (stall, waited_at) = self.stall;
        let is_over = now - waited_at > STALL_MEMORY || self.shedding.goes_on(now);
        if is_over { Duration::ZERO } else { stall }
    }

    fn inside(&self) -> usize {
        (self.entered - self.left) as usize
    }

    /// How many more units the delays allow.
    fn room(&mut self, room_ahead: usize, extra_delay: Duration, now: Instant) -> usize {
        if self.offered.per_s(now) <= self.shape.light_per_s {
            return usize::MAX;
        }
        let own = self.fill(now);
        if self.waiting > 0 {
            // The queue also falls short of its pace while it is starved for the sake of the one ahead.
            let is_full = own.room() == 0 || self.inside() > self.shape.capacity / 2;
            let owed = if is_full { self.window.owed() } else { Duration::ZERO };
            self.stall = (owed.max(self.stall(now)), now);
        }
        // What is inside will join the queue ahead, apart from what the distance always keeps on its way.
        let on_its_way = (self.admitted.per_s(now) * self.service().as_secs_f64()) as usize;
        let extra = (self.admitted.per_s(now) * extra_delay.as_secs_f64()) as usize;
        let own = Fill { limit: own.limit.saturating_add(extra), ..own };
        own.room().min(room_ahead.saturating_sub(self.inside().saturating_sub(on_its_way + extra)))
    }

    /// How the gate's own queue stands.
    fn fill(&mut self, now: Instant) -> Fill {
        let is_shedding = self.shedding.goes_on(now);
        self.window.fill(self.allowance(is_shedding, now), is_shedding, now)
    }

    /// How long work may hold its ticket.
    fn allowance(&self, is_shedding: bool, now: Instant) -> Duration {
        let [units, waited_for] = self.services.map(|it| it.per_s(now));
        // Both rates fade to zero at an idle gate, and not at the same moment.
        let mean = waited_for / units.max(1.0);
        // Work that just misses one trip to a distant site waits for the next.
        let services = mean.max(1.0) + 1.0;
        self.shape.delay / if is_shedding { 2 } else { 1 } + self.service().mul_f64(services)
    }
}

impl Ticket {
    /// Reports how long the last step took, which includes no wait at this node, and how many such steps
    /// the work had to take or wait for in a row. The quickest is distance and not queueing, so the gate
    /// allows for that many of those.
    pub fn note_service(&self, took: Duration, in_a_row: usize) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let ([newer, older], since) = &mut state.quickest;
        if now - *since > SERVICE_SPAN {
            (*older, *since) = (newer.take(), now);
        }
        *newer = Some(newer.unwrap_or(LONGEST_SERVICE).min(took));
        state.services[0].add(self.units, now);
        state.services[1].add(self.units * in_a_row, now);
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
