//! Extending Harrowgate's hold list with the chain's predictions.
//!
//! Calls mostly go one at a time. But a block's proof waits for its last, and between distant sites
//! every wallet's fill waits for one. So those do not wait for the calls before them. Each repeats
//! those calls' entries, and is good whichever arrives first.

use std::collections::VecDeque;
use std::sync::Arc;

use kestrel_chain::Chain;
use kestrel_protocol::holds::{ExtendHolds, Extended, MAX_EXTENSION, Stopped};
use kestrel_protocol::{Answer, HoldPoint, Position, Question};

use super::Request;
use super::retry::Retry;
use crate::round_trip::RoundTrip;

const RETRY_MS: u64 = 50;
/// How often a barred builder asks whether it still is.
const BARRED_RETRY_MS: u64 = 1_000;
/// The longest wait for the copy after a wrong prediction. It is longer than a stagger, so a standby
/// takes over from a lead whose feed is stuck. With no standby, the lead goes on with its old copy.
const FRESH_COPY_MS: u64 = 700;
/// Entries of a greater [size](Question::size) than this are not sent beside another call, since
/// some of them would travel twice.
const MOST_REPEATED: usize = 512;
/// The same for any call but a block's last. Harrowgate has larger ones take turns.
const MOST_OVERLAPPED: usize = 255;
/// At a distance, so many calls start in one round trip, and no closer together than this.
const CALLS_PER_ROUND_TRIP: usize = 5;
const LEAST_SPACING_MS: u64 = 16;

/// The list's epoch and end.
type ListEnd = (u64, HoldPoint);

/// A version of the sources that would have prevented a wrong prediction.
#[derive(Clone, Copy)]
struct Awaited {
    version: u64,
    until_ms: u64,
}

#[derive(Default)]
pub struct Holds {
    /// When each was sent.
    in_flight: VecDeque<u64>,
    /// The epoch and the length that the list will have if the last call is as predicted.
    sent_to: Option<(u64, u64)>,
    retry: Retry,
    round_trip: RoundTrip,
    /// The end that Harrowgate said was stale. A call that follows another need not back off.
    stale: Option<ListEnd>,
    /// The end that this builder's last entries made.
    written: Option<ListEnd>,
    /// It stays past its deadline until the copy has it, so a stuck feed is waited for only once.
    awaited: Option<Awaited>,
    /// Where the log ended at the last wrong prediction, while banks' edits wait for this builder.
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

    /// Whether this builder wrote the list's last entry, which the heartbeat may not yet say.
    pub fn wrote_the_end(&self, chain: &Chain) -> bool {
        self.written == Some(chain.holds())
    }

    /// Whether a copy at this version would only repeat the last mistake.
    pub fn awaits_fresher_copy(&mut self, now_ms: u64, version: Option<u64>) -> bool {
        self.awaited.take_if(|awaited| version >= Some(awaited.version));
        self.awaited.is_some_and(|awaited| now_ms < awaited.until_ms)
    }

    /// Sends the predictions, if `is_due`. A call with none lets banks' edits go on, or finds out
    /// about a bar.
    pub fn send(&mut self, now_ms: u64, chain: &Chain, is_due: bool, out: &mut Vec<Request>) {
        let (epoch, after) = chain.holds();
        if self.stale.take_if(|stale| *stale != (epoch, after)).is_some() {
            self.retry.succeed();
        }
        let may_call = match self.in_flight.back() {
            None => self.retry.is_due(now_ms),
            Some(last_ms) => is_due && self.may_overlap(now_ms - last_ms, chain),
        };
        if !may_call {
            return;
        }
        let predictions = if is_due { fitting(chain.predictions()) } else { &[] };
        let is_caught_up = is_due
            && predictions.len() == chain.predictions().len()
            && self.catch_up_to.is_none_or(|position| chain.executed_to() >= position);
        let releases_edits = is_caught_up && self.catch_up_to.is_some();
        let may_be_barred = self.is_barred || self.answered_epoch != Some(epoch);
        if !predictions.is_empty() || releases_edits || may_be_barred {
            self.sent_to = Some((epoch, after.len + predictions.len() as u64));
            let predictions = predictions.to_vec();
            let call = Arc::new(ExtendHolds { epoch, after, predictions, is_caught_up });
            self.retry.start(now_ms);
            self.in_flight.push_back(now_ms);
            self.stale = None;
            out.push(Request::Extend(call));
        }
    }

    fn may_overlap(&self, since_last_ms: u64, chain: &Chain) -> bool {
        let is_far = self.round_trip_ms() >= 3 * LEAST_SPACING_MS;
        let slots = if is_far { CALLS_PER_ROUND_TRIP } else { 1 };
        let spacing_ms = LEAST_SPACING_MS.max(self.round_trip_ms() / slots as u64);
        let (has_slot, most) = match chain.pending().has_ended() {
            true => (self.in_flight.len() <= slots, MOST_REPEATED),
            false => (self.in_flight.len() < slots && since_last_ms >= spacing_ms, MOST_OVERLAPPED),
        };
        // A block's order comes last, and no earlier call has it.
        let repeated = |(question, _): &(Question, Answer)| match question.closing() {
            Some(_) => 1,
            None => question.size(),
        };
        has_slot
            && (1..=most).contains(&chain.predictions().len())
            && chain.predictions().iter().map(repeated).sum::<usize>() <= most
            && fitting(chain.predictions()).len() == chain.predictions().len()
            && self.sent_to != Some((chain.holds().0, chain.next_index()))
    }

    /// Gives the chain Harrowgate's answers. If none came, the feed will show whether the call applied.
    pub fn on_reply(
        &mut self,
        now_ms: u64,
        chain: &mut Chain,
        call: &ExtendHolds,
        reply: Option<Extended>,
    ) {
        let sent_ms = self.in_flight.pop_front().expect("each call has one reply");
        let Some(reply) = reply else { return self.retry.fail(now_ms, RETRY_MS) };
        self.round_trip.note(now_ms - sent_ms);
        self.answered_epoch = Some(call.epoch);
        self.is_barred = reply.stopped == Some(Stopped::Barred);
        if !reply.answers.is_empty() {
            chain.on_holds(call.update(&reply));
            let (epoch, end) = chain.holds();
            let is_last =
                epoch == call.epoch && end.len == call.after.len + reply.answers.len() as u64;
            self.written = is_last.then_some((epoch, end));
        }
        match reply.stopped {
            None => {
                self.catch_up_to.take_if(|_| call.is_caught_up);
                self.retry.succeed();
            }
            Some(Stopped::WrongPrediction) => {
                self.sent_to = None;
                if matches!(reply.answers.last(), Some(Answer::Held | Answer::Denied(_))) {
                    let until_ms =
                        self.awaited.map_or(now_ms + FRESH_COPY_MS, |last| last.until_ms);
                    self.awaited = Some(Awaited { version: reply.sources_version, until_ms });
                    self.catch_up_to = Some(chain.log_end());
                }
                self.retry.succeed();
            }
            Some(Stopped::Stale) => {
                self.stale = Some((call.epoch, call.after));
                self.retry.fail(now_ms, RETRY_MS);
            }
            Some(Stopped::Barred | Stopped::ClosedForReview) => {
                self.retry.fail(now_ms, BARRED_RETRY_MS)
            }
            Some(
                Stopped::BadEnd | Stopped::BadQuestion | Stopped::ListFull | Stopped::AwaitingLog,
            ) => {
                self.retry.fail(now_ms, RETRY_MS);
            }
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
