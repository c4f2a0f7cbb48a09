//! Reads the pending block, which is the state after every transaction accepted so far.
//!
//! The driver owns the pending block, and answers questions between its turns. A question is a few
//! lookups or one copy, and never executes anything, so neither a slow call nor a reader that has
//! lost its core can stall the chain.
//!
//! The pending block can be rewound after a reader has seen it reach a position. So a question
//! names the position that it needs, and the driver keeps it until the pending block is there
//! again.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{Address, map::HashMap};
use kestrel_chain::{AccountView, Chain, Step};
use kestrel_protocol::Position;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::{
    error::{Error, Result},
    limits::CATCH_UP_TIME,
    read::locator::BEHIND,
};

/// Copies are spaced by this many times what the last one cost, which caps the driver's loss.
const COPY_SPACING: u32 = 10;
const LONGEST_SPACING: Duration = Duration::from_millis(500);
/// The most questions between two turns. Whoever has another waits for room.
const QUESTIONS: usize = 64;

struct Question {
    needs: Position,
    /// From now on it is answered from the pending block as it is.
    due_at: Instant,
    answer: Box<dyn FnOnce(&Chain) + Send>,
}

/// The readers' end.
pub struct Pending {
    questions: mpsc::Sender<Question>,
    latest: Mutex<Option<Snapshot>>,
}

/// The driver's end.
pub struct Questions {
    waiting: mpsc::Receiver<Question>,
    /// Those that the pending block is too short for: at most one copy, and one batch of accounts.
    kept: Vec<Question>,
}

struct Snapshot {
    state: Arc<kestrel_chain::PendingState>,
    executed_to: Position,
    taken_at: Instant,
    next_at: Instant,
}

impl Snapshot {
    fn reaching(&self, end: Position) -> Result<Arc<kestrel_chain::PendingState>> {
        (self.executed_to >= end).then(|| self.state.clone()).ok_or(BEHIND)
    }
}

pub fn pair() -> (Pending, Questions) {
    let (questions, waiting) = mpsc::channel(QUESTIONS);
    (Pending { questions, latest: Mutex::default() }, Questions { waiting, kept: Vec::new() })
}

impl Questions {
    pub fn answer_waiting(&mut self, chain: &Chain) {
        let mut questions = std::mem::take(&mut self.kept);
        questions.extend(std::iter::from_fn(|| self.waiting.try_recv().ok()).take(QUESTIONS));
        questions.into_iter().for_each(|question| self.answer_or_keep(question, chain));
    }

    pub async fn answer_forever(&mut self, chain: &Chain) {
        while let Some(question) = self.waiting.recv().await {
            self.answer_or_keep(question, chain);
        }
    }

    fn answer_or_keep(&mut self, question: Question, chain: &Chain) {
        if chain.executed_to() >= question.needs || Instant::now() >= question.due_at {
            (question.answer)(chain);
        } else {
            self.kept.push(question);
        }
    }
}

impl Pending {
    async fn ask<T: Send + 'static>(
        &self,
        needs: Position,
        read: impl FnOnce(&Chain) -> T + Send + 'static,
    ) -> Result<T> {
        let (asker, answer) = oneshot::channel();
        let reply = move |chain: &Chain| {
            if !asker.is_closed() {
                let _ = asker.send(read(chain));
            }
        };
        let due_at = Instant::now() + CATCH_UP_TIME;
        // If the driver has stopped, the question is dropped, and that shows in the answer.
        let _ = self.questions.send(Question { needs, due_at, answer: Box::new(reply) }).await;
        answer.await.map_err(|_| Error::Unavailable("this node is stopping".into()))
    }

    /// The accounts, unless the driver's turn lasts longer than `timeout`.
    pub async fn try_accounts(
        &self,
        addresses: Vec<Address>,
        timeout: Duration,
    ) -> Option<Vec<AccountView>> {
        let read = move |chain: &Chain| {
            addresses.iter().map(|address| chain.pending().account(*address)).collect()
        };
        tokio::time::timeout(timeout, self.ask(Position(0), read)).await.ok()?.ok()
    }

    /// The accounts, with nonces that also count what a full pending block has had to leave in the
    /// log. `None` if the pending block stays short of `end`.
    pub async fn accounts(
        &self,
        addresses: Vec<Address>,
        end: Position,
    ) -> Option<Vec<AccountView>> {
        let read = move |chain: &Chain| {
            (chain.executed_to() >= end).then(|| read_accounts(chain, &addresses))
        };
        self.ask(end, read).await.ok()?
    }

    /// A copy of the pending block's state, taken after `asked_at` and past `end`. This blocks.
    pub fn snapshot(
        &self,
        asked_at: Instant,
        end: Position,
    ) -> Result<Arc<kestrel_chain::PendingState>> {
        let mut latest = self.latest.lock();
        if let Some(latest) = &*latest {
            let is_overdue = latest.taken_at >= asked_at + CATCH_UP_TIME;
            if latest.taken_at >= asked_at && (latest.executed_to >= end || is_overdue) {
                return latest.reaching(end);
            }
            std::thread::sleep(latest.next_at.saturating_duration_since(Instant::now()));
        }
        let copy = |chain: &Chain| {
            let (taken_at, state) = (Instant::now(), Arc::new(chain.pending().snapshot()));
            let next_at = taken_at + (taken_at.elapsed() * COPY_SPACING).min(LONGEST_SPACING);
            Snapshot { state, executed_to: chain.executed_to(), taken_at, next_at }
        };
        latest.insert(futures::executor::block_on(self.ask(end, copy))?).reaching(end)
    }

    /// Frees the copy if no call has needed one lately, since it keeps an old block alive.
    pub fn release_snapshot(&self, now: Instant) {
        if let Some(mut latest) = self.latest.try_lock() {
            latest.take_if(|latest| now > latest.next_at + LONGEST_SPACING);
        }
    }
}

fn read_accounts(chain: &Chain, addresses: &[Address]) -> Vec<AccountView> {
    let pending = chain.pending();
    let mut left_out: HashMap<Address, BTreeSet<u64>> = HashMap::default();
    if pending.is_full() {
        let queued = |sender| pending.queued_by(sender).map(|tx| tx.nonce).collect();
        left_out.extend(addresses.iter().map(|sender| (*sender, queued(*sender))));
        for step in chain.steps_from(pending.end()) {
            if let Step::Tx(tx) = step
                && let Some(nonces) = left_out.get_mut(&tx.sender)
            {
                nonces.insert(tx.nonce);
            }
        }
    }
    let account = |address: &Address| {
        let mut account = pending.account(*address);
        while left_out.get(address).is_some_and(|nonces| nonces.contains(&account.nonce)) {
            account.nonce += 1;
        }
        account
    };
    addresses.iter().map(account).collect()
}
