//! How much work a transaction may do now, so that heavy ones never hold up payments.
//!
//! Heavy work has one income, which comes with the log's time. Every follower does that work, so
//! what anybody can have for nothing is small, and the rest must be earned by gas that is paid for.

use kestrel_protocol::Params;
use serde::{Deserialize, Serialize};

use crate::meter::{LARGE, LONG, SMALL, Work};

const MS: Work = 1_000_000;
/// The income is an eighth of the log's time, and with earnings at most three eighths.
const FREE_PER_MS: Work = MS / 8;
const MOST_PER_MS: Work = 3 * FREE_PER_MS;
/// This much paid gas earns a nanosecond. Ordinary contracts run faster than that, and so keep the
/// income up. The slowest operations earn a sixtieth of their work.
const GAS_PER_NS: u64 = 2;
/// A queued transaction always keeps the work that it brought for this long, so that batches which
/// overtake each other on their way to the log cost nothing. It is short because all that arrives
/// within it can be released at once.
const BROUGHT_FOR_MS: u64 = 250;
/// Those that have waited longer keep it at this rate, which no flood of heavy work can take.
const RELEASED_PER_MS: Work = MS / 4;

/// The work at which a block is full. Payments fill it at about the same time as its gas. A larger
/// block gives heavy work nothing, since the budgets below follow the log's time.
#[inline]
pub fn block_work(params: &Params) -> Work {
    (2 * params.block_interval_ms.max(2_000) * MS).max(params.limits.block_gas / 2)
}

/// The debt from which transactions get only what they brought.
#[inline]
fn debt_limit(params: &Params) -> Work {
    params.block_interval_ms * MS / 40
}

/// What a deferred run takes of the budget. A node starts a long one twice.
pub(crate) fn deferred_cost(work: Work) -> Work {
    if work > LONG { work + LONG } else { work }
}

/// What pays for a transaction's work.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Funding {
    /// The work that it brought, and then the debt.
    Own,
    /// The same, for a transaction that has long been queued. What it brought is rationed.
    Released,
    Debt,
    /// The budget for deferred work.
    Deferred,
    /// It has a place from a lost block, where it runs whatever the budgets say.
    KeptPlace,
}

impl Funding {
    fn brought(self) -> Work {
        if matches!(self, Self::Own | Self::Released) { SMALL } else { 0 }
    }
}

/// All senders share these. They follow the log's timestamps and cuts, and not the blocks' ends, so
/// where a block ends changes no order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Budgets {
    /// The timestamp up to which the income has come.
    pub clock_ms: u64,
    /// What gas has earned, and the income has yet to take.
    earned: Work,
    /// The work of transactions that ran at once, beyond what they brought.
    debt: Work,
    /// What [`Funding::Released`] has lately paid for.
    released: Work,
    /// The income that has been put by for the next cut.
    saved: Work,
    /// What deferred transactions may still spend since the last cut.
    pub deferred: Work,
    /// What they have spent past their budgets. Later budgets pay it back.
    overdraft: Work,
    /// All the heavy work that the chain has done.
    pub spent: Work,
    /// Whether the first sender of the first line has been served since it came to the front.
    pub is_turn_begun: bool,
}

impl Budgets {
    /// Up to three quarters of the income pays the debt, and the rest is saved for deferred work.
    pub fn take_income_until(&mut self, params: &Params, now_ms: u64) {
        let elapsed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.clock_ms, now_ms));
        // A log that was down brings much time at once, which must not become a burst of work.
        let elapsed_ms = elapsed_ms.min(params.block_interval_ms);
        let earned = self.earned.min(elapsed_ms * (MOST_PER_MS - FREE_PER_MS));
        let income = elapsed_ms * FREE_PER_MS + earned;
        let repaid = self.debt.min(income / 4 * 3);
        let restored = self.overdraft.min(income - repaid);
        self.released = self.released.saturating_sub(elapsed_ms * RELEASED_PER_MS);
        self.earned -= earned;
        self.debt -= repaid;
        self.overdraft -= restored;
        let most = params.block_interval_ms * MOST_PER_MS;
        self.saved = (self.saved + income - repaid - restored).min(most);
    }

    /// Earnings keep for one interval, so they cannot be piled up for a flood.
    #[inline]
    pub fn earn(&mut self, params: &Params, gas: u64) {
        let most = params.block_interval_ms * (MOST_PER_MS - FREE_PER_MS);
        self.earned = (self.earned + gas / GAS_PER_NS).min(most);
    }

    pub fn refill_at_cut(&mut self) {
        self.deferred = std::mem::take(&mut self.saved);
    }

    /// Gives `cost` back to the deferred budget. A cut that has cost `since_cut` gets no
    /// more by that than the highest income would have given it.
    pub fn refund(&mut self, params: &Params, cost: Work, since_cut: Work) {
        let restored = self.overdraft.min(cost);
        let most = params.block_interval_ms * MOST_PER_MS;
        self.overdraft -= restored;
        self.deferred += (cost - restored).min(most.saturating_sub(since_cut + self.deferred));
    }

    /// For a queued transaction whose nonce has been reached.
    pub fn funding_after_waiting(&self, params: &Params, accepted_ms: u64) -> Funding {
        if self.clock_ms.saturating_sub(accepted_ms) < BROUGHT_FOR_MS {
            Funding::Own
        } else if self.released < debt_limit(params) {
            Funding::Released
        } else {
            Funding::Debt
        }
    }

    /// The most work that the next transaction may do. No budget stops a deferred one. A changed
    /// answer can make every call of a lost block heavy, so there the overdraft has a bound.
    pub fn limit(&self, params: &Params, funding: Funding) -> Work {
        match funding {
            Funding::Deferred => Work::MAX,
            Funding::KeptPlace if self.overdraft < block_work(params) => Work::MAX,
            Funding::KeptPlace => LARGE,
            _ if self.debt < debt_limit(params) => LARGE,
            _ => funding.brought(),
        }
    }

    #[inline]
    pub fn spend(&mut self, params: &Params, funding: Funding, work: Work) {
        self.spent = self.spent.wrapping_add(work.saturating_sub(funding.brought()));
        if funding == Funding::Released {
            self.released += work.min(SMALL);
        }
        if funding == Funding::Deferred {
            let work = deferred_cost(work);
            self.overdraft += work.saturating_sub(self.deferred);
            self.deferred = self.deferred.saturating_sub(work);
        } else {
            // Refusing and queueing cannot be put off. The cap lets the debt end soon after a flood.
            let debt = self.debt + work.saturating_sub(funding.brought());
            self.debt = debt.min(2 * debt_limit(params));
        }
    }
}
