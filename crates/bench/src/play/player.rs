//! The loop that plays a workload's phases, a millisecond at a time, and then drains.

use std::{
    io::IsTerminal,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::Receiver,
    },
    time::Duration,
};

use rand::{SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{
    arrivals::{Arrivals, Asset, Intent, Planned},
    banks::Banks,
    setup::BadAllocations,
    stock::Stock,
    wallets::{Arriving, Counts, LegEnd, Wallets},
};
use crate::{
    client::{Endpoints, feeds::News},
    history::{BankId, Clock, History, Payment, Time},
    workload::{Load, Phase, Workload},
};

const TICK: Duration = Duration::from_millis(1);
/// A transaction waits 30 s for a missing nonce before it is refused.
const NONCE_WAIT: Duration = Duration::from_secs(40);
const POLL_TICKS: u64 = 10;
/// The most arrivals between two flushes, so that a generator that is behind still sends and listens.
const MAX_ARRIVALS_PER_TICK: usize = 2000;

#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted;

pub struct Player {
    pub history: History,
    pub(super) clock: Clock,
    pub(super) wallets: Wallets,
    pub banks: Banks,
    pub(super) bad: BadAllocations,
    /// The wallets after these are for bursts.
    pub(super) ordinary_wallets: u32,
    /// How long the drain waits with nothing happening, once its time is over.
    pub(super) patience: Duration,
    pub(super) has_given_up: bool,
    news: Receiver<News>,
    /// Later news waits for this.
    arriving: Option<Arriving>,
    interrupted: Arc<AtomicBool>,
    seeds: SmallRng,
    ticks: u64,
    /// Ticks between two batches of sends, and of a bank's edits.
    gather: (u64, u64),
    zero: Time,
    pub(super) next_progress: Time,
}

impl Player {
    /// `history` has the setting, the wallets and the opening books.
    pub fn new(
        (rpc, clock): (&Arc<Endpoints>, Clock),
        banks: Banks,
        workload: &Workload,
        mut history: History,
        news: Receiver<News>,
        interrupted: Arc<AtomicBool>,
    ) -> Self {
        let mut seeds = SmallRng::seed_from_u64(workload.seed);
        // Growing any of these under load would stall the generator.
        let (txs, edits) = workload.most_arrivals();
        let allocations = workload.population.allocations as usize;
        history.txs.reserve(txs);
        history.polls.reserve(txs * 2);
        history.edits.reserve(edits + 2 * allocations);
        let lines = 2 * allocations + edits + txs / 10;
        history.statements = (1..=history.setting.banks.len())
            .map(|rank| Vec::with_capacity(lines / (rank + 1)))
            .collect();
        Self {
            wallets: Wallets::new(
                (rpc, clock),
                workload.clients,
                &history,
                SmallRng::from_rng(&mut seeds),
            ),
            patience: NONCE_WAIT + workload.floor(),
            has_given_up: false,
            clock,
            bad: BadAllocations::default(),
            ordinary_wallets: workload.population.wallets,
            arriving: None,
            ticks: 0,
            gather: (1, 5),
            zero: Time::MAX,
            next_progress: Time::MAX,
            history,
            banks,
            news,
            interrupted,
            seeds,
        }
    }

    pub fn add_stock_clients(&mut self, stock: Stock) {
        self.wallets.stock = Some(stock);
    }

    /// Whether every transaction has an outcome that its wallet knows, and every edit an answer.
    pub fn is_answered(&self) -> bool {
        self.wallets.counts.open == 0
            && self.wallets.stock.as_ref().is_none_or(|it| it.open_payments == 0)
            && self.arriving.is_none()
            && self.banks.unanswered == 0
    }

    /// Whether some transaction has no outcome yet.
    pub fn is_paying(&self) -> bool {
        self.wallets.counts.open > 0
    }

    /// Sends what is waiting, sleeps to the next millisecond, and takes in what has arrived.
    pub(super) fn tick(&mut self) -> Result<Time, Interrupted> {
        self.ticks += 1;
        let began = self.clock.now();
        if self.ticks.is_multiple_of(self.gather.0) {
            self.wallets.flush_sends(&mut self.history, began);
        }
        if self.ticks.is_multiple_of(self.gather.1) {
            self.banks.flush(&self.history);
        }
        if self.ticks.is_multiple_of(POLL_TICKS) {
            self.wallets.flush_polls(&mut self.history, began);
        }
        std::thread::sleep(Time::from_ms(began.ms()) + TICK - self.clock.now());

        let now = self.clock.now();
        self.wallets.receive(&mut self.history, now);
        self.banks.receive(&mut self.history, now);
        self.take_news();
        if now >= self.next_progress {
            self.show_progress(now);
        }
        if self.interrupted.load(Relaxed) { Err(Interrupted) } else { Ok(self.clock.now()) }
    }

    /// Ticks until `done`, or until `deadline`. Returns whether it is done.
    pub fn wait(
        &mut self,
        deadline: Time,
        done: impl Fn(&Self) -> bool,
    ) -> Result<bool, Interrupted> {
        while !done(self) {
            if self.tick()? >= deadline {
                return Ok(done(self));
            }
        }
        Ok(true)
    }

    /// Waits until `done`, and leaves the history as it is.
    pub fn idle(&self, done: impl Fn() -> bool) -> Result<(), Interrupted> {
        while !done() {
            if self.interrupted.load(Relaxed) {
                return Err(Interrupted);
            }
            std::thread::sleep(TICK);
        }
        Ok(())
    }

    /// Ticks until `done`, until `progress` has stood still for `patience`, or until `limit`.
    /// Returns whether it is done.
    pub fn wait_while_moving<P: PartialEq>(
        &mut self,
        (patience, limit): (Duration, Time),
        progress: impl Fn(&Self) -> P,
        done: impl Fn(&Self) -> bool,
    ) -> Result<bool, Interrupted> {
        while !done(self) {
            let (before, until) = (progress(self), limit.min(self.clock.now() + patience));
            let has_moved = self.wait(until, |this| done(this) || progress(this) != before)?;
            if !has_moved || self.clock.now() >= limit {
                return Ok(done(self));
            }
        }
        Ok(true)
    }

    fn take_news(&mut self) {
        let history = &mut self.history;
        self.arriving =
            self.arriving.take().and_then(|block| self.wallets.finalized(history, block));
        while self.arriving.is_none()
            && let Ok(news) = self.news.try_recv()
        {
            match news {
                News::Finalized { seen, outcomes } => {
                    let included = Vec::with_capacity(outcomes.included.len() / 32);
                    self.arriving =
                        self.wallets.finalized(history, Arriving { seen, outcomes, included });
                }
                News::Report(report) => history.reports.push(report),
                News::Refusing { seen, refusal } => self.wallets.refusing(history, seen, &refusal),
                News::Ran { hash, result } => self.wallets.ran(history, &hash, result),
                News::Expired { seen, hash, final_by_ms } => {
                    self.wallets.expired(history, &hash, seen, final_by_ms);
                }
                News::Head(read) => history.heads.push(read),
                News::Updates { bank, seen, updates } => {
                    self.banks.read_statement(history, bank, seen, updates);
                }
                News::StatementsReach(time) => history.statements_reach = Some(time),
                News::Trouble(text) => history.note(&text, 1),
            }
        }
        for LegEnd { allocation, released, drawn } in self.wallets.leg_ends.drain(..) {
            self.banks.allocations.update(allocation, |known| {
                known.claimed -= u32::from(released);
                known.units = known.units.saturating_sub(drawn.into());
            });
        }
    }

    fn show_progress(&mut self, now: Time) {
        let every_s = if std::io::stderr().is_terminal() { 2 } else { 10 };
        self.next_progress = self.next_progress + Duration::from_secs(every_s);
        let Counts { open, finalized, refused } = self.wallets.counts;
        anstream::eprintln!(
            "{:>5} s  head {:<5} finalized {finalized:<9} refused {refused:<7} open {open:<8} edits waiting {}",
            (now - self.zero).as_secs(),
            self.history.heads.last().map_or(0, |head| head.number),
            self.banks.unanswered,
        );
    }

    /// Plays every phase from time `zero`.
    pub fn play(&mut self, workload: &Workload, zero: Time) -> anyhow::Result<()> {
        self.wait(zero, |_| false)?;
        (self.zero, self.next_progress) = (zero, zero);
        let (mut start, mut before) = (zero, None);
        for phase in &workload.phases {
            self.begin_burst(phase, start)?;
            self.play_phase(phase, before, start)?;
            (start, before) = (start + phase.duration, Some(&phase.load));
        }
        self.wallets.stock.iter_mut().for_each(|stock| stock.set_load(None));
        Ok(())
    }

    fn play_phase(
        &mut self,
        phase: &Phase,
        before: Option<&Load>,
        start: Time,
    ) -> Result<(), Interrupted> {
        let load = &phase.load;
        let mut arrivals = Arrivals::new(phase, before, self.ordinary_wallets, &mut self.seeds);
        self.wallets.resends_shed = load.resend_shed;
        self.wallets.polling.per_s = load.polls_per_s;
        self.wallets.stock.iter_mut().for_each(|stock| stock.set_load(Some(load)));
        self.banks.allocations.set_exponent(load.allocation_zipf);
        // A request costs far more than a call, so a busy client gathers for longer.
        self.gather = (
            if load.tx_per_s > 10_000.0 { 2 } else { 1 },
            if load.edits_per_s > 4_000.0 { 8 } else { 2 },
        );
        let edit_bank = load.edit_bank.checked_sub(1).map(|bank| bank as BankId);
        let (mut batch, mut due) = (Vec::new(), Vec::new());
        let (mut now, mut burst_sent) = (self.clock.now(), 0);
        loop {
            self.continue_burst(phase, &mut burst_sent, now);
            let mut capacity = (MAX_ARRIVALS_PER_TICK, MAX_ARRIVALS_PER_TICK);
            while capacity.0 > 0 && arrivals.next_send(now - start, &mut batch) {
                batch.iter().for_each(|planned| self.prefetch(planned));
                due.append(&mut batch);
                capacity.0 -= 1;
            }
            due.drain(..).for_each(|planned| self.pay(&planned, start, now));
            while capacity.1 > 0
                && let Some(edit) = arrivals.next_edit(now - start)
            {
                if !self.banks.play(&mut self.history, edit, edit_bank, start + edit.at) {
                    self.history.skipped_edits.push(start + edit.at);
                }
                capacity.1 -= 1;
            }
            if now - start >= phase.duration && capacity.0 > 0 && capacity.1 > 0 {
                return Ok(());
            }
            now = self.tick()?;
        }
    }

    /// Among millions of wallets, each would be a cache miss.
    fn prefetch(&self, planned: &Planned) {
        self.wallets.nonces.prefetch(planned.sender);
        if let Intent::Transfer { to, .. } = planned.intent {
            kestrel_crypto::prefetch(&self.history.wallets[to as usize]);
        }
    }

    fn pay(&mut self, planned: &Planned, start: Time, now: Time) {
        let Banks { allocations, rng, .. } = &mut self.banks;
        let payment = match planned.intent {
            Intent::Transfer { asset: Asset::Coin, to } => Payment::Native { to },
            Intent::Transfer { asset: Asset::Token, to } => Payment::Token { to },
            Intent::Transfer { asset: Asset::UnknownToken, to } => Payment::UnknownToken { to },
            Intent::Call(call) => Payment::Call(call),
            Intent::BadLeg(why, route) => {
                let allocation = *self.bad[why as usize].choose(rng).expect("set-up made some");
                Payment::Leg { allocation, bad: Some(why), route }
            }
            Intent::GoodLeg { otherwise, route } => match allocations.claim(rng) {
                Some(allocation) => Payment::Leg { allocation, bad: None, route },
                None => {
                    self.history.legs_without_allocation += 1;
                    Payment::Native { to: otherwise }
                }
            },
        };
        let times = (start + planned.at, now);
        self.wallets.pay(&mut self.history, (planned.sender, payment), times, planned.resend);
    }
}
