//! The JSON-RPC methods, and the server that carries them over HTTP and WebSocket.

mod blocks;
mod call_request;
mod calls;
mod capacity;
mod deferred;
mod fees;
mod filters;
mod freshness;
mod kestrel;
mod leg_check;
mod logs;
mod memo;
mod overview;
mod params;
mod render;
mod simulate;
mod state;
mod story;
mod subscriptions;

use std::{future::Future, sync::Arc};

use alloy_primitives::{Address, Bytes, U64, hex::FromHex};
use axum::{Router, middleware::from_fn};
use kestrel_admission::{
    Budget, Permit,
    jsonrpc::{self, Answer, Json, Params},
};
use kestrel_net::{Group, Net};
use kestrel_node::Node;
use kestrel_protocol::{Role, TxHash};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tower_http::cors::CorsLayer;

pub use self::simulate::Flaw;
use self::{filters::Filters, memo::HeadMemo, params::Args};
use crate::{
    error::{Error, Result},
    follow::syncing,
    limits,
    load::Load,
    page,
    parts::Parts,
    read::{
        barrier::LogBarrier,
        blocks::Blocks,
        forecaster::Forecaster,
        head_check::HeadCheck,
        index::TxIndex,
        pending::Pending,
        pending_reads::PendingReads,
        reach::{Read, Source},
        statuses::Statuses,
    },
    send::{Admission, judge::Judge},
    sync::SyncState,
    watchers::Watchers,
};

const SEND: &str = "eth_sendRawTransaction";

/// Also returns the work that must go on while the router serves.
pub fn router(parts: &Parts, node: &Node) -> (Router, impl Future<Output = ()> + use<>) {
    let (net, settings) = (&node.net, &node.limits);
    let api = Arc::new(Api::spawn(parts, node));
    api.load_filters();
    let methods = Methods::all(api.clone(), net);
    let service = jsonrpc::Service { methods, limits: limits::SERVER, tokens: None, losable: SEND };
    let router = service.router(settings, net).layer(from_fn(page::serve));
    // The node holds no keys and takes no cookies, so a page from any origin may call it.
    let router = router.layer(from_fn(freshness::mark)).layer(CorsLayer::permissive());
    (router, async move { api.filters.keep_spare().await })
}

struct Api {
    blocks: Arc<Blocks>,
    txs: Arc<TxIndex>,
    pending: Arc<Pending>,
    sync: Arc<SyncState>,
    load: Arc<Load>,
    watchers: Arc<Watchers>,
    admission: Admission,
    barrier: Arc<LogBarrier>,
    pending_reads: Arc<PendingReads>,
    forecaster: Forecaster,
    statuses: Arc<Statuses>,
    head_check: Arc<HeadCheck>,
    ledger: Group,
    filters: Filters,
    /// The memory of subscriptions and filters.
    subscriptions: Budget,
    old_statuses: Budget,
    head_block: HeadMemo,
    head_outcomes: HeadMemo,
}

impl Api {
    fn spawn(parts: &Parts, node: &Node) -> Self {
        let (net, settings) = (&node.net, &node.limits);
        let Parts { blocks, txs, pending, sync, load, watchers, .. } = parts.clone();
        let barrier = Arc::new(LogBarrier::spawn(sync.progress.clone(), net.group(Role::Log)));
        let pending_reads = Arc::new(PendingReads::spawn(pending.clone(), barrier.clone()));
        let statuses =
            Statuses::new(txs.clone(), sync.clone(), barrier.clone(), pending_reads.clone());
        let head_check =
            Arc::new(HeadCheck::spawn(blocks.clone(), sync.clone(), net.group(Role::Ledger)));
        let judge =
            Judge::spawn(parts.clone(), barrier.clone(), pending_reads.clone(), head_check.clone());
        let log = net.group(Role::Log);
        Self {
            admission: Admission::spawn(parts, judge.into(), barrier.clone(), log),
            head_check,
            ledger: net.group(Role::Ledger),
            filters: Filters::new(node),
            subscriptions: jsonrpc::subscription_budget(settings),
            old_statuses: Budget::new(subscriptions::OLD_STATUSES),
            head_block: HeadMemo::default(),
            head_outcomes: HeadMemo::default(),
            statuses: statuses.into(),
            forecaster: Forecaster::spawn(pending.clone(), sync.progress.clone()),
            barrier,
            pending_reads,
            blocks,
            txs,
            pending,
            sync,
            load,
            watchers,
        }
    }

    /// Room for a subscription or a filter that lists this many addresses, topics or hashes.
    fn room_to_watch(&self, terms: usize) -> Result<Permit> {
        let crowded = Error::Busy("this client has all the subscriptions and filters that fit");
        self.subscriptions.try_take(watch_bytes(terms)).or(Err(crowded))
    }

