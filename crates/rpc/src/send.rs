//! `eth_sendRawTransaction`: from a wallet's bytes to a synced entry in the log.
//!
//! Any error but [`Error::InDoubt`] promises that the transaction is not accepted. The bytes may be
//! a resend of what another node took, so before this node turns them away for any reason that
//! depends on state or load, it asks the log whether it has the hash.
//!
//! Sends that arrive together are checked and appended in groups. Only one that cannot simply be
//! accepted goes on alone.

mod append;
mod check;
mod queue_timeout;

use std::{sync::Arc, time::Instant};

use alloy_primitives::{Bytes, keccak256};
use futures::future::join_all;
use kestrel_net::{
    Group,
    batcher::{Batcher, Full, Shape},
};
use kestrel_protocol::{Position, TxHash, log::Appended};
use tokio::sync::{Semaphore, SemaphorePermit};

use self::{
    append::{Appender, InDoubt},
    check::{Check, Checked, Verdict},
    queue_timeout::QueueTimeout,
};
use crate::{
    error::{Error, Result},
    limits::{QUEUED_SENDS, SEND_TIME, SEND_UNIT_BYTES},
    read::locator::Locator,
    shared::Shared,
    status::Status,
    workers::quarter_of_cores,
};

/// The most sends in a group.
const GROUP: usize = 64;
/// The most groups that one thread checks at once, and that leave for the log at once.
const CHECK_BATCH: usize = 8;
const APPEND_BATCH: usize = 1_024;
const CROWDED: &str = "too many sends are waiting at this node";

pub struct Admission {
    shared: Arc<Shared>,
    locator: Arc<Locator>,
    permits: Semaphore,
    checks: Batcher<Vec<(Bytes, Instant)>, Vec<Check>>,
    appends: Batcher<Vec<append::Request>, Vec<append::Answer>>,
}

/// How far a send got with its group.
enum Reached {
    Answer(Result<TxHash>),
    Closed(&'static str),
    Suspect(Box<Checked>),
    Log(append::Answer),
}

impl Admission {
    pub fn spawn(shared: Arc<Shared>, locator: Arc<Locator>, log: Group) -> Self {
        let node = shared.clone();
        let shape =
            Shape { queue: QUEUED_SENDS, batch: CHECK_BATCH, slots: 2 * quarter_of_cores() };
        let queue_timeout = QueueTimeout::default();
        let checks = Batcher::spawn_blocking(shape, move |groups| {
            let longest_wait = queue_timeout.for_batch(Instant::now(), groups.len() < CHECK_BATCH);
            let (sizes, raws) = ungroup(groups);
            regroup(&sizes, check::check_all(&node, raws, longest_wait))
        });
        let appender = Appender::new(shared.clone(), log);
        let shape = Shape { queue: QUEUED_SENDS, batch: APPEND_BATCH, slots: 4 };
        let appends = Batcher::spawn_overtaking(shape, append::EXTRA_SLOTS, move |groups| {
            let (appender, (sizes, requests)) = (appender.clone(), ungroup(groups));
            async move { regroup(&sizes, appender.append_all(requests).await) }
        });
        Self { shared, locator, permits: Semaphore::new(QUEUED_SENDS), checks, appends }
    }

    /// Gives one answer for each transaction, in order.
    pub async fn send_all(&self, raws: Vec<Bytes>) -> Vec<Result<TxHash>> {
        let groups: Vec<_> = raws.chunks(GROUP).map(|raws| self.send_group(raws)).collect();
        let answers: Vec<_> = join_all(groups).await.into_iter().flatten().collect();
        count_failures(&answers);
        answers
    }

    async fn send_group(&self, raws: &[Bytes]) -> Vec<Result<TxHash>> {
        let (now, head) = (Instant::now(), self.shared.head_number());
        let hashes: Vec<TxHash> = raws.iter().map(keccak256).collect();
        // Shedding comes before the signature check, which is most of what a send costs.
        let permit = self.acquire_permit(raws, now);
        let closed = *permit.as_ref().err().unwrap_or(&CROWDED);
        let on_arrival = |hash: &TxHash| match self.shared.open.read(*hash, |tx| tx.status(head)) {
            Some(status) => Reached::Answer(answer_resend(*hash, status)),
            None => Reached::Closed(closed),
        };
        let mut reached: Vec<_> = hashes.iter().map(on_arrival).collect();
        if permit.is_ok() && reached.iter().any(|at| matches!(at, Reached::Closed(_))) {
            let new =
                reached.iter_mut().zip(raws).filter(|(at, _)| matches!(at, Reached::Closed(_)));
            let (places, raws) = new.map(|(at, raw)| (at, (raw.clone(), now))).unzip();
            self.check_and_append(places, raws, now + SEND_TIME).await;
        }
        // One send that goes on alone can take seconds, and must not keep its whole group's room.
        drop(permit);

        let mut answers: Vec<_> = hashes.iter().copied().map(Ok).collect();
        let mut alone = Vec::new();
        for ((answer, hash), reached) in answers.iter_mut().zip(hashes).zip(reached) {
            match reached {
                Reached::Answer(known) => *answer = known,
                Reached::Log(Ok(Appended::New(_))) => {}
                reached => alone.push(async move {
                    *answer = self.conclude(hash, reached, now + SEND_TIME).await;
                }),
            }
        }
        join_all(alone).await;
        answers
    }

