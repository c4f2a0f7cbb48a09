//! Wakes each write that is on notice once this replica has applied its turn.

use std::collections::BTreeMap;

use kestrel_raft::Replica;
use tokio::sync::{mpsc, oneshot};

use crate::rules::Ledger;

type Waiter = (u64, oneshot::Sender<()>);

/// The budget for waiting writes bounds how many it has.
pub struct Passing(mpsc::UnboundedSender<Waiter>);

impl Passing {
    pub fn spawn(replica: &Replica<Ledger>) -> Self {
        let (waiters, arriving) = mpsc::unbounded_channel();
        tokio::spawn(wake(replica.clone(), arriving));
        Self(waiters)
    }

    /// `None` if the replica is stopping.
    pub async fn until_passed(&self, version: u64) -> Option<()> {
        let (wake, woken) = oneshot::channel();
        self.0.send((version, wake)).ok()?;
        woken.await.ok()
    }
}

async fn wake(replica: Replica<Ledger>, mut arriving: mpsc::UnboundedReceiver<Waiter>) {
    let (mut waiting, mut arrived) = (BTreeMap::<u64, Vec<_>>::new(), Vec::new());
    let mut applied = replica.applied();
    loop {
        tokio::select! {
            count = arriving.recv_many(&mut arrived, usize::MAX) => if count == 0 { return },
            changed = applied.changed(), if !waiting.is_empty() => if changed.is_err() { return },
        }
        for (version, wake) in arrived.drain(..) {
            waiting.entry(version).or_default().push(wake);
        }
        let later = waiting.split_off(&replica.read(|ledger, _| ledger.oldest_notice()));
        for wake in std::mem::replace(&mut waiting, later).into_values().flatten() {
            wake.send(()).ok();
        }
    }
}
