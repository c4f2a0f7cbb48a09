//! Writes a committed block's legs to history, a piece every few milliseconds.
//!
//! The entry that commits a block does all that anybody can observe: it moves the cash, changes the
//! allocations and tells the banks. Only the lasting record of each leg is left, which is most of
//! the work. Until it is written, the leg stays in the hold list, so its ID counts as used and it
//! survives a restart. A read of that record waits for it.

use alloy_primitives::B256;
use kestrel_machine::{ReadTables, Tables, decode, encode};
use kestrel_protocol::{Fork, Leg, StoredSubmission, Submission};
use serde::{Deserialize, Serialize};

use super::{
    Ledger, Settlement,
    history::{Key, Subject},
    holds::Held,
};

/// A piece ends with the entry that takes it to this many legs, or this many entries. It takes
/// about a millisecond to file.
const LEGS_PER_PIECE: usize = 1_024;
const ENTRIES_PER_PIECE: usize = 4_096;
/// Pieces go by the ledger's time, at 170,000 legs a second. With one for each command, the edits that
/// had queued behind the commit would wait for all of them.
const MS_PER_PIECE: u64 = 6;
const MOST_PIECES_PER_COMMAND: u64 = 4;

/// The head, while some of its legs are yet to be filed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Unfiled {
    /// Without its legs. It is filed last, so that whoever finds it finds them too.
    #[serde(with = "StoredSubmission")]
    submission: Submission,
    settled_at_ms: u64,
    pieces: u32,
    /// When a piece was last filed.
    filed_at_ms: u64,
}

impl Unfiled {
    pub fn new(submission: Submission, settled_at_ms: u64) -> Self {
        Self { submission, settled_at_ms, pieces: 0, filed_at_ms: settled_at_ms }
    }
}

/// Consecutive legs of one block.
#[derive(Serialize, Deserialize)]
pub(super) struct Piece {
    block_number: u64,
    settled_at_ms: u64,
    legs: Vec<Held>,
}

impl Piece {
    pub fn settlement(self, id: B256) -> Option<Settlement> {
        let held = self.legs.iter().find(|held| held.leg.id == id)?;
        Some(Settlement::new(held, self.block_number, self.settled_at_ms))
    }
}

fn piece_key(block_number: u64, piece: u32) -> Vec<u8> {
    [&block_number.to_be_bytes()[..], &piece.to_be_bytes()].concat()
}

/// The legs that were filed apart from their block's submission.
pub(super) fn read_legs(block_number: u64, tables: &dyn ReadTables) -> Vec<Leg> {
    let keys = (0..).map(|piece| piece_key(block_number, piece));
    let keys = keys.take_while(|key| Key(Subject::Legs, key).exists(tables));
    let pieces = keys.filter_map(|key| Key(Subject::Legs, &key).read(tables));
    pieces.flat_map(|piece| decode::<Piece>(&piece).legs).map(|held| held.leg).collect()
}

impl Ledger {
    /// The number of the head, if its submission and settlements cannot all be read yet.
    pub fn unfiled_block(&self) -> Option<u64> {
        self.unfiled.as_ref().map(|unfiled| unfiled.submission.header.number)
    }

    /// The same, if the leg with this ID may be one of that block's.
    pub fn unfiled_block_of(&self, id: B256) -> Option<u64> {
        self.unfiled_block().filter(|_| self.holds.list().has_id(id))
    }

    pub(super) fn file_if_due(&mut self, tables: &mut dyn Tables) {
        let waited_ms = self.unfiled.as_ref().map_or(0, |it| self.now_ms - it.filed_at_ms);
        self.file((waited_ms / MS_PER_PIECE).min(MOST_PIECES_PER_COMMAND), tables);
    }

    pub(super) fn file(&mut self, most_pieces: u64, tables: &mut dyn Tables) {
        let Some(mut unfiled) = self.unfiled.take() else { return };
        for _ in 0..most_pieces {
            self.file_piece(&mut unfiled, tables);
            unfiled.filed_at_ms = self.now_ms;
            if self.holds.list().unfiled().next().is_none() {
                return self.record_submission(&unfiled.submission, tables);
            }
        }
        self.unfiled = Some(unfiled);
    }

    fn file_piece(&mut self, unfiled: &mut Unfiled, tables: &mut dyn Tables) {
        let mut legs = 0;
        let entries = self.holds.list().unfiled().take(ENTRIES_PER_PIECE).take_while(|listed| {
            legs += listed.legs.len();
            legs - listed.legs.len() < LEGS_PER_PIECE
        });
        let taken = self.holds.take_unfiled(entries.count());
        let legs: Vec<_> = taken.into_iter().flat_map(|listed| listed.legs).collect();
        if legs.is_empty() {
            return;
        }
        let (block_number, settled_at_ms) =
            (unfiled.submission.header.number, unfiled.settled_at_ms);
        let (piece, key) =
            (Piece { block_number, settled_at_ms, legs }, piece_key(block_number, unfiled.pieces));
        let row = self.history.put(Key(Subject::Legs, &key), &encode(&piece), self.now_ms, tables);
        for Held { leg, owner, payee, .. } in &piece.legs {
            let parties = self.has(Fork::SettlementParties).then_some((*owner, *payee));
            self.history.index(Key(Subject::Settlement, leg.id.as_slice()), row, parties, tables);
        }
        unfiled.pieces += 1;
    }
}
