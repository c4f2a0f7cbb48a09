//! A port's open connections.

mod ranking;

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};
use tokio_util::sync::CancellationToken;

use self::ranking::{Ranking, with_overdraft};
use crate::{Client, Clients, budget::Allowances, usage::Usage};

/// A reader that takes less than this is not moving.
pub(crate) const PROGRESS_BYTES: usize = 16 << 10;
/// An HTTP/2 connection with many streams takes up to this many of its port's places.
pub(crate) const MOST_PLACES: usize = 8;
/// What an HTTP/2 stream keeps while its reply is unread, besides the reply.
const UNREAD_STREAM_BYTES: usize = 3 << 10;
/// A closing port dismisses this many connections at a time, so that their clients do not all arrive
/// at another node at once. With more than the steps allow for, it dismisses more at a time.
const DISMISSED_AT_ONCE: usize = 20;
const DISMISSAL_STEP: Duration = Duration::from_millis(20);
const MOST_DISMISSAL_STEPS: usize = 500;

pub(crate) struct Connection {
    pub id: u64,
    pub closing: CancellationToken,
    /// Its port is closing, and it is this connection's turn to go.
    pub dismissed: CancellationToken,
    /// For HTTP/2: the streams whose replies are unread must be reset.
    pub evicted: Arc<Notify>,
    pub usage: Usage,
    pub allowances: Allowances,
    /// Where the usage of each client that calls through it is kept.
    pub clients: Clients,
    pub is_marked: AtomicBool,
    opened_at: Instant,
    is_http2: AtomicBool,
    has_hoarded: AtomicBool,
    state: Mutex<State>,
}

#[derive(Clone, Copy)]
struct State {
    client: Client,
    /// It has shown a valid token, or is a trusted proxy's.
    is_known: bool,
    /// Its client has lately had another, and may be waiting for a payment.
    is_returning: bool,
    has_asked: bool,
    /// Whole requests that are being answered, and subscriptions.
    working: usize,
    worked_at: Option<Instant>,
    active_at: Instant,
    written_bytes: usize,
    progressed_at: Instant,
    /// Batches whose calls are running, and the bytes of their answers so far.
    batches: usize,
    unfinished_bytes: usize,
    finished_at: Instant,
}

/// A batch whose calls are running. Its client cannot read those answers yet.
pub(crate) struct Unfinished(Arc<Connection>, usize);

/// Keeps its connection from counting as idle.
pub(crate) struct Working(Arc<Connection>);

impl Default for Connection {
    fn default() -> Self {
        Self::new(&Clients::default(), Client::Unknown, false)
    }
}

impl Connection {
    pub fn new(clients: &Clients, client: Client, is_known: bool) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let now = Instant::now();
        let state = State {
            client,
            is_known,
            is_returning: false,
            has_asked: false,
            working: 0,
            worked_at: None,
            active_at: now,
            written_bytes: 0,
            progressed_at: now,
            batches: 0,
            unfinished_bytes: 0,
            finished_at: now,
        };
        Self {
            id: NEXT_ID.fetch_add(1, Relaxed),
            closing: CancellationToken::new(),
            dismissed: CancellationToken::new(),
            evicted: Arc::default(),
            allowances: Allowances::default(),
            usage: Usage::default(),
            clients: clients.clone(),
            is_marked: false.into(),
            opened_at: now,
            is_http2: false.into(),
            has_hoarded: false.into(),
            state: Mutex::new(state),
        }
    }

    pub fn returning(mut self, is_returning: bool) -> Self {
        self.state.get_mut().is_returning = is_returning;
        self
    }

    pub fn close(&self, cause: &'static str) {
        if !self.closing.is_cancelled() {
            count_closed(cause);
            self.closing.cancel();
        }
    }

    pub fn close_as_hoarder(&self) {
        self.has_hoarded.store(true, Relaxed);
        if self.is_http2() {
            self.evicted.notify_waiters();
        } else {
            self.close("unread");
        }
    }

    pub fn until_evicted(&self) -> impl Future<Output = ()> + use<> {
        self.evicted.clone().notified_owned()
    }

    /// Returns if it is evicted while some of its room is held by answers that are not yet a reply.
    pub async fn evicted_in_a_batch(&self) {
        loop {
            self.evicted.notified().await;
            if self.state.lock().unfinished_bytes > 0 {
                return;
            }
        }
    }

    /// What each reply on it keeps until it is read, besides its own bytes.
    pub fn reply_overhead_bytes(&self) -> usize {
        if self.is_http2() { UNREAD_STREAM_BYTES } else { 0 }
    }

    pub fn has_hoarded(&self) -> bool {
        self.has_hoarded.load(Relaxed)
    }

    pub fn authenticate(&self, client: Client) {
        let mut state = self.state.lock();
        (state.client, state.is_known) = (client, true);
    }

    /// The client has sent something that shows it to be there.
    pub fn heard(&self) {
        let mut state = self.state.lock();
        (state.has_asked, state.active_at) = (true, Instant::now());
    }

    pub fn work(self: &Arc<Self>) -> Working {
        self.state.lock().working += 1;
        Working(self.clone())
    }

    pub fn begin_batch(self: &Arc<Self>) -> Unfinished {
        self.state.lock().batches += 1;
        Unfinished(self.clone(), 0)
    }

    pub fn is_making_a_batch(&self) -> bool {
        self.state.lock().batches > 0
    }

    /// Since when it has left unread what it has held since then. `None` if nothing is ready to read.
    pub fn unread_since(&self, held_bytes: usize, since: Instant) -> Option<Instant> {
        let State { unfinished_bytes, finished_at, progressed_at, .. } = *self.state.lock();
        (held_bytes > unfinished_bytes).then(|| since.max(finished_at).max(progressed_at))
    }

    pub fn wrote(&self, bytes: usize) {
        let mut state = self.state.lock();
        state.written_bytes += bytes;
        if state.written_bytes >= PROGRESS_BYTES {
            (state.written_bytes, state.progressed_at) = (0, Instant::now());
        }
    }

    pub fn progressed_at(&self) -> Instant {
        self.state.lock().progressed_at
    }

    /// Returns once nothing has been asked or read for `idle`, or for `first` if nothing ever was.
    pub async fn idled(&self, first: Duration, idle: Duration) {
        loop {
            let state = *self.state.lock();
            let since = state.active_at.max(state.progressed_at);
            let due = since + if state.has_asked { idle } else { first };
            if due <= Instant::now() {
                return;
            }
            tokio::time::sleep_until(due.min(Instant::now() + idle)).await;
        }
    }

    pub fn note_http2(&self) {
        self.is_http2.store(true, Relaxed);
    }

    fn is_http2(&self) -> bool {
        self.is_http2.load(Relaxed)
    }
}

