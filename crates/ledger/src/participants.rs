//! The calls by which participants give mandates, and their verifiers guard them.
//!
//! Each is checked against a current replica first, so that one which changes nothing is not replicated.
//! That also keeps these commands from replicas of a release that does not know them.

use std::collections::BTreeSet;

use kestrel_net::{CallError, Caller, Net};
use kestrel_node::{Health, Node};
use kestrel_protocol::{
    encoding::Extensible,
    ledger::ConfirmersVersion,
    mandates::{GetMandates, Mandate, NewKey, RecordSeals, Refusal, Signed, Suspend},
};
use kestrel_raft::Replica;
use metrics::gauge;

use crate::{
    backup::Uploads,
    rules::{Command, Ledger, Novelty, Reply, Sealed, Suspension},
};

/// Twice as many as a verifier can have in flight.
const MAX_SEALS: usize = 256;

pub fn serve(node @ Node { net, .. }: &Node, replica: &Replica<Ledger>) {
    let own = replica.clone();
    net.handle(move |_: Caller, signed: Signed<Mandate>| {
        state(own.clone(), signed, Ledger::check_mandate, Command::SetMandate)
    });
    let (own, uploads) = (replica.clone(), Uploads::of(node));
    net.handle(move |_: Caller, signed: Signed<NewKey>| {
        replace_key(own.clone(), uploads.clone(), signed)
    });
    let own = replica.clone();
    net.handle(move |_: Caller, _: GetMandates| {
        let replica = own.clone();
        async move {
            replica.barrier().await?;
            Ok(replica.read(|ledger, _| ledger.mandates()))
        }
    });
    let (own, asked) = (replica.clone(), net.clone());
    net.handle(move |caller: Caller, call: RecordSeals| {
        record_seals(own.clone(), participant_of(&asked, &caller), call)
    });
    let (own, asked) = (replica.clone(), net.clone());
    net.handle(move |caller: Caller, call: Suspend| {
        suspend(own.clone(), participant_of(&asked, &caller), call)
    });
}

/// The participant that the topology lists for a calling verifier.
pub fn participant_of(net: &Net, caller: &Caller) -> Option<String> {
    net.topology().node(&caller.name)?.participant.clone()
}

/// To name the present key again changes nothing, but waits for the archive as the change did.
async fn replace_key(
    replica: Replica<Ledger>,
    uploads: Uploads,
    signed: Signed<NewKey>,
) -> Result<Result<(), Refusal>, CallError> {
    replica.barrier().await?;
    let NewKey { participant, key, .. } = &signed.statement;
    let is_new = replica.read(|ledger, _| ledger.confirmers().get(participant) != Some(key));
    if is_new
        && let Err(refusal) =
            state(replica, signed, Ledger::check_new_key, Command::ReplaceKey).await?
    {
        return Ok(Err(refusal));
    }
    // Repeats are not rationed, so they must not cause uploads.
    uploads.ensure(is_new).await.map(Ok)
}

async fn state<T: serde::Serialize>(
    replica: Replica<Ledger>,
    signed: T,
    check: fn(&Ledger, &T) -> Result<Novelty, Refusal>,
    command: fn(Box<Extensible<T>>) -> Command,
) -> Result<Result<(), Refusal>, CallError> {
    replica.barrier().await?;
    match replica.read(|ledger, _| check(ledger, &signed)) {
        Ok(Novelty::New) if replica.read(|ledger, _| ledger.awaits_activation()) => {
            Ok(Err(Refusal::NotActivated))
        }
        Ok(Novelty::New) => replica
            .submit(command(Box::new(signed.into())).into())
            .await
            .map(Reply::stated)
            .map_err(Into::into),
        settled => Ok(settled.map(drop)),
    }
}

/// A replica that lags may still show a mandate that has ended, and the command then does nothing.
async fn with_mandate(
    replica: &Replica<Ledger>,
    participant: Option<String>,
) -> Result<Option<String>, CallError> {
    let has_one = |name: &String| replica.read(|ledger, _| ledger.covers().contains_key(name));
    if !participant.as_ref().is_some_and(has_one) {
        replica.barrier().await?;
    }
    Ok(participant.filter(has_one))
}

async fn record_seals(
    replica: Replica<Ledger>,
    participant: Option<String>,
    RecordSeals { seals }: RecordSeals,
) -> Result<bool, CallError> {
    if seals.len() > MAX_SEALS {
        return Err(CallError::Invalid(format!("a call may carry {MAX_SEALS} seals")));
    }
    let Some(participant) = with_mandate(&replica, participant).await? else { return Ok(false) };
    replica.submit(Command::Sealed(Sealed { participant, seals }.into()).into()).await?;
    Ok(true)
}

async fn suspend(
    replica: Replica<Ledger>,
    participant: Option<String>,
    call: Suspend,
) -> Result<(), CallError> {
    let participant = participant.filter(|_| call.generation >= replica.identity().generation);
    if let Some(participant) = with_mandate(&replica, participant).await? {
        tracing::error!(participant, "a verifier with an alarm has suspended its mandate");
        replica.submit(Command::Suspend(Suspension { participant }.into()).into()).await?;
    }
    Ok(())
}

/// Keeps the mandates in a replica's status and metrics.
#[derive(Default)]
pub struct Reporter {
    /// With the head. Nothing that is shown changes unless one of them does.
    shown_at: Option<(ConfirmersVersion, u64)>,
    /// The participants that have had a gauge.
    labelled: BTreeSet<String>,
}

impl Reporter {
    pub fn report(&mut self, replica: &Replica<Ledger>, health: &Health) {
        let heartbeat = replica.read(|ledger, _| ledger.heartbeat());
        let at = Some((heartbeat.confirmers_version(), heartbeat.number));
        if std::mem::replace(&mut self.shown_at, at) == at {
            return;
        }
        let mandates = replica.read(|ledger, _| ledger.mandates());
        // The names exist before any mandate does, so that an alert on them can be checked.
        gauge!("kestrel_ledger_stood_in_for").set(0);
        gauge!("kestrel_ledger_mandate_suspended").set(0);
        gauge!("kestrel_ledger_mandates").set(mandates.covers.len() as f64);
        self.labelled.extend(mandates.absences.keys().chain(&mandates.suspended).cloned());
        for name in &self.labelled {
            gauge!("kestrel_ledger_stood_in_for", "participant" => name.clone())
                .set(u8::from(mandates.absences.contains_key(name)));
            gauge!("kestrel_ledger_mandate_suspended", "participant" => name.clone())
                .set(u8::from(mandates.suspended.contains(name)));
        }
        health.set("mandates", heartbeat.may_have_mandates.then_some(mandates));
    }
}
