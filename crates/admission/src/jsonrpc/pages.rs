//! The replies of a port that are not JSON-RPC: its metrics, its status and the operator's page.

use axum::{
    Extension, Router,
    body::{Body, HttpBody, to_bytes},
    extract::State,
    middleware::map_response_with_state,
    response::Response,
};
use http::Method;

use super::{ALLOWANCE_BYTES, bytes, wire};
use crate::{Budget, Caller, Reserve};

const PAGES_BYTES: usize = 64 << 20;

/// Counts each until the socket has taken it. None is withheld, so probes are always answered.
pub fn count_pages(router: Router) -> Router {
    let pages = bytes("pages", PAGES_BYTES, Reserve::for_each(ALLOWANCE_BYTES));
    router.layer(map_response_with_state(pages, count))
}

async fn count(
    State(pages): State<Budget>,
    Extension(caller): Extension<Caller>,
    method: Method,
    response: Response,
) -> Response {
    let (Method::GET, Some(length @ 1..)) = (method, response.body().size_hint().exact()) else {
        return response;
    };
    let (head, body) = response.into_parts();
    let page = to_bytes(body, length as usize).await.unwrap_or_default();
    let permit = pages.take_from_hoarders(&caller, page.len(), true);
    Response::from_parts(head, Body::from(wire::counted(page, Vec::from_iter(permit))))
}
