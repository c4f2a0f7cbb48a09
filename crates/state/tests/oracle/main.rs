//! The state against its oracle, which is the copy-on-write trie of release 0.5.0.
//!
//! The oracle's modules are that release's, and share no code with the product's trie. So these tests
//! also show that each release reads what the other writes.

// The oracle is kept whole.
#![allow(dead_code)]

mod account;
mod bucket;
mod comparing;
mod delta;
mod diff;
mod encoding;
#[path = "../../src/in_order.rs"]
mod in_order;
mod leaves;
mod node;
mod span;
mod state;
mod trie;

use kestrel_state::{AccountChange, Changes, prefetch};
