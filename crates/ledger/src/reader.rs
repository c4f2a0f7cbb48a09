//! Reads history: from this replica's disk, or before the window from the archive.
//!
//! A read runs on the tables, and notes each row that has been dropped. Those are fetched, and it
//! runs again. So no thread, view or turn on the disk is held while the archive is waited for. A
//! read keeps its turn on the archive to its end, which bounds the fetched rows in memory. The same
//! goes for the rows of [runs](kestrel_cold) that this disk lacks.

use std::{cell::RefCell, collections::BTreeMap, iter::Peekable, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use indexmap::IndexMap;
use kestrel_admission::{Budget, Permit, Request};
use kestrel_archive::{Archive, Error};
use kestrel_cold::Lookups;
use kestrel_net::{Beat, blocking};
use kestrel_protocol::Position;
use kestrel_raft::{Bytes, ReadTables, Replica, Rows, Table, View};
use kestrel_retention::{Index, SEGMENTS, Segment, holding};
use parking_lot::Mutex;
use tokio::{
    sync::OnceCell,
    time::{timeout, timeout_at},
};

use crate::rules::Ledger;

/// Each takes at most 230 KB.
const CACHED_INDEXES: usize = 64;
const ROWS_AT_ONCE: usize = 8;
/// To skip this many rows costs about as much as to start reading anew.
const NEAR_ROWS: u64 = 32;
/// For all that one run of a read lacks.
const FETCH_LIMIT: Duration = Duration::from_secs(10);
/// A batch is answered whole, so its calls stop waiting for the archive once it is this old.
const BATCH_LIMIT: Duration = Duration::from_secs(7);

/// How clients share the reads of the disk, and those of the archive.
pub struct Turns {
    pub disk: Budget,
    pub archive: Budget,
    /// A call that needs the archive counts against this, and no longer against its method's budget.
    pub waiting: Budget,
    /// It is paused for reads of the disk, or each turn would last a beat.
    pub beat: Beat,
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
        turns: Option<(&Turns, &Request)>,
        read: impl Fn(&dyn ReadTables) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let replica = self.replica.clone();
        let run = move |fetched: &BTreeMap<Position, Bytes>| {
            let view = replica.view();
            let tables = WithFetched::new(&view, fetched);
            (read(&tables), tables.lacking.take())
        };
        let answer = in_rounds(turns, run, |position, segment| self.row(segment, position)).await;
        answer.inspect_err(|error| {
            tracing::warn!(%error, "cannot serve archived history");
            metrics::counter!("kestrel_ledger_archive_read_failures_total").increment(1);
        })
    }

    /// Reads the whole segment that holds `position`, if it has been dropped, and returns its end.
    pub async fn check_archived(&self, position: Position) -> Result<Option<Position>, Error> {
        let replica = self.replica.clone();
        let segment = blocking(move || holding(&replica.view(), position)).await;
        let Some(segment) = segment.filter(|it| it.is_dropped) else { return Ok(None) };
        kestrel_retention::fetch_segment(segment, self.archive()?).await.map(|_| Some(segment.end))
    }

    fn archive(&self) -> Result<&Archive, Error> {
        let unset = || Error::Setup("this replica's config names no archive".into());
        self.archive.as_ref().ok_or_else(unset)
    }

    async fn row(&self, segment: Segment, position: Position) -> Result<(Position, Bytes), Error> {
        let (archive, cell) = (self.archive()?, self.index_of(&segment));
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

/// Runs `read` until it lacks no row, and fetches those that it lacks in between.
async fn in_rounds<T, Place, Row, Fetching>(
    turns: Option<(&Turns, &Request)>,
    read: impl Fn(&BTreeMap<Position, Row>) -> (T, BTreeMap<Position, Place>) + Send + 'static,
    fetch: impl Fn(Position, Place) -> Fetching,
) -> Result<T, Error>
where
    T: Send + 'static,
    Place: Send + 'static,
    Row: Send + 'static,
    Fetching: Future<Output = Result<(Position, Row), Error>>,
{
    let mut state = (read, BTreeMap::new(), None::<Permit>, Lookups::default());
    let mut _waiting = None;
    loop {
        let pause = turns.map(|(turns, _)| turns.beat.pause());
        let turn = match turns {
            Some((turns, request)) => Some(turns.disk.take_patiently(request, 1).await),
            None => None,
        };
        let outcome;
        (state, outcome) = blocking(move || {
            let (_turn, outcome) = (turn, state.3.attempt(|| state.0(&state.1)));
            (state, outcome)
        })
        .await;
        drop(pause);
        let lacking = match outcome {
            Some((answer, lacking)) if lacking.is_empty() => return Ok(answer),
            outcome => outcome.map(|(_, lacking)| lacking).unwrap_or_default(),
        };
        let (_, fetched, archive_turn, lookups) = &mut state;
        let fetching = async {
            if let (Some((turns, request)), None) = (turns, &archive_turn) {
                let crowded = |_| Error::Unavailable("too many reads wait for it".into());
                _waiting = Some(turns.waiting.try_take(request, 1).map_err(crowded)?);
                request.leave_turn();
                *archive_turn = Some(turns.archive.take(request, 1).await.map_err(crowded)?);
            }
            let rows = async {
                lookups.fetch().await?;
                let rows = stream::iter(lacking).map(|(position, place)| fetch(position, place));
                let mut rows = rows.buffer_unordered(ROWS_AT_ONCE);
                while let Some((position, row)) = rows.try_next().await? {
                    fetched.insert(position, row);
                    archive_turn.iter().for_each(Permit::note_success);
                }
                Ok(())
            };
            let late = || Error::Unavailable(format!("no answer in {} s", FETCH_LIMIT.as_secs()));
            timeout(FETCH_LIMIT, rows).await.unwrap_or_else(|_| Err(late()))
        };
        let late = |_| Error::Unavailable("its batch has waited for long enough".into());
        match turns.and_then(|(_, request)| request.deadline(BATCH_LIMIT)) {
            Some(deadline) => timeout_at(deadline, fetching).await.map_err(late)??,
            None => fetching.await?,
        }
    }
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

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use kestrel_admission::{Reserve, Resource, Shape};

    use tokio::time::Instant;

    use super::*;

    fn turns() -> Turns {
        let two = Shape {
            name: "test",
            resource: Resource::SlowReads,
            capacity: 2,
            client_share: 2,
            reserve: Reserve::NONE,
            longest_wait: Duration::from_secs(600),
        };
        Turns {
            disk: Budget::new(two),
            archive: Budget::new(two),
            waiting: Budget::new(Shape { capacity: 1_000, client_share: 1_000, ..two }),
            beat: Beat::default(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_of_old_reads_gets_its_answers_in_time_although_not_all_succeed() {
        let request = Request::new(Default::default(), Some(Instant::now()));
        let (turns, began) = (turns(), Instant::now());
        let read = |rows: &BTreeMap<Position, ()>| {
            ((), rows.is_empty().then_some((Position(0), ())).into_iter().collect())
        };
        let fetch = async |position, ()| {
            tokio::time::sleep(Duration::from_millis(25)).await;
            Ok((position, ()))
        };
        let reads = (0..1_000).map(|_| in_rounds(Some((&turns, &request)), read, &fetch));
        let answered = join_all(reads).await.into_iter().flatten().count();
        assert!(began.elapsed() < Duration::from_secs(10) && answered > 400, "{answered}");
    }

    #[tokio::test]
    async fn only_reads_that_have_a_turn_on_the_archive_keep_fetched_rows() {
        const ROUNDS: u64 = 4;
        let (turns, row) = (turns(), Arc::new(()));
        let read = |rows: &BTreeMap<Position, Arc<()>>| {
            let next = Some(rows.len() as u64).filter(|count| *count < ROUNDS);
            (rows.len(), next.map(|it| (Position(it), ())).into_iter().collect())
        };
        let fetch = |position, ()| {
            assert!(Arc::strong_count(&row) <= 2 * ROUNDS as usize);
            std::future::ready(Ok((position, row.clone())))
        };
        let request = Request::default();
        for rows in
            join_all((0..20).map(|_| in_rounds(Some((&turns, &request)), read, &fetch))).await
        {
            assert_eq!(rows.unwrap(), ROUNDS as usize);
        }
    }
}
