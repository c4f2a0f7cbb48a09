//! Calls that wait until a transaction is final: `eth_sendRawTransactionSync`, and a receipt that is
//! asked for at [`WALLET_URL`].
//!
//! A stock wallet that hears `null` for its receipt downloads every block whole, to look for a
//! replacement. A held call spares it that, and all its polls. Holding decides only when a call is
//! answered, and never what with, so a hold may end early at any time.
//!
//! The backend says where a transaction lies in the log, and how far each new head reaches. So a
//! block wakes only the calls that it may have ended, and waiting costs the backend nothing.

mod sync_send;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kestrel_admission::{
    Budget,
    jsonrpc::{Answer, Encoded, Params, Patience, is_patient},
    leave_turn,
};
use kestrel_node::drain::Drain;
use kestrel_protocol::{Position, TxHash};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

pub use self::sync_send::add_sync_send;
use crate::{
    api::Args,
    backend::{Backend, Unfinished},
    limits::{HELD_CALLS, LONGEST_HOLD, SHORTEST_HOLD},
    read::head_check::{EarlyCheck, counting_on},
};

pub const RECEIPT: &str = "eth_getTransactionReceipt";
/// There the latest block is also given as its header alone, which is all that web3.py reads it for.
pub const BRIEF_PATH: &str = "/wallet/brief";
/// ethers puts `eth_chainId` in one batch with every other call.
pub const WALLET_URL: Patience =
    Patience { paths: &["/wallet", BRIEF_PATH], methods: &[RECEIPT, "eth_chainId"] };

pub struct Holds {
    backend: Arc<dyn Backend>,
    room: Budget,
    waiting: Mutex<Waiting>,
    drain: Drain,
}

#[derive(Default)]
struct Waiting {
    /// The last head for which calls were woken.
    head_number: u64,
    /// At most one for each open transaction.
    by_position: BTreeMap<Position, CancellationToken>,
}

impl Holds {
    pub fn new(backend: Arc<dyn Backend>, drain: Drain) -> Self {
        Self { backend, room: Budget::new(HELD_CALLS), waiting: Mutex::default(), drain }
    }

    /// Wakes the held calls as blocks are committed.
    pub async fn run(&self) -> ! {
        let mut number = 0;
        loop {
            let end;
            (number, end) = self.backend.head_after(number).await;
            let passed = {
                let mut waiting = self.waiting.lock();
                waiting.head_number = number;
                let later = waiting.by_position.split_off(&end);
                std::mem::replace(&mut waiting.by_position, later)
            };
            passed.values().for_each(CancellationToken::cancel);
        }
    }

    pub async fn receipt(&self, call: Params) -> Answer<Encoded> {
        let mut checked = None;
        if is_patient()
            && let Ok(hash) = Args::only_hex(&call, "transactionHash")
        {
            let arrived = Instant::now();
            if let Some(unfinished) = self.backend.find_unfinished(hash).await {
                let deadline = arrived + hold_time(unfinished.age);
                checked = timeout_at(deadline, self.hold(hash, unfinished)).await.ok().flatten();
            }
        }
        self.read_receipt(call, checked).await
    }

    async fn read_receipt(&self, call: Params, checked: Option<EarlyCheck>) -> Answer<Encoded> {
        counting_on(checked, self.backend.read(RECEIPT, vec![call])).await.remove(0)
    }

    /// Returns once the transaction is final, or with no check if its caller would do better to ask
    /// elsewhere.
    async fn hold(&self, hash: TxHash, unfinished: Unfinished) -> Option<EarlyCheck> {
        let _room = self.room.try_take(1).ok()?;
        let checked = self.backend.check_early();
        leave_turn();
        metrics::counter!("kestrel_rpc_held_calls_total").increment(1);
        let ending = async {
            let mut found = Some(unfinished);
            // One that is queued or deferred stays open in blocks that have passed it.
            while let Some(unfinished) = found {
                if let Some(passed) = self.once_passed(unfinished) {
                    passed.cancelled().await;
                }
                found = self.backend.find_unfinished(hash).await;
            }
        };
        tokio::select! {
            () = ending => checked,
            () = self.backend.until_stranded() => None,
            () = self.drain.answers_due() => None,
        }
    }

    /// `None` if the head has moved since the transaction was looked up.
    fn once_passed(&self, unfinished: Unfinished) -> Option<CancellationToken> {
        let mut waiting = self.waiting.lock();
        (waiting.head_number <= unfinished.head_number)
            .then(|| waiting.by_position.entry(unfinished.position).or_default().clone())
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
