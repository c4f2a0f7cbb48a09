//! How long a call to the archive may take.
//!
//! Neither a bucket's client nor a folder shows how far a call has got, and a retry starts from
//! nothing. So the limit doubles with each timeout, until it fits the archive's pace.

use std::{sync::Mutex, time::Duration};

use tokio::time::{Instant, timeout};

/// The limit grows to this many times the usual one.
const MOST_STRETCH: u32 = 16;
/// It is the usual one again once no call has outlasted that for this many times as long.
const MEMORY: u32 = 10;

pub(crate) struct Patience {
    usual: Duration,
    longest: Duration,
    /// A longer limit, and when a call last needed more than the usual.
    stretched: Mutex<Option<(Duration, Instant)>>,
}

impl Patience {
    pub fn new(usual: Duration) -> Self {
        Self { longest: usual * MOST_STRETCH, ..Self::fixed(usual) }
    }

    pub fn fixed(usual: Duration) -> Self {
        Self { usual, longest: usual, stretched: Mutex::default() }
    }

    pub fn limit(&self) -> Duration {
        let stretched = *self.stretched.lock().expect("nothing panics under the lock");
        let is_recent = |(_, at): &(Duration, Instant)| at.elapsed() < self.usual * MEMORY;
        stretched.filter(is_recent).map_or(self.usual, |(limit, _)| limit)
    }

    /// The output of `call`, or the limit that it ran into.
    pub async fn wait_for<T>(&self, call: impl Future<Output = T>) -> Result<T, Duration> {
        let (started, limit) = (Instant::now(), self.limit());
        let output = timeout(limit, call).await.map_err(|_| limit);
        if started.elapsed() >= self.usual {
            let needed = if output.is_ok() { limit } else { 2 * limit };
            let next = needed.max(self.limit()).min(self.longest);
            *self.stretched.lock().expect("nothing panics under the lock") =
                Some((next, Instant::now()));
        }
        output
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const USUAL: Duration = Duration::from_secs(3);

    #[tokio::test(start_paused = true)]
    async fn a_slow_call_gets_through_among_quick_ones_and_a_calm_restores_the_usual_limit() {
        let (patience, mut timeouts) = (Patience::new(USUAL), Vec::new());
        while let Err(limit) = patience.wait_for(sleep(7 * USUAL)).await {
            timeouts.push(limit);
            patience.wait_for(async {}).await.unwrap();
        }
        assert_eq!(timeouts, [USUAL, 2 * USUAL, 4 * USUAL]);
        for _ in 0..2 * MEMORY {
            patience.wait_for(sleep(7 * USUAL)).await.unwrap();
        }
        sleep(USUAL * MEMORY).await;
        assert_eq!(patience.limit(), USUAL);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_hangs_always_ends() {
        let patience = Patience::new(USUAL);
        for _ in 0..20 {
            let limit = patience.wait_for(std::future::pending::<()>()).await.unwrap_err();
            assert!(limit <= USUAL * MOST_STRETCH);
        }
    }
}
