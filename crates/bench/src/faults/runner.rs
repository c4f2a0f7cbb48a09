//! Plays a schedule of faults.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use kestrel_net::{SetupError, Topology};
use kestrel_node::{cluster::Cluster, parent_pipe::ParentPipe};
use kestrel_protocol::Role;
use kestrel_protocol::mandates::Covers;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use super::{
    Event, FaultError, RandomFaults, needs_injector,
    operator::Operator,
    pick::{self, Place, Roster, needs_leader, pick_time},
    process::{Launcher, Process},
    sites,
    strike::Strike,
};
use crate::workload::{Fault, Maintenance, Pick, Sites};

/// How long a fault waits for an election to produce the leader that it is to hit.
const ELECTION_LIMIT: Duration = Duration::from_secs(5);
const LEADER_POLL: Duration = Duration::from_millis(20);

pub struct Setup {
    pub cluster_file: PathBuf,
    pub faults: Vec<Fault>,
    pub sites: Sites,
    /// Played besides `faults`. It needs the fault injector.
    pub random: Option<RandomFaults>,
    /// Random faults take away as many participants as these cover.
    pub mandates: Covers,
    pub maintenance: Vec<Maintenance>,
    pub seed: u64,
    pub kestrel_exe: PathBuf,
    /// The binary for the maintenance's upgrades.
    pub upgrade_to: Option<PathBuf>,
    /// Whether the bench started the cluster, so that restarted nodes must end with it.
    pub owned: bool,
}

pub struct Runner {
    processes: Vec<Arc<Process>>,
    /// One for each process.
    places: Vec<Place>,
    /// In the order in which they pick.
    faults: Vec<Fault>,
    seed: u64,
    operator: Operator,
    is_maintaining: AtomicBool,
}

impl Runner {
    /// Finds the cluster's processes, and checks that it has enough for every fault.
    pub async fn new(setup: Setup) -> Result<Self, FaultError> {
        let wanted = !setup.faults.is_empty()
            || setup.random.is_some()
            || !setup.maintenance.is_empty()
            || setup.sites.count > 1;
        let (processes, places) =
            if wanted { find_processes(&setup).await? } else { Default::default() };
        let roles: Vec<_> = processes.iter().map(|process| process.node.role).collect();
        let mut faults = setup.faults;
        if let Some(random) = setup.random {
            faults.extend(random.schedule(&roles));
            faults.extend(random.absences(&roles, &setup.mandates));
        }
        // Among faults that strike together, `any` must not take the leader from the one that names it.
        faults.sort_by_key(|fault| {
            (pick_time(fault), !matches!(fault.pick, Pick::Leader | Pick::Leaders))
        });
        if needs_injector(&faults) || setup.sites.are_apart() {
            try_join_all(processes.iter().map(|process| process.require_injector())).await?;
        }
        let mut rehearsal = Roster::new(&places, setup.seed);
        for fault in &faults {
            rehearsal.pick(fault, rehearsal.free(fault).first().copied())?;
        }
        let is_maintaining = AtomicBool::new(!setup.maintenance.is_empty());
        let operator = Operator {
            steps: setup.maintenance,
            processes: processes.clone(),
            sites: places.iter().map(|place| place.site.clone()).collect(),
            cluster_file: setup.cluster_file,
            old_exe: setup.kestrel_exe,
            new_exe: setup.upgrade_to,
        };
        operator.check().await?;
        sites::spread(&processes, &places, &setup.sites).await?;
        Ok(Self { processes, places, faults, seed: setup.seed, operator, is_maintaining })
    }

    /// Whether the maintenance has yet to end or fail.
    pub fn is_maintaining(&self) -> bool {
        self.is_maintaining.load(Relaxed)
    }

    /// Plays every fault, and returns when the last is undone. Dropping it stops them where they are.
    pub async fn run(
        &self,
        start: Instant,
        mut report: impl FnMut(Event),
    ) -> Result<(), FaultError> {
        let (events, mut reported) = mpsc::unbounded_channel();
        let (strikes, mut due) = mpsc::unbounded_channel::<Strike>();
        let play = async {
            let mut playing = JoinSet::new();
            loop {
                tokio::select! {
                    Some(strike) = due.recv() => drop(playing.spawn(strike.play())),
                    Some(played) = playing.join_next() => played.expect("a fault does not panic")?,
                    Some(event) = reported.recv() => report(event),
                    else => return Ok(()),
                }
            }
        };
        let steps = self.operator.run(start, events.clone());
        let maintain = async { steps.await.map(|()| self.is_maintaining.store(false, Relaxed)) };
        let played = tokio::try_join!(self.schedule(start, strikes, events), maintain, play);
        self.is_maintaining.store(false, Relaxed);
        played.map(drop)
    }

