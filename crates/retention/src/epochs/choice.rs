//! Which histories a restore takes, and which archived events it would drop.

use std::{cmp::Reverse, collections::BTreeSet};

use kestrel_protocol::Role;

use super::{
    Cause, Epoch, Jump, Past, Reaches, Timeline, date, record::Mark, register::UNRECORDED,
};
use crate::Lineage;

/// The histories that a restore should take, the best first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chain {
    /// The chain's own, and then its ancestors, in case it was lost before its first snapshot. An
    /// ancestor that went on after the chain had left it is not among them.
    pub ledgers: Vec<Lineage>,
    /// Every log, since only the ledger's blocks can show which ones have their records.
    pub logs: Vec<Lineage>,
}

impl Chain {
    /// The timelines that a restore answers for, if it has had to go down the lists as far as these
    /// two. Whatever it lacks of them it reports as a loss, and not as a choice to be made.
    pub fn kept(&self, ledger: Lineage, log: Option<Lineage>) -> Vec<Timeline> {
        let skipped = self.ledgers.iter().copied().take_while(|it| *it != ledger);
        let ledgers = skipped.chain([ledger]).map(|it| (Role::Ledger, it));
        let logs = self.logs.first().copied().into_iter().chain(log).map(|it| (Role::Log, it));
        ledgers.chain(logs).map(|(role, lineage)| Timeline { role, lineage }).collect()
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "--not-before: the {role} can be restored only as of {}, so all that it took from then until {} \
     would be lost. This may be an old copy. Nothing was changed",
    date(*reached_ms),
    date(*wanted_ms)
)]
pub struct TooOld {
    role: Role,
    reached_ms: u64,
    wanted_ms: u64,
}

/// An old copy cannot show its own age, so the operator names a time that both groups must reach.
pub fn check_not_before(restored: &Reaches, wanted_ms: u64) -> Result<(), TooOld> {
    let earliest = restored.iter().map(|(it, reach)| (reach.time_ms, it.role)).min();
    match earliest.filter(|(reached_ms, _)| *reached_ms < wanted_ms) {
        Some((reached_ms, role)) => Err(TooOld { role, reached_ms, wanted_ms }),
        None => Ok(()),
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Undecided {
    #[error("the archive has no usable snapshot of the ledger")]
    Empty,
    #[error(
        "{why}. Nothing was changed. Give both groups' commands --history with one of these, and \
         all that only the others hold is lost:{histories}"
    )]
    Choose { why: String, histories: String },
}

impl Past {
    /// The histories of the highest used epochs, unless the operator has `named` others.
    pub fn chain(&self, named: &[Timeline]) -> Result<Chain, Undecided> {
        if let Some(unknown) = named.iter().find(|it| !self.timelines().contains(it)) {
            return Err(self.undecided(format!("the archive has no history {unknown}")));
        }
        let (ledgers, mut logs) = (self.newest_first(Role::Ledger), self.newest_first(Role::Log));
        let fits =
            |it: &&Timeline| named.iter().all(|log| log.lineage.identity == it.lineage.identity);
        let head = named.iter().find(|it| it.role == Role::Ledger);
        let head = *head.or(ledgers.iter().find(fits)).ok_or(Undecided::Empty)?;

        let ancestors = self.ancestors(self.heads(head));
        let is_where_it_was_left = |it: &Timeline| {
            let epochs = ancestors.iter().flat_map(|heir| self.records_of(*heir));
            let mut forks = epochs.filter_map(|epoch| epoch.parents.get(it));
            forks.any(|fork| self.extents.get(it).is_none_or(|held| fork.is_near(held.reach)))
        };
        // An archive of an earlier release records no parents.
        let is_unconverted = named.is_empty() && self.epochs.last_number() == UNRECORDED;
        let earlier = ledgers.into_iter().filter(|it| is_unconverted || is_where_it_was_left(it));
        let ledgers = [head].into_iter().chain(earlier.filter(|it| *it != head));
        let is_foreign = |it: &Timeline| it.lineage.identity != head.lineage.identity;
        logs.sort_by_key(|it| (!named.contains(it), is_foreign(it), !ancestors.contains(it)));
        Ok(Chain {
            ledgers: ledgers.map(|it| it.lineage).collect(),
            logs: logs.into_iter().map(|it| it.lineage).collect(),
        })
    }

