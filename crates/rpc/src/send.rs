//! `eth_sendRawTransaction`: from a wallet's bytes to a synced entry in the log.
//!
//! Any error but those with the code for "in doubt" promises that the transaction is not accepted.
//! The bytes may be a resend of what another node took, so before this node turns them away for any
//! reason that depends on state or load, it reads the log to its end and looks for them.
//!
//! Sends that arrive together are checked and appended in groups. Only one that cannot simply be
//! accepted goes on alone.

mod append;
pub mod backoff;
mod check;
mod known;
mod pace;

use std::{
    ops::ControlFlow::{self, Break, Continue},
    sync::Arc,
    time::Instant,
};

use alloy_primitives::{Bytes, keccak256};
use futures::{FutureExt, StreamExt, future::join_all, stream};
use kestrel_admission::{Budget, Permit, Reserve};
use kestrel_net::{
    Group,
    batcher::{Batcher, Full, Shape},
};
use kestrel_protocol::TxHash;

use self::{
    append::{Answer, Appender},
    backoff::LetIn,
    check::{Check, Checked, Verdict},
    known::Known,
    pace::Pace,
};
use crate::{
    error::{Error, Result},
    limits::{SEND_UNIT_BYTES, SENDS},
    read::locator::Locator,
    shared::Shared,
    workers::quarter_of_cores,
};

/// The most sends in a group.
const GROUP: usize = 64;
/// The most groups that one thread checks at once, and that leave for the log at once.
const CHECK_BATCH: usize = 8;
const APPEND_BATCH: usize = 1_024;
/// Each group holds a unit of [`SENDS`] or more, so the queues of groups never fill.
const QUEUED_GROUPS: usize = SENDS.capacity + SENDS.reserve.capacity;
const CROWDED: &str = "too many sends are waiting at this node";
const LOG_IS_FULL: &str = "the log's backlog is at its limit";

pub struct Admission {
    shared: Arc<Shared>,
    locator: Arc<Locator>,
    sends: Budget,
    pace: Pace,
    /// Sends whose signatures are being checked. The rest wait here, where callers take turns.
    checking: Budget,
    checks: Batcher<Vec<Bytes>, Vec<Check>>,
    appends: Batcher<Vec<append::Request>, Vec<Answer>>,
}

/// For a group's whole way and for its check, or why it gets neither.
type Permits = Result<(Permit, Permit), &'static str>;

