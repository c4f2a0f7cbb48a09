//! Decides what a restore brings back, before it changes anything.
//!
//! | Module | Job |
//! | --- | --- |
//! | `pairing` | whether a log has the very records that a ledger's blocks were made from |
//! | `damage` | reads the newest segments, and says what each lost one costs |
//! | `backup` | checks a backup's files |
//! | `state` | whether the archive makes up for a backup that lacks the wallets' state |
//! | `unused` | whether a restored chain took nothing from any client |
//! | `archive` | picks a ledger and a log from the archive |
//! | `losses` | says what that pair would lose |
//! | `fence` | stops hosts that still write to the archive |
//! | `provenance` | what `kestrel bootstrap` needs to know of a restore |

pub mod archive;
pub mod backup;
pub mod damage;
pub mod fence;
mod losses;
mod pairing;
pub mod provenance;
pub mod state;
mod unused;

pub use kestrel_retention::epochs::date;
