//! A record of the hold list, with its questions, kept from the calls that changed it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use alloy_primitives::B256;
use kestrel_ledger::rules::{About, BankId, Ledger, LossCause, Party, State, Write};
use kestrel_protocol::holds::{
    ExtendHolds, Extended, HoldEntry, Loss, Object, latest_end_ms, timely_end_ms,
};
use kestrel_protocol::notices::Named;
use kestrel_protocol::{Amendment, Answer, HoldPoint, Leg, Params, Position, Question, VERSION};

use super::deadlines::Deadlines;
use super::oracle::{Earlier, could_settle, source_of};
use super::{Count, Counts};
use crate::stores::Store;

/// How long before an edit's deadline the holds lapse, as Harrowgate's manual has it.
const LAPSE_AHEAD_MS: u64 = 250;

/// The hold time grows to eight times the usual.
const MOST_DOUBLINGS: u32 = 3;

/// What Harrowgate has just done.
#[derive(Clone, Copy)]
pub enum Cause {
    Time,
    ProvingLate,
    Freeze(BankId),
    Recovery,
    Miss,
    Objection(Object),
    /// A verifier has reported the order of lost blocks, in which it got this far.
    Order(Object),
    Other,
}

pub struct Entry {
    pub question: Question,
    pub answer: Answer,
    pub is_liars: bool,
    builder: String,
    after: HoldPoint,
}

impl Entry {
    pub fn held(&self) -> &[Leg] {
        match (&self.question, &self.answer) {
            (Question::Legs { legs, .. }, Answer::Held) => &legs.legs,
            _ => &[],
        }
    }
}

#[derive(Default)]
pub struct HoldList {
    pub counts: Counts,
    pub deadlines: Deadlines,
    /// From the chain's first entry on.
    pub entries: Vec<Entry>,
    pub settled: BTreeSet<B256>,
    /// What the operator was told that blocks would open with, by their numbers.
    pub amendments: BTreeMap<u64, Amendment>,
    /// The usual hold time, once the operator has set it.
    pub hold_ms: Option<u64>,
    /// The top-ups and acceptances that are on notice, each with its allocation.
    pub helpful: Vec<(B256, Write)>,
    /// Set while the liar calls.
    pub is_lying: bool,
    /// Whether the log has had a forged record.
    pub has_forgery: bool,
    /// The epochs that may have cost a block. Removing a mere lie does not.
    pub losses: BTreeSet<u64>,
    /// Whether a lost block's order has yet to be listed.
    has_lost_order: bool,
    /// How many entries are committed.
    head: usize,
    /// How many were when a late proof last emptied the list.
    lapsed_early_at: Option<usize>,
    epoch: u64,
    /// Every point that the list has had.
    points: BTreeSet<B256>,
    /// Those of them that marked a loss, each with the first entry that was lost.
    marks: BTreeMap<B256, u64>,
    /// The losses that the operator has yet to hear of: their first and last blocks, and causes.
    untold: Vec<About>,
    /// How many of the operator's updates have been read.
    updates_read: u64,
    /// The ends of the blocks that were lost since the last objection, by their first record.
    lost_ends_ms: BTreeMap<Position, u64>,
    /// The deadline of the edit that waits on each allocation, on Harrowgate's clock.
    closing_by_ms: BTreeMap<B256, u64>,
    /// How often lapses have doubled the hold time, less what commits have taken back.
    doublings: u32,
    bars: BTreeSet<String>,
}

impl HoldList {
    pub fn has_had(&self, point: HoldPoint) -> bool {
        self.points.contains(&point.hash)
    }

    /// The first lost entry, if the list once ended at `point` with the mark of a loss.
    pub fn loss_at(&self, point: HoldPoint) -> Option<u64> {
        self.marks.get(&point.hash).copied()
    }

    fn end(&self) -> HoldPoint {
        self.entries.last().map_or_else(HoldPoint::default, |entry| entry.after)
    }

    fn lost_from(&self) -> Option<usize> {
        self.entries.last()?.answer.lost_from().map(|from| from as usize)
    }

    fn is_abandoned(&self) -> bool {
        let last = self.entries.last().map(|entry| &entry.answer);
        matches!(last, Some(Answer::Lost(loss)) if loss.is_recovery)
    }

    /// The uncommitted entries that are not lost.
    fn live(&self) -> Range<usize> {
        self.head..self.lost_from().unwrap_or(self.entries.len())
    }

