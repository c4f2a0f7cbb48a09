//! Looks at one store, and works out how long a replica may serve.

use std::time::Duration;

use kestrel_archive::Error;
use kestrel_raft::{Moment, Voters};
use serde::{Deserialize, Serialize};

use super::{
    Holder, Side,
    book::{Book, Kind, Term},
};
use crate::{
    Lineage,
    epochs::{
        store::{self, Store},
        voters,
    },
};

/// What one store says of one history.
#[derive(Clone, Debug, Default)]
pub struct Finding {
    /// The longest lease that it renews, from the start of the look.
    pub granted: Option<Duration>,
    pub voters: Option<Voters>,
    top: Option<Term>,
    is_replaced: bool,
}

pub async fn look(store: &impl Store, own: Holder) -> Result<Finding, Error> {
    // A listing is not one instant's. Only a grant from before the listing that shows no higher claim
    // is sure to be seen by whoever makes one.
    let (earlier, names) = (store.names().await?, store.names().await?);
    let [grants, claims] = [&earlier, &names].map(|it| Book::of(own.timeline.role, it));
    let is_replaced = own.is_replaced(&store::read_listed(store, &names).await?);
    let top = claims.top();
    // A grant with no claim beside it may have been meant for another place.
    let held =
        top.filter(|it| it.holder == own.ordered && claims.has(*it, Kind::Claim) && !is_replaced);
    let granted = grants.longest(|term| Some(term) == held);
    let voters = voters::latest(store, &names, own.as_ordered()).await?;
    Ok(Finding { granted, voters, top, is_replaced })
}

/// What is left of a lease and of its extension, from a moment before this was asked for.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Left {
    pub lease: Duration,
    pub extension: Duration,
}

/// What one replica has learnt of one history's lease.
#[derive(Clone, Debug)]
pub struct Holding {
    holder: Lineage,
    /// The setting. It takes no longer lease, whatever has been granted.
    length: Duration,
    lease_end: Moment,
    extension_end: Moment,
    /// The last from each store.
    findings: [Finding; 2],
}

impl Holding {
    pub fn new(holder: Lineage, length: Duration) -> Self {
        let (lease_end, extension_end, findings) = Default::default();
        Self { holder, length, lease_end, extension_end, findings }
    }

    pub fn hear(&mut self, side: Side, began: Moment, finding: Finding) {
        self.borrow(began, Left { lease: finding.granted.unwrap_or_default(), ..Left::default() });
        self.findings[side as usize] = finding;
        // If the operator chooses this history again, it has to wait for the other like any newcomer.
        if self.is_outbid() {
            self.lease_end = Moment::default();
        }
    }

    /// A store that is gone for good must not keep a history outbid.
    pub fn miss(&mut self, side: Side) {
        self.findings[side as usize].top = None;
    }

    fn is_outbid(&self) -> bool {
        self.findings
            .iter()
            .filter_map(|it| it.top)
            .max()
            .is_some_and(|it| it.holder != self.holder)
    }

    /// Takes what another replica had left at some time after `asked`.
    pub fn borrow(&mut self, asked: Moment, Left { lease, extension }: Left) {
        let prolong = |end: &mut Moment, left| {
            if left > asked.until(*end) {
                *end = asked.after(left);
            }
        };
        prolong(&mut self.lease_end, lease.min(self.length));
        prolong(&mut self.extension_end, extension);
    }

    /// Whether this store last renewed less than the setting, or nothing.
    pub fn lacks_grant(&self, side: Side) -> bool {
        self.findings[side as usize].granted < Some(self.length)
    }

    /// A replica that knows of a takeover gives up its lease at once, though the other side waits anyway.
    /// An extension outlasts the claims of the history that this one has yet to take over from.
    pub fn left(&self, now: Moment) -> Left {
        if self.findings.iter().any(|it| it.is_replaced) {
            return Left::default();
        }
        Left {
            lease: if self.is_outbid() { Duration::ZERO } else { now.until(self.lease_end) },
            extension: now.until(self.extension_end),
        }
    }

    /// When the replica must stop serving, unless it has to already.
    pub fn end(&self, now: Moment) -> Option<Moment> {
        let Left { lease, extension } = self.left(now);
        Some(lease.max(extension)).filter(|it| !it.is_zero()).map(|left| now.after(left))
    }
}

#[cfg(test)]
mod tests {
    use kestrel_archive::testing::{Fault, Memory};
    use kestrel_raft::Identity;

    use super::*;
    use crate::epochs::{Timeline, lease::book::name};

    /// A takeover may have listed the grants just before it, and this listing may have missed its claim.
    #[tokio::test(start_paused = true)]
    async fn a_grant_that_is_stored_during_a_look_counts_only_for_the_next() {
        let (memory, holder) =
            (Memory::default(), Lineage { identity: Identity::random(), forced_s: 0 });
        let (store, [own, _]) = (memory.archive("epochs"), Timeline::both(holder));
        let [claim, grant] = [Kind::Claim, Kind::Grant(600)]
            .map(|kind| name(own.role, Term { number: 1, holder }, kind));
        store.store(&claim, Default::default()).await.unwrap();
        let mut delays = [0, 10].into_iter();
        memory.set_faults(move |_, _| delays.next().map(|it| Fault::Slow(Duration::from_secs(it))));
        let granting = async {
            tokio::time::sleep(Duration::from_secs(5)).await;
            store.store(&grant, Default::default()).await.unwrap();
        };
        let (found, ()) = tokio::join!(look(&store, own.into()), granting);
        assert_eq!(found.as_ref().map(|it| (it.top.is_some(), it.granted)), Ok((true, None)));
        assert_eq!(look(&store, own.into()).await.unwrap().granted, Some(Duration::from_secs(600)));
    }
}
