//! The contracts that the rules themselves put on a chain.

mod standard;

use alloy_primitives::{Address, Bytes, keccak256};
use kestrel_protocol::{Changes, gateway};

pub use standard::standard_contracts;

use crate::{AccountView, BlockEnv, Fork};

/// The gateway's code under a protocol version from 2 on.
pub fn gateway_code(version: u32) -> Bytes {
    from_hex(match Fork::TextsInUtf8.is_active_in(version) {
        true => include_str!("../../../contracts/compiled/Gateway.hex"),
        false => include_str!("../../../contracts/compiled/GatewayV2.hex"),
    })
}

/// What a block writes before its first transaction, if its parent has an earlier protocol version.
/// The only other writes outside a transaction are the operator's payout and [blocked](crate::blocked) wallets.
pub fn installed_by_upgrade(
    parent_version: u32,
    env: &BlockEnv,
    account: impl Fn(Address) -> AccountView,
) -> Option<Changes> {
    let begins = |fork: Fork| env.has(fork) && !fork.is_active_in(parent_version);
    let gateway = || replace_gateway(env.version, account(gateway::ADDRESS));
    let gateway = begins(Fork::TextsInUtf8).then(gateway);
    let standard = || standard_contracts(env.params.chain_id, &account);
    gateway.into_iter().chain(begins(Fork::StandardContracts).then(standard)).reduce(
        |mut all, more| {
            all.accounts.extend(more.accounts);
            all.code.extend(more.code);
            all
        },
    )
}

/// What gives the gateway, whose account is `old`, that version's code. Its coins and storage stay.
fn replace_gateway(version: u32, old: AccountView) -> Changes {
    let code = gateway_code(version);
    let new = AccountView { code_hash: keccak256(&code), ..old };
    Changes { accounts: vec![(gateway::ADDRESS, new.as_change(Vec::new()))], code: vec![code] }
}

/// Reads a file of bytecode that the binary embeds.
pub fn from_hex(hex: &str) -> Bytes {
    hex.parse().expect("embedded bytecode is hex")
}
