//! Lets new work begin only as fast as the request threads get through what they have.
//!
//! A payment takes a few dozen turns on those threads, and each waits behind all that is ready to run.
//! With no bound on how many begin, every turn gets slower, the node's own feeds included, until no
//! payment ends in time. A bound on those in progress would also count the ones that wait for a far or
//! absent store. So a place here is held only for one trip through the threads' queue.
//!
//! The line is long enough for the pause that each block brings. Once a wait has been in vain it is
//! kept to half of that, and whoever finds it full is turned away at once, or takes the place of a
//! heavier caller. Places come free all the time while anybody waits, so no waiter needs a timer.
//!
//! A caller that asks again only once it has its answer can instead be [slowed down](Turnstile::join).

use std::{
    collections::{BTreeMap, VecDeque},
    future::poll_fn,
    sync::Arc,
    task::Poll,
    time::Duration,
};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::oneshot, task::spawn_blocking, time::Instant};

use crate::{Busy, Caller, SHEDDING_LASTS, gate::Rate, usage::is_within};

const PLACES_PER_THREAD: usize = 32;
/// The places come free in this many groups, so that each call need not send a task round.
const GROUPS: usize = 2;

/// For each payment that is shed further on, this many are turned away here. So about one in nine of those
/// that do not fit gets as far as its send, and a send that is repeated soon gets in.
const TURNED_AWAY_PER_SHED: usize = 8;
/// They are turned away within this time or not at all.
const OWED_TIME: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Turnstile(Arc<Shared>);

struct Shared {
    /// The places in a group.
    group: usize,
    longest_wait: Duration,
    refusals: metrics::Counter,
    line: Mutex<Line>,
}

#[derive(Default)]
struct Line {
    /// The places that are taken, and how many of those have yet to set out on their trip.
    taken: usize,
    gathered: usize,
    /// By the callers' ranks, and then by arrival. No queue here is empty.
    waiting: BTreeMap<u8, VecDeque<Waiter>>,
    length: usize,
    passed: Rate,
    refused_at: Option<Instant>,
    /// By the ranks of callers who were shed further on: how many are yet to be turned away, and since when.
    owed: BTreeMap<u8, (usize, Instant)>,
    backlog: Option<Backlog>,
}

/// Work that will soon be done, so that callers do better to wait for it than to be turned away.
#[derive(Clone, Copy)]
pub struct Backlog {
    pub until: Instant,
    pub longest_wait: Duration,
    pub most_waiting: usize,
}

/// Dropping it turns its call away.
struct Waiter {
    since: Instant,
    admit: oneshot::Sender<()>,
}

impl Turnstile {
    pub fn new(name: &'static str, longest_wait: Duration) -> Self {
        let group = PLACES_PER_THREAD * Handle::current().metrics().num_workers() / GROUPS;
        let refusals = metrics::counter!("kestrel_admission_busy_total", "budget" => name);
        Self(Arc::new(Shared { group, longest_wait, refusals, line: Mutex::default() }))
    }

    /// Whether a call has lately been turned away.
    pub fn is_shedding(&self) -> bool {
        is_within(self.0.line.lock().refused_at, SHEDDING_LASTS)
    }

    /// What `caller` began here has found no room further on. The next few who are no lighter are turned away.
    pub fn note_shed(&self, caller: &Caller) {
        let (rank, now) = (caller.rank(), Instant::now());
        let line = &mut *self.0.line.lock();
        line.owed.entry(rank).or_insert((0, now)).0 += TURNED_AWAY_PER_SHED;
        line.refused_at = Some(now);
    }

    pub fn outlast(&self, backlog: Backlog) {
        self.0.line.lock().backlog = Some(backlog);
    }

    pub async fn pass(&self, caller: &Caller) -> Result<(), Busy> {
        let passed = match self.0.arrive(caller, true) {
            Ok(Some(admitted)) => admitted.await.or(Err(Busy)),
            at_once => at_once.map(drop),
        };
        passed.inspect_err(|_| self.0.refusals.increment(1))
    }

    /// Turns nobody away. Unless the call may go on at once, it gives what ends with its turn, or else
    /// with the longest wait. The caller bounds how many wait.
    pub fn join(&self, caller: &Caller) -> Option<impl Future<Output = ()> + use<>> {
        let admitted = self.0.arrive(caller, false).ok()??;
        Some(async { _ = admitted.await })
    }
}

