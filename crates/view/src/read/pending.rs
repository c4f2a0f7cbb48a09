//! Reads the pending block, which is the state after every transaction judged so far.
//!
//! The driver owns the pending block, and answers questions between its turns. A question is a few
//! lookups or one copy, and never executes anything, so neither a slow call nor a reader that has
//! lost its core can stall the chain.
//!
//! A question names the position that it needs, and the driver keeps it until execution is there.
//! If only the hold list keeps execution short of that for too long, the last judged position has to do.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{
    Address,
    map::{HashMap, HashSet},
};
use kestrel_chain::{AccountView, Chain, ForecastCursor, ForecastInput, Gap, PriceFloor, Step, Tx};
use kestrel_protocol::{Leg, Position, TxHash};
use kestrel_rpc_types::{
    cpu::within,
    error::{Error, Result},
    limits::{CATCH_UP_TIME, DRIVER_TIME, HOLD_LIST_TIME},
};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use crate::read::{
    barrier::BEHIND,
    legs::{LegId, has_leg},
};

/// Copies are spaced by this many times what the last one cost, which caps the driver's loss.
const COPY_SPACING: u32 = 10;
const LONGEST_SPACING: Duration = Duration::from_millis(500);
/// The most questions between two turns. Whoever has another waits for room.
const QUESTIONS: usize = 64;

struct Question {
    needs: Position,
    asked_at: Instant,
    answer: Box<Reader>,
}

type Reader = dyn FnOnce(&Chain, Reach) + Send;

/// How much of the log an answer stands for.
#[derive(Clone, Copy)]
struct Reach {
    /// Past the pending block's end, if the records in between wait for the hold list.
    end: Position,
    /// The turns that the driver had taken.
    turns: u64,
}

/// An account in the pending block.
#[derive(Clone, Copy, Default)]
pub struct PendingAccount {
    /// Its nonce also counts the accepted transactions that wait for the hold list.
    pub account: AccountView,
    /// Whether any accepted transaction waits so, in which case the balance may yet change.
    pub is_partial: bool,
    /// The nonce from which its transactions are deferred.
    pub deferred_from: Option<u64>,
    pub price_floor: Option<PriceFloor>,
    pub gap: Option<Gap>,
}

impl PendingAccount {
    pub fn next_nonce(&self) -> NextNonce {
        NextNonce { nonce: self.account.nonce, gap: self.gap }
    }
}

#[derive(Clone, Copy)]
pub struct NextNonce {
    pub nonce: u64,
    pub gap: Option<Gap>,
}

impl From<u64> for NextNonce {
    fn from(nonce: u64) -> Self {
        Self { nonce, gap: None }
    }
}

#[derive(Clone, Copy)]
pub struct Deferrals {
    /// Where the oldest deferred transaction was accepted.
    pub first: Option<Position>,
    /// The first record that may yet add one.
    pub first_unjudged: Option<Position>,
}

/// The pending block's whole state.
pub struct PendingCopy {
    pub state: Arc<kestrel_chain::PendingState>,
    /// Whether a transaction before the position that was asked for waits for the hold list.
    pub is_partial: bool,
}

/// The readers' end.
pub struct Pending {
    questions: mpsc::Sender<Question>,
    latest: Mutex<Option<Snapshot>>,
    published_turns: watch::Sender<u64>,
}

/// The driver's end.
pub struct Questions {
    waiting: mpsc::Receiver<Question>,
    /// Those that the pending block is too short for: at most one copy, and one of each batch.
    kept: Vec<Question>,
    /// How far execution has got, and since when it has stood there with records ahead of it.
    executed: (Position, Instant),
    turns: u64,
}

struct Snapshot {
    state: Arc<kestrel_chain::PendingState>,
    /// The first record whose effects the copy may lack.
    first_unjudged: Option<Position>,
    reach: Reach,
    taken_at: Instant,
    next_at: Instant,
}

impl Snapshot {
    fn reaching(&self, end: Position) -> Result<PendingCopy> {
        let is_partial = self.first_unjudged.is_some_and(|first| first < end);
        let copy = || PendingCopy { state: self.state.clone(), is_partial };
        (self.reach.end >= end).then(copy).ok_or(BEHIND)
    }
}

pub fn pair() -> (Pending, Questions) {
    let (questions, waiting) = mpsc::channel(QUESTIONS);
    let (kept, executed) = (Vec::new(), (Position(0), Instant::now()));
    let (latest, published_turns) = Default::default();
    (
        Pending { questions, latest, published_turns },
        Questions { waiting, kept, executed, turns: 0 },
    )
}

