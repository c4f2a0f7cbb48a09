//! What each client and connection holds of one budget, and who is next.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Weak},
    time::Duration,
};

use tokio::{sync::oneshot, time::Instant};

use super::{Permit, Reserve, Shape};
use crate::{Caller, Client, connections::Connection};

/// Past use fades by a factor of e in this time.
const MEMORY: Duration = Duration::from_secs(10);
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
const SWEEP_FLOOR: usize = 1_024;

/// The power of two of a connection's or a client's load when it joined, and then the order of arrival.
pub type Place = (i32, u64);

pub struct Waiter {
    pub caller: Caller,
    pub units: usize,
    pub since: Instant,
    pub admit: oneshot::Sender<Permit>,
}

pub struct Accounts {
    pub shape: Shape,
    pub succeeded_at: Option<Instant>,
    /// The most that one request has taken.
    largest: usize,
    held: usize,
    reserved: usize,
    clients: HashMap<Client, ClientAccount>,
    with_waiters: BTreeMap<Place, Client>,
    /// Clients that hold anything.
    holders: usize,
    arrivals: u64,
    /// Accounts opened since idle ones were last dropped, and how many that left.
    opened: usize,
    kept: usize,
}

#[derive(Default)]
struct ClientAccount {
    usage: Usage,
    reserved: usize,
    connections: HashMap<u64, ConnectionAccount>,
    line: BTreeMap<Place, Waiter>,
    /// Its own place among the clients that wait.
    place: Option<Place>,
    /// When it last waited in vain.
    refused_at: Option<Instant>,
}

struct ConnectionAccount {
    connection: Weak<Connection>,
    /// It counts what is held of the reserve too.
    usage: Usage,
    waiting: usize,
    holding_since: Instant,
}

#[derive(Default)]
struct Usage {
    held: usize,
    /// Units times seconds, as they stood at that time.
    past: Option<(f64, Instant)>,
}

impl Usage {
    fn past(&self, now: Instant) -> f64 {
        self.past.map_or(0.0, |(used, at)| used * (-(now - at).div_duration_f64(MEMORY)).exp())
    }

    fn load(&self, asked: usize, now: Instant) -> f64 {
        self.past(now) + (self.held + asked) as f64 * EXPECTED_HOLD.as_secs_f64()
    }

    fn place(&self, asked: usize, arrival: u64) -> Place {
        (self.load(asked, Instant::now()).log2().floor() as i32, arrival)
    }

    fn record(&mut self, used: f64, now: Instant) {
        self.past = Some((self.past(now) + used, now));
    }
}

impl ConnectionAccount {
    fn is_light(&self, reserve: Reserve, now: Instant) -> bool {
        let most = |longest: Duration| reserve.per_connection as f64 * longest.as_secs_f64();
        reserve.longest_use.is_none_or(|longest| self.usage.past(now) <= most(longest))
    }
}

impl ClientAccount {
    /// Where its next waiter stands.
    fn next(&self, now: Instant) -> Option<(Place, usize)> {
        let (&(class, _), oldest) = self.line.first_key_value()?;
        let mut equals = self.line.range(..=(class, u64::MAX));
        let next = if now - oldest.since > STALE_LINE { equals.next_back() } else { equals.next() };
        next.map(|(place, waiter)| (*place, waiter.units))
    }
}

