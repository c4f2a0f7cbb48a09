//! A request's body, from its frames to whoever reads it.
//!
//! HTTP/1 has one request for each connection, so the limit on connections bounds those. An HTTP/2
//! connection has hundreds, and each costs a window before any of its bytes are budgeted. So one is
//! counted from its head to the end of its body. From then on the budgets of its calls count it, and a
//! balancer's waiting wallets take nothing here.

use std::{
    convert::Infallible,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::channel::mpsc::UnboundedSender;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;

use super::frame::{Code, StreamId};
use crate::{
    Budget, Busy, Caller, Permit, Reserve, Resource, Settings, Shape, settings::mebibytes,
};

/// What a client may send of one body before any of it is read.
pub const WINDOW_BYTES: usize = 128 << 10;
/// What a stream and its task take while they wait for a body.
const STREAM_BYTES: usize = 4 << 10;
const RESERVED_BYTES: usize = 40 << 10;
/// A body of up to this size that comes with its head, or a moment later, needs no room.
/// Each call of a payment is smaller.
const SMALL_BODY_BYTES: usize = 1 << 10;

/// Tells the connection how many more bytes of a stream have been read.
pub type Credits = UnboundedSender<(StreamId, usize)>;

/// The connection's end of a body.
pub struct Inflow {
    /// What has yet to come, if the head has said.
    left: Option<usize>,
    window: usize,
    has_ended: bool,
    is_given_up: bool,
    /// What has come before anybody reads it.
    first: Vec<u8>,
    shared: Option<Arc<Mutex<Unread>>>,
}

/// Frames are joined here, so tiny ones take no more memory than their bytes.
struct Unread {
    bytes: Vec<u8>,
    has_ended: bool,
    reader: Option<Waker>,
}

/// A body whose stream is counted until it is dropped.
struct Arriving {
    id: StreamId,
    unread: Arc<Mutex<Unread>>,
    announced: Option<usize>,
    credits: Credits,
    _room: Permit,
}

pub fn budget(settings: &Settings) -> Budget {
    let capacity = mebibytes(settings.requests_mib);
    Budget::new(Shape {
        name: "streams",
        resource: Resource::Memory,
        capacity,
        client_share: capacity / 2,
        reserve: Reserve::for_each(RESERVED_BYTES),
        // A stream that waited for room would already be using it.
        longest_wait: Duration::ZERO,
    })
}

impl Inflow {
    pub fn new(announced: Option<usize>) -> Self {
        let (has_ended, is_given_up, first, shared) = Default::default();
        Self { left: announced, window: WINDOW_BYTES, has_ended, is_given_up, first, shared }
    }

    /// Its request has been answered, so nothing counts what more may come.
    pub fn give_up(&mut self) {
        (self.is_given_up, self.first, self.shared) = (true, Vec::new(), None);
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    pub fn widen(&mut self, bytes: usize) {
        self.window += bytes;
    }

    /// An error ends only this stream.
    pub fn add(&mut self, data: &[u8], is_last: bool) -> Result<(), Code> {
        if self.has_ended {
            return Err(Code::StreamClosed);
        }
        self.window = self.window.checked_sub(data.len()).ok_or(Code::FlowControl)?;
        if let Some(left) = &mut self.left {
            let rest = left.checked_sub(data.len());
            *left = rest.filter(|it| *it == 0 || !is_last).ok_or(Code::Protocol)?;
        }
        self.has_ended = is_last;
        match &self.shared {
            _ if self.is_given_up => {}
            None => self.first.extend_from_slice(data),
            Some(shared) => {
                let mut unread = shared.lock();
                unread.bytes.extend_from_slice(data);
                unread.has_ended = is_last;
                unread.reader.take().into_iter().for_each(Waker::wake);
            }
        }
        Ok(())
    }

    /// Whether it is going to be small, and has yet to end.
    pub fn is_nearly_whole(&self) -> bool {
        let is_small = |left: usize| left.saturating_add(self.first.len()) <= SMALL_BODY_BYTES;
        !self.has_ended && self.left.is_some_and(is_small)
    }

    /// Whether all of it has come, and can be only one small call.
    pub fn is_a_small_call(&self) -> bool {
        self.has_ended && self.first.len() <= SMALL_BODY_BYTES && self.first.starts_with(b"{")
    }

    pub fn body(
        &mut self,
        (budget, caller): (&Budget, &Caller),
        (id, credits): (StreamId, &Credits),
    ) -> Result<Body, Busy> {
        let (bytes, has_ended) = (std::mem::take(&mut self.first), self.has_ended);
        if has_ended && bytes.len() <= SMALL_BODY_BYTES {
            return Ok(bytes.into());
        }
        let announced = self.left.map(|left| left.saturating_add(bytes.len()));
        let unread = Arc::new(Mutex::new(Unread { bytes, has_ended, reader: None }));
        self.shared = Some(unread.clone());
        let most = STREAM_BYTES + announced.unwrap_or(WINDOW_BYTES).min(WINDOW_BYTES);
        let _room = budget.try_take(caller, most)?;
        Ok(Body::new(Arriving { id, unread, announced, credits: credits.clone(), _room }))
    }
}

impl HttpBody for Arriving {
    type Data = Bytes;
    /// A stream that breaks is dropped with whatever reads it.
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let bytes = match &mut *self.unread.lock() {
            Unread { bytes, .. } if !bytes.is_empty() => std::mem::take(bytes),
            Unread { has_ended: true, .. } => return Poll::Ready(None),
            Unread { reader, .. } => {
                *reader = Some(context.waker().clone());
                return Poll::Pending;
            }
        };
        // This fails only once the connection has gone.
        self.credits.unbounded_send((self.id, bytes.len())).ok();
        self.announced = self.announced.map(|left| left - bytes.len());
        Poll::Ready(Some(Ok(Frame::data(bytes.into()))))
    }

    fn size_hint(&self) -> SizeHint {
        self.announced.map(|left| SizeHint::with_exact(left as u64)).unwrap_or_default()
    }
}
