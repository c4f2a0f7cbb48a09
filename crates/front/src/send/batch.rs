//! Takes the groups of one request through every step, once they have passed the gate.
//!
//! Groups are checked and screened side by side. They are then decided in [order](super::order), a
//! wave at a time: up to 1,024 sends at first, and then all that have gathered while the wave before was decided.

use std::{
    mem::take,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::Bytes;
use futures::{
    StreamExt,
    future::join_all,
    stream::{BoxStream, FuturesOrdered},
};
use kestrel_admission::{Permit, Request, SHEDDING_LASTS, Ticket, Visit};
use kestrel_protocol::{TxHash, batch::PackedTxs};
use kestrel_rpc_types::{
    backend::Counted,
    case::{Case, GROUP, Step, Verdict, among},
    error::{Result, Shed},
};
use tokio::time::timeout_at;

use super::{
    Admission, all_in_doubt,
    checker::Check,
    order::{Next, Order, holds_back},
};

/// How long the repeats of a caller that is being shed may wait to be told so, beside two trips to the log.
const CROWDED_TIME: Duration = Duration::from_millis(200);
/// How often one wave may stop for a send whose funds the earlier ones may bring. The next such send
/// is in doubt with all that follow it, as it is once the batch has only this long left.
const FUNDING_ROUNDS: usize = 64;
const LAST_ROUND_TIME: Duration = Duration::from_secs(3);

pub struct Batch<'a> {
    pub admission: &'a Admission,
    pub request: &'a Request,
    pub visit: &'a Visit<'a>,
    /// Whether its caller has lately had sends shed.
    pub is_crowded: bool,
    /// Whether a missing nonce may be one that this node has just shed, so that nothing is taken behind it.
    pub sheds_early: bool,
    /// Whatever is undecided by then is in doubt.
    pub deadline: Instant,
}

pub struct Group<'a> {
    raws: &'a [Bytes],
    /// `None` if its signatures could not be checked.
    checks: Option<Vec<Check>>,
    counted: Option<Counted>,
    ticket: Option<Ticket>,
}

struct Wave<'a> {
    groups: Vec<Group<'a>>,
    counted: Option<Counted>,
    /// How often it has stopped to judge afresh.
    rounds: usize,
    /// The calls to the log that its batch takes, one after another, up to the end of this wave.
    appends: usize,
}

