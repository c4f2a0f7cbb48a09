//! The machine: its state, its commands, and the passing of time.

use std::{collections::BTreeMap, sync::Arc};

use alloy_primitives::B256;
use kestrel_protocol::{
    Amount, Denial, Position, PublicKey, SecretKey, Submission, TxLegs,
    gateway::GENESIS_RUNNING_HASH,
    ledger::{Hold, HoldAnswer, Screen, Verdict},
};
use kestrel_raft::{Machine, ReadTables, Table, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use super::{
    About, Allocation, BankId, ChainRecord, CommandError, Decision, Done, Examined, GenesisConfig,
    Kind, Party, Update, Write,
    book::Book,
    denials::Denials,
    holds::Holds,
    settled::Settled,
    sign_denials,
    tables::{self, ROOT},
    updates::Feed,
};

const ROOT_KEY: &[u8] = b"root";

/// Further expiries wait for the next command, so that a mass expiry stalls nobody. Legs and edits
/// look at the time for themselves, and so never see the difference.
const MAX_EXPIRIES_PER_COMMAND: usize = 1024;

/// A commit changes thousands of rows. Writing them in the commands that follow it, this many of
/// each kind at a time, keeps any one edit from waiting for all of them.
const ROWS_SAVED_PER_COMMAND: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Only lets time pass.
    Tick,
    Writes(Vec<Write>),
    Hold(Hold),
    Commit(Box<Examined>),
    Screen(Vec<TxLegs>),
}

/// Each [`Command`] has the reply of the same name, and a screen has a hold's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Tick,
    Writes(Vec<Result<Done, CommandError>>),
    Hold(Vec<Decision>),
    Commit(Verdict),
}

/// A bank's cash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub free: Amount,
    /// What is left in its open allocations and deposits.
    pub allocated: Amount,
    pub frozen: bool,
}

/// The state that is small enough to be one row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Root {
    pub now_ms: u64,
    pub record: ChainRecord,
    pub backing: Amount,
    pub accounts: Vec<Account>,
    pub tokens: BTreeMap<B256, Party>,
    pub confirmers: BTreeMap<String, PublicKey>,
    pub confirmers_epoch: u64,
    pub holds_epoch: u64,
    pub allocations_made: u64,
    pub holds_granted: u64,
}

impl Root {
    fn opening(genesis_config: &GenesisConfig) -> Self {
        let account = |(_, free): &(String, Amount)| Account { free: *free, ..Account::default() };
        Self {
            now_ms: genesis_config.params.created_ms,
            record: ChainRecord {
                number: 0,
                hash: genesis_config.genesis_hash,
                end: Position(0),
                running_hash: GENESIS_RUNNING_HASH,
            },
            backing: genesis_config.backing,
            accounts: genesis_config.banks.iter().map(account).collect(),
            tokens: genesis_config.tokens.clone(),
            confirmers: genesis_config.confirmers.clone(),
            confirmers_epoch: 0,
            holds_epoch: 0,
            allocations_made: 0,
            holds_granted: 0,
        }
    }
}

/// Harrowgate. Drive it through [`Machine`], over `MemoryTables` or under Raft.
#[derive(Clone, Debug)]
pub struct Ledger {
    pub(super) genesis_config: Arc<GenesisConfig>,
    pub(super) root: Root,
    pub(super) book: Book,
    pub(super) holds: Holds,
    pub(super) denials: Denials,
    pub(super) settled: Settled,
    /// By [`Party::index`].
    pub(super) feeds: Vec<Feed>,
}

impl PartialEq for Ledger {
    fn eq(&self, other: &Self) -> bool {
        (&self.root, &self.book, &self.holds, &self.denials, &self.settled, &self.feeds)
            == (
                &other.root,
                &other.book,
                &other.holds,
                &other.denials,
                &other.settled,
                &other.feeds,
            )
    }
}

impl Machine for Ledger {
    type Config = Arc<GenesisConfig>;
    type Command = Command;
    type Reply = Reply;

    const FORMAT: u32 = 1;
    const TABLES: &'static [Table] = tables::ALL;
    const UNORDERED: &'static [Table] = tables::UNORDERED;

    fn load(genesis_config: &Arc<GenesisConfig>, tables: &dyn ReadTables) -> Self {
        let (root, last_updates): (Root, Vec<u64>) = match tables.get(ROOT, ROOT_KEY) {
            Some(row) => decode(&row),
            None => (Root::opening(genesis_config), genesis_config.parties().map(|_| 0).collect()),
        };
        let feeds = genesis_config.parties().zip(last_updates);
        Self {
            genesis_config: genesis_config.clone(),
            root,
            book: Book::load(tables),
            holds: Holds::load(tables),
            denials: Denials::load(tables),
            settled: Settled::default(),
            feeds: feeds.map(|(party, last)| Feed::load(party, last, tables)).collect(),
        }
    }

    fn is_routine(command: &Command) -> bool {
        matches!(command, Command::Writes(_))
    }

