//! A log that was restored or forced grows back to the same length with other records, so a ledger
//! and a log are paired by the manifests' hash of the records, and never by position alone.

use std::ops::Range;

use alloy_primitives::B256;
use kestrel_chain::Step;
use kestrel_ledger::backup::LAST_BLOCKS;
use kestrel_log::Log;
use kestrel_protocol::{ManifestV2, Position, Proposal};
use kestrel_raft::Bytes;

/// The last few of some blocks. Blocks of version 1 have no hash of the log.
pub struct LastBlocks(Vec<Block>);

struct Block {
    number: u64,
    records: Range<Position>,
    parent_log: B256,
    manifest: ManifestV2,
}

impl LastBlocks {
    /// A block is left out unless its parent is among `blocks` or is the genesis.
    pub fn of(blocks: &[Proposal]) -> Self {
        let block = |Proposal { header, manifest }: &Proposal| {
            let parent = blocks.iter().rfind(|it| it.header.hash() == header.parent_hash);
            let (start, parent_log) = match parent.map(|parent| &parent.manifest) {
                Some(parent) => (parent.end(), parent.v2().map_or(B256::ZERO, |it| it.log)),
                None if header.number == 1 => (Position(0), B256::ZERO),
                None => return None,
            };
            let (number, manifest) = (header.number, manifest.v2()?.clone());
            Some(Block { number, records: start..manifest.end, parent_log, manifest })
        };
        Self(blocks.iter().rev().take(LAST_BLOCKS).filter_map(block).collect())
    }

    /// The positions that they cover.
    pub fn records(&self) -> Range<Position> {
        let ranges = || self.0.iter().map(|block| &block.records);
        let start = ranges().map(|it| it.start).min().unwrap_or_default();
        start..ranges().map(|it| it.end).max().unwrap_or_default()
    }

    /// Whether the log's consecutive `rows` begin early enough to compare the last block, if any.
    pub fn are_reached_by(&self, rows: &[(Position, Bytes)]) -> bool {
        let first = rows.first().map(|row| Log::records_in(row.clone()).0);
        let last = self.0.iter().find(|block| !block.records.is_empty());
        last.is_none_or(|last| first.is_some_and(|first| first <= last.records.start))
    }

    /// A block that was made from other records than those in the log's consecutive `rows`, if one
    /// was. Blocks that begin before the rows are not compared.
    pub fn contradicted_by(&self, rows: &[(Position, Bytes)]) -> Option<u64> {
        let (first, _) = Log::records_in(rows.first()?.clone());
        let differs = |Block { records: wanted, parent_log, manifest, .. }: &&Block| {
            let rows = rows[rows.partition_point(|(end, _)| *end <= wanted.start)..].iter();
            let records = rows
                .cloned()
                .map(Log::records_in)
                .flat_map(|(first, records)| (first.0..).map(Position).zip(records));
            let records = records.skip_while(|(at, _)| *at < wanted.start);
            let steps = records.take_while(|(at, _)| *at < wanted.end).map(|(at, record)| {
                match manifest.voids.binary_search(&at) {
                    Ok(_) => Step::Void { timestamp_ms: record.timestamp_ms },
                    Err(_) => Step::decode(at, &record),
                }
            });
            Step::log_hash(*parent_log, steps) != manifest.log
        };
        let mut compared = self.0.iter().filter(|block| block.records.start >= first);
        compared.find(differs).map(|block| block.number)
    }
}
