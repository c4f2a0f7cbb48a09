//! A subscription skips nothing that this node cannot tell yet. It waits, and then ends with the error.

use std::time::{Duration, Instant};

use kestrel_rpc_types::error::Result;

/// It outlasts a brief outage of the archive.
const PATIENCE: Duration = Duration::from_secs(30);
pub const RETRY_AFTER: Duration = Duration::from_millis(500);
/// The searches of the history that one subscription makes at once.
pub const SEARCHES: usize = 16;

pub async fn patiently<T, Reading: Future<Output = Result<T>>>(
    read: impl Fn() -> Reading,
) -> Result<T> {
    let began = Instant::now();
    loop {
        match read().await {
            Err(_) if began.elapsed() < PATIENCE => tokio::time::sleep(RETRY_AFTER).await,
            result => return result,
        }
    }
}
