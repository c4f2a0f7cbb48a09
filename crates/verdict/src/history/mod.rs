//! All that clients sent and got back. The checker and the report read nothing else.
//!
//! Records name each other by index, which keeps a transaction to about a hundred bytes.

mod apps;
mod expiries;
mod harrowgate;
mod heads;
mod kestrel;
mod legs;
mod record;
mod stock;
mod time;

pub use apps::{AppCall, AppState, Excuse, LONG_QUEUEING, Overtaken, PAYEES};
pub use expiries::*;
pub use harrowgate::{
    Allocation, AllocationId, AllocationState, BankBalance, BankId, Commit, Edit, EditAnswer,
    EditId, HeadRead, LedgerMs, Listed, Update, UpdateKind,
};
pub use heads::Heads;
pub use kestrel::{
    AdmissionRefusal, Answer, Block, BlockReport, Burst, Inclusion, Payment, Poll, Receipt, Resend,
    Route, StageTimes, Status, Tx, TxId, WalletBalance, WalletId,
};
pub use legs::RecentIds;
pub use record::{Books, Fate, History, Reading, Setting, UNIT, UNKNOWN_TOKEN_GRANT};
pub use stock::{Filled, FirstResult, Found, Read, Step, StockPayment, Traffic};
pub use time::{Clock, Time};
