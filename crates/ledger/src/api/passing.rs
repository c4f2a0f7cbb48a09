//! Wakes each write that is on notice once this replica has applied its last turn. One read of the machine
//! serves all that an entry has passed.

use std::collections::BTreeMap;

use kestrel_raft::Replica;
use tokio::sync::{mpsc, oneshot};

use crate::rules::{Done, Ledger, Write};

type Waiter = (u64, Box<Write>, oneshot::Sender<Option<Done>>);

/// The budget for waiting writes bounds how many it has.
pub struct Passing(mpsc::UnboundedSender<Waiter>);

impl Passing {
    pub fn spawn(replica: &Replica<Ledger>) -> Self {
        let (waiters, arriving) = mpsc::unbounded_channel();
        tokio::spawn(wake(replica.clone(), arriving));
        Self(waiters)
    }

    /// Gives what the write did, if that is still in memory. `None` if the replica is stopping.
    pub async fn until_passed(&self, version: u64, write: &Write) -> Option<Option<Done>> {
        let (wake, woken) = oneshot::channel();
        self.0.send((version, write.clone().into(), wake)).ok()?;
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
        if !arrived.is_empty() {
            // The rest of the same entry's writes are about to arrive.
            tokio::task::yield_now().await;
            arrived.extend(std::iter::from_fn(|| arriving.try_recv().ok()));
        }
        for (version, write, wake) in arrived.drain(..) {
            waiting.entry(version).or_default().push((write, wake));
        }
        let mut passed = Vec::new();
        replica.read(|ledger, _| {
            let later = waiting.split_off(&ledger.oldest_notice());
            for (version, waiters) in std::mem::replace(&mut waiting, later) {
                for (write, wake) in waiters {
                    let done = ledger.done_on_notice(version, &write).cloned();
                    match done.is_none().then(|| ledger.notice_of(&write)).flatten() {
                        Some(next) => waiting.entry(next).or_default().push((write, wake)),
                        None => passed.push((wake, done)),
                    }
                }
            }
        });
        for (wake, done) in passed {
            wake.send(done).ok();
        }
    }
}
