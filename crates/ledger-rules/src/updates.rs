//! Each party's gap-free record of what happened to it.
//!
//! Updates have places from 1, which are also their numbers until a restore: see `restores`. They
//! are stored in chunks of a fixed size. Only the last, unfinished
//! chunk is in memory, so an edit costs no row of its own and a subscriber that keeps up reads no disk.

use alloy_primitives::{Address, B256};
use kestrel_machine::{ReadTables, Table, Tables, decode, encode};
use kestrel_protocol::{Amount, Leg, PaymentDetails, TxHash};
use serde::{Deserialize, Serialize};

use super::{
    BankId, Date, Denials, LossCause, Memo, Movement, Party, Payee, Returned, State,
    history::{History, Key, Subject},
    tables::ROOT,
};

const CHUNK: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Kind {
    Created,
    Accepted,
    AcceptanceWithdrawn,
    ToppedUp,
    Reduced,
    Revoked,
    Expired,
    Spent,
    /// A leg settled.
    Settled,
    /// An edit or an expiry has to wait for holds.
    Closing,
    /// A hold ended unspent, and its cash went to an edit that is still waiting.
    Released,
    Frozen,
    Unfrozen,
    TokenRotated,
    Committed,
    ConfirmersChanged,
    BuilderBarred,
    BarLifted,
    Restored,
    Reopened,
    BankAdded,
    BankRetired,
    TransferSent,
    TransferReceived,
    PaidIn,
    PaidOut,
    PayInRequested,
    PayOutRequested,
    RequestCancelled,
    MandateGiven,
    MandateEnded,
    MandateSuspended,
    DayClosed,
    TakeoverRequested,
    ReadTokenAdded,
    ReadTokenRemoved,
    Denied,
    Refilled,
    Returned,
    ReturnClaimed,
    ReturnCancelled,
    ActRequested,
    BlocksLost,
}

/// The ID of the leg that an update reports as settled, and its block's number. The first two
/// variants are stored just as format 1 stored an optional pair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SettledLeg {
    None,
    Plain(B256, u64),
    Detailed(B256, u64, Box<PaymentDetails>),
    /// A leg that was held under protocol version 4.
    Traced(TracedLeg),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TracedLeg {
    id: B256,
    block_number: u64,
    wallet: Address,
    tx: TxHash,
    details: Option<Box<PaymentDetails>>,
}

/// What any form of [`SettledLeg`] says.
#[derive(Clone, Copy)]
pub struct LegFacts<'a> {
    pub id: B256,
    pub block_number: u64,
    pub wallet: Option<Address>,
    pub tx: Option<TxHash>,
    pub details: Option<&'a PaymentDetails>,
}

impl SettledLeg {
    pub(super) fn new(leg: &Leg, tx: Option<&TxHash>, block_number: u64) -> Self {
        let (id, wallet) = (leg.id, leg.sender);
        match (tx, leg.details.clone()) {
            (Some(&tx), details) => {
                Self::Traced(TracedLeg { id, block_number, wallet, tx, details })
            }
            (None, None) => Self::Plain(id, block_number),
            (None, Some(details)) => Self::Detailed(id, block_number, details),
        }
    }

    pub fn facts(&self) -> Option<LegFacts<'_>> {
        let plain =
            |id, block_number| LegFacts { id, block_number, wallet: None, tx: None, details: None };
        Some(match *self {
            Self::None => return None,
            Self::Plain(id, number) => plain(id, number),
            Self::Detailed(id, number, ref details) => {
                LegFacts { details: Some(details), ..plain(id, number) }
            }
            Self::Traced(TracedLeg { id, block_number, wallet, tx, ref details }) => {
                let (wallet, tx, details) = (Some(wallet), Some(tx), details.as_deref());
                LegFacts { id, block_number, wallet, tx, details }
            }
        })
    }
}

/// What an update concerns, as it was just afterwards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum About {
    Allocation {
        id: B256,
        owner: BankId,
        payee: Payee,
        state: State,
        remaining: Amount,
        leg: SettledLeg,
    },
    Party(Party),
    Confirmer(String),
    Block(u64),
    Builder(String),
    Restore {
        generation: u64,
        /// The number of the party's last update that the backup had.
        previous: u64,
        /// The head in the backup.
        block: u64,
    },
    /// With the party whose command caused the update.
    Movement(Box<Movement>, Party),
    Day {
        date: Date,
        /// The last block of that day.
        block: u64,
    },
    Takeover {
        id: B256,
        bank: BankId,
        by: Party,
    },
    /// The name of a read-only token.
    Reader(String),
    Denials(Denials),
    WithMemo(Box<About>, Box<Memo>),
    /// For the bank whose allocation paid the withdrawal: the deposit that returns it, and whose that is.
    Return {
        id: B256,
        by: BankId,
        wallet: Address,
        amount: Amount,
        returned: Box<Returned>,
    },
    Order {
        id: B256,
        by: Party,
    },
    /// Blocks in flight that can no longer commit. The last was the open one.
    Loss {
        first_block: u64,
        last_block: u64,
        cause: LossCause,
    },
}

