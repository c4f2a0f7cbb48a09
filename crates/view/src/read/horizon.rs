//! What this node can say of open transactions' [deadlines](kestrel_protocol::deadline).
//!
//! It goes by one heartbeat whose head it has, and by no clock. So while Harrowgate is away nothing
//! more expires, and what has expired stays so.

use kestrel_protocol::{Fork, Position, deadline::Deadlines};
use kestrel_rpc_types::status::{Report, Status};

use crate::read::open::OpenTx;

/// A head, and the deadlines of a heartbeat that was no further. It must be read before any entry
/// that it judges.
#[derive(Clone, Copy, Debug, Default)]
pub struct Horizon {
    pub head_number: u64,
    /// With Harrowgate's time in that heartbeat.
    pub deadlines: Option<(Deadlines, u64)>,
    /// The range of the log in which a restore could not undo an expiry. A head that has no cut-off lies
    /// before it, since nothing records what that has postponed. Its end is as far as this node has
    /// [recorded](kestrel_refusals::Expiry) them.
    pub may_expire: (Position, Position),
}

impl Horizon {
    /// For a record that is its hash's first, and has no outcome at the head.
    pub fn has_expired(&self, position: Position, accepted_ms: u64) -> bool {
        (self.may_expire.0..self.may_expire.1).contains(&position)
            && self.deadlines.is_some_and(|(it, _)| it.has_expired(position, accepted_ms))
    }

    pub fn final_by_ms(&self, position: Position, accepted_ms: u64) -> Option<u64> {
        let (deadlines, now_ms) = self.deadlines?;
        deadlines.final_by_ms(position, accepted_ms, now_ms)
    }

    /// For an entry that is its hash's first.
    pub fn report(&self, open: &OpenTx) -> Report {
        let (position, accepted_ms) = (open.tx.position, open.tx.timestamp_ms);
        let status = open.status(self.head_number);
        if let Some((live, _)) = open.final_place(self.head_number) {
            let is_kept = live.block.manifest.has(Fork::AcceptanceIsKept);
            return Report {
                status,
                accepted_ms: is_kept.then_some(accepted_ms),
                final_by_ms: None,
            };
        }
        Report {
            status: if self.has_expired(position, accepted_ms) { Status::Expired } else { status },
            accepted_ms: Some(accepted_ms),
            final_by_ms: self.final_by_ms(position, accepted_ms),
        }
    }
}
