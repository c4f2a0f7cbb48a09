//! Harrowgate's rules: a deterministic state machine with no clock, socket or disk of its own.

mod allocation;
mod book;
mod charter;
mod commit;
mod denials;
mod edits;
mod examine;
mod holding;
mod holds;
mod ledger;
mod queries;
mod screening;
mod settled;
mod tables;
mod updates;
mod writes;

pub use allocation::{Allocation, Closure, Payee, State};
pub use charter::{BankId, Charter, CharterError, Party, token_hash};
pub use edits::Edit;
pub use examine::{Basis, ChainRecord, Examined};
pub use holding::{Decision, sign_denials};
pub use ledger::{Account, Command, Ledger, Reply};
pub use queries::{read_listing, read_proposal, read_submission};
pub use settled::Settlement;
pub use updates::{About, Kind, Recent, Update};
pub use writes::{Action, Done, Refusal, Write};