    /// Does a read that takes real work, and serializes its result, on a worker's thread.
    async fn work<T: Serialize>(&self, read: impl Read<Blocks, T>) -> Result<Json> {
        self.blocks.work(move |blocks: &Blocks| json(&read(blocks)?)).await
    }
}

fn watch_bytes(terms: usize) -> usize {
    limits::SUBSCRIPTION_BYTES + terms * limits::TERM_BYTES
}

fn json(value: &impl Serialize) -> Result<Json> {
    serde_json::value::to_raw_value(value).map_err(|error| Error::Unavailable(error.to_string()))
}

/// The table of methods while it is being filled.
struct Methods {
    table: jsonrpc::Methods,
    api: Arc<Api>,
}

impl Methods {
    fn all(api: Arc<Api>, net: &Net) -> jsonrpc::Methods {
        let mut methods = Self { table: Default::default(), api };
        // A send has budgets of its own, since it must be looked for before it is turned away.
        methods.add_grouped(SEND, "transaction", send);
        methods.table.budget(Budget::new(limits::CALLS));
        methods.add_plain("eth_chainId", |api| U64::from(api.blocks.params.chain_id));
        methods.add_plain("net_version", |api| api.blocks.params.chain_id.to_string());
        methods.add_plain("net_listening", |_| true);
        methods
            .add_plain("web3_clientVersion", |_| concat!("kestrel/v", env!("CARGO_PKG_VERSION")));
        methods.add_plain("eth_syncing", |api| syncing::report(&api.blocks, &api.sync));
        methods.add_plain("eth_coinbase", |api| api.blocks.params.operator);
        methods.add_plain("eth_accounts", |_| Vec::<Address>::new());
        blocks::register(&mut methods);
        state::register(&mut methods);
        calls::register(&mut methods);
        simulate::register(&mut methods);
        fees::register(&mut methods);
        freshness::register(&mut methods);
        logs::register(&mut methods);
        filters::register(&mut methods);
        kestrel::register(&mut methods);
        overview::register(&mut methods, net);
        story::register(&mut methods);
        subscriptions::register(&mut methods);
        methods.table
    }

    /// Adds a method that reads the chain. It starts after the check of Harrowgate's head.
    fn add<Reply, Replying>(
        &mut self,
        name: &'static str,
        method: impl Fn(Arc<Api>, Params) -> Replying + Clone + Send + Sync + 'static,
    ) where
        Reply: Serialize,
        Replying: Future<Output = Result<Reply>> + Send + 'static,
    {
        self.add_unchecked(name, move |api, params| {
            let method = method.clone();
            async move {
                api.head_check.before_read().await?;
                method(api, params).await
            }
        });
    }

    /// Adds a method that must not wait for Harrowgate.
    fn add_unchecked<Reply, Replying>(
        &mut self,
        name: &'static str,
        method: impl Fn(Arc<Api>, Params) -> Replying + Clone + Send + Sync + 'static,
    ) where
        Reply: Serialize,
        Replying: Future<Output = Result<Reply>> + Send + 'static,
    {
        let api = self.api.clone();
        self.table.add(name, move |params| {
            let replying = method(api.clone(), params);
            async move { answer(replying.await) }
        });
    }

    /// Adds a method of one parameter that gets all its calls in a request at once. Sends and
    /// status queries are nearly all of a busy node's calls, and most of their work can be shared.
    fn add_grouped<Param, Reply, Replying>(
        &mut self,
        name: &'static str,
        field: &'static str,
        method: fn(Arc<Api>, Vec<Param>) -> Replying,
    ) where
        Param: DeserializeOwned + FromHex + 'static,
        Reply: Serialize,
        Replying: Future<Output = Vec<Result<Reply>>> + Send + 'static,
    {
        let api = self.api.clone();
        self.table.add_grouped(name, move |calls| {
            let mut good = Vec::with_capacity(calls.len());
            let parse =
                |params| Args::only_hex(params, field).map(|it| good.push(it)).err().map(Box::new);
            let flaws: Vec<_> = calls.iter().map(parse).collect();
            let replying = method(api.clone(), good);
            async move {
                let mut replies = replying.await.into_iter();
                let reply = |flaw: Option<Box<Error>>| {
                    flaw.map(|flaw| Err(*flaw)).or_else(|| replies.next())
                };
                flaws.into_iter().filter_map(reply).map(answer).collect()
            }
        });
    }

    /// Adds a method that takes no parameters, cannot fail, and does not wait for Harrowgate.
    fn add_plain<Reply>(&mut self, name: &'static str, method: fn(&Api) -> Reply)
    where
        Reply: Serialize + Send + 'static,
    {
        self.add_unchecked(name, move |api, _| std::future::ready(Ok(method(&api))));
    }
}

fn answer(reply: Result<impl Serialize>) -> Answer {
    Ok(json(&reply?)?)
}

async fn send(api: Arc<Api>, raws: Vec<Bytes>) -> Vec<Result<TxHash>> {
    api.admission.send_all(raws).await
}