    /// Room for these sends for as long as the permit lasts, or why admission is closed.
    fn acquire_permit(
        &self,
        raws: &[Bytes],
        now: Instant,
    ) -> Result<SemaphorePermit<'_>, &'static str> {
        self.shared.overload(now, rand::random()).map_or(Ok(()), Err)?;
        let units: usize = raws.iter().map(|raw| raw.len().div_ceil(SEND_UNIT_BYTES).max(1)).sum();
        self.permits.try_acquire_many(units as u32).map_err(|_| CROWDED)
    }

    /// Writes how far each send got in its place. One that finds a queue full is left as it is.
    async fn check_and_append(
        &self,
        places: Vec<&mut Reached>,
        raws: Vec<(Bytes, Instant)>,
        by: Instant,
    ) {
        let Ok(mut checks) = self.checks.submit(raws).await else { return };
        check::settle_doubts(&self.shared, &mut checks).await;
        let (mut appending, mut requests) = (Vec::new(), Vec::new());
        for (place, check) in places.into_iter().zip(checks) {
            match check {
                None => {}
                Some(Err(rejection)) => *place = Reached::Answer(Err(rejection)),
                Some(Ok(checked)) if checked.verdict == Verdict::Suspect => {
                    *place = Reached::Suspect(checked.into());
                }
                Some(Ok(Checked { tx, .. })) => {
                    appending.push(place);
                    requests.push(append::Request { tx, by });
                }
            }
        }
        if !requests.is_empty() {
            let answers = self.appends.submit(requests).await.unwrap_or_default();
            appending.into_iter().zip(answers).for_each(|(at, answer)| *at = Reached::Log(answer));
        }
    }

    async fn conclude(&self, hash: TxHash, reached: Reached, by: Instant) -> Result<TxHash> {
        let appended = match reached {
            Reached::Answer(answer) => return answer,
            Reached::Closed(why) => return self.turn_away(hash, why).await,
            Reached::Log(appended) => appended,
            Reached::Suspect(checked) => {
                if let Some(position) = Box::pin(self.check_afresh(&checked)).await? {
                    return self.answer_known(hash, position).await;
                }
                match self.appends.submit(vec![append::Request { tx: checked.tx, by }]).await {
                    Ok(mut answers) => answers.remove(0),
                    Err(Full) => return self.turn_away(hash, CROWDED).await,
                }
            }
        };
        match appended {
            Ok(Appended::New(_)) => Ok(hash),
            Ok(Appended::Known(position)) => self.answer_known(hash, position).await,
            Ok(Appended::Busy) => Err(Error::Busy("the log's backlog is at its limit")),
            Err(InDoubt(until)) => {
                // After this the log takes no copy, so any node's answer to a resend will be true.
                Box::pin(tokio::time::sleep_until(until.into())).await;
                Err(Error::InDoubt(hash))
            }
        }
    }

    /// Checks a transaction against everything accepted so far. Returns its position if it is
    /// itself among that, and `None` if it may be appended.
    async fn check_afresh(&self, checked: &Checked) -> Result<Option<Position>> {
        let (hash, sender) = (checked.tx.hash, checked.tx.sender);
        let place = self.locator.locate(Some(hash)).await.map_err(|_| Error::InDoubt(hash))?;
        if place.position.is_some() {
            return Ok(place.position);
        }
        let account = self.locator.pending_account(sender, place.end).await?;
        let Err(rejection) = checked.against(&self.shared, &account) else { return Ok(None) };
        // A copy may have come in by another rpc node meanwhile, and be what took the nonce.
        let place = self.locator.locate(Some(hash)).await.map_err(|_| Error::InDoubt(hash))?;
        place.position.map(Some).ok_or(rejection)
    }

    async fn turn_away(&self, hash: TxHash, why: &'static str) -> Result<TxHash> {
        match Box::pin(self.locator.locate(Some(hash))).await.map(|place| place.position) {
            Ok(Some(position)) => self.answer_known(hash, position).await,
            Ok(None) => Err(Error::Busy(why)),
            Err(_) => Err(Error::InDoubt(hash)),
        }
    }

    /// Answers for a hash that the log has. Only a block that is already committed can refuse it.
    async fn answer_known(&self, hash: TxHash, position: Position) -> Result<TxHash> {
        if position >= self.shared.progress.heartbeat().end {
            return Ok(hash);
        }
        let status = Box::pin(self.locator.status_at(hash, position)).await;
        status.map_or(Ok(hash), |status| answer_resend(hash, status))
    }
}

/// A provisional refusal can still be undone, so only a final one is an error.
fn answer_resend(hash: TxHash, status: Status) -> Result<TxHash> {
    match status {
        Status::Refused(_, grounds) => {
            Err(Error::AlreadyRefused { reason: grounds.reason, next_nonce: grounds.next_nonce })
        }
        _ => Ok(hash),
    }
}

fn count_failures(answers: &[Result<TxHash>]) {
    let reasons =
        answers.iter().filter_map(|answer| answer.as_ref().err()).map(|error| match error {
            Error::Rejected { reason, .. } => *reason,
            Error::AlreadyRefused { .. } => "refused",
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