impl Shared {
    /// Gives what to wait for, unless the call may pass at once.
    fn arrive(
        self: &Arc<Self>,
        caller: &Caller,
        may_refuse: bool,
    ) -> Result<Option<oneshot::Receiver<()>>, Busy> {
        let now = Instant::now();
        caller.usages().iter().for_each(|usage| usage.add_writes(1, now));
        let line = &mut *self.line.lock();
        if may_refuse && !line.owed.is_empty() && line.take_owed(caller.rank(), now) {
            line.refused_at = Some(now);
            return Err(Busy);
        }
        if line.taken < GROUPS * self.group {
            self.take_place(line, now);
            return Ok(None);
        }
        let rank = caller.rank();
        if may_refuse && self.is_full(line, now) {
            line.refused_at = Some(now);
            line.waiting.last_key_value().filter(|(last, _)| **last > rank).ok_or(Busy)?;
            line.pop_last();
        }
        let (admit, admitted) = oneshot::channel();
        line.waiting.entry(rank).or_default().push_back(Waiter { since: now, admit });
        line.length += 1;
        Ok(Some(admitted))
    }

    /// Until somebody has waited in vain, only the budget for calls bounds the line.
    fn is_full(&self, line: &Line, now: Instant) -> bool {
        if let Some(backlog) = line.backlog.filter(|it| now < it.until) {
            return line.length >= backlog.most_waiting;
        }
        let served_in_time = line.passed.per_s(now) * self.longest_wait.as_secs_f64() / 2.0;
        is_within(line.refused_at, SHEDDING_LASTS)
            && line.length >= (served_in_time as usize).max(GROUPS * self.group)
    }

    fn take_place(self: &Arc<Self>, line: &mut Line, now: Instant) {
        (line.taken, line.gathered) = (line.taken + 1, (line.gathered + 1) % self.group);
        if line.gathered == 0 {
            line.passed.add(self.group, now);
            let shared = self.clone();
            // A task from another thread joins the back of the threads' common queue, which goes before
            // their own. One that wakes itself joins the back of its thread's.
            let mut is_woken = false;
            let trip = poll_fn(move |context| match std::mem::replace(&mut is_woken, true) {
                true => Poll::Ready(()),
                false => {
                    context.waker().wake_by_ref();
                    Poll::Pending
                }
            });
            spawn_blocking(|| tokio::spawn(trip.map(move |()| shared.end_trip())));
        }
    }

    fn end_trip(self: &Arc<Self>) {
        let (line, now) = (&mut *self.line.lock(), Instant::now());
        line.taken -= self.group;
        let backlog = line.backlog.filter(|it| now < it.until);
        let longest_wait = backlog.map_or(self.longest_wait, |it| it.longest_wait);
        line.expire(|waiter| now - waiter.since >= longest_wait, now);
        while line.taken < GROUPS * self.group
            && let Some(Waiter { admit, .. }) = line.pop_first()
        {
            // It fails if the client has hung up.
            if admit.send(()).is_ok() {
                self.take_place(line, now);
            }
        }
    }
}

impl Line {
    /// Whether a caller of this rank is to be turned away for another who was shed.
    fn take_owed(&mut self, rank: u8, now: Instant) -> bool {
        self.owed.retain(|_, (count, since)| *count > 0 && now - *since < OWED_TIME);
        // Two of a kind can lie on either side of a doubling.
        self.owed.range_mut(..=rank + 1).next_back().map(|(_, (count, _))| *count -= 1).is_some()
    }

    fn pop_first(&mut self) -> Option<Waiter> {
        let mut queue = self.waiting.first_entry()?;
        self.length -= 1;
        if queue.get().len() > 1 { queue.get_mut().pop_front() } else { queue.remove().pop_front() }
    }

    fn pop_last(&mut self) -> Option<Waiter> {
        let mut queue = self.waiting.last_entry()?;
        self.length -= 1;
        if queue.get().len() > 1 { queue.get_mut().pop_back() } else { queue.remove().pop_back() }
    }

    fn expire(&mut self, is_overdue: impl Fn(&Waiter) -> bool, now: Instant) {
        self.waiting.retain(|_, queue| {
            while queue.pop_front_if(|waiter| is_overdue(waiter)).is_some() {
                (self.length, self.refused_at) = (self.length - 1, Some(now));
            }
            !queue.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::BoxFuture};

    use super::*;

    const WAIT: Duration = Duration::from_secs(60);

    /// Those that get no answer at once, up to the first that is turned away.
    fn crowd<'a>(
        turnstile: &'a Turnstile,
        caller: &'a Caller,
        count: usize,
    ) -> Vec<BoxFuture<'a, Result<(), Busy>>> {
        let mut waiting = Vec::new();
        for _ in 0..count {
            let mut passing = turnstile.pass(caller).boxed();
            match (&mut passing).now_or_never() {
                Some(Err(Busy)) => break,
                Some(Ok(())) => {}
                None => waiting.push(passing),
            }
        }
        waiting
    }

