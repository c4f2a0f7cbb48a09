//! A group of replica processes, the faults done to it, and a record of what it acknowledged.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use kestrel_faults::{Control, Fault, Syncs};
use kestrel_net::{
    CallError, Net,
    files::{self, Access},
};
use kestrel_node::{
    Secrets,
    config::Config,
    testing::{TestCluster, empty_genesis},
};
use kestrel_protocol::Role;
use kestrel_raft::{
    BackupId, Identity,
    admin::{self, Bootstrap},
};
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::member::{CONFIG_VARIABLE, List, Look, Put, Seen, arrived, control};

/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(90);
pub const ATTEMPT: Duration = Duration::from_secs(5);

pub fn name(member: usize) -> String {
    format!("log-{member}")
}

/// Polls until `check` gives a value.
pub async fn eventually<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match check().await {
                Some(value) => return value,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(PATIENCE, poll).await.unwrap_or_else(|_| panic!("waited in vain for {what}"))
}

#[derive(Clone)]
pub struct Client {
    pub net: Net,
    next_id: Arc<AtomicU64>,
    /// The one member that commands go to, if any.
    aim: Arc<Mutex<Option<String>>>,
    /// Every acknowledged ID's place.
    pub acknowledged: Arc<Mutex<BTreeMap<u64, u64>>>,
}

impl Client {
    fn new_put(&self, bytes: usize) -> Put {
        let mut padding = vec![0; bytes];
        rand::fill(&mut padding[..]);
        Put { id: self.next_id.fetch_add(1, Ordering::Relaxed), padding: padding.into() }
    }

    pub fn aim_at(&self, member: usize) {
        *self.aim.lock() = Some(name(member));
    }

    /// One attempt through one member.
    pub async fn try_put(&self, member: usize, limit: Duration) -> Result<(), CallError> {
        let put = self.new_put(100);
        let place = self.net.peer(&name(member)).call(&put, limit).await?;
        self.acknowledged.lock().insert(put.id, place);
        Ok(())
    }

    /// Has `count` new IDs acknowledged, through whichever members answer.
    pub async fn put(&self, count: usize, bytes: usize) {
        let one = async |_| {
            let (put, aim) = (self.new_put(bytes), self.aim.lock().clone());
            let place = match aim {
                Some(member) => self.put_through(&member, &put).await,
                None => self.net.group(Role::Log).call(&put, PATIENCE).await,
            };
            self.acknowledged.lock().insert(put.id, place.expect("the group takes a command"));
        };
        stream::iter(0..count).for_each_concurrent(32, one).await;
    }

    /// A member tries for only a few seconds, which an election on a busy machine can outlast.
    async fn put_through(&self, member: &str, put: &Put) -> Result<u64, CallError> {
        let (peer, started) = (self.net.peer(member), Instant::now());
        loop {
            match peer.call(put, PATIENCE).await {
                Err(_) if started.elapsed() < PATIENCE => sleep(Duration::from_millis(20)).await,
                answer => return answer,
            }
        }
    }

    pub async fn look(&self, member: usize) -> Option<Seen> {
        self.net.peer(&name(member)).call(&Look, Duration::from_millis(500)).await.ok()
    }

    /// Reads from one member, and checks that it shows all that was acknowledged before.
    pub async fn try_read(&self, member: usize) -> Result<Vec<u64>, CallError> {
        let before = self.acknowledged.lock().clone();
        let ids = self.net.peer(&name(member)).call(&List, ATTEMPT).await?;
        for (id, place) in before {
            assert_eq!(ids.get(place as usize), Some(&id), "log-{member} lost place {place}");
        }
        Ok(ids)
    }
}

pub struct Group {
    pub client: Client,
    pub cluster: TestCluster,
    processes: BTreeMap<usize, Child>,
    dir: TempDir,
}

