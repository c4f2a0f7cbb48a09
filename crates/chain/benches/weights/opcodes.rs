//! The cases for each opcode.

use alloy_primitives::{U256, hex};
use rand::prelude::*;
use revm::bytecode::opcode::*;

use crate::program::{Case, FIRST_LARGE_CONTRACT, LARGE_CONTRACTS, number, push, unpredictable};

/// How often a loop's body repeats its operation.
const REPEATS: usize = 50;
/// How many sets of operands are drawn for each arithmetic opcode.
const DRAWS: usize = 40;

pub fn cases() -> Vec<Case> {
    let mut rng = StdRng::seed_from_u64(1);
    [on_the_stack(&mut rng), shuffled(&mut rng), on_memory(), on_state(), calls()].concat()
}

fn name(opcode: u8) -> &'static str {
    OpCode::new(opcode).expect("a known opcode").as_str()
}

/// Repeats `opcode` on operands that are given from the top of the stack down.
fn repeat(opcode: u8, operands: &[U256], input: String, gas: u64) -> Case {
    let info = OpCode::new(opcode).expect("a known opcode").info();
    let setup = operands.iter().rev().flat_map(|it| push(*it)).collect::<Vec<_>>();
    let mut body = vec![DUP1 + info.inputs().saturating_sub(1); info.inputs().into()];
    body.push(opcode);
    body.extend(vec![0xab; info.immediate_size().into()]);
    body.extend(vec![POP; info.outputs().into()]);
    let repeats = if gas > 2_000 { 1 } else { REPEATS };
    let names = (name(opcode), input);
    Case::new(names, &[0xab; 64], &setup, &body.repeat(repeats), (gas + 40) * repeats as u64)
}

fn on_the_stack(rng: &mut StdRng) -> Vec<Case> {
    let plain =
        [ADDRESS, ORIGIN, CALLER, CALLVALUE, CALLDATALOAD, CALLDATASIZE, CODESIZE, GASPRICE];
    let more =
        [RETURNDATASIZE, PC, MSIZE, GAS, JUMPDEST, PUSH0, PUSH1, PUSH16, PUSH32, DUP1, SWAP1];
    let all = (ADD..=CLZ).chain(plain).chain(BLOCKHASH..=BLOBBASEFEE).chain(more);
    let mut cases = Vec::new();
    for opcode in all.filter_map(OpCode::new) {
        for _ in 0..if opcode.get() <= CLZ { DRAWS } else { 3 } {
            let bits = [0, 4, 8, 64, 65, 128, 129, 192, 193, 255, 256, 256, 256];
            let bits = Vec::from_iter((0..opcode.inputs()).map(|_| *bits.choose(rng).unwrap()));
            let word = |bits: &usize| match rng.random() {
                true => U256::MAX >> (256 - bits),
                false => U256::from_limbs(rng.random()) >> (256 - bits),
            };
            let operands = Vec::from_iter(bits.iter().map(word));
            let gas = if opcode.get() == EXP { 1_610 } else { 20 };
            cases.push(repeat(opcode.get(), &operands, format!("bits {bits:?}"), gas));
        }
    }
    cases
}

/// Cheap opcodes in an order that the processor cannot predict, which no loop of one opcode shows.
fn shuffled(rng: &mut StdRng) -> Vec<Case> {
    let unary = [ISZERO, NOT, JUMPDEST, SWAP1, SWAP2, CLZ].map(|opcode| vec![opcode]);
    let sources = [PUSH0, DUP1, DUP2, PC, GAS, CALLER, NUMBER, MSIZE, CALLVALUE];
    let sinks = [POP, ADD, SUB, AND, OR, XOR, LT, GT, EQ, BYTE];
    let pairs = sources.iter().flat_map(|source| sinks.map(|sink| vec![*source, sink]));
    let sets = [("unary", unary.to_vec()), ("pairs", pairs.collect())];
    let case = |(input, set): (&str, Vec<Vec<u8>>)| {
        let body = (0..).flat_map(|_| set.choose(rng).unwrap().clone()).take(24_000);
        Case::new(("shuffled", input.into()), &[], &[PC; 3], &Vec::from_iter(body), 120_000)
    };
    let mut cases = Vec::from(sets.map(case));
    for (opcode, condition) in [(JUMP, &[][..]), (JUMPI, &[GAS][..])] {
        let body = [condition, &[PC, PUSH1, 5, ADD, opcode, JUMPDEST]].concat().repeat(REPEATS);
        cases.push(Case::new((name(opcode), String::new()), &[], &[], &body, 2_000));
    }
    cases
}

