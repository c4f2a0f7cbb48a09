//! What a front may still say of its held sends, once it has lost every rpc node.
//!
//! Only rpc nodes tell a front of a recovery, and one that finds a loss in the log just stops. So the
//! front cannot tell that from a crash, and asks the log itself whether it still has each transaction.

use std::{ops::Range, sync::Arc, time::Instant};

use alloy_primitives::{Bytes, map::HashMap};
use kestrel_admission::jsonrpc::Encoded;
use kestrel_chain::{Admitted, identify_all};
use kestrel_net::{
    Group,
    batcher::{Batcher, Shape},
    blocking,
};
use kestrel_node::{Health, Node, data_dir::DataIdentity};
use kestrel_protocol::{Position, Role, batch::PackedTxs, log::SearchLog};
use kestrel_rpc_types::{
    backend::Backend,
    error::{Error, Result},
    limits::QUEUED_LOOKUPS,
    rejection::RejectionReason::{NoncePending, NonceTooLow},
};
use tokio::time::{Duration, timeout};

const SEARCHES: Shape = Shape { queue: QUEUED_LOOKUPS, batch: 4_096, slots: 1 };
/// A hold of the default length then still ends before viem gives up.
const SEARCH_TIME: Duration = Duration::from_millis(1_500);

type Wanted = (Bytes, Range<Position>);

pub struct Recheck {
    backend: Arc<dyn Backend>,
    data: DataIdentity,
    health: Health,
    searches: Batcher<Wanted, bool>,
}

impl Recheck {
    pub fn spawn(backend: Arc<dyn Backend>, node: &Node) -> Self {
        let log = node.net.group(Role::Log);
        let searches = Batcher::spawn(SEARCHES, move |wanted| search(log.clone(), wanted));
        Self { backend, data: node.data.clone(), health: node.health.clone(), searches }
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
                timeout(SEARCH_TIME, self.searches.submit((raw, among))).await == Ok(Ok(true))
            }
            // No recovery accepts a transaction, but one may have lost the other that took its nonce.
            Err(Error::Rejected(it)) => !matches!(it.reason, NonceTooLow | NoncePending),
            Err(error) => matches!(error, Error::Overloaded(..)),
        }
    }
}

async fn search(log: Group, wanted: Vec<Wanted>) -> Vec<bool> {
    let (raws, ranges): (Vec<_>, Vec<_>) = wanted.into_iter().unzip();
    let among = ranges.into_iter().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
    let fingerprint = |it: Option<Admitted>| PackedTxs::pack(&[it?.tx]).fingerprints().next();
    let all =
        blocking(move || Vec::from_iter(identify_all(raws).into_iter().map(fingerprint))).await;
    let wanted = all.iter().flatten().copied().collect();
    let found =
        log.call(&SearchLog { among: among.unwrap_or_default(), wanted }, SEARCH_TIME).await;
    let found = HashMap::<_, _>::from_iter(found.unwrap_or_default());
    all.into_iter().map(|it| it.is_some_and(|it| found.contains_key(&it))).collect()
}
