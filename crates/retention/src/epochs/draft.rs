//! Turns what an operator asks for into the next epoch, or refuses it.

use std::collections::BTreeSet;

use super::{Cause, Epoch, Epochs, Past, Reaches, Timeline, register::UNRECORDED};

/// Where the data of a new epoch comes from.
#[derive(Clone, Debug)]
pub enum Source {
    Genesis,
    Backup,
    Archive {
        /// What it held when `kestrel restore` read it, all of which was either restored or given up.
        /// `None` if the operator gives up whatever has come since, too.
        seen: Option<Reaches>,
        /// The operator accepts that it may lack whole epochs.
        may_be_old: bool,
    },
    /// A replica that is forced to go on.
    Survivor,
    /// The chain is running, and stays as it is.
    Running,
    /// There is none yet: a restore stops the old hosts before it reads what they wrote.
    Nothing,
}

/// What an operator asks for.
#[derive(Clone, Debug)]
pub struct Intent {
    pub source: Source,
    pub begins: BTreeSet<Timeline>,
    pub parents: Reaches,
    /// The epochs named with `--replace`.
    pub replace: BTreeSet<u64>,
    /// The last epoch that the deployment's own files know of. The archive may be an old copy.
    pub last_known: u64,
    pub nonce: u64,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("--replace: the archive has no epoch {0}")]
    NoSuchEpoch(u64),
    #[error("--replace must name every epoch that may still be running, so add these to it. {0}")]
    Unnamed(String),
    #[error(
        "this data is of generation {own}, but the chain has gone on as generation {other}. Going \
         on from it would undo that restore, and lose all that came after it. {advice}"
    )]
    UndoesRestore { own: u64, other: u64, advice: String },
    #[error("epoch {0} has replaced these replicas, so only a forced recovery lets them go on")]
    Replaced(u64),
    #[error(
        "the chain has gone on since `kestrel restore` read the archive, so more than 10 s would be \
         lost. Stop it and restore again, or give `kestrel bootstrap` --accept-loss. These have \
         gone on:{0}"
    )]
    WentOn(String),
    #[error(
        "this deployment has claimed epoch {0}, which the archive lacks. So the archive is an old \
         copy, and all of that epoch would be lost. Restore from the current one, or give \
         `kestrel bootstrap` --accept-loss"
    )]
    OldCopy(u64),
}

impl Epochs {
    /// The next epoch, with no parents, which gives up nothing else.
    pub(super) fn next(
        &self,
        cause: Cause,
        [begins, replaces]: [BTreeSet<Timeline>; 2],
        nonce: u64,
    ) -> Epoch {
        let (number, parents, gives_up) = (self.last_number() + 1, Reaches::new(), Reaches::new());
        let next = Epoch { number, nonce, cause, follows: 0, begins, parents, gives_up, replaces };
        let current = self.used().rfind(|it| it.overlaps(&next)).map(|it| it.number);
        Epoch { follows: current.max(self.damaged.last().copied()).unwrap_or(UNRECORDED), ..next }
    }
}

impl Past {
    pub fn draft(&self, intent: Intent) -> Result<Epoch, Refusal> {
        let cause = self.check(&intent)?;
        let Intent { source, begins, parents, replace, last_known, nonce } = intent;
        // A backup or a survivor that names nothing may be an undeclared drill.
        let is_informed = matches!(source, Source::Archive { .. }) || !replace.is_empty();
        let mut replaces = self.named_by(&replace, &begins)?;
        // Hosts that were cut off when a fence named them may upload once more before they stop.
        let is_fenced = |it: &Timeline| {
            let is_of_group = begins.iter().any(|own| own.role == it.role);
            is_of_group && self.epochs.replacing(*it).is_some_and(|by| by.cause == Cause::Fence)
        };
        replaces.extend(self.timelines().into_iter().filter(|it| is_informed && is_fenced(it)));
        let next = self.epochs.next(cause, [begins, replaces], nonce);
        let mut gives_up = self.reaches();
        gives_up.retain(|it, _| is_informed && next.timeline(it.role).is_some());
        gives_up.retain(|it, _| !next.begins.contains(it));
        Ok(Epoch { number: next.number.max(last_known + 1), parents, gives_up, ..next })
    }

