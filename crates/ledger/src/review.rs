//! The calls with which the operator's certificate conducts a review.

use std::sync::Arc;

use alloy_primitives::B256;
use kestrel_net::{CallError, Caller};
use kestrel_node::Node;
use kestrel_protocol::Fork;
use kestrel_protocol::ledger::{
    EndReview, GetAbsentees, ReclaimToken, Recovery, Reopen, SkipLostHistory,
};
use kestrel_raft::{ReadTables, Replica};

use crate::{
    backup::await_upload,
    rules::{Action, CarryOver, Command, Ledger, Party, Unfinished, Write, Written},
    service_keys::ServiceKeys,
};

pub fn serve(
    node @ Node { net, archive, .. }: &Node,
    replica: &Replica<Ledger>,
    keys: Arc<ServiceKeys>,
) {
    let (has_archive, uploads) = (archive.is_some(), archive.is_some() && !node.is_drill());
    let this = replica.clone();
    net.handle(move |_: Caller, call: EndReview| {
        reopen(this.clone(), keys.clone(), call, has_archive)
    });
    net.handle(|_: Caller, _: Reopen| async {
        let problem =
            "this command is older than Harrowgate, and cannot review it; use the newer one";
        Err::<(), _>(CallError::Invalid(problem.into()))
    });
    let (this, own_net) = (replica.clone(), net.clone());
    net.handle(move |_: Caller, ReclaimToken(hash)| {
        let (replica, net) = (this.clone(), own_net.clone());
        async move {
            reclaim_token(replica, hash).await?;
            if uploads && !await_upload(&net, true).await {
                let problem = "the token is installed, but the archive does not have that yet";
                return Err(CallError::Invalid(format!("{problem}; run this again")));
            }
            Ok(())
        }
    });
    let this = replica.clone();
    net.handle(move |_: Caller, _: GetAbsentees| absentees(this.clone()));
    let this = replica.clone();
    net.handle(move |_: Caller, SkipLostHistory(after)| skip_lost_history(this.clone(), after));
}

async fn reopen(
    replica: Replica<Ledger>,
    keys: Arc<ServiceKeys>,
    EndReview { review: reviewed, is_devnet }: EndReview,
    has_archive: bool,
) -> Result<(), CallError> {
    replica.barrier().await?;
    if let Some(problem) = replica.read(|it, tables| problem_of_version(it, is_devnet, tables)) {
        return Err(CallError::Invalid(problem));
    }
    if has_archive && replica.read(|it, tables| it.awaits_carry_over(tables)) == Some(reviewed) {
        let advice = match replica.read(|ledger, _| ledger.has(Fork::Rejoining)) {
            true => "Run this again later",
            false => {
                "Run this again later, or after `kestrel operator activate`, since only protocol \
                 version 6 carries revocations over"
            }
        };
        return Err(CallError::Unavailable(format!(
            "{advice}. So far {}",
            Unfinished::LostHistory
        )));
    }
    if let Some(unfinished) = replica.read(|ledger, tables| ledger.unfinished(tables)) {
        return Err(CallError::Invalid(unfinished.to_string()));
    }
    // A block that opened under a prover's key which nobody has could never be proved.
    if let Some(problem) = replica.read(|ledger, _| keys.problem(ledger)) {
        return Err(CallError::Invalid(problem.into()));
    }
    Ok(replica.submit(Command::ReopenAfter(reviewed).into()).await.map(drop)?)
}

/// Why a protocol version that cannot hold a party back must not reopen.
fn problem_of_version(ledger: &Ledger, is_devnet: bool, tables: &dyn ReadTables) -> Option<String> {
    if ledger.awaits_activation() {
        return Some(
            "Harrowgate is below protocol version 5; run `kestrel operator activate`".into(),
        );
    }
    let awaited = ledger.awaited_parties(tables);
    let example = ledger.registry().name(*awaited.last().filter(|_| !is_devnet)?);
    Some(format!(
        "the recovery may have revived any token, and these parties have no new one: {}, such as \
         {example}. Run `kestrel operator activate`, since protocol version 6 can reopen without \
         them. Or else have both officers and every bank replace their tokens",
        awaited.len()
    ))
}

async fn absentees(replica: Replica<Ledger>) -> Result<Option<String>, CallError> {
    replica.barrier().await?;
    Ok(replica.read(|ledger, _| ledger.rejoining_note()))
}

async fn skip_lost_history(replica: Replica<Ledger>, after: Recovery) -> Result<(), CallError> {
    replica.barrier().await?;
    if replica.read(|it, tables| it.awaits_carry_over(tables)) == Some(after) {
        tracing::warn!("the operator goes on without what the lost history restricted");
        let nothing = CarryOver { after, restrictions: Vec::new(), is_last: true };
        replica.submit(Command::CarryOver(nothing.into()).into()).await?;
    }
    Ok(())
}

/// It is an ordinary rotation in the present token's name, so every protocol version has it.
async fn reclaim_token(replica: Replica<Ledger>, new: B256) -> Result<(), CallError> {
    replica.barrier().await?;
    let party = Party::Operator;
    let (present, has_rejoined) = replica.read(|ledger, _| {
        let present = ledger.token_hashes().find(|it| it.0 == party);
        let has_rejoined = ledger.has_rejoined(party);
        (present.filter(|it| ledger.is_closed() || !has_rejoined || it.1 == new), has_rejoined)
    });
    let Some((_, token_hash)) = present else {
        return Err(CallError::Invalid("Harrowgate is not closed for review".into()));
    };
    let action = match token_hash == new {
        true if has_rejoined => return Ok(()),
        true => Action::Rejoin,
        false => Action::RotateToken(party, new),
    };
    let command_id = format!("by-certificate-{:x}", rand::random::<u64>());
    let write = Write { party, token_hash, command_id, action };
    match replica.submit(Command::Writes(vec![write]).into()).await?.written().remove(0) {
        Written::Applied(outcome) => {
            outcome.map(drop).map_err(|it| CallError::Invalid(it.to_string()))
        }
        _ => Err(kestrel_raft::Error::InDoubt.into()),
    }
}
