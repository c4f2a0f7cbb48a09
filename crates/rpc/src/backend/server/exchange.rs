//! The questions that are open in one session.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::sync::{mpsc::UnboundedSender, oneshot};

use crate::backend::wire::{Replied, Told};

/// More than a front's own budgets for calls, held calls and sends let it ask. Any further question
/// is told nothing.
const MOST_OPEN: usize = 1 << 19;

/// Whether the answer has reached its client. It fails if the session ends before the front has said.
pub type Ended = oneshot::Receiver<bool>;

/// Dropping it ends every question.
pub struct Exchanges(Arc<Shared>);

struct Shared {
    /// It holds one item for each open question, besides those that are counted as untaken.
    outbox: UnboundedSender<Replied>,
    open: Mutex<HashMap<u64, Open>>,
}

struct Open {
    ended: oneshot::Sender<bool>,
    /// Something to drop for each item that the front has yet to take.
    untaken: VecDeque<Box<dyn Send>>,
}

/// The way back to the asker of one question.
#[derive(Clone)]
pub struct Exchange {
    shared: Arc<Shared>,
    id: u64,
}

impl Exchanges {
    pub fn new(outbox: UnboundedSender<Replied>) -> Self {
        Self(Arc::new(Shared { outbox, open: Mutex::default() }))
    }

    /// Gives what says how many questions are open.
    pub fn counter(&self) -> impl Fn() -> usize + use<> {
        let shared = Arc::downgrade(&self.0);
        move || shared.upgrade().map_or(0, |it| it.open.lock().len())
    }

    pub fn open(&self, id: u64) -> Option<(Exchange, Ended)> {
        let (exchange, mut open) = (Exchange { shared: self.0.clone(), id }, self.0.open.lock());
        if open.len() >= MOST_OPEN {
            exchange.send(Told::Nothing, true);
            return None;
        }
        let (ended, heard) = oneshot::channel();
        open.insert(id, Open { ended, untaken: VecDeque::new() });
        Some((exchange, heard))
    }

    pub fn note_taken(&self, id: u64, count: usize) {
        if let Some(Open { untaken, .. }) = self.0.open.lock().get_mut(&id) {
            untaken.drain(..count.min(untaken.len()));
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
    pub fn tell(&self, told: Told) {
        self.send(told, false);
    }

    /// Keeps `held` until the front has taken the item.
    pub fn tell_holding(&self, told: Told, held: impl Send + 'static) {
        if let Some(open) = self.shared.open.lock().get_mut(&self.id) {
            open.untaken.push_back(Box::new(held));
            self.tell(told);
        }
    }

    /// Returns once the front has taken the item, or has ended the question.
    pub async fn tell_and_wait(&self, told: Told) {
        let (held, taken) = oneshot::channel::<()>();
        self.tell_holding(told, held);
        taken.await.ok();
    }

    pub fn tell_last(&self, told: Told) {
        if self.shared.open.lock().remove(&self.id).is_some() {
            self.send(told, true);
        }
    }

    fn send(&self, told: Told, is_last: bool) {
        // It fails only once the session has ended.
        self.shared.outbox.send(Replied { id: self.id, told, is_last }).ok();
    }
}