fn on_memory() -> Vec<Case> {
    let words = |numbers: &[usize]| Vec::from_iter(numbers.iter().map(|it| U256::from(*it)));
    let mut cases = Vec::new();
    for (opcode, operands) in [(MLOAD, &[1][..]), (MSTORE, &[1, 1]), (MSTORE8, &[1, 1])] {
        cases.push(repeat(opcode, &words(operands), String::new(), 10));
    }
    let host = U256::from_be_slice(crate::HOST.as_slice());
    let copies = [CALLDATACOPY, CODECOPY, MCOPY, EXTCODECOPY];
    for opcode in [KECCAK256].into_iter().chain(copies).chain(LOG0..=LOG4) {
        for len in [0, 1, 32, 135, 136, 1_024, 32_768] {
            let (operands, gas) = match opcode {
                KECCAK256 => (words(&[0, len]), 60 + len),
                LOG0..=LOG4 => {
                    let topics = usize::from(opcode - LOG0);
                    (words(&[0, len, 1, 2, 3, 4][..2 + topics]), 1_900 + 9 * len)
                }
                EXTCODECOPY => ([vec![host], words(&[1, 0, len])].concat(), 120 + len),
                _ => (words(&[1, 0, len]), 20 + len),
            };
            cases.push(repeat(opcode, &operands, format!("{len} bytes"), gas as u64));
        }
    }
    let grow = [&[PUSH0, MSIZE][..], &number(4_096), &[ADD, MSTORE]].concat();
    cases.push(Case::new(("new memory", "a page at a time".into()), &[], &[], &grow, 60_000));
    cases
}

/// Each reads or writes a key that is the same every time, or one that is new, drawn from the salt.
fn on_state() -> Vec<Case> {
    let fresh = hex!("602035 5a 01").to_vec();
    let among = |count: usize| [&number(count)[..], &fresh, &[MOD]].concat();
    let large =
        [&among(LARGE_CONTRACTS as usize)[..], &number(FIRST_LARGE_CONTRACT as usize), &[ADD]];
    let keys = [
        ("warm", vec![ADDRESS]),
        ("absent", fresh.clone()),
        ("a stored slot", among(crate::STATE_SIZE)),
        ("a large contract", large.concat()),
    ];
    let mut cases = Vec::new();
    for opcode in [SLOAD, SSTORE, TLOAD, TSTORE, BALANCE, EXTCODEHASH, EXTCODESIZE] {
        for (input, key) in &keys {
            let body = match opcode {
                SSTORE | TSTORE => [&[GAS], &key[..], &[opcode]].concat(),
                _ => [&key[..], &[opcode, POP]].concat(),
            };
            let names = (name(opcode), input.to_string());
            cases.push(Case::new(names, &[], &[], &body.repeat(4), 100_000));
        }
    }
    for (input, key) in &keys[1..] {
        for value in [0, 1] {
            let body = [&[PUSH0; 4][..], &number(value), key, &[PUSH0, CALL, POP]].concat();
            cases.push(Case::new(
                ("CALL", format!("{input}, {value} wei")),
                &[],
                &[],
                &body,
                40_000,
            ));
        }
    }
    cases
}

fn calls() -> Vec<Case> {
    let mut cases = Vec::new();
    let callee = number(FIRST_LARGE_CONTRACT as usize);
    for (opcode, zeros) in [(CALL, 5), (CALLCODE, 5), (DELEGATECALL, 4), (STATICCALL, 4)] {
        let body = [&vec![PUSH0; zeros][..], &callee, &[GAS, opcode, POP]].concat();
        cases.push(Case::new((name(opcode), "warm".into()), &[], &[], &body, 3_000));
    }
    let returning = |len| [&number(len)[..], &[PUSH0, RETURN]].concat();
    let creations = [
        ("empty", Vec::new(), 0),
        ("long creation code", [vec![STOP], unpredictable(0, 20_000)].concat(), 10_000),
        ("deploys 1,000 bytes", returning(1_000), 210_000),
        ("reverts with 32 KiB", [&number(32_768)[..], &[PUSH0, REVERT]].concat(), 6_000),
        ("self-destructs", vec![CALLER, SELFDESTRUCT], 8_000),
    ];
    for (opcode, salt) in [(CREATE, &[][..]), (CREATE2, &[GAS][..])] {
        for (input, code, gas) in &creations {
            let body = [salt, &number(code.len()), &[PUSH0, PUSH0, opcode, POP]].concat();
            cases.push(Case::new(
                (name(opcode), input.to_string()),
                code,
                &[],
                &body,
                40_000 + gas,
            ));
        }
    }
    cases
}
