//! Deposits that carry a reference, or that return a withdrawal.

use alloy_primitives::{Address, B256};
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{Amount, BlockHash, encoding::Extensible};
use serde::{Deserialize, Serialize};

use super::{
    About, Allocation, BankId, CommandError, Done, Kind, Ledger, Outcome, Party, read_proposal,
    tables::ROOT,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReferencedDeposit {
    pub wallet: Address,
    pub amount: Amount,
    pub reference: String,
}

/// Sends a withdrawal back. Its record may be in the archive, which the machine never reads, so the
/// replica that took the command has looked it up, and has checked that the caller received it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Return {
    pub returned: Returned,
    pub sender: Address,
    pub amount: Amount,
    /// The block that settled it. While the chain has that block, the rest is true.
    pub block: (u64, BlockHash),
}

/// Why a deposit was made. History has it, so its encoding is frozen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memo {
    Reference(String),
    Return(Returned),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Returned {
    pub withdrawal: B256,
    pub reason: String,
    /// The owner of the allocation that paid it.
    pub payer: BankId,
}

impl Memo {
    pub fn reference(&self) -> Option<&str> {
        if let Self::Reference(reference) = self { Some(reference) } else { None }
    }

    pub fn returned(&self) -> Option<&Returned> {
        if let Self::Return(returned) = self { Some(returned) } else { None }
    }
}

fn memo_key(deposit: B256) -> Vec<u8> {
    [b"memo-", deposit.as_slice()].concat()
}

fn return_key(withdrawal: B256) -> Vec<u8> {
    [b"return-", withdrawal.as_slice()].concat()
}

pub fn read_memo(id: B256, deposit: &Allocation, tables: &dyn ReadTables) -> Option<Memo> {
    let row = deposit.drawer.has_memo.then(|| tables.get(ROOT, &memo_key(id)))??;
    Some(Memo::clone(&decode::<Extensible<Memo>>(&row)))
}

/// The deposit that returns this withdrawal, unless there is none or it was cancelled.
pub fn read_return(withdrawal: B256, tables: &dyn ReadTables) -> Option<B256> {
    tables.get(ROOT, &return_key(withdrawal)).map(|row| decode(&row))
}

pub(super) fn store_memo(deposit: B256, memo: Memo, tables: &mut dyn Tables) {
    if let Some(returned) = memo.returned() {
        tables.put(ROOT, &return_key(returned.withdrawal), encode(&deposit));
    }
    tables.put(ROOT, &memo_key(deposit), encode(&Extensible::from(memo)));
}

/// The result of a command that made or edited an allocation or a deposit.
pub(super) fn result(id: B256, allocation: Allocation, tables: &dyn ReadTables) -> Done {
    match read_memo(id, &allocation, tables) {
        Some(memo) => Done::Deposit(id, allocation, memo.into()),
        None => Done::Allocation(id, allocation),
    }
}

impl Ledger {
    pub(super) fn return_withdrawal(
        &mut self,
        bank: BankId,
        terms: &Return,
        secret: B256,
        tables: &mut dyn Tables,
    ) -> Outcome {
        let Return { ref returned, sender, amount, block: (number, hash) } = *terms;
        if read_proposal(number, tables).is_none_or(|block| block.header.hash() != hash) {
            return Err(CommandError::WithdrawalMissing);
        }
        if read_return(returned.withdrawal, tables).is_some() {
            return Err(CommandError::AlreadyReturned);
        }
        let memo = Some(Memo::Return(returned.clone()));
        self.create(Allocation::deposit(bank, sender, amount), memo, secret, tables)
    }

    /// Tells the payer that an update of this `kind` has happened to a return. A cancelled one paid
    /// nobody, so the withdrawal can be returned again.
    pub(super) fn advance_return(
        &mut self,
        returned: &Returned,
        id: B256,
        deposit: &Allocation,
        kind: Kind,
        tables: &mut dyn Tables,
    ) {
        let kind = match kind {
            Kind::Created => Kind::Returned,
            Kind::Settled => Kind::ReturnClaimed,
            Kind::Revoked => {
                tables.delete(ROOT, &return_key(returned.withdrawal));
                Kind::ReturnCancelled
            }
            _ => return,
        };
        let Allocation { owner: by, opening_amount: amount, drawer, .. } = *deposit;
        let (wallet, returned) = (drawer.address.unwrap_or_default(), Box::new(returned.clone()));
        let payer = Party::Bank(returned.payer);
        self.tell(payer, kind, 0, About::Return { id, by, wallet, amount, returned }, tables);
    }
}
