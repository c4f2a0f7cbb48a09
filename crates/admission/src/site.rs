//! What a port serves.
//!
//! Nearly every request is a `POST` of one small call, and each layer of a router would clone those
//! below it and box its future. So calls pass the router by.

use std::convert::Infallible;

use axum::{Router, body::Body, extract::Request, response::Response};
use bytes::Bytes;
use futures::{FutureExt, TryStreamExt, future::BoxFuture, stream};
use http::{
    HeaderName, HeaderValue, Method, StatusCode,
    header::{CONTENT_LENGTH, CONTENT_TYPE},
};
use tower::ServiceExt;

use crate::{Caller, Clients};

type Headers = Vec<(HeaderName, HeaderValue)>;
type Calls = Box<dyn Fn(Caller, Request) -> BoxFuture<'static, Reply> + Send + Sync>;
type Stamp = Box<dyn Fn(&mut Headers) + Send + Sync>;

pub struct Site {
    /// It gets every request that `calls` does not, with the [`Caller`] among its extensions.
    router: Router,
    /// It gets every `POST`.
    calls: Option<Calls>,
    call_stamps: Headers,
    stamp: Option<Stamp>,
    pub(crate) clients: Clients,
}

/// A response. Every body that a port gives is whole in memory, and its permits are tied to its last piece.
pub(crate) struct Reply {
    pub status: StatusCode,
    pub headers: Headers,
    pub pieces: Vec<Bytes>,
}

impl From<Router> for Site {
    fn from(router: Router) -> Self {
        let (calls, call_stamps, stamp, clients) = Default::default();
        Self { router, calls, call_stamps, stamp, clients }
    }
}

impl Site {
    pub(crate) fn with_calls(
        self,
        calls: impl Fn(Caller, Request) -> BoxFuture<'static, Reply> + Send + Sync + 'static,
    ) -> Self {
        Self { calls: Some(Box::new(calls)), ..self }
    }

    pub(crate) fn takes_calls(&self) -> bool {
        self.calls.is_some()
    }

    /// For a node whose clients also come by other ways than this site.
    pub fn among(self, clients: Clients) -> Self {
        Self { clients, ..self }
    }

    pub fn map_router(self, change: impl FnOnce(Router) -> Router) -> Self {
        Self { router: change(self.router), ..self }
    }

    /// Adds headers to the replies that no layer of the router sees.
    pub fn stamping_calls(self, headers: impl Into<Headers>) -> Self {
        Self { call_stamps: headers.into(), ..self }
    }

    /// `stamp` adds headers to every response. It runs when the request arrives, so that they say
    /// nothing newer than any of the answers.
    pub fn stamped(self, stamp: impl Fn(&mut Headers) + Send + Sync + 'static) -> Self {
        Self { stamp: Some(Box::new(stamp)), ..self }
    }

    pub(crate) fn respond(
        &self,
        caller: Caller,
        mut request: Request,
    ) -> impl Future<Output = Reply> + use<> {
        const USUAL_HEADERS: usize = 6;
        let mut stamps = Headers::with_capacity(USUAL_HEADERS);
        self.stamp.iter().for_each(|stamp| stamp(&mut stamps));
        let replying = match self.calls.as_ref().filter(|_| request.method() == Method::POST) {
            Some(calls) => {
                stamps.extend_from_slice(&self.call_stamps);
                calls(caller, request)
            }
            None => {
                request.extensions_mut().insert(caller);
                self.router
                    .clone()
                    .oneshot(request)
                    .then(|Ok(response)| Reply::of(response))
                    .boxed()
            }
        };
        replying.map(move |reply| {
            stamps.extend(reply.headers);
            Reply { headers: stamps, ..reply }
        })
    }
}

impl Reply {
    pub fn new(status: StatusCode, kind: HeaderValue, pieces: Vec<Bytes>) -> Self {
        Self { status, headers: vec![(CONTENT_TYPE, kind)], pieces }
    }

    pub fn text(status: StatusCode, text: impl Into<Bytes>) -> Self {
        Self::new(status, HeaderValue::from_static("text/plain; charset=utf-8"), vec![text.into()])
    }

    pub async fn of(response: Response) -> Self {
        let (head, body) = response.into_parts();
        let headers = head.headers.iter().map(|(name, value)| (name.clone(), value.clone()));
        let headers = headers.collect();
        match body.into_data_stream().try_collect().await {
            Ok(pieces) => Self { status: head.status, headers, pieces },
            Err(_) => StatusCode::INTERNAL_SERVER_ERROR.into(),
        }
    }

    pub fn length(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum()
    }
}

impl From<StatusCode> for Reply {
    fn from(status: StatusCode) -> Self {
        Self { status, headers: Vec::new(), pieces: Vec::new() }
    }
}

impl From<Reply> for Response {
    fn from(reply: Reply) -> Self {
        let length = reply.length();
        let mut response = Self::new(match length {
            0 => Body::empty(),
            _ => Body::from_stream(stream::iter(reply.pieces.into_iter().map(Ok::<_, Infallible>))),
        });
        *response.status_mut() = reply.status;
        *response.headers_mut() = reply.headers.into_iter().collect();
        if length > 0 {
            response.headers_mut().insert(CONTENT_LENGTH, length.into());
        }
        response
    }
}
