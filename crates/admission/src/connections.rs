//! A port's open connections, and which of them to close when there are too many.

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

use crate::{Client, gate::Visitor};

/// A reader that takes less than this is not moving.
pub(crate) const PROGRESS_BYTES: usize = 16 << 10;
/// An HTTP/2 connection counts as this many, for the bodies that its window lets in unread.
pub(crate) const HTTP2_WEIGHT: usize = 8;
/// A connection this young has had no time to show a token.
const NEW: Duration = Duration::from_millis(250);
/// A connection is still in use for this long after a call. Stock wallets poll every 4 s.
const IN_USE: Duration = Duration::from_secs(10);
/// A port that has had to refuse a connection refuses the like for this long, without another look.
const REFUSING: Duration = Duration::from_millis(100);
/// A full port closes up to this fraction at once, so that it seldom has to rank them all.
const SHED_SHARE: usize = 32;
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
    pub at_gate: Mutex<Visitor>,
    opened_at: Instant,
    is_http2: AtomicBool,
    state: Mutex<State>,
}

#[derive(Clone, Copy)]
struct State {
    client: Client,
    /// It has shown a valid token, or is a trusted proxy's.
    is_known: bool,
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

/// The order in which a full port closes connections. A client is greedy if it has over a quarter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    GreedyUnused,
    Unused,
    /// It has shown a token, or is a trusted proxy's.
    KnownUnused,
    /// Otherwise one client could lock all others out.
    GreedyInUse,
    New,
    /// Only a lower limit closes these, since the newest connection is closed first.
    InUse,
}

/// A batch whose calls are running. Its client cannot read those answers yet.
pub(crate) struct Unfinished(Arc<Connection>, usize);

/// Keeps its connection from counting as idle.
pub(crate) struct Working(Arc<Connection>);

impl Default for Connection {
    fn default() -> Self {
        Self::new(Client::Unknown, false)
    }
}

impl Connection {
    pub fn new(client: Client, is_known: bool) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let now = Instant::now();
        let state = State {
            client,
            is_known,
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
            at_gate: Mutex::default(),
            opened_at: now,
            is_http2: false.into(),
            state: Mutex::new(state),
        }
    }

    pub fn close(&self, cause: &'static str) {
        if !self.closing.is_cancelled() {
            metrics::counter!("kestrel_admission_closed_total", "cause" => cause).increment(1);
            self.closing.cancel();
        }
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

    pub fn is_http2(&self) -> bool {
        self.is_http2.load(Relaxed)
    }

    fn weight(&self) -> usize {
        if self.is_http2() { HTTP2_WEIGHT } else { 1 }
    }
}

impl State {
    fn standing(&self, is_greedy: bool, is_new: bool, now: Instant) -> Standing {
        let is_recent = |at: Instant| now - at.max(self.progressed_at) < IN_USE;
        match (self.working > 0 || self.worked_at.is_some_and(is_recent), is_greedy) {
            (true, true) => Standing::GreedyInUse,
            (true, false) => Standing::InUse,
            (false, true) => Standing::GreedyUnused,
            _ if is_new => Standing::New,
            _ if self.is_known => Standing::KnownUnused,
            _ => Standing::Unused,
        }
    }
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
    weight: AtomicUsize,
    closed: Notify,
    /// Until when new connections are refused at once: one greedy client's, or everybody's.
    refusing: Mutex<Option<(Instant, Option<Client>)>>,
}

/// A connection's place in the count. It lives as long as the socket does.
pub(crate) struct Place(Arc<Connections>, Arc<Connection>);

impl Connections {
    pub fn add(self: &Arc<Self>, connection: Arc<Connection>) -> Place {
        self.weight.fetch_add(1, Relaxed);
        self.open.lock().insert(connection.id, connection.clone());
        Place(self.clone(), connection)
    }

    pub fn count_as_http2(&self, connection: &Connection, limit: usize) {
        let open = self.open.lock();
        if open.contains_key(&connection.id) && !connection.is_http2.swap(true, Relaxed) {
            self.weight.fetch_add(HTTP2_WEIGHT - 1, Relaxed);
        }
        drop(open);
        self.shed(limit, connection);
    }

