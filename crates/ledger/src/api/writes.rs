//! The methods that change something.

use jsonrpsee::types::Params;
use kestrel_net::blocking;
use kestrel_protocol::{
    Submission,
    ledger::{Rejection, Verdict},
};
use serde_json::{json, value::RawValue};

use super::{
    amendments,
    error::Error,
    fields::Fields,
    methods::Change,
    server::{Answer, Api, Credential, Holder},
    views::{self, Quantity, render},
    writer::Answered,
};
use crate::{
    calls,
    rules::{Action, CommandError, Done, Ledger, Outcome, Party, Registry, Stage, Write},
};

impl Api {
    /// Whatever few writes wait for is boxed, since each write's state is copied several times.
    pub async fn change(
        &self,
        method: Change,
        credential: Credential,
        params: &Params<'_>,
    ) -> Answer {
        // This comes first, since a bank's number means something only in one history.
        let forced_s = self.replica.forced_s();
        // The machine refuses the approver what only the operator may do, and so records the attempt.
        let is_passed_on = |party| {
            method.allows(party) || party == Party::Approver && method.allows(Party::Operator)
        };
        // Only a refusal needs this replica to be up to date.
        let likely = self.recent.holder(credential).ok();
        let party = match likely {
            Some(Holder { party, may_write: true, .. }) if method.allows(party) => party,
            _ => match Box::pin(self.admit_writer(credential, is_passed_on)).await {
                admitted if matches!(method, Change::RotateOwnToken) => {
                    self.despite_rotation(admitted, credential)?
                }
                admitted if method.is_for_banks_in_review() => {
                    self.despite_review(admitted, credential)?
                }
                admitted => admitted?,
            },
        };
        let mut registry = self.recent.registry();
        let mut parsed = self.command(party, method, params, &registry).await;
        if let Err(Error::Unknown { .. }) = parsed {
            Box::pin(self.replica.barrier()).await?;
            registry = self.registry();
            parsed = self.command(party, method, params, &registry).await;
        }
        let (command_id, action, pass) = match parsed {
            Ok(command) => command,
            Err(_) if !method.allows(party) => return Err(CommandError::Forbidden.into()),
            // The error may say which banks there are.
            Err(error) => return self.still_admits(credential, party).and(Err(error)),
        };

        self.check_version(&action).await?;
        if likely.is_none() && matches!(action, Action::Edit(..)) && action.only_restricts() {
            Box::pin(self.check_can_hold(party)).await?;
        }
        let write = Write { party, token_hash: credential.0, command_id, action };
        if party.is_officer() {
            Box::pin(self.check_pass(&write, pass)).await?;
        }
        let ends_own_token = matches!(write.action, Action::RotateOwnToken(_));
        let only_restricts =
            write.action.only_restricts() || (ends_own_token && party.is_officer());
        if !only_restricts && likely.is_none_or(|it| it.awaits_activation) {
            Box::pin(self.check_activated(&write)).await?;
        }
        // Repeats are not rationed, so they must not cause uploads.
        let is_new_act = write.is_privileged() && !self.is_repeat(&write).await?;
        let done = self.write(&write, forced_s).await;
        let is_unarchived = done.as_ref().is_ok_and(|it| has_ended_secret(it, ends_own_token))
            && !Box::pin(self.uploads.catch_up(is_new_act)).await;
        // A first result may have been read from tables that have been replaced since.
        if self.replica.forced_s() != forced_s {
            return Err(kestrel_raft::Error::InDoubt.into());
        }
        let done = if is_unarchived { Err(Error::NotArchived) } else { done }?;
        // The leader's answer can name a bank whose admission this replica has yet to apply.
        if let Some(bank) = done.newest_bank().filter(|bank| !registry.has(*bank)) {
            let newer = Box::pin(self.replica.barrier()).await.ok().map(|_| self.registry());
            registry = newer.filter(|it| it.has(bank)).ok_or(kestrel_raft::Error::InDoubt)?;
        }
        Ok(result(done, &registry))
    }

