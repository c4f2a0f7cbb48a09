//! Where a replica gets what its own files lack: from the other replicas, or from the archive.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_archive::Archive;
use kestrel_machine::runs::Object;
use kestrel_net::{Net, Peer, blocking, threads};
use kestrel_node::Node;
use kestrel_protocol::{Role, call};
use serde::{Deserialize, Serialize};
use tokio::runtime::{Handle, RuntimeFlavor};

use crate::{RunFolder, archived::object_name, file::is_object};

/// After this a read turns to the archive.
const BLOCK_LIMIT: Duration = Duration::from_secs(1);
const OBJECT_LIMIT: Duration = Duration::from_secs(30);
/// An outline is the largest object, and takes about this much for ten terabytes of rows.
const MOST_BYTES: u32 = 96 << 20;
/// The kind of an error of the archive that says nothing about any object.
pub(crate) const OUTAGE: io::ErrorKind = io::ErrorKind::HostUnreachable;

/// Reads some of a run's file, unchecked. The reply is empty if the replica lacks that.
#[derive(Clone, Serialize, Deserialize)]
struct ReadRun {
    id: u64,
    offset: u64,
    len: u32,
}
call!(ReadRun => Bytes, "/cold/ReadRun", &[Role::Log, Role::Ledger]);

pub struct Remote {
    /// The group's part of it.
    archive: Option<Archive>,
    group: Option<(Net, Role)>,
    /// Where fetches run. A replica's has threads of its own, which no read that waits can take.
    runtime: Handle,
}

impl Remote {
    /// For tables that are being rebuilt, and belong to no group. A read that fails spoils them.
    pub fn archive(archive: Archive) -> Self {
        Self { archive: Some(archive), group: None, runtime: Handle::current() }
    }

    /// For a replica, whose reads wait for as long as it takes. It also serves the other replicas.
    pub fn join(node: &Node, folder: &Arc<RunFolder>) -> io::Result<()> {
        let archive = node.open_archive().map_err(io::Error::other)?;
        let archive = archive.map(|it| it.part(&node.role.to_string()).apart());
        let group = Some((node.net.clone(), node.role));
        folder.fetch_from(Self { archive, group, runtime: threads::single("cold")? });
        let folder = Arc::downgrade(folder);
        node.net.handle(move |_, ReadRun { id, offset, len }| {
            let run = folder.upgrade().and_then(|it| it.find(id)).filter(|_| len <= MOST_BYTES);
            async move {
                Ok(blocking(move || run?.read_if_written(offset, len)).await.unwrap_or_default())
            }
        });
        Ok(())
    }

    pub(crate) fn runtime(&self) -> Handle {
        self.runtime.clone()
    }

    pub(crate) fn is_patient(&self) -> bool {
        self.group.is_some()
    }

    fn peers(&self) -> Vec<Peer> {
        let Some((net, role)) = &self.group else { return Vec::new() };
        let topology = net.topology();
        let others = topology.of_role(*role).filter(|node| node.name != net.name());
        others.map(|node| net.peer(&node.name)).collect()
    }

    /// What `check` makes of the first answer that passes it. Replicas are trusted not to lie.
    pub(crate) async fn block(
        &self,
        id: u64,
        (offset, len): (u64, u32),
        check: impl Fn(Bytes) -> Option<Bytes>,
    ) -> Option<Bytes> {
        let ask =
            |peer: Peer| async move { peer.call(&ReadRun { id, offset, len }, BLOCK_LIMIT).await };
        let mut answers = FuturesUnordered::from_iter(self.peers().into_iter().map(ask));
        while let Some(answer) = answers.next().await {
            if let Some(content) = answer.ok().and_then(&check) {
                return Some(content);
            }
        }
        None
    }

    /// From the archive. An error of the kind `NotFound` means that it has lost the object.
    pub(crate) async fn fetch(
        &self,
        name: &str,
        size: u64,
        check: impl Fn(Bytes) -> Option<Bytes> + Clone + Send + 'static,
    ) -> io::Result<Bytes> {
        let archive = self.archive.as_ref();
        let archive = archive.ok_or(io::Error::other("this replica's config names no archive"))?;
        archive.fetch(name, size, check).await.map_err(|error| match error.is_loss() {
            true => io::Error::new(io::ErrorKind::NotFound, error),
            false => io::Error::new(OUTAGE, error),
        })
    }

    /// As [`Self::fetch`], which spares the other replicas, or else from one of those.
    pub(crate) async fn object(&self, id: u64, object: Object) -> io::Result<Bytes> {
        let check = move |bytes: Bytes| Some(bytes).filter(|it| is_object(object, it));
        let error = match self.fetch(&object_name(id, object), object.len.into(), check).await {
            Ok(bytes) => return Ok(bytes),
            Err(error) => error,
        };
        let call = ReadRun { id, offset: object.offset, len: object.len };
        for peer in self.peers() {
            if let Ok(bytes) = peer.for_bulk().call(&call, OBJECT_LIMIT).await
                && let Some(bytes) = blocking(move || check(bytes)).await
            {
                return Ok(bytes);
            }
        }
        Err(error)
    }

    /// Runs `work` for a caller that cannot await it, on any thread. Whoever answers a call uses
    /// [`Lookups`](crate::Lookups) instead, since this thread is lost until the row comes.
    pub(crate) fn wait<T: Send + 'static>(
        &self,
        work: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        metrics::counter!("kestrel_raft_cold_waits_total").increment(1);
        let (sender, result) = std::sync::mpsc::channel();
        self.runtime.spawn(async move { sender.send(work.await).ok() });
        leaving_runtime(|| result.recv()).map_err(io::Error::other)?
    }
}

/// A worker that blocks must first hand its other tasks over, since it may be waiting for one of them.
pub(crate) fn leaving_runtime<T>(wait: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(wait),
        _ => wait(),
    }
}
