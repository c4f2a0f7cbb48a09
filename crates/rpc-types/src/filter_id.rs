//! A filter's ID, which says all that a node needs to know of a filter that it does not have.

use alloy_primitives::{U128, keccak256};

/// An ID ends with this many random bits, so that no other client can guess it.
const RANDOM_BITS: usize = 75;
/// The bits above those stand for the chain's recovery when it was installed.
const RECOVERY_BITS: usize = 20;
/// Set in a filter of logs that named no block to start from.
const STARTS_AT_HEAD: usize = RANDOM_BITS + RECOVERY_BITS;
/// The bits from here up name the node.
const NODE: usize = STARTS_AT_HEAD + 1;

/// Set in every ID that has the layout above.
const MARK: usize = 126;
/// Set in every ID of release 0.2.0 and earlier, whose other bits are random.
const OLD_MARK: usize = 127;

fn prefix(node: &str) -> U128 {
    (U128::from_be_slice(&keccak256(node)[..16]) >> 2 | U128::ONE << MARK) >> NODE
}

fn tag(recovery: u64) -> U128 {
    U128::from(recovery % (1 << RECOVERY_BITS))
}

pub fn new(node: &str, recovery: u64, starts_at_head: bool) -> U128 {
    let mut id = prefix(node) << NODE
        | tag(recovery) << RANDOM_BITS
        | U128::from(rand::random::<u128>() >> (128 - RANDOM_BITS));
    id.set_bit(STARTS_AT_HEAD, starts_at_head);
    id
}

pub fn is_of(node: &str, id: U128) -> bool {
    prefix(node) == id >> NODE
}

/// Whichever node gave it out, even one that is no longer in the deployment.
pub fn may_start_at_head(id: U128) -> bool {
    id.bit(OLD_MARK) || (id.bit(MARK) && id.bit(STARTS_AT_HEAD))
}

pub fn is_of_another_recovery(recovery: u64, id: U128) -> bool {
    id >> MARK == U128::ONE && (id >> RANDOM_BITS) % (U128::ONE << RECOVERY_BITS) != tag(recovery)
}
