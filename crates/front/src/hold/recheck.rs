//! What a front may still say of its held sends, once it has lost every rpc node.
//!
//! Only rpc nodes tell a front of a recovery, and one that finds a loss in the log just stops. So the
//! front cannot tell that from a crash, and asks the log itself whether it still has each transaction.

use std::{ops::Range, sync::Arc, time::Instant};

use alloy_primitives::Bytes;
use kestrel_admission::jsonrpc::Encoded;
use kestrel_chain::{Admitted, identify_all};
use kestrel_net::batcher::{Batcher, Shape};
use kestrel_node::{Health, Node, data_dir::DataIdentity};
use kestrel_protocol::{Position, Role};
use kestrel_rpc_types::{
    backend::Backend,
    error::{Error, Result},
    limits::QUEUED_LOOKUPS,
    rejection::RejectionReason::{NoncePending, NonceTooLow},
    search::LogSearch,
};
use tokio::time::{Duration, timeout};

const SIGNERS: Shape = Shape { queue: QUEUED_LOOKUPS, batch: 4_096, slots: 1 };
/// A hold of the default length then still ends before viem gives up.
const SEARCH_TIME: Duration = Duration::from_millis(1_500);

pub struct Recheck {
    backend: Arc<dyn Backend>,
    data: DataIdentity,
    health: Health,
    /// The log is searched by fingerprints, which need the signers.
    signers: Batcher<Bytes, Option<Admitted>>,
    log: LogSearch,
}

impl Recheck {
    pub fn spawn(backend: Arc<dyn Backend>, node: &Node) -> Self {
        let signers = Batcher::spawn_blocking(SIGNERS, identify_all);
        let log = LogSearch::spawn(node.net.group(Role::Log));
        Self { backend, data: node.data.clone(), health: node.health.clone(), signers, log }
    }

    /// Whether this node has lost its backend, and knows of nothing that has undone an answer since.
    pub fn is_only_cut_off(&self, since: Instant) -> bool {
        self.backend.is_out_of_reach()
            && !self.data.has_recovered_since(since)
            && self.health.alarm().is_none()
    }

    /// Whether the answer to a send of `raw` is true whatever a recovery has done. If the log took the
    /// transaction, it put it `among` these records.
    pub async fn stands(
        &self,
        answer: &Result<Encoded>,
        raw: Bytes,
        among: Range<Position>,
    ) -> bool {
        match answer {
            Ok(_) | Err(Error::NotFinal(_) | Error::Repeat(_)) => {
                let search =
                    async { self.log.has(self.signers.submit(raw).await.ok()??.tx, among).await };
                timeout(SEARCH_TIME, search).await == Ok(Some(true))
            }
            // No recovery accepts a transaction, but one may have lost the other that took its nonce.
            Err(Error::Rejected(it)) => !matches!(it.reason, NonceTooLow | NoncePending),
            Err(error) => matches!(error, Error::Overloaded(..) | Error::CutOff(_)),
        }
    }
}
