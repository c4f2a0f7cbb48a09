//! The types, signatures and calls that pass between roles.
//!
//! Nothing here reads a clock, a socket or a disk. A transaction meets these types in this order:
//!
//! 1. Admission appends it to the [`log`], which timestamps it and later writes a cut.
//! 2. Executing it may yield [`Leg`]s. A builder asks the [`ledger`] to hold them, and gets a hold
//!    or a signed [`Denial`].
//! 3. At a cut the builder seals a block and appends its [`Proposal`].
//! 4. A prover makes a [`Proof`], and each participant's verifier a [`Confirmation`].
//! 5. The builder hands all of it to Harrowgate as one [`Submission`].
//!
//! Every type round-trips through postcard, which carries it between nodes and onto disks, so
//! fields and variants are never reordered.

mod attest;
mod block;
mod call;
pub mod gateway;
pub mod genesis;
mod keys;
pub mod ledger;
mod leg;
pub mod log;
pub mod proving;
mod reason;
pub mod tx;

pub use attest::{Confirmation, Denial, Proof};
pub use block::{BlockHash, BlockHeader, GatewayProof, Manifest, Proposal, Submission};
pub use call::{Call, Role};
pub use genesis::{Genesis, LegPolicy, Params};
pub use keys::{PublicKey, SecretKey, Signature};
pub use leg::{Amount, Leg, LegKind, TxLegs};
pub use log::{Position, TxHash};
pub use reason::Reason;
