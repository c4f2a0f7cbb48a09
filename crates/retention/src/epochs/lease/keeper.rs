//! Keeps one replica's permit in step with its lease.
//!
//! Each store has a loop of its own, so one that hangs delays no renewal from the other.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{join_all, select_ok},
    stream::FuturesUnordered,
};
use kestrel_archive::{Archive, Error, LeaseLength, Settings};
use kestrel_net::{CallError, SetupError, blocking, unix_ms};
use kestrel_node::{Node, testing::TestCluster};
use kestrel_protocol::{Role, call};
use kestrel_raft::{Machine, Moment, Permit, Replica, Voters};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Extension, Holder, Side, Words,
    holding::{Holding, Left, look},
    report,
    takeover::{self, Hindrance, Takeover},
};
use crate::{
    Lineage,
    epochs::{Timeline, store::Store, voters},
};

/// So many renewals in a row must fail before a lease ends.
const RENEWALS_PER_LEASE: u32 = 60;
const SHORTEST_INTERVAL: Duration = Duration::from_millis(250);
const LONGEST_INTERVAL: Duration = Duration::from_secs(10);
/// A look that takes longer counts as a missed renewal, though it goes on.
const SLOW_LOOK: Duration = Duration::from_secs(5);
const SHORTEST_RETRY: Duration = Duration::from_millis(20);
const LONGEST_RETRY: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(100);
const ASK_LIMIT: Duration = Duration::from_secs(5);
/// How long an operator's word waits for a store that does not answer.
const STORE_WAIT: Duration = Duration::from_secs(10);

/// Asks a replica of the same history what it has left, and any other to look at the archive.
#[derive(Clone, Serialize, Deserialize)]
struct BorrowLease {
    holder: Holder,
}
call!(BorrowLease => Loan, "/retention/BorrowLease", &[Role::Log, Role::Ledger]);

#[derive(Clone, Serialize, Deserialize)]
struct Loan {
    left: Left,
    /// The borrower may be an old image, from before its group grew.
    voters: Option<Voters>,
}

/// The operator's word that a replica's history is the chain.
#[derive(Clone, Serialize, Deserialize)]
pub enum Confirm {
    /// To be recorded in the archive, from which the group then gets its lease.
    InArchive {
        words: Words,
        /// Some hosts, perhaps these, may still be serving under an extension.
        is_extension_out: bool,
    },
    /// It may serve for a time without the archive.
    For(Extension),
}
call!(Confirm => Result<(), Unconfirmed>, "/retention/Confirm", &[Role::Operator]);

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Unconfirmed {
    #[error("{0}")]
    ArchiveAway(String),
    #[error("the archive or its peers show that it has been replaced")]
    Replaced,
    #[error("by its clock, the extension is over already")]
    Expired,
    #[error(
        "the old hosts may still serve, under their lease or an extension. If they are all powered \
         off, give --old-hosts-off and no --for"
    )]
    OldHostsMayServe,
    #[error("its group is not running")]
    OutOfTouch,
}

/// Records the operator's word in `epochs`, for a history that need not have started.
pub async fn confirm_in(epochs: &Archive, own: Holder, words: Words) -> Result<(), Unconfirmed> {
    let stores = sides(epochs);
    let lists = stores.iter().map(|(_, store)| timeout(STORE_WAIT, store.names()));
    let answering = stores.iter().zip(join_all(lists).await).filter(|(_, listed)| listed.is_ok());
    let answering = Vec::from_iter(answering.map(|((side, store), _)| (*side, store)));
    takeover::confirm(answering, own, words).await.map_err(|hindrance| match hindrance {
        Hindrance::Replaced => Unconfirmed::Replaced,
        Hindrance::Away(_, why) => Unconfirmed::ArchiveAway(why),
        other => Unconfirmed::ArchiveAway(report::explain(&other)),
    })
}

