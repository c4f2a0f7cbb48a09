//! Random contracts whose calls keep taking the same few ways through their code.
//!
//! Their numbers are small and their slots few, so that slots coincide, and values become zero or stay
//! as they were, all the time. Now and then one does something that no learnt path can.

use alloy_primitives::{Address, U256};
use rand::prelude::*;
use revm::bytecode::opcode::*;

use crate::twins::{AMPLE_GAS, PRICE, Twins, seeds, wallet};

const CONTRACTS: u8 = 3;
const PROGRAMS: u8 = 6;

fn contract(index: u8) -> Address {
    Address::repeat_byte(0xc0 + index)
}

fn push(number: impl TryInto<U256, Error: std::fmt::Debug>) -> Vec<u8> {
    let bytes = number.try_into().unwrap().to_be_bytes_trimmed_vec();
    [vec![PUSH0 + bytes.len() as u8], bytes].concat()
}

fn push_address(address: Address) -> Vec<u8> {
    [&[PUSH20], &address[..]].concat()
}

/// The first operand ends on top of the stack.
fn op<const N: usize>(opcode: u8, mut operands: [Vec<u8>; N]) -> Vec<u8> {
    operands.reverse();
    [operands.concat(), vec![opcode]].concat()
}

fn unless(condition: Vec<u8>, body: Vec<u8>) -> Vec<u8> {
    let [high, low] = (body.len() as u16 + 6).to_be_bytes();
    [condition, vec![PC, PUSH2, high, low, ADD, JUMPI], body, vec![JUMPDEST]].concat()
}

struct Writer<'a> {
    rng: &'a mut StdRng,
    /// It calls only contracts after its own.
    own: u8,
}

