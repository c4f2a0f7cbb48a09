//! Listing a bank's deposits, and making the one that returns a withdrawal.

use alloy_primitives::B256;
use kestrel_raft::{ReadTables, Replica};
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
    Action, Allocation, BankId, CommandError, Ledger, Party, Payee, Registry, Return, Returned,
    SHARDS, State, read_memo, read_proposal,
};

/// What ISO 20022 takes as a return's reason.
const LONGEST_REASON: usize = 35;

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
        let block = self.replica.read(|_, tables| read_proposal(found.block_number, tables));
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
            let answer = self.history(move |tables, registry| {
                let found = open_deposits(&replica, bank, state, after, limit);
                let cursor = found.get(limit - 1).map(|(id, _)| *id);
                page(found, json!(cursor), tables, registry)
            });
            return answer.await;
        }
        let after = self.resume(Party::Bank(bank), &mut fields, "cursor")?;
        fields.finish()?;
        let query = Query { bank, of_deposits: true, state, side: None, after, limit };
        let answer = self.history(move |tables, registry| {
            let listed = query.in_statement(&replica, tables);
            let numbering = replica.read(|ledger, _| ledger.numbering(Party::Bank(bank)));
            let cursor = listed.cursor.map(|place| Quantity::from(numbering.number(place)));
            let found = listed.found.into_iter().map(|(_, id, deposit)| (id, deposit));
            page(found.collect(), json!(cursor), tables, registry)
        });
        answer.await
    }
}

/// Shards lie in the order of their IDs, and the machine is held for one at a time.
fn open_deposits(
    replica: &Replica<Ledger>,
    bank: BankId,
    state: State,
    after: B256,
    limit: usize,
) -> Vec<(B256, Allocation)> {
    let (mut found, mut shards) = (Vec::new(), usize::from(after[0])..SHARDS);
    while let Some(shard) = shards.next().filter(|_| found.len() < limit) {
        replica.read(|ledger, _| {
            let deposits = ledger.open_deposits(bank, shard);
            found.extend(deposits.filter(|(id, deposit)| *id > after && deposit.state() == state));
        });
    }
    found.sort_unstable_by_key(|(id, _)| *id);
    found.truncate(limit);
    found
}

fn page(
    found: Vec<(B256, Allocation)>,
    cursor: Value,
    tables: &dyn ReadTables,
    registry: &Registry,
) -> Box<RawValue> {
    let view = |(id, deposit)| {
        views::allocation_or_deposit(
            id,
            &deposit,
            read_memo(id, &deposit, tables).as_ref(),
            registry,
        )
    };
    render(&json!({ "deposits": Vec::from_iter(found.into_iter().map(view)), "cursor": cursor }))
}
