//! `eth_sendRawTransaction`: from a wallet's bytes to a synced entry in the log.
//!
//! Sends that arrive together go in groups, and [`Admission::decide`] takes a group through every
//! step. Each send is a `case`, whose verdict the steps refine. The `checker` recovers senders, the
//! `judge` answers whatever depends on the chain's state, and `append` and `search` call the log.
//!
//! A rejection or `busy` promises that the transaction is not accepted. The bytes may be a resend of
//! what another node took, or is still appending. So before this node gives either, it has the log
//! void all earlier appends that it has yet to take, and looks for a copy among those that it has.

mod append;
pub mod backoff;
mod call_size;
mod case;
mod check;
mod checker;
mod clients;
pub mod judge;
mod pace;
mod recent;
mod retries;
mod search;
mod senders_head;
mod unfunded;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use alloy_primitives::{Bytes, keccak256};
use futures::{StreamExt, future::join_all, stream};
use kestrel_admission::{Budget, Caller, Permit};
use kestrel_net::Group;
use kestrel_protocol::TxHash;
use tokio::time::timeout_at;

use self::{
    append::Appender,
    case::{Case, Verdict, among},
    checker::Checker,
    clients::RecentClients,
    pace::Pace,
    retries::Retries,
    search::LogSearch,
    senders_head::SendersHead,
};
use crate::{
    backend::Backend,
    error::{Error, Rejection, Result},
    limits::{
        CATCH_UP_TIME, CHECK_QUEUE_TIME, CROWDED_QUEUE_TIME, SEND_TIME, SEND_UNIT_BYTES, SENDS,
    },
    status::Status,
};

/// The most sends in a group.
const GROUP: usize = 64;
/// A group that finds no room takes those behind it along, up to this many sends. A request is
/// answered only whole, so if its groups took turns with other requests', all would be answered late.
const CLOSED_GROUP: usize = 16 * GROUP;
/// Each group holds a unit of [`SENDS`] or more, so the queues of groups never fill.
const QUEUED_GROUPS: usize = SENDS.capacity + SENDS.reserve.capacity;
/// A node that keeps up has read the settled log within this, and needs no search of it.
const SHORTEST_READING: Duration = Duration::from_millis(300);
/// How long a client counts as one that has found no room.
const CROWDED_FOR: Duration = Duration::from_secs(5);
const CROWDED: &str = "too many sends are waiting at this node";

pub struct Admission {
    backend: Arc<Backend>,
    sends: Budget,
    /// The clients whose good sends have found no room. Their later nonces can only wait for the
    /// missing ones, so they are turned away early. Their flood changes nothing for other clients.
    crowded: RecentClients,
    pub senders_head: SendersHead,
    retries: Retries,
    pace: Pace,
    checker: Checker,
    appender: Appender,
    search: Arc<LogSearch>,
}

/// Permits for a group's whole way and for its check, or why it gets neither.
type Room = Result<(Permit, Permit), &'static str>;

impl Admission {
    pub fn spawn(backend: Arc<Backend>, log: Group) -> Self {
        let search = Arc::new(LogSearch::spawn(log.clone()));
        Self {
            sends: Budget::new(SENDS),
            crowded: RecentClients::default(),
            senders_head: SendersHead::new(backend.clone()),
            retries: Retries::default(),
            pace: Pace::new(),
            checker: Checker::spawn(backend.judge.clone()),
            appender: Appender::spawn(backend.clone(), log, search.clone()),
            backend,
            search,
        }
    }

    /// Gives one answer for each transaction, in order, within [`SEND_TIME`].
    pub async fn send_all(&self, raws: Vec<Bytes>) -> Vec<Result<TxHash>> {
        let arrived = Instant::now();
        self.senders_head.note_send();
        let can_tell = || !self.backend.has_missed_recovery();
        let answers = if can_tell()
            && let answers = self.send_in_groups(&raws, arrived).await
            && can_tell()
        {
            answers
        } else {
            all_in_doubt(&raws)
        };
        count_failures(&answers);
        let pacing = self.pace.wait_after(&answers, raws.iter().map(|raw| raw.len()));
        timeout_at((arrived + SEND_TIME).into(), pacing).await.ok();
        answers
    }

    async fn send_in_groups(&self, raws: &[Bytes], arrived: Instant) -> Vec<Result<TxHash>> {
        let shed_draw = rand::random();
        // The groups ask for their turns one at a time, which keeps them in order.
        let in_turn = stream::unfold(raws, |rest| async move {
            let first = rest.chunks(GROUP).next()?;
            let room = self.wait_for_room(first, arrived, shed_draw).await;
            let count = if room.is_ok() { first.len() } else { rest.len().min(CLOSED_GROUP) };
            Some(((&rest[..count], room), &rest[count..]))
        });
        let groups = in_turn.map(|(raws, room)| self.send_group(raws, room, arrived));
        let mut answers = Vec::with_capacity(raws.len());
        let mut groups = groups.buffered(QUEUED_GROUPS).boxed();
        while let Some(group) = groups.next().await {
            answers.extend(group);
        }
        answers
    }

