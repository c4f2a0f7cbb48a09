//! jsonrpsee's server as a router for a public port, with the calls of a batch running together.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use axum::{
    Json, Router,
    body::{Body, HttpBody, to_bytes},
    extract::Request as HttpRequest,
    http::{Extensions, Method, StatusCode},
    response::{IntoResponse, Response},
};
use futures::future::join_all;
use jsonrpsee::{
    BatchResponseBuilder, MethodResponse, Methods,
    core::traits::IdProvider,
    server::{
        BatchRequestConfig, Server, ServerConfig,
        middleware::rpc::{
            Batch, BatchEntry, BatchEntryErr, Notification, Request, RpcServiceBuilder, RpcServiceT,
        },
        stop_channel,
    },
    types::{ErrorObject, ErrorObjectOwned, Id, SubscriptionId},
};
use kestrel_net::Net;
use tower::Service;

use crate::Unread;

/// A reply this small is never cut, so a write always gets its own answer.
const SMALL_REPLY_BYTES: usize = 1_024;
/// EIP-1474's code for "limit exceeded".
const LIMIT_EXCEEDED: i32 = -32005;
/// jsonrpsee refuses a long batch with -32010, which to our clients means "in doubt". So the limit
/// is applied here, and jsonrpsee only spares us from parsing more items than could all be calls.
const SHORTEST_CALL: &str = r#"{"jsonrpc":"2.0","method":""},"#;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub request_bytes: u32,
    /// For one reply, and for all the replies of a batch together.
    pub response_bytes: u32,
    /// For all the replies that the port's clients have yet to read.
    pub unread_bytes: usize,
    pub batch_calls: u32,
    /// HTTP requests in progress and open WebSockets.
    pub connections: u32,
    pub subscriptions_per_connection: u32,
    /// Messages that may wait for one WebSocket, and requests that it may have in progress.
    pub socket_buffer: u32,
}

/// Among a reply's extensions, what to do if a limit puts an error in its place. It is for a call
/// that would answer differently if it were made again.
#[derive(Clone)]
pub struct IfWithheld(pub Arc<dyn Fn() + Send + Sync>);

/// Decides when a request may start. A batch starts whole, or is refused whole.
pub trait Gate: Send + Sync + 'static {
    /// It is kept until the request is answered.
    type Pass: Send;

    fn is_gated(method: &str) -> bool;

    /// Waits on behalf of a request with one or more gated `calls`.
    fn enter(
        &self,
        extensions: &Extensions,
        calls: usize,
    ) -> impl Future<Output = Result<Self::Pass, ErrorObjectOwned>> + Send;
}

struct Open;

impl Gate for Open {
    type Pass = ();

    fn is_gated(_: &str) -> bool {
        false
    }

    async fn enter(&self, _: &Extensions, _: usize) -> Result<(), ErrorObjectOwned> {
        Ok(())
    }
}

/// Serves `methods` over HTTP and WebSocket. The fault injector may
/// lose the reply to any request that holds a call of the method `losable`.
pub fn router(
    methods: impl Into<Methods>,
    limits: Limits,
    net: &Net,
    losable: &'static str,
) -> Router {
    gated_router(methods, limits, net, losable, Arc::new(Open))
}

