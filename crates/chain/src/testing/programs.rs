//! Random contracts, whose every result depends on much of the state that they can see.
//!
//! A call's data is four words: a byte for each program to run, two addresses and a small number.
//! Each program mixes what it reads into one hash on the stack, and logs, stores and returns that.

use alloy_primitives::{Address, B256, U256, hex, keccak256};
use alloy_sol_types::SolCall;
use kestrel_protocol::gateway;
use rand::prelude::*;
use revm::bytecode::opcode::*;

use super::{LIVE, REVOKED, withdraw_input};

pub const CONTRACTS: u8 = 4;
pub const PROGRAMS: u8 = 24;
/// How many salts the contracts use for `CREATE2`.
pub const SALTS: u8 = 8;

/// Places in memory.
const RETURNED: u64 = 0x100;
const CREATED: u64 = 0x120;
const MIXED: u64 = 0x200;
const INPUT: u64 = 0x300;

pub fn contract(index: u8) -> Address {
    Address::repeat_byte(0xc0 + index)
}

#[derive(Default)]
struct Code(Vec<u8>);

impl Code {
    fn ops(&mut self, ops: &[u8]) -> &mut Self {
        self.0.extend(ops);
        self
    }

    fn push_bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.ops(&[PUSH0 + bytes.len() as u8]).ops(bytes)
    }

    fn push(&mut self, number: u64) -> &mut Self {
        self.push_bytes(&number.to_be_bytes()[number.leading_zeros() as usize / 8..])
    }

    fn push_all(&mut self, numbers: &[u64]) -> &mut Self {
        numbers.iter().fold(self, |code, number| code.push(*number))
    }

    fn argument(&mut self, index: u64) -> &mut Self {
        self.push(32 * index).ops(&[CALLDATALOAD])
    }

    /// Replaces the top two words with their hash.
    fn mix(&mut self) -> &mut Self {
        self.push(MIXED).ops(&[MSTORE]).push(MIXED + 32).ops(&[MSTORE]);
        self.push_all(&[64, MIXED]).ops(&[KECCAK256])
    }

    fn mix_returned(&mut self) -> &mut Self {
        self.push(RETURNED).ops(&[MLOAD]).mix()
    }

    /// Takes the top word, and runs `body` if it is zero.
    fn unless(&mut self, body: &Self) -> &mut Self {
        let distance = (body.0.len() as u16 + 6).to_be_bytes();
        self.ops(&[PC]).push_bytes(&distance).ops(&[ADD, JUMPI]).ops(&body.0).ops(&[JUMPDEST])
    }

    fn store(&mut self, at: u64, bytes: &[u8]) -> &mut Self {
        for (at, word) in (at..).step_by(32).zip(bytes.chunks(32)) {
            self.push_bytes(&B256::right_padding_from(word).0).push(at).ops(&[MSTORE]);
        }
        self
    }

    fn deploy(&mut self, code: &[u8]) -> &mut Self {
        self.store(0, code).push_all(&[code.len() as u64, 0]).ops(&[RETURN])
    }

    fn address(&mut self, rng: &mut StdRng) -> &mut Self {
        match rng.random_range(0..16) {
            which @ 0..4 => self.ops(&[[COINBASE, ADDRESS, ORIGIN, CALLER][which]]),
            4..11 => self.argument(1),
            _ => self.argument(2),
        }
    }

    fn slot(&mut self, rng: &mut StdRng) -> &mut Self {
        match rng.random_range(0..10) {
            0 => self.push(rng.random_range(0..3)),
            1 => self.argument(3).push(1).ops(&[ADD]),
            2 => self.argument(1),
            _ => self.argument(3),
        }
    }

    /// Has `target` run the next program, with the two addresses swapped.
    fn call(&mut self, rng: &mut StdRng, target: &Self) -> &mut Self {
        self.push_all(&[128, 0, 0]).ops(&[CALLDATACOPY]);
        self.argument(0).push(8).ops(&[SHR, PUSH0, MSTORE]);
        self.argument(2).push(32).ops(&[MSTORE]).argument(1).push(64).ops(&[MSTORE]);
        self.push_all(&[32, RETURNED, 128, 0]);
        let kind = *[CALL, CALL, CALL, DELEGATECALL, STATICCALL, CALLCODE].choose(rng).unwrap();
        if matches!(kind, CALL | CALLCODE) {
            match rng.random_range(0..8) {
                0 => self.ops(&[CALLVALUE]),
                1 => self.ops(&[SELFBALANCE]).push(0x7f).ops(&[AND]),
                kind => self.push(u64::from(kind < 4)),
            };
        }
        self.ops(&target.0)
            .push(rng.random_range(20_000..250_000))
            .ops(&[kind])
            .mix()
            .mix_returned()
    }

    fn create(&mut self, rng: &mut StdRng) -> &mut Self {
        let (init, is_salted) = (creations().choose(rng).unwrap().clone(), rng.random_bool(0.8));
        for _ in 0..rng.random_range(1..3) {
            self.store(INPUT, &init);
            if is_salted {
                self.push(u64::from(SALTS) - 1).argument(3).ops(&[AND]);
            }
            self.push_all(&[init.len() as u64, INPUT, rng.random_range(0..2)]);
            self.ops(&[if is_salted { CREATE2 } else { CREATE }, DUP1]);
            self.push(CREATED).ops(&[MSTORE]).mix();
            for _ in 0..rng.random_range(0..3) {
                self.call(rng, Self::default().push(CREATED).ops(&[MLOAD]));
            }
        }
        self
    }

    /// Calls the gateway, with the hash so far as the first argument.
    fn make_leg(&mut self, input: &[u8], most_value: u64) -> &mut Self {
        self.store(INPUT, input).ops(&[DUP1]).push(INPUT + 4).ops(&[MSTORE]);
        self.push_all(&[0, 0, input.len() as u64, INPUT, most_value]).ops(&[DUP6, AND]);
        self.push_bytes(&gateway::ADDRESS[..]).ops(&[GAS, CALL]).mix()
    }

    fn read(&mut self, rng: &mut StdRng) -> &mut Self {
        let settings = [GAS, GASPRICE, SELFBALANCE, BASEFEE, GASLIMIT, CHAINID, DIFFICULTY];
        match rng.random_range(0..18) {
            0..4 => self.address(rng).ops(&[BALANCE]).mix(),
            which @ (4 | 5) => {
                self.address(rng).ops(&[[EXTCODEHASH, EXTCODESIZE][which - 4]]).mix()
            }
            6 => self.push_all(&[32, 0, RETURNED]).address(rng).ops(&[EXTCODECOPY]).mix_returned(),
            7..12 => self.slot(rng).ops(&[SLOAD]).mix(),
            12 => self.slot(rng).ops(&[TLOAD]).mix(),
            which @ (13 | 14) => self.ops(&[[TIMESTAMP, NUMBER][which - 13]]).mix(),
            15 => self.ops(&[*settings.choose(rng).unwrap()]).mix(),
            16 => {
                let back = *[0, 1, 1, 2, 3, 255, 256, 257].choose(rng).unwrap();
                self.push(back).ops(&[NUMBER, SUB, BLOCKHASH]).mix()
            }
            _ => {
                self.store(INPUT, &keccak256("runningHash()")[..4]);
                self.push_all(&[32, RETURNED, 4, INPUT]).push_bytes(&gateway::ADDRESS[..]);
                self.ops(&[GAS, STATICCALL, POP]).mix_returned()
            }
        }
    }

    fn write(&mut self, rng: &mut StdRng) -> &mut Self {
        match rng.random_range(0..8) {
            0..3 => self.push(3).ops(&[DUP2, MOD]).slot(rng).ops(&[SSTORE]),
            3 => self.push(0).slot(rng).ops(&[SSTORE]),
            which @ (4 | 5) => self.ops(&[DUP1]).slot(rng).ops(&[[SSTORE, TSTORE][which - 4]]),
            // It puts the old value back.
            _ => {
                self.argument(3).ops(&[SLOAD]).push(rng.random_range(0..2));
                self.argument(3).ops(&[SSTORE]).argument(3).ops(&[SSTORE])
            }
        }
    }

    fn statement(&mut self, rng: &mut StdRng, depth: u32) -> &mut Self {
        let mut inner = Self::default();
        match rng.random_range(0..46) {
            0..18 => self.read(rng),
            18..26 => self.write(rng),
            26..31 => {
                inner.address(rng);
                self.call(rng, &inner)
            }
            31..34 => self.create(rng),
            34 => self
                .ops(&[DUP1])
                .push(1)
                .ops(&[AND])
                .unless(inner.address(rng).ops(&[SELFDESTRUCT])),
            35 | 36 => {
                let allocation = *[LIVE, LIVE, REVOKED].choose(rng).unwrap();
                self.make_leg(&withdraw_input(B256::ZERO, allocation, "bank-02"), 7)
            }
            37 => {
                let claim = gateway::claimCall { deposit: B256::ZERO, amount: U256::from(9) };
                self.make_leg(&claim.abi_encode(), 0)
            }
            38 => {
                inner.ops(&[PUSH0, PUSH0, if rng.random_bool(0.8) { REVERT } else { INVALID }]);
                self.push(5).ops(&[DUP2, MOD]).unless(&inner)
            }
            39..43 if depth < 2 => {
                inner.statement(rng, depth + 1);
                if rng.random() {
                    self.address(rng).ops(&[BALANCE])
                } else {
                    self.ops(&[DUP1])
                };
                self.push(1).ops(&[AND]).unless(&inner)
            }
            _ => self.ops(&[DUP1, ORIGIN, PUSH0, PUSH0, LOG2]),
        }
    }
}

