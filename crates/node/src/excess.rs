//! Judging a leader against a rival. Both Raft groups and the builders replace theirs by this rule.

/// A leader is slow by as much as it exceeds twice its rival's time, plus this.
const MARGIN_MS: u64 = 40;
/// Without an excess the sum fades at this pace, so one late reply from a rival does not clear it.
const FORGOTTEN_IN_MS: u64 = 250;
/// Each replacement multiplies the tolerance, since a successor that is slow too shows that the
/// load is to blame. It halves for each [`CALM_MS`] with a leader that is not slow.
const GROWTH: u64 = 4;
const MOST_GROWTH: u64 = 1_024;
const CALM_MS: u64 = 5_000;
/// A longer gap between steps means that this process stalled, and its measurements with it.
const LONGEST_STEP_MS: u64 = 50;

/// How much too long `time_ms` is. When all are equally slow, none has an excess.
pub fn excess_ms(time_ms: u64, rival_ms: u64) -> u64 {
    time_ms.saturating_sub(2 * rival_ms + MARGIN_MS)
}

/// A leader's excess, summed over time. So a large one is borne briefly, and a small one for longer.
pub struct Tolerance {
    least_ms2: u64,
    growth: u64,
    sum_ms2: u64,
    calm_ms: u64,
}

impl Tolerance {
    /// With 80,000, for example, an excess of 100 ms is borne for 0.8 s.
    pub fn new(least_ms2: u64) -> Self {
        Self { least_ms2, growth: 1, sum_ms2: 0, calm_ms: 0 }
    }

    /// Moves time on, and says whether the leader should go.
    pub fn is_exceeded(&mut self, excess_ms: u64, step_ms: u64) -> bool {
        let step_ms = step_ms.min(LONGEST_STEP_MS);
        if excess_ms > 0 {
            self.sum_ms2 = self.sum_ms2.saturating_add(excess_ms * step_ms);
        } else {
            self.sum_ms2 -= self.sum_ms2 / FORGOTTEN_IN_MS * step_ms;
            self.calm_ms += step_ms;
            if self.calm_ms >= CALM_MS {
                (self.growth, self.calm_ms) = (self.growth.div_ceil(2), 0);
            }
        }
        excess_ms > 0 && self.sum_ms2 >= self.least_ms2 * self.growth
    }

    /// Starts the sum again, for another leader or another try.
    pub fn clear(&mut self) {
        self.sum_ms2 = 0;
    }

    /// Notes that a leader has been replaced.
    pub fn grow(&mut self) {
        self.growth = MOST_GROWTH.min(self.growth * GROWTH);
    }
}
