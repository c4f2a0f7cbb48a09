//! Checks the mandates under which a block committed without some participants.
//!
//! It counts for itself, from what the participants signed, and shares no rule with the ledger.

use std::collections::BTreeSet;

use alloy_primitives::B256;
use kestrel_protocol::mandates::{Accepted, Mandate, StandIns};

use super::records::Confirmers;
use super::report::{Check, Report};

/// `confirmed` are those of the participants that the block faced whose confirmations are good.
pub fn check(
    (chain_id, number): (u64, u64),
    (faced, signed): (&Confirmers, &StandIns),
    confirmed: &BTreeSet<&String>,
    report: &mut Report,
) {
    let handovers =
        Vec::from_iter(signed.handovers.iter().filter(|it| it.signed.is_authentic(chain_id)));
    let is_met = |name: &String, given: &Accepted<Mandate>| {
        let is_theirs = |name: &String, key: B256| {
            let own = handovers.iter().filter(|it| it.signed.statement.participant == *name);
            faced.confirmers.get(name).map(|it| B256::from(*it))
                == Some(given.carry(key, own.copied()))
        };
        let Mandate { participant, any, deputies, .. } = &given.signed.statement;
        let counts =
            |(name, key): &(&String, &B256)| confirmed.contains(name) && is_theirs(name, **key);
        participant == name
            && given.signed.is_authentic(chain_id)
            && is_theirs(name, given.signed.signer.into())
            && (1..=deputies.iter().filter(counts).count()).contains(&(*any as usize))
    };
    let mut is_any_covered = false;
    for name in faced.confirmers.keys().filter(|name| !confirmed.contains(name)) {
        if signed.mandates.iter().any(|given| is_met(name, given)) {
            is_any_covered = true;
            report.stood_in_for.entry(name.clone()).or_default().add(number);
        } else {
            report.find(Check::Signatures, format!("{name} did not confirm block {number}"));
        }
    }
    if is_any_covered && 3 * confirmed.len() <= 2 * faced.confirmers.len() {
        let message = format!("no more than two thirds confirmed block {number} for themselves");
        report.find(Check::Signatures, message);
    }
}
