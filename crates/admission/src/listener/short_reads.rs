//! Keeps hyper's buffer small.
//!
//! hyper doubles a connection's read buffer whenever a read fills it, and an idle connection keeps what
//! it has, which no budget counts. A read that never fills the first buffer never makes it grow.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, ReadBuf};

/// Just under hyper's first buffer.
const READ_BYTES: usize = (8 << 10) - 1;

pub struct ShortReads<R>(pub R);

impl<R: AsyncRead + Unpin> AsyncRead for ShortReads<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut short =
            ReadBuf::new(buffer.initialize_unfilled_to(buffer.remaining().min(READ_BYTES)));
        ready!(Pin::new(&mut self.0).poll_read(context, &mut short))?;
        let count = short.filled().len();
        buffer.advance(count);
        Poll::Ready(Ok(()))
    }
}
