//! What each client and connection holds of one budget, and who is next. An account lasts only while
//! it holds or waits, since its past is in its [`Usage`].

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use tokio::time::Instant;

use super::{Permit, Shape, allowance::BudgetId};
use crate::{Caller, Client, connections::Connection, usage::Usage};

/// What is held or asked for counts as if it would be held for this long.
const EXPECTED_HOLD: Duration = Duration::from_millis(10);
/// A line whose oldest has waited this long is served newest first, because that caller is the
/// likeliest to be waiting still.
pub const STALE_LINE: Duration = Duration::from_millis(250);
/// A connection that has read nothing for this long is hoarding what it holds.
pub const STALLED: Duration = Duration::from_secs(1);
/// Replies that cannot be withheld may pass a limit by this fraction of it.
const OVERDRAFT_SHARE: usize = 4;
/// A batch is large once its client holds this fraction of its share of the replies.
const LARGE_BATCH_SHARE: usize = 16;
/// Large batches leave this fraction of the replies to others.
const HEADROOM_SHARE: usize = 4;
/// How many of the waiting clients are weighed for each turn, so that a turn costs no more in a crowd.
/// They are those that were lightest when they joined the line, or last had a turn.
const CONTENDERS: usize = 16;

/// The power of two of a connection's or a client's load when it joined, and then the order of arrival.
pub type Place = (i32, u64);

pub struct Waiter {
    pub caller: Caller,
    pub units: usize,
    pub since: Instant,
    pub admit: Box<dyn FnOnce(Permit) + Send>,
}

pub struct Accounts {
    pub shape: Shape,
    pub succeeded_at: Option<Instant>,
    /// If the connections count its reserve themselves.
    id: Option<BudgetId>,
    /// The most that one request has taken.
    largest: usize,
    held: usize,
    reserved: usize,
    clients: HashMap<Client, ClientAccount>,
    with_waiters: BTreeMap<Place, Client>,
    /// Clients that hold anything.
    holders: usize,
    arrivals: u64,
}

#[derive(Default)]
struct ClientAccount {
    held: usize,
    reserved: usize,
    connections: HashMap<u64, ConnectionAccount>,
    line: BTreeMap<Place, Waiter>,
    /// Its own place among the clients that wait.
    place: Option<Place>,
}

struct ConnectionAccount {
    connection: Arc<Connection>,
    /// It counts what is held of the reserve too.
    held: usize,
    waiting: usize,
    holding_since: Instant,
}

impl Shape {
    fn share(&self, units: usize) -> f64 {
        units as f64 / self.client_share as f64
    }

    /// The score of one who has this `usage`, and holds or asks for so many units.
    fn load(&self, usage: &Usage, units: usize, now: Instant) -> f64 {
        usage.score(self.resource, now) + self.share(units) * EXPECTED_HOLD.as_secs_f64()
    }

    fn place(&self, usage: &Usage, units: usize, arrival: u64) -> Place {
        let in_units = self.load(usage, units, Instant::now()) * self.client_share as f64;
        (in_units.log2().floor() as i32, arrival)
    }

    /// Whether the caller's connection has lately kept within its part of the reserve.
    pub(super) fn is_light(&self, caller: &Caller) -> bool {
        self.reserve.longest_use.is_none_or(|longest| {
            caller.connection.usage.score(self.resource, Instant::now())
                <= self.share(self.reserve.per_connection) * longest.as_secs_f64()
        })
    }
}

impl ClientAccount {
    fn open(&mut self, caller: &Caller) -> &mut ConnectionAccount {
        self.connections.entry(caller.connection.id).or_insert_with(|| {
            let (connection, holding_since) = (caller.connection.clone(), Instant::now());
            ConnectionAccount { connection, held: 0, waiting: 0, holding_since }
        })
    }

    /// Drops the account of the caller's connection, if it has nothing. Returns whether this one can go too.
    fn close_if_idle(&mut self, caller: &Caller) -> bool {
        let id = caller.connection.id;
        if self.connections.get(&id).is_some_and(|it| it.held + it.waiting == 0) {
            self.connections.remove(&id);
        }
        self.connections.is_empty() && self.line.is_empty()
    }

    /// Its next waiter, and where that stands.
    fn next(&self, now: Instant) -> Option<(&Place, &Waiter)> {
        let (&(class, _), oldest) = self.line.first_key_value()?;
        let mut equals = self.line.range(..=(class, u64::MAX));
        if now - oldest.since > STALE_LINE { equals.next_back() } else { equals.next() }
    }
}

impl Accounts {
    pub fn new(shape: Shape, id: Option<BudgetId>) -> Self {
        let (clients, with_waiters, succeeded_at, largest) = Default::default();
        let (held, reserved, holders, arrivals) = Default::default();
        Self {
            shape,
            succeeded_at,
            id,
            largest,
            held,
            reserved,
            clients,
            with_waiters,
            holders,
            arrivals,
        }
    }

