//! Harrowgate's rules: a deterministic state machine with no clock, socket or disk of its own.

mod allocation;
mod book;
mod commit;
mod denials;
mod edits;
mod examine;
mod genesis_config;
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
pub use edits::Edit;
pub use examine::{ChainRecord, Examined, ValidationContext};
pub use genesis_config::{BankId, GenesisConfig, GenesisConfigError, Party, token_hash};
pub use holding::{Decision, sign_denials};
pub use ledger::{Account, Command, Ledger, Reply};
pub use queries::{read_listing, read_proposal, read_submission};
pub use settled::Settlement;
pub use tables::ROOT;
pub use updates::{About, Kind, Recent, Update};
pub use writes::{Action, CommandError, Done, Write};
