//! Noticing a source that keeps sending, but ever later, or that only repeats itself.

use std::time::Duration;

/// A lag counts once it has lasted for this much waiting. An election delays a few entries only.
const LASTING: Duration = Duration::from_millis(100);
/// How much longer a source may go on with no progress at all, as every source does in an election.
const STANDSTILL: Duration = Duration::from_secs(1);

/// Compares the time spent waiting for a source with how far the group's time in its batches moves.
/// No two machines' clocks are compared, and a follower that is itself slow does not wait.
#[derive(Default)]
pub(super) struct Lag {
    latest_ms: u64,
    /// As of the last batch that carried a time.
    lag: Duration,
    /// Since that batch.
    waited: Duration,
    /// How long it has been over the limit.
    over_for: Option<Duration>,
}

impl Lag {
    pub fn start_on_new_source(&mut self) {
        *self = Self { latest_ms: self.latest_ms, ..Self::default() };
    }

    pub fn now(&self) -> Duration {
        self.lag
    }

    /// Notes a batch that took `waited` to come.
    pub fn note(&mut self, waited: Duration, time_ms: Option<u64>, limit: Duration) {
        self.waited += waited;
        let Some(time_ms) = time_ms else { return };
        let progress = Duration::from_millis(time_ms.saturating_sub(self.latest_ms));
        let waited = std::mem::take(&mut self.waited);
        self.latest_ms = self.latest_ms.max(time_ms);
        self.lag = (self.lag + waited).saturating_sub(progress);
        let limit = if progress.is_zero() { limit + STANDSTILL } else { limit };
        let over_for = self.over_for.map_or(Duration::ZERO, |before| before + waited);
        self.over_for = (self.lag > limit).then_some(over_for);
    }

    pub fn is_too_long(&self) -> bool {
        self.over_for >= Some(LASTING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first batch that is too late, given each one's wait and how far it moves the time.
    fn first_late(batches: impl IntoIterator<Item = (u64, Option<u64>)>) -> Option<usize> {
        let (mut lag, mut time_ms) = (Lag::default(), 0);
        batches.into_iter().position(|(waited_ms, progress_ms)| {
            time_ms += progress_ms.unwrap_or(0);
            let [limit, waited] = [300, waited_ms].map(Duration::from_millis);
            lag.note(waited, progress_ms.map(|_| time_ms), limit);
            lag.is_too_long()
        })
    }

    #[test]
    fn a_source_at_half_the_pace_or_at_a_standstill_is_too_late() {
        assert_eq!(first_late([(20, Some(10)); 100]), Some(35));
        assert_eq!(first_late([(100, Some(0)); 100]), Some(14));
    }

    #[test]
    fn an_idle_log_an_election_and_a_replay_are_no_lag() {
        let idle = [(100, None); 50].into_iter().chain([(100, Some(5_100))]);
        let election = [(100, Some(0)); 6].into_iter().chain([(5, Some(3)), (5, Some(607))]);
        let replay = [(400, Some(60_000)); 5];
        assert_eq!(first_late(idle.chain(election).chain(replay).cycle().take(500)), None);
    }
}
