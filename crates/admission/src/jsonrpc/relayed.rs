//! Calls that another node has read from its own clients, and passes on.
//!
//! They take from the same budgets as any others, in the name of their client and its connection. So
//! a client gains nothing by calling through many nodes, and loses nothing by sharing one.

use std::sync::Arc;

use super::{Answer, Json, Sink, Unsent, sink::Outlet, wire};
use crate::{Budget, Caller, Client, Clients, Permit, connections::Connection};

/// Stands for a connection that another node holds.
#[derive(Clone)]
pub struct RelayedConnection {
    connection: Arc<Connection>,
    outlet: Arc<Outlet>,
}

impl RelayedConnection {
    /// `replies` counts what the other node has yet to take.
    pub fn new(clients: &Clients, replies: &Budget) -> Self {
        let connection = Connection::new(clients, Client::Unknown, false).into();
        Self { connection, outlet: Outlet::new(replies.clone()) }
    }

    /// Whether it has been closed for hoarding replies.
    pub fn is_closed(&self) -> bool {
        self.connection.closing.is_cancelled()
    }

    pub async fn closed(&self) {
        self.connection.closing.cancelled().await;
    }

    pub fn caller(&self, client: Client) -> Caller {
        Caller::new(client, self.connection.clone())
    }

    /// Counts a large reply.
    pub fn count_reply(&self, caller: &Caller, bytes: usize) -> Answer<Permit> {
        self.outlet
            .replies
            .take_from_hoarders(caller, bytes, false)
            .map_err(|_| wire::too_many_replies())
    }

    pub fn note_taken(&self, bytes: usize) {
        self.connection.wrote(bytes);
    }

    /// `deliver` must keep each [`Unsent`] until the other node has taken its message.
    pub fn sink(
        &self,
        caller: Caller,
        deliver: impl Fn(Json, Unsent) + Send + Sync + 'static,
    ) -> Sink {
        let connection = self.connection.clone();
        self.outlet.sink(caller, move |message, unsent| {
            // There is room for more only while earlier messages are being taken.
            connection.wrote(message.get().len());
            deliver(message, unsent);
        })
    }
}
