//! An honest participant's verifier, which comes and goes, and whose calls may be held up.

use std::sync::Arc;

use kestrel_chain::{Block, Chain, Decoded, Diverged, Mode};
use kestrel_follower::Trust;
use kestrel_ledger::rules::{Command, Ledger, Sealed, Suspension};
use kestrel_log::Log;
use kestrel_protocol::Position;
use kestrel_protocol::ledger::FollowLedger;
use kestrel_protocol::mandates::Seal;
use kestrel_verifier::{SealRecorder, false_block, seal_of};
use rand::Rng;

use super::Coalition;
use crate::stores::Store;

/// A follower, which checks the signatures from some position on.
pub struct Reader {
    pub chain: Chain,
    cursor: FollowLedger,
    checks_from: Position,
}

impl Reader {
    pub fn new(head: &Arc<Block>, checks_from: Position) -> Self {
        let cursor = FollowLedger::after(&head.proposal());
        Self { chain: Chain::new(head.clone()), cursor, checks_from }
    }

    fn seals(&self) -> Vec<Seal> {
        self.chain.branch().iter().map(|sealed| seal_of(&sealed.block)).collect()
    }

    pub fn catch_up(&mut self, log: &Store<Log>, ledger: &Store<Ledger>) -> Result<(), Diverged> {
        let batch = log.read(self.chain.log_end());
        let records = (batch.first.0..).map(Position).zip(batch.records).map(|(at, record)| {
            let mode = if at < self.checks_from { Mode::Speculate } else { Mode::Verify };
            Decoded::new(at, record, mode)
        });
        self.chain.on_log(batch.first, records.collect());
        loop {
            let update = ledger.machine.ledger_update(&self.cursor, &ledger.tables);
            assert!(self.cursor.advance(&update));
            self.chain.on_ledger(update);
            while self.chain.has_work() {
                self.chain.advance()?;
            }
            if !self.chain.is_behind_ledger() {
                return Ok(());
            }
        }
    }
}

pub struct Guard {
    pub name: String,
    pub process: Option<(Reader, SealRecorder)>,
    /// The block at which it raised its alarm.
    pub alarm_at: Option<u64>,
    checkpoint: Arc<Block>,
    /// The call that it waits for, with the hold list's epoch when it was made.
    held_up: Option<(Vec<Seal>, u64)>,
}

impl Guard {
    pub fn new(name: &str, genesis: &Arc<Block>) -> Self {
        let (name, checkpoint) = (name.into(), genesis.clone());
        Self { name, process: None, alarm_at: None, checkpoint, held_up: None }
    }

    pub fn stop(&mut self) {
        (self.process, self.held_up) = (None, None);
    }
}

impl Coalition {
    /// It starts from its checkpoint, or on an empty disk from the latest snapshot that it will take.
    pub fn start_guard(&mut self, index: usize) {
        let (guard, head) = (&mut self.guards[index], self.ledger.machine.record());
        if guard.process.is_some() || guard.alarm_at.is_some() {
            return;
        }
        let trust = Trust::of(&guard.name, &self.ledger.machine.mandates());
        if self.rng.random_bool(0.5) {
            let last = (self.committed.len() as u64 - 1).min(trust.number);
            guard.checkpoint = self.committed[last as usize].clone();
        }
        let reader = Reader::new(&guard.checkpoint, trust.end.min(head.end));
        guard.process = Some((reader, SealRecorder::default()));
    }

    pub fn run_guard(&mut self, index: usize) {
        let guard = &mut self.guards[index];
        let Some((reader, recorder)) = &mut guard.process else { return };
        if let Err(diverged) = reader.catch_up(&self.log, &self.ledger) {
            assert!(self.false_at.is_some(), "Mandates: a true block could not be derived");
            guard.alarm_at = false_block(&diverged, reader.chain.ledger()).map(|_| diverged.number);
            guard.stop();
            let participant = guard.name.clone();
            self.oracle.mandates.remove(&participant);
            self.execute(Command::Suspend(Suspension { participant }.into()));
            return;
        }
        guard.checkpoint = reader.chain.head().clone();
        let (epoch, was_held_up) = (reader.chain.holds().0, guard.held_up.is_some());
        let sealed = reader.seals();
        if let Some(call) = recorder.due(self.now_ms, &reader.chain) {
            guard.held_up = Some((call.seals, epoch));
        }
        // With no message delayed, Harrowgate must know of all that it has sealed.
        if !was_held_up && self.rng.random_bool(0.7) {
            self.deliver_seals(index, false);
            self.note_seals(index, &sealed, epoch);
        }
    }

    /// The operator issues itself a verifier's certificate, and records the coalition's blocks with it.
    pub fn impersonate(&mut self, index: usize) {
        let (participant, seals) = (self.guards[index].name.clone(), self.gullible.seals());
        let true_seals = self.truth.seals();
        self.impersonated
            .extend(seals.iter().filter(|it| !true_seals.contains(it)).map(|it| it.number));
        self.execute(Command::Sealed(Sealed { participant, seals }.into()));
    }

    pub fn deliver_late_seals(&mut self, index: usize) {
        let is_lost = self.rng.random_bool(0.3);
        self.deliver_seals(index, is_lost);
    }

    fn deliver_seals(&mut self, index: usize, is_lost: bool) {
        let Some((seals, epoch)) = self.guards[index].held_up.take() else { return };
        let participant = self.guards[index].name.clone();
        let has_mandate = self.ledger.machine.covers().contains_key(&participant);
        if !is_lost {
            self.note_seals(index, &seals, epoch);
            self.execute(Command::Sealed(Sealed { participant, seals }.into()));
        }
        let (_, recorder) = self.guards[index].process.as_mut().expect("it waits for the call");
        recorder.on_reply(self.now_ms, (!is_lost).then_some(has_mandate));
    }

    fn note_seals(&mut self, index: usize, seals: &[Seal], epoch: u64) {
        let name = &self.guards[index].name;
        if self.oracle.mandates.contains_key(name) && epoch == self.ledger.machine.holds_tip().0 {
            self.oracle.seals.extend(seals.iter().map(|seal| (name.clone(), *seal)));
        }
    }
}
