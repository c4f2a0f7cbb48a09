//! Times executing and sealing blocks of the reference mix, with no network and no signatures.
//!
//!     cargo bench -p kestrel-chain --bench execution -- WALLETS TRANSACTIONS_PER_BLOCK

use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_consensus::{SignableTransaction, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, Signature, U256, keccak256};
use alloy_sol_types::SolCall;
use kestrel_chain::testing::{self, Log, transferCall, unsigned, withdraw_input};
use kestrel_chain::{Denials, Draft, Step};
use kestrel_protocol::genesis::BulkWallets;
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{Position, gateway};
use rand::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCKS: usize = 8;
/// As if a denial came back after this many steps, for one transaction in `REWIND_EVERY`.
const REWIND_DEPTH: u64 = 300;
const REWIND_EVERY: usize = 1000;

struct Wallets {
    addresses: Vec<Address>,
    nonces: Vec<u64>,
    rng: StdRng,
}

impl Wallets {
    /// A rank from the continuous approximation of a Zipf distribution.
    fn pick(&mut self, exponent: f64) -> usize {
        let top = (self.addresses.len() as f64).powf(1.0 - exponent);
        self.rng.random_range(1.0..top).powf(1.0 / (1.0 - exponent)) as usize - 1
    }

    fn next_tx(&mut self) -> SignedTx {
        let (from, to) = (self.pick(0.6), self.pick(0.8));
        let to = self.addresses[self.addresses.len() - 1 - to];
        let nonce = self.nonces[from];
        self.nonces[from] += 1;
        let tx = match self.rng.random_range(0..100) {
            0..46 => unsigned(nonce, to.into(), 1, Vec::new()),
            46..92 => {
                let input = transferCall { to, value: U256::ONE }.abi_encode();
                unsigned(nonce, BulkWallets::TOKEN.into(), 0, input)
            }
            _ => {
                let input =
                    withdraw_input(U256::from(nonce).into(), B256::repeat_byte(7), "bank-02");
                unsigned(nonce, gateway::ADDRESS.into(), 1, input)
            }
        };
        // Execution trusts the logged sender, so any signature of the right size will do.
        let scalar = U256::from_limbs(self.rng.random());
        let signed = TxEnvelope::from(tx.into_signed(Signature::new(scalar, scalar, false)));
        let raw = Bytes::from(signed.encoded_2718());
        SignedTx {
            hash: keccak256(&raw),
            sender: self.addresses[from],
            key: Default::default(),
            raw,
        }
    }
}

/// Returns the time spent on first executions, and on rewinding and executing again.
fn execute(draft: &mut Draft, log: &Log) -> (Duration, Duration) {
    let (mut first, mut again) = (Duration::ZERO, Duration::ZERO);
    let push = |draft: &mut Draft, steps: &[Step]| {
        draft.push_all(&Vec::from_iter(steps), &Denials::default()).unwrap();
    };
    for steps in log.from(draft.end()).chunks(REWIND_EVERY) {
        let started = Instant::now();
        push(draft, steps);
        first += started.elapsed();

        let (started, end) = (Instant::now(), draft.end().0);
        draft.rewind(Position(end.saturating_sub(REWIND_DEPTH)));
        push(draft, &log.steps[draft.end().0 as usize..end as usize]);
        again += started.elapsed();
    }
    (first, again)
}

fn main() {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<usize>().ok());
    let (count, per_block) = (numbers.next().unwrap_or(400_000), numbers.next().unwrap_or(3000));
    let addresses: Vec<_> =
        (0..count).map(|i| Address::from_word(keccak256(i.to_be_bytes()))).collect();
    let (genesis, mut head) = testing::genesis(testing::params(), &addresses);
    let params = Arc::new(genesis.params);
    let mut wallets = Wallets { addresses, nonces: vec![0; count], rng: StdRng::seed_from_u64(1) };
    let mut log = Log::default();

    println!("block  execute_ms  rewinds_ms  seal_ms  tx_per_s_with_rewinds");
    for number in 1..=BLOCKS {
        (0..per_block).for_each(|_| drop(log.append(wallets.next_tx())));
        log.cut(2000);
        let mut draft = Draft::new(params.clone(), head);
        let (first, again) = execute(&mut draft, &log);
        let started = Instant::now();
        head = Arc::new(draft.seal());
        let [first, again, seal] =
            [first, again, started.elapsed()].map(|time| time.as_secs_f64() * 1e3);
        assert_eq!(head.receipts.iter().filter(|receipt| receipt.success).count(), per_block);
        let rate = per_block as f64 / (first + again) * 1e3;
        println!("{number:5}  {first:10.1}  {again:10.1}  {seal:7.1}  {rate:21.0}");
    }
}
