//! When a standby verifier must start to verify.
//!
//! A standby holds its twin's verdicts and a copy of its checkpoints, and executes nothing. A block
//! is needed one proof after it is sealed, and that is the standby's time to notice a failure, load
//! the state and catch up. So it stands by only while a start would fit in that time, or
//! its machine has no cores to spare: verifying there would only hold up the verifiers beside it.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_protocol::terms::Timing;
use serde::{Deserialize, Serialize};

/// The least that a twin is given, beyond its usual lag, before it counts as failed.
const LEAST_PATIENCE: Duration = Duration::from_millis(1_250);
/// What a start takes besides loading and replaying.
const START_OVERHEAD: Duration = Duration::from_millis(700);
/// What one thread loads of a checkpoint in a second, and how many threads gain from it.
const LOAD_BYTES_PER_S: f64 = 25e6;
const LOAD_THREADS: usize = 6;
/// The share of its time that a start may be expected to take. To stand by again it must be lower.
const SHARE_TO_WAKE: f64 = 0.8;
const SHARE_TO_REST: f64 = 0.6;
/// A standby that starts waits this long for its twin to answer, and this long for one that is getting
/// further to be ready, from when Harrowgate first answers.
const ANSWER_WAIT: Duration = Duration::from_secs(2);
const READY_WAIT: Duration = Duration::from_secs(20);
/// While blocks commit without either, it waits for a twin that has got further within this time.
const CATCH_UP_WAIT: Duration = Duration::from_secs(60);
/// How many times its twin's CPU time a machine must leave idle, to have room for another verifier.
const ROOM: f64 = 1.5;
/// A machine that is idle for this share of the time has nothing to hold up, however busy the twin is.
const NEARLY_ALL: f64 = 0.85;
/// A copy of the checkpoints that stays out of date for this long has failed.
const COPY_WAIT: Duration = Duration::from_secs(60);
/// A builder repeats an unanswered call at least this often.
const ASK_INTERVAL: Duration = Duration::from_secs(1);

/// What a verifier says of itself to its standby.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub is_ready: bool,
    /// How many entries of the hold list it has executed.
    pub answered: u64,
    /// How long its work since it started would take with its cores to itself.
    pub busy: Duration,
    /// All the CPU time that it has used.
    pub cpu: Duration,
    pub checkpoint: Option<Checkpointed>,
    /// It will exit once its standby has caught up.
    pub is_draining: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpointed {
    pub number: u64,
    /// What a start from it reads.
    pub bytes: u64,
    /// [`Progress::busy`] when its block was sealed.
    pub busy: Duration,
}

/// Why a verifier cannot stand by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Need {
    #[error("it is its participant's first choice")]
    Chosen,
    #[error("a start would take too much of a proof's time")]
    SlowStart,
    #[error("its twin is silent or not ready")]
    TwinDown,
    #[error("its twin is draining")]
    TwinDraining,
    #[error("its twin is behind")]
    TwinBehind,
    #[error("its twin does not confirm a block that the chain waits for")]
    Unconfirmed,
    #[error("it cannot copy its twin's checkpoints")]
    NoCopy,
}

/// Times are on any clock that starts at zero with the process.
pub struct Standby {
    proof: Duration,
    block_interval: Duration,
    /// How far a healthy verifier trails the log.
    lag: Duration,
    cores: usize,
    twin: Option<Progress>,
    heard_at: Duration,
    may_have_mandate: bool,
    /// When the twin last got further in the hold list.
    advanced_at: Duration,
    ledger_since: Option<Duration>,
    /// Since a start was found too slow: when, the twin's CPU time and this machine's idle time.
    measuring: Option<[Duration; 3]>,
    /// When the twin last said that it was ready.
    ready_at: Option<Duration>,
    /// The lengths of the hold list that the twin has yet to reach, each with when it was first seen.
    listed: VecDeque<(u64, Duration)>,
    /// Harrowgate's head, and since when.
    head: (u64, Duration),
    /// When a builder last asked for a block that has no verdict from the twin.
    missed_at: Option<Duration>,
    /// What this node would start from, if that is not the twin's last, and since when.
    outdated: Option<(Option<Checkpointed>, Duration)>,
}

