//! Ill-behaved clients, played beside the load to show that they cost other wallets nothing.
//!
//! They use wallets outside the population and pay nobody in it, so its books still reconcile.

mod allocations;
mod bulk;
mod bystander;
mod heavy;
mod ports;
mod reads;
mod tokens;

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, TxKind, U64, U256, hex};
use alloy_sol_types::SolCall;
use anyhow::{Context, ensure};
use futures::{FutureExt, Stream, StreamExt, stream};
use jsonrpsee::{client_transport::ws::WsTransportClientBuilder, core::client::TransportSenderT};
use kestrel_node::cluster::Cluster;
use kestrel_protocol::{gateway, genesis::Limits};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::{task::JoinSet, time::sleep};

use crate::{
    client::{Api, Reply},
    history::{Clock, Setting},
    play::{Signer, dev_address},
    workload::{Abuse, HeavyFlood},
};

const BATCHES_PER_S: u32 = 50;
const TIMEOUT: Duration = Duration::from_secs(2);
/// The stalled subscriber comes back this often, in case it was dropped.
const STALL: Duration = Duration::from_secs(20);
const EMITTERS_PER_MINUTE: u32 = 15;
/// Code that jumps to itself.
const ENDLESS_LOOP: [u8; 3] = hex!("5b5f56");
/// No cluster funds the development wallets from this one on.
const FIRST_UNFUNDED: u64 = 1 << 40;
const UNANSWERED: &str = "a batch got no answer";

#[derive(Clone, Debug, Default)]
pub struct Flood {
    pub abuses: Vec<Abuse>,
    /// Transactions a second, for each abuse.
    pub per_s: u32,
    pub heavy: HeavyFlood,
}

/// How often each answer came.
pub type Counts = Arc<Mutex<BTreeMap<String, u64>>>;

impl Flood {
    /// How many funded wallets it needs after the population's.
    pub fn wallets(&self) -> u32 {
        self.abuses.iter().map(|abuse| abuse.wallets(self.per_s, self.heavy)).sum()
    }

    /// Whether it may be dropped. An honest bank's payments have an end to wait for, and a flood of
    /// sends has shown nothing until a node has answered one.
    pub(crate) fn may_stop(&self, counts: &Counts) -> bool {
        use Abuse::{BadLegs, MaxGas, NonceGaps, Payouts, Payroll, Unfunded};
        let counts = counts.lock();
        self.abuses.iter().all(|abuse| {
            let prefix = format!("flood of {abuse}: ");
            let mut answers = counts.keys().filter_map(|note| note.strip_prefix(&prefix));
            match abuse {
                Payouts | Payroll => answers.any(|answer| answer == "ended"),
                BadLegs | MaxGas | NonceGaps | Unfunded if self.per_s > 0 => {
                    answers.any(|answer| answer != UNANSWERED)
                }
                _ => true,
            }
        })
    }

    /// How many banks it needs after the population's.
    pub fn banks(&self) -> u32 {
        if self.abuses.contains(&Abuse::ManyAllocations) { 2 } else { 0 }
    }

    /// A flood that takes a port's connections, memory or threads is only for this machine's nodes.
    pub(crate) fn check(&self, cluster: &Cluster) -> anyhow::Result<()> {
        use Abuse::{BadLegs, MaxGas, NonceGaps, StalledSubscriber, Unfunded};
        let is_mild =
            |it: &&Abuse| matches!(it, BadLegs | MaxGas | NonceGaps | Unfunded | StalledSubscriber);
        if let Some(abuse) = self.abuses.iter().find(|abuse| !is_mild(abuse)) {
            let is_local =
                cluster.rpc.iter().chain(&cluster.ledger).all(|it| ports::loopback(it).is_some());
            ensure!(is_local, "the flood {abuse} is only for a cluster at http://127.0.0.1");
        }
        Ok(())
    }

