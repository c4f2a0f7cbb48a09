//! The calls with which the operator's certificate conducts a review.

mod renewal;

use std::sync::Arc;

use alloy_primitives::B256;
use kestrel_net::{CallError, Caller, Net};
use kestrel_node::Node;
use kestrel_protocol::ledger::{
    EndReview, GetAbsentees, ReclaimToken, Recovery, Reopen, SkipLostHistory,
};
use kestrel_protocol::{Fork, PublicKey};
use kestrel_raft::{ReadTables, Replica};

use crate::{
    backup::{Shortfall, Uploads},
    rules::{Action, CarryOver, Command, KeyOf, Ledger, Party, Unfinished, Write, Written},
    service_keys::ServiceKeys,
    undone::Searches,
};

pub fn serve(
    node @ Node { net, archive, .. }: &Node,
    replica: &Replica<Ledger>,
    keys: Arc<ServiceKeys>,
    shortfall: Shortfall,
    searches: Arc<Searches>,
) {
    let (has_archive, uploads) = (archive.is_some(), Uploads::of(node));
    let (this, own_net) = (replica.clone(), net.clone());
    let (may_be_an_old_devnet, to_give_up) = (may_be_an_old_devnet(node), shortfall.clone());
    net.handle(move |_: Caller, mut call: EndReview| {
        call.is_devnet &= may_be_an_old_devnet;
        reopen(
            this.clone(),
            (keys.clone(), own_net.clone()),
            call,
            has_archive.then(|| shortfall.clone()),
            searches.clone(),
        )
    });
    net.handle(|_: Caller, _: Reopen| async {
        let problem =
            "this command is older than Harrowgate, and cannot review it; use the newer one";
        Err::<(), _>(CallError::Invalid(problem.into()))
    });
    let this = replica.clone();
    net.handle(move |_: Caller, ReclaimToken(hash)| {
        let (replica, uploads) = (this.clone(), uploads.clone());
        async move {
            reclaim_token(replica, hash).await?;
            uploads.ensure(true).await
        }
    });
    let this = replica.clone();
    net.handle(move |_: Caller, _: GetAbsentees| absentees(this.clone()));
    let this = replica.clone();
    net.handle(move |_: Caller, SkipLostHistory(after)| {
        skip_lost_history(this.clone(), to_give_up.clone(), after)
    });
}

/// A genesis from before release 0.4.0 does not say whether it is a devnet's.
pub fn may_be_an_old_devnet(node: &Node) -> bool {
    !Fork::Administration.is_active_in(node.genesis.version)
}

async fn reopen(
    replica: Replica<Ledger>,
    (keys, net): (Arc<ServiceKeys>, Net),
    EndReview { review: reviewed, is_devnet, newest_keys, granted, accepted }: EndReview,
    search: Option<Shortfall>,
    searches: Arc<Searches>,
) -> Result<(), CallError> {
    replica.barrier().await?;
    if replica.read(|ledger, _| ledger.review().is_none_or(|it| it.0 != reviewed)) {
        return Ok(());
    }
    if !replica.read(|ledger, _| is_version_enough(ledger, is_devnet)) {
        let problem = "only protocol version 7 keeps a replaced token from working again, and a \
            refused payment from running; run `kestrel operator activate` first";
        return Err(CallError::Invalid(problem.into()));
    }
    if let Some(shortfall) = search
        && replica.read(|it, tables| it.awaits_carry_over(tables)) == Some(reviewed)
    {
        let advice = match replica.read(|ledger, _| ledger.has(Fork::Rejoining)) {
            true => "Run this again later",
            false => {
                "Run this again later, or after `kestrel operator activate`, since only protocol \
                 version 6 carries revocations and changes of keys over"
            }
        };
        let so_far = match shortfall
            .lock()
            .clone()
            .filter(|it| it.review == reviewed)
            .map(|it| it.problem)
        {
            Some(problem) => format!(
                "Harrowgate has read all that it could, but {problem}. If that cannot \
                 be mended, check the restrictions against your own records, and give --without-archive"
            ),
            None => format!("So far {}", Unfinished::LostHistory),
        };
        return Err(CallError::Unavailable(format!("{advice}. {so_far}")));
    }
    let unfinished = || replica.read(|ledger, tables| ledger.unfinished(tables));
    let refuse = |it: Unfinished| Err(CallError::Invalid(it.to_string()));
    unfinished().filter(|it| !matches!(it, Unfinished::Key(..))).map_or(Ok(()), refuse)?;
    // A block that opened under a prover's key which nobody has could never be proved.
    if let Some(problem) = replica.read(|ledger, _| keys.problem(ledger)) {
        return Err(CallError::Invalid(problem.into()));
    }
    renewal::renew_secrets(&replica, &keys, &net).await?;
    replica.barrier().await?;
    unfinished().map_or(Ok(()), refuse)?;
    if let Some(problem) = replica.read(|it, tables| problem_of_keys(it, &newest_keys, tables)) {
        return Err(CallError::Invalid(problem));
    }
    Ok(replica.submit(searches.ending(reviewed, granted, accepted)?.into()).await.map(drop)?)
}