    /// Takes `units` if that passes nobody. Returns whether they are from the reserve.
    pub fn try_take(&mut self, caller: &Caller, units: usize) -> Option<bool> {
        self.try_take_within(self.shape.capacity, caller, units)
    }

    pub fn try_take_within(
        &mut self,
        capacity: usize,
        caller: &Caller,
        units: usize,
    ) -> Option<bool> {
        let Shape { client_share, reserve, .. } = self.shape;
        let is_awaited = !self.with_waiters.is_empty() && self.next(Instant::now()).is_some();
        let client = self.clients.get(&caller.client);
        let has_room = !is_awaited
            && fits(self.held, units, capacity)
            && client.is_none_or(|it| it.line.is_empty() && fits(it.held, units, client_share));
        let has_claim = || {
            let own = client.and_then(|it| it.connections.get(&caller.connection.id));
            self.id.is_none()
                && own.map_or(0, |it| it.held + it.waiting) + units <= reserve.per_connection
                && self.reserved + units <= reserve.capacity
                && client.map_or(0, |it| it.reserved) + units <= reserve.capacity / 2
                && self.shape.is_light(caller)
        };
        (has_room || has_claim()).then(|| self.charge(caller, units, !has_room))?;
        Some(!has_room)
    }

    pub fn charge(&mut self, caller: &Caller, units: usize, is_reserved: bool) {
        if units == 0 {
            return;
        }
        self.largest = self.largest.max(units);
        let client = self.clients.entry(caller.client).or_default();
        let own = client.open(caller);
        if own.held == 0 {
            own.holding_since = Instant::now();
        }
        own.held += units;
        if is_reserved {
            client.reserved += units;
            self.reserved += units;
        } else {
            self.holders += usize::from(client.held == 0);
            client.held += units;
            self.held += units;
        }
    }

    pub fn release(&mut self, caller: &Caller, units: usize, is_reserved: bool, since: Instant) {
        if units == 0 {
            return;
        }
        let (share, now) = (self.shape.share(units), Instant::now());
        for usage in caller.usages() {
            usage.add_hold(self.shape.resource, share, now - since, now);
        }
        let client = self.clients.get_mut(&caller.client).expect("it holds them");
        client.open(caller).held -= units;
        if is_reserved {
            client.reserved -= units;
            self.reserved -= units;
        } else {
            client.held -= units;
            self.holders -= usize::from(client.held == 0);
            self.held -= units;
        }
        if client.close_if_idle(caller) {
            self.clients.remove(&caller.client);
        }
    }

    pub fn join(&mut self, waiter: Waiter) -> Place {
        self.arrivals += 1;
        let name = waiter.caller.client;
        let client = self.clients.entry(name).or_default();
        let own = client.open(&waiter.caller);
        own.waiting += waiter.units;
        let place = self.shape.place(&own.connection.usage, own.held + own.waiting, self.arrivals);
        client.line.insert(place, waiter);
        if client.place.is_none() {
            self.line_up(name);
        }
        place
    }

    /// Gives a client a new place among those that wait, or none if it has no waiter.
    fn line_up(&mut self, name: Client) {
        let Some(client) = self.clients.get_mut(&name) else { return };
        let first = client.line.first_key_value();
        let place = first.map(|((_, arrival), waiter)| {
            self.shape.place(&waiter.caller.usage, client.held + waiter.units, *arrival)
        });
        std::mem::replace(&mut client.place, place).map(|old| self.with_waiters.remove(&old));
        self.with_waiters.extend(place.map(|place| (place, name)));
    }

    pub fn leave(&mut self, name: Client, place: Place) -> Option<Waiter> {
        let client = self.clients.get_mut(&name)?;
        let waiter = client.line.remove(&place)?;
        client.open(&waiter.caller).waiting -= waiter.units;
        let is_idle = client.close_if_idle(&waiter.caller);
        if client.line.is_empty() {
            self.line_up(name);
        }
        if is_idle {
            self.clients.remove(&name);
        }
        Some(waiter)
    }

    /// Charges the next waiter, if there is room for it. Nobody overtakes one that does not fit.
    pub fn admit_next(&mut self) -> Option<Waiter> {
        let (client, place, units) = self.next(Instant::now())?;
        let waiter =
            fits(self.held, units, self.shape.capacity).then(|| self.leave(client, place))??;
        self.charge(&waiter.caller, units, false);
        self.line_up(client);
        Some(waiter)
    }