    /// Floods a cluster with no load beside it, from its last development wallets, until it is dropped.
    pub async fn play_alone(self, cluster: Cluster, counts: Counts) -> anyhow::Result<()> {
        self.check(&cluster)?;
        let first_wallet = cluster.wallets.checked_sub(self.wallets().into());
        let first_wallet = first_wallet.context("the cluster funds too few wallets")?;
        let api = Api::new(cluster, Clock::start())?;
        let setting = api.setting().await?;
        self.play(api, setting, first_wallet.try_into()?, counts).await;
        Ok(())
    }

    /// Floods until it is dropped.
    pub async fn play(self, api: Api, setting: Setting, first_wallet: u32, counts: Counts) {
        let (shared, per_s) = (Arc::new((api, setting, Signer::default(), counts)), self.per_s);
        let (mut floods, mut next_wallet) = (JoinSet::new(), u64::from(first_wallet));
        let heavy = self.heavy;
        for abuse in self.abuses {
            let (shared, wallet) = (shared.clone(), next_wallet);
            next_wallet += u64::from(abuse.wallets(per_s, heavy));
            floods.spawn(async move {
                let (api, setting, signer, counts) = &*shared;
                Flooder { api, setting, signer, counts, abuse, wallet, per_s, heavy }.play().await;
            });
        }
        floods.join_all().await;
    }
}

/// Each turn when it is due, with the serial numbers of its transactions.
fn beats(per_minute: u32) -> impl Stream<Item = (u64, Range<u64>)> {
    let sent =
        move |turns: u64| (turns * u64::from(per_minute)).div_ceil(60 * u64::from(BATCHES_PER_S));
    let beat = tokio::time::interval(Duration::from_secs(1) / BATCHES_PER_S);
    stream::unfold((beat, 0), move |(mut beat, turn)| async move {
        beat.tick().await;
        Some(((turn, sent(turn)..sent(turn + 1)), (beat, turn + 1)))
    })
}

struct Flooder<'a> {
    api: &'a Api,
    setting: &'a Setting,
    signer: &'a Signer,
    counts: &'a Counts,
    abuse: Abuse,
    /// The first of its wallets.
    wallet: u64,
    per_s: u32,
    heavy: HeavyFlood,
}