impl Writer<'_> {
    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(self.rng).unwrap()
    }

    fn offset(&mut self) -> Vec<u8> {
        match self.rng.random_range(0..20) {
            0 => op(MUL, [push(32), self.small()]),
            _ => push(self.pick(&[0, 0, 32, 32, 64, 4, 12, 31, 36, 100])),
        }
    }

    fn length(&mut self) -> Vec<u8> {
        match self.rng.random_range(0..12) {
            0 => op(MUL, [push(20), self.small()]),
            _ => push(self.pick(&[0, 1, 20, 32, 32, 64, 64, 68, 100, 140])),
        }
    }

    fn argument(&mut self) -> Vec<u8> {
        op(CALLDATALOAD, [push(self.pick(&[4, 4, 4, 36, 36, 36, 68, 68, 0, 5, 90]))])
    }

    fn small(&mut self) -> Vec<u8> {
        op(AND, [push(self.pick(&[1, 1, 3])), self.value(1)])
    }

    fn constant(&mut self) -> Vec<u8> {
        let ones = |bits: usize| U256::MAX >> (256 - bits);
        match self.rng.random_range(0..6) {
            0 => push(ones(self.pick(&[1, 8, 152, 159, 160, 161, 255, 256]))),
            1 => push(self.pick(&[8, 96, 100, 224, 248, 256, 257])),
            _ => push(self.rng.random_range(0..3)),
        }
    }

    fn slot(&mut self) -> Vec<u8> {
        let entry = |key| [op(MSTORE, [push(0), key]), op(KECCAK256, [push(0), push(32)])].concat();
        match self.rng.random_range(0..8) {
            0..3 => push(self.rng.random_range(0..3)),
            3 | 4 => self.small(),
            5 => entry(vec![CALLER]),
            _ => entry(self.argument()),
        }
    }

    fn value(&mut self, depth: u8) -> Vec<u8> {
        const BINARY: [u8; 21] = [
            ADD, ADD, SUB, SUB, MUL, DIV, MOD, LT, GT, SLT, SGT, EQ, AND, AND, OR, XOR, SHL, SHR,
            SAR, BYTE, EXP,
        ];
        match self.rng.random_range(0..if depth == 0 { 40 } else { 100 }) {
            0..18 => self.argument(),
            18..27 => self.constant(),
            27..31 => op(SLOAD, [push(self.rng.random_range(0..3))]),
            31..39 => {
                vec![self.pick(&[
                    CALLER,
                    CALLER,
                    CALLVALUE,
                    CALLVALUE,
                    ORIGIN,
                    ADDRESS,
                    TIMESTAMP,
                    NUMBER,
                    CHAINID,
                    CALLDATASIZE,
                    RETURNDATASIZE,
                    MSIZE,
                    CODESIZE,
                ])]
            }
            39 => match self.rng.random_range(0..8) {
                0 => op(self.pick(&[BALANCE, EXTCODEHASH, TLOAD]), [vec![CALLER]]),
                1..5 => op(EXTCODESIZE, [self.target()]),
                _ => vec![self.pick(&[GAS, GAS, SELFBALANCE, GASPRICE, COINBASE, BASEFEE])],
            },
            40..52 => op(SLOAD, [self.slot()]),
            52..60 => op(MLOAD, [self.offset()]),
            60..63 => op(KECCAK256, [self.offset(), self.length()]),
            63..70 => op(self.pick(&[ISZERO, ISZERO, NOT]), [self.value(depth - 1)]),
            70..76 => op(self.pick(&[AND, SHR, SHL]), [self.constant(), self.value(depth - 1)]),
            _ => op(self.pick(&BINARY), [self.value(depth - 1), self.value(depth - 1)]),
        }
    }

    fn target(&mut self) -> Vec<u8> {
        match self.rng.random_range(0..12) {
            0 => push(self.pick(&[4, 0x55])),
            1 => vec![CALLER],
            // It may be the last contract, or an account with no code.
            2 => op(ADD, [push_address(contract(CONTRACTS - 1)), self.small()]),
            _ => push_address(contract(self.rng.random_range(self.own + 1..=CONTRACTS))),
        }
    }

    fn call(&mut self) -> Vec<u8> {
        let selector = U256::from(self.rng.random_range(0..PROGRAMS)) << 224;
        let copy = op(CALLDATACOPY, [push(4), push(self.pick(&[4, 36])), push(96)]);
        let input = [op(MSTORE, [push(0), push(selector)]), copy].concat();
        let gas = match self.rng.random_range(0..8) {
            0 => push(self.pick(&[3_000, 30_000, u64::MAX])),
            1 => op(MUL, [push(50_000), self.small()]),
            _ => vec![GAS],
        };
        let (to, from, size) = (self.target(), push(0), push(self.pick(&[100, 100, 36])));
        let (into, room) = (self.offset(), self.length());
        let call = match self.pick(&[CALL, CALL, DELEGATECALL, DELEGATECALL, STATICCALL, CALLCODE])
        {
            kind @ (CALL | CALLCODE) => {
                let value = if self.rng.random_ratio(1, 5) { self.small() } else { push(0) };
                op(kind, [gas, to, value, from, size, into, room])
            }
            kind => op(kind, [gas, to, from, size, into, room]),
        };
        let returned = op(RETURNDATACOPY, [self.offset(), push(0), vec![RETURNDATASIZE]]);
        let returned = if self.rng.random() { returned } else { Vec::new() };
        [input, op(MSTORE8, [push(130), call]), returned].concat()
    }

    fn statement(&mut self, depth: u8) -> Vec<u8> {
        match self.rng.random_range(0..32) {
            0..5 => op(SSTORE, [self.slot(), self.small()]),
            5..7 => op(SSTORE, [self.slot(), self.value(2)]),
            // One slot is written twice, perhaps with what it had before.
            7 | 8 => {
                let slot = self.slot();
                let (first, second) = (self.small(), self.small());
                [op(SSTORE, [slot.clone(), first]), op(SSTORE, [slot, second])].concat()
            }
            9..14 => op(self.pick(&[MSTORE, MSTORE, MSTORE8]), [self.offset(), self.value(3)]),
            14..17 => {
                let opcode = self.pick(&[MCOPY, CALLDATACOPY, CODECOPY]);
                op(opcode, [self.offset(), self.offset(), self.length()])
            }
            17 => op(LOG2, [self.offset(), self.length(), self.value(2), self.value(0)]),
            18..22 if self.own + 1 < CONTRACTS => self.call(),
            22 | 23 => {
                let (to, amount) = (vec![self.pick(&[CALLER, ORIGIN])], self.small());
                let gas = vec![self.pick(&[GAS, PUSH0])];
                let pay = op(CALL, [gas, to, amount, push(0), push(0), push(0), self.length()]);
                op(MSTORE8, [push(131), pay])
            }
            24 => unless(self.value(2), op(REVERT, [push(0), push(0)])),
            // The jump's own target depends on a value.
            25 => {
                let skipped = op(SSTORE, [push(7), push(1)]);
                let distance = op(MUL, [push(skipped.len() + 1), op(ISZERO, [self.value(1)])]);
                let jump = vec![PC, ADD, PUSH1, 6, ADD, JUMP, JUMPDEST];
                [distance, jump, skipped, vec![JUMPDEST]].concat()
            }
            _ if depth > 0 => unless(self.value(2), self.statement(depth - 1)),
            _ => op(MSTORE, [self.offset(), self.value(1)]),
        }
    }

    fn code(&mut self) -> Vec<u8> {
        let program = |number| {
            let count = self.rng.random_range(1..5);
            let mut body = Vec::from_iter((0..count).flat_map(|_| self.statement(2)));
            if self.rng.random_ratio(2, 3) {
                body.extend(op(LOG0, [push(0), push(160)]));
            }
            body.extend(op(RETURN, [self.offset(), self.length()]));
            let selector = op(SHR, [push(224), op(CALLDATALOAD, [push(0)])]);
            unless(op(XOR, [selector, push(number)]), body)
        };
        (0..PROGRAMS).flat_map(program).collect()
    }
}

