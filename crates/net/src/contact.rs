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
    list_len: u64,
    /// How far the log and the ledger have said that their feeds reach.
    ends: [u64; 2],
    /// The latest time that each group has shown, and when either last advanced.
    times_ms: [u64; 2],
    pub moved_at: Option<Instant>,
}

struct LogSilence {
    since: Instant,
    /// The longest that the hold list has been since. One that is cut back regains that without the log.
    longest: u64,
    /// The list's growth shows until then that some builder still reads the log. It may be growth
    /// that this node heard of late, or the log may have stopped since, so it counts only so long.
    own_until: Instant,
}

impl Contact {
    pub fn fell_silent(&mut self, group: Role) {
        let (since, longest) = (Instant::now(), self.list_len);
        match group {
            Role::Log => {
                _ = self.log.get_or_insert(LogSilence { since, longest, own_until: since })
            }
            _ => _ = self.ledger_silent_since.get_or_insert(since),
        }
    }

    pub fn heard(&mut self, group: Role) {
        match group {
            Role::Log => self.log = None,
            _ => self.ledger_silent_since = None,
        }
    }

    /// A replica that is behind goes through times that are long past, also while it is cut off.
    pub fn saw_time(&mut self, group: Role, time_ms: u64) {
        let known_ms = &mut self.times_ms[usize::from(group != Role::Log)];
        if time_ms > *known_ms {
            (*known_ms, self.moved_at) = (time_ms, Some(Instant::now()));
        }
    }

    /// While builders read the log, the list grows in every `block_interval`.
    pub fn saw_hold_list(&mut self, len: u64, block_interval: Duration) {
        self.list_len = len;
        if let Some(log) = self.log.as_mut().filter(|log| len > log.longest) {
            log.longest = len;
            if log.since.elapsed() >= DRAINED_AFTER {
                log.own_until = Instant::now() + SILENCE + 2 * block_interval;
            }
        }
    }

    pub fn end(&mut self, group: Role) -> &mut u64 {
        &mut self.ends[usize::from(group != Role::Log)]
    }

    fn is_cut_off(&self) -> bool {
        let is_long = |since: Instant| since.elapsed() >= SILENCE;
        self.log.as_ref().is_some_and(|log| {
            let is_own = Instant::now() < log.own_until;
            is_long(log.since) && (is_own || self.ledger_silent_since.is_some_and(is_long))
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

    /// The verdict after these groups have been silent, with the hold list's length in each second.
    async fn is_cut_off(silent: &[Role], lens: &[u64]) -> bool {
        let mut contact = Contact::default();
        silent.iter().for_each(|group| contact.fell_silent(*group));
        for len in lens {
            tokio::time::advance(Duration::from_secs(1)).await;
            contact.saw_hold_list(*len, Duration::from_secs(1));
        }
        let is_cut_off = contact.is_cut_off();
        contact.heard(Role::Log);
        assert!(!contact.is_cut_off());
        is_cut_off
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_node_that_misses_what_others_hear_or_hears_nothing_is_cut_off() {
        assert!(is_cut_off(&[Role::Log, Role::Ledger], &[0; 5]).await);
        assert!(is_cut_off(&[Role::Log], &[1, 2, 3, 4, 5]).await);
        assert!(!is_cut_off(&[Role::Ledger], &[0; 5]).await);
        assert!(!is_cut_off(&[Role::Log], &[9; 5]).await);
        assert!(!is_cut_off(&[Role::Log], &[9, 9, 0, 4, 9]).await);
        assert!(is_cut_off(&[Role::Log], &[9, 9, 0, 9, 10]).await);
    }

    #[tokio::test(start_paused = true)]
    async fn the_old_news_of_a_replica_that_is_behind_does_not_show_that_its_group_moves() {
        let (mut contact, cut_at) = (Contact::default(), Instant::now());
        contact.saw_time(Role::Ledger, 40_000);
        for time_ms in [20_000, 30_000, 40_000] {
            tokio::time::advance(Duration::from_secs(1)).await;
            contact.saw_time(Role::Ledger, time_ms);
            assert_eq!(contact.moved_at, Some(cut_at));
        }
        contact.saw_time(Role::Ledger, 43_000);
        assert_eq!(contact.moved_at, Some(Instant::now()));
    }

    #[tokio::test(start_paused = true)]
    async fn growth_that_has_stopped_shows_no_more_that_others_read_the_log() {
        assert!(is_cut_off(&[Role::Log], &[1, 1, 2, 2, 2, 2]).await);
        assert!(!is_cut_off(&[Role::Log], &[1, 1, 2, 2, 2, 2, 2, 2]).await);
    }
}