impl Questions {
    /// Called once after each turn.
    pub fn answer_waiting(&mut self, chain: &Chain) {
        self.turns += 1;
        // Time spent with nothing to execute is not time spent waiting for the hold list.
        if self.executed.0 != chain.executed_to() || chain.executed_to() == chain.log_end() {
            self.executed = (chain.executed_to(), Instant::now());
        }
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
        // With no work, execution has either reached the end of the log or waits for Harrowgate.
        let has_waited = |since: Instant| !chain.is_busy() && since.elapsed() >= HOLD_LIST_TIME;
        let end = match has_waited(self.executed.1.min(question.asked_at)) {
            true => chain.log_end(),
            false => chain.executed_to(),
        };
        if end >= question.needs || question.asked_at.elapsed() >= CATCH_UP_TIME {
            (question.answer)(chain, Reach { end, turns: self.turns });
        } else {
            self.kept.push(question);
        }
    }
}

impl Pending {
    async fn ask<T: Send + 'static>(
        &self,
        needs: Position,
        read: impl FnOnce(&Chain, Reach) -> T + Send + 'static,
    ) -> Result<T> {
        let (asker, answer) = oneshot::channel();
        let reply = move |chain: &Chain, reach| {
            if !asker.is_closed() {
                let _ = asker.send(read(chain, reach));
            }
        };
        let asked_at = Instant::now();
        let asking = async {
            // If the driver has stopped, the question is dropped, and that shows in the answer.
            let _ =
                self.questions.send(Question { needs, asked_at, answer: Box::new(reply) }).await;
            answer.await.map_err(|_| Error::Unavailable("this node is stopping".into()))
        };
        within(DRIVER_TIME, asking).await.unwrap_or_else(|| Err(stuck()))
    }

    /// The accounts as they are now, unless the driver's turn lasts longer than `timeout`.
    pub async fn try_accounts(
        &self,
        addresses: Vec<Address>,
        timeout: Duration,
    ) -> Option<Vec<PendingAccount>> {
        let read = move |chain: &Chain, reach| read_accounts(chain, &addresses, reach);
        tokio::time::timeout(timeout, self.ask(Position(0), read)).await.ok()?.ok()
    }

    /// The accounts after every record before `end`. `None` if this node stays behind that.
    pub async fn accounts(
        &self,
        addresses: Vec<Address>,
        end: Position,
    ) -> Option<Vec<PendingAccount>> {
        self.read_at(end, move |chain, reach| read_accounts(chain, &addresses, reach)).await.ok()
    }

    /// As [`Self::accounts`], with the state that they are in, at the time that a transaction sent at
    /// `now_ms` would see.
    pub async fn accounts_and_state(
        &self,
        addresses: Vec<Address>,
        end: Position,
        now_ms: u64,
    ) -> Result<(Vec<PendingAccount>, Arc<kestrel_chain::PendingState>)> {
        let asked_at = Instant::now();
        let read = move |chain: &Chain, reach| {
            let state = chain.pending().snapshot_at(now_ms + asked_at.elapsed().as_millis() as u64);
            (read_accounts(chain, &addresses, reach), Arc::new(state))
        };
        self.read_at(end, read).await
    }

    /// See [`Chain::forecast_input`]. `None` too if the driver is stuck.
    pub async fn forecast_input(&self, cursor: Option<ForecastCursor>) -> Option<ForecastInput> {
        self.ask(Position(0), move |chain, _| chain.forecast_input(cursor)).await.ok()?
    }

    /// The deferred transactions after every record before `end`.
    pub async fn deferrals(&self, end: Position) -> Result<Deferrals> {
        let read = |chain: &Chain, _| Deferrals {
            first: chain.pending().first_deferred(),
            first_unjudged: first_unjudged(chain),
        };
        self.read_at(end, read).await
    }

    /// The transaction in the pending block that has made leg `id`, after every record before `end`.
    pub async fn maker_of(&self, id: LegId, end: Position) -> Result<Option<(TxHash, Vec<Leg>)>> {
        let read = move |chain: &Chain, _| {
            let found = chain.unsealed_legs().find(|made| has_leg(&made.legs, id));
            found.map(|made| (made.tx, made.legs.clone()))
        };
        self.read_at(end, read).await
    }

    /// Reads after every record before `end`, and returns once statuses show all that the read saw.
    async fn read_at<T: Send + 'static>(
        &self,
        end: Position,
        read: impl FnOnce(&Chain, Reach) -> T + Send + 'static,
    ) -> Result<T> {
        let read = move |chain: &Chain, reach: Reach| {
            (reach.end >= end).then(|| (read(chain, reach), reach.turns))
        };
        let (answer, turns) = self.ask(end, read).await?.ok_or(BEHIND)?;
        let mut published = self.published_turns.subscribe();
        let is_shown = published.wait_for(|published| *published >= turns);
        within(CATCH_UP_TIME, is_shown).await.map(|_| answer).ok_or(BEHIND)
    }

    /// Called once for each turn, when clients can see its events.
    pub fn count_published_turn(&self) {
        self.published_turns.send_modify(|turns| *turns += 1);
    }

    /// A copy of the pending block's state, taken after `asked_at` and past `end`, at the time that
    /// a transaction sent at about `now_ms` would see. This blocks.
    pub fn snapshot(&self, asked_at: Instant, now_ms: u64, end: Position) -> Result<PendingCopy> {
        let mut latest = self.latest.try_lock_for(DRIVER_TIME).ok_or_else(stuck)?;
        if let Some(latest) = &*latest {
            let is_overdue = latest.taken_at >= asked_at + CATCH_UP_TIME;
            if latest.taken_at >= asked_at && (latest.reach.end >= end || is_overdue) {
                return latest.reaching(end);
            }
            std::thread::sleep(latest.next_at.saturating_duration_since(Instant::now()));
        }
        let copy = move |chain: &Chain, reach| {
            let now_ms = now_ms + asked_at.elapsed().as_millis() as u64;
            let (taken_at, state) = (Instant::now(), Arc::new(chain.pending().snapshot_at(now_ms)));
            let next_at = taken_at + (taken_at.elapsed() * COPY_SPACING).min(LONGEST_SPACING);
            Snapshot { state, first_unjudged: first_unjudged(chain), reach, taken_at, next_at }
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

pub fn stuck() -> Error {
    Error::Unavailable("cannot tell: this node's execution is behind; ask another".into())
}

/// The first record past the pending block that may run a transaction: its own, or a queued one.
fn first_unjudged(chain: &Chain) -> Option<Position> {
    if chain.pending().queued().next().is_some() {
        return Some(chain.executed_to());
    }
    chain.steps_from(chain.executed_to()).find_map(Step::tx).map(|tx| tx.position)
}

fn unjudged(chain: &Chain, reach: Reach) -> impl Iterator<Item = &Arc<Tx>> {
    let start = chain.pending().end();
    chain.steps_from(start).take((reach.end.0 - start.0) as usize).filter_map(Step::tx)
}

fn read_accounts(chain: &Chain, addresses: &[Address], reach: Reach) -> Vec<PendingAccount> {
    let pending = chain.pending();
    let is_partial = first_unjudged(chain).is_some_and(|first| first < reach.end);
    let mut nonces: HashMap<Address, HashSet<u64>> = HashMap::default();
    nonces.extend(addresses.iter().filter(|_| is_partial).map(|it| (*it, HashSet::default())));
    for tx in unjudged(chain, reach) {
        if let Some(nonces) = nonces.get_mut(&tx.sender)
            && !pending.is_tombstoned(tx)
        {
            nonces.insert(tx.nonce);
        }
    }
    let account = |address: &Address| {
        let mut account = pending.account(*address);
        let deferred_from = pending.is_deferred(*address).then_some(account.nonce);
        // Queued and deferred transactions count too, once those before them fill the gap.
        loop {
            account.nonce = pending.first_gap(*address, account.nonce);
            let is_unjudged = nonces.get(address).is_some_and(|it| it.contains(&account.nonce));
            if !is_unjudged {
                let price_floor = pending.price_floor(*address);
                let mut unjudged = nonces.get(address).into_iter().flatten();
                let gap = match unjudged.any(|it| *it > account.nonce) {
                    true => Some(Gap::Open),
                    false => pending.gap_at(*address, account.nonce, chain.head()),
                };
                return PendingAccount { account, is_partial, deferred_from, price_floor, gap };
            }
            account.nonce += 1;
        }
    };
    addresses.iter().map(account).collect()
}

#[cfg(test)]
mod tests {
    use alloy_primitives::B256;
    use kestrel_protocol::LegKind;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_question_to_a_stuck_driver_fails() {
        let (pending, _never_answered) = pair();
        let asking = pending.maker_of((LegKind::Withdrawal, B256::ZERO), Position(0));
        let answer = tokio::time::timeout(10 * CATCH_UP_TIME, asking).await;
        assert!(matches!(answer, Ok(Err(Error::Unavailable(_)))));
    }
}
