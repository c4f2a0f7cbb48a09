//! The clients on one connection of a trusted proxy.
//!
//! Each has a lane, which the budgets take for a connection of its own. So one client's use, its
//! unread replies and its eviction are never another's.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use crate::{Client, connections::Connection};

/// A lane lasts while its client has a stream open.
#[derive(Default)]
pub struct Lanes(HashMap<Client, Weak<Connection>>);

impl Lanes {
    pub fn of(&mut self, client: Client, proxy: &Connection) -> Arc<Connection> {
        if let Some(lane) = self.0.get(&client).and_then(Weak::upgrade) {
            return lane;
        }
        // A lane's memory is freed only here, and a map that has just been swept is at most half full.
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, lane| lane.strong_count() > 0);
            self.0.reserve(self.0.len());
        }
        let lane = Arc::new(Connection::new(&proxy.clients, client, false));
        lane.note_http2();
        self.0.insert(client, Arc::downgrade(&lane));
        lane
    }
}
