//! What one history's own tables say that it had restricted, and what stands of several histories'.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use alloy_primitives::B256;
use kestrel_protocol::Signature;
use kestrel_raft::ReadTables;

use super::{applied::Difference, edits::Allocations};
use crate::rules::{
    Act, Action, Deed, Done, Edit, KeyOf, Ledger, Party, Registry, Restriction, read_acts,
    read_retired_tokens, read_waiting_freezes,
};

/// A token's party, and its name if it only reads.
pub(super) type Holder = (Party, Option<String>);

#[derive(Default)]
pub(super) struct Record {
    pub registry: Arc<Registry>,
    pub tokens: BTreeMap<B256, Holder>,
    pub retired: BTreeMap<B256, Party>,
    pub acts: Vec<Act>,
    pub keys: BTreeMap<KeyOf, B256>,
    /// See [`Ledger::own_key_changes`].
    pub own_key_changes: BTreeMap<KeyOf, Vec<Signature>>,
    /// The last on each bank, wallet, confirmer and builder. A bank goes by its name, since its ID is only this history's.
    pub decisions: Decisions,
    /// Only a replay gives any.
    pub allocations: Allocations,
    /// The same goes for these.
    pub edits: Option<Difference>,
}

pub(super) type Decisions = BTreeMap<Restriction, Decision>;

#[derive(Clone, Copy)]
pub(super) struct Decision {
    time_ms: u64,
    pub restricts: bool,
    /// Its act's number. A freeze has none if it waits for its bank, or is from before version 4.
    pub act: Option<u64>,
}

impl Record {
    pub fn read(ledger: &Ledger, tables: &dyn ReadTables) -> Self {
        Self::begin(ledger).finish(tables)
    }

    /// The part that needs the machine, which a running replica can spare only briefly.
    pub fn begin(ledger: &Ledger) -> Self {
        let registry = ledger.registry().clone();
        let main = ledger.token_hashes().map(|(party, hash)| (hash, (party, None)));
        let readers =
            ledger.readers().map(|(party, name, hash)| (hash, (party, Some(name.into()))));
        // A freeze from before version 4 has no act to give its time.
        let undated = Decision { time_ms: ledger.heartbeat().time_ms, restricts: true, act: None };
        let frozen = registry.banks().filter(|bank| ledger.account(*bank).frozen);
        let bars = ledger.bars().iter();
        let bars = bars.map(|(name, it)| {
            (Restriction::bar(name), Decision { time_ms: it.since_ms, ..undated })
        });
        Self {
            decisions: frozen
                .map(|bank| (Restriction::Freeze(bank), undated))
                .chain(bars)
                .collect(),
            tokens: main.chain(readers).collect(),
            keys: ledger.keys(),
            own_key_changes: ledger.own_key_changes(),
            registry,
            ..Self::default()
        }
    }

    pub fn finish(mut self, tables: &dyn ReadTables) -> Self {
        self.retired.extend(read_retired_tokens(tables));
        self.acts.extend(read_acts(0, tables));
        for (freeze, time_ms) in read_waiting_freezes(tables) {
            self.decisions.insert(freeze, Decision { time_ms, restricts: true, act: None });
        }
        // A bar has no act, so one that stands came after any that lifted an earlier one.
        let bars = self.decisions.iter().filter(|it| matches!(it.0, Restriction::Bar(_)));
        let mut standing = Vec::from_iter(bars.map(|(bar, decision)| (*bar, *decision)));
        for &Act { number, time_ms, ref deed } in &self.acts {
            let decision = |restricts| Decision { time_ms, restricts, act: Some(number) };
            if let Some((restriction, restricts)) = decided(deed) {
                self.decisions.insert(restriction, decision(restricts));
            }
            // A bank cannot be retired again while it has cash, so it is frozen.
            if let Deed::Command { outcome, .. } = deed
                && let Ok(Done::BankRetired(bank)) = **outcome
            {
                standing.push((Restriction::Freeze(bank), decision(true)));
            }
        }
        self.decisions.extend(standing);
        // Before version 5 two banks could have spellings of one name, and then a freeze prevails.
        let mut by_id = Vec::from_iter(std::mem::take(&mut self.decisions));
        by_id.sort_by_key(|(_, it)| (it.restricts, it.time_ms));
        for (restriction, decision) in by_id {
            self.decisions.insert(self.by_name(restriction), decision);
        }
        self
    }

    pub fn by_name(&self, restriction: Restriction) -> Restriction {
        match restriction {
            Restriction::Freeze(bank) => self.registry.freeze_by_name(bank),
            other => other,
        }
    }

