//! Stock wallets, and readers of balances and receipts. Each payment and each read is a task that
//! makes its own calls, through the [`Balancer`].
//!
//! A wallet asks for its nonce and gas as viem does, and the checker reads the answer. But it signs
//! with the generator's own, since arrivals are open loop and a sender may have several under way.

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, U64, U128, hex, keccak256};
use kestrel_protocol::TxHash;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Poisson;
use serde::Deserialize;
use serde_json::json;
use tokio::{runtime::Handle, task::JoinSet, time::sleep};

use super::{Signer, calls::unsigned, wallets::Signed};
use crate::{
    client::{Answered, Api, Balancer, Failure, RpcError, StockClient},
    history::{Clock, Filled, Found, History, Payment, Read, Receipt, StockPayment, Time, TxId},
    workload::{Load, StockClientKind, Workload},
};

const RECEIPT: &str = "eth_getTransactionReceipt";
/// What the manual tells users of `sendTransactionSync` to set.
const SYNC_TIMEOUT_MS: u64 = 55_000;
const SYNC_PATIENCE: Duration = Duration::from_secs(60);
/// How often a wallet whose call was not held looks for a new block.
const POLL_GAP: Duration = Duration::from_secs(1);
/// Beyond this many unanswered reads, new ones are skipped and counted.
const MAX_OPEN_READS: usize = 4_096;
/// Reads are about the latest so many transactions, whose answers are about to change or just have.
const RECENT_TXS: usize = 500_000;

pub struct StockSend {
    pub tx: TxId,
    pub node: usize,
    pub at: Time,
    pub answer: Result<Option<B256>, Failure>,
}

enum StockNews {
    Sent(StockSend),
    Paid(StockPayment, Vec<String>),
    Read(Option<Read>, Vec<String>),
}

pub struct Stock {
    /// The payments whose wallets are still at work.
    pub open_payments: usize,
    open_reads: usize,
    share: f64,
    /// Of balances, and of receipts.
    reads_per_s: [f64; 2],
    read_to: Time,
    rng: SmallRng,
    common: Arc<Common>,
    news: mpsc::Receiver<StockNews>,
    threads: Handle,
    /// Dropping it ends them.
    tasks: JoinSet<()>,
}

struct Common {
    balancer: Arc<Balancer>,
    kind: StockClientKind,
    clock: Clock,
    signer: Signer,
    news: mpsc::Sender<StockNews>,
}

impl Stock {
    pub fn start(api: &Api, workload: &Workload) -> anyhow::Result<Self> {
        let cores = std::thread::available_parallelism()?.get();
        let threads = kestrel_net::threads::pool("stock", (cores / 4).max(2))?;
        let (balancer, mut tasks) = (Arc::new(Balancer::new(api, workload.stock)?), JoinSet::new());
        tasks.spawn(balancer.clone().check_health());
        let ((news, heard), kind) = (mpsc::channel(), workload.stock.client);
        let common = Common { balancer, kind, clock: api.clock, signer: Signer::default(), news };
        Ok(Self {
            open_payments: 0,
            open_reads: 0,
            share: 0.0,
            reads_per_s: [0.0; 2],
            read_to: api.clock.now(),
            rng: SmallRng::seed_from_u64(workload.seed),
            common: common.into(),
            news: heard,
            threads,
            tasks,
        })
    }

    /// With `None`, nothing new starts.
    pub fn set_load(&mut self, load: Option<&Load>) {
        self.share = load.map_or(0.0, |it| it.stock_share);
        self.reads_per_s =
            load.map_or([0.0; 2], |it| [it.balance_reads_per_s, it.receipt_reads_per_s]);
    }

    /// Whether a stock wallet makes this payment. One would never send a leg that is bad from the start.
    pub fn takes(&mut self, payment: Payment) -> bool {
        !matches!(payment, Payment::Leg { bad: Some(_), .. } | Payment::Burst { .. })
            && self.rng.random_bool(self.share)
    }

    /// `signed` is told the hash before any node can have heard of it.
    pub fn pay(&mut self, history: &History, id: TxId, signed: mpsc::Sender<Signed>) {
        let sender = history.tx(id).sender;
        let payer = Payer {
            client: StockClient::wallet(self.common.balancer.clone(), self.common.clock),
            common: self.common.clone(),
            payment: StockPayment::new(id),
            signed,
        };
        let signer = (history.setting.first_wallet + sender, history.wallets[sender as usize]);
        self.open_payments += 1;
        self.tasks.spawn_on(payer.run(signer, Box::new(unsigned(history, id))), &self.threads);
    }