/// How far a send got with its group.
enum Reached {
    Answer(Result<TxHash>),
    Closed(&'static str),
    /// It was closed, and its sender is known by now.
    Shed(Box<Checked>, &'static str),
    Suspect(Box<Checked>),
    Log(Answer),
}

/// One send on its way.
#[derive(Clone, Copy)]
struct Sending {
    hash: TxHash,
    arrived_at: Instant,
}

impl Admission {
    pub fn spawn(shared: Arc<Shared>, locator: Arc<Locator>, log: Group) -> Self {
        let node = shared.clone();
        let shape =
            Shape { queue: QUEUED_GROUPS, batch: CHECK_BATCH, slots: 2 * quarter_of_cores() };
        let at_once = shape.slots * CHECK_BATCH * GROUP;
        let checking = Budget::new(kestrel_admission::Shape {
            name: "checks",
            capacity: at_once,
            client_share: at_once,
            reserve: Reserve { capacity: at_once, ..SENDS.reserve },
            ..SENDS
        });
        let checks = Batcher::spawn_blocking(shape, move |groups| {
            let (sizes, raws) = ungroup(groups);
            regroup(&sizes, check::check_all(&node, raws))
        });
        let appender = Appender::new(shared.clone(), log);
        let shape = Shape { queue: QUEUED_GROUPS, batch: APPEND_BATCH, slots: 4 };
        let appends = Batcher::spawn_overtaking(shape, append::EXTRA_SLOTS, move |groups| {
            let (appender, (sizes, requests)) = (appender.clone(), ungroup(groups));
            async move { regroup(&sizes, appender.append_all(requests).await) }
        });
        Self {
            shared,
            locator,
            sends: Budget::new(SENDS),
            pace: Pace::new(),
            checking,
            checks,
            appends,
        }
    }

    /// Gives one answer for each transaction, in order.
    pub async fn send_all(&self, raws: Vec<Bytes>) -> Vec<Result<TxHash>> {
        let now = Instant::now();
        // The groups ask for their turns one at a time, which keeps them in order.
        let in_turn = stream::iter(raws.chunks(GROUP)).then(|raws| self.wait_for_room(raws, now));
        let groups = in_turn.map(|(raws, permits)| self.send_group(raws, permits, now));
        let answers: Vec<_> = groups.buffered(QUEUED_GROUPS).boxed().concat().await;
        count_failures(&answers);
        self.pace.wait_after(&answers).await;
        answers
    }

    /// Waits until there is room for these sends and for their checks, or says why there is none.
    async fn wait_for_room<'a>(&self, raws: &'a [Bytes], since: Instant) -> (&'a [Bytes], Permits) {
        let permits = async {
            self.shared.overload(Instant::now(), rand::random()).map_or(Ok(()), Err)?;
            let units = raws.iter().map(|raw| raw.len().div_ceil(SEND_UNIT_BYTES).max(1)).sum();
            let sending = self.sends.take_since(units, since).await.or(Err(CROWDED))?;
            Ok((sending, self.checking.take_since(units, since).await.or(Err(CROWDED))?))
        };
        (raws, permits.await)
    }

    async fn send_group(
        &self,
        raws: &[Bytes],
        permits: Permits,
        now: Instant,
    ) -> Vec<Result<TxHash>> {
        let (_sending, mut reached) = match permits {
            Ok((sending, checking)) => {
                (Some(sending), self.check_and_append(raws, checking, now).await)
            }
            Err(why) => (None, raws.iter().map(|_| Reached::Closed(why)).collect()),
        };
        self.identify_closed(raws, &mut reached).await;
        // Those that are turned away share one reading of the log, which starts when one needs it.
        let has_read = self.locator.read_log().map(|end| end.is_ok()).boxed().shared();

        let sends = raws.iter().map(|raw| Sending { hash: keccak256(raw), arrived_at: now });
        let mut answers: Vec<_> = raws.iter().map(|_| Ok(TxHash::ZERO)).collect();
        let mut alone = Vec::new();
        for ((answer, send), reached) in answers.iter_mut().zip(sends).zip(reached) {
            match reached {
                Reached::Answer(known) => *answer = known,
                Reached::Log(Answer::Accepted) => *answer = Ok(send.hash),
                reached => {
                    let concluding = self.conclude(send, reached, has_read.clone());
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
        checking: Permit,
        now: Instant,
    ) -> Vec<Reached> {
        let mut reached: Vec<_> = raws.iter().map(|_| Reached::Closed(CROWDED)).collect();
        let Ok(mut checks) = self.checks.submit(raws.to_vec()).await else { return reached };
        drop(checking);
        check::settle_doubts(&self.shared, &mut checks).await;
        let (mut appending, mut requests) = (Vec::new(), Vec::new());
        for (place, check) in reached.iter_mut().zip(checks) {
            match check {
                Err(rejection) => *place = Reached::Answer(Err(rejection)),
                Ok(checked) => match checked.verdict {
                    Verdict::Known(known) => *place = Reached::Answer(known.answer(now)),
                    Verdict::Clear | Verdict::Doubtful
                        if let Ok(let_in) = checked.let_in(&self.shared, false) =>
                    {
                        appending.push(place);
                        requests.push(append::Request { tx: checked.tx, arrived_at: now, let_in });
                    }
                    _ => *place = Reached::Suspect(checked.into()),
                },
            }
        }
        if !requests.is_empty() {
            let answers = self.appends.submit(requests).await.unwrap_or_default();
            appending.into_iter().zip(answers).for_each(|(at, answer)| *at = Reached::Log(answer));
        }
        reached
    }

    /// Recovers the senders of those that cannot go on. A sender's nonce shows that a transaction is
    /// new for far less than a search of the whole history would cost.
    async fn identify_closed(&self, raws: &[Bytes], reached: &mut [Reached]) {
        let closed = raws.iter().zip(reached).filter_map(|(raw, reached)| match *reached {
            Reached::Closed(why) => Some((raw.clone(), (reached, why))),
            Reached::Log(Answer::Busy) => Some((raw.clone(), (reached, LOG_IS_FULL))),
            _ => None,
        });
        let (raws, places): (Vec<_>, Vec<_>) = closed.unzip();
        if raws.is_empty() {
            return;
        }
        let shared = self.shared.clone();
        let checks = self.shared.workers.run(move || Ok(check::check_all(&shared, raws))).await;
        let mut checks = checks.unwrap_or_default().into_iter();
        for (place, why) in places {
            *place = match checks.next() {
                Some(Ok(checked)) => Reached::Shed(checked.into(), why),
                Some(Err(rejection)) => Reached::Answer(Err(rejection)),
                None => Reached::Closed(why),
            };
        }
    }

    async fn conclude(
        &self,
        send: Sending,
        reached: Reached,
        has_read: impl Future<Output = bool>,
    ) -> Result<TxHash> {
        let (checked, why) = match reached {
            Reached::Answer(answer) => return answer,
            Reached::Log(appended) => return send.answer(appended).await,
            Reached::Closed(_) => return Err(Error::InDoubt(send.hash)),
            Reached::Shed(checked, why) => (checked, why),
            Reached::Suspect(checked) => {
                let let_in = match Box::pin(self.check_afresh(&checked)).await? {
                    Continue(counted) => counted,
                    Break(known) => return known.answer(send.arrived_at),
                };
                let (tx, arrived_at) = (checked.tx.clone(), send.arrived_at);
                let request = append::Request { tx, arrived_at, let_in };
                match self.appends.submit(vec![request]).await.map(|mut it| it.remove(0)) {
                    Ok(Answer::Busy) => (checked, LOG_IS_FULL),
                    Ok(appended) => return send.answer(appended).await,
                    Err(Full) => (checked, CROWDED),
                }
            }
        };
        Box::pin(self.turn_away(send, &checked, why, has_read)).await
    }

    /// Checks a transaction against everything accepted so far. It continues if it may be appended.
    async fn check_afresh(&self, checked: &Checked) -> Result<ControlFlow<Known, LetIn>> {
        let in_doubt = |_| Error::InDoubt(checked.tx.hash);
        // A node that cannot read the log still knows the outcomes in its history.
        if checked.verdict == Verdict::Old
            && let Some(known) = checked.known(&self.shared).await?
        {
            return Ok(Break(known));
        }
        let end = self.locator.read_log().await.map_err(in_doubt)?;
        if let Some(known) = checked.known(&self.shared).await? {
            return Ok(Break(known));
        }
        let account = self.locator.pending_account(checked.tx.sender, end).await?;
        let passed = checked.against(&self.shared, &account);
        let rejection = match passed.and_then(|()| checked.let_in(&self.shared, true)) {
            Ok(counted) => return Ok(Continue(counted)),
            Err(rejection) => rejection,
        };
        // A copy may have come in by another rpc node meanwhile, and be what took the nonce.
        checked.known(&self.shared).await?.map(Break).ok_or(rejection)
    }

    /// Says `busy`, once it is sure that the log does not have the transaction.
    async fn turn_away(
        &self,
        send: Sending,
        checked: &Checked,
        why: &'static str,
        has_read: impl Future<Output = bool>,
    ) -> Result<TxHash> {
        if let Some(known) = checked.known(&self.shared).await? {
            return known.answer(send.arrived_at);
        } else if !has_read.await {
            return Err(Error::InDoubt(send.hash));
        }
        checked.known(&self.shared).await?.ok_or(Error::Busy(why))?.answer(send.arrived_at)
    }
}

impl Sending {
    async fn answer(self, appended: Answer) -> Result<TxHash> {
        match appended {
            Answer::Accepted => Ok(self.hash),
            Answer::Repeat(first) => Known::in_log(self.hash, first).answer(self.arrived_at),
            // It may be a resend, which only `turn_away` can rule out.
            Answer::Busy => Err(Error::InDoubt(self.hash)),
            Answer::InDoubt(until) => {
                // After this the log takes no copy, so any node's answer to a resend will be true.
                Box::pin(tokio::time::sleep_until(until.into())).await;
                Err(Error::InDoubt(self.hash))
            }
        }
    }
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

fn ungroup<T>(groups: Vec<Vec<T>>) -> (Vec<usize>, Vec<T>) {
    (groups.iter().map(Vec::len).collect(), groups.into_iter().flatten().collect())
}

fn regroup<T>(sizes: &[usize], all: Vec<T>) -> Vec<Vec<T>> {
    let mut all = all.into_iter();
    sizes.iter().map(|size| all.by_ref().take(*size).collect()).collect()
}
