//! Gets a history its grant in each store. Any replica may do this, and several at once, since every
//! step is safe to repeat or to leave unfinished.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use kestrel_archive::Error;
use kestrel_protocol::Role;
use kestrel_raft::Moment;

use super::{
    Holder, Side, Words,
    book::{self, Book, Kind, Term},
};
use crate::epochs::{
    Epochs, Past, Timeline,
    store::{self, Store},
    store_id::{self, has_id},
};

/// How long a takeover waits for a lease of this length, whose holder's clock may be 10% slower.
pub fn wait_for(lease: Duration) -> Duration {
    lease + lease / 10
}

/// Why a history has no grant yet, or none in one store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Hindrance {
    Away(Side, String),
    /// It has no ID. It may be a new store or the wrong place, and only the operator can say which.
    Empty(Side),
    /// Another history has the highest claim, and the operator has not given that up for this one.
    NotNamed,
    Replaced,
    /// The old hosts could go on renewing from a store in which this history cannot claim.
    StoreUnclaimed,
    /// The stores show no lease of the old hosts, so no wait can show that they have stopped.
    NothingToWaitOut,
    /// For so long, the old hosts may still hold their lease.
    Waiting(Duration),
    /// For so long, another cluster with this history may say that it still runs.
    Bidding(Duration),
    /// Another cluster with this history holds the lease.
    Beaten,
}

/// A history that wants a lease.
#[derive(Clone, Copy, Debug)]
pub struct Claimant {
    pub holder: Holder,
    /// It comes from a restore or a forced recovery, and has never served. So it has yet to make sure
    /// that the old hosts have stopped.
    pub is_new: bool,
    pub is_extended: bool,
}

impl Claimant {
    /// The history of a restore or a forced recovery that has yet to start.
    pub fn unstarted(timeline: Timeline) -> Self {
        Self { holder: timeline.into(), is_new: true, is_extended: false }
    }

    /// Whether nothing yet shows that the old hosts have stopped. An extension is a word that they have.
    pub(super) fn must_outlast_old_hosts(&self) -> bool {
        self.is_new && !self.is_extended
    }

    /// The old hosts may hold a lease from another place, or need none.
    fn needs_old_hosts_off(&self, book: &Book, term: Term) -> bool {
        let can_wait = book.last_granted().is_some();
        self.must_outlast_old_hosts() && !can_wait && !book.has(term, Kind::OldHostsOff)
    }
}

/// A store that has answered, and what it listed.
struct Listed<'a, S> {
    side: Side,
    store: &'a S,
    names: BTreeSet<String>,
}

/// The stores that take part in one attempt. One that fails is left out of the rest.
struct Stores<'a, S> {
    role: Role,
    listed: Vec<Listed<'a, S>>,
    failures: [Option<Hindrance>; 2],
}

impl<'a, S: Store> Stores<'a, S> {
    async fn list(role: Role, stores: impl IntoIterator<Item = (Side, &'a S)>) -> Self {
        let unlisted = |(side, store)| Listed { side, store, names: BTreeSet::new() };
        let listed = stores.into_iter().map(unlisted).collect();
        let mut this = Self { role, listed, failures: Default::default() };
        this.list_again().await;
        if let [first, second] = &mut this.listed[..]
            && let Err((side, error)) =
                store_id::pair((first.store, &mut first.names), (second.store, &mut second.names))
                    .await
        {
            this.leave_out(|it| it.side == side, |side| Hindrance::Away(side, error.to_string()));
        }
        this
    }

    async fn list_again(&mut self) {
        for it in std::mem::take(&mut self.listed) {
            match it.store.names().await {
                Ok(names) => self.listed.push(Listed { names, ..it }),
                Err(error) => self.note(it.side, &error),
            }
        }
    }

    async fn put(&mut self, term: Term, kind: Kind) {
        let name = book::name(self.role, term, kind);
        for it in std::mem::take(&mut self.listed) {
            if !it.names.contains(&name)
                && let Err(error) = it.store.put(name.clone(), Bytes::new()).await
            {
                self.note(it.side, &error);
            } else {
                self.listed.push(it);
            }
        }
    }

    fn note(&mut self, side: Side, error: &Error) {
        self.failures[side as usize] = Some(Hindrance::Away(side, error.to_string()));
    }

    fn leave_out(&mut self, is_out: impl Fn(&Listed<S>) -> bool, why: impl Fn(Side) -> Hindrance) {
        for Listed { side, .. } in self.listed.extract_if(.., |it| is_out(it)) {
            self.failures[side as usize] = Some(why(side));
        }
    }

    fn leave_out_those_with_no_id(&mut self) {
        self.leave_out(|it| !has_id(&it.names), Hindrance::Empty);
    }

    /// Puts these objects, and keeps only the stores that then list them. A put that has succeeded may
    /// have gone to another place.
    async fn put_and_list(&mut self, term: Term, kinds: &[Kind]) {
        for kind in kinds {
            self.put(term, *kind).await;
        }
        self.list_again().await;
        self.leave_out_those_with_no_id();
        let names = Vec::from_iter(kinds.iter().map(|it| book::name(self.role, term, *it)));
        self.leave_out(
            |store| names.iter().any(|it| !store.names.contains(it)),
            |side| Hindrance::Away(side, "it does not show what was just stored".into()),
        );
    }

    fn get(&self, side: Side) -> Result<&Listed<'a, S>, Hindrance> {
        self.listed.iter().find(|it| it.side == side).ok_or_else(|| {
            let silent = || Hindrance::Away(side, "it does not answer".into());
            self.failures[side as usize].clone().unwrap_or_else(silent)
        })
    }