    /// Returns once the connections that [`Self::shed`] has closed are gone, or enough others are.
    pub async fn until_within(&self, limit: usize) {
        while self.weight.load(Relaxed) > limit {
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
        while self.weight.load(Relaxed) > 0 {
            self.closed.notified().await;
        }
    }

    /// Closes connections by their [`Standing`], and among equals those that have been quiet for longest.
    pub fn shed(&self, limit: usize, newest: &Connection) {
        let (excess, now) = (self.weight.load(Relaxed).saturating_sub(limit), Instant::now());
        if excess == 0 {
            return;
        }
        let client = newest.state.lock().client;
        let applies =
            |(until, whom): (_, Option<_>)| now < until && whom.is_none_or(|it| it == client);
        if excess == 1 && self.refusing.lock().is_some_and(applies) {
            return newest.close("too_many");
        }
        let open = self.open.lock();
        let staying = open.values().filter(|connection| !connection.closing.is_cancelled());
        let states: Vec<_> = staying.map(|it| (it, *it.state.lock())).collect();
        let mut weights = HashMap::<Client, usize>::new();
        for (connection, state) in &states {
            *weights.entry(state.client).or_default() += connection.weight();
        }
        let mut weight: usize = weights.values().sum();
        if weight <= limit {
            return;
        }
        let rank = |(connection, state): &(&Arc<Connection>, State)| {
            let is_proxy = state.is_known && matches!(state.client, Client::Address(_));
            let is_greedy = !is_proxy && weights[&state.client] > limit / 4;
            let is_new = connection.id == newest.id || now - connection.opened_at < NEW;
            (state.standing(is_greedy, is_new, now), state.active_at, is_new, connection.id)
        };
        let mut ranked = Vec::from_iter(states.iter().map(rank));
        ranked.sort_unstable();
        for (standing, _, is_new, id) in ranked {
            let is_spare = standing <= Standing::KnownUnused && !is_new;
            if weight <= limit - if is_spare { limit / SHED_SHARE } else { 0 } {
                break;
            }
            weight -= open[&id].weight();
            open[&id].close("too_many");
            if id == newest.id {
                let whom = (standing == Standing::GreedyUnused).then_some(client);
                *self.refusing.lock() = Some((now + REFUSING, whom));
            }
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
        all.weight.fetch_sub(connection.weight(), Relaxed);
        all.closed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(all: &Arc<Connections>, last: u8) -> Place {
        all.add(Arc::new(Connection::new(Client::at([192, 0, 2, last].into()), false)))
    }

    fn is_closed(place: &Place) -> bool {
        place.1.closing.is_cancelled()
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_port_closes_a_hoarders_connections_first_and_a_banks_after_other_idle_ones() {
        let all = Arc::default();
        let (working, idle, bank) = (open(&all, 1), open(&all, 2), open(&all, 9));
        bank.1.authenticate(Client::Token([1; 32]));
        let _work = working.1.work();
        tokio::time::advance(NEW).await;
        let hoarded = [(); 5].map(|()| open(&all, 3));

        all.shed(4, &hoarded[4].1);
        assert_eq!(hoarded.iter().filter(|place| is_closed(place)).count(), 4);
        drop(hoarded);
        let new = [open(&all, 4), open(&all, 5)];
        all.shed(4, &new[1].1);
        assert_eq!([&idle, &bank, &working].map(is_closed), [true, false, false]);
        drop(idle);
        let newer = open(&all, 6);
        all.shed(4, &newer.1);
        assert_eq!([&bank, &working, &newer].map(is_closed), [true, false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_port_that_is_full_of_connections_in_use_refuses_new_ones_until_one_is_idle() {
        for addresses in [[1, 2, 3, 4], [1; 4]] {
            let all = Arc::default();
            let used = addresses.map(|last| open(&all, last));
            let _held = Vec::from_iter(used[1..].iter().map(|place| place.1.work()));
            drop(used[0].1.work());
            let is_refused = || {
                let new = open(&all, 1);
                all.shed(4, &new.1);
                is_closed(&new)
            };
            tokio::time::advance(IN_USE / 2).await;
            assert!(is_refused() && is_refused() && !used.iter().any(is_closed));
            tokio::time::advance(IN_USE / 2).await;
            assert!(!is_refused());
            assert_eq!(used.each_ref().map(is_closed), [true, false, false, false]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_client_that_uses_every_connection_cannot_lock_another_out() {
        let all = Arc::default();
        let used = [(); 64].map(|()| open(&all, 1));
        let _held = used.each_ref().map(|place| place.1.work());
        for (last, is_refused) in [(1, true), (2, false)] {
            let new = open(&all, last);
            all.shed(64, &new.1);
            assert_eq!(is_closed(&new), is_refused);
        }
        assert_eq!(used.iter().filter(|place| is_closed(place)).count(), 1);
    }
}
