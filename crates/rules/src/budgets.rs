//! How much work a transaction may do now, so that heavy ones never hold up payments.

use kestrel_protocol::Params;
use serde::{Deserialize, Serialize};

use crate::meter::{LARGE, SMALL, Work};

const MS: Work = 1_000_000;
/// The debt drains at a quarter of the log's time.
const DRAINED_PER_MS: Work = MS / 4;
/// A queued transaction keeps the work that it brought for this long, so that two payments that
/// overtake each other on their way to the log are not deferred behind a flood. It is short because
/// all that arrives within it can be released at once.
const BROUGHT_FOR_MS: u64 = 250;

/// The work at which a block is full.
pub fn block_work(params: &Params) -> Work {
    2 * params.block_interval_ms.max(2_000) * MS
}

/// How long a transaction may stay in the queue. A deferred one always lives to see a cut.
pub(crate) fn longest_wait_ms(params: &Params) -> u64 {
    params.carry_ms.max(2 * params.block_interval_ms)
}

/// The debt from which transactions get only what they brought.
fn debt_limit(params: &Params) -> Work {
    params.block_interval_ms * MS / 40
}

/// What pays for a transaction's work.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Funding {
    /// The work that it brought, and then the debt.
    Own,
    Debt,
    /// The budget for deferred work.
    Deferred,
}

impl Funding {
    /// For a queued transaction whose nonce has been reached.
    pub fn after_waiting(waited_ms: u64) -> Self {
        if waited_ms < BROUGHT_FOR_MS { Self::Own } else { Self::Debt }
    }

    fn brought(self) -> Work {
        if self == Self::Own { SMALL } else { 0 }
    }
}

/// All senders share these. They follow the log's timestamps and cuts, and not the blocks' ends, so
/// where a block ends changes no order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Budgets {
    /// The timestamp up to which the debt has drained.
    pub clock_ms: u64,
    debt: Work,
    /// What deferred transactions may still spend since the last cut.
    pub deferred: Work,
    /// Whether the first deferred sender has been served since it came to the front.
    pub is_turn_begun: bool,
}

impl Budgets {
    pub fn drain_until(&mut self, now_ms: u64) {
        let elapsed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.clock_ms, now_ms));
        self.debt = self.debt.saturating_sub(elapsed_ms.saturating_mul(DRAINED_PER_MS));
    }

    pub fn refill_at_cut(&mut self, params: &Params) {
        self.deferred = params.block_interval_ms * MS / 8;
    }

    /// The most work that the next transaction may do. A deferred one always runs to its end.
    pub fn limit(&self, params: &Params, funding: Funding) -> Work {
        match funding {
            Funding::Deferred => Work::MAX,
            _ if self.debt < debt_limit(params) => LARGE,
            _ => funding.brought(),
        }
    }

    pub fn spend(&mut self, params: &Params, funding: Funding, work: Work) {
        if funding == Funding::Deferred {
            self.deferred = self.deferred.saturating_sub(work);
        } else {
            // Refusing and queueing cannot be put off. The cap lets the debt end soon after a flood.
            let debt = self.debt + work.saturating_sub(funding.brought());
            self.debt = debt.min(2 * debt_limit(params));
        }
    }
}
