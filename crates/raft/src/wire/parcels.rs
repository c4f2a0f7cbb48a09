//! Carries large appends beside their stream.
//!
//! One connection cannot carry the log's full rate between machines, and Raft's thread has no time to
//! encode and encrypt it for every follower. So a large append travels as a *parcel*, on [one](super::lanes)
//! of several connections, which the node's pool serves. The stream carries a ticket in its
//! place, and so keeps the order.

use std::{collections::HashMap, sync::Arc, time::Duration};

use kestrel_net::{Net, Peer, Progress};
use kestrel_protocol::Role;
use openraft::raft::AppendEntriesRequest;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Notify, Semaphore, oneshot},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use super::{
    calls::{Append, Parcel},
    lanes::{CONNECTIONS, Lanes},
};
use crate::{
    store::log::Log,
    types::{Types, command_bytes},
};

/// Routine entries reach this size at about 14 MB/s. Below that, one connection is enough and cheaper.
const LEAST_PARCEL_BYTES: usize = 128 << 10;
/// For each follower. It covers 300 ms at 100 MB/s.
const BYTES_IN_FLIGHT: usize = 32 << 20;
/// How long all the parcels for one member may stand still, neither arriving nor being taken.
const PARCEL_LIMIT: Duration = Duration::from_secs(10);

type Request = AppendEntriesRequest<Types>;

/// The leader's side. Clones share the connections.
#[derive(Clone)]
pub struct Carriers {
    net: Net,
    pub pool: Handle,
    by_member: Arc<Mutex<HashMap<String, Arc<Carrier>>>>,
}

/// The connections to one member.
pub struct Carrier {
    connections: [Peer; CONNECTIONS],
    lanes: Mutex<Lanes>,
    /// Of all its parcels, since each waits for its share of the link and then for its turn.
    pub progress: Progress,
    room: Arc<Semaphore>,
    pool: Handle,
}

impl Carriers {
    /// Parcels are sent from the caller's runtime.
    pub fn new(net: Net) -> Self {
        Self { net, pool: Handle::current(), by_member: Arc::default() }
    }

    pub fn to(&self, member: &str) -> Arc<Carrier> {
        let new = || Carrier {
            connections: std::array::from_fn(|_| self.net.peer(member).for_bulk()),
            lanes: Mutex::default(),
            progress: Progress::default(),
            room: Semaphore::new(BYTES_IN_FLIGHT).into(),
            pool: self.pool.clone(),
        };
        self.by_member.lock().entry(member.to_owned()).or_insert_with(|| new().into()).clone()
    }

    /// Keeps the connections to the other replicas ready for the day that this one leads.
    pub async fn keep_warm(self, group: Role, log: Log) -> ! {
        let peers = |name: &str| self.to(name).connections.to_vec();
        self.net.clone().keep_warm_to_lead(group, peers, move || log.appended_bytes()).await
    }

    /// Whether some member has had more of a parcel within `time`.
    pub fn have_moved_within(&self, time: Duration) -> bool {
        self.by_member.lock().values().any(|carrier| carrier.progress.has_moved_within(time))
    }

    /// The connection on which a call to `member` waits as long as the next append would.
    pub fn like_an_append(&self, member: &str) -> Peer {
        let carrier = self.by_member.lock().get(member).cloned();
        let busy = carrier.and_then(|carrier| {
            let lanes = carrier.lanes.lock();
            let place = lanes.best(LEAST_PARCEL_BYTES, Instant::now());
            lanes.is_busy(place).then(|| carrier.connections[place].clone())
        });
        busy.unwrap_or_else(|| self.net.peer(member))
    }
}

impl Carrier {
    /// What the stream carries for `request`. A parcel that is lost cancels the `stream`, and the
    /// stream's end calls its parcels back.
    pub async fn send(self: Arc<Self>, request: Request, stream: CancellationToken) -> Append {
        let bytes: usize = request.entries.iter().map(command_bytes).sum();
        if bytes < LEAST_PARCEL_BYTES {
            return Append::Here(request);
        }
        let room = self.room.clone().acquire_many_owned(bytes.min(BYTES_IN_FLIGHT) as u32).await;
        let (ticket, sent) = (rand::random(), self.lanes.lock().send(bytes, Instant::now()));
        self.pool.clone().spawn(async move {
            let (peer, parcel) = (&self.connections[sent.place], Parcel(ticket, request));
            let mut on_its_way = Some(sent);
            let mut end = |arrived| {
                if on_its_way.take().is_some_and(|sent| self.lanes.lock().ended(sent, arrived)) {
                    peer.redial();
                }
            };
            let arrived = || end(Some(Instant::now()));
            let call = peer.call_as_part(&parcel, PARCEL_LIMIT, &self.progress, arrived);
            if let Some(Err(_)) = stream.run_until_cancelled(call).await {
                stream.cancel();
            }
            end(None);
            drop(room);
        });
        Append::Ticket(ticket)
    }
}

/// The follower's side: parcels that wait for their turn in a stream.
#[derive(Default)]
pub struct Arrivals {
    waiting: Mutex<HashMap<u64, (Request, oneshot::Sender<()>)>>,
    arrived: Notify,
}

struct Waiting<'a>(&'a Arrivals, u64);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}

impl Arrivals {
    /// Keeps a parcel until it is taken, or its sender gives up. So the sender's bound holds here.
    pub async fn keep(&self, Parcel(ticket, request): Parcel) {
        let ((taken, is_taken), _waiting) = (oneshot::channel(), Waiting(self, ticket));
        self.waiting.lock().insert(ticket, (request, taken));
        self.arrived.notify_waiters();
        is_taken.await.ok();
    }

    /// Waits for as long as the stream lasts, which the sender ends if the parcel is lost.
    pub async fn open(&self, append: Append) -> Request {
        let ticket = match append {
            Append::Here(request) => return request,
            Append::Ticket(ticket) => ticket,
        };
        loop {
            let arrived = self.arrived.notified();
            if let Some((request, _taken)) = self.waiting.lock().remove(&ticket) {
                return request;
            }
            arrived.await;
        }
    }
}
