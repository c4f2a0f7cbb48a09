//! The leader checks each transaction's hash and sender before it appends.
//!
//! Builders trust the log, so a forged record would have them execute what never happened. Their
//! blocks would then be lost with no order that a verifier could vouch for.
//!
//! A check costs about a millisecond whatever its size, and each signature in it costs less the more there
//! are. So under load, the appends of all nodes are gathered and checked as one.

use std::{
    collections::HashMap,
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, Instant},
};

use kestrel_net::{CallError, Net, batcher::Pace};
use kestrel_protocol::{NodeTag, authentic::is_any_forged, batch::PackedTxs, log::Append};
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, Semaphore, mpsc, oneshot};

use crate::Command;

const OFFENCE: &str = "tried to append a transaction with a false hash or sender";
/// From 16,000 transactions a second, checks that are not full start this far apart.
const GAP: Duration = Duration::from_millis(8);
const TXS_PER_PACED_REQUEST: usize = 16;
/// A check takes no further append once it has this much. More would save little, and take over 20 ms.
const FULL_TXS: usize = 2_048;
const FULL_BYTES: usize = 1 << 20;
/// To check no more than this takes less time than to hand it to another thread and back.
const FEW_TXS: usize = 8;
const FEW_BYTES: usize = 4 << 10;

/// Whether a verifier would void any of them, as it would all of a batch that does not unpack.
pub fn has_forgery(txs: &PackedTxs) -> bool {
    is_any_forged(&txs.unpack(NodeTag::default()))
}

/// [`has_forgery`] for each, with one check for all if none has.
fn have_forgeries(all: &[PackedTxs]) -> Vec<bool> {
    let joined = Vec::from_iter(all.iter().flat_map(|txs| txs.unpack(NodeTag::default())));
    let is_forged = is_any_forged(&joined);
    all.iter().map(|txs| is_forged && (all.len() == 1 || has_forgery(txs))).collect()
}

struct Waiting {
    origin: String,
    call: Append,
    verdict: oneshot::Sender<Result<Command, CallError>>,
}

pub(crate) struct Screen {
    /// What each connection may have unanswered bounds it.
    waiting: mpsc::UnboundedSender<Waiting>,
    /// One for each node that has appended, of which the topology has a bounded number.
    turns: Mutex<HashMap<String, Arc<tokio::sync::Mutex<()>>>>,
}

impl Screen {
    pub fn new(net: Net) -> Self {
        let (waiting, arriving) = mpsc::unbounded_channel();
        tokio::spawn(gather(arriving, net));
        Self { waiting, turns: Mutex::default() }
    }

    /// The command for `call`, unless any of it is forged.
    ///
    /// A node's calls are checked side by side, but a small one must not overtake a large one that
    /// has its senders' earlier nonces. So the node's next call waits until the guard is dropped.
    pub async fn pass(
        &self,
        origin: &str,
        call: Append,
    ) -> Result<(Command, OwnedMutexGuard<()>), CallError> {
        let turn = self.turns.lock().entry(origin.into()).or_default().clone();
        let (turn, command) = futures::join!(turn.lock_owned(), self.check(origin, call));
        Ok((command?, turn))
    }

    async fn check(&self, origin: &str, call: Append) -> Result<Command, CallError> {
        let (started, (verdict, checked)) = (Instant::now(), oneshot::channel());
        self.waiting.send(Waiting { origin: origin.into(), call, verdict }).ok();
        let command = checked.await;
        metrics::histogram!("kestrel_log_append_check_seconds").record(started.elapsed());
        command.map_err(|_| CallError::Unavailable("this replica is stopping".into()))?
    }
}

/// Starts each check. They take all the cores but one, which leaves room for replication.
async fn gather(mut arriving: mpsc::UnboundedReceiver<Waiting>, net: Net) {
    let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let (cores, mut pace) = (Arc::new(Semaphore::new((cores - 1).max(1))), Pace::new(GAP));
    while let Some(first) = arriving.recv().await {
        let core = cores.clone().acquire_owned().await.expect("it is never closed");
        let mut joint = Joint::default();
        joint.add(first);
        if joint.fill(&mut arriving) {
            pace.wait().await;
            joint.fill(&mut arriving);
        }
        pace.note_batch(joint.txs.div_ceil(TXS_PER_PACED_REQUEST));
        if joint.txs <= FEW_TXS && joint.bytes <= FEW_BYTES {
            joint.check(&net);
            continue;
        }
        let net = net.clone();
        tokio::task::spawn_blocking(move || {
            joint.check(&net);
            drop(core);
        });
    }
}

/// The appends of one check.
#[derive(Default)]
struct Joint {
    appends: Vec<Waiting>,
    txs: usize,
    bytes: usize,
}

impl Joint {
    fn add(&mut self, append: Waiting) {
        if !append.verdict.is_closed() {
            self.txs += PackedTxs::MAX_COUNT.min(append.call.txs.count as usize);
            self.bytes += append.call.txs.bytes.len();
            self.appends.push(append);
        }
    }

    /// Returns whether there is room for more.
    fn fill(&mut self, arriving: &mut mpsc::UnboundedReceiver<Waiting>) -> bool {
        while self.txs < FULL_TXS && self.bytes < FULL_BYTES {
            let Ok(append) = arriving.try_recv() else { return true };
            self.add(append);
        }
        false
    }

    fn check(self, net: &Net) {
        let (mut sent, mut rest) = (Vec::new(), Vec::new());
        for Waiting { origin, call, verdict } in self.appends {
            let txs = call.txs.clone();
            // This comes first, since it turns away what is too large or compressed.
            match Command::append(&origin, call) {
                Ok(command) => {
                    sent.push(txs);
                    rest.push((origin, command, verdict));
                }
                Err(error) => drop(verdict.send(Err(error))),
            }
        }
        for ((origin, command, verdict), is_forged) in rest.into_iter().zip(have_forgeries(&sent)) {
            let refusal = is_forged.then(|| {
                net.accuse(&origin, OFFENCE);
                CallError::Invalid(format!("{origin} {OFFENCE}"))
            });
            verdict.send(refusal.map_or(Ok(command), Err)).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::tx;

    #[test]
    fn a_forgery_in_a_joint_check_refuses_only_its_own_append() {
        let honest = |id| PackedTxs::pack(&[tx(id, 100), tx(id + 1, 100)]);
        let forged = PackedTxs { raw_bytes: 1, ..honest(9) };
        assert_eq!(have_forgeries(&[honest(1), honest(3)]), [false; 2]);
        assert_eq!(have_forgeries(&[honest(1), forged.clone(), honest(3)]), [false, true, false]);
        assert_eq!(have_forgeries(&[forged]), [true]);
    }
}