impl Standby {
    pub fn new(timing: Timing, lag: Duration, cores: usize) -> Self {
        Self {
            proof: Duration::from_millis(timing.proof_ms.0),
            block_interval: Duration::from_millis(timing.block_interval_ms),
            lag,
            cores,
            twin: None,
            heard_at: Duration::ZERO,
            may_have_mandate: false,
            advanced_at: Duration::ZERO,
            ledger_since: None,
            measuring: None,
            ready_at: None,
            listed: VecDeque::new(),
            head: (0, Duration::ZERO),
            missed_at: None,
            outdated: None,
        }
    }

    /// The operator can amend the proof time.
    pub fn on_timing(&mut self, timing: Timing, lag: Duration) {
        (self.proof, self.lag) = (Duration::from_millis(timing.proof_ms.0), lag);
    }

    /// False if proofs are so short that even the smallest state would not start in time.
    pub fn is_possible(&self) -> bool {
        self.fits(START_OVERHEAD, SHARE_TO_REST)
    }

    pub fn on_progress(&mut self, now: Duration, twin: Progress) {
        self.heard_at = now;
        self.ready_at = twin.is_ready.then_some(now).or(self.ready_at);
        self.listed.retain(|(len, _)| *len > twin.answered);
        if self.twin.replace(twin).is_none_or(|old| old.answered < twin.answered) {
            self.advanced_at = now;
        }
    }

    pub fn on_ledger(&mut self, now: Duration, head: u64, list_len: u64) {
        self.ledger_since.get_or_insert(now);
        if head != self.head.0 {
            self.head = (head, now);
        }
        // The list may have been cut back. A twin that is a proof behind needs no finer measure.
        self.listed.retain(|(len, _)| *len <= list_len);
        let reached = self.listed.back().map(|(len, _)| *len).or(self.twin.map(|it| it.answered));
        if reached < Some(list_len) && self.listed.front().is_none_or(|it| now < it.1 + self.proof)
        {
            self.listed.push_back((list_len, now));
        }
    }

    /// Takes whether any participant has ever signed a mandate.
    pub fn on_mandates(&mut self, may_have_mandates: bool) {
        self.may_have_mandate = may_have_mandates;
    }

    pub fn on_missed(&mut self, now: Duration) {
        self.missed_at = Some(now);
    }

    /// Says which of the twin's checkpoints this node has copied.
    pub fn on_copied(&mut self, now: Duration, copied: Option<Checkpointed>) {
        let is_current = copied.is_some() && copied == self.twin.and_then(|twin| twin.checkpoint);
        let since = self.outdated.filter(|(old, _)| *old == copied).map_or(now, |(_, at)| at);
        self.outdated = (!is_current).then_some((copied, since));
    }

    /// For a node that has checkpoints of its own again.
    pub fn stop_copying(&mut self) {
        self.outdated = None;
    }

    /// Whether the twin has been ready since this node started.
    pub fn has_twin(&self) -> bool {
        self.ready_at.is_some()
    }

    /// Why a verifier that is standing by must now start. `idle` gives the idle time of all this
    /// machine's cores, and `window` is how long to watch that, which should differ between nodes.
    pub fn decide(
        &mut self,
        now: Duration,
        window: Duration,
        idle: impl FnOnce() -> Duration,
    ) -> Option<Need> {
        let (need, cpu) = (self.need(now), self.twin.map_or(Duration::ZERO, |twin| twin.cpu));
        match (need, self.measuring) {
            (Some(Need::SlowStart), None) => self.measuring = Some([now, cpu, idle()]),
            (None | Some(Need::SlowStart), Some([at, used, idled])) if now >= at + window => {
                self.measuring = None;
                let nearly_all = (now - at).mul_f64(self.cores as f64 * NEARLY_ALL);
                let needed = cpu.saturating_sub(used).mul_f64(ROOM).min(nearly_all);
                let has_room = idle().saturating_sub(idled) >= needed;
                return has_room.then_some(Need::SlowStart);
            }
            _ => {}
        }
        need.filter(|need| *need != Need::SlowStart)
    }

