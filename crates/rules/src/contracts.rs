//! The contracts that the rules themselves put on a chain.

mod standard;

use alloy_primitives::{Bytes, keccak256};
use kestrel_protocol::{Changes, gateway};

pub use standard::standard_contracts;

use crate::{AccountView, Fork};

/// The gateway's code under a protocol version from 2 on.
pub fn gateway_code(version: u32) -> Bytes {
    from_hex(match Fork::TextsInUtf8.is_active_in(version) {
        true => include_str!("../../../contracts/compiled/Gateway.hex"),
        false => include_str!("../../../contracts/compiled/GatewayV2.hex"),
    })
}

/// What gives the gateway, whose account is `old`, that version's code. Its coins and storage stay.
pub(crate) fn replace_gateway(version: u32, old: AccountView) -> Changes {
    let code = gateway_code(version);
    let new = AccountView { code_hash: keccak256(&code), ..old };
    Changes { accounts: vec![(gateway::ADDRESS, new.as_change(Vec::new()))], code: vec![code] }
}

/// Reads a file of bytecode that the binary embeds.
pub fn from_hex(hex: &str) -> Bytes {
    hex.parse().expect("embedded bytecode is hex")
}
