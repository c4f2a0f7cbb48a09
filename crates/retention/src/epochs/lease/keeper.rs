//! Keeps one replica's permit in step with its lease.
//!
//! Each store has a loop of its own, so one that hangs delays no renewal from the other.

mod adopting;
mod calls;
mod owning;

use std::{sync::Arc, time::Duration};

pub use calls::{Confirm, FindStores, Unconfirmed, confirm_for_test, confirm_in};
use futures::future::join_all;
use kestrel_archive::{Archive, Error, Settings};
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_raft::{Machine, Moment, Permit, Replica};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    Holder, Side,
    holding::{Holding, Left, look},
    owner::{Memory, Stake, Standing, Tokens},
    report,
    takeover::{Claimant, Hindrance, Takeover},
};
use crate::{
    Lineage,
    epochs::{Timeline, voters},
};

/// So many renewals in a row must fail before a lease ends.
const RENEWALS_PER_LEASE: u32 = 60;
const SHORTEST_INTERVAL: Duration = Duration::from_millis(250);
const LONGEST_INTERVAL: Duration = Duration::from_secs(10);
/// A look that takes longer counts as a missed renewal, though it goes on.
const SLOW_LOOK: Duration = Duration::from_secs(5);
/// A call to a store ends after a twentieth of the lease, within these bounds, since one that is never
/// answered holds up the next renewal.
const CALL_LIMITS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(30)];
const SHORTEST_RETRY: Duration = Duration::from_millis(20);
const LONGEST_RETRY: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(100);

fn sides(epochs: &Archive) -> Vec<(Side, Archive)> {
    let second = epochs.second().map(|it| (Side::Second, it.clone()));
    [(Side::First, epochs.first())].into_iter().chain(second).collect()
}

/// The same, with calls that wait for no others.
fn sides_for_a_lease(epochs: &Archive, length: Duration) -> Vec<(Side, Archive)> {
    sides(&epochs.with_fixed_limit((length / 20).clamp(CALL_LIMITS[0], CALL_LIMITS[1])))
}

/// How the looks at one store are going.
#[derive(Clone, Default)]
struct Looks {
    under_way_since: Option<Instant>,
    last: Option<Result<(), Error>>,
}

impl Looks {
    fn failure(&self) -> Option<String> {
        let is_slow = self.under_way_since.is_some_and(|it| it.elapsed() > SLOW_LOOK);
        let error = self.last.as_ref().and_then(|it| it.as_ref().err()).map(Error::to_string);
        error.or_else(|| is_slow.then(|| "it does not answer".into()))
    }

    /// A slow store counts, until a look at it has run out of time.
    fn has_answered(&self) -> bool {
        self.last == Some(Ok(()))
    }
}

/// It all starts afresh when the replica is forced into another history.
struct State {
    holder: Holder,
    holding: Holding,
    looks: [Looks; 2],
    hindrance: Option<Hindrance>,
    stakes: [Stake; 2],
    standings: [Standing; 2],
}

impl State {
    fn new(holder: Holder, length: Duration) -> Self {
        let holding = Holding::new(holder.ordered, length, Moment::now());
        let (looks, stakes, standings) = Default::default();
        Self { holder, holding, looks, hindrance: None, stakes, standings }
    }

    fn forget_defeats(&mut self) {
        for (stake, standing) in self.stakes.iter_mut().zip(&mut self.standings) {
            if *standing == Standing::Beaten {
                (*stake, *standing) = Default::default();
            }
        }
    }

    /// Why a store would not renew this cluster, though it renews its history.
    fn doubt(&self) -> Option<Hindrance> {
        let bidding = self.standings.iter().find_map(|it| match it {
            Standing::Bidding(left) => Some(Hindrance::Bidding(*left)),
            _ => None,
        });
        self.standings.contains(&Standing::Beaten).then_some(Hindrance::Beaten).or(bidding)
    }
}

