//! What the Raft log holds, and what each command replies.

use kestrel_machine::{Step, Tables};
use kestrel_protocol::{
    Fork, Leg, Position, Submission,
    activation::{Activate, KnownVersion},
    encoding::Extensible,
    holds::{ExtendHolds, Extended, Object, ReportOrder, StoredExtension},
    ledger::{LogRecovery, Recovery, Verdict},
    mandates::{Mandate, NewKey, Refusal, Seal, Signed},
    notices::{ContinueHolds, Continued},
    undone::KeepRefused,
};
use serde::{Deserialize, Serialize};

use super::{
    Action, Admitted, CarryOver, Grant, Ledger, LostDeadlines, NewRun, OldRows, Screened, Write,
    Written, screening::legs_of, v1,
};

/// A command as it is stored, under the version of the rules that apply it.
///
/// Version 1 stored bare commands, so each of those is a variant of its own. Later versions add
/// to version 2's commands. A replica that meets one that it does not know stops, and says so.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Entry {
    V1Tick,
    V1Writes(Vec<Write>),
    V1Hold(v1::Hold),
    V1Commit(Box<v1::Examined>),
    V1Screen(Vec<kestrel_protocol::v1::TxLegs>),
    V2(Command),
}

impl From<Command> for Entry {
    fn from(command: Command) -> Self {
        Self::V2(command)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Only lets time pass.
    Tick,
    Writes(Vec<Write>),
    /// `builder` is the name in the caller's certificate.
    Extend {
        builder: String,
        #[serde(with = "StoredExtension")]
        call: ExtendHolds,
    },
    /// `participant` is the one that the topology lists for the calling verifier.
    Object {
        participant: String,
        call: Object,
    },
    Commit(Box<Admitted>),
    /// The operator has reviewed this generation. Only release 0.2.0 wrote it.
    Reopen {
        generation: u64,
    },
    /// See [`ProvingLate`](kestrel_protocol::holds::ProvingLate).
    ProvingLate,
    Retain(Step),
    Migrate(OldRows),
    /// `Writes`, `Extend` or `Continue`, whose IDs have been looked up already.
    Screened(Screened, Box<Command>),
    BeginVersion3,
    /// See [`NoteLogRecovery`](kestrel_protocol::ledger::NoteLogRecovery).
    NoteLogRecovery(Option<LogRecovery>),
    /// The operator has reviewed this restore or recovery.
    ReopenAfter(Recovery),
    /// A follower has Harrowgate's signature, from after this recovery, on a head that it now lacks.
    HeadLost(Recovery),
    /// Begins this protocol version, which every node has promised to support.
    Activate(Extensible<Activate>),
    SetMandate(Box<Extensible<Signed<Mandate>>>),
    ReplaceKey(Box<Extensible<Signed<NewKey>>>),
    Sealed(Extensible<Sealed>),
    Suspend(Extensible<Suspension>),
    CarryOver(Extensible<CarryOver>),
    ReportOrder {
        participant: String,
        call: Extensible<ReportOrder>,
    },
    KeepRefused(Extensible<KeepRefused>),
    CarryDeadlinesOver(Extensible<LostDeadlines>),
    Continue {
        builder: String,
        call: Box<Extensible<ContinueHolds>>,
    },
    AddRun(Extensible<NewRun>),
    /// As `ReopenAfter`, but with a fence.
    ReopenWith(Extensible<Grant>),
}

/// Here and in [`Suspension`], `participant` is the one that the topology lists for the calling verifier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sealed {
    pub participant: String,
    pub seals: Vec<Seal>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Suspension {
    pub participant: String,
}

impl Command {
    pub fn activate(version: KnownVersion) -> Self {
        Self::Activate(Extensible::from(Activate { version }))
    }

    pub fn is_routine(&self) -> bool {
        match self {
            Self::Screened(_, command) => command.is_routine(),
            command => matches!(command, Self::Writes(_)),
        }
    }
}

/// A [`Command`]'s reply is the variant of the same name, if there is one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Nothing,
    Writes(Vec<Written>),
    Extend(Extended),
    Commit(Verdict),
    /// To `SetMandate` and `ReplaceKey`.
    Statement(Result<(), Refusal>),
    Continue(Continued),
}

impl Ledger {
    /// Applies a command of this version. The first one ends version 1.
    pub fn execute(&mut self, now_ms: u64, command: Command, tables: &mut dyn Tables) -> Reply {
        self.advance(now_ms, tables);
        let reply = self.dispatch(command, None, tables);
        self.history.end_row(self.now_ms, tables);
        reply
    }

