//! Every command that reaches Harrowgate, with the promises checked around each.

use kestrel_ledger::rules::{Action, Command, Done, Party, Write, Written, token_hash};
use kestrel_protocol::activation::KnownVersion;
use kestrel_protocol::holds::{ExtendHolds, Extended, Object, ReportOrder};
use kestrel_protocol::ledger::{LogRecovery, Verdict};
use kestrel_protocol::notices::{ContinueHolds, Continued, Named};
use kestrel_protocol::{Amendment, Submission, VERSION};

use super::World;
use crate::promises::Cause;
use crate::stores::Store;

impl World {
    /// Its time passes even while Kestrel cannot reach it. After this, a command in the same tick
    /// does only its own work.
    pub(super) fn tick_ledger(&mut self) {
        let Store { machine, tables, clock, .. } = &mut self.ledger;
        let tick = if machine.heartbeat().active_version == self.version {
            Command::Tick
        } else {
            Command::activate(KnownVersion::try_from(self.version).unwrap())
        };
        machine.execute(clock.now_ms, tick, tables);
        self.promises.list.follow(Cause::Time, &self.ledger);
        self.promises.notices.follow(&self.ledger);
    }

    /// A call that names no version.
    pub fn extend(&mut self, builder: &str, call: ExtendHolds) -> Extended {
        self.continue_holds(builder, call.into()).reply
    }

    pub fn continue_as_liar(&mut self, builder: &str, call: ContinueHolds) -> Continued {
        self.promises.list.is_lying = true;
        let continued = self.continue_holds(builder, call);
        self.promises.list.is_lying = false;
        continued
    }

    pub fn continue_holds(&mut self, builder: &str, sent: ContinueHolds) -> Continued {
        self.tick_ledger();
        // What a call adds is held to the same promises, whether or not it starts with old entries.
        let (mut new, list) = (sent.call.clone(), &self.promises.list);
        if sent.skipped > 0 {
            new.after = list.point(new.after.len + sent.skipped).unwrap_or(new.after);
        }
        let (start, old) = (new.after, list.overlap(&new));
        if old > 0 {
            new.predictions.drain(..old);
            new.after = self.ledger.machine.holds_tip().1;
        }
        let expected = list.expect(&new, &sent.versions, &self.ledger);
        let (machine, is_honest) =
            (&self.ledger.machine, !list.is_lying && !sent.versions.is_empty());
        let before = (machine.oldest_notice(), machine.waiting_notices());
        let continued = self.ledger.continue_holds(builder, sent.clone());
        let reply = &continued.reply;
        assert!(reply.answers.is_empty() || continued.after == start, "P8: a call went astray");
        let listed = self.promises.list.entries.iter().skip(start.len as usize);
        let is_as_listed =
            reply.answers.iter().take(old).zip(listed).all(|(a, it)| *a == it.answer);
        assert!(is_as_listed, "P8: an entry was answered differently the second time");
        let added = Extended {
            answers: reply.answers.iter().skip(old).cloned().collect(),
            ..reply.clone()
        };
        self.promises.on_extended(builder, new, &added, &expected, &self.ledger);
        let honest = is_honest.then_some(builder);
        self.promises.notices.on_continued(honest, (&sent, &continued), before, &self.ledger);
        continued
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
        if verdict == Verdict::Committed {
            self.promises.notices.on_commit(submission.legs.iter(), &self.ledger);
        }
        verdict
    }

    /// A command from a bank or the operator. It has no result if it failed, or has to wait.
    pub fn write(&mut self, party: Party, action: Action) -> Option<Done> {
        let write = self.new_write(party, action);
        match self.send_write(write) {
            Written::Applied(outcome) => outcome.ok(),
            Written::Repeated => unreachable!("each command has a new ID"),
            Written::Queued { .. } | Written::Noticed { .. } | Written::Busy => None,
        }
    }

    /// The same, but a hasty builder passes its notice before any other has seen that.
    pub fn write_at_once(&mut self, party: Party, action: Action) -> Option<Done> {
        let write = self.new_write(party, action);
        if let Written::Noticed { version } = self.send_write(write.clone()) {
            let (epoch, after) = self.ledger.machine.holds_tip();
            let call = ExtendHolds { epoch, after, predictions: Vec::new(), is_caught_up: false };
            let versions = vec![Named { index: 0, version }];
            self.continue_as_liar("builder-hasty", ContinueHolds { versions, ..call.into() });
        }
        write.first_outcome(&self.ledger.tables)?.ok()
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
        let reply = machine.execute(clock.now_ms, Command::Writes(vec![write.clone()]), tables);
        self.promises.list.follow(cause, &self.ledger);
        let written = reply.written().remove(0);
        self.promises.notices.on_write(write.party, &self.ledger);
        if let Written::Noticed { version } = written {
            self.promises.on_noticed(write, version);
        }
        written
    }
}
