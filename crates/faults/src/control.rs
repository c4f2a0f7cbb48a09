//! The folder through which another process sets a node's faults.
//!
//! ```text
//! NAME.json   one fault each, in force for as long as the file is there, through restarts too
//! socket      connecting makes the node read the folder; it answers `ok` or an error, and closes
//! power-cut   the next start first drops all that was not synced, and deletes this
//! boot        the node's own: it changes with each power cut
//! record/     the node's own: what has been synced
//! ```

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::{fd::AsRawFd, unix::net::UnixListener},
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use tokio::{io::AsyncReadExt, net::UnixStream};

use crate::{
    Fault, Injected, Injector,
    durable::{Durable, unless_gone},
};

const RECORD: &str = "record";
const POWER_CUT: &str = "power-cut";
const BOOT: &str = "boot";
const OK: &str = "ok\n";

static CLOCK_OFFSET_MS: AtomicI64 = AtomicI64::new(0);
static SIMULATED_BOOT: OnceLock<(String, SystemTime)> = OnceLock::new();

/// What this process must add to the wall clock.
pub fn clock_offset_ms() -> i64 {
    CLOCK_OFFSET_MS.load(Relaxed)
}

/// What this process must take for the ID of the machine's boot, once it has had a power cut.
pub fn simulated_boot() -> Option<&'static str> {
    SIMULATED_BOOT.get().map(|(id, _)| id.as_str())
}

/// The time since that power cut was ordered. A real one would have reset the uptime.
pub fn since_simulated_boot() -> Option<Duration> {
    SIMULATED_BOOT.get().map(|(_, at)| at.elapsed().unwrap_or_default())
}

/// One node's folder of faults.
#[derive(Clone, Debug)]
pub struct Control(pub PathBuf);

/// A socket's path is limited to about 100 bytes, so it is named through its open folder.
fn socket_in(folder: &File) -> PathBuf {
    format!("/proc/self/fd/{}/socket", folder.as_raw_fd()).into()
}

impl Control {
    /// The folder of the devnet node with this config file.
    pub fn beside(config: &Path) -> Self {
        Self(config.with_file_name("faults"))
    }

