//! The methods that change nothing. Each is linearizable, and shows a bank only its own business.

use alloy_primitives::B256;
use jsonrpsee::types::Params;
use kestrel_raft::ReadTables;
use serde_json::json;

use super::{
    error::Error,
    fields::Fields,
    limits,
    methods::Read,
    server::{Answer, Api, Credential},
    update_views,
    views::{self, Quantity, render},
};
use crate::rules::{
    BankId, CommandError, Ledger, Party, Payee, Registry, Settlement, read_context, read_memo,
    read_parties, read_return, read_settlement, read_stand_ins, read_submission,
};

impl Api {
    pub async fn read(&self, method: Read, credential: Credential, params: &Params<'_>) -> Answer {
        let admitted = self.admit(credential, |party| method.allows(party)).await;
        // A bank checks whose token it has before it writes, as it may during a review.
        if let (Read::GetParty, Err(_)) = (method, &admitted) {
            let party = self.despite_rotation(admitted, credential)?;
            return Ok(render(&json!({ "party": self.registry().name(party) })));
        }
        let party = admitted?;
        if matches!(
            method,
            Read::GetAllocation
                | Read::GetDeposit
                | Read::ListAllocations
                | Read::ListDeposits
                | Read::GetBalance
                | Read::ListBanks
                | Read::GetUpdates
        ) {
            // A new leader answers before its first command has ended the edits that fell due.
            let now_ms = self.replica.now_ms();
            self.until(|ledger, _| ledger.deadline_before(now_ms).is_none()).await?;
        }
        let history = || self.replica.read(|ledger, _| ledger.recovery());
        let began_in = history();
        let answer = self.read_for(party, credential, method, Fields::new(params)?).await;
        self.still_admits(credential, party)?;
        // A recovery may undo a bank's admission, and its number may then be another's.
        if history() == began_in { answer } else { Err(Error::Busy) }
    }

    async fn read_for(
        &self,
        party: Party,
        credential: Credential,
        method: Read,
        mut fields: Fields<'_>,
    ) -> Answer {
        self.check_reader(method, (party, credential), &mut fields)?;
        match method {
            Read::GetHead => self.summary(fields, |ledger| {
                let head = ledger.heartbeat();
                let (number, time) = (Quantity::from(head.number), Quantity::from(head.time_ms));
                let generation = Quantity::from(head.generation);
                json!({ "number": number, "hash": head.hash, "time": time, "generation": generation })
            }),
            Read::GetParty => self.summary(fields, |ledger| {
                let name = ledger.registry().name(party);
                match ledger.authenticate_reader(credential.0) {
                    Some(_) => json!({ "party": name, "readOnly": true }),
                    None => json!({ "party": name }),
                }
            }),
            Read::ListReadTokens => self.list_read_tokens(party, fields),
            Read::ListActs => self.list_acts(fields).await,
            Read::ListDeposits => self.list_deposits(party, fields).await,
            Read::GetHoldTime => self.summary(fields, |it| views::hold_time(it.hold_time())),
            Read::GetParams => self.summary(fields, super::amendments::params),
            Read::ListBlockedWallets => self.list_blocked(fields).await,
            Read::GetConfirmers => self.get_confirmers(fields).await,
            Read::GetBacking => self.summary(fields, |ledger| {
                let number = Quantity::from(ledger.record().number);
                json!({ "balance": Quantity(ledger.backing()), "blockNumber": number })
            }),
            Read::ListBanks => self.list_banks(fields),
            Read::ListRequests => self.summary(fields, views::requests),
            Read::ListBars => self.summary(fields, |ledger| {
                json!({ "bars": ledger.bars().iter().map(views::bar).collect::<Vec<_>>() })
            }),
            Read::GetBalance => self.get_balance(party, fields),
            Read::GetAllocation => self.get_allocation(party, false, fields).await,
            Read::GetDeposit => self.get_allocation(party, true, fields).await,
            Read::GetWithdrawal => self.get_withdrawal(party, fields).await,
            Read::GetCommit => self.get_commit(fields).await,
            Read::GetUpdates => self.get_updates(party, fields).await,
            Read::GetStatement => self.get_statement(party, fields).await,
            Read::ListDays => self.list_days(party, fields).await,
            Read::ListAllocations => self.list_allocations(party, fields).await,
        }
    }

    /// Whose business a call is about: the caller's own, unless the operator names a `bank`.
    pub fn subject(&self, caller: Party, fields: &mut Fields) -> Result<Party, Error> {
        let named = fields.optional("bank", |fields, name| fields.bank(name, &self.registry()))?;
        match named.map(Party::Bank) {
            Some(bank) if caller == bank || caller == Party::Operator => Ok(bank),
            Some(_) => Err(CommandError::Forbidden.into()),
            None => Ok(caller),
        }
    }

    pub fn subject_bank(&self, caller: Party, fields: &mut Fields) -> Result<BankId, Error> {
        match self.subject(caller, fields)? {
            Party::Bank(bank) => Ok(bank),
            Party::Operator | Party::Builder | Party::Approver => {
                Err(Error::invalid("bank", "is missing"))
            }
        }
    }

    fn summary(&self, fields: Fields, view: impl FnOnce(&Ledger) -> serde_json::Value) -> Answer {
        fields.finish()?;
        Ok(render(&self.replica.read(|ledger, _| view(ledger))))
    }

    fn list_banks(&self, mut fields: Fields) -> Answer {
        let has_positions = fields.optional("positions", Fields::take)?.unwrap_or(false);
        self.summary(fields, |ledger| views::banks(ledger, has_positions))
    }

    fn list_read_tokens(&self, caller: Party, mut fields: Fields) -> Answer {
        let party = self.subject(caller, &mut fields)?;
        self.summary(fields, |ledger| views::read_tokens(party, ledger))
    }

