//! The tables as release 0.1.0 wrote them, and leaving that form.

use kestrel_machine::{ReadTables, Table, Tables, encode};
use kestrel_protocol::Fork;

use super::{Migration, holds::Holds};
use crate::{
    Ledger,
    book::Book,
    sources::Changes,
    tables::{DENIALS, ENDED, FIRST_KEY, HOLDS, OPEN, UPDATES},
    updates::Feed,
};

impl Ledger {
    pub(crate) fn read_v1_rows(&mut self, tables: &dyn ReadTables) {
        self.history.migration = Migration::NotBegun;
        self.v1.holds = Holds::load(tables);
        self.book = Book::load(std::iter::empty(), tables);
        self.feeds.iter_mut().for_each(|feed| feed.load_unfinished(feed_row, tables));
    }

    pub(crate) fn write_v1_rows(&mut self, tables: &mut dyn Tables) {
        self.save_v1_book(tables);
        self.v1.holds.checkpoint(tables);
        self.feeds.iter_mut().for_each(|feed| feed.save_unfinished(feed_row, tables));
    }

    /// Ends version 1, unless it has ended. That discards every hold and denial, which completes the
    /// edits that waited for them.
    pub(crate) fn leave_v1(&mut self, tables: &mut dyn Tables) {
        if self.has(Fork::HoldList) {
            return;
        }
        self.release_v1_holds(|_, _| true, tables);
        [HOLDS, DENIALS].into_iter().for_each(|table| delete_rows(table, |_| true, tables));
        // Replicas have saved different shares of these, and must agree on the old tables.
        self.save_v1_book(tables);
        self.feeds.iter_mut().for_each(|feed| feed.unsave_unfinished(feed_row, tables));
        self.history.migration = Migration::starting(0);
        self.v1.holds = Holds::default();
        self.versions.raise_to(Fork::HoldList);
        self.versions.first_v2_block = self.head.number + 1;
        // Each replica has counted from wherever it was loaded.
        self.book.changes = Changes::default();
    }

    fn save_v1_book(&mut self, tables: &mut dyn Tables) {
        for (id, allocation) in self.book.take_unsaved() {
            if allocation.ended {
                tables.delete(OPEN, id.as_slice());
            }
            let table = if allocation.ended { ENDED } else { OPEN };
            tables.put(table, id.as_slice(), encode(&allocation));
        }
    }
}

/// An unfinished chunk of updates lay among the finished ones.
fn feed_row(feed: &Feed) -> (Table, Vec<u8>) {
    (UPDATES, feed.next_chunk_key())
}

pub(super) fn delete_rows(table: Table, is_hit: impl Fn(&[u8]) -> bool, tables: &mut dyn Tables) {
    let rows = tables.range(table, FIRST_KEY, None).filter(|(_, row)| is_hit(row));
    let keys: Vec<_> = rows.map(|(key, _)| key).collect();
    keys.iter().for_each(|key| tables.delete(table, key));
}
