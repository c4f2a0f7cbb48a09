//! Extending the hold list: Harrowgate answers a builder's questions for as long as the builder
//! predicted its answers.

use std::sync::Arc;

use kestrel_machine::{ReadTables, Tables};
use kestrel_protocol::{
    Answer, Fork, Leg, Position, Question,
    gateway::MAX_RECIPIENT_BYTES,
    holds::{ExtendHolds, Extended, HoldEntry, Stopped, latest_end_ms, timely_end_ms},
    notices::{ContinueHolds, Continued, Named},
};

use crate::{
    Ledger,
    holds::{Listed, Note},
};

/// The list may be as large as this many blocks that are full of legs.
const FULL_BLOCKS_IN_LIST: usize = 32;
/// For a leg's payment reference and beneficiary together. The gateway allows less.
const MAX_DETAILS_BYTES: usize = 512;

/// The size of a call, of which only so much may be replicated.
pub fn extension_size(call: &ExtendHolds) -> usize {
    call.predictions.iter().map(|(question, _)| question.size()).sum()
}

impl Ledger {
    /// The reply to a call that does nothing.
    pub fn stop_extension(&self, why: Stopped) -> Extended {
        Extended {
            answers: Vec::new(),
            stopped: Some(why),
            sources_version: self.sources_version(),
        }
    }

    pub(crate) fn continue_holds(
        &mut self,
        builder: String,
        ContinueHolds { mut call, run, skipped, versions }: ContinueHolds,
        screened: Option<Position>,
        tables: &mut dyn Tables,
    ) -> Continued {
        let (list, start) = (&self.holds.list, call.after.len.saturating_add(skipped));
        let follows_run = self.holds.notices.run() == Some((run, start))
            && list.root.lead.as_deref() == Some(&builder)
            && list.tip().len == start;
        let (before, is_barred) = (list.tip(), self.holds.bars.contains_key(&builder));
        call.after = if skipped > 0 && follows_run { before } else { call.after };
        let after = call.after;
        let reply = if self.has(Fork::Notices) && (skipped == 0 || follows_run) {
            self.extend(builder, call, &versions, screened, tables)
        } else {
            self.stop_extension(if is_barred { Stopped::Barred } else { Stopped::Stale })
        };
        let tip = self.holds.list.tip();
        if tip != before {
            self.holds.notices.set_run(reply.stopped.is_none().then_some((run, tip.len)));
        }
        if let (Some(Stopped::Stale), Some(last)) = (reply.stopped, versions.last()) {
            self.pass_old(last.version, tables);
        }
        Continued { after, reply: Extended { sources_version: self.sources_version(), ..reply } }
    }

    /// Passes the versions that a call names for the list's next entry, and for those before it.
    fn pass_named(&mut self, versions: &mut &[Named], tables: &mut dyn Tables) {
        while let Some((named, later)) = versions.split_first()
            && named.index <= self.holds.list.tip().len
        {
            self.pass(named.version, tables);
            *versions = later;
        }
    }

