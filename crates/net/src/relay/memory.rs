//! What a relay remembers of one feed. Batches are signed, so it passes them on whole.

use std::{collections::VecDeque, ops::Range};

use kestrel_protocol::{
    ledger::{FollowLedger, LedgerUpdate, SignedUpdate},
    log::{FollowSignedLog, SignedBatch},
};

use crate::{CallError, Encoded, Followed, VerifiedUpdate, feed::VerifiedBatch};

/// As encoded: about 2 s of the log at 100,000 transactions a second.
const KEPT_BYTES: usize = 64 << 20;

/// A feed that relays pass on. The request says where a follower stands.
pub(super) trait Relayed: Followed + Copy + PartialEq {
    /// What it takes to tell whether a batch suits a follower.
    type Outline: Send;

    fn split(batch: Self::Batch) -> (Self::Outline, Self::Reply);
    /// Moves past a batch, unless that would leave a gap.
    fn pass(&mut self, batch: &Self::Outline) -> bool;
    /// Whether it has anything that `other` lacks.
    fn is_ahead_of(&self, other: &Self) -> bool;
}

impl Relayed for FollowSignedLog {
    type Outline = Range<u64>;

    fn split(VerifiedBatch { batch, signed }: VerifiedBatch) -> (Range<u64>, SignedBatch) {
        (batch.first.0..batch.first.0 + batch.records.len() as u64, signed)
    }

    fn pass(&mut self, positions: &Range<u64>) -> bool {
        let follows = positions.start <= self.from.0;
        if follows {
            self.from.0 = positions.end;
        }
        follows
    }

    fn is_ahead_of(&self, other: &Self) -> bool {
        self.from > other.from
    }
}

impl Relayed for FollowLedger {
    type Outline = LedgerUpdate;

    fn split(VerifiedUpdate { update, signed }: VerifiedUpdate) -> (LedgerUpdate, SignedUpdate) {
        (update, signed)
    }

    fn pass(&mut self, update: &LedgerUpdate) -> bool {
        self.advance(update)
    }

    fn is_ahead_of(&self, other: &Self) -> bool {
        self.commit > other.commit
            || (self.holds_epoch, self.holds_len) > (other.holds_epoch, other.holds_len)
    }
}

pub(super) struct Memory<C: Relayed> {
    kept: VecDeque<Kept<C>>,
    bytes: usize,
    /// Where the relay's own feed stands.
    reached: C,
}

struct Kept<C: Relayed> {
    outline: C::Outline,
    encoded: Encoded<C::Reply>,
    /// Where the relay's feed stood after it.
    reached: C,
    /// It brought nothing new, so it is kept only until the next batch.
    is_heartbeat: bool,
}

pub(super) struct Next<C: Relayed> {
    pub encoded: Encoded<C::Reply>,
    pub is_last: bool,
}

impl<C: Relayed> Memory<C> {
    pub fn new(start: C) -> Self {
        Self { kept: VecDeque::new(), bytes: 0, reached: start }
    }

    pub fn push(&mut self, batch: C::Batch) {
        if let Some(heartbeat) = self.kept.pop_back_if(|last| last.is_heartbeat) {
            self.bytes -= heartbeat.encoded.0.len();
        }
        let (before, (outline, signed)) = (self.reached, C::split(batch));
        self.reached.pass(&outline);
        let encoded = Encoded::new(&signed).expect("it was just decoded");
        self.bytes += encoded.0.len();
        let is_heartbeat = self.reached == before;
        self.kept.push_back(Kept { outline, encoded, reached: self.reached, is_heartbeat });
        while self.bytes > KEPT_BYTES
            && self.kept.len() > 1
            && let Some(oldest) = self.kept.pop_front()
        {
            self.bytes -= oldest.encoded.0.len();
        }
    }

    /// What to send `follower` now, which it is moved past. There is nothing for one that is
    /// ahead: a heartbeat would tell it that it has everything.
    pub fn next(&self, follower: &mut C) -> Result<Option<Next<C>>, CallError> {
        let first_new = self.kept.partition_point(|kept| !kept.reached.is_ahead_of(follower));
        let index = match self.kept.len() {
            len if first_new < len => first_new,
            len if len > 0 && *follower == self.reached => len - 1,
            _ => return Ok(None),
        };
        let (kept, before) = (&self.kept[index], *follower);
        if !follower.pass(&kept.outline) || (index == first_new && *follower == before) {
            return Err(CallError::Unavailable("this relay starts later".into()));
        }
        Ok(Some(Next { encoded: kept.encoded.clone(), is_last: index + 1 == self.kept.len() }))
    }
}
