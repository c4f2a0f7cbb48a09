//! Calls that wait until a transaction is final: `eth_sendRawTransactionSync`, and a receipt that is
//! asked for at [the URL for wallets](wallet_url), or whose transaction is losing its nonce to another.
//! At the plain URL, a call for the transaction itself waits [beside large blocks](large_blocks).
//!
//! A stock wallet that hears `null` for its receipt downloads every block whole, to look for a
//! replacement. A held call spares it that, and all its polls. Holding decides only when a call is
//! answered, and never what with, so a hold may end early at any time.
//!
//! The backend says where a transaction lies in the log, and how far each new head reaches. So a
//! block wakes only the calls that it may have ended, and waiting costs the backend nothing.

mod expiry;
mod large_blocks;
mod polls;
mod recheck;
mod sockets;
mod sync_send;
mod wallet_url;

use std::{collections::BTreeMap, mem::take, sync::Arc, time::Duration};

use futures::FutureExt;
use kestrel_admission::{
    Budget, Request, Turnstile,
    jsonrpc::{Answer, Encoded, Library, Params},
};
use kestrel_node::drain::Drain;
use kestrel_protocol::{Position, TxHash};
use kestrel_rpc_types::{
    backend::{Backend, Unfinished},
    error::{has_rival, is_nonce_lost},
    limits::{HELD_CALLS, LONGEST_HOLD, SHORTEST_HOLD},
    params::Args,
};
use parking_lot::Mutex;
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

pub use self::{sync_send::add_sync_send, wallet_url::add_wallet_url};
use crate::repeating::beside_send;

pub const RECEIPT: &str = "eth_getTransactionReceipt";
pub const TRANSACTION: &str = "eth_getTransactionByHash";

const WOKEN_AT_ONCE: usize = 256;
/// How often a node that holds no call looks whether it may again.
const CLOSED_TIME: Duration = Duration::from_millis(10);

pub struct Holds {
    backend: Arc<dyn Backend>,
    room: Budget,
    polls: Turnstile,
    waiting: Mutex<Waiting>,
    drain: Drain,
}

#[derive(Default)]
struct Waiting {
    /// The last head for which calls were woken.
    head_number: u64,
    /// Whether this node was stranded or draining a moment ago.
    was_closed: bool,
    /// At most one for each open transaction.
    by_position: BTreeMap<Position, CancellationToken>,
}

impl Holds {
    pub fn new(backend: Arc<dyn Backend>, drain: Drain) -> Self {
        Self {
            backend,
            room: Budget::new(HELD_CALLS),
            polls: polls::turnstile(),
            waiting: Mutex::default(),
            drain,
        }
    }

    /// Wakes the held calls as blocks are committed, and all of them when they should go elsewhere.
    pub async fn run(&self) -> ! {
        let mut number = 0;
        loop {
            let head = tokio::select! {
                biased;
                () = self.until_closed() => None,
                head = self.backend.head_after(number) => Some(head),
            };
            let passed = {
                let waiting = &mut *self.waiting.lock();
                number = head.map_or(number, |(number, _)| number);
                (waiting.head_number, waiting.was_closed) = (number, head.is_none());
                let later = head.map(|(_, end)| waiting.by_position.split_off(&end));
                std::mem::replace(&mut waiting.by_position, later.unwrap_or_default())
            };
            // A few at a time, so that no other call waits behind a whole block's receipts. A new task
            // runs after those that have been woken.
            for (index, call) in passed.into_values().enumerate() {
                call.cancel();
                if index % WOKEN_AT_ONCE == WOKEN_AT_ONCE - 1 {
                    tokio::spawn(async {}).await.ok();
                }
            }
            if head.is_none() {
                sleep(CLOSED_TIME).await;
            }
        }
    }

    pub async fn receipt(&self, request: &Request, call: Params) -> Answer<Encoded> {
        let arrived = Instant::now();
        let hash = Args::only_hex(&call, "transactionHash").ok();
        if request.is_patient() {
            return self
                .receipt_once_final(request, call, hash, |age| arrived + hold_time(age))
                .await;
        }
        match beside_send(request, || self.read_receipt(request, &call)).await {
            // Its refusal is near, and an error would end a stock client's wait.
            Err(error)
                if (is_nonce_lost(&error) || has_rival(&error)) && request.has_room_to_wait() =>
            {
                Box::pin(self.receipt_once_final(request, call, hash, |_| arrived + SHORTEST_HOLD))
                    .await
            }
            answer => answer,
        }
    }

