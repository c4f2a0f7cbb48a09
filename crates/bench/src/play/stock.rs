//! Stock wallets, and readers of balances and receipts. Each payment and each read is a task that
//! makes its own calls, through the [`Balancer`].

use std::sync::{Arc, mpsc};

use alloy_primitives::{B256, U128};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Poisson;
use tokio::{runtime::Handle, task::JoinSet};

use super::{Signer, calls::unsigned, payer::Payer, wallets::Signed};
use crate::{
    client::{Answered, Api, Balancer, Failure, RECEIPT, StockClient, Tokens},
    history::{Clock, Found, History, Payment, Read, StockPayment, Time, TxId},
    workload::{Load, StockWallets, Workload},
};

/// Beyond this many unanswered reads, new ones are skipped and counted.
const MAX_OPEN_READS: usize = 4_096;
/// Reads are about the latest so many transactions, whose answers are about to change or just have.
const RECENT_TXS: usize = 500_000;

pub struct StockSend {
    pub tx: TxId,
    pub node: usize,
    pub at: Time,
    pub answer: Result<Option<B256>, Failure>,
    /// The wallet will send it again.
    pub is_repeated: bool,
}

pub enum StockNews {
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

pub struct Common {
    pub balancer: Arc<Balancer>,
    pub settings: StockWallets,
    pub clock: Clock,
    pub signer: Signer,
    pub tokens: Tokens,
    news: mpsc::Sender<StockNews>,
}

impl Stock {
    pub fn start(api: &Api, workload: &Workload) -> anyhow::Result<Self> {
        let cores = std::thread::available_parallelism()?.get();
        // A stock payment costs the generator many times what a batched one does.
        let is_mostly_stock = workload.phases.iter().any(|it| it.load.stock_share > 0.5);
        let threads = if is_mostly_stock { (cores * 3 / 4).min(8) } else { cores / 4 };
        let threads = kestrel_net::threads::pool("stock", threads.max(2))?;
        let (balancer, mut tasks) = (Arc::new(Balancer::new(api, workload.stock)?), JoinSet::new());
        tasks.spawn(balancer.clone().check_health());
        let ((news, heard), settings) = (mpsc::channel(), workload.stock);
        let common = Common {
            balancer,
            settings,
            clock: api.clock,
            signer: Signer::default(),
            tokens: Tokens::of(&api.cluster),
            news,
        };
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

    /// Ends the payments and reads that are under way.
    pub fn stop(&mut self) {
        self.tasks.abort_all();
    }

    /// Whether a stock wallet makes this payment. One would never send a leg that is bad from the start.
    pub fn takes(&mut self, payment: Payment) -> bool {
        !matches!(
            payment,
            Payment::Leg { bad: Some(_), .. } | Payment::Deployment | Payment::Burst { .. }
        ) && self.rng.random_bool(self.share)
    }

    /// `signed` is told the hash before any node can have heard of it.
    pub fn pay(
        &mut self,
        history: &History,
        id: TxId,
        resends: bool,
        signed: mpsc::Sender<Signed>,
    ) {
        let sender = history.tx(id).sender;
        let payer = Payer::new(self.common.clone(), id, resends, signed);
        let signer = (history.dev_wallet_of(id), history.wallets[sender as usize]);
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
    pub fn tell(&self, news: StockNews) {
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
    let client = StockClient::reader(common.balancer.clone(), common.clock)
        .with_token(common.tokens.auditors());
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
    common.tell(StockNews::Read(read.ok(), client.finish().1));
}
