//! A quantity that callers share fairly: bytes of memory, calls in progress, or threads.
//!
//! While there is enough, a caller just takes it. Otherwise the client that has lately used least
//! of its resource goes first, and within a client the connection that has. No client may hold everything, and a
//! reserve lets small requests past whatever waits.

mod accounts;
mod allowance;

use std::{
    convert::identity,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout_at},
};

pub(crate) use self::allowance::Allowances;
use self::{
    accounts::{Accounts, Waiter},
    allowance::{Allowed, BudgetId},
};
use crate::{Caller, Client, Request, Resource};

/// The longest wait in a line whose work keeps [succeeding](Permit::note_success).
const MOVING_LINE_WAIT: Duration = Duration::from_secs(60);
/// The longest wait of a client that has just waited in vain. Its next calls would fare no better,
/// and a slow refusal makes callers send again.
const CROWDED_WAIT: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// The label of its metrics.
    pub name: &'static str,
    pub resource: Resource,
    pub capacity: usize,
    /// The most that one client may hold. A single larger request runs alone.
    pub client_share: usize,
    pub reserve: Reserve,
    /// After this in line, the answer is [`Busy`].
    pub longest_wait: Duration,
}

/// Capacity beyond [`Shape::capacity`], for connections that ask for little.
#[derive(Clone, Copy, Debug)]
pub struct Reserve {
    /// One client may have half of it.
    pub capacity: usize,
    pub per_connection: usize,
    /// If set, a connection has no claim once its score is above that for holding its part this long.
    pub longest_use: Option<Duration>,
}

impl Reserve {
    pub const NONE: Self = Self { capacity: 0, per_connection: 0, longest_use: None };

    /// This much for every connection, so that the number of connections is the bound.
    pub const fn for_each(per_connection: usize) -> Self {
        Self { capacity: usize::MAX, per_connection, longest_use: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Busy;

#[derive(Clone)]
pub struct Budget {
    accounts: Arc<Mutex<Accounts>>,
    /// With how much each connection may hold by itself, if the reserve is for each.
    allowance: Option<(BudgetId, usize)>,
}

/// A caller's part of a budget. Dropping it gives that back.
pub struct Permit(Part);

enum Part {
    Allowed { _units: Allowed },
    Counted(Box<Counted>),
}

/// A part that the budget's accounts know of.
struct Counted {
    budget: Budget,
    caller: Caller,
    units: usize,
    is_reserved: bool,
    since: Instant,
}

/// A place in line. Dropping it leaves the line.
struct Ticket<'a> {
    budget: &'a Budget,
    caller: &'a Caller,
    place: accounts::Place,
}

impl Budget {
    pub fn new(shape: Shape) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let Reserve { capacity, per_connection, .. } = shape.reserve;
        let id = (capacity == usize::MAX).then(|| NEXT_ID.fetch_add(1, Relaxed));
        let accounts = Arc::new(Mutex::new(Accounts::new(shape, id)));
        Self { accounts, allowance: id.map(|id| (id, per_connection)) }
    }

    /// Waits for the turn of its caller. [`Shape::longest_wait`] starts again whenever
    /// another call of its request gets a turn or a result, so that a batch does not starve itself.
    pub async fn take(&self, request: &Request, units: usize) -> Result<Permit, Busy> {
        self.take_for(request, units, identity).await
    }

    /// As [`Self::take`], but whoever frees the turn gives it to `start` at once. A turn that waited for
    /// its caller's task to be polled would be idle for as long as the request threads are behind, so
    /// a few turns for short work would serve almost nobody just when many ask.
    ///
    /// `start` must not block. It may have run although the answer is [`Busy`].
    pub async fn take_for<T: Send + 'static>(
        &self,
        request: &Request,
        units: usize,
        start: impl FnOnce(Permit) -> T + Send + 'static,
    ) -> Result<T, Busy> {
        let started = match self.take_if_free(request, units) {
            Some(permit) => start(permit),
            None => {
                let taking = self.take_patiently_for(request, units, start);
                Box::pin(self.wait_in_line(request, units, taking)).await?
            }
        };
        request.note_progress();
        Ok(started)
    }

