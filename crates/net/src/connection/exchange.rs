//! One call, at either end.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, ready},
};

use futures::{Stream, stream};
use serde::de::DeserializeOwned;

use super::{Connection, Kind, WINDOW_BYTES, frame};
use crate::{CallError, message};

/// A reader gives credit in steps of this much, so most calls never need any.
const CREDIT_BYTES: usize = WINDOW_BYTES / 8;

#[derive(Clone)]
pub struct Exchange {
    pub connection: Arc<Connection>,
    pub(super) number: u64,
}

impl Exchange {
    /// Returns once all the bytes are in the connection's buffer. If it is dropped sooner, the call
    /// must end.
    pub async fn send(&self, kind: Kind, bytes: &[u8]) -> Result<(), CallError> {
        for (kind, bytes) in frame::split(kind, bytes) {
            let weight = frame::weight(bytes.len());
            poll_fn(|context| self.poll_window(weight, context)).await?;
            self.connection.write(weight, |state| state.push(kind, self.number, bytes)).await?;
        }
        Ok(())
    }

    /// Tells the caller why there is no reply, if it still waits.
    pub async fn fail(&self, error: &CallError) {
        self.send(Kind::Failure, &message::encode(error).expect("an error encodes")).await.ok();
    }

    /// Asks whether the callee still has the call. If not, the [messages](Self::messages) end in an error.
    pub fn check(&self) {
        self.connection.write_now(Kind::Check, self.number, &[]);
    }

    /// The other end's messages, up to the first error. `moved` is told of the bytes of each frame
    /// as it is taken, and of each receipt.
    pub fn messages<T: DeserializeOwned, F: FnMut(usize)>(
        self,
        mut moved: F,
    ) -> impl Stream<Item = Result<T, CallError>> + Unpin + use<T, F> {
        let (mut pieces, mut read_bytes, mut has_ended) = (Vec::new(), 0, false);
        stream::poll_fn(move |context| {
            while !has_ended {
                let frame = ready!(self.poll_frame(&mut read_bytes, context));
                let (kind, mut bytes) = frame.inspect_err(|_| has_ended = true)?;
                has_ended = matches!(kind, Kind::LastMessage | Kind::End);
                if !matches!(kind, Kind::Accepted | Kind::Failure | Kind::End) {
                    moved(bytes.len());
                }
                if matches!(kind, Kind::Accepted | Kind::Receipt | Kind::End) {
                    continue;
                }
                match pieces.is_empty() {
                    true => pieces = bytes,
                    false => pieces.append(&mut bytes),
                }
                let message = match kind {
                    _ if pieces.len() > crate::MAX_MESSAGE_BYTES => Err(unreadable("too long")),
                    Kind::Piece => continue,
                    Kind::Failure => decode(&pieces).and_then(Err),
                    _ => decode(&std::mem::take(&mut pieces)),
                };
                has_ended |= message.is_err();
                return Poll::Ready(Some(message));
            }
            Poll::Ready(None)
        })
    }

    /// Waits for the callee's first frame, and says whether it has begun to stream its replies.
    pub async fn is_accepted(&self) -> bool {
        poll_fn(|context| {
            let state = &mut *self.connection.state.lock();
            let Some(call) = state.calls.get_mut(&self.number) else { return Poll::Ready(false) };
            if call.unread.is_empty() && state.closed.is_none() {
                call.reader = Some(context.waker().clone());
                return Poll::Pending;
            }
            Poll::Ready(matches!(call.unread.front(), Some((Kind::Accepted, _))))
        })
        .await
    }

    fn poll_window(&self, weight: usize, context: &Context) -> Poll<Result<(), CallError>> {
        let state = &mut *self.connection.state.lock();
        let Some(call) = state.calls.get_mut(&self.number).filter(|_| state.closed.is_none())
        else {
            return Poll::Ready(Err(state.why_ended()));
        };
        if call.sent_bytes + weight <= WINDOW_BYTES {
            call.sent_bytes += weight;
            return Poll::Ready(Ok(()));
        }
        if !call.senders.iter().any(|waker| waker.will_wake(context.waker())) {
            call.senders.push(context.waker().clone());
        }
        Poll::Pending
    }

    /// `read_bytes` counts what has been taken since the last credit.
    fn poll_frame(
        &self,
        read_bytes: &mut usize,
        context: &Context,
    ) -> Poll<Result<(Kind, Vec<u8>), CallError>> {
        let mut state = self.connection.state.lock();
        let is_open = state.closed.is_none();
        let call = state.calls.get_mut(&self.number).filter(|it| is_open || !it.unread.is_empty());
        let Some(call) = call else { return Poll::Ready(Err(state.why_ended())) };
        let Some((kind, bytes)) = call.unread.pop_front() else {
            call.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        call.held.read(kind, frame::weight(bytes.len()));
        *read_bytes += frame::weight(bytes.len());
        if *read_bytes >= CREDIT_BYTES {
            call.received_bytes -= *read_bytes;
            drop(state);
            let credit = std::mem::take(read_bytes) as u32;
            self.connection.write_now(Kind::Credit, self.number, &credit.to_le_bytes());
        }
        Poll::Ready(Ok((kind, bytes)))
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, CallError> {
    message::decode(bytes).map_err(unreadable)
}

fn unreadable(why: impl std::fmt::Display) -> CallError {
    CallError::InDoubt(format!("undecodable message: {why}"))
}
