//! Ed25519 keys, as Harrowgate, provers and confirming participants use them.

use alloy_primitives::{B256, B512};
use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

/// A deterministic signature: one key and one digest always give the same bytes.
pub type Signature = B512;

/// A signing key, stored as its 32-byte seed.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "B256", into = "B256")]
pub struct SecretKey(SigningKey);

impl SecretKey {
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key())
    }

    /// The key after a rotation that drew `salt`, if this is the key of genesis. It takes both to
    /// make it, so no secret has to reach a node's files when a key changes.
    pub fn derive(&self, salt: Option<B256>) -> Self {
        salt.map_or_else(|| self.clone(), |salt| self.mix("kestrel/rotated-key/4", salt).into())
    }

    /// A secret that only this key's holder can make from `salt`, and which says nothing of the key.
    pub fn mix(&self, purpose: &str, salt: B256) -> B256 {
        blake3::derive_key(purpose, &[self.0.to_bytes(), salt.0].concat()).into()
    }

    pub(crate) fn sign(&self, digest: B256) -> Signature {
        self.0.sign(digest.as_slice()).to_bytes().into()
    }
}

impl From<B256> for SecretKey {
    fn from(seed: B256) -> Self {
        Self(SigningKey::from_bytes(&seed.0))
    }
}

impl From<SecretKey> for B256 {
    fn from(key: SecretKey) -> Self {
        key.0.to_bytes().into()
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "SecretKey(for {})", B256::from(self.public()))
    }
}

/// A verifying key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "B256", into = "B256")]
pub struct PublicKey(VerifyingKey);

impl PublicKey {
    /// Refuses the few keys, such as all zeros, under which no signature is valid.
    pub fn usable(self) -> Result<Self, BadPublicKey> {
        if self.0.is_weak() { Err(BadPublicKey) } else { Ok(self) }
    }

    pub(crate) fn signed(&self, digest: B256, signature: &Signature) -> bool {
        self.0.verify_strict(digest.as_slice(), &signature.0.into()).is_ok()
    }
}

/// The bytes are not a point on the curve.
#[derive(Debug, thiserror::Error)]
#[error("not an ed25519 public key")]
pub struct BadPublicKey;

impl TryFrom<B256> for PublicKey {
    type Error = BadPublicKey;

    fn try_from(bytes: B256) -> Result<Self, BadPublicKey> {
        VerifyingKey::from_bytes(&bytes.0).map(Self).map_err(|_| BadPublicKey)
    }
}

impl From<PublicKey> for B256 {
    fn from(key: PublicKey) -> Self {
        key.0.to_bytes().into()
    }
}
