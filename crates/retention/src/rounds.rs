//! When a leader seals, uploads and drops segments.
//!
//! A drop needs the second store, the other replicas and the other group, any of which may hang. So
//! drops have a loop of their own, and an upload waits only for the first store.

#[cfg(test)]
mod search;

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use kestrel_archive::Archive;
use kestrel_protocol::{Position, Role};
use parking_lot::Mutex;

use crate::{Progress, Segment, Step, problem};

pub(crate) const ROUND: Duration = Duration::from_millis(500);
/// A segment that fills slowly is sealed after this share of the window, or this long if that is less.
const OPEN_SHARE: u32 = 4;
const LONGEST_OPEN: Duration = Duration::from_secs(600);
const SEGMENTS_AT_ONCE: usize = 3;
const SEGMENTS_PER_ROUND: usize = 32;

/// What the rounds need of a replica, so that a search can stand in for one.
pub(crate) trait Group {
    fn is_leading(&self) -> bool;
    fn now_ms(&self) -> u64;
    async fn progress(&self) -> Option<Progress>;
    async fn sealed(&self, first: Position, most: usize) -> Vec<Segment>;
    /// See [`Owner::needed_from_ms`](crate::Owner::needed_from_ms).
    async fn needed_from_ms(&self) -> anyhow::Result<u64>;
    async fn propose(&self, step: Step) -> Result<(), kestrel_raft::Error>;
    async fn upload(&self, segment: Segment) -> anyhow::Result<()>;
    /// Fails unless a majority of the replicas have the same archive.
    async fn check_shared(&self, kept_from: Position) -> anyhow::Result<()>;
}

pub(crate) struct Rounds<'a, G> {
    pub group: &'a G,
    pub role: Role,
    pub archive: &'a Archive,
    pub window: Duration,
}

impl<G: Group> Rounds<'_, G> {
    /// After each round, `report` gets the problem of the uploads, or else that of the drops.
    pub async fn run(&self, report: impl Fn(Option<&String>)) {
        let problems = Mutex::new([None, None]);
        let note = |job: usize, problem: Option<String>| {
            let mut problems = problems.lock();
            problems[job] = problem;
            report(problems.iter().flatten().next());
        };
        let upload = |progress, is_retry| self.archive_due(progress, is_retry);
        tokio::join!(
            self.repeat(upload, |it| note(0, it)),
            self.repeat(|progress, _| self.drop_due(progress), |it| note(1, it))
        );
    }

    /// Runs `round` again and again while this replica leads, and tells it whether the last failed.
    async fn repeat<Round: Future<Output = anyhow::Result<()>>>(
        &self,
        round: impl Fn(Progress, bool) -> Round,
        note: impl Fn(Option<String>),
    ) {
        let (role, mut has_failed) = (self.role, false);
        loop {
            kestrel_net::next_tick(ROUND).await;
            let progress = if self.group.is_leading() { self.group.progress().await } else { None };
            let why = match progress {
                Some(progress) => problem(round(progress, has_failed).await),
                None => None,
            };
            let problem = why.map(|why| format!("the {role}'s disks keep growing: {why}"));
            if let Some(problem) = problem.as_ref().filter(|_| !has_failed) {
                tracing::warn!("{problem}");
            }
            has_failed = problem.is_some();
            note(problem);
        }
    }

    fn age(&self, time_ms: u64) -> Duration {
        Duration::from_millis(self.group.now_ms().saturating_sub(time_ms))
    }

    async fn archive_due(
        &self,
        Progress { open, archived_end, .. }: Progress,
        is_retry: bool,
    ) -> anyhow::Result<()> {
        let waiting = self.group.sealed(archived_end, SEGMENTS_PER_ROUND).await;
        let is_old =
            open.bytes > 0 && self.age(open.first_ms) >= LONGEST_OPEN.min(self.window / OPEN_SHARE);
        if is_old {
            self.group.propose(Step::Seal(open.first)).await?;
        }
        if is_retry {
            self.archive.probe().await?;
        }
        self.for_each(waiting, async |segment| self.group.upload(segment).await, Step::Archived)
            .await
    }

    async fn drop_due(
        &self,
        Progress { archived_end, kept_from, .. }: Progress,
    ) -> anyhow::Result<()> {
        let mut due = self.group.sealed(kept_from, SEGMENTS_PER_ROUND).await;
        due.retain(|segment| {
            segment.end <= archived_end && self.age(segment.last_ms) >= self.window
        });
        if !due.is_empty() {
            let needed_from_ms = self.group.needed_from_ms().await?;
            due.retain(|segment| segment.last_ms < needed_from_ms);
        }
        if !due.is_empty() {
            self.group.check_shared(kept_from).await?;
        }
        self.for_each(due, async |segment| self.confirm(segment).await, Step::Drop).await
    }

    /// Proposes `done` for each segment in turn, once `work` has succeeded for it.
    async fn for_each<Work: Future<Output = anyhow::Result<()>>>(
        &self,
        segments: Vec<Segment>,
        work: impl Fn(Segment) -> Work,
        done: fn(Position) -> Step,
    ) -> anyhow::Result<()> {
        let firsts: Vec<_> = segments.iter().map(|segment| segment.first).collect();
        let work: Vec<_> = segments.into_iter().map(work).collect();
        let mut worked = stream::iter(work).buffered(SEGMENTS_AT_ONCE);
        for first in firsts {
            worked.try_next().await?;
            self.group.propose(done(first)).await?;
        }
        Ok(())
    }

    /// The upload may be a whole window old, so the last chance to mend it is taken, in both stores.
    async fn confirm(&self, segment: Segment) -> anyhow::Result<()> {
        match crate::stored::scrub_segment(segment, self.archive).await {
            Err(error) if error.is_loss() => {
                tracing::warn!(%error, "archiving a segment again");
                self.group.upload(segment).await?;
                crate::stored::scrub_segment(segment, self.archive).await?;
            }
            scrubbed => scrubbed?,
        }
        Ok(())
    }
}
