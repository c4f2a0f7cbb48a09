//! Seeded traffic of every kind that execution treats differently.

use alloy_consensus::{TxEip1559, TxEip2930, TxLegacy};
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, B256, U256};
use alloy_sol_types::SolCall;
use kestrel_chain::testing::{BALANCE, OPERATOR, Then, Wallet, unsigned};
use kestrel_chain::{PendingBlock, Step, next_cut_ms};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::payout::{self, RefFrom};
use kestrel_protocol::{Amount, Answer, Question, gateway};
use rand::prelude::*;

use crate::harness::{Harness, LIVE, REVOKED, WALLETS};
use crate::probe;

/// An address with no account, to begin with.
pub const STRANGER: Address = Address::repeat_byte(0x51);
const SHA256_PRECOMPILE: Address = Address::with_last_byte(2);

pub struct Traffic {
    pub rng: StdRng,
    /// How many rounds a looping transaction may make.
    pub rounds: &'static [u32],
    probe: Address,
    wallets: Vec<Wallet>,
    sent: Vec<SignedTx>,
}

impl Traffic {
    /// Starts by deploying the probe.
    pub fn new(seed: u64, chain: &mut Harness) -> Self {
        chain.send(WALLETS[0].sign(probe::deploy(0)));
        Self {
            rng: StdRng::seed_from_u64(seed),
            rounds: &[500, 9_000, 20_000, 300_000],
            probe: WALLETS[0].address.create(0),
            wallets: chain.wallets.clone(),
            sent: Vec::new(),
        }
    }

    /// The few addresses that the traffic pays, so that its transactions often conflict.
    pub fn payees(&self) -> Vec<Address> {
        let others =
            [OPERATOR, STRANGER, SHA256_PRECOMPILE, gateway::ADDRESS, payout::ADDRESS, self.probe];
        WALLETS.iter().map(|wallet| wallet.address).chain(others).collect()
    }

    /// Appends `count` transactions, some of them copies, with other records among them, and then
    /// a cut.
    pub fn play(&mut self, chain: &mut Harness, count: usize) {
        let mut pending = chain.pending();
        let no_end = Answer::End { end_ms: u64::MAX, amendment: None };
        for _ in 0..count {
            chain.run(&mut pending, usize::MAX, |_, question| match question {
                Question::Open { .. } => Some(no_end.clone()),
                _ => Some(chain.answer(question)),
            });
            let copy = self.sent.iter().nth_back(self.rng.random_range(0..20)).cloned();
            let tx = copy.filter(|_| self.rng.random_bool(0.15));
            let tx = tx.unwrap_or_else(|| self.next_tx(&pending));
            self.sent.push(tx.clone());
            chain.send(tx);
            let timestamp_ms = chain.log.now_ms;
            match self.rng.random_range(0..40) {
                0..3 => chain.log.steps.push(Step::Control { timestamp_ms }),
                3 => chain.log.steps.push(Step::Void { timestamp_ms }),
                4 => (0..self.rng.random_range(1..10)).for_each(|_| chain.cut()),
                _ => {
                    let last_ms = next_cut_ms(&chain.params, timestamp_ms) - 1;
                    chain.log.now_ms = last_ms.min(timestamp_ms + self.rng.random_range(0..100));
                }
            }
        }
        chain.cut();
    }

    fn next_tx(&mut self, pending: &PendingBlock) -> SignedTx {
        let wallet = *self.wallets.choose(&mut self.rng).unwrap();
        let skew = *[0, 0, 0, 0, 0, 0, 0, 1, 1, 2, -1].choose(&mut self.rng).unwrap();
        let nonce = pending.nonce(wallet.address).saturating_add_signed(skew);
        let to = *self.payees().choose(&mut self.rng).unwrap();
        let amount = *[0, 1, 999, 54_321, 7_000_000, BALANCE * 2].choose(&mut self.rng).unwrap();
        let id = B256::with_last_byte(self.rng.random_range(0..32));
        let allocation = self.allocation();
        match self.rng.random_range(0..22) {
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
            14 | 15 => self.pay_out(wallet, nonce, id, amount),
            16 => {
                let call = gateway::withdrawForCall {
                    reference_: id,
                    allocation,
                    recipient: "bank-02".into(),
                    paymentReference: "invoice 7".into(),
                    beneficiary: "A. Customer".into(),
                };
                wallet.sign(unsigned(nonce, gateway::ADDRESS.into(), amount, call.abi_encode()))
            }
            17 => {
                let call =
                    gateway::claimForCall { deposit: id, amount: U256::from(amount), wallet: to };
                wallet.sign(unsigned(nonce, gateway::ADDRESS.into(), 0, call.abi_encode()))
            }
            20 | 21 => {
                let rounds = *self.rounds.choose(&mut self.rng).unwrap();
                let then = [Then::Stop, Then::Withdraw(allocation), Then::Pay(1, STRANGER)];
                match then.get(self.rng.random_range(0..4)) {
                    Some(then) => wallet.heavy(nonce, rounds, *then),
                    None => wallet.heavy_in_odd_blocks(nonce, rounds),
                }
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

    /// A leg whose ID, allocation and amount may all depend on the calls before it.
    fn pay_out(&mut self, wallet: Wallet, nonce: u64, reference: B256, amount: Amount) -> SignedTx {
        use RefFrom::{BlockNumber, Caller, CallerIfEven, Counter};
        let call = payout::payCall {
            from: *[Caller, Counter, BlockNumber, CallerIfEven].choose(&mut self.rng).unwrap(),
            reference_: reference,
            allocations: vec![self.allocation(), self.allocation()],
            recipient: "bank-02".into(),
            spread: U256::from(self.rng.random_range(0..3)),
        };
        wallet.sign(unsigned(nonce, payout::ADDRESS.into(), amount, call.abi_encode()))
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
