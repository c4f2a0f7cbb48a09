//! The way past a full gate, for those who ask for least.
//!
//! It is one token bucket. The less a caller has lately asked for, the deeper it may reach into it.
//! So the level settles where the heavier callers find nothing, and what lies below is always there
//! for the lighter ones. That orders any number of callers with no queue, and at a constant cost.

use std::time::Duration;

use tokio::time::Instant;

use super::Visitor;
use crate::{Caller, Client, Recent};

/// The lane carries this share of all that the gate lets in. It is below 1, so a gate that stays
/// full lets in less and less.
const SHARE: f64 = 0.5;
const LEAST_PER_S: f64 = 500.0;
/// A full bucket holds the lane's rate for this long.
const DEPTH: Duration = Duration::from_secs(2);
/// Rates are told apart up to two to the power of this.
const DOUBLINGS: f64 = 20.0;
/// How much more a client's rate counts than its connection's, so that opening more gains little.
const CLIENT_WEIGHT: f64 = 3.0;

pub struct Lane {
    /// From 0 to 1, as it stood at that time.
    level: (f64, Instant),
    /// A client that it forgets has asked for next to nothing.
    clients: Recent<Client, Visitor>,
}

impl Lane {
    pub fn new(now: Instant) -> Self {
        Self { level: (1.0, now), clients: Recent::default() }
    }

    /// Changes what is known of a caller's client, and of its connection.
    pub fn note(&mut self, caller: &Caller, change: impl Fn(&mut Visitor)) {
        let mut client = self.client(caller.client);
        change(&mut client);
        self.clients.insert(caller.client, client);
        change(&mut caller.connection.at_gate.lock());
    }

    pub fn client(&self, client: Client) -> Visitor {
        self.clients.get(&client).unwrap_or_default()
    }

    /// The level below which a caller may not take, from 0 to 1.
    fn rank(&self, caller: &Caller, now: Instant) -> f64 {
        let client = self.client(caller.client).offered.per_s(now);
        let connection = caller.connection.at_gate.lock().offered.per_s(now);
        let scaled = |per_s: f64| ((1.0 + per_s).log2() / DOUBLINGS).min(1.0);
        (CLIENT_WEIGHT * scaled(client) + scaled(connection)) / (CLIENT_WEIGHT + 1.0)
    }

    /// `room` is the share of the gate's room for the lane that would be left. That too goes by rank.
    pub fn take(
        &mut self,
        caller: &Caller,
        units: usize,
        admitted_per_s: f64,
        room: f64,
        now: Instant,
    ) -> bool {
        let ((level, at), rank) = (self.level, self.rank(caller, now));
        let level = (level + (now - at).div_duration_f64(DEPTH)).min(1.0);
        let depth = (SHARE * admitted_per_s).max(LEAST_PER_S) * DEPTH.as_secs_f64();
        let rest = level - units as f64 / depth;
        let fits = rest.min(room) >= rank;
        if fits {
            self.level = (rest, now);
        }
        fits
    }
}