    fn apply(&mut self, now_ms: u64, command: Command, tables: &mut dyn Tables) -> Reply {
        self.advance(now_ms, tables);
        match command {
            Command::Tick => Reply::Tick,
            Command::Writes(writes) => {
                Reply::Writes(writes.iter().map(|write| self.write(write, tables)).collect())
            }
            Command::Hold(hold) => Reply::Hold(self.hold(&hold, tables)),
            Command::Commit(examined) => Reply::Commit(self.commit(*examined, tables)),
            Command::Screen(txs) => Reply::Hold(self.screen(&txs, tables)),
        }
    }

    fn would_checkpoint_slowly(&self) -> bool {
        self.settled.unsaved() > ROWS_SAVED_PER_COMMAND
    }

    fn checkpoint(&mut self, tables: &mut dyn Tables) {
        self.save(usize::MAX, tables);
        self.holds.checkpoint(tables);
        self.feeds.iter_mut().for_each(|feed| feed.checkpoint(tables));
        let last_updates: Vec<u64> = self.feeds.iter().map(Feed::last).collect();
        tables.put(ROOT, ROOT_KEY, encode(&(&self.root, last_updates)));
    }
}

impl Ledger {
    /// Does in one step what a replica does with a [`Hold`] call, for a ledger in memory.
    pub fn answer_hold(
        &mut self,
        now_ms: u64,
        hold: &Hold,
        key: &SecretKey,
        tables: &mut dyn Tables,
    ) -> Vec<HoldAnswer> {
        self.advance(now_ms, tables);
        sign_denials(self.genesis_config.params.chain_id, &hold.txs, self.hold(hold, tables), key)
    }

    /// Does in one step what a replica does with a [`Screen`] call, for a ledger in memory.
    pub fn answer_screen(
        &mut self,
        now_ms: u64,
        Screen(txs): Screen,
        key: &SecretKey,
        tables: &mut dyn Tables,
    ) -> Vec<Denial> {
        let txs = self.suspects(txs, tables);
        self.advance(now_ms, tables);
        let answers =
            sign_denials(self.genesis_config.params.chain_id, &txs, self.screen(&txs, tables), key);
        answers.into_iter().filter_map(HoldAnswer::into_denial).collect()
    }

    /// Does in one step what a replica does with a [`Submission`], for a ledger in memory.
    pub fn answer_submission(
        &mut self,
        now_ms: u64,
        submission: Submission,
        tables: &mut dyn Tables,
    ) -> Verdict {
        match self
            .context_for(&submission.header, tables)
            .examine(&self.genesis_config.params, submission)
        {
            Ok(examined) => {
                self.advance(now_ms, tables);
                self.commit(examined, tables)
            }
            Err(rejection) => Verdict::Rejected(rejection),
        }
    }

    fn save(&mut self, most: usize, tables: &mut dyn Tables) {
        self.book.save(most, tables);
        self.settled.save(most, tables);
    }

    fn advance(&mut self, now_ms: u64, tables: &mut dyn Tables) {
        self.save(ROWS_SAVED_PER_COMMAND, tables);
        self.root.now_ms = self.root.now_ms.max(now_ms);
        let lapsed = self.holds.take_lapsed(self.root.now_ms);
        self.break_holds(lapsed, tables);
        for _ in 0..MAX_EXPIRIES_PER_COMMAND {
            let Some(id) = self.book.first_overdue(self.root.now_ms) else { break };
            self.expire(id, tables);
        }
    }

    pub(super) fn account_mut(&mut self, bank: BankId) -> &mut Account {
        &mut self.root.accounts[bank.index()]
    }

    /// Adds an update to one party's feed, with its balances as they now stand.
    pub(super) fn tell(
        &mut self,
        party: Party,
        kind: Kind,
        amount: Amount,
        about: About,
        tables: &mut dyn Tables,
    ) {
        let (free, allocated) = match party {
            Party::Bank(bank) => (self.account(bank).free, self.account(bank).allocated),
            Party::Operator | Party::Builder => (self.root.backing, 0),
        };
        let update = Update { time_ms: self.root.now_ms, kind, amount, free, allocated, about };
        self.feeds[party.index()].push(update, tables);
    }

    /// Tells an allocation's owner and recipient what happened to it, and how much cash moved.
    pub(super) fn tell_parties(
        &mut self,
        id: B256,
        allocation: &Allocation,
        (kind, amount): (Kind, Amount),
        leg: Option<(B256, u64)>,
        tables: &mut dyn Tables,
    ) {
        let Allocation { owner, payee, amount: remaining, .. } = *allocation;
        let about =
            About::Allocation { id, owner, payee, state: allocation.state(), remaining, leg };
        if let Some(recipient) = allocation.recipient().filter(|recipient| *recipient != owner) {
            self.tell(Party::Bank(recipient), kind, amount, about.clone(), tables);
        }
        self.tell(Party::Bank(owner), kind, amount, about, tables);
    }
}
