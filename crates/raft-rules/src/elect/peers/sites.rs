//! What follows from where the voters are.

use std::cmp::Reverse;

use kestrel_net::FAR;

use super::Peers;
use crate::types::MemberId;

impl Peers {
    /// The order in which equally quick voters stand after `leader`. Both groups stay at their site if
    /// they can, and otherwise go to the same one, so their leaders seldom have to be brought together.
    /// That is the site with the most voters, where a leader needs the fewest from afar.
    pub fn succession(&self, id: MemberId, leader: Option<MemberId>) -> impl Ord {
        let (site, home) = (self.sites.get(&id), leader.and_then(|leader| self.sites.get(&leader)));
        let successor = leader.and_then(|leader| self.report(leader).successor);
        let voters = self.sites.values().filter(|other| Some(*other) == site).count();
        (successor != Some(id), site != home, Reverse(voters), site, id)
    }

    /// Whether `id` is at another site, and not one round trip to it has lately been short.
    pub fn is_far(&self, id: MemberId) -> bool {
        let least_ms = self.others.get(&id).and_then(|peer| peer.samples_ms.iter().min());
        self.sites.get(&id) != self.sites.get(&self.me)
            && least_ms.is_some_and(|least_ms| u128::from(*least_ms) >= FAR.as_millis())
    }

    pub fn are_all_far(&self) -> bool {
        !self.others.is_empty() && self.others.keys().all(|id| self.is_far(*id))
    }

    /// A voter at a far `site` that could lead in this one's place. It must not commit later by more
    /// than the way there takes.
    pub fn successor_at(&self, site: &str) -> Option<MemberId> {
        let is_worth_it = |&(id, commit_ms): &(MemberId, u64)| {
            self.sites.get(&id).is_some_and(|theirs| theirs == site)
                && self.is_far(id)
                && self.fresh_reports().any(|(heard, _)| heard == id)
                && commit_ms <= self.commit_ms(self.me) + self.round_trip_ms(self.me, id) / 2
        };
        self.rivals(self.me).filter(is_worth_it).min_by_key(|it| it.1).map(|(id, _)| id)
    }
}
