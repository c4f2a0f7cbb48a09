//! One node's process: stopping it, freezing it, and starting it again.

use std::{
    collections::BTreeSet,
    fs::File,
    io,
    path::{Path, PathBuf},
    process::Stdio,
    sync::Arc,
    time::{Duration, SystemTime},
};

use kestrel_faults::{Control, Fault};
use kestrel_node::{Status, cluster::ClusterNode, config::Config, parent_pipe::ParentPipe};
use nix::{
    errno::Errno,
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tokio::{
    process::{Child, Command},
    sync::Mutex,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{FaultError, disk};

const STATUS_LIMIT: Duration = Duration::from_secs(2);
const INJECTOR_LIMIT: Duration = Duration::from_millis(200);
/// How long a killed process may take to let go of its data folder.
const EXIT_LIMIT: Duration = Duration::from_secs(30);
/// Twice a node's default limit for its drain.
const DRAIN_LIMIT: Duration = Duration::from_secs(120);
/// Covers the time that a signal takes to reach every thread.
const MOMENT: Duration = Duration::from_millis(5);
/// Covers the coarseness of file times.
const FILE_TIME_SLACK: Duration = Duration::from_secs(2);

/// How a node is started again.
pub struct Launcher {
    pub kestrel_exe: PathBuf,
    /// Ends it with the bench. In someone else's cluster there is none, and the node stays.
    pub parent_pipe: Option<ParentPipe>,
}

impl Launcher {
    fn spawn(&self, node: &ClusterNode, installed: Option<&Path>) -> io::Result<Child> {
        let exe = installed.unwrap_or(&self.kestrel_exe);
        if let Some(parent_pipe) = &self.parent_pipe {
            return parent_pipe.spawn(exe, "node", node);
        }
        Command::new(exe)
            .args(["node", "--config"])
            .arg(&node.config)
            .stdout(Stdio::null())
            .stderr(File::options().create(true).append(true).open(node.log_file())?)
            .process_group(0)
            .spawn()
    }
}

/// What a stopped node finds in its data folder when it starts again.
pub enum Disk {
    Own,
    /// Only what it had synced.
    Synced,
    Empty,
    Copy(PathBuf),
}

pub struct Process {
    pub node: ClusterNode,
    control: Control,
    launcher: Arc<Launcher>,
    http: reqwest::Client,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    running: Option<Running>,
    /// The faults that keep it dead, and frozen.
    kills: u32,
    pauses: u32,
    /// The faults under which it may stop by itself.
    excuses: u32,
    /// The names of the faults that its injector has.
    injected: BTreeSet<String>,
    /// The binary that an upgrade has put in place of the launcher's.
    installed: Option<PathBuf>,
}

enum Running {
    /// Started by whatever started the cluster.
    Found(Pid),
    Restarted(Child),
}

impl Process {
    /// Finds the running node. Its process ID comes from the node itself, so a stale
    /// cluster file cannot aim a signal at a stranger.
    pub async fn find(
        node: ClusterNode,
        launcher: Arc<Launcher>,
        http: reqwest::Client,
    ) -> Result<Self, FaultError> {
        if !Config::read(&node.config)?.ops_listen.ip().is_loopback() {
            return Err(FaultError::NotLocal(node.name));
        }
        let control = Control::beside(&node.config);
        let mut process = Self { node, control, launcher, http, state: Mutex::default() };
        let status = process.status().await.filter(|_| disk::in_use(&process.node.data_dir));
        let status = status.ok_or_else(|| FaultError::NotRunning(process.node.name.clone()))?;
        process.state.get_mut().running = Some(Running::Found(Pid::from_raw(status.pid as i32)));
        Ok(process)
    }

    pub async fn status(&self) -> Option<Status> {
        let url = format!("{}/status", self.node.ops);
        let response = self.http.get(url).timeout(STATUS_LIMIT).send().await.ok()?;
        let status: Status = serde_json::from_slice(&response.bytes().await.ok()?).ok()?;
        (status.name == self.node.name).then_some(status)
    }

    pub async fn require_injector(&self) -> Result<(), FaultError> {
        let has_one = self.control.apply().await.map_err(self.failed("reach the injector of"))?;
        has_one.then_some(()).ok_or_else(|| FaultError::NoInjector(self.node.name.clone()))
    }

    /// Lets it stop by itself from now until [`Process::kill_excused`].
    pub async fn excuse(&self) {
        self.state.lock().await.excuses += 1;
    }

    /// A [`Process::kill`] that undoes one [`Process::excuse`].
    pub async fn kill_excused(&self) -> Result<(), FaultError> {
        self.kill().await?;
        self.state.lock().await.excuses -= 1;
        Ok(())
    }

    pub async fn kill(&self) -> Result<(), FaultError> {
        let mut state = self.state.lock().await;
        state.kills += 1;
        self.end(&mut state).await
    }

    /// A [`Process::kill`] that first has the node drain, and kills it only if that never ends.
    pub async fn drain(&self) -> Result<(), FaultError> {
        {
            let mut state = self.state.lock().await;
            self.signal(&mut state, Signal::SIGTERM)?;
            state.excuses += 1;
        }
        timeout(DRAIN_LIMIT, self.until_folder_is_free()).await.ok();
        self.kill_excused().await
    }

    /// Sets the binary for its next starts.
    pub async fn install(&self, exe: &Path) {
        self.state.lock().await.installed = Some(exe.to_owned());
    }

    /// Undoes one [`Process::kill`].
    pub async fn restart(&self, disk: Disk) -> Result<(), FaultError> {
        let mut state = self.state.lock().await;
        let (data_dir, control) = (self.node.data_dir.clone(), self.control.clone());
        let swap = move || match disk {
            Disk::Own => Ok(()),
            Disk::Synced => control.cut_power(),
            Disk::Empty => disk::remove(&data_dir),
            Disk::Copy(copy) => disk::remove(&data_dir).and(std::fs::rename(copy, &data_dir)),
        };
        self.blocking("replace the disk of", swap).await?;
        state.kills -= 1;
        if state.kills == 0 { self.start(&mut state) } else { Ok(()) }
    }

    pub async fn pause(&self) -> Result<(), FaultError> {
        let mut state = self.state.lock().await;
        state.pauses += 1;
        self.signal(&mut state, Signal::SIGSTOP)
    }

    /// Undoes one [`Process::pause`].
    pub async fn resume(&self) -> Result<(), FaultError> {
        let mut state = self.state.lock().await;
        state.pauses -= 1;
        if state.pauses == 0 { self.signal(&mut state, Signal::SIGCONT) } else { Ok(()) }
    }

    /// Copies the data folder as a crash at this moment would leave it.
    pub async fn copy_disk(&self, fault: usize) -> Result<Disk, FaultError> {
        let copy = self.node.data_dir.with_added_extension(format!("old-{fault}"));
        let pass = |since| {
            let (from, to) = (self.node.data_dir.clone(), copy.clone());
            self.blocking("copy the disk of", move || disk::mirror(&from, &to, since))
        };
        let started = SystemTime::now() - FILE_TIME_SLACK;
        pass(SystemTime::UNIX_EPOCH).await?;
        self.pause().await?;
        sleep(MOMENT).await;
        let copied = pass(started).await;
        self.resume().await?;
        copied.map(|()| Disk::Copy(copy))
    }

    /// Keeps `fault` on the node, through its restarts, until [`Process::heal`].
    pub async fn inject(&self, name: &str, fault: &Fault) -> Result<(), FaultError> {
        self.state.lock().await.injected.insert(name.into());
        self.control.add(name, fault).map_err(self.failed("inject a fault into"))?;
        self.apply_faults().await
    }

    pub async fn heal(&self, name: &str) -> Result<(), FaultError> {
        self.control.remove(name).map_err(self.failed("heal"))?;
        self.state.lock().await.injected.remove(name);
        self.apply_faults().await
    }

    /// A node that is dead or frozen reads its faults when it comes back.
    async fn apply_faults(&self) -> Result<(), FaultError> {
        let applied = timeout(INJECTOR_LIMIT, self.control.apply()).await.unwrap_or(Ok(false));
        applied.map(drop).map_err(self.failed("change the faults of"))
    }

    /// Ends a process that the bench owns, and leaves any other running.
    pub async fn release(&self) -> Result<(), FaultError> {
        let injected = self.state.lock().await.injected.clone();
        for name in injected {
            self.heal(&name).await?;
        }
        let mut state = self.state.lock().await;
        state.pauses = 0;
        if state.excuses > 0 {
            self.end(&mut state).await?;
        }
        match (&state.running, self.launcher.parent_pipe.is_some()) {
            (Some(Running::Restarted(_)), true) => self.end(&mut state).await,
            (Some(_), _) => self.signal(&mut state, Signal::SIGCONT),
            (None, true) => Ok(()),
            (None, false) => self.start(&mut state),
        }
    }

    fn start(&self, state: &mut State) -> Result<(), FaultError> {
        let child = self.launcher.spawn(&self.node, state.installed.as_deref());
        let child = child.map_err(self.failed("restart"))?;
        state.running = Some(Running::Restarted(child));
        if state.pauses > 0 { self.signal(state, Signal::SIGSTOP) } else { Ok(()) }
    }

    async fn end(&self, state: &mut State) -> Result<(), FaultError> {
        self.signal(state, Signal::SIGKILL)?;
        let running = state.running.take();
        let ended = async {
            if let Some(Running::Restarted(mut child)) = running {
                child.wait().await?;
            }
            self.until_folder_is_free().await;
            Ok(())
        };
        timeout(EXIT_LIMIT, ended).await.map_err(Into::into).flatten().map_err(self.failed("kill"))
    }

    async fn until_folder_is_free(&self) {
        while disk::in_use(&self.node.data_dir) {
            sleep(MOMENT).await;
        }
    }

    /// `None` while it is not running.
    pub async fn pid(&self) -> Result<Option<Pid>, FaultError> {
        self.live_pid(&mut *self.state.lock().await)
    }

    fn live_pid(&self, state: &mut State) -> Result<Option<Pid>, FaultError> {
        Ok(match &mut state.running {
            None => None,
            Some(Running::Found(pid)) => disk::in_use(&self.node.data_dir).then_some(*pid),
            Some(Running::Restarted(child)) => {
                child.try_wait().map_err(self.failed("watch"))?;
                child.id().map(|pid| Pid::from_raw(pid as i32))
            }
        })
    }

    /// Does nothing if a fault has it dead.
    fn signal(&self, state: &mut State, signal: Signal) -> Result<(), FaultError> {
        if state.running.is_none() {
            return Ok(());
        }
        match self.live_pid(state)?.map(|pid| kill(pid, signal)) {
            None | Some(Err(Errno::ESRCH)) if state.excuses > 0 => Ok(()),
            None => Err(FaultError::Crashed(self.node.name.clone())),
            Some(sent) => sent.map_err(Into::into).map_err(self.failed("signal")),
        }
    }

    pub async fn blocking(
        &self,
        doing: &'static str,
        work: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> Result<(), FaultError> {
        spawn_blocking(work).await.map_err(Into::into).flatten().map_err(self.failed(doing))
    }

    pub fn failed(&self, doing: &'static str) -> impl FnOnce(io::Error) -> FaultError {
        move |cause| FaultError::Io { doing, node: self.node.name.clone(), cause }
    }
}
