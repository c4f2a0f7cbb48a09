//! [Messages](message) as the bytes that are sent, so that a retry or a second follower encodes nothing.

use std::marker::PhantomData;

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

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
