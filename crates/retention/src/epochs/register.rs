//! All the epochs of one chain.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Write,
    time::Duration,
};

use kestrel_protocol::Role;
use serde::{Deserialize, Serialize};

use super::{Cause, Epoch, Extent, Reaches, Timeline, date, record::Mark};

/// The number by which the operator names every history that has no epoch, as those of releases
/// up to 0.3.0 have none.
pub(super) const UNRECORDED: u64 = 0;

/// An epoch that cannot be read may have taken the next recovery number, and this many after it.
const UNREAD_LIFE_S: u64 = 24 * 3600;

pub type Extents = BTreeMap<Timeline, Extent>;

/// The epochs, as one reading of the archive found them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Epochs {
    pub(super) records: BTreeMap<u64, Epoch>,
    pub(super) marks: BTreeMap<u64, Mark>,
    /// The epochs beside which a history that they did not replace has been running.
    pub(super) contested: BTreeSet<u64>,
    /// The numbers that have an object which cannot be read.
    pub(super) damaged: BTreeSet<u64>,
    /// Those of them whose mark it is. They count as void, since nobody can decide them any more.
    #[serde(default)]
    pub(super) lost_marks: BTreeSet<u64>,
    /// The longest lease that each group's old hosts can hold, if they have had one from this store.
    #[serde(default)]
    pub leases: BTreeMap<Role, Duration>,
}

impl Epochs {
    pub(super) fn all(&self) -> impl DoubleEndedIterator<Item = &Epoch> {
        self.records.values()
    }

    /// The highest number that has been given.
    pub fn last_number(&self) -> u64 {
        self.records.keys().chain(&self.damaged).copied().max().unwrap_or(UNRECORDED)
    }

    /// An epoch of which nothing can be read, and which may have taken the highest generation.
    pub fn unreadable(&self) -> Option<u64> {
        self.unreadable_after(self.used().rfind(|it| it.is_claimed_restore())).max()
    }

    fn unreadable_after(&self, epoch: Option<&Epoch>) -> impl Iterator<Item = u64> {
        let later = self.damaged.range(epoch.map_or(UNRECORDED, |it| it.number)..);
        later.copied().filter(|it| !self.records.contains_key(it))
    }

    pub(super) fn mark(&self, epoch: &Epoch) -> Option<Mark> {
        self.marks.get(&epoch.number).copied()
    }

    pub(super) fn used(&self) -> impl DoubleEndedIterator<Item = &Epoch> {
        self.all().filter(|it| self.mark(it) == Some(Mark::Used))
    }

    pub(super) fn undecided(&self) -> impl Iterator<Item = &Epoch> {
        self.all().filter(|it| self.mark(it).is_none())
    }

    /// The epoch whose timeline is this group's part of the chain.
    pub(super) fn current(&self, role: Role) -> Option<&Epoch> {
        self.used().rfind(|it| it.timeline(role).is_some())
    }

    /// The number of the last used epoch that made `timeline` the chain.
    pub fn number_of(&self, timeline: Timeline) -> u64 {
        self.used().rfind(|it| it.begins.contains(&timeline)).map_or(UNRECORDED, |it| it.number)
    }

    /// The last declaration that `timeline` is the chain, unless a log that `holds` its nonce made it.
    pub(super) fn declared_without(&self, timeline: Timeline, holds: &[u64]) -> Option<u64> {
        let last = self.used().rfind(|it| it.begins.contains(&timeline))?;
        (last.cause == Cause::Declared && !holds.contains(&last.nonce)).then_some(last.number)
    }

    pub(super) fn replacing(&self, timeline: Timeline) -> Option<&Epoch> {
        self.used().rfind(|it| it.replaces.contains(&timeline))
    }

    /// A later epoch that has taken the place of `timeline` if it was used, and whose mark is lost.
    pub(super) fn perhaps_replacing(&self, timeline: Timeline) -> Option<&Epoch> {
        let later = self.lost_marks.range(self.number_of(timeline)..);
        later.filter_map(|number| self.records.get(number)).find(|it| {
            it.replaces.contains(&timeline)
                || it.timeline(timeline.role).is_some_and(|other| other != timeline)
        })
    }
}

/// What the archive knows of a chain's past.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Past {
    pub epochs: Epochs,
    pub extents: Extents,
}

impl Past {
    /// An epoch whose mark is lost counts as used if a history has run that no other epoch begins.
    /// No leader stops for it, so what it replaced has to be named again.
    pub fn new(mut epochs: Epochs, extents: Extents) -> Self {
        let has_run = |epoch: &&Epoch| {
            let is_own = |it| epochs.all().all(|by| by == *epoch || !by.begins.contains(it));
            epoch.begins.iter().all(is_own)
                && epoch.begins.iter().any(|it| extents.contains_key(it))
        };
        let unmarked = epochs.lost_marks.iter().filter_map(|number| epochs.records.get(number));
        let used = Vec::from_iter(unmarked.filter(has_run).map(|it| (it.number, Mark::Used)));
        for (number, mark) in used {
            epochs.marks.insert(number, mark);
            epochs.records.entry(number).and_modify(|epoch| epoch.replaces.clear());
        }
        Self { epochs, extents }
    }

    /// Whether each of these has served clients, as far as this archive knows.
    pub fn has_all(&self, timelines: &BTreeSet<Timeline>) -> bool {
        timelines.is_subset(&self.timelines())
    }

    pub fn reaches(&self) -> Reaches {
        self.extents.iter().map(|(timeline, extent)| (*timeline, extent.reach)).collect()
    }

    /// The timelines that may have served clients.
    pub(super) fn timelines(&self) -> BTreeSet<Timeline> {
        self.epochs.used().flat_map(|it| &it.begins).chain(self.extents.keys()).copied().collect()
    }

    /// Every timeline that has been given a name, even if it never ran.
    fn named(&self) -> impl Iterator<Item = &Timeline> {
        let recorded = self.epochs.all().flat_map(|it| it.begins.iter().chain(it.parents.keys()));
        recorded.chain(self.extents.keys())
    }

    pub fn last_generation(&self) -> Option<u64> {
        self.named().map(|it| it.lineage.identity.generation).max()
    }

    /// A recovery's number is a time, and a ledger uses up the seconds for which it runs.
    pub fn last_recovery_s(&self) -> u64 {
        let used_s = |timeline: &Timeline| {
            let extent = self.extents.get(timeline).filter(|_| timeline.role == Role::Ledger);
            let life_ms = extent.map_or(0, |it| it.reach.time_ms.saturating_sub(it.first_ms));
            timeline.lineage.forced_s + life_ms / 1000
        };
        let is_numbered = |it: &&Epoch| it.cause == Cause::Recovery || it.is_claimed_restore();
        let unread = self.epochs.unreadable_after(self.epochs.all().rfind(is_numbered)).count();
        self.named().map(used_s).max().unwrap_or(0) + unread as u64 * UNREAD_LIFE_S
    }

    /// An indented line for each, which starts with the name that `--history` takes.
    pub(super) fn describe(&self, timelines: impl IntoIterator<Item = Timeline>) -> String {
        let mut text = String::new();
        for timeline @ Timeline { role, lineage } in timelines {
            let name = if role == Role::Log { timeline.to_string() } else { lineage.to_string() };
            let held = self.extents.get(&timeline).map_or("nothing archived".into(), |it| {
                format!("archived until {}", date(it.reach.time_ms))
            });
            let (generation, epoch) = (lineage.rank().0, self.epochs.number_of(timeline));
            _ = write!(text, "\n  {name} (generation {generation}, epoch {epoch}, {held})");
        }
        text
    }
}