    fn book(&self) -> Book {
        Book::of(self.role, self.listed.iter().flat_map(|it| &it.names))
    }

    /// Only the first store has any.
    async fn epochs(&self) -> Result<Epochs, Hindrance> {
        let Ok(Listed { store, names, .. }) = self.get(Side::First) else {
            return Ok(Epochs::default());
        };
        let read = store::read_listed(*store, names).await;
        read.map_err(|error| Hindrance::Away(Side::First, error.to_string()))
    }

    /// Whether these are all the stores from which another history could renew.
    fn cover_all_but(&self, own: Term) -> bool {
        self.book().paired().filter(|other| *other != own.holder).all(|other| {
            let knows = |it: &&Listed<S>| Book::of(self.role, &it.names).knows(other);
            self.listed.iter().filter(knows).count() == 2
        })
    }
}

/// The store that a history cannot do without.
fn deciding(gone: Option<Side>) -> Side {
    if gone == Some(Side::First) { Side::Second } else { Side::First }
}

/// What one replica remembers between attempts. After a restart it waits anew.
#[derive(Clone, Debug, Default)]
pub struct Takeover {
    /// The term that it has claimed everywhere, and the uptime at which every lower lease has ended.
    waiting: Option<(Term, u64)>,
}

impl Takeover {
    /// Goes as far as it can towards a grant of `length` in each of `stores`.
    pub async fn advance<'a, S: Store + 'a>(
        &mut self,
        stores: impl IntoIterator<Item = (Side, &'a S)>,
        own: Claimant,
        length: Duration,
        clock: impl Fn() -> Moment,
    ) -> Result<(), Hindrance> {
        let mut stores = Stores::list(own.holder.timeline.role, stores).await;
        stores.leave_out_those_with_no_id();
        let (book, term) = (stores.book(), choose_term(&stores, own).await?);
        let gone =
            [Side::First, Side::Second].into_iter().find(|it| book.has(term, Kind::Gone(*it)));
        stores.get(deciding(gone))?;
        if own.needs_old_hosts_off(&book, term) {
            return Err(Hindrance::NothingToWaitOut);
        }
        let has_both = stores.listed.len() == 2;
        let kinds = if has_both { &[Kind::Claim, Kind::Paired][..] } else { &[Kind::Claim] };
        stores.put_and_list(term, kinds).await;
        stores.get(deciding(gone))?;
        let book = stores.book();
        if book.top() != Some(term) {
            return Err(Hindrance::NotNamed);
        }
        if book.last_granted() != Some(term) {
            let is_covered = gone.is_some() || stores.cover_all_but(term);
            self.wait_out(&book, term, is_covered, clock().uptime_ms)?;
        }
        stores.put(term, Kind::Grant(length.as_secs())).await;
        stores.failures.into_iter().flatten().next().map_or(Ok(()), Err)
    }

    /// `book` was listed after the claim. The last history with a grant has waited out all before it.
    fn wait_out(
        &mut self,
        book: &Book,
        term: Term,
        is_covered: bool,
        uptime_ms: u64,
    ) -> Result<(), Hindrance> {
        let end_ms = match self.waiting.filter(|(claimed, _)| *claimed == term) {
            Some((_, end_ms)) => end_ms,
            None if !is_covered => return Err(Hindrance::StoreUnclaimed),
            None => {
                let old = book.last_lease().filter(|(holder, _)| *holder != term.holder);
                uptime_ms + old.map_or(0, |(_, longest)| wait_for(longest).as_millis() as u64)
            }
        };
        self.waiting = Some((term, end_ms));
        match end_ms.saturating_sub(uptime_ms) {
            left_ms @ 1.. if !book.has(term, Kind::OldHostsOff) => {
                Err(Hindrance::Waiting(Duration::from_millis(left_ms)))
            }
            _ => Ok(()),
        }
    }
}

/// A claim stops the present holder, so it needs the operator's word in some form. A trial on a copied
/// disk must not stop the chain.
async fn choose_term<S: Store>(
    stores: &Stores<'_, S>,
    Claimant { holder: own, is_extended, .. }: Claimant,
) -> Result<Term, Hindrance> {
    let (book, epochs) = (stores.book(), stores.epochs().await?);
    if own.is_replaced(&epochs) {
        return Err(Hindrance::Replaced);
    }
    if let Some(term) = book.term_of(own.ordered) {
        return Ok(term);
    }
    stores.get(Side::First)?;
    let names = BTreeSet::from([own.timeline, own.as_ordered()]);
    let is_current =
        epochs.current(own.timeline.role).is_some_and(|it| !it.begins.is_disjoint(&names));
    let has_named_all = Past { epochs, ..Past::default() }.rivals(&names).is_empty();
    // With no claim at all, the chain is new, or has so far run a release without leases.
    let is_ordered = is_current && (has_named_all || is_extended || book.top().is_none());
    // That order is good once. Whoever has outbid this history since had a later one.
    match is_ordered && !book.knows(own.ordered) {
        true => Ok(book.next_term(own.ordered)),
        false => Err(Hindrance::NotNamed),
    }
}

/// Records the operator's word that `own` is the chain, which lets it claim. Returns false if it will
/// still be held back by a store in which it cannot claim.
///
/// An empty place becomes a store of the chain's, unless that side is known to be `elsewhere`.
pub async fn confirm<'a, S: Store + 'a>(
    stores: impl IntoIterator<Item = (Side, &'a S)>,
    own: Claimant,
    Words { old_hosts_off, gone }: Words,
    elsewhere: &[Side],
) -> Result<bool, Hindrance> {
    let stores = Vec::from_iter(stores);
    for (side, store) in Vec::from_iter(stores.iter().filter(|it| !elsewhere.contains(&it.0))) {
        let adopted = store_id::adopt(*side, *store).await;
        if let Err(error) = adopted
            && *side == deciding(gone)
        {
            return Err(Hindrance::Away(*side, error.to_string()));
        }
    }
    let mut stores = Stores::list(own.holder.timeline.role, stores).await;
    let is_empty = |it: &Listed<S>| !has_id(&it.names);
    stores.leave_out(|it| is_empty(it) && elsewhere.contains(&it.side), Hindrance::Empty);
    // The old hosts may be renewing from the place that an empty one has taken.
    if own.must_outlast_old_hosts() && !old_hosts_off {
        stores
            .leave_out(|it| is_empty(it) && gone != Some(it.side), |_| Hindrance::NothingToWaitOut);
    }
    stores.get(deciding(gone))?;
    if own.holder.is_replaced(&stores.epochs().await?) {
        return Err(Hindrance::Replaced);
    }
    let (book, ordered) = (stores.book(), own.holder.ordered);
    let term = book.term_of(ordered).unwrap_or_else(|| book.next_term(ordered));
    if !old_hosts_off && own.needs_old_hosts_off(&book, term) {
        return Err(Hindrance::NothingToWaitOut);
    }
    for it in Vec::from_iter(stores.listed.iter().filter(|it| is_empty(it))) {
        let given = store_id::give_id(it.store).await;
        given.map_err(|error| Hindrance::Away(it.side, error.to_string()))?;
    }
    let said = gone.map(Kind::Gone).into_iter().chain(old_hosts_off.then_some(Kind::OldHostsOff));
    stores.put_and_list(term, &Vec::from_iter(said.chain([Kind::Confirmed]))).await;
    stores.get(deciding(gone))?;
    Ok(gone.is_some() || stores.cover_all_but(term))
}