    fn need(&self, now: Duration) -> Option<Need> {
        // With time to spare it waits longer, so that a short stall wakes no standby.
        let patience = (self.proof.saturating_sub(self.start_time()) / 2).saturating_sub(self.lag);
        let patience = patience.max(LEAST_PATIENCE);
        if self.is_twin_draining() {
            return Some(Need::TwinDraining);
        }
        if self.ready_at.is_none() {
            // Both may be starting, and while the twin gets further this one would be no sooner.
            let since = self.ledger_since?;
            let has_failed = match self.twin {
                Some(_) => now >= self.advanced_at.max(since) + patience,
                None => now >= since + ANSWER_WAIT,
            };
            let is_needed = (has_failed && self.head.0 > 0) || now >= since + READY_WAIT;
            // After an absence the twin has many blocks to check, and this one would only repeat that.
            let is_covered = self.may_have_mandate
                && !self.is_stalled(now)
                && self.twin.is_some()
                && now < (self.heard_at + patience).min(self.advanced_at + CATCH_UP_WAIT);
            return (is_needed && !is_covered).then_some(Need::TwinDown);
        }
        if self.outdated.is_some_and(|(_, since)| now >= since + COPY_WAIT) {
            return Some(Need::NoCopy);
        }
        self.trouble(now, patience, SHARE_TO_WAKE)
    }

    /// Whether a verifier that has started could stand by again.
    pub fn could_rest(&self, now: Duration) -> bool {
        !self.is_twin_draining() && self.trouble(now, LEAST_PATIENCE, SHARE_TO_REST).is_none()
    }

    fn is_twin_draining(&self) -> bool {
        self.twin.is_some_and(|twin| twin.is_draining)
    }

    fn trouble(&self, now: Duration, patience: Duration, share: f64) -> Option<Need> {
        // A twin that is only working off a burst would be overtaken by no standby.
        let is_advancing = now < self.advanced_at + self.lag + LEAST_PATIENCE;
        // A standby whose start fits must still have time for it.
        let (start, mut grace) = (self.start_time(), self.proof / 2 * u32::from(is_advancing));
        if self.fits(start, SHARE_TO_WAKE) {
            grace = grace.min(self.proof.saturating_sub(start + self.lag));
        }
        let longest_lag = (self.lag + patience).max(grace);
        if self.ready_at.is_none_or(|at| now >= at + patience) {
            Some(Need::TwinDown)
        } else if self.listed.front().is_some_and(|(_, at)| now >= *at + longest_lag) {
            Some(Need::TwinBehind)
        } else if self.is_stalled(now)
            && self.missed_at.is_some_and(|at| now < at + 2 * ASK_INTERVAL)
        {
            Some(Need::Unconfirmed)
        } else {
            (!self.fits(self.start_time(), share)).then_some(Need::SlowStart)
        }
    }

    fn is_stalled(&self, now: Duration) -> bool {
        now >= self.head.1 + 2 * self.block_interval + ASK_INTERVAL
    }

    /// It takes this machine to execute as fast as the twin's.
    pub fn start_time(&self) -> Duration {
        let Some(twin) = self.twin else { return START_OVERHEAD };
        let Some(from) = self.outdated.and_then(|(copied, _)| copied).or(twin.checkpoint) else {
            return START_OVERHEAD + twin.busy;
        };
        let load_s = from.bytes as f64 / LOAD_BYTES_PER_S / self.cores.min(LOAD_THREADS) as f64;
        START_OVERHEAD
            + Duration::from_secs_f64(load_s).saturating_add(twin.busy.saturating_sub(from.busy))
    }

    fn fits(&self, start: Duration, share: f64) -> bool {
        start <= self.proof.saturating_sub(self.lag + LEAST_PATIENCE).mul_f64(share)
    }
}

#[cfg(test)]
mod tests;
