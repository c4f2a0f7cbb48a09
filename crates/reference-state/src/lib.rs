//! The reference state: Ethereum world state on a copy-on-write Merkle-Patricia trie.
//!
//! It shares no code with the trie that `kestrel-state` updates in place, and takes about twice its
//! memory. A reference participant runs it, so that a wrong root from either stops the chain, and tests
//! compare the two. It is release 0.5.0's trie, so they also show that each release reads the other's
//! files. Change it only to fix a bug.
//!
//! # Invariants
//!
//! - A [`State`] never changes. [`State::apply`] makes a new one that shares every untouched node.
//! - Every node is hashed when it is made, so [`State::root`] is a read.
//! - A root depends only on contents, never on the order of changes or the number of threads.

mod account;
mod bucket;
mod bulk;
mod delta;
mod diff;
mod encoding;
mod in_order;
mod leaves;
mod node;
mod span;
mod state;
mod trie;

use kestrel_crypto::prefetch;
use kestrel_protocol::{AccountChange, Changes};

pub use account::Storage;
pub use delta::ReadError;
pub use in_order::map_in_order;
pub use span::{Point, Span};
pub use state::State;
