//! How long a follower bears with its source before it tries others.

use std::time::Duration;

use tokio::time::Instant;

/// A heartbeat and a half, since blocks and wallets wait for builders and rpc nodes.
const PROMPT: Duration = Duration::from_millis(150);
/// A verifier has a whole proof's time.
const RELAXED: Duration = Duration::from_millis(500);
pub(super) const LONGEST: Duration = Duration::from_secs(4);
/// Trouble that comes back within this time doubles the patience, and as long a calm halves it.
const CALM: Duration = Duration::from_secs(10);

/// It grows when trouble recurs, which shows that the load or this node is to blame. So a follower
/// opens a few needless streams as an overload begins, and then hardly any.
pub(super) struct Patience {
    least: Duration,
    now: Duration,
    ran_out_at: Option<Instant>,
    calm_since: Instant,
}

impl Patience {
    pub fn new(is_relaxed: bool) -> Self {
        let least = if is_relaxed { RELAXED } else { PROMPT };
        Self { least, now: least, ran_out_at: None, calm_since: Instant::now() }
    }

    /// How long a source may be silent. A relay first gets the time to replace its own source.
    pub fn silence(&self, is_relay: bool) -> Duration {
        LONGEST.min(if is_relay { 2 * self.now } else { self.now })
    }

    /// How far a source may fall behind its own best pace.
    pub fn lag(&self, is_relay: bool) -> Duration {
        2 * self.silence(is_relay)
    }

    /// How long one new source is tried alone.
    pub fn stagger(&self) -> Duration {
        self.now / 4
    }

    pub fn is_calm(&self) -> bool {
        self.now == self.least
    }

    pub fn ran_out(&mut self) {
        self.calm_since = Instant::now();
        if self.ran_out_at.replace(self.calm_since).is_some_and(|at| at.elapsed() < CALM + self.now)
        {
            self.now = LONGEST.min(2 * self.now);
        }
    }

    /// Notes how late a batch was, as the longer of its wait and half the source's lag.
    pub fn note(&mut self, lateness: Duration) {
        if lateness > self.now / 2 {
            self.calm_since = Instant::now();
        } else if self.calm_since.elapsed() >= CALM {
            (self.now, self.calm_since) = (self.least.max(self.now / 2), Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// How often the patience runs out in ten minutes, if a batch takes these times in turn.
    async fn hedges(patience: &mut Patience, waits_ms: &[u64]) -> usize {
        let (started, mut hedges) = (Instant::now(), 0);
        for wait in waits_ms.iter().cycle().map(|ms| Duration::from_millis(*ms)) {
            advance(wait).await;
            if wait > patience.silence(false) {
                patience.ran_out();
                hedges += 1;
            }
            patience.note(wait);
            if started.elapsed().as_secs() >= 600 {
                break;
            }
        }
        hedges
    }

    #[tokio::test(start_paused = true)]
    async fn stalls_that_recur_are_soon_borne_and_a_calm_restores_the_least_patience() {
        let mut patience = Patience::new(false);
        assert_eq!(hedges(&mut patience, &[100, 100, 100, 900]).await, 4);
        assert!(!patience.is_calm());
        assert_eq!(hedges(&mut patience, &[100]).await, 0);
        assert!(patience.is_calm());
    }

    #[tokio::test(start_paused = true)]
    async fn rare_stalls_are_all_hedged() {
        let mut waits_ms = [100; 292];
        waits_ms[0] = 900;
        assert_eq!(hedges(&mut Patience::new(false), &waits_ms).await, 20);
    }
}
