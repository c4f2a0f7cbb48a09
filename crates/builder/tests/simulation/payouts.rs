//! Calls to the shared payout contract, whose legs depend on what ran before them.

use std::sync::LazyLock;

use alloy_primitives::{B256, U256};
use alloy_sol_types::SolCall;
use kestrel_chain::testing::{self, Wallet};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::payout::{RefFrom, payCall};
use kestrel_protocol::{Amount, gateway};

pub use kestrel_protocol::payout::ADDRESS as CONTRACT;

#[derive(Clone, Copy)]
pub enum Reference {
    Given(B256),
    /// The given one while the contract's counter is even, and otherwise the counter.
    GivenIfEven(B256),
    Counter,
    BlockNumber(u64),
}

#[derive(Clone, Copy)]
pub enum Terms {
    Given,
    /// This allocation pays instead while the counter is odd.
    AllocationByCounter(B256),
    /// The amount is up to two more.
    AmountByCounter,
}

#[derive(Clone, Copy)]
pub struct Payout {
    pub reference: Reference,
    pub terms: Terms,
    pub allocation: B256,
    pub recipient: &'static str,
    pub amount: Amount,
}

/// Creates a contract that makes this many withdrawals of one wei, with their numbers as references.
pub fn many_withdrawals(wallet: Wallet, count: u8, allocation: B256, recipient: &str) -> SignedTx {
    const CODE_BYTES: u8 = 35;
    let input = testing::withdraw_input(B256::ZERO, allocation, recipient);
    let length = u8::try_from(input.len()).unwrap();
    // Copies the call to memory, and starts the counter.
    let start = [0x60, length, 0x60, CODE_BYTES, 0x5f, 0x39, 0x60, count];
    // Writes the counter over the reference, and calls the gateway.
    let call =
        [0x5b, 0x80, 0x60, 4, 0x52, 0x5f, 0x5f, 0x60, length, 0x5f, 0x60, 1, 0x61, 0x74, 0x47];
    // Counts down, and goes back to the call until the counter is zero.
    let end = [0x5a, 0xf1, 0x50, 0x60, 1, 0x90, 0x03, 0x80, 0x60, start.len() as u8, 0x57, 0x00];
    let code = [&start[..], &call, &end, &input].concat();
    let mut tx = testing::unsigned(0, alloy_primitives::TxKind::Create, count.into(), code);
    tx.gas_limit = 10_000_000;
    wallet.sign(tx)
}

impl Payout {
    /// Another `salt` gives another hash.
    pub fn sign(&self, wallet: Wallet, nonce: u64, salt: u64) -> SignedTx {
        let (from, reference_) = match self.reference {
            Reference::Given(given) => (RefFrom::Caller, given),
            Reference::GivenIfEven(given) => (RefFrom::CallerIfEven, given),
            Reference::Counter => (RefFrom::Counter, B256::ZERO),
            Reference::BlockNumber(own) => (RefFrom::BlockNumber, U256::from(own).into()),
        };
        let (allocations, spread) = match self.terms {
            Terms::Given => (vec![self.allocation], 0),
            Terms::AllocationByCounter(other) => (vec![self.allocation, other], 0),
            Terms::AmountByCounter => (vec![self.allocation], 2),
        };
        let recipient = self.recipient.into();
        let call = payCall { from, reference_, allocations, recipient, spread: U256::from(spread) };
        let mut tx =
            testing::unsigned(nonce, CONTRACT.into(), self.amount + spread, call.abi_encode());
        tx.gas_limit -= salt;
        wallet.sign(tx)
    }
}

/// Two references whose IDs share a slot of the gateway's table, so that each makes the gateway
/// forget the other, and only Harrowgate can deny a repeat.
pub fn colliding_references() -> [B256; 2] {
    static FOUND: LazyLock<[B256; 2]> = LazyLock::new(|| {
        let chain_id = testing::params().chain_id;
        let mut by_slot = std::collections::HashMap::new();
        let mut references = (0u64..).map(|number| B256::from(!U256::from(number)));
        let collision = references.find_map(|reference| {
            let id = gateway::withdrawal_id(chain_id, CONTRACT, reference);
            by_slot.insert([id[30], id[31]], reference).map(|earlier| [earlier, reference])
        });
        collision.expect("the table is finite")
    });
    *FOUND
}
