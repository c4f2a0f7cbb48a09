//! One beat for all periodic work.

use std::{
    sync::LazyLock,
    time::{Duration, SystemTime},
};

use tokio::time::{Instant, Sleep, sleep_until};

/// Sleeps until the next multiple of `period`, so for at most that long.
///
/// Waking a thread costs far more than a look at some state. Loops that each slept for their own
/// period would drift apart, and these share their wake-ups. The multiples are those of the wall clock
/// as it stood at the start, so other nodes' periodic messages mostly arrive in the same moment.
pub fn next_tick(period: Duration) -> Sleep {
    static ORIGIN: LazyLock<std::time::Instant> = LazyLock::new(|| {
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        std::time::Instant::now() - Duration::from_nanos(unix.subsec_nanos() as u64 * crate::knob!("K_WALL",1))
    });
    let (origin, now) = (Instant::from_std(*ORIGIN), Instant::now());
    // A test's paused clock can be behind the origin.
    let since_ns = (now - origin).as_nanos() as i128 - (origin - now).as_nanos() as i128;
    let past_ns = since_ns.rem_euclid(period.as_nanos() as i128);
    sleep_until(now + period - Duration::from_nanos(past_ns as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn loops_that_began_apart_wake_together() {
        let wakings = async |delay_ms, period_ms| {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            let mut times = Vec::new();
            for _ in 0..2_000 / period_ms {
                next_tick(Duration::from_millis(period_ms)).await;
                times.push(Instant::now());
            }
            times
        };
        let (often, seldom) = tokio::join!(wakings(0, 50), wakings(37, 250));
        assert!(seldom[..6].iter().all(|time| often.contains(time)));
        assert_eq!(seldom[1] - seldom[0], Duration::from_millis(250));
    }
}
