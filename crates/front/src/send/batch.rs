//! Takes the groups of one request through every step, once they have passed the gate.
//!
//! Groups are checked and judged side by side. They leave for the log in waves: a group alone, or
//! all that have gathered while the first of them had to [wait](super::order) for an earlier wave.

use std::{
    mem::take,
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::Bytes;
use futures::{
    StreamExt,
    future::join_all,
    stream::{BoxStream, FuturesOrdered},
};
use kestrel_admission::{Permit, Ticket};
use kestrel_protocol::TxHash;
use kestrel_rpc_types::{
    backend::Counted,
    case::{Case, Step, Verdict},
    error::Result,
};
use tokio::time::timeout_at;

use super::{
    Admission, all_in_doubt,
    checker::Check,
    order::{Gaps, Order, is_unfinished, not_behind_suspects, reopen_unfunded, stop_at_doubt},
};

/// How long the repeats of a caller that is being shed may wait to be told so.
const CROWDED_TIME: Duration = Duration::from_millis(200);
/// How often one wave may stop for a send whose funds the earlier ones may bring. The next such send
/// is in doubt with all that follow it, as it is once the batch has only this long left.
const FUNDING_ROUNDS: usize = 64;
const LAST_ROUND_TIME: Duration = Duration::from_secs(3);
pub const UNJUDGED: &str = "it may have to be rejected, which takes long";

pub struct Batch<'a> {
    pub admission: &'a Admission,
    /// Whether its caller has lately had sends shed.
    pub is_crowded: bool,
    /// Whatever is undecided by then is in doubt.
    pub deadline: Instant,
}

pub struct Group<'a> {
    raws: &'a [Bytes],
    checks: Option<Vec<Check>>,
    counted: Option<Counted>,
    ticket: Option<Ticket>,
}

#[derive(Default)]
struct Wave<'a> {
    groups: Vec<Group<'a>>,
    has_turn: bool,
}

