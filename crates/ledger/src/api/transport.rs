//! jsonrpsee's server as an axum router, with the calls of a batch running together.

use std::sync::atomic::{AtomicUsize, Ordering};

use axum::{Router, extract::Request as HttpRequest, http::StatusCode};
use futures::future::join_all;
use jsonrpsee::{
    BatchResponseBuilder, MethodResponse, Methods,
    server::{
        BatchRequestConfig, Server, ServerConfig,
        middleware::rpc::{
            Batch, BatchEntry, BatchEntryErr, Notification, Request, RpcServiceBuilder, RpcServiceT,
        },
        stop_channel,
    },
};
use tower::Service;

use super::{error::Error, limits};

/// A reply this small is never cut, so a write always gets its own answer.
const SMALL_REPLY_BYTES: usize = 1_024;

pub fn router(methods: impl Into<Methods>) -> Router {
    let config = ServerConfig::builder()
        .max_request_body_size(limits::REQUEST_BYTES)
        .max_response_body_size(limits::RESPONSE_BYTES)
        .max_connections(limits::CONNECTIONS)
        .max_subscriptions_per_connection(limits::SUBSCRIPTIONS_PER_CONNECTION)
        .set_message_buffer_capacity(limits::QUEUED_MESSAGES)
        .set_batch_request_config(BatchRequestConfig::Limit(limits::BATCH_CALLS))
        .build();
    let builder = Server::builder()
        .set_config(config)
        .set_rpc_middleware(RpcServiceBuilder::new().layer_fn(ConcurrentBatches))
        .to_service_builder();
    let (methods, (stop, running)) = (methods.into(), stop_channel());
    Router::new().fallback(move |request: HttpRequest| async move {
        // WebSockets close when the last copy of this is dropped, with the router.
        let _running = running;
        let response = builder.build(methods, stop).call(request).await;
        response.map_err(|_| StatusCode::BAD_REQUEST)
    })
}

/// jsonrpsee runs a batch's calls one after another, which would cost each write its own sync.
#[derive(Clone)]
struct ConcurrentBatches<S>(S);

impl<S> RpcServiceT for ConcurrentBatches<S>
where
    S: RpcServiceT<MethodResponse = MethodResponse, NotificationResponse = MethodResponse>,
    S: Clone + Send + Sync + 'static,
{
    type MethodResponse = MethodResponse;
    type NotificationResponse = MethodResponse;
    type BatchResponse = MethodResponse;

    fn call<'a>(&self, request: Request<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        self.0.call(request)
    }

    fn notification<'a>(
        &self,
        notification: Notification<'a>,
    ) -> impl Future<Output = MethodResponse> + Send + 'a {
        self.0.notification(notification)
    }

    fn batch<'a>(&self, batch: Batch<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let service = self.0.clone();
        async move {
            let (calls, spent_bytes) = (batch.len(), AtomicUsize::new(0));
            let answers = batch.into_iter().map(|entry| answer(&service, entry, &spent_bytes));
            let mut replies = BatchResponseBuilder::new_with_limit(usize::MAX);
            for reply in join_all(answers.collect::<Vec<_>>()).await.into_iter().flatten() {
                if let Err(too_large) = replies.append(reply) {
                    return too_large;
                }
            }
            if replies.is_empty() && calls > 0 {
                return MethodResponse::notification();
            }
            MethodResponse::from_batch(replies.finish())
        }
    }
}

async fn answer<'a, S: RpcServiceT<MethodResponse = MethodResponse>>(
    service: &S,
    entry: Result<BatchEntry<'a>, BatchEntryErr<'a>>,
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
    let reply = service.call(request).await;
    let bytes = reply.as_json().get().len();
    let fits = bytes <= SMALL_REPLY_BYTES
        || spent_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes
            <= limits::RESPONSE_BYTES as usize;
    Some(if fits { reply } else { MethodResponse::error(id, Error::ReplyTooLarge) })
}