/// The archive may lack a change of a participant's key, but its verifiers had the new one first.
fn problem_of_keys(
    ledger: &Ledger,
    newest_keys: &[(String, PublicKey)],
    tables: &dyn ReadTables,
) -> Option<String> {
    let renewed = ledger.renewed_keys(tables);
    let is_in_doubt =
        |name: &String| ledger.needs_lost_history() && !renewed.contains(&KeyOf::participant(name));
    let is_silent = |name: &&String| !newest_keys.iter().any(|(shown, _)| shown == *name);
    let mut silent = ledger.confirmers().keys().filter(is_silent).filter(|it| is_in_doubt(it));
    if let Some(name) = silent.next() {
        return Some(format!(
            "the recovery may have revived a replaced key of each participant that has no verifier \
             running: {}, such as {name}. No block can commit without it either. Start a verifier, \
             or have both officers run `kestrel operator set-confirmer` or `remove-confirmer`",
            1 + silent.count()
        ));
    }
    let (name, key) = newest_keys.iter().find(|(name, key)| {
        ledger.confirmers().get(name).is_some_and(|named| named != key) && is_in_doubt(name)
    })?;
    let key = B256::from(*key);
    Some(format!(
        "{name} has made a newer key than Harrowgate names, so the recovery may have revived one \
         that it had replaced. Have it run `kestrel participant use-key {key}`, or register the \
         key that it wants with `kestrel operator set-confirmer`"
    ))
}

/// A devnet from before release 0.4.0 has no second officer, without which it cannot leave version 5.
fn is_version_enough(ledger: &Ledger, is_old_devnet: bool) -> bool {
    let is_at_version_5 = !ledger.awaits_activation() && !ledger.has(Fork::Rejoining);
    ledger.has(Fork::Grants) || (is_old_devnet && is_at_version_5)
}

async fn absentees(replica: Replica<Ledger>) -> Result<Option<String>, CallError> {
    replica.barrier().await?;
    Ok(replica.read(|ledger, _| ledger.rejoining_note()))
}

async fn skip_lost_history(
    replica: Replica<Ledger>,
    shortfall: Shortfall,
    after: Recovery,
) -> Result<(), CallError> {
    replica.barrier().await?;
    if replica.read(|it, tables| it.awaits_carry_over(tables)) == Some(after) {
        let withholds =
            |it: &&mut crate::backup::Unfinished| it.review == after && it.withholds_edits;
        if let Some(unfinished) = shortfall.lock().as_mut().filter(withholds) {
            unfinished.is_given_up = true;
            let problem = "Harrowgate is redoing the banks' lost edits; run this again";
            return Err(CallError::Unavailable(problem.into()));
        }
        tracing::warn!("the operator goes on without what the lost history restricted");
        let nothing = CarryOver { after, restrictions: Vec::new(), is_last: true };
        replica.submit(Command::CarryOver(nothing.into()).into()).await?;
    }
    Ok(())
}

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
    write_as_operator(&replica, action).await
}

/// It is in the present token's name, so every protocol version has it.
async fn write_as_operator(replica: &Replica<Ledger>, action: Action) -> Result<(), CallError> {
    let party = Party::Operator;
    let present = replica.read(|ledger, _| ledger.token_hashes().find(|it| it.0 == party));
    let token_hash = present.map(|it| it.1).unwrap_or_default();
    let command_id = format!("by-certificate-{:x}", rand::random::<u64>());
    let write = Write { party, token_hash, command_id, action };
    match replica.submit(Command::Writes(vec![write]).into()).await?.written().remove(0) {
        Written::Applied(outcome) => {
            outcome.map(drop).map_err(|it| CallError::Invalid(it.to_string()))
        }
        _ => Err(kestrel_raft::Error::InDoubt.into()),
    }
}
