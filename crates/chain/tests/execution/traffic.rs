//! Seeded traffic of every kind that execution treats differently.

use alloy_consensus::{TxEip1559, TxEip2930, TxLegacy};
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, B256};
use alloy_sol_types::SolCall;
use kestrel_chain::testing::{BALANCE, OPERATOR, Wallet, unsigned};
use kestrel_chain::{PendingBlock, Step};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{TxHash, gateway};
use rand::prelude::*;

use crate::harness::{Harness, LIVE, REVOKED, WALLETS};
use crate::probe;

/// An address with no account, to begin with.
pub const STRANGER: Address = Address::repeat_byte(0x51);
const SHA256_PRECOMPILE: Address = Address::with_last_byte(2);

pub struct Traffic {
    pub rng: StdRng,
    probe: Address,
    sent: Vec<TxHash>,
}

impl Traffic {
    /// Starts by deploying the probe.
    pub fn new(seed: u64, chain: &mut Harness) -> Self {
        chain.send(WALLETS[0].sign(probe::deploy(0)));
        Self {
            rng: StdRng::seed_from_u64(seed),
            probe: WALLETS[0].address.create(0),
            sent: Vec::new(),
        }
    }

    /// Every address that the traffic can pay, given the contracts that it has made.
    pub fn payees(&self) -> Vec<Address> {
        let others = [OPERATOR, STRANGER, SHA256_PRECOMPILE, gateway::ADDRESS, self.probe];
        WALLETS.iter().map(|wallet| wallet.address).chain(others).collect()
    }

    /// Appends about `count` transactions, with control records and cuts among them, and then a cut.
    pub fn play(&mut self, chain: &mut Harness, count: usize) {
        for _ in 0..count {
            let tx = self.next_tx(&chain.build());
            // The log takes each hash once.
            if !self.sent.contains(&tx.hash) {
                self.sent.push(tx.hash);
                chain.send(tx);
            }
            match self.rng.random_range(0..40) {
                0..4 => chain.log.steps.push(Step::Control),
                4 => chain.log.cut(self.rng.random_range(0..20_000)),
                _ => chain.log.now_ms += self.rng.random_range(0..100),
            }
        }
        chain.log.cut(2000);
    }

    fn next_tx(&mut self, pending: &PendingBlock) -> SignedTx {
        let wallet = *WALLETS.choose(&mut self.rng).unwrap();
        let skew = *[0, 0, 0, 0, 0, 0, 0, 1, 1, 2, -1].choose(&mut self.rng).unwrap();
        let nonce = pending.nonce(wallet.address).saturating_add_signed(skew);
        let to = *self.payees().choose(&mut self.rng).unwrap();
        let amount = *[0, 1, 999, 54_321, 7_000_000, BALANCE * 2].choose(&mut self.rng).unwrap();
        let id = B256::with_last_byte(self.rng.random_range(0..32));
        let allocation = self.allocation();
        match self.rng.random_range(0..16) {
            0..3 => wallet.pay(nonce, to, amount),
            3 | 4 => wallet.pay_token(nonce, to, amount),
            5..8 => wallet.withdraw(nonce, id, allocation, "bank-02", amount),
            8 => wallet.claim(nonce, id, amount),
            9 | 10 => self.older_type(wallet, unsigned(nonce, to.into(), amount, Vec::new())),
            11 => wallet.sign(probe::self_destruct(
                nonce,
                amount,
                self.rng.random_bool(0.7).then_some(to),
            )),
            12 => {
                let authority = *WALLETS[5..].choose(&mut self.rng).unwrap();
                let code = *[self.probe, Address::ZERO].choose(&mut self.rng).unwrap();
                wallet.sign(probe::delegate(
                    nonce,
                    authority,
                    pending.nonce(authority.address),
                    code,
                ))
            }
            13 => {
                let inputs =
                    [probe::observeCall {}.abi_encode(), probe::forgetCall {}.abi_encode()];
                let tx = unsigned(
                    nonce,
                    self.probe.into(),
                    0,
                    inputs.choose(&mut self.rng).unwrap().clone(),
                );
                wallet.sign(TxEip1559 { max_fee_per_gas: tx.max_fee_per_gas * 3, ..tx })
            }
            _ => {
                let calls = (0..self.rng.random_range(1..4)).map(|_| {
                    probe::withdrawal(self.rng.random(), self.allocation(), self.rng.random())
                });
                let calls = calls.collect();
                wallet.sign(probe::run(nonce, self.probe, calls))
            }
        }
    }

    fn allocation(&mut self) -> B256 {
        if self.rng.random_bool(0.2) { REVOKED } else { LIVE }
    }

    fn older_type(&mut self, wallet: Wallet, tx: TxEip1559) -> SignedTx {
        let TxEip1559 { chain_id, nonce, gas_limit, to, value, input, .. } = tx;
        let gas_price = tx.max_fee_per_gas + self.rng.random_range(0..1000);
        if self.rng.random() {
            let chain_id = Some(chain_id);
            return wallet.sign(TxLegacy {
                chain_id,
                nonce,
                gas_price,
                gas_limit,
                to,
                value,
                input,
            });
        }
        let item = AccessListItem { address: self.probe, storage_keys: vec![B256::ZERO] };
        let access_list = vec![item; self.rng.random_range(0..2)].into();
        wallet.sign(TxEip2930 {
            chain_id,
            nonce,
            gas_price,
            gas_limit,
            to,
            value,
            access_list,
            input,
        })
    }
}
