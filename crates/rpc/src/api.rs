//! The JSON-RPC methods that read the chain.

mod blocks;
mod call_request;
mod calls;
mod capacity;
mod deferred;
mod fees;
mod fill;
mod filters;
mod freshness;
mod kestrel;
mod leg_check;
mod light;
mod logs;
mod memo;
mod overview;
mod private;
mod render;
mod simulate;
mod state;
mod story;
mod subscriptions;
mod traces;
mod wallets;

use std::{
    collections::HashMap,
    future::{Future, ready},
    ops::Deref,
    sync::Arc,
};

use alloy_primitives::{Address, hex::FromHex};
use futures::{FutureExt, future::join_all};
use jsonrpsee::types::Params as RawParams;
use kestrel_admission::{
    Budget, Permit, Request,
    jsonrpc::{self, Answer, Encoded, Json, Params},
};
use kestrel_chain::StateView;
use kestrel_net::{Group, Net};
use kestrel_node::Node;
use kestrel_protocol::{Genesis, Role};
use kestrel_rpc_types::{
    answers::{answer, answer_hex_calls, json},
    backend::Answers,
    error::{Error, Result},
    limits,
    methods::{ETH, filter_id},
    params::{self, Args},
};
use kestrel_view::{
    follow::syncing,
    load::Load,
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
    sync::SyncState,
    watchers::Watchers,
};
use serde::{Serialize, de::DeserializeOwned};

pub use self::blocks::nearby_blocks;
use self::{filters::Filters, freshness::Need, memo::Memo};
use crate::{judge::Judge, local::Local};

/// Starts what answers from the chain.
pub fn spawn(parts: &Parts, node: &Node) -> Local {
    let shared = Arc::new(Shared::spawn(parts, node));
    shared.load_filters();
    let Shared { barrier, pending_reads, head_check, .. } = &*shared;
    let log = node.net.group(Role::Log);
    let judge = Judge::spawn(
        parts.clone(),
        barrier.clone(),
        pending_reads.clone(),
        head_check.clone(),
        log,
    );
    let table = Methods::all(shared.clone(), &node.net).into();
    let reads = Reads { table, shared: shared.clone() };
    Local {
        judge,
        reads,
        relay: kestrel_front::Relay::new(node),
        parts: parts.clone(),
        barrier: barrier.clone(),
        head_check: head_check.clone(),
    }
}

const NO_ROOM_FOR_RESULT: Error = Error::Busy("too many large results are waiting at this node");
const NO_ROOM_FOR_PARAMS: Error = Error::Busy("too many large calls are waiting at this node");

type ReadMethod = Arc<dyn Fn(Arc<Api>, Vec<RawParams>) -> Answers + Send + Sync>;
type Table = HashMap<&'static str, ReadMethod>;

/// Every read, filter and subscription. On a private chain, each passes [`private`] here.
pub struct Reads {
    table: Arc<Table>,
    shared: Arc<Shared>,
}

impl Reads {
    pub fn answer(&self, request: &Request, method: &str, calls: Vec<RawParams>) -> Answers {
        match self.table.get_key_value(method) {
            Some((name, _)) if self.shared.is_private => {
                let calls = calls.into_iter().map(RawParams::into_owned).collect();
                let api = self.shared.serving(request.clone());
                private::answer(api, self.table.clone(), name, calls).boxed()
            }
            Some((_, answer)) => answer(self.shared.serving(request.clone()), calls),
            None => ready(vec![Err(jsonrpc::no_such_method(method)); calls.len()]).boxed(),
        }
    }

    /// A subscription that follows blocks also gives its first. With `resume_at`, that is its first
    /// whatever the parameters say.
    pub fn subscribe(
        &self,
        request: &Request,
        method: &str,
        params: Params,
        resume_at: Option<u64>,
        note_passed: subscriptions::NotePassed,
    ) -> impl Future<Output = Answer<(jsonrpc::Push, Option<u64>)>> + use<> {
        let (api, is_eth) = (self.shared.serving(request.clone()), method == ETH.subscribe);
        let start =
            move |api, params| subscriptions::start(api, is_eth, params, resume_at, note_passed);
        match api.is_private {
            true => private::subscribe(api, params, start).boxed().left_future(),
            false => start(api, params).right_future(),
        }
    }

