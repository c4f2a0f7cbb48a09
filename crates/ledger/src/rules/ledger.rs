//! The machine: its state, and the passing of time.

use std::{collections::BTreeMap, sync::Arc};

use alloy_primitives::B256;
use kestrel_protocol::{Amount, Position, PublicKey, gateway::GENESIS_RUNNING_HASH};
use kestrel_raft::{Machine, ReadTables, Table, Tables, decode, encode};
use serde::{Deserialize, Serialize};

use super::{
    About, Allocation, BankId, Bar, ChainRecord, Entry, GenesisConfig, Kind, Migration, Party,
    Reply, SettledLeg, Update,
    book::Book,
    edit_wait::EditWait,
    filing::Unfiled,
    history::{History, Key},
    hold_list::HoldList,
    migration::OLD_TABLES,
    restores::Restores,
    sources::Changes,
    tables::{self, ROOT},
    updates::Feed,
    v1,
};

const ROOT_KEY: &[u8] = b"root";
/// A ledger that lacks this row is still under version 1, unless its chain began later.
const ROOT_V2_KEY: &[u8] = b"root-2";
/// This row exists once version 3 has begun.
const ROOT_V3_KEY: &[u8] = b"root-3";

/// Time moves only with commands, so holds lapse this much before an edit's deadline. An idle leader
/// ticks several times in it.
const LAPSE_AHEAD_MS: u64 = 250;

/// Further expiries wait for the next command, so that a mass expiry stalls nobody. An edit looks
/// at the time for itself, and a leg at its transaction's timestamp, so neither slips in meanwhile.
const MAX_EXPIRIES_PER_COMMAND: usize = 1024;

/// A commit changes thousands of rows. Writing them in the commands that follow it, this many
/// at a time, keeps any one edit from waiting for all of them.
const ROWS_SAVED_PER_COMMAND: usize = 1024;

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
    /// Nothing reads this any more, but it has a place in the row.
    v1_holds_epoch: u64,
    pub allocations_made: u64,
    pub v1_holds_granted: u64,
}

/// What version 2 adds to the [`Root`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RootV2 {
    /// The first block past version 1.
    pub first_block: u64,
    /// Rises only when the ledger is deliberately restored.
    pub generation: u64,
    /// By the builder's name.
    pub bars: BTreeMap<String, Bar>,
    pub edit_wait: EditWait,
    pub restores: Restores,
    pub unfiled: Option<Unfiled>,
}

/// What version 3 adds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RootV3 {
    /// The head's protocol version, or 2 if that is older.
    pub head_version: u32,
    /// See [`Ledger::log_forced_s`].
    pub log_forced_s: Option<u64>,
    /// No block that opens from now on ends before this.
    pub earliest_end_ms: u64,
    /// The time of the first command after the last restore or recovery.
    pub review_began_ms: Option<u64>,
    /// Whether a builder's word has emptied the hold list since the last commit.
    pub has_lapsed_early: bool,
}

impl RootV3 {
    pub const OPENING: Self = Self {
        head_version: 2,
        log_forced_s: Some(0),
        earliest_end_ms: 0,
        review_began_ms: None,
        has_lapsed_early: false,
    };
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
            v1_holds_epoch: 0,
            allocations_made: 0,
            v1_holds_granted: 0,
        }
    }
}

/// Harrowgate. Drive it through [`Machine`], over `MemoryTables` or under Raft.
#[derive(Clone, Debug)]
pub struct Ledger {
    pub(super) genesis_config: Arc<GenesisConfig>,
    pub(super) root: Root,
    pub(super) v2: RootV2,
    /// `None` until version 3 has begun.
    pub(super) v3: Option<RootV3>,
    pub(super) book: Book,
    pub(super) list: HoldList,
    pub(super) history: History,
    /// By [`Party::index`].
    pub(super) feeds: Vec<Feed>,
    /// Version 1's holds, until that version ends.
    pub(super) v1: Option<v1::Holds>,
}

impl PartialEq for Ledger {
    fn eq(&self, other: &Self) -> bool {
        (&self.root, &self.v2, &self.v3, &self.book, &self.list)
            == (&other.root, &other.v2, &other.v3, &other.book, &other.list)
            && (&self.history, &self.feeds, &self.v1) == (&other.history, &other.feeds, &other.v1)
    }
}

impl Machine for Ledger {
    type Config = Arc<GenesisConfig>;
    type Command = Entry;
    type Reply = Reply;

    const FORMAT: u32 = 3;
    const OLDEST_FORMAT: u32 = 1;
    const TABLES: &'static [Table] = tables::ALL;
    const ADDED_TABLES: usize = tables::ADDED;
    const SEGMENTED: &'static [Table] = &[kestrel_retention::SEGMENTS];
    const UNORDERED: &'static [Table] = tables::UNORDERED;
    const READ_AT_LOAD: &'static [Table] = &[tables::OPEN];

