//! Frames (RFC 9113, sections 4 and 6).

/// The protocol's default, which this end never changes and never passes.
pub const PAYLOAD_BYTES: usize = 16 << 10;
pub const HEAD_BYTES: usize = 9;
/// The window with which a stream and a connection begin, and the most that one may be.
pub const FIRST_WINDOW: i64 = 65_535;
pub const MOST_WINDOW: i64 = i32::MAX as i64;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const PRIORITY: u8 = 2;
pub const RESET: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PING: u8 = 6;
pub const GO_AWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub const END_STREAM: u8 = 1;
pub const ACK: u8 = 1;
pub const END_HEADERS: u8 = 4;
const PADDED: u8 = 8;
const HAS_PRIORITY: u8 = 0x20;

pub const TABLE_SIZE: u16 = 1;
pub const ENABLE_PUSH: u16 = 2;
pub const MAX_STREAMS: u16 = 3;
pub const INITIAL_WINDOW: u16 = 4;
pub const MAX_FRAME_SIZE: u16 = 5;
pub const MAX_HEADER_LIST: u16 = 6;

pub type StreamId = u32;

/// Why a stream or a connection ends.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("HTTP/2 error {self:?}")]
pub enum Code {
    NoError = 0,
    Protocol = 1,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    RefusedStream = 7,
    Cancel = 8,
    Compression = 9,
    EnhanceYourCalm = 11,
}

pub struct Frame<'a> {
    pub kind: u8,
    pub flags: u8,
    pub stream: StreamId,
    pub payload: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Takes the frame with which `bytes` start, if it is whole.
    pub fn take(bytes: &mut &'a [u8]) -> Result<Option<Self>, Code> {
        let Some((&[a, b, c, kind, flags, ref stream @ ..], rest)) =
            bytes.split_first_chunk::<HEAD_BYTES>()
        else {
            return Ok(None);
        };
        let length = u32::from_be_bytes([0, a, b, c]) as usize;
        if length > PAYLOAD_BYTES {
            return Err(Code::FrameSize);
        }
        Ok(rest.split_at_checked(length).map(|(payload, rest)| {
            *bytes = rest;
            Self { kind, flags, stream: u31(*stream), payload }
        }))
    }

    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// The payload of a frame of data or headers, without its padding and its priority.
    pub fn content(&self) -> Result<&'a [u8], Code> {
        const PRIORITY_BYTES: usize = 5;
        let mut rest = self.payload;
        let padding =
            if self.has(PADDED) { *rest.split_off_first().ok_or(Code::FrameSize)? } else { 0 };
        if self.kind == HEADERS && self.has(HAS_PRIORITY) {
            rest = rest.get(PRIORITY_BYTES..).ok_or(Code::FrameSize)?;
        }
        rest.len().checked_sub(padding.into()).map(|end| &rest[..end]).ok_or(Code::Protocol)
    }

    pub fn exactly<const BYTES: usize>(&self) -> Result<[u8; BYTES], Code> {
        self.payload.try_into().or(Err(Code::FrameSize))
    }

    pub fn head(kind: u8, flags: u8, stream: StreamId, length: usize) -> [u8; HEAD_BYTES] {
        let ([_, a, b, c], [d, e, f, g]) = ((length as u32).to_be_bytes(), stream.to_be_bytes());
        [a, b, c, kind, flags, d, e, f, g]
    }
}

pub fn u31(bytes: [u8; 4]) -> u32 {
    u32::from_be_bytes(bytes) & i32::MAX as u32
}