    /// Its client may never see this poll's changes, so no later poll may seem to follow on from them.
    pub fn end_filter(&self, poll: &Params) {
        filter_id(poll).map(|id| self.shared.filters.end(id)).ok();
    }

    pub async fn keep_filters(&self) -> ! {
        self.shared.filters.keep_spare().await
    }
}

/// The chain, as one request reads it.
struct Api {
    shared: Arc<Shared>,
    request: Request,
}

impl Deref for Api {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.shared
    }
}

/// What every request shares.
struct Shared {
    is_private: bool,
    blocks: Arc<Blocks>,
    txs: Arc<TxIndex>,
    pending: Arc<Pending>,
    sync: Arc<SyncState>,
    load: Arc<Load>,
    watchers: Arc<Watchers>,
    barrier: Arc<LogBarrier>,
    pending_reads: Arc<PendingReads>,
    forecaster: Forecaster,
    rounds: light::Rounds,
    statuses: Arc<Statuses>,
    head_check: Arc<HeadCheck>,
    ledger: Group,
    /// Block 0 itself may be only in the archive.
    genesis: kestrel_protocol::BlockHash,
    filters: Filters,
    /// The memory of subscriptions and filters.
    subscriptions: Budget,
    old_statuses: Budget,
    results: Budget,
    parsed_values: Budget,
    block_replies: blocks::Replies,
    head_outcomes: Memo<Json>,
    brief_head_outcomes: Memo<Json>,
    /// The same for earlier blocks, by the last bits of their numbers.
    old_outcomes: [Memo<Json>; 4],
    listings: Arc<subscriptions::Listings>,
}

