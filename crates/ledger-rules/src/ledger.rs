//! The machine: its state, and the passing of time.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use alloy_primitives::B256;
use kestrel_machine::{Machine, ReadTables, Table, Tables};
use kestrel_protocol::{Amount, Fork, Params, Position, PublicKey, gateway::GENESIS_RUNNING_HASH};
use serde::{Deserialize, Serialize};

use super::{
    About, Allocation, BankId, ChainRecord, Entry, GenesisConfig, Kind, Migration, Party, Registry,
    Reply, Schedule, SettledLeg, Update, Waiting,
    amend::Versions,
    book::Book,
    filing::Unfiled,
    history::{History, Key},
    holds::{DeadlineState, Holds, Passed},
    log_recovery::Fencing,
    lost_refusals::LostRefusals,
    mandates::Standings,
    read_memo,
    readers::Reader,
    rejoining::Rejoining,
    restores::Restores,
    skipped::Skipped,
    tables,
    updates::Feed,
    v1,
};

/// Further expiries wait for the next command, so that a mass expiry stalls nobody. An edit looks
/// at the time for itself, and a leg at its transaction's timestamp, so neither slips in meanwhile.
pub(super) const MAX_EXPIRIES_PER_COMMAND: usize = 1024;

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

/// All the cash on Harrowgate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Cash {
    /// What backs the coin that circulates on Kestrel.
    pub backing: Amount,
    /// By [`BankId::index`].
    pub accounts: Vec<Account>,
}

impl Cash {
    pub fn total(&self) -> Amount {
        self.backing + self.accounts.iter().map(|it| it.free + it.allocated).sum::<Amount>()
    }
}

/// The participants that must confirm each block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Confirmers {
    pub keys: BTreeMap<String, PublicKey>,
    /// Rises with each change.
    pub epoch: u64,
}

/// Harrowgate. Drive it through [`Machine`], over `MemoryTables` or under Raft.
///
/// The module `stored` says which row each field is kept in, and how to add one.
#[derive(Clone, Debug, PartialEq)]
pub struct Ledger {
    pub(super) genesis_config: Arc<GenesisConfig>,
    pub(super) now_ms: u64,
    pub(super) versions: Versions,
    pub(super) schedule: Schedule,

    // The parties.
    pub(super) registry: Arc<Registry>,
    pub(super) retired: BTreeSet<BankId>,
    pub(super) tokens: super::tokens::Tokens,
    /// The read-only ones.
    pub(super) readers: BTreeMap<B256, Reader>,
    pub(super) confirmers: Confirmers,
    pub(super) standings: Standings,

    // Their money.
    pub(super) cash: Cash,
    pub(super) book: Book,
    /// It counts deposits and movements too.
    pub(super) allocations_made: u64,
    pub(super) requests: Vec<Waiting>,

    // The committed head, and the blocks in flight past it.
    pub(super) head: ChainRecord,
    pub(super) unfiled: Option<Unfiled>,
    pub(super) holds: Holds,
    /// `None` on a chain that has never had a limit.
    pub(super) deadlines: Option<DeadlineState>,
    pub(super) lost_refusals: LostRefusals,

    // What has happened.
    pub(super) history: History,
    /// By [`Party::index`].
    pub(super) feeds: Vec<Feed>,

    // Losses of history, in this group and in the log.
    pub(super) restores: Restores,
    pub(super) rejoining: Rejoining,
    pub(super) fencing: Fencing,
    pub(super) seen: Seen,

    pub(super) v1: v1::State,
}

/// What this replica has noticed since it loaded its tables. No command's outcome depends on it.
#[derive(Clone, Debug, Default)]
pub(super) struct Seen {
    pub skipped: Skipped,
    pub passed: Passed,
    /// The latest ledger keys, each with the salt of the key that it replaced.
    pub rotations: Vec<(kestrel_protocol::PublicKey, Option<B256>)>,
}

/// Replicas with the same state may have seen different things.
impl PartialEq for Seen {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Machine for Ledger {
    type Config = Arc<GenesisConfig>;
    type Command = Entry;
    type Reply = Reply;

    /// Under load the lead builder's calls come every 5 or 10 ms, and their entries take the writes along.
    const CROWDED_SPACING: Duration = Duration::from_millis(15);
    const FORMAT: u32 = 4;
    const OLDEST_FORMAT: u32 = 1;
    const TABLES: &'static [Table] = tables::ALL;
    const ADDED_TABLES: usize = tables::ADDED;
    const SEGMENTED: &'static [Table] = &[kestrel_machine::SEGMENTS];
    const UNORDERED: &'static [Table] = tables::UNORDERED;
    const COLD: &'static [Table] = tables::COLD;
    const READ_AT_LOAD: &'static [Table] = &[tables::OPEN];

    fn load(genesis_config: &Arc<GenesisConfig>, tables: &dyn ReadTables) -> Self {
        let mut ledger = Self::opening(genesis_config);
        ledger.read_rows(tables);
        ledger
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
        self.history.end_row(self.now_ms, tables);
    }

    fn retired(&self) -> &'static [Table] {
        if *self.migration() == Migration::Done { v1::OLD_TABLES } else { &[] }
    }

    fn expired(&self) -> Option<(Table, Vec<u8>)> {
        self.history.forgotten()
    }

