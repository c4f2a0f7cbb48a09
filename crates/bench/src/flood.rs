//! Ill-behaved clients, played beside the load to show that they cost other wallets nothing.
//!
//! They use wallets outside the population and pay nobody in it, so its books still reconcile.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, TxKind, U64, U256, hex};
use alloy_sol_types::SolCall;
use futures::future::join_all;
use jsonrpsee::{client_transport::ws::WsTransportClientBuilder, core::client::TransportSenderT};
use kestrel_protocol::{gateway, genesis::Limits};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{MissedTickBehavior, sleep};

use crate::{
    client::Api,
    history::Setting,
    play::{Signer, dev_address},
};

const BATCHES_PER_S: u32 = 50;
const TIMEOUT: Duration = Duration::from_secs(2);
/// The stalled subscriber comes back this often, in case it was dropped.
const STALL: Duration = Duration::from_secs(20);
/// No cluster funds the development wallets from this one on.
const FIRST_UNFUNDED: u64 = 1 << 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, clap::ValueEnum)]
#[strum(serialize_all = "kebab-case")]
pub enum Abuse {
    /// Withdrawals from allocations that do not exist, all at the wallet's next nonce
    BadLegs,
    /// Transactions that loop until they have burnt the most gas allowed
    MaxGas,
    /// Nonces whose predecessor never comes
    NonceGaps,
    /// A new key with no funds for each transaction
    Unfunded,
    /// Subscriptions to everything, on connections that are never read
    StalledSubscriber,
}

#[derive(Clone, Debug, Default)]
pub struct Flood {
    pub abuses: Vec<Abuse>,
    /// Transactions a second, for each abuse.
    pub per_s: u32,
}

/// How often each answer came.
pub type Counts = Arc<Mutex<BTreeMap<String, u64>>>;

impl Flood {
    /// How many funded wallets it needs after the population's.
    pub fn wallets(&self) -> u32 {
        self.abuses.len() as u32
    }

    /// Floods until it is dropped.
    pub async fn play(self, api: Api, setting: Setting, first_wallet: u32, counts: Counts) {
        let signer = Signer::default();
        let floods = (u64::from(first_wallet)..).zip(self.abuses).map(|(wallet, abuse)| {
            Flooder {
                api: &api,
                setting: &setting,
                signer: &signer,
                counts: &counts,
                abuse,
                wallet,
            }
            .play(self.per_s)
        });
        join_all(floods).await;
    }
}

struct Flooder<'a> {
    api: &'a Api,
    setting: &'a Setting,
    signer: &'a Signer,
    counts: &'a Counts,
    abuse: Abuse,
    wallet: u64,
}

impl Flooder<'_> {
    fn count(&self, answer: &str) {
        *self.counts.lock().entry(format!("flood of {}: {answer}", self.abuse)).or_default() += 1;
    }

    async fn play(self, per_s: u32) {
        if self.abuse == Abuse::StalledSubscriber {
            return self.stall().await;
        }
        let whose = json!([dev_address(self.wallet), "pending"]);
        let Ok(nonce) = self.api.rpc.read::<U64>(None, "eth_getTransactionCount", whose).await
        else {
            return self.count("could not start");
        };
        let (mut nonce, mut serial) = (nonce.to(), 0);
        let mut beat = tokio::time::interval(Duration::from_secs(1) / BATCHES_PER_S);
        beat.set_missed_tick_behavior(MissedTickBehavior::Burst);
        for turn in 1.. {
            beat.tick().await;
            let size = turn * u64::from(per_s) / u64::from(BATCHES_PER_S) - serial;
            let batch = (0..size).map(|index| self.call(index, serial + index, nonce));
            let accepted = self.send(turn as usize, batch.collect()).await;
            serial += size;
            if self.abuse == Abuse::MaxGas {
                nonce += accepted;
            }
        }
    }

    fn call(&self, index: u64, serial: u64, nonce: u64) -> Value {
        let unique = B256::from(U256::from(self.setting.run_id) << 128 | U256::from(serial));
        let mut wallet = self.wallet;
        let mut tx = TxEip1559 {
            chain_id: self.setting.chain_id,
            nonce,
            gas_limit: 100_000,
            max_fee_per_gas: self.setting.gas_price.into(),
            max_priority_fee_per_gas: self.setting.gas_price.into(),
            to: Address::repeat_byte(0xde).into(),
            input: unique.into(),
            ..Default::default()
        };
        match self.abuse {
            Abuse::BadLegs => {
                let recipient = self.setting.banks[0].clone();
                let call =
                    gateway::withdrawCall { reference_: unique, allocation: unique, recipient };
                (tx.to, tx.value, tx.input) =
                    (gateway::ADDRESS.into(), U256::ONE, call.abi_encode().into());
            }
            Abuse::MaxGas => {
                let jump_to_itself = hex!("5b5f56");
                (tx.to, tx.input) = (TxKind::Create, jump_to_itself.into());
                (tx.gas_limit, tx.nonce) = (Limits::default().tx_gas, nonce + index);
            }
            Abuse::NonceGaps => tx.nonce += 1 + serial,
            Abuse::Unfunded | Abuse::StalledSubscriber => wallet = FIRST_UNFUNDED + serial,
        }
        let mut raw = Vec::new();
        self.signer.sign(wallet, &tx, &mut raw);
        let params = [hex::encode_prefixed(raw)];
        json!({"jsonrpc": "2.0", "id": index, "method": "eth_sendRawTransaction", "params": params})
    }

    /// Returns how many at the start of the batch were accepted.
    async fn send(&self, turn: usize, batch: Vec<Value>) -> u64 {
        let (node, calls) = (turn % self.api.rpc.count(), batch.len());
        if calls == 0 {
            return 0;
        }
        let body = Value::Array(batch).to_string().into();
        let Ok(replies) = self.api.rpc.post::<B256>(node, None, (body, calls), TIMEOUT).await
        else {
            self.count("a batch got no answer");
            return 0;
        };
        for reply in &replies {
            self.count(
                reply.error.as_ref().map_or("accepted", |e| e.reason().unwrap_or("an error")),
            );
        }
        let refused = replies.iter().filter(|reply| reply.error.is_some());
        refused.map(|reply| reply.id.into()).min().unwrap_or(calls as u64)
    }

    async fn stall(&self) {
        loop {
            let mut unread = Vec::new();
            for node in 0..self.api.rpc.count().min(3) {
                let subscribed = tokio::time::timeout(TIMEOUT, self.subscribe(node)).await;
                let connection = subscribed.ok().and_then(Result::ok);
                self.count(if connection.is_some() { "connected" } else { "could not connect" });
                unread.push(connection);
            }
            sleep(STALL).await;
        }
    }

    async fn subscribe(&self, node: usize) -> anyhow::Result<impl Send + use<>> {
        let transport =
            WsTransportClientBuilder::default().with_custom_cert_store(self.api.tls.clone());
        let (mut sender, receiver) = transport.build(self.api.rpc.ws_url(node).parse()?).await?;
        let everything = [json!(["outcomes", {}]), json!(["transactionStatus", {}])];
        for (id, params) in everything.iter().cycle().take(8).enumerate() {
            let call = json!({"jsonrpc": "2.0", "id": id, "method": "kestrel_subscribe", "params": params});
            sender.send(call.to_string()).await?;
        }
        Ok((sender, receiver))
    }
}
