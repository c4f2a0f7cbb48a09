//! An old copy of an archive looks like a whole one, so only the nodes that have outlived the
//! groups can show that the chain got further.

use kestrel_follower::LastHeard;
use kestrel_node::{Node, Status};
use kestrel_protocol::Role;
use kestrel_retention::epochs::{Reach, Reaches, Timeline, date};

pub const YEAR_10000_S: u64 = 253_402_300_800;
/// Each group, and what it acknowledges.
const GROUPS: [(Role, &str); 2] =
    [(Role::Ledger, "final blocks and banks' edits"), (Role::Log, "accepted transactions")];

/// What each follower that answers has last heard of each group of the real chain.
pub struct Witnesses(Vec<(String, Role, LastHeard)>);

impl Witnesses {
    pub fn among<'a>(statuses: impl Iterator<Item = &'a Status>) -> Self {
        let heard = statuses.flat_map(|status| {
            GROUPS.map(|(role, _)| Some((status.name.clone(), role, LastHeard::of(role, status)?)))
        });
        Self(heard.flatten().filter(|(.., it)| it.generation != Node::DRILL_GENERATION).collect())
    }

    /// The highest number of a restore or a recovery of either group, or 0. A status is not signed, so
    /// a number that no clock gives, and that could overflow the groups' sum, is ignored.
    pub fn last_recovery(&self) -> u64 {
        let numbers = self.0.iter().map(|(.., heard)| heard.recovery);
        numbers.filter(|unix_s| *unix_s < YEAR_10000_S).max().unwrap_or(0)
    }

    /// What starting the `restored` histories would lose, if that is more than a restore may.
    /// `kestrel restore` has judged the other histories, as far as it has `seen` them.
    pub fn loss(&self, restored: &Reaches, seen: &Reaches) -> Option<String> {
        let losses = GROUPS.into_iter().filter_map(|group| self.loss_of(group, restored, seen));
        losses.reduce(|ledger, log| format!("{ledger};\n{log}"))
    }

    fn loss_of(
        &self,
        (role, data): (Role, &str),
        restored: &Reaches,
        seen: &Reaches,
    ) -> Option<String> {
        let (own, kept) = restored.iter().find(|(it, _)| it.role == role)?;
        let is_lost = |heard: &LastHeard| {
            let reach = Reach { index: 0, time_ms: heard.time_ms };
            let was_judged = |(other, archived): (&Timeline, &Reach)| {
                other.role == role
                    && other != own
                    && other.lineage.rank() == (heard.generation, heard.recovery)
                    && archived.is_near(reach)
            };
            !kept.is_near(reach) && !seen.iter().any(was_judged)
        };
        let lost = self.0.iter().filter(|(_, of, heard)| *of == role && is_lost(heard));
        let (name, _, heard) = lost.max_by_key(|(.., heard)| heard.time_ms)?;
        Some(format!(
            "the {role} was restored as of {}, but {name} heard from it at {}, at block {}. So the \
             archive is an old copy, or its uploads had failed, and {} s of {data} would be lost",
            date(kept.time_ms),
            date(heard.time_ms),
            heard.head,
            (heard.time_ms - kept.time_ms) / 1000
        ))
    }
}
