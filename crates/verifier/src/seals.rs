//! Telling Harrowgate which blocks this verifier has derived, so that its participant's mandate covers
//! no others. A builder that wanted another block would simply not ask it.

use kestrel_chain::{Block, Chain};
use kestrel_protocol::ledger::ConfirmersVersion;
use kestrel_protocol::mandates::{RecordSeals, Seal};

const RETRY_MS: u64 = 100;

/// It has one call in flight, and makes none while its participant has no mandate.
#[derive(Default)]
pub struct SealRecorder {
    /// The confirmers' version and the hold list's epoch. Harrowgate may have ignored or dropped a seal
    /// if either has moved, so what is known below holds only for these.
    context: Option<(ConfirmersVersion, u64)>,
    recorded: Vec<Seal>,
    has_no_mandate: bool,
    /// The seals of the call in flight, unless the context has changed since.
    sent: Option<Vec<Seal>>,
    quiet_until_ms: u64,
}

impl SealRecorder {
    /// The call to make now, which must get one reply. `now_ms` is any clock that does not go back.
    pub fn due(&mut self, now_ms: u64, chain: &Chain) -> Option<RecordSeals> {
        let ledger = chain.ledger();
        let context = Some((ledger.confirmers_version(), chain.holds().0));
        if self.context != context {
            *self = Self { context, quiet_until_ms: self.quiet_until_ms, ..Self::default() };
        }
        if !ledger.may_have_mandates || self.has_no_mandate || now_ms < self.quiet_until_ms {
            return None;
        }
        self.recorded.retain(|seal| seal.number > ledger.number);
        let seals = chain.branch().iter().map(|sealed| seal_of(&sealed.block));
        let is_new = |seal: &Seal| seal.number > ledger.number && !self.recorded.contains(seal);
        let seals = Vec::from_iter(seals.filter(is_new));
        if seals.is_empty() {
            return None;
        }
        (self.sent, self.quiet_until_ms) = (Some(seals.clone()), u64::MAX);
        Some(RecordSeals { seals })
    }

    /// Takes Harrowgate's reply, if one came.
    pub fn on_reply(&mut self, now_ms: u64, has_mandate: Option<bool>) {
        self.quiet_until_ms = now_ms + if has_mandate.is_some() { 0 } else { RETRY_MS };
        if let Some((sent, has_mandate)) = self.sent.take().zip(has_mandate) {
            self.recorded.extend(sent);
            self.has_no_mandate = !has_mandate;
        }
    }
}

pub fn seal_of(block: &Block) -> Seal {
    Seal { number: block.header.number, holds: block.holds(), block: block.hash() }
}
