//! Suggested gas prices. The base fee never moves, and every transaction pays at least one flat minimum.
//!
//! A refused hash can never run, so a payment that is signed again needs another price. The
//! suggestions therefore move by a wei each millisecond. Every suggested tip lies below every
//! suggested price, so a wallet may take the two from different nodes at different times.

use kestrel_protocol::{Params, genesis::BASE_FEE};

/// The suggestions cycle through this many values, which takes longer than a refusal does.
const PRICE_STEPS: u64 = 1 << 16;

pub fn suggested_tip(params: &Params) -> u128 {
    u128::from(params.min_gas_price) + u128::from(kestrel_net::unix_ms() % PRICE_STEPS)
}

pub fn suggested_price(params: &Params) -> u128 {
    suggested_tip(params) + u128::from(PRICE_STEPS + BASE_FEE)
}

/// The fee cap that goes with a tip.
pub fn cap_for(tip: u128) -> u128 {
    tip.saturating_add(BASE_FEE.into())
}