impl Shared {
    fn spawn(parts: &Parts, node: &Node) -> Self {
        let (net, settings) = (&node.net, &node.limits);
        let Parts { blocks, txs, pending, sync, load, watchers, .. } = parts.clone();
        let barrier = Arc::new(LogBarrier::spawn(sync.progress.clone(), net.group(Role::Log)));
        let pending_reads = Arc::new(PendingReads::spawn(pending.clone(), barrier.clone()));
        let statuses =
            Statuses::new(txs.clone(), sync.clone(), barrier.clone(), pending_reads.clone());
        let head_check = Arc::new(HeadCheck::spawn(blocks.clone(), sync.clone(), net));
        let forecaster = Forecaster::spawn(pending.clone(), sync.progress.clone());
        let rounds = light::Rounds::spawn(light::Sources {
            forecaster: forecaster.clone(),
            head_check: head_check.clone(),
            barrier: barrier.clone(),
            progress: sync.progress.clone(),
            pending: pending.clone(),
        });
        Self {
            // The state decides, so that no edit of this node's files can open the chain.
            is_private: blocks.view().head().block.account(Genesis::ACCESS).has_code(),
            rounds,
            head_check,
            ledger: net.group(Role::Ledger),
            genesis: node.genesis.hash,
            filters: Filters::new(node),
            subscriptions: jsonrpc::subscription_budget(settings),
            old_statuses: Budget::new(subscriptions::OLD_STATUSES),
            results: Budget::new(limits::RESULTS),
            parsed_values: Budget::new(limits::PARSED_VALUES),
            block_replies: Default::default(),
            head_outcomes: Memo::default(),
            brief_head_outcomes: Memo::default(),
            old_outcomes: Default::default(),
            listings: Arc::default(),
            statuses: statuses.into(),
            forecaster,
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

    fn serving(self: &Arc<Self>, request: Request) -> Arc<Api> {
        Arc::new(Api { shared: self.clone(), request })
    }
}

impl Api {
    /// Room for a subscription or a filter that lists this many addresses, topics or hashes.
    fn room_to_watch(&self, terms: usize) -> Result<Permit> {
        let crowded = Error::Busy("this client has all the subscriptions and filters that fit");
        self.subscriptions.try_take(&self.request, watch_bytes(terms)).or(Err(crowded))
    }

    /// Room for a result of up to this size, which must be taken before the result is made.
    async fn room_for_result(&self, bytes: usize) -> Result<Permit> {
        self.results.take(&self.request, bytes).await.or(Err(NO_ROOM_FOR_RESULT))
    }

    /// Does a read that takes real work, and serializes its result, on a worker's thread.
    async fn work<T: Serialize>(&self, read: impl Read<Blocks, T>) -> Result<Json> {
        self.blocks.work(&self.request, move |blocks: &Blocks| json(&read(blocks)?)).await
    }
}

fn watch_bytes(terms: usize) -> usize {
    limits::SUBSCRIPTION_BYTES + terms * limits::TERM_BYTES
}

/// The table of methods while it is being filled.
struct Methods {
    table: Table,
    shared: Arc<Shared>,
}

impl Methods {
    fn all(shared: Arc<Shared>, net: &Net) -> Table {
        let mut methods = Self { table: Default::default(), shared };
        methods.add_plain("eth_syncing", |api| syncing::report(&api.blocks, &api.sync));
        methods.add_plain("eth_coinbase", |api| api.blocks.params().operator);
        methods.add_plain("eth_accounts", |_| Vec::<Address>::new());
        blocks::register(&mut methods);
        state::register(&mut methods);
        calls::register(&mut methods);
        simulate::register(&mut methods);
        traces::register(&mut methods);
        wallets::register(&mut methods);
        fees::register(&mut methods);
        fill::register(&mut methods);
        freshness::register(&mut methods);
        logs::register(&mut methods);
        filters::register(&mut methods);
        kestrel::register(&mut methods);
        overview::register(&mut methods, net);
        story::register(&mut methods);
        private::register(&mut methods);
        methods.table
    }

    /// Adds a method that reads the chain. It starts once this node has the head that it needs.
    fn add<Reply, Replying>(
        &mut self,
        name: &'static str,
        need: fn(&Params) -> Need,
        method: impl Fn(Arc<Api>, Params) -> Replying + Clone + Send + Sync + 'static,
    ) where
        Reply: Serialize + 'static,
        Replying: Future<Output = Result<Reply>> + Send + 'static,
    {
        self.add_unchecked(name, move |api, params| {
            let method = method.clone();
            async move {
                api.await_head(|| need(&params)).await?;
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
        Reply: Serialize + 'static,
        Replying: Future<Output = Result<Reply>> + Send + 'static,
    {
        self.add_encoded(name, move |api, params| method(api, params).map(answer));
    }

    fn add_encoded<Replying: Future<Output = Answer<Encoded>> + Send + 'static>(
        &mut self,
        name: &'static str,
        method: impl Fn(Arc<Api>, Params) -> Replying + Send + Sync + 'static,
    ) {
        let method = Arc::new(method);
        let answer_all = move |api: Arc<Api>, calls: Vec<RawParams>| {
            let ask = |params: RawParams| {
                let (api, params) = (api.clone(), params.into_owned());
                let values = params::count_values(params.as_str().unwrap_or_default());
                // A call with too many is never parsed.
                if values <= limits::FEW_VALUES || values > limits::PARAM_VALUES {
                    return method(api, params).left_future();
                }
                let method = method.clone();
                let counted = async move {
                    let _room = api
                        .parsed_values
                        .take(&api.request, values)
                        .await
                        .or(Err(NO_ROOM_FOR_PARAMS))?;
                    method(api, params).await
                };
                counted.boxed().right_future()
            };
            join_all(calls.into_iter().map(ask)).boxed()
        };
        self.table.insert(name, Arc::new(answer_all));
    }

    /// Adds a method of one parameter that gets all its calls in a request at once. Status
    /// queries are nearly all of a busy node's reads, and most of their work can be shared.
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
        let answer_all = move |api: Arc<Api>, calls: Vec<RawParams>| {
            answer_hex_calls(&calls, field, |good| method(api, good))
        };
        self.table.insert(name, Arc::new(answer_all));
    }

    /// Adds a method that takes no parameters, cannot fail, and does not wait for Harrowgate.
    fn add_plain<Reply>(&mut self, name: &'static str, method: fn(&Api) -> Reply)
    where
        Reply: Serialize + Send + 'static,
    {
        self.add_unchecked(name, move |api, _| ready(Ok(method(&api))));
    }
}