pub struct Keeper<M: Machine> {
    node: Node,
    replica: Replica<M>,
    epochs: Archive,
    stores: Vec<(Side, Archive)>,
    /// The same, for the looks that the other group asks for. Those go on when their callers have left.
    lending: Vec<(Side, Archive)>,
    length: Duration,
    state: Mutex<State>,
    tokens: Mutex<Tokens>,
    /// A turn, so that the last tokens to be kept are the newest.
    remembering: tokio::sync::Mutex<()>,
}

impl<M: Machine> Keeper<M> {
    pub async fn run(
        (node, replica): (&Node, &Replica<M>),
        epochs: &Archive,
        timeline: impl Fn() -> Timeline,
    ) {
        let Some(length) = node.archive.as_ref().map(Settings::lease_length) else { return };
        let own = || Holder { ordered: Lineage::of(replica), timeline: timeline() };
        let memory = Memory::of(&node.data_dir);
        let tokens = Tokens::new(rand::random(), blocking(move || memory.recall()).await);
        let this = Arc::new(Self {
            node: node.clone(),
            replica: replica.clone(),
            epochs: epochs.clone(),
            stores: sides_for_a_lease(epochs, length),
            lending: sides_for_a_lease(epochs, length),
            length,
            state: State::new(own(), length).into(),
            tokens: tokens.into(),
            remembering: Default::default(),
        });
        this.serve();
        loop {
            let renewing = this.stores.iter().map(|(side, it)| this.renew(*side, it, &timeline));
            let work =
                async { tokio::join!(join_all(renewing), this.take_over(), this.keep_borrowing()) };
            tokio::select! {
                _ = work => {}
                () = this.report_while_in_this_history() => {}
            }
            *this.state.lock() = State::new(own(), length);
        }
    }

    fn holder(&self) -> Holder {
        self.state.lock().holder
    }

    fn claimant(&self) -> Claimant {
        let holder = self.holder();
        let is_new = holder.ordered.forced_s > 0 && !self.replica.has_served();
        Claimant { holder, is_new, is_extended: !self.left().extension.is_zero() }
    }

    fn left(&self) -> Left {
        match self.replica.outgrown_by() {
            Some(_) => Left::default(),
            None => self.state.lock().holding.left(Moment::now()),
        }
    }

    /// Makes a change to what is held, and gives the replica the permit that follows from it.
    fn update(&self, change: impl FnOnce(&mut Holding)) {
        let (is_outgrown, is_in_touch) = (self.replica.outgrown_by().is_some(), self.is_in_touch());
        let State { holder, holding, .. } = &mut *self.state.lock();
        holding.watch_for_pause(Moment::now(), is_in_touch);
        change(holding);
        let end = holding.end(Moment::now()).filter(|_| !is_outgrown);
        let forced_s = holder.ordered.forced_s;
        self.replica.serve_under(end.map_or(Permit::Ended, |end| Permit::Until { end, forced_s }));
    }

    fn interval(&self) -> Duration {
        renewal_interval(self.length)
    }

    fn is_in_touch(&self) -> bool {
        let is_in_touch = self.replica.status().borrow().in_touch;
        is_in_touch && Lineage::of(&self.replica) == self.holder().ordered
    }

    async fn report_while_in_this_history(&self) {
        let mut logged = None;
        while Lineage::of(&self.replica) == self.holder().ordered {
            self.update(|_| {});
            report::publish(&self.node, self.left(), self.hindrance().as_ref(), &mut logged);
            kestrel_net::next_tick(TICK).await;
        }
    }

    /// What keeps a store from renewing the lease, if anything does.
    fn hindrance(&self) -> Option<Hindrance> {
        let state @ State { holding, looks, hindrance, .. } = &*self.state.lock();
        if let Some(doubt) = state.doubt() {
            return Some(doubt);
        }
        let mut sides = self.stores.iter().map(|(side, _)| *side);
        let is_away = |side| Some(Hindrance::Away(side, looks[side as usize].failure()?));
        let away = sides.clone().find_map(is_away);
        match hindrance.clone().filter(|_| sides.any(|side| holding.lacks_grant(side))) {
            Some(Hindrance::Away(side, why)) if looks[side as usize].has_answered() => {
                Some(Hindrance::Away(side, why))
            }
            Some(Hindrance::Away(..)) | None => away,
            other => other,
        }
    }

