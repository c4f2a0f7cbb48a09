//! Each swap and mint gave what it should have at its place in the chain.
//!
//! A payout is checked by its payees' balances, and a signature check by not reverting.

use alloy_primitives::{Address, U256, keccak256, uint};
use alloy_sol_types::SolValue;
use kestrel_protocol::apps::POOLS;

use super::{Promise::P8, findings::Findings};
use crate::history::{AppCall, AppState, Fate, History, Payment};

const OPENING_RESERVE: U256 = uint!(1_000_000_000_000_000_000_000_000_U256);

impl AppState {
    fn record(&mut self, caller: Address, result: U256) {
        self.results = keccak256((self.results, caller, result).abi_encode());
    }

    fn swap(&mut self, buyer: Address, coin: U256) {
        let after_fee = coin * U256::from(997);
        let tokens = after_fee * (OPENING_RESERVE - self.total_supply)
            / ((OPENING_RESERVE + self.coin_in) * U256::from(1000) + after_fee);
        self.coin_in += coin;
        self.total_supply += tokens;
        self.record(buyer, tokens);
    }

    fn mint(&mut self, owner: Address) {
        self.record(owner, self.total_supply);
        self.total_supply += U256::ONE;
    }
}

pub fn give_the_right_results(history: &History, _: &[Fate], found: &mut Findings) {
    let mut expected = history.opening.apps;
    for (id, _) in history.blocks.iter().flat_map(|block| block.ours()) {
        let tx = history.tx(id);
        let caller = history.wallets[tx.sender as usize];
        match tx.payment {
            Payment::Call(AppCall::Swap { pool }) => {
                let coin = U256::from(history.setting.transfer_amount(id));
                expected[usize::from(pool)].swap(caller, coin);
            }
            Payment::Call(AppCall::Mint) => expected[POOLS.len()].mint(caller),
            _ => {}
        }
    }
    for (held, expected) in history.closing.apps.iter().zip(&expected) {
        let rule = "each swap and mint has the result that its place in the chain gives";
        found.require(held == expected, P8, rule, || format!("{held:?}, not {expected:?}"));
    }
}
