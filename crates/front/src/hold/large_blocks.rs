//! Keeps a stock wallet at the plain URL from reading a block that is too large for it.
//!
//! After a `null` receipt, viem and ethers ask for the transaction, and if that is still open they
//! read blocks whole, to look for a replacement. An indexer makes the same call for a block, and must
//! get all of it. So it is the call for the transaction that waits, until there is nothing to look for.
//!
//! A stall can outlast any hold. A library that could not read the blocks is then told to ask again, in
//! the way that it understands: viem repeats a call that gets -32005, and ethers only a whole request
//! that gets HTTP 429. `journal/wallets-beside-large-blocks.md` has the other ways that were tried.

use std::time::Duration;

use alloy_primitives::U64;
use futures::FutureExt;
use kestrel_admission::{
    Request,
    jsonrpc::{Answer, Encoded, Library, Params},
};
use kestrel_protocol::TxHash;
use kestrel_rpc_types::{
    backend::Unfinished,
    error::{AskAgain, Error},
    limits::{LONGEST_HOLD, SHARED_BLOCK_BYTES},
};
use serde::Deserialize;
use tokio::time::Instant;

use super::{Holds, TRANSACTION, sockets::ETHERS_SOCKET_HOLD};

/// viem throws for a larger reply, be it a block or a batch of them.
const VIEM_REPLY_BYTES: usize = 10 << 20;
/// viem gives up on a batch after 10 s, and its other calls must not fail. It asks for the transaction 28
/// times, so holds of this length still outlast its whole wait of 180 s.
const VIEM_BATCH_HOLD: Duration = Duration::from_secs(7);
/// Its WebSocket fails at a larger message. Over HTTP this node's own limit is a little higher.
const ETHERS_REPLY_BYTES: usize = 100 << 20;
/// ethers stops repeating a request after 300 s, so from this age on it had better try the blocks.
const ETHERS_REPEAT_TIME: Duration = Duration::from_secs(240);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Found {
    hash: TxHash,
    block_number: Option<U64>,
}

/// What becomes of a call for an open transaction.
struct Delay {
    hold: Duration,
    /// What it gets if the transaction is open even then, in place of the transaction.
    then: Option<AskAgain>,
}

impl Delay {
    fn of(
        request: &Request,
        Unfinished { nearby, age, may_be_passed, .. }: Unfinished,
    ) -> Option<Self> {
        let is_unreadable = match request.library() {
            // It keeps the transaction once it has seen it, whatever blocks come later.
            Library::Viem | Library::BatchingViem
                if may_be_passed && request.has_room_to_wait() =>
            {
                true
            }
            Library::Viem => nearby.largest_bytes > VIEM_REPLY_BYTES,
            Library::BatchingViem => nearby.total_bytes > VIEM_REPLY_BYTES,
            Library::Ethers => nearby.largest_bytes > ETHERS_REPLY_BYTES,
            Library::Other => false,
        };
        let (hold, then) = match request.library() {
            // The hold still spares this node from rendering such blocks for each wallet.
            _ if !is_unreadable => {
                let is_held = request.is_patient() && nearby.largest_bytes > SHARED_BLOCK_BYTES;
                return is_held.then_some(Self { hold: LONGEST_HOLD, then: None });
            }
            Library::Ethers if request.is_on_socket() => (ETHERS_SOCKET_HOLD, None),
            Library::Ethers => {
                let will_repeat = !request.has_write() && age < ETHERS_REPEAT_TIME;
                (LONGEST_HOLD, will_repeat.then_some(AskAgain::Request))
            }
            _ if request.is_patient() => (LONGEST_HOLD, Some(AskAgain::Call)),
            _ => (VIEM_BATCH_HOLD, Some(AskAgain::Call)),
        };
        Some(Self { hold, then })
    }
}

impl Holds {
    pub async fn transaction(&self, request: &Request, call: Params) -> Answer<Encoded> {
        let arrived = request.batch_began().unwrap_or_else(Instant::now);
        let read = || {
            self.backend.read(request, TRANSACTION, vec![call.clone()]).map(|mut it| it.remove(0))
        };
        let first = read().await?;
        // At `/wallet` a block lists no transactions, so none is too large.
        if request.patient_path.is_none()
            && (request.is_patient() || request.library() != Library::Other)
            && let Ok(Found { hash, block_number: None }) = serde_json::from_str(first.get())
            && let Some(mut unfinished) = self.backend.find_unfinished(request, hash).await
            && let Some(Delay { hold, .. }) = Delay::of(request, unfinished)
        {
            // A transaction can be 128 KiB, and nothing counts it here.
            drop(first);
            if request.has_room_to_wait()
                && let Ok(_room) = self.room.try_take(request, 1)
            {
                request.leave_turn();
                metrics::counter!("kestrel_rpc_held_calls_total").increment(1);
                let (deadline, mut pause) = (arrived + hold, FIRST_PAUSE);
                loop {
                    // No commit tells that a transaction has run, so that is polled for.
                    let next = Some(Instant::now() + pause).filter(|_| unfinished.may_be_passed);
                    let next = next.unwrap_or(deadline).min(deadline);
                    let is_passed = self.passes_by(request, unfinished, next).await;
                    if !is_passed && !(next..deadline).contains(&Instant::now()) {
                        break;
                    }
                    pause = LONGEST_PAUSE.min(pause * 2);
                    match self.backend.find_unfinished(request, hash).await {
                        Some(still) if Delay::of(request, still).is_some() => unfinished = still,
                        _ => return read().await,
                    }
                }
            }
            return match Delay::of(request, unfinished).and_then(|delay| delay.then) {
                Some(how) => Err(Error::StillOpen(hash, how).into()),
                None => read().await,
            };
        }
        Ok(first)
    }
}
