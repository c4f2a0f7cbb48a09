//! The report, as `--json` saves it. `docs/bench.md` defines each field.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use alloy_primitives::map::{HashMap, HashSet};
use kestrel_protocol::{Reason, TxHash};
use rayon::prelude::*;
use serde::Serialize;
use strum::VariantArray;

use super::{
    Event, Spread, Usage,
    bursts::{self, BurstFigures},
    commits::{self, FaultFigures},
    edits::{self, EditFigures},
    nonces,
    refusals::{self, Class, Refusal},
    spread::{WINDOW_S, worst_window},
    stages::{self, SlowPayment, Stage},
    stock::WalletFigures,
    timeline::{self, Second},
};
use crate::{
    check::{Coverage, Verdict, Violation},
    history::{Block, DeadlineHeard, Excuse, Fate, History, Payment, Time, Tx},
    workload::Workload,
};

const FORMAT_VERSION: u32 = 1;
const MAX_EXAMPLES: usize = 5;

/// What is known of a run besides its history.
pub struct Conditions {
    pub zero: Time,
    /// When `usage` was last read.
    pub drained: Time,
    pub usage: Usage,
    pub faults: Vec<Event>,
    pub invalid: Vec<String>,
    pub caveats: Vec<String>,
}

impl Conditions {
    pub fn at(zero: Time) -> Self {
        Self {
            zero,
            drained: Time::MAX,
            usage: Usage::default(),
            faults: vec![],
            invalid: vec![],
            caveats: vec![],
        }
    }
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Report {
    pub version: u32,
    /// False for a run against another kind of node, which makes none of the promises.
    pub checked: bool,
    pub violations: Vec<Violation>,
    pub checks: Vec<Coverage>,
    /// The transactions and edits that ended only after the drain.
    pub late: usize,
    /// Why the run does not show what its workload asks for.
    pub invalid: Vec<String>,
    pub caveats: Vec<String>,
    pub floor_s: f64,
    pub wallets: WalletFigures,
    #[serde(flatten)]
    pub run: Figures,
    pub phases: Vec<Figures>,
    /// Time 0, in Unix seconds.
    pub started_at_s: f64,
    pub timeline: Vec<Second>,
    pub bursts: Vec<BurstFigures>,
    /// How often blocks missed their deadlines, on a chain that has them.
    pub misses: Option<usize>,
    pub blocks_committed: usize,
    pub proofs_per_block: f64,
    pub max_commit_gap_s: f64,
    #[serde(flatten)]
    pub usage: Usage,
    pub wait_breakdown: Vec<Stage>,
    pub unexplained_examples: Vec<String>,
    pub legs_without_allocation: u64,
    pub status_queries: usize,
    pub resends: usize,
    pub sends_in_doubt: usize,
    pub faults: Vec<FaultFigures>,
    pub notes: BTreeMap<String, u64>,
}

/// The figures of what was scheduled in one phase, or in the whole run.
#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Figures {
    pub duration_s: f64,
    pub offered: usize,
    pub accepted: usize,
    pub finalized: usize,
    /// Refused by a block.
    pub refused: usize,
    pub not_accepted: usize,
    /// Those of which some copy was shed, even if another was accepted.
    pub shed: usize,
    pub unexplained_refusals: usize,
    pub open: usize,
    pub legs_settled: usize,
    pub offered_per_s: f64,
    pub finalized_per_s: f64,
    /// The pace of the blocks themselves, which a backlog worked off in the drain does not raise.
    pub committed_per_s: f64,
    pub edits_per_s: f64,
    pub p50_s: f64,
    pub p99_s: f64,
    pub max_s: f64,
    pub worst_window_p99_s: f64,
    /// From the start of the phase or run.
    pub worst_window_start_s: usize,
    pub slow_payment: Option<SlowPayment>,
    pub accept_p99_s: f64,
    pub result_p99_s: f64,
    pub refusing_p99_s: f64,
    pub edit_answer_p99_s: f64,
    pub revoke_p99_s: f64,
    pub legs: Spread,
    /// Neither contract calls, nor deferred behind one.
    pub payments: Spread,
    pub calls: Spread,
    /// The calls that were deferred, and their wallets' later transactions that waited with them.
    pub deferred: Spread,
    /// Those that waited for a missing nonce of their own wallet's, and all the others.
    pub behind_own_nonce: Spread,
    pub not_behind_own_nonce: Spread,
    /// Those whose bytes were sent again after they were shed.
    pub resent_after_shed: Spread,
    pub accept: Spread,
    /// For a sample of the wallets.
    pub result: Spread,
    pub refusing: Spread,
    /// From its `finalBy` until a wallet first heard `expired`.
    pub expired: Spread,
    pub refusals: BTreeMap<Class, RefusalFigures>,
    pub edits: EditFigures,
}