    async fn renew(&self, side: Side, store: &Archive, timeline: impl Fn() -> Timeline) {
        let mut renewed = Instant::now();
        loop {
            let own = Holder { timeline: timeline(), ..self.holder() };
            let (due, voters) = (Moment::now().after(self.interval()), self.replica.voters());
            self.state.lock().holder = own;
            self.state.lock().looks[side as usize].under_way_since = Some(Instant::now());
            let last = Some(self.renew_once(side, store, own).await);
            let is_renewed = {
                let State { looks, holding, .. } = &mut *self.state.lock();
                looks[side as usize] = Looks { under_way_since: None, last };
                looks[side as usize].has_answered() && !holding.lacks_grant(side)
            };
            if !is_renewed {
                sleep(retry_pause(renewed)).await;
                continue;
            }
            renewed = Instant::now();
            // A pause or a leap of the wall clock brings the next renewal forward, and so does a
            // change of voters, which the store must soon have.
            let is_held = || !self.state.lock().holding.lacks_grant(side);
            while !Moment::now().until(due).is_zero()
                && is_held()
                && self.replica.voters() == voters
            {
                kestrel_net::next_tick(TICK).await;
            }
        }
    }

    async fn renew_once(&self, side: Side, store: &Archive, own: Holder) -> Result<(), Error> {
        let began = Moment::now();
        let miss = |_: &Error| {
            self.update(|it| it.miss(side));
            let standing = &mut self.state.lock().standings[side as usize];
            if *standing != Standing::Beaten {
                *standing = Standing::Unsettled;
            }
        };
        let mut finding = look(store, own).await.inspect_err(miss)?;
        // An old image must hear of the later voters, whoever owns the lease.
        finding.voters.iter().for_each(|voters| self.replica.hear_of(voters.clone()));
        if finding.has_id {
            self.note_store(side).await;
        }
        self.check_grant((side, store), own, &mut finding).await.inspect_err(miss)?;
        let unrecorded = (self.replica.voters())
            .filter(|it| finding.granted.is_some() && Some(it) > finding.voters.as_ref());
        self.update(|holding| holding.hear(side, began, finding));
        match unrecorded.filter(|_| Lineage::of(&self.replica) == own.ordered) {
            Some(voters) => voters::record(store, own.as_ordered(), &voters).await,
            None => Ok(()),
        }
    }

    /// Only a replica that is in touch with its group can be sure which history it has.
    async fn take_over(&self) {
        let (mut takeover, mut began) = (Takeover::default(), Instant::now());
        loop {
            let (answering, is_due) = {
                let State { looks, holding, .. } = &*self.state.lock();
                let stores = self.stores.iter().filter(|it| looks[it.0 as usize].has_answered());
                let answering = Vec::from_iter(stores.map(|(side, store)| (*side, store)));
                let is_due = answering.iter().any(|(side, _)| holding.lacks_grant(*side));
                (answering, is_due)
            };
            if is_due && self.is_in_touch() {
                for (side, store) in &answering {
                    self.adopt(*side, store).await;
                }
                let own = self.claimant();
                let advanced = takeover.advance(answering, own, self.length, Moment::now).await;
                self.state.lock().hindrance = advanced.err();
                sleep(retry_pause(began)).await;
            } else {
                self.state.lock().hindrance = None;
                kestrel_net::next_tick(TICK).await;
                began = Instant::now();
            }
        }
    }
}

fn renewal_interval(lease: Duration) -> Duration {
    (lease / RENEWALS_PER_LEASE).clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL)
}

/// A tenth of the time for which the work has failed.
fn retry_pause(since: Instant) -> Duration {
    (since.elapsed() / 10).clamp(SHORTEST_RETRY, LONGEST_RETRY)
}