    fn check(&self, intent: &Intent) -> Result<Cause, Refusal> {
        let Intent { source, begins, parents, replace, .. } = intent;
        if let Some(later) = begins.iter().find_map(|it| self.epochs.replacing(*it)) {
            return Err(Refusal::Replaced(later.number));
        }
        Ok(match source {
            Source::Genesis => Cause::Genesis,
            Source::Running => Cause::Declared,
            Source::Nothing => Cause::Fence,
            Source::Backup => Cause::Restore,
            Source::Archive { seen, may_be_old } => {
                if !may_be_old && intent.last_known > self.epochs.last_number() {
                    return Err(Refusal::OldCopy(intent.last_known));
                }
                seen.iter().try_for_each(|seen| self.check_still_at(seen, parents))?;
                Cause::Restore
            }
            Source::Survivor => {
                if replace.is_empty() {
                    parents.keys().try_for_each(|it| self.check_generation(*it))?;
                }
                Cause::Recovery
            }
        })
    }

    /// The other timelines of the same groups that nobody has replaced, or of both groups if `of` is
    /// empty. Any of them may still be running.
    pub fn rivals(&self, of: &BTreeSet<Timeline>) -> BTreeSet<Timeline> {
        let mut rivals = &self.timelines() - of;
        rivals.retain(|it| of.is_empty() || of.iter().any(|own| own.role == it.role));
        rivals.retain(|it| self.epochs.replacing(*it).is_none());
        rivals
    }

    pub(super) fn numbers_to_replace(&self, own: &BTreeSet<Timeline>) -> BTreeSet<u64> {
        let number = |timeline: Timeline| self.epochs.number_of(timeline);
        let rivals = BTreeSet::from_iter(self.rivals(own).into_iter().map(number));
        // With nobody left to stop, the flag still gives up what only others hold.
        let any = self.timelines().into_iter().map(number).min().unwrap_or(UNRECORDED);
        if rivals.is_empty() { [any].into() } else { rivals }
    }

    /// The flag that gives up every other history of the same groups in favour of `own`.
    pub fn replace_flag(&self, own: &BTreeSet<Timeline>) -> String {
        let numbers = Vec::from_iter(self.numbers_to_replace(own).iter().map(u64::to_string));
        format!("--replace {}", numbers.join(","))
    }

    /// Tells the operator how to replace the rivals of `own`, and what they are.
    pub fn advice(&self, own: &BTreeSet<Timeline>) -> String {
        let (flag, rivals) = (self.replace_flag(own), self.describe(self.rivals(own)));
        format!("To stop these histories and give up what only they hold, give {flag}:{rivals}")
    }

    /// Fails if going on from `survivor` would undo a restore, or revive one that was undone.
    pub fn check_generation(&self, survivor: Timeline) -> Result<(), Refusal> {
        let (own, next) = (survivor.lineage.identity.generation, [survivor.successor()].into());
        let is_replaced = self.epochs.replacing(survivor).is_some();
        let mut others = self.newest_first(survivor.role);
        others.retain(|it| self.epochs.replacing(*it).is_none_or(|by| by.cause == Cause::Fence));
        let others = others.iter().map(|it| it.lineage.identity.generation);
        match others.filter(|other| *other > own || is_replaced && *other != own).max() {
            Some(other) => Err(Refusal::UndoesRestore { own, other, advice: self.advice(&next) }),
            None => Ok(()),
        }
    }

    /// An operator who leaves out an epoch may not know of it, so it is all of them or none.
    fn named_by(
        &self,
        numbers: &BTreeSet<u64>,
        own: &BTreeSet<Timeline>,
    ) -> Result<BTreeSet<Timeline>, Refusal> {
        let Some(&last) = numbers.last() else { return Ok(BTreeSet::new()) };
        if last > self.epochs.last_number() {
            return Err(Refusal::NoSuchEpoch(last));
        }
        let rivals = self.rivals(own);
        match rivals.iter().all(|it| numbers.contains(&self.epochs.number_of(*it))) {
            true => Ok(rivals),
            false => Err(Refusal::Unnamed(self.advice(own))),
        }
    }

    /// An upload that arrives late adds a little to a timeline that was `restored`, and no more.
    fn check_still_at(&self, seen: &Reaches, restored: &Reaches) -> Result<(), Refusal> {
        let mut moved = self.reaches();
        moved.retain(|it, reach| !seen.get(it).is_some_and(|seen| seen.covers(*reach)));
        moved.retain(|it, reach| !restored.get(it).is_some_and(|kept| kept.is_near(*reach)));
        match moved.is_empty() {
            true => Ok(()),
            false => Err(Refusal::WentOn(self.describe(moved.into_keys()))),
        }
    }
}
