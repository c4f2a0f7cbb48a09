//! An old copy of an archive looks like a whole one, so only the nodes that have outlived the
//! groups can show that the chain got further.

use kestrel_follower::LastHeard;
use kestrel_node::{Node, Status};
use kestrel_protocol::Role;
use kestrel_retention::epochs::{Reach, Reaches, Timeline, date};
use serde::Deserialize;

/// What each follower that answers has last heard of the real chain.
pub struct Witnesses(Vec<(String, LastHeard)>);

impl Witnesses {
    pub fn among<'a>(statuses: impl Iterator<Item = &'a Status>) -> Self {
        let heard = statuses.filter_map(|status| {
            let heard = LastHeard::deserialize(status.details.get(LastHeard::STATUS_KEY)?).ok()?;
            (heard.generation != Node::DRILL_GENERATION).then(|| (status.name.clone(), heard))
        });
        Self(heard.collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What starting the `restored` histories would lose, if that is more than a restore may.
    /// `kestrel restore` has judged the other histories, as far as it has `seen` them.
    pub fn loss(&self, restored: &Reaches, seen: &Reaches) -> Option<String> {
        let (ledger, kept) = restored.iter().find(|(it, _)| it.role == Role::Ledger)?;
        let is_lost = |heard: &LastHeard| {
            let reach = Reach { index: 0, time_ms: heard.time_ms };
            let was_judged = |(other, archived): (&Timeline, &Reach)| {
                other.role == Role::Ledger
                    && other != ledger
                    && other.lineage.rank() == (heard.generation, heard.recovery)
                    && archived.is_near(reach)
            };
            !kept.is_near(reach) && !seen.iter().any(was_judged)
        };
        let lost = self.0.iter().filter(|(_, heard)| is_lost(heard));
        let (name, heard) = lost.max_by_key(|(_, heard)| heard.time_ms)?;
        Some(format!(
            "the ledger was restored as of {}, but {name} heard from it at {}, at block {}. So the \
             archive is an old copy, or its uploads had failed, and {} s of final blocks and banks' \
             edits would be lost",
            date(kept.time_ms),
            date(heard.time_ms),
            heard.head,
            (heard.time_ms - kept.time_ms) / 1000
        ))
    }
}
