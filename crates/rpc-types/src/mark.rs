//! How far an rpc node has got with what is not yet final, in a form that another node can compare.
//!
//! Every node makes the same statuses, results and blocks from the same log and hold list, in the same
//! order. So a node that has [reached](Shown::has_reached) another's mark takes back nothing that the
//! other had shown, unless the other will too. A front relies on that to answer from several nodes.

use kestrel_chain::Chain;
use kestrel_protocol::Position;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{cpu::within, limits::CATCH_UP_TIME};

/// What a node has been fed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Inputs {
    log_end: Position,
    /// The hold list's epoch and length.
    holds: (u64, u64),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    inputs: Inputs,
    head: u64,
    tip: u64,
    /// The pending block's parent's number, its end, and how many transactions it has ended. Queued
    /// and deferred transactions run without moving its end.
    executed: (u64, Position, usize),
    /// Whether the list ends in a loss of blocks, whose results the node has taken back.
    #[serde(default)]
    has_lost_blocks: bool,
}

/// A mark that a node's answers show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shown {
    mark: Mark,
    /// What it had been fed when it last had nothing left to do.
    finished: Inputs,
    #[serde(default)]
    expiries: Expiries,
}

/// Transactions expire by Harrowgate's heartbeats alone. Nodes hear those at different times, so one need
/// only have passed the transactions that another has called expired, and not its last heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Expiries {
    /// The deadlines' mark, as far as the node's answers show it.
    passed_ms: u64,
    /// All that the node has called expired was accepted before this.
    called_ms: u64,
}

impl Inputs {
    fn include(&self, other: &Self) -> bool {
        self.log_end >= other.log_end && self.holds >= other.holds
    }
}

impl Mark {
    pub fn of(chain: &Chain) -> Self {
        let ((epoch, holds), pending) = (chain.holds(), chain.pending());
        let tip = chain.tip().header.number;
        let ended = pending.txs().len() + pending.refusals().len();
        Self {
            inputs: Inputs { log_end: chain.log_end(), holds: (epoch, holds.len) },
            head: chain.head().header.number,
            tip,
            executed: (tip + u64::from(chain.is_sealing()), pending.end(), ended),
            has_lost_blocks: chain.has_lost_blocks(),
        }
    }
}

impl Shown {
    pub fn has_reached(&self, Self { mark: other, expiries: theirs, .. }: &Self) -> bool {
        let Self { mark, finished, expiries } = self;
        let has_passed = mark.inputs.log_end >= other.inputs.log_end
            && mark.inputs.holds.0 >= other.inputs.holds.0
            && (!other.has_lost_blocks || mark.inputs.holds >= other.inputs.holds)
            && mark.tip >= other.tip
            && mark.executed >= other.executed;
        // After a lost block, execution may stay short of where it once was.
        mark.head >= other.head
            && expiries.passed_ms >= theirs.called_ms
            && (has_passed || finished.include(&other.inputs))
    }
}

/// An rpc node's own marks. A turn's changes become visible one by one, so there are two.
#[derive(Default)]
pub struct Marks {
    at_least: watch::Sender<Shown>,
    at_most: Mutex<Shown>,
}

impl Marks {
    /// Called before clients can see any of a turn's changes.
    pub fn begin_turn(&self, mark: Mark) {
        let at_most = &mut self.at_most.lock().mark;
        // Results stand while the pending block is executed again.
        *at_most = Mark { executed: mark.executed.max(at_most.executed), ..mark };
    }

    /// Called before clients can see that a transaction which was accepted at this time has expired.
    pub fn call_expired(&self, accepted_ms: u64) {
        let Expiries { passed_ms, called_ms } = &mut self.at_most.lock().expiries;
        *called_ms = (accepted_ms + 1).max(*called_ms);
        *passed_ms = (*called_ms).max(*passed_ms);
    }

    /// Called once they can see all of a turn's changes, and what has expired before `passed_ms`.
    pub fn end_turn(&self, mark: Mark, passed_ms: u64, is_at_rest: bool) {
        let finished = if is_at_rest { mark.inputs } else { self.at_least.borrow().finished };
        let expiries = Expiries { passed_ms, ..self.at_most().expiries };
        let shown = Shown { mark, finished, expiries };
        if is_at_rest {
            *self.at_most.lock() = shown;
        }
        self.at_least.send_if_modified(|it| std::mem::replace(it, shown) != shown);
    }

    /// Every answer from now on shows this much.
    pub fn at_least(&self) -> Shown {
        *self.at_least.borrow()
    }

    /// No answer so far has shown more.
    pub fn at_most(&self) -> Shown {
        *self.at_most.lock()
    }

    /// False if this node stays short of `floor`.
    pub async fn reach(&self, floor: &Floor) -> bool {
        let mut shown = self.at_least.subscribe();
        within(CATCH_UP_TIME, shown.wait_for(|it| floor.is_reached_by(it))).await.is_some()
    }
}

