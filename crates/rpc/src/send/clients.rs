//! When something last happened to each client.

use std::time::{Duration, Instant};

use kestrel_admission::{Caller, Client};
use parking_lot::Mutex;

use super::recent::Recent;

#[derive(Default)]
pub struct RecentClients(Mutex<Recent<Client, Instant>>);

impl RecentClients {
    pub fn note_caller(&self) {
        let (client, now) = (Caller::current().client, Instant::now());
        self.0.lock().insert(client, now);
    }

    /// Whether the current caller's client was noted less than `span` before `at`, or has been since.
    pub fn has_caller(&self, span: Duration, at: Instant) -> bool {
        let client = Caller::current().client;
        self.0.lock().get(&client).is_some_and(|noted| noted + span > at)
    }
}