    fn holds(&self) -> Earlier {
        let mut holds = Earlier::default();
        holds.add(self.entries[self.live()].iter().flat_map(Entry::held));
        holds
    }

    /// How many of the call's first predictions the list has, if those are all that follow its start.
    pub fn overlap(&self, call: &ExtendHolds) -> usize {
        let (before, later) =
            self.entries.split_at_checked(call.after.len as usize).unwrap_or_default();
        let is_same = |(entry, (question, predicted)): (&Entry, &(Question, Answer))| {
            entry.question == *question && entry.answer.agrees_with(predicted)
        };
        let overlaps = before.last().map_or_else(HoldPoint::default, |entry| entry.after)
            == call.after
            && later.len() < call.predictions.len()
            && later.iter().zip(&call.predictions).all(is_same);
        if overlaps { later.len() } else { 0 }
    }

    /// Whether each of the call's legs could settle in its turn, if the call applies. A copy of the
    /// ledger takes each version and each entry in a call of its own, to show what banks could then read.
    pub fn expect(
        &self,
        call: &ExtendHolds,
        versions: &[Named],
        ledger: &Store<Ledger>,
    ) -> Vec<bool> {
        let (mut earlier, mut copy) = (self.holds(), Cow::Borrowed(ledger));
        let judge = |(index, prediction): (u64, &(Question, Answer))| {
            let version = versions.iter().filter(|it| it.index <= index).map(|it| it.version).max();
            let is_waiting = |it: &Ledger| it.waiting_notices().newest > 0;
            if let Some(version) = version.filter(|it| *it >= copy.machine.oldest_notice()) {
                copy.to_mut().rehearse(Vec::new(), Some(version));
            }
            let could = match &prediction.0 {
                Question::Legs { legs, timestamp_ms } => {
                    let could =
                        could_settle(&legs.legs, *timestamp_ms, &earlier, &self.settled, &copy);
                    earlier.add(legs.legs.iter().filter(|_| could));
                    could
                }
                _ => false,
            };
            if is_waiting(&copy.machine) {
                copy.to_mut().rehearse(vec![prediction.clone()], None);
            }
            could
        };
        (call.after.len..).zip(&call.predictions).map(judge).collect()
    }

    /// The point after `len` entries.
    pub fn point(&self, len: u64) -> Option<HoldPoint> {
        len.checked_sub(1)
            .map_or(Some(HoldPoint::default()), |last| Some(self.entries.get(last as usize)?.after))
    }

    pub fn on_extended(
        &mut self,
        builder: &str,
        call: ExtendHolds,
        reply: &Extended,
        expected: &[bool],
        ledger: &Store<Ledger>,
    ) {
        if !reply.answers.is_empty() {
            assert_eq!(call.after, self.end(), "P8: a call that follows other entries was taken");
            assert!(!self.bars.contains(builder), "P8: a barred builder extended the list");
            assert_eq!(self.lost_from(), None, "P7: a lost block was extended");
        }
        let mut is_on_track = true;
        let answered = call.predictions.into_iter().zip(&reply.answers).zip(expected);
        for (((mut question, predicted), answer), could_settle) in answered {
            assert!(is_on_track, "P8: an entry rests on a wrong prediction");
            is_on_track = answer.agrees_with(&predicted);
            match answer {
                Answer::Held => assert!(could_settle, "P8: a leg that cannot settle was held"),
                Answer::Denied(_) => assert!(!could_settle, "P8: a good leg was denied"),
                Answer::End { end_ms, amendment } | Answer::TimedEnd { end_ms, amendment, .. } => {
                    // Harrowgate moves the chain to the newest version with its first block.
                    let params = ledger.genesis_config().params().clone();
                    let number = self.block_at(self.entries.len()) + 1;
                    let due = (number == 1).then_some(Amendment::new(VERSION, params));
                    let due = self.amendments.get(&number).cloned().or(due);
                    assert_eq!(*amendment, due, "P2: a builder changed the rules");
                    self.check_end(&question, *end_ms, ledger);
                    let (now_ms, params) = (ledger.clock.now_ms, ledger.genesis_config().params());
                    self.deadlines.check_cutoff(answer.cutoff(), *end_ms, now_ms, params);
                }
                Answer::Closed => assert!(question.closing().is_some()),
                Answer::Lost(_) => panic!("P6: a builder's call lost blocks"),
                Answer::Keep(_) | Answer::KeepPart(..) => {
                    assert!(
                        std::mem::take(&mut self.has_lost_order),
                        "P7: an order of no lost block"
                    );
                    question = Question::Rebuild;
                }
            }
            self.counts.add(Count::WrongPredictions, usize::from(!is_on_track));
            let after = self.end().then(&HoldEntry::new(&question, answer.clone()));
            self.points.insert(after.hash);
            let (answer, builder, is_liars) = (answer.clone(), builder.into(), self.is_lying);
            self.entries.push(Entry { question, answer, is_liars, builder, after });
        }
        self.follow(Cause::Other, ledger);
    }

