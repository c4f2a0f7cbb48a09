//! P2 and P3: one chain on Harrowgate, which Kestrel never runs ahead of or leaves.

use std::collections::HashMap;

use kestrel_protocol::BlockHash;

use super::{
    Promise::{P2, P3},
    findings::Findings,
};
use crate::history::{Fate, HeadRead, History, Time};

/// Harrowgate's hash for each block since the opening books.
fn chain(history: &History) -> HashMap<u64, BlockHash> {
    let commits = history.commits.iter().map(|commit| (commit.number, commit.hash));
    commits.chain([(history.opening.number, history.opening.hash)]).collect()
}

/// The first read of the head that began after `time`. Reads are linearizable, so it shows
/// everything that was committed by then.
pub(super) fn first_read_after(history: &History, time: Time) -> Option<&HeadRead> {
    history.heads.get(history.heads.partition_point(|read| read.asked <= time))
}

pub fn advance_by_one(history: &History, _: &[Fate], found: &mut Findings) {
    let mut parent = (history.opening.number, history.opening.hash);
    for commit in &history.commits {
        let follows = (commit.number, commit.parent_hash) == (parent.0 + 1, parent.1);
        found.require(follows, P2, "each commit is the child of the one before", || {
            format!("block {} after block {}", commit.number, parent.0)
        });
        parent = (commit.number, commit.hash);
    }

    let chain = chain(history);
    let mut highest = history.opening.number;
    for read in &history.heads {
        found.require(read.number >= highest, P2, "the head never goes back", || {
            format!("{} after {highest}", read.number)
        });
        highest = highest.max(read.number);
        let on_chain = chain.get(&read.number) == Some(&read.hash);
        found.require(on_chain, P2, "every head stays in the commit history", || {
            format!("block {}, {}", read.number, read.hash)
        });
    }
}

pub fn come_before_finality(history: &History, _: &[Fate], found: &mut Findings) {
    let chain = chain(history);
    let mut outcomes = HashMap::new();
    for report in history.reports.iter().filter(|report| report.number >= history.opening.number) {
        let which = || format!("block {}, {}, from {}", report.number, report.hash, report.node);
        let committed = chain.get(&report.number) == Some(&report.hash);
        found.require(committed, P3, "a finalized block is the one that Harrowgate holds", which);

        let next_read = first_read_after(history, report.seen);
        let in_time = next_read.is_none_or(|read| read.number >= report.number);
        found.require(in_time, P3, "a block is finalized only after its commit", which);

        if let Some(digest) = report.outcomes {
            let listed = (report.number, report.is_filtered);
            let agreed = *outcomes.entry(listed).or_insert(digest) == digest;
            found.require(agreed, P3, "rpc nodes agree on a block's outcomes", which);
        }
    }
}
