//! How the machine's fields are kept in the table [`ROOT`].
//!
//! Releases 0.1.0 to 0.3.0 each added a row, and those three are frozen. Later rows are
//! [`Extensible`], and each is absent until its version is active. So until then no stored byte
//! changes.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use alloy_primitives::B256;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{
    Amount, Fork, PublicKey, Recoveries, activation::KnownVersion, encoding::Extensible,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Account, BankId, Bar, ChainRecord, Ledger, Party, Waiting,
    amend::Versions,
    filing::Unfiled,
    history::History,
    holds::{DeadlineState, EditWait, Holds, InRoot, ListRoot},
    ledger::{Cash, Confirmers},
    lost_refusals,
    readers::Reader,
    rejoining::Rejoining,
    restores::Jump,
    sources::Changes,
    tables::ROOT,
    updates::Feed,
};

const FIRST_ROW: &[u8] = b"root";
/// It exists once version 2 has begun.
const SECOND_ROW: &[u8] = b"root-2";
/// It exists once version 3 has begun.
const THIRD_ROW: &[u8] = b"root-3";
/// It exists once version 4 has begun.
const VERSIONS_ROW: &[u8] = b"versions";
/// These three are written when they change, and not at each checkpoint.
const RETIRED_ROW: &[u8] = b"former-banks";
const REQUESTS_ROW: &[u8] = b"requests";
const READERS_ROW: &[u8] = b"readers";

#[derive(Serialize, Deserialize)]
struct FirstRow<'a> {
    now_ms: u64,
    head: ChainRecord,
    backing: Amount,
    accounts: Cow<'a, [Account]>,
    tokens: Cow<'a, BTreeMap<B256, Party>>,
    confirmers: Cow<'a, BTreeMap<String, PublicKey>>,
    confirmers_epoch: u64,
    v1_holds_epoch: u64,
    allocations_made: u64,
    v1_holds_granted: u64,
    /// By [`Party::index`].
    last_updates: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
struct SecondRow<'a> {
    first_v2_block: u64,
    generation: u64,
    bars: Cow<'a, BTreeMap<String, Bar>>,
    edit_wait: Cow<'a, EditWait>,
    jumps: Cow<'a, [(Jump, Vec<u64>)]>,
    is_closed: bool,
    forced_s: u64,
    unfiled: Cow<'a, Option<Unfiled>>,
    list: Cow<'a, ListRoot>,
    sources_version: u64,
    history: Cow<'a, History>,
}

#[derive(Serialize, Deserialize)]
struct ThirdRow {
    head_version: u32,
    log_forced_s: Option<u64>,
    earliest_end_ms: u64,
    review_began_ms: Option<u64>,
    has_lapsed_early: bool,
}

#[derive(Serialize, Deserialize)]
struct VersionsRow {
    active: KnownVersion,
    head_recoveries: Recoveries,
}

/// A bank that genesis does not have.
#[derive(Serialize, Deserialize)]
struct AdmittedRow {
    name: String,
}

#[derive(Serialize, Deserialize)]
struct RetiredRow {
    banks: BTreeSet<BankId>,
}

#[derive(Serialize, Deserialize)]
struct RequestsRow {
    waiting: Vec<Waiting>,
}

#[derive(Serialize, Deserialize)]
struct ReadersRow {
    readers: BTreeMap<B256, Reader>,
}

fn admitted_key(index: usize) -> Vec<u8> {
    [b"bank-".as_slice(), &(index as u16).to_be_bytes()].concat()
}

fn read<T: DeserializeOwned>(key: &[u8], tables: &dyn ReadTables) -> Option<T> {
    tables.get(ROOT, key).map(|row| decode(&row))
}

impl Ledger {
    /// Takes a ledger from its opening state to the one in `tables`.
    pub(super) fn read_rows(&mut self, tables: &dyn ReadTables) {
        for index in self.registry.banks().len().. {
            let Some(row) = read::<Extensible<AdmittedRow>>(&admitted_key(index), tables) else {
                break;
            };
            Arc::make_mut(&mut self.registry).push(&row.name);
        }
        if let Some(row) = read(FIRST_ROW, tables) {
            self.take_first_row(row);
        }
        let third_row: Option<ThirdRow> = read(THIRD_ROW, tables);
        let has_lapsed_early = third_row.as_ref().is_some_and(|row| row.has_lapsed_early);
        match read(SECOND_ROW, tables) {
            Some(row) => self.take_second_row(row, has_lapsed_early, tables),
            None if !self.has(Fork::HoldList) => self.read_v1_rows(tables),
            None => {}
        }
        if let Some(row) = third_row {
            self.take_third_row(row);
        }
        if let Some(row) = read::<Extensible<VersionsRow>>(VERSIONS_ROW, tables) {
            self.versions.active = row.active.into();
            self.versions.head_recoveries = row.head_recoveries;
        }
        if let Some(row) = read::<Extensible<RetiredRow>>(RETIRED_ROW, tables) {
            self.retired.clone_from(&row.banks);
        }
        if let Some(row) = read::<Extensible<RequestsRow>>(REQUESTS_ROW, tables) {
            self.requests.clone_from(&row.waiting);
        }
        if let Some(row) = read::<Extensible<ReadersRow>>(READERS_ROW, tables) {
            self.readers.clone_from(&row.readers);
        }
        self.read_standings(tables);
        self.rejoining = Rejoining::read(tables);
        self.lost_refusals = lost_refusals::read(tables);
        self.deadlines = DeadlineState::read(tables).or(self.deadlines);
        self.schedule.read(tables);
    }

