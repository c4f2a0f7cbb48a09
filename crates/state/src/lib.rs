//! Ethereum world state on a Merkle-Patricia trie that is updated in place.
//!
//! # Invariants
//!
//! - A [`State`] never changes. [`State::apply`] makes a new one, and writes the one copy of the leaves
//!   that both share. The older state then reads through a list of what was replaced, which takes about
//!   50 bytes a leaf and is freed once no state needs it.
//! - A state is hashed when it is made, so [`State::root`] is a read.
//! - A root depends only on contents, never on the order of changes or the number of threads.
//! - After [`use_reference`], a state is the copy-on-write trie of `kestrel-reference-state` instead.
//!
//! # Crash recovery
//!
//! Nothing here touches a disk. [`State::write_delta`] streams leaves and no inner hashes, and
//! [`State::read_delta`] recomputes the root, so a damaged stream cannot yield a state.

mod account;
mod bulk;
mod delta;
mod either;
mod encoding;
mod ordered;
mod reaper;
mod span;
mod state;
mod trie;
#[cfg(test)]
mod vectors;
mod writing;

pub use account::Account;
pub use delta::ReadError;
pub use either::{State, Storage, use_reference};
pub use kestrel_crypto::prefetch;
pub use kestrel_protocol::{AccountChange, Changes};
pub use ordered::{RUN, RunHasher, RunRoot, ordered_root, ordered_root_around, sorted_root};
pub use reaper::free_later;
pub use span::{SPAN_BYTES, Span};
pub use writing::Side;