    fn load(genesis_config: &Arc<GenesisConfig>, tables: &dyn ReadTables) -> Self {
        let (root, last_updates): (Root, Vec<u64>) = match tables.get(ROOT, ROOT_KEY) {
            Some(row) => decode(&row),
            None => (Root::opening(genesis_config), genesis_config.parties().map(|_| 0).collect()),
        };
        let root_v2 = tables.get(ROOT, ROOT_V2_KEY).map(|row| decode(&row));
        let is_version_1 = root_v2.is_none() && genesis_config.began_in_v1;
        let (v2, list, sources_version, history) = root_v2.unwrap_or_default();
        let mut list =
            if is_version_1 { HoldList::default() } else { HoldList::load(list, tables) };
        let mut book = Book::load(list.holds(), tables);
        book.changes = Changes::starting_at(sources_version);
        list.find_slots(&book);
        let feeds = genesis_config.parties().zip(last_updates);
        Self {
            genesis_config: genesis_config.clone(),
            root,
            v2,
            v3: tables.get(ROOT, ROOT_V3_KEY).map(|row| decode(&row)),
            book,
            list,
            history: if is_version_1 { History::of_version_1() } else { history },
            feeds: feeds
                .map(|(party, last)| Feed::load(party, last, is_version_1, tables))
                .collect(),
            v1: is_version_1.then(|| v1::Holds::load(tables)),
        }
    }

    fn is_routine(entry: &Entry) -> bool {
        matches!(entry, Entry::V2(command) if command.is_routine())
    }

    fn apply(&mut self, now_ms: u64, entry: Entry, tables: &mut dyn Tables) -> Reply {
        match entry {
            Entry::V2(command) => self.execute(now_ms, command, tables),
            old => {
                self.apply_v1(now_ms, old, tables);
                Reply::Nothing
            }
        }
    }

    fn go_on_by_force(&mut self, generation: Option<u64>, unix_s: u64, tables: &mut dyn Tables) {
        self.go_on_in(generation, unix_s, tables);
        self.history.end_row(self.root.now_ms, tables);
    }

    fn retired(&self) -> &'static [Table] {
        if *self.migration() == Migration::Done { OLD_TABLES } else { &[] }
    }

    fn expired(&self) -> Option<(Table, Vec<u8>)> {
        self.history.forgotten()
    }

    fn would_checkpoint_slowly(&self) -> bool {
        self.book.unsaved() > ROWS_SAVED_PER_COMMAND
    }

    fn checkpoint(&mut self, tables: &mut dyn Tables) {
        self.save(usize::MAX, tables);
        if let Some(holds) = &self.v1 {
            holds.checkpoint(tables);
        } else {
            self.list.checkpoint(tables);
            let row = encode(&(&self.v2, &self.list.root, self.sources_version(), &self.history));
            tables.put(ROOT, ROOT_V2_KEY, row);
        }
        if let Some(v3) = &self.v3 {
            tables.put(ROOT, ROOT_V3_KEY, encode(v3));
        }
        self.feeds.iter_mut().for_each(|feed| feed.checkpoint(self.v1.is_some(), tables));
        let last_updates: Vec<u64> = self.feeds.iter().map(Feed::last).collect();
        tables.put(ROOT, ROOT_KEY, encode(&(&self.root, last_updates)));
    }
}

impl Ledger {
    pub(super) fn save(&mut self, most: usize, tables: &mut dyn Tables) {
        self.book.save(most, self.v1.is_some(), tables);
    }

    pub(super) fn record_history(&mut self, key: Key, value: &[u8], tables: &mut dyn Tables) {
        self.history.put(key, value, self.root.now_ms, tables);
    }

    /// Does what has fallen due before a command of version 2.
    pub(super) fn advance(&mut self, now_ms: u64, tables: &mut dyn Tables) {
        self.set_time(now_ms, tables);
        if self.v1.is_some() {
            self.leave_v1(tables);
        }
        self.file_if_due(tables);
        if let Some(v3) = &mut self.v3 {
            v3.review_began_ms.get_or_insert(self.root.now_ms);
        }
        self.lapse_holds_within(if self.v3.is_some() { LAPSE_AHEAD_MS } else { 0 }, tables);
        if self.v2.edit_wait.is_overdue(self.root.now_ms) {
            self.end_edit_wait(tables);
        }
        if !self.v2.edit_wait.is_on() {
            self.expire_overdue(tables);
        }
    }

    pub(super) fn set_time(&mut self, now_ms: u64, tables: &mut dyn Tables) {
        self.save(ROWS_SAVED_PER_COMMAND, tables);
        self.root.now_ms = self.root.now_ms.max(now_ms);
    }

    pub(super) fn expire_overdue(&mut self, tables: &mut dyn Tables) {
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
        self.feeds[party.index()].push(update, &mut self.history, tables);
    }

    /// Tells an allocation's owner and recipient what happened to it, and how much cash moved.
    pub(super) fn tell_parties(
        &mut self,
        id: B256,
        allocation: &Allocation,
        (kind, amount): (Kind, Amount),
        leg: SettledLeg,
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