/// Confirms the group of the replica `name`, which a test has started or forced without an epoch.
#[doc(hidden)]
pub async fn confirm_for_test(cluster: &TestCluster, name: &str) {
    let replica = cluster.client("operator", Role::Operator).peer(name);
    let words = Words { old_hosts_off: true, gone: None };
    let mut call = Confirm::InArchive { words, is_extension_out: false };
    loop {
        match replica.call(&call, ASK_LIMIT).await {
            Ok(Ok(())) => return,
            Ok(Err(Unconfirmed::ArchiveAway(_))) => {
                call = Confirm::For(Extension::new(unix_ms(), LeaseLength::LONGEST.0));
            }
            _ => sleep(TICK).await,
        }
    }
}

fn sides(epochs: &Archive) -> Vec<(Side, Archive)> {
    let second = epochs.second().map(|it| (Side::Second, it.clone()));
    [(Side::First, epochs.first())].into_iter().chain(second).collect()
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
}

impl State {
    fn new(holder: Holder, length: Duration) -> Self {
        let holding = Holding::new(holder.ordered, length);
        Self { holder, holding, looks: Default::default(), hindrance: None }
    }
}

pub struct Keeper<M: Machine> {
    node: Node,
    replica: Replica<M>,
    epochs: Archive,
    stores: Vec<(Side, Archive)>,
    length: Duration,
    state: Mutex<State>,
}

