//! Tells the sender of a large request or reply that it is arriving.
//!
//! A sender cannot tell for itself, since sockets and proxies take megabytes at once. So it asks for
//! *receipts*: single bytes that the callee puts ahead of its reply while the request comes in. For a
//! reply the caller knocks, since the callee's pings wait behind that reply, and it would hang up.
//! Receipts also go on while the callee passes megabytes on, so that the request is not sent again.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::{Buf, Bytes};
use futures::{
    Stream, StreamExt,
    future::{BoxFuture, select_all},
    stream,
};
use http::HeaderValue;
use http_body_util::{BodyExt, BodyStream, StreamBody};
use hyper::body::Frame;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};
use tonic::{Status, body::Body};

use crate::{Progress, net::Link, peer::FRAME_BYTES};

/// On a request it asks for receipts, and on a response it says that they come first.
pub(crate) const HEADER: &str = "kestrel-receipts";
pub(crate) const YES: HeaderValue = HeaderValue::from_static("1");
/// No gRPC message starts with it.
const RECEIPT: u8 = 0xff;
/// The least time between two receipts.
const GAP: Duration = Duration::from_millis(25);
/// The least time between two knocks for one reply. It is well under the callee's patience.
const KNOCK_GAP: Duration = Duration::from_secs(5);
/// A request that is still arriving after this long counts as slow.
const SLOW_AFTER: Duration = Duration::from_millis(50);

type Response = http::Response<Body>;

/// Answers `request` by `serve`, with receipts if it asks for them: as it arrives, and each time
/// that it is `prolonged`.
pub(crate) async fn answer(
    request: http::Request<Body>,
    link: &Arc<Link>,
    prolonged: &Arc<Notify>,
    serve: impl FnOnce(http::Request<Body>) -> BoxFuture<'static, Response>,
) -> Response {
    if !request.headers().contains_key(HEADER) {
        return serve(request).await;
    }
    let arrived = Arc::new(Notify::new());
    let (tell, link, started, mut uncounted) = (arrived.clone(), link.clone(), Instant::now(), 0);
    let note = move |frame: Frame<Bytes>| {
        tell.notify_one();
        uncounted += frame.data_ref().map_or(0, |data| data.len() as u64);
        if started.elapsed() >= SLOW_AFTER {
            link.slow_bytes.fetch_add(std::mem::take(&mut uncounted), Relaxed);
        }
        frame
    };
    let response = serve(request.map(|body| Body::new(body.map_frame(note))));
    let frames =
        stream::unfold(Some((response, [arrived, prolonged.clone()])), |state| async move {
            let (mut response, causes) = state?;
            let is_due = async {
                sleep(GAP).await;
                select_all(causes.iter().map(|cause| Box::pin(cause.notified()))).await;
            };
            let receipt = Ok(Frame::data(Bytes::from_static(&[RECEIPT])));
            Some(tokio::select! {
                biased;
                response = &mut response => (frames(response).left_stream(), None),
                () = is_due => (stream::iter([receipt]).right_stream(), Some((response, causes))),
            })
        });
    let mut response = Response::new(Body::new(StreamBody::new(frames.flatten())));
    response.headers_mut().insert(HEADER, YES);
    response
}

/// What follows the receipts. gRPC puts an early error in the headers, which have left by now.
fn frames(response: Response) -> impl Stream<Item = Result<Frame<Bytes>, Status>> {
    let (head, body) = response.into_parts();
    match head.headers.contains_key(Status::GRPC_STATUS) {
        true => stream::iter([Ok(Frame::trailers(head.headers))]).left_stream(),
        false => BodyStream::new(body).right_stream(),
    }
}

/// The response without its receipts. Whatever arrives of it is noted in `progress`.
pub(crate) fn watch(
    response: Response,
    was_asked: bool,
    progress: Progress,
    mut knock: impl FnMut() + Send + 'static,
) -> Response {
    let (mut knocked_at, mut bytes_since) = (Instant::now(), 0);
    let mut is_before_reply = was_asked && response.headers().contains_key(HEADER);
    let mut note = move |mut data: Bytes| {
        if is_before_reply {
            data.advance(data.iter().take_while(|byte| **byte == RECEIPT).count());
            is_before_reply = data.is_empty();
        }
        progress.note(data.len());
        bytes_since += data.len();
        if bytes_since >= FRAME_BYTES as usize && knocked_at.elapsed() >= KNOCK_GAP {
            (knocked_at, bytes_since) = (Instant::now(), 0);
            knock();
        }
        data
    };
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&mut note))))
}