    #[tokio::test]
    async fn only_so_many_pass_until_the_thread_has_got_through_its_queue() {
        let turnstile = Turnstile::new("test", WAIT);
        let at_once =
            std::iter::from_fn(|| turnstile.pass(&Caller::default()).now_or_never()).take(1_000);
        assert_eq!(at_once.count(), PLACES_PER_THREAD);
        for _ in 0..10 * PLACES_PER_THREAD {
            assert_eq!(turnstile.pass(&Caller::default()).await, Ok(()));
        }
    }

    #[tokio::test]
    async fn a_burst_waits_and_is_served_whole() {
        let (turnstile, caller) = (Turnstile::new("test", WAIT), Caller::default());
        let waiting = crowd(&turnstile, &caller, 5_000);
        assert_eq!(waiting.len(), 5_000 - PLACES_PER_THREAD);
        assert!(futures::future::join_all(waiting).await.iter().all(Result::is_ok));
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_wait_in_vain_a_full_line_refuses_at_once_but_takes_a_lighter_caller() {
        let turnstile = Turnstile::new("test", Duration::ZERO);
        let [heavy, light] = [1, 2].map(Caller::of_token);
        let late = crowd(&turnstile, &heavy, 1_000).pop().unwrap();
        assert_eq!(late.await, Err(Busy));

        let mut waiting = crowd(&turnstile, &heavy, 1_000);
        assert_eq!(waiting.len(), PLACES_PER_THREAD);
        assert_eq!(crowd(&turnstile, &light, 1).len(), 1);
        assert_eq!(waiting.pop().unwrap().now_or_never(), Some(Err(Busy)));
        assert!(waiting.iter_mut().all(|it| it.now_or_never().is_none()));
    }

    #[tokio::test(start_paused = true)]
    async fn those_who_only_join_wait_however_long_the_line_is_and_all_go_on() {
        let (turnstile, caller) = (Turnstile::new("test", Duration::ZERO), Caller::default());
        for _ in 0..2 {
            let waiting = Vec::from_iter((0..1_000).filter_map(|_| turnstile.join(&caller)));
            assert!(waiting.len() >= 1_000 - PLACES_PER_THREAD);
            futures::future::join_all(waiting).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_shed_send_turns_a_few_of_its_kind_away_for_a_moment_and_no_lighter_caller() {
        let turnstile = Turnstile::new("test", WAIT);
        let [heavy, light] = [1, 2].map(Caller::of_token);
        heavy.usages().iter().for_each(|usage| usage.add_writes(10_000, Instant::now()));
        turnstile.note_shed(&heavy);
        assert_eq!(turnstile.pass(&light).await, Ok(()));
        for _ in 0..TURNED_AWAY_PER_SHED {
            assert_eq!(turnstile.pass(&heavy).await, Err(Busy));
        }
        assert_eq!(turnstile.pass(&heavy).await, Ok(()));
        turnstile.note_shed(&heavy);
        tokio::time::advance(OWED_TIME).await;
        assert_eq!(turnstile.pass(&heavy).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_bounded_line_outlasts_a_backlog_and_is_short_again_after_it() {
        let (turnstile, caller) = (Turnstile::new("test", Duration::ZERO), Caller::default());
        let until = Instant::now() + WAIT;
        turnstile.outlast(Backlog { until, longest_wait: WAIT, most_waiting: 500 });
        let waiting = crowd(&turnstile, &caller, 1_000);
        assert_eq!(waiting.len(), 500);
        assert!(futures::future::join_all(waiting).await.iter().all(Result::is_ok));
        tokio::time::advance(WAIT).await;
        assert_eq!(crowd(&turnstile, &caller, 1_000).pop().unwrap().await, Err(Busy));
    }

    #[tokio::test]
    async fn calls_whose_clients_have_hung_up_take_no_place() {
        let (turnstile, caller) = (Turnstile::new("test", WAIT), Caller::default());
        drop(crowd(&turnstile, &caller, 10_000));
        assert_eq!(turnstile.pass(&caller).await, Ok(()));
        assert!(turnstile.0.line.lock().passed.per_s(Instant::now()) < 100.0);
    }

    #[tokio::test]
    async fn a_light_caller_passes_before_those_of_a_heavy_one_that_came_first() {
        let turnstile = Turnstile::new("test", WAIT);
        let [heavy, light] = [1, 2].map(Caller::of_token);
        let last = crowd(&turnstile, &heavy, 100_000);
        assert_eq!(turnstile.pass(&light).await, Ok(()));
        assert!(last.into_iter().next_back().unwrap().now_or_never().is_none());
    }
}
