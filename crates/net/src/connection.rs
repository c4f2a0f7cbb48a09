//! Many calls on one stream of bytes.
//!
//! A small call is two frames out and one back. Its caller and its handler put frames straight into
//! the connection's buffer, and one task writes all that has gathered there at once.
//! `journal/frames-in-place-of-grpc.md` says why this is not HTTP/2.
//!
//! | Module | Job |
//! | --- | --- |
//! | `frame` | the format |
//! | `exchange` | sends and receives the messages of one call, within its window |
//! | `driver` | the task that has the socket, and notices when the other end has gone |

mod driver;
mod exchange;
mod frame;
mod intake;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    task::Waker,
};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::AbortHandle,
};
use tokio_util::task::AbortOnDropHandle;

pub use self::{
    driver::{End, Keepalive},
    exchange::Exchange,
    frame::Kind,
    intake::Intake,
};
use crate::CallError;

/// Calls in progress on one connection. Further ones wait at the caller.
const MAX_CALLS: usize = 8192;
/// How far a sender may be ahead of the reader of its call. It covers 100 ms at 80 MB/s, and a call
/// that is not being read holds up no other.
const WINDOW_BYTES: usize = 8 << 20;
/// With this much yet to be written, senders wait, in the order in which they came.
const BUFFER_BYTES: usize = 256 << 10;

pub struct Connection {
    state: Mutex<State>,
    /// What is left of [`BUFFER_BYTES`].
    room: Semaphore,
    writer: AtomicWaker,
    /// For requests that are sent whole, one after the other.
    pub turn: tokio::sync::Mutex<()>,
    /// Only a callee has one, since a caller chooses how many calls it makes.
    intake: Option<Intake>,
}

#[derive(Default)]
struct State {
    unwritten: Vec<u8>,
    /// The room that those frames have taken.
    taken_bytes: usize,
    /// All the room that frames have ever taken.
    sent_bytes: u64,
    calls: BTreeMap<u64, Call>,
    /// How many calls this end has opened.
    opened: u64,
    leader: Option<Arc<str>>,
    closed: Option<CallError>,
}

#[derive(Default)]
struct Call {
    unread: VecDeque<(Kind, Vec<u8>)>,
    /// What counts against the window in each direction.
    sent_bytes: usize,
    received_bytes: usize,
    held: intake::Held,
    /// The other end has sent its last frame.
    has_ended: bool,
    reader: Option<Waker>,
    /// Those that wait for credit.
    senders: Vec<Waker>,
    handler: Option<AbortHandle>,
}

impl Call {
    fn wakers(&mut self) -> impl Iterator<Item = Waker> + use<> {
        self.reader.take().into_iter().chain(std::mem::take(&mut self.senders))
    }
}

impl State {
    fn push(&mut self, kind: Kind, call: u64, bytes: &[u8]) {
        frame::write(&mut self.unwritten, kind, call, bytes);
    }

    fn why_ended(&self) -> CallError {
        self.closed.clone().unwrap_or_else(|| CallError::InDoubt("the call was given up".into()))
    }
}

impl Connection {
    pub fn new() -> Arc<Self> {
        Self::with_intake(None)
    }

    pub fn with_intake(intake: Option<Intake>) -> Arc<Self> {
        let (state, writer, turn) = Default::default();
        Arc::new(Self { state, room: Semaphore::new(BUFFER_BYTES), writer, turn, intake })
    }

    pub fn is_closed(&self) -> bool {
        self.room.is_closed()
    }

    /// The leader that the callee last named.
    pub fn leader(&self) -> Option<Arc<str>> {
        self.state.lock().leader.clone()
    }

    /// Names `leader` ahead of the next reply, if that is news.
    pub fn name_leader(&self, leader: &Option<Arc<str>>) {
        let mut state = self.state.lock();
        if state.leader != *leader {
            state.leader = leader.clone();
            state.push(Kind::Leader, 0, leader.as_deref().unwrap_or_default().as_bytes());
        }
    }

    pub fn sent_bytes(&self) -> u64 {
        self.state.lock().sent_bytes
    }

