//! One ledger in memory, with a clock that tests move and a builder that follows it.

use std::sync::Arc;

use alloy_primitives::B256;
use kestrel_ledger::rules::{
    Account, Action, Allocation, BankId, Command, CommandError, Done, Edit, Expiry, GenesisConfig,
    Kind, Ledger, Migration, Outcome, Party, Reply, Update, Write, Written, token_hash,
};
use kestrel_protocol::{
    Amount, Answer, Genesis, HoldPoint, Leg, Params, Question, Reason, Submission,
    holds::{ExtendHolds, Extended, Object, ReportOrder},
    ledger::{FollowLedger, Verdict},
    order::RunOrder,
};
use kestrel_raft::{Bytes, Machine, MemoryTables, ReadTables, Rows, Table, Tables, segment_key};
use kestrel_retention::{SEGMENTS, Step, sealed};

use crate::{
    blocks::{self, BANKS},
    builder::{Builder, DENIED},
};

pub const HOLD_MS: u64 = 60_000;

#[derive(Clone)]
pub struct World {
    pub genesis_config: Arc<GenesisConfig>,
    pub ledger: Ledger,
    pub tables: MemoryTables,
    pub now_ms: u64,
    pub builder: Builder,
    /// The name under which the builder calls.
    pub name: &'static str,
    commands: u64,
}

impl World {
    pub fn new() -> Self {
        Self::with(|_| ())
    }

    pub fn with(change: impl FnOnce(&mut Params)) -> Self {
        let mut genesis = blocks::genesis();
        change(&mut genesis.params);
        let mut world = Self::load(&genesis, MemoryTables::default());
        world.pass(1_000);
        world
    }

    pub fn load(genesis: &Genesis, tables: MemoryTables) -> Self {
        Self::load_with(genesis, &[], tables)
    }

