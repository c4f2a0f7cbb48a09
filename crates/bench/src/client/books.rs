//! The reads before and after the load: both ledgers' books, and the records to compare with.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use alloy_primitives::{Address, U64, U256};
use anyhow::Context;
use futures::{StreamExt, TryStreamExt, future::join_all};
use kestrel_node::cluster::{Bank, Cluster};
use kestrel_protocol::mandates::Covers;
use kestrel_protocol::{BlockHash, TxHash};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio_rustls::rustls::{
    ClientConfig,
    crypto::{
        CryptoProvider,
        aws_lc_rs::{self, kx_group},
    },
};

use super::{
    CallError, Endpoints, Tokens, balances,
    harrowgate::{AllocationPage, AllocationReply, Head, UpdatePage},
};
use crate::history::{BankBalance, BlockReport, Books, Clock, Commit, Receipt, Setting};

const BATCHES_AT_ONCE: usize = 8;
/// Each takes a connection.
const BANKS_AT_ONCE: usize = 64;
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
const SURVEY_ROUNDS: usize = 300;

pub(super) type Read<T> = Result<T, CallError>;

/// Both public APIs of one cluster.
#[derive(Clone)]
pub struct Api {
    pub cluster: Arc<Cluster>,
    pub http: reqwest::Client,
    /// Trusts the cluster's own authority.
    pub tls: ClientConfig,
    pub rpc: Arc<Endpoints>,
    pub ledger: Arc<Endpoints>,
    pub clock: Clock,
}

#[derive(Deserialize)]
struct Header {
    number: U64,
    hash: BlockHash,
}

/// At most `limit` of `items`, evenly spaced.
pub fn sample<T>(items: Vec<T>, limit: usize) -> impl Iterator<Item = T> {
    let step = items.len().div_ceil(limit).max(1);
    items.into_iter().step_by(step)
}