    async fn wait_in_line<T>(
        &self,
        request: &Request,
        units: usize,
        taking: impl Future<Output = T>,
    ) -> Result<T, Busy> {
        let (start, mut taking) = (Instant::now(), pin!(taking));
        let (Shape { resource, longest_wait, .. }, mut since) = (self.accounts.lock().shape, start);
        let is_crowded = request.usage.was_turned_away(resource);
        let longest_wait = longest_wait.min(if is_crowded { CROWDED_WAIT } else { Duration::MAX });
        loop {
            if let Ok(taken) = timeout_at(since + longest_wait, &mut taking).await {
                return Ok(taken);
            }
            let latest = start + MOVING_LINE_WAIT.saturating_sub(longest_wait);
            let succeeded_at = self.accounts.lock().succeeded_at.map(|at| at.min(latest));
            match succeeded_at.max(request.last_progress()) {
                Some(moved_at) if moved_at > since => since = moved_at,
                _ => {
                    request.usage.note_turned_away(resource, units);
                    return Err(self.refuse());
                }
            }
        }
    }

    /// Waits until that moment, whatever [`Shape::longest_wait`] says.
    pub async fn take_until(
        &self,
        caller: &Caller,
        units: usize,
        until: std::time::Instant,
    ) -> Result<Permit, Busy> {
        timeout_at(until.into(), self.take_patiently(caller, units))
            .await
            .map_err(|_| self.refuse())
    }

    /// Waits for as long as it takes. The caller bounds how many do.
    pub async fn take_patiently(&self, caller: &Caller, units: usize) -> Permit {
        self.take_patiently_for(caller, units, identity).await
    }

