//! The `[sites]` keys: where the nodes are.

use super::section::{Integer, List, Parsed, Section};

const MOST_SITES: u32 = 9;
const ROUND_TRIP_MS: Integer = Integer(0..=10_000);

#[derive(Clone, Debug, PartialEq)]
pub struct Sites {
    pub count: u32,
    /// One for each of [`pairs`]. Each is even, so that both ways take the same whole milliseconds.
    round_trips_ms: Vec<u32>,
}

/// Every pair of so many sites, in the order of `round_trips_ms`.
fn pairs(count: u32) -> impl Iterator<Item = (u32, u32)> {
    (0..count).flat_map(move |low| (low + 1..count).map(move |high| (low, high)))
}

impl Sites {
    pub fn are_apart(&self) -> bool {
        self.round_trips_ms.iter().any(|ms| *ms > 0)
    }

    /// Sites count from 0 here. Within one there is no distance.
    pub fn round_trip_ms(&self, one: u32, other: u32) -> u32 {
        let place = pairs(self.count).position(|pair| pair == (one.min(other), one.max(other)));
        place.map_or(0, |place| self.round_trips_ms[place])
    }

    pub(super) fn read(mut keys: Section) -> Parsed<Self> {
        let is_listed = keys.has("round_trips_ms");
        if is_listed && keys.has("round_trip_ms") {
            return Err(keys.error("round_trips_ms", "cannot be given with round_trip_ms"));
        }
        let listed = keys.get("round_trips_ms", List(ROUND_TRIP_MS), Vec::new())?;
        let implied = (1..=MOST_SITES).find(|count| pairs(*count).count() >= listed.len());
        let count = keys.get("count", Integer(1..=MOST_SITES), implied.unwrap_or(MOST_SITES))?;
        let (equal, wanted) = (keys.get("round_trip_ms", ROUND_TRIP_MS, 0)?, pairs(count).count());
        if count == 1 && equal > 0 {
            return Err(keys.error("round_trip_ms", "needs a count of 2 or more"));
        }
        if is_listed && listed.len() != wanted {
            let problem = format!(
                "needs one for each pair of sites, which is {wanted} for a count of {count}, and has {}",
                listed.len()
            );
            return Err(keys.error("round_trips_ms", problem));
        }
        let round_trips_ms = match is_listed {
            true => listed.iter().map(|ms| ms.next_multiple_of(2)).collect(),
            false => vec![equal.next_multiple_of(4); wanted],
        };
        keys.finish(Self { count, round_trips_ms })
    }
}