/// All that a front has shown. Two nodes can each be ahead in one way, so it keeps each mark that no
/// other has reached, which is about one for each node at most.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Floor(Vec<Shown>);

impl Floor {
    pub fn raise(&mut self, mut shown: Shown) {
        // What has been called expired holds for the whole floor, and so decides nothing between its marks.
        let all = self.0.iter_mut().chain([&mut shown]);
        let called_ms = all.map(|it| std::mem::take(&mut it.expiries.called_ms)).max();
        if !self.0.iter().any(|known| known.has_reached(&shown)) {
            self.0.retain(|known| !shown.has_reached(known));
            self.0.push(shown);
        }
        self.0.iter_mut().for_each(|it| it.expiries.called_ms = called_ms.unwrap_or(0));
    }

    pub fn is_reached_by(&self, shown: &Shown) -> bool {
        self.0.iter().all(|known| shown.has_reached(known))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mark(log_end: u64, holds: (u64, u64), executed: u64) -> Mark {
        let inputs = Inputs { log_end: Position(log_end), holds };
        Mark { inputs, executed: (0, Position(executed), 0), ..Mark::default() }
    }

    fn after(turns: &[(Mark, bool)]) -> Marks {
        let marks = Marks::default();
        for &(mark, is_at_rest) in turns {
            marks.begin_turn(mark);
            marks.end_turn(mark, 0, is_at_rest);
        }
        marks
    }

    fn floor_of(nodes: &[&Marks]) -> Floor {
        let mut floor = Floor::default();
        nodes.iter().for_each(|node| floor.raise(node.at_most()));
        floor
    }

    #[test]
    fn two_nodes_that_are_each_ahead_in_one_way_must_both_be_reached() {
        let read = after(&[(mark(20, (0, 1), 5), true)]);
        let judged = after(&[(mark(10, (0, 3), 10), true)]);
        let both = after(&[(mark(20, (0, 3), 10), false)]);
        let floor = floor_of(&[&read, &judged]);
        let reached = [&read, &judged, &both].map(|it| floor.is_reached_by(&it.at_least()));
        assert_eq!(reached, [false, false, true]);
        assert_eq!(floor_of(&[&read, &judged, &both, &read]).0.len(), 1);
    }

    #[test]
    fn a_list_that_was_cut_back_excuses_only_what_can_no_longer_be_executed() {
        let floor = floor_of(&[&after(&[(mark(100, (0, 9), 100), true)])]);
        let catching_up = (mark(100, (1, 4), 3), false);
        assert!(!floor.is_reached_by(&after(&[catching_up]).at_least()));
        let at_the_cut = after(&[catching_up, (mark(100, (1, 4), 50), true)]);
        assert!(floor.is_reached_by(&at_the_cut.at_least()));
    }

    #[test]
    fn a_node_that_has_not_heard_of_a_cut_has_not_reached_one_that_has() {
        let floor = floor_of(&[&after(&[(mark(100, (1, 4), 50), true)])]);
        assert!(!floor.is_reached_by(&after(&[(mark(200, (0, 9), 200), true)]).at_least()));
    }

    #[test]
    fn nor_has_one_that_has_not_heard_of_a_loss_which_awaits_its_cut() {
        let taken_back = Mark { has_lost_blocks: true, ..mark(100, (0, 10), 50) };
        let floor = floor_of(&[&after(&[(taken_back, true)])]);
        assert!(!floor.is_reached_by(&after(&[(mark(200, (0, 9), 200), true)]).at_least()));
        assert!(floor.is_reached_by(&after(&[(mark(200, (1, 9), 200), false)]).at_least()));
    }

    #[test]
    fn a_node_must_have_passed_what_another_called_expired_but_not_its_last_heartbeat() {
        let hearing = |passed_ms, expired: Option<u64>| {
            let marks = Marks::default();
            expired.into_iter().for_each(|accepted_ms| marks.call_expired(accepted_ms));
            marks.end_turn(mark(9, (0, 0), 0), passed_ms, true);
            marks
        };
        // The first has started again since, and has no word of that transaction.
        let floor = floor_of(&[&hearing(900, None), &hearing(800, Some(500)), &hearing(990, None)]);
        let reached = [500, 501].map(|ms| floor.is_reached_by(&hearing(ms, None).at_least()));
        assert_eq!(reached, [false, true]);
        let (early, late) = (hearing(800, Some(500)), after(&[(mark(20, (0, 0), 0), true)]));
        assert_eq!(floor_of(&[&early, &late, &late, &late]).0.len(), 1);
    }

    #[test]
    fn results_that_stand_while_they_are_executed_again_count_as_shown() {
        let again = after(&[(mark(100, (0, 9), 90), false), (mark(100, (0, 9), 10), false)]);
        let other = after(&[(mark(100, (0, 9), 50), false)]);
        assert!(!floor_of(&[&again]).is_reached_by(&other.at_least()));
    }
}
