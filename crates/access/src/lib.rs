//! Who may see and send what on a private chain.
//!
//! A caller's [token] names an address. A [contract] in genesis holds every right, and a [`Sight`]
//! reads those at a block. The [table](class_of) says what each method's calls are about, as a
//! [`Query`], and the sight rules on that. An rpc node applies the rulings in its `api/private.rs`.
//!
//! # Invariants
//!
//! - A method or a subscription that the table does not name is for auditors only.
//! - A ruling depends only on the call, the contract of rights, and which accounts have code.
//! - What a caller may not ask gets an error, and never a false zero. A transaction that it may not
//!   see is answered like one that does not exist, unless the caller can have seen it before.
//! - No code runs for anybody but an auditor, unless the officers have listed it.
//! - No rule of execution changes, so followers and verifiers know nothing of this crate.
//!
//! # Crash recovery
//!
//! Nothing is stored but the contract's state. A restore can undo a revocation, so each grant names the
//! recovery in which it was made, and lapses at the next.

mod checker;
pub mod contract;
pub mod redact;
mod rights;
mod sight;
mod table;
pub mod token;

pub use checker::TokenChecker;
pub use rights::{BankState, Listed, Rights, Standing};
pub use sight::{Ruling, Sight};
pub use table::{Call, Class, METHODS, Query, SUBSCRIPTIONS, Sent, class_of};
