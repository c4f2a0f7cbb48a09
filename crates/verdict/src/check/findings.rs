//! Runs every check, and gathers what they find.

use rayon::prelude::*;
use serde::Serialize;

use super::{
    allocations, apps, balances, bursts, deadlines, heads, legs, order, outcomes, stock, time_limit,
};
use crate::history::{Fate, History};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// A block and all its legs commit together or not at all, and no withdrawal settles twice.
    P1,
    /// Harrowgate's head advances strictly by one.
    P2,
    /// A block is finalized only after Harrowgate commits it, and for good.
    P3,
    /// Every accepted transaction ends in a committed block, or refused with a reason.
    P4,
    /// The legs that settle are those that the gateway recorded.
    P5,
    /// A leg that cannot settle is dropped, and sinks nothing else.
    P6,
    /// Transactions keep their order.
    P7,
    /// Cash is conserved, and no leg settles against a closed allocation.
    P8,
    /// With a limit on the time to settle, a transaction is final in time or never.
    P13,
}

/// One rule, and how often it was broken.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub rule: &'static str,
    pub count: u64,
    /// The first few cases.
    pub examples: Vec<String>,
}

const MAX_EXAMPLES: usize = 3;

#[derive(Default)]
pub(super) struct Findings(Vec<Violation>);

impl Findings {
    /// Records a violation of `rule` unless it `holds`.
    pub fn require(
        &mut self,
        holds: bool,
        promise: Promise,
        rule: &'static str,
        example: impl FnOnce() -> String,
    ) {
        if holds {
            return;
        }
        let index = self.0.iter().position(|found| found.rule == rule).unwrap_or_else(|| {
            self.0.push(Violation { promise, rule, count: 0, examples: Vec::new() });
            self.0.len() - 1
        });
        let violation = &mut self.0[index];
        violation.count += 1;
        if violation.examples.len() < MAX_EXAMPLES {
            violation.examples.push(example());
        }
    }
}

/// Every broken promise that `history` shows.
pub fn check(history: &History) -> Vec<Violation> {
    type Check = fn(&History, &[Fate], &mut Findings);
    let mut checks: Vec<Check> = vec![
        outcomes::one_for_each_accepted,
        legs::sink_nothing_else,
        bursts::fail_for_the_right_reason,
        order::is_kept,
        allocations::pay_nothing_once_closed,
        deadlines::are_kept,
        books_were_read,
    ];
    // A run that lacks these reads has failed already. Comparing with them would only add noise.
    if history.read_at_rest || !history.commits.is_empty() {
        checks.extend([
            heads::advance_by_one as Check,
            heads::come_before_finality,
            legs::settle_with_their_block,
            time_limit::is_kept,
        ]);
    }
    if history.read_at_rest {
        checks.extend([
            outcomes::agree_with_other_answers as Check,
            legs::fold_to_the_running_hash,
            balances::of_wallets,
            balances::of_the_unknown_token,
            balances::of_banks,
            apps::give_the_right_results,
            allocations::add_up,
            stock::receipts_are_true,
            stock::balances_are_true,
            stock::fills_are_usable,
        ]);
    }
    let fates = history.fates();
    let run = |check: &Check| {
        let mut findings = Findings::default();
        check(history, &fates, &mut findings);
        findings.0
    };
    let mut violations: Vec<_> = checks.par_iter().flat_map_iter(run).collect();
    violations.sort_by_key(|violation| violation.promise);
    violations
}

fn books_were_read(history: &History, _: &[Fate], found: &mut Findings) {
    let rule = "both ledgers can be read at rest after the drain";
    found.require(history.read_at_rest, Promise::P8, rule, || "nothing was reconciled".into());
}
