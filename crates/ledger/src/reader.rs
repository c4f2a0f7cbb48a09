//! Reads history: from this replica's disk, or before the window from the archive.
//!
//! A read runs on the tables, and notes each row that has been dropped. Those are fetched, and it
//! runs again. So no thread, view or turn is held while the archive is waited for.

use std::{cell::RefCell, collections::BTreeMap, iter::Peekable, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use indexmap::IndexMap;
use kestrel_admission::{Budget, Permit};
use kestrel_archive::{Archive, Error};
use kestrel_net::blocking;
use kestrel_protocol::Position;
use kestrel_raft::{Bytes, ReadTables, Replica, Rows, Table, View};
use kestrel_retention::{Index, SEGMENTS, Segment, holding};
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::timeout};

use crate::rules::Ledger;

/// Each takes at most 230 KB.
const CACHED_INDEXES: usize = 64;
const ROWS_AT_ONCE: usize = 8;
/// To skip this many rows costs about as much as to start reading anew.
const NEAR_ROWS: u64 = 32;
/// For all that one run of a read lacks, its wait for a turn included.
const FETCH_LIMIT: Duration = Duration::from_secs(10);

/// How clients share the reads of the disk, and those of the archive.
pub struct Turns {
    pub disk: Budget,
    pub archive: Budget,
}

pub struct Reader {
    replica: Replica<Ledger>,
    archive: Option<Archive>,
    /// By each segment's first position, the least recently used first.
    indexes: Mutex<IndexMap<Position, Arc<OnceCell<Index>>>>,
}

impl Reader {
    pub fn new(replica: Replica<Ledger>, archive: Option<Archive>) -> Self {
        Self { replica, archive, indexes: Mutex::default() }
    }

    /// Runs `read` once, on this disk alone. It finds no record in a row that has been dropped.
    pub fn read_here<T>(&self, read: impl FnOnce(&dyn ReadTables) -> T) -> T {
        read(&WithFetched::new(&self.replica.view(), &BTreeMap::new()))
    }

    /// Until its last run, `read` finds no record in a row that is yet to be fetched.
    pub async fn read<T: Send + 'static>(
        &self,
        turns: Option<&Turns>,
        read: impl Fn(&dyn ReadTables) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let mut state = (read, BTreeMap::new());
        loop {
            let (turn, replica) =
                (take(turns.map(|turns| &turns.disk)).await, self.replica.clone());
            let (answer, lacking);
            (state, answer, lacking) = blocking(move || {
                let (_turn, view) = (turn, replica.view());
                let (answer, lacking) = {
                    let tables = WithFetched::new(&view, &state.1);
                    (state.0(&tables), tables.lacking.take())
                };
                (state, answer, lacking)
            })
            .await;
            if lacking.is_empty() {
                return Ok(answer);
            }
            state.1.append(&mut self.fetch(turns, lacking).await?);
        }
    }

    async fn fetch(
        &self,
        turns: Option<&Turns>,
        lacking: BTreeMap<Position, Segment>,
    ) -> Result<BTreeMap<Position, Bytes>, Error> {
        let fetch = async {
            let _turn = take(turns.map(|turns| &turns.archive)).await;
            let rows = stream::iter(lacking).map(|(position, segment)| self.row(segment, position));
            rows.buffer_unordered(ROWS_AT_ONCE).try_collect().await
        };
        let late = || Error::Unavailable(format!("no answer in {} s", FETCH_LIMIT.as_secs()));
        timeout(FETCH_LIMIT, fetch).await.unwrap_or_else(|_| Err(late())).inspect_err(|error| {
            tracing::warn!(%error, "cannot serve archived history");
            metrics::counter!("kestrel_ledger_archive_read_failures_total").increment(1);
        })
    }

    async fn row(&self, segment: Segment, position: Position) -> Result<(Position, Bytes), Error> {
        let unset = || Error::Setup("this replica's config names no archive".into());
        let (archive, cell) = (self.archive.as_ref().ok_or_else(unset)?, self.index_of(&segment));
        let index = cell.get_or_try_init(|| Index::fetch(archive, segment)).await?;
        // An index's hash does not cover where it says that its rows are.
        let forget = |_: &Error| drop(self.indexes.lock().shift_remove(&segment.first));
        Ok((position, index.row(archive, position).await.inspect_err(forget)?))
    }

    fn index_of(&self, segment: &Segment) -> Arc<OnceCell<Index>> {
        let mut indexes = self.indexes.lock();
        let cell = indexes.shift_remove(&segment.first).unwrap_or_default();
        if indexes.len() == CACHED_INDEXES {
            indexes.shift_remove_index(0);
        }
        indexes.insert(segment.first, cell.clone());
        cell
    }
}

async fn take(budget: Option<&Budget>) -> Option<Permit> {
    Some(budget?.take_patiently(1).await)
}

/// The tables, for reading single rows of segments. A dropped row is its fetched copy, or else empty.
struct WithFetched<'a> {
    view: &'a View,
    fetched: &'a BTreeMap<Position, Bytes>,
    lacking: RefCell<BTreeMap<Position, Segment>>,
    /// The row on this disk that was read last, and those after it. The disk is read many rows at a
    /// time, and the next record is often in one of them.
    cursor: RefCell<Option<Peekable<SegmentRows<'a>>>>,
}

type SegmentRows<'a> = Box<dyn Iterator<Item = (Position, Bytes)> + 'a>;

impl<'a> WithFetched<'a> {
    fn new(view: &'a View, fetched: &'a BTreeMap<Position, Bytes>) -> Self {
        Self { view, fetched, lacking: RefCell::default(), cursor: RefCell::default() }
    }

    fn row(&self, position: Position) -> Option<Bytes> {
        if let Some(row) = self.near_cursor(position) {
            return Some(row);
        }
        let segment = holding(self.view, position)?;
        if !segment.is_dropped {
            let rows: SegmentRows = Box::new(segment.rows(self.view, position));
            self.cursor.replace(Some(rows.peekable()));
            return self.near_cursor(position);
        }
        Some(self.fetched.get(&position).cloned().unwrap_or_else(|| {
            self.lacking.borrow_mut().insert(position, segment);
            Bytes::new()
        }))
    }

    fn near_cursor(&self, position: Position) -> Option<Bytes> {
        let mut cursor = self.cursor.borrow_mut();
        let rows = cursor.as_mut()?;
        let ahead = (position.0 + 1).checked_sub(rows.peek()?.0.0).filter(|it| *it <= NEAR_ROWS)?;
        rows.by_ref().take(ahead as usize).for_each(drop);
        Some(rows.peek()?.1.clone())
    }
}

impl ReadTables for WithFetched<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.view.get(table, key)
    }

    fn range(&self, table: Table, from: &[u8], to: Option<&[u8]>) -> Rows<'_> {
        // A row's key ends with the position after it.
        let Some(end) = from.last_chunk().filter(|_| table == SEGMENTS) else {
            return self.view.range(table, from, to);
        };
        let row = self.row(Position(u64::from_be_bytes(*end) - 1));
        Box::new(row.map(|row| (Bytes::copy_from_slice(from), row)).into_iter())
    }
}