impl Flooder<'_> {
    fn count(&self, answer: &str) {
        *self.counts.lock().entry(format!("flood of {}: {answer}", self.abuse)).or_default() += 1;
    }

    fn count_reply<T>(&self, reply: &Reply<T>) {
        self.count(reply.error.as_ref().map_or("accepted", |error| error.brief()));
    }

    async fn play(self) {
        match self.abuse {
            Abuse::StalledSubscriber => self.stall().await,
            Abuse::LogSubscriptions => {
                tokio::join!(self.stall(), self.send_at(EMITTERS_PER_MINUTE));
            }
            Abuse::StalledBodies => self.stall_bodies().await,
            Abuse::IdleConnections => self.hold_connections().await,
            Abuse::LargeBatches => self.post_large_batches().await,
            Abuse::HeavyCalls => self.post_heavy_calls().await,
            Abuse::CancelledReplies => self.cancel_replies().await,
            Abuse::FreshTokens => self.forge_tokens().await,
            Abuse::Bystanders => self.stand_by().await,
            Abuse::ManyAllocations => self.create_allocations().await,
            Abuse::HeavyUnpaid => self.send_heavy(false).await,
            Abuse::HeavyPaid => self.send_heavy(true).await,
            Abuse::Payouts | Abuse::Payroll => {
                self.pay_in_bulk().await.unwrap_or_else(|_| self.count("a read failed"));
                self.count("ended");
            }
            // These are up to a thousand times the size of the others.
            Abuse::RefusedBytes => self.send_at(3 * self.per_s).await,
            Abuse::RefusedCrowd => self.send_at(24 * self.per_s).await,
            _ => self.send_at(60 * self.per_s).await,
        }
    }

    async fn send_at(&self, per_minute: u32) {
        let whose = json!([dev_address(self.wallet), "pending"]);
        let Ok(nonce) = self.api.rpc.read::<U64>(None, "eth_getTransactionCount", whose).await
        else {
            return self.count("could not start");
        };
        let nonce = &AtomicU64::new(nonce.to());
        let send = |(turn, serials): (u64, Range<u64>)| async move {
            let first = nonce.load(Relaxed);
            let batch = (0..).zip(serials).map(|(index, serial)| self.call(index, serial, first));
            let accepted = self.send(turn as usize, batch.collect()).await;
            nonce.fetch_add(if self.spends_nonces() { accepted } else { 0 }, Relaxed);
        };
        let at_once = self.spends_nonces().then_some(1);
        beats(per_minute).for_each_concurrent(at_once, send).boxed().await;
    }

    /// Such a flood needs each batch's answer before it can sign the next. No other waits for it,
    /// or a node that answers slowly would slow the flood down.
    fn spends_nonces(&self) -> bool {
        matches!(self.abuse, Abuse::MaxGas | Abuse::LogSubscriptions)
    }

    fn call(&self, index: u64, serial: u64, nonce: u64) -> Value {
        let (unique, mut wallet) = (self.unique(serial), self.wallet);
        let mut tx = TxEip1559 { input: unique.into(), ..self.blank(nonce) };
        match self.abuse {
            Abuse::BadLegs | Abuse::RefusedBytes | Abuse::RefusedCrowd => {
                let recipient = self.setting.banks[0].clone();
                let call =
                    gateway::withdrawCall { reference_: unique, allocation: unique, recipient };
                let mut input = call.abi_encode();
                if self.abuse != Abuse::BadLegs {
                    let is_one = self.abuse == Abuse::RefusedBytes;
                    input.resize(if is_one { 127 << 10 } else { 16 << 10 }, 0);
                    tx.gas_limit = 2_000_000;
                    wallet += serial % u64::from(self.abuse.wallets(self.per_s, self.heavy));
                }
                (tx.to, tx.value, tx.input) = (gateway::ADDRESS.into(), U256::ONE, input.into());
            }
            Abuse::LogSubscriptions => {
                // Emits empty logs until the gas runs low: about 19,000 of them.
                (tx.to, tx.input) = (TxKind::Create, hex!("5b5f5fa05a611000105f5700").into());
                (tx.gas_limit, tx.nonce) = (7_700_000, nonce + index);
            }
            Abuse::MaxGas => {
                (tx.to, tx.input) = (TxKind::Create, ENDLESS_LOOP.into());
                (tx.gas_limit, tx.nonce) = (Limits::default().tx_gas, nonce + index);
            }
            Abuse::NonceGaps => tx.nonce += 1 + serial,
            _ => wallet = FIRST_UNFUNDED + serial,
        }
        self.signed(index, wallet, &tx)
    }

    /// A word that no other transaction of any run has.
    fn unique(&self, serial: u64) -> B256 {
        B256::from(U256::from(self.setting.run_id) << 128 | U256::from(serial))
    }

    fn blank(&self, nonce: u64) -> TxEip1559 {
        TxEip1559 {
            chain_id: self.setting.chain_id,
            nonce,
            gas_limit: 100_000,
            max_fee_per_gas: self.setting.gas_price.into(),
            max_priority_fee_per_gas: self.setting.gas_price.into(),
            to: Address::repeat_byte(0xde).into(),
            ..Default::default()
        }
    }

    /// The call that sends `tx`, as the element `index` of a batch.
    fn signed(&self, index: u64, wallet: u64, tx: &TxEip1559) -> Value {
        let mut raw = Vec::new();
        self.signer.sign(wallet, tx, &mut raw);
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
            self.count(UNANSWERED);
            return 0;
        };
        replies.iter().for_each(|reply| self.count_reply(reply));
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
        let (method, kinds, count) = match self.abuse {
            Abuse::LogSubscriptions => ("eth_subscribe", &[json!(["logs", {}])][..], 1_024),
            _ => ("kestrel_subscribe", &everything[..], 8),
        };
        for (id, params) in kinds.iter().cycle().take(count).enumerate() {
            let call = json!({"jsonrpc": "2.0", "id": id, "method": method, "params": params});
            sender.send(call.to_string()).await?;
        }
        Ok((sender, receiver))
    }
}
