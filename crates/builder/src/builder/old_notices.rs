//! A standby's watch on how long the lead keeps banks' edits waiting.

use kestrel_protocol::notices::OLD_NOTICE_MS;

/// For how long a lead is passed over, unless another has taken its place by then. It doubles each time
/// that the same one is found slow again.
const LEAST_BLAME_MS: u64 = 5_000;
const LONGEST_BLAME_MS: u64 = 320_000;
/// If Harrowgate itself is slow, every lead's notices grow old. So after each verdict the standby gives
/// none on another lead for a time, which doubles while verdicts keep coming.
const LEAST_REST_MS: u64 = 1_000;
const LONGEST_REST_MS: u64 = 16_000;

#[derive(Default)]
pub struct NoticeWatch {
    /// The lead's place in the ring, unless it is this builder.
    lead: Option<usize>,
    lead_since_ms: u64,
    /// What the feed has said since the last step. A feed that is stuck says nothing.
    longest_ms: u64,
    /// It is 0 until this lead has been found slow.
    blame_ms: u64,
    blamed_until_ms: u64,
    rests_until_ms: u64,
    rest_ms: u64,
}

impl NoticeWatch {
    pub fn note(&mut self, longest_ms: u64) {
        self.longest_ms = longest_ms;
    }

    /// Moves time on, and says whether to pass over `lead`.
    pub fn is_slow(&mut self, now_ms: u64, lead: Option<usize>) -> bool {
        if std::mem::replace(&mut self.lead, lead) != lead {
            (self.lead_since_ms, self.blame_ms, self.blamed_until_ms) = (now_ms, 0, 0);
        }
        let waited_ms = std::mem::take(&mut self.longest_ms).min(now_ms - self.lead_since_ms);
        let may_blame = self.blame_ms > 0 || now_ms >= self.rests_until_ms;
        if lead.is_some() && waited_ms >= OLD_NOTICE_MS && may_blame {
            if now_ms >= self.blamed_until_ms {
                let is_recurring = now_ms < self.rests_until_ms + LONGEST_REST_MS;
                let rest_ms = if is_recurring { 2 * self.rest_ms } else { 0 };
                self.rest_ms = rest_ms.clamp(LEAST_REST_MS, LONGEST_REST_MS);
                self.rests_until_ms = now_ms + self.rest_ms;
                // A lead that was slow long ago starts afresh.
                let is_again = now_ms < self.blamed_until_ms + LONGEST_REST_MS;
                let blame_ms = if is_again { 2 * self.blame_ms } else { 0 };
                self.blame_ms = blame_ms.clamp(LEAST_BLAME_MS, LONGEST_BLAME_MS);
            }
            self.blamed_until_ms = now_ms + self.blame_ms;
        }
        now_ms < self.blamed_until_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leads_that_are_all_slow_seldom_change_and_none_is_blamed_for_the_last_ones_notices() {
        let (mut watch, mut verdicts_ms) = (NoticeWatch::default(), Vec::new());
        for now_ms in (100_000..700_000).step_by(10) {
            watch.note(800);
            if watch.is_slow(now_ms, Some(verdicts_ms.len())) {
                verdicts_ms.push(now_ms - 100_000);
            }
        }
        assert_eq!(verdicts_ms[..3], [450, 1_450, 3_450]);
        assert!(verdicts_ms.len() < 45, "{verdicts_ms:?}");
    }
}