impl Group {
    /// Lays out `size` members, and starts none.
    pub fn lay_out(size: usize) -> Self {
        let dir = TempDir::new().unwrap();
        let names: Vec<_> = (0..size).map(name).collect();
        let nodes: Vec<_> = names.iter().map(|name| (name.as_str(), Role::Log)).collect();
        let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &nodes);
        for name in &names {
            let text = toml::to_string(&cluster.config(name, Secrets::default())).unwrap();
            files::write(&dir.path().join(format!("{name}.toml")), text.as_bytes(), Access::Owner)
                .unwrap();
        }
        let net = cluster.client("test", Role::Operator);
        let client = Client {
            net,
            next_id: Arc::default(),
            aim: Arc::default(),
            acknowledged: Arc::default(),
        };
        Self { client, cluster, processes: BTreeMap::new(), dir }
    }

    /// Starts `size` members and waits until all have joined.
    pub async fn of(size: usize) -> Self {
        let mut group = Self::lay_out(size);
        (0..size).for_each(|member| group.start(member));
        group.bootstrap(0, Identity::random(), None).await;
        group.verify().await;
        group
    }

    /// Makes a running member the group's first.
    pub async fn bootstrap(&self, member: usize, identity: Identity, from: Option<BackupId>) {
        let order = Bootstrap { identity, from };
        let operator = self.cluster.client("operator", Role::Operator);
        admin::bootstrap(&operator, &name(member), &order).await.unwrap();
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn config(&self, member: usize) -> Config {
        Config::read(&self.file(&format!("{}.toml", name(member)))).unwrap()
    }

    pub fn data(&self, member: usize) -> PathBuf {
        self.config(member).data_dir
    }

    pub fn start(&mut self, member: usize) {
        self.start_after(member, ":");
    }

    /// Starts a member with a topology of its own, in which another has this one's address.
    pub fn start_without_a_way_to(&mut self, member: usize, other: usize) {
        let mut wrong = self.cluster.topology.clone();
        wrong.nodes[other].address = wrong.nodes[member].address.clone();
        self.start_with_topology(member, &wrong);
    }

    pub fn start_with_topology(&mut self, member: usize, own: &kestrel_net::Topology) {
        let topology = self.file(&format!("topology-{member}.json"));
        files::write_json(&topology, own, Access::Everyone).unwrap();
        let config = toml::to_string(&Config { topology, ..self.config(member) }).unwrap();
        fs::write(self.file(&format!("{}.toml", name(member))), config).unwrap();
        self.start(member);
    }

    /// Starts a member from a shell that first runs `setup`.
    pub fn start_after(&mut self, member: usize, setup: &str) {
        let output = self.file(&format!("{}.out", name(member)));
        let output = File::options().create(true).append(true).open(output).unwrap();
        let child = Command::new("sh")
            .args(["-c", &format!("{setup}; exec \"$0\" member::process --ignored --nocapture")])
            .arg(std::env::current_exe().unwrap())
            .env(CONFIG_VARIABLE, self.file(&format!("{}.toml", name(member))))
            .stdin(Stdio::piped())
            .stdout(output.try_clone().unwrap())
            .stderr(output)
            .spawn();
        assert!(self.processes.insert(member, child.unwrap()).is_none());
    }

    pub fn kill(&mut self, member: usize) {
        let mut child = self.processes.remove(&member).unwrap();
        child.kill().unwrap();
        child.wait().unwrap();
    }

    pub fn signal(&self, member: usize, signal: &str) {
        let kill = format!("kill -s {signal} {}", self.processes[&member].id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    }

    /// Leaves a member too few file descriptors to serve a copy, until the result is called.
    pub fn bar_from_serving(&self, member: usize) -> impl FnOnce() + use<> {
        let id = self.processes[&member].id();
        let set_limit = move |soft: u64| {
            let options = [format!("--pid={id}"), format!("--nofile={soft}:")];
            assert!(Command::new("prlimit").args(options).status().unwrap().success());
        };
        let is_free = |number: &u64| !Path::new(&format!("/proc/{id}/fd/{number}")).is_symlink();
        set_limit((0..).filter(is_free).nth(20).unwrap());
        move || set_limit(getrlimit(Resource::RLIMIT_NOFILE).unwrap().0)
    }

    fn control(&self, member: usize) -> Control {
        control(self.dir.path(), &name(member))
    }

    /// Puts a member under a fault, through its restarts too, until [`Group::heal`].
    pub fn inject(&self, member: usize, fault: Fault) {
        self.inject_as("fault", member, &fault);
    }

    /// Under another label, the fault outlasts [`Group::heal`].
    pub fn inject_as(&self, label: &str, member: usize, fault: &Fault) {
        self.control(member).add(label, fault).unwrap();
        self.apply(member);
    }

    pub fn heal(&self, member: usize) {
        self.control(member).remove("fault").unwrap();
        self.apply(member);
    }

    fn apply(&self, member: usize) {
        let control = self.control(member);
        let apply = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            // A paused member reads its faults when it wakes.
            runtime.block_on(async { timeout(ATTEMPT, control.apply()).await.unwrap_or(Ok(false)) })
        };
        std::thread::spawn(apply).join().unwrap().unwrap();
    }

    /// Cuts a member off from the other members. The client still reaches it.
    pub fn cut_off(&self, member: usize) {
        self.inject(member, Fault::cut(self.cluster.topology.nodes.iter().map(|node| &node.name)));
    }

    /// Kills a member if it is running, and drops all that it had not synced.
    pub fn cut_power(&mut self, member: usize) {
        if self.processes.contains_key(&member) {
            self.kill(member);
        }
        self.control(member).cut_power().unwrap();
    }

    /// The same for a folder that is about to be moved, which the member's next start would miss.
    pub fn cut_power_at_once(&mut self, member: usize) {
        self.cut_power(member);
        self.control(member).drop_unsynced(&self.data(member)).unwrap();
    }

    /// Starts a member that needs a copy, and cuts it off when it has part of one. There are more
    /// files than streams, so some have not been asked for by then.
    pub async fn start_and_cut_off_midway(&mut self, member: usize) {
        let only = Syncs { path: ".partial".into(), after: 1 };
        self.control(member).add("midway", &Fault::StuckSync { only }).unwrap();
        self.start(member);
        let data = self.data(member);
        eventually("part of a copy", async || arrived(&data).pop()).await;
        self.cut_off(member);
        self.control(member).remove("midway").unwrap();
        self.apply(member);
    }

    pub fn wipe(&self, member: usize) {
        fs::remove_dir_all(self.data(member)).unwrap();
    }

    pub fn output(&self, member: usize) -> String {
        fs::read_to_string(self.file(&format!("{}.out", name(member)))).unwrap_or_default()
    }

    pub fn has_stopped(&mut self, member: usize) -> bool {
        self.processes.get_mut(&member).unwrap().try_wait().unwrap().is_some()
    }

    /// Waits for a member to stop by itself, and returns all that it has printed.
    pub async fn stopped(&mut self, member: usize) -> String {
        let child = self.processes.get_mut(&member).unwrap();
        let status = eventually("a member to stop", async || child.try_wait().unwrap()).await;
        assert_eq!(status.code(), Some(1));
        self.processes.remove(&member);
        self.output(member)
    }

    /// One of a member's counters, or 0 if it does not answer.
    pub async fn counter(&self, member: usize, counter: &str) -> u64 {
        let url = format!("{}/metrics", self.cluster.topology.nodes[member].ops);
        let metrics = async { reqwest::get(url).await?.text().await }.await.unwrap_or_default();
        let value =
            metrics.lines().find_map(|line| line.strip_prefix(counter)?.trim().parse().ok());
        value.unwrap_or(0)
    }

    pub fn running(&self) -> Vec<usize> {
        self.processes.keys().copied().collect()
    }

    pub async fn leader(&self) -> usize {
        let find = async || {
            for member in self.running() {
                if self.client.look(member).await.is_some_and(|seen| seen.leading) {
                    return Some(member);
                }
            }
            None
        };
        eventually("a leader", find).await
    }

    /// The leader, and the other running members.
    pub async fn roles(&self) -> (usize, Vec<usize>) {
        let leader = self.leader().await;
        (leader, self.running().into_iter().filter(|member| *member != leader).collect())
    }

    /// Checks that every running member comes to serve all that was acknowledged, in one order.
    pub async fn verify(&self) {
        let mut previous = Vec::new();
        for member in self.running() {
            let read = async || self.client.try_read(member).await.ok();
            let ids = eventually(&format!("log-{member} to answer"), read).await;
            assert!(ids.starts_with(&previous), "log-{member} has another history");
            previous = ids;
        }
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        for member in self.running() {
            self.kill(member);
        }
        if std::thread::panicking() {
            for member in 0..self.cluster.topology.nodes.len() {
                let output = self.output(member);
                let lines: Vec<_> = output.lines().collect();
                println!(
                    "--- log-{member}\n{}",
                    lines[lines.len().saturating_sub(40)..].join("\n")
                );
            }
        }
    }
}

pub fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-R").arg(from).arg(to).status().unwrap().success());
}
