//! Listing a bank's deposits, and making the one that returns a withdrawal.

use std::collections::BTreeMap;

use alloy_primitives::B256;
use kestrel_raft::Replica;
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};

use super::{
    error::Error,
    fields::Fields,
    limits::{ALLOCATIONS_PER_DEFAULT_PAGE, ALLOCATIONS_PER_PAGE},
    listing::Query,
    server::{Answer, Api},
    views::{self, Quantity, render},
};
use crate::rules::{
    Action, Allocation, BankId, CommandError, Ledger, Party, Payee, Return, Returned, SHARDS,
    State, read_memo, read_proposal,
};

/// What ISO 20022 takes as a return's reason.
const LONGEST_REASON: usize = 35;

type Deposits = Vec<(B256, Allocation)>;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum DepositState {
    Open,
    Closing,
    Claimed,
    Cancelled,
}

impl From<DepositState> for State {
    fn from(state: DepositState) -> Self {
        match state {
            DepositState::Open => Self::Live,
            DepositState::Closing => Self::Closing,
            DepositState::Claimed => Self::Spent,
            DepositState::Cancelled => Self::Revoked,
        }
    }
}

impl Api {
    pub async fn returning(&self, party: Party, fields: &mut Fields<'_>) -> Result<Action, Error> {
        let (withdrawal, reason) = (fields.hash("id")?, fields.text("reason")?);
        if reason.chars().count() > LONGEST_REASON {
            let problem =
                format!("must be a code such as AC04, or up to {LONGEST_REASON} characters");
            return Err(Error::invalid("reason", problem));
        }
        self.replica.barrier().await?;
        let found = self.settlement(party, withdrawal).await?;
        let found =
            found.filter(|it| it.payee != Payee::Backing).ok_or(CommandError::WithdrawalMissing)?;
        if !matches!(found.payee, Payee::Bank(bank) if party == Party::Bank(bank)) {
            return Err(CommandError::Forbidden.into());
        }
        let block = || read_proposal(found.block_number, &self.replica.view());
        let block = kestrel_cold::read(block).await?;
        let block =
            (found.block_number, block.ok_or(CommandError::WithdrawalMissing)?.header.hash());
        let returned = Returned { withdrawal, reason, payer: found.owner };
        Ok(Action::Return(
            Return { returned, sender: found.sender, amount: found.amount, block }.into(),
        ))
    }

    /// Those that are open come from memory, by ID. Any others come from the bank's updates, by age.
    pub async fn list_deposits(&self, caller: Party, mut fields: Fields<'_>) -> Answer {
        let bank = self.subject_bank(caller, &mut fields)?;
        let state = fields.optional("state", Fields::take::<DepositState>)?.map(State::from);
        let limit = fields.limit(ALLOCATIONS_PER_DEFAULT_PAGE, ALLOCATIONS_PER_PAGE)?;
        let replica = self.replica.clone();
        if let Some(state @ (State::Live | State::Closing)) = state {
            let after = fields.optional("cursor", Fields::hash)?.unwrap_or_default();
            fields.finish()?;
            let answer = self.history(move |_, _| {
                let (found, cursor) = open_deposits(&replica, bank, state, after, limit)?;
                Some(page(found, json!(cursor), &replica))
            });
            // More has changed during the search than the ledger remembers.
            return answer.await?.ok_or(Error::Busy);
        }
        let after = self.resume(Party::Bank(bank), &mut fields, "cursor")?;
        fields.finish()?;
        let query = Query { bank, of_deposits: true, state, side: None, after, limit };
        let answer = self.history(move |tables, _| {
            let listed = query.in_statement(&replica, tables);
            let numbering = replica.read(|ledger, _| ledger.numbering(Party::Bank(bank)));
            let cursor = listed.cursor.map(|place| Quantity::from(numbering.number(place)));
            let found = listed.found.into_iter().map(|(_, id, deposit)| (id, deposit));
            page(found.collect(), json!(cursor), &replica)
        });
        answer.await
    }
}

/// Shards lie in the order of their IDs, and the machine is held for one at a time. As with
/// allocations, that search only chooses what is then read at one moment.
fn open_deposits(
    replica: &Replica<Ledger>,
    bank: BankId,
    state: State,
    after: B256,
    limit: usize,
) -> Option<(Deposits, Option<B256>)> {
    let wants = |(id, deposit): &(B256, Allocation)| *id > after && deposit.state() == state;
    let version = replica.read(|ledger, _| ledger.sources_version());
    let (mut ids, mut shards) = (Vec::new(), usize::from(after[0])..SHARDS);
    while let Some(shard) = shards.next().filter(|_| ids.len() < limit) {
        replica
            .read(|it, _| ids.extend(it.open_deposits(bank, shard).filter(wants).map(|it| it.0)));
    }
    ids.sort_unstable();
    ids.truncate(limit);
    let searched = ids.get(limit - 1).copied();
    let now: BTreeMap<_, _> = replica.read(|ledger, _| {
        Some(ledger.deposits_again(bank, ids.into_iter(), version)?.filter(wants).collect())
    })?;
    let is_searched = |(id, _): &(B256, _)| searched.is_none_or(|last| *id <= last);
    let found = Vec::from_iter(now.into_iter().take_while(is_searched).take(limit));
    let cursor = found.get(limit - 1).map(|(id, _)| *id).or(searched);
    Some((found, cursor))
}

fn page(found: Deposits, cursor: Value, replica: &Replica<Ledger>) -> Box<RawValue> {
    // The page is newer than the tables of its search, which may lack its banks and memos.
    let registry = &replica.read(|ledger, _| ledger.registry().clone());
    let view = |(id, deposit)| {
        let memo = replica.read(|_, tables| read_memo(id, &deposit, tables));
        views::allocation_or_deposit(id, &deposit, memo.as_ref(), registry)
    };
    render(&json!({ "deposits": Vec::from_iter(found.into_iter().map(view)), "cursor": cursor }))
}