    fn dispatch(
        &mut self,
        command: Command,
        screened: Option<Position>,
        tables: &mut dyn Tables,
    ) -> Reply {
        self.read_ahead_for(&command);
        match command {
            Command::Screened(screened, command) => {
                self.dispatch(*command, self.screened_end(screened), tables)
            }
            Command::Tick => Reply::Nothing,
            Command::Writes(writes) => Reply::Writes(
                writes
                    .into_iter()
                    .map(|write| self.write_or_queue(write, screened, tables))
                    .collect(),
            ),
            Command::Extend { builder, call } => {
                Reply::Extend(self.extend(builder, call, &[], screened, tables))
            }
            Command::Continue { builder, call } => {
                Reply::Continue(self.continue_holds(builder, call.into_inner(), screened, tables))
            }
            Command::Object { participant, call } => {
                self.object(participant, call, tables);
                Reply::Nothing
            }
            Command::ReportOrder { participant, call } => {
                self.report_order(participant, &call, tables);
                Reply::Nothing
            }
            Command::KeepRefused(report) => {
                self.keep_refused(&report, tables);
                Reply::Nothing
            }
            Command::CarryDeadlinesOver(lost) => {
                self.carry_deadlines_over(&lost, tables);
                Reply::Nothing
            }
            Command::AddRun(new) => {
                self.add_run(&new, tables);
                Reply::Nothing
            }
            Command::ProvingLate => {
                self.lapse_holds_early(tables);
                Reply::Nothing
            }
            Command::Commit(admitted) => Reply::Commit(self.commit(*admitted, tables)),
            Command::Retain(step) => {
                self.history.retain(step, self.now_ms, tables);
                Reply::Nothing
            }
            Command::Migrate(rows) => {
                self.migrate(rows, tables);
                Reply::Nothing
            }
            Command::Reopen { generation } => {
                let after = Recovery { generation, ..self.recovery() };
                self.reopen(after, None, tables);
                Reply::Nothing
            }
            Command::ReopenAfter(after) => {
                self.reopen(after, None, tables);
                Reply::Nothing
            }
            Command::ReopenWith(grant) => {
                self.reopen(grant.after, Some(&grant), tables);
                Reply::Nothing
            }
            Command::BeginVersion3 => {
                self.versions.raise_to(Fork::LogRecoveries);
                Reply::Nothing
            }
            Command::Activate(call) => {
                self.activate(call.version.into(), tables);
                Reply::Nothing
            }
            Command::NoteLogRecovery(log) => {
                self.note_log_recovery(log, tables);
                Reply::Nothing
            }
            Command::HeadLost(signed_after) => {
                self.admit_lost_head(signed_after, tables);
                Reply::Nothing
            }
            Command::SetMandate(signed) => Reply::Statement(self.set_mandate(&signed, tables)),
            Command::ReplaceKey(signed) => Reply::Statement(self.replace_key(&signed, tables)),
            Command::Sealed(sealed) => {
                self.record_seals(&sealed.participant, &sealed.seals, tables);
                Reply::Nothing
            }
            Command::CarryOver(lost) => {
                self.carry_over(&lost, tables);
                Reply::Nothing
            }
            Command::Suspend(suspension) => {
                self.suspend(&suspension.participant, tables);
                Reply::Nothing
            }
        }
    }

    /// An edit or a leg mostly waits for its source to come from memory.
    fn read_ahead_for(&self, command: &Command) {
        let source = |write: &Write| match write.action {
            Action::Edit(id, _) => Some(id),
            _ => None,
        };
        let call = match command {
            Command::Writes(writes) => {
                return self.book.read_ahead(writes.iter().filter_map(source));
            }
            Command::Extend { call, .. } => call,
            Command::Continue { call, .. } => {
                self.read_notices_ahead(call.versions.last().map_or(0, |last| last.version));
                &call.call
            }
            _ => return,
        };
        self.book.read_ahead(legs_of(call).map(Leg::source));
    }

    /// Does in one step what a replica does with an [`ExtendHolds`], for a ledger in memory.
    pub fn answer_extension(
        &mut self,
        now_ms: u64,
        builder: &str,
        call: ExtendHolds,
        tables: &mut dyn Tables,
    ) -> Extended {
        self.execute(now_ms, Command::Extend { builder: builder.into(), call }, tables).extended()
    }

    /// Does in one step what a replica does with an [`Object`], for a ledger in memory.
    pub fn answer_objection(
        &mut self,
        now_ms: u64,
        participant: &str,
        call: Object,
        tables: &mut dyn Tables,
    ) {
        self.execute(now_ms, Command::Object { participant: participant.into(), call }, tables);
    }

    /// Does in one step what a replica does with a [`Submission`], for a ledger in memory.
    pub fn answer_submission(
        &mut self,
        now_ms: u64,
        submission: Submission,
        tables: &mut dyn Tables,
    ) -> Verdict {
        let context = self.context_for(&submission.header, tables);
        let examined =
            context.examine(&self.params_to_examine(submission.header.number, tables), &submission);
        if examined.is_ok() && self.has_committed(&submission.header, tables) {
            return Verdict::Committed;
        }
        match examined.and_then(|examined| self.admit(examined, &submission.legs, tables)) {
            Ok(admitted) => {
                self.execute(now_ms, Command::Commit(admitted.into()), tables).verdict()
            }
            Err(rejection) => Verdict::Rejected(rejection),
        }
    }
}

/// Each of these panics unless the reply is to the command of its kind.
impl Reply {
    pub fn written(self) -> Vec<Written> {
        let Self::Writes(written) = self else { self.mismatched() };
        written
    }

    pub fn extended(self) -> Extended {
        let Self::Extend(extended) = self else { self.mismatched() };
        extended
    }

    pub fn continued(self) -> Continued {
        let Self::Continue(continued) = self else { self.mismatched() };
        continued
    }

    pub fn verdict(self) -> Verdict {
        let Self::Commit(verdict) = self else { self.mismatched() };
        verdict
    }

    pub fn stated(self) -> Result<(), Refusal> {
        let Self::Statement(outcome) = self else { self.mismatched() };
        outcome
    }

    fn mismatched(&self) -> ! {
        unreachable!("a command's reply is of its own kind, and this is {self:?}")
    }
}