impl Accounts {
    pub fn new(shape: Shape) -> Self {
        let (clients, with_waiters, succeeded_at, largest) = Default::default();
        let (held, reserved, holders, arrivals, opened, kept) = Default::default();
        Self {
            shape,
            succeeded_at,
            largest,
            held,
            reserved,
            clients,
            with_waiters,
            holders,
            arrivals,
            opened,
            kept,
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
        let (Shape { client_share, reserve, .. }, now) = (self.shape, Instant::now());
        let (held, reserved, is_awaited) = (self.held, self.reserved, self.next(now).is_some());
        let client = self.open(caller);
        let has_room = !is_awaited
            && client.line.is_empty()
            && fits(held, units, capacity)
            && fits(client.usage.held, units, client_share);
        let own = &client.connections[&caller.connection.id];
        let has_claim = || {
            own.usage.held + own.waiting + units <= reserve.per_connection
                && reserved + units <= reserve.capacity
                && client.reserved + units <= reserve.capacity / 2
                && own.is_light(reserve, now)
        };
        (has_room || has_claim()).then(|| self.charge(caller, units, !has_room))?;
        Some(!has_room)
    }

    pub fn charge(&mut self, caller: &Caller, units: usize, is_reserved: bool) {
        self.largest = self.largest.max(units);
        let client = self.open(caller);
        let own = client.connections.get_mut(&caller.connection.id).expect("it was opened");
        if own.usage.held == 0 {
            own.holding_since = Instant::now();
        }
        own.usage.held += units;
        if is_reserved {
            client.reserved += units;
            self.reserved += units;
        } else {
            client.usage.held += units;
            self.holders += usize::from(units > 0 && client.usage.held == units);
            self.held += units;
        }
    }

    pub fn release(&mut self, caller: &Caller, units: usize, is_reserved: bool, since: Instant) {
        let (client, now) = (self.open(caller), Instant::now());
        let own = client.connections.get_mut(&caller.connection.id).expect("it was opened");
        let used = units as f64 * (now - since).as_secs_f64();
        own.usage.held -= units;
        own.usage.record(used, now);
        client.usage.record(used, now);
        if is_reserved {
            client.reserved -= units;
            self.reserved -= units;
        } else {
            client.usage.held -= units;
            self.holders -= usize::from(units > 0 && client.usage.held == 0);
            self.held -= units;
        }
    }

    pub fn join(&mut self, waiter: Waiter) -> Place {
        self.arrivals += 1;
        let (name, arrival, client) =
            (waiter.caller.client, self.arrivals, self.open(&waiter.caller));
        let own = client.connections.get_mut(&waiter.caller.connection.id).expect("it was opened");
        own.waiting += waiter.units;
        let place = own.usage.place(own.waiting, arrival);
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
        let place = first.map(|((_, arrival), waiter)| client.usage.place(waiter.units, *arrival));
        std::mem::replace(&mut client.place, place).map(|old| self.with_waiters.remove(&old));
        self.with_waiters.extend(place.map(|place| (place, name)));
    }

    pub fn leave(&mut self, name: Client, place: Place) -> Option<Waiter> {
        let client = self.clients.get_mut(&name)?;
        let waiter = client.line.remove(&place)?;
        client.connections.get_mut(&waiter.caller.connection.id)?.waiting -= waiter.units;
        if client.line.is_empty() {
            self.line_up(name);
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
            let (place, units) = client.next(now)?;
            fits(client.usage.held, units, self.shape.client_share)
                .then(|| (client.usage.load(units, now), (*name, place, units)))
        });
        let by_load_and_arrival = |a: &(f64, (Client, Place, usize)), b: &(f64, (_, Place, _))| {
            a.0.total_cmp(&b.0).then(a.1.1.cmp(&b.1.1))
        };
        ready.take(CONTENDERS).min_by(by_load_and_arrival).map(|(_, next)| next)
    }

    pub fn refused_at(&self, client: Client) -> Option<Instant> {
        self.clients.get(&client)?.refused_at
    }

    pub fn note_refused(&mut self, client: Client) {
        self.clients.entry(client).and_modify(|it| it.refused_at = Some(Instant::now()));
    }

    pub fn is_light(&mut self, caller: &Caller) -> bool {
        let reserve = self.shape.reserve;
        self.open(caller).connections[&caller.connection.id].is_light(reserve, Instant::now())
    }

    pub fn held_by(&self, client: Client) -> usize {
        self.clients.get(&client).map_or(0, |client| client.usage.held)
    }

    pub fn is_contended(&self, client: Client) -> bool {
        let held = self.held_by(client);
        !self.with_waiters.is_empty() && held.saturating_mul(self.holders) >= self.held
    }

