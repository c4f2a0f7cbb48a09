//! The reference mix, for benchmarks. Its signatures are not real.

use alloy_consensus::{SignableTransaction, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, B512, Bytes, Signature, U256, keccak256};
use alloy_sol_types::SolCall;
use kestrel_protocol::genesis::BulkWallets;
use kestrel_protocol::{gateway, log::SignedTx};
use rand::prelude::*;

use super::{transferCall, unsigned, withdraw_input};

/// An endless run of good transactions: 46% payments, 46% token transfers and 8% withdrawals.
pub struct Traffic {
    pub addresses: Vec<Address>,
    nonces: Vec<u64>,
    rng: StdRng,
}

impl Traffic {
    pub fn among(wallets: usize) -> Self {
        let addresses = (0..wallets).map(|i| Address::from_raw_public_key(key(i).as_slice()));
        Self {
            addresses: addresses.collect(),
            nonces: vec![0; wallets],
            rng: StdRng::seed_from_u64(1),
        }
    }

    /// A rank from the continuous approximation of a Zipf distribution.
    fn pick(&mut self, exponent: f64) -> usize {
        let top = (self.addresses.len() as f64).powf(1.0 - exponent);
        self.rng.random_range(1.0..top).powf(1.0 / (1.0 - exponent)) as usize - 1
    }

    pub fn next_tx(&mut self) -> SignedTx {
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
