//! Looks at one store, and works out how long a replica may serve.

use std::time::Duration;

use kestrel_archive::Error;
use kestrel_raft::{Moment, Voters, admin::called_off};
use serde::{Deserialize, Serialize};

use super::{
    Holder, Side,
    book::{Book, Term},
};
use crate::{
    Lineage,
    epochs::{
        Cause, Epochs, Timeline,
        store::{self, Store},
        store_id::has_id,
        voters,
    },
};

/// A group that has stood still for longer may have been given up, so it serves again only after a renewal.
/// Otherwise it would acknowledge, for the rest of its lease, what the chain will never have.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// What one store says of one history.
#[derive(Clone, Debug, Default)]
pub struct Finding {
    /// The longest lease that it renews, from the start of the look.
    pub granted: Option<Duration>,
    pub voters: Option<Voters>,
    pub has_id: bool,
    /// The objects that would end the orders to force this group, and that it lacks.
    pub orders: Vec<String>,
    /// [Another cluster](super::owner) with this history holds the lease.
    pub is_beaten: bool,
    top: Option<Term>,
    is_replaced: bool,
}

pub async fn look(store: &impl Store, own: Holder) -> Result<Finding, Error> {
    // A listing is not one instant's. Only a grant from before the listing that shows no higher claim
    // is sure to be seen by whoever makes one.
    let (earlier, names) = (store.names().await?, store.names().await?);
    let [grants, claims] = [&earlier, &names].map(|it| Book::of(own.timeline.role, it));
    let epochs = store::read_listed(store, &names).await?;
    let is_replaced = own.is_replaced(&epochs);
    let top = claims.top();
    let is_chains = has_id(&earlier) && has_id(&names);
    let held = top.filter(|it| it.holder == own.ordered && is_chains && !is_replaced);
    let granted = grants.longest(|term| Some(term) == held);
    let voters = voters::latest(store, &names, own.as_ordered()).await?;
    let orders = orders(&epochs, own.timeline).filter(|it| !names.contains(it)).collect();
    Ok(Finding { granted, voters, has_id: is_chains, orders, is_beaten: false, top, is_replaced })
}

fn orders(epochs: &Epochs, Timeline { role, lineage }: Timeline) -> impl Iterator<Item = String> {
    let recoveries = epochs.all().filter(|it| it.cause == Cause::Recovery);
    let numbers = recoveries.filter_map(move |it| Some(it.timeline(role)?.lineage.forced_s));
    numbers.filter(move |it| *it > lineage.forced_s).map(move |it| called_off(role, it))
}

/// What is left of a lease and of its extension, from a moment before this was asked for.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Left {
    pub lease: Duration,
    pub extension: Duration,
}

impl Left {
    /// Replicas that are out of touch could otherwise pass a lease to and fro through a whole pause.
    pub fn lent(self, is_in_touch: bool) -> Self {
        if is_in_touch { self } else { Self { lease: Duration::ZERO, ..self } }
    }
}

/// What one replica has learnt of one history's lease.
#[derive(Clone, Debug)]
pub struct Holding {
    holder: Lineage,
    /// The setting. It takes no longer lease, whatever has been granted.
    length: Duration,
    lease_end: Moment,
    extension_end: Moment,
    /// Its group has paused unless this replica is in touch with it again by then.
    awake_until: Moment,
    /// When it last found that its group had paused.
    woke: Moment,
    /// The last from each store.
    findings: [Finding; 2],
}

impl Holding {
    pub fn new(holder: Lineage, length: Duration, now: Moment) -> Self {
        let (lease_end, extension_end, woke, findings) = Default::default();
        let awake_until = now.after(LONGEST_PAUSE);
        Self { holder, length, lease_end, extension_end, awake_until, woke, findings }
    }

    /// Call it often, and before any other change. A replica that stays awake beside a frozen majority
    /// is out of touch, so it keeps no lease for them.
    pub fn watch_for_pause(&mut self, now: Moment, is_in_touch: bool) {
        let has_paused = now.until(self.awake_until).is_zero();
        if has_paused {
            (self.lease_end, self.woke) = (Moment::default(), now);
            self.findings.iter_mut().for_each(|it| it.granted = None);
        }
        if has_paused || is_in_touch {
            self.awake_until = now.after(LONGEST_PAUSE);
        }
    }

    fn is_before_waking(&self, moment: Moment) -> bool {
        (moment.uptime_ms, moment.unix_ms) < (self.woke.uptime_ms, self.woke.unix_ms)
    }