impl<'a> Batch<'a> {
    /// Checks a group's signatures, and gives the verdicts that need no wait.
    pub async fn admit(&self, raws: &'a [Bytes], ticket: Ticket, turn: Permit) -> Group<'a> {
        let checks = self.in_time(self.admission.checker.check(raws, turn)).await.flatten();
        let mut group = Group { raws, checks, counted: None, ticket: Some(ticket) };
        let step = Step::Admit { is_crowded: self.is_crowded };
        group.counted = self.judge(step, &mut group, self.deadline).await;
        // A batch is answered whole. If one slow answer held it up, all would be sent again.
        for case in group.cases().filter(|it| self.is_crowded && it.verdict.may_be_rejected()) {
            case.verdict = Verdict::Shed(UNJUDGED.into());
        }
        group
    }

    /// Gives one answer for each send, in order.
    pub async fn decide(&self, admitted: BoxStream<'_, Group<'a>>) -> Vec<Result<TxHash>> {
        let (mut admitted, mut order) = (admitted.fuse(), Order::default());
        let (mut next, mut answers, mut is_slow) = (Wave::default(), Vec::new(), false);
        let (mut appending, mut rejudging, mut confirming) =
            (FuturesOrdered::new(), FuturesOrdered::new(), FuturesOrdered::new());
        loop {
            tokio::select! {
                biased;
                Some(more) = confirming.next() => answers.extend(more),
                Some(wave) = rejudging.next() => {
                    let mut wave: Wave = wave;
                    wave.end_turn(&mut order);
                    confirming.extend(wave.groups.into_iter().map(|group| self.confirm(group)));
                }
                Some(wave) = appending.next() => {
                    let mut wave: Wave = wave;
                    if !wave.cases().any(|case| is_unfinished(case)) {
                        wave.end_turn(&mut order);
                    }
                    is_slow |= wave.needs(Step::AdmitAfresh);
                    rejudging.push_back(self.append_afresh(wave));
                }
                Some(group) = admitted.next() => next.groups.push(group),
                else => return answers,
            }
            if !next.groups.is_empty() && !next.cases().any(|case| order.must_wait(case)) {
                next.has_turn = order.begin(&mut Vec::from_iter(next.cases()));
                appending.push_back(self.append(take(&mut next)));
            } else if is_slow {
                // A client can make that step slow, so what waits for it must not close the gate.
                next.groups.iter_mut().for_each(|group| group.ticket = None);
            }
        }
    }

    /// Nearly all sends end here.
    async fn append(&self, mut wave: Wave<'a>) -> Wave<'a> {
        let tickets = wave.groups.iter_mut().filter_map(|group| group.ticket.take()).collect();
        let counted = together(wave.groups.iter_mut().map(|group| group.counted.take()));
        let mut cases = Vec::from_iter(wave.cases());
        let (count, mut clear) = (cases.len(), not_behind_suspects(&mut cases));
        let still_counted = counted.clone().filter(|_| clear.len() < count);
        self.in_time(self.admission.appender.append(&mut clear, counted, tickets, self.deadline))
            .await;
        wave.groups[0].counted = still_counted;
        wave
    }

    /// Judges what the first step left, and appends what passes then, with all that waited for it.
    /// That may fund later sends, which then take another round.
    async fn append_afresh(&self, mut wave: Wave<'a>) -> Wave<'a> {
        for _ in 0..FUNDING_ROUNDS {
            // Past the deadline, a send that still passes may be on its way to the log.
            if !wave.needs(Step::AdmitAfresh) || Instant::now() >= self.deadline {
                break;
            }
            let judge = |group| self.judge(Step::AdmitAfresh, group, self.deadline);
            let counted = join_all(Vec::from_iter(wave.groups.iter_mut().map(judge))).await;
            let counted = together(counted.into_iter().chain([wave.groups[0].counted.take()]));
            let mut cases = Vec::from_iter(wave.cases());
            Gaps::default().shed_behind(&mut cases);
            let has_reopened = reopen_unfunded(&mut cases);
            stop_at_doubt(&mut cases, false);
            wave.groups[0].counted = counted;
            wave = self.append(wave).await;
            if !has_reopened || Instant::now() + LAST_ROUND_TIME >= self.deadline {
                break;
            }
        }
        wave
    }

    async fn confirm(&self, mut group: Group<'a>) -> Vec<Result<TxHash>> {
        let deadline = if self.is_crowded { Instant::now() + CROWDED_TIME } else { self.deadline };
        self.judge(Step::Confirm, &mut group, deadline.min(self.deadline)).await;
        let Some(checks) = group.checks else { return all_in_doubt(group.raws) };
        checks.into_iter().map(|case| case?.answer()).collect()
    }

    /// Each step leaves alone the cases that do not need it.
    async fn judge(&self, step: Step, group: &mut Group<'a>, deadline: Instant) -> Option<Counted> {
        let cases = Vec::from_iter(group.cases().filter(|case| step.concerns(&case.verdict)));
        let cases = Some(cases).filter(|it| !it.is_empty())?;
        self.admission.backend.judge(step, cases, deadline).await
    }

    async fn in_time<T>(&self, step: impl Future<Output = T>) -> Option<T> {
        timeout_at(self.deadline.into(), step).await.ok()
    }
}

impl Group<'_> {
    fn cases(&mut self) -> impl Iterator<Item = &mut Case> {
        self.checks.iter_mut().flatten().flatten()
    }
}

impl Wave<'_> {
    fn cases(&mut self) -> impl Iterator<Item = &mut Case> {
        self.groups.iter_mut().flat_map(Group::cases)
    }

    fn end_turn(&mut self, order: &mut Order) {
        if take(&mut self.has_turn) {
            order.end(&Vec::from_iter(self.cases()));
        }
    }

    fn needs(&mut self, step: Step) -> bool {
        self.cases().any(|case| step.concerns(&case.verdict))
    }
}

fn together(counted: impl Iterator<Item = Option<Counted>>) -> Option<Counted> {
    counted.flatten().reduce(|some, more| Arc::new((some, more)))
}