    /// The `others` get tokens too.
    pub fn load_with(genesis: &Genesis, others: &[&'static str], tables: MemoryTables) -> Self {
        let names = BANKS.into_iter().chain(["operator", "builder"]).chain(others.iter().copied());
        let tokens = names.map(|name| (name.to_owned(), token_hash(name))).collect();
        let genesis_config = Arc::new(GenesisConfig::new(genesis, &tokens).unwrap());
        let ledger = Ledger::load(&genesis_config, &tables);
        let (builder, name) = (Builder::after(ledger.record()), "builder-1");
        Self { genesis_config, ledger, tables, now_ms: 0, builder, name, commands: 0 }
    }

    pub fn reload(&mut self) {
        self.ledger.checkpoint(&mut self.tables);
        let loaded = Ledger::load(&self.genesis_config, &self.tables);
        assert!(loaded == self.ledger, "the tables do not give the same state");
        self.ledger = loaded;
    }

    /// The whole state, in memory and in the tables.
    pub fn saved(&mut self) -> (Ledger, MemoryTables) {
        self.ledger.checkpoint(&mut self.tables);
        (self.ledger.clone(), self.tables.clone())
    }

    pub fn bank(&self, name: &str) -> BankId {
        self.ledger.registry().bank(name).unwrap()
    }

    pub fn account(&self, name: &str) -> Account {
        self.ledger.account(self.bank(name))
    }

    pub fn allocation(&self, id: B256) -> Allocation {
        self.ledger.allocation(id, &self.tables).unwrap()
    }

    pub fn execute(&mut self, command: Command) -> Reply {
        let has_moved = *self.ledger.migration() == Migration::Done;
        let reply = self.ledger.apply(
            self.now_ms,
            command.into(),
            &mut Frozen(&mut self.tables, has_moved),
        );
        self.follow();
        reply
    }

    /// A verifier has found all of the lost entries true.
    pub fn report_order(&mut self, order: RunOrder) {
        let stopped_at = Object { entry: self.ledger.holds_tip().1, blames_builder: false };
        let participant = self.ledger.confirmers().keys().next().unwrap().clone();
        self.execute(Command::ReportOrder {
            participant,
            call: ReportOrder { stopped_at, order }.into(),
        });
    }

    fn follow(&mut self) {
        if self.ledger.awaits_lost_order() {
            self.report_order(RunOrder::default());
        }
        if self.ledger.holds_tip() != (self.builder.epoch, self.builder.tip()) {
            let from_head = FollowLedger { commit: u64::MAX, holds_epoch: 0, holds_len: 0 };
            self.builder.on_list(&self.ledger.holds_update(&from_head).holds);
        }
    }

    pub fn pass(&mut self, ms: u64) {
        self.now_ms += ms;
        self.execute(Command::Tick);
    }

    /// A write with a new command ID.
    pub fn command(&mut self, name: &str, action: Action) -> Write {
        self.commands += 1;
        let (party, token_hash) = (self.ledger.registry().party(name).unwrap(), token_hash(name));
        Write { party, token_hash, command_id: format!("#{}", self.commands), action }
    }

    pub fn try_write(&mut self, write: Write) -> Written {
        self.execute(Command::Writes(vec![write])).written().remove(0)
    }

    pub fn write(&mut self, party: &str, action: Action) -> Result<Done, CommandError> {
        self.write_as(party, &format!("new {}", self.commands), action)
    }

    pub fn write_as(
        &mut self,
        name: &str,
        command: &str,
        action: Action,
    ) -> Result<Done, CommandError> {
        let write = Write { command_id: command.to_owned(), ..self.command(name, action) };
        match self.try_write(write.clone()) {
            Written::Applied(outcome) => outcome,
            Written::Repeated => write.first_outcome(&self.tables).unwrap(),
            waiting => panic!("it has not applied: {waiting:?}"),
        }
    }

    /// The answer to a write that was queued in wait number `wait`, once that has ended.
    pub fn queued_outcome(&self, wait: u64, write: &Write) -> Option<Outcome> {
        let refusal = || self.ledger.check_admission(write).unwrap_err();
        let outcome = || write.first_outcome(&self.tables).unwrap_or_else(|| Err(refusal()));
        (self.ledger.edit_waits_ended() >= wait).then(outcome)
    }

    /// Seals, archives and drops all history so far. Its rows are really gone afterwards.
    pub fn drop_history(&mut self) {
        let Some(progress) = self.ledger.retention() else { return };
        self.execute(Command::Retain(Step::Seal(progress.open.first)));
        for segment in Vec::from_iter(sealed(&self.tables, progress.kept_from)) {
            self.execute(Command::Retain(Step::Archived(segment.first)));
            self.execute(Command::Retain(Step::Drop(segment.first)));
            for (end, _) in Vec::from_iter(segment.rows(&self.tables, segment.first)) {
                self.tables.delete(SEGMENTS, &segment_key(segment.first.0, end.0));
            }
        }
    }

    pub fn edit(&mut self, party: &str, id: B256, edit: Edit) -> Result<Allocation, CommandError> {
        self.write(party, Action::Edit(id, edit)).map(|done| made(done).1)
    }

    pub fn offer(&self, amount: Amount, expires_at_ms: Option<u64>) -> Action {
        let (recipient, drawer) = (self.bank("birch"), Some(blocks::WALLET).into());
        let expiry = expires_at_ms.map_or(Expiry::Never, Expiry::AtMs);
        Action::CreateAllocation { recipient, amount, drawer, expiry }
    }

    /// An accepted allocation from alder to birch.
    pub fn live(&mut self, amount: Amount, expires_at_ms: Option<u64>) -> B256 {
        self.accept("alder", self.offer(amount, expires_at_ms))
    }

    pub fn live_from(&mut self, owner: &str, amount: Amount) -> B256 {
        self.accept(owner, self.offer(amount, None))
    }

    pub fn accept(&mut self, owner: &str, offer: Action) -> B256 {
        let id = made(self.write(owner, offer).unwrap()).0;
        self.edit("birch", id, Edit::Accept).unwrap();
        id
    }

    pub fn freeze(&mut self, name: &str, frozen: bool) {
        self.write("operator", Action::SetFrozen(self.bank(name), frozen)).unwrap();
    }

    pub fn send(&mut self, builder: &str, call: ExtendHolds) -> Extended {
        let reply =
            self.ledger.answer_extension(self.now_ms, builder, call.clone(), &mut self.tables);
        self.builder.on_reply(call, &reply);
        self.follow();
        reply
    }

    pub fn extend(&mut self, predictions: Vec<(Question, Answer)>) -> Extended {
        self.send(self.name, self.builder.call(predictions))
    }

    pub fn catch_up(&mut self) {
        self.send(self.name, ExtendHolds { is_caught_up: true, ..self.builder.call(vec![]) });
    }

    /// Starts a block that ends at the next cut.
    pub fn open(&mut self) {
        let open = self.builder.open(self.now_ms, (self.now_ms + 1).next_multiple_of(2_000));
        assert_eq!(self.extend(vec![open]).answers.len(), 1);
    }

    /// The question about a transaction that was sent just now.
    pub fn ask(&mut self, legs: &[Leg]) -> Question {
        self.builder.legs(self.now_ms, legs)
    }

    /// Lists one transaction's legs in the last block, as a builder whose copy is current would.
    pub fn hold(&mut self, legs: &[Leg]) -> Result<(), Reason> {
        self.hold_at(self.now_ms, legs)
    }

    pub fn hold_at(&mut self, timestamp_ms: u64, legs: &[Leg]) -> Result<(), Reason> {
        if self.builder.entries.is_empty() {
            self.open();
        }
        let predicted = self.ledger.judge(legs, timestamp_ms, &self.tables);
        let question = self.builder.legs(timestamp_ms, legs);
        match self.extend(vec![(question, predicted.map_or(DENIED, |()| Answer::Held))]).answers[..]
        {
            [Answer::Held] => Ok(()),
            [Answer::Denied(denial)] => Err(denial.reason),
            ref other => panic!("{other:?}"),
        }
    }

    pub fn object(&mut self, participant: &str, entry: HoldPoint, blames_builder: bool) {
        let call = Object { entry, blames_builder };
        self.ledger.answer_objection(self.now_ms, participant, call, &mut self.tables);
        self.follow();
    }

    pub fn submit(&mut self, submission: Submission) -> Verdict {
        let verdict =
            self.ledger.answer_submission(self.now_ms, submission.clone(), &mut self.tables);
        if self.ledger.record() != self.builder.parent {
            self.builder.on_commit(&submission);
        }
        verdict
    }

    /// Commits the block that the list starts with.
    pub fn commit(&mut self) {
        assert_eq!(self.submit(self.builder.first_block()), Verdict::Committed);
    }

    /// Commits a block in which each of `legs` is one transaction's. The list must be empty.
    pub fn settle(&mut self, legs: &[Leg]) {
        self.open();
        legs.chunks(1).for_each(|legs| self.hold(legs).unwrap());
        self.commit();
    }

    pub fn updates(&self, party: Party, after: u64) -> Vec<Update> {
        self.ledger.updates(party, after).read(usize::MAX, &self.tables)
    }

    /// The kind and amount of each of a bank's updates past `after`.
    pub fn story(&self, name: &str, after: u64) -> Vec<(Kind, Amount)> {
        let updates = self.updates(Party::Bank(self.bank(name)), after);
        updates.iter().map(|update| (update.kind, update.amount)).collect()
    }
}

pub fn made(done: Done) -> (B256, Allocation) {
    match done {
        Done::Allocation(id, allocation) | Done::Deposit(id, allocation, _) => (id, allocation),
        other => panic!("{other:?}"),
    }
}

/// A withdrawal to birch.
pub fn leg(reference: u64, allocation: B256, amount: Amount) -> Leg {
    blocks::withdrawal(reference, allocation, "birch", amount)
}

/// Fails a test whose command changes a row that a run may have. The flag says whether any may.
struct Frozen<'a>(&'a mut MemoryTables, bool);

impl Frozen<'_> {
    fn check(&self, table: Table, key: &[u8], new: Option<&Bytes>) {
        if self.1 && Ledger::COLD.contains(&table) {
            let old = self.0.get(table, key);
            assert!(old.is_none() || old.as_ref() == new, "a row of {table:?} has changed");
        }
    }
}

impl ReadTables for Frozen<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.0.get(table, key)
    }

    fn range(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Rows<'_> {
        assert!(!Ledger::COLD.contains(&table), "a range of {table:?} would miss its runs");
        self.0.range(table, from, to)
    }
}

impl Tables for Frozen<'_> {
    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        self.check(table, key, Some(&value));
        self.0.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.check(table, key, None);
        self.0.delete(table, key);
    }
}