pub(crate) fn count_closed(cause: &'static str) {
    metrics::counter!("kestrel_admission_closed_total", "cause" => cause).increment(1);
}

impl Unfinished {
    pub fn add(&mut self, bytes: usize) {
        self.1 += bytes;
        self.0.state.lock().unfinished_bytes += bytes;
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.batches -= 1;
        state.unfinished_bytes -= self.1;
        if self.1 > 0 {
            state.finished_at = Instant::now();
        }
    }
}

impl Drop for Working {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        (state.working, state.active_at) = (state.working - 1, Instant::now());
        state.worked_at = Some(state.active_at);
    }
}

#[derive(Default)]
pub(crate) struct Connections {
    open: Mutex<HashMap<u64, Arc<Connection>>>,
    count: AtomicUsize,
    closed: Notify,
    ranking: Mutex<Ranking>,
}

/// A connection's place in the count. It lives as long as the socket does.
pub(crate) struct Place(Arc<Connections>, Arc<Connection>);

impl Connections {
    pub fn add(self: &Arc<Self>, connection: Arc<Connection>) -> Place {
        self.count.fetch_add(1, Relaxed);
        self.open.lock().insert(connection.id, connection.clone());
        Place(self.clone(), connection)
    }

    /// Takes one more place for `owner`, as a new connection of its client would. The future keeps
    /// the place, and returns if that is taken away.
    pub fn add_extra(
        self: &Arc<Self>,
        owner: &Connection,
        limit: usize,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let State { client, is_known, .. } = *owner.state.lock();
        let extra = Arc::new(Connection::new(&owner.clients, client, is_known));
        let place = self.add(extra.clone());
        self.shed(limit, &extra);
        let kept = (!extra.closing.is_cancelled()).then(|| (place, extra.work()))?;
        Some(async move {
            let _kept = kept;
            extra.closing.cancelled().await;
        })
    }

    /// Returns once the connections that [`Self::shed`] has closed are gone, or enough others are.
    pub async fn until_within(&self, limit: usize) {
        while self.count.load(Relaxed) > with_overdraft(limit) {
            self.closed.notified().await;
        }
    }

    /// Gives each connection its turn to go, and returns once none is open.
    pub async fn dismiss_all(&self) {
        let open = Vec::from_iter(self.open.lock().values().cloned());
        for some in open.chunks(DISMISSED_AT_ONCE.max(open.len().div_ceil(MOST_DISMISSAL_STEPS))) {
            some.iter().for_each(|connection| connection.dismissed.cancel());
            tokio::time::sleep(DISMISSAL_STEP).await;
        }
        while self.count.load(Relaxed) > 0 {
            self.closed.notified().await;
        }
    }

    /// Makes room for `newest`, or closes it.
    pub fn shed(&self, limit: usize, newest: &Connection) {
        if self.count.load(Relaxed) > limit {
            let open = self.open.lock();
            self.ranking.lock().shed(&open, limit, newest);
        }
    }
}

/// Closes every connection when it is dropped, WebSockets too.
pub(crate) struct CloseAll(pub Arc<Connections>);

impl Drop for CloseAll {
    fn drop(&mut self) {
        self.0.open.lock().values().for_each(|connection| connection.closing.cancel());
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Self(all, connection) = self;
        let mut open = all.open.lock();
        open.remove(&connection.id);
        all.count.fetch_sub(1, Relaxed);
        all.closed.notify_one();
    }
}
