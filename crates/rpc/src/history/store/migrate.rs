//! Brings a history of format 1 to format 2, which adds the operator's payout to each summary and
//! an index of legs. Outcomes and the other indexes stay as they are.

use std::{collections::BTreeMap, ops::Bound::Unbounded};

use kestrel_protocol::{BlockHeader, Position};

use super::{CHUNK, History, OLD_SUMMARIES, Place, Result, SUMMARIES, encode};
use crate::history::{Summary, Times};

/// A batch is synced once it covers about this many blocks and outcomes.
const BATCH_ITEMS: u32 = 100_000;

/// The fields of [`Summary`] up to `times`.
type OldSummary = (BlockHeader, Position, u32, u32, u64, Times);

impl History {
    /// Each batch moves whole blocks, so after a crash it goes on with those that are left.
    pub(super) fn migrate(&self) -> Result<()> {
        let all = (Unbounded, Unbounded);
        let mut rows = self.store.range(&self.store.snapshot(), OLD_SUMMARIES, all).peekable();
        while rows.peek().is_some() {
            let (mut batch, mut legs, mut items) = (self.store.batch(), BTreeMap::new(), 0);
            while let Some(row) = rows.next_if(|_| items < BATCH_ITEMS) {
                let (key, bytes) = row?;
                let (header, end, included, refused, size_bytes, times): OldSummary =
                    postcard::from_bytes(&bytes)?;
                let (number, payout) = (header.number, None);
                let summary = Summary { header, end, included, refused, size_bytes, times, payout };
                for index in (0..summary.outcomes()).step_by(CHUNK as usize) {
                    let chunk = self.outcomes(number, index..summary.outcomes().min(index + CHUNK));
                    self.find_legs(Place { number, index }, &chunk?, &mut legs);
                }
                batch.insert(SUMMARIES, key.clone(), encode(&summary));
                batch.remove(OLD_SUMMARIES, key);
                items += 1 + summary.outcomes();
            }
            self.index_legs(legs, &mut batch)?;
            batch.commit()?;
            tracing::info!(items, "migrated part of the history to format 2");
        }
        Ok(())
    }
}
