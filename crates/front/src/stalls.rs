//! Keeps a node from taking the end of a stall for an overload.
//!
//! The blocks of a whole stall are then committed together, and all their wallets want their receipts.
//! That can keep a node busy for seconds. But it ends by itself, so new payments wait for it.

use std::{sync::Arc, time::Duration};

use kestrel_admission::{Backlog, Turnstile};
use kestrel_rpc_types::{backend::Backend, limits::CALLS};
use tokio::time::Instant;

/// No election lasts this long.
const STALL: Duration = Duration::from_secs(10);
/// A backlog is given as long as its stall lasted, up to this.
const LONGEST_BACKLOG: Duration = Duration::from_secs(120);
/// The answer is then still in time for viem, which gives up after 10 s.
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// Those who wait count as running calls, and must leave room for receipts.
const MOST_WAITING: usize = CALLS.capacity / 4 * 3;

/// It never returns.
pub async fn outlast_stalls(backend: Arc<dyn Backend>, turnstile: Turnstile) {
    let (mut number, _) = backend.head_after(0).await;
    loop {
        let since = Instant::now();
        number = backend.head_after(number).await.0;
        let interval = Duration::from_millis(backend.params().block_interval_ms);
        let stalled = since.elapsed().saturating_sub(interval);
        if stalled >= STALL {
            let until = Instant::now() + stalled.min(LONGEST_BACKLOG);
            turnstile.outlast(Backlog {
                until,
                longest_wait: LONGEST_WAIT,
                most_waiting: MOST_WAITING,
            });
        }
    }
}
