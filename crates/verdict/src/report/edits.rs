//! When each edit took effect, as its bank saw it.

use std::{collections::HashMap, ops::Range};

use serde::Serialize;

use super::Spread;
use crate::{
    history::{AllocationId, AllocationState, Edit, EditAnswer, History, Time, UpdateKind},
    workload::EditKind,
};

#[derive(Clone, Debug, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct EditFigures {
    /// From the scheduled send to the answer, for each edit that has one.
    pub answered: Spread,
    /// From the scheduled send until it took effect, or was refused.
    pub applied: Spread,
    pub delayed: Spread,
    pub refused: Spread,
    pub revocations: Spread,
    pub skipped: usize,
    /// Unanswered, or still waiting for holds, at the end. The latter count above with their wait so far.
    pub unfinished: usize,
}

/// For each edit that Harrowgate took, when it was known to be complete.
pub fn completions(history: &History) -> Vec<Option<Time>> {
    let mut waits_ended = HashMap::<AllocationId, Vec<_>>::new();
    let mut closing = vec![false; history.allocations.len()];
    for update in history.statements.iter().flatten() {
        let Some((allocation, state)) = update.owned else { continue };
        let is_closing = state == AllocationState::Closing;
        if std::mem::replace(&mut closing[allocation as usize], is_closing) {
            waits_ended.entry(allocation).or_default().push((update, is_closing));
        }
    }
    let completion = |edit: &Edit| match edit.answer? {
        (at, EditAnswer::Applied(_)) => Some(at),
        (at, EditAnswer::Delayed(_)) => {
            let own = match edit.kind {
                EditKind::Reduce => UpdateKind::Reduced,
                EditKind::WithdrawAcceptance => UpdateKind::AcceptanceWithdrawn,
                _ => UpdateKind::Revoked,
            };
            let (end, _) =
                waits_ended.get(&edit.allocation)?.iter().find(|(update, still_closing)| {
                    update.seen >= edit.scheduled && (update.kind == own || !still_closing)
                })?;
            Some(end.seen.max(at))
        }
        (_, EditAnswer::Refused) => None,
    };
    history.edits.iter().map(completion).collect()
}

impl EditFigures {
    pub fn new(history: &History, completions: &[Option<Time>], sent: &Range<Time>) -> Self {
        let end = history.heads.last().map_or(Time::MIN, |read| read.answered);
        let edits = || {
            let edits = history.edits.iter().zip(completions);
            edits.filter(|(edit, _)| sent.contains(&edit.scheduled))
        };
        let waits = |wanted: fn(EditKind, EditAnswer) -> bool| {
            let wait = |(edit, completion): (&Edit, &Option<Time>)| {
                let (at, answer) = edit.answer.filter(|&(_, answer)| wanted(edit.kind, answer))?;
                let done = if matches!(answer, EditAnswer::Delayed(_)) {
                    completion.unwrap_or(end)
                } else {
                    at
                };
                Some(done - edit.scheduled)
            };
            edits().filter_map(wait).collect()
        };
        let unfinished = |(edit, completion): &(&Edit, &Option<Time>)| {
            edit.answer.is_none() || (edit.was_taken() && completion.is_none())
        };
        Self {
            answered: edits()
                .filter_map(|(edit, _)| Some(edit.answer?.0 - edit.scheduled))
                .collect(),
            applied: waits(|_, answer| matches!(answer, EditAnswer::Applied(_))),
            delayed: waits(|_, answer| matches!(answer, EditAnswer::Delayed(_))),
            refused: waits(|_, answer| answer == EditAnswer::Refused),
            revocations: waits(|kind, answer| {
                kind == EditKind::Revoke && answer != EditAnswer::Refused
            }),
            skipped: history.skipped_edits.iter().filter(|at| sent.contains(at)).count(),
            unfinished: edits().filter(unfinished).count(),
        }
    }
}
