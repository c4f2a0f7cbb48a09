//! Telling a follower that is cut off from one whose groups are down.

use std::time::Duration;

use kestrel_protocol::Role;
use tokio::time::Instant;

use crate::Net;

/// It outlasts an election.
const SILENCE: Duration = Duration::from_secs(3);
/// By then the builders have executed all that the log held when it fell silent.
const DRAINED_AFTER: Duration = Duration::from_secs(2);

/// What a node's feeds have heard. They count as silent only while they are being waited for.
#[derive(Default)]
pub(crate) struct Contact {
    log: Option<LogSilence>,
    ledger_silent_since: Option<Instant>,
    /// The hold list's epoch and length.
    list: (u64, u64),
    /// How far the log and the ledger have said that their feeds reach.
    ends: [u64; 2],
}

struct LogSilence {
    since: Instant,
    /// The hold list's epoch then. A list that is cut back grows again without the log.
    epoch: u64,
    /// Whether the list has gone on growing, so that some builder still reads the log.
    is_own: bool,
}

impl Contact {
    pub fn fell_silent(&mut self, group: Role) {
        let (since, epoch) = (Instant::now(), self.list.0);
        match group {
            Role::Log => _ = self.log.get_or_insert(LogSilence { since, epoch, is_own: false }),
            _ => _ = self.ledger_silent_since.get_or_insert(since),
        }
    }

    pub fn heard(&mut self, group: Role) {
        match group {
            Role::Log => self.log = None,
            _ => self.ledger_silent_since = None,
        }
    }

    pub fn saw_hold_list(&mut self, epoch: u64, len: u64) {
        if let Some(log) = self.log.as_mut().filter(|_| (epoch, len) > self.list) {
            log.is_own |= epoch == log.epoch && log.since.elapsed() >= DRAINED_AFTER;
        }
        self.list = self.list.max((epoch, len));
    }

    pub fn end(&mut self, group: Role) -> &mut u64 {
        &mut self.ends[usize::from(group != Role::Log)]
    }

    fn is_cut_off(&self) -> bool {
        let is_long = |since: Instant| since.elapsed() >= SILENCE;
        self.log.as_ref().is_some_and(|log| {
            is_long(log.since) && (log.is_own || self.ledger_silent_since.is_some_and(is_long))
        })
    }
}

impl Net {
    /// The group itself has said that its feed reaches this [`Followed::cursor`](crate::Followed).
    /// A relay that does not deliver that much is left.
    pub fn note_end(&self, group: Role, end: u64) {
        *self.link.contact.lock().end(group) = end;
    }

    /// Whether this follower hears from neither group, or does not hear a log that others read. The
    /// outage of one group is no reason to prefer another follower.
    pub fn is_cut_off(&self) -> bool {
        self.link.contact.lock().is_cut_off()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after these groups have been silent for 5 s, with the hold list as given each second.
    async fn is_cut_off(silent: &[Role], lists: [(u64, u64); 5]) -> bool {
        let mut contact = Contact::default();
        silent.iter().for_each(|group| contact.fell_silent(*group));
        for (epoch, len) in lists {
            tokio::time::advance(Duration::from_secs(1)).await;
            contact.saw_hold_list(epoch, len);
        }
        let is_cut_off = contact.is_cut_off();
        contact.heard(Role::Log);
        assert!(!contact.is_cut_off());
        is_cut_off
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_node_that_misses_what_others_hear_or_hears_nothing_is_cut_off() {
        assert!(is_cut_off(&[Role::Log, Role::Ledger], [(0, 0); 5]).await);
        assert!(is_cut_off(&[Role::Log], [1, 2, 3, 4, 5].map(|len| (0, len))).await);
        assert!(!is_cut_off(&[Role::Ledger], [(0, 0); 5]).await);
        assert!(!is_cut_off(&[Role::Log], [(0, 9); 5]).await);
        assert!(!is_cut_off(&[Role::Log], [(0, 9), (0, 9), (1, 0), (1, 4), (1, 9)]).await);
    }
}
