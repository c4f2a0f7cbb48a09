//! Plays a workload's maintenance as the runbook has it: wait until some nodes can be stopped, drain
//! them, and start them again, perhaps with another binary.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::future::{join_all, try_join_all};
use kestrel_node::{
    cluster::ClusterNode, minimum_version, stopping::Obstacles, survey::NodeReport,
};
use kestrel_protocol::Role;
use tokio::{
    process::Command,
    sync::mpsc,
    time::{Instant, sleep, sleep_until},
};

use super::{
    Event, FaultError,
    process::{Disk, Process},
};
use crate::workload::{Maintenance, Task, Turns};

/// How long a step waits for nodes to be ready, or for an activation to succeed.
const WAIT_LIMIT: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(250);
const PROMISE_POLL: Duration = Duration::from_millis(1);

pub struct Operator {
    pub steps: Vec<Maintenance>,
    pub processes: Vec<Arc<Process>>,
    /// One for each process.
    pub sites: Vec<String>,
    pub cluster_file: PathBuf,
    /// The binary that the cluster started with, and the one to upgrade to.
    pub old_exe: PathBuf,
    pub new_exe: Option<PathBuf>,
}

impl Operator {
    /// Refuses, before any load, a step that could never be taken.
    pub async fn check(&self) -> Result<(), FaultError> {
        for step in &self.steps {
            if step.task == Task::Upgrade {
                let exe = self.new_exe.as_ref().ok_or(FaultError::NoUpgrade)?;
                run(exe, &["--version".as_ref()]).await.map_err(FaultError::Maintenance)?;
            }
            let reports = reports(&self.processes).await;
            for turn in self.turns(step) {
                let would_lack = obstacles(&reports, &turn).would_lack;
                if !would_lack.is_empty() {
                    let (names, lacks) = (names(&turn).join(", "), would_lack.join("; "));
                    let why = format!("without {names}, the chain would lack {lacks}");
                    return Err(FaultError::Maintenance(why));
                }
            }
        }
        Ok(())
    }

    pub async fn run(
        &self,
        start: Instant,
        events: mpsc::UnboundedSender<Event>,
    ) -> Result<(), FaultError> {
        for step in &self.steps {
            sleep_until(start + step.at).await;
            let announce = |nodes: &[&Process], undone| {
                let (at_s, action) = (start.elapsed().as_secs_f64(), step.task.to_string());
                let _ = events.send(Event { at_s, action, nodes: names(nodes), undone });
            };
            if step.task == Task::Activate {
                self.activate(step.kills_leaders, announce).await?;
            }
            for turn in self.turns(step) {
                self.until(|reports| obstacles(reports, &turn).waiting_for).await?;
                announce(&turn, false);
                self.restart(step, &turn).await?;
                let waits = |it: &&NodeReport| !it.is_ready() && names(&turn).contains(&it.name);
                let to_be_ready = |it: &NodeReport| format!("{} to be ready", it.name);
                self.until(|reports| reports.iter().filter(waits).map(to_be_ready).collect())
                    .await?;
                announce(&turn, true);
            }
        }
        Ok(())
    }

    fn turns(&self, step: &Maintenance) -> Vec<Vec<&Process>> {
        if step.task == Task::Activate {
            return Vec::new();
        }
        let placed = self.processes.iter().zip(&self.sites);
        let picked = placed.filter(|(it, _)| step.roles.contains(&it.node.role));
        let numbers = turn_numbers(picked.clone().map(|(it, site)| (&it.node, site)), step.turns);
        let mut turns = BTreeMap::<_, Vec<_>>::new();
        for ((process, _), number) in picked.zip(numbers) {
            turns.entry(number).or_default().push(&**process);
        }
        let count = (turns.len() as f64 * step.share).ceil() as usize;
        turns.into_values().take(count).collect()
    }

    async fn restart(&self, step: &Maintenance, turn: &[&Process]) -> Result<(), FaultError> {
        try_join_all(turn.iter().map(|process| process.drain())).await?;
        sleep(step.down).await;
        let exe = match step.task {
            Task::Upgrade => self.new_exe.as_ref(),
            Task::RollBack => Some(&self.old_exe),
            Task::Restart | Task::Activate => None,
        };
        for process in turn {
            if let Some(exe) = exe {
                process.install(exe).await;
            }
            process.restart(Disk::Own).await?;
        }
        Ok(())
    }

