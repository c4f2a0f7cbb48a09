//! Runs the calls of a JSON-RPC batch at once. jsonrpsee runs them one after another, which would
//! cost a batch of sends one round trip to the log each.

use std::{
    future::Future,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use futures::future::join_all;
use jsonrpsee::{
    BatchResponseBuilder, MethodResponse,
    server::middleware::rpc::{Batch, BatchEntry, Notification, Request, RpcServiceT},
};
use kestrel_net::Net;

use super::SEND;
use crate::{error::Error, limits::RESPONSE_BYTES};

/// A reply this small is never cut, so a send always gets its own answer.
const SMALL_REPLY_BYTES: usize = 1_024;

#[derive(Clone)]
pub struct ConcurrentBatches<S> {
    pub inner: S,
    pub net: Arc<Net>,
}

impl<S> RpcServiceT for ConcurrentBatches<S>
where
    S: RpcServiceT<MethodResponse = MethodResponse, NotificationResponse = MethodResponse>,
    S: Clone + Send + Sync + 'static,
{
    type MethodResponse = MethodResponse;
    type NotificationResponse = MethodResponse;
    type BatchResponse = MethodResponse;

    fn call<'a>(&self, request: Request<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let net = (request.method == SEND).then(|| self.net.clone());
        let replying = self.inner.call(request);
        async move { deliver(replying.await, net).await }
    }

    fn notification<'a>(
        &self,
        notification: Notification<'a>,
    ) -> impl Future<Output = MethodResponse> + Send + 'a {
        self.inner.notification(notification)
    }

    fn batch<'a>(&self, batch: Batch<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let service = self.inner.clone();
        let sends = batch.iter().flatten().any(|entry| entry.method_name() == SEND);
        let net = sends.then(|| self.net.clone());
        async move {
            let (calls, spent_bytes) = (batch.len(), AtomicUsize::new(0));
            let answer = async |entry| match entry {
                Ok(BatchEntry::Call(request)) => Some(call(&service, request, &spent_bytes).await),
                Ok(BatchEntry::Notification(_)) => None,
                Err(malformed) => Some(reject(malformed)),
            };
            let mut replies = BatchResponseBuilder::new_with_limit(usize::MAX);
            for reply in join_all(batch.into_iter().map(answer)).await.into_iter().flatten() {
                if let Err(too_large) = replies.append(reply) {
                    return too_large;
                }
            }
            if replies.is_empty() && calls > 0 {
                return MethodResponse::notification();
            }
            deliver(MethodResponse::from_batch(replies.finish()), net).await
        }
    }
}

/// Lets a test's [`Tap`](kestrel_net::Tap) lose the reply to a request that held a send.
async fn deliver(reply: MethodResponse, net: Option<Arc<Net>>) -> MethodResponse {
    if net.is_some_and(|net| net.drops_reply(SEND)) {
        std::future::pending().await
    }
    reply
}

fn reject(malformed: jsonrpsee::server::middleware::rpc::BatchEntryErr<'_>) -> MethodResponse {
    let (error, id) = malformed.into_parts();
    MethodResponse::error(id, error)
}

/// Makes one call of a batch, and swaps its reply for an error once the batch's are too large.
async fn call<S: RpcServiceT<MethodResponse = MethodResponse>>(
    service: &S,
    request: Request<'_>,
    spent_bytes: &AtomicUsize,
) -> MethodResponse {
    let id = request.id.clone();
    let reply = service.call(request).await;
    let bytes = reply.as_json().get().len();
    if bytes <= SMALL_REPLY_BYTES
        || spent_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes <= RESPONSE_BYTES as usize
    {
        return reply;
    }
    let limit = format!("the replies of one batch may total {} MiB", RESPONSE_BYTES >> 20);
    MethodResponse::error(id, Error::Limit(limit))
}
