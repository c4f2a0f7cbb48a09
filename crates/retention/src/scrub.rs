//! The leader reads archived segments again, one after another, for as long as it leads.

use std::{collections::BTreeMap, time::Duration};

use kestrel_archive::Error;
use kestrel_net::blocking;
use kestrel_protocol::Position;
use tokio::time::sleep;

use crate::{Owner, Retention, Segment, holding};

const BYTES_PER_SECOND: f64 = (4 << 20) as f64;
const LEAST_PAUSE: Duration = Duration::from_millis(250);
/// Between two passes lies this share of the window, or this long if that is less.
const REST_SHARE: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(60);

impl<O: Owner> Retention<O> {
    /// Mends a segment that is still on this disk, and reports any other until it is whole again.
    pub(crate) async fn scrub(&self) {
        let (mut lost, mut next) = (BTreeMap::new(), None);
        loop {
            sleep(LEAST_PAUSE).await;
            let is_leading = self.replica.status().borrow().leading;
            let Some(progress) = self.progress().await.filter(|_| is_leading) else {
                lost.clear();
                self.report_lost(&lost);
                continue;
            };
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
                match self.reread(segment).await {
                    Ok(()) => drop(lost.remove(&segment.first)),
                    Err(error @ (Error::Missing(_) | Error::Damaged(_))) => {
                        if lost.insert(segment.first, error.clone()).is_none() {
                            tracing::error!(%error, "an archived segment is lost");
                        }
                    }
                    // The uploads report an archive that is away.
                    Err(_) => next = Some(segment.first),
                }
                pause += Duration::from_secs_f64(segment.object_bytes() as f64 / BYTES_PER_SECOND);
            }
            self.report_lost(&lost);
            sleep(pause).await;
        }
    }

    async fn holding(&self, position: Position) -> Option<Segment> {
        let replica = self.replica.clone();
        blocking(move || holding(&replica.view(), position)).await
    }

    async fn reread(&self, segment: Segment) -> Result<(), Error> {
        match segment.fetch(&self.archive).await {
            Err(error @ (Error::Missing(_) | Error::Damaged(_))) if !segment.is_dropped => {
                tracing::warn!(%error, "archiving a segment again");
                self.upload(segment).await.or(Err(error))
            }
            read => read.map(drop),
        }
    }

    fn report_lost(&self, lost: &BTreeMap<Position, Error>) {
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
