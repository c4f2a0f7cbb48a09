//! Counts HTTP/2 requests from their heads to the ends of their bodies.
//!
//! HTTP/1 has one request for each connection, so the limit on connections bounds those. An HTTP/2
//! connection has hundreds, and each costs a task before any of its bytes are budgeted. Once its body
//! has come, the budgets of its calls count it, so a balancer's waiting wallets take nothing here.

use std::{
    pin::Pin,
    task::{Context, Poll, Waker},
    time::Duration,
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};

use crate::{
    Budget, Busy, Caller, Permit, Reserve, Resource, Settings, Shape, settings::mebibytes,
};

/// The streams that one connection may have open.
pub const MOST_STREAMS: u32 = 200;
/// What a stream and its task take while they wait for a body.
const STREAM_BYTES: usize = 4 << 10;
const RESERVED_STREAMS: usize = 8;
/// A body of up to this size that comes with its head is never waited for, and so needs no room.
/// Each call of a payment is smaller.
const SMALL_BODY_BYTES: u64 = 1 << 10;

type Polled = Poll<Option<Result<Frame<Bytes>, axum::Error>>>;

pub struct Streams(Budget);

/// A body whose stream is counted until it is dropped.
struct Arriving {
    /// What was taken from `rest` to see whether that was all.
    first: Polled,
    rest: Body,
    announced: SizeHint,
    _room: Option<Permit>,
}

impl Streams {
    pub fn new(settings: &Settings) -> Self {
        let capacity = mebibytes(settings.requests_mib) / STREAM_BYTES;
        Self(Budget::new(Shape {
            name: "streams",
            resource: Resource::Memory,
            capacity,
            client_share: capacity / 2,
            reserve: Reserve::for_each(RESERVED_STREAMS),
            // A stream that waited for room would already be using it.
            longest_wait: Duration::ZERO,
        }))
    }

    pub fn count(&self, caller: &Caller, mut body: Body) -> Result<Body, Busy> {
        let announced = body.size_hint();
        let first = match announced.exact() {
            Some(1..=SMALL_BODY_BYTES) => {
                Pin::new(&mut body).poll_frame(&mut Context::from_waker(Waker::noop()))
            }
            _ => Poll::Pending,
        };
        let room = (!body.is_end_stream()).then(|| self.0.try_take(&caller.clone(), 1));
        Ok(Body::new(Arriving { first, rest: body, announced, _room: room.transpose()? }))
    }
}

impl HttpBody for Arriving {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Polled {
        match std::mem::replace(&mut self.first, Poll::Pending) {
            Poll::Pending => Pin::new(&mut self.rest).poll_frame(context),
            first => first,
        }
    }

    fn size_hint(&self) -> SizeHint {
        if self.first.is_ready() { self.announced } else { self.rest.size_hint() }
    }
}