    /// Keeps out of the Raft log what the previous release could not read there.
    async fn check_version(&self, action: &Action) -> Result<(), Error> {
        let check = || self.replica.read(|ledger, _| ledger.check_version(action));
        if action.needed_fork().is_some() && check().is_err() {
            Box::pin(self.replica.barrier()).await?;
            let stops_short = |it: &Ledger| it.awaits_own_keys() && !it.awaits_activation();
            check().map_err(|refusal| match self.replica.read(|it, _| stops_short(it)) {
                true => Error::AwaitsOwnKeys,
                false => refusal.into(),
            })?;
        }
        Ok(())
    }

    /// Protocol version 6 would let a revived token revoke for good.
    async fn check_can_hold(&self, party: Party) -> Result<(), Error> {
        let must_refuse = || self.replica.read(|ledger, _| ledger.cannot_hold_edits_of(party));
        if must_refuse() {
            self.replica.barrier().await?;
        }
        if must_refuse() { Err(CommandError::NotActivated.into()) } else { Ok(()) }
    }

    async fn is_repeat(&self, write: &Write) -> Result<bool, Error> {
        Ok(kestrel_cold::read(|| write.is_repeat(&self.replica.view())).await?)
    }

    /// A repeat passes, since it only fetches its first result.
    async fn check_activated(&self, write: &Write) -> Result<(), Error> {
        let must_wait = async || {
            let awaits = self.replica.read(|ledger, _| ledger.awaits_activation());
            Ok::<_, Error>(awaits && !self.is_repeat(write).await?)
        };
        if must_wait().await? {
            self.replica.barrier().await?;
            if must_wait().await? {
                return Err(CommandError::NotActivated.into());
            }
        }
        Ok(())
    }

    async fn write(&self, write: &Write, forced_s: u64) -> Result<Done, Error> {
        let (credential, party) = (Credential(write.token_hash), write.party);
        let is_for_review = write.action.only_restricts() || write.action == Action::Rejoin;
        let is_rotation = matches!(write.action, Action::RotateOwnToken(_));
        let (outcome, may_be_own) = match self.writer.write(write, forced_s, &self.request).await {
            Ok(Answered::Now(outcome)) => return outcome.map_err(Error::of_command),
            Ok(Answered::Earlier { outcome: Some(outcome), may_be_own }) => {
                (Ok(outcome), may_be_own)
            }
            Ok(Answered::Earlier { outcome: None, may_be_own }) => {
                (Box::pin(self.old_outcome(write.clone())).await, may_be_own)
            }
            Err(Error::OverShare) => (Err(Error::OverShare), false),
            Err(error) => return Err(error),
        };
        // The machine has not checked the token for this answer, which may be another request's.
        let mut admitted = Box::pin(self.admit(credential, |now| now == party)).await;
        if is_for_review {
            admitted = self.despite_review(admitted, credential);
        } else if is_rotation {
            admitted = self.despite_rotation(admitted, credential);
        }
        match admitted.and(outcome) {
            Ok(outcome) => outcome.map_err(Error::of_command),
            Err(Error::Refused(_) | Error::Busy) if may_be_own => {
                Err(kestrel_raft::Error::InDoubt.into())
            }
            Err(error) => Err(error),
        }
    }

    async fn old_outcome(&self, write: Write) -> Result<Outcome, Error> {
        let refusal = self.replica.read(|ledger, _| ledger.check_admission(&write));
        let outcome = self.history(move |tables, _| write.first_outcome(tables)).await?;
        // Its token was rotated while it waited, or its result has just been forgotten.
        outcome.ok_or(refusal.map_or_else(Error::from, |()| kestrel_raft::Error::InDoubt.into()))
    }