    fn would_checkpoint_slowly(&self) -> bool {
        self.book.unsaved() > ROWS_SAVED_PER_COMMAND
    }

    fn checkpoint(&mut self, tables: &mut dyn Tables) {
        self.write_rows(tables);
    }
}

impl Ledger {
    /// The ledger before its first command.
    fn opening(genesis_config: &Arc<GenesisConfig>) -> Self {
        let account = |free: &Amount| Account { free: *free, ..Account::default() };
        let accounts = genesis_config.opening_cash.iter().map(account).collect();
        Self {
            genesis_config: genesis_config.clone(),
            now_ms: genesis_config.params.created_ms,
            versions: Versions::opening(genesis_config.version),
            schedule: Schedule::opening(&genesis_config.params),
            registry: genesis_config.registry.clone(),
            retired: BTreeSet::new(),
            tokens: genesis_config.tokens.clone().into(),
            readers: BTreeMap::new(),
            confirmers: Confirmers { keys: genesis_config.confirmers.clone(), epoch: 0 },
            standings: Standings::default(),
            cash: Cash { backing: genesis_config.backing, accounts },
            book: Book::empty(),
            allocations_made: 0,
            requests: Vec::new(),
            head: ChainRecord {
                number: 0,
                hash: genesis_config.genesis_hash,
                end: Position(0),
                running_hash: GENESIS_RUNNING_HASH,
            },
            unfiled: None,
            holds: Holds::default(),
            deadlines: genesis_config.settle_within_ms.map(DeadlineState::of_genesis),
            lost_refusals: LostRefusals::default(),
            history: History::default(),
            feeds: genesis_config.registry.parties().map(|party| Feed::after(party, 0)).collect(),
            restores: Restores::default(),
            rejoining: Rejoining::default(),
            seen: Seen::default(),
            fencing: Fencing::OPENING,
            v1: v1::State::default(),
        }
    }

    /// The head's parameters.
    pub fn params(&self) -> &Params {
        &self.schedule.head().params
    }

    pub(super) fn record_history(&mut self, key: Key, value: &[u8], tables: &mut dyn Tables) {
        self.history.put(key, value, self.now_ms, tables);
    }

    /// The first `closesBy` of an edit that still waits, if that is before `time_ms`.
    pub fn deadline_before(&self, time_ms: u64) -> Option<u64> {
        self.book.first_deadline_ms().filter(|deadline_ms| *deadline_ms < time_ms)
    }

    /// Does what has fallen due before a command.
    pub(super) fn advance(&mut self, now_ms: u64, tables: &mut dyn Tables) {
        self.seen.skipped.note(self.now_ms, now_ms);
        let step_ms = now_ms.saturating_sub(self.now_ms);
        self.stop_time_at_deadline(now_ms, tables);
        self.now_ms = self.now_ms.max(now_ms);
        self.leave_v1(tables);
        self.book.save(ROWS_SAVED_PER_COMMAND, tables);
        self.file_if_due(tables);
        if self.has(Fork::ReviewIsDated) {
            if self.restores.review_began_ms.is_none() {
                self.date_the_restore(tables);
            }
            self.restores.review_began_ms.get_or_insert(self.now_ms);
        }
        self.pass_time_for_holds(step_ms, tables);
        if self.are_notices_on() {
            self.announce_expiries();
        } else if !self.do_edits_wait() {
            self.expire_overdue(tables);
        }
    }

    pub(super) fn expire_overdue(&mut self, tables: &mut dyn Tables) {
        for _ in 0..MAX_EXPIRIES_PER_COMMAND {
            let Some(id) = self.book.first_overdue(self.now_ms) else { break };
            self.expire(id, tables);
        }
    }

    pub(super) fn account_mut(&mut self, bank: BankId) -> &mut Account {
        &mut self.cash.accounts[bank.index()]
    }

    /// A bank's free and allocated cash. For the others, the backing account and nothing.
    pub(super) fn balances(&self, party: Party) -> (Amount, Amount) {
        match party {
            Party::Bank(bank) => (self.account(bank).free, self.account(bank).allocated),
            Party::Operator | Party::Builder | Party::Approver => (self.cash.backing, 0),
        }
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
        let (free, allocated) = self.balances(party);
        let update = Update { time_ms: self.now_ms, kind, amount, free, allocated, about };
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
        let about = allocation.about(id, leg);
        match read_memo(id, allocation, tables) {
            None => self.tell_both(allocation, (kind, amount), about, tables),
            Some(memo) => {
                let about = About::WithMemo(about.into(), memo.clone().into());
                self.tell_both(allocation, (kind, amount), about, tables);
                // This comes second, since the payer may be the owner, whose cash has just moved.
                if let Some(returned) = memo.returned() {
                    self.advance_return(returned, id, allocation, kind, tables);
                }
            }
        }
    }

    pub(super) fn tell_both(
        &mut self,
        allocation: &Allocation,
        (kind, amount): (Kind, Amount),
        about: About,
        tables: &mut dyn Tables,
    ) {
        if let Some(bank) =
            allocation.recipient().filter(|recipient| *recipient != allocation.owner)
        {
            self.tell(Party::Bank(bank), kind, amount, about.clone(), tables);
        }
        self.tell(Party::Bank(allocation.owner), kind, amount, about, tables);
    }
}