fn install(twins: &mut Twins, own: u8) {
    let code = Writer { rng: &mut twins.rng, own }.code();
    let balance = U256::from(twins.rng.random_range(0..30));
    twins.set(contract(own), balance, &code, vec![(U256::ONE, U256::ONE)]);
}

fn send_one(twins: &mut Twins) -> bool {
    let rng = &mut twins.rng;
    let from = wallet(rng.random_range(0..10));
    let to = contract(*[0, 0, 0, 1, 2].choose(rng).unwrap());
    let mut input = u32::from(rng.random_range(0..PROGRAMS)).to_be_bytes().to_vec();
    // With the most words, the floor on the price of data counts.
    for _ in 0..*[3, 3, 3, 3, 3, 3, 2, 12].choose(rng).unwrap() {
        let word = match rng.random_range(0..12) {
            0 => U256::from_limbs(rng.random()),
            1 => U256::MAX << (rng.random_range(0..2) * 255),
            2 => from.into_word().into(),
            _ => U256::from(rng.random_range(0..3)),
        };
        input.extend(word.to_be_bytes::<32>());
    }
    input.extend(rng.random_ratio(1, 20).then_some(1));
    let value = U256::from(rng.random_range(0..6u8).saturating_sub(3));
    // The last two wallets get enough for about one call at a time.
    let tx = match rng.random_range(0..12) {
        0 => {
            let payee = wallet(rng.random_range(7..10));
            twins.call(payee, value * U256::from(PRICE) * U256::from(AMPLE_GAS / 2), Vec::new())
        }
        1 if value == U256::ONE => twins.call(to, value, Vec::new()),
        _ => twins.call(to, value, input),
    };
    if twins.rng.random_ratio(1, 40) {
        return twins.send_with_authorization(from, tx);
    }
    twins.send_varied(from, tx, &[0, 1, 2].map(contract))
}

