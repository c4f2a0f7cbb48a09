//! What each replica does in the background: it fetches the listed runs, deletes its hot copies of
//! their rows, and reads its files again and again.

use std::{io, sync::Arc, time::Duration};

use futures::future::join3;
use kestrel_machine::runs::Object;
use kestrel_net::{blocking, next_tick, unix_ms};
use kestrel_node::{Health, Probe};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::{ColdTables, RunFile};

const POLL: Duration = Duration::from_secs(1);
/// A call that needs a lost row is repeated within this time, if anything waits for it.
const FAILURE_SHOWN: Duration = Duration::from_secs(15);
/// A pass over the disk may take this long, as one over the store's files does at a few terabytes.
const LONGEST_PASS: Duration = Duration::from_secs(3 * 24 * 3600);
const SHORTEST_PASS: Duration = Duration::from_secs(60);
const SCRUBBED_BYTES_PER_SECOND: u64 = 4 << 20;

/// `tables` gives the replica's present ones, which a copy replaces.
pub async fn keep(
    tables: impl Fn() -> Arc<ColdTables> + Clone + Send + Sync + 'static,
    health: &Health,
) -> ! {
    // `reopen` trusts a replica that lacks no run, so the count must never be from before a copy.
    let present = tables.clone();
    let count: Arc<Probe> = Arc::new(move || {
        let runs = present().served();
        let lacking = runs.iter().filter(|run| !run.is_whole()).count();
        let counts = [("coldRuns", runs.len()), ("coldRunsToFetch", lacking)];
        counts.into_iter().filter(|it| it.1 > 0).map(|(key, count)| (key, count.into())).collect()
    });
    health.probe_with(&count);
    let problems: [Mutex<Option<String>>; 2] = Default::default();
    let note = |job: usize, result: io::Result<()>| {
        let (problem, mut last) = (result.err().map(|it| it.to_string()), problems[job].lock());
        if let Some(error) = problem.as_ref().filter(|_| last.is_none()) {
            tracing::warn!(error, "cannot keep the runs of old rows");
        }
        *last = problem;
    };
    let follow = async {
        let (folder, mut wanted) = (tables().folder.clone(), Arc::default());
        note(0, blocking(move || folder.remove_partial()).await);
        loop {
            note(0, catch_up(tables(), &mut wanted).await);
            next_tick(POLL).await;
        }
    };
    let scrub = async {
        let mut scrub = Scrub::default();
        loop {
            let check = async {
                let Some((run, object)) = scrub.next(|| tables().served(), LONGEST_PASS).await?
                else {
                    return Ok(());
                };
                run.object(object).await.map(drop)
            };
            note(1, check.await);
        }
    };
    let report = async {
        loop {
            let cold = tables();
            let failure = cold.folder.shared.failure.lock().clone();
            let failure = failure.filter(|(_, at)| at.elapsed() < FAILURE_SHOWN).map(|it| it.0);
            let waits = cold.problem().or(failure).map(|why| format!("waits for old rows: {why}"));
            let fails = problems.iter().find_map(|problem| problem.lock().clone());
            let problem = waits.or(fails.map(|why| format!("cannot keep its old rows: {why}")));
            metrics::gauge!("kestrel_raft_cold_failing").set(u8::from(problem.is_some()));
            health.set("coldProblem", problem.map(|it| format!("{} {it}", health.status().name)));
            drop(cold);
            next_tick(POLL).await;
        }
    };
    let (never, _, _): (_, (), ()) = join3(follow, scrub, report).await;
    never
}

pub(crate) async fn fetch_filters(runs: &[Arc<RunFile>]) -> io::Result<()> {
    let mut result = Ok(());
    for run in runs {
        result = result.and(run.fetch_filters().await);
    }
    result
}

/// `wanted` keeps the listed runs open between attempts, with what is known of their files.
pub(crate) async fn catch_up(
    cold: Arc<ColdTables>,
    wanted: &mut Arc<[Arc<RunFile>]>,
) -> io::Result<()> {
    // A flush locks its table for several syncs.
    let reading = cold.clone();
    let listed = blocking(move || reading.listed()).await?;
    if cold.settled().as_ref() == Some(&listed) {
        return Ok(());
    }
    let (opening, began) = (cold.clone(), Instant::now());
    *wanted = blocking(move || opening.open_all(listed)).await?;
    if !cold.served().iter().all(|run| run.is_whole()) {
        cold.serve(wanted.clone());
    }
    let mut fetched = fetch_filters(wanted).await;
    for run in wanted.iter() {
        fetched = fetched.and(run.fetch_all().await);
    }
    fetched?;
    let (runs, stop) = (wanted.clone(), CancellationToken::new());
    let _stopped_on_drop = stop.clone().drop_guard();
    let settle = move || {
        cold.serve(runs);
        cold.folder.tidy().and_then(|()| cold.drop_frozen(&stop))
    };
    let (dropped, runs) = (blocking(settle).await?, wanted.len());
    if runs > 0 {
        tracing::info!(runs, dropped, took = ?began.elapsed(), "has every run of old rows");
    }
    Ok(())
}

/// Goes round the objects of the runs that are whole on this disk.
#[derive(Default)]
pub struct Scrub {
    /// The run's ID and the offset of the object that it gave last.
    last: Option<(u64, u64)>,
    due: Option<Instant>,
}

impl Scrub {
    /// Waits until the next object is due, so that a round takes at most `longest_pass`.
    pub async fn next(
        &mut self,
        runs: impl FnOnce() -> Arc<[Arc<RunFile>]>,
        longest_pass: Duration,
    ) -> io::Result<Option<(Arc<RunFile>, Object)>> {
        sleep(self.due.take().map_or(POLL, |due| due - Instant::now())).await;
        let mut runs = Vec::from_iter(runs().iter().filter(|run| run.is_whole()).cloned());
        runs.sort_by_key(|it| it.run.id);
        let total: u64 = runs.iter().map(|it| it.run.bytes()).sum();
        let pass = Duration::from_secs(total / SCRUBBED_BYTES_PER_SECOND).max(SHORTEST_PASS);
        let pass = pass.min(longest_pass);
        // The clock says where to begin, so a restart or an election does not start the round anew.
        let by_clock = || {
            let share = (unix_ms() as f64 / 1e3 / pass.as_secs_f64()).fract();
            let mut before = (share * total as f64) as u64;
            runs.iter().find_map(|it| match before.checked_sub(it.run.bytes()) {
                Some(rest) => (before = rest, None).1,
                None => Some((it.run.id, before)),
            })
        };
        let Some(last) = self.last.or_else(by_clock) else { return Ok(None) };
        let has_more = |it: &&Arc<RunFile>| (it.run.id, it.run.outline.offset) > last;
        let Some(run) = runs.iter().find(has_more).or(runs.first()) else { return Ok(None) };
        let objects = run.objects().await?;
        let object =
            *objects.iter().find(|it| (run.run.id, it.offset) > last).unwrap_or(&objects[0]);
        self.last = Some((run.run.id, object.offset));
        self.due = Some(Instant::now() + pass.mul_f64(f64::from(object.len) / total as f64));
        Ok(Some((run.clone(), object)))
    }
}
