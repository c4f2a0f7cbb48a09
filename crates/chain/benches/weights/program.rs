//! Assembling the loops that are timed.

use alloy_primitives::{Address, U256, hex};
use rand::prelude::*;
use revm::bytecode::opcode::*;

/// Every case runs by `DELEGATECALL` from this contract, so that it has a large storage and a balance.
pub const HOST: Address = Address::repeat_byte(0x77);
pub const LARGE_CONTRACTS: u64 = 512;
pub const FIRST_LARGE_CONTRACT: u64 = 1 << 32;

#[derive(Clone)]
pub struct Case {
    pub operation: String,
    pub input: String,
    pub code: Vec<u8>,
    /// At least what one turn of its loop costs.
    pub gas: u64,
}

/// Runs the contract in the first word of its input, and fails if that does. The second is a salt.
pub fn host() -> Vec<u8> {
    hex!("365f5f37 5f5f365f5f355af4 601157 5ffd 5b00").into()
}

/// 24 KiB of code that stops at once, and whose jump destinations are as slow as any to find.
pub fn large_contract(index: u64) -> (Address, Vec<u8>) {
    let address = Address::from_word(U256::from(FIRST_LARGE_CONTRACT + index).into());
    (address, [vec![STOP], unpredictable(index, 24_575)].concat())
}

pub fn unpredictable(seed: u64, len: usize) -> Vec<u8> {
    let mut rng = StdRng::seed_from_u64(seed);
    (0..len).map(|_| [JUMPDEST, PUSH1, STOP][rng.random_range(0..3)]).collect()
}

pub fn push(value: impl TryInto<U256, Error: std::fmt::Debug>) -> Vec<u8> {
    let bytes = value.try_into().expect("a word").to_be_bytes_trimmed_vec();
    [vec![PUSH0 + bytes.len() as u8], bytes].concat()
}

pub fn number(value: usize) -> Vec<u8> {
    push(U256::from(value))
}

impl Case {
    /// Puts `memory` in memory, runs `setup`, and then repeats `body` while `gas` is left for it.
    pub fn new(names: (&str, String), memory: &[u8], setup: &[u8], body: &[u8], gas: u64) -> Self {
        let len = number(memory.len());
        let mut code = [&len[..], &len, &[CODESIZE, SUB, PUSH0, CODECOPY], setup].concat();
        let top = number(code.len());
        code.extend([&[JUMPDEST], body, &push(U256::from(gas + 100)), &[GAS, GT], &top].concat());
        code.extend([&[JUMPI, STOP], memory].concat());
        Self { operation: names.0.into(), input: names.1, code, gas }
    }
}
