//! One ledger in memory, with a clock that tests move.

use std::sync::Arc;

use alloy_primitives::B256;
use kestrel_ledger::rules::{
    Account, Action, Allocation, BankId, Command, CommandError, Done, Edit, GenesisConfig, Kind,
    Ledger, Party, Reply, Update, Write, token_hash,
};
use kestrel_protocol::{
    Amount, Leg, LegPolicy, Params, Position, Reason, Submission, TxLegs,
    ledger::{Hold, HoldAnswer, Verdict},
};
use kestrel_raft::{Machine, MemoryTables};

use crate::blocks::{self, BANKS, key};

pub const HOLD_MS: u64 = 60_000;

pub struct World {
    pub genesis_config: Arc<GenesisConfig>,
    pub ledger: Ledger,
    pub tables: MemoryTables,
    pub now_ms: u64,
    commands: u64,
}

impl World {
    pub fn new() -> Self {
        Self::with_policy(LegPolicy::Hold)
    }

    pub fn with_policy(policy: LegPolicy) -> Self {
        Self::with(|params| params.leg_policy = policy)
    }

    pub fn with(change: impl FnOnce(&mut Params)) -> Self {
        let mut genesis = blocks::genesis();
        change(&mut genesis.params);
        let names = BANKS.into_iter().chain(["operator", "builder"]);
        let tokens = names.map(|name| (name.to_owned(), token_hash(name))).collect();
        let genesis_config = Arc::new(GenesisConfig::new(&genesis, &tokens).unwrap());
        let tables = MemoryTables::default();
        let ledger = Ledger::load(&genesis_config, &tables);
        let mut world = Self { genesis_config, ledger, tables, now_ms: 0, commands: 0 };
        world.pass(1_000);
        world
    }

    /// The whole state, in memory and in the tables.
    pub fn saved(&mut self) -> (Ledger, MemoryTables) {
        self.ledger.checkpoint(&mut self.tables);
        (self.ledger.clone(), self.tables.clone())
    }

    pub fn bank(&self, name: &str) -> BankId {
        self.genesis_config.bank(name).unwrap()
    }

    pub fn account(&self, name: &str) -> Account {
        self.ledger.account(self.bank(name))
    }

    pub fn allocation(&self, id: B256) -> Allocation {
        self.ledger.allocation(id, &self.tables).unwrap()
    }

    pub fn pass(&mut self, ms: u64) {
        self.now_ms += ms;
        self.ledger.apply(self.now_ms, Command::Tick, &mut self.tables);
    }

    pub fn write(&mut self, party: &str, action: Action) -> Result<Done, CommandError> {
        self.commands += 1;
        self.write_as(party, &self.commands.to_string(), action)
    }

    pub fn write_as(
        &mut self,
        name: &str,
        command: &str,
        action: Action,
    ) -> Result<Done, CommandError> {
        let (party, token_hash) = (self.genesis_config.party(name).unwrap(), token_hash(name));
        let write = Write { party, token_hash, command_id: command.to_owned(), action };
        match self.ledger.apply(self.now_ms, Command::Writes(vec![write]), &mut self.tables) {
            Reply::Writes(mut outcomes) => outcomes.remove(0),
            other => panic!("{other:?}"),
        }
    }

    pub fn edit(&mut self, party: &str, id: B256, edit: Edit) -> Result<Allocation, CommandError> {
        self.write(party, Action::Edit(id, edit)).map(|done| made(done).1)
    }

    pub fn offer(&self, amount: Amount, expires_at_ms: Option<u64>) -> Action {
        let recipient = self.bank("birch");
        Action::CreateAllocation { recipient, amount, drawer: Some(blocks::WALLET), expires_at_ms }
    }

    /// An accepted allocation from alder to birch.
    pub fn live(&mut self, amount: Amount, expires_at_ms: Option<u64>) -> B256 {
        let id = made(self.write("alder", self.offer(amount, expires_at_ms)).unwrap()).0;
        self.edit("birch", id, Edit::Accept).unwrap();
        id
    }

    pub fn freeze(&mut self, name: &str, frozen: bool) {
        self.write("operator", Action::SetFrozen(self.bank(name), frozen)).unwrap();
    }

    pub fn ask(&mut self, tx: TxLegs, needed_ms: u64) -> HoldAnswer {
        let hold = Hold { txs: vec![tx], needed_ms };
        self.ledger.answer_hold(self.now_ms, &hold, &key("ledger"), &mut self.tables).remove(0)
    }

    /// Holds the legs of the transaction at `position`, and gives their deadline.
    pub fn hold(&mut self, position: u64, legs: &[Leg]) -> Result<u64, Reason> {
        match self.ask(tx(position, legs), 20_000) {
            HoldAnswer::Held { until_ms } => Ok(until_ms),
            HoldAnswer::Denied(denial) => Err(denial.reason),
            other => panic!("{other:?} at {position}"),
        }
    }

    pub fn next_block(&self, end: u64, legs: &[Leg]) -> Submission {
        blocks::submission(self.ledger.record(), end, legs)
    }

    pub fn submit(&mut self, submission: Submission) -> Verdict {
        self.ledger.answer_submission(self.now_ms, submission, &mut self.tables)
    }

    pub fn commit(&mut self, end: u64, legs: &[Leg]) {
        assert_eq!(self.submit(self.next_block(end, legs)), Verdict::Committed);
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

pub fn tx(position: u64, legs: &[Leg]) -> TxLegs {
    let hash = B256::left_padding_from(&position.to_be_bytes());
    TxLegs { tx: hash, position: Position(position), legs: legs.to_vec() }
}

pub fn made(done: Done) -> (B256, Allocation) {
    match done {
        Done::Allocation(id, allocation) => (id, allocation),
        other => panic!("{other:?}"),
    }
}

/// A withdrawal to birch.
pub fn leg(reference: u64, allocation: B256, amount: Amount) -> Leg {
    blocks::withdrawal(reference, allocation, "birch", amount)
}
