//! The leader reads archived segments again, one after another, for as long as it leads.
//!
//! That is slow, so it also lists them every few seconds, which shows all missing ones at once.

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use kestrel_archive::Error;
use kestrel_net::blocking;
use kestrel_protocol::Position;
use tokio::time::{Instant, sleep};

use crate::{Owner, Retention, Segment, holding, sealed};

const BYTES_PER_SECOND: f64 = (4 << 20) as f64;
const LEAST_PAUSE: Duration = Duration::from_millis(250);
/// Between two passes lies this share of the window, or this long if that is less.
const REST_SHARE: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(60);
/// The pause after a listing is this many times as long as it took, from this to `LONGEST_REST`.
const LISTING_PAUSE_FACTOR: u32 = 20;
const LEAST_LISTING_PAUSE: Duration = Duration::from_secs(4);

type Lost = BTreeMap<Position, Error>;

impl<O: Owner> Retention<O> {
    /// Mends a segment that is still on this disk, and reports any other until it is whole again.
    pub(crate) async fn scrub(&self) {
        let (mut lost, mut next) = (Lost::new(), None);
        let (mut listing_due, mut reading_due) = (Instant::now(), Instant::now());
        loop {
            sleep(LEAST_PAUSE).await;
            let is_leading = self.replica.status().borrow().leading;
            let Some(progress) = self.progress().await.filter(|_| is_leading) else {
                lost.clear();
                self.report_lost(&lost);
                continue;
            };
            if Instant::now() >= listing_due {
                let pause = self.mend_missing(progress.archived_end, &mut lost).await
                    * LISTING_PAUSE_FACTOR;
                listing_due = Instant::now() + pause.clamp(LEAST_LISTING_PAUSE, LONGEST_REST);
            }
            if Instant::now() < reading_due {
                continue;
            }
            // Leaders that all began at the start might never get to the end.
            let anywhere = || Position(self.replica.now_ms() % progress.archived_end.0.max(1));
            let segment = self.holding(*next.get_or_insert_with(anywhere)).await;
            let segment = segment.filter(|it| it.first < it.end && it.end <= progress.archived_end);
            next = Some(segment.map_or(Position(0), |segment| segment.end));
            let again = lost.first_key_value().map(|(first, _)| *first);
            let again = match again {
                Some(first) => self.holding(first).await,
                None => None,
            };
            let mut pause = match segment {
                Some(_) => Duration::ZERO,
                None => LONGEST_REST.min(self.window / REST_SHARE),
            };
            for segment in segment.into_iter().chain(again) {
                let read = match segment.fetch(&self.archive).await {
                    Err(error @ Error::Damaged(_)) => self.mend(segment, error).await,
                    read => read.map(drop),
                };
                match read {
                    Ok(()) => drop(lost.remove(&segment.first)),
                    Err(error @ (Error::Missing(_) | Error::Damaged(_))) => {
                        // Others may have gone with it, so it is mended only once they are known.
                        if note_lost(&mut lost, segment, error) {
                            listing_due = Instant::now();
                        }
                    }
                    // The uploads report an archive that is away.
                    Err(_) => next = Some(segment.first),
                }
                pause += Duration::from_secs_f64(segment.object_bytes() as f64 / BYTES_PER_SECOND);
            }
            self.report_lost(&lost);
            reading_due = Instant::now() + pause;
        }
    }

    /// Reports every segment before `end` that the archive does not list, and then mends those that it
    /// can. Returns how long the listing took.
    async fn mend_missing(&self, end: Position, lost: &mut Lost) -> Duration {
        let began = Instant::now();
        let Ok(listed) = self.archive.list("").await else { return Duration::ZERO };
        let (replica, known) = (self.replica.clone(), lost.clone());
        let changed = blocking(move || {
            let names = HashSet::<_>::from_iter(
                listed.into_iter().flat_map(|(name, size)| size.and(Some(name))),
            );
            let view = replica.view();
            let archived = sealed(&view, Position(0)).take_while(|it| it.end <= end);
            let was_missing =
                |it: &Segment| matches!(known.get(&it.first), Some(Error::Missing(_)));
            let archived = archived.map(|it| (it, names.contains(&it.name())));
            Vec::from_iter(archived.filter(|(it, is_listed)| !is_listed || was_missing(it)))
        });
        let (changed, took) = (changed.await, began.elapsed());
        let missing = |segment: Segment| Error::Missing(segment.name());
        for (segment, _) in changed.iter().filter(|(_, is_listed)| !is_listed) {
            note_lost(lost, *segment, missing(*segment));
        }
        self.report_lost(lost);
        for (segment, is_listed) in changed {
            let is_whole = match is_listed {
                true => segment.fetch(&self.archive).await.is_ok(),
                false => self.mend(segment, missing(segment)).await.is_ok(),
            };
            if is_whole {
                lost.remove(&segment.first);
                self.report_lost(lost);
            }
        }
        took
    }

    async fn holding(&self, position: Position) -> Option<Segment> {
        let replica = self.replica.clone();
        blocking(move || holding(&replica.view(), position)).await
    }

    /// Gives `error` back unless the segment could be archived again.
    async fn mend(&self, segment: Segment, error: Error) -> Result<(), Error> {
        if segment.is_dropped {
            return Err(error);
        }
        tracing::warn!(%error, "archiving a segment again");
        self.upload(segment).await.or(Err(error))
    }

    fn report_lost(&self, lost: &Lost) {
        let (role, count) = (self.node.role, lost.len());
        let describe = |first: &Error| {
            format!(
                "the archive has lost {count} of the {role}'s segments, so put them back: {first}"
            )
        };
        self.gauge("archive_lost_segments").set(count as f64);
        self.node.health.set("archiveDamage", lost.values().next().map(describe));
    }
}

/// Returns whether that is news.
fn note_lost(lost: &mut Lost, segment: Segment, error: Error) -> bool {
    let is_new = lost.insert(segment.first, error.clone()).is_none();
    if is_new {
        tracing::error!(%error, "an archived segment is lost");
    }
    is_new
}
