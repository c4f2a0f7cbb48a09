//! Paces the leader's uploads, and lets an answer wait for one.
//!
//! A restore revives any token or key whose end the archive lacks, so such an end is uploaded at once.

use std::{sync::Arc, time::Duration};

use kestrel_net::{CallError, Caller, Net};
use kestrel_protocol::{Role, ledger::AwaitUpload};
use kestrel_raft::Replica;
use kestrel_retention::PIECE_INTERVAL;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout},
};

use crate::rules::Ledger;

/// A leak must be easy to end while the archive is away, so no answer waits longer than this.
const UPLOAD_WAIT: Duration = Duration::from_secs(3);

/// Returns whether the archive has all that this replica had applied.
#[must_use]
pub(crate) async fn await_upload(net: &Net, is_urgent: bool) -> bool {
    let uploaded = net.group(Role::Ledger).call(&AwaitUpload { is_urgent }, UPLOAD_WAIT).await;
    let warn = |error: &_| tracing::warn!(%error, "a token or a key has ended, and the archive may lack that");
    uploaded.inspect_err(warn).is_ok()
}

#[derive(Default)]
pub(super) struct Rounds {
    hurry: Notify,
    /// When the last round that succeeded began.
    last_began: watch::Sender<Option<Instant>>,
}

impl Rounds {
    pub fn serve(net: &Net, replica: &Replica<Ledger>) -> Arc<Self> {
        let rounds = Arc::new(Self::default());
        let (served, replica) = (rounds.clone(), replica.clone());
        net.handle(move |_: Caller, call: AwaitUpload| served.clone().next(replica.clone(), call));
        rounds
    }

    async fn next(
        self: Arc<Self>,
        replica: Replica<Ledger>,
        call: AwaitUpload,
    ) -> Result<(), CallError> {
        replica.barrier().await?;
        let asked = Some(Instant::now());
        if call.is_urgent {
            self.hurry.notify_one();
        }
        let (mut last_began, mut status) = (self.last_began.subscribe(), replica.status());
        tokio::select! {
            _ = last_began.wait_for(|began| *began >= asked) => return Ok(()),
            _ = status.wait_for(|status| !status.leading) => {}
        }
        Err(CallError::NotLeader { hint: status.borrow().leader.clone() })
    }

    pub fn note_success(&self, began: Instant) {
        self.last_began.send_replace(Some(began));
    }

    pub async fn until_due(&self) {
        timeout(PIECE_INTERVAL, self.hurry.notified()).await.ok();
    }
}
