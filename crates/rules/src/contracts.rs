//! The contracts that the rules themselves put on a chain.

mod standard;

use alloy_primitives::Bytes;

pub use standard::standard_contracts;

pub fn gateway_code() -> Bytes {
    from_hex(include_str!("../../../contracts/compiled/Gateway.hex"))
}

/// Reads a file of bytecode that the binary embeds.
pub fn from_hex(hex: &str) -> Bytes {
    hex.parse().expect("embedded bytecode is hex")
}
