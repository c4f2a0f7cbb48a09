//! How a read tells its reply that it is stale.

use std::cell::Cell;

use kestrel_admission::Caller;

use crate::error::Error;

tokio::task_local! {
    static IS_STALE: Cell<bool>;
    static EARLY: Option<EarlyCheck>;
}

/// The number of a check that started after a held call had arrived. That is all that a read needs, so
/// the call does not wait for another when its hold ends.
#[derive(Clone, Copy)]
pub struct EarlyCheck(pub u64);

pub async fn counting_on<T>(early: Option<EarlyCheck>, read: impl Future<Output = T>) -> T {
    EARLY.scope(early, read).await
}

/// Runs a request, and says whether any of its reads was stale.
pub async fn noting_staleness<T>(request: impl Future<Output = T>) -> (T, bool) {
    IS_STALE.scope(Cell::new(false), async { (request.await, IS_STALE.with(Cell::get)) }).await
}

/// Marks the reply to the present HTTP request. A WebSocket's replies have no header, so there the
/// next `kestrel_checkHead` tells.
pub fn mark_stale() {
    metrics::counter!("kestrel_rpc_stale_reads_total").increment(1);
    if IS_STALE.try_with(|is_stale| is_stale.set(true)).is_err() {
        Caller::current().mark();
    }
}

/// The check that the present read may count on.
pub fn early_check() -> Option<EarlyCheck> {
    EARLY.try_with(|early| *early).ok().flatten()
}

pub fn left_behind() -> Error {
    Error::Behind("this node is behind the chain or cut off; ask another")
}
