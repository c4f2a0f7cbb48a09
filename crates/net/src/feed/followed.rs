//! The feeds, and what a follower checks in each batch before it takes it.
//!
//! Replicas do not lie, but a relay may. So whatever a relay passes on is signed at its source.

use std::time::Duration;

use kestrel_protocol::{
    Call, Params, PublicKey, Role, encoding,
    judge::{FollowSources, SourceBatch},
    ledger::{FollowLedger, LedgerUpdate, SignedUpdate},
    log::{FollowLog, FollowSignedLog, LogBatch, SignedBatch},
};

use crate::Net;

/// A streaming call that can resume where it stopped.
pub trait Followed: Call {
    /// The role whose replicas serve it.
    const SOURCE: Role;
    /// What the replies are checked against, besides the deployment's certificates.
    type Key: Clone + Send + Sync;
    /// A reply that passed the checks.
    type Batch: Send;
    /// The form in which a relay is asked for it.
    type Relayed: Call + From<Self>;

    /// The next record or block that the follower needs.
    fn cursor(&self) -> u64 {
        0
    }

    /// Checks a replica's reply and moves the request past it. An error changes nothing.
    fn accept(
        &mut self,
        reply: Self::Reply,
        net: &Net,
        key: &Self::Key,
    ) -> Checked<Timed<Self::Batch>>;

    /// The same for a relay's reply, whose time is when its source signed it, or [`STANDSTILL`].
    fn accept_relayed(
        &mut self,
        _reply: <Self::Relayed as Call>::Reply,
        _net: &Net,
        _key: &Self::Key,
    ) -> Checked<Timed<Self::Batch>> {
        Err(BadBatch::Unsigned)
    }
}

type Checked<T> = Result<T, BadBatch>;

/// A batch, and how far its group's time had got with it, if it tells.
pub type Timed<T> = (T, Option<u64>);

/// The time of a batch that repeats something. A replica signs any old range on request,
/// so only a batch that starts where the follower is shows that the feed has moved.
const STANDSTILL: u64 = 0;

/// Why a follower leaves a source that is answering.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadBatch {
    #[error("sent a batch out of order")]
    OutOfOrder,
    #[error("sent a batch without its source's signature")]
    Unsigned,
    #[error("sent a batch from {0}, which is no replica of the log in this node's topology")]
    UnlistedSigner(String),
    #[error(
        "sent a batch under a certificate that has expired, or whose authority this node lacks"
    )]
    OutdatedSigner,
    #[error("sent an update under another key than Harrowgate last named to this node")]
    OtherKey,
    #[error("serves generation {found} of the chain, and this node follows generation {wanted}")]
    OtherGeneration { found: u64, wanted: u64 },
}

impl BadBatch {
    /// Whether no honest source sends it, however stale its files or its data.
    pub(super) fn is_dishonest(&self) -> bool {
        matches!(self, Self::OutOfOrder | Self::Unsigned)
    }
}

fn check_generation(net: &Net, found: u64) -> Checked<()> {
    match net.link.generation.get() {
        Some(&wanted) if wanted != found => Err(BadBatch::OtherGeneration { found, wanted }),
        _ => Ok(()),
    }
}

impl Followed for FollowLog {
    const SOURCE: Role = Role::Log;
    type Key = ();
    type Batch = LogBatch;
    type Relayed = FollowSignedLog;

    fn cursor(&self) -> u64 {
        self.from.0
    }

    fn accept(&mut self, mut batch: LogBatch, net: &Net, (): &()) -> Checked<Timed<LogBatch>> {
        check_generation(net, batch.generation)?;
        let known = self.from.0.checked_sub(batch.first.0);
        let known = known.filter(|known| *known <= batch.records.len() as u64);
        batch.records.drain(..known.ok_or(BadBatch::OutOfOrder)? as usize);
        batch.first = self.from;
        self.from.0 += batch.records.len() as u64;
        let time_ms = batch.records.last().map(|record| record.timestamp_ms);
        Ok((batch, time_ms))
    }

    fn accept_relayed(
        &mut self,
        signed: SignedBatch,
        net: &Net,
        (): &(),
    ) -> Checked<Timed<LogBatch>> {
        let message = SignedBatch::message(signed.sent_ms, &signed.encoded);
        let name = match net.credentials().signatures.signer(&message, &signed.signature) {
            Ok((name, Role::Log)) => name,
            Err(crate::signatures::Untrusted::Outdated) => return Err(BadBatch::OutdatedSigner),
            _ => return Err(BadBatch::Unsigned),
        };
        if net.topology().node(&name).is_none_or(|node| node.role != Role::Log) {
            return Err(BadBatch::UnlistedSigner(name));
        }
        let batch: LogBatch = encoding::decode(&signed.encoded).map_err(|_| BadBatch::Unsigned)?;
        let time_ms = if batch.first < self.from { STANDSTILL } else { signed.sent_ms };
        Ok((self.accept(batch, net, &())?.0, Some(time_ms)))
    }
}

