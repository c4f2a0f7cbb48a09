//! `eth_sendRawTransaction`: from a wallet's bytes to a synced entry in the log.
//!
//! Any error but [`Error::InDoubt`] promises that the transaction is not accepted. The bytes may be
//! a resend of what another node took, so before this node turns them away for any reason that
//! depends on state or load, it asks the log whether it has the hash.

mod append;
mod check;
mod patience;

use std::{sync::Arc, time::Instant};

use alloy_primitives::{Bytes, keccak256};
use kestrel_net::{
    Group,
    batcher::{Batcher, Full, Shape},
};
use kestrel_protocol::{Position, TxHash, log::Appended};
use tokio::sync::Semaphore;

use self::{
    append::{Appender, InDoubt},
    check::Checked,
    patience::Patience,
};
use crate::{
    error::{Error, Result},
    limits::{QUEUED_SENDS, SEND_TIME, SEND_UNIT_BYTES},
    locator::Locator,
    shared::Shared,
    status::Status,
    workers::quarter_of_cores,
};

const CHECK_BATCH: usize = 256;
const CROWDED: &str = "too many sends are waiting at this node";

pub struct Door {
    shared: Arc<Shared>,
    locator: Arc<Locator>,
    room: Semaphore,
    checks: Batcher<(Bytes, Instant), Option<Result<Checked>>>,
    appends: Batcher<append::Request, append::Answer>,
}

impl Door {
    pub fn spawn(shared: Arc<Shared>, locator: Arc<Locator>, log: Group) -> Self {
        let node = shared.clone();
        let shape =
            Shape { queue: QUEUED_SENDS, batch: CHECK_BATCH, lanes: 2 * quarter_of_cores() };
        let patience = Patience::default();
        let checks = Batcher::spawn_blocking(shape, move |raws| {
            let longest_wait = patience.for_batch(Instant::now(), raws.len() < CHECK_BATCH);
            check::check_all(&node, raws, longest_wait)
        });
        let appender = Appender::new(shared.clone(), log);
        let shape = Shape { queue: QUEUED_SENDS, batch: 4_096, lanes: 4 };
        let append = move |txs| appender.clone().append_all(txs);
        let appends = Batcher::spawn_overtaking(shape, append::EXTRA_LANES, append);
        Self { shared, locator, room: Semaphore::new(QUEUED_SENDS), checks, appends }
    }

    pub async fn send(&self, raw: Bytes) -> Result<TxHash> {
        let (hash, now) = (keccak256(&raw), Instant::now());
        if let Some(status) = self.shared.open_status(hash) {
            return answer_resend(hash, status);
        }
        // Shedding comes before the signature check, which is most of what a send costs.
        if let Some(why) = self.shared.overload(now) {
            return self.turn_away(hash, why).await;
        }
        let units = raw.len().div_ceil(SEND_UNIT_BYTES).max(1);
        let Ok(_room) = self.room.try_acquire_many(units as u32) else {
            return self.turn_away(hash, CROWDED).await;
        };
        let checked = match self.checks.submit((raw, now)).await {
            Ok(Some(checked)) => checked?,
            Ok(None) | Err(Full) => return self.turn_away(hash, CROWDED).await,
        };
        if checked.is_suspect
            && let Some(position) = Box::pin(self.check_afresh(&checked)).await?
        {
            return self.answer_known(hash, position).await;
        }
        match self.appends.submit(append::Request { tx: checked.tx, by: now + SEND_TIME }).await {
            Ok(Ok(Appended::New(_))) => Ok(hash),
            Ok(Ok(Appended::Known(position))) => self.answer_known(hash, position).await,
            Ok(Ok(Appended::Busy)) => Err(Error::Busy("the log's backlog is at its limit")),
            Ok(Err(InDoubt(until))) => {
                // After this the log takes no copy, so any node's answer to a resend will be true.
                Box::pin(tokio::time::sleep_until(until.into())).await;
                Err(Error::InDoubt(hash))
            }
            Err(Full) => self.turn_away(hash, CROWDED).await,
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
        self.locator.reach(place.end).await?;
        let account = self.locator.draft_account(sender).await?;
        let Err(rejection) = checked.against(&self.shared, &account) else { return Ok(None) };
        // A copy may have come in by another door meanwhile, and be what took the nonce.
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