    /// Fails if restoring `kept` would drop archived events that nobody has given up. `jumps` are
    /// those of the restored ledger, which stand in for the epochs of an earlier release.
    pub fn check_nothing_dropped(
        &self,
        kept: &[Timeline],
        jumps: &[Jump],
    ) -> Result<(), Undecided> {
        let dropped = self.dropped(kept, jumps);
        if dropped.is_empty() {
            return Ok(());
        }
        let names = Vec::from_iter(dropped.iter().map(Timeline::to_string)).join(", ");
        Err(self.undecided(format!(
            "the newest epoch lacks archived events that nobody has given up, of {names}. It may \
             be a drill that was not declared, or it is the chain and old folders merely ran again"
        )))
    }

    /// The other timelines with archived events that `kept` neither includes nor has given up.
    pub(super) fn dropped(&self, kept: &[Timeline], jumps: &[Jump]) -> BTreeSet<Timeline> {
        let ancestors = self.ancestors(kept.iter().copied());
        let unrecorded = ancestors.iter().filter(|it| self.records_of(**it).next().is_none());
        let converted = Vec::from_iter(unrecorded.map(|it| self.convert(*it, (jumps, None), 0)));
        let recorded = ancestors.iter().flat_map(|it| self.records_of(*it));
        let epochs = Vec::from_iter(recorded.chain(&converted));
        let mut dropped = self.reaches();
        dropped.retain(|it, _| !kept.contains(it));
        dropped.retain(|it, reach| !epochs.iter().any(|epoch| epoch.accounts_for(*it, *reach)));
        dropped.into_keys().collect()
    }

    /// The restores beside which older folders have run again, and from which nothing descends. If such
    /// a restore took nothing from any client, it can be [left out](Self::leave_out) at no loss.
    pub fn contested_restores(&self) -> Vec<Lineage> {
        let has_heir =
            |it: &Timeline| self.epochs.used().any(|later| later.parents.contains_key(it));
        let is_last_word = |epoch: &&Epoch| {
            epoch
                .begins
                .iter()
                .all(|it| self.epochs.number_of(*it) == epoch.number && !has_heir(it))
        };
        let restores = self.epochs.used().filter(|it| it.cause == Cause::Restore);
        let contested = restores.filter(|it| self.epochs.contested.contains(&it.number));
        let unnamed = contested.filter(|it| it.replaces.is_empty()).filter(is_last_word);
        unnamed.filter_map(|it| Some(it.timeline(Role::Ledger)?.lineage)).collect()
    }

    /// Goes on as if the restore that began `lineage` had never been started, unless it is `named`.
    pub fn leave_out(&mut self, lineage: Lineage, named: &[Timeline]) {
        if named.iter().any(|it| it.lineage == lineage) {
            return;
        }
        for timeline in Timeline::both(lineage) {
            self.epochs.marks.insert(self.epochs.number_of(timeline), Mark::Void);
            self.extents.remove(&timeline);
        }
    }

    /// One group's timelines by their epochs, and then those that have none.
    pub fn newest_first(&self, role: Role) -> Vec<Timeline> {
        let mut all = Vec::from_iter(self.timelines().into_iter().filter(|it| it.role == role));
        all.sort_by_key(|it| Reverse((self.epochs.number_of(*it), it.lineage.rank())));
        all
    }

    /// `own`, and the other group's newest timeline of the same generation.
    pub(super) fn heads(&self, own: Timeline) -> BTreeSet<Timeline> {
        let others =
            self.newest_first(if own.role == Role::Log { Role::Ledger } else { Role::Log });
        let other = others.into_iter().find(|it| it.lineage.identity == own.lineage.identity);
        other.into_iter().chain([own]).collect()
    }

    fn records_of(&self, timeline: Timeline) -> impl Iterator<Item = &Epoch> {
        self.epochs.used().filter(move |it| it.begins.contains(&timeline))
    }

    /// These timelines, their parents, and so on.
    fn ancestors(&self, of: impl IntoIterator<Item = Timeline>) -> BTreeSet<Timeline> {
        let (mut found, mut next) = (BTreeSet::new(), Vec::from_iter(of));
        while let Some(timeline) = next.pop() {
            if found.insert(timeline) {
                next.extend(self.records_of(timeline).flat_map(|it| it.parents.keys()));
            }
        }
        found
    }

    /// Refuses a restore for this reason, and lists the histories that the operator can name.
    pub fn undecided(&self, mut why: String) -> Undecided {
        for number in &self.epochs.damaged {
            why += &format!(
                ". An object of epoch {number} is damaged, so its histories may show as epoch 0"
            );
        }
        // A log needs a name of its own only where its generation has several.
        let logs = self.newest_first(Role::Log);
        let has_sibling = |it: &Timeline| {
            logs.iter().any(|log| log != it && log.lineage.identity == it.lineage.identity)
        };
        let mut offered = self.timelines();
        offered.retain(|it| it.role == Role::Ledger || has_sibling(it));
        Undecided::Choose { why, histories: self.describe(offered) }
    }
}
