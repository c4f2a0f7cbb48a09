//! How much padding one connection gets, and when.
//!
//! Each burst is twice the last, as TCP's own window grows, until one is as large as a failover needs.
//! So no burst is much more than the link has just carried, and one that is slow ends the climb for a while.

use std::time::Duration;

use tokio::time::Instant;

/// A new connection carries about half of this in a round trip.
const FIRST_BYTES: u64 = 32 << 10;
/// A socket has at most 4 MiB on its way, unless the system is told otherwise.
const MOST_BYTES: u64 = 2 << 20;
/// A burst need hold no more of the load than this, which is half of what gathers in an election.
const BURST_MS: u64 = 400;
/// A burst of twice the window takes a little over two round trips. One that takes this long has queued.
const SLOW_ROUND_TRIPS: u32 = 3;
const SLOW_MARGIN: Duration = Duration::from_millis(20);
/// The pause after a slow burst. It doubles until a burst of that size has been quick.
const LEAST_PAUSE: Duration = Duration::from_secs(2);
/// A lost packet narrows a window, so the last burst is repeated this often.
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// An empty call has met a queue if it takes this share of a round trip longer, or the margin if that is more.
const QUEUE_SHARE: u32 = 4;
const QUEUE_MARGIN: Duration = Duration::from_millis(10);

/// Whether the link to one replica has room for padding. Many nodes pad that link at once, each on several
/// connections. So each sends a burst only while there is no queue, and all its connections rest if it leaves one.
#[derive(Default)]
pub struct Room {
    /// The least so far, since a full link must not pass for a long one.
    round_trip: Option<Duration>,
    /// When the last pause ends, and its length.
    pause: Option<(Instant, Duration)>,
}

impl Room {
    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default()
    }

    /// Judges what an empty call `took`. The first has nothing to be judged by.
    pub fn is_clear(&mut self, took: Option<Duration>) -> bool {
        let Some(took) = took else { return false };
        let least = self.round_trip.replace(self.round_trip.map_or(took, |it| it.min(took)));
        least.is_some_and(|least| took <= least + QUEUE_MARGIN.max(least / QUEUE_SHARE))
    }

    pub fn is_paused(&self, now: Instant) -> bool {
        self.pause.is_some_and(|(until, _)| now < until)
    }

    /// Each pause is twice the last, unless that ended long ago.
    pub fn pause(&mut self, now: Instant) {
        let last = self.pause.filter(|(until, _)| now < *until + LONGEST_PAUSE);
        let length = last.map_or(LEAST_PAUSE, |(_, length)| LONGEST_PAUSE.min(2 * length));
        self.pause = Some((now + length, length));
    }
}

#[derive(Default)]
pub struct Steps {
    /// The last burst that was quick and when, or half of a later one that was not.
    carried: Option<(u64, Instant)>,
    /// The last slow burst, when that was, and the pause after it.
    slow: Option<(u64, Instant, Duration)>,
}

impl Steps {
    /// Whether a `load` of this many bytes a second would wait for a new connection's window.
    pub fn is_worth_it(load: u64) -> bool {
        wanted_bytes(load) >= FIRST_BYTES
    }

    /// The size of the burst to send now, if any.
    pub fn due(&self, load: u64, now: Instant) -> Option<u64> {
        if self.slow.is_some_and(|(_, at, pause)| now < at + pause) {
            return None;
        }
        match self.carried {
            None => Some(FIRST_BYTES),
            Some((bytes, _)) if 2 * bytes <= wanted_bytes(load) => Some(FIRST_BYTES.max(2 * bytes)),
            Some((_, at)) => (now >= at + LONGEST_PAUSE).then(|| 1 << wanted_bytes(load).ilog2()),
        }
    }

    /// Notes what a burst `took`, if it arrived and left no queue. Says whether it was quick.
    pub fn taken(
        &mut self,
        bytes: u64,
        took: Option<Duration>,
        round_trip: Duration,
        now: Instant,
    ) -> bool {
        let is_quick = took.is_some_and(|took| took <= SLOW_ROUND_TRIPS * round_trip + SLOW_MARGIN);
        if is_quick {
            self.carried = Some((bytes, now));
            self.slow.take_if(|(slow_bytes, ..)| *slow_bytes <= bytes);
        } else {
            let pause = self.slow.map_or(LEAST_PAUSE, |(.., pause)| LONGEST_PAUSE.min(2 * pause));
            // The next burst is half of this one.
            (self.carried, self.slow) = (Some((bytes / 4, now)), Some((bytes, now, pause)));
        }
        is_quick
    }
}

fn wanted_bytes(load: u64) -> u64 {
    MOST_BYTES.min(load.saturating_mul(BURST_MS) / 1_000)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(90);
    const HOUR_S: u64 = 3_600;

    /// The second and the KiB of each burst in an hour, on a link that carries `width` bytes a second.
    fn bursts(load: u64, width: u64) -> Vec<(u64, u64)> {
        let (mut steps, start) = (Steps::default(), Instant::now());
        let step = |second| {
            let now = start + Duration::from_secs(second);
            let bytes = steps.due(load, now)?;
            let took = ROUND_TRIP + Duration::from_secs_f64(bytes as f64 / width as f64);
            steps.taken(bytes, Some(took), ROUND_TRIP, now);
            Some((second, bytes >> 10))
        };
        (0..HOUR_S).filter_map(step).collect()
    }

    #[test]
    fn bursts_double_up_to_what_the_load_needs_and_then_come_seldom() {
        let climb = [(0, 32), (1, 64), (2, 128), (3, 256), (4, 512), (5, 1_024), (6, 2_048)];
        let heavy = bursts(24_000_000, 100_000_000);
        assert_eq!((&heavy[..7], heavy[7]), (&climb[..], (306, 2_048)));
        assert_eq!(bursts(300_000, 100_000_000)[..3], [(0, 32), (1, 64), (301, 64)]);
        assert!(!Steps::is_worth_it(50_000));
    }

    #[test]
    fn a_link_with_a_queue_has_no_room_and_is_tried_ever_more_seldom() {
        let (mut room, start) = (Room::default(), Instant::now());
        let times = [300, 80, 100, 101, 160].map(|ms| Some(Duration::from_millis(ms)));
        assert_eq!(times.map(|took| room.is_clear(took)), [false, true, true, false, false]);
        let tries = (0..HOUR_S).map(|second| start + Duration::from_secs(second));
        let tries = tries.filter(|now| (!room.is_paused(*now)).then(|| room.pause(*now)).is_some());
        assert_eq!(tries.count(), 19);
    }

    #[test]
    fn a_narrow_link_is_never_held_up_for_long_and_carries_almost_no_padding() {
        for width in [100_000, 500_000, 3_000_000] {
            let sizes = Vec::from_iter(bursts(24_000_000, width).iter().map(|it| it.1 << 10));
            assert!(sizes.iter().all(|bytes| *bytes < width * 2 / 5), "{width}: {sizes:?}");
            assert!(sizes.iter().sum::<u64>() < width * HOUR_S / 300, "{width}: {sizes:?}");
        }
    }
}
