//! A standby's watch on the lead. It pings it, and compares the answers with its own round trip to
//! the log's leader. So a lead that is dead, cut off or on a slow link is passed over without waiting
//! for a step to be left undone, whatever the size of the block.

use kestrel_node::excess::{Tolerance, excess_ms};

use super::Request;

/// The first standby's pause between an answer and the next ping. Later ones pause for longer.
const PAUSE_MS: u64 = 40;
/// A silence of 200 ms, or a round trip of 80 ms for a third of a second.
const TOLERANCE_MS2: u64 = 12_800;

pub struct LeadWatch {
    watched: Option<Watched>,
    tolerance: Tolerance,
    stepped_ms: u64,
}

#[derive(Default)]
struct Watched {
    name: String,
    /// When the ping in flight was sent.
    asked_ms: Option<u64>,
    /// When the oldest ping since its last answer was sent.
    unanswered_ms: Option<u64>,
    replied_ms: u64,
    /// The last two, of which the shorter counts. One long one is as likely this builder's own stall.
    round_trips_ms: [u64; 2],
    slow_since_ms: Option<u64>,
    answered_ms: u64,
    /// It said so in its last answer.
    is_draining: bool,
}

impl LeadWatch {
    pub fn new() -> Self {
        Self { watched: None, tolerance: Tolerance::new(TOLERANCE_MS2), stepped_ms: 0 }
    }

    /// Moves time on, and says whether to pass over `lead`, which is `None` if that is this builder.
    pub fn is_slow(&mut self, now_ms: u64, lead: Option<&str>, own_round_trip_ms: u64) -> bool {
        let step_ms = now_ms - std::mem::replace(&mut self.stepped_ms, now_ms);
        if self.watched.as_ref().map(|watched| watched.name.as_str()) != lead {
            self.watched = lead.map(|name| Watched { name: name.to_owned(), ..Watched::default() });
            self.tolerance.clear();
        }
        let Some(watched) = &mut self.watched else {
            return self.tolerance.is_exceeded(0, step_ms);
        };
        let overdue_ms = watched.unanswered_ms.map_or(0, |asked_ms| now_ms - asked_ms);
        let [last_ms, earlier_ms] = watched.round_trips_ms;
        let excess_ms = excess_ms(last_ms.min(earlier_ms).max(overdue_ms), own_round_trip_ms);
        let is_exceeded = self.tolerance.is_exceeded(excess_ms, step_ms);
        if is_exceeded && watched.slow_since_ms.is_none() {
            self.tolerance.grow();
        }
        let since_ms = watched.slow_since_ms.filter(|_| excess_ms > 0);
        watched.slow_since_ms = since_ms.or(is_exceeded.then_some(now_ms));
        watched.slow_since_ms.is_some() || watched.is_draining
    }

    /// For how long the lead has gone on answering since it was found slow. A distant one does, and
    /// the standbys that are as far from the log see nothing wrong with it.
    pub fn slow_for_ms(&self) -> u64 {
        let slow_for_ms = |it: &Watched| it.answered_ms.checked_sub(it.slow_since_ms?);
        self.watched.as_ref().and_then(slow_for_ms).unwrap_or(0)
    }

    /// `ahead` is how many builders go before this one.
    pub fn ping(&mut self, now_ms: u64, ahead: u64, out: &mut Vec<Request>) {
        let is_due = |it: &&mut Watched| {
            it.asked_ms.is_none() && now_ms >= it.replied_ms + PAUSE_MS * ahead.max(1)
        };
        if let Some(watched) = self.watched.as_mut().filter(is_due) {
            watched.asked_ms = Some(now_ms);
            watched.unanswered_ms.get_or_insert(now_ms);
            out.push(Request::Ping { builder: watched.name.clone() });
        }
    }

    pub fn on_reply(&mut self, now_ms: u64, builder: &str, is_answered: bool) {
        let Some(watched) = self.watched.as_mut().filter(|it| it.name == builder) else { return };
        watched.replied_ms = now_ms;
        if let Some(asked_ms) = watched.asked_ms.take().filter(|_| is_answered) {
            watched.round_trips_ms = [now_ms - asked_ms, watched.round_trips_ms[0]];
            (watched.unanswered_ms, watched.is_draining) = (None, false);
            watched.answered_ms = now_ms;
        }
    }

    pub fn on_draining(&mut self, now_ms: u64, builder: &str) {
        self.on_reply(now_ms, builder, true);
        self.watched
            .iter_mut()
            .filter(|it| it.name == builder)
            .for_each(|it| it.is_draining = true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times at which a standby finds its lead slow in ten minutes. Each time a new one is at
    /// once the lead, and as slow.
    fn verdicts_ms(own_round_trip_ms: u64, lead_round_trip_ms: u64) -> Vec<u64> {
        let (mut watch, mut verdicts_ms, mut reply_ms) = (LeadWatch::new(), Vec::new(), None);
        for now_ms in (1_000..601_000).step_by(10) {
            let (lead, mut pings) = (verdicts_ms.len().to_string(), Vec::new());
            if reply_ms.take_if(|reply_ms| *reply_ms <= now_ms).is_some() {
                watch.on_reply(now_ms, &lead, true);
            }
            if watch.is_slow(now_ms, Some(&lead), own_round_trip_ms) {
                verdicts_ms.push(now_ms - 1_000);
            }
            watch.ping(now_ms, 1, &mut pings);
            reply_ms = pings.pop().map(|_| now_ms + lead_round_trip_ms).or(reply_ms);
        }
        verdicts_ms
    }

    #[test]
    fn a_lead_is_passed_over_the_sooner_the_slower_it_is() {
        assert_eq!(verdicts_ms(0, 1_000_000)[0], 200);
        assert!((300..=600).contains(&verdicts_ms(0, 80)[0]));
        assert!(verdicts_ms(0, 40).is_empty());
    }

    #[test]
    fn a_lead_is_passed_over_at_once_for_as_long_as_it_drains() {
        let mut watch = LeadWatch::new();
        assert!(!watch.is_slow(1_000, Some("lead"), 0));
        watch.ping(1_000, 1, &mut Vec::new());
        watch.on_draining(1_001, "lead");
        assert!(watch.is_slow(1_001, Some("lead"), 0));
        watch.ping(1_050, 1, &mut Vec::new());
        watch.on_reply(1_051, "lead", true);
        assert!(!watch.is_slow(1_051, Some("lead"), 0));
    }

    #[test]
    fn builders_that_are_equally_far_stay_and_leads_that_are_all_slow_seldom_change() {
        assert!(verdicts_ms(300, 600).is_empty());
        assert!((5..=15).contains(&verdicts_ms(0, 200).len()));
    }
}