    pub fn hear(&mut self, side: Side, began: Moment, mut finding: Finding) {
        finding.granted.take_if(|_| self.is_before_waking(began));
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
        let top = self.findings.iter().filter_map(|it| it.top).max();
        top.is_some_and(|it| it.holder != self.holder)
            || self.findings.iter().any(|it| it.is_beaten)
    }

    /// Takes what another replica had left at some time after `asked`.
    pub fn borrow(&mut self, asked: Moment, Left { lease, extension }: Left) {
        let prolong = |end: &mut Moment, left| {
            if left > asked.until(*end) {
                *end = asked.after(left);
            }
        };
        if !self.is_before_waking(asked) {
            prolong(&mut self.lease_end, lease.min(self.length));
        }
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
        let is_over = self.is_outbid() || now.until(self.awake_until).is_zero();
        Left {
            lease: if is_over { Duration::ZERO } else { now.until(self.lease_end) },
            extension: now.until(self.extension_end),
        }
    }

    /// When the replica must stop serving, unless it has to already. A process that is frozen now
    /// must find, when it wakes, that this has passed.
    pub fn end(&self, now: Moment) -> Option<Moment> {
        let Left { lease, extension } = self.left(now);
        let left = lease.min(now.until(self.awake_until)).max(extension);
        (!left.is_zero()).then(|| now.after(left))
    }
}

#[cfg(test)]
mod tests {
    use kestrel_archive::testing::{Fault, Memory};
    use kestrel_raft::Identity;

    use super::*;
    use crate::epochs::{
        give_id,
        lease::book::{Kind, name},
    };

    const LENGTH: Duration = Duration::from_secs(600);

    fn at(seconds: u64) -> Moment {
        Moment::default().after(Duration::from_secs(seconds))
    }

    fn renewal() -> Finding {
        Finding { granted: Some(LENGTH), ..Finding::default() }
    }

    fn renewed() -> Holding {
        let holder = Lineage { identity: Identity::random(), forced_s: 0 };
        let mut holding = Holding::new(holder, LENGTH, at(0));
        holding.hear(Side::First, at(0), renewal());
        holding
    }

    #[test]
    fn stalls_that_are_shorter_than_a_pause_leave_the_whole_lease() {
        let mut holding = renewed();
        for seconds in (9..600).step_by(9) {
            holding.watch_for_pause(at(seconds), true);
            assert_eq!(holding.left(at(seconds)).lease.as_secs(), 600 - seconds);
        }
    }

    #[test]
    fn after_a_pause_only_a_look_or_a_loan_that_began_since_gives_a_lease() {
        // A paused virtual machine sees the pause only on its wall clock.
        for woke in [at(11), Moment { uptime_ms: 0, ..at(11) }] {
            let mut holding = renewed();
            assert!(woke.until(holding.end(at(0)).unwrap()).is_zero());
            assert!(holding.left(woke).lease.is_zero());
            holding.watch_for_pause(woke, true);
            holding.hear(Side::First, at(0), renewal());
            holding.borrow(at(0), Left { lease: LENGTH, ..Left::default() });
            assert!(holding.end(woke).is_none() && holding.lacks_grant(Side::First));
            holding.hear(Side::First, woke, renewal());
            assert_eq!(holding.left(woke).lease, LENGTH);
        }
    }

    #[test]
    fn a_replica_that_is_out_of_touch_lends_and_keeps_only_an_extension() {
        let mut holding = renewed();
        holding.borrow(at(0), Left { extension: LENGTH / 2, ..Left::default() });
        for seconds in 1..12 {
            holding.watch_for_pause(at(seconds), false);
            assert!(holding.left(at(seconds)).lent(false).lease.is_zero());
        }
        holding.watch_for_pause(at(12), true);
        let Left { lease, extension } = holding.left(at(12));
        assert_eq!((lease.as_secs(), extension.as_secs()), (0, 288));
    }

    /// A takeover may have listed the grants just before it, and this listing may have missed its claim.
    #[tokio::test(start_paused = true)]
    async fn a_grant_that_is_stored_during_a_look_counts_only_for_the_next() {
        let (memory, holder) =
            (Memory::default(), Lineage { identity: Identity::random(), forced_s: 0 });
        let (store, [own, _]) = (memory.archive("epochs"), Timeline::both(holder));
        let [claim, grant] = [Kind::Claim, Kind::Grant(600)]
            .map(|kind| name(own.role, Term { number: 1, holder }, kind));
        give_id(&store).await.unwrap();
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