#[test]
fn random_programs_give_the_references_results() {
    let (mut sent, mut succeeded, mut without_evm) = (0, 0, 0.0);
    for seed in seeds(40) {
        let mut twins = Twins::new(seed);
        (0..CONTRACTS).for_each(|own| install(&mut twins, own));
        for _ in 0..8 {
            succeeded += (0..200).filter(|_| send_one(&mut twins)).count();
            sent += 200;
            twins.end_block();
            let which = twins.rng.random_range(0..CONTRACTS);
            match twins.rng.random_range(0..12) {
                0 => install(&mut twins, which),
                1 => twins.amend(|_, params| params.operator = contract(which)),
                2 => twins.amend(|_, params| params.operator = wallet(which)),
                3 => twins.amend(|_, params| params.chain_id += 1),
                4 => twins.amend(|version, _| *version = 2 + u32::from(which)),
                // This wallet delegates to a contract, or stops doing so.
                5 => {
                    let delegation = [&[0xef, 1, 0], &contract(which)[..]].concat();
                    let account = twins.account(wallet(0));
                    let code = if account.has_code() { &[][..] } else { &delegation };
                    twins.set(wallet(0), account.balance, code, Vec::new());
                }
                _ => {}
            }
        }
        without_evm += twins.without_evm;
    }
    println!("{without_evm} of {sent} needed no EVM");
    assert!(without_evm > f64::from(sent) / 5.0);
    assert!(succeeded > sent as usize / 2, "{succeeded} of {sent}");
}

/// Each is a case for a guard that random programs seldom reach.
#[test]
fn odd_programs_give_the_references_results() {
    let bit = || op(AND, [push(1), op(CALLDATALOAD, [push(4)])]);
    let call = |to, value| op(CALL, [vec![GAS], to, value, push(0), push(0), push(0), push(0)]);
    let log = |topic| op(LOG1, [push(0), push(0), topic]);
    let either = || op(ADD, [push_address(contract(1)), bit()]);
    let delegation = [&[0xef, 1, 0], &contract(1)[..]].concat();
    let branches = vec![PC, ADD, PUSH1, 6, ADD, JUMPI, JUMPDEST, JUMPDEST];
    let cases = [
        [[push(1), bit(), branches].concat(), vec![STOP]],
        [log(op(EXTCODESIZE, [either()])), vec![STOP; 2]],
        [call(push_address(wallet(1)), push(0)), vec![STOP]],
        [call(either(), push(0)), call(vec![ORIGIN], push(1))],
        [delegation, log(push(1))],
    ];
    for (seed, [first, second]) in (0..).zip(cases) {
        let mut twins = Twins::new(seed);
        twins.set(contract(0), U256::from(1_000), &first, Vec::new());
        twins.set(contract(2), U256::ZERO, &[STOP], Vec::new());
        for code in [second, log(push(2))] {
            twins.set(contract(1), U256::from(1_000), &code, Vec::new());
            assert!((0..300).filter(|_| send_one(&mut twins)).count() > 150);
        }
        twins.end_block();
    }
}

/// Before there was a base fee, a wallet with no coin could send, and that made its account.
#[test]
fn a_free_transaction_from_a_new_wallet_has_the_references_work() {
    let mut twins = Twins::new(0);
    twins.amend(|version, params| (*version, params.min_gas_price) = (1, 0));
    twins.set(contract(0), U256::ZERO, &[STOP], Vec::new());
    for from in [0, 20, 1, 21, 20].map(wallet) {
        for (to, from) in [(contract(0), from), (wallet(2), from.create(0))] {
            let mut tx = twins.call(to, U256::ZERO, vec![0; if to == wallet(2) { 0 } else { 4 }]);
            (tx.max_fee_per_gas, tx.max_priority_fee_per_gas) = (0, 0);
            assert!(twins.send(from, tx));
        }
    }
    twins.end_block();
}
