//! Looks through the newest records for an rpc node that has yet to read them.

use std::{ops::Range, sync::Arc};

use alloy_primitives::map::{HashMap, HashSet};
use kestrel_net::{CallError, blocking};
use kestrel_protocol::{
    Position,
    batch::{Batch, Fingerprint},
    log::{Entry, SearchLog},
};

use crate::{history::StoredBatch, reader::Reader, tail::Tail};

/// A node that is further behind is told nothing, so a search reads about 50 MB of ordinary
/// transactions at most.
const MOST_RECORDS: u64 = 262_144;

/// The caller has passed a barrier, so the tail has everything that was accepted before the call.
pub(crate) async fn search(
    tail: &Tail,
    reader: &Reader,
    SearchLog { among, wanted }: SearchLog,
) -> Result<Vec<(Fingerprint, Position)>, CallError> {
    let (Range { start: mut from, end }, unavailable) =
        (among.clone(), |why: &str| CallError::Unavailable(why.into()));
    if end.0.saturating_sub(from.0) > MOST_RECORDS {
        return Err(unavailable("the caller is too far behind"));
    }
    let (wanted, mut found) = (Arc::new(HashSet::from_iter(wanted)), HashMap::<_, _>::default());
    while from < end {
        let batches = match tail.batches(from) {
            Some((batches, _)) => batches,
            None => reader.batches(from).await?,
        };
        from = batches.last().ok_or_else(|| unavailable("the records are not stored yet"))?.end;
        let wanted = wanted.clone();
        let search = move || Vec::from_iter(batches.iter().flat_map(|it| matches(it, &wanted)));
        for (fingerprint, position) in blocking(search).await {
            if among.contains(&position) {
                found.entry(fingerprint).or_insert(position);
            }
        }
    }
    Ok(found.into_iter().collect())
}

fn matches(stored: &StoredBatch, wanted: &HashSet<Fingerprint>) -> Vec<(Fingerprint, Position)> {
    let positions = (stored.first.0..stored.end.0).map(Position);
    match stored.decode() {
        Batch::Transactions { txs, .. } => {
            txs.fingerprints().zip(positions).filter(|(it, _)| wanted.contains(it)).collect()
        }
        // Version 1's transactions have no fingerprints, so any may be among them.
        Batch::Records(records) => {
            let txs = records.iter().zip(positions);
            let last = txs.filter(|(it, _)| matches!(it.entry, Entry::Transaction(_))).last();
            last.iter().flat_map(|(_, at)| wanted.iter().map(|it| (*it, *at))).collect()
        }
    }
}
