//! `eth_sendRawTransaction`: from a wallet's bytes to a synced entry in the log.
//!
//! Sends that arrive together go in groups, which wait for room, have the `checker` run the `check`s,
//! and are handed to `append`. Only a send that cannot simply be accepted goes on `alone`.

mod alone;
mod append;
pub mod backoff;
mod call_size;
mod check;
mod checker;
mod crowded;
mod known;
mod lagging;
mod pace;
mod unfunded;
mod unread;

use std::{
    collections::HashSet,
    sync::{Arc, atomic::Ordering},
    time::Instant,
};

use alloy_primitives::{Bytes, keccak256};
use futures::{FutureExt, StreamExt, future::join_all, stream};
use kestrel_admission::{Budget, Permit};
use kestrel_net::{Net, batcher::Batcher};
use kestrel_protocol::{Role, TxHash};

use self::{
    alone::Arrival,
    append::{Answer, Appender},
    check::{Checked, Verdict},
    checker::Checker,
    crowded::Crowded,
    known::Known,
    pace::Pace,
    unfunded::Unfunded,
    unread::Unread,
};
use crate::{
    error::{Error, Result},
    limits::{CHECK_QUEUE_TIME, CROWDED_QUEUE_TIME, SEND_UNIT_BYTES, SENDS},
    parts::Parts,
    read::{barrier::LogBarrier, head_check::HeadCheck, pending_reads::PendingReads},
    sync::Freshness,
};

/// The most sends in a group.
const GROUP: usize = 64;
/// A group that finds no room takes those behind it along, up to this many sends. A request is
/// answered only whole, so if its groups took turns with other requests', all would be answered late.
const CLOSED_GROUP: usize = 16 * GROUP;
/// Each group holds a unit of [`SENDS`] or more, so the queues of groups never fill.
const QUEUED_GROUPS: usize = SENDS.capacity + SENDS.reserve.capacity;
const CROWDED: &str = "too many sends are waiting at this node";

pub struct Admission {
    parts: Arc<Parts>,
    barrier: Arc<LogBarrier>,
    pending_reads: Arc<PendingReads>,
    head_check: Arc<HeadCheck>,
    net: Net,
    sends: Budget,
    crowded: Crowded,
    pace: Pace,
    unfunded: Unfunded,
    unread: Unread,
    checker: Arc<Checker>,
    appends: Batcher<Vec<append::Request>, Vec<Answer>>,
}

/// For a group's whole way and for its check, or why it gets neither.
type Permits = Result<(Permit, Permit), &'static str>;

