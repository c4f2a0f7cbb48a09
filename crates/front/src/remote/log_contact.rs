//! Whether a front alone has lost the log. The log's outage does not count, or a balancer would drop every
//! front at once. So the front's own silence counts only while its rpc nodes hear the log.

use std::time::{Duration, Instant};

/// A front is cut off once no replica of the log has answered it for this long, and for two round trips.
const SILENCE: Duration = Duration::from_secs(1);

/// How an rpc node hears the log, from the worst to the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hearing {
    Lost,
    /// The log has just fallen silent, or the node is busy.
    Pausing,
    Current,
}

pub struct LogContact {
    until: Instant,
}

impl LogContact {
    pub fn new(now: Instant) -> Self {
        Self { until: now }
    }

    pub fn note_answer(&mut self, asked_at: Instant, now: Instant) {
        self.until = now + SILENCE + 2 * (now - asked_at);
    }

    /// `best` is that of the front's rpc nodes, if it has any.
    pub fn is_cut_off(&mut self, best: Option<Hearing>, now: Instant) -> bool {
        let is_excused = match best {
            None | Some(Hearing::Lost) => true,
            // A busy node must not make a front that is cut off ready now and then.
            Some(Hearing::Pausing) => self.until >= now,
            Some(Hearing::Current) => false,
        };
        if is_excused {
            self.until = self.until.max(now + SILENCE);
        }
        self.until < now
    }
}

#[cfg(test)]
mod tests {
    use super::{Hearing::*, *};

    /// The verdict after each 400 ms since the log's last answer.
    fn verdicts<const N: usize>(nodes: [Hearing; N]) -> [bool; N] {
        let mut now = Instant::now();
        let mut contact = LogContact::new(now);
        contact.note_answer(now, now);
        nodes.map(|best| {
            now += Duration::from_millis(400);
            contact.is_cut_off(Some(best), now)
        })
    }

    #[test]
    fn a_front_is_not_cut_off_when_the_log_stops_or_when_its_nodes_hear_it_again_first() {
        let outage = [Current, Pausing, Pausing, Pausing, Pausing, Lost, Lost, Current, Current];
        assert_eq!(verdicts(outage), [false; 9]);
    }

    #[test]
    fn a_front_that_alone_has_lost_the_log_is_cut_off_after_a_second_and_stays_so() {
        let expected = [false, false, true, true, true];
        assert_eq!(verdicts([Current, Current, Current, Pausing, Current]), expected);
    }
}
