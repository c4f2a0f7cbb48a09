//! Tokens that anybody can make, and that say whose business a caller may see.
//!
//! They cost nothing, so budgets still go by the caller's address.

use std::time::Duration;

use alloy_primitives::Address;
use axum::extract::Request;
use futures::future::BoxFuture;
use jsonrpsee::types::ErrorObjectOwned;
use soketto::handshake::http::is_upgrade_request;

use super::{Answer, Server, http::bearer_token};
use crate::Caller;

pub trait Viewers: Send + Sync + 'static {
    fn identify<'a>(
        &'a self,
        caller: &'a Caller,
        token: &'a [u8],
    ) -> BoxFuture<'a, Result<Viewer, Unidentified>>;

    /// Whether the text has the form of a token.
    fn is_token(&self, text: &[u8]) -> bool;

    /// Fails unless this method needs no token.
    fn without_token(&self, method: &str) -> Answer<()>;
}

pub struct Viewer {
    pub address: Address,
    pub lasts: Duration,
}

pub enum Unidentified {
    /// This answers each of its calls.
    Bad(ErrorObjectOwned),
    /// The token has not been checked.
    Busy,
}

/// Names the caller's viewer if the port knows such tokens and the request has one, and says how long
/// that lasts. The request passes through, since its body cannot be shared between threads.
pub(super) async fn identify(
    server: &Server,
    caller: &mut Caller,
    request: Request,
) -> (Request, Result<Option<Duration>, Unidentified>) {
    let viewers = server.service.methods.viewers.as_ref();
    let Some((viewers, token)) = viewers.and_then(|it| Some((it, token_of(&request, &**it)?)))
    else {
        return (request, Ok(None));
    };
    let viewer = viewers.identify(caller, token).await;
    caller.viewer = viewer.as_ref().ok().map(|viewer| viewer.address);
    (request, viewer.map(|viewer| Some(viewer.lasts)))
}

/// Only a WebSocket may have it in its URL: a browser can give that no header, but URLs get into logs.
fn token_of<'a>(request: &'a Request, viewers: &dyn Viewers) -> Option<&'a [u8]> {
    let in_url = || {
        let query = request.uri().query().filter(|_| is_upgrade_request(request))?;
        query.split('&').find_map(|pair| pair.strip_prefix("token="))
    };
    let own = request.headers().get("x-authorization-token").map(|value| value.as_bytes());
    // A gateway may pass on the key that its own clients show.
    let bearer = || bearer_token(request.headers()).filter(|it| viewers.is_token(it.as_bytes()));
    own.or_else(|| bearer().or_else(in_url).map(str::as_bytes))
}