    /// With a `hash`, it first waits until that is final, or its caller would do better to ask elsewhere,
    /// or until the `deadline` for a transaction of its age.
    async fn receipt_once_final(
        &self,
        request: &Request,
        call: Params,
        hash: Option<TxHash>,
        deadline: impl FnOnce(Duration) -> Instant,
    ) -> Answer<Encoded> {
        let read = |point| self.read_receipt(&request.reading_from(point), &call);
        if let Some(hash) = hash
            && let Some(mut unfinished) = self.backend.find_unfinished(request, hash).await
            && let Ok(_room) = self.room.try_take(request, 1)
        {
            request.leave_turn();
            metrics::counter!("kestrel_rpc_held_calls_total").increment(1);
            let (deadline, mut checked) = (deadline(unfinished.age), self.backend.check_early());
            while self.passes_by(request, unfinished, deadline).await {
                match read(take(&mut checked)).await {
                    Ok(receipt) if receipt.get() != "null" => return Ok(receipt),
                    // One that is queued or deferred stays open in blocks that have passed it.
                    _ => {}
                }
                let Some(still) = self.backend.find_unfinished(request, hash).await else { break };
                unfinished = still;
            }
        }
        read(request.point).await
    }

    /// viem lets the handler of a new head share a call for a receipt that is already under way. If that
    /// gives a `null` from before the head, viem searches the head, and returns a rival's receipt as its own.
    fn read_receipt(
        &self,
        request: &Request,
        call: &Params,
    ) -> impl Future<Output = Answer<Encoded>> + use<'_> {
        let searches_blocks = request.patient_path.is_none()
            && matches!(request.library(), Library::Viem | Library::BatchingViem);
        self.backend.read(request, RECEIPT, vec![call.clone()]).map(move |mut it| {
            match it.remove(0) {
                Err(error) if !searches_blocks && has_rival(&error) => {
                    Ok(RawValue::NULL.to_owned().into())
                }
                answer => answer,
            }
        })
    }

    /// Whether a block that may have ended the transaction is committed in time.
    async fn passes_by(
        &self,
        request: &Request,
        unfinished: Unfinished,
        deadline: Instant,
    ) -> bool {
        // Watching for that costs more than the rest of a hold, so only `run` does it all the time.
        let is_closed = || {
            let was_closed = self.waiting.lock().was_closed;
            was_closed && self.until_closed().now_or_never().is_some()
        };
        if is_closed() || deadline <= Instant::now() {
            return false;
        }
        let passed = match &mut *self.waiting.lock() {
            waiting if waiting.head_number > unfinished.head_number => return true,
            waiting => waiting.by_position.entry(unfinished.position).or_default().clone(),
        };
        tokio::select! {
            biased;
            () = request.answer_due() => false,
            passed = timeout_at(deadline, passed.cancelled()) => passed.is_ok() && !is_closed(),
        }
    }

    async fn until_closed(&self) {
        tokio::select! {
            () = self.backend.until_stranded() => {}
            () = self.drain.answers_due() => {}
        }
    }
}

/// viem gives up on a call after 10 s and asks again, which costs less than a `null`. But its fourth
/// timeout in a row is an error. So only a young transaction's calls are held for that long.
fn hold_time(age: Duration) -> Duration {
    LONGEST_HOLD.saturating_sub(age).max(SHORTEST_HOLD)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn viem_is_answered_before_its_last_try_however_long_the_chain_stalls() {
        const PATIENCE: Duration = Duration::from_secs(10);
        for first_asked_at in (0..100).map(Duration::from_secs) {
            let tries = (0..3).map(|earlier| first_asked_at + earlier * PATIENCE);
            assert!(tries.map(hold_time).any(|held| held + Duration::from_secs(1) < PATIENCE));
        }
    }
}
