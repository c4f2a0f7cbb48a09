//! The epoch of a history that began without one: under a release up to 0.3.0, while the archive
//! was away, or when a ledger found itself on old disks.
//!
//! No operator is at hand, so such an epoch replaces nothing. Its parents come from the group's
//! own record of its restores and recoveries.

use kestrel_protocol::Role;

use super::{Cause, Epoch, Past, Reach, Timeline};

/// A restore or a forced recovery, as the ledger's tables record it.
#[derive(Clone, Copy, Debug)]
pub struct Jump {
    /// The generation that it began or went on in, and the recovery's number, or 0 for a restore.
    pub rank: (u64, u64),
    /// The state that it went on from was no older than this. It is 0 if the ledger had run on old
    /// disks, whose age is unknown.
    pub from_ms: u64,
}

impl Jump {
    fn is_restore(&self) -> bool {
        self.rank.1 == 0
    }
}

impl Past {
    /// `jumps` are a ledger's, the oldest first. Any that came after `own` began are ignored.
    /// `fork` is a log's own record of where it was forced.
    pub(super) fn convert(
        &self,
        own: Timeline,
        (jumps, fork): (&[Jump], Option<(Timeline, u64)>),
        nonce: u64,
    ) -> Epoch {
        let mut epoch = self.epochs.next(Cause::Found, [[own].into(), [].into()], nonce);
        let left = match own.role {
            Role::Ledger => {
                let jumps = &jumps[..jumps.partition_point(|it| it.rank <= own.lineage.rank())];
                if jumps.last().is_some_and(Jump::is_restore) {
                    epoch.cause = Cause::Restore;
                }
                self.left_by_ledger(own, jumps)
            }
            _ => match fork.filter(|(parent, _)| self.extents.contains_key(parent)) {
                Some(fork) => vec![fork],
                None => self.left_by_log(own),
            },
        };
        for (timeline, time_ms) in left {
            let (kept, archived) = (Reach { index: 0, time_ms }, self.extents[&timeline].reach);
            if timeline.role == own.role {
                epoch.parents.insert(timeline, kept);
            }
            epoch.gives_up.extend(kept.is_near(archived).then_some((timeline, archived)));
        }
        epoch
    }

    /// Each archived timeline that a jump left, and when. A restore left that generation's logs too.
    fn left_by_ledger(&self, own: Timeline, jumps: &[Jump]) -> Vec<(Timeline, u64)> {
        let (mut left, mut before) = (Vec::new(), (0, 0));
        for jump in jumps {
            let (generation, forced_s) = std::mem::replace(&mut before, jump.rank);
            let of = |role| {
                let of_role = self.extents.keys().filter(move |it| it.role == role && **it != own);
                let of_chain =
                    of_role.filter(|it| it.lineage.identity.id == own.lineage.identity.id);
                of_chain.filter(move |it| it.lineage.identity.generation == generation)
            };
            // The ledger does not record a restore's number, but it is the first of its generation.
            let was_restored = generation > 0 && forced_s == 0;
            let parent =
                of(Role::Ledger).find(|it| was_restored || it.lineage.forced_s == forced_s);
            // The ledger does not know which of several logs was restored beside it.
            let mut begun = self.epochs.all().flat_map(|it| &it.begins);
            let is_recorded = begun.any(|it| it.lineage.identity.generation == generation);
            let is_clear = !is_recorded || of(Role::Log).count() == 1;
            let logs = of(Role::Log).filter(|_| jump.is_restore() && is_clear);
            left.extend(parent.into_iter().chain(logs).map(|it| (*it, jump.from_ms)));
        }
        left
    }

    /// With no record in the log itself, a claim that was overtaken still says where it came from.
    /// With none, it goes on from the logs that earlier releases ran before it was forced, as it did
    /// for those releases. Such logs cannot be told from others once an epoch has been lost.
    fn left_by_log(&self, own: Timeline) -> Vec<(Timeline, u64)> {
        let claim_of = |it: Timeline| self.epochs.all().find(|epoch| epoch.begins.contains(&it));
        let archived = self.extents.keys().copied().filter(|it| it.role == own.role);
        if let Some(claim) = claim_of(own) {
            return archived.filter_map(|it| Some((it, claim.parents.get(&it)?.time_ms))).collect();
        }
        let is_whole = self.epochs.all().count() as u64 == self.epochs.last_number();
        let is_earlier = |it: &Timeline| {
            it.lineage.identity == own.lineage.identity
                && it.lineage.forced_s < own.lineage.forced_s
        };
        let earlier = archived.filter(|it| is_whole && is_earlier(it) && claim_of(*it).is_none());
        earlier.map(|it| (it, own.lineage.forced_s.saturating_mul(1000))).collect()
    }

    /// An epoch that gave the generation of `late` to another restore. Both have then numbered
    /// banks' updates from the same start.
    pub(super) fn conflict(&self, late: &Epoch) -> Option<&Epoch> {
        let clashes = |other: &&Epoch| {
            late.begins.iter().any(|own| {
                let (own, theirs) = (own.lineage, other.timeline(own.role).map(|it| it.lineage));
                theirs.filter(|it| it.identity == own.identity && *it != own).is_some_and(|it| {
                    // A recovery of that restore would have a higher number than the restore's own.
                    late.cause == Cause::Restore || own.forced_s < it.forced_s
                })
            })
        };
        self.epochs.used().filter(|it| it.cause == Cause::Restore).find(clashes)
    }
}
