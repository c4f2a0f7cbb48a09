//! The objects `epochs/lease-GROUP-TERM_HISTORY_KIND`.
//!
//! They are empty, so one listing shows them all, none can be damaged, and any store can hold them.

use std::{collections::BTreeSet, time::Duration};

use kestrel_protocol::Role;
use serde::{Deserialize, Serialize};

use crate::Lineage;

/// One history's turn. Two that draw the same number are ordered by their names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Term {
    pub number: u64,
    pub holder: Lineage,
}

/// One of an archive's two stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Side {
    First,
    Second,
}

/// What an operator says, besides that a history is the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Words {
    /// No host of another history runs, or will start before this one serves.
    pub old_hosts_off: bool,
    /// No host can ever read this store again, as it was.
    pub gone: Option<Side>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// No lower term is renewed from this store.
    Claim,
    /// The holder has claimed in two stores, and so may renew from either.
    Paired,
    /// It has waited out the lower terms, and may take leases of up to so many seconds.
    Grant(u64),
    /// The operator lets it claim. This and the next two stop nobody, and count only for their term.
    Confirmed,
    OldHostsOff,
    Gone(Side),
}

const NAMED: [(Kind, &str); 6] = [
    (Kind::Claim, "claim"),
    (Kind::Paired, "paired"),
    (Kind::Confirmed, "confirmed"),
    (Kind::OldHostsOff, "old-hosts-off"),
    (Kind::Gone(Side::First), "first-store-gone"),
    (Kind::Gone(Side::Second), "second-store-gone"),
];

impl Kind {
    fn is_operators(self) -> bool {
        matches!(self, Self::Confirmed | Self::OldHostsOff | Self::Gone(_))
    }

    fn length(self) -> Option<Duration> {
        if let Self::Grant(seconds) = self { Some(Duration::from_secs(seconds)) } else { None }
    }
}

pub fn name(role: Role, Term { number, holder }: Term, kind: Kind) -> String {
    let kind = match kind {
        Kind::Grant(seconds) => format!("{seconds}s"),
        _ => NAMED.iter().find(|(it, _)| *it == kind).expect("it has a name").1.into(),
    };
    format!("lease-{role}-{number}_{holder}_{kind}")
}

fn parse(text: &str) -> Option<(Term, Kind)> {
    let [number, holder, kind] = Vec::from_iter(text.split('_')).try_into().ok()?;
    let kind = match NAMED.iter().find(|(_, name)| *name == kind) {
        Some((kind, _)) => *kind,
        None => Kind::Grant(kind.strip_suffix('s')?.parse::<u32>().ok()?.into()),
    };
    let number = number.parse::<u32>().ok()?.into();
    Some((Term { number, holder: holder.parse().ok()? }, kind))
}

/// One group's objects, in one store or in both.
#[derive(Clone, Debug, Default)]
pub struct Book(BTreeSet<(Term, Kind)>);

impl Book {
    pub fn of<'a>(role: Role, names: impl IntoIterator<Item = &'a String>) -> Self {
        let prefix = format!("lease-{role}-");
        Self(names.into_iter().filter_map(|it| parse(it.strip_prefix(&prefix)?)).collect())
    }

    pub fn has(&self, term: Term, kind: Kind) -> bool {
        self.0.contains(&(term, kind))
    }

    pub fn knows(&self, holder: Lineage) -> bool {
        self.0.iter().any(|(term, _)| term.holder == holder)
    }

    /// The highest term that has been claimed. A grant still shows a claim that has been lost.
    pub fn top(&self) -> Option<Term> {
        self.0.iter().rfind(|(_, kind)| !kind.is_operators()).map(|(term, _)| *term)
    }

    /// The term that `holder` has claimed or may claim, unless it has been outbid.
    pub fn term_of(&self, holder: Lineage) -> Option<Term> {
        let own = self.0.iter().map(|(term, _)| *term).rfind(|it| it.holder == holder);
        own.filter(|it| Some(*it) >= self.top())
    }

    pub fn next_term(&self, holder: Lineage) -> Term {
        Term { number: self.0.last().map_or(0, |(term, _)| term.number) + 1, holder }
    }

    pub fn last_granted(&self) -> Option<Term> {
        self.0.iter().rfind(|(_, kind)| kind.length().is_some()).map(|(term, _)| *term)
    }

    /// The last history that has had a grant, and the longest lease that it can hold.
    pub fn last_lease(&self) -> Option<(Lineage, Duration)> {
        let holder = self.last_granted()?.holder;
        Some((holder, self.longest(|term| term.holder == holder)?))
    }

    /// The longest lease that the terms which `count` allow.
    pub fn longest(&self, count: impl Fn(Term) -> bool) -> Option<Duration> {
        self.0.iter().filter(|(term, _)| count(*term)).filter_map(|(_, kind)| kind.length()).max()
    }

    /// The histories that use two stores, less those that a later grant has waited out.
    pub fn paired(&self) -> impl Iterator<Item = Lineage> {
        let last = self.last_granted();
        let paired = self.0.iter().filter(move |it| it.1 == Kind::Paired && Some(it.0) >= last);
        paired.map(|(term, _)| term.holder)
    }
}
