//! The history's work in the background. Each job has a thread, so one that waits for the archive
//! holds up no other.

mod merge;
mod retention;
mod scrub;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kestrel_net::threads::yielding;
use parking_lot::{Condvar, Mutex};

use self::{retention::Retention, scrub::Scrub};
use crate::{History, HistoryError, Part, Reach, error::Result, filters::Filtering};

/// The pause of a job that has nothing to do, or has failed.
pub(crate) const ROUND: Duration = Duration::from_millis(if cfg!(test) { 10 } else { 500 });

/// Dropping it stops the jobs and closes the history, after which nothing changes its folder.
pub struct Upkeep {
    history: Arc<History>,
    jobs: Arc<Jobs>,
}

#[derive(Default)]
struct Jobs {
    is_stopped: Mutex<bool>,
    stopped: Condvar,
    /// Why each job last failed.
    problems: Mutex<BTreeMap<&'static str, String>>,
    lost_parts: Mutex<Vec<Arc<Part>>>,
}

impl Upkeep {
    pub fn start(history: Arc<History>) -> Result<Self> {
        // An alert sees a counter rise only from a value that it has seen before.
        metrics::counter!("kestrel_rpc_archive_read_failures_total").increment(0);
        let upkeep = Self { history, jobs: Arc::default() };
        upkeep.spawn("merge", "merge the index", |history, _| history.merge(Reach::Disk))?;
        let mut scrub = Scrub::resume(&upkeep.history);
        upkeep.jobs.report("damage", scrub.damage(&upkeep.history.setup.node));
        upkeep.spawn("scrub", "check its old history", move |history, jobs| {
            let stepped = scrub.step(history);
            jobs.report("damage", scrub.damage(&history.setup.node));
            if history.setup.may_upload {
                *jobs.lost_parts.lock() = scrub.lost_parts(history);
            }
            stepped
        })?;
        let mut filtering = Filtering::default();
        upkeep.spawn("filter", "filter the index", move |history, _| filtering.step(history))?;
        if upkeep.history.storage.remote.is_some() && upkeep.history.setup.may_upload {
            let merge = |history: &History, _: &Jobs| history.merge(Reach::Archive);
            upkeep.spawn("merge-archived", "merge the index", merge)?;
            let mut retention = Retention::default();
            let retain = move |history: &History, _: &Jobs| retention.step(history);
            upkeep.spawn("retention", "archive its history, so its disk keeps growing", retain)?;
            let drop_old = |history: &History, _: &Jobs| retention::drop_old(history);
            upkeep.spawn("drop", "drop its old history, so its disk keeps growing", drop_old)?;
        }
        Ok(upkeep)
    }

    /// Runs `step` again and again, each time after the pause that it asks for.
    fn spawn(
        &self,
        name: &'static str,
        aim: &'static str,
        mut step: impl FnMut(&History, &Jobs) -> Result<Duration> + Send + 'static,
    ) -> Result<()> {
        let (history, jobs, yield_to_others) =
            (self.history.clone(), self.jobs.clone(), yielding());
        jobs.report(name, None);
        let run = move || {
            yield_to_others();
            loop {
                let stepped = step(&history, &jobs);
                let problem =
                    stepped.as_ref().err().filter(|it| !matches!(it, HistoryError::Closed));
                jobs.report(
                    name,
                    problem.map(|it| format!("{} cannot {aim}: {it}", history.setup.node)),
                );
                let mut is_stopped = jobs.is_stopped.lock();
                jobs.stopped.wait_while_for(&mut is_stopped, |it| !*it, stepped.unwrap_or(ROUND));
                if *is_stopped {
                    return;
                }
            }
        };
        std::thread::Builder::new().name(name.into()).spawn(run)?;
        Ok(())
    }

    /// What is wrong with the archive or the history, for the operator.
    pub fn problem(&self) -> Option<String> {
        let problems = Vec::from_iter(self.jobs.problems.lock().values().cloned());
        (!problems.is_empty()).then(|| problems.join("; "))
    }

    /// The parts that have an object with no good copy, and so need a [`Rebuild`](crate::Rebuild).
    pub fn lost_parts(&self) -> Vec<Arc<Part>> {
        self.jobs.lost_parts.lock().clone()
    }

    /// Whether the scrub knows of an object that has no good copy.
    pub fn has_found_damage(&self) -> bool {
        self.jobs.problems.lock().contains_key("damage")
    }
}

impl Jobs {
    fn report(&self, job: &'static str, problem: Option<String>) {
        let is_failing = u8::from(problem.is_some());
        metrics::gauge!("kestrel_rpc_history_failing", "task" => job).set(is_failing);
        let mut problems = self.problems.lock();
        match problem {
            None => drop(problems.remove(job)),
            Some(problem) if problems.insert(job, problem.clone()).is_none() => {
                tracing::warn!("{problem}");
            }
            Some(_) => {}
        }
    }
}

impl Drop for Upkeep {
    fn drop(&mut self) {
        *self.jobs.is_stopped.lock() = true;
        self.jobs.stopped.notify_all();
        self.history.changes.lock().is_closed = true;
    }
}