    pub(crate) fn extend(
        &mut self,
        builder: String,
        call: ExtendHolds,
        mut versions: &[Named],
        screened: Option<Position>,
        tables: &mut dyn Tables,
    ) -> Extended {
        if self.holds.bars.contains_key(&builder) {
            return self.stop_extension(Stopped::Barred);
        }
        if self.log_forced_s().is_none() {
            return self.stop_extension(Stopped::AwaitingLog);
        }
        // So all that is decided in a review holds from the first new block.
        if self.is_closed() && self.has(Fork::ReviewOpensNoBlock) {
            return self.stop_extension(Stopped::ClosedForReview);
        }
        let Some(listed) = self.already_listed(&call) else {
            return self.stop_extension(Stopped::Stale);
        };
        let skipped = listed.len();
        let mut reply =
            Extended { answers: listed, stopped: None, sources_version: self.sources_version() };
        let builder = Arc::<str>::from(builder);
        let extended =
            call.predictions.into_iter().skip(skipped).try_for_each(|(question, predicted)| {
                self.pass_named(&mut versions, tables);
                let mut answer = self.answer(&question, &predicted, screened, tables)?;
                if let Some(kept) = self.holds.order_to_keep(&question, &answer, tables) {
                    // The question will be asked again.
                    if let Some(end_ms) = answer.end_ms() {
                        self.holds.list.root.kept_ends_ms.push_front(end_ms);
                    }
                    answer = kept.into();
                }
                let is_predicted = answer.agrees_with(&predicted);
                self.append(question, answer.clone(), builder.clone(), tables);
                reply.answers.push(answer);
                is_predicted.then_some(()).ok_or(Stopped::WrongPrediction)
            });
        reply.stopped = extended.err();
        match (reply.stopped, reply.answers.last()) {
            (None, _) if self.has(Fork::Notices) => self.pass_named(&mut versions, tables),
            _ if self.has(Fork::Notices) => {}
            (None, _) if call.is_caught_up => self.on_caught_up(tables),
            // No edit changes a block's end, so only legs give a reason to wait.
            (Some(Stopped::WrongPrediction), Some(Answer::Held | Answer::Denied(_))) => {
                self.holds.edit_wait.on_wrong_prediction(self.now_ms);
            }
            _ => {}
        }
        if reply.answers.len() > skipped {
            self.holds.list.root.lead = Some(builder);
        }
        reply
    }

    /// Takes from a call the predictions that the list has already, and returns their answers. The
    /// error is the reply to a call that the list has passed for good, which need not be replicated.
    pub fn take_listed(
        &self,
        builder: &str,
        call: &mut ExtendHolds,
    ) -> Result<Vec<Answer>, Extended> {
        let is_passed =
            call.epoch == self.holds.list.root.epoch && call.after.len < self.holds.list.tip().len;
        if !is_passed || self.holds.bars.contains_key(builder) || self.log_forced_s().is_none() {
            return Ok(Vec::new());
        }
        let listed =
            self.already_listed(call).ok_or_else(|| self.stop_extension(Stopped::Stale))?;
        call.predictions.drain(..listed.len());
        call.after = self.holds.list.tip();
        Ok(listed)
    }

    /// The answers to the call's first predictions, if another builder has just added the same.
    /// Otherwise one that added its entries singly could keep every other call stale for ever.
    /// `None` unless the call follows the list to its end, and has more to add after that.
    fn already_listed(&self, call: &ExtendHolds) -> Option<Vec<Answer>> {
        let list = &self.holds.list;
        let is_on_list = call.epoch == list.root.epoch
            && list.point(call.after.len) == Some(call.after)
            && list.lost_from().is_none();
        let behind = is_on_list.then(|| list.tip().len - call.after.len)?;
        (behind == 0 || behind < call.predictions.len() as u64).then_some(())?;
        let pairs = list.range(call.after.len..u64::MAX).zip(&call.predictions);
        let answers = pairs.map(|(Listed { entry, .. }, (question, predicted))| {
            let is_same =
                entry.answer.agrees_with(predicted) && entry.question == question.digest();
            is_same.then(|| entry.answer.clone())
        });
        answers.collect()
    }

    fn answer(
        &mut self,
        question: &Question,
        predicted: &Answer,
        screened: Option<Position>,
        tables: &dyn ReadTables,
    ) -> Result<Answer, Stopped> {
        if self.list_is_full() {
            return Err(Stopped::ListFull);
        }
        match (question, predicted) {
            (Question::Open { .. }, _) if !self.holds.has_room_for_order() => {
                Err(Stopped::ListFull)
            }
            (Question::Open { timestamp_ms, .. }, _) if let Some(end_ms) = predicted.end_ms() => {
                let end_ms = self.name_end(*timestamp_ms, end_ms)?;
                Ok(Answer::end(
                    end_ms,
                    self.due_amendment(),
                    self.cutoff_for(*timestamp_ms, end_ms),
                ))
            }
            (Question::Legs { .. }, _) if self.is_closed() => Err(Stopped::ClosedForReview),
            (Question::Legs { legs, timestamp_ms }, Answer::Held | Answer::Denied(_))
                if self.could_be_made(&legs.legs) =>
            {
                let judged = self.judge_screened(&legs.legs, *timestamp_ms, screened, tables);
                let judged = judged.and_then(|()| self.check_leg_budget(&legs.legs));
                Ok(judged.map_or_else(Answer::Denied, |()| Answer::Held))
            }
            (Question::Close(_), Answer::Closed) if self.has(Fork::OrderIsKept) => {
                Ok(Answer::Closed)
            }
            (Question::TimedClose(..), Answer::Closed) if self.has(Fork::Deadlines) => {
                Ok(Answer::Closed)
            }
            _ => Err(Stopped::BadQuestion),
        }
    }