impl<'a> Batch<'a> {
    /// Checks a group's signatures, and gives the verdicts that need no wait.
    pub async fn admit(&self, raws: &'a [Bytes], ticket: Ticket, turn: Permit) -> Group<'a> {
        let checks = self.in_time(self.admission.checker.check(raws, turn)).await.flatten();
        let mut group = Group { raws, checks, counted: None, ticket: Some(ticket) };
        let step = Step::Admit { is_crowded: self.sheds_early };
        group.counted = self.ask(step, &mut Vec::from_iter(group.cases()), self.deadline).await;
        // A batch is answered whole. If one slow answer held it up, all would be sent again.
        for case in group.cases().filter(|it| it.may_be_rejected() && self.puts_off(it)) {
            case.verdict = Verdict::Shed(Shed::Unjudged);
        }
        group
    }

    /// Whether an undecided send is shed. That stops its batch, whose resends keep their caller crowded.
    /// So one that has been shed for a while is judged all the same.
    fn puts_off(&self, case: &Case) -> bool {
        let age = || self.admission.resends.age(self.request.client, case.tx.record.hash);
        self.is_crowded && age() < SHEDDING_LASTS
    }

    /// Gives one answer for each send, in order.
    pub async fn decide(&self, admitted: BoxStream<'_, Vec<Group<'a>>>) -> Vec<Result<TxHash>> {
        let (mut admitted, mut order) = (admitted.fuse(), Order::new(self.sheds_early));
        let (mut gathered, mut answers) = (Vec::new(), Vec::new());
        let (mut stepping, mut finishing) = (FuturesOrdered::new(), FuturesOrdered::new());
        let (mut is_slow, mut has_unchecked, mut appends) = (false, false, 0);
        loop {
            let mut current = None;
            tokio::select! {
                biased;
                Some(more) = finishing.next() => answers.extend(more),
                Some(wave) = stepping.next() => current = Some(wave),
                Some(groups) = admitted.next() => for mut group in groups {
                    // What follows a group that is in doubt as a whole is in doubt with it.
                    has_unchecked |= group.checks.is_none();
                    group.checks.take_if(|_| has_unchecked);
                    gathered.push(group);
                },
                else => return answers,
            }
            while stepping.is_empty()
                && let Some(mut wave) =
                    current.take().or_else(|| Wave::of(take(&mut gathered), &mut appends))
            {
                let next = order.next(&mut wave.cases());
                is_slow |= matches!(next, Next::Judge(_));
                match next {
                    Next::Done => {
                        finishing.extend(wave.groups.into_iter().map(|it| self.finish(it)))
                    }
                    next => stepping.push_back(self.step(next, wave)),
                }
            }
            if is_slow {
                // A client can make that step slow, so what waits for it must not close the gate.
                gathered.iter_mut().for_each(|group: &mut Group| group.ticket = None);
            }
        }
    }

    /// Whatever the step was to decide and has not is in doubt, so each step brings the end nearer.
    async fn step(&self, next: Next, mut wave: Wave<'a>) -> Wave<'a> {
        match next {
            Next::Append(range) => self.append(&mut wave, range).await,
            Next::Judge(range) => Box::pin(self.judge(&mut wave, range)).await,
            Next::Done => {}
        }
        wave
    }

    /// Nearly all sends end here.
    async fn append(&self, wave: &mut Wave<'a>, range: Range<usize>) {
        let (tickets, counted) = ((wave.take_tickets(), wave.appends), wave.counted.clone());
        let cases = &mut wave.cases()[range];
        self.in_time(self.admission.appender.append(cases, counted, tickets, self.deadline)).await;
        doubt(among(cases, |it| *it == Verdict::Passes));
    }

    /// The first round takes all of the wave's undecided sends, since most are then decided for good.
    /// Those that are left lack funds, and judging one before its turn would be wasted.
    async fn judge(&self, wave: &mut Wave<'a>, range: Range<usize>) {
        drop(wave.take_tickets());
        let is_first = wave.rounds == 0;
        let has_time = wave.rounds < FUNDING_ROUNDS
            && Instant::now() + if is_first { Duration::ZERO } else { LAST_ROUND_TIME }
                < self.deadline;
        let mut cases = wave.cases();
        cases.truncate(if is_first { cases.len() } else { range.end });
        cases.retain(|case| holds_back(case));
        let judging = cases.chunks_mut(GROUP).filter(|_| has_time);
        let counted =
            join_all(Vec::from_iter(judging.map(|it| self.judge_afresh(it, self.deadline)))).await;
        cases.retain(|case| holds_back(case));
        doubt(cases);
        wave.counted = together(counted.into_iter().chain([wave.counted.take()]));
        wave.rounds += 1;
    }

    /// Decides the sends that held back nothing: those with a spent nonce, and copies.
    async fn finish(&self, mut group: Group<'a>) -> Vec<Result<TxHash>> {
        group.ticket = None;
        let mut left =
            Vec::from_iter(group.cases().filter(|case| Step::AdmitAfresh.concerns(case)));
        if !left.is_empty() {
            let most = match self.is_crowded && !left.iter().any(|it| it.may_be_rejected()) {
                true => Instant::now() + CROWDED_TIME + 2 * self.visit.distance(),
                false => self.deadline,
            };
            Box::pin(self.judge_afresh(&mut left, most.min(self.deadline))).await;
        }
        let Some(checks) = group.checks else { return all_in_doubt(group.raws) };
        checks.into_iter().map(|case| case?.answer()).collect()
    }

    async fn judge_afresh(&self, cases: &mut [&mut Case], deadline: Instant) -> Option<Counted> {
        let counted = self.ask(Step::AdmitAfresh, cases, deadline).await;
        together([counted, self.ask(Step::Confirm, cases, deadline).await].into_iter())
    }

    /// Each step leaves alone the cases that do not need it.
    async fn ask(&self, step: Step, cases: &mut [&mut Case], deadline: Instant) -> Option<Counted> {
        let cases = cases.iter_mut().map(|case| &mut **case).filter(|case| step.concerns(case));
        let cases = Some(Vec::from_iter(cases)).filter(|it| !it.is_empty())?;
        self.admission.backend.judge(self.request, step, cases, deadline).await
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

impl<'a> Wave<'a> {
    /// It adds its own calls to the batch's `appends`.
    fn of(mut groups: Vec<Group<'a>>, appends: &mut usize) -> Option<Self> {
        *appends += (groups.len() * GROUP).div_ceil(PackedTxs::MAX_COUNT);
        let counted = together(groups.iter_mut().map(|group| group.counted.take()));
        (!groups.is_empty()).then_some(Self { groups, counted, rounds: 0, appends: *appends })
    }

    fn cases(&mut self) -> Vec<&mut Case> {
        self.groups.iter_mut().flat_map(Group::cases).collect()
    }

    fn take_tickets(&mut self) -> Vec<Ticket> {
        self.groups.iter_mut().filter_map(|group| group.ticket.take()).collect()
    }
}

fn doubt(cases: Vec<&mut Case>) {
    cases.into_iter().for_each(|case| case.verdict = Verdict::InDoubt);
}

fn together(counted: impl Iterator<Item = Option<Counted>>) -> Option<Counted> {
    counted.flatten().reduce(|some, more| Arc::new((some, more)))
}