    async fn wait_for_room(&self, raws: &[Bytes], arrived: Instant, shed_draw: f64) -> Room {
        self.backend.overload(shed_draw).map_or(Ok(()), Err)?;
        let wait = if self.crowded.has_caller(CROWDED_FOR, arrived) {
            CROWDED_QUEUE_TIME
        } else {
            CHECK_QUEUE_TIME
        };
        let (units, until) = (units_of(raws), arrived + wait);
        let sending = self.sends.take_until(units, until).await.or(Err(CROWDED))?;
        Ok((sending, self.checker.wait_for_turn(units, until).await.or(Err(CROWDED))?))
    }

    /// Whatever is undecided at the deadline is in doubt.
    async fn send_group(
        &self,
        raws: &[Bytes],
        room: Room,
        arrived: Instant,
    ) -> Vec<Result<TxHash>> {
        let mut checked = None;
        let deciding = async {
            let (sending, checks) = match room {
                Ok((sending, turn)) => (Ok(sending), self.checker.check(raws, turn).await),
                Err(why) => (Err(why), self.checker.identify(raws, arrived + SEND_TIME).await),
            };
            checked = checks;
            let mut cases = Vec::from_iter(checked.iter_mut().flatten().flatten());
            self.decide(&mut cases, sending.map(Arc::new), arrived).await;
        };
        timeout_at((arrived + SEND_TIME).into(), deciding).await.ok();
        let answer = |case: Result<Case, Rejection>| case?.answer();
        checked.map_or_else(|| all_in_doubt(raws), |cases| cases.into_iter().map(answer).collect())
    }

    /// Each step leaves alone the cases that do not need it. Nearly all end at the first append.
    async fn decide(
        &self,
        cases: &mut [&mut Case],
        sending: Result<Arc<Permit>, &'static str>,
        arrived: Instant,
    ) {
        match sending {
            Ok(permit) => {
                let counted = self
                    .backend
                    .judge
                    .admit(cases, self.crowded.has_caller(CROWDED_FOR, arrived))
                    .await;
                self.appender.append(cases, counted, &permit, arrived + SEND_TIME).await;
                if cases.iter().all(|case| case.verdict == Verdict::Accepted) {
                    return;
                }
                let counted = Box::pin(self.backend.judge.admit_afresh(cases)).await;
                self.appender.append(cases, counted, &permit, arrived + SEND_TIME).await;
            }
            Err(why) => self.shed(cases, why),
        }
        Box::pin(self.confirm_denials(cases, arrived)).await;
        Box::pin(self.backend.judge.confirm_known(cases)).await;
        for case in among(cases, |it| matches!(it, Verdict::Known(Status::Finalized(_)))) {
            if self.retries.count(Caller::current().client, case.tx.record.hash, arrived) {
                case.verdict = Verdict::Accepted;
            }
        }
    }

    fn shed(&self, cases: &mut [&mut Case], why: &'static str) {
        let is_good = |it: &&mut Case| matches!(it.verdict, Verdict::Passes | Verdict::Doubtful);
        if why == CROWDED && cases.iter().any(is_good) {
            self.crowded.note_caller();
        }
        for case in among(cases, |it| !matches!(it, Verdict::Known(_) | Verdict::Rejected(_))) {
            case.verdict = Verdict::Busy(why);
        }
    }

    /// Confirms each rejection and `busy` if the log has no copy and will take none. A copy may be
    /// the very thing that took its nonce, and may have passed limits that have changed since.
    async fn confirm_denials(&self, cases: &mut [&mut Case], arrived: Instant) {
        let mut denied = among(cases, Verdict::is_denial);
        if denied.is_empty() {
            return;
        }
        let Ok(end) = self.backend.settled_end().await else {
            return self.backend.judge.find_copies(&mut denied).await;
        };
        let patience = CATCH_UP_TIME.saturating_sub(arrived.elapsed()).max(SHORTEST_READING);
        let unread = self.backend.read_towards(end, patience).await..end;
        let searches = denied.iter().map(|case| self.search.has(&case.tx, unread.clone()));
        let found = join_all(Vec::from_iter(searches)).await;
        self.backend.judge.find_copies(&mut denied).await;
        for (case, found) in denied.into_iter().zip(found) {
            case.is_confirmed = case.verdict.is_denial() && found == Some(false);
        }
    }
}

fn all_in_doubt(raws: &[Bytes]) -> Vec<Result<TxHash>> {
    raws.iter().map(|raw| Err(Error::InDoubt(keccak256(raw)))).collect()
}

fn units_of(raws: &[Bytes]) -> usize {
    raws.iter().map(|raw| raw.len().div_ceil(SEND_UNIT_BYTES).max(1)).sum()
}

fn count_failures(answers: &[Result<TxHash>]) {
    let reasons =
        answers.iter().filter_map(|answer| answer.as_ref().err()).map(|error| match error {
            Error::Rejected(rejection) => rejection.reason,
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