    /// Only a commit makes room, so the head's child must always fit. Its denied entries are
    /// bounded by nothing but the log's backlog.
    fn list_is_full(&self) -> bool {
        let limits = &self.schedule.at(self.head.number + 1).params.limits;
        let first_block =
            if self.holds.list.blocks() > 1 { 0 } else { limits.backlog_records as usize };
        let room = FULL_BLOCKS_IN_LIST * limits.block_legs as usize;
        self.holds.list.size() >= room.saturating_add(first_block)
    }

    /// The end of the block whose first record has this timestamp. A rebuilt block keeps the lost
    /// one's end, and so its time, because what executes may depend on both.
    fn name_end(&mut self, timestamp_ms: u64, wanted_ms: u64) -> Result<u64, Stopped> {
        let params = self.listed_params();
        let earliest_ms = if self.fences_by_time() { self.earliest_end_ms() } else { 0 };
        // Verifiers check the record's timestamp, so a block commits only with a time that had come.
        // Nobody may have checked the question that a kept end answered.
        let timely_ms = match self.has(Fork::TimelyEnds) {
            true => timely_end_ms(params, timestamp_ms.max(self.now_ms)).max(earliest_ms),
            false => u64::MAX,
        };
        let is_allowed = wanted_ms.is_multiple_of(params.block_interval_ms)
            && wanted_ms > timestamp_ms
            && wanted_ms <= timely_ms.min(latest_end_ms(params, self.now_ms));
        let kept = &mut self.holds.list.root.kept_ends_ms;
        let index = kept.iter().position(|end_ms| *end_ms > timestamp_ms);
        if let Some(index) = index.filter(|index| kept[*index] <= timely_ms) {
            let end_ms = kept[index];
            kept.drain(..=index);
            return Ok(end_ms);
        }
        if !is_allowed {
            return Err(Stopped::BadEnd);
        }
        kept.clear();
        Ok(wanted_ms.max(earliest_ms))
    }

    /// Whether one transaction could have made these legs, which bounds an entry's size.
    fn could_be_made(&self, legs: &[Leg]) -> bool {
        let fits = |leg: &Leg| {
            let details = leg.details.as_ref().map(|d| d.reference.len() + d.beneficiary.len());
            leg.recipient.len() <= MAX_RECIPIENT_BYTES && details <= Some(MAX_DETAILS_BYTES)
        };
        let most = self.listed_params().limits.tx_legs as usize;
        (1..=most).contains(&legs.len()) && legs.iter().all(fits)
    }

    fn append(
        &mut self,
        question: Question,
        answer: Answer,
        builder: Arc<str>,
        tables: &dyn ReadTables,
    ) {
        let note = match (&question, &answer) {
            _ if !self.has(Fork::DenialsAreTold) => Note::None,
            (Question::Legs { legs, .. }, Answer::Held) => Note::HeldFor(legs.tx),
            (Question::Legs { legs, .. }, Answer::Denied(denial)) => {
                self.note_denial(&legs.legs, *denial, tables).unwrap_or_default()
            }
            (Question::Close(order), _) => Note::Ran(order.clone()),
            (Question::TimedClose(order, oldest_ms), _) => {
                Note::RanSince(order.clone(), *oldest_ms)
            }
            _ => Note::None,
        };
        let entry = HoldEntry::new(&question, answer);
        let legs = match question {
            Question::Legs { legs, .. } if entry.answer == Answer::Held => legs.legs,
            _ => Vec::new(),
        };
        let legs = legs.into_iter().map(|leg| self.hold(leg)).collect();
        self.holds.list.push(entry, legs, builder, note);
    }
}
