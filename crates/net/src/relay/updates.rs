//! What a relay remembers of the ledger's feed. Updates are signed, so it passes them on whole.

use std::collections::VecDeque;

use kestrel_protocol::ledger::{FollowLedger, LedgerUpdate, SignedUpdate};

use super::{KEPT_BYTES, Memory, Next};
use crate::{CallError, Encoded, VerifiedUpdate};

pub(super) struct Updates {
    kept: VecDeque<Kept>,
    bytes: usize,
    /// Where the relay's own feed stands.
    reached: FollowLedger,
}

struct Kept {
    update: LedgerUpdate,
    encoded: Encoded<SignedUpdate>,
    /// Where the relay's feed stood after it.
    reached: FollowLedger,
    /// It brought nothing but a heartbeat, so it is kept only until the next update.
    is_heartbeat: bool,
}

impl Kept {
    /// It is held both encoded and decoded.
    fn bytes(&self) -> usize {
        2 * self.encoded.0.len()
    }
}

/// Whether `one` has a commit or a state of the hold list that `other` lacks.
fn is_ahead(one: &FollowLedger, other: &FollowLedger) -> bool {
    one.commit > other.commit
        || (one.holds_epoch, one.holds_len) > (other.holds_epoch, other.holds_len)
}

impl Memory for Updates {
    type Request = FollowLedger;

    fn new(start: &FollowLedger) -> Self {
        Self { kept: VecDeque::new(), bytes: 0, reached: *start }
    }

    fn push(&mut self, VerifiedUpdate { update, signed }: VerifiedUpdate) {
        if let Some(heartbeat) = self.kept.pop_back_if(|last| last.is_heartbeat) {
            self.bytes -= heartbeat.bytes();
        }
        let before = self.reached;
        self.reached.advance(&update);
        let encoded = Encoded::new(&signed).expect("it was just decoded");
        let kept =
            Kept { update, encoded, reached: self.reached, is_heartbeat: self.reached == before };
        self.bytes += kept.bytes();
        self.kept.push_back(kept);
        while self.bytes > KEPT_BYTES
            && self.kept.len() > 1
            && let Some(oldest) = self.kept.pop_front()
        {
            self.bytes -= oldest.bytes();
        }
    }

    fn next(
        &mut self,
        follower: &mut FollowLedger,
    ) -> Result<Option<Next<SignedUpdate>>, CallError> {
        let known = self.kept.partition_point(|kept| !is_ahead(&kept.reached, follower));
        let index = match self.kept.len() {
            len if known < len => known,
            len if len > 0 && *follower == self.reached => len - 1,
            _ => return Ok(None),
        };
        let (kept, before) = (&self.kept[index], *follower);
        if !follower.advance(&kept.update) || (index == known && *follower == before) {
            return Err(CallError::Unavailable("this relay starts later".into()));
        }
        Ok(Some(Next { encoded: kept.encoded.clone(), is_last: index + 1 == self.kept.len() }))
    }
}
