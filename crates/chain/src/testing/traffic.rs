//! The reference mix, for benchmarks. Its signatures are not real.

use alloy_consensus::{SignableTransaction, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, B512, Bytes, Signature, U256, keccak256};
use alloy_sol_types::SolCall;
use kestrel_protocol::genesis::BulkWallets;
use kestrel_protocol::{gateway, log::SignedTx};
use rand::prelude::*;
use rayon::prelude::*;

use super::{BALANCE, transferCall, unsigned, withdraw_input};

/// Who pays whom.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pattern {
    /// Payers and payees follow two Zipf distributions.
    Uneven,
    /// Besides, four accounts take half of all payments, and make a quarter.
    Busy,
    /// Each payment spends what the last of its kind has brought, which is more than the payer had before.
    Relayed,
}

/// An endless run of good transactions: 46% payments, 46% token transfers and 8% withdrawals.
pub struct Traffic {
    pub addresses: Vec<Address>,
    pub pattern: Pattern,
    nonces: Vec<u64>,
    /// Who got the last relayed payment of coin and of tokens, and how much.
    parcels: [(usize, u128); 2],
    rng: StdRng,
}

impl Traffic {
    pub fn among(wallets: usize) -> Self {
        let addresses =
            (0..wallets).into_par_iter().map(|i| Address::from_raw_public_key(key(i).as_slice()));
        Self {
            addresses: addresses.collect(),
            pattern: Pattern::Uneven,
            parcels: [(0, 0); 2],
            nonces: vec![0; wallets],
            rng: StdRng::seed_from_u64(1),
        }
    }

    /// The same, with other choices.
    pub fn with_seed(self, seed: u64) -> Self {
        Self { rng: StdRng::seed_from_u64(seed), ..self }
    }

    /// Those that have sent anything so far.
    pub fn payers(&self) -> Vec<Address> {
        let all = self.addresses.iter().zip(&self.nonces);
        all.filter(|(_, sent)| **sent > 0).map(|(address, _)| *address).collect()
    }

    /// A rank from the continuous approximation of a Zipf distribution.
    fn pick(&mut self, exponent: f64) -> usize {
        let top = (self.addresses.len() as f64).powf(1.0 - exponent);
        self.rng.random_range(1.0..top).powf(1.0 / (1.0 - exponent)) as usize - 1
    }

    /// The payer, the payee and the amount of a payment of coin (0), of tokens (1) or to a bank (2).
    fn follow_pattern(&mut self, kind: usize, [from, to]: [usize; 2]) -> (usize, usize, u128) {
        match (self.pattern, self.parcels.get_mut(kind)) {
            (Pattern::Busy, _) => {
                match (self.rng.random_range(0..4), self.rng.random_range(0..4)) {
                    (0, busy) => (busy, to, 1),
                    (1 | 2, busy) => (from, busy, 1),
                    _ => (from, to, 1),
                }
            }
            (Pattern::Relayed, Some((holder, amount))) => {
                *amount = (*amount + BALANCE / 2).min(3 * BALANCE / 2);
                (std::mem::replace(holder, to), to, *amount)
            }
            _ => (from, to, 1),
        }
    }

    pub fn next_tx(&mut self) -> SignedTx {
        let parties = [self.pick(0.6), self.addresses.len() - 1 - self.pick(0.8)];
        let kind = self.rng.random_range(0..100) as usize / 46;
        let (from, to, amount) = self.follow_pattern(kind, parties);
        let (to, nonce) = (self.addresses[to], self.nonces[from]);
        self.nonces[from] += 1;
        let tx = match kind {
            0 => unsigned(nonce, to.into(), amount, Vec::new()),
            1 => {
                let input = transferCall { to, value: U256::from(amount) }.abi_encode();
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
            key: key(from),
            raw,
            origin: Default::default(),
        }
    }
}

/// No point of the curve, but it hashes to the wallet's address.
fn key(wallet: usize) -> B512 {
    B512::left_padding_from(&wallet.to_be_bytes())
}
