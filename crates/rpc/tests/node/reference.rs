//! A chain of random traffic, and what the reference executor says of each moment in it.

use std::{collections::BTreeSet, sync::Arc};

use alloy_consensus::Transaction;
use alloy_primitives::{Address, B256, U256};
use kestrel_chain::{
    Block, CallError, CallRequest, Rerun, StateView, Tracer, Tx, genesis_block, state_at_opening,
    testing::{CONTRACTS, Collisions, contract},
    token_balance_slot,
};
use kestrel_protocol::{Reason, genesis::BulkWallets};
use kestrel_rules::{Executor, Serial};
use rand::prelude::*;
use serde_json::{Value, from_value, json};

use crate::world::{Rpc, World, hex};

pub struct RandomChain {
    pub world: World,
    traffic: Collisions,
    /// From block 0 on.
    pub blocks: Vec<Arc<Block>>,
}

impl RandomChain {
    pub async fn new(seed: u64) -> Self {
        let mut traffic = Collisions::new(seed);
        let (mut genesis, funded) = traffic.genesis();
        let block = Arc::new(genesis_block(&genesis, &funded).unwrap());
        genesis.hash = block.hash();
        Self {
            world: World::of(&genesis, block.clone(), &funded).await,
            traffic,
            blocks: vec![block],
        }
    }

    /// Commits `count` blocks of about `txs` transactions. One leg in four is denied.
    pub fn grow(&mut self, count: usize, txs: usize) {
        let mut stores = self.world.stores();
        for _ in 0..count {
            for _ in 0..self.traffic.rng.random_range(0..=2 * txs) {
                let tx = self.traffic.next_tx(stores.builder().pending());
                if self.traffic.rng.random_ratio(1, 4) {
                    stores.deny(tx.hash, Reason::AllocationRevoked);
                }
                stores.append(tx);
            }
            let tip = stores.propose();
            self.blocks.extend(stores.builder().branch().iter().map(|it| it.block.clone()));
            stores.commit(&tip);
        }
    }

    pub fn head(&self) -> u64 {
        self.blocks.len() as u64 - 1
    }

    pub async fn launch(&self, name: &str) -> Rpc {
        let mut node = self.world.open(name).await;
        (node.keeps_past_state, node.keeps_wallet_index) = (true, true);
        self.world.run(node).ready().await
    }

    /// Waits until `rpc` has recorded every block.
    pub async fn until_recorded(&self, rpc: &Rpc) {
        let is_all = |page: &Value| page["throughBlock"] == hex(self.head());
        rpc.wait_for("kestrel_getTransfers", json!([{ "address": Address::ZERO }]), is_all).await;
        rpc.wait_for("eth_getBalance", json!([Address::ZERO, "0x0"]), |_| true).await;
    }

    /// Finalizes a block of which `rpc` writes a checkpoint.
    pub async fn checkpoint(&mut self, rpc: &Rpc) {
        self.world.checkpoint(rpc).await;
        self.blocks.push(self.world.stores().tip());
    }

    /// Every address that has sent or been sent a transaction, and the operator.
    pub fn addresses(&self) -> BTreeSet<Address> {
        let txs = self.blocks.iter().flat_map(|block| &block.txs);
        let parties = txs.flat_map(|tx| [Some(tx.sender), tx.envelope().unwrap().to()]);
        parties.flatten().chain([self.blocks[0].params.operator]).collect()
    }

