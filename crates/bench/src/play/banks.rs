//! The banks: they edit allocations, and follow their statements.

use std::{io::Write, sync::Arc, time::Duration};

use alloy_primitives::{B256, map::B256Map};
use kestrel_node::cluster::Bank;
use kestrel_protocol::Amount;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    allocations::{Allocations, Stage},
    arrivals::{PlannedEdit, zipf},
    timers::Timers,
};
use crate::{
    client::{AllocationReply, CallPolicy, Endpoints, Heard, Outbox, RpcError, UpdateReply},
    history::{
        Allocation, AllocationId, AllocationState as State, BankId, Clock, Edit, EditAnswer,
        EditId, History, Time, UNIT, Update, UpdateKind,
    },
    workload::{EditKind, Population, Workload},
};

const MAX_REQUESTS_PER_BANK: usize = 12;

/// A line of a statement about an allocation whose creation has not been answered yet.
struct EarlyLine {
    bank: BankId,
    line: usize,
    state: State,
}

pub struct Banks {
    pub allocations: Allocations,
    pub population: Population,
    pub rng: SmallRng,
    /// Edits with no answer yet.
    pub unanswered: usize,
    outboxes: Vec<Outbox<AllocationReply>>,
    ids: B256Map<AllocationId>,
    early: B256Map<Vec<EarlyLine>>,
    expiries: Timers<AllocationId>,
}

impl Banks {
    pub fn new(ledger: &Arc<Endpoints>, banks: &[Bank], clock: Clock, workload: &Workload) -> Self {
        let allocations = workload.population.allocations as usize + workload.most_arrivals().1 / 4;
        let outboxes = banks.iter().map(|bank| {
            let policy = CallPolicy {
                token: Some(bank.token.as_str().into()),
                max_requests: MAX_REQUESTS_PER_BANK,
                persistent: true,
                clients: None,
                is_definite: RpcError::is_verdict,
            };
            Outbox::new(ledger.clone(), policy, clock)
        });
        Self {
            allocations: Allocations::new(banks.len()),
            unanswered: 0,
            outboxes: outboxes.collect(),
            ids: B256Map::with_capacity_and_hasher(allocations, Default::default()),
            early: B256Map::default(),
            expiries: Timers::default(),
            population: workload.population.clone(),
            rng: SmallRng::seed_from_u64(!workload.seed),
        }
    }

    pub fn find(&self, id: &B256) -> Option<AllocationId> {
        self.ids.get(id).copied()
    }

    /// Adds an allocation, without creating it. With no `units` it is for bad legs.
    pub fn enter(
        &mut self,
        history: &mut History,
        owner: Option<BankId>,
        units: Option<u32>,
        expires: Option<Time>,
    ) -> AllocationId {
        let Population { banks, bank_zipf, .. } = self.population;
        let owner = owner.unwrap_or_else(|| self.rng.sample(zipf(banks, bank_zipf)) as BankId);
        // Any other bank, if there is one.
        let step = self.rng.random_range(1..banks.max(2));
        let recipient = ((u32::from(owner) + step) % banks) as BankId;
        history.allocations.push(Allocation { id: None, owner, recipient, expires });
        let allocation = self.allocations.add(owner, units);
        if let Some(expires) = expires {
            self.expiries.set(expires, allocation);
        }
        allocation
    }

    /// Creates an ordinary allocation whose lifetime starts at `born`.
    pub fn create(&mut self, history: &mut History, owner: Option<BankId>, at: Time, born: Time) {
        let lifetime: Duration = self.rng.random_range(self.population.lifetime.clone());
        let units = self.population.allocation_units;
        let allocation = self.enter(history, owner, Some(units), Some(born + lifetime));
        self.send(history, EditKind::Create, allocation, units, at);
    }

    /// Sends a planned edit. Returns false if there is no allocation that it can apply to.
    pub fn play(
        &mut self,
        history: &mut History,
        PlannedEdit { kind, aimed, .. }: PlannedEdit,
        bank: Option<BankId>,
        at: Time,
    ) -> bool {
        if kind == EditKind::Create {
            self.create(history, bank, at, at);
            return true;
        }
        let Some(allocation) = self.allocations.pick(kind, aimed, bank, &mut self.rng) else {
            return false;
        };
        let units = match kind {
            EditKind::TopUp => self.population.allocation_units,
            EditKind::Reduce => self.rng.random_range(1..=self.allocations.get(allocation).units),
            _ => 0,
        };
        self.send(history, kind, allocation, units, at);
        true
    }

    pub fn send(
        &mut self,
        history: &mut History,
        kind: EditKind,
        allocation: AllocationId,
        units: u32,
        scheduled: Time,
    ) {
        self.allocations.update(allocation, |known| match kind {
            EditKind::Create | EditKind::TopUp => {}
            EditKind::Reduce => known.units -= units,
            EditKind::Accept | EditKind::WithdrawAcceptance => known.stage = Stage::Changing,
            EditKind::Revoke => known.stage = Stage::Gone,
        });
        let Allocation { owner, recipient, .. } = history.allocations[allocation as usize];
        let by_recipient = matches!(kind, EditKind::Accept | EditKind::WithdrawAcceptance);
        let bank = if by_recipient { recipient } else { owner };
        self.outboxes[usize::from(bank)].push(history.edits.len() as EditId, None);
        history.edits.push(Edit { kind, allocation, units, scheduled, answer: None });
        self.unanswered += 1;
    }

    pub fn flush(&mut self, history: &History) {
        for outbox in &mut self.outboxes {
            outbox.flush(|edit, out| {
                let needed = history.edits[edit as usize].answer.is_none();
                needed && write_call(history, edit, out).is_ok()
            });
        }
    }