#[derive(Clone, Debug, Serialize)]
pub struct RefusalFigures {
    #[serde(flatten)]
    pub time: Spread,
    pub reasons: BTreeMap<&'static str, usize>,
}

/// What the figures of every span are computed from.
struct Facts<'a> {
    history: &'a History,
    workload: &'a Workload,
    fates: Vec<Fate>,
    completions: Vec<Option<Time>>,
    refusals: Vec<Refusal>,
    deferred: HashSet<TxHash>,
    behind_a_nonce: HashSet<TxHash>,
    resent: HashSet<TxHash>,
    /// For each transaction of a stock wallet, when that got its receipt.
    receipts: HashMap<TxHash, Time>,
}

impl Report {
    pub fn new(
        workload: &Workload,
        history: &History,
        Conditions { zero, drained, usage, faults, invalid, caveats }: Conditions,
    ) -> Self {
        let (fates, completions) = (history.fates(), edits::completions(history));
        let refusals = refusals::classify(history, &fates, &completions);
        let deferred = history.overtaken().into_iter().filter(|it| it.excuse == Some(Excuse::Call));
        let deferred = deferred.map(|it| history.tx(it.tx).hash).collect();
        let receipts = history.stock_payments.iter();
        let receipts =
            receipts.filter_map(|it| Some((history.tx(it.tx).hash, it.receipt?.0))).collect();
        let behind_a_nonce = nonces::behind_a_nonce(history);
        let resent = history.resent_after_shed.keys().map(|tx| history.tx(*tx).hash).collect();
        let facts = Facts {
            history,
            workload,
            fates,
            completions,
            refusals,
            deferred,
            behind_a_nonce,
            resent,
            receipts,
        };

        // A shuffled batch may run just past the last phase, and counts in it.
        let mut spans = vec![(zero..Time::MAX, workload.duration())];
        let mut start = zero;
        for (index, phase) in workload.phases.iter().enumerate() {
            let is_last = index + 1 == workload.phases.len();
            spans.push((
                start..if is_last { Time::MAX } else { start + phase.duration },
                phase.duration,
            ));
            start = start + phase.duration;
        }
        // A lone phase is the whole run.
        spans.dedup();
        let figures =
            || spans.par_iter().map(|(sent, length)| facts.figures(sent, *length)).collect();
        let (mut phases, (wait_breakdown, timeline)): (Vec<_>, _) =
            rayon::join(figures, || (stages::breakdown(history), facts.timeline(zero)));
        let run = if phases.len() > 1 { phases.remove(0) } else { phases[0].clone() };
        let commits = commits::first_heard(history, zero);
        // Empty blocks go on before and after the span in which proofs were counted.
        let blocks = history.blocks.iter().filter(|block| (zero..drained).contains(&block.seen));
        let blocks_committed = blocks.count();
        Self {
            version: FORMAT_VERSION,
            floor_s: workload.floor().as_secs_f64(),
            wallets: WalletFigures::new(workload, history),
            run,
            proofs_per_block: usage.proofs_started as f64 / blocks_committed.max(1) as f64,
            max_commit_gap_s: commits::longest_gap(&commits).as_secs_f64(),
            bursts: bursts::figures(history, &facts.fates, zero),
            wait_breakdown,
            started_at_s: zero.ms() as f64 / 1e3,
            timeline,
            unexplained_examples: facts.unexplained_examples(),
            legs_without_allocation: history.legs_without_allocation,
            status_queries: history.polls.len(),
            resends: history.resends.len(),
            sends_in_doubt: history.txs.iter().filter(|tx| tx.in_doubt).count(),
            notes: history.notes.clone(),
            checked: false,
            violations: Vec::new(),
            checks: Vec::new(),
            late: facts.late(),
            invalid,
            caveats,
            phases,
            misses: history.setting.time_limit.map(|_| history.expiries.misses),
            blocks_committed,
            usage,
            faults: faults
                .into_iter()
                .map(|event| FaultFigures::new(event, zero, &commits))
                .collect(),
        }
    }

    /// Adds what the checks found. A run in which any case was skipped is invalid.
    pub fn with(mut self, Verdict { violations, coverage }: Verdict) -> Self {
        let skipped = coverage.iter().filter(|rule| rule.skipped > 0).count();
        self.invalid.extend(
            (skipped > 0).then(|| format!("{skipped} of the rules could not be checked in full")),
        );
        Self { checked: true, violations, checks: coverage, ..self }
    }

    /// Whether every promise was checked and held, in a run that was played as written.
    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.invalid.is_empty() && self.late == 0
    }
}

