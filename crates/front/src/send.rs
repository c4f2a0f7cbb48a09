//! `eth_sendRawTransaction`: from a wallet's bytes to a synced entry in the log.
//!
//! Sends that arrive together go in groups. A [`Gate`] lets in as many as the chain has room for, and
//! the rest are shed for the cost of their hashes. Many resends first wait in `line`. A `batch` takes its groups through every step, and
//! keeps them in `order`. Each send is a `case`, whose verdict the steps refine. The
//! `checker` recovers senders, the `judge` answers whatever depends on the chain's state, and
//! `append` and `search` call the log.
//!
//! A rejection promises that the transaction is not accepted. The bytes may be a resend of what
//! another node took, or is still appending. So before this node gives one, it has the log void all
//! earlier appends that it has yet to take, and looks for a copy among those that it has.

mod append;
mod batch;
mod call_size;
mod checker;
mod line;
mod order;
mod pace;
mod senders_head;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::Bytes;
use futures::{StreamExt, stream};
use kestrel_admission::{FAR_SMALLER, Gate, Request, Resends, TOGETHER};
use kestrel_crypto::keccak_each;
use kestrel_node::{Health, Node, data_dir::DataIdentity};
use kestrel_protocol::{Role, TxHash};
use kestrel_rpc_types::{
    backend::Backend,
    case::GROUP,
    error::{Error, Result, Shed},
    limits::{BEGINNING_TIME, CHECK_QUEUE_TIME, SEND_TIME, SEND_UNIT_BYTES, SENDS},
};
use tokio::time::{sleep_until, timeout_at};

use self::{
    append::Appender, batch::Batch, checker::Checker, line::Gaps, pace::RejectionPace,
    senders_head::SendersHead,
};
use crate::beginning::Newcomers;

pub const SEND: &str = "eth_sendRawTransaction";
/// Each group holds a unit of [`SENDS`] or more. One that found these queues full would be in doubt.
const QUEUED_GROUPS: usize = 2 * SENDS.capacity;
/// How long a send waits for a node that has heard of a recovery from a peer, just before its own
/// feed brings it. Stock wallets do not repeat a send that is in doubt.
const FOLLOWING_TIME: Duration = Duration::from_secs(2);
/// Whoever prefers the quickest node must not choose one for turning sends away. So a node sheds no sooner
/// than it would accept, up to this. One that fails `/ready` takes all of it.
const LONGEST_TURNING_AWAY: Duration = Duration::from_secs(1);
const CROWDED: &str = "too many sends are waiting";

pub struct Admission {
    backend: Arc<dyn Backend>,
    data: DataIdentity,
    health: Health,
    gate: Arc<Gate>,
    resends: Resends,
    pub newcomers: Arc<Newcomers>,
    pub senders_head: SendersHead,
    pace: RejectionPace,
    checker: Checker,
    appender: Appender,
}

impl Admission {
    pub fn spawn(backend: Arc<dyn Backend>, node: &Node) -> Self {
        let gate = Arc::new(Gate::new(SENDS));
        Self {
            data: node.data.clone(),
            health: node.health.clone(),
            resends: Resends::default(),
            newcomers: Newcomers::new(BEGINNING_TIME).into(),
            senders_head: SendersHead::new(backend.clone()),
            pace: RejectionPace::new(),
            checker: Checker::spawn(backend.clone()),
            appender: Appender::spawn(backend.clone(), gate.clone(), node.net.group(Role::Log)),
            gate,
            backend,
        }
    }

    /// Gives one answer for each transaction, in order, within [`SEND_TIME`].
    pub async fn send_all(&self, request: &Request, raws: Vec<Bytes>) -> Vec<Result<TxHash>> {
        let arrived = Instant::now();
        self.senders_head.note_send(request);
        let mut answers = if self.can_soon_judge(arrived).await
            && let began = Instant::now()
            && let answers = self.send_in_line(request, &raws, arrived).await
            && self.can_vouch_for(began)
        {
            answers
        } else {
            all_in_doubt(&raws)
        };
        let mut least_time = Duration::ZERO;
        if answers.iter().any(|it| matches!(it, Err(Error::Overloaded(..)))) {
            // Its own queues say nothing about the chain's room, and waiting at this node would not help.
            if !self.health.is_in_service() {
                answers.iter_mut().for_each(send_elsewhere);
                least_time = LONGEST_TURNING_AWAY;
            } else if !self.resends.has_line(request.client) {
                // A line sets its own pace, since its oldest sends must come back soonest.
                least_time = self.gate.time_inside().min(LONGEST_TURNING_AWAY);
            }
        }
        count_failures(&answers);
        // A wallet sends alone. It is far better turned away before it has signed.
        if let [Err(Error::Overloaded(_, Shed::NoRoom(_)))] = answers[..] {
            self.newcomers.turnstile.note_shed(request);
        }
        let pacing = self.pace.wait_after(request, &answers, raws.iter().map(|raw| raw.len()));
        timeout_at((arrived + SEND_TIME).into(), pacing).await.ok();
        if arrived.elapsed() < least_time {
            sleep_until((arrived + least_time).into()).await;
        }
        answers
    }

    /// Whether an answer that was true at that time may still be given. A recovery may have undone it,
    /// and a node that finds such a loss by itself raises an alarm.
    pub fn can_vouch_for(&self, true_at: Instant) -> bool {
        self.backend.can_judge()
            && !self.data.has_recovered_since(true_at)
            && self.health.alarm().is_none()
    }

