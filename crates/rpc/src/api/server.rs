//! jsonrpsee's service with this node's limits, as a router for the public port.

use std::sync::Arc;

use axum::{Router, body::Body, extract::Request, http::StatusCode, response::IntoResponse};
use jsonrpsee::{
    core::traits::IdProvider,
    server::{
        BatchRequestConfig, Server, ServerConfig, middleware::rpc::RpcServiceBuilder, stop_channel,
    },
    types::SubscriptionId,
};
use kestrel_net::Net;
use tower::Service;
use tower_http::cors::CorsLayer;

use super::{Api, Methods, batch::ConcurrentBatches, filters::random_id};
use crate::limits;

/// Messages that wait for one WebSocket, and calls that it may have in progress.
const SOCKET_BUFFER: u32 = 256;

/// Subscription IDs as hex strings, which is what Ethereum clients expect.
#[derive(Debug)]
struct HexIds;

impl IdProvider for HexIds {
    fn next_id(&self) -> SubscriptionId<'static> {
        format!("{:#x}", random_id()).into()
    }
}

pub fn router(api: Api, net: Net) -> Router {
    let config = ServerConfig::builder()
        .max_request_body_size(limits::REQUEST_BYTES)
        .max_response_body_size(limits::RESPONSE_BYTES)
        .set_batch_request_config(BatchRequestConfig::Limit(limits::BATCH_CALLS))
        .max_connections(limits::CONNECTIONS)
        .max_subscriptions_per_connection(limits::SUBSCRIPTIONS_PER_CONNECTION)
        .set_message_buffer_capacity(SOCKET_BUFFER)
        .set_id_provider(HexIds)
        .build();
    let net = Arc::new(net);
    let middleware = RpcServiceBuilder::new()
        .layer_fn(move |inner| ConcurrentBatches { inner, net: net.clone() });
    let builder =
        Server::builder().set_config(config).set_rpc_middleware(middleware).to_service_builder();
    let methods = jsonrpsee::Methods::from(Methods::all(api));
    // WebSockets close when this handle is dropped, so it lives as long as the router.
    let (stop, running) = stop_channel();
    let serve = move |request: Request| {
        let _running = &running;
        let replying = builder.clone().build(methods.clone(), stop.clone()).call(request);
        async move {
            match replying.await {
                Ok(response) => response.map(Body::new),
                Err(error) => (StatusCode::BAD_REQUEST, error.to_string()).into_response(),
            }
        }
    };
    // The node holds no keys and takes no cookies, so a page from any origin may call it.
    Router::new().fallback(serve).layer(CorsLayer::permissive())
}
