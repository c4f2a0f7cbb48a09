//! Extending Harrowgate's hold list with the chain's predictions, and passing its notices.
//!
//! The lead does not wait for one call's reply before it sends the next. Each has only what is new,
//! and names the *run* of calls that it goes on from. After any failure, a new run starts from the end
//! of the list as the builder knows it.

mod predicted;

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_chain::Chain;
use kestrel_protocol::holds::{ExtendHolds, HoldEntry, HoldUpdate, MAX_EXTENSION, Stopped};
use kestrel_protocol::notices::{ContinueHolds, Continued, Named};
use kestrel_protocol::{Answer, Fork, HoldPoint, Position, Question};

pub use predicted::Predicted;

use super::Request;
use super::retry::Retry;
use crate::round_trip::RoundTrip;

const RETRY_MS: u64 = 50;
/// How often a barred builder asks whether it still is.
const BARRED_RETRY_MS: u64 = 1_000;
/// The longest wait for the copy after a wrong prediction. It is longer than a stagger, so a standby
/// takes over from a lead whose feed is stuck. With no standby, the lead goes on with its old copy.
const FRESH_COPY_MS: u64 = 700;
/// The lead's calls leave this far apart, unless a block has ended or a call has failed. Each costs every
/// replica of Harrowgate an entry, and an edit waits for two of them.
const SPACING_MS: u64 = 5;
/// After a call of this [size](Question::size), the chain is busy, and CPU is worth more than an edit's wait.
const BUSY_SIZE: usize = 8;
const BUSY_SPACING_MS: u64 = 10;
/// No call leaves while this many are in flight, or while those have this [size](Question::size).
const MOST_IN_FLIGHT: usize = 48;
const MOST_SIZE_IN_FLIGHT: usize = 2 * MAX_EXTENSION;
/// A run's number starts from the clock, so that it still rises after a restart.
const RUNS_PER_MS: u64 = 1 << 10;

/// The list's epoch and end.
type ListEnd = (u64, HoldPoint);

/// A version of the sources that would have prevented a wrong prediction.
#[derive(Clone, Copy)]
struct Awaited {
    version: u64,
    until_ms: u64,
}

/// What this builder may do in one step.
#[derive(Clone, Copy)]
pub struct Leave {
    /// It is its turn to extend the list.
    pub is_due: bool,
    /// It wrote the list's end. Any other builder's call is likely to be stale, so none follows it.
    pub holds_lead: bool,
    /// Its copy's version, and the one that passes all of that copy's notices.
    pub copy: Option<(u64, u64)>,
}

struct Sent {
    call: Arc<ContinueHolds>,
    at_ms: u64,
    size: usize,
}

#[derive(Default)]
pub struct Holds {
    pub predicted: Predicted,
    in_flight: VecDeque<Sent>,
    /// Until then, the next call of a run that goes well gathers predictions.
    spaced_until_ms: u64,
    /// The latest run, and whether one of its calls has failed.
    run: u64,
    has_run_failed: bool,
    /// The epoch and the length that the list will have if that run is as predicted.
    sent_to: Option<(u64, u64)>,
    /// The version that it passes then.
    passed: u64,
    retry: Retry,
    round_trip: RoundTrip,
    /// The end that Harrowgate said was stale. A call that follows another need not back off.
    stale: Option<ListEnd>,
    /// The end that this builder's last entries made.
    written: Option<ListEnd>,
    /// It stays past its deadline until the copy has it, so a stuck feed is waited for only once.
    awaited: Option<Awaited>,
    /// Before [`Fork::Notices`], where the log ended at the last wrong prediction. Banks' edits may wait
    /// until this builder has got there. It can go with the release after 0.6.0.
    catch_up_to: Option<Position>,
    is_barred: bool,
    /// The last epoch in which Harrowgate answered. A bar always comes with a new one.
    answered_epoch: Option<u64>,
}

impl Holds {
    pub fn is_barred(&self) -> bool {
        self.is_barred
    }

    /// What a call takes, which includes a commit, and so a round trip between Harrowgate's sites.
    pub fn round_trip_ms(&self) -> u64 {
        self.round_trip.ms().unwrap_or(0)
    }

