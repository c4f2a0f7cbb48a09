//! Harrowgate's rules: a deterministic state machine with no clock, socket or disk of its own.
//!
//! | Modules | Job |
//! | --- | --- |
//! | `ledger`, `stored`, `command` | the machine's state, its rows, its commands, and the passing of time |
//! | `genesis_config`, `registry`, `tokens`, `readers` | what the ledger opens with, and who the parties are |
//! | `action`, `outcome`, `writes`, `edits`, `deposits`, `movements` | what banks and the operator ask for, and when it applies |
//! | `holds`, `judging` | the hold list, how it grows and shrinks, and the test of legs |
//! | `examine`, `commit`, `denials`, `filing` | committing a block that the list starts with |
//! | `mandates`, `first_keys`, `stand_ins` | what participants sign for themselves, and committing without some of them |
//! | `follow`, `sources` | what followers and builders are sent |
//! | `allocation`, `book`, `closed` | allocations, while they are open and afterwards |
//! | `history`, `settled`, `updates`, `blocks`, `command_id`, `screening` | what has happened, and how it is stored and looked up |
//! | `requests`, `orders`, `acts` | what waits for the second officer, and the record of privileged acts |
//! | `days` | business days, and the currency |
//! | `restores`, `review`, `rejoining`, `held_edits`, `log_recovery` | going on after either group has lost history |
//! | `amend`, `schedule`, `blocked`, `rotation` | the active protocol version, and amendments of parameters, wallets and keys |
//! | `v1`, `old_policies` | the last entries and the tables of protocol version 1, and those of old devnets that held no legs |

mod action;
mod acts;
mod allocation;
mod amend;
mod blocked;
mod blocks;
mod book;
mod closed;
mod cold;
mod command;
mod command_id;
mod commit;
mod days;
mod denials;
mod deposits;
mod edits;
mod examine;
mod filing;
mod first_keys;
mod follow;
mod genesis_config;
mod held_edits;
mod history;
mod holds;
mod judging;
mod ledger;
mod log_recovery;
mod lost_refusals;
mod mandates;
mod movements;
mod old_policies;
mod orders;
mod outcome;
mod queries;
mod readers;
mod registry;
mod rejoining;
mod requests;
mod restores;
mod review;
mod revived_keys;
mod rotation;
mod schedule;
mod screening;
mod settled;
mod skipped;
mod sources;
mod stand_ins;
mod stored;
mod tables;
mod tokens;
mod updates;
mod v1;
mod writes;

pub use action::{Action, Expiry};
pub use acts::{Act, Deed, read_acts};
pub use allocation::{Allocation, Closure, Drawer, Payee, State};
pub use amend::NewParams;
pub use blocked::{Blocking, NEVER_BLOCKED, WalletRow, read_blocked};
pub use blocks::{read_context, read_proposal, read_settled_ids, read_submission};
pub use book::{Listed, SHARDS};
pub use cold::NewRun;
pub use command::{Command, Entry, Reply, Sealed, Suspension};
pub use command_id::dated_command_id;
pub use commit::Admitted;
pub use days::{Boundary, Date, Day, DayToClose, NewCurrency, read_day, read_days};
pub use denials::Denials;
pub use deposits::{Memo, ReferencedDeposit, Return, Returned, read_memo, read_return};
pub use edits::Edit;
pub use examine::{ChainRecord, Examined, ValidationContext};
pub use follow::{MAX_ENTRIES_PER_UPDATE, add_commits};
pub use genesis_config::{GenesisConfig, GenesisConfigError, token_hash};
pub use history::DATED_GRACE_MS;
pub use holds::{
    Bar, Grant, HoldTime, LONGEST_EDIT_WAIT_MS, LONGEST_NOTICE_STEP_MS, LossCause, LostDeadlines,
    MAX_NOTICES_PER_BANK, NewHoldTime, WRONG_PREDICTIONS_BEFORE_WAIT, Written, extension_size,
};
pub use ledger::{Account, Ledger};
pub use lost_refusals::read_kept_refusals;
pub use mandates::Novelty;
pub use movements::{Movement, Payment, Route};
pub use orders::Order;
pub use outcome::{CommandError, Done, Outcome};
pub use readers::{NewReader, ReaderName};
pub use registry::{BankId, NewBank, Party, Registry, Retirement, fold_name};
pub use requests::{Request, Stage, Takeover, Waiting};
pub use restores::{LAST_GENERATION, NUMBERS_PER_GENERATION, Numbering, Undone};
pub use review::read_waiting_freezes;
pub use review::{CarryOver, Restriction, Unfinished, review_pass};
pub use revived_keys::KeyOf;
pub use rotation::{Rotation, ServiceKey, read_handovers};
pub use schedule::{Edition, Schedule};
pub use screening::{Screened, has_only_new_ids};
pub use settled::{Settlement, read_parties, read_settlement};
pub use skipped::Skipped;
pub use sources::SourceFeed;
pub use stand_ins::read_stand_ins;
pub use tables::ROOT;
pub use tokens::{Appointment, NewToken};
pub use tokens::{is_unusable_token, read_retired_tokens, unusable_token};
pub use updates::{About, Kind, LegFacts, Recent, SettledLeg, TracedLeg, Update};
pub use v1::{Migration, OldRows};
pub use writes::{Write, commands_in_row, may_have_applied};
