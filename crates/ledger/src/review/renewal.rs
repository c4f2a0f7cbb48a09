//! Replaces, at the end of a review, each secret that Harrowgate can replace by itself.
//!
//! Nothing can show that the lost history had not replaced one of them because it had leaked. A new
//! one costs nobody any work, so it is made in every review.

use alloy_primitives::B256;
use kestrel_net::{CallError, Net};
use kestrel_raft::Replica;

use super::write_as_operator;
use crate::{
    rules::{Action, KeyOf, Ledger, Party, unusable_token},
    service_keys::ServiceKeys,
};

/// A devnet keeps those that no archive shows to have been replaced, since its operator's files have
/// every secret anyway.
pub(super) async fn renew_secrets(
    replica: &Replica<Ledger>,
    keys: &ServiceKeys,
    net: &Net,
) -> Result<(), CallError> {
    let (due, ends_token) = replica.read(|ledger, tables| {
        let mut due = ledger.revived_keys(tables);
        if ledger.needs_lost_history() {
            let renewed = ledger.renewed_keys(tables);
            due.extend(
                [KeyOf::Ledger, KeyOf::Prover].into_iter().filter(|it| !renewed.contains(it)),
            );
        }
        (due, ledger.doubts_builders_token(tables))
    });
    let mut rotations = Vec::new();
    if due.contains(&KeyOf::Prover) {
        let problem = "the recovery may have revived the provers' key, and a new one needs over \
            half of them; start them, or take those that are gone out of the description";
        let rotation = keys.new_prover_key(net).await;
        rotations.push(rotation.ok_or_else(|| CallError::Invalid(problem.into()))?);
    }
    if due.contains(&KeyOf::Ledger) {
        rotations.push(replica.read(|ledger, _| keys.new_ledger_key(ledger)));
    }
    let rotations = rotations.into_iter().map(|it| Action::RotateKey(Box::new(it.into())));
    let no_token = unusable_token(B256::from(rand::random::<[u8; 32]>()));
    for action in
        rotations.chain(ends_token.then_some(Action::RotateToken(Party::Builder, no_token)))
    {
        write_as_operator(replica, action).await?;
    }
    Ok(())
}
