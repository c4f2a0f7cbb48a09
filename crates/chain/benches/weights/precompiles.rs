//! The cases for each precompile. Every input is valid, so that none ends early.

use alloy_primitives::{Address, B256, U256, hex};
use kestrel_chain::testing::Wallet;
use rand::prelude::*;
use revm::bytecode::opcode::*;
use revm::precompile::{Precompiles, u64_to_address};

use crate::program::{Case, number};

const BN254_G2: [u8; 128] = hex!(
    "198e9393920d483a7260bfb731fb5d25f1aa493335a9e71297e485b7aef312c2"
    "1800deef121f1e76426a00665e5c4479674322d4f75edadd46debd5cd992f6ed"
    "090689d0585ff075ec9e99ad690c3395bc4b313370b38ef355acdadcd122975b"
    "12c85ea5db8c6deb4aab71808dcb408fe3d1e7690c43d37b4ce6cc0166fa7daa"
);
const P256_GENERATOR: [u8; 64] = hex!(
    "6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"
    "4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5"
);
/// The generator of BLS12-381's G1, compressed. It commits to the polynomial that is always 1.
const BLS_G1: [u8; 48] = hex!(
    "97f1d3a73197d7942695638c4fa9ac0fc3688c4f9774b905"
    "a14e3a3f171bac586c55e83ff97a1aeffb3af00adb22c6bb"
);

type Inputs = Vec<(String, Vec<u8>)>;

/// The output and the gas of a call, which may fail.
fn call(address: Address, input: &[u8]) -> Option<(Vec<u8>, u64)> {
    let precompile = Precompiles::osaka().get(&address).expect("a precompile");
    let output = precompile.execute(input, 1 << 24, 0).expect("no fatal error");
    output.halt_reason().is_none().then(|| (output.bytes.to_vec(), output.gas_used))
}

fn output(number: u64, input: &[u8]) -> Vec<u8> {
    call(u64_to_address(number), input).expect("a valid input").0
}

pub fn cases() -> Vec<Case> {
    let mut rng = StdRng::seed_from_u64(1);
    let mut addresses = Vec::from_iter(Precompiles::osaka().addresses().copied());
    addresses.sort();
    let mut cases = Vec::new();
    for address in addresses {
        assert!(
            kestrel_chain::meter::weights::precompile(address).is_some(),
            "{address} has no weight"
        );
        let id = u16::from_be_bytes([address[18], address[19]]);
        let name = Precompiles::osaka().get(&address).expect("it is listed").id().name();
        for (described, input) in inputs(id, &mut rng) {
            // A false KZG proof fails only after all the work, and any other input is valid.
            let gas = if id == 0x0a { 50_000 } else { call(address, &input).expect(name).1 };
            let operands =
                [number(input.len()), number(0), number(id.into()), number(gas as usize)];
            let body = [&[PUSH0, PUSH0][..], &operands.concat(), &[STATICCALL, POP]].concat();
            if gas < 2_000_000 {
                cases.push(Case::new((name, described), &input, &[], &body, gas * 65 / 64 + 500));
            }
        }
    }
    cases
}

fn inputs(id: u16, rng: &mut StdRng) -> Inputs {
    let word = |number: usize| U256::from(number).to_be_bytes_vec();
    let one = |input: Vec<u8>| vec![(String::new(), input)];
    let mut scalar = || (U256::from_limbs(rng.random()) >> 3usize).to_be_bytes_vec();
    let mut field = || [vec![0; 32], scalar()].concat();
    let (g1, g2) = (output(0x10, &field()), output(0x11, &[field(), field()].concat()));
    let (other_g1, other_g2) = (output(0x10, &field()), output(0x11, &[field(), field()].concat()));
    let bn = output(7, &[word(1), word(2), scalar()].concat());
    let scalars =
        [("random", scalar()), ("all ones", vec![0xff; 32]), ("alternate", vec![0x15; 32])];
    let repeated = |item: &[u8], counts: &[usize], what: &str| -> Inputs {
        counts.iter().map(|count| (format!("{count} of {what}"), item.repeat(*count))).collect()
    };
    let multiples = |point: &[u8], counts: &[usize]| -> Inputs {
        scalars
            .iter()
            .flat_map(|(what, it)| repeated(&[point, it].concat(), counts, what))
            .collect()
    };
    match id {
        0x01 => {
            let hash = B256::repeat_byte(7);
            let signature = Wallet::new(1).sign_hash(hash).as_bytes();
            one([&hash[..], &word(signature[64].into()), &signature[..64]].concat())
        }
        0x02..=0x04 => repeated(&[1], &[0, 56, 1_024, 20_000], "bytes"),
        0x05 => modexp(rng),
        0x06 => one([bn, word(1), word(2)].concat()),
        0x07 => multiples(&bn, &[1]),
        0x08 => repeated(&[&bn[..], &BN254_G2].concat(), &[0, 1, 2, 10], "pairs"),
        0x09 => {
            let input = |rounds: u32| [&rounds.to_be_bytes()[..], &[1; 209]].concat();
            [0, 12, 100_000].map(|rounds| (format!("{rounds} rounds"), input(rounds))).into()
        }
        0x0a => {
            let hash = [&[1], &output(2, &BLS_G1)[1..]].concat();
            one([&hash[..], &scalar(), &scalar(), &BLS_G1, &BLS_G1].concat())
        }
        0x0b => one([g1, other_g1].concat()),
        0x0c => multiples(&g1, &[1, 2, 8, 31, 32, 128]),
        0x0d => one([g2, other_g2].concat()),
        0x0e => multiples(&g2, &[1, 2, 8, 31, 32, 64]),
        0x0f => repeated(&[g1, g2].concat(), &[1, 2, 10], "pairs"),
        0x10 => one([vec![0; 32], scalar()].concat()),
        0x11 => one([vec![0; 32], scalar(), vec![0; 32], scalar()].concat()),
        0x100 => one([&scalar()[..], &scalar(), &scalar(), &P256_GENERATOR].concat()),
        _ => panic!("precompile {id:#x} has no cases"),
    }
}

/// Its price steps with each length, and an even modulus takes another path.
fn modexp(rng: &mut StdRng) -> Inputs {
    let mut inputs = Vec::new();
    for len in [1, 8, 16, 24, 32, 40, 64, 128, 512, 1_024] {
        // The longest together would cost more gas than a transaction has.
        for exponent_len in [1, 4, 32, 64, 1_024].into_iter().filter(|it| it * len * len < 1 << 22)
        {
            for (parity, zeros) in [("odd", 0), ("even", 1), ("half zeros", len * 4)] {
                let mut modulus = Vec::from_iter((0..len).map(|_| rng.random::<u8>() | 0x81));
                (0..zeros).for_each(|bit| modulus[len - 1 - bit / 8] &= !(1 << (bit % 8)));
                let lens = [len, exponent_len, len].map(|it| U256::from(it).to_be_bytes_vec());
                let input = [lens.concat(), vec![0xff; len + exponent_len], modulus].concat();
                inputs.push((format!("{len} bytes, {parity}, exponent of {exponent_len}"), input));
            }
        }
    }
    inputs
}