    pub async fn commit(&self, credential: Credential, params: Params<'static>) -> Answer {
        self.admit(credential, |party| party == Party::Builder).await?;
        // A full block is too much to parse on a socket's thread.
        let turn = self.turns.disk.take_patiently(&self.request, 1).await;
        let parsing = blocking(move || {
            let _turn = turn;
            submission(Fields::new(&params)?)
        });
        let submission = parsing.await?;
        self.still_admits(credential, Party::Builder)?;

        let verdict = calls::commit(&self.replica, &self.reader, submission).await?;
        Ok(render(&match verdict {
            Verdict::Committed => json!({ "outcome": "committed" }),
            Verdict::Rejected(rejection) => {
                self.still_admits(credential, Party::Builder)?;
                let (reason, message) = (<&str>::from(&rejection), rejection.to_string());
                let mut reply =
                    json!({ "outcome": "rejected", "reason": reason, "message": message });
                if let Rejection::LegFailed { index, reason } = rejection {
                    reply["leg"] = json!({ "index": Quantity(index.into()), "reason": reason });
                }
                reply
            }
        }))
    }
}

pub fn result(done: Done, registry: &Registry) -> Box<RawValue> {
    match done {
        Done::Allocation(id, found) => views::allocation_or_deposit(id, &found, None, registry),
        Done::Deposit(id, found, memo) => {
            views::allocation_or_deposit(id, &found, Some(&memo), registry)
        }
        Done::Takeover(takeover, stage) => render(&views::takeover(&takeover, stage, registry)),
        Done::Order(order, stage, done) => {
            let mut view = super::acts::order(&order, stage, registry);
            if let Some(done) = done {
                view["result"] = json!(result(*done, registry));
            }
            render(&view)
        }
        Done::Redone(_, done) => result(*done, registry),
        Done::Held(unchanged) => {
            let mut view = json!(result(*unchanged, registry));
            view["awaitsApprover"] = json!(true);
            render(&view)
        }
        Done::Reader(name) => render(&json!({ "name": name })),
        Done::Frozen(bank, frozen) => {
            render(&json!({ "bank": registry.name(Party::Bank(bank)), "frozen": frozen }))
        }
        Done::Confirmers(epoch) => render(&json!({ "epoch": Quantity::from(epoch) })),
        Done::BarLifted(builder) => render(&json!({ "builder": builder })),
        Done::TokenRotated(party) => render(&json!({ "party": registry.name(party) })),
        Done::Rejoined(party) => {
            render(&json!({ "party": registry.name(party), "state": "rejoined" }))
        }
        Done::Movement(movement, stage) => render(&views::movement(&movement, stage, registry)),
        Done::DayClosed { date, block, time_ms } => {
            let (day, block, time) =
                (date.to_string(), Quantity::from(block), Quantity::from(time_ms));
            render(&json!({ "day": day, "blockNumber": block, "closedAt": time }))
        }
        Done::HoldTime(times) => render(&views::hold_time(times)),
        Done::Amended { first_block } => {
            render(&json!({ "blockNumber": Quantity::from(first_block) }))
        }
        Done::Wallet(row) => render(&amendments::wallet(row)),
        Done::KeyRotated { key, first_block } => {
            let mut view = amendments::key(key);
            view["blockNumber"] = json!(Quantity::from(first_block));
            render(&view)
        }
        Done::Currency(currency) => render(&json!({ "currency": currency })),
        Done::BankAdded(bank) | Done::BankRetired(bank) => {
            render(&json!({ "bank": registry.name(Party::Bank(bank)) }))
        }
    }
}

fn submission(mut fields: Fields) -> Result<Submission, Error> {
    let submission = Submission {
        header: fields.take("header")?,
        manifest: fields.take("manifest")?,
        proof: fields.take("proof")?,
        confirmations: fields.take("confirmations")?,
        gateway_proof: fields.take("gatewayProof")?,
        legs: fields.take("legs")?,
    };
    fields.finish().map(|()| submission)
}

fn has_ended_secret(done: &Done, ends_own_token: bool) -> bool {
    match done {
        Done::Takeover(_, stage) => *stage == Stage::Settled || ends_own_token,
        Done::Order(_, _, Some(approved)) => has_ended_secret(approved, false),
        Done::TokenRotated(_) | Done::Reader(_) | Done::KeyRotated { .. } | Done::Confirmers(_) => {
            true
        }
        _ => false,
    }
}
