//! Runs each transaction on the reference executor, and then the whole block on the fast one.

use std::ops::Range;
use std::sync::Arc;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEip7702, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_eips::eip2930::AccessListItem;
use alloy_eips::eip7702::Authorization;
use alloy_primitives::{Address, B256, Bytes, Signature, U256, keccak256};
use kestrel_executor::{Fast, Tuning, View};
use kestrel_protocol::log::SignedTx;
use kestrel_protocol::{Changes, Params, Position, SecretKey, VERSION};
use kestrel_rules::meter::LARGE;
use kestrel_rules::{
    AccountView, Ancestors, BlockEnv, Executed, Executor, NotExecuted, Serial, Step, Tx,
};
use kestrel_state::State;
use rand::prelude::*;

pub const PRICE: u128 = 1_000_000_000;
pub const AMPLE_GAS: u64 = 400_000;
const ROOMY: usize = 100_000;
pub const RICH: u128 = 1 << 100;

pub fn seeds(count: u64) -> Range<u64> {
    let seeds = std::env::var("KESTREL_SEEDS").unwrap_or(format!("0..{count}"));
    let (first, end) = seeds.split_once("..").expect("KESTREL_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

pub fn wallet(index: u8) -> Address {
    Address::repeat_byte(0x30 + index)
}

pub struct Twins {
    pub rng: StdRng,
    pub env: BlockEnv,
    /// How many transactions needed no EVM, as a mean over the ways in which they ran.
    pub without_evm: f64,
    /// How many had no plan or speculation that served them, where there was room for all.
    pub unplanned: u64,
    state: State,
    reference: Serial,
    /// The present block's transactions, each with what the reference made of it.
    block: Vec<(Step, String)>,
}

impl Twins {
    pub fn new(seed: u64) -> Self {
        println!("seed {seed}");
        let key = SecretKey::from(keccak256("key")).public();
        let env = BlockEnv {
            version: VERSION,
            params: Arc::new(Params::new(Address::repeat_byte(0xfe), key, key)),
            timestamp: 1,
            ancestors: Ancestors::default(),
            blocked: Default::default(),
        };
        let (rng, state) = (StdRng::seed_from_u64(seed), State::default());
        let mut twins = Self {
            rng,
            reference: reference(&state, &env),
            env,
            state,
            block: vec![],
            without_evm: 0.0,
            unplanned: 0,
        };
        (0..8).for_each(|index| twins.set(wallet(index), U256::from(RICH), &[], Vec::new()));
        twins
    }

    /// Ends the block, and writes an account before the next one.
    pub fn set(&mut self, address: Address, balance: U256, code: &[u8], slots: Vec<(U256, U256)>) {
        self.end_block();
        let nonce = self.account(address).nonce.max(u64::from(!code.is_empty()));
        let change = AccountView { nonce, balance, code_hash: keccak256(code) }.as_change(slots);
        let code = Vec::from_iter((!code.is_empty()).then(|| Bytes::copy_from_slice(code)));
        self.state = self.state.apply(&Changes { accounts: vec![(address, change)], code });
        self.reference = reference(&self.state, &self.env);
    }

    pub fn amend(&mut self, change: impl FnOnce(&mut u32, &mut Params)) {
        self.end_block();
        change(&mut self.env.version, Arc::make_mut(&mut self.env.params));
        self.reference = reference(&self.state, &self.env);
    }

    pub fn account(&self, address: Address) -> AccountView {
        self.reference.account(address)
    }

    pub fn storage(&self, address: Address, slot: U256) -> U256 {
        kestrel_rules::StateView::storage(&self.reference, address, slot)
    }

    pub fn call(&self, to: Address, value: U256, input: Vec<u8>) -> TxEip1559 {
        TxEip1559 {
            chain_id: self.env.params.chain_id,
            gas_limit: AMPLE_GAS,
            max_fee_per_gas: PRICE,
            max_priority_fee_per_gas: PRICE,
            to: to.into(),
            value,
            input: input.into(),
            ..TxEip1559::default()
        }
    }

    /// Sends `tx`, at times with another price, an access list, or about the least gas that it needs.
    pub fn send_varied(&mut self, from: Address, mut tx: TxEip1559, named: &[Address]) -> bool {
        let rng = &mut self.rng;
        tx.max_fee_per_gas += rng.random_range(0..3) * 5;
        for _ in 0..*[0, 0, 0, 0, 0, 1, 1, 2, 2, 3].choose(rng).unwrap() {
            let special = [from, *tx.to.to().unwrap(), self.env.params.operator, Address::ZERO];
            let address = match rng.random_range(0..8) {
                0 => *special.choose(rng).unwrap(),
                1 => *named.choose(rng).unwrap(),
                _ => Address::from_word(rng.random::<[u8; 32]>().into()),
            };
            let storage_keys = vec![B256::ZERO; *[0, 0, 0, 1, 1, 1, 2, 14].choose(rng).unwrap()];
            tx.access_list.0.push(AccessListItem { address, storage_keys });
        }
        if rng.random_ratio(1, 6) {
            let short = *[0, 0, 1, 1, 2, 40, 2_000].choose(rng).unwrap();
            tx.gas_limit = self.least_gas(from, &tx) - short;
        }
        self.send(from, tx)
    }

    /// The least with which it does what it would with more.
    pub fn least_gas(&mut self, from: Address, tx: &TxEip1559) -> u64 {
        let mut outcome = |gas_limit| {
            let tx = self.signed(from, TxEip1559 { gas_limit, ..tx.clone() });
            self.reference.execute(&tx, LARGE).map(|it| (it.success, it.gas_used, it.logs))
        };
        let (ample, mut short, mut enough) = (outcome(AMPLE_GAS), 20_999, AMPLE_GAS);
        while enough - short > 1 {
            let gas = short.midpoint(enough);
            *(if outcome(gas) == ample { &mut enough } else { &mut short }) = gas;
        }
        enough
    }

    /// Says whether it succeeded.
    pub fn send(&mut self, from: Address, tx: TxEip1559) -> bool {
        self.send_signed(self.signed(from, tx))
    }

    /// The authorization is void, but has its price.
    pub fn send_with_authorization(&mut self, from: Address, tx: TxEip1559) -> bool {
        let TxEip1559 { chain_id, gas_limit, max_fee_per_gas, value, input, .. } = tx;
        let authorization = Authorization { chain_id: U256::MAX, address: from, nonce: 0 };
        let tx = TxEip7702 {
            chain_id,
            nonce: self.account(from).nonce,
            gas_limit,
            max_fee_per_gas,
            max_priority_fee_per_gas: max_fee_per_gas,
            to: *tx.to.to().unwrap(),
            value,
            access_list: tx.access_list,
            authorization_list: vec![authorization.into_signed(Signature::test_signature())],
            input,
        };
        self.send_signed(self.accepted(from, tx.into_signed(Signature::test_signature()).into()))
    }

    fn send_signed(&mut self, tx: Tx) -> bool {
        let result = run(&mut self.reference, &tx);
        self.block.push((Step::Tx(Arc::new(tx)), format!("{result:?}")));
        result.is_ok_and(|executed| executed.success)
    }

    /// No executor checks a signature.
    fn signed(&self, sender: Address, tx: TxEip1559) -> Tx {
        let tx = TxEip1559 { nonce: self.account(sender).nonce, ..tx };
        self.accepted(sender, tx.into_signed(Signature::test_signature()).into())
    }

    fn accepted(&self, sender: Address, signed: TxEnvelope) -> Tx {
        let (raw, (key, origin)) = (Bytes::from(signed.encoded_2718()), Default::default());
        let signed = SignedTx { hash: keccak256(&raw), sender, key, raw, origin };
        Tx::new(Position(self.block.len() as u64), 0, signed)
    }

    /// Compares the block with no speculation, with speculation on stale states, and with threads.
    pub fn end_block(&mut self) {
        if self.block.is_empty() {
            return;
        }
        let (block, after) =
            (std::mem::take(&mut self.block), self.state.apply(&self.reference.changes()));
        let steps = Vec::from_iter(block.iter().map(|(step, _)| step));
        let mut ways =
            [(false, false, false), (true, true, true), (true, true, false), (true, false, false)];
        ways.shuffle(&mut self.rng);
        for (is_hinted, always_speculates, has_room) in ways {
            let batch_steps = *[3, 16, 64].choose(&mut self.rng).unwrap();
            let tuning = Tuning {
                layer_entries: if has_room {
                    ROOMY
                } else {
                    *[8, 300, ROOMY].choose(&mut self.rng).unwrap()
                },
                batch_steps,
                steps_ahead: 4 * batch_steps,
                always_speculates,
                price_of_learning: 0,
            };
            let mut fast = Fast::new(Arc::new(self.state.clone().into()), self.env.clone(), tuning);
            let (mut snapshots, watched) =
                (Vec::new(), [wallet(0), wallet(5), self.env.params.operator]);
            for (index, (step, expected)) in block.iter().enumerate() {
                let tx = step.tx().unwrap();
                if is_hinted {
                    fast.hint(tx.position, &steps[index..]);
                }
                let result = fast.execute(tx, LARGE);
                // A transaction may wait for its answer while the state so far is hashed, or read.
                if !has_room && self.rng.random_ratio(1, 100) {
                    fast.unhashed();
                }
                if self.rng.random_ratio(1, 30) {
                    let snapshot = fast.snapshot().in_block(self.env.clone());
                    snapshots.push((snapshot, watched.map(|it| fast.account(it))));
                }
                let result = format!("{:?}", result.inspect(|_| fast.commit()));
                assert_eq!(result, *expected, "{tuning:?}, {}: {:?}", tx.sender, tx.envelope());
            }
            for (snapshot, expected) in snapshots {
                assert_eq!(
                    watched.map(|it| kestrel_rules::StateView::account(&snapshot, it)),
                    expected
                );
            }
            self.unplanned += if has_room { block.len() as u64 - fast.as_planned() } else { 0 };
            self.without_evm += fast.without_evm() as f64 / ways.len() as f64;
            assert_eq!(fast.unhashed().state().root(), after.root(), "{tuning:?}");
        }
        self.env.timestamp += self.rng.random_range(0..3);
        self.env.ancestors.number += 1;
        (self.reference, self.state) = (reference(&after, &self.env), after);
    }
}

fn reference(state: &State, env: &BlockEnv) -> Serial {
    Serial::new(Arc::new(View::from(state.clone()).in_block(env.clone())), env.clone())
}

fn run(executor: &mut impl Executor, tx: &Tx) -> Result<Executed, NotExecuted> {
    executor.execute(tx, LARGE).inspect(|_| executor.commit())
}