    /// The keys that this history, which is a lost one, had replaced and `own` has not.
    pub fn replaced_keys(&self, own: &Record) -> impl Iterator<Item = KeyOf> {
        let is_lost = own.has_lost();
        let by_officers = self.acts.iter().filter_map(move |&Act { number, time_ms, ref deed }| {
            let key = match *deed {
                Deed::CarriedOver(Restriction::ReplacedKey(key)) => key,
                _ => deed.key_set().filter(|key| self.keys.get(key) != own.keys.get(key))?,
            };
            let decision = Decision { time_ms, restricts: true, act: Some(number) };
            is_lost(&Restriction::ReplacedKey(key), &decision).then_some(key)
        });
        let by_owners = self.own_key_changes.iter().filter(|(key, changes)| {
            changes.last().is_some_and(|last| !own.has_key_change(**key, last))
                && self.keys.get(key) != own.keys.get(key)
        });
        by_officers.chain(by_owners.map(|(key, _)| *key))
    }

    pub fn has_key_change(&self, key: KeyOf, signature: &Signature) -> bool {
        self.own_key_changes.get(&key).is_some_and(|changes| changes.contains(signature))
    }

    pub fn has_approver(&self) -> bool {
        self.tokens.values().any(|(party, _)| *party == Party::Approver)
    }

    /// The end of its last review, which dealt with all that was lost before it.
    pub fn reopened_ms(&self) -> u64 {
        self.acts.iter().rfind(|it| it.deed == Deed::Reopened).map_or(0, |it| it.time_ms)
    }

    /// Whether another history's decision is neither this one's too, nor older than its last review.
    pub fn has_lost(&self) -> impl Fn(&Restriction, &Decision) -> bool {
        let since_ms = self.reopened_ms();
        let acts = BTreeSet::from_iter(self.acts.iter().map(|it| (it.number, it.time_ms)));
        move |restriction, decision| {
            let is_shared = match decision.act {
                Some(number) => acts.contains(&(number, decision.time_ms)),
                None => self.decisions.get(restriction).is_some_and(|own| own.restricts),
            };
            decision.time_ms >= since_ms && !is_shared
        }
    }

    /// The edits that its reviews have carried over from `since_ms` on.
    pub fn carried_edits(&self, since_ms: u64) -> impl Iterator<Item = (B256, Edit)> {
        self.acts.iter().filter(move |it| it.time_ms >= since_ms).filter_map(|it| match it.deed {
            Deed::CarriedOver(Restriction::Edit(id, edit)) => Some((id, edit)),
            _ => None,
        })
    }

    /// The acts before its last restore or recovery, and those since.
    pub fn split_at_restore(&self) -> (&[Act], &[Act]) {
        let last = self.acts.iter().rposition(|it| matches!(it.deed, Deed::Restored { .. }));
        self.acts.split_at(last.unwrap_or(0))
    }
}

/// The restriction that a deed set (true) or lifted.
fn decided(deed: &Deed) -> Option<(Restriction, bool)> {
    match deed {
        Deed::CarriedOver(
            Restriction::EndToken(..) | Restriction::Edit(..) | Restriction::ReplacedKey(_),
        ) => None,
        Deed::CarriedOver(restriction) => Some((*restriction, true)),
        Deed::Command { action, outcome, .. } => match **outcome {
            Ok(Done::Confirmers(_)) => confirmer_in(action),
            Ok(Done::Order(ref order, _, Some(_))) => confirmer_in(&order.action),
            Ok(Done::Frozen(bank, is_frozen)) => Some((Restriction::Freeze(bank), is_frozen)),
            Ok(Done::BarLifted(ref builder)) => Some((Restriction::bar(builder), false)),
            Ok(Done::Wallet(row)) => {
                Some((Restriction::Block(row.change.wallet), row.change.is_blocked))
            }
            _ => None,
        },
        Deed::Activated { .. } | Deed::Restored { .. } | Deed::Reopened => None,
    }
}

fn confirmer_in(action: &Action) -> Option<(Restriction, bool)> {
    let Action::SetConfirmer(name, key) = action else { return None };
    Some((Restriction::remove_confirmer(name), key.is_none()))
}

/// The freezes, blockings, removals and bars that were lost and that nobody lifted. The oldest history comes first.
///
/// Histories can run side by side, and their clocks can differ. So one lifts another's restriction
/// only if it is the newer history and also has the later time.
pub(super) fn standing(
    histories: &[Decisions],
    is_lost: impl Fn(&Restriction, &Decision) -> bool,
) -> BTreeSet<Restriction> {
    let mut found = BTreeSet::new();
    for (index, decisions) in histories.iter().enumerate() {
        for (restriction, set) in decisions {
            let mut newer = histories[index + 1..].iter().filter_map(|it| it.get(restriction));
            let is_lifted = newer.any(|it| !it.restricts && it.time_ms > set.time_ms);
            if set.restricts && is_lost(restriction, set) && !is_lifted {
                found.insert(*restriction);
            }
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_lifting_in_a_newer_history_frees_a_wallet() {
        let stands = |histories: [(u64, bool); 2]| {
            let block = Restriction::Block(Default::default());
            let history =
                |(time_ms, restricts)| [(block, Decision { time_ms, restricts, act: None })].into();
            standing(&histories.map(history), |_, _| true).contains(&block)
        };
        assert!(!stands([(1, true), (2, false)]));
        assert!(stands([(2, true), (1, false)]));
        assert!(stands([(2, false), (1, true)]));
    }
}
