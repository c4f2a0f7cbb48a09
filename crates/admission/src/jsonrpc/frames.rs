//! WebSocket frames. soketto's own reader allocates whatever length a header announces, so only its
//! codec is used, and a payload waits for the budget as an HTTP body does.

use std::io;

use bytes::Bytes;
use soketto::{
    Parsing,
    base::{Codec, Header, OpCode},
};
use tokio::io::{
    AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt,
};

use super::{
    Server,
    body::{Body, Unread},
};
use crate::Caller;

const LONGEST_HEADER_BYTES: usize = 14;

pub enum Incoming {
    Message(Body),
    Ping(Vec<u8>),
    Pong,
    Close,
}

pub struct Reader<R> {
    stream: R,
    codec: Codec,
    /// A message of which more frames are to come.
    partial: Option<Body>,
}

impl<R: AsyncBufRead + Unpin> Reader<R> {
    pub fn new(stream: R) -> Self {
        let mut codec = Codec::new();
        codec.set_max_data_size(usize::MAX);
        Self { stream, codec, partial: None }
    }

    /// Waits until the next frame has begun, or the stream has ended.
    pub async fn until_frame(&mut self) -> Result<(), Unread> {
        let begun = async { self.stream.fill_buf().await.map(drop).or(Err(Unread::Broken)) };
        within(&mut self.partial, begun).await
    }

    /// Reads a control frame, or a whole message of at most `most` bytes.
    pub async fn next(
        &mut self,
        server: &Server,
        caller: &Caller,
        most: usize,
    ) -> Result<Incoming, Unread> {
        loop {
            let header =
                within(&mut self.partial, read_header(&mut self.stream, &self.codec)).await?;
            let length = header.payload_len();
            if header.opcode().is_control() {
                // The codec has checked that it is short.
                let mut payload = vec![0; length];
                let read =
                    async { self.stream.read_exact(&mut payload).await.or(Err(Unread::Broken)) };
                within(&mut self.partial, read).await?;
                Codec::apply_mask(&header, &mut payload);
                return Ok(match header.opcode() {
                    OpCode::Ping => Incoming::Ping(payload),
                    OpCode::Pong => Incoming::Pong,
                    _ => Incoming::Close,
                });
            }
            if (header.opcode() == OpCode::Continue) != self.partial.is_some() {
                return Err(Unread::Broken);
            }
            let mut body = self.partial.take().unwrap_or_else(|| Body::new(caller, server.stall));
            let start = body.bytes.len();
            body.grow(start.saturating_add(length), most, &server.requests).await?;
            self.read_payload(&mut body, start + length).await?;
            Codec::apply_mask(&header, &mut body.bytes[start..]);
            if header.is_fin() {
                return Ok(Incoming::Message(body));
            }
            self.partial = Some(body);
        }
    }

    async fn read_payload(&mut self, body: &mut Body, end: usize) -> Result<(), Unread> {
        let mut chunk = vec![0; (end - body.bytes.len()).min(super::ALLOWANCE_BYTES)];
        while body.bytes.len() < end {
            let wanted = chunk.len().min(end - body.bytes.len());
            let read = tokio::select! {
                biased;
                read = self.stream.read(&mut chunk[..wanted]) => read.ok().filter(|read| *read > 0),
                why = body.overdue() => return Err(why),
            };
            body.bytes.extend_from_slice(&chunk[..read.ok_or(Unread::Broken)?]);
        }
        Ok(())
    }
}

/// Holds a read to the deadlines of the message that it interrupts, if any.
async fn within<T>(
    partial: &mut Option<Body>,
    read: impl Future<Output = Result<T, Unread>>,
) -> Result<T, Unread> {
    let Some(body) = partial else { return read.await };
    tokio::select! {
        biased;
        read = read => read,
        why = body.overdue() => Err(why),
    }
}

async fn read_header(
    stream: &mut (impl AsyncRead + Unpin),
    codec: &Codec,
) -> Result<Header, Unread> {
    let (mut bytes, mut length) = ([0; LONGEST_HEADER_BYTES], 0);
    loop {
        match codec.decode_header(&bytes[..length]).or(Err(Unread::Broken))? {
            Parsing::Done { value, .. } => return Ok(value),
            Parsing::NeedMore(more) => {
                let rest = bytes.get_mut(length..length + more).ok_or(Unread::Broken)?;
                length += stream.read_exact(rest).await.or(Err(Unread::Broken))?;
            }
        }
    }
}

pub async fn write(
    stream: &mut (impl AsyncWrite + Unpin),
    opcode: OpCode,
    payload: &[Bytes],
) -> io::Result<()> {
    let (mut header, mut codec) = (Header::new(opcode), Codec::new());
    header.set_payload_len(payload.iter().map(Bytes::len).sum());
    stream.write_all(codec.encode_header(&header)).await?;
    for piece in payload {
        stream.write_all(piece).await?;
    }
    Ok(())
}