    fn check_end(&mut self, question: &Question, end_ms: u64, ledger: &Store<Ledger>) {
        let latest_ms =
            latest_end_ms(self.params_at(self.entries.len(), 0, ledger), ledger.clock.now_ms);
        assert!(end_ms <= latest_ms, "P4: a block was given an end that is too far away");
        let Question::Open { timestamp_ms, .. } = question else { panic!("it names an end") };
        let come_ms = ledger.clock.now_ms.max(*timestamp_ms);
        let timely_ms = timely_end_ms(ledger.genesis_config().params(), come_ms);
        assert!(end_ms <= timely_ms, "P4: a block was given a time that has not come");
        // A false entry may have taken this block's end, and is about to be cut.
        let is_true = !self.is_lying && !self.entries[self.head..].iter().any(|e| e.is_liars);
        // Where blocks fill up, a new denial moves the starts of those after it.
        let lost = self.lost_ends_ms.pop_first();
        if let Some((_, lost_ms)) =
            lost.filter(|(start, _)| is_true && *start == question.position())
        {
            assert_eq!(end_ms, lost_ms, "P7: a rebuilt block has another end");
            self.counts.add(Count::KeptEnds, 1);
        } else {
            self.lost_ends_ms.clear();
        }
    }

    pub fn on_commit(&mut self, holds: HoldPoint) -> &[Entry] {
        let (start, end) = (self.head, holds.len as usize);
        let last = self.entries.get(end - 1).map(|entry| entry.after);
        assert_eq!(
            last,
            Some(holds),
            "P8: a block that the list does not start with was committed"
        );
        assert!(end <= self.live().end, "P8: a lost block was committed");
        self.head = end;
        &self.entries[start..end]
    }

    /// The number of the last block that opens among the list's first `len` entries.
    fn block_at(&self, len: usize) -> u64 {
        self.entries[..len].iter().filter(|it| it.answer.end_ms().is_some()).count() as u64
    }

    /// The parameters of the block `later` blocks after that one.
    fn params_at<'a>(&'a self, len: usize, later: u64, ledger: &'a Store<Ledger>) -> &'a Params {
        let amended = self
            .amendments
            .first_key_value()
            .and_then(|_| self.amendments.range(..=self.block_at(len) + later).next_back());
        amended.map_or(ledger.genesis_config().params(), |(_, it)| &it.params)
    }

    /// A time that the operator has chosen for quicker proofs waits for the blocks with slower ones.
    fn hold_ms_after(&self, doublings: u32, ledger: &Store<Ledger>) -> u64 {
        let Some(chosen_ms) = self.hold_ms else {
            return ledger.genesis_config().params().hold_ms << doublings;
        };
        let later =
            self.amendments.range(self.block_at(self.head) + 1..).map(|(_, it)| &*it.params);
        let floors =
            [self.params_at(self.head, 1, ledger)].into_iter().chain(later).map(Params::floor_ms);
        let slower_ms = floors.clone().max().filter(|ms| Some(*ms) > floors.clone().next_back());
        (chosen_ms << doublings).max(2 * slower_ms.unwrap_or(0))
    }

    /// A commit may shorten the hold time, and one that is on time must bring it back to the usual.
    pub fn relax(&mut self, took_ms: u64, ledger: &Store<Ledger>) {
        let (params, hold_ms) =
            (self.params_at(self.head, 0, ledger), ledger.machine.hold_time().present_ms);
        let most = if took_ms <= params.floor_ms() { 0 } else { self.doublings };
        let doublings =
            (0..=most).find(|doublings| self.hold_ms_after(*doublings, ledger) == hold_ms);
        self.doublings = doublings.expect("P8: banks wait longer than lapses explain");
    }

