//! Cuts a state into ranges of keys, so that each can have its own thread or come from its own peer.

use alloy_primitives::{B256, U256};
use serde::{Deserialize, Serialize};

use crate::state::State;
use crate::trie::{Keys, order};

/// About what the leaves of one span take when they are written. That fits in a core's own cache.
pub const SPAN_BYTES: usize = 384 << 10;

/// A place in the order of all leaves, in which an account's slots come before the next account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Point {
    pub account: B256,
    pub slot: B256,
}

/// A range of a state's leaves. A token's storage may lie in thousands of them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Span {
    pub(crate) from: Point,
    /// The first point that it leaves out.
    pub(crate) to: Option<Point>,
}

impl Span {
    /// The accounts at both ends may also belong to the neighbouring spans.
    pub(crate) fn accounts(&self) -> Keys {
        Keys { first: self.from.account, last: self.to.map_or(Keys::MAX, |to| to.account) }
    }

    pub(crate) fn slots_of(&self, account: &B256) -> Keys {
        let first = if self.from.account == *account { self.from.slot } else { B256::ZERO };
        match self.to.filter(|to| to.account == *account) {
            None => Keys { first, last: Keys::MAX },
            Some(to) if to.slot.is_zero() => Keys { first: Keys::MAX, last: B256::ZERO },
            Some(to) => Keys { first, last: (U256::from_be_bytes(to.slot.0) - U256::ONE).into() },
        }
    }
}

impl State {
    pub fn spans(&self) -> Vec<Span> {
        let (mut starts, mut bytes) = (vec![Point::default()], 0);
        let mut add = |account: &B256, slot: &B256, more: usize| {
            if bytes >= SPAN_BYTES {
                starts.push(Point { account: *account, slot: *slot });
                bytes = 0;
            }
            bytes += more;
        };
        let mut storages = self.0.storages.iter().peekable();
        // Each storage comes after the last range of accounts that starts at or before its own.
        let mut add_before = |end: Option<(&B256, usize)>| {
            let is_before = |key: &[u128; 2]| end.is_none_or(|(end, _)| *key < order(end));
            while let Some((key, storage)) = storages.next_if(|(key, _)| is_before(key)) {
                let account = B256::from_slice(key.map(u128::to_be_bytes).as_flattened());
                storage.0.each_size(|slot, bytes| add(&account, slot, bytes));
            }
            end.into_iter().for_each(|(account, bytes)| add(account, &B256::ZERO, bytes));
        };
        self.0.accounts.each_size(|account, bytes| add_before(Some((account, bytes))));
        add_before(None);
        let ends = starts[1..].iter().copied().map(Some).chain([None]);
        starts.iter().zip(ends).map(|(&from, to)| Span { from, to }).collect()
    }
}
