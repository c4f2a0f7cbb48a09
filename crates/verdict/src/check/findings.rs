//! Runs every check, and gathers what they find.

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::Serialize;

use super::{
    allocations, apps, balances, bursts, deadlines, heads, legs, order, outcomes, stock, time_limit,
};
use crate::history::{Fate, History, Reading};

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

/// How many cases one rule was applied to, and for how many the evidence was lacking.
#[derive(Clone, Debug, Serialize)]
pub struct Coverage {
    pub promise: Promise,
    pub rule: &'static str,
    pub covered: u64,
    /// A check that could not run at all counts as one case.
    pub skipped: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub why: Option<String>,
}

/// What a history shows, in the order of the promises.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub violations: Vec<Violation>,
    pub coverage: Vec<Coverage>,
}

const MAX_EXAMPLES: usize = 3;

#[derive(Default)]
pub(super) struct Findings(Verdict);

impl Findings {
    fn coverage(&mut self, promise: Promise, rule: &'static str) -> &mut Coverage {
        let all = &mut self.0.coverage;
        // This runs for every case, so it compares addresses. `check` joins equal texts.
        let index = all.iter().position(|it| std::ptr::eq(it.rule, rule)).unwrap_or_else(|| {
            all.push(Coverage { promise, rule, covered: 0, skipped: 0, why: None });
            all.len() - 1
        });
        &mut all[index]
    }

    /// Records a violation of `rule` unless it `holds`.
    pub fn require(
        &mut self,
        holds: bool,
        promise: Promise,
        rule: &'static str,
        example: impl FnOnce() -> String,
    ) {
        self.coverage(promise, rule).covered += 1;
        if holds {
            return;
        }
        let all = &mut self.0.violations;
        let index = all.iter().position(|found| found.rule == rule).unwrap_or_else(|| {
            all.push(Violation { promise, rule, count: 0, examples: Vec::new() });
            all.len() - 1
        });
        let violation = &mut all[index];
        violation.count += 1;
        if violation.examples.len() < MAX_EXAMPLES {
            violation.examples.push(example());
        }
    }

    /// Records a case of `rule` that the history cannot decide.
    pub fn skip(&mut self, promise: Promise, rule: &'static str, why: &str) {
        let coverage = self.coverage(promise, rule);
        coverage.skipped += 1;
        coverage.why.get_or_insert_with(|| why.to_owned());
    }

    /// As [`Self::require`], for something that must have happened before the generator stopped waiting.
    pub fn require_in_the_end(
        &mut self,
        history: &History,
        has_happened: bool,
        (promise, rule): (Promise, &'static str),
        example: impl FnOnce() -> String,
    ) {
        match (!has_happened).then(|| history.excuse_for_open()).flatten() {
            Some(why) => self.skip(promise, rule, why),
            None => self.require(has_happened, promise, rule, example),
        }
    }
}

type Check = fn(&History, &[Fate], &mut Findings);

/// Each check, with the readings that it cannot run without, and what is then left unchecked.
#[rustfmt::skip]
const CHECKS: &[(Check, &[Reading], Promise, &str)] = {
    use {Promise::*, Reading::*};
    &[
        (legs::settle_with_their_block, &[Commits], P1, "each commit has its block's legs"),
        (heads::advance_by_one, &[Commits], P2, "the commits form one chain"),
        (heads::come_before_finality, &[Commits], P3, "finalized blocks are Harrowgate's"),
        (stock::receipts_are_true, &[Outcomes], P3, "stock wallets' receipts are true"),
        (outcomes::one_for_each_accepted, &[], P4, "each accepted transaction has one outcome"),
        (outcomes::agree_with_other_answers, &[Outcomes], P4, "statuses agree with the outcomes"),
        (outcomes::agree_with_receipts, &[Outcomes, Receipts], P4, "receipts agree with the outcomes"),
        (stock::fills_are_usable, &[Outcomes], P4, "stock wallets' fills are usable"),
        (legs::fold_to_the_running_hash, &[Commits, Books], P5, "the legs fold to the running hash"),
        (legs::sink_nothing_else, &[], P6, "a bad leg sinks nothing else"),
        (bursts::fail_for_the_right_reason, &[], P6, "bursts fail for the right reason"),
        (order::is_kept, &[], P7, "transactions keep their order"),
        (allocations::pay_nothing_once_closed, &[], P8, "a closed allocation pays nothing"),
        (deadlines::are_kept, &[], P8, "edits end by their closesBy"),
        (balances::of_wallets, &[Outcomes, Books], P8, "wallets' balances reconcile"),
        (balances::of_the_unknown_token, &[Outcomes, Books], P8, "the unknown token reconciles"),
        (balances::of_the_backing, &[Outcomes, Commits, Books], P8, "the gateway and the backing reconcile"),
        (balances::of_banks, &[Outcomes, Books], P8, "banks' cash reconciles"),
        (balances::of_statements, &[Statements, Books], P8, "statements lead to the banks' balances"),
        (apps::give_the_right_results, &[Outcomes, Books], P8, "contracts give the right results"),
        (allocations::add_up, &[Outcomes, Statements, Allocations], P8, "allocations reconcile"),
        (stock::balances_are_true, &[Outcomes], P8, "readers get current balances"),
        (time_limit::is_kept, &[Outcomes, Commits], P13, "the time to settle is kept"),
    ]
};

/// Every broken promise that `history` shows, and how much of each rule it could check.
pub fn check(history: &History) -> Verdict {
    let fates = history.fates();
    let found = CHECKS.par_iter().map(|&(check, needs, promise, subject)| {
        let mut findings = Findings::default();
        match needs.iter().find_map(|reading| history.unread.get(reading)) {
            Some(why) => findings.skip(promise, subject, why),
            None => check(history, &fates, &mut findings),
        }
        findings.0
    });
    let (mut violations, mut rules) = (Vec::new(), BTreeMap::<_, Coverage>::new());
    for verdict in Vec::from_par_iter(found) {
        violations.extend(verdict.violations);
        for mut part in verdict.coverage {
            if let Some(other) = rules.remove(&(part.promise, part.rule)) {
                part.covered += other.covered;
                part.skipped += other.skipped;
                part.why = part.why.or(other.why);
            }
            rules.insert((part.promise, part.rule), part);
        }
    }
    violations.sort_by_key(|violation| violation.promise);
    Verdict { violations, coverage: rules.into_values().collect() }
}
