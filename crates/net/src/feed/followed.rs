//! The feeds, and what a follower checks in each batch before it takes it.

use kestrel_protocol::{
    Call, Params, PublicKey, Role,
    judge::{FollowSources, SourceBatch},
    ledger::{FollowLedger, LedgerUpdate, SignedUpdate},
    log::{FollowLog, LogBatch},
};

/// A streaming call that can resume where it stopped.
pub trait Followed: Call {
    /// The role whose replicas serve it.
    const SOURCE: Role;
    /// What the replies are checked against.
    type Key: Clone + Send + Sync;
    /// A reply that passed the checks.
    type Batch: Send;

    /// Checks `reply` and moves the request past it. An error changes nothing.
    fn accept(&mut self, reply: Self::Reply, key: &Self::Key) -> Result<Self::Batch, BadBatch>;
}

/// Something that no honest source sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadBatch {
    #[error("sent a batch out of order")]
    OutOfOrder,
    #[error("sent an update that Harrowgate did not sign")]
    Unsigned,
}

impl Followed for FollowLog {
    const SOURCE: Role = Role::Log;
    type Key = ();
    type Batch = LogBatch;

    fn accept(&mut self, batch: LogBatch, (): &()) -> Result<LogBatch, BadBatch> {
        if batch.first != self.from {
            return Err(BadBatch::OutOfOrder);
        }
        self.from.0 += batch.records.len() as u64;
        Ok(batch)
    }
}

impl Followed for FollowSources {
    const SOURCE: Role = Role::Ledger;
    type Key = ();
    type Batch = SourceBatch;

    fn accept(&mut self, batch: SourceBatch, (): &()) -> Result<SourceBatch, BadBatch> {
        if batch.is_reset || batch.version.is_some() {
            self.version = batch.version;
        }
        Ok(batch)
    }
}

/// What Harrowgate's signatures on one chain are checked against.
#[derive(Clone, Copy, Debug)]
pub struct LedgerKey {
    chain_id: u64,
    key: PublicKey,
}

impl From<&Params> for LedgerKey {
    fn from(params: &Params) -> Self {
        Self { chain_id: params.chain_id, key: params.ledger_key }
    }
}

/// An update that Harrowgate signed.
#[derive(Clone, Debug)]
pub struct VerifiedUpdate {
    /// Without the commits that the feed has yielded before. Entries of the hold list may repeat.
    pub update: LedgerUpdate,
    /// As it arrived, for passing on.
    pub signed: SignedUpdate,
}

impl Followed for FollowLedger {
    const SOURCE: Role = Role::Ledger;
    type Key = LedgerKey;
    type Batch = VerifiedUpdate;

    fn accept(&mut self, signed: SignedUpdate, key: &LedgerKey) -> Result<Self::Batch, BadBatch> {
        let mut update = signed.open(key.chain_id, &key.key).ok_or(BadBatch::Unsigned)?;
        let needed = self.commit;
        if !self.advance(&update) {
            return Err(BadBatch::OutOfOrder);
        }
        update.commits.retain(|commit| commit.header.number >= needed);
        Ok(VerifiedUpdate { update, signed })
    }
}
