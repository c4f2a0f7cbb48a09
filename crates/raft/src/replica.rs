//! The handle through which a role uses its group.
#![allow(clippy::todo, unused_variables)]

use bytes::Bytes;
use tokio::sync::watch;

use crate::{Error, Fatal, Machine, ReadTables, Rows, Table};

/// How far this replica has applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    /// The index of the last Raft entry.
    pub index: u64,
    /// The time that the last command was applied at.
    pub now_ms: u64,
}

/// What a replica may do right now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// It leads, and a quorum has just confirmed that.
    pub leading: bool,
    /// It has started and not yet rejoined, so it must not answer clients.
    pub recovering: bool,
    /// It has rejoined, and is or has just heard from a leader that has a quorum.
    pub in_touch: bool,
    /// The name of the node that seems to lead.
    pub leader: Option<String>,
}

/// The tables as they were at one moment.
pub struct View;

impl ReadTables for View {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        todo!()
    }
    fn range(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Rows<'_> {
        todo!()
    }
}

/// One member of a group. Clones share it.
pub struct Replica<M: Machine>(std::marker::PhantomData<fn() -> M>);

impl<M: Machine> Clone for Replica<M> {
    fn clone(&self) -> Self {
        Self(self.0)
    }
}

impl<M: Machine> Replica<M> {
    /// Replicates a command and returns its reply. Only the leader takes it.
    pub async fn propose(&self, command: M::Command) -> Result<M::Reply, Error> {
        todo!()
    }

    /// Like [`Replica::propose`], on any replica: forwards to the leader and retries through
    /// elections for a few seconds. The command may be applied twice, so it must be idempotent.
    pub async fn submit(&self, command: M::Command) -> Result<M::Reply, Error> {
        todo!()
    }

    /// Returns once this replica has applied everything acknowledged before the call, so that the
    /// next read is linearizable. Concurrent callers share one round trip.
    pub async fn barrier(&self) -> Result<(), Error> {
        todo!()
    }

    /// Reads the machine and its tables between two commands. Applying waits for `reader`, so
    /// keep it short and use [`Replica::view`] for history.
    pub fn read<T>(&self, reader: impl FnOnce(&M, &dyn ReadTables) -> T) -> T {
        todo!()
    }

    /// The tables as of now, for reads that take long. Applying does not wait for it.
    pub fn view(&self) -> View {
        todo!()
    }

    /// Changes after each batch of commands.
    pub fn applied(&self) -> watch::Receiver<Applied> {
        todo!()
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        todo!()
    }

    /// Waits until the replica has to stop, which must end the node.
    pub async fn failed(&self) -> Fatal {
        todo!()
    }
}
