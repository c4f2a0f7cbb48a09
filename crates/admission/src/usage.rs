//! The one record of who is heavy. Every line in this crate is ordered by it.
//!
//! Each client and each connection has a score for each of four [resources](Resource). They are not
//! added up. A line serves the lowest score first, which is fair only if waiting there lowers the
//! score: with one sum, a bank that sends much would never get a thread beside a flood of reads from
//! many addresses.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Client, Recent};

/// How long a node, and each caller that it has turned away, count as overloaded after that.
pub const SHEDDING_LASTS: Duration = Duration::from_secs(2);
/// A client that has not connected for this long is a stranger again. It outlasts a held call.
const REMEMBERED: Duration = Duration::from_secs(60);
/// The clients that a node knows at least. One that it has forgotten has asked for next to nothing.
const KNOWN_CLIENTS: usize = 1 << 17;
/// So many writes a second score as much as holding a whole share of a budget.
const WRITES_PER_SHARE_S: f64 = 131_072.0;

/// What a budget is a part of. Heavy use of one budget puts a caller behind in all those of its resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// Bytes, and whatever is counted only because it takes some, such as running calls.
    Memory,
    /// The threads for reads that take real work.
    Cpu,
    /// Reads that wait for the archive.
    SlowReads,
    /// The room in the chain or in Harrowgate, and the steps that lead there.
    Writes,
}

/// What a client, or a connection, has lately done.
#[derive(Default)]
pub(crate) struct Usage(Mutex<Record>);

#[derive(Default)]
struct Record {
    /// In clients' shares times seconds.
    scores: [Option<(f64, Instant)>; 4],
    turned_away_at: [Option<Instant>; 4],
    /// The size of the last request whose writes were turned away.
    shed_units: usize,
    /// How often it has lately connected, and when it last did.
    visits: Option<(u8, Instant)>,
    hoarded_at: Option<Instant>,
}

/// The usage of each client of a node, whether it calls the node's port or comes through a front.
#[derive(Clone, Default)]
pub struct Clients(Arc<Mutex<Recent<Client, Arc<Usage>, KNOWN_CLIENTS>>>);

impl Resource {
    /// A score fades by a factor of e in this time. Writes come in bursts, and a short memory both
    /// finds a flood of them and forgives it soon.
    fn memory(self) -> Duration {
        Duration::from_secs(if self == Self::Writes { 2 } else { 10 })
    }
}

impl Clients {
    pub(crate) fn usage_of(&self, client: Client) -> Arc<Usage> {
        self.0.lock().get_or_insert_with(client, Arc::default)
    }

    /// For one that may be refused unread, and so should push nobody out of the table.
    pub(crate) fn known(&self, client: Client) -> Option<Arc<Usage>> {
        self.0.lock().get(&client)
    }
}

impl Usage {
    pub fn score(&self, resource: Resource, now: Instant) -> f64 {
        self.0.lock().score(resource, now)
    }

    /// It has held this part of a client's share for so long. What lies far back has already faded.
    pub fn add_hold(&self, resource: Resource, share: f64, held: Duration, now: Instant) {
        self.add(resource, share * held.min(resource.memory()).as_secs_f64(), now);
    }

    /// It has asked for so many writes, whether or not it gets them.
    pub fn add_writes(&self, count: usize, now: Instant) {
        self.add(Resource::Writes, count as f64 / WRITES_PER_SHARE_S, now);
    }

    pub fn writes_per_s(&self, now: Instant) -> f64 {
        let memory = Resource::Writes.memory();
        self.score(Resource::Writes, now) * WRITES_PER_SHARE_S / memory.as_secs_f64()
    }

    fn add(&self, resource: Resource, amount: f64, now: Instant) {
        let mut record = self.0.lock();
        let score = record.score(resource, now) + amount;
        record.scores[resource as usize] = Some((score, now));
    }

    pub fn note_turned_away(&self, resource: Resource, units: usize) {
        let mut record = self.0.lock();
        record.turned_away_at[resource as usize] = Some(Instant::now());
        if resource == Resource::Writes {
            record.shed_units = units;
        }
    }

    pub fn was_turned_away(&self, resource: Resource) -> bool {
        is_within(self.0.lock().turned_away_at[resource as usize], SHEDDING_LASTS)
    }

    /// The size of its last request whose writes were turned away, if that was lately.
    pub fn shed_units(&self) -> Option<usize> {
        self.was_turned_away(Resource::Writes).then(|| self.0.lock().shed_units)
    }

    pub fn note_visit(&self) {
        let count = self.visits().saturating_add(1);
        self.0.lock().visits = Some((count, Instant::now()));
    }

    /// How many connections it has opened since it was last a stranger.
    pub fn visits(&self) -> u8 {
        self.0.lock().visits.filter(|(_, at)| at.elapsed() < REMEMBERED).map_or(0, |it| it.0)
    }

    /// One of its connections was closed for leaving its replies unread.
    pub fn note_hoarded(&self) {
        self.0.lock().hoarded_at = Some(Instant::now());
    }

    pub fn has_hoarded(&self) -> bool {
        is_within(self.0.lock().hoarded_at, REMEMBERED)
    }
}

impl Record {
    fn score(&self, resource: Resource, now: Instant) -> f64 {
        let score = self.scores[resource as usize];
        score.map_or(0.0, |(score, at)| faded(score, now - at, resource.memory()))
    }
}

pub(crate) fn faded(value: f64, passed: Duration, memory: Duration) -> f64 {
    value * (-passed.div_duration_f64(memory)).exp()
}

pub(crate) fn is_within(at: Option<Instant>, span: Duration) -> bool {
    at.is_some_and(|at| at.elapsed() < span)
}
