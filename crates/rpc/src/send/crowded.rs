//! The clients whose good sends have lately found no room at this node.
//!
//! Such a client's later nonces can only wait for the missing ones, and a line that has not cleared
//! will not clear for it now. So it is turned away early. Its flood changes nothing for other clients.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use kestrel_admission::{Caller, Client};
use parking_lot::Mutex;

const REMEMBERED: Duration = Duration::from_secs(5);
/// Further clients are treated as if they had found room.
const MOST_CLIENTS: usize = 4_096;

#[derive(Default)]
pub struct Crowded(Mutex<HashMap<Client, Instant>>);

impl Crowded {
    /// Notes the current caller's client.
    pub fn note(&self, now: Instant) {
        let (client, mut until) = (Caller::current().client, self.0.lock());
        if until.len() >= MOST_CLIENTS {
            until.retain(|_, until| *until > now);
        }
        if until.len() < MOST_CLIENTS || until.contains_key(&client) {
            until.insert(client, now + REMEMBERED);
        }
    }

    pub fn has_caller(&self, now: Instant) -> bool {
        let until = self.0.lock();
        !until.is_empty() && until.get(&Caller::current().client).is_some_and(|until| *until > now)
    }
}
