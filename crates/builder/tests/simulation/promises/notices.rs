//! What notices promise: no write waits long, and an honest prediction is wrong only for a known cause.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use kestrel_ledger::rules::{Action, Edit, LONGEST_NOTICE_STEP_MS, Ledger, Party, Write};
use kestrel_protocol::notices::{ContinueHolds, Continued, OLD_NOTICE_MS, Waiting};
use kestrel_protocol::{Answer, Leg, Question, Reason, holds::Stopped};

use super::oracle::source_of;
use crate::stores::Store;

/// The longest that a bank's write waits, leaving out the gaps between Harrowgate's commands.
const LONGEST_WAIT_MS: u64 = 1_050;

/// Why a copy may not show what Harrowgate will answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excuse {
    NoticesWereOff,
    Creation,
    /// It refilled the allocation, or overtook its waiting top-up or reduction.
    Commit,
    Operator,
    Truncation,
    /// Another builder passed the notice, or a stale call passed an old one.
    Rival,
    /// The builder has yet to fetch the settled ID.
    SettledId,
}

/// It holds for a prediction that was made before `version`.
#[derive(Clone, Copy)]
struct Doubt {
    excuse: Excuse,
    version: u64,
    /// What waited when it arose stays in doubt until that has applied.
    lasts_through: Option<u64>,
}

#[derive(Default)]
pub struct Notices {
    pub excused: BTreeMap<Excuse, usize>,
    /// How many writes have waited, how many of them more than once, and the longest wait.
    pub waited: usize,
    pub second_looks: usize,
    pub longest_wait_ms: u64,
    /// Each with its notice's version, and when it came.
    waiting: Vec<(Write, u64, u64)>,
    clock_ms: u64,
    now_ms: u64,
    /// By source, or for all of them.
    doubts: BTreeMap<(Option<B256>, Excuse), Doubt>,
    known: BTreeSet<B256>,
    epoch: u64,
    /// The newest notice that each builder has passed.
    passed_by: BTreeMap<String, u64>,
}

impl Notices {
    pub fn on_noticed(&mut self, write: Write, version: u64) {
        self.waited += 1;
        self.waiting.push((write, version, self.clock_ms));
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Runs after each command.
    pub fn follow(&mut self, ledger: &Store<Ledger>) {
        let (machine, now_ms) = (&ledger.machine, ledger.clock.now_ms);
        self.clock_ms += LONGEST_NOTICE_STEP_MS.min(now_ms - self.now_ms);
        self.now_ms = now_ms;
        self.waiting.retain_mut(|(write, version, since_ms)| {
            let Some(next) = machine.notice_of(write) else { return false };
            self.second_looks += usize::from(std::mem::replace(version, next) != next);
            self.longest_wait_ms = self.longest_wait_ms.max(self.clock_ms - *since_ms);
            true
        });
        assert!(self.longest_wait_ms <= LONGEST_WAIT_MS, "P8: a bank's edit waited too long");

        for doubt in self.doubts.values_mut().filter(|it| it.lasts_through.is_some()) {
            doubt.version = machine.sources_version();
            doubt.lasts_through.take_if(|last| machine.oldest_notice() > *last);
        }
        if !machine.are_notices_on() {
            self.doubt(None, Excuse::NoticesWereOff, machine);
        }
        let epoch = machine.holds_tip().0;
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.doubt(None, Excuse::Truncation, machine);
        }
        for (id, _) in machine.open_allocations() {
            if self.known.insert(*id) {
                let (excuse, version) = (Excuse::Creation, machine.sources_version());
                self.doubts
                    .insert((Some(*id), excuse), Doubt { excuse, version, lasts_through: None });
            }
        }
    }

    fn doubt(&mut self, source: Option<B256>, excuse: Excuse, machine: &Ledger) {
        let lasts_through = Some(machine.waiting_notices().newest).filter(|it| *it > 0);
        let doubt = Doubt { excuse, version: machine.sources_version(), lasts_through };
        self.doubts.insert((source, excuse), doubt);
    }

    pub fn on_write(&mut self, party: Party, ledger: &Store<Ledger>) {
        if party.is_officer() {
            self.doubt(None, Excuse::Operator, &ledger.machine);
        }
    }

    pub fn on_commit<'a>(&mut self, legs: impl Iterator<Item = &'a Leg>, ledger: &Store<Ledger>) {
        for id in legs.map(source_of) {
            let changes_amount = |(write, ..): &(Write, u64, u64)| matches!(write.action, Action::Edit(of, Edit::TopUp(_) | Edit::Reduce(_)) if of == id);
            let refills = ledger.allocation(id).is_some_and(|it| it.drawer.refills);
            if refills || self.waiting.iter().any(changes_amount) {
                self.doubt(Some(id), Excuse::Commit, &ledger.machine);
            }
        }
    }

    /// `oldest` and `waiting` are the notices as the call found them. A liar has no name.
    pub fn on_continued(
        &mut self,
        builder: Option<&str>,
        (sent, Continued { after, reply }): (&ContinueHolds, &Continued),
        (oldest, waiting): (u64, Waiting),
        ledger: &Store<Ledger>,
    ) {
        self.follow(ledger);
        let passed_to = waiting.newest.min(ledger.machine.oldest_notice() - 1);
        if passed_to >= oldest {
            let is_stale = reply.stopped == Some(Stopped::Stale);
            let is_old = waiting.longest_ms >= OLD_NOTICE_MS;
            assert!(!is_stale || is_old, "P8: a stale call passed a new notice");
            let name = builder.filter(|_| !is_stale).unwrap_or_default();
            self.passed_by.insert(name.into(), passed_to);
        }
        let (Some(builder), Some(Stopped::WrongPrediction)) = (builder, reply.stopped) else {
            return;
        };
        let at = reply.answers.len() - 1;
        let (Question::Legs { legs, .. }, Answer::Held | Answer::Denied(_)) =
            (&sent.call.predictions[at].0, &reply.answers[at])
        else {
            return;
        };
        let named = sent.versions.iter().rfind(|it| it.index <= after.len + at as u64);
        let named = named.expect("P8: an honest prediction names no version").version;
        let is_about = |source: &Option<B256>| {
            source.is_none_or(|id| legs.legs.iter().any(|leg| source_of(leg) == id))
        };
        let doubts = self.doubts.iter().filter(|((source, _), _)| is_about(source));
        let mut doubts =
            doubts.map(|(_, it)| it).filter(|it| it.version > named || it.lasts_through.is_some());
        let is_passed = self.passed_by.iter().any(|(by, to)| by != builder && *to > named);
        let is_repeat =
            matches!(reply.answers[at], Answer::Denied(it) if it.reason == Reason::AlreadySettled);
        let excuse = (doubts.next().map(|it| it.excuse))
            .or(is_passed.then_some(Excuse::Rival))
            .or(is_repeat.then_some(Excuse::SettledId));
        let Some(excuse) = excuse else {
            let (predicted, answer) = (&sent.call.predictions[at].1, &reply.answers[at]);
            panic!(
                "P8: an honest prediction was wrong for no known cause; {predicted:?} was {answer:?}"
            );
        };
        *self.excused.entry(excuse).or_default() += 1;
    }
}
