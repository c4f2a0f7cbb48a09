//! The leader's part in [cold tables](kestrel_cold): it makes and merges runs, and checks the archive's
//! copies.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use futures::future::{join_all, join4};
use kestrel_archive::Archive;
use kestrel_cold::{ColdTables, RunFile, Scrub};
use kestrel_net::{blocking, next_tick};
use kestrel_node::Node;
use kestrel_raft::Replica;
use kestrel_retention::{problem, while_leading};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::rules::{Command, Ledger, NewRun};

const POLL: Duration = Duration::from_secs(2);
/// A pause after a listing, or after work that failed, is this many times as long as that took.
const PAUSE_FACTOR: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// As for segments, so that a pass which is held up still ends within `check_within`.
const PASSES_PER_LIMIT: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    Freeze,
    Merge(u32),
    List,
    Read,
}

struct Leader<'a> {
    node: &'a Node,
    replica: &'a Replica<Ledger>,
    archive: &'a Archive,
    problems: Mutex<BTreeMap<Job, String>>,
}

impl Drop for Leader<'_> {
    fn drop(&mut self) {
        self.node.health.set("coldArchiveProblem", None::<()>);
    }
}

pub async fn lead(node: &Node, replica: &Replica<Ledger>, archive: Archive) -> ! {
    let (archive, settings) = (&archive, node.archive.as_ref().expect("it has an archive"));
    let check_limit = settings.check_limit();
    let lead = || async {
        let leader = Leader { node, replica, archive, problems: Mutex::default() };
        // A large merge takes hours, and must not hold up the small ones.
        let merges = join_all((0..ColdTables::CLASSES).map(|class| leader.merge(class)));
        join4(leader.freeze(), merges, leader.list(), leader.read(check_limit)).await;
    };
    while_leading(replica, lead).await
}

impl Leader<'_> {
    /// Notes how a round of `job` that began then has ended. After a failure it pauses.
    async fn end_round(&self, job: Job, began: Instant, result: anyhow::Result<()>) {
        let has_failed = result.is_err();
        let explain = |why| format!("the ledger cannot archive its old rows: {why}");
        self.report(job, problem(result).map(explain));
        if has_failed {
            pause_after(began).await;
        }
    }

    /// A problem stands until the end of that job's round.
    fn report(&self, job: Job, problem: Option<String>) {
        let mut problems = self.problems.lock();
        match problem {
            Some(why) => problems.insert(job, why),
            None => problems.remove(&job),
        };
        self.node.health.set("coldArchiveProblem", problems.values().next());
    }

    async fn freeze(&self) {
        // Counting the hot rows reads them, so it waits until something has changed.
        let mut counted = None;
        loop {
            next_tick(POLL).await;
            let (cold, began) = (self.replica.cold(), Instant::now());
            let now = Some(blocking(move || (cold.hot_bytes(), cold.settled())).await);
            if now != counted && self.replica.read(|ledger, _| ledger.takes_runs()) {
                let result =
                    self.add(Job::Freeze, Vec::new(), |cold, stop| cold.freeze(stop)).await;
                counted = now.filter(|_| result.is_ok());
                self.end_round(Job::Freeze, began, result).await;
            }
        }
    }

    async fn merge(&self, class: u32) {
        loop {
            next_tick(POLL).await;
            let (began, due) = (Instant::now(), self.replica.cold().mergeable(class));
            let result = match due {
                None => Ok(()),
                Some(runs) => {
                    let ids = runs.iter().map(|it| it.run.id).collect();
                    self.add(Job::Merge(class), ids, move |cold, stop| {
                        cold.merge(&runs, stop).map(Some)
                    })
                    .await
                }
            };
            self.end_round(Job::Merge(class), began, result).await;
        }
    }

    /// Archives the run that `make` gives, and has the group list it in place of the `merged` ones.
    async fn add(
        &self,
        job: Job,
        merged: Vec<u64>,
        make: impl FnOnce(&ColdTables, &CancellationToken) -> io::Result<Option<Arc<RunFile>>>
        + Send
        + 'static,
    ) -> anyhow::Result<()> {
        let after = self.replica.read(|ledger, _| ledger.recovery());
        let (cold, stop) = (self.replica.cold(), CancellationToken::new());
        let _stopped_on_drop = stop.clone().drop_guard();
        let Some(file) = blocking(move || make(&cold, &stop)).await? else { return Ok(()) };
        // An outage of the archive must not cost the work so far.
        loop {
            let began = Instant::now();
            let result = file.upload(self.archive).await;
            let is_done = result.is_ok();
            self.end_round(job, began, result.map_err(Into::into)).await;
            if is_done {
                break;
            }
        }
        let run = file.run;
        self.replica.propose(Command::AddRun(NewRun { after, run, merged }.into()).into()).await?;
        tracing::info!(id = run.id, bytes = run.bytes(), "archived a run of old rows");
        // The next round reads the list from a checkpoint. This replica's own upkeep then takes the file.
        self.replica.export().await?;
        sleep(POLL).await;
        Ok(())
    }

    async fn list(&self) {
        loop {
            let (began, runs) = (Instant::now(), self.replica.cold().served());
            let mut result = Ok(());
            for run in runs.iter().filter(|run| run.is_whole()) {
                result = result.and(
                    run.mend_listed(self.archive, |lost| self.report(Job::List, Some(lost))).await,
                );
            }
            drop(runs);
            self.end_round(Job::List, began, result.map_err(Into::into)).await;
            pause_after(began).await;
        }
    }

    async fn read(&self, check_limit: Duration) {
        let mut scrub = Scrub::default();
        loop {
            let due =
                scrub.next(|| self.replica.cold().served(), check_limit / PASSES_PER_LIMIT).await;
            let began = Instant::now();
            let result = match due {
                Ok(Some((run, object))) => {
                    run.mend_read(self.archive, object, |lost| self.report(Job::Read, Some(lost)))
                        .await
                }
                nothing => nothing.map(drop),
            };
            self.end_round(Job::Read, began, result.map_err(Into::into)).await;
        }
    }
}

async fn pause_after(began: Instant) {
    sleep((began.elapsed() * PAUSE_FACTOR).clamp(5 * POLL, LONGEST_PAUSE)).await;
}
