//! The types, signatures and calls that pass between roles.
//!
//! Nothing here reads a clock, a socket or a disk. A transaction meets these types in this order:
//!
//! 1. An rpc node appends it to the [`log`], which timestamps it and later writes a cut.
//! 2. Executing it may yield [`Leg`]s. A builder puts them on Harrowgate's list of [`holds`], where
//!    they are [judged](judge), and every follower reads the answer from the [`ledger`]'s feed.
//! 3. At a cut every follower seals the same block, which a [`Proposal`] names.
//! 4. A prover makes a [`Proof`], and each participant's verifier a [`Confirmation`].
//! 5. The builder hands all of it to Harrowgate as one [`Submission`].
//!
//! Fields and variants are never reordered, and [`encoding`] says where one may be added. What
//! protocol version 1 stored is read through [`v1`].

pub mod activation;
mod amendment;
pub mod apps;
mod attest;
pub mod authentic;
pub mod batch;
mod block;
mod call;
mod changes;
pub mod deadline;
pub mod encoding;
mod fork;
pub mod gateway;
pub mod genesis;
pub mod hashes;
pub mod holds;
pub mod jobs;
pub mod judge;
mod keys;
pub mod ledger;
mod leg;
pub mod log;
pub mod mandates;
mod manifest;
pub mod money;
pub mod notices;
pub mod order;
pub mod parameter;
pub mod payout;
pub mod proving;
mod reason;
pub mod result;
pub mod terms;
pub mod tx;
pub mod undone;
pub mod v1;

pub use amendment::{Amendment, Recoveries};
pub use attest::{Confirmation, Proof};
pub use block::{BlockHash, BlockHeader, GatewayProof, Proposal, StoredSubmission, Submission};
pub use call::{Call, NodeTag, Role};
pub use changes::{AccountChange, Changes};
pub use fork::Fork;
pub use genesis::{Genesis, LegPolicy, Params};
pub use holds::{Answer, Denial, HoldPoint, Question};
pub use keys::{PublicKey, SecretKey, Signature};
pub use leg::{Amount, Leg, LegKind, PaymentDetails, TxLegs};
pub use log::{Position, TxHash};
pub use manifest::{Manifest, ManifestV2};
pub use reason::Reason;

/// The newest protocol version that this release knows, and the one at which a new chain starts.
///
/// A chain's own version is replicated state, so no state machine may read this while it applies a
/// command. Calls between nodes and stored files have version numbers of their own.
pub const VERSION: u32 = 7;