    /// Ends the nodes that were restarted, or in someone else's cluster leaves every node running.
    /// Fails if one has ended by itself.
    pub async fn finish(&self) -> Result<(), FaultError> {
        join_all(self.processes.iter().map(|process| process.release())).await.into_iter().collect()
    }

    async fn schedule(
        &self,
        start: Instant,
        strikes: mpsc::UnboundedSender<Strike>,
        events: mpsc::UnboundedSender<Event>,
    ) -> Result<(), FaultError> {
        let mut roster = Roster::new(&self.places, self.seed);
        let mut numbers = 0..;
        for together in self.faults.chunk_by(|a, b| pick_time(a) == pick_time(b)) {
            sleep_until(start + pick_time(&together[0])).await;
            let mut picks = Vec::new();
            for fault in together {
                let leader = match fault.pick {
                    Pick::Leaders => Some(self.leader_among_leaders(fault, &roster).await?),
                    _ if needs_leader(fault) => self.leader(fault.role, &roster.free(fault)).await,
                    _ => None,
                };
                picks.push((fault.clone(), roster.pick(fault, leader)?));
            }
            for ((fault, picked), number) in picks.into_iter().zip(&mut numbers) {
                let targets = picked.iter().map(|&index| self.processes[index].clone()).collect();
                let everyone = self.processes.iter().map(|process| process.node.name.clone());
                let (everyone, events) = (everyone.collect(), events.clone());
                let _ = strikes.send(Strike { number, fault, targets, everyone, start, events });
            }
        }
        Ok(())
    }

    /// The log's leader, once the ledger's leader and the lead builder are at its site.
    async fn leader_among_leaders(
        &self,
        fault: &Fault,
        roster: &Roster,
    ) -> Result<usize, FaultError> {
        let deadline = Instant::now() + ELECTION_LIMIT;
        let free = [Role::Log, Role::Ledger, Role::Builder]
            .map(|role| (role, roster.free(&Fault { role, ..fault.clone() })));
        while Instant::now() < deadline {
            let asking = Vec::from_iter(free.iter().map(|(role, free)| self.leader(*role, free)));
            if let [Some(log), Some(ledger), Some(builder)] = join_all(asking).await[..]
                && [ledger, builder].iter().all(|it| self.places[*it].site == self.places[log].site)
            {
                return Ok(log);
            }
            sleep(LEADER_POLL).await;
        }
        Err(FaultError::LeadersApart { at_s: fault.at.as_secs_f64() })
    }

    async fn leader(&self, role: Role, candidates: &[usize]) -> Option<usize> {
        let deadline = Instant::now() + ELECTION_LIMIT;
        loop {
            let ask = |&index: &usize| async move {
                Some((index, self.processes[index].status().await?))
            };
            let statuses: Vec<_> =
                join_all(candidates.iter().map(ask)).await.into_iter().flatten().collect();
            let leader = pick::leader(role, &statuses);
            if leader.is_some() || candidates.is_empty() || Instant::now() >= deadline {
                return leader;
            }
            sleep(LEADER_POLL).await;
        }
    }
}

async fn find_processes(setup: &Setup) -> Result<(Vec<Arc<Process>>, Vec<Place>), FaultError> {
    let cluster = Cluster::read(&setup.cluster_file)?;
    let topology = Topology::read(&cluster.topology)?;
    let places = Vec::from_iter(cluster.nodes.iter().map(|node| Place {
        role: node.role,
        participant: node.participant.clone(),
        site: topology.node(&node.name).map(|listed| listed.site.clone()).unwrap_or_default(),
    }));
    let parent_pipe = setup.owned.then(ParentPipe::new).transpose();
    let parent_pipe = parent_pipe.map_err(SetupError::io(&setup.kestrel_exe))?;
    let launcher = Arc::new(Launcher { kestrel_exe: setup.kestrel_exe.clone(), parent_pipe });
    let http = reqwest::Client::builder().no_proxy().build().expect("a plain HTTP client");
    let find = |node| Process::find(node, launcher.clone(), http.clone());
    let found = stream::iter(cluster.nodes).map(find).buffered(32).map_ok(Arc::new);
    Ok((found.try_collect().await?, places))
}
