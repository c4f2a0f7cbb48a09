//! A request over HTTP.

use std::sync::Arc;

use axum::{body::HttpBody, extract::Request};
use bytes::Bytes;
use futures::StreamExt;
use http::{
    HeaderMap, HeaderName, HeaderValue, Method, StatusCode,
    header::{AUTHORIZATION, CONTENT_ENCODING, CONTENT_TYPE},
};
use jsonrpsee::types::{ErrorObjectOwned, error::reject_too_big_request};
use soketto::handshake::http::is_upgrade_request;

use super::{
    ALLOWANCE_BYTES, Server,
    body::{Body, Unread},
    dispatch,
    library::is_native,
    shared::{accepts_gzip, gzip},
    socket,
    viewers::{self, Unidentified},
    wire,
};
use crate::{Caller, site::Reply};

const JSON: HeaderValue = HeaderValue::from_static("application/json; charset=utf-8");
const STALE: HeaderName = HeaderName::from_static("kestrel-stale");

pub async fn serve(server: Arc<Server>, mut caller: Caller, request: Request) -> Reply {
    let tokens = server.service.tokens.as_ref();
    let token = tokens.and_then(|tokens| Some(tokens.hash(bearer_token(request.headers())?)));
    let patience = server.service.methods.patience;
    caller.patient_path = patience.and_then(|it| it.find(request.uri().path()));
    caller.is_native = is_native(request.headers());
    let (request, seen) = viewers::identify(&server, &mut caller, request).await;
    let (lasts, bad_token) = match seen {
        Ok(lasts) => (lasts, None),
        Err(Unidentified::Bad(error)) => (None, Some(error)),
        Err(Unidentified::Busy) => {
            return Reply::text(StatusCode::TOO_MANY_REQUESTS, "too many new tokens\n");
        }
    };
    if is_upgrade_request(&request) {
        return match bad_token {
            Some(error) => Reply::new(
                StatusCode::UNAUTHORIZED,
                JSON,
                wire::refusal(error).into_pieces(Vec::new()),
            ),
            None => {
                Box::pin(Reply::of(socket::upgrade(server, caller, token, lasts, request))).await
            }
        };
    }
    if request.method() != Method::POST {
        return Reply::text(StatusCode::METHOD_NOT_ALLOWED, "use POST, or a WebSocket\n");
    }
    if !is_json(request.headers()) {
        let advice = "set Content-Type: application/json\n";
        return Reply::text(StatusCode::UNSUPPORTED_MEDIA_TYPE, advice);
    }
    let refusal = server.identify(&mut caller, token).await.or(bad_token);
    let may_zip = accepts_gzip(request.headers());
    server.post(&caller, request.into_body(), refusal, may_zip).await
}

impl Server {
    async fn post(
        &self,
        caller: &Caller,
        incoming: axum::body::Body,
        refusal: Option<ErrorObjectOwned>,
        may_zip: bool,
    ) -> Reply {
        let limit = self.service.limits.request_bytes;
        let announced = incoming.size_hint().lower() as usize;
        let most = self.most_bytes(refusal.is_some());
        let (status, text) = match (Box::pin(self.read(caller, incoming, most)).await, refusal) {
            (Ok(body), refusal) => {
                let reply = self.answer(caller, &body.bytes, refusal, None).await;
                reply.effects.into_iter().for_each(|effect| effect());
                let dispatch::Reply { text, shared, should_repeat, is_stale, lacks_viewer, .. } =
                    reply;
                let text = text.unwrap_or_else(|| vec![Bytes::from_static(b"null")]);
                let is_zipped = may_zip && !should_repeat && !shared.is_empty();
                let status = match (lacks_viewer, should_repeat) {
                    (true, _) => StatusCode::UNAUTHORIZED,
                    (_, true) => StatusCode::TOO_MANY_REQUESTS,
                    _ => StatusCode::OK,
                };
                let text = if is_zipped { Box::pin(gzip(text, &shared)).await } else { text };
                let mut reply = Reply::new(status, JSON, text);
                let marks = [(is_zipped, CONTENT_ENCODING, "gzip"), (is_stale, STALE, "true")];
                for (_, name, value) in marks.into_iter().filter(|(is_due, ..)| *is_due) {
                    reply.headers.push((name, HeaderValue::from_static(value)));
                }
                return reply;
            }
            (Err(Unread::TooLarge), Some(refusal)) if announced <= limit => {
                let status = match refusal.code() {
                    UNAUTHENTICATED => StatusCode::UNAUTHORIZED,
                    _ if self.service.methods.viewers.is_some() => StatusCode::UNAUTHORIZED,
                    _ => StatusCode::SERVICE_UNAVAILABLE,
                };
                (status, wire::refusal(refusal).into_pieces(Vec::new()))
            }
            (Err(Unread::TooLarge), _) => {
                let error = reject_too_big_request(limit as u32);
                (StatusCode::PAYLOAD_TOO_LARGE, wire::refusal(error).into_pieces(Vec::new()))
            }
            // These are no JSON-RPC errors, which would promise something about a resend in the body.
            (Err(why), _) => {
                let status = match why {
                    Unread::Busy => StatusCode::TOO_MANY_REQUESTS,
                    Unread::TooSlow => StatusCode::REQUEST_TIMEOUT,
                    _ => StatusCode::BAD_REQUEST,
                };
                return Reply::text(status, format!("{why}\n"));
            }
        };
        Reply::new(status, JSON, text)
    }

    /// Without a valid token, only enough is read to give each call its error.
    pub(super) fn most_bytes(&self, is_refused: bool) -> usize {
        let limit = self.service.limits.request_bytes;
        if is_refused { limit.min(ALLOWANCE_BYTES) } else { limit }
    }

    async fn read(
        &self,
        caller: &Caller,
        incoming: axum::body::Body,
        most: usize,
    ) -> Result<Body, Unread> {
        let mut body = Body::new(caller, self.stall);
        body.grow(incoming.size_hint().lower() as usize, most, &self.requests).await?;
        let mut chunks = incoming.into_data_stream();
        loop {
            let chunk = tokio::select! {
                biased;
                chunk = chunks.next() => chunk.transpose().or(Err(Unread::Broken))?,
                why = async { body.overdue().await } => return Err(why),
            };
            let Some(chunk) = chunk else { return Ok(body) };
            body.grow(body.bytes.len() + chunk.len(), most, &self.requests).await?;
            body.bytes.extend_from_slice(&chunk);
        }
    }
}

/// The code for a bad token. After any other refusal, the same token may work later.
const UNAUTHENTICATED: i32 = -32001;

pub(super) fn bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}

fn is_json(headers: &HeaderMap) -> bool {
    let value = headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let media_type = value.and_then(|value| value.split(';').next()).unwrap_or_default().trim();
    ["application/json", "application/json-rpc"]
        .iter()
        .any(|it| it.eq_ignore_ascii_case(media_type))
}
