//! The methods that change something.

use jsonrpsee::types::Params;
use kestrel_net::batcher::{Batcher, Shape};
use kestrel_protocol::{
    PublicKey, Submission,
    ledger::{Rejection, Verdict},
};
use kestrel_raft::Replica;
use serde_json::json;

use super::{
    error::Error,
    fields::Fields,
    limits::{ENTRIES_IN_FLIGHT, EXTRA_ENTRIES_IN_FLIGHT, QUEUED_WRITES, WRITES_PER_ENTRY},
    methods::Change,
    server::{Answer, Api, Credential},
    views::{self, Quantity, render},
};
use crate::{
    calls,
    rules::{Action, Command, Done, Edit, GenesisConfig, Ledger, Party, Reply, Write},
};

/// Gathers this replica's writes into Raft entries.
pub struct Writer(Batcher<Write, Result<Done, Error>>);

impl Writer {
    pub fn spawn(replica: &Replica<Ledger>) -> Self {
        let shape =
            Shape { queue: QUEUED_WRITES, batch: WRITES_PER_ENTRY, slots: ENTRIES_IN_FLIGHT };
        let replica = replica.clone();
        Self(Batcher::spawn_overtaking(shape, EXTRA_ENTRIES_IN_FLIGHT, move |writes| {
            answer(replica.clone(), writes)
        }))
    }
}

/// Replicates the writes that are new. A resend of one that has applied costs one read.
async fn answer(replica: Replica<Ledger>, mut writes: Vec<Write>) -> Vec<Result<Done, Error>> {
    // A replica that is cut off cannot tell whether a token still stands.
    if !replica.status().borrow().in_touch {
        return replicate(replica, writes).await;
    }
    let view = replica.view();
    let known: Vec<_> = writes.iter().map(|write| write.first_outcome(&view)).collect();
    drop(view);
    let mut outcomes = known.iter();
    writes.retain(|_| outcomes.next().is_some_and(Option::is_none));
    let mut rest =
        if writes.is_empty() { Vec::new() } else { replicate(replica, writes).await }.into_iter();
    let answer =
        |known: Option<Result<Done, _>>| known.map(|done| Ok(done?)).or_else(|| rest.next());
    known.into_iter().filter_map(answer).collect()
}

async fn replicate(replica: Replica<Ledger>, writes: Vec<Write>) -> Vec<Result<Done, Error>> {
    let count = writes.len();
    match replica.submit(Command::Writes(writes)).await {
        Ok(Reply::Writes(outcomes)) => outcomes.into_iter().map(|done| Ok(done?)).collect(),
        Ok(_) => unreachable!("a command's reply is of its own kind"),
        Err(error) => vec![Err(error.into()); count],
    }
}

impl Api {
    pub async fn change(
        &self,
        method: Change,
        credential: Credential,
        params: &Params<'_>,
    ) -> Answer {
        // Only a refusal needs this replica to be up to date.
        let party = match self.likely_party(credential) {
            Ok(party) if method.allows(party) => party,
            _ => self.admit(credential, |party| method.allows(party)).await?,
        };
        let mut fields = Fields::new(params)?;
        let command_id = fields.name("commandId")?;
        let action = action(method, &mut fields, &self.genesis_config)?;
        fields.finish()?;

        let write = Write { party, token_hash: credential.0, command_id, action };
        let genesis_config = &self.genesis_config;
        Ok(match self.writer.0.submit(write).await.map_err(|_| Error::Busy)?? {
            Done::Allocation(id, allocation) => {
                views::allocation_or_deposit(id, &allocation, genesis_config)
            }
            Done::Frozen(bank, frozen) => {
                render(&json!({ "bank": genesis_config.name(Party::Bank(bank)), "frozen": frozen }))
            }
            Done::Confirmers(epoch) => render(&json!({ "epoch": Quantity::from(epoch) })),
            Done::TokenRotated(party) => render(&json!({ "party": genesis_config.name(party) })),
        })
    }

    pub async fn commit(&self, credential: Credential, params: &Params<'_>) -> Answer {
        self.admit(credential, |party| party == Party::Builder).await?;
        let mut fields = Fields::new(params)?;
        let submission = Submission {
            header: fields.take("header")?,
            manifest: fields.take("manifest")?,
            proof: fields.take("proof")?,
            confirmations: fields.take("confirmations")?,
            gateway_proof: fields.take("gatewayProof")?,
            legs: fields.take("legs")?,
        };
        fields.finish()?;

        let verdict = calls::commit(&self.replica, self.genesis_config.clone(), submission).await?;
        Ok(render(&match verdict {
            Verdict::Committed => json!({ "outcome": "committed" }),
            Verdict::Rejected(rejection) => {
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

fn action(
    method: Change,
    fields: &mut Fields,
    genesis_config: &GenesisConfig,
) -> Result<Action, Error> {
    Ok(match method {
        Change::CreateAllocation => Action::CreateAllocation {
            recipient: fields.bank("recipient", genesis_config)?,
            amount: fields.amount("amount")?,
            drawer: fields.drawer("drawer")?,
            expires_at_ms: fields.optional("expiresAt", Fields::number)?,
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
        Change::CreateDeposit => Action::CreateDeposit {
            wallet: fields.address("wallet")?,
            amount: fields.amount("amount")?,
        },
        Change::CancelDeposit => Action::Edit(fields.hash("id")?, Edit::CancelDeposit),
        Change::FreezeBank => Action::SetFrozen(fields.bank("bank", genesis_config)?, true),
        Change::UnfreezeBank => Action::SetFrozen(fields.bank("bank", genesis_config)?, false),
        Change::SetConfirmer => {
            let name = fields.name("participant")?;
            let key = PublicKey::try_from(fields.hash("key")?);
            let key = key.map_err(|problem| Error::invalid("key", problem))?;
            Action::SetConfirmer(name, Some(Box::new(key)))
        }
        Change::RemoveConfirmer => Action::SetConfirmer(fields.name("participant")?, None),
        Change::RotateToken => {
            let (field, name) = ("party", fields.name("party")?);
            let party =
                genesis_config.party(&name).ok_or(Error::Unknown { field, what: "party", name })?;
            Action::RotateToken(party, fields.hash("tokenHash")?)
        }
    })
}
