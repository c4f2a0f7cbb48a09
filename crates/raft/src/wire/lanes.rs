//! Which of a member's connections carries the next parcel.
//!
//! Entries are taken in order, so if all connections had equal shares, the slowest would set the pace
//! of all. One can be far slower than the rest, on a bad path or with a window that does not open.
//! See `journal/one-slow-connection.md`.

use std::time::Duration;

use tokio::time::Instant;

pub const CONNECTIONS: usize = 4;
/// A connection is slow if a parcel would take this much more than twice as long as on the quickest.
const SLOW_MARGIN: Duration = Duration::from_millis(20);
/// A slow connection gets one parcel once it has rested for this long, which shows if it still is.
const REST: Duration = Duration::from_secs(1);
/// A parcel has stalled the member if it took longer than a rest, and this many times what another
/// connection needed meanwhile. Its connection is then replaced, which may give it another path.
const STALL_FACTOR: u32 = 8;
/// If the new one stalls too, it rests for this many times as long as the stall.
const REST_PER_STALL: u32 = 20;

#[derive(Default)]
pub struct Lanes([Lane; CONNECTIONS]);

#[derive(Default)]
struct Lane {
    /// Of the parcels that have yet to arrive. Those that only wait for their turn are no burden to it.
    bytes: usize,
    /// The last parcel to arrive, and when it did.
    last: Option<(Sent, Instant)>,
    /// When it was replaced, until a later parcel arrives without a stall.
    replaced_at: Option<Instant>,
    /// The rest that it needs besides [`REST`].
    more_rest: Duration,
}

#[derive(Clone, Copy)]
pub struct Sent {
    pub place: usize,
    bytes: usize,
    /// With the parcels ahead of it.
    queued_bytes: usize,
    at: Instant,
}

impl Lane {
    /// A parcel would take as long as the last one did, or longer if there is more to carry.
    fn expects(&self, bytes: usize) -> Option<Duration> {
        let (last, arrived) = self.last?;
        let growth = (self.bytes + bytes) as f64 / last.queued_bytes.max(1) as f64;
        Some((arrived - last.at).mul_f64(growth.max(1.0)))
    }

    fn has_rested(&self, now: Instant) -> bool {
        let rest = REST + self.more_rest;
        self.bytes == 0 && self.last.is_some_and(|(_, arrived)| now >= arrived + rest)
    }
}

impl Lanes {
    /// The least busy connection that is not slow for a parcel of this size.
    pub fn best(&self, bytes: usize, now: Instant) -> usize {
        let quickest = self.0.iter().filter_map(|it| it.expects(bytes)).min().unwrap_or_default();
        let is_slow = |lane: &Lane| {
            lane.expects(bytes) > Some(2 * quickest + SLOW_MARGIN) && !lane.has_rested(now)
        };
        let rank = |place: &usize| (is_slow(&self.0[*place]), self.0[*place].bytes);
        (0..CONNECTIONS).min_by_key(rank).unwrap_or(0)
    }

    pub fn is_busy(&self, place: usize) -> bool {
        self.0[place].bytes > 0
    }

    /// Chooses the connection for a parcel, which counts until it has [ended](Self::ended).
    pub fn send(&mut self, bytes: usize, now: Instant) -> Sent {
        let place = self.best(bytes, now);
        self.0[place].bytes += bytes;
        Sent { place, bytes, queued_bytes: self.0[place].bytes, at: now }
    }

    /// Notes when a parcel `arrived`, or that it never will. True if its connection is to be replaced.
    pub fn ended(&mut self, sent: Sent, arrived: Option<Instant>) -> bool {
        let stall = arrived.map(|at| at - sent.at).filter(|took| self.is_stall(sent, *took));
        let lane = &mut self.0[sent.place];
        lane.bytes -= sent.bytes;
        lane.last = arrived.map(|arrived| (sent, arrived));
        if arrived.is_none() || lane.replaced_at > Some(sent.at) {
            return false;
        }
        lane.more_rest = lane.replaced_at.and(stall).unwrap_or_default() * REST_PER_STALL;
        lane.replaced_at = stall.and(arrived);
        stall.is_some()
    }