pub fn random_contract(rng: &mut StdRng) -> Vec<u8> {
    let mut code = Code::default();
    code.argument(0).unless(Code::default().ops(&[STOP]));
    for number in 1..=PROGRAMS {
        let mut program = Code::default();
        program.argument(3).ops(&[ORIGIN]).mix();
        (0..rng.random_range(1..6)).for_each(|_| _ = program.statement(rng, 0));
        program.ops(&[DUP1, PUSH0, PUSH0, LOG1, PUSH0, MSTORE]).push_all(&[32, 0]).ops(&[RETURN]);
        code.argument(0).push(0xff).ops(&[AND]).push(number.into()).ops(&[XOR]).unless(&program);
    }
    code.0
}

/// Creation code that deploys, stores, destroys itself or reverts, in several combinations.
pub fn creations() -> Vec<Vec<u8>> {
    let proxy = |index| {
        let (start, end) = (hex!("363d3d373d3d3d363d73"), hex!("5af43d82803e903d91602b57fd5bf3"));
        [&start[..], &contract(index)[..], &end].concat()
    };
    let mut all: [Code; 5] = Default::default();
    all[0].deploy(&proxy(0));
    // The price decides what becomes of one address.
    all[1].ops(&[ORIGIN]).push(1).ops(&[SSTORE]);
    all[1].push(1).ops(&[GASPRICE, AND]).unless(Code::default().ops(&[ORIGIN, SELFDESTRUCT]));
    all[1].push(2).ops(&[GASPRICE, AND]).unless(Code::default().deploy(&[CALLER, SELFDESTRUCT]));
    all[1].deploy(&proxy(1));
    for code in &mut all[2..4] {
        code.push(1).ops(&[SLOAD, SELFBALANCE, ADD]).push(7).ops(&[ADD]).push(1).ops(&[SSTORE]);
    }
    all[2].ops(&[CALLER, SELFDESTRUCT]);
    all[3].deploy(&[CALLER, SELFDESTRUCT]);
    all[4].push_all(&[5, 2]).ops(&[SSTORE]);
    all[4].push(2).ops(&[TIMESTAMP, AND]).unless(Code::default().ops(&[PUSH0, PUSH0, REVERT]));
    all.map(|code| code.0).into()
}