impl Api {
    pub fn new(cluster: Cluster, clock: Clock) -> anyhow::Result<Self> {
        let roots = kestrel_net::tls::roots(&cluster.authority)?;
        let tls = ClientConfig::builder_with_provider(as_browsers().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        let http =
            reqwest::Client::builder().no_proxy().use_preconfigured_tls(tls.clone()).build()?;
        let rpc =
            Arc::new(Endpoints::new(http.clone(), &cluster.rpc)?.with_tokens(Tokens::of(&cluster)));
        let ledger = Arc::new(Endpoints::new(http.clone(), &cluster.ledger)?);
        Ok(Self { cluster: Arc::new(cluster), http, tls, rpc, ledger, clock })
    }

    /// What a run that starts now signs with.
    pub async fn setting(&self) -> anyhow::Result<Setting> {
        Ok(Setting {
            chain_id: self.cluster.chain_id,
            run_id: self.clock.now().ms(),
            gas_price: self.rpc.read::<U64>(None, "eth_gasPrice", json!([])).await?.to(),
            token: self.cluster.token.context("the cluster has no development token")?,
            banks: self.cluster.banks.iter().map(|bank| bank.name.clone()).collect(),
            time_limit: self.time_limit().await?,
            ..Setting::default()
        })
    }

    /// The proof time in force. `None` from a release in which it cannot be amended.
    pub async fn proof_ms(&self) -> Option<(u64, u64)> {
        let params: Value = self.as_operator("harrowgate_getParams", json!({})).await.ok()?;
        let ms = |name| Some(U64::deserialize(&params[name]).ok()?.to());
        ms("shortestProofMs").zip(ms("longestProofMs"))
    }

    pub(super) async fn as_operator<T: DeserializeOwned>(
        &self,
        method: &'static str,
        fields: Value,
    ) -> Read<T> {
        self.ledger.read(Some(&self.cluster.operator_token), method, json!([fields])).await
    }

    /// The mandates in force.
    pub async fn mandates(&self) -> Read<Covers> {
        #[derive(Deserialize)]
        struct Confirmers {
            #[serde(default)]
            mandates: Covers,
        }
        let shown: Confirmers = self.as_operator("harrowgate_getConfirmers", json!({})).await?;
        Ok(shown.mandates)
    }

    pub async fn head(&self) -> Read<(u64, BlockHash)> {
        let head: Head = self.as_operator("harrowgate_getHead", json!({})).await?;
        Ok((head.number, head.hash))
    }

    /// Reads the books from the rpc nodes that have reached Harrowgate's head. Also returns that
    /// view of the cluster, and the head that each node reported.
    pub async fn books(&self, wallets: &[Address]) -> Read<(Books, Self, Vec<BlockReport>)> {
        let (totals, current, reports) = self.totals().await?;
        let token = self.cluster.token.unwrap_or_default();
        let wallets = balances::read(&current.rpc, token, wallets).await?;
        Ok((Books { wallets, banks: self.bank_balances().await?, ..totals }, current, reports))
    }

    /// Asks every rpc node for its head, until one has block `number`.
    pub(super) async fn survey(&self, number: u64) -> Read<(Self, Vec<BlockReport>)> {
        let latest = [json!(["latest", false])];
        let ask = async |node: usize| {
            let call = ("eth_getBlockByNumber", &latest[..]);
            let header = self.rpc.ask::<Header>(node, None, call, SURVEY_TIMEOUT).await.ok()?.pop();
            Some((node, header.flatten()?, self.clock.now()))
        };
        for _ in 0..SURVEY_ROUNDS {
            let heads: Vec<_> =
                join_all((0..self.rpc.count()).map(&ask)).await.into_iter().flatten().collect();
            let current = || heads.iter().filter(|(_, head, _)| head.number.to::<u64>() >= number);
            if current().next().is_some() {
                let rpc = Arc::new(self.rpc.only(current().map(|(node, ..)| *node))?);
                let reports = heads.iter().map(|(node, head, seen)| BlockReport {
                    node: self.rpc.url(*node).to_owned(),
                    seen: *seen,
                    number: head.number.to(),
                    hash: head.hash,
                    outcomes: None,
                    is_filtered: false,
                });
                return Ok((Self { rpc, ..self.clone() }, reports.collect()));
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Err(CallError::Garbled(format!("no rpc node has reached Harrowgate's block {number}")))
    }

    async fn updates(&self, bank: &Bank, after: u64) -> Read<UpdatePage> {
        let fields = json!([{"after": U64::from(after), "limit": "0x1"}]);
        self.ledger.read(Some(&bank.token), "harrowgate_getUpdates", fields).await
    }

    /// A bank's balance, and a line of its statement that is no later.
    async fn balance(&self, bank: &Bank) -> Read<(u64, BankBalance)> {
        let line = self.updates(bank, 0).await?.last;
        let fields = json!([{"bank": bank.name}]);
        Ok((line, self.ledger.read(Some(&bank.token), "harrowgate_getBalance", fields).await?))
    }

    async fn bank_balances(&self) -> Read<Vec<(u64, BankBalance)>> {
        let reads = Vec::from_iter(self.cluster.banks.iter().map(|bank| self.balance(bank)));
        futures::stream::iter(reads).buffered(BANKS_AT_ONCE).try_collect().await
    }

    /// Sets each balance to that of its line exactly, so that the statement carries on from it.
    pub async fn pin_to_statements(&self, banks: &mut [(u64, BankBalance)]) -> Read<()> {
        for (bank, (line, balance)) in self.cluster.banks.iter().zip(banks) {
            if *line > 0
                && let Some(update) = self.updates(bank, *line - 1).await?.updates.first()
            {
                *balance = update.balance();
            }
        }
        Ok(())
    }

    pub async fn token_balances(&self, token: Address, wallets: &[Address]) -> Read<Vec<U256>> {
        let balances = balances::read(&self.rpc, token, wallets).await?;
        Ok(balances.iter().map(|balance| U256::from(balance.token)).collect())
    }

    pub async fn receipts(&self, hashes: &[TxHash]) -> Read<Vec<Option<Receipt>>> {
        self.rpc.read_each("eth_getTransactionReceipt", hashes, |hash| json!([hash])).await
    }

    /// Every allocation that any bank owns. Harrowgate lists the open ones from memory, and all of
    /// them only by reading each bank's whole statement.
    pub async fn allocations(&self, only_open: bool) -> Read<Vec<AllocationReply>> {
        if !only_open {
            return self.allocations_in(None).await;
        }
        let mut open = Vec::new();
        // One that is closing may yet become either of the others.
        for state in ["closing", "live", "offered"] {
            open.extend(self.allocations_in(Some(state)).await?);
        }
        Ok(open)
    }

    async fn allocations_in(&self, state: Option<&'static str>) -> Read<Vec<AllocationReply>> {
        let of = async |bank: &Bank| -> Read<_> {
            let mut fields = json!({"role": "owner", "state": state, "limit": "0x3e8"});
            let mut all = Vec::new();
            loop {
                let (token, method) = (Some(bank.token.as_str()), "harrowgate_listAllocations");
                let page: AllocationPage = self.ledger.read(token, method, json!([fields])).await?;
                all.extend(page.allocations);
                let Some(cursor) = page.cursor else { return Ok(all) };
                fields["cursor"] = cursor;
            }
        };
        let lists: Vec<_> = self.cluster.banks.iter().map(&of).collect();
        futures::stream::iter(lists).buffer_unordered(BATCHES_AT_ONCE).try_concat().await
    }

    /// One that is missing is left out.
    pub async fn commits(&self, numbers: RangeInclusive<u64>) -> Read<Vec<Commit>> {
        let read = async |number: u64| {
            let token = &self.cluster.operator_token;
            let fields = [json!([{"number": U64::from(number), "submission": false}])];
            self.ledger.read_all::<Commit>(Some(token), "harrowgate_getCommit", &fields).await
        };
        let reads: Vec<_> = numbers.map(&read).collect();
        let commits = futures::stream::iter(reads).buffered(BATCHES_AT_ONCE).try_concat().await?;
        Ok(commits.into_iter().flatten().collect())
    }
}

/// The groups that browsers and OpenSSL 3.5 offer, in their order, which decides what a handshake costs.
fn as_browsers() -> CryptoProvider {
    use kx_group::{SECP256R1, SECP384R1, X25519, X25519MLKEM768};
    let kx_groups = vec![X25519MLKEM768, X25519, SECP256R1, SECP384R1];
    CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() }
}
