//! A wallet's token, in the format of Tempo's zones, which viem can make.
//!
//! It is 94 bytes in hex: a secp256k1 signature, and then the version, the zone, the chain's ID and two
//! Unix times, as big-endian numbers of 1, 4, 8, 8 and 8 bytes.

use std::time::Duration;

use alloy_consensus::crypto::secp256k1::sign_message;
use alloy_primitives::{B256, FixedBytes, Keccak256, Signature, hex};
use kestrel_crypto::Signed;

pub const HEADER: &str = "x-authorization-token";
pub const LONGEST_LIFE: Duration = Duration::from_secs(24 * 3_600);
/// How far a wallet's clock may be ahead of the chain's.
const CLOCK_ERROR_S: u64 = 60;
const SIGNATURE_BYTES: usize = 65;
const BYTES: usize = SIGNATURE_BYTES + 29;
const DOMAIN: &[u8; 32] = b"TempoZoneRPC\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Token(FixedBytes<BYTES>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadToken {
    #[error("a token is {BYTES} bytes in hex, and starts with a secp256k1 signature")]
    Malformed,
    #[error("a token's version and zone must be 0")]
    Version,
    #[error("this token is for another chain")]
    OtherChain,
    #[error("this token was issued in the future; check your clock")]
    Early,
    #[error("a token may last 24 hours")]
    TooLong,
    #[error("this token has expired")]
    Expired,
    #[error("this token's signature is invalid")]
    Signature,
}

impl Token {
    /// Fails if `key` is no private key.
    pub fn sign(key: B256, chain_id: u64, issued_s: u64, life: Duration) -> Result<Self, BadToken> {
        let mut token = Self(FixedBytes::ZERO);
        let numbers = [chain_id, issued_s, issued_s.saturating_add(life.as_secs())];
        token.0[SIGNATURE_BYTES + 5..]
            .copy_from_slice(numbers.map(u64::to_be_bytes).as_flattened());
        let signature = sign_message(key, token.digest()).or(Err(BadToken::Signature))?;
        token.0[..SIGNATURE_BYTES].copy_from_slice(&signature.as_bytes());
        Ok(token)
    }

    /// One that has an hour left or more. It stays the same for an hour, so nodes check it only once.
    pub fn current(key: B256, chain_id: u64) -> Result<Self, BadToken> {
        let hour_s = kestrel_net::unix_ms() / 3_600_000 * 3_600;
        Self::sign(key, chain_id, hour_s, Duration::from_secs(7_200))
    }

    pub fn parse(text: &[u8]) -> Result<Self, BadToken> {
        hex::decode_to_array(text).map(|bytes| Self(bytes.into())).or(Err(BadToken::Malformed))
    }

    /// Checks all but the signature.
    pub fn time_left(&self, chain_id: u64, now_ms: u64) -> Result<Duration, BadToken> {
        let (kind, numbers) = self.0[SIGNATURE_BYTES..].split_at(5);
        let [chain, issued_s, expires_s] =
            [0, 1, 2].map(|index| u64::from_be_bytes(numbers.as_chunks().0[index]));
        let left = Duration::from_secs(expires_s).saturating_sub(Duration::from_millis(now_ms));
        Err(match () {
            () if kind != [0; 5] => BadToken::Version,
            () if chain != chain_id => BadToken::OtherChain,
            () if issued_s > now_ms / 1_000 + CLOCK_ERROR_S => BadToken::Early,
            () if expires_s.saturating_sub(issued_s) > LONGEST_LIFE.as_secs() => BadToken::TooLong,
            () if left.is_zero() => BadToken::Expired,
            () => return Ok(left),
        })
    }

    pub(crate) fn signed(&self) -> Result<Signed, BadToken> {
        let signature = Signature::from_raw(&self.0[..SIGNATURE_BYTES]);
        Ok((signature.or(Err(BadToken::Signature))?, self.digest()))
    }

    fn digest(&self) -> B256 {
        let mut hash = Keccak256::new();
        hash.update(DOMAIN);
        hash.update(&self.0[SIGNATURE_BYTES..]);
        hash.finalize()
    }
}

impl std::fmt::Display for Token {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{:#x}", self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: B256 = B256::with_last_byte(1);
    const HOUR: Duration = Duration::from_secs(3_600);

    #[test]
    fn a_token_holds_only_on_its_chain_and_in_its_time() {
        let left = |issued_s, life, chain_id| {
            let text = Token::sign(KEY, 7, issued_s, life).unwrap().to_string();
            Token::parse(text.as_bytes()).unwrap().time_left(chain_id, 1_000_000_000)
        };
        assert_eq!(left(1_000_000, HOUR, 7), Ok(HOUR));
        assert_eq!(left(1_000_060, LONGEST_LIFE, 7), Ok(LONGEST_LIFE + HOUR / 60));
        assert_eq!(left(1_000_000, HOUR, 8), Err(BadToken::OtherChain));
        assert_eq!(left(1_000_061, HOUR, 7), Err(BadToken::Early));
        assert_eq!(left(1_000_000, 25 * HOUR, 7), Err(BadToken::TooLong));
        assert_eq!(left(1_000_000, Duration::MAX, 7), Err(BadToken::TooLong));
        assert_eq!(left(1_000_000 - 3_600, HOUR, 7), Err(BadToken::Expired));
    }

    #[test]
    fn other_versions_zones_and_lengths_are_no_tokens() {
        let token = Token::sign(KEY, 7, 0, HOUR).unwrap();
        for place in SIGNATURE_BYTES..SIGNATURE_BYTES + 5 {
            let mut other = token;
            other.0[place] = 1;
            assert_eq!(other.time_left(7, 0), Err(BadToken::Version));
        }
        let text = token.to_string();
        assert_eq!(Token::parse(&text.as_bytes()[2..]), Ok(token));
        for wrong in ["", "0x", &text[..text.len() - 2], &format!("{text}00"), &"é".repeat(BYTES)]
        {
            assert_eq!(Token::parse(wrong.as_bytes()), Err(BadToken::Malformed));
        }
    }
}