    /// Finds out whether the list was cut back, and checks that `cause` allowed just that.
    pub fn follow(&mut self, cause: Cause, ledger: &Store<Ledger>) {
        let (epoch, tip) = ledger.machine.holds_tip();
        let now_ms = ledger.clock.now_ms;
        let floor_ms = self.params_at(self.head, 1, ledger).floor_ms();
        let lapses_by = |at_ms| self.closing_by_ms.values().any(|by_ms| *by_ms <= at_ms);
        let lost_from = match cause {
            Cause::Time => lapses_by(now_ms + LAPSE_AHEAD_MS).then_some(self.head),
            Cause::ProvingLate => (lapses_by(now_ms + floor_ms)
                && self.lapsed_early_at.replace(self.head) != Some(self.head))
            .then_some(self.head),
            Cause::Recovery => Some(self.head),
            Cause::Freeze(bank) => self.live().find(|index| {
                let source = |leg| ledger.allocation(source_of(leg)).expect("a hold has a source");
                self.entries[*index].held().iter().any(|leg| source(leg).involves(bank))
            }),
            Cause::Objection(_) | Cause::Order(_) | Cause::Miss | Cause::Other => None,
        };
        let call = match (cause, self.lost_from()) {
            (Cause::Objection(call), None) | (Cause::Order(call), Some(_)) => Some(call),
            _ => None,
        };
        let stopped_at = (self.head..self.entries.len())
            .find(|index| call.is_some_and(|call| self.entries[*index].after == call.entry));
        self.check_bars(stopped_at, ledger);
        if let Some(from) = lost_from {
            let is_timed = self.deadlines.are_running(now_ms);
            self.lose(if is_timed { self.start_of_block(from) } else { from }, cause);
        }
        if let Cause::Time = cause
            && let Some(late) = self.deadlines.first_late(&self.entries, self.live(), now_ms)
        {
            self.lose(self.start_of_block(late), Cause::Miss);
        }
        if let Some((index, call)) = stopped_at.zip(call) {
            assert!(epoch > self.epoch, "P8: entries outlived a verifier's report");
            self.epoch = epoch;
            self.cut_back(index, call);
        }
        assert_eq!((epoch, tip), (self.epoch, self.end()), "P6: the list was cut without cause");
        self.check_holds(ledger);
        self.check_losses_are_told(ledger);
    }

    /// The first entry of the block that has the one at `index`, with the orders that it was given.
    fn start_of_block(&self, index: usize) -> usize {
        let opening = (self.head..=index).rfind(|it| self.entries[*it].answer.end_ms().is_some());
        let opening = opening.unwrap_or(index);
        let is_kept = |it: &usize| self.entries[*it].answer.kept().is_some();
        (self.head..opening).rev().take_while(is_kept).last().unwrap_or(opening)
    }

    /// Harrowgate has just been made to go on from this state.
    pub fn on_restore(&mut self, ledger: &Store<Ledger>) {
        if self.head < self.entries.len() && !self.is_abandoned() {
            self.lose(self.head, Cause::Recovery);
        }
        self.epoch = ledger.machine.holds_tip().0;
        self.losses.insert(self.epoch);
        self.lost_ends_ms.clear();
    }

    fn expect_update(&mut self, index: usize, cause: LossCause) {
        // A block that has closed before the loss can still commit.
        let closing = (self.head..index).rfind(|it| self.entries[*it].question.closing().is_some());
        let intact = self.block_at(closing.unwrap_or(self.head));
        let first_block = self.block_at(index + 1).max(intact + 1);
        let last_block = self.block_at(self.entries.len()).max(first_block);
        self.untold.push(About::Loss { first_block, last_block, cause });
    }

    fn check_losses_are_told(&mut self, ledger: &Store<Ledger>) {
        let updates = ledger.machine.updates(Party::Operator, self.updates_read);
        let updates = updates.read(usize::MAX, &ledger.tables);
        self.updates_read += updates.len() as u64;
        let told = updates.into_iter().map(|it| it.about);
        let told = Vec::from_iter(told.filter(|it| matches!(it, About::Loss { .. })));
        assert_eq!(told, std::mem::take(&mut self.untold), "P6: a loss was not told as it was");
    }

