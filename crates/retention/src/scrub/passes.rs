//! Reads every segment in turn, since nothing else shows that one has decayed.
//!
//! How far the pass has got is kept in the archive. So a new leader goes on from there, and knows how
//! old the oldest check is.

use std::time::Duration;

use bytes::Bytes;
use kestrel_net::checked;
use kestrel_protocol::Position;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{LEAST_PAUSE, LONGEST_REST, Scrub};
use crate::{Owner, Segment};

const BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// The recent segments are the newest that can be read in this time.
const RECENT_PASS: Duration = Duration::from_secs(90);
/// Passes start at least this share of the window apart, or `LONGEST_REST` if that is less.
const REST_SHARE: u32 = 4;
/// A pass hurries so as to take this share of the limit. The oldest check is at most two passes old.
const PASS_SHARE: u32 = 3;
/// `status` waits for a new leader's age. That is held back for up to this long, so that the first
/// listing can find again what the last leader had found.
const FIRST_LISTING_WAIT: Duration = Duration::from_secs(5);
const PROGRESS: &str = "scrub/progress";
const SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// Its times are the group's.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Pass {
    /// When the last pass began that found every segment whole, or with none, when the first did.
    checked_since_ms: u64,
    #[serde(default)]
    is_first: bool,
    began_ms: u64,
    /// The segments before this have been read in this pass.
    next: Position,
}

impl<O: Owner> Scrub<'_, O> {
    pub(super) async fn keep_reading_recent(&self) -> ! {
        loop {
            let (began, mut all) = (Instant::now(), self.archived().await);
            let mut recent = all.split_off(all.len() - count_recent(&all));
            // While they are all recent, the passes read them often enough.
            if !std::mem::take(&mut all).is_empty() {
                // Leaders that all began at the start might never get to the end.
                let anywhere = self.of.replica.now_ms() as usize % recent.len().max(1);
                recent.rotate_left(anywhere);
                for segment in recent {
                    self.check_in(reading_time(&segment), segment).await;
                }
            }
            sleep_until(began + self.rest()).await;
        }
    }

    pub(super) async fn keep_making_passes(&self) -> ! {
        timeout(FIRST_LISTING_WAIT, self.has_listed.wait()).await.ok();
        let mut pass = self.load().await;
        loop {
            *self.pass.lock() = Some(pass);
            let began = Instant::now();
            if self.finish(pass).await && self.findings.lock().count() == 0 {
                (pass.checked_since_ms, pass.is_first) = (pass.began_ms, false);
                *self.pass.lock() = Some(pass);
            }
            sleep_until(began + self.rest()).await;
            (pass.began_ms, pass.next) = (self.of.replica.now_ms(), Position(0));
        }
    }

    /// Segments that are archived meanwhile are left out, since their upload has read them back.
    /// Returns false if a restored log has yet to learn of some older ones.
    async fn finish(&self, mut pass: Pass) -> bool {
        self.save(pass).await;
        let (all, mut saved) = (self.segments_and_spans().await, Instant::now());
        let knows_all = !all.iter().any(Segment::is_span);
        let haste = haste(&all, self.limit());
        let read = all.partition_point(|segment| segment.end <= pass.next);
        for segment in all.into_iter().skip(read).filter(|it| !it.is_span()) {
            self.check_in(reading_time(&segment).div_f64(haste), segment).await;
            pass.next = segment.end;
            if knows_all && saved.elapsed() >= SAVE_INTERVAL {
                self.save(pass).await;
                saved = Instant::now();
            }
        }
        knows_all
    }

    /// Takes at least `time`, and waits while the store is away.
    async fn check_in(&self, time: Duration, segment: Segment) {
        let due = Instant::now() + time;
        while self.check(segment).await.is_err() {
            sleep(LEAST_PAUSE).await;
        }
        sleep_until(due).await;
    }

    async fn load(&self) -> Pass {
        let decode = |bytes: Bytes| Some(checked::decode(&bytes).ok()?.value);
        loop {
            match self.of.archive.fetch(PROGRESS, None, decode).await {
                Ok(pass) => return pass,
                Err(error) if error.is_loss() => {
                    let now_ms = self.of.replica.now_ms();
                    return Pass {
                        checked_since_ms: now_ms,
                        is_first: true,
                        began_ms: now_ms,
                        next: Position(0),
                    };
                }
                Err(_) => sleep(LEAST_PAUSE).await,
            }
        }
    }

    /// It is not saved past a segment that is lost or in doubt, so that the next leader meets that too.
    /// A save that fails only makes that leader read some segments again.
    async fn save(&self, pass: Pass) {
        if self.findings.lock().count() == 0 {
            self.of.archive.store(PROGRESS, checked::encode(&pass).into()).await.ok();
        }
    }

    pub(super) async fn keep_reporting_age(&self) -> ! {
        loop {
            self.report_age();
            kestrel_net::next_tick(LEAST_PAUSE).await;
        }
    }

    pub(super) fn report_age(&self) {
        let (health, now_ms) = (&self.of.node.health, self.of.replica.now_ms());
        let pass = *self.pass.lock();
        health.set("archiveFirstPass", pass.filter(|it| it.is_first).map(|_| true));
        let age_ms = pass.map(|it| now_ms.saturating_sub(it.checked_since_ms));
        let age = age_ms.map(Duration::from_millis);
        health.set_age("archiveCheckAgeMs", age);
        health.set("archiveCheckLimitMs", self.limit().as_millis() as u64);
        self.of.gauge("archive_check_age_seconds").set(age.unwrap_or_default());
        self.of.gauge("archive_check_limit_seconds").set(self.limit());
    }

    fn limit(&self) -> Duration {
        self.of.node.archive.as_ref().expect("it runs only with an archive").check_limit()
    }

    fn rest(&self) -> Duration {
        LONGEST_REST.min(self.of.window.min(self.limit()) / REST_SHARE)
    }
}

fn reading_time(segment: &Segment) -> Duration {
    Duration::from_secs_f64(segment.object_bytes() as f64 / BYTES_PER_SECOND).max(LEAST_PAUSE)
}

/// How many times faster than usual a pass must read.
fn haste(all: &[Segment], limit: Duration) -> f64 {
    all.iter().map(reading_time).sum::<Duration>().div_duration_f64(limit / PASS_SHARE).max(1.0)
}

fn count_recent(all: &[Segment]) -> usize {
    let mut total = Duration::ZERO;
    let has_room = |segment: &&Segment| {
        total += reading_time(segment);
        total <= RECENT_PASS
    };
    all.iter().rev().take_while(has_room).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn history(bytes: u64) -> Vec<Segment> {
        (0..100_000).map(|first| Segment { bytes, ..Segment::starting(Position(first)) }).collect()
    }

    #[test]
    fn the_recent_segments_are_the_newest_360_or_360_mib_however_long_the_history_is() {
        assert_eq!([1_000, 8 << 20].map(|bytes| count_recent(&history(bytes))), [360, 45]);
    }

    #[test]
    fn a_pass_hurries_only_as_much_as_the_limit_needs() {
        let all = history(4 << 20);
        let haste = |limit_s| haste(&all, Duration::from_secs(limit_s));
        assert_eq!([3_000_000, 300_000, 30_000].map(haste), [1.0, 1.0, 10.0]);
    }
}
