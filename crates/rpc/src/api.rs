//! The JSON-RPC methods, and the server that carries them over HTTP and WebSocket.

mod blocks;
mod bulk;
mod calls;
mod capacity;
mod fees;
mod filters;
mod freshness;
mod kestrel;
mod logs;
mod memo;
mod overview;
mod params;
mod render;
mod state;
mod story;
mod subscriptions;

use std::{future::Future, sync::Arc};

use alloy_primitives::{Address, Bytes, U64};
use axum::{
    Router,
    extract::Request,
    http::Method,
    middleware::{from_fn, from_fn_with_state, map_request},
};
use jsonrpsee::{IntoResponse, MethodCallback, MethodResponse, RpcModule};
use kestrel_admission::{Unread, jsonrpc};
use kestrel_net::{Group, Net};
use kestrel_protocol::{Role, TxHash};
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::sync::Semaphore;
use tower_http::cors::CorsLayer;

use self::{bulk::Bulk, filters::Filters, memo::HeadMemo, params::Args};
use crate::{
    error::{Error, Result},
    limits, page,
    read::{head_check::HeadCheck, locator::Locator},
    send::Admission,
    shared::Shared,
    workers::Workers,
};

const SEND: &str = "eth_sendRawTransaction";

pub fn router(shared: Arc<Shared>, net: &Net) -> Router {
    let api = Arc::new(Api::spawn(shared, net));
    let router = jsonrpc::router(Methods::all(api.clone(), net), limits::SERVER, net, SEND)
        .layer(from_fn(page::serve))
        .layer(from_fn_with_state(Bulk::new(api, net.clone()), bulk::serve))
        .layer(from_fn(freshness::mark));
    // The node holds no keys and takes no cookies, so a page from any origin may call it.
    router.layer(map_request(without_extensions)).layer(CorsLayer::permissive())
}

/// jsonrpsee copies a request's extensions into every call of its batch, and no method reads them.
async fn without_extensions(mut request: Request) -> Request {
    if request.method() == Method::POST {
        let unread = request.extensions_mut().remove::<Unread>();
        request.extensions_mut().clear();
        request.extensions_mut().insert(unread.unwrap_or_default());
    }
    request
}

struct Api {
    shared: Arc<Shared>,
    admission: Admission,
    locator: Arc<Locator>,
    head_check: HeadCheck,
    ledger: Group,
    workers: Workers,
    filters: Filters,
    /// Bounds the subscriptions of all connections together.
    subscriptions: Semaphore,
    head_block: HeadMemo,
    head_outcomes: HeadMemo,
}

type Json = Box<RawValue>;
type Params = jsonrpsee::types::Params<'static>;

impl Api {
    fn spawn(shared: Arc<Shared>, net: &Net) -> Self {
        let locator = Arc::new(Locator::spawn(shared.clone(), net.group(Role::Log)));
        Self {
            admission: Admission::spawn(shared.clone(), locator.clone(), net.group(Role::Log)),
            head_check: HeadCheck::spawn(shared.clone(), net.group(Role::Ledger)),
            ledger: net.group(Role::Ledger),
            workers: Workers::new(),
            filters: Filters::default(),
            subscriptions: Semaphore::new(limits::SUBSCRIPTIONS),
            head_block: HeadMemo::default(),
            head_outcomes: HeadMemo::default(),
            locator,
            shared,
        }
    }

    /// Does a read that takes real work, and serializes its result, on a worker's thread.
    async fn work<T: Serialize>(
        &self,
        read: impl FnOnce(&Shared) -> Result<T> + Send + 'static,
    ) -> Result<Json> {
        let shared = self.shared.clone();
        self.workers.run(move || json(&read(&shared)?)).await
    }
}

fn json(value: &impl Serialize) -> Result<Json> {
    serde_json::value::to_raw_value(value).map_err(|error| Error::Unavailable(error.to_string()))
}

/// The table of methods while it is being filled.
struct Methods(RpcModule<Api>);

impl Methods {
    fn all(api: Arc<Api>, net: &Net) -> RpcModule<Api> {
        let shared = api.shared.clone();
        let mut methods = Self(RpcModule::from_arc(api.clone()));
        methods.add_unchecked(SEND, send);
        methods.add_plain("eth_chainId", |shared| U64::from(shared.params.chain_id));
        methods.add_plain("net_version", |shared| shared.params.chain_id.to_string());
        methods.add_plain("net_listening", |_| true);
        methods
            .add_plain("web3_clientVersion", |_| concat!("kestrel/v", env!("CARGO_PKG_VERSION")));
        methods.add_plain("eth_syncing", |_| false);
        methods.add_plain("eth_coinbase", |shared| shared.params.operator);
        methods.add_plain("eth_accounts", |_| Vec::<Address>::new());
        blocks::register(&mut methods);
        state::register(&mut methods);
        calls::register(&mut methods);
        fees::register(&mut methods);
        freshness::register(&mut methods);
        logs::register(&mut methods);
        filters::register(&mut methods, api);
        kestrel::register(&mut methods);
        overview::register(&mut methods, &shared, net);
        story::register(&mut methods);
        subscriptions::register(&mut methods);
        methods.0
    }

    /// Adds a method that reads the chain. It starts after the check of Harrowgate's head.
    fn add<Reply, Replying>(
        &mut self,
        name: &'static str,
        method: impl Fn(Arc<Api>, Params) -> Replying + Clone + Send + Sync + 'static,
    ) where
        Reply: Serialize + Clone + 'static,
        Replying: Future<Output = Result<Reply>> + Send,
    {
        self.add_unchecked(name, move |api, params| {
            let method = method.clone();
            async move {
                api.head_check.wait().await;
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
        Reply: Serialize + Clone + 'static,
        Replying: Future<Output = Result<Reply>> + Send,
    {
        let added = self.0.register_async_method(name, move |params, api, _| method(api, params));
        added.expect("each method is added once");
    }

    /// Adds a method whose reply cannot be had again. If a limit withholds one, `amends` is called.
    fn add_with_amends<Replying: Future<Output = Result<Json>> + Send + 'static>(
        &mut self,
        name: &'static str,
        api: Arc<Api>,
        method: fn(Arc<Api>, Params) -> Replying,
        amends: fn(&Api, &Params),
    ) {
        let call = MethodCallback::Async(Arc::new(move |id, params, _, most_bytes, _| {
            let (api, params) = (api.clone(), params.into_owned());
            let (id, replying) = (id.into_owned(), method(api.clone(), params.clone()));
            let amends = jsonrpc::IfWithheld(Arc::new(move || amends(&api, &params)));
            Box::pin(async move {
                let result = IntoResponse::into_response(replying.await);
                let mut reply = MethodResponse::response(id, result, most_bytes);
                reply.extensions_mut().insert(amends);
                reply
            })
        }));
        self.0.verify_and_insert(name, call).expect("each method is added once");
    }

    /// Adds a method that takes no parameters, cannot fail, and does not wait for Harrowgate.
    fn add_plain<Reply>(&mut self, name: &'static str, method: fn(&Shared) -> Reply)
    where
        Reply: Serialize + Clone + Send + 'static,
    {
        self.add_unchecked(name, move |api, _| std::future::ready(Ok(method(&api.shared))));
    }
}

async fn send(api: Arc<Api>, params: Params) -> Result<TxHash> {
    let raw: Bytes = Args::new(&params).required("transaction")?;
    drop(params);
    api.admission.send_all(vec![raw]).await.remove(0)
}