    pub fn receive(&mut self, history: &mut History, now: Time) {
        let mut answers = Vec::new();
        for outbox in &mut self.outboxes {
            outbox.receive(|heard| {
                if let Heard::Answer { call, at, result, .. } = heard {
                    answers.push((call, at, result));
                }
            });
        }
        for (edit, at, result) in answers {
            if history.edits[edit as usize].answer.is_some() {
                continue;
            }
            if result.as_ref().is_err_and(|error| error.reason() == Some("command_expired")) {
                history.note("an edit expired unanswered, and may have applied", 1);
                continue;
            }
            let reply = result.unwrap_or_else(|error| {
                let why = error.reason().unwrap_or(&error.message);
                history.note(&format!("an edit was refused: {why}"), 1);
                None
            });
            self.answered(history, edit, at, reply);
        }
        while let Some(expired) = self.expiries.due(now) {
            for allocation in expired {
                self.allocations.update(allocation, |known| known.stage = Stage::Gone);
            }
        }
    }

    fn answered(
        &mut self,
        history: &mut History,
        edit: EditId,
        at: Time,
        reply: Option<AllocationReply>,
    ) {
        let edit = &mut history.edits[edit as usize];
        let Edit { kind, allocation, units, .. } = *edit;
        let answer = reply.as_ref().map_or(EditAnswer::Refused, |reply| {
            let waits = match kind {
                EditKind::Reduce => reply.pending.reduce.is_some(),
                kind => kind.is_harmful(),
            };
            match waits && reply.state == State::Closing {
                true => EditAnswer::Delayed(reply.closes_by.unwrap_or(0)),
                false => EditAnswer::Applied(reply.state),
            }
        });
        edit.answer = Some((at, answer));
        self.unanswered -= 1;

        // The statement tells when a withdrawal of acceptance is complete.
        self.allocations.update(allocation, |known| match (kind, reply.is_some()) {
            (EditKind::Create, true) | (EditKind::Accept, false) => known.stage = Stage::Offered,
            (EditKind::Create, false) => known.stage = Stage::Gone,
            (EditKind::Accept, true) | (EditKind::WithdrawAcceptance, false) => {
                known.stage = Stage::Live;
            }
            (EditKind::TopUp, true) => known.units = known.units.saturating_add(units),
            _ => {}
        });
        if let Some(reply) = reply.filter(|_| kind == EditKind::Create) {
            history.allocations[allocation as usize].id = Some(reply.id);
            self.ids.insert(reply.id, allocation);
            for EarlyLine { bank, line, state } in self.early.remove(&reply.id).unwrap_or_default()
            {
                self.learn(&mut history.statements[usize::from(bank)][line], allocation, state);
            }
        }
    }

    pub fn read_statement(
        &mut self,
        history: &mut History,
        bank: BankId,
        seen: Time,
        updates: Vec<UpdateReply>,
    ) {
        let name = history.setting.banks[usize::from(bank)].as_str();
        let statement = &mut history.statements[usize::from(bank)];
        for reply in updates {
            let UpdateReply { seq, time, previous, kind, amount, .. } = reply;
            let mut update = Update {
                seen,
                seq,
                time,
                previous,
                kind,
                amount,
                balance: reply.balance(),
                owned: None,
            };
            if let (Some(id), Some(state)) = (reply.id, reply.state)
                && reply.owner.as_deref() == Some(name)
            {
                match self.find(&id) {
                    Some(allocation) => self.learn(&mut update, allocation, state),
                    None => {
                        let line = EarlyLine { bank, line: statement.len(), state };
                        self.early.entry(id).or_default().push(line);
                    }
                }
            }
            statement.push(update);
        }
    }

    fn learn(&mut self, update: &mut Update, allocation: AllocationId, state: State) {
        update.owned = Some((allocation, state));
        self.allocations.update(allocation, |known| {
            known.closing = state == State::Closing;
            if state.is_final() {
                known.stage = Stage::Gone;
            } else if update.kind == UpdateKind::AcceptanceWithdrawn {
                known.stage = Stage::Offered;
            }
        });
    }
}

fn write_call(history: &History, id: EditId, out: &mut Vec<u8>) -> std::io::Result<()> {
    let edit = &history.edits[id as usize];
    let allocation = &history.allocations[edit.allocation as usize];
    let method = match edit.kind {
        EditKind::Create => "createAllocation",
        EditKind::TopUp => "topUpAllocation",
        EditKind::Reduce => "reduceAllocation",
        EditKind::Accept => "acceptAllocation",
        EditKind::WithdrawAcceptance => "withdrawAcceptance",
        EditKind::Revoke => "revokeAllocation",
    };
    let (run, issued) = (history.setting.run_id, edit.scheduled.ms());
    write!(
        out,
        r#""method":"harrowgate_{method}","params":[{{"commandId":"@{issued:013}/{run:x}-{id}""#
    )?;
    if edit.units > 0 {
        write!(out, r#","amount":"{:#x}""#, Amount::from(edit.units) * UNIT)?;
    }
    if edit.kind == EditKind::Create {
        out.extend(br#","drawer":"any","recipient":"#);
        serde_json::to_writer(
            &mut *out,
            &history.setting.banks[usize::from(allocation.recipient)],
        )?;
        if let Some(expires) = allocation.expires {
            write!(out, r#","expiresAt":"{:#x}""#, expires.ms())?;
        }
    } else {
        write!(out, r#","id":"{}""#, allocation.id.unwrap_or_default())?;
    }
    out.write_all(b"}]")
}