    /// The same, with a `start` as in [`Self::take_for`].
    pub async fn take_patiently_for<T: Send + 'static>(
        &self,
        caller: &Caller,
        units: usize,
        start: impl FnOnce(Permit) -> T + Send + 'static,
    ) -> T {
        if let Some(permit) = self.take_allowed(caller, units) {
            return start(permit);
        }
        let (caller, (started, admitted)) = (caller.clone(), oneshot::channel());
        let place = {
            let mut accounts = self.accounts.lock();
            if let Some(is_reserved) = accounts.try_take(&caller, units) {
                drop(accounts);
                return start(self.permit(caller, units, is_reserved));
            }
            let admit = Box::new(|permit| drop(started.send(start(permit))));
            let since = Instant::now();
            let place = accounts.join(Waiter { caller: caller.clone(), units, since, admit });
            self.admit_waiters(accounts);
            place
        };
        let _ticket = Ticket { budget: self, caller: &caller, place };
        admitted.await.expect("a waiter leaves the line only with a permit, or with its ticket")
    }

    /// Takes `units` without waiting.
    pub fn try_take(&self, caller: &Caller, units: usize) -> Result<Permit, Busy> {
        self.take_if_free(caller, units).ok_or_else(|| self.refuse())
    }

    /// As [`Self::try_take`], for a caller that will otherwise wait, and so is not turned away.
    pub fn take_if_free(&self, caller: &Caller, units: usize) -> Option<Permit> {
        self.take_allowed(caller, units).or_else(|| {
            let is_reserved = self.accounts.lock().try_take(caller, units)?;
            Some(self.permit(caller.clone(), units, is_reserved))
        })
    }

    fn take_allowed(&self, caller: &Caller, units: usize) -> Option<Permit> {
        let _units = Allowed::take(&caller.connection, self.allowance?, units)?;
        Some(Permit(Part::Allowed { _units }))
    }

    /// Takes `units` if the caller's connection has a claim on the reserve, or nothing is held.
    pub fn claim(&self, caller: &Caller, units: usize) -> Option<Permit> {
        self.take_allowed(caller, units).or_else(|| {
            let is_reserved = self.accounts.lock().try_take_within(0, caller, units)?;
            Some(self.permit(caller.clone(), units, is_reserved))
        })
    }

    /// As [`Self::try_take`], for something that `client` has left here, and that no connection holds.
    pub fn try_take_as(&self, client: Client, units: usize) -> Result<Permit, Busy> {
        self.try_take(&Caller { client, ..Caller::default() }, units)
    }

    /// For bytes that wait to be read: makes room by closing connections that hoard them. If there
    /// is none even so, only what `is_due` regardless is taken, and that within an overdraft.
    pub(crate) fn take_from_hoarders(
        &self,
        caller: &Caller,
        units: usize,
        is_due: bool,
    ) -> Result<Permit, Busy> {
        if let Some(permit) = self.take_allowed(caller, units) {
            return Ok(permit);
        }
        let (caller, mut accounts) = (caller.clone(), self.accounts.lock());
        let capacity = accounts.capacity_for(&caller, units);
        if let Some(is_reserved) = accounts.try_take_within(capacity, &caller, units) {
            return Ok(self.permit(caller, units, is_reserved));
        }
        if !accounts.close_hoarders(capacity, &caller, units) && !is_due {
            drop(accounts);
            return Err(self.refuse());
        }
        accounts.charge(&caller, units, false);
        accounts.close_overdrawn(caller.client);
        Ok(self.permit(caller, units, false))
    }

    fn permit(&self, caller: Caller, units: usize, is_reserved: bool) -> Permit {
        let (budget, since) = (self.clone(), Instant::now());
        Permit(Part::Counted(Counted { budget, caller, units, is_reserved, since }.into()))
    }

    fn refuse(&self) -> Busy {
        let name = self.accounts.lock().shape.name;
        metrics::counter!("kestrel_admission_busy_total", "budget" => name).increment(1);
        Busy
    }

    fn admit_waiters(&self, mut accounts: MutexGuard<Accounts>) {
        let admitted: Vec<_> = std::iter::from_fn(|| accounts.admit_next()).collect();
        // A permit that nobody takes is dropped here, and needs the lock.
        drop(accounts);
        for Waiter { caller, units, admit, .. } in admitted {
            admit(self.permit(caller, units, false));
        }
    }
}

impl Permit {
    /// Tells those in line that what they wait for works, so that a burst is served and not refused.
    pub fn note_success(&self) {
        self.counted().inspect(|it| it.budget.accounts.lock().succeeded_at = Some(Instant::now()));
    }

    /// Whether its connection has lately kept within [`Reserve::longest_use`].
    pub fn is_light(&self) -> bool {
        self.counted().is_none_or(|it| it.budget.accounts.lock().shape.is_light(&it.caller))
    }

    /// Whether its client holds as much as `count` such permits, beyond the reserve.
    pub fn is_one_of(&self, count: usize) -> bool {
        let held = |it: &Counted| it.budget.accounts.lock().held_by(it.caller.client);
        self.counted().is_some_and(|it| !it.is_reserved && held(it) >= count * it.units)
    }

    /// Whether others wait while this one's client has at least an even share.
    pub fn is_contended(&self) -> bool {
        let is_contended = |it: &Counted| it.budget.accounts.lock().is_contended(it.caller.client);
        self.counted().is_some_and(|it| !it.is_reserved && is_contended(it))
    }

    fn counted(&self) -> Option<&Counted> {
        match &self.0 {
            Part::Allowed { .. } => None,
            Part::Counted(counted) => Some(counted),
        }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut accounts = self.budget.accounts.lock();
        accounts.release(&self.caller, self.units, self.is_reserved, self.since);
        self.budget.admit_waiters(accounts);
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        let mut accounts = self.budget.accounts.lock();
        if accounts.leave(self.caller.client, self.place).is_some() {
            self.budget.admit_waiters(accounts);
        }
    }
}

#[cfg(test)]
mod tests;
