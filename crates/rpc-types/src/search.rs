//! Asks the log about records that this node has not read, so that a node which lags can still tell
//! whether a transaction is new.

use std::ops::Range;

use alloy_primitives::map::HashMap;
use kestrel_net::{
    Group,
    batcher::{Batcher, Shape},
};
use kestrel_protocol::{
    Position,
    batch::{Fingerprint, PackedTxs},
    log::{SearchLog, SignedTx},
};

use crate::limits::{QUEUED_LOOKUPS, SEND_TIME};

/// One call answers all who waited for it, so the log does one search at a time for each node.
const SEARCHES: Shape = Shape { queue: QUEUED_LOOKUPS, batch: QUEUED_LOOKUPS, slots: 1 };

type Wanted = (Fingerprint, Range<Position>);

pub struct LogSearch(Batcher<Wanted, Option<bool>>);

impl LogSearch {
    pub fn spawn(log: Group) -> Self {
        Self(Batcher::spawn(SEARCHES, move |wanted| search(log.clone(), wanted)))
    }

    /// Whether one of these records may be a copy of `tx`. `None` if the log does not say.
    pub async fn has(&self, tx: SignedTx, among: Range<Position>) -> Option<bool> {
        if among.is_empty() {
            return Some(false);
        }
        let fingerprint = PackedTxs::pack(&[tx]).fingerprints().next()?;
        self.0.submit((fingerprint, among)).await.ok()?
    }
}

async fn search(log: Group, wanted: Vec<Wanted>) -> Vec<Option<bool>> {
    let (wanted, ranges): (Vec<_>, Vec<_>) = wanted.into_iter().unzip();
    let among = ranges.iter().cloned().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
    let call = SearchLog { among: among.unwrap_or_default(), wanted };
    // A send has made another call before this one.
    let firsts = log.call(&call, SEND_TIME / 2).await.ok().map(HashMap::<_, _>::from_iter);
    let is_among = |(wanted, range): (_, Range<_>)| {
        Some(firsts.as_ref()?.get(wanted).is_some_and(|first| *first < range.end))
    };
    call.wanted.iter().zip(ranges).map(is_among).collect()
}