/// Records that a replica of the log signed.
pub struct VerifiedBatch {
    pub batch: LogBatch,
    /// As it arrived, for passing on.
    pub signed: SignedBatch,
}

impl Followed for FollowSignedLog {
    const SOURCE: Role = Role::Log;
    type Key = ();
    type Batch = VerifiedBatch;
    type Relayed = Self;

    fn accept(&mut self, signed: SignedBatch, net: &Net, (): &()) -> Checked<Timed<VerifiedBatch>> {
        let mut plain = FollowLog { from: self.from };
        let (batch, _) = plain.accept_relayed(signed.clone(), net, &())?;
        self.from = plain.from;
        let time_ms = batch.records.last().map(|record| record.timestamp_ms);
        Ok((VerifiedBatch { batch, signed }, time_ms))
    }
}

impl Followed for FollowSources {
    const SOURCE: Role = Role::Ledger;
    type Key = ();
    type Batch = SourceBatch;
    type Relayed = Self;

    fn accept(&mut self, batch: SourceBatch, _: &Net, (): &()) -> Checked<Timed<SourceBatch>> {
        self.advance(&batch);
        Ok((batch, None))
    }
}

/// What Harrowgate's updates on one chain are judged by.
#[derive(Clone, Copy, Debug)]
pub struct LedgerKey {
    chain_id: u64,
    /// The key to trust until a replica has named one.
    first: PublicKey,
    block_interval: Duration,
}

impl From<&Params> for LedgerKey {
    fn from(params: &Params) -> Self {
        let block_interval = Duration::from_millis(params.block_interval_ms);
        Self { chain_id: params.chain_id, first: params.ledger_key, block_interval }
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
    type Relayed = Self;

    fn cursor(&self) -> u64 {
        self.commit
    }

    fn accept(
        &mut self,
        signed: SignedUpdate,
        net: &Net,
        key: &LedgerKey,
    ) -> Checked<Timed<Self::Batch>> {
        let (update, named) = signed.claims().ok_or(BadBatch::Unsigned)?;
        if !signed.is_signed_by(key.chain_id, named.unwrap_or(key.first.into())) {
            return Err(BadBatch::Unsigned);
        }
        net.note_terms(&update.heartbeat);
        pass_update(self, VerifiedUpdate { update, signed }, net, key)
    }

    fn accept_relayed(
        &mut self,
        signed: SignedUpdate,
        net: &Net,
        key: &LedgerKey,
    ) -> Checked<Timed<Self::Batch>> {
        let (update, named) = signed.claims().ok_or(BadBatch::Unsigned)?;
        let trusted = net.terms().map_or(key.first.into(), |terms| terms.ledger_key);
        if named.is_some_and(|named| named != trusted) {
            net.ask_for_terms();
            return Err(BadBatch::OtherKey);
        } else if !signed.is_signed_by(key.chain_id, trusted) {
            return Err(BadBatch::Unsigned);
        }
        let passed = pass_update(self, VerifiedUpdate { update, signed }, net, key)?;
        passed.0.update.heartbeat.terms.inspect(|terms| net.note_relayed_terms(*terms));
        Ok(passed)
    }
}

fn pass_update(
    follower: &mut FollowLedger,
    VerifiedUpdate { mut update, signed }: VerifiedUpdate,
    net: &Net,
    key: &LedgerKey,
) -> Checked<Timed<VerifiedUpdate>> {
    check_generation(net, update.heartbeat.generation)?;
    let (needed, holds) = (follower.commit, &update.holds);
    let repeats = update.commits.first().is_some_and(|it| it.header.number < needed)
        || (!holds.entries.is_empty()
            && (holds.epoch, holds.after.len) < (follower.holds_epoch, follower.holds_len));
    if !follower.advance(&update) {
        return Err(BadBatch::OutOfOrder);
    }
    update.commits.retain(|commit| commit.header.number >= needed);
    net.link.contact.lock().saw_hold_list(follower.holds_len, key.block_interval);
    let time_ms = Some(if repeats { STANDSTILL } else { update.heartbeat.time_ms });
    Ok((VerifiedUpdate { update, signed }, time_ms))
}
