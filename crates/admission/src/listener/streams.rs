//! Counts HTTP/2 requests from their heads to the ends of their bodies.
//!
//! HTTP/1 has one request for each connection, so the limit on connections bounds those. An HTTP/2
//! connection has hundreds, and each costs a task and a window before any of its bytes are budgeted.
//! Once its body has come, the budgets of its calls count it, so a balancer's waiting wallets take
//! nothing here.

use std::{
    pin::Pin,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use h2::RecvStream;
use http::{Request, header::CONTENT_LENGTH};
use hyper::body::{Frame, SizeHint};

use crate::{
    Budget, Busy, Caller, Permit, Reserve, Resource, Settings, Shape, settings::mebibytes,
};

/// What a client may send of one body before any of it is read.
pub const WINDOW_BYTES: usize = 128 << 10;
/// What a stream and its task take while they wait for a body.
const STREAM_BYTES: usize = 4 << 10;
const RESERVED_BYTES: usize = 40 << 10;
/// A body of up to this size that comes with its head is never waited for, and so needs no room.
/// Each call of a payment is smaller.
const SMALL_BODY_BYTES: usize = 1 << 10;

pub struct Streams(Budget);

/// A body whose stream is counted until it is dropped.
struct Arriving {
    /// What was taken from `rest` to see whether that was all.
    first: Poll<Option<Result<Bytes, h2::Error>>>,
    rest: RecvStream,
    announced: Option<usize>,
    _room: Option<Permit>,
}

impl Streams {
    pub fn new(settings: &Settings) -> Self {
        let capacity = mebibytes(settings.requests_mib);
        Self(Budget::new(Shape {
            name: "streams",
            resource: Resource::Memory,
            capacity,
            client_share: capacity / 2,
            reserve: Reserve::for_each(RESERVED_BYTES),
            // A stream that waited for room would already be using it.
            longest_wait: Duration::ZERO,
        }))
    }

    pub fn count(
        &self,
        caller: &Caller,
        request: Request<RecvStream>,
    ) -> Result<Request<Body>, Busy> {
        let (head, mut rest) = request.into_parts();
        // h2 resets a stream whose body is of another length.
        let announced: Option<usize> =
            head.headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        let first = rest.poll_data(&mut Context::from_waker(Waker::noop()));
        let is_large = matches!(&first, Poll::Ready(Some(Ok(it))) if it.len() > SMALL_BODY_BYTES);
        let bytes = STREAM_BYTES + announced.unwrap_or(WINDOW_BYTES).min(WINDOW_BYTES);
        let room = (is_large || !rest.is_end_stream()).then(|| self.0.try_take(caller, bytes));
        let body = Arriving { first, rest, announced, _room: room.transpose()? };
        Ok(Request::from_parts(head, Body::new(body)))
    }
}

impl HttpBody for Arriving {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let data = ready!(match std::mem::replace(&mut self.first, Poll::Pending) {
            Poll::Pending => self.rest.poll_data(context),
            first => first,
        });
        Poll::Ready(data.map(|data| {
            let data = data?;
            self.rest.flow_control().release_capacity(data.len())?;
            self.announced = self.announced.map(|left| left.saturating_sub(data.len()));
            Ok(Frame::data(data))
        }))
    }

    fn size_hint(&self) -> SizeHint {
        self.announced.map(|left| SizeHint::with_exact(left as u64)).unwrap_or_default()
    }
}
