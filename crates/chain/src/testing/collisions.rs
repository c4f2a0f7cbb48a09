//! Seeded transactions of every type that collide all the time, on random contracts.

use alloy_consensus::{TxEip1559, TxEip2930, TxEip7702, TxLegacy};
use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_eips::eip7702::{Authorization, SignedAuthorization};
use alloy_primitives::{Address, B256, TxKind, U256};
use kestrel_protocol::genesis::GenesisAccount;
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{Genesis, gateway};
use rand::prelude::*;

use super::programs::{CONTRACTS, PROGRAMS, SALTS, contract, creations, random_contract};
use super::{LIVE, REVOKED, Wallet, unsigned};
use crate::PendingBlock;

/// So many wallets send most of the traffic that is hot.
const HOT_WALLETS: usize = 12;

pub struct Collisions {
    pub rng: StdRng,
    wallets: Vec<Wallet>,
    /// Addresses that contracts create, and others that are special.
    places: Vec<Address>,
    /// The shares of choices that are hot, and of nonces that are not the next.
    hot: f64,
    skewed: f64,
    /// How often each kind of transaction comes.
    weights: [u32; 7],
}

impl Collisions {
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut places = Vec::from([0, 1, 2, 3, 4, 0x12].map(Address::with_last_byte));
        for (code, creator) in
            creations().iter().flat_map(|it| (0..CONTRACTS).map(move |at| (it, at)))
        {
            let create =
                |salt| contract(creator).create2_from_code(B256::with_last_byte(salt), code);
            places.extend((0..SALTS).map(create));
        }
        places.extend([gateway::ADDRESS; 4]);
        Self {
            wallets: (0..*[40, 150, 400].choose(&mut rng).unwrap()).map(Wallet::new).collect(),
            places,
            hot: *[0.02, 0.15, 0.5].choose(&mut rng).unwrap(),
            skewed: *[0.02, 0.1, 0.3].choose(&mut rng).unwrap(),
            weights: [30, 40, 40, 20, 10, 5, 3].map(|most| rng.random_range(1..=most)),
            rng,
        }
    }

    /// One wallet in ten starts with nothing. The operator may be a wallet or a contract.
    pub fn genesis(&mut self) -> (Genesis, Vec<Address>) {
        let (rng, wallets) = (&mut self.rng, &self.wallets);
        let funded = wallets.iter().enumerate().filter(|(index, _)| index % 10 != 3);
        let funded = Vec::from_iter(funded.map(|(_, wallet)| wallet.address));
        let mut params = super::params();
        let operators = [params.operator, wallets[1].address, wallets[3].address, contract(0)];
        params.operator = *operators.choose(rng).unwrap();
        params.limits.tx_legs = *[64, 64, 1, 2].choose(rng).unwrap();
        if rng.random_ratio(1, 4) {
            params.limits.block_gas = params.limits.tx_gas + 8_000_000;
        }
        self.places.extend([params.operator; 12]);
        let (mut genesis, _) = super::genesis(params, &funded);
        genesis.wallets.as_mut().unwrap().token_balance = U256::from(10);
        for index in 0..CONTRACTS {
            let ones = (0..20).step_by(2).map(|at| (B256::with_last_byte(at), U256::ONE.into()));
            let (balance, code) = (U256::from(100_000), random_contract(rng).into());
            let account = GenesisAccount { balance, code, storage: ones.collect() };
            genesis.accounts.insert(contract(index), account);
        }
        (genesis, funded)
    }

    fn wallet(&mut self) -> Wallet {
        let count = if self.rng.random_bool(self.hot) { HOT_WALLETS } else { self.wallets.len() };
        self.wallets[self.rng.random_range(0..count)]
    }

    fn contract(&mut self) -> Address {
        contract(self.rng.random_range(0..CONTRACTS))
    }

    fn address(&mut self, pending: &PendingBlock) -> Address {
        match self.rng.random_range(0..12) {
            0..5 => self.wallet().address,
            5 | 6 => self.contract(),
            7 => Address::repeat_byte(self.rng.random_range(0x10..0x40)),
            8 => {
                let creator = self.contract();
                creator.create(pending.nonce(creator) + self.rng.random_range(0..3) - 1)
            }
            _ => *self.places.choose(&mut self.rng).unwrap(),
        }
    }

    fn nonce(&mut self, wallet: Wallet, pending: &PendingBlock) -> u64 {
        let skew = *[-1, 1, 1, 1, 2].choose(&mut self.rng).unwrap();
        let skew = if self.rng.random_bool(self.skewed) { skew } else { 0 };
        pending.nonce(wallet.address).saturating_add_signed(skew)
    }

    pub fn next_tx(&mut self, pending: &PendingBlock) -> SignedTx {
        let from = self.wallet();
        let (nonce, [to, other]) =
            (self.nonce(from, pending), [(); 2].map(|()| self.address(pending)));
        let rng = &mut self.rng;
        let programs = [(); 3].map(|()| rng.random_range(1..=PROGRAMS));
        let number = B256::with_last_byte(
            rng.random::<u8>() >> if rng.random_bool(self.hot) { 6 } else { 0 },
        );
        let input = [B256::left_padding_from(&programs), to.into_word(), other.into_word(), number];
        let (input, small) = (input.concat(), rng.random_range(0..7u128).saturating_sub(3));
        let kind = *[0, 1, 2, 3, 4, 5, 6].choose_weighted(rng, |kind| self.weights[*kind]).unwrap();
        let tx = match kind {
            0 => {
                let balance = pending.account(from.address).balance.to::<u128>();
                let value = *[small, small, 10u128.pow(16), balance / 2].choose(rng).unwrap();
                unsigned(nonce, to.into(), value, Vec::new())
            }
            1 => return from.pay_token(nonce, to, rng.random_range(0..8)),
            2 => unsigned(nonce, self.contract().into(), small, input),
            3 => unsigned(nonce, self.address(pending).into(), small, input),
            4 => return self.delegate(from, unsigned(nonce, to.into(), small, input), pending),
            5 if rng.random() => return from.claim(nonce, number, 10u128.pow(15)),
            5 => {
                let allocation = *[LIVE, LIVE, REVOKED].choose(rng).unwrap();
                return from.withdraw(nonce, number, allocation, "bank-02", small);
            }
            _ => unsigned(nonce, TxKind::Create, small, creations().choose(rng).unwrap().clone()),
        };
        self.sign_as_any_type(from, tx, [to, other])
    }

    fn sign_as_any_type(&mut self, from: Wallet, tx: TxEip1559, named: [Address; 2]) -> SignedTx {
        let (rng, TxEip1559 { chain_id, nonce, to, value, .. }) = (&mut self.rng, tx.clone());
        let gas_limit = *[120_000, 300_000, 500_000, 900_000].choose(rng).unwrap();
        let gas_price = tx.max_fee_per_gas + rng.random_range(0..4);
        let item = |address| AccessListItem { address, storage_keys: vec![B256::ZERO] };
        let listed = named.into_iter().filter(|_| rng.random_ratio(1, 8));
        let (access_list, input) = (AccessList(listed.map(item).collect()), tx.input.clone());
        match rng.random_range(0..4) {
            0 => {
                let chain_id = Some(chain_id);
                from.sign(TxLegacy { chain_id, nonce, gas_price, gas_limit, to, value, input })
            }
            1 => from.sign(TxEip2930 {
                chain_id,
                nonce,
                gas_price,
                gas_limit,
                to,
                value,
                access_list,
                input,
            }),
            _ => {
                let max_fee_per_gas = gas_price + rng.random_range(0..2) * 1000;
                from.sign(TxEip1559 { gas_limit, max_fee_per_gas, access_list, ..tx })
            }
        }
    }

    /// Sets, replaces or clears some wallets' code, the sender's own among them, and may call one.
    fn delegate(&mut self, from: Wallet, tx: TxEip1559, pending: &PendingBlock) -> SignedTx {
        let (mut to, mut signers) = (*tx.to.to().unwrap(), vec![from.address]);
        let mut authorization_list = Vec::<SignedAuthorization>::new();
        for _ in 0..self.rng.random_range(1..4) {
            let signer = if self.rng.random_ratio(1, 4) { from } else { self.wallet() };
            let earlier = signers.iter().filter(|earlier| **earlier == signer.address).count();
            let nonce = self.nonce(signer, pending) + earlier as u64;
            let targets = [Address::ZERO, self.address(pending), self.contract(), self.contract()];
            let address = *targets.choose(&mut self.rng).unwrap();
            let chain_id = U256::from(*[0, 1, 7447, 7447, 7447].choose(&mut self.rng).unwrap());
            let authorization = Authorization { chain_id, address, nonce };
            let signature = signer.sign_hash(authorization.signature_hash());
            authorization_list.push(authorization.into_signed(signature));
            signers.push(signer.address);
            to = if self.rng.random() { signer.address } else { to };
        }
        from.sign(TxEip7702 {
            chain_id: tx.chain_id,
            nonce: tx.nonce,
            gas_limit: tx.gas_limit,
            max_fee_per_gas: tx.max_fee_per_gas,
            max_priority_fee_per_gas: tx.max_priority_fee_per_gas,
            to,
            value: tx.value,
            access_list: tx.access_list,
            authorization_list,
            input: tx.input,
        })
    }
}
