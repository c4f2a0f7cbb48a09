//! The leader looks for damage in the archived segments, for as long as it leads.
//!
//! To read them all is slow, so three things go on side by side. It lists them every few seconds, and
//! reads the [suspects](crate::suspects) at once. It reads the recent ones, which a restored chain
//! needs in order to start, again and again. And it does the same with the rest.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use kestrel_archive::Error;
use kestrel_net::blocking;
use kestrel_protocol::Position;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Owner, Retention, Segment, holding, sealed, suspects::Stamps};

const BYTES_PER_SECOND: f64 = (4 << 20) as f64;
const LEAST_PAUSE: Duration = Duration::from_millis(250);
/// The recent segments are the newest that can be read in this time.
const RECENT_PASS: Duration = Duration::from_secs(90);
/// Passes start at least this share of the window apart, or this long if that is less.
const REST_SHARE: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(60);
/// The pause after a listing is this many times as long as it took, from this to `LONGEST_REST`.
const LISTING_PAUSE_FACTOR: u32 = 20;
const LEAST_LISTING_PAUSE: Duration = Duration::from_secs(4);
/// Has an empty object for each segment that was ever found damaged, so that a new leader reads those first.
const DAMAGED: &str = "damaged";

/// One leader's scrub.
struct Scrub<'a, O: Owner> {
    of: &'a Retention<O>,
    /// The segments that were missing or damaged when they were last read.
    lost: Mutex<BTreeMap<Position, (Segment, Error)>>,
    recent: Mutex<Range<Position>>,
}

impl<O: Owner> Retention<O> {
    /// Mends a segment that is still on this disk, and reports any other until it is whole again.
    pub(crate) async fn scrub(&self) {
        let until_leading_is = async |wanted| {
            while self.replica.status().borrow().leading != wanted {
                sleep(LEAST_PAUSE).await;
            }
        };
        loop {
            let scrub = Scrub { of: self, lost: Mutex::default(), recent: Mutex::default() };
            scrub.report();
            until_leading_is(true).await;
            tokio::select! {
                () = until_leading_is(false) => {}
                never = scrub.keep_listing() => never,
                never = scrub.keep_reading(|recent| recent) => never,
                never = scrub.keep_reading(|recent| Position(0)..recent.start) => never,
            }
        }
    }
}