/// As [`router`], behind a [`Gate`].
pub fn gated_router(
    methods: impl Into<Methods>,
    limits: Limits,
    net: &Net,
    losable: &'static str,
    gate: Arc<impl Gate>,
) -> Router {
    let config = ServerConfig::builder()
        .max_request_body_size(limits.request_bytes)
        .max_response_body_size(limits.response_bytes)
        .set_batch_request_config(BatchRequestConfig::Limit(
            limits.request_bytes / SHORTEST_CALL.len() as u32,
        ))
        .max_connections(limits.connections)
        .max_subscriptions_per_connection(limits.subscriptions_per_connection)
        .set_message_buffer_capacity(limits.socket_buffer)
        .set_id_provider(HexIds)
        .build();
    let rules = Arc::new(Rules { net: net.clone(), losable, limits, gate });
    let builder = Server::builder().set_config(config).to_service_builder();
    let (methods, (stop, running)) = (methods.into(), stop_channel());
    Router::new().fallback(move |mut request: HttpRequest| async move {
        // WebSockets close when the last copy of this is dropped, with the router.
        let _running = running;
        // jsonrpsee copies the extensions into every call, and only subscriptions need this one.
        let unread: Option<Unread> = match *request.method() {
            Method::POST => request.extensions_mut().remove(),
            _ => request.extensions().get().cloned(),
        };
        let unread = unread.unwrap_or_default();
        let middleware =
            move |inner| ConcurrentBatches { inner, rules: rules.clone(), unread: unread.clone() };
        let builder = builder.set_rpc_middleware(RpcServiceBuilder::new().layer_fn(middleware));
        let response = builder.build(methods, stop).call(request).await;
        let response = response.map_err(|_| StatusCode::BAD_REQUEST)?.map(Body::new);
        recode_long_batch(response, limits).await
    })
}

/// Gives jsonrpsee's own refusal of a long batch our code. No other -32010 has a null ID.
async fn recode_long_batch(response: Response, limits: Limits) -> Result<Response, StatusCode> {
    const REFUSAL: &[u8] = br#"{"jsonrpc":"2.0","id":null,"error":{"code":-32010,"#;
    if response.body().size_hint().exact().is_none_or(|bytes| bytes > SMALL_REPLY_BYTES as u64) {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let body =
        to_bytes(body, SMALL_REPLY_BYTES).await.or(Err(StatusCode::INTERNAL_SERVER_ERROR))?;
    Ok(match body.starts_with(REFUSAL) {
        true => Json(batch_too_long(limits).as_json()).into_response(),
        false => Response::from_parts(head, body.into()),
    })
}

fn batch_too_long(limits: Limits) -> MethodResponse {
    over_limit(Id::Null, format!("a batch may hold {} calls", limits.batch_calls))
}

/// Subscription IDs as hex strings, which is what Ethereum clients expect.
#[derive(Debug)]
struct HexIds;

impl IdProvider for HexIds {
    fn next_id(&self) -> SubscriptionId<'static> {
        format!("{:#034x}", rand::random::<u128>()).into()
    }
}

struct Rules<G> {
    gate: Arc<G>,
    net: Net,
    losable: &'static str,
    limits: Limits,
}

impl<G: Gate> Rules<G> {
    async fn enter(&self, calls: &[&Request<'_>]) -> Result<Option<G::Pass>, ErrorObjectOwned> {
        let mut gated = calls.iter().filter(|call| G::is_gated(&call.method));
        let Some(first) = gated.next() else { return Ok(None) };
        self.gate.enter(&first.extensions, 1 + gated.count()).await.map(Some)
    }

    async fn deliver(&self, reply: MethodResponse, is_losable: bool) -> MethodResponse {
        if is_losable && self.net.drops_reply(self.losable) {
            std::future::pending().await
        }
        reply
    }

    /// Swaps a reply for an error if too much is waiting to be read already.
    fn queue(&self, id: Id, reply: MethodResponse, unread: &Unread) -> MethodResponse {
        let bytes = reply.as_json().get().len();
        if bytes <= SMALL_REPLY_BYTES || unread.admit(bytes, self.limits.unread_bytes) {
            return reply;
        }
        withhold(id, &reply, "too many replies are waiting to be read; ask again shortly".into())
    }
}

/// jsonrpsee runs a batch's calls one after another, which would cost each write its own sync.
struct ConcurrentBatches<S, G> {
    inner: S,
    rules: Arc<Rules<G>>,
    unread: Unread,
}

impl<S: Clone, G> Clone for ConcurrentBatches<S, G> {
    fn clone(&self) -> Self {
        Self { inner: self.inner.clone(), rules: self.rules.clone(), unread: self.unread.clone() }
    }
}

impl<S, G: Gate> RpcServiceT for ConcurrentBatches<S, G>
where
    S: RpcServiceT<MethodResponse = MethodResponse, NotificationResponse = MethodResponse>,
    S: Clone + Send + Sync + 'static,
{
    type MethodResponse = MethodResponse;
    type NotificationResponse = MethodResponse;
    type BatchResponse = MethodResponse;

    fn call<'a>(&self, request: Request<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let Self { inner, rules, unread } = self.clone();
        let (id, is_losable) = (request.id.clone(), request.method == rules.losable);
        async move {
            let reply = match rules.enter(&[&request]).await {
                Ok(_pass) => inner.call(request).await,
                Err(refusal) => MethodResponse::error(id.clone(), refusal),
            };
            rules.deliver(rules.queue(id, reply, &unread), is_losable).await
        }
    }