    /// Repeats the command until it succeeds, as the operator is told to.
    async fn activate(
        &self,
        kills_leaders: bool,
        announce: impl Fn(&[&Process], bool),
    ) -> Result<(), FaultError> {
        let reports = reports(&self.processes).await;
        let leaders = self.processes.iter().zip(&reports).filter(|(_, it)| it.leads());
        let killed = Vec::from_iter(leaders.filter(|_| kills_leaders).map(|(it, _)| &**it));
        let exe = self.new_exe.as_ref().unwrap_or(&self.old_exe);
        let words = ["operator", "activate", "--cluster"].map(Path::new);
        let arguments = [&words[..], &[&self.cluster_file]].concat();
        let (deadline, before) = (Instant::now() + WAIT_LIMIT, self.promises());
        announce(&killed, false);
        if !killed.is_empty() {
            let promised = async {
                while self.promises() == before {
                    sleep(PROMISE_POLL).await;
                }
            };
            let mut first = Box::pin(run(exe, &arguments));
            tokio::select! { _ = &mut first => {}, () = promised => {} }
            try_join_all(killed.iter().map(|process| process.kill())).await?;
            try_join_all(killed.iter().map(|process| process.restart(Disk::Own))).await?;
        }
        while let Err(why) = run(exe, &arguments).await {
            if Instant::now() >= deadline {
                return Err(FaultError::Maintenance(why));
            }
            sleep(POLL).await;
        }
        announce(&killed, true);
        Ok(())
    }

    /// What each replica has promised to support, which changes in the middle of an activation.
    fn promises(&self) -> Vec<Option<Vec<u8>>> {
        let replicas = self.processes.iter().filter(|it| it.node.role == Role::Log);
        let files = replicas.map(|process| process.node.data_dir.join(minimum_version::FILE));
        files.map(|file| std::fs::read(file).ok()).collect()
    }

    /// Returns once nothing is left to wait for.
    async fn until(
        &self,
        waiting_for: impl Fn(&[NodeReport]) -> Vec<String>,
    ) -> Result<(), FaultError> {
        let deadline = Instant::now() + WAIT_LIMIT;
        loop {
            match waiting_for(&reports(&self.processes).await).join("; ") {
                left if left.is_empty() => return Ok(()),
                left if Instant::now() >= deadline => {
                    return Err(FaultError::Maintenance(format!("it waited in vain for {left}")));
                }
                _ => sleep(POLL).await,
            }
        }
    }
}

async fn reports(processes: &[Arc<Process>]) -> Vec<NodeReport> {
    let statuses = join_all(processes.iter().map(|process| process.status())).await;
    let nodes = processes.iter().map(|process| &process.node);
    Vec::from_iter(nodes.zip(statuses).map(|(node, status)| {
        NodeReport::new(&node.name, node.role, node.participant.as_deref(), status)
    }))
}

fn names(processes: &[&Process]) -> Vec<String> {
    processes.iter().map(|process| process.node.name.clone()).collect()
}

fn obstacles(reports: &[NodeReport], turn: &[&Process]) -> Obstacles {
    Obstacles::find(reports, &names(turn).into_iter().collect(), &BTreeSet::new(), &[])
}

/// The turn of each node. A count of turns keeps apart the nodes that stand in for each other.
fn turn_numbers<'a>(
    nodes: impl Iterator<Item = (&'a ClusterNode, &'a String)>,
    turns: Turns,
) -> Vec<usize> {
    let (mut firsts, mut next) = (BTreeMap::new(), BTreeMap::new());
    let number = |(place, (node, site)): (usize, (&'a ClusterNode, _))| match turns {
        Turns::Node => place,
        Turns::Host => *firsts.entry(&node.host).or_insert(place),
        Turns::Site => *firsts.entry(site).or_insert(place),
        Turns::Count(count) => {
            let first = if node.participant.is_some() { place } else { 0 };
            let next = next.entry((node.role, &node.participant)).or_insert(first);
            std::mem::replace(next, *next + 1) % count as usize
        }
    };
    nodes.enumerate().map(number).collect()
}

/// Runs a command to its end. The error is what it said.
async fn run(exe: &Path, arguments: &[&Path]) -> Result<(), String> {
    let output = Command::new(exe).args(arguments).kill_on_drop(true).output().await;
    let output = output.map_err(|error| format!("cannot run {}: {error}", exe.display()))?;
    let said = || String::from_utf8_lossy(&output.stderr).trim().to_owned();
    output.status.success().then_some(()).ok_or_else(said)
}
