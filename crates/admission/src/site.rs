//! What a port serves.
//!
//! Nearly every request is a `POST` of one small call, and each layer of a router would clone those
//! below it and box its future. So calls pass the router by.

use std::sync::Arc;

use axum::{Router, extract::Request, response::Response};
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use http::{HeaderMap, Method};
use tower::ServiceExt;

use crate::{Caller, Clients};

pub type Responding = BoxFuture<'static, Response>;
type Calls = Box<dyn Fn(Caller, Request) -> Responding + Send + Sync>;
type Stamp = Box<dyn Fn(&mut HeaderMap) + Send + Sync>;

pub struct Site {
    /// It gets every request that `calls` does not, with the [`Caller`] among its extensions.
    router: Router,
    /// It gets every `POST`.
    calls: Option<Calls>,
    stamp: Option<Stamp>,
    pub(crate) clients: Clients,
}

impl From<Router> for Site {
    fn from(router: Router) -> Self {
        Self { router, calls: None, stamp: None, clients: Clients::default() }
    }
}

impl Site {
    pub(crate) fn with_calls(
        self,
        calls: impl Fn(Caller, Request) -> Responding + Send + Sync + 'static,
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

    pub fn around_calls(mut self, wrap: fn(Responding) -> Responding) -> Self {
        match self.calls.take() {
            Some(calls) => self.with_calls(move |caller, request| wrap(calls(caller, request))),
            None => self,
        }
    }

    /// `stamp` adds headers to every response. It runs when the request arrives, so that they say
    /// nothing newer than any of the answers.
    pub fn stamped(self, stamp: impl Fn(&mut HeaderMap) + Send + Sync + 'static) -> Self {
        Self { stamp: Some(Box::new(stamp)), ..self }
    }

    pub(crate) fn respond(
        self: Arc<Self>,
        caller: Caller,
        mut request: Request,
    ) -> impl Future<Output = Response> {
        let mut stamps = HeaderMap::new();
        self.stamp.iter().for_each(|stamp| stamp(&mut stamps));
        let responding = match self.calls.as_ref().filter(|_| request.method() == Method::POST) {
            Some(calls) => calls(caller, request),
            None => {
                request.extensions_mut().insert(caller);
                let routed = self.router.clone().oneshot(request);
                routed.unwrap_or_else(|never| match never {}).boxed()
            }
        };
        responding.map(move |mut response| {
            response.headers_mut().extend(stamps);
            response
        })
    }
}
