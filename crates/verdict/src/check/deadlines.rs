//! An edit that waits for holds ends by the `closesBy` that its bank was given. Harrowgate dates the end at
//! that time at the latest, even across an outage.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
};

use super::findings::{Findings, Promise::P8};
use crate::history::{AllocationId, AllocationState, EditAnswer, Fate, History, LedgerMs, Time};

const RULE: &str = "an edit that waits ends by its closesBy";
/// Covers how far Harrowgate's clock may lag the generator's, and the steps in which it moves.
const SLACK_MS: u64 = 2_000;

pub(super) fn are_kept(history: &History, _: &[Fate], found: &mut Findings) {
    let mut delayed = BTreeMap::<AllocationId, Vec<_>>::new();
    for edit in &history.edits {
        if let Some((answered, EditAnswer::Delayed(closes_by))) = edit.answer {
            delayed.entry(edit.allocation).or_default().push((answered, closes_by, edit));
        }
    }
    let ends = ends_of_waits(history);
    let all_read_to = history.statements_reach.map_or(0, |at| at.ms().saturating_sub(SLACK_MS));
    for (allocation, mut edits) in delayed {
        let terms = &history.allocations[allocation as usize];
        let last_line = history.statements[usize::from(terms.owner)].last();
        let read_to = all_read_to.max(last_line.map_or(0, |line| line.time));
        edits.sort_by_key(|(answered, ..)| *answered);
        let mut waits = Waits::default();
        for (answered, closes_by, edit) in edits {
            let place = waits.least_place(edit.scheduled..answered, closes_by);
            let ended = ends.get(&allocation).and_then(|ends| ends.get(place));
            if ended.is_none() && read_to <= closes_by {
                found.skip(
                    P8,
                    RULE,
                    "the statement was read neither to the edit's end nor to its deadline",
                );
                continue;
            }
            found.require(ended.is_some_and(|at| *at <= closes_by), P8, RULE, || {
                let end = ended
                    .map_or(format!("had not ended at {read_to}"), |at| format!("ended at {at}"));
                format!(
                    "{:?} of {} was due at {closes_by}, and {end}",
                    edit.kind,
                    terms.id.unwrap_or_default()
                )
            });
        }
    }
}

/// The waits of one allocation that its bank has been told of. An answer does not name its wait, but each wait
/// has a deadline of its own. So matching them to the statement compares no two clocks.
#[derive(Default)]
struct Waits {
    /// When each was first told of, in order.
    told: Vec<Time>,
    told_by_deadline: HashMap<LedgerMs, Time>,
}

impl Waits {
    /// Takes the edits in the order of their answers. An edit's wait comes after every other that had been
    /// told of before the edit was sent.
    fn least_place(&mut self, call: Range<Time>, closes_by: LedgerMs) -> usize {
        let own = *self.told_by_deadline.entry(closes_by).or_insert_with(|| {
            self.told.push(call.end);
            call.end
        });
        self.told.partition_point(|told| *told < call.start) - usize::from(own < call.start)
    }
}

/// Each time that an allocation ceased to be closing, in order.
fn ends_of_waits(history: &History) -> HashMap<AllocationId, Vec<LedgerMs>> {
    let (mut ends, mut closing) =
        (HashMap::<_, Vec<_>>::new(), vec![false; history.allocations.len()]);
    for update in history.statements.iter().flatten() {
        let Some((allocation, state)) = update.owned else { continue };
        let is_closing = state == AllocationState::Closing;
        if std::mem::replace(&mut closing[allocation as usize], is_closing) && !is_closing {
            ends.entry(allocation).or_default().push(update.time);
        }
    }
    ends
}