impl<O: Owner> Scrub<'_, O> {
    async fn keep_listing(&self) -> ! {
        let mut stamps = Stamps::default();
        loop {
            // The uploads report an archive that is away.
            let took = self.check_listing(&mut stamps).await.unwrap_or_default();
            sleep((took * LISTING_PAUSE_FACTOR).clamp(LEAST_LISTING_PAUSE, LONGEST_REST)).await;
        }
    }

    /// Reports every segment that the archive does not list, and then checks those and the suspects.
    /// Returns how long the listing took.
    async fn check_listing(&self, stamps: &mut Stamps) -> Result<Duration, Error> {
        let Retention { archive, replica, .. } = self.of;
        let end = self.of.progress().await.unwrap_or_default().archived_end;
        let (began, replica) = (Instant::now(), replica.clone());
        let (listed, marked) = tokio::try_join!(archive.list_stamped(""), archive.list(DAMAGED))?;
        let mut known = std::mem::take(stamps);
        let (known, (missing, suspects), recent_from) = blocking(move || {
            let view = replica.view();
            let all = sealed(&view, Position(0)).take_while(|it| it.end <= end);
            let all = Vec::from_iter(all.filter(|it| !it.is_span()));
            let found = known.compare(&all, listed, marked.into_iter().map(|(name, _)| name));
            (known, found, recent_from(&all))
        })
        .await;
        (*stamps, *self.recent.lock()) = (known, recent_from.unwrap_or(end)..end);
        let took = began.elapsed();

        self.note_lost(missing.iter().map(|it| (*it, Error::Missing(it.name()))));
        for segment in missing.into_iter().filter(|it| !it.is_dropped) {
            self.check(segment).await?;
        }
        for (segment, stamp) in suspects {
            self.check(segment).await?;
            stamps.note_read(segment, stamp);
            if self.lost.lock().contains_key(&segment.first) {
                tracing::warn!(name = segment.name(), "a listing has led to a damaged segment");
            }
        }
        // What was wrong may have passed without a write.
        let first = self.lost.lock().values().next().map(|(segment, _)| *segment);
        if let Some(segment) = first {
            self.check(segment).await?;
        }
        Ok(took)
    }

    /// Reads the segments in the range that `part` makes of the recent ones', pass after pass.
    async fn keep_reading(&self, part: fn(Range<Position>) -> Range<Position>) -> ! {
        let (mut next, mut began) = (None, Instant::now());
        loop {
            let Range { start, end } = part(self.recent.lock().clone());
            if start == end {
                sleep(LEAST_PAUSE).await;
                continue;
            }
            // Leaders that all began at the start might never get to the end.
            let anywhere = || Position(start.0 + self.of.replica.now_ms() % (end.0 - start.0));
            let (at, replica) = (start.max(next.unwrap_or_else(anywhere)), self.of.replica.clone());
            let segment = blocking(move || holding(&replica.view(), at)).await;
            let Some(segment) = segment.filter(|it| it.first < it.end && it.end <= end) else {
                sleep_until(began + LONGEST_REST.min(self.of.window / REST_SHARE)).await;
                (next, began) = (Some(start), Instant::now());
                continue;
            };
            let due = Instant::now() + reading_time(&segment);
            next = Some(self.check(segment).await.map_or(segment.first, |()| segment.end));
            sleep_until(due).await;
        }
    }

    /// Reads a segment, and mends it if need be. It fails only if it cannot tell.
    async fn check(&self, segment: Segment) -> Result<(), Error> {
        if segment.is_span() {
            return Ok(());
        }
        match segment.fetch(&self.of.archive).await {
            Ok(_) => {}
            // Others may have gone with it, so it is mended only once a listing has shown which.
            Err(error @ Error::Missing(_)) if !self.lost.lock().contains_key(&segment.first) => {
                self.note_lost([(segment, error)]);
                return Ok(());
            }
            Err(error) if error.is_loss() => {
                if !self.mend(segment, &error).await {
                    let is_damaged = !matches!(error, Error::Missing(_));
                    self.note_lost([(segment, error)]);
                    let mark = format!("{DAMAGED}/{}", segment.name());
                    if is_damaged && self.of.archive.find(&mark).await?.is_none() {
                        // An archive that is full must not keep the other segments from being read.
                        self.of.archive.store(&mark, Bytes::new()).await.ok();
                    }
                    return Ok(());
                }
            }
            Err(error) => return Err(error),
        }
        self.lost.lock().remove(&segment.first);
        self.report();
        Ok(())
    }

    async fn mend(&self, segment: Segment, error: &Error) -> bool {
        !segment.is_dropped && {
            tracing::warn!(%error, "archiving a segment again");
            self.of.upload(segment).await.is_ok()
        }
    }

    fn note_lost(&self, found: impl IntoIterator<Item = (Segment, Error)>) {
        for (segment, error) in found {
            if self.lost.lock().insert(segment.first, (segment, error.clone())).is_none() {
                tracing::error!(%error, "an archived segment is lost");
            }
        }
        self.report();
    }

    fn report(&self) {
        let lost = self.lost.lock();
        let (role, count) = (self.of.node.role, lost.len());
        let describe = |(_, first): &(Segment, Error)| {
            format!(
                "the archive has lost {count} of the {role}'s segments, so put them back: {first}"
            )
        };
        self.of.gauge("archive_lost_segments").set(count as f64);
        self.of.node.health.set("archiveDamage", lost.values().next().map(describe));
    }
}

fn reading_time(segment: &Segment) -> Duration {
    Duration::from_secs_f64(segment.object_bytes() as f64 / BYTES_PER_SECOND).max(LEAST_PAUSE)
}

/// Where the recent ones of these consecutive segments start.
fn recent_from(all: &[Segment]) -> Option<Position> {
    let mut total = Duration::ZERO;
    let has_room = |segment: &&Segment| {
        total += reading_time(segment);
        total <= RECENT_PASS
    };
    all.iter().rev().take_while(has_room).last().map(|oldest| oldest.first)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_recent_segments_are_the_newest_360_or_360_mib_however_long_the_history_is() {
        for (bytes, recent) in [(1_000, 360), (8 << 20, 45)] {
            let segment = |first| Segment { bytes, ..Segment::starting(Position(first)) };
            let all = Vec::from_iter((0..100_000).map(segment));
            assert_eq!(recent_from(&all), Some(Position(100_000 - recent)));
        }
    }
}
