//! From a write's parameters to the action that the machine is given.

use alloy_primitives::B256;
use jsonrpsee::types::Params;
use kestrel_protocol::{
    PublicKey, Role, encoding::Extensible, log::NodeSignature, money::Currency,
};

use super::{amendments, error::Error, fields::Fields, methods::Change, server::Api};
use crate::rules::{
    Action, Appointment, DayToClose, Drawer, Edit, Expiry, NewBank, NewCurrency, NewHoldTime,
    NewReader, NewToken, Party, Payment, ReaderName, ReferencedDeposit, Registry, Request,
    Retirement,
};

impl Api {
    /// The write's command ID, its action, and any pass for a review.
    pub async fn command(
        &self,
        party: Party,
        method: Change,
        params: &Params<'_>,
        registry: &Registry,
    ) -> Result<(String, Action, Option<NodeSignature>), Error> {
        let mut fields = Fields::new(params)?;
        let command_id = fields.name("commandId")?;
        let pass = fields.optional("reviewPass", Fields::take)?;
        let action = match method {
            Change::AppointOfficer => self.appointment(&mut fields, registry)?,
            // Boxed, so that no other write carries the state of its reads.
            Change::ReturnWithdrawal => Box::pin(self.returning(party, &mut fields)).await?,
            Change::RotateKey => Box::pin(self.rotation(&command_id, &mut fields)).await?,
            _ => action(method, &mut fields, registry)?,
        };
        fields.finish().map(|()| (command_id, action, pass))
    }

    fn appointment(&self, fields: &mut Fields, registry: &Registry) -> Result<Action, Error> {
        let (name, token_hash): (_, B256) = (fields.name("party")?, fields.hash("tokenHash")?);
        let officer = registry.party(&name).filter(|party| party.is_officer());
        let officer = officer.ok_or(Error::invalid("party", "must be operator or approver"))?;
        let signature: NodeSignature = fields.take("authorization")?;
        let message = Appointment::message(self.genesis_config.genesis_hash(), &name, token_hash);
        match self.net.signer(message.as_bytes(), &signature) {
            Some((signer, Role::Operator)) if signer == Appointment::SIGNER => {
                Ok(Action::AppointOfficer(Appointment { officer, token_hash }.into()))
            }
            _ => Err(Error::invalid(
                "authorization",
                "is not this deployment's authority's, for these terms",
            )),
        }
    }
}

