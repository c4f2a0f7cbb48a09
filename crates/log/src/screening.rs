//! The leader checks each transaction's hash and sender before it appends.
//!
//! Builders trust the log, so a forged record would have them execute what never happened. Their
//! blocks would then be lost with no order that a verifier could vouch for.

use std::{collections::HashMap, num::NonZeroUsize, sync::Arc, time::Instant};

use kestrel_net::{CallError, Net, blocking};
use kestrel_protocol::{NodeTag, authentic::is_any_forged, batch::PackedTxs, log::Append};
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, Semaphore};

use crate::Command;

const OFFENCE: &str = "tried to append a transaction with a false hash or sender";

/// Whether a verifier would void any of them, as it would all of a batch that does not unpack.
pub fn has_forgery(txs: &PackedTxs) -> bool {
    is_any_forged(&txs.unpack(NodeTag::default()))
}

pub(crate) struct Screen {
    net: Net,
    /// Checks take all the cores but one, which leaves room for replication.
    cores: Arc<Semaphore>,
    /// One for each node that has appended, of which the topology has a bounded number.
    turns: Mutex<HashMap<String, Arc<tokio::sync::Mutex<()>>>>,
}

impl Screen {
    pub fn new(net: Net) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        Self { net, cores: Semaphore::new((cores - 1).max(1)).into(), turns: Mutex::default() }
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
        let (started, net, origin) = (Instant::now(), self.net.clone(), origin.to_owned());
        let core = self.cores.clone().acquire_owned().await.expect("it is never closed");
        let command = blocking(move || {
            let (_core, txs) = (core, call.txs.clone());
            // This comes first, since it turns away what is too large or compressed.
            let command = Command::append(&origin, call)?;
            if has_forgery(&txs) {
                net.accuse(&origin, OFFENCE);
                return Err(CallError::Invalid(format!("{origin} {OFFENCE}")));
            }
            Ok(command)
        })
        .await;
        metrics::histogram!("kestrel_log_append_check_seconds").record(started.elapsed());
        command
    }
}