    /// Starts the reads that have come due.
    pub fn read(&mut self, history: &mut History, now: Time) {
        let elapsed = now - std::mem::replace(&mut self.read_to, now);
        let recent = history.txs.len().saturating_sub(RECENT_TXS)..history.txs.len();
        for (per_s, is_of_balance) in self.reads_per_s.into_iter().zip([true, false]) {
            let due =
                Poisson::new(per_s * elapsed.as_secs_f64()).ok().filter(|_| !recent.is_empty());
            for _ in 0..due.map_or(0, |due| self.rng.sample::<f64, _>(due) as usize) {
                let id = self.rng.random_range(recent.clone()) as TxId;
                let tx = history.tx(id);
                let (about, param) = match is_of_balance {
                    true => {
                        let address = history.wallets[tx.sender as usize];
                        (Found::Balance(tx.sender, 0), format!(r#""{address:#x}","latest""#))
                    }
                    false if tx.hash.is_zero() => continue,
                    false => (Found::Receipt(id, None), format!(r#""{}""#, tx.hash)),
                };
                if self.open_reads == MAX_OPEN_READS {
                    history.note("a read was skipped, as too many were waiting", 1);
                    continue;
                }
                self.open_reads += 1;
                self.tasks.spawn_on(read(self.common.clone(), about, param, now), &self.threads);
            }
        }
    }

    /// Records what has ended, and returns the news of sends.
    pub fn receive(&mut self, history: &mut History) -> Vec<StockSend> {
        while self.tasks.try_join_next().transpose().expect("no task panics").is_some() {}
        let mut of_sends = Vec::new();
        for news in self.news.try_iter() {
            let mishaps = match news {
                StockNews::Paid(payment, mishaps) => {
                    self.open_payments -= 1;
                    history.stock_payments.push(payment);
                    mishaps
                }
                StockNews::Read(read, mishaps) => {
                    self.open_reads -= 1;
                    history.reads.extend(read);
                    history.failed_reads += mishaps.len();
                    mishaps
                }
                StockNews::Sent(send) => {
                    of_sends.push(send);
                    continue;
                }
            };
            mishaps.iter().for_each(|mishap| history.note(mishap, 1));
        }
        of_sends
    }
}

impl Common {
    fn tell(&self, news: StockNews) {
        // This fails only when the run is over.
        self.news.send(news).ok();
    }
}

/// `about` says what to read, and holds no answer yet.
async fn read(common: Arc<Common>, about: Found, params: String, scheduled: Time) {
    fn record<T>(answer: Answered<T>, scheduled: Time, found: impl Fn(Option<T>) -> Found) -> Read {
        let Answered { result, asked, at: answered, is_stale } = answer;
        Read { scheduled, asked, answered, is_stale, found: found(result) }
    }
    let mut client = StockClient::reader(common.balancer.clone(), common.clock);
    let read = match about {
        Found::Balance(wallet, _) => {
            let found = |it: Option<U128>| Found::Balance(wallet, it.unwrap_or_default().to());
            client.read("eth_getBalance", &params).await.map(|it| record(it, scheduled, found))
        }
        Found::Receipt(tx, _) => {
            let found = |receipt| Found::Receipt(tx, receipt);
            client.read(RECEIPT, &params).await.map(|it| record(it, scheduled, found))
        }
    };
    common.tell(StockNews::Read(read.ok(), std::mem::take(&mut client.mishaps)));
}

struct Payer {
    common: Arc<Common>,
    client: StockClient,
    payment: StockPayment,
    signed: mpsc::Sender<Signed>,
}

impl Payer {
    /// `signer` is the development wallet's number and address.
    async fn run(mut self, signer: (u32, Address), tx: Box<TxEip1559>) {
        let is_let_in = self.fill(signer.1, &tx).await;
        let mut raw = Vec::new();
        self.common.signer.sign(signer.0.into(), &tx, &mut raw);
        let hash = keccak256(&raw);
        self.signed.send(vec![(self.payment.tx, hash)]).ok();
        if !is_let_in {
            let (tx, node, at) = (self.payment.tx, self.client.node(), self.common.clock.now());
            let answer = Err(Failure::Rpc(RpcError::turned_away().into()));
            self.common.tell(StockNews::Sent(StockSend { tx, node, at, answer }));
        } else if self.send(format!(r#""{}""#, hex::encode_prefixed(raw)), hash).await {
            self.wait_for_receipt(format!(r#""{hash}""#)).await;
        }
        let payment = StockPayment { traffic: self.client.traffic, ..self.payment };
        self.common.tell(StockNews::Paid(payment, std::mem::take(&mut self.client.mishaps)));
    }

    /// False if nodes closed its connection until its last try, or were overloaded. viem then has nothing to sign.
    async fn fill(&mut self, from: Address, tx: &TxEip1559) -> bool {
        #[derive(Deserialize)]
        struct Reply {
            tx: Fields,
        }
        #[derive(Deserialize)]
        struct Fields {
            nonce: U64,
            gas: U64,
        }
        let request = json!({ "from": from, "to": tx.to, "value": tx.value, "data": tx.input });
        let reply = self.client.read::<Reply>("eth_fillTransaction", &request.to_string()).await;
        let is_overloaded = |it: &Failure| matches!(it, Failure::Rpc(error) if error.message.starts_with("overloaded"));
        let is_let_in = match &reply {
            Err(Failure::Broken) => false,
            // viem falls back on other methods. This one stands for them all.
            Err(failure) if is_overloaded(failure) => {
                let params = format!(r#""{from:#x}","pending""#);
                let nonce = self.client.read::<U64>("eth_getTransactionCount", &params).await;
                !nonce.as_ref().is_err_and(is_overloaded)
            }
            _ => true,
        };
        self.payment.filled = reply.ok().and_then(|Answered { result, asked, .. }| {
            result.map(|Reply { tx }| Filled { asked, nonce: tx.nonce.to(), gas: tx.gas.to() })
        });
        is_let_in
    }

    /// viem never repeats a send. Returns whether it was accepted, and has no receipt yet.
    async fn send(&mut self, params: String, hash: TxHash) -> bool {
        let (answer, at) = match self.common.kind {
            StockClientKind::Viem => {
                let answer = self.client.call("eth_sendRawTransaction", &params).await;
                (answer.map(|it| it.result), self.common.clock.now())
            }
            // Its answer does not say when it was accepted.
            StockClientKind::ViemSync => (self.send_and_wait(&params, hash).await, Time::MAX),
        };
        let (tx, node, is_accepted) = (self.payment.tx, self.client.node(), answer.is_ok());
        let at = if is_accepted { at } else { self.common.clock.now() };
        self.common.tell(StockNews::Sent(StockSend { tx, node, at, answer }));
        is_accepted && self.payment.receipt.is_none()
    }

    async fn send_and_wait(&mut self, params: &str, hash: TxHash) -> Result<Option<B256>, Failure> {
        let (method, params) =
            ("eth_sendRawTransactionSync", format!("{params},{SYNC_TIMEOUT_MS}"));
        match self.client.call_within::<Receipt>(SYNC_PATIENCE, method, &params).await {
            Ok(Answered { result, at, .. }) => {
                self.payment.receipt = result.map(|receipt| (at, receipt));
                Ok(result.map(|_| hash))
            }
            Err(Failure::Rpc(error)) if error.code == RpcError::NOT_FINAL => {
                Ok(B256::deserialize(&error.data).ok())
            }
            Err(failure) => Err(failure),
        }
    }

    /// After a `null` it asks at each new block, as viem does with its check for a replacement off.
    /// An error does not end the wait.
    async fn wait_for_receipt(&mut self, params: String) {
        let mut head = None;
        loop {
            match self.client.read(RECEIPT, &params).await {
                Ok(Answered { result: Some(receipt), at, .. }) => {
                    return self.payment.receipt = Some((at, receipt));
                }
                Ok(Answered { asked, is_stale: false, .. }) => self.payment.last_null = Some(asked),
                _ => {}
            }
            loop {
                let read = self.client.read::<U64>("eth_blockNumber", "").await;
                if read.is_ok_and(|it| std::mem::replace(&mut head, it.result) != it.result) {
                    break;
                }
                sleep(POLL_GAP).await;
            }
        }
    }
}
