//! Serves the page's files from the binary.

use axum::{
    body::Bytes,
    extract::{Request, State},
    http::{Method, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use kestrel_node::Node;
use serde_json::json;

const SCRIPT: &str = "text/javascript; charset=utf-8";

/// Path, media type and contents.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("page/assets/index.html")),
    ("/page/icon.svg", "image/svg+xml", include_str!("page/assets/icon.svg")),
    ("/page/page.css", "text/css; charset=utf-8", include_str!("page/assets/page.css")),
    ("/page/charts.js", SCRIPT, include_str!("page/assets/charts.js")),
    ("/page/dom.js", SCRIPT, include_str!("page/assets/dom.js")),
    ("/page/lookups.js", SCRIPT, include_str!("page/assets/lookups.js")),
    ("/page/main.js", SCRIPT, include_str!("page/assets/main.js")),
    ("/page/node.js", SCRIPT, include_str!("page/assets/node.js")),
    ("/page/panels.js", SCRIPT, include_str!("page/assets/panels.js")),
    ("/page/result.js", SCRIPT, include_str!("page/assets/result.js")),
    ("/page/story.js", SCRIPT, include_str!("page/assets/story.js")),
];

/// The browser loads nothing from elsewhere, and refuses to turn any string into markup.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
                      frame-ancestors 'none'; require-trusted-types-for 'script'";

/// The script that tells the page which node serves it, and what a coin is called.
pub fn site_script(node: &Node) -> Bytes {
    let (name, currency) = (node.net.name(), node.genesis.currency);
    format!("export const site = {};\n", json!({ "name": name, "currency": currency })).into()
}

/// Middleware, because a WebSocket starts with a `GET` of the same path as the page.
pub async fn serve(State(site_script): State<Bytes>, request: Request, next: Next) -> Response {
    let is_read = matches!(*request.method(), Method::GET | Method::HEAD)
        && !request.headers().contains_key(header::UPGRADE);
    let file = match request.uri().path() {
        _ if !is_read => None,
        "/page/site.js" => Some((SCRIPT, site_script)),
        path => FILES.iter().find(|it| it.0 == path).map(|it| (it.1, it.2.into())),
    };
    let Some((media_type, contents)) = file else { return next.run(request).await };
    let headers = [
        (header::CONTENT_TYPE, media_type),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    (headers, contents).into_response()
}
