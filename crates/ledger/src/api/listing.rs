//! A bank's allocations, oldest first. The cursor is the place of an allocation's `created` update.
//!
//! A search takes too long to hold the machine for, so it only chooses what may be on the page. The
//! page is then read at one moment, together with whatever has changed since the search began.

use alloy_primitives::B256;
use kestrel_raft::{ReadTables, Replica};
use serde::Deserialize;
use serde_json::json;

use super::{
    fields::Fields,
    limits,
    server::{Answer, Api},
    views::{self, Quantity, render},
};
use crate::rules::{
    About, Allocation, BankId, Kind, Ledger, Listed, Party, Payee, SHARDS, State, Update,
};

const UPDATES_PER_READ: usize = 4_096;
/// The machine waits while these are read again, for a millisecond or two.
const MOST_CANDIDATES: usize = 4_096;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    Owner,
    Recipient,
}

#[derive(Clone, Copy)]
pub struct Query {
    pub bank: BankId,
    pub of_deposits: bool,
    pub state: Option<State>,
    pub side: Option<Side>,
    pub after: u64,
    pub limit: usize,
}

pub struct Page {
    pub found: Vec<Listed>,
    /// The place after which more may follow.
    pub cursor: Option<u64>,
}

impl Api {
    pub async fn list_allocations(&self, caller: Party, mut fields: Fields<'_>) -> Answer {
        let bank = self.subject_bank(caller, &mut fields)?;
        let state = fields.optional("state", Fields::take)?;
        let side = fields.optional("role", Fields::take)?;
        let after = self.resume(Party::Bank(bank), &mut fields, "cursor")?;
        let limit =
            fields.limit(limits::ALLOCATIONS_PER_DEFAULT_PAGE, limits::ALLOCATIONS_PER_PAGE)?;
        fields.finish()?;

        let query = Query { bank, of_deposits: false, state, side, after, limit };
        let replica = self.replica.clone();
        let answer = self.history(move |tables, _| {
            let Page { found, cursor } =
                query.among_open(&replica).unwrap_or_else(|| query.in_statement(&replica, tables));
            // The page is newer than the tables, and may name a bank that their registry lacks.
            let (registry, numbering) =
                replica.read(|it, _| (it.registry().clone(), it.numbering(Party::Bank(bank))));
            let found = found.iter().map(|(_, id, found)| views::allocation(*id, found, &registry));
            let cursor = cursor.map(|cursor| Quantity::from(numbering.number(cursor)));
            render(&json!({ "allocations": found.collect::<Vec<_>>(), "cursor": cursor }))
        });
        answer.await
    }
}

impl Query {
    fn wants(&self, allocation: &Allocation) -> bool {
        self.state.is_none_or(|state| allocation.state() == state) && self.is_on_side(allocation)
    }

    fn is_on_side(&self, allocation: &Allocation) -> bool {
        self.side.is_none_or(|side| match side {
            Side::Owner => allocation.owner == self.bank,
            Side::Recipient => allocation.recipient() == Some(self.bank),
        })
    }

    /// `found` has all that are wanted up to the place `searched`, or all that there are.
    fn page(&self, mut found: Vec<Listed>, searched: Option<u64>) -> Page {
        let range = self.after.saturating_add(1)..=searched.unwrap_or(u64::MAX);
        found.retain(|(place, _, allocation)| range.contains(place) && self.wants(allocation));
        found.sort_unstable_by_key(|(place, ..)| *place);
        found.dedup_by_key(|(place, ..)| *place);
        let cursor = (found.len() > self.limit).then(|| found[self.limit - 1].0).or(searched);
        found.truncate(self.limit);
        Page { found, cursor }
    }

    /// Allocations that are open are listed from memory, so neither the length of the history nor
    /// the archive matters. The machine is held for one shard at a time.
    fn among_open(&self, replica: &Replica<Ledger>) -> Option<Page> {
        self.state
            .filter(|state| matches!(state, State::Offered | State::Live | State::Closing))?;
        let version = replica.read(|ledger, _| ledger.sources_version());
        let (mut searched, mut found) = (None, Vec::new());
        for shard in 0..SHARDS {
            let last = searched.unwrap_or(u64::MAX);
            replica.read(|ledger, _| {
                let listed = ledger.open_listing(self.bank, shard)?;
                let listed = listed.filter(|(place, ..)| self.after < *place && *place <= last);
                found.extend(listed.filter(|(.., allocation)| self.wants(allocation)));
                Some(())
            })?;
            if found.len() > self.limit + 1 {
                searched = Some(found.select_nth_unstable_by_key(self.limit, |it| it.0).1.0);
                found.truncate(self.limit + 1);
            }
        }
        let ids = found.iter().map(|(_, id, _)| *id);
        let now = replica.read(|it, _| Some(it.relisting(self.bank, ids, version)?.collect()))?;
        Some(self.page(now, searched))
    }

    pub fn in_statement(&self, replica: &Replica<Ledger>, tables: &dyn ReadTables) -> Page {
        let (mut found, place) = self.search_statement(replica, tables);
        let searched = replica.read(|ledger, tables| {
            for (_, id, allocation) in found.iter_mut().filter(|(.., it)| !it.ended) {
                *allocation = ledger.allocation(*id, tables).unwrap_or(*allocation);
            }
            let rest = ledger.updates(Party::Bank(self.bank), place);
            if !rest.is_in_memory() {
                return Some(place);
            }
            let rest = rest.read(UPDATES_PER_READ, tables);
            found.extend(rest.iter().zip(1..).filter_map(|(update, count)| {
                let id = self.created(update)?;
                Some((place + count, id, ledger.allocation(id, tables)?))
            }));
            None
        });
        self.page(found, searched)
    }

    /// The allocations that are wanted or may yet be, and the place up to which it has looked.
    fn search_statement(
        &self,
        replica: &Replica<Ledger>,
        tables: &dyn ReadTables,
    ) -> (Vec<Listed>, u64) {
        let (mut found, mut wanted, mut place) = (Vec::new(), 0, self.after);
        let end = self.after.saturating_add(limits::UPDATES_SCANNED_PER_LISTING);
        while place < end {
            let recent = replica.read(|ledger, _| ledger.updates(Party::Bank(self.bank), place));
            let count = UPDATES_PER_READ.min((end - place) as usize);
            let updates = recent.read(count, tables);
            for update in &updates {
                if let Some(id) = self.created(update) {
                    if wanted == self.limit || found.len() == MOST_CANDIDATES {
                        return (found, place);
                    }
                    let now = replica.read(|ledger, tables| ledger.allocation(id, tables));
                    let now = now.filter(|it| self.wants(it) || (!it.ended && self.is_on_side(it)));
                    wanted += usize::from(now.is_some_and(|now| self.wants(&now)));
                    found.extend(now.map(|now| (place + 1, id, now)));
                }
                place += 1;
            }
            if updates.len() < count {
                break;
            }
        }
        (found, place)
    }

    fn created(&self, update: &Update) -> Option<B256> {
        match (update.kind, update.about.split_memo().0) {
            (Kind::Created, &About::Allocation { id, payee, .. }) => {
                ((payee == Payee::Backing) == self.of_deposits).then_some(id)
            }
            _ => None,
        }
    }
}