/// How far a send got with its group.
enum Reached {
    Answer(Box<Result<TxHash>>),
    Known(Box<Known>),
    Closed(&'static str),
    /// It was closed, and its sender is known by now.
    Shed(Box<Checked>, &'static str),
    /// It came during an overload, behind a nonce that this node has not read.
    Early(Box<Checked>),
    Suspect(Box<Checked>),
    Log(TxHash, Answer),
}

impl Admission {
    pub fn spawn(
        parts: Arc<Parts>,
        barrier: Arc<LogBarrier>,
        pending_reads: Arc<PendingReads>,
        head_check: Arc<HeadCheck>,
        net: &Net,
    ) -> Self {
        let checker = Arc::new(Checker::spawn(parts.clone()));
        lagging::serve(net, parts.sync.clone(), Arc::downgrade(&checker));
        Self {
            sends: Budget::new(SENDS),
            crowded: Crowded::default(),
            pace: Pace::new(),
            unfunded: Unfunded::new(Instant::now()),
            unread: Unread::spawn(parts.sync.progress.clone(), net.group(Role::Log)),
            checker,
            appends: Appender::spawn(parts.sync.progress.clone(), net.group(Role::Log)),
            net: net.clone(),
            head_check,
            parts,
            barrier,
            pending_reads,
        }
    }

    /// Gives one answer for each transaction, in order.
    pub async fn send_all(&self, raws: Vec<Bytes>) -> Vec<Result<TxHash>> {
        let (now, shed_draw) = (Instant::now(), rand::random());
        // The groups ask for their turns one at a time, which keeps them in order.
        let in_turn = stream::unfold(&raws[..], |rest| async move {
            let first = rest.chunks(GROUP).next()?;
            let permits = self.wait_for_room(first, now, shed_draw).await;
            let count = if permits.is_ok() { first.len() } else { rest.len().min(CLOSED_GROUP) };
            Some(((&rest[..count], permits), &rest[count..]))
        });
        let groups = in_turn.map(|(raws, permits)| self.send_group(raws, permits, now));
        let mut answers = Vec::with_capacity(raws.len());
        let mut groups = groups.buffered(QUEUED_GROUPS).boxed();
        while let Some(group) = groups.next().await {
            answers.extend(group);
        }
        // Any of them may rest on a block that has been undone.
        if self.parts.sync.freshness() == Freshness::MissedRecovery {
            answers = raws.iter().map(|raw| Err(Error::InDoubt(keccak256(raw)))).collect();
        }
        count_failures(&answers);
        self.pace.wait_after(&answers, raws.iter().map(|raw| raw.len())).await;
        answers
    }

    /// Waits until there is room for these sends and for their checks, or says why there is none.
    async fn wait_for_room(&self, raws: &[Bytes], since: Instant, shed_draw: f64) -> Permits {
        self.parts.load.overload(Instant::now(), shed_draw).map_or(Ok(()), Err)?;
        let wait =
            if self.crowded.has_caller(since) { CROWDED_QUEUE_TIME } else { CHECK_QUEUE_TIME };
        let (units, until) = (units_of(raws), since + wait);
        let sending = self.sends.take_until(units, until).await.or(Err(CROWDED))?;
        Ok((sending, self.checker.wait_for_turn(units, until).await.or(Err(CROWDED))?))
    }

    async fn send_group(
        &self,
        raws: &[Bytes],
        permits: Permits,
        now: Instant,
    ) -> Vec<Result<TxHash>> {
        let arrival = Arrival { at: now, head_number: self.parts.blocks.head_number() };
        let (sending, mut reached) = match permits {
            Ok((sending, turn)) => {
                let sending = Arc::new(sending);
                (Some(sending.clone()), self.check_and_append(raws, sending, turn, now).await)
            }
            Err(why) => (None, raws.iter().map(|_| Reached::Closed(why)).collect()),
        };
        // Those that are turned away share one reading of the log, which starts when one needs it.
        let has_read = self.barrier.read_settled_log().map(|end| end.is_ok()).boxed().shared();
        self.identify_closed(raws, &mut reached, now, has_read.clone()).await;
        let mut answers: Vec<_> = raws.iter().map(|_| Ok(TxHash::ZERO)).collect();
        let mut alone = Vec::new();
        for ((answer, raw), reached) in answers.iter_mut().zip(raws).zip(reached) {
            match reached {
                Reached::Answer(known) => *answer = *known,
                Reached::Log(hash, Answer::Accepted) => *answer = Ok(hash),
                reached => {
                    let concluding =
                        self.conclude(raw, reached, sending.clone(), arrival, has_read.clone());
                    alone.push(async move { *answer = concluding.await });
                }
            }
        }
        join_all(alone).await;
        answers
    }

    /// Says how far each send got. One that finds a queue full is left closed.
    async fn check_and_append(
        &self,
        raws: &[Bytes],
        sending: Arc<Permit>,
        turn: Permit,
        now: Instant,
    ) -> Vec<Reached> {
        let mut reached: Vec<_> = raws.iter().map(|_| Reached::Closed(CROWDED)).collect();
        let (may_hide_refusal, unread_from) =
            match self.parts.sync.freshness() != Freshness::Current {
                true => (self.may_hide_refusal(raws).await, None),
                false => (vec![false; raws.len()], Some(self.parts.sync.progress.read())),
            };
        let Ok(mut checks) = self.checker.check(raws, turn).await else { return reached };
        check::settle_doubts(&self.parts, &mut checks).await;
        let (mut appending, mut requests) =
            (Vec::with_capacity(raws.len()), Vec::with_capacity(raws.len()));
        // Under overload, a missing nonce has mostly been turned away. What is taken behind it would
        // only be refused, at the cost of the room that payments need.
        let was_overloaded =
            self.parts.load.was_overloaded.load(Ordering::Relaxed) || self.crowded.has_caller(now);
        let mut in_order = HashSet::new();
        let mut is_early = |checked: &Checked| {
            let (sender, nonce) = (checked.record.sender, checked.record.nonce);
            let follows = in_order.contains(&(sender, nonce.wrapping_sub(1)));
            let is_early = !follows && checked.leaves_a_gap(&self.parts);
            in_order.extend((!is_early).then_some((sender, nonce)));
            is_early
        };
        for ((place, check), may_be_refused) in reached.iter_mut().zip(checks).zip(may_hide_refusal)
        {
            match check {
                Err(rejection) => *place = Reached::Answer(Err(rejection).into()),
                Ok(checked) => match &checked.verdict {
                    Verdict::Known(known) => *place = Reached::Known(known.clone()),
                    Verdict::Clear | Verdict::Doubtful if may_be_refused => {
                        *place = Reached::Answer(Err(Error::InDoubt(checked.hash())).into());
                    }
                    Verdict::Clear | Verdict::Doubtful | Verdict::Suspect
                        if was_overloaded && is_early(&checked) =>
                    {
                        *place = Reached::Early(checked.into());
                    }
                    Verdict::Clear | Verdict::Doubtful
                        if let Ok(let_in) = checked.let_in(&self.parts, false) =>
                    {
                        appending.push((place, checked.hash()));
                        let tx = checked.into_signed();
                        requests.push(append::Request { tx, arrived_at: now, let_in, unread_from });
                    }
                    _ => *place = Reached::Suspect(checked.into()),
                },
            }
        }
        if !requests.is_empty() {
            let answers = self.appends.submit_holding(requests, sending).await.unwrap_or_default();
            for ((place, hash), answer) in appending.into_iter().zip(answers) {
                *place = Reached::Log(hash, answer);
            }
        }
        reached
    }
}

fn units_of(raws: &[Bytes]) -> usize {
    raws.iter().map(|raw| raw.len().div_ceil(SEND_UNIT_BYTES).max(1)).sum()
}

fn count_failures(answers: &[Result<TxHash>]) {
    let reasons =
        answers.iter().filter_map(|answer| answer.as_ref().err()).map(|error| match error {
            Error::Rejected { reason, .. } => *reason,
            Error::AlreadyRefused(_) => "refused",
            Error::Repeat(_) | Error::AlreadyRefusing { .. } => "already_known",
            Error::InDoubt(_) => "in_doubt",
            _ => "busy",
        });
    for run in reasons.collect::<Vec<_>>().chunk_by(|a, b| a == b) {
        metrics::counter!("kestrel_rpc_sends_failed_total", "reason" => run[0])
            .increment(run.len() as u64);
    }
}

/// The items of all groups in one list, and what cuts a list of their replies up in the same way.
fn in_groups<T, R>(groups: Vec<Vec<T>>) -> (Vec<T>, impl FnOnce(Vec<R>) -> Vec<Vec<R>>) {
    let sizes = Vec::from_iter(groups.iter().map(Vec::len));
    let mut all = Vec::with_capacity(sizes.iter().sum());
    groups.into_iter().for_each(|group| all.extend(group));
    let regroup = move |replies: Vec<R>| {
        if sizes.len() == 1 {
            return vec![replies];
        }
        let mut replies = replies.into_iter();
        sizes.iter().map(|size| replies.by_ref().take(*size).collect()).collect()
    };
    (all, regroup)
}
