//! An edit that waits for holds ends by the `closesBy` that its bank was given.

use std::collections::HashMap;

use super::findings::{Findings, Promise};
use crate::history::{AllocationId, AllocationState, EditAnswer, Fate, History, LedgerMs, Time};

/// A time for which an allocation was closing.
struct Wait {
    /// The generator had heard of its end by then, so no later edit belongs to it.
    seen_to_end: Time,
    ended: LedgerMs,
}

/// The promise holds while Harrowgate runs. So a wait is too long if Harrowgate wrote any line of a
/// statement after the deadline, and before it ended that wait.
pub(super) fn are_kept(history: &History, _: &[Fate], found: &mut Findings) {
    let mut times = Vec::from_iter(history.statements.iter().flatten().map(|update| update.time));
    times.sort_unstable();
    let waits = waits(history);
    for edit in &history.edits {
        let Some((_, EditAnswer::Delayed(closes_by))) = edit.answer else { continue };
        let mut own = waits.get(&edit.allocation).into_iter().flatten();
        let Some(wait) = own.find(|wait| wait.seen_to_end >= edit.scheduled) else { continue };
        let ran_at = times.get(times.partition_point(|time| *time <= closes_by));
        let is_in_time = ran_at.is_none_or(|ran_at| wait.ended <= *ran_at);
        found.require(is_in_time, Promise::P8, "an edit that waits ends by its closesBy", || {
            let (kind, id) = (edit.kind, history.allocations[edit.allocation as usize].id);
            format!("{kind:?} of {} was due at {closes_by}", id.unwrap_or_default())
        });
    }
}

/// Each allocation's, in order.
fn waits(history: &History) -> HashMap<AllocationId, Vec<Wait>> {
    const OPEN: Wait = Wait { seen_to_end: Time::MAX, ended: LedgerMs::MAX };
    let mut waits = HashMap::<_, Vec<Wait>>::new();
    for update in history.statements.iter().flatten() {
        let Some((allocation, state)) = update.owned else { continue };
        let last = waits.get_mut(&allocation).and_then(|waits| waits.last_mut());
        match (last.filter(|wait| wait.ended == OPEN.ended), state == AllocationState::Closing) {
            (Some(open), false) => *open = Wait { seen_to_end: update.seen, ended: update.time },
            (None, true) => waits.entry(allocation).or_default().push(OPEN),
            _ => {}
        }
    }
    waits
}