fn action(method: Change, fields: &mut Fields, registry: &Registry) -> Result<Action, Error> {
    Ok(match method {
        Change::CreateAllocation => Action::CreateAllocation {
            recipient: fields.bank("recipient", registry)?,
            amount: fields.amount("amount")?,
            drawer: Drawer {
                address: fields.drawer("drawer")?,
                sees_funds: fields.optional("showFunds", Fields::take)?.unwrap_or(false),
                refills: fields.optional("refill", Fields::take)?.unwrap_or(false),
                has_memo: false,
            },
            expiry: expiry(fields)?,
        },
        Change::AcceptAllocation => Action::Edit(fields.hash("id")?, Edit::Accept),
        Change::WithdrawAcceptance => Action::Edit(fields.hash("id")?, Edit::WithdrawAcceptance),
        Change::TopUpAllocation => {
            Action::Edit(fields.hash("id")?, Edit::TopUp(fields.amount("amount")?))
        }
        Change::ReduceAllocation => {
            Action::Edit(fields.hash("id")?, Edit::Reduce(fields.amount("amount")?))
        }
        Change::RevokeAllocation => Action::Edit(fields.hash("id")?, Edit::Revoke),
        Change::CreateDeposit => deposit(fields)?,
        Change::CancelDeposit => Action::Edit(fields.hash("id")?, Edit::CancelDeposit),
        Change::FreezeBank => Action::SetFrozen(fields.bank("bank", registry)?, true),
        Change::UnfreezeBank => Action::SetFrozen(fields.bank("bank", registry)?, false),
        Change::SetConfirmer => {
            let name = fields.name("participant")?;
            let key = PublicKey::try_from(fields.hash("key")?).and_then(PublicKey::usable);
            let key = key.map_err(|problem| Error::invalid("key", problem))?;
            Action::SetConfirmer(name, Some(Box::new(key)))
        }
        Change::RemoveConfirmer => Action::SetConfirmer(fields.name("participant")?, None),
        Change::LiftBar => Action::LiftBar(fields.name("builder")?),
        Change::AddBank => Action::AddBank(Extensible::from(NewBank {
            name: fields.name("bank")?,
            token_hash: fields.hash("tokenHash")?,
        })),
        Change::RetireBank => {
            Action::RetireBank(Retirement { bank: fields.bank("bank", registry)? }.into())
        }
        Change::Transfer => Action::Transfer(payment("recipient", fields, registry)?.into()),
        Change::PayIn => Action::PayIn(payment("bank", fields, registry)?.into()),
        Change::PayOut => Action::PayOut(payment("bank", fields, registry)?.into()),
        Change::Approve => Action::Approve(Request { id: fields.hash("id")? }.into()),
        Change::CancelRequest => Action::CancelRequest(Request { id: fields.hash("id")? }.into()),
        Change::SetHoldTime => {
            let usual_ms = fields.optional("usualMs", Fields::number)?;
            let cap_ms = fields.optional("capMs", Fields::number)?;
            Action::SetHoldTime(NewHoldTime { usual_ms, cap_ms }.into())
        }
        Change::Amend => amendments::amendment(fields)?,
        Change::BlockWallet => amendments::blocking(fields, true)?,
        Change::UnblockWallet => amendments::blocking(fields, false)?,
        Change::CloseDay => Action::CloseDay(DayToClose { date: fields.parsed("day")? }.into()),
        Change::SetCurrency => {
            let currency = fields.parsed("currency").map(Currency::listed)?;
            let currency = currency.map_err(|problem| Error::invalid("currency", problem))?;
            Action::SetCurrency(NewCurrency { currency }.into())
        }
        Change::AddReadToken => Action::AddReader(Extensible::from(NewReader {
            name: fields.text("name")?,
            token_hash: fields.hash("tokenHash")?,
        })),
        Change::RemoveReadToken => {
            Action::RemoveReader(ReaderName { name: fields.text("name")? }.into())
        }
        Change::AppointOfficer | Change::ReturnWithdrawal | Change::RotateKey => {
            unreachable!("these need the replica")
        }
        Change::Rejoin => Action::Rejoin,
        Change::RotateOwnToken => {
            Action::RotateOwnToken(NewToken { hash: fields.hash("tokenHash")? }.into())
        }
        Change::RotateToken => {
            let (field, name) = ("party", fields.name("party")?);
            let party =
                registry.party(&name).ok_or(Error::Unknown { field, what: "party", name })?;
            Action::RotateToken(party, fields.hash("tokenHash")?)
        }
    })
}

fn deposit(fields: &mut Fields) -> Result<Action, Error> {
    let (wallet, amount) = (fields.address("wallet")?, fields.amount("amount")?);
    Ok(match fields.optional("reference", Fields::text)? {
        None => Action::CreateDeposit { wallet, amount },
        Some(reference) => {
            Action::CreateReferencedDeposit(ReferencedDeposit { wallet, amount, reference }.into())
        }
    })
}

fn payment(bank: &'static str, fields: &mut Fields, registry: &Registry) -> Result<Payment, Error> {
    Ok(Payment {
        bank: fields.bank(bank, registry)?,
        amount: fields.amount("amount")?,
        reference: fields.optional("reference", Fields::text)?,
    })
}

fn expiry(fields: &mut Fields) -> Result<Expiry, Error> {
    let at_ms = fields.optional("expiresAt", Fields::number)?;
    match (at_ms, fields.optional("expiresIn", Fields::number)?) {
        (None, None) => Ok(Expiry::Never),
        (Some(at_ms), None) => Ok(Expiry::AtMs(at_ms)),
        (None, Some(0)) => Err(Error::invalid("expiresIn", "must be above 0")),
        (None, Some(ms)) => Ok(Expiry::AfterMs(ms)),
        (Some(_), Some(_)) => Err(Error::invalid("expiresIn", "cannot be given with expiresAt")),
    }
}