    fn notification<'a>(
        &self,
        notification: Notification<'a>,
    ) -> impl Future<Output = MethodResponse> + Send + 'a {
        self.inner.notification(notification)
    }

    fn batch<'a>(&self, batch: Batch<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let this = self.clone();
        let is_losable =
            batch.iter().flatten().any(|call| call.method_name() == this.rules.losable);
        async move {
            let (calls, spent_bytes) = (batch.len(), AtomicUsize::new(0));
            if calls > this.rules.limits.batch_calls as usize {
                return batch_too_long(this.rules.limits);
            }
            let requests = batch.iter().flatten().filter_map(|entry| match entry {
                BatchEntry::Call(request) => Some(request),
                BatchEntry::Notification(_) => None,
            });
            let pass = this.rules.enter(&requests.collect::<Vec<_>>()).await;
            let refusal = pass.as_ref().err();
            let answers = batch.into_iter().map(|entry| this.answer(entry, refusal, &spent_bytes));
            let mut replies = BatchResponseBuilder::new_with_limit(usize::MAX);
            for reply in join_all(answers.collect::<Vec<_>>()).await.into_iter().flatten() {
                if let Err(too_large) = replies.append(reply) {
                    return too_large;
                }
            }
            drop(pass);
            if replies.is_empty() && calls > 0 {
                return MethodResponse::notification();
            }
            this.rules.deliver(MethodResponse::from_batch(replies.finish()), is_losable).await
        }
    }
}

impl<S: RpcServiceT<MethodResponse = MethodResponse>, G: Gate> ConcurrentBatches<S, G> {
    /// Makes one call of a batch, and swaps its reply for an error once the batch's are too large.
    async fn answer<'a>(
        &self,
        entry: Result<BatchEntry<'a>, BatchEntryErr<'a>>,
        refusal: Option<&ErrorObjectOwned>,
        spent_bytes: &AtomicUsize,
    ) -> Option<MethodResponse> {
        let request = match entry {
            Ok(BatchEntry::Call(request)) => request,
            Ok(BatchEntry::Notification(_)) => return None,
            Err(malformed) => {
                let (error, id) = malformed.into_parts();
                return Some(MethodResponse::error(id, error));
            }
        };
        let id = request.id.clone();
        if let Some(refusal) = refusal {
            return Some(MethodResponse::error(id, refusal.borrow()));
        }
        let reply = self.inner.call(request).await;
        let (bytes, limit) =
            (reply.as_json().get().len(), self.rules.limits.response_bytes as usize);
        if bytes <= SMALL_REPLY_BYTES
            || spent_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes <= limit
        {
            return Some(self.rules.queue(id, reply, &self.unread));
        }
        Some(withhold(
            id,
            &reply,
            format!("the replies of one batch may total {} MiB", limit >> 20),
        ))
    }
}

fn withhold(id: Id, reply: &MethodResponse, limit: String) -> MethodResponse {
    if let Some(IfWithheld(make_amends)) = reply.extensions().get() {
        make_amends();
    }
    over_limit(id, limit)
}

fn over_limit(id: Id, limit: String) -> MethodResponse {
    let message = format!("limit exceeded: {limit}");
    MethodResponse::error(id, ErrorObject::owned(LIMIT_EXCEEDED, message, None::<()>))
}
