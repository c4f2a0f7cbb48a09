//! All hand-written arithmetic: hashing, key recovery and signature checks, each for many inputs at once.
//!
//! # Invariants
//!
//! - Every result is the one that library code gives for the same input.
//! - A processor without the vector instructions runs library code instead. So does a process that
//!   has called [`use_only_libraries`].

mod addresses;
mod choice;
mod keccak;
mod prefetch;
mod recovery;
mod signatures;

pub use addresses::addresses_of_known_keys;
pub use choice::use_only_libraries;
pub use keccak::{Messages, SLACK_BYTES, keccak_all, keccak_each};
pub use prefetch::{prefetch, prefetch_line, prefetch_start};
pub use recovery::{Signed, recover_key, recover_keys};
pub use signatures::{Claim, are_all_true, fewest_claims};
