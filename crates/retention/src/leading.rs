//! Background work that only a leader does.

use std::future::pending;

use kestrel_raft::{Machine, Replica};

/// Starts `work` anew each time that `replica` becomes the leader, and drops it when that ends.
pub async fn while_leading<M: Machine, Work: Future>(
    replica: &Replica<M>,
    work: impl Fn() -> Work,
) -> ! {
    let mut status = replica.status();
    while status.wait_for(|status| status.leading).await.is_ok() {
        let work = async {
            work().await;
            pending().await
        };
        tokio::select! {
            () = async { _ = status.wait_for(|status| !status.leading).await } => {}
            () = work => {}
        }
    }
    pending().await
}

/// What to report of a round of such work. A lost election is no fault of the archive's.
pub fn problem<T>(round: anyhow::Result<T>) -> Option<String> {
    round.err().filter(|it| !it.is::<kestrel_raft::Error>()).map(|error| format!("{error:#}"))
}
