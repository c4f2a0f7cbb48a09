//! The encoding of a signed transaction.

use alloy_consensus::{Signed, TxEnvelope, TxLegacy};
use alloy_eips::eip2718::{Decodable2718, Eip2718Error};

/// Decodes the one canonical encoding of a transaction, so that it cannot have two hashes.
pub fn decode(raw: &[u8]) -> Result<TxEnvelope, Eip2718Error> {
    match raw.first() {
        // alloy would take a legacy transaction behind a type byte of 0.
        Some(0) => Err(Eip2718Error::UnexpectedType(0)),
        // Directly, because the envelope hides why a legacy transaction does not decode.
        Some(0x80..) => Ok(Signed::<TxLegacy>::decode_2718_exact(raw)?.into()),
        _ => TxEnvelope::decode_2718_exact(raw),
    }
}