    /// Compares these blocks' states, calls and traces with the reference executor's.
    pub async fn check(&self, rpc: &Rpc, numbers: impl IntoIterator<Item = u64>) {
        let addresses = self.addresses();
        for number in numbers {
            let (parent, block) =
                (&self.blocks[number as usize - 1], &self.blocks[number as usize]);
            let opening = Arc::new(state_at_opening(parent, block));
            let (mut serial, mut questions) =
                (Serial::new(opening, block.env().clone()), Vec::new());
            let mut traces = Vec::new();
            for (index, tx) in (0..).zip(&block.txs) {
                let options = tracer_options(index + number as u32);
                let expected = trace(&serial, tx, (block.hash(), index), &options);
                questions.push(("debug_traceTransaction", json!([tx.hash, options]), expected));
                let result = trace(&serial, tx, (block.hash(), index), &tracer_options(0));
                let executed = serial.execute(tx, u64::MAX).unwrap();
                assert_eq!(result["callTracer"]["gasUsed"], hex(executed.gas_used));
                assert_eq!(result["callTracer"]["error"].is_null(), executed.success);
                traces.push(json!({ "txHash": tx.hash, "result": result }));
                serial.commit();
            }
            let whole = json!([hex(number), tracer_options(0)]);
            questions.push(("debug_traceBlockByNumber", whole, traces.into()));
            block.withdrawal.iter().for_each(|it| serial.credit(it.address, it.amount_wei()));
            assert_eq!(parent.state.apply(&serial.changes()).root(), block.header.state_root);
            questions.extend(about_state(&serial, &addresses));
            questions.extend(block.txs.iter().map(|tx| repeated_as_call(&serial, tx)));
            ask_all(rpc, questions).await;
        }
    }
}

/// A method, its parameters and the right answer. For an error that is its message.
type Question = (&'static str, Value, Value);

async fn ask_all(rpc: &Rpc, questions: Vec<Question>) {
    for some in questions.chunks(64) {
        let calls =
            some.iter().enumerate().map(|(id, it)| crate::world::request(id, it.0, it.1.clone()));
        let replies = rpc.post(Value::from_iter(calls).to_string()).await;
        assert_eq!(replies.as_array().unwrap().len(), some.len());
        for ((method, params, expected), reply) in some.iter().zip(replies.as_array().unwrap()) {
            let answer = reply.get("result").unwrap_or(&reply["error"]["message"]);
            assert_eq!(answer, expected, "{method} {params}");
        }
    }
}

fn tracer_options(choice: u32) -> Value {
    match choice % 4 {
        0 => {
            let (calls, diff) = (json!({ "withLog": true }), json!({ "diffMode": true }));
            let both = json!({ "callTracer": calls, "prestateTracer": diff });
            json!({ "tracer": "muxTracer", "tracerConfig": both })
        }
        1 => json!({ "tracer": "prestateTracer" }),
        2 => json!({ "tracer": "flatCallTracer" }),
        _ => json!({ "limit": 200 }),
    }
}

fn trace(state: &Serial, tx: &Tx, place: (B256, u32), options: &Value) -> Value {
    let tracer = Tracer::new(&from_value(options.clone()).unwrap(), usize::MAX).unwrap();
    json!(Rerun::new(state).trace((tx.hash, tx.sender, &tx.raw), true, place, tracer).unwrap().0)
}

fn about_state(state: &Serial, addresses: &BTreeSet<Address>) -> Vec<Question> {
    let (block, mut questions) = (hex(state.number()), Vec::new());
    let contracts =
        (0..CONTRACTS).flat_map(|at| (0..20).map(move |it| (contract(at), U256::from(it))));
    let tokens = addresses.iter().map(|it| (BulkWallets::TOKEN, token_balance_slot(*it)));
    for (at, slot) in contracts.chain(tokens) {
        let value = json!(B256::from(state.storage(at, slot)));
        questions.push(("eth_getStorageAt", json!([at, slot, block]), value));
    }
    for &at in addresses {
        let account = StateView::account(state, at);
        questions.extend([
            ("eth_getBalance", json!([at, block]), json!(account.balance)),
            ("eth_getTransactionCount", json!([at, block]), hex(account.nonce)),
            ("eth_getCode", json!([at, block]), json!(state.code(at))),
        ]);
    }
    questions
}

/// The random contracts return a hash of all that they read, the block's fields among it.
fn repeated_as_call(state: &Serial, tx: &Tx) -> Question {
    let (from, envelope) = (tx.sender, tx.envelope().unwrap());
    let (to, data) = (envelope.to(), envelope.input().clone());
    let params =
        json!([{ "from": from, "to": to, "data": data, "gas": hex(900_000) }, hex(state.number())]);
    let request = CallRequest { from, to, data, gas: Some(900_000), ..CallRequest::default() };
    let called = kestrel_chain::call(&state.env().params, state, &request);
    (
        "eth_call",
        params,
        called.map_or_else(|it: CallError| json!(it.to_string()), |it| json!(it.output)),
    )
}
