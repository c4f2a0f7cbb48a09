//! Reads that hold no thread and no lock while an old row is fetched, and that end with their caller.
//!
//! A read runs as an *attempt*, in which a row that this disk lacks is noted, and looks absent. Its answer
//! is then thrown away, the rows are fetched, and it runs again. So it must change nothing, and must not
//! panic over an absent row.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    mem,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use kestrel_archive::Error;
use kestrel_net::blocking;
use tokio::time::timeout;

use crate::{
    file::Reach,
    reading,
    tables::{Runs, list_of},
};

const ROWS_AT_ONCE: usize = 16;
/// For each row. An object whose fetch has begun goes on, so a later read finds it here.
const FETCH_LIMIT: Duration = Duration::from_secs(10);
/// A read that needs more rounds than this is a scan, whose next rows are in the same objects.
const ROUNDS_BY_BLOCK: usize = 2;

thread_local! {
    static ATTEMPT: RefCell<Option<Lookups>> = const { RefCell::new(None) };
}

/// A table's name, and a key.
type Row = (&'static str, Vec<u8>);

/// What one read has fetched, and what its last attempt lacked.
#[derive(Default)]
pub struct Lookups {
    /// Those in which the rows are looked up.
    runs: Option<Runs>,
    fetched: BTreeMap<Row, Option<Bytes>>,
    lacking: BTreeSet<Row>,
    rounds: usize,
}

impl Lookups {
    /// `None` if `read` has met a row that must be [fetched](Self::fetch) first.
    pub fn attempt<T>(&mut self, read: impl FnOnce() -> T) -> Option<T> {
        let attempt = Attempt { outer: ATTEMPT.replace(Some(mem::take(self))), lookups: self };
        let answer = read();
        drop(attempt);
        self.lacking.is_empty().then_some(answer)
    }

    pub async fn fetch(&mut self) -> Result<(), Error> {
        let Some(runs) = self.runs.clone().filter(|_| !self.lacking.is_empty()) else {
            return Ok(());
        };
        metrics::counter!("kestrel_raft_cold_waits_total").increment(1);
        let reach = if self.rounds < ROUNDS_BY_BLOCK { Reach::Blocks } else { Reach::Objects };
        let rows = fetch_all(runs.clone(), mem::take(&mut self.lacking), reach).await;
        let failure = rows.as_ref().err().map(|why| (why.clone(), Instant::now()));
        *runs[0].shared.failure.lock() = failure;
        self.fetched.extend(rows.map_err(|why| Error::Unavailable(format!("old rows: {why}")))?);
        self.rounds += 1;
        Ok(())
    }
}

type Fetched = Vec<(Row, Option<Bytes>)>;

fn fetch_all(
    runs: Runs,
    rows: BTreeSet<Row>,
    reach: Reach,
) -> BoxFuture<'static, Result<Fetched, String>> {
    let fetch = move |row: Row| {
        let runs = runs.clone();
        async move {
            let found = runs[0].apart(reading::fetch(runs.clone(), row.0, row.1.clone(), reach));
            let late = |_| format!("none came in {} s", FETCH_LIMIT.as_secs());
            let found = timeout(FETCH_LIMIT, found).await.map_err(late)?;
            Ok((row, found.map_err(|error| error.to_string())?))
        }
    };
    stream::iter(rows).map(fetch).buffer_unordered(ROWS_AT_ONCE).try_collect().boxed()
}

/// Takes the lookups back from the thread, even after a panic.
struct Attempt<'a> {
    lookups: &'a mut Lookups,
    outer: Option<Lookups>,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        *self.lookups = ATTEMPT.replace(self.outer.take()).unwrap_or_default();
    }
}

/// Runs a brief `read` on this thread, until an attempt lacks no row.
pub async fn read<T>(read: impl Fn() -> T) -> Result<T, Error> {
    let mut lookups = Lookups::default();
    loop {
        if let Some(answer) = lookups.attempt(&read) {
            return Ok(answer);
        }
        lookups.fetch().await?;
    }
}

/// The same for one that takes long, on a thread for blocking work.
pub async fn read_off_thread<T: Send + 'static>(
    read: impl Fn() -> T + Send + 'static,
) -> Result<T, Error> {
    let mut state = (Lookups::default(), read);
    loop {
        let answer;
        (answer, state) = blocking(move || (state.0.attempt(&state.1), state)).await;
        match answer {
            Some(answer) => return Ok(answer),
            None => state.0.fetch().await?,
        }
    }
}

pub(crate) fn is_attempting() -> bool {
    ATTEMPT.with_borrow(Option::is_some)
}

/// A row that this disk lacks, if the thread's read has fetched it. Otherwise it is noted.
pub(crate) fn fetched(runs: &Runs, table: &'static str, key: &[u8]) -> Option<Bytes> {
    ATTEMPT.with_borrow_mut(|lookups| {
        let (lookups, row) = (lookups.as_mut()?, (table, key.to_vec()));
        // Newer runs may have a row that the earlier ones lacked.
        if lookups.runs.replace(runs.clone()).is_some_and(|old| list_of(&old) != list_of(runs)) {
            lookups.fetched.clear();
        }
        lookups.fetched.get(&row).cloned().unwrap_or_else(|| {
            lookups.lacking.insert(row);
            None
        })
    })
}