    fn get_balance(&self, party: Party, mut fields: Fields) -> Answer {
        let bank = self.subject_bank(party, &mut fields)?;
        self.summary(fields, |ledger| views::balance(bank, ledger))
    }

    async fn get_allocation(&self, party: Party, deposit: bool, mut fields: Fields<'_>) -> Answer {
        let id = fields.hash("id")?;
        fields.finish()?;
        let find = || self.replica.read(|ledger, tables| ledger.allocation(id, tables));
        let found = (kestrel_cold::read(find).await?)
            .filter(|found| may_see(party, found.owner, found.payee))
            .filter(|found| (found.payee == Payee::Backing) == deposit)
            .ok_or(if deposit {
                CommandError::DepositMissing
            } else {
                CommandError::AllocationMissing
            })?;
        let memo = self.replica.read(|_, tables| read_memo(id, &found, tables));
        Ok(views::allocation_or_deposit(id, &found, memo.as_ref(), &self.registry()))
    }

    async fn get_withdrawal(&self, party: Party, mut fields: Fields<'_>) -> Answer {
        let id = fields.hash("id")?;
        fields.finish()?;
        let found = self.settlement(party, id).await?;
        let mut view = found.and_then(|found| views::withdrawal(id, &found, &self.registry()));
        let deposit = self.replica.read(|_, tables| read_return(id, tables));
        if let Some((view, deposit)) = view.as_mut().zip(deposit) {
            view["returnedBy"] = json!(deposit);
        }
        Ok(render(&view))
    }

    /// How the leg with this ID settled, if it has and `party` may know.
    pub async fn settlement(&self, party: Party, id: B256) -> Result<Option<Settlement>, Error> {
        self.until_filed(|ledger| ledger.unfiled_block_of(id)).await?;
        let found = self.history(move |tables, _| match read_parties(id, tables) {
            // A stranger's `null` needs no row, and so no archive.
            Some((owner, payee)) if !may_see(party, owner, payee) => None,
            _ => read_settlement(id, tables),
        });
        Ok(found.await?.filter(|found| may_see(party, found.owner, found.payee)))
    }

    /// Waits until the block that `needed` names, if it names one, can be read.
    async fn until_filed(&self, needed: impl Fn(&Ledger) -> Option<u64>) -> Result<(), Error> {
        let block = self.replica.read(|ledger, _| needed(ledger));
        if block.is_some() {
            self.until(|ledger, _| ledger.unfiled_block() != block).await?;
        }
        Ok(())
    }

    /// Those of the next block, or those that a committed block faced.
    async fn get_confirmers(&self, mut fields: Fields<'_>) -> Answer {
        let Some(number) = fields.optional("blockNumber", Fields::number)? else {
            return self.summary(fields, |ledger| {
                let mandates = ledger.heartbeat().may_have_mandates.then(|| ledger.mandates());
                let view =
                    views::confirmers(ledger.heartbeat().confirmers_epoch, ledger.confirmers());
                views::with_mandates(view, mandates)
            });
        };
        fields.finish()?;
        let faced = self.history(move |view, _| {
            let stand_ins = read_stand_ins(number, view);
            let then = read_context(number, view)?;
            let faced = views::confirmers(then.confirmers_epoch, &then.confirmers);
            Some(views::with_stand_ins(faced, stand_ins))
        });
        Ok(render(&faced.await?))
    }

    async fn get_commit(&self, mut fields: Fields<'_>) -> Answer {
        let number = fields.number("number")?;
        let skipped = fields.optional("after", Fields::number)?.unwrap_or(0) as usize;
        let limit = fields.limit(usize::MAX, usize::MAX)?;
        let is_whole = fields.optional("submission", Fields::take)?.unwrap_or(true);
        fields.finish()?;
        self.until_filed(|ledger| ledger.unfiled_block().filter(|block| *block == number)).await?;
        let answer = self.history(move |view, _| {
            let page = read_submission(number, view).map(|mut submission| {
                let count = submission.legs.len();
                submission.legs.drain(..skipped.min(count));
                submission.legs.truncate(limit);
                (submission, count)
            });
            render(
                &page
                    .as_ref()
                    .map(|(submission, count)| views::commit(submission, *count, is_whole)),
            )
        });
        answer.await
    }

    async fn get_updates(&self, caller: Party, mut fields: Fields<'_>) -> Answer {
        let party = self.subject(caller, &mut fields)?;
        let after = self.resume(party, &mut fields, "after")?;
        let limit = fields.limit(limits::UPDATES_PER_DEFAULT_PAGE, limits::UPDATES_PER_PAGE)?;
        fields.finish()?;
        self.until(|ledger, _| ledger.has_dated_its_restores()).await?;
        let (numbering, recent) = self.replica.read(|ledger, tables| {
            (ledger.numbering(party).dated(tables), ledger.updates(party, after))
        });
        // So few updates cost less to show than to hand to another thread.
        let is_small = recent.is_in_memory();
        let page = move |view: &dyn ReadTables, registry: &Registry| {
            let last = numbering.number(recent.last).into();
            let updates = recent.read(limit, view);
            render(&update_views::UpdatePage {
                base: Some(numbering.base()).filter(|base| *base > 0).map(Into::into),
                updates: update_views::updates(party, &numbering, after, &updates, registry),
                last,
            })
        };
        match is_small {
            true => Ok(page(&self.replica.view(), &self.registry())),
            false => self.history(page).await,
        }
    }
}

fn may_see(party: Party, owner: BankId, payee: Payee) -> bool {
    match party {
        Party::Operator => true,
        Party::Builder | Party::Approver => false,
        Party::Bank(bank) => owner == bank || payee == Payee::Bank(bank),
    }
}
