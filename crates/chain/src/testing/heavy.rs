//! Transactions that do a chosen amount of work. Each is creation code, so nothing is deployed first.

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, TxKind, hex};
use kestrel_protocol::{Amount, gateway, log::SignedTx};

use super::{Wallet, unsigned, withdraw_input};

/// What a heavy transaction does after its work.
#[derive(Clone, Copy)]
pub enum Then {
    Stop,
    /// Withdraws 100 for `bank-02` from this allocation.
    Withdraw(B256),
    /// Pays 1 wei to each of this many addresses, from this one on.
    Pay(u16, Address),
}

impl Wallet {
    /// Runs `rounds` of BLAKE2's compression function in one call, which costs one gas a round.
    pub fn heavy(&self, nonce: u64, rounds: u32, then: Then) -> SignedTx {
        // mstore(0, rounds << 224); staticcall(gas(), 9, 0, 213, 0, 0)
        let work = [&[0x63][..], &rounds.to_be_bytes(), &hex!("60e01b5f52 5f5f60d55f60095afa50")];
        self.after(nonce, work.concat(), rounds.into(), then)
    }

    /// Like [`Wallet::heavy`], but only in a block whose number is odd.
    pub fn heavy_in_odd_blocks(&self, nonce: u64, rounds: u32) -> SignedTx {
        // The rounds are multiplied by `number() & 1`.
        let rest = hex!("4360011602 60e01b5f52 5f5f60d55f60095afa50");
        self.after(
            nonce,
            [&[0x63][..], &rounds.to_be_bytes(), &rest].concat(),
            rounds.into(),
            Then::Stop,
        )
    }

    /// Gives `gas` to a check of a KZG proof that fails at once. That counts as the work of a check
    /// that used it all, and takes no time.
    pub fn charged_for(&self, nonce: u64, gas: u64, then: Then) -> SignedTx {
        // staticcall(gas, 10, 0, 0, 0, 0)
        let work = [&hex!("5f5f5f5f600a 67")[..], &gas.to_be_bytes(), &hex!("fa50")];
        self.after(nonce, work.concat(), gas, then)
    }

    fn after(&self, nonce: u64, mut code: Vec<u8>, work_gas: u64, then: Then) -> SignedTx {
        let (value, gas): (Amount, u64) = match then {
            Then::Stop => (0, 0),
            Then::Withdraw(allocation) => {
                // codecopy(0, codesize() - len, len); call(gas(), gateway, 100, 0, len, 0, 0)
                let input = withdraw_input(B256::ZERO, allocation, "bank-02");
                let len = input.len() as u8;
                code.extend([0x60, len, 0x80, 0x38, 0x03, 0x5f, 0x39]);
                code.extend([0x5f, 0x5f, 0x60, len, 0x5f, 0x60, 100, 0x73]);
                code.extend([&gateway::ADDRESS[..], &hex!("5af100"), &input].concat());
                (100, 100_000)
            }
            Then::Pay(payees, first) => {
                // for (i = payees; i != 0;) { i--; call(0, first + i, 1, 0, 0, 0, 0) }
                code.extend([&[0x61][..], &payees.to_be_bytes()].concat());
                let top = code.len() as u8;
                code.extend([&hex!("5b60019003 5f5f5f5f6001 8573")[..], &first[..]].concat());
                code.extend([0x01, 0x5f, 0xf1, 0x50, 0x80, 0x60, top, 0x57]);
                (payees.into(), u64::from(payees) * 37_000)
            }
        };
        let gas_limit = 100_000 + work_gas * 65 / 64 + gas;
        self.sign(TxEip1559 { gas_limit, ..unsigned(nonce, TxKind::Create, value, code) })
    }
}
