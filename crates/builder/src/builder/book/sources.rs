//! Harrowgate's open allocations and deposits, as its feed gives them.

use alloy_primitives::B256;
use alloy_primitives::map::B256Map;
use kestrel_protocol::judge::{Bank, Source, SourceBatch};
use kestrel_protocol::money::Decimals;

struct Table {
    banks: Vec<Bank>,
    /// By [`shard`]. One map would stop execution for as long as it took to double.
    sources: Box<[B256Map<Source>; 256]>,
}

impl Default for Table {
    fn default() -> Self {
        Self { banks: Vec::new(), sources: Box::new(std::array::from_fn(|_| B256Map::default())) }
    }
}

impl Table {
    fn extend(&mut self, changes: impl IntoIterator<Item = (B256, Option<Source>)>) {
        for (id, source) in changes {
            match source {
                Some(source) => self.sources[shard(id)].insert(id, source),
                None => self.sources[shard(id)].remove(&id),
            };
        }
    }
}

/// An ID is a hash, so any byte of it will do.
fn shard(id: B256) -> usize {
    id[31].into()
}

/// It has one entry for each open source, which Harrowgate bounds for each bank.
#[derive(Default)]
pub struct Sources {
    table: Table,
    /// A new copy that is still arriving. The old one is used until it is whole.
    arriving: Option<Table>,
    /// Changes that no version covers yet. A prediction must not know more than the version that it names.
    unfinished: B256Map<Option<Source>>,
    banks: Option<Vec<Bank>>,
    version: Option<u64>,
    pub newest_notice: u64,
    head: u64,
    pub decimals: Option<Decimals>,
}

impl Sources {
    pub fn apply(&mut self, batch: SourceBatch) {
        self.decimals = batch.decimals;
        if batch.is_reset {
            (self.arriving, self.unfinished) = (Some(Table::default()), B256Map::default());
        }
        self.banks = batch.banks.or(self.banks.take());
        match (&mut self.arriving, batch.version) {
            (Some(table), _) => table.extend(batch.sources),
            (None, None) => self.unfinished.extend(batch.sources),
            (None, Some(_)) => {
                self.table
                    .extend(std::mem::take(&mut self.unfinished).into_iter().chain(batch.sources));
            }
        }
        if batch.version.is_some() {
            if let Some(whole) = self.arriving.take() {
                self.table = whole;
            }
            if let Some(banks) = self.banks.take() {
                self.table.banks = banks;
            }
            (self.version, self.head) = (batch.version, batch.head);
            self.newest_notice = batch.notices.newest;
        }
    }

    pub fn version(&self) -> Option<u64> {
        self.version
    }

    /// The last block whose legs have been taken out of the amounts.
    pub fn head(&self) -> u64 {
        self.head
    }

    pub fn get(&self, id: B256) -> Option<Source> {
        self.table.sources[shard(id)].get(&id).copied()
    }

    pub fn bank(&self, index: u16) -> &Bank {
        &self.table.banks[usize::from(index)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_old_copy_is_used_until_the_new_one_or_a_change_is_whole() {
        let source = Source {
            owner: 0,
            recipient: None,
            drawer: None,
            expires_at_ms: None,
            is_accepted: true,
            closed_for: None,
            amount: 1,
        };
        let ids = [1, 2, 3].map(B256::with_last_byte);
        let batch = |is_reset, id, version| SourceBatch {
            is_reset,
            sources: vec![(id, Some(source))],
            version,
            ..SourceBatch::default()
        };
        let mut copy = Sources::default();
        let mut apply = |batch| {
            copy.apply(batch);
            (ids.map(|id| copy.get(id).is_some()), copy.version())
        };
        assert_eq!(apply(batch(true, ids[0], Some(4))), ([true, false, false], Some(4)));
        assert_eq!(apply(batch(true, ids[1], None)), ([true, false, false], Some(4)));
        assert_eq!(apply(batch(false, ids[2], Some(9))), ([false, true, true], Some(9)));
        assert_eq!(apply(batch(false, ids[0], None)), ([false, true, true], Some(9)));
        assert_eq!(apply(batch(false, ids[2], Some(11))), ([true, true, true], Some(11)));
    }
}
