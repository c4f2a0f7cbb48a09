//! Tokens as users deploy them, in place of the development token. They keep its balances.

use std::sync::Arc;

use alloy_primitives::{Address, U256, keccak256};
use kestrel_protocol::Changes;
use kestrel_protocol::genesis::BulkWallets;
use kestrel_rules::AccountView;
use kestrel_rules::contracts::from_hex;

use crate::Block;

const IMPLEMENTATION: Address = Address::repeat_byte(0x19);

/// See `contracts/SampleTokens.sol`.
#[derive(Clone, Copy, Debug)]
pub enum Token {
    Plain,
    Regulated,
    Opaque,
}

impl Token {
    /// Block 0 with this token. Its header stays as it is.
    pub fn replace_in(self, genesis: &Block) -> Arc<Block> {
        let mut changes = Changes::default();
        let mut install = |address, hex, storage| {
            let code = from_hex(hex);
            let account = AccountView { nonce: 1, code_hash: keccak256(&code), ..<_>::default() };
            changes.accounts.push((address, account.as_change(storage)));
            changes.code.push(code);
        };
        let token = BulkWallets::TOKEN;
        match self {
            Self::Plain => {
                install(
                    token,
                    include_str!("../../../../contracts/compiled/PlainToken.hex"),
                    vec![],
                );
            }
            Self::Opaque => {
                install(
                    token,
                    include_str!("../../../../contracts/compiled/OpaqueToken.hex"),
                    vec![],
                );
            }
            Self::Regulated => {
                let slot = U256::from_be_bytes(keccak256("eip1967.proxy.implementation").0);
                let storage = vec![(slot - U256::ONE, IMPLEMENTATION.into_word().into())];
                let proxy = include_str!("../../../../contracts/compiled/ERC1967Proxy.hex");
                install(token, proxy, storage);
                let code = include_str!("../../../../contracts/compiled/RegulatedToken.hex");
                install(IMPLEMENTATION, code, vec![]);
            }
        }
        Arc::new(Block { state: genesis.state.apply(&changes), ..genesis.clone() })
    }
}
