//! Paces the leader's uploads, and lets an answer wait for one.
//!
//! A restore revives any token or key whose end the archive lacks, so such an end is uploaded at once.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use kestrel_net::{CallError, Caller, Net};
use kestrel_node::Node;
use kestrel_protocol::{Role, ledger::AwaitUpload};
use kestrel_raft::Replica;
use kestrel_retention::PIECE_INTERVAL;
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

use crate::rules::Ledger;

/// A leak must be easy to end while the archive is away, so no answer waits longer than this.
const UPLOAD_WAIT: Duration = Duration::from_secs(3);

/// Every answer that says that a token or a key has ended waits for this first, and so does its repeat.
#[derive(Clone)]
pub(crate) struct Uploads(Option<Net>);

impl Uploads {
    /// A drill only reads the archive.
    pub fn of(node: &Node) -> Self {
        Self((node.archive.is_some() && !node.is_drill()).then(|| node.net.clone()))
    }

    /// Returns false if the archive may lack something that this replica had applied.
    #[must_use]
    pub async fn catch_up(&self, is_urgent: bool) -> bool {
        let Some(net) = &self.0 else { return true };
        let uploaded = net.group(Role::Ledger).call(&AwaitUpload { is_urgent }, UPLOAD_WAIT).await;
        let warn = |error: &_| tracing::warn!(%error, "a token or a key has ended, and the archive may lack that");
        uploaded.inspect_err(warn).is_ok()
    }

    /// The same for a call that does not come through the public port.
    pub async fn ensure(&self, is_urgent: bool) -> Result<(), CallError> {
        let problem = "not_archived: the change has applied, but the archive lacks it, so a restore \
            could undo it. Run this again";
        if self.catch_up(is_urgent).await {
            Ok(())
        } else {
            Err(CallError::Invalid(problem.into()))
        }
    }
}

#[derive(Default)]
pub(super) struct Rounds {
    hurry: Notify,
    /// Rounds are numbered, since a clock may give a round and a later request the same time.
    last_begun: AtomicU64,
    last_succeeded: watch::Sender<u64>,
}

impl Rounds {
    pub fn serve(node: &Node, replica: &Replica<Ledger>) -> Arc<Self> {
        let rounds = Arc::new(Self::default());
        let (served, replica) = (rounds.clone(), replica.clone());
        node.net
            .handle(move |_: Caller, call: AwaitUpload| served.clone().next(replica.clone(), call));
        rounds
    }

    async fn next(
        self: Arc<Self>,
        replica: Replica<Ledger>,
        call: AwaitUpload,
    ) -> Result<(), CallError> {
        replica.barrier().await?;
        let uploaded = self.next_success();
        if call.is_urgent {
            self.hurry.notify_one();
        }
        let mut status = replica.status();
        tokio::select! {
            () = uploaded => return Ok(()),
            _ = status.wait_for(|status| !status.leading) => {}
        }
        Err(CallError::NotLeader { hint: status.borrow().leader.clone() })
    }

    /// Ends once a round that begins after this call has succeeded.
    fn next_success(&self) -> impl Future<Output = ()> {
        let (begun, mut succeeded) =
            (self.last_begun.load(SeqCst), self.last_succeeded.subscribe());
        async move { _ = succeeded.wait_for(|number| *number > begun).await }
    }

    /// Returns the round's number.
    pub fn begin(&self) -> u64 {
        self.last_begun.fetch_add(1, SeqCst) + 1
    }

    pub fn note_success(&self, number: u64) {
        self.last_succeeded.send_replace(number);
    }

    pub async fn until_due(&self) {
        timeout(PIECE_INTERVAL, self.hurry.notified()).await.ok();
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_round_that_was_under_way_answers_nobody_though_no_time_has_passed() {
        let rounds = Rounds::default();
        let under_way = rounds.begin();
        let mut uploaded = std::pin::pin!(rounds.next_success());
        rounds.note_success(under_way);
        assert!(poll!(&mut uploaded).is_pending());
        rounds.note_success(rounds.begin());
        assert!(poll!(&mut uploaded).is_ready());
    }
}
