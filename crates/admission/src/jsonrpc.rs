//! JSON-RPC over HTTP and WebSocket. Every request takes the same path: its token is checked, its
//! bytes are budgeted and then read, its calls wait for their turn, and its reply is counted until
//! the socket has taken it.

mod body;
mod dispatch;
mod frames;
mod http;
mod library;
mod methods;
mod pages;
mod patience;
mod relayed;
mod shared;
mod sink;
mod socket;
mod viewers;
mod wire;

use std::{sync::Arc, time::Duration};

use axum::{Extension, Router, response::Response};
use futures::{FutureExt, future::BoxFuture};
use jsonrpsee::types::ErrorObjectOwned;
use kestrel_net::Net;

pub(crate) use self::pages::count_pages;
pub use self::{
    library::Library,
    methods::{Answer, Json, Methods, Params, Push, SubscriptionNames, push},
    patience::Patience,
    relayed::RelayedConnection,
    shared::Encoded,
    sink::{PIECE_BYTES, Sink, Unsent},
    viewers::{Unidentified, Viewer, Viewers},
    wire::no_such_method,
};
use crate::{
    Budget, Caller, Client, Reserve, Resource, Settings, Shape, Site,
    settings::{mebibytes, seconds},
};

/// Every connection may have this much of requests, and of replies, whatever others hold.
const ALLOWANCE_BYTES: usize = 32 << 10;
const LONGEST_WAIT: Duration = Duration::from_secs(5);

/// What the API fixes, as opposed to the operator's [`Settings`].
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub request_bytes: usize,
    /// For one reply, and for all the replies of a batch together.
    pub response_bytes: usize,
    pub batch_calls: usize,
    pub subscriptions_per_connection: usize,
    /// Requests that one WebSocket may have in progress.
    pub socket_requests: usize,
}

/// How a port that needs a bearer token checks one.
pub trait Tokens: Send + Sync + 'static {
    fn hash(&self, token: &str) -> [u8; 32];

    /// Returns the hash if the token is valid, and otherwise the error for each call.
    fn check(&self, hash: Option<[u8; 32]>) -> BoxFuture<'_, Result<[u8; 32], ErrorObjectOwned>>;
}

/// A JSON-RPC API, ready to be served.
pub struct Service {
    pub methods: Methods,
    pub limits: Limits,
    pub tokens: Option<Arc<dyn Tokens>>,
    /// The fault injector may lose the reply to any request that holds a call of this method.
    pub losable: &'static str,
}

struct Server {
    service: Service,
    net: Net,
    requests: Budget,
    replies: Budget,
    stall: Duration,
    idle: Duration,
}

impl Service {
    pub fn site(self, settings: &Settings, net: &Net) -> Site {
        let reserve = Reserve::for_each(ALLOWANCE_BYTES);
        let server = Server {
            service: self,
            net: net.clone(),
            requests: bytes("requests", mebibytes(settings.requests_mib), reserve),
            replies: reply_budget("replies", settings),
            stall: seconds(settings.stall_seconds),
            idle: seconds(settings.idle_seconds),
        };
        let server = Arc::new(server);
        let serve = move |caller, request| http::serve(server.clone(), caller, request).boxed();
        let serve_other = serve.clone();
        let other =
            move |Extension(caller), request| serve_other(caller, request).map(Response::from);
        Site::from(Router::new().fallback(other)).with_calls(serve)
    }
}

/// The memory for replies and notifications that have yet to be taken.
pub fn reply_budget(name: &'static str, settings: &Settings) -> Budget {
    bytes(name, mebibytes(settings.replies_mib), Reserve::for_each(ALLOWANCE_BYTES))
}

/// The memory for what subscriptions and filters watch. A port's methods take from it.
pub fn subscription_budget(settings: &Settings) -> Budget {
    let capacity = mebibytes(settings.subscriptions_mib);
    let reserve =
        Reserve { capacity: capacity / 4, per_connection: ALLOWANCE_BYTES, longest_use: None };
    bytes("subscriptions", capacity, reserve)
}

fn bytes(name: &'static str, capacity: usize, reserve: Reserve) -> Budget {
    let (client_share, longest_wait) = (capacity / 2, LONGEST_WAIT);
    Budget::new(Shape {
        name,
        resource: Resource::Memory,
        capacity,
        client_share,
        reserve,
        longest_wait,
    })
}

impl Server {
    /// Names the caller by its token, if the port needs one. The error answers all its calls.
    async fn identify(
        &self,
        caller: &mut Caller,
        token: Option<[u8; 32]>,
    ) -> Option<ErrorObjectOwned> {
        let checked = self.service.tokens.as_ref()?.check(token).await;
        caller.identify(checked.as_ref().map_or(Client::Unknown, |hash| Client::Token(*hash)));
        if checked.is_ok() {
            caller.connection.authenticate(caller.client);
        }
        checked.err()
    }
}
