//! The worst case for commands that cannot be replayed, such as those past a gap in the archive.
//!
//! Nothing here tries to tell which of them applied. Every freeze and blocking counts, and no lifting
//! does. Every token that they could have replaced ends, and so does every token that they offer.
//! Every key that they could have replaced must be set again.
//! No removal of a confirmer counts, since one officer can ask for that, and it takes a check away.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;

use super::{
    Lost,
    record::{Holder, Record},
};
use crate::rules::{Act, Action, BankId, Deed, Done, NEVER_BLOCKED, Party, Restriction, Stage};

/// `lost` is that history's record from before `commands`. If its snapshot is gone, that lacks the
/// tokens which it began with, so `known` has those of every lost history.
pub(super) fn worst_case(
    commands: &[Lost],
    lost: &Record,
    own: &Record,
    known: &BTreeMap<B256, Holder>,
) -> BTreeSet<Restriction> {
    let (mut found, mut actions) = (BTreeSet::new(), open_requests(lost, own));
    for command in commands {
        match command {
            Lost::CarriedOver(Restriction::Edit(..)) | Lost::Objection => {}
            Lost::NewKey(key, signature) => {
                let is_lost = !own.has_key_change(*key, signature);
                found.extend(is_lost.then_some(Restriction::ReplacedKey(*key)));
            }
            Lost::CarriedOver(restriction) => _ = found.insert(*restriction),
            Lost::Write(write) => {
                actions.push((write.party, &write.action));
                if replaced(write.party, &write.action) == Some((write.party, None)) {
                    found.insert(Restriction::EndToken(write.party, write.token_hash));
                }
            }
        }
    }
    let (mut holders, mut admitted) = (BTreeSet::new(), Vec::new());
    for (by, action) in actions {
        let holder = replaced(by, action);
        let key = action.key_set().filter(|_| by == Party::Operator);
        found.extend(key.map(Restriction::ReplacedKey));
        match (by, action) {
            (Party::Operator, &Action::SetFrozen(bank, true)) => {
                found.insert(Restriction::Freeze(bank));
            }
            (Party::Operator, Action::RetireBank(terms)) => {
                found.insert(Restriction::Freeze(terms.bank));
            }
            (Party::Operator, Action::SetBlocked(it))
                if it.is_blocked && !NEVER_BLOCKED.contains(&it.wallet) =>
            {
                found.insert(Restriction::Block(it.wallet));
            }
            (Party::Operator, Action::AddBank(new)) => {
                admitted.push(Restriction::freeze_by_name(&new.name));
            }
            _ if holder.is_none() => continue,
            _ => {}
        }
        // Otherwise a bank could end another party's token by offering its hash.
        let is_anothers = |hash: &B256| {
            let has_it = |it: &&Holder| matches!(by, Party::Bank(_)) && it.0 != by;
            own.tokens.get(hash).filter(has_it).is_some()
        };
        let offered = offered(action).filter(|hash| !is_anothers(hash));
        found.extend(offered.map(|hash| Restriction::EndToken(by, hash)));
        holders.extend(holder);
    }
    if holders.contains(&(Party::Approver, None)) {
        found.insert(super::HAS_APPROVER);
    }
    found.extend(tokens_of(&holders, known, own));
    let by_name = |restriction| match restriction {
        Restriction::Freeze(bank) => names_of(bank, lost, own, &admitted),
        other => vec![other],
    };
    found.into_iter().flat_map(by_name).collect()
}

/// The requests that neither record shows an answer to. Any of them may have been approved.
fn open_requests<'a>(lost: &'a Record, own: &'a Record) -> Vec<(Party, &'a Action)> {
    let (mut asked, mut answered, since_ms) = (BTreeMap::new(), BTreeSet::new(), own.reopened_ms());
    for Act { time_ms, deed, .. } in lost.acts.iter().chain(own.split_at_restore().0) {
        if let Deed::Command { by, action, outcome, .. } = deed {
            let (id, stage) = match &**outcome {
                Ok(Done::Takeover(it, stage)) => (it.id, *stage),
                Ok(Done::Order(it, stage, _)) => (it.id, *stage),
                _ => continue,
            };
            if stage != Stage::Pending {
                answered.insert(id);
            } else if *time_ms >= since_ms {
                asked.insert(id, (*by, &**action));
            }
        }
    }
    asked.retain(|id, _| !answered.contains(id));
    asked.into_values().collect()
}

/// Each token that those holders are known to have had. A party's read-only tokens end with its own.
fn tokens_of(
    holders: &BTreeSet<Holder>,
    lost: &BTreeMap<B256, Holder>,
    own: &Record,
) -> Vec<Restriction> {
    // An earlier try may have ended their tokens, and these are the replacements.
    let installed = own.split_at_restore().1.iter().filter_map(|act| match &act.deed {
        Deed::Command { action, outcome, .. } if outcome.is_ok() => offered(action),
        _ => None,
    });
    let installed = BTreeSet::from_iter(installed);
    let known = own.tokens.iter().filter(|it| !installed.contains(it.0)).chain(lost);
    let ended = known.filter(|(_, it)| holders.contains(it) || holders.contains(&(it.0, None)));
    ended.map(|(hash, (party, _))| Restriction::EndToken(*party, *hash)).collect()
}

/// A freeze of each bank that may have had this ID in the lost history.
fn names_of(
    bank: BankId,
    lost: &Record,
    own: &Record,
    admitted: &[Restriction],
) -> Vec<Restriction> {
    if lost.registry.has(bank) {
        return vec![lost.registry.freeze_by_name(bank)];
    }
    let here = own.registry.has(bank).then(|| own.registry.freeze_by_name(bank));
    admitted.iter().copied().chain(here).collect()
}

/// Whose token it ends, if its author may ask for that.
fn replaced(by: Party, action: &Action) -> Option<Holder> {
    match (by, action) {
        (_, Action::RotateToken(Party::Approver, _)) => None,
        (Party::Operator, Action::RotateToken(party, _)) => Some((*party, None)),
        (_, Action::AppointOfficer(new)) if new.officer.is_officer() => Some((new.officer, None)),
        (_, Action::RotateOwnToken(_)) => Some((by, None)),
        (_, Action::AddReader(new)) => Some((by, Some(new.name.clone()))),
        (_, Action::RemoveReader(old)) => Some((by, Some(old.name.clone()))),
        _ => None,
    }
}

fn offered(action: &Action) -> Option<B256> {
    match action {
        Action::RotateToken(_, hash) => Some(*hash),
        Action::RotateOwnToken(new) => Some(new.hash),
        Action::AppointOfficer(new) => Some(new.token_hash),
        Action::AddReader(new) => Some(new.token_hash),
        Action::AddBank(new) => Some(new.token_hash),
        _ => None,
    }
}