    /// How long a call that is ready may still be held back.
    pub fn spacing_left_ms(&self, now_ms: u64) -> u64 {
        self.spaced_until_ms.saturating_sub(now_ms)
    }

    /// Whether this builder wrote the list's last entry, which the heartbeat may not yet say.
    pub fn wrote_the_end(&self, chain: &Chain) -> bool {
        self.written == Some(chain.holds())
    }

    /// Whether a copy at this version would only repeat the last mistake.
    pub fn awaits_fresher_copy(&mut self, now_ms: u64, version: Option<u64>) -> bool {
        self.awaited.take_if(|awaited| version >= Some(awaited.version));
        self.awaited.is_some_and(|awaited| now_ms < awaited.until_ms)
    }

    /// Sends the new predictions. A call with none lets banks' edits go on, or finds out about a bar.
    pub fn send(&mut self, now_ms: u64, chain: &Chain, leave: Leave, out: &mut Vec<Request>) {
        let (epoch, after) = chain.holds();
        let skipped = self.still_on_their_way(chain);
        let has_notices = Fork::Notices.is_active_in(chain.ledger().active_version);
        let is_streaming = has_notices && leave.is_due && leave.holds_lead;
        let is_spaced = now_ms >= self.spaced_until_ms || chain.pending().has_ended();
        let may_call = match self.in_flight.is_empty() {
            true => {
                self.retry.is_due(now_ms) && (is_spaced || !is_streaming || self.has_run_failed)
            }
            false => is_streaming && is_spaced && self.has_room(),
        };
        let Some(unsent) = chain.predictions().get(skipped as usize..).filter(|_| may_call) else {
            return;
        };
        let predictions = if leave.is_due { fitting(unsent) } else { &[] };
        let from = after.len + skipped;
        let to = from + predictions.len() as u64;
        let has_all = leave.is_due && to >= chain.next_index();
        let copy = leave.copy.filter(|_| has_notices && leave.is_due);
        // A copy can go back, after a recovery.
        self.passed = copy.map_or(self.passed, |(version, _)| self.passed.min(version));
        let passes = has_all && copy.is_some_and(|(_, notice)| notice > self.passed);
        self.catch_up_to.take_if(|_| has_notices);
        let is_caught_up = has_all && self.catch_up_to.is_none_or(|it| chain.executed_to() >= it);
        let asks_alone = self.in_flight.is_empty()
            && (self.is_barred
                || self.answered_epoch != Some(epoch)
                || (is_caught_up && self.catch_up_to.is_some()));
        if predictions.is_empty() && !passes && !asks_alone {
            return;
        }

        let mut versions = copy.map_or_else(Vec::new, |_| self.predicted.named(from, to));
        versions.extend(copy.filter(|_| has_all).map(|(version, _)| Named { index: to, version }));
        self.passed = versions.last().map_or(0, |last| last.version);
        if skipped == 0 {
            (self.run, self.has_run_failed) = ((self.run + 1).max(now_ms * RUNS_PER_MS), false);
        }
        (self.sent_to, self.stale) = (Some((epoch, to)), None);
        let size = predictions.iter().map(|(question, _)| question.size()).sum();
        self.spaced_until_ms = now_ms + if size < BUSY_SIZE { SPACING_MS } else { BUSY_SPACING_MS };
        let call = ExtendHolds { epoch, after, predictions: predictions.to_vec(), is_caught_up };
        let call = Arc::new(ContinueHolds { call, run: self.run, skipped, versions });
        self.in_flight.push_back(Sent { call: call.clone(), at_ms: now_ms, size });
        out.push(if has_notices { Request::Continue(call) } else { Request::Extend(call) });
    }

    /// How many of the chain's predictions the run has sent.
    fn still_on_their_way(&mut self, chain: &Chain) -> u64 {
        let (epoch, after) = chain.holds();
        if self.stale.take_if(|stale| *stale != (epoch, after)).is_some() {
            self.retry.succeed();
        }
        let rewound_to = self.predicted.update(after.len, chain.next_index());
        if self.sent_to.take_if(|(of, len)| *of != epoch || rewound_to < *len).is_some() {
            self.passed = 0;
        }
        let sent_to = self.sent_to.filter(|_| !self.in_flight.is_empty());
        sent_to.map_or(0, |(_, len)| len.saturating_sub(after.len))
    }

