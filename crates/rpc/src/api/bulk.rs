//! HTTP batches that hold only sends, or only status queries. They are nearly all of a busy node's
//! calls, and jsonrpsee spends more on each than answering it costs. So such a batch is parsed once
//! and answered as a whole. Any other request, or one with any flaw, goes on to jsonrpsee unchanged.

use std::{str::FromStr, sync::Arc};

use axum::{
    body::{HttpBody, to_bytes},
    extract::{Request, State},
    http::{Method, StatusCode, header::CONTENT_TYPE},
    middleware::Next,
    response::{IntoResponse, Response},
};
use jsonrpsee::{
    server::http::content_type_is_json,
    types::{ErrorObjectOwned, Id, TwoPointZero},
};
use kestrel_net::Net;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::{Api, SEND, kestrel::STATUS};
use crate::{error::Result, limits::SERVER};

const USUAL_REPLY_BYTES: usize = 192;

pub struct Bulk {
    api: Arc<Api>,
    net: Net,
    requests: Semaphore,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Call<'a> {
    #[serde(rename = "jsonrpc")]
    _version: TwoPointZero,
    #[serde(borrow)]
    id: Id<'a>,
    method: &'a str,
    params: [&'a str; 1],
}

#[derive(Serialize)]
struct Reply<'a, T> {
    jsonrpc: TwoPointZero,
    id: Id<'a>,
    #[serde(skip_serializing_if = "Option::is_none")]
    result: Option<T>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<ErrorObjectOwned>,
}

pub async fn serve(State(bulk): State<Arc<Bulk>>, request: Request, next: Next) -> Response {
    let limit = SERVER.request_bytes as usize;
    let is_candidate = request.method() == Method::POST
        && content_type_is_json(&request)
        && request.body().size_hint().exact().is_some_and(|bytes| bytes <= limit as u64);
    let Some(permit) = is_candidate.then(|| bulk.requests.try_acquire().ok()).flatten() else {
        return next.run(request).await;
    };
    let (head, body) = request.into_parts();
    let Ok(body) = to_bytes(body, limit).await else {
        return StatusCode::BAD_REQUEST.into_response();
    };
    if let Some(response) = bulk.answer(&body).await {
        return response;
    }
    drop(permit);
    next.run(Request::from_parts(head, body.into())).await
}

impl Bulk {
    pub fn new(api: Arc<Api>, net: Net) -> Arc<Self> {
        Arc::new(Self { api, net, requests: Semaphore::new(SERVER.connections as usize) })
    }

    /// `None` if nothing was done.
    async fn answer(&self, body: &[u8]) -> Option<Response> {
        let text = str::from_utf8(body.starts_with(b"[").then_some(body)?).ok()?;
        let calls: Vec<Call> = serde_json::from_str(text).ok()?;
        let method = calls.first()?.method;
        if calls.len() > SERVER.batch_calls as usize || calls.iter().any(|c| c.method != method) {
            return None;
        }
        match method {
            SEND => {
                let answers = self.api.admission.send_all(parameters(&calls)?).await;
                if self.net.drops_reply(SEND) {
                    std::future::pending().await
                }
                Some(respond(calls, answers.into_iter()))
            }
            STATUS => {
                let hashes = parameters(&calls)?;
                self.api.head_check.wait().await;
                let statuses = self.api.locator.statuses(&hashes).await.into_iter();
                let replies = statuses.map(|status| Ok(status?.map(|status| status.reply(None))));
                Some(respond(calls, replies))
            }
            _ => None,
        }
    }
}

fn parameters<T: FromStr>(calls: &[Call]) -> Option<Vec<T>> {
    calls.iter().map(|call| call.params[0].parse().ok()).collect()
}

fn respond<T: Serialize>(calls: Vec<Call>, answers: impl Iterator<Item = Result<T>>) -> Response {
    let reply = |(call, answer): (Call<'_>, Result<T>)| {
        let (result, error) = match answer {
            Ok(result) => (Some(result), None),
            Err(error) => (None, Some(error.into())),
        };
        Reply { jsonrpc: TwoPointZero, id: call.id.into_owned(), result, error }
    };
    let replies: Vec<_> = calls.into_iter().zip(answers).map(reply).collect();
    let mut body = Vec::with_capacity(replies.len() * USUAL_REPLY_BYTES);
    serde_json::to_writer(&mut body, &replies).expect("replies have no maps with odd keys");
    ([(CONTENT_TYPE, "application/json; charset=utf-8")], body).into_response()
}
