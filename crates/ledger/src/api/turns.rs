//! Decides which bank's request to write goes next, so that an overloaded replica still answers.
//!
//! A request is answered only when all its calls are. If every request made progress at once, all
//! would finish after their callers had given up and sent them again. So a few requests run, each
//! to its end, and the rest wait untouched. Banks take turns. A bank whose line has gone stale is
//! served newest first, because that caller is the likeliest to be waiting still.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use super::{
    error::Error,
    limits::{
        ASSURED_WRITES, LONGEST_TURN_WAIT, PARTY_CALLS, PARTY_RUNNING_CALLS, RUNNING_WRITES,
        STALE_LINE,
    },
};
use crate::rules::BankId;

#[derive(Clone, Default)]
pub struct Turns(Arc<Mutex<Lines>>);

/// Leave to run one request. Dropping it lets the next in.
pub struct Turn {
    turns: Turns,
    bank: BankId,
    weight: usize,
}

#[derive(Default)]
struct Lines {
    running: usize,
    by_bank: BTreeMap<BankId, Line>,
    /// The bank that was last served from its line.
    last_served: Option<BankId>,
    waiting_requests: usize,
}

#[derive(Default)]
struct Line {
    running: usize,
    waiting: VecDeque<Waiter>,
    waiting_writes: usize,
}

struct Waiter {
    writes: usize,
    since: Instant,
    admit: oneshot::Sender<Turn>,
}

impl Turns {
    /// Waits until a request of `writes` writes may run.
    pub async fn take(&self, bank: BankId, writes: usize) -> Result<Turn, Error> {
        let admitted = {
            let mut lines = self.0.lock();
            if lines.has_capacity(bank, writes) {
                return Ok(self.start(&mut lines, bank, writes));
            }
            let (admit, admitted) = oneshot::channel();
            lines.join(bank, Waiter { writes, since: Instant::now(), admit });
            admitted
        };
        let turn = timeout(LONGEST_TURN_WAIT, admitted).await.ok().and_then(Result::ok);
        turn.ok_or(Error::Busy)
    }

    fn start(&self, lines: &mut Lines, bank: BankId, writes: usize) -> Turn {
        // The bank's share lets no more than this of a longer request run at once.
        let weight = writes.min(PARTY_RUNNING_CALLS);
        lines.running += weight;
        lines.line(bank).running += weight;
        Turn { turns: self.clone(), bank, weight }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut lines = self.turns.0.lock();
        lines.running -= self.weight;
        lines.line(self.bank).running -= self.weight;
        let mut admitted = Vec::new();
        while let Some((bank, Waiter { writes, admit, .. })) = lines.next() {
            if !admit.is_closed() {
                admitted.push((admit, self.turns.start(&mut lines, bank, writes)));
            }
        }
        // A turn that nobody takes is dropped here, and needs the lock.
        drop(lines);
        admitted.into_iter().for_each(|(admit, turn)| drop(admit.send(turn)));
    }
}

impl Lines {
    fn line(&mut self, bank: BankId) -> &mut Line {
        self.by_bank.entry(bank).or_default()
    }

    fn has_capacity(&mut self, bank: BankId, writes: usize) -> bool {
        let running = self.line(bank).running;
        running + writes <= ASSURED_WRITES
            || (self.running < RUNNING_WRITES && running < PARTY_RUNNING_CALLS)
    }

    /// A full line turns away its oldest.
    fn join(&mut self, bank: BankId, waiter: Waiter) {
        let line = self.by_bank.entry(bank).or_default();
        line.waiting_writes += waiter.writes;
        line.waiting.push_back(waiter);
        self.waiting_requests += 1;
        while line.waiting_writes > PARTY_CALLS
            && let Some(oldest) = line.waiting.pop_front()
        {
            line.waiting_writes -= oldest.writes;
            self.waiting_requests -= 1;
        }
    }

    fn next(&mut self) -> Option<(BankId, Waiter)> {
        if self.waiting_requests == 0 || self.running >= RUNNING_WRITES {
            return None;
        }
        let ready = self.by_bank.iter_mut().filter(|(_, line)| line.is_ready());
        let (&bank, line) = ready.min_by_key(|(bank, _)| Some(**bank) <= self.last_served)?;
        let is_stale = line.waiting.front()?.since.elapsed() > STALE_LINE;
        let waiter = if is_stale { line.waiting.pop_back() } else { line.waiting.pop_front() }?;
        line.waiting_writes -= waiter.writes;
        self.waiting_requests -= 1;
        self.last_served = Some(bank);
        Some((bank, waiter))
    }
}

impl Line {
    fn is_ready(&self) -> bool {
        !self.waiting.is_empty() && self.running < PARTY_RUNNING_CALLS
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::BoxFuture};
    use kestrel_raft::decode;
    use tokio::time::advance;

    use super::*;

    type Asking<'a> = BoxFuture<'a, Result<Turn, Error>>;

    fn ask(turns: &Turns, bank: u8, writes: usize) -> Asking<'_> {
        turns.take(decode(&[bank]), writes).boxed()
    }

    fn waiting(turns: &Turns, bank: u8) -> Asking<'_> {
        let mut asking = ask(turns, bank, PARTY_RUNNING_CALLS);
        assert!((&mut asking).now_or_never().is_none());
        asking
    }

    /// Fills the replica, and returns the turns that do.
    fn fill(turns: &Turns) -> Vec<Turn> {
        let ask = |bank| ask(turns, bank, PARTY_RUNNING_CALLS).now_or_never()?.ok();
        (100..).map_while(ask).collect()
    }

    /// The order in which `requests` run, one at a time.
    fn order(requests: Vec<Asking>) -> Vec<usize> {
        let mut requests: Vec<_> = requests.into_iter().map(FutureExt::fuse).collect();
        let mut next = || {
            let mut all = requests.iter_mut().enumerate();
            all.find_map(|(index, asking)| asking.now_or_never()?.ok().map(|_| index))
        };
        std::iter::from_fn(&mut next).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn banks_take_turns_and_a_small_request_never_waits() {
        let turns = Turns::default();
        let mut running = fill(&turns);
        let requests = [1, 1, 1, 2, 2, 3].map(|bank| waiting(&turns, bank));
        assert!(matches!(ask(&turns, 4, ASSURED_WRITES).now_or_never(), Some(Ok(_))));
        running.pop();
        assert_eq!(order(requests.into()), [0, 3, 5, 1, 4, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stale_line_is_served_newest_first_and_without_those_who_left() {
        let turns = Turns::default();
        let mut running = fill(&turns);
        let mut requests = vec![waiting(&turns, 1), waiting(&turns, 1)];
        advance(STALE_LINE * 2).await;
        requests.push(waiting(&turns, 1));
        drop(waiting(&turns, 1));
        running.pop();
        assert_eq!(order(requests), [2, 1, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_of_a_full_line_and_a_request_that_waits_too_long_are_busy() {
        let turns = Turns::default();
        let _running = fill(&turns);
        let line = 0..=PARTY_CALLS / PARTY_RUNNING_CALLS;
        let mut requests: Vec<_> = line.map(|_| waiting(&turns, 1)).collect();
        assert!(matches!(requests.remove(0).now_or_never(), Some(Err(Error::Busy))));
        assert!((&mut requests[0]).now_or_never().is_none());
        assert!(matches!(requests.remove(0).await, Err(Error::Busy)));
    }
}
