//! Applies the entries that release 0.1.0 wrote, exactly as it would have.
//!
//! Replicas stop at different entries before an upgrade, so some apply under this release what
//! others applied under that one. All must end with the same records at the same positions. That
//! takes the old index of hashes and the old schedule of cuts, until the first command of version 2.

use kestrel_protocol::{
    Params, Position,
    v1::{ControlRecord, Proposal, SignedTx},
};
use kestrel_raft::{Table, Tables, encode};
use serde::{Deserialize, Serialize};

pub(crate) mod chunks;

use chunks::Writer;

/// Each hash's position, by its first [`KEY_BYTES`].
pub(crate) const HASHES: Table = Table("hashes");
const KEY_BYTES: usize = 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Never {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendBy {
    pub txs: Vec<SignedTx>,
    pub settled: Position,
    pub by_ms: u64,
}

#[derive(Serialize)]
enum Entry<'a> {
    Transaction(&'a SignedTx),
    Cut,
    Control(&'a ControlRecord),
}

/// When version 1 owed a cut: only until whatever a transaction left behind had expired.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cuts {
    next_ms: Option<u64>,
    /// The last transaction's timestamp plus the carry time.
    carried_until_ms: u64,
}

/// One command of version 1, while it is applied.
pub(crate) struct Applying<'a> {
    now_ms: u64,
    params: &'a Params,
    cuts: &'a mut Cuts,
    writer: &'a mut Writer,
}

impl<'a> Applying<'a> {
    /// Writes the cut that is due.
    pub fn begin(
        now_ms: u64,
        params: &'a Params,
        cuts: &'a mut Cuts,
        writer: &'a mut Writer,
    ) -> Self {
        if cuts.next_ms.is_some_and(|next_ms| next_ms <= now_ms) {
            let (cut_ms, next_ms) = crate::machine::grid_around(now_ms, params);
            let is_more = cut_ms <= cuts.carried_until_ms.saturating_add(next_ms - cut_ms);
            cuts.next_ms = is_more.then_some(next_ms);
            writer.push_encoded(&(cut_ms, Entry::Cut), None);
        }
        Self { now_ms, params, cuts, writer }
    }

    pub fn append(
        mut self,
        txs: &[SignedTx],
        is_full: impl Fn(&Writer) -> bool,
        tables: &mut dyn Tables,
    ) {
        for tx in txs {
            let key = &tx.hash[..KEY_BYTES];
            if tables.get(HASHES, key).is_none() && !is_full(self.writer) {
                tables.put(HASHES, key, encode(&self.writer.end.0));
                self.cuts.carried_until_ms = self.now_ms.saturating_add(self.params.carry_ms);
                self.owe_a_cut();
                let record = (self.now_ms, Entry::Transaction(tx));
                self.writer.push_encoded(&record, Some(tx.raw.len()));
            }
        }
    }

    pub fn publish(mut self, records: &[ControlRecord]) {
        for record in records {
            if let ControlRecord::Proposal { proposal: Proposal { header, manifest }, .. } = record
                && (header.gas_used > 0
                    || !manifest.denials.is_empty()
                    || header.timestamp <= self.cuts.carried_until_ms / 1000)
            {
                self.owe_a_cut();
            }
            self.writer.push_encoded(&(self.now_ms, Entry::Control(record)), None);
        }
    }

    fn owe_a_cut(&mut self) {
        self.cuts.next_ms.get_or_insert(crate::machine::grid_around(self.now_ms, self.params).1);
    }
}

#[cfg(test)]
mod tests;
