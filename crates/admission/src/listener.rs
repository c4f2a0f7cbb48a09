//! The HTTP listener behind a public JSON-RPC endpoint or the ops endpoints.

use std::time::Duration;

use axum::{Extension, Router};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
    service::TowerToHyperService,
};
use kestrel_faults::{Injector, Remote};
use kestrel_net::listen;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use tokio_util::{either::Either, io::InspectWriter};
use tower::Layer;

use crate::Unread;

/// A connection that sends no request for this long is closed. It is longer than the time for which
/// common clients keep an idle connection, so that they close first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// Serves HTTP/1.1, HTTP/2 and upgrades to WebSocket, for ever.
pub async fn serve(
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
    router: Router,
    injector: Option<Injector>,
) {
    let port = Unread::default();
    listen::accept(listener, |stream, _| {
        let unread = port.sibling();
        let service = TowerToHyperService::new(Extension(unread.clone()).layer(router.clone()));
        let (tls, injector) = (tls.clone(), injector.clone());
        async move {
            let stream = match tls {
                Some(tls) => Either::Left(listen::handshake(&tls, stream).await?),
                None => Either::Right(stream),
            };
            let stream = kestrel_faults::wrap(injector.as_ref(), Remote::Client, stream);
            let stream = InspectWriter::new(stream, move |bytes| unread.written(bytes.len()));
            let mut http = auto::Builder::new(TokioExecutor::new());
            http.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
            http.serve_connection_with_upgrades(TokioIo::new(stream), service).await
        }
    })
    .await
}
