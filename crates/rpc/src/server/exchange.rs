//! The questions that are open in one session.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use alloy_primitives::B256;
use kestrel_admission::{Budget, Caller, Permit, Reserve, Resource, Shape};
use kestrel_rpc_types::wire::{Replied, Told};
use parking_lot::Mutex;
use tokio::sync::{mpsc::UnboundedSender, oneshot};

/// More than a front's own budgets for calls, held calls and sends let it ask. Any further question
/// is told nothing.
const MOST_OPEN: usize = 1 << 19;

/// A larger answer waits for its client's turn to join the outbox, so that small ones never wait
/// behind many. A receipt is smaller.
const SMALL_BYTES: usize = 4 << 10;
const OUTBOX: Shape = Shape {
    name: "fronts_outbox",
    resource: Resource::Memory,
    capacity: 1 << 20,
    client_share: 1 << 20,
    reserve: Reserve::NONE,
    longest_wait: Duration::MAX,
};

/// An item, and its turn if it needed one.
pub type Queued = (Replied, Option<Permit>);

/// Whether the answer has reached its client. It fails if the session ends before the front has said.
pub type Ended = oneshot::Receiver<bool>;

/// Dropping it ends every question.
pub struct Exchanges(Arc<Shared>);

struct Shared {
    /// It holds one item for each open question, besides those that are counted as untaken.
    outbox: UnboundedSender<Queued>,
    turns: Budget,
    open: Mutex<HashMap<u64, Open>>,
}

struct Open {
    ended: oneshot::Sender<bool>,
    /// Something to drop for each item that the front has yet to take.
    untaken: VecDeque<Box<dyn Send>>,
    is_offer_declined: bool,
}

/// The way back to the asker of one question.
#[derive(Clone)]
pub struct Exchange {
    shared: Arc<Shared>,
    id: u64,
    caller: Caller,
}

impl Exchanges {
    pub fn new(outbox: UnboundedSender<Queued>) -> Self {
        Self(Arc::new(Shared { outbox, turns: Budget::new(OUTBOX), open: Mutex::default() }))
    }

    /// Gives what says how many questions are open.
    pub fn counter(&self) -> impl Fn() -> usize + use<> {
        let shared = Arc::downgrade(&self.0);
        move || shared.upgrade().map_or(0, |it| it.open.lock().len())
    }

    pub fn open(&self, id: u64, caller: Caller) -> Option<(Exchange, Ended)> {
        let (exchange, mut open) =
            (Exchange { shared: self.0.clone(), id, caller }, self.0.open.lock());
        if open.len() >= MOST_OPEN {
            exchange.send(Told::Nothing, true, None);
            return None;
        }
        let (ended, heard) = oneshot::channel();
        open.insert(id, Open { ended, untaken: VecDeque::new(), is_offer_declined: false });
        Some((exchange, heard))
    }

    pub fn note_taken(&self, id: u64, count: usize) {
        if let Some(Open { untaken, .. }) = self.0.open.lock().get_mut(&id) {
            untaken.drain(..count.min(untaken.len()));
        }
    }

    pub fn note_declined(&self, id: u64) {
        if let Some(open) = self.0.open.lock().get_mut(&id) {
            open.is_offer_declined = true;
            open.untaken.pop_front();
        }
    }

    pub fn end(&self, id: u64, has_reached_client: bool) {
        let open = self.0.open.lock().remove(&id);
        open.map(|open| open.ended.send(has_reached_client));
    }
}

impl Drop for Exchanges {
    fn drop(&mut self) {
        self.0.open.lock().clear();
    }
}

impl Exchange {
    pub async fn tell(&self, told: Told) {
        let turn = self.turn(&told).await;
        self.send(told, false, turn);
    }

    /// Keeps `held` until the front has taken the item.
    pub async fn tell_holding(&self, told: Told, held: impl Send + 'static) {
        let turn = self.turn(&told).await;
        if let Some(open) = self.shared.open.lock().get_mut(&self.id) {
            open.untaken.push_back(Box::new(held));
            self.send(told, false, turn);
        }
    }

    /// What it returns ends once the front has taken the item, or has ended the question.
    pub async fn tell_ahead(&self, told: Told) -> oneshot::Receiver<()> {
        let (held, taken) = oneshot::channel();
        self.tell_holding(told, held).await;
        taken
    }

    pub async fn tell_and_wait(&self, told: Told) {
        self.tell_ahead(told).await.await.ok();
    }

    /// Returns whether the front wants the message with this hash.
    pub async fn offer(&self, hash: B256) -> bool {
        self.tell_and_wait(Told::Offered { hash }).await;
        let mut open = self.shared.open.lock();
        open.get_mut(&self.id).is_some_and(|it| !std::mem::take(&mut it.is_offer_declined))
    }

    pub async fn tell_last(&self, told: Told) {
        let turn = self.turn(&told).await;
        if self.shared.open.lock().remove(&self.id).is_some() {
            self.send(told, true, turn);
        }
    }

    async fn turn(&self, told: &Told) -> Option<Permit> {
        // One question can have thousands of small notifications.
        (told.bytes() > SMALL_BYTES || matches!(told, Told::Pushed { .. })).then_some(())?;
        Some(Box::pin(self.shared.turns.take_patiently(&self.caller, told.bytes())).await)
    }

    fn send(&self, told: Told, is_last: bool, turn: Option<Permit>) {
        // It fails only once the session has ended.
        self.shared.outbox.send((Replied { id: self.id, told, is_last }, turn)).ok();
    }
}
