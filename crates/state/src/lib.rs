//! Ethereum world state on a copy-on-write Merkle-Patricia trie.
//!
//! # Invariants
//!
//! - A [`State`] never changes. [`State::apply`] makes a new one that shares every untouched node,
//!   so forking and rewinding cost nothing.
//! - Every node is hashed when it is made, so [`State::root`] is a read.
//! - A root depends only on contents, never on the order of changes or the number of threads.
//!
//! # Crash recovery
//!
//! Nothing here touches a disk. [`State::write_delta`] streams leaves and no inner hashes, and
//! [`State::read_delta`] recomputes the root, so a damaged stream cannot yield a state.

mod account;
mod bucket;
mod bulk;
mod delta;
mod diff;
mod encoding;
mod in_order;
mod leaves;
mod node;
mod ordered;
mod reaper;
mod span;
mod state;
mod trie;
#[cfg(test)]
mod vectors;

pub use account::{Account, Storage};
pub use delta::ReadError;
pub use kestrel_crypto::prefetch;
pub use kestrel_protocol::{AccountChange, Changes};
pub use ordered::{RUN, RunHasher, RunRoot, ordered_root, ordered_root_around, sorted_root};
pub use reaper::free_later;
pub use span::{SPAN_BYTES, Span};
pub use state::State;
