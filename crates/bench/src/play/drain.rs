//! Waiting for what is still open after the load.
//!
//! The wait goes on past `drain_s` while anything happens, so that the report can tell what was late from what
//! was lost, and so that the books come to rest.

use std::time::Duration;

use super::{
    Interrupted, Player,
    inquiries::{Inquirer, ask_about_all},
};
use crate::{
    client::sample,
    history::{Fate, Reading, Time, TxId},
};

/// The longest that the wait goes on past `drain_s`.
const OVERTIME: Duration = Duration::from_secs(120);
/// How long a feed may give nothing before it counts as unread.
const FEED_PATIENCE: Duration = Duration::from_secs(60);
/// One reader may be stuck while expiries give the others lines for ever.
const LONGEST_READ: Duration = Duration::from_secs(1_800);
/// How many transactions of each fate are asked about again after the run.
const SAMPLE_SIZE: usize = 2000;

impl Player {
    /// Waits until every transaction has an outcome and every edit has taken effect.
    pub fn drain(&mut self, deadline: Time) -> Result<(), Interrupted> {
        self.history.drain_end = Some(deadline);
        if self.has_given_up {
            return Ok(());
        }
        let overtime = (self.patience, deadline.max(self.clock.now()) + OVERTIME);
        let open = |this: &Self| {
            let stock = this.wallets.stock.as_ref().map(|it| it.open_payments);
            (this.wallets.counts.open, stock, this.banks.unanswered)
        };
        if !self.wait(deadline, Self::is_answered)?
            && !self.wait_while_moving(overtime, open, Self::is_answered)?
        {
            self.has_given_up = true;
            self.history.gave_up_early = self.clock.now() >= overtime.1;
            // Their polls could keep the nodes too busy for the closing reads.
            self.wallets.stock.iter_mut().for_each(|stock| stock.stop());
        }
        if self.read_statements_to(self.clock.now())? {
            let closing = |this: &Self| this.banks.allocations.closing();
            if !self.wait(deadline, |this| closing(this) == 0)? && !self.has_given_up {
                self.wait_while_moving(overtime, closing, |this| closing(this) == 0)?;
            }
        }
        Ok(())
    }

    /// Takes as long as it needs while lines keep coming. Returns whether every statement got there.
    pub fn read_statements_to(&mut self, time: Time) -> Result<bool, Interrupted> {
        self.wait(time, |_| false)?;
        let lines = |this: &Self| this.history.statements.iter().map(Vec::len).sum::<usize>();
        let is_there = |this: &Self| this.history.statements_reach > Some(time);
        self.wait_while_moving((FEED_PATIENCE, self.clock.now() + LONGEST_READ), lines, is_there)
    }

    /// The same for the outcomes of every block up to this one.
    pub fn read_outcomes_to(&mut self, number: u64) -> Result<bool, Interrupted> {
        let heard = |this: &Self| this.history.opening.number + this.history.blocks.len() as u64;
        self.wait_while_moving((FEED_PATIENCE, Time::MAX), heard, |this| heard(this) >= number)
    }

    /// Asks whether each send in doubt was accepted after all, and if so waits for its outcome.
    /// Also asks again about a sample of the rest, and returns that sample.
    pub fn resolve_doubts(&mut self, deadline: Time) -> Result<Vec<TxId>, Interrupted> {
        let (mut in_doubt, mut by_fate): (Vec<TxId>, [Vec<TxId>; 3]) = Default::default();
        for (id, fate) in (0..).zip(self.history.fates()) {
            match fate {
                Fate::NotAccepted(_) if self.history.tx(id).in_doubt => in_doubt.push(id),
                Fate::NotAccepted(_) => by_fate[0].push(id),
                Fate::Finalized { .. } => by_fate[1].push(id),
                Fate::Refused { .. } => by_fate[2].push(id),
                Fate::Open => {}
            }
        }
        let chosen: Vec<_> = by_fate.into_iter().flat_map(|ids| sample(ids, SAMPLE_SIZE)).collect();
        if !ask_about_all(self, &[&in_doubt[..], &chosen].concat(), deadline)? {
            let why = "the rpc nodes did not tell the statuses in time after the drain";
            self.history.unread.insert(Reading::Statuses, why.into());
        }
        self.drain(deadline)?;
        self.next_progress = Time::MAX;
        Ok(chosen)
    }
}

impl Inquirer for Player {
    fn now(&self) -> Time {
        self.clock.now()
    }

    fn is_draining(&self) -> bool {
        !self.is_answered()
    }

    fn ask(&mut self, txs: &[TxId], give_up_at: Time) -> Result<bool, Interrupted> {
        txs.iter().for_each(|&tx| self.wallets.inquire(tx));
        self.wallets.flush_polls(&mut self.history, self.clock.now());
        self.wait(give_up_at, |this| !this.wallets.is_inquiring())
    }
}