    fn lose(&mut self, from: usize, cause: Cause) {
        let is_recovery = matches!(cause, Cause::Recovery);
        self.expect_update(
            from,
            match cause {
                Cause::Freeze(_) => LossCause::Freeze,
                Cause::Recovery => LossCause::Recovery,
                Cause::Miss => LossCause::Miss,
                _ => LossCause::Lapse,
            },
        );
        if let Cause::Freeze(_) = cause {
            self.counts.add(Count::FreezesThatCut, 1);
        } else if let Cause::Miss = cause {
            self.deadlines.misses += 1;
        } else if !is_recovery {
            self.counts.add(Count::Lapses, 1);
            self.doublings = MOST_DOUBLINGS.min(self.doublings + 1);
        }
        let (question, answer) =
            (Question::Rebuild, Answer::Lost(Loss { from: from as u64, is_recovery }));
        let after = self.end().then(&HoldEntry::new(&question, answer.clone()));
        self.marks.insert(after.hash, from as u64);
        self.entries.push(Entry {
            question,
            answer,
            is_liars: false,
            builder: String::new(),
            after,
        });
    }

    /// A verifier's execution has stopped at the entry `index`.
    fn cut_back(&mut self, index: usize, call: Object) {
        let (lost_from, first) = (self.lost_from(), &self.entries[index]);
        let is_objection = first.answer.lost_from().is_none();
        if is_objection {
            assert!(first.is_liars || self.has_forgery, "P6: a true entry was objected to");
            // After a recovery nobody can tell a lie from an entry for records that are gone.
            let is_barred = self.bars.contains(&first.builder) || self.is_abandoned();
            assert!(is_barred || self.has_forgery, "P4: a liar was not barred");
            assert!(is_barred || !call.blames_builder, "P4: a liar was not barred");
            self.counts.add(Count::Objections, 1);
        }
        if lost_from.is_none_or(|from| index < from) {
            self.expect_update(index, LossCause::Objection);
        }
        self.losses.extend((lost_from.is_some() || self.has_forgery).then_some(self.epoch));
        let removed = self.entries.split_off(lost_from.map_or(index, |from| from.min(index)));
        for Entry { question, answer, .. } in &removed {
            if let Some(end_ms) = answer.end_ms() {
                self.lost_ends_ms.insert(question.position(), end_ms);
            }
        }
        let is_recovery = |it: &Entry| matches!(it.answer, Answer::Lost(loss) if loss.is_recovery);
        if is_objection || removed.iter().any(|entry| entry.is_liars || is_recovery(entry)) {
            self.lost_ends_ms.clear();
        }
        self.has_lost_order |= removed.iter().any(|entry| entry.question == Question::Rebuild);
    }

    fn check_bars(&mut self, cut_to: Option<usize>, ledger: &Store<Ledger>) {
        let bars: BTreeSet<_> = ledger.machine.bars().keys().cloned().collect();
        for builder in bars.difference(&self.bars) {
            let first = cut_to.and_then(|len| self.entries.get(len));
            let has_lied = first.is_some_and(|entry| entry.is_liars && entry.builder == *builder);
            assert!(has_lied, "P4: an honest builder was barred");
            self.counts.add(Count::Bars, 1);
        }
        self.bars = bars;
    }

    /// Every hold can still settle, and nothing else is held.
    fn check_holds(&mut self, ledger: &Store<Ledger>) {
        let holds = self.holds();
        let mut closing = BTreeMap::new();
        // One command can pass an edit that ends a wait, and another that begins a new one.
        let applied = self.helpful.extract_if(.., |it| ledger.machine.notice_of(&it.1).is_none());
        let reopened = BTreeSet::from_iter(applied.map(|it| it.0));
        for (id, amount) in holds.amounts() {
            let source = ledger.allocation(*id).expect("a hold has a source");
            let mut banks = source.recipient().into_iter().chain([source.owner]);
            let can_settle = matches!(source.state(), State::Live | State::Closing)
                && source.accepted
                && source.amount >= *amount
                && banks.all(|bank| !ledger.machine.account(bank).frozen);
            assert!(can_settle, "P6: a held leg can no longer settle");
            if source.state() == State::Closing {
                let hold_ms = self.hold_ms_after(self.doublings, ledger);
                let is_kept = |ms: &&u64| **ms == source.closes_by_ms || !reopened.contains(id);
                let kept_ms = self.closing_by_ms.get(id).filter(is_kept);
                let by_ms = *kept_ms.unwrap_or(&(ledger.clock.now_ms + hold_ms));
                assert_eq!(source.closes_by_ms, by_ms, "P8: an edit has the wrong deadline");
                closing.insert(*id, by_ms);
            }
        }
        self.closing_by_ms = closing;
        for (id, source) in ledger.machine.open_allocations() {
            let listed = holds.amounts().get(id).copied().unwrap_or(0);
            assert_eq!(source.held, listed, "P8: cash is held that the list does not name");
        }
    }
}