    /// Sends this many bytes, rounded up to a frame's, which the other end ignores.
    pub async fn pad(&self, bytes: usize) -> Result<(), CallError> {
        static ZEROS: [u8; 16 << 10] = [0; _];
        for _ in 0..bytes.div_ceil(ZEROS.len()) {
            self.write(frame::weight(ZEROS.len()), |it| it.push(Kind::Pong, 0, &ZEROS)).await?;
        }
        Ok(())
    }

    /// Waits for room for frames of this weight, which `push` then adds.
    async fn write<T>(
        &self,
        weight: usize,
        push: impl FnOnce(&mut State) -> T,
    ) -> Result<T, CallError> {
        let room = self.room.acquire_many(weight as u32).await;
        let mut state = self.state.lock();
        room.ok().filter(|_| state.closed.is_none()).ok_or_else(|| state.why_ended())?.forget();
        state.taken_bytes += weight;
        state.sent_bytes += weight as u64;
        let pushed = push(&mut state);
        drop(state);
        self.writer.wake();
        Ok(pushed)
    }

    /// For the small frames that cannot wait for room. Each kind is bounded by what causes it.
    fn write_now(&self, kind: Kind, call: u64, bytes: &[u8]) {
        self.state.lock().push(kind, call, bytes);
        self.writer.wake();
    }

    /// Ends a call at this end, for all who use it.
    fn remove(&self, call: u64) -> Option<Call> {
        let mut call = self.state.lock().calls.remove(&call)?;
        call.wakers().for_each(Waker::wake);
        Some(call)
    }

    /// Stops the handlers. Callers get what has arrived for them, and then the first such error.
    fn close(&self, error: CallError) {
        let mut state = self.state.lock();
        state.closed.get_or_insert(error);
        let wakers = Vec::from_iter(state.calls.values_mut().flat_map(Call::wakers));
        let handlers = Vec::from_iter(state.calls.values_mut().filter_map(|it| it.handler.take()));
        drop(state);
        self.room.close();
        handlers.iter().for_each(AbortHandle::abort);
        wakers.into_iter().for_each(Waker::wake);
    }
}

/// The calling end. The socket closes once this and all its calls have been dropped.
pub struct Client {
    pub connection: Arc<Connection>,
    places: Arc<Semaphore>,
    _driver: AbortOnDropHandle<()>,
}

/// A call that this end has made. Dropping it gives the call up.
pub struct Outgoing {
    pub exchange: Exchange,
    _place: OwnedSemaphorePermit,
    _client: Arc<Client>,
}

impl Client {
    /// `drive` calls [`Connection::drive`].
    pub fn spawn<F>(drive: impl FnOnce(Arc<Connection>) -> F) -> Arc<Self>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (connection, places) = (Connection::new(), Semaphore::new(MAX_CALLS).into());
        let _driver = AbortOnDropHandle::new(tokio::spawn(drive(connection.clone())));
        Arc::new(Self { connection, places, _driver })
    }

    /// Begins a call. Its `request` leaves in the same write if it fits a frame, and is then taken.
    pub async fn open(
        self: &Arc<Self>,
        head: &[u8],
        request: &mut Option<&[u8]>,
    ) -> Result<Outgoing, CallError> {
        let _place = self.places.clone().acquire_owned().await.expect("it is never closed");
        let request = request.take_if(|request| request.len() <= frame::FRAME_BYTES);
        let sent_bytes = request.map_or(0, |request| frame::weight(request.len()));
        let opened = self.connection.write(frame::weight(head.len()) + sent_bytes, |state| {
            state.opened += 1;
            let number = state.opened;
            state.calls.insert(number, Call { sent_bytes, ..Call::default() });
            state.push(Kind::Open, number, head);
            request.inspect(|request| state.push(Kind::Message, number, request));
            number
        });
        let number = opened.await.map_err(|closed| match closed {
            // Nothing of this call has been sent.
            CallError::InDoubt(why) => CallError::Unavailable(why),
            refusal => refusal,
        })?;
        let exchange = Exchange { connection: self.connection.clone(), number };
        Ok(Outgoing { exchange, _place, _client: self.clone() })
    }
}

impl Drop for Outgoing {
    fn drop(&mut self) {
        let Exchange { connection, number } = &self.exchange;
        if connection.remove(*number).is_some_and(|call| !call.has_ended) {
            connection.write_now(Kind::Cancel, *number, &[]);
        }
    }
}
