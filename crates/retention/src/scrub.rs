//! The leader looks for damage in the archived segments, for as long as it leads.
//!
//! To read them all is slow, so three things go on side by side. It lists them every few seconds, and
//! reads the [suspects](crate::suspects) at once. It reads the recent ones, which a restored chain
//! needs in order to start, again and again. And it makes [passes] over all of them.

mod findings;
mod passes;

use std::time::Duration;

use bytes::Bytes;
use kestrel_archive::Error;
use kestrel_net::blocking;
use kestrel_protocol::Position;
use parking_lot::Mutex;
use tokio::{
    sync::SetOnce,
    time::{Instant, sleep},
};

use self::findings::Findings;
use crate::{Owner, Retention, Segment, rounds::Group, sealed, suspects::Stamps};

const LEAST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(60);
/// The pause after a listing is this many times as long as it took, from this to `LONGEST_REST`.
const LISTING_PAUSE_FACTOR: u32 = 20;
const LEAST_LISTING_PAUSE: Duration = Duration::from_secs(4);
/// Has an empty object for each segment that was ever found damaged, so that a new leader reads those first.
const DAMAGED: &str = "damaged";

/// One leader's scrub.
struct Scrub<'a, O: Owner> {
    of: &'a Retention<O>,
    findings: Mutex<Findings>,
    /// What to report of the passes, once their record has been read.
    pass: Mutex<Option<passes::Pass>>,
    has_listed: SetOnce<()>,
}

impl<O: Owner> Retention<O> {
    /// Mends a segment from this disk or the second store, and reports any other until it is whole again.
    pub(crate) async fn scrub(&self) {
        let until_leading_is = async |wanted| {
            while self.replica.status().borrow().leading != wanted {
                kestrel_net::next_tick(LEAST_PAUSE).await;
            }
        };
        loop {
            let (findings, pass, has_listed) = Default::default();
            let scrub = Scrub { of: self, findings, pass, has_listed };
            scrub.update(|_| {});
            scrub.report_age();
            until_leading_is(true).await;
            tokio::select! {
                () = until_leading_is(false) => {}
                never = scrub.keep_listing() => never,
                never = scrub.keep_reading_recent() => never,
                never = scrub.keep_making_passes() => never,
                never = scrub.keep_reporting_age() => never,
            }
        }
    }
}

impl<O: Owner> Scrub<'_, O> {
    /// Every segment that the archive should have, in order.
    async fn archived(&self) -> Vec<Segment> {
        self.segments_and_spans().await.into_iter().filter(|it| !it.is_span()).collect()
    }

    async fn segments_and_spans(&self) -> Vec<Segment> {
        let end = self.of.progress().await.unwrap_or_default().archived_end;
        let replica = self.of.replica.clone();
        blocking(move || {
            let view = replica.view();
            Vec::from_iter(sealed(&view, Position(0)).take_while(|it| it.end <= end))
        })
        .await
    }

    async fn keep_listing(&self) -> ! {
        let mut stamps = Stamps::default();
        loop {
            // The uploads report an archive that is away.
            let took = self.check_listing(&mut stamps).await.unwrap_or_default();
            self.has_listed.set(()).ok();
            self.check_findings().await.ok();
            sleep((took * LISTING_PAUSE_FACTOR).clamp(LEAST_LISTING_PAUSE, LONGEST_REST)).await;
        }
    }

    /// Reports every segment that the archive does not list, and then checks those and the suspects.
    /// Returns how long the listing took.
    async fn check_listing(&self, stamps: &mut Stamps) -> Result<Duration, Error> {
        // Otherwise one throttled page in hundreds would undo the whole listing.
        let (began, archive) = (Instant::now(), self.of.archive.insisting());
        let (all, marked) = (self.archived().await, self.of.archive.list(DAMAGED).await?);
        let (listed, mut known) = (archive.list_stamped("").await?, std::mem::take(stamps));
        let (known, (missing, suspects)) = blocking(move || {
            let found = known.compare(&all, listed, marked.into_iter().map(|(name, _)| name));
            (known, found)
        })
        .await;
        *stamps = known;
        let took = began.elapsed();

        self.update(|found| {
            missing.iter().for_each(|it| found.add(*it, Error::Missing(it.name())))
        });
        for segment in missing.into_iter().filter(|it| !it.is_dropped || archive.has_second()) {
            self.check(segment).await?;
        }
        for (segment, stamp) in suspects {
            if !self.check(segment).await? {
                tracing::warn!(name = segment.name(), "a listing has led to a damaged segment");
            }
            stamps.note_read(segment, stamp);
        }
        Ok(took)
    }

    /// What was wrong may have passed without a write, so the findings are read again, in turn.
    async fn check_findings(&self) -> Result<(), Error> {
        let next = || self.findings.lock().next_in_turn();
        while let Some(segment) = next()
            && self.check(segment).await?
        {}
        Ok(())
    }

    /// Reads a segment, mends it if need be, and says whether it is whole. It fails only while the
    /// whole store is away, so that no one object can stop the scrub.
    async fn check(&self, segment: Segment) -> Result<bool, Error> {
        let fault = match self.read(segment).await? {
            // Others may have gone with it, so it is mended only once a listing has shown which.
            Some(error @ Error::Missing(_)) if !self.findings.lock().has(&segment) => Some(error),
            Some(error) if error.is_loss() && self.mend(segment, &error).await => None,
            fault => fault,
        };
        let Some(fault) = fault else {
            self.update(|found| found.remove(&segment));
            return Ok(true);
        };
        let is_damaged = matches!(fault, Error::Damaged(_) | Error::Unreadable(..));
        self.update(|found| found.add(segment, fault));
        let (archive, mark) = (&self.of.archive, format!("{DAMAGED}/{}", segment.name()));
        if is_damaged && archive.find(&mark).await == Ok(None) {
            // An archive that is full must not keep the other segments from being read.
            archive.store(&mark, Bytes::new()).await.ok();
        }
        Ok(false)
    }

    /// What is wrong with a segment's object, if anything. A read that is cut off or times out is its
    /// fault only if that happens again between two answers of the store.
    async fn read(&self, segment: Segment) -> Result<Option<Error>, Error> {
        let (archive, mut fault) = (&self.of.archive, None);
        for _ in 0..2 {
            fault = crate::stored::scrub_segment(segment, archive).await.err();
            if fault.as_ref().is_none_or(Error::is_loss) {
                break;
            }
            archive.list(DAMAGED).await?;
        }
        Ok(fault)
    }

    async fn mend(&self, segment: Segment, error: &Error) -> bool {
        !segment.is_dropped && {
            tracing::warn!(%error, "archiving a segment again");
            self.of.upload(segment).await.is_ok()
        }
    }

    fn update(&self, change: impl FnOnce(&mut Findings)) {
        let mut findings = self.findings.lock();
        change(&mut findings);
        self.of.gauge("archive_lost_segments").set(findings.count() as f64);
        self.of.node.health.set("archiveDamage", findings.describe(self.of.node.role));
    }
}
