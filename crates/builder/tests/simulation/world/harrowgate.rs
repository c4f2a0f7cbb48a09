//! Every command that reaches Harrowgate, with the promises checked around each.

use kestrel_ledger::rules::{Action, Command, Done, Party, Write, Written, token_hash};
use kestrel_protocol::activation::KnownVersion;
use kestrel_protocol::holds::{ExtendHolds, Extended, Object, ReportOrder};
use kestrel_protocol::ledger::{LogRecovery, Verdict};
use kestrel_protocol::{Amendment, Submission, VERSION};

use super::World;
use crate::promises::Cause;
use crate::stores::Store;

impl World {
    /// Its time passes even while Kestrel cannot reach it. After this, a command in the same tick
    /// does only its own work.
    pub(super) fn tick_ledger(&mut self) {
        let Store { machine, tables, clock, .. } = &mut self.ledger;
        let tick = if machine.heartbeat().active_version == VERSION {
            Command::Tick
        } else {
            Command::activate(KnownVersion::NEWEST)
        };
        machine.execute(clock.now_ms, tick, tables);
        self.promises.list.follow(Cause::Time, &self.ledger);
    }

    pub fn extend(&mut self, builder: &str, call: ExtendHolds) -> Extended {
        self.tick_ledger();
        // What a call adds is held to the same promises, whether or not it starts with old entries.
        let mut new = call.clone();
        let old = self.promises.list.overlap(&call);
        if old > 0 {
            new.predictions.drain(..old);
            new.after = self.ledger.machine.holds_tip().1;
        }
        let expected = self.promises.list.expect(&new, &self.ledger);
        let Store { machine, tables, clock, .. } = &mut self.ledger;
        let reply = machine.answer_extension(clock.now_ms, builder, call, tables);
        let listed = self.promises.list.entries.iter().skip(new.after.len as usize - old);
        let is_as_listed =
            reply.answers.iter().take(old).zip(listed).all(|(a, it)| *a == it.answer);
        assert!(is_as_listed, "P8: an entry was answered differently the second time");
        let added = Extended {
            answers: reply.answers.iter().skip(old).cloned().collect(),
            ..reply.clone()
        };
        self.promises.on_extended(builder, new, &added, &expected, &self.ledger);
        reply
    }

    pub(super) fn object(&mut self, participant: &str, call: Object) {
        self.tick_ledger();
        let Store { machine, tables, clock, .. } = &mut self.ledger;
        machine.answer_objection(clock.now_ms, participant, call, tables);
        self.promises.list.follow(Cause::Objection(call), &self.ledger);
    }

    pub fn report_order(&mut self, participant: String, call: ReportOrder) {
        self.tick_ledger();
        let (Store { machine, tables, clock, .. }, stopped_at) =
            (&mut self.ledger, call.stopped_at);
        machine.execute(
            clock.now_ms,
            Command::ReportOrder { participant, call: call.into() },
            tables,
        );
        self.promises.list.follow(Cause::Order(stopped_at), &self.ledger);
    }

    /// The log has been forced to go on, and has lost nothing.
    pub fn report_log_recovery(&mut self) {
        self.tick_ledger();
        let Store { machine, tables, clock, .. } = &mut self.ledger;
        let recovery = LogRecovery { forced_s: self.now_ms / 1000, now_ms: self.now_ms };
        machine.execute(clock.now_ms, Command::NoteLogRecovery(Some(recovery)), tables);
        let due =
            Amendment::new(VERSION, self.params.clone()).after(machine.heartbeat().recoveries());
        self.promises.list.amendments.insert(machine.record().number + 1, due);
        self.promises.list.follow(Cause::Recovery, &self.ledger);
    }

    pub(super) fn proving_late(&mut self) {
        self.tick_ledger();
        let Store { machine, tables, clock, .. } = &mut self.ledger;
        machine.execute(clock.now_ms, Command::ProvingLate, tables);
        self.promises.list.follow(Cause::ProvingLate, &self.ledger);
    }

    pub fn submit(&mut self, submission: Submission) -> Verdict {
        self.tick_ledger();
        let before = self.ledger.saved();
        let Store { machine, tables, clock, .. } = &mut self.ledger;
        let verdict = machine.answer_submission(clock.now_ms, submission.clone(), tables);
        self.promises.on_submission(&submission, &verdict, &before, &self.ledger, &self.log);
        verdict
    }

    /// A command from a bank or the operator. It has no result if it failed, or has to wait.
    pub fn write(&mut self, party: Party, action: Action) -> Option<Done> {
        let write = self.new_write(party, action);
        match self.send_write(write) {
            Written::Applied(outcome) => outcome.ok(),
            Written::Repeated => unreachable!("each command has a new ID"),
            Written::Queued { .. } => None,
        }
    }

    pub fn new_write(&mut self, party: Party, action: Action) -> Write {
        let token_hash = token_hash(self.ledger.machine.registry().name(party));
        Write { party, token_hash, command_id: self.clients.next_serial().to_string(), action }
    }

    pub fn send_write(&mut self, write: Write) -> Written {
        self.tick_ledger();
        let cause = match write.action {
            Action::SetFrozen(bank, true) => Cause::Freeze(bank),
            _ => Cause::Other,
        };
        let Store { machine, tables, clock, .. } = &mut self.ledger;
        let reply = machine.execute(clock.now_ms, Command::Writes(vec![write]), tables);
        self.promises.list.follow(cause, &self.ledger);
        let written = reply.written().remove(0);
        if let Written::Queued { wait } = written {
            self.promises.on_queued_write(wait, &self.ledger);
        }
        written
    }
}