    /// Adds or replaces a fault. A running node has it after [`Control::apply`].
    pub fn add(&self, name: &str, fault: &Fault) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        let temporary = self.0.join(format!("{name}.tmp"));
        fs::write(&temporary, serde_json::to_vec(fault)?)?;
        fs::rename(temporary, self.0.join(format!("{name}.json")))
    }

    /// Removes a fault, if it is there. A running node is rid of it after [`Control::apply`].
    pub fn remove(&self, name: &str) -> io::Result<()> {
        unless_gone(fs::remove_file(self.0.join(format!("{name}.json"))))
    }

    /// Turns the node's last stop into a power cut. Call it while the node is down.
    pub fn cut_power(&self) -> io::Result<()> {
        // The file's time is the boot's. The kernel would not know that a test is on virtual time.
        File::create(self.0.join(POWER_CUT))?.set_modified(SystemTime::now())
    }

    /// Does now to `data` what a power cut would do at the node's next start.
    pub fn drop_unsynced(&self, data: &Path) -> io::Result<()> {
        Durable::open(data, &self.0.join(RECORD))?.cut_power()
    }

    /// Returns once the node has the faults that are in the folder now, or with `false` if no node
    /// with an injector is running. A paused node is waited for, and reads the folder when it wakes
    /// even if the caller has given up.
    pub async fn apply(&self) -> io::Result<bool> {
        let mut answer = String::new();
        let ask = async {
            let folder = File::open(&self.0)?;
            UnixStream::connect(socket_in(&folder)).await?.read_to_string(&mut answer).await
        };
        use ErrorKind::{ConnectionRefused, ConnectionReset, NotFound};
        match ask.await {
            Ok(0) => Ok(false),
            Ok(_) if answer == OK => Ok(true),
            Ok(_) => Err(io::Error::other(answer.trim_end())),
            Err(e) if matches!(e.kind(), NotFound | ConnectionRefused | ConnectionReset) => {
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    /// The node's half: puts this process, whose data is in `data`, under the folder's faults until
    /// it ends. Call it once, before anything else touches the data.
    pub fn obey(&self, data: &Path) -> io::Result<Injector> {
        fs::create_dir_all(&self.0)?;
        let folder = File::open(&self.0)?;
        folder.try_lock().map_err(|_| io::Error::other("the node is already running"))?;
        // It listens before it reads, so that no change falls between the two.
        unless_gone(fs::remove_file(socket_in(&folder)))?;
        let listener = UnixListener::bind(socket_in(&folder))?;
        let (injector, mut in_force) = (Injector::default(), BTreeMap::new());
        self.load(&injector, &mut in_force)?;
        let caught = injector.catch_syncs_under("/".into(), self.boot(data)?);
        let (this, shared) = (self.clone(), injector.clone());
        std::thread::Builder::new().name("faults".into()).spawn(move || {
            let _held = (folder, caught);
            for caller in listener.incoming() {
                let Ok(mut caller) = caller else {
                    std::thread::sleep(Duration::from_millis(10));
                    continue;
                };
                let loaded = this.load(&shared, &mut in_force);
                let answer =
                    loaded.map_or_else(|error| format!("error: {error}\n"), |()| OK.into());
                // The caller need not wait for it.
                caller.write_all(answer.as_bytes()).ok();
            }
        })?;
        Ok(injector)
    }

    /// Carries out a power cut that has been ordered.
    fn boot(&self, data: &Path) -> io::Result<Durable> {
        let durable = Durable::open(data, &self.0.join(RECORD))?;
        if self.0.join(POWER_CUT).exists() {
            durable.cut_power()?;
            fs::write(self.0.join(BOOT), format!("{:032x}", rand::random::<u128>()))?;
            File::open(self.0.join(BOOT))?.set_modified(self.modified(POWER_CUT)?)?;
            fs::remove_file(self.0.join(POWER_CUT))?;
        }
        if let Ok(boot) = fs::read_to_string(self.0.join(BOOT)) {
            let at = self.modified(BOOT)?;
            SIMULATED_BOOT.get_or_init(|| (boot, at));
        }
        Ok(durable)
    }

    fn modified(&self, name: &str) -> io::Result<SystemTime> {
        self.0.join(name).metadata()?.modified()
    }

    /// Makes the injector's faults those of the folder. If a file is wrong, nothing changes.
    fn load(
        &self,
        injector: &Injector,
        in_force: &mut BTreeMap<PathBuf, (Fault, Injected)>,
    ) -> io::Result<()> {
        let mut wanted = BTreeMap::new();
        for entry in fs::read_dir(&self.0)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "json") {
                unless_gone(read(&path).map(|fault| drop(wanted.insert(path, fault))))?;
            }
        }
        let ended = in_force.extract_if(.., |path, (fault, _)| wanted.get(path) != Some(fault));
        // A cut outlasts the start of its replacement, or what it holds back would slip through.
        let old_cuts =
            Vec::from_iter(ended.filter(|(_, (fault, _))| matches!(fault, Fault::Cut { .. })));
        for (path, fault) in wanted {
            in_force.entry(path).or_insert_with(|| (fault.clone(), injector.inject(fault)));
        }
        drop(old_cuts);
        CLOCK_OFFSET_MS.store(injector.clock_offset_ms(), Relaxed);
        Ok(())
    }
}

fn read(path: &Path) -> io::Result<Fault> {
    serde_json::from_str(fs::read_to_string(path)?.trim_start_matches('\u{feff}'))
        .map_err(|error| io::Error::other(format!("{}: {error}", path.display())))
}

#[cfg(test)]
mod tests {
    use std::{
        pin::pin,
        sync::{Arc, atomic::AtomicBool},
        task::{Context, Wake, Waker},
    };

    use super::*;
    use crate::Remote;

    /// Looks at a link in the very moment at which the faults change.
    struct Probe {
        injector: Injector,
        peer: Remote,
        got_through: AtomicBool,
    }

    impl Wake for Probe {
        fn wake(self: Arc<Self>) {
            let reachable = pin!(self.injector.until_reachable(&self.peer));
            let is_open = reachable.poll(&mut Context::from_waker(Waker::noop())).is_ready();
            self.got_through.store(is_open, Relaxed);
        }
    }

    #[test]
    fn replacing_a_cut_opens_only_the_links_that_the_new_one_leaves_out() {
        let folder = tempfile::tempdir().unwrap();
        let (control, injector) = (Control(folder.path().into()), Injector::default());
        let mut in_force = BTreeMap::new();
        let mut set = |fault| {
            control.add("test", &fault).unwrap();
            control.load(&injector, &mut in_force).unwrap();
        };
        set(Fault::cut(["a"]));
        let peer = Remote::Node("a".into());
        let probe = Arc::new(Probe { injector: injector.clone(), peer, got_through: false.into() });
        let waiting = pin!(injector.until_reachable(&probe.peer));
        assert!(waiting.poll(&mut Context::from_waker(&probe.clone().into())).is_pending());
        set(Fault::cut(["a", "b"]));
        assert!(!probe.got_through.load(Relaxed));

        set(Fault::cut(["b"]));
        probe.wake_by_ref();
        assert!(probe.got_through.load(Relaxed));
    }
}