    async fn can_soon_judge(&self, arrived: Instant) -> bool {
        while !self.backend.can_judge() {
            if arrived.elapsed() >= FOLLOWING_TIME {
                return false;
            }
            tokio::time::sleep(FOLLOWING_TIME / 20).await;
        }
        true
    }

    /// The first send that finds no room is shed with all that follow it, so a batch leaves no gap.
    async fn send_in_groups(
        &self,
        request: &Request,
        raws: &[Bytes],
        arrived: Instant,
        gaps: Gaps,
    ) -> Vec<Result<TxHash>> {
        let units = Vec::from_iter(raws.chunks(GROUP).map(units_of));
        let visit = self.gate.arrive(request, units.iter().sum());
        let visit = &if matches!(gaps, Gaps::Closing) { visit.in_line() } else { visit };
        let is_crowded = is_crowded(request, raws);
        let sheds_early = match gaps {
            Gaps::Unknown => is_crowded || visit.may_follow_shed(),
            Gaps::Lasting => true,
            Gaps::Closing => false,
        };
        let deadline = arrived + SEND_TIME;
        let batch = &Batch { admission: self, request, visit, is_crowded, sheds_early, deadline };
        let mut answers = self.send_what_fits(batch, raws, &units).await;
        // A batch that is sent again whole begins with repeats. If they used its room, it would never go on.
        let mut from = 0;
        while (from + 1..raws.len()).contains(&answers.len())
            && answers[from..].iter().all(is_repeat)
        {
            from = answers.len();
            let rest = self.send_what_fits(batch, &raws[from..], &units[from / GROUP..]);
            answers.extend(Box::pin(rest).await);
        }
        if let shed @ [_, ..] = &raws[answers.len()..] {
            visit.note_shed();
            self.backend.note_shed(visit.distance());
            let why = Shed::NoRoom(self.backend.room().err().unwrap_or(CROWDED.into()));
            answers.extend(
                keccak_each(shed).into_iter().map(|it| Err(Error::Overloaded(it, why.clone()))),
            );
        }
        answers
    }

    /// Answers as many whole groups as the gate lets in. `units` has each group's.
    async fn send_what_fits<'a>(
        &'a self,
        batch: &'a Batch<'a>,
        raws: &'a [Bytes],
        units: &'a [usize],
    ) -> Vec<Result<TxHash>> {
        let tickets = stream::unfold(units, |rest| async move {
            self.backend.room().ok().filter(|_| !rest.is_empty())?;
            let tickets = batch.visit.enter(rest, || self.backend.room().unwrap_or(0)).await;
            let rest = &rest[tickets.len()..];
            let until = Instant::now() + CHECK_QUEUE_TIME + batch.visit.stall();
            (!tickets.is_empty()).then(|| (stream::iter(tickets).map(move |it| (it, until)), rest))
        });
        let groups = stream::iter(raws.chunks(GROUP)).zip(tickets.flatten()).boxed();
        // The groups ask for their turns one at a time, which keeps them in order.
        let in_turn = stream::unfold(groups, |mut groups| async move {
            let (raws, (ticket, until)) = groups.next().await?;
            let turn = self.checker.wait_for_turn(batch.request, units_of(raws), until);
            Some((batch.admit(raws, ticket, turn.await?), groups))
        });
        // Each wave costs a trip to the log, so the groups that got in together stay together.
        batch.decide(in_turn.buffered(QUEUED_GROUPS).chunks(TOGETHER).boxed()).await
    }
}

fn send_elsewhere(answer: &mut Result<TxHash>) {
    if let Err(Error::Overloaded(hash, _)) = *answer {
        *answer = Err(Error::CutOff(hash));
    }
}

fn is_repeat(answer: &Result<TxHash>) -> bool {
    matches!(
        answer,
        Err(Error::Repeat(_) | Error::AlreadyRefused(_) | Error::AlreadyRefusing { .. })
    )
}

/// Whether its caller has lately had sends shed. A batch that is far smaller than the flood's is likely
/// to be another user's at its address, and holds up few. So it still gets every answer.
fn is_crowded(request: &Request, raws: &[Bytes]) -> bool {
    let is_alike = |shed: usize| raws.len() > (shed / FAR_SMALLER).clamp(1, GROUP);
    request.is_connection_crowded() || request.clients_shed_units().is_some_and(is_alike)
}

fn all_in_doubt(raws: &[Bytes]) -> Vec<Result<TxHash>> {
    keccak_each(raws).into_iter().map(|hash| Err(Error::InDoubt(hash))).collect()
}

fn units_of(raws: &[Bytes]) -> usize {
    raws.iter().map(|raw| raw.len().div_ceil(SEND_UNIT_BYTES).max(1)).sum()
}

fn count_failures(answers: &[Result<TxHash>]) {
    let reasons =
        answers.iter().filter_map(|answer| answer.as_ref().err()).map(|error| match error {
            Error::Rejected(rejection) => rejection.reason.into(),
            Error::AlreadyRefused(_) => "refused",
            Error::Repeat(_) | Error::AlreadyRefusing { .. } => "already_known",
            Error::Overloaded(..) => "overloaded",
            Error::Forbidden(_) => "forbidden",
            _ => "in_doubt",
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
