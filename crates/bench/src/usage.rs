//! What the cluster spent: CPU and memory from `/metrics`, and wasted work from the rpc nodes.
//!
//! Nodes count from their own start, and faults restart them, so they are read all through a run.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use alloy_primitives::U64;
use futures::StreamExt;
use kestrel_node::cluster::ClusterNode;
use kestrel_protocol::Role;
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use serde::Deserialize;
use serde_json::json;

use crate::{
    client::Api,
    machine::Machine,
    report::{Sample, Usage},
    samples::{disk_mib_by_role, pss_mib_by_role},
};

/// The name under which this process is listed beside the roles.
const GENERATOR: &str = "generator";
pub const TIMEOUT: Duration = Duration::from_secs(1);
pub const AT_ONCE: usize = 32;
/// Rounds are spaced so that a large cluster sees no more requests than this.
const NODES_PER_S: u32 = 100;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);

/// The growth of a counter that goes back to zero when its process restarts.
#[derive(Clone, Copy, Default)]
struct Growth {
    last: Option<f64>,
    total: f64,
    restarted: bool,
}

impl Growth {
    fn observe(&mut self, value: f64) {
        let last = self.last.replace(value).unwrap_or(value);
        self.restarted |= value < last;
        self.total += if value < last { value } else { value - last };
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Pipeline {
    blocks_discarded: U64,
    proofs_ordered: U64,
}

pub struct Meter {
    api: Api,
    cpu: Vec<Growth>,
    /// Each node's wrong predictions, and the records that it ran again.
    rewinds: Vec<[Growth; 2]>,
    is_reference: Vec<bool>,
    /// The first and the highest term seen in each group.
    terms: BTreeMap<String, (u64, u64)>,
    own_cpu_before: f64,
    peak_rss_mib: BTreeMap<String, f64>,
    largest_rss_mib: BTreeMap<String, f64>,
    /// When each node's process started, as of the last round that found it ready.
    ready_since: Vec<Option<f64>>,
    slowest_restart_s: BTreeMap<String, f64>,
    restarted: BTreeSet<String>,
    /// When the first round was read, which is just before time 0.
    started: Instant,
    samples: Vec<Sample>,
    /// Blocks discarded and proofs started, as each rpc node counts them.
    work: Vec<[Growth; 2]>,
}

impl Meter {
    pub fn new(api: Api) -> Self {
        let cpu = vec![Growth::default(); api.cluster.nodes.len()];
        let work = vec![Default::default(); api.rpc.count()];
        Self {
            api,
            rewinds: vec![Default::default(); cpu.len()],
            is_reference: vec![false; cpu.len()],
            ready_since: vec![None; cpu.len()],
            slowest_restart_s: BTreeMap::new(),
            restarted: BTreeSet::new(),
            terms: BTreeMap::new(),
            cpu,
            own_cpu_before: own_cpu_seconds(),
            peak_rss_mib: BTreeMap::new(),
            largest_rss_mib: BTreeMap::new(),
            started: Instant::now(),
            samples: Vec::new(),
            work,
        }
    }

    /// Reads round after round, until it is dropped.
    pub async fn watch(&mut self) {
        let gap = Duration::from_secs(1) * (self.cpu.len() as u32).div_ceil(NODES_PER_S).max(1);
        loop {
            tokio::time::sleep(gap).await;
            self.read().await;
        }
    }

    pub async fn read(&mut self) {
        let nodes = &self.api.cluster.nodes;
        let scrapes: Vec<_> = nodes.iter().map(|node| scrape(&self.api, node)).collect();
        let scraped: Vec<_> = futures::stream::iter(scrapes).buffered(AT_ONCE).collect().await;
        let mut rss_mib = BTreeMap::<String, f64>::new();
        for (index, (node, scraped)) in nodes.iter().zip(scraped).enumerate() {
            let Some(Scraped {
                cpu_seconds,
                mib,
                started_s,
                age_s,
                is_ready,
                is_reference,
                term,
                rewinds,
            }) = scraped
            else {
                continue;
            };
            let role = node.role.to_string();
            if let Some(term) = term {
                // A replica that restarts on an old disk shows an earlier term.
                let (_, highest) = self.terms.entry(role.clone()).or_insert((term, term));
                *highest = term.max(*highest);
            }
            self.cpu[index].observe(cpu_seconds);
            if node.role == Role::Builder {
                self.rewinds[index].iter_mut().zip(rewinds).for_each(|(it, now)| it.observe(now));
            }
            self.is_reference[index] = is_reference;
            *rss_mib.entry(role.clone()).or_default() += mib;
            raise(&mut self.largest_rss_mib, &role, mib.round());
            let since = &mut self.ready_since[index];
            if since.is_some_and(|since| since != started_s) {
                raise(&mut self.slowest_restart_s, &role, age_s);
                self.restarted.insert(node.name.clone());
            }
            *since = Some(started_s).filter(|_| is_ready).or(*since);
        }
        let at = self.started.elapsed();
        if at >= SAMPLE_INTERVAL * self.samples.len() as u32 {
            let (nodes, rss_mib_by_role) = (nodes.clone(), rss_mib.clone());
            let disk_mib_by_role = kestrel_net::blocking(move || disk_mib_by_role(&nodes)).await;
            let (at_s, pss_mib_by_role) = (at.as_secs_f64(), pss_mib_by_role(&self.api).await);
            self.samples.push(Sample { at_s, rss_mib_by_role, pss_mib_by_role, disk_mib_by_role });
        }
        for (role, now) in rss_mib {
            raise(&mut self.peak_rss_mib, &role, now.round());
        }

        let asks: Vec<_> = (0..self.work.len()).map(|node| pipeline(&self.api, node)).collect();
        let pipelines: Vec<_> = futures::stream::iter(asks).buffered(AT_ONCE).collect().await;
        for ([discarded, proofs], pipeline) in self.work.iter_mut().zip(pipelines) {
            if let Some(pipeline) = pipeline {
                discarded.observe(pipeline.blocks_discarded.into());
                proofs.observe(pipeline.proofs_ordered.into());
            }
        }
    }

    pub fn usage(mut self) -> Usage {
        let mut cpu_seconds_by_role = BTreeMap::new();
        if let Ok(own) = getrusage(UsageWho::RUSAGE_SELF) {
            let rss_unit = if cfg!(target_os = "macos") { 1 << 20 } else { 1 << 10 };
            self.peak_rss_mib.insert(GENERATOR.into(), (own.max_rss() / rss_unit) as f64);
            cpu_seconds_by_role.insert(GENERATOR.into(), own_cpu_seconds() - self.own_cpu_before);
        }
        for (node, cpu) in self.api.cluster.nodes.iter().zip(&self.cpu) {
            *cpu_seconds_by_role.entry(node.role.to_string()).or_default() += cpu.total;
        }
        // Every rpc node counts the same events, but one that restarted has missed or replayed some.
        let most = |counter: usize| {
            let counts = self.work.iter().map(|work| work[counter]);
            counts.map(|count| (!count.restarted, count.total as u64)).max().map(|(_, total)| total)
        };
        let mut participants = BTreeMap::new();
        for (node, is_reference) in self.api.cluster.nodes.iter().zip(&self.is_reference) {
            if let Some(name) = &node.participant {
                *participants.entry(name.clone()).or_insert(true) &= is_reference;
            }
        }
        participants.retain(|_, are_all_reference| *are_all_reference);
        let mut peak_pss_mib_by_role = BTreeMap::new();
        for (role, mib) in self.samples.iter().flat_map(|sample| &sample.pss_mib_by_role) {
            raise(&mut peak_pss_mib_by_role, role, mib.round());
        }
        let summed = |counter: usize| self.rewinds.iter().map(|it| it[counter].total as u64).sum();
        Usage {
            wrong_predictions: summed(0),
            records_rewound: summed(1),
            machine: Machine::this(),
            peak_pss_mib_by_role,
            processes: self.cpu.len(),
            reference_participants: participants.into_keys().collect(),
            blocks_discarded: most(0).unwrap_or(0),
            proofs_started: most(1).unwrap_or(0),
            elections: self
                .terms
                .into_iter()
                .map(|(group, (first, last))| (group, last - first))
                .collect(),
            peak_rss_mib_by_role: self.peak_rss_mib,
            largest_rss_mib_by_role: self.largest_rss_mib,
            cpu_seconds_by_role,
            slowest_restart_s_by_role: self.slowest_restart_s,
            restarted: self.restarted,
            samples: self.samples,
        }
    }
}

fn own_cpu_seconds() -> f64 {
    let micros =
        |own: nix::sys::resource::Usage| (own.user_time() + own.system_time()).num_microseconds();
    getrusage(UsageWho::RUSAGE_SELF).map_or(0, micros) as f64 / 1e6
}

fn raise(most: &mut BTreeMap<String, f64>, role: &str, value: f64) {
    let most = most.entry(role.to_owned()).or_default();
    *most = most.max(value);
}

struct Scraped {
    cpu_seconds: f64,
    mib: f64,
    /// Unix time, in whole seconds.
    started_s: f64,
    age_s: f64,
    is_ready: bool,
    /// Whether it is a reference verifier.
    is_reference: bool,
    /// A replica's.
    term: Option<u64>,
    rewinds: [f64; 2],
}

async fn scrape(api: &Api, node: &ClusterNode) -> Option<Scraped> {
    let request = api.http.get(format!("{}/metrics", node.ops)).timeout(TIMEOUT);
    let text = request.send().await.ok()?.text().await.ok()?;
    let value =
        |name: &str| text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
    let started_s: f64 = value("process_start_time_seconds ").unwrap_or_default();
    Some(Scraped {
        cpu_seconds: value("process_cpu_seconds_total ")?,
        mib: value("process_resident_memory_bytes ")? / f64::from(1 << 20),
        started_s,
        age_s: kestrel_net::unix_ms().saturating_sub(started_s as u64 * 1000) as f64 / 1e3,
        is_ready: value("kestrel_ready ") == Some(1.0),
        is_reference: value("kestrel_verifier_reference ") == Some(1.0),
        term: value("kestrel_raft_term ").map(|term| term as u64),
        rewinds: ["kestrel_wrong_predictions_total ", "kestrel_records_rewound_total "]
            .map(|name| value(name).unwrap_or_default()),
    })
}

async fn pipeline(api: &Api, node: usize) -> Option<Pipeline> {
    api.rpc.ask(node, None, ("kestrel_getPipeline", &[json!([])]), TIMEOUT).await.ok()?.pop()?
}