    /// While calls fail, only one is on its way.
    fn has_room(&self) -> bool {
        !self.retry.is_failing()
            && self.in_flight.len() < MOST_IN_FLIGHT
            && self.in_flight.iter().map(|it| it.size).sum::<usize>() < MOST_SIZE_IN_FLIGHT
    }

    /// Gives the chain Harrowgate's answers. If none came, the feed will show whether the call applied.
    pub fn on_reply(
        &mut self,
        now_ms: u64,
        chain: &mut Chain,
        sent: &Arc<ContinueHolds>,
        continued: Option<Continued>,
    ) {
        let place = self.in_flight.iter().position(|it| Arc::ptr_eq(&it.call, sent));
        let Sent { at_ms, .. } =
            place.and_then(|at| self.in_flight.remove(at)).expect("each call has one reply");
        // The calls that follow one which has failed can only fail too, and that says nothing new.
        let is_news = sent.run == self.run && !self.has_run_failed;
        if is_news && continued.as_ref().is_none_or(|it| it.reply.stopped.is_some()) {
            (self.has_run_failed, self.sent_to, self.passed) = (true, None, 0);
        }
        let Some(Continued { after, reply }) = continued else {
            return self.back_off(now_ms, is_news, RETRY_MS);
        };
        let call = &sent.call;
        self.round_trip.note(now_ms - at_ms);
        self.answered_epoch = Some(call.epoch);
        self.is_barred = reply.stopped == Some(Stopped::Barred);
        // If an earlier call's reply was lost, the feed has to bring its answers first.
        let follows = sent.skipped == 0 || chain.holds().1.len >= after.len;
        if !reply.answers.is_empty() && follows {
            let answered = call.predictions.iter().zip(&reply.answers);
            let entries =
                answered.map(|((asked, _), answer)| HoldEntry::new(asked, answer.clone()));
            chain.on_holds(HoldUpdate { epoch: call.epoch, after, entries: entries.collect() });
            let (epoch, end) = chain.holds();
            let is_last = epoch == call.epoch && end.len == after.len + reply.answers.len() as u64;
            self.written = is_last.then_some((epoch, end));
        }
        match reply.stopped {
            None => {
                self.catch_up_to.take_if(|_| call.is_caught_up);
                self.retry.succeed();
            }
            Some(Stopped::WrongPrediction) => {
                if matches!(reply.answers.last(), Some(Answer::Held | Answer::Denied(_))) {
                    let until_ms =
                        self.awaited.map_or(now_ms + FRESH_COPY_MS, |last| last.until_ms);
                    self.awaited = Some(Awaited { version: reply.sources_version, until_ms });
                    self.catch_up_to = Some(chain.log_end());
                }
                self.retry.succeed();
            }
            Some(Stopped::Stale) => {
                self.stale = self.stale.or(is_news.then_some((call.epoch, call.after)));
                self.back_off(now_ms, is_news, RETRY_MS);
            }
            Some(Stopped::Barred | Stopped::ClosedForReview) => {
                self.back_off(now_ms, is_news, BARRED_RETRY_MS);
            }
            Some(
                Stopped::BadEnd | Stopped::BadQuestion | Stopped::ListFull | Stopped::AwaitingLog,
            ) => self.back_off(now_ms, is_news, RETRY_MS),
        }
    }

    fn back_off(&mut self, now_ms: u64, is_news: bool, least_pause_ms: u64) {
        if is_news {
            self.retry.fail(now_ms, least_pause_ms);
        }
    }
}

/// As many of the predictions as one call may carry.
fn fitting(predictions: &[(Question, Answer)]) -> &[(Question, Answer)] {
    let mut size = 0;
    let fits = |(question, _): &&(Question, Answer)| {
        size += question.size();
        size <= MAX_EXTENSION
    };
    &predictions[..predictions.iter().take_while(fits).count()]
}