impl About {
    /// What it is about, apart from a deposit's memo, and that memo.
    pub fn split_memo(&self) -> (&Self, Option<&Memo>) {
        match self {
            Self::WithMemo(about, memo) => (about, Some(memo)),
            about => (about, None),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    pub time_ms: u64,
    pub kind: Kind,
    /// The cash that moved.
    pub amount: Amount,
    /// The bank's free cash afterwards. For the operator, the backing account.
    pub free: Amount,
    pub allocated: Amount,
    pub about: About,
}

/// One party's updates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Feed {
    party: Party,
    last: u64,
    unfinished: Chunk,
    unsaved: bool,
}

/// Updates as they are stored. Each is encoded once, while it is in the cache, and not at every checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Chunk {
    bytes: Vec<u8>,
    starts: Vec<usize>,
}

impl Chunk {
    fn push(&mut self, update: &Update) {
        self.starts.push(self.bytes.len());
        postcard::to_io(update, &mut self.bytes).expect("an update encodes");
    }

    /// The encoding of a list of its updates.
    fn encoded(&self) -> Vec<u8> {
        [&encode(&self.starts.len())[..], &self.bytes[..]].concat()
    }

    /// The bytes of up to this many of its newest updates.
    fn newest(&self, count: u64) -> &[u8] {
        let first = (self.starts.len() as u64).saturating_sub(count) as usize;
        self.starts.get(first).map_or(&[][..], |start| &self.bytes[*start..])
    }
}

/// Gives the table and the key of a feed's unfinished chunk.
type Locate = fn(&Feed) -> (Table, Vec<u8>);

impl Feed {
    /// A feed with `last` updates, whose unfinished chunk is yet to be loaded.
    pub fn after(party: Party, last: u64) -> Self {
        Self { party, last, unfinished: Chunk::default(), unsaved: false }
    }

    /// Where the unfinished chunk is kept.
    pub fn row(&self) -> (Table, Vec<u8>) {
        (ROOT, self.party.key(b"updates"))
    }

    /// The key that the unfinished chunk will have in history.
    pub fn next_chunk_key(&self) -> Vec<u8> {
        chunk_key(self.party, self.last / CHUNK)
    }

    pub fn load_unfinished(&mut self, locate: Locate, tables: &dyn ReadTables) {
        let (table, key) = locate(self);
        let stored: Vec<Update> = tables.get(table, &key).map_or(Vec::new(), |row| decode(&row));
        self.unfinished = Chunk::default();
        stored.iter().for_each(|update| self.unfinished.push(update));
    }

    pub fn save_unfinished(&mut self, locate: Locate, tables: &mut dyn Tables) {
        if std::mem::take(&mut self.unsaved) {
            let (table, key) = locate(self);
            match self.unfinished.starts.is_empty() {
                true => tables.delete(table, &key),
                false => tables.put(table, &key, self.unfinished.encoded().into()),
            }
        }
    }

    /// Deletes the stored copy of the unfinished chunk, so that it can be saved elsewhere.
    pub fn unsave_unfinished(&mut self, locate: Locate, tables: &mut dyn Tables) {
        let (table, key) = locate(self);
        tables.delete(table, &key);
        self.unsaved = true;
    }

    pub fn last(&self) -> u64 {
        self.last
    }

    pub fn push(&mut self, update: Update, history: &mut History, tables: &mut dyn Tables) {
        let (now_ms, chunk) = (update.time_ms, self.last / CHUNK);
        self.unfinished.push(&update);
        self.last += 1;
        self.unsaved = true;
        if self.last.is_multiple_of(CHUNK) {
            let key = chunk_key(self.party, chunk);
            history.put(Key(Subject::Updates, &key), &self.unfinished.encoded(), now_ms, tables);
            self.unfinished.bytes.clear();
            self.unfinished.starts.clear();
        }
    }

    pub fn recent(&self, after: u64) -> Recent {
        let newest = self.unfinished.newest(self.last.saturating_sub(after)).to_vec();
        Recent { party: self.party, after, last: self.last, newest }
    }
}

/// The part of a read of updates that needs the machine. The rest needs only its tables.
#[derive(Debug)]
pub struct Recent {
    party: Party,
    after: u64,
    /// The place of the party's latest update.
    pub last: u64,
    /// One encoded update after another.
    newest: Vec<u8>,
}

impl Recent {
    /// Whether [`Recent::read`] will leave the tables alone.
    pub fn is_in_memory(&self) -> bool {
        self.after / CHUNK >= self.last / CHUNK
    }

    /// Up to `limit` consecutive updates. They stop short at a chunk that `tables` lack.
    pub fn read(&self, limit: usize, tables: &dyn ReadTables) -> Vec<Update> {
        let skipped = (self.after % CHUNK) as usize;
        let finished = self.after / CHUNK..self.last / CHUNK;
        let wanted = finished.take(limit.saturating_add(skipped).div_ceil(CHUNK as usize));
        // All are asked for, so that those in the archive are fetched together.
        let rows: Vec<_> = wanted
            .map(|chunk| Key(Subject::Updates, &chunk_key(self.party, chunk)).read(tables))
            .collect();
        let mut unread = if rows.iter().all(Option::is_some) { &self.newest[..] } else { &[] };
        let newest = std::iter::from_fn(move || {
            (!unread.is_empty()).then(|| {
                let update: Update;
                (update, unread) = postcard::take_from_bytes(unread).expect("an update decodes");
                update
            })
        });
        let older = rows.into_iter().map_while(|row| Some(decode::<Vec<Update>>(&row?))).flatten();
        older.skip(skipped).chain(newest).take(limit).collect()
    }
}

fn chunk_key(party: Party, chunk: u64) -> Vec<u8> {
    party.key(&chunk.to_be_bytes())
}
