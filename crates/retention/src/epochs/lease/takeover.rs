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
    is_blank,
};
use crate::epochs::{
    Epochs, Past,
    store::{self, Store},
};

/// How long a takeover waits for a lease of this length, whose holder's clock may be 10% slower.
pub fn wait_for(lease: Duration) -> Duration {
    lease + lease / 10
}

/// Why a history has no grant yet, or none in one store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Hindrance {
    Away(Side, String),
    /// It may be a new store or the wrong place, and only the operator can say which.
    Empty(Side),
    /// Another history has the highest claim, and the operator has not given that up for this one.
    NotNamed,
    Replaced,
    /// The old hosts could go on renewing from a store in which this history cannot claim.
    StoreUnclaimed,
    /// For so long, the old hosts may still hold their lease.
    Waiting(Duration),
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

    /// Leaves out each store that may be the wrong place.
    fn leave_out_the_blank(&mut self) {
        // A second store that has just been added is empty too.
        let has_second = self.book().paired().next().is_some();
        let is_wrong = |it: &mut Listed<S>| {
            (it.side == Side::First || has_second) && is_blank(it.side, &it.names)
        };
        for Listed { side, .. } in self.listed.extract_if(.., is_wrong) {
            self.failures[side as usize] = Some(Hindrance::Empty(side));
        }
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
        (own, is_extended): (Holder, bool),
        length: Duration,
        clock: impl Fn() -> Moment,
    ) -> Result<(), Hindrance> {
        let mut stores = Stores::list(own.timeline.role, stores).await;
        let book = stores.book();
        stores.leave_out_the_blank();
        let term = choose_term(&stores, own, is_extended).await?;
        let gone =
            [Side::First, Side::Second].into_iter().find(|it| book.has(term, Kind::Gone(*it)));
        stores.get(deciding(gone))?;
        stores.put(term, Kind::Claim).await;
        if stores.listed.len() == 2 {
            stores.put(term, Kind::Paired).await;
        }
        stores.list_again().await;
        stores.leave_out_the_blank();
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
    own: Holder,
    is_extended: bool,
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

/// Records the operator's word that `own` is the chain, which lets it claim even in an empty store.
/// Returns false if it will still be held back by a store in which it cannot claim.
pub async fn confirm<'a, S: Store + 'a>(
    stores: impl IntoIterator<Item = (Side, &'a S)>,
    own: Holder,
    Words { old_hosts_off, gone }: Words,
) -> Result<bool, Hindrance> {
    let mut stores = Stores::list(own.timeline.role, stores).await;
    stores.get(deciding(gone))?;
    if own.is_replaced(&stores.epochs().await?) {
        return Err(Hindrance::Replaced);
    }
    let book = stores.book();
    let term = book.term_of(own.ordered).unwrap_or_else(|| book.next_term(own.ordered));
    let said = gone.map(Kind::Gone).into_iter().chain(old_hosts_off.then_some(Kind::OldHostsOff));
    for kind in said.chain([Kind::Confirmed]) {
        stores.put(term, kind).await;
    }
    stores.get(deciding(gone))?;
    Ok(gone.is_some() || stores.cover_all_but(term))
}
