//! A bank's allocations, oldest first. The cursor is the place of an allocation's `created` update.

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
use crate::rules::{About, Allocation, BankId, Kind, Ledger, Party, Payee, SHARDS, State};

const UPDATES_PER_READ: usize = 4_096;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Side {
    Owner,
    Recipient,
}

#[derive(Clone, Copy)]
struct Query {
    bank: BankId,
    state: Option<State>,
    side: Option<Side>,
    after: u64,
    limit: usize,
}

struct Page {
    found: Vec<(B256, Allocation)>,
    /// The place after which more may follow.
    cursor: Option<u64>,
}

impl Api {
    pub async fn list_allocations(&self, caller: Party, mut fields: Fields<'_>) -> Answer {
        let bank = self.subject_bank(caller, &mut fields)?;
        let state = fields.optional("state", Fields::take)?;
        let side = fields.optional("role", Fields::take)?;
        let (numbering, after) = self.resume(Party::Bank(bank), &mut fields, "cursor")?;
        let limit =
            fields.limit(limits::ALLOCATIONS_PER_DEFAULT_PAGE, limits::ALLOCATIONS_PER_PAGE)?;
        fields.finish()?;

        let (query, replica) = (Query { bank, state, side, after, limit }, self.replica.clone());
        let answer = self.history(move |tables, genesis_config| {
            let Page { found, cursor } =
                query.among_open(&replica).unwrap_or_else(|| query.in_statement(&replica, tables));
            let found =
                found.iter().map(|(id, found)| views::allocation(*id, found, genesis_config));
            let cursor = cursor.map(|cursor| Quantity::from(numbering.number(cursor)));
            render(&json!({ "allocations": found.collect::<Vec<_>>(), "cursor": cursor }))
        });
        answer.await
    }
}

impl Query {
    fn wants(&self, allocation: &Allocation) -> bool {
        self.state.is_none_or(|state| allocation.state() == state)
            && self.side.is_none_or(|side| match side {
                Side::Owner => allocation.owner == self.bank,
                Side::Recipient => allocation.recipient() == Some(self.bank),
            })
    }

    fn last_update(&self, replica: &Replica<Ledger>) -> u64 {
        replica.read(|ledger, _| ledger.updates(Party::Bank(self.bank), u64::MAX).last)
    }

    /// Allocations that are open are listed from memory, so neither the length of the history nor
    /// the archive matters. The machine is held for one shard at a time.
    fn among_open(&self, replica: &Replica<Ledger>) -> Option<Page> {
        self.state
            .filter(|state| matches!(state, State::Offered | State::Live | State::Closing))?;
        // One that is created meanwhile could be missed, and then skipped by the cursor.
        let (mut last, mut found) = (self.last_update(replica), Vec::new());
        for shard in 0..SHARDS {
            replica.read(|ledger, _| {
                let listed = ledger.open_listing(self.bank, shard)?;
                let listed = listed.filter(|(place, ..)| self.after < *place && *place <= last);
                found.extend(listed.filter(|(.., allocation)| self.wants(allocation)));
                Some(())
            })?;
            if found.len() > self.limit + 1 {
                last = found.select_nth_unstable_by_key(self.limit, |(place, ..)| *place).1.0;
                found.truncate(self.limit + 1);
            }
        }
        found.sort_unstable_by_key(|(place, ..)| *place);
        let cursor = (found.len() > self.limit).then(|| found[self.limit - 1].0);
        let found = found.into_iter().take(self.limit).map(|(_, id, allocation)| (id, allocation));
        Some(Page { found: found.collect(), cursor })
    }

    fn in_statement(&self, replica: &Replica<Ledger>, tables: &dyn ReadTables) -> Page {
        let (mut found, mut place) = (Vec::new(), self.after);
        let last = self.last_update(replica);
        let end = last.min(self.after.saturating_add(limits::UPDATES_SCANNED_PER_LISTING));
        while place < end {
            let recent = replica.read(|ledger, _| ledger.updates(Party::Bank(self.bank), place));
            let wanted = UPDATES_PER_READ.min((end - place) as usize);
            let updates = recent.read(wanted, tables);
            for update in &updates {
                if let (Kind::Created, &About::Allocation { id, payee: Payee::Bank(_), .. }) =
                    (update.kind, &update.about)
                {
                    if found.len() == self.limit {
                        return Page { found, cursor: Some(place) };
                    }
                    let now = replica.read(|ledger, tables| ledger.allocation(id, tables));
                    found.extend(now.filter(|now| self.wants(now)).map(|now| (id, now)));
                }
                place += 1;
            }
            if updates.len() < wanted {
                break;
            }
        }
        Page { found, cursor: (place < last).then_some(place) }
    }
}
