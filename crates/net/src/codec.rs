//! [Messages](message) as a gRPC codec.

use std::marker::PhantomData;

use bytes::{Buf, BufMut, Bytes};
use serde::{Serialize, de::DeserializeOwned};
use tonic::{
    Status,
    codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder},
};

use crate::{CallError, message};

/// The largest request, reply or stream item.
pub const MAX_MESSAGE_BYTES: usize = 128 << 20;

/// A reply encoded once, to be streamed to many callers. Clones share the bytes.
pub struct Encoded<T>(pub(crate) Bytes, PhantomData<fn() -> T>);

impl<T> Encoded<T> {
    pub fn new(reply: &T) -> Result<Self, CallError>
    where
        T: Serialize + DeserializeOwned,
    {
        // The handler has run, so a reply that cannot be sent leaves the caller in doubt.
        let bytes = encode(reply).map_err(|error| CallError::InDoubt(format!("reply: {error}")))?;
        Ok(Self::from_bytes(bytes))
    }

    /// Takes bytes that are already an encoded `T`, which is a struct with named fields.
    pub fn from_bytes(bytes: Bytes) -> Self {
        Self(bytes, PhantomData)
    }
}

impl<T> Clone for Encoded<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

pub(crate) fn encode(value: &(impl Serialize + DeserializeOwned)) -> Result<Bytes, CallError> {
    let bytes = message::encode(value).map_err(|e| CallError::Invalid(e.to_string()))?;
    if bytes.len() > MAX_MESSAGE_BYTES {
        let size = bytes.len();
        return Err(CallError::Invalid(format!("{size} bytes; the limit is {MAX_MESSAGE_BYTES}")));
    }
    Ok(bytes.into())
}

/// Sends bytes from [`encode`], so that a retry encodes nothing, and receives `T`.
pub(crate) struct Messages<T>(PhantomData<fn() -> T>);

impl<T> Default for Messages<T> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<T: DeserializeOwned + Send + 'static> Codec for Messages<T> {
    type Encode = Bytes;
    type Decode = T;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self::default()
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<T> Encoder for Messages<T> {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, item: Bytes, buffer: &mut EncodeBuf<'_>) -> Result<(), Status> {
        metrics::counter!("kestrel_net_sent_bytes_total").increment(item.len() as u64);
        buffer.put_slice(&item);
        Ok(())
    }
}

impl<T: DeserializeOwned> Decoder for Messages<T> {
    type Item = T;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<T>, Status> {
        let bytes = buffer.copy_to_bytes(buffer.remaining());
        metrics::counter!("kestrel_net_received_bytes_total").increment(bytes.len() as u64);
        message::decode(&bytes)
            .map(Some)
            .map_err(|error| Status::internal(format!("undecodable message: {error}")))
    }
}
