//! Whose transactions an `outcomes` subscription lists.

use alloy_primitives::Address;
use kestrel_rpc_types::{
    error::{Error, Result},
    limits::SUBSCRIPTION_TERMS,
};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(untagged, expecting = "each sender must be an address, or a pair [first, last] of them")]
pub enum Term {
    One(Address),
    Range(Address, Address),
}

/// Ranges of addresses, ends included, that are in order and do not overlap.
pub struct Senders(Vec<(Address, Address)>);

impl Senders {
    pub fn new(terms: Vec<Term>) -> Result<Self> {
        if terms.is_empty() {
            return Err(Error::param("senders", "it is empty; leave it out to get every sender"));
        }
        if terms.len() > SUBSCRIPTION_TERMS {
            let limit = format!("a subscription may list {SUBSCRIPTION_TERMS} senders and ranges");
            return Err(Error::Limit(limit));
        }
        let mut ranges = Vec::from_iter(terms.into_iter().map(|term| match term {
            Term::One(sender) => (sender, sender),
            Term::Range(first, last) => (first, last),
        }));
        if ranges.iter().any(|(first, last)| first > last) {
            return Err(Error::param("senders", "a range's first address is above its last"));
        }
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let overlaps = next.0 <= kept.1;
            if overlaps {
                kept.1 = kept.1.max(next.1);
            }
            overlaps
        });
        ranges.shrink_to_fit();
        Ok(Self(ranges))
    }

    pub fn terms(&self) -> usize {
        self.0.len()
    }

    pub fn contains(&self, sender: &Address) -> bool {
        let at = self.0.partition_point(|(_, last)| last < sender);
        self.0.get(at).is_some_and(|(first, _)| first <= sender)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_may_overlap_nest_and_come_in_any_order() {
        let at = Address::with_last_byte;
        let ranges = [(20, 30), (2, 9), (3, 4), (25, 40), (9, 9), (42, 42)];
        let terms = ranges.map(|(first, last)| Term::Range(at(first), at(last)));
        let senders = Senders::new(terms.into()).unwrap();
        for byte in 0..50 {
            let is_listed = ranges.iter().any(|(first, last)| (*first..=*last).contains(&byte));
            assert_eq!(senders.contains(&at(byte)), is_listed, "{byte}");
        }
    }
}
