//! What travels on a connection: a kind, a call's number and a length, and then that many bytes.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt};

/// The most that follows a header. Calls take turns by the frame, and a transfer is seen to move by it.
pub const FRAME_BYTES: usize = 64 << 10;
const HEADER_BYTES: usize = 13;
/// What a frame counts for beyond its bytes, so that empty ones are bounded too.
const OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum Kind {
    /// Each end's first frame, with its [versions](crate::versions). HTTP/2 never starts with this byte.
    Hello = b'K',
    /// Asks for any frame in return.
    Ping = 1,
    /// Any bytes in it are [padding](crate::warmth).
    Pong = 2,
    /// The leader of the callee's group for all further replies, or nothing if it knows of none.
    Leader = 3,
    /// The caller begins a call, or gives it up.
    Open = 4,
    Cancel = 5,
    /// The other end may send this many more bytes in the call.
    Credit = 6,
    /// The handler has agreed to stream its replies.
    Accepted = 7,
    /// See [`receipts`](crate::receipts).
    Receipt = 8,
    /// A part of a message or of an error, of which more follows.
    Piece = 9,
    Message = 10,
    /// The sender has no more for this call after any of these three.
    LastMessage = 11,
    Failure = 12,
    End = 13,
    /// A ping that gets a `Failure` if the callee no longer has this call. Any reply is ahead of that.
    Check = 14,
}

pub struct Frame {
    pub kind: Kind,
    pub call: u64,
    pub bytes: Vec<u8>,
}

/// What a frame of this many bytes takes of a call's window, and of its connection's buffer.
pub const fn weight(bytes: usize) -> usize {
    OVERHEAD_BYTES + bytes
}

/// The frames for `bytes`, of which the last is of this kind.
pub fn split(kind: Kind, bytes: &[u8]) -> impl Iterator<Item = (Kind, &[u8])> {
    let (pieces, last) = bytes.split_at(bytes.len().saturating_sub(1) / FRAME_BYTES * FRAME_BYTES);
    std::iter::repeat(Kind::Piece).zip(pieces.chunks(FRAME_BYTES)).chain([(kind, last)])
}

pub fn write(to: &mut Vec<u8>, kind: Kind, call: u64, bytes: &[u8]) {
    to.reserve(weight(bytes.len()));
    to.push(kind as u8);
    to.extend(call.to_le_bytes());
    to.extend((bytes.len() as u32).to_le_bytes());
    to.extend_from_slice(bytes);
}

/// The next frame, past any of a kind that only a later release knows.
pub async fn read(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Frame> {
    loop {
        let mut header = [0; HEADER_BYTES];
        from.read_exact(&mut header).await?;
        let [kind, call @ .., l0, l1, l2, l3] = header;
        let length = u32::from_le_bytes([l0, l1, l2, l3]) as usize;
        if length > FRAME_BYTES {
            return Err(io::Error::other(format!("a frame of {length} bytes is too long")));
        }
        let mut bytes = vec![0; length];
        from.read_exact(&mut bytes).await?;
        if let Some(kind) = Kind::from_repr(kind) {
            return Ok(Frame { kind, call: u64::from_le_bytes(call), bytes });
        }
    }
}
