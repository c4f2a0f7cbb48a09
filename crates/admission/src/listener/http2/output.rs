//! What a connection is about to write. All that is ready together leaves in one write.

use std::{
    io::{self, Write},
    pin::Pin,
    task::{Context, Poll, ready},
    time::{SystemTime, UNIX_EPOCH},
};

use bytes::{Buf, Bytes};
use http::header::CONTENT_LENGTH;
use httpdate::HttpDate;
use tokio::io::AsyncWrite;

use super::{
    frame::{self, Code, Frame, HEAD_BYTES, PAYLOAD_BYTES, StreamId},
    hpack::Encoder,
};
use crate::site::Reply;

/// No reply is added while this much waits for the socket. The rest stays with its permits.
const FULL_BYTES: usize = 32 << 10;
/// Nothing is read while this much does, since most frames ask for an answer.
const STUCK_BYTES: usize = 2 * FULL_BYTES;
/// An idle connection keeps no larger buffer.
const KEPT_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct Output {
    bytes: Vec<u8>,
    written: usize,
    needs_flush: bool,
    encoder: Encoder,
    /// The second in which the last reply was made, and its text.
    date: (u64, Vec<u8>),
}

/// A reply that has yet to be given to the output.
pub struct Outflow {
    reply: Reply,
    has_begun: bool,
    piece: usize,
    left: usize,
}

impl From<Reply> for Outflow {
    fn from(reply: Reply) -> Self {
        Self { left: reply.length(), reply, has_begun: false, piece: 0 }
    }
}

impl Outflow {
    pub fn is_done(&self) -> bool {
        self.has_begun && self.left == 0
    }
}

impl Output {
    pub fn is_full(&self) -> bool {
        self.bytes.len() >= FULL_BYTES
    }

    pub fn is_stuck(&self) -> bool {
        self.bytes.len() >= STUCK_BYTES
    }

    pub fn limit_table(&mut self, bytes: usize) {
        self.encoder.limit_table(bytes);
    }

    pub fn frame(&mut self, kind: u8, flags: u8, id: StreamId, payload: &[u8]) {
        self.bytes.extend(Frame::head(kind, flags, id, payload.len()));
        self.bytes.extend_from_slice(payload);
    }

    pub fn reset(&mut self, id: StreamId, code: Code) {
        self.frame(frame::RESET, 0, id, &(code as u32).to_be_bytes());
    }

    pub fn widen(&mut self, id: StreamId, bytes: usize) {
        self.frame(frame::WINDOW_UPDATE, 0, id, &(bytes as u32).to_be_bytes());
    }

    pub fn go_away(&mut self, last: StreamId, code: Code) {
        self.frame(frame::GO_AWAY, 0, 0, [last, code as u32].map(u32::to_be_bytes).as_flattened());
    }

    /// Adds a reply's head if that is due, and one frame of its body. Returns how much of `window` it used.
    pub fn add(&mut self, id: StreamId, outflow: &mut Outflow, window: i64) -> usize {
        if !std::mem::replace(&mut outflow.has_begun, true) {
            self.add_head(id, &outflow.reply, outflow.left);
        }
        let length = outflow.left.min(PAYLOAD_BYTES).min(window.max(0) as usize);
        if length > 0 {
            outflow.left -= length;
            let flags = if outflow.left == 0 { frame::END_STREAM } else { 0 };
            self.bytes.extend(Frame::head(frame::DATA, flags, id, length));
            let end = self.bytes.len() + length;
            while self.bytes.len() < end {
                let piece: &mut Bytes = &mut outflow.reply.pieces[outflow.piece];
                let taken = piece.len().min(end - self.bytes.len());
                self.bytes.extend_from_slice(&piece[..taken]);
                piece.advance(taken);
                outflow.piece += usize::from(piece.is_empty());
            }
        }
        length
    }

    fn add_head(&mut self, id: StreamId, reply: &Reply, length: usize) {
        let Self { bytes, encoder, date, .. } = self;
        let now = SystemTime::now();
        let second = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        if std::mem::replace(&mut date.0, second) != second {
            date.1.clear();
            write!(date.1, "{}", HttpDate::from(now)).expect("a list takes any bytes");
        }
        bytes.extend([0; HEAD_BYTES]);
        let start = bytes.len();
        encoder.begin(bytes, reply.status, &date.1);
        if length > 0 {
            encoder.add_length(bytes, length);
        }
        for field in reply.headers.iter().filter(|(name, _)| length == 0 || name != CONTENT_LENGTH)
        {
            encoder.add(bytes, field);
        }
        // A browser's question about headers is answered with those headers, so a head can be long.
        let rest = bytes.split_off(bytes.len().min(start + PAYLOAD_BYTES));
        let flags = if length == 0 { frame::END_STREAM } else { 0 }
            | if rest.is_empty() { frame::END_HEADERS } else { 0 };
        let head = Frame::head(frame::HEADERS, flags, id, bytes.len() - start);
        bytes[start - HEAD_BYTES..start].copy_from_slice(&head);
        let mut parts = rest.chunks(PAYLOAD_BYTES).peekable();
        while let Some(part) = parts.next() {
            let flags = if parts.peek().is_none() { frame::END_HEADERS } else { 0 };
            self.frame(frame::CONTINUATION, flags, id, part);
        }
    }

    /// Ends once the socket has taken everything.
    pub fn poll_write(
        &mut self,
        mut socket: Pin<&mut impl AsyncWrite>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        while self.written < self.bytes.len() {
            match ready!(socket.as_mut().poll_write(context, &self.bytes[self.written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => (self.written, self.needs_flush) = (self.written + count, true),
            }
        }
        if self.needs_flush {
            ready!(socket.poll_flush(context))?;
            (self.written, self.needs_flush) = (0, false);
            self.bytes.clear();
        }
        Poll::Ready(Ok(()))
    }

    pub fn shrink(&mut self) {
        self.bytes.shrink_to(KEPT_BYTES);
    }
}
