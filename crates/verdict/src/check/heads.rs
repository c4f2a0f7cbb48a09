//! P2 and P3: one chain on Harrowgate, which Kestrel never runs ahead of or leaves.

use std::collections::HashMap;

use kestrel_protocol::BlockHash;

use super::{
    Promise::{self, P2, P3},
    findings::Findings,
};
use crate::history::{Fate, Heads, History, Time};

/// Harrowgate's hash for each block since the opening books.
fn chain(history: &History) -> HashMap<u64, BlockHash> {
    let commits = history.commits.iter().map(|commit| (commit.number, commit.hash));
    commits.chain([(history.opening.number, history.opening.hash)]).collect()
}

/// Requires that `block` was committed by `time`.
pub(super) fn require_committed(
    heads: &Heads,
    (block, time): (u64, Time),
    (promise, rule): (Promise, &'static str),
    which: impl FnOnce() -> String,
    found: &mut Findings,
) {
    let head = heads.most_at(time);
    if block <= head && heads.is_unwatched(time) {
        found.skip(promise, rule, "Harrowgate's head could not be read while the chain went on");
    } else {
        found.require(block <= head, promise, rule, || format!("{}; the head was {head}", which()));
    }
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

    let (chain, heads) = (chain(history), Heads::of(history));
    for read in &history.heads {
        let highest = heads.least_at(read.asked);
        found.require(read.number >= highest, P2, "the head never goes back", || {
            format!("{} after {highest}", read.number)
        });
        let on_chain = chain.get(&read.number) == Some(&read.hash);
        found.require(on_chain, P2, "every head stays in the commit history", || {
            format!("block {}, {}", read.number, read.hash)
        });
    }
}

pub fn come_before_finality(history: &History, _: &[Fate], found: &mut Findings) {
    let (chain, heads) = (chain(history), Heads::of(history));
    let mut outcomes = HashMap::new();
    for report in history.reports.iter().filter(|report| report.number >= history.opening.number) {
        let which = || format!("block {}, {}, from {}", report.number, report.hash, report.node);
        let committed = chain.get(&report.number) == Some(&report.hash);
        found.require(committed, P3, "a finalized block is the one that Harrowgate holds", which);

        let rule = (P3, "a block is finalized only after its commit");
        require_committed(&heads, (report.number, report.seen), rule, which, found);

        if let Some(digest) = report.outcomes {
            let listed = (report.number, report.is_filtered);
            let agreed = *outcomes.entry(listed).or_insert(digest) == digest;
            found.require(agreed, P3, "rpc nodes agree on a block's outcomes", which);
        }
    }
}