    /// How much of the replies everybody may hold, if this caller is to get `units` more.
    pub fn capacity_for(&self, caller: &Caller, units: usize) -> usize {
        let Shape { capacity, client_share, .. } = self.shape;
        let held = self.clients.get(&caller.client).map_or(0, |client| client.usage.held);
        let is_large = held + units > client_share / LARGE_BATCH_SHARE;
        match is_large && caller.connection.is_making_a_batch() {
            true => capacity - capacity / HEADROOM_SHARE,
            false => capacity,
        }
    }

    /// Closes connections of the caller's client if that is over its share, and otherwise of the
    /// client that holds most. Returns whether `units` will fit once they are gone.
    pub fn close_hoarders(&self, capacity: usize, caller: &Caller, units: usize) -> bool {
        let (own, now) = (&self.clients[&caller.client], Instant::now());
        let over_share = (own.usage.held + units).saturating_sub(self.shape.client_share);
        let mut lacking = over_share.max((self.held + units).saturating_sub(capacity));
        let heaviest = || self.clients.values().max_by_key(|client| client.usage.held);
        let client = (over_share == 0).then(heaviest).flatten().unwrap_or(own);
        let is_unfair = client.usage.held > 2 * (own.usage.held + units);
        let is_large_batch = capacity < self.shape.capacity;
        let mut hoarders: Vec<_> = (client.connections.values())
            .filter(|it| it.usage.held > self.shape.reserve.per_connection)
            .filter_map(|it| {
                let connection = it.connection.upgrade()?;
                let past_reserve = it.usage.held - self.shape.reserve.per_connection;
                let unread_since = connection.unread_since(past_reserve, it.holding_since);
                let stalled = unread_since.map_or(Duration::ZERO, |since| now - since.min(now));
                // Batches that took one another's room as they grew would never end.
                let is_unfair = is_unfair && (unread_since.is_some() || !is_large_batch);
                let is_leaving = connection.closing.is_cancelled();
                (is_leaving || is_unfair || stalled >= STALLED).then_some((
                    (is_leaving, stalled),
                    it.usage.held,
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
        let own = &self.clients[&name];
        let (mut excess, clients) = match excess(own.usage.held, self.shape.client_share) {
            Some(excess) => (excess, vec![own]),
            None => match excess(self.held, self.shape.capacity) {
                Some(excess) => (excess, self.clients.values().collect()),
                None => return,
            },
        };
        let mut holders = Vec::new();
        for client in clients {
            let large = |it: &&ConnectionAccount| it.usage.held > self.shape.reserve.per_connection;
            holders.extend(client.connections.values().filter(large).filter_map(|it| {
                let connection = it.connection.upgrade()?;
                let rank = (connection.closing.is_cancelled(), client.usage.held, it.usage.held);
                Some((rank, connection))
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

    fn open(&mut self, caller: &Caller) -> &mut ClientAccount {
        if self.opened > self.kept.max(SWEEP_FLOOR) {
            self.sweep();
        }
        let client = self.clients.entry(caller.client).or_default();
        client.connections.entry(caller.connection.id).or_insert_with(|| {
            self.opened += 1;
            let (connection, holding_since) = (Arc::downgrade(&caller.connection), Instant::now());
            ConnectionAccount { connection, usage: Usage::default(), waiting: 0, holding_since }
        });
        client
    }

    /// Drops the accounts of connections that have closed, and of those that have long been idle.
    fn sweep(&mut self) {
        let now = Instant::now();
        self.clients.retain(|_, client| {
            client.connections.retain(|_, it| {
                let is_recent = it.usage.past.is_none_or(|(_, at)| now - at < MEMORY);
                it.usage.held + it.waiting > 0 || (is_recent && it.connection.strong_count() > 0)
            });
            !client.connections.is_empty()
        });
        self.kept = self.clients.values().map(|client| client.connections.len()).sum();
        self.opened = 0;
    }
}

fn fits(held: usize, units: usize, limit: usize) -> bool {
    held == 0 || held + units <= limit
}