    /// The first waiter of the client with the least load, among those that are within their share.
    fn next(&self, now: Instant) -> Option<(Client, Place, usize)> {
        let ready = self.with_waiters.values().filter_map(|name| {
            let client = &self.clients[name];
            let (place, Waiter { caller, units, .. }) = client.next(now)?;
            let load = || self.shape.load(&caller.usage, client.held + units, now);
            fits(client.held, *units, self.shape.client_share)
                .then(|| (load(), (*name, *place, *units)))
        });
        let by_load_and_arrival = |a: &(f64, (Client, Place, usize)), b: &(f64, (_, Place, _))| {
            a.0.total_cmp(&b.0).then(a.1.1.cmp(&b.1.1))
        };
        ready.take(CONTENDERS).min_by(by_load_and_arrival).map(|(_, next)| next)
    }

    pub fn held_by(&self, client: Client) -> usize {
        self.clients.get(&client).map_or(0, |client| client.held)
    }

    pub fn is_contended(&self, client: Client) -> bool {
        let held = self.held_by(client);
        !self.with_waiters.is_empty() && held.saturating_mul(self.holders) >= self.held
    }

    /// How much of the replies everybody may hold, if this caller is to get `units` more.
    pub fn capacity_for(&self, caller: &Caller, units: usize) -> usize {
        let Shape { capacity, client_share, .. } = self.shape;
        let held = self.clients.get(&caller.client).map_or(0, |client| client.held);
        let is_large = held + units > client_share / LARGE_BATCH_SHARE;
        match is_large && caller.connection.is_making_a_batch() {
            true => capacity - capacity / HEADROOM_SHARE,
            false => capacity,
        }
    }

    /// Closes connections of the caller's client if that is over its share, and otherwise of the
    /// client that holds most. Returns whether `units` will fit once they are gone.
    pub fn close_hoarders(&self, capacity: usize, caller: &Caller, units: usize) -> bool {
        let (none, now) = (ClientAccount::default(), Instant::now());
        let own = self.clients.get(&caller.client).unwrap_or(&none);
        let over_share = (own.held + units).saturating_sub(self.shape.client_share);
        let mut lacking = over_share.max((self.held + units).saturating_sub(capacity));
        let heaviest = || self.clients.values().max_by_key(|client| client.held);
        let client = (over_share == 0).then(heaviest).flatten().unwrap_or(own);
        let is_unfair = client.held > 2 * (own.held + units);
        let is_large_batch = capacity < self.shape.capacity;
        let mut hoarders: Vec<_> = (client.connections.values())
            .filter_map(|it| {
                let (connection, past_reserve) = (&it.connection, self.past_reserve(it)?);
                let unread_since = connection.unread_since(past_reserve, it.holding_since);
                let stalled = unread_since.map_or(Duration::ZERO, |since| now - since.min(now));
                // Batches that took one another's room as they grew would never end.
                let is_unfair = is_unfair && (unread_since.is_some() || !is_large_batch);
                let is_leaving = connection.closing.is_cancelled();
                (is_leaving || is_unfair || stalled >= STALLED).then_some((
                    (is_leaving, stalled),
                    it.held,
                    connection,
                ))
            })
            .collect();
        hoarders.sort_by_key(|(rank, ..)| *rank);
        while lacking > 0
            && let Some((_, held, connection)) = hoarders.pop()
        {
            connection.close_as_hoarder();
            lacking = lacking.saturating_sub(held);
        }
        lacking == 0
    }

    /// If `name`, or else the node, is past its overdraft, closes the connections that hold most,
    /// however fast they read, until it is back within its limit.
    pub fn close_overdrawn(&self, name: Client) {
        let excess = |held: usize, limit: usize| {
            (held > limit.max(self.largest) + limit / OVERDRAFT_SHARE).then(|| held - limit)
        };
        let Some(own) = self.clients.get(&name) else { return };
        let (mut excess, clients) = match excess(own.held, self.shape.client_share) {
            Some(excess) => (excess, vec![own]),
            None => match excess(self.held, self.shape.capacity) {
                Some(excess) => (excess, self.clients.values().collect()),
                None => return,
            },
        };
        let mut holders = Vec::new();
        for client in clients {
            let large = |it: &&ConnectionAccount| self.past_reserve(it).is_some();
            holders.extend(client.connections.values().filter(large).map(|it| {
                ((it.connection.closing.is_cancelled(), client.held, it.held), &it.connection)
            }));
        }
        holders.sort_by_key(|(rank, _)| *rank);
        while excess > 0
            && let Some(((.., held), connection)) = holders.pop()
        {
            connection.close_as_hoarder();
            excess = excess.saturating_sub(held);
        }
    }

    /// What it holds beyond its connection's part of the reserve, if anything.
    fn past_reserve(&self, account: &ConnectionAccount) -> Option<usize> {
        let allowed = self.id.map_or(0, |id| account.connection.allowances.held(id));
        (account.held + allowed).checked_sub(self.shape.reserve.per_connection).filter(|it| *it > 0)
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.clients.is_empty() && self.with_waiters.is_empty()
    }
}

fn fits(held: usize, units: usize, limit: usize) -> bool {
    held == 0 || held + units <= limit
}
