//! All hand-written arithmetic: hashing, key recovery and signature checks, each for many inputs at once.
//!
//! # Invariants
//!
//! - Every result is the one that library code gives for the same input.
//! - A processor without the vector instructions runs library code instead.

mod keccak;
mod recovery;
mod signatures;

pub use keccak::{Messages, keccak_each};
pub use recovery::{Signed, recover_key, recover_keys};
pub use signatures::are_all_authentic;