    pub(super) fn write_rows(&mut self, tables: &mut dyn Tables) {
        tables.put(ROOT, FIRST_ROW, encode(&self.first_row()));
        if !self.has(Fork::HoldList) {
            return self.write_v1_rows(tables);
        }
        self.book.save(usize::MAX, tables);
        self.holds.checkpoint(tables);
        self.feeds.iter_mut().for_each(|feed| feed.save_unfinished(Feed::row, tables));
        tables.put(ROOT, SECOND_ROW, encode(&self.second_row()));
        if self.has(Fork::LogRecoveries) {
            tables.put(ROOT, THIRD_ROW, encode(&self.third_row()));
        }
        if self.has(Fork::Activation) {
            let Versions { active, head_recoveries, .. } = self.versions;
            let active = active.try_into().expect("only a known version is activated");
            let row = Extensible::from(VersionsRow { active, head_recoveries });
            tables.put(ROOT, VERSIONS_ROW, encode(&row));
            self.schedule.store(tables);
        }
    }

    pub(super) fn store_admitted(&self, bank: BankId, tables: &mut dyn Tables) {
        let row = AdmittedRow { name: self.registry.name(Party::Bank(bank)).into() };
        tables.put(ROOT, &admitted_key(bank.index()), encode(&Extensible::from(row)));
    }

    pub(super) fn store_retired(&self, tables: &mut dyn Tables) {
        let row = RetiredRow { banks: self.retired.clone() };
        tables.put(ROOT, RETIRED_ROW, encode(&Extensible::from(row)));
    }

    pub(super) fn store_requests(&self, tables: &mut dyn Tables) {
        let row = RequestsRow { waiting: self.requests.clone() };
        tables.put(ROOT, REQUESTS_ROW, encode(&Extensible::from(row)));
    }

    pub(super) fn store_readers(&self, tables: &mut dyn Tables) {
        let row = ReadersRow { readers: self.readers.clone() };
        tables.put(ROOT, READERS_ROW, encode(&Extensible::from(row)));
    }

    fn first_row(&self) -> FirstRow<'_> {
        FirstRow {
            now_ms: self.now_ms,
            head: self.head,
            backing: self.cash.backing,
            accounts: Cow::Borrowed(&self.cash.accounts),
            tokens: Cow::Borrowed(&self.tokens),
            confirmers: Cow::Borrowed(&self.confirmers.keys),
            confirmers_epoch: self.confirmers.epoch,
            v1_holds_epoch: self.v1.holds_epoch,
            allocations_made: self.allocations_made,
            v1_holds_granted: self.v1.holds_granted,
            last_updates: self.feeds.iter().map(Feed::last).collect(),
        }
    }

    fn take_first_row(&mut self, row: FirstRow) {
        self.now_ms = row.now_ms;
        self.head = row.head;
        self.cash = Cash { backing: row.backing, accounts: row.accounts.into_owned() };
        self.tokens = row.tokens.into_owned().into();
        self.confirmers =
            Confirmers { keys: row.confirmers.into_owned(), epoch: row.confirmers_epoch };
        self.allocations_made = row.allocations_made;
        (self.v1.holds_epoch, self.v1.holds_granted) = (row.v1_holds_epoch, row.v1_holds_granted);
        let feeds = self.registry.parties().zip(row.last_updates);
        self.feeds = feeds.map(|(party, last)| Feed::after(party, last)).collect();
    }

    fn second_row(&self) -> SecondRow<'_> {
        let InRoot { list, edit_wait, bars, .. } = self.holds.in_root();
        SecondRow {
            first_v2_block: self.versions.first_v2_block,
            generation: self.restores.generation,
            bars,
            edit_wait,
            jumps: Cow::Borrowed(&self.restores.kept),
            is_closed: self.restores.is_closed,
            forced_s: self.restores.forced_s,
            unfiled: Cow::Borrowed(&self.unfiled),
            list,
            sources_version: self.sources_version(),
            history: Cow::Borrowed(&self.history),
        }
    }

    /// Also loads the hold list, the book and the feeds, which have rows of their own.
    fn take_second_row(&mut self, row: SecondRow, has_lapsed_early: bool, tables: &dyn ReadTables) {
        self.versions.raise_to(Fork::HoldList);
        self.versions.first_v2_block = row.first_v2_block;
        self.restores.generation = row.generation;
        self.restores.kept = row.jumps.into_owned();
        self.restores.is_closed = row.is_closed;
        self.restores.forced_s = row.forced_s;
        self.unfiled = row.unfiled.into_owned();
        self.history = row.history.into_owned();

        let SecondRow { list, edit_wait, bars, .. } = row;
        (self.holds, self.book) =
            Holds::load(InRoot { list, edit_wait, bars, has_lapsed_early }, tables);
        self.book.changes = Changes::starting_at(row.sources_version);
        self.feeds.iter_mut().for_each(|feed| feed.load_unfinished(Feed::row, tables));
    }

    fn third_row(&self) -> ThirdRow {
        ThirdRow {
            head_version: self.versions.head,
            log_forced_s: self.fencing.log_forced_s,
            earliest_end_ms: self.fencing.earliest_end_ms,
            review_began_ms: self.restores.review_began_ms,
            has_lapsed_early: self.holds.in_root().has_lapsed_early,
        }
    }

    fn take_third_row(&mut self, row: ThirdRow) {
        self.versions.raise_to(Fork::LogRecoveries);
        self.versions.head = row.head_version;
        self.fencing.log_forced_s = row.log_forced_s;
        self.fencing.earliest_end_ms = row.earliest_end_ms;
        self.restores.review_began_ms = row.review_began_ms;
    }
}