impl<M: Machine> Keeper<M> {
    pub async fn run(
        (node, replica): (&Node, &Replica<M>),
        epochs: &Archive,
        timeline: impl Fn() -> Timeline,
    ) {
        let Some(length) = node.archive.as_ref().map(Settings::lease_length) else { return };
        let own = || Holder { ordered: Lineage::of(replica), timeline: timeline() };
        let this = Arc::new(Self {
            node: node.clone(),
            replica: replica.clone(),
            epochs: epochs.clone(),
            stores: sides(epochs),
            length,
            state: State::new(own(), length).into(),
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

    fn left(&self) -> Left {
        match self.replica.outgrown_by() {
            Some(_) => Left::default(),
            None => self.state.lock().holding.left(Moment::now()),
        }
    }

    /// Makes a change to what is held, and gives the replica the permit that follows from it.
    fn update(&self, change: impl FnOnce(&mut Holding)) {
        let is_outgrown = self.replica.outgrown_by().is_some();
        let State { holder, holding, .. } = &mut *self.state.lock();
        change(holding);
        let end = holding.end(Moment::now()).filter(|_| !is_outgrown);
        let forced_s = holder.ordered.forced_s;
        self.replica.serve_under(end.map_or(Permit::Ended, |end| Permit::Until { end, forced_s }));
    }

    fn interval(&self) -> Duration {
        (self.length / RENEWALS_PER_LEASE).clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL)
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
        let State { holding, looks, hindrance, .. } = &*self.state.lock();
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
            // A suspend or a leap of the wall clock brings the next renewal forward, and so does a
            // change of voters, which the store must soon have.
            while !Moment::now().until(due).is_zero() && self.replica.voters() == voters {
                kestrel_net::next_tick(TICK).await;
            }
        }
    }

    async fn renew_once(&self, side: Side, store: &Archive, own: Holder) -> Result<(), Error> {
        let began = Moment::now();
        let finding = look(store, own).await.inspect_err(|_| self.update(|it| it.miss(side)))?;
        let unrecorded = (self.replica.voters())
            .filter(|it| finding.granted.is_some() && Some(it) > finding.voters.as_ref());
        finding.voters.iter().for_each(|voters| self.replica.hear_of(voters.clone()));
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
                let own = (self.holder(), !self.left().extension.is_zero());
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

    /// A replica that cannot read the archive, or has missed an extension, goes by those that can.
    async fn keep_borrowing(&self) {
        let (net, mut held) = (&self.node.net, Instant::now());
        loop {
            if self.left().lease + 2 * self.interval() > self.length {
                kestrel_net::next_tick(TICK).await;
                held = Instant::now();
                continue;
            }
            sleep(retry_pause(held).max(TICK)).await;
            let (call, asked) = (&BorrowLease { holder: self.holder() }, Moment::now());
            let (topology, loans) = (net.topology(), FuturesUnordered::new());
            for node in topology.of_role(Role::Log).chain(topology.of_role(Role::Ledger)) {
                if node.name != net.name() {
                    let peer = net.peer(&node.name);
                    loans.push(async move { peer.call(call, ASK_LIMIT).await });
                }
            }
            // A silent replica must not hold up the next round for much of a short lease.
            let limit = sleep(ASK_LIMIT.min(self.length / 4));
            let mut loans = std::pin::pin!(loans.take_until(limit));
            while let Some(loan) = loans.next().await {
                let Ok(Loan { left, voters }) = loan else { continue };
                voters.into_iter().for_each(|voters| self.replica.hear_of(voters));
                self.update(|holding| holding.borrow(asked, left));
            }
        }
    }

    fn serve(self: &Arc<Self>) {
        let this = self.clone();
        self.node.net.handle(move |_, BorrowLease { holder }| this.clone().lend(holder));
        let this = self.clone();
        self.node.net.handle(move |_, call: Confirm| this.clone().confirm(call));
    }

    async fn lend(self: Arc<Self>, to: Holder) -> Result<Loan, CallError> {
        if to.timeline.role == self.node.role {
            let was_fellow = to == self.holder();
            let (left, voters) = (self.left(), self.replica.voters());
            let is_fellow = was_fellow && to.ordered == Lineage::of(&self.replica);
            return is_fellow.then_some(Loan { left, voters }).ok_or_else(no_lease);
        }
        let looks = self.stores.iter().map(|(_, store)| {
            look(store, to).map(|found| {
                let found = found.map_err(|error| CallError::Unavailable(error.to_string()))?;
                let left = Left { lease: found.granted.ok_or_else(no_lease)?, ..Left::default() };
                Ok(Loan { left, voters: found.voters })
            })
        });
        select_ok(looks.map(FutureExt::boxed)).await.map(|(loan, _)| loan)
    }

    async fn confirm(self: Arc<Self>, call: Confirm) -> Result<Result<(), Unconfirmed>, CallError> {
        let folder = self.node.data_dir.clone();
        let failed = |error: SetupError| CallError::Unavailable(error.to_string());
        Ok(match call {
            Confirm::InArchive { .. } if !self.is_in_touch() => Err(Unconfirmed::OutOfTouch),
            Confirm::InArchive { words, is_extension_out } => {
                let over_ms = blocking(move || Extension::all_over_unix_ms(&folder)).await;
                let is_its_own = over_ms.map_err(failed)? > unix_ms();
                match is_extension_out && !is_its_own && !words.old_hosts_off {
                    true => Err(Unconfirmed::OldHostsMayServe),
                    false => confirm_in(&self.epochs, self.holder(), words).await,
                }
            }
            Confirm::For(_) if self.is_waiting_out() => Err(Unconfirmed::OldHostsMayServe),
            Confirm::For(extension) => {
                // `kestrel replica recover --config` may see no other folder.
                blocking(move || extension.record(&folder)).await.map_err(failed)?;
                self.extend(extension)
            }
        })
    }

    fn is_waiting_out(&self) -> bool {
        matches!(self.hindrance(), Some(Hindrance::Waiting(_))) && self.left().extension.is_zero()
    }

    fn extend(&self, extension: Extension) -> Result<(), Unconfirmed> {
        let now = Moment::now();
        if extension.left(now).extension.is_zero() {
            return Err(Unconfirmed::Expired);
        }
        self.update(|holding| holding.borrow(now, extension.left(now)));
        (!self.left().extension.is_zero()).then_some(()).ok_or(Unconfirmed::Replaced)
    }
}

fn no_lease() -> CallError {
    CallError::Unavailable("it knows of no lease for that history".into())
}

/// A tenth of the time for which the work has failed.
fn retry_pause(since: Instant) -> Duration {
    (since.elapsed() / 10).clamp(SHORTEST_RETRY, LONGEST_RETRY)
}