    fn is_stall(&self, sent: Sent, took: Duration) -> bool {
        let lanes = self.0.iter().filter(|lane| lane.last.is_some_and(|(it, _)| it.at > sent.at));
        let quickest = lanes.filter_map(|lane| lane.expects(sent.queued_bytes)).min();
        took > REST && quickest.is_some_and(|quickest| took > quickest * STALL_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MB: usize = 1_000_000;
    const ROUND_TRIP_MS: usize = 20;

    /// The megabytes that a follower which is far behind takes in each connection in 10 s, with 32 on
    /// their way. In each millisecond, the connections carry these bytes.
    fn taken(widths: impl Fn(usize) -> [usize; CONNECTIONS]) -> [usize; CONNECTIONS] {
        let (mut lanes, start) = (Lanes::default(), Instant::now());
        let (mut free_ms, mut taken) = ([0; CONNECTIONS], [0; CONNECTIONS]);
        let mut parcels = VecDeque::<(Sent, usize)>::new();
        for ms in 0..10_000 {
            let now = start + Duration::from_millis(ms as u64);
            for (sent, _) in parcels.iter().filter(|(_, due_ms)| *due_ms == ms) {
                lanes.ended(*sent, Some(now));
            }
            while let Some((sent, _)) = parcels.pop_front_if(|(_, due_ms)| *due_ms <= ms) {
                taken[sent.place] += 1;
            }
            if parcels.len() < 32 {
                let sent @ Sent { place, .. } = lanes.send(MB, now);
                free_ms[place] = free_ms[place].max(ms) + MB / widths(ms)[place];
                parcels.push_back((sent, free_ms[place] + ROUND_TRIP_MS));
            }
        }
        taken
    }

    /// For how many of 600 s a parcel is overdue, and how often a connection is replaced. Ten parcels
    /// a second take what `took_ms` says, given their connection and the replacements so far.
    fn stalls(took_ms: impl Fn(usize, usize) -> u64) -> (u64, usize) {
        let (mut lanes, start) = (Lanes::default(), Instant::now());
        let (mut parcels, mut stalled_ms, mut replaced) = (Vec::<(Sent, u64)>::new(), 0, 0);
        for ms in (0..600_000).step_by(10) {
            let now = start + Duration::from_millis(ms);
            for (sent, _) in parcels.extract_if(.., |(_, due_ms)| *due_ms <= ms) {
                replaced += usize::from(lanes.ended(sent, Some(now)));
            }
            if ms % 100 == 0 {
                let sent = lanes.send(MB, now);
                parcels.push((sent, ms + took_ms(sent.place, replaced)));
            }
            stalled_ms += 10 * u64::from(parcels.iter().any(|(sent, _)| now > sent.at + REST));
        }
        (stalled_ms / 1000, replaced)
    }

    #[test]
    fn a_connection_that_stalls_the_member_is_replaced_and_seldom_tried_if_that_does_not_help() {
        let narrow_if = |is_narrow| if is_narrow { 10_000 } else { 20 };
        assert_eq!(stalls(|place, replaced| narrow_if(place == 0 && replaced == 0)), (8, 1));
        let (stalled_s, _) = stalls(|place, _| narrow_if(place == 0));
        assert!(stalled_s <= 40, "{stalled_s}");
        assert_eq!(
            stalls(|_, _| 3_000).1,
            0,
            "a link that is slow as a whole keeps its connections"
        );
    }

    #[test]
    fn equal_connections_all_stay_full() {
        let taken = taken(|_| [25_000; CONNECTIONS]);
        assert!(taken.iter().all(|megabytes| *megabytes >= 245), "{taken:?}");
    }

    #[test]
    fn one_slow_connection_does_not_set_the_pace_and_is_used_again_once_it_is_quick() {
        // With equal shares they would take 96 MB, and the other three could take 750.
        let slow = [25_000, 2_400, 25_000, 25_000];
        let always = taken(|_| slow);
        assert!(always.iter().sum::<usize>() >= 400, "{always:?}");
        let at_first = taken(|ms| if ms < 3_000 { slow } else { [25_000; CONNECTIONS] });
        assert!(at_first[1] >= 100, "{at_first:?}");
    }
}
