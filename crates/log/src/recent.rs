//! The transactions of the last few seconds, so that the reply to an append can name its repeats.
//!
//! Only the log sees every rpc node's sends in one order. This changes no record: a repeat is
//! stored like any other copy.
//!
//! There is one table for each second, which is dropped whole. The append of a node that keeps up
//! looks in one or two.

use std::collections::VecDeque;

use alloy_primitives::map::HashMap;
use kestrel_protocol::{
    NodeTag, Position,
    batch::{Fingerprint, PackedTxs},
    log::{REMEMBERED_MS, Repeats},
};

const SPAN_MS: u64 = 1_000;

#[derive(Default)]
pub struct Recent {
    /// Oldest first.
    spans: VecDeque<Span>,
}

/// One append, as the log took it.
#[derive(Clone, Copy)]
pub struct Taken {
    pub first: Position,
    pub timestamp_ms: u64,
    /// Who appended it, and that node's own number for the call.
    pub call: (NodeTag, u32),
}

struct Span {
    /// Never empty.
    appends: Vec<Taken>,
    /// Each transaction's first copy in this span: which of the appends has it, and where in that.
    copies: HashMap<Fingerprint, (u32, u16)>,
}

impl Span {
    fn number(&self) -> u64 {
        self.appends[0].timestamp_ms / SPAN_MS
    }
}

impl Recent {
    /// Where the oldest append that it remembers starts.
    pub fn start(&self) -> Option<Position> {
        self.spans.front().map(|span| span.appends[0].first)
    }

    pub fn forget_old(&mut self, now_ms: u64) {
        let oldest = now_ms.saturating_sub(REMEMBERED_MS) / SPAN_MS;
        while self.spans.pop_front_if(|span| span.number() < oldest).is_some() {}
    }

    /// Remembers an append, and names its repeats. It looks back to `unread_from`, if it remembers
    /// that far. What an earlier attempt of the same call appended is no repeat.
    pub fn add(&mut self, taken: Taken, txs: &PackedTxs, unread_from: Position) -> Repeats {
        let mut current =
            self.spans.pop_back_if(|span| span.number() == taken.timestamp_ms / SPAN_MS);
        let mut current = current.take().unwrap_or_else(|| {
            let expected = self.spans.back().map_or(0, |last| last.copies.len());
            let copies = HashMap::with_capacity_and_hasher(expected, Default::default());
            Span { appends: Vec::new(), copies }
        });
        let own = current.appends.len() as u32;
        current.appends.push(taken);
        let later = self.spans.iter().chain([&current]).skip(1);
        let from = later.take_while(|span| span.appends[0].first <= unread_from).count();
        let mut repeats = Vec::new();
        for (index, fingerprint) in (0..).zip(txs.fingerprints()) {
            let here = *current.copies.entry(fingerprint).or_insert((own, index));
            let in_span =
                |span: &Span, (append, at): (u32, u16)| (span.appends[append as usize], at);
            let mut earlier = self.spans.range(from..);
            let earlier =
                earlier.find_map(|span| Some(in_span(span, *span.copies.get(&fingerprint)?)));
            let (first, at) = earlier.unwrap_or_else(|| in_span(&current, here));
            if (first.call, at) != (taken.call, index) {
                repeats.push(index);
            }
        }
        self.spans.push_back(current);
        Repeats { searched_from: self.spans[from].appends[0].first, found: repeats }
    }
}