impl Facts<'_> {
    fn figures(&self, sent: &Range<Time>, length: Duration) -> Figures {
        let txs = || {
            let txs = self.history.txs.iter().zip(&self.fates);
            txs.filter(|(tx, _)| {
                sent.contains(&tx.scheduled) && self.history.burst_of(tx).is_none()
            })
        };
        let count = |wanted: fn(&Fate) -> bool| txs().filter(|(_, fate)| wanted(fate)).count();
        let waits = || txs().filter_map(|(tx, fate)| Some((tx, self.wait(tx, fate)?)));

        let mut by_second = vec![Vec::new(); length.as_secs_f64().ceil() as usize];
        let last_second = by_second.len() - 1;
        for (tx, wait) in waits() {
            by_second[last_second.min((tx.scheduled - sent.start).as_secs() as usize)].push(wait);
        }
        let (worst_window_start_s, worst_window_p99_s) = worst_window(&by_second);
        let [from, to] =
            [0, WINDOW_S].map(|it| Duration::from_secs((worst_window_start_s + it) as u64));
        let with_blocks =
            txs().filter_map(|(tx, fate)| Some((tx, self.block(fate)?, self.wait(tx, fate)?)));
        let slow_payment = SlowPayment::find(with_blocks, sent.start, from..to);
        let all: Spread = by_second.into_iter().flatten().collect();
        let spread = |is_wanted: &dyn Fn(&Tx) -> bool| -> Spread {
            waits().filter(|(tx, _)| is_wanted(tx)).map(|(_, wait)| wait).collect()
        };
        let is_call = |tx: &Tx| matches!(tx.payment, Payment::Call(_));
        let is_deferred = |tx: &Tx| self.deferred.contains(&tx.hash);
        let legs = spread(&|tx| matches!(tx.payment, Payment::Leg { .. }));
        let accepted = txs().filter_map(|(tx, _)| Some((tx.accepted_at()?, tx.scheduled)));
        let accept: Spread =
            accepted.filter(|(at, _)| *at < Time::MAX).map(|(at, from)| at - from).collect();

        let results =
            self.history.results.iter().map(|(tx, it)| (self.history.tx(*tx).scheduled, it));
        let result: Spread = results
            .filter(|(from, _)| sent.contains(from))
            .map(|(from, it)| it.seen - from)
            .collect();
        let (refusing, refusals) = self.refusals_of(sent);
        let edits = EditFigures::new(self.history, &self.completions, sent);

        let (offered, not_accepted) =
            (count(|_| true), count(|fate| matches!(fate, Fate::NotAccepted(_))));
        let unanswered =
            txs().filter(|(tx, fate)| **fate == Fate::Open && tx.answer.is_none()).count();
        let per_s = |count: usize| count as f64 / length.as_secs_f64();
        Figures {
            duration_s: length.as_secs_f64(),
            accepted: offered - not_accepted - unanswered,
            finalized: all.count,
            refused: count(|fate| matches!(fate, Fate::Refused { .. })),
            unexplained_refusals: refusals[&Class::Unexplained].time.count,
            open: count(|fate| *fate == Fate::Open),
            legs_settled: legs.count,
            offered_per_s: per_s(offered),
            finalized_per_s: per_s(all.count),
            committed_per_s: self.commit_rate(sent.start, length),
            edits_per_s: per_s(edits.answered.count),
            p50_s: all.p50_s,
            p99_s: all.p99_s,
            max_s: all.max_s,
            accept_p99_s: accept.p99_s,
            result_p99_s: result.p99_s,
            refusing_p99_s: refusing.p99_s,
            edit_answer_p99_s: edits.answered.p99_s,
            revoke_p99_s: edits.revocations.p99_s,
            offered,
            not_accepted,
            shed: txs().filter(|(tx, _)| tx.times_shed > 0).count(),
            worst_window_p99_s,
            worst_window_start_s,
            slow_payment,
            legs,
            payments: spread(&|tx| !is_call(tx) && !is_deferred(tx)),
            calls: spread(&is_call),
            deferred: spread(&is_deferred),
            behind_own_nonce: spread(&|tx| self.behind_a_nonce.contains(&tx.hash)),
            not_behind_own_nonce: spread(&|tx| !self.behind_a_nonce.contains(&tx.hash)),
            resent_after_shed: spread(&|tx| self.resent.contains(&tx.hash)),
            accept,
            result,
            refusing,
            expired: self.waits_for_expired(sent),
            refusals,
            edits,
        }
    }

    /// What waits for a missing nonce is refused only after 30 s, however short the drain is.
    fn late(&self) -> usize {
        let nonce_wait = refusals::QUEUED_FOR + self.workload.floor() + refusals::CLOCK_SKEW;
        let is_late = |at: Time| self.history.drain_end.is_some_and(|end| at > end);
        let txs = self.history.txs.iter().zip(&self.fates).filter(|(tx, fate)| match **fate {
            Fate::Refused {
                reason: Some(Reason::NonceGap | Reason::EarlierTransactionRefused),
                block,
            } if self.history.blocks[block as usize].seen
                - tx.accepted_at().unwrap_or(tx.scheduled)
                <= nonce_wait =>
            {
                false
            }
            Fate::Finalized { block, .. } | Fate::Refused { block, .. } => is_late(
                *self.receipts.get(&tx.hash).unwrap_or(&self.history.blocks[block as usize].seen),
            ),
            Fate::NotAccepted(_) | Fate::Open => tx.answer.is_some_and(|(at, _)| is_late(at)),
        });
        let edits = self.history.edits.iter().filter_map(|edit| edit.answer);
        txs.count() + edits.filter(|(at, _)| is_late(*at)).count()
    }

    fn timeline(&self, zero: Time) -> Vec<Second> {
        let txs = self.history.txs.iter().zip(&self.fates);
        let txs = txs.filter(|(tx, _)| self.history.burst_of(tx).is_none());
        let txs = txs.map(|(tx, fate)| (tx, fate, self.wait(tx, fate)));
        timeline::by_second(txs, zero, self.workload.duration())
    }

    fn waits_for_expired(&self, sent: &Range<Time>) -> Spread {
        let heard = self.history.expiries.heard.iter();
        let heard = heard.filter(|it| sent.contains(&self.history.tx(it.tx).scheduled));
        let wait = |it: &DeadlineHeard| Some((it.tx, it.expired? - Time::from_ms(it.final_by_ms?)));
        let mut waits = Vec::from_iter(heard.filter_map(wait));
        waits.sort_unstable();
        waits.dedup_by_key(|(tx, _)| *tx);
        waits.into_iter().map(|(_, wait)| wait).collect()
    }

    /// The time until a bad leg was reported `refusing`, and the figures for each class.
    fn refusals_of(&self, sent: &Range<Time>) -> (Spread, BTreeMap<Class, RefusalFigures>) {
        let refused =
            || self.refusals.iter().filter(|r| sent.contains(&self.history.tx(r.tx).scheduled));
        // A bad leg that was never reported `refusing` counts with its final refusal.
        let refusing = refused().filter(|refusal| refusal.class == Class::Bad).map(|refusal| {
            let tx = self.history.tx(refusal.tx);
            tx.refusing.unwrap_or(refusal.at) - tx.scheduled
        });
        let of_class =
            |&class: &Class| (class, self.refusal_figures(refused().filter(|r| r.class == class)));
        (refusing.collect(), Class::VARIANTS.iter().map(of_class).collect())
    }

    /// Transactions a second, between the first and last blocks that a prompt chain would have
    /// filled wholly from this span.
    fn commit_rate(&self, start: Time, length: Duration) -> f64 {
        let seen =
            start + self.workload.floor()..start + length + *self.workload.system.proof.start();
        let blocks: Vec<_> =
            self.history.blocks.iter().filter(|block| seen.contains(&block.seen)).collect();
        let [first, .., last] = blocks[..] else { return 0.0 };
        let count: usize =
            blocks[1..].iter().map(|block| self.history.ordinary(block).count()).sum();
        count as f64 / (last.seen - first.seen).as_secs_f64().max(1e-3)
    }

    /// From the scheduled send to final, for a finalized transaction. A stock wallet knows that only
    /// from its receipt.
    fn wait(&self, tx: &Tx, fate: &Fate) -> Option<Duration> {
        Some(*self.receipts.get(&tx.hash).unwrap_or(&self.block(fate)?.seen) - tx.scheduled)
    }

    fn block(&self, fate: &Fate) -> Option<&Block> {
        let Fate::Finalized { block, .. } = *fate else { return None };
        Some(&self.history.blocks[block as usize])
    }

    fn refusal_figures<'r>(&self, refusals: impl Iterator<Item = &'r Refusal>) -> RefusalFigures {
        let mut reasons = BTreeMap::new();
        let times = refusals.map(|refusal| {
            *reasons.entry(refusal.reason).or_default() += 1;
            refusal.at - self.history.tx(refusal.tx).scheduled
        });
        RefusalFigures { time: times.collect(), reasons }
    }

    fn unexplained_examples(&self) -> Vec<String> {
        let unexplained =
            self.refusals.iter().filter(|refusal| refusal.class == Class::Unexplained);
        let describe = |refusal: &Refusal| {
            let Tx { hash, sender, nonce, payment, .. } = self.history.tx(refusal.tx);
            format!("{hash} (wallet {sender}, nonce {nonce}, {payment:?}): {}", refusal.reason)
        };
        unexplained.take(MAX_EXAMPLES).map(describe).collect()
    }
}
