//! The cluster that a run starts for itself: `kestrel devnet`, as a child process.

mod own_tls;

use std::{
    ffi::OsString,
    fs::File,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use kestrel_node::cluster::Cluster;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use self::own_tls::{give_certificates, has_tls_flag, list_as_https};
use crate::{Flood, play::Interrupted, workload::Workload};

/// A devnet always funds at least its usual banks.
const USUAL_BANKS: u32 = 40;
const START_LIMIT: Duration = Duration::from_secs(600);

/// Stops its nodes when dropped, or when this process dies.
pub struct Devnet {
    child: Child,
    dir: PathBuf,
}

impl Devnet {
    /// Returns once every node is ready.
    pub fn start(
        kestrel_exe: &Path,
        dir: &Path,
        flags: &[OsString],
        workload: &Workload,
        flood: &Flood,
        interrupted: &AtomicBool,
    ) -> anyhow::Result<Self> {
        let Workload { system, population, sites, stock, .. } = workload;
        let (fastest, slowest) = (system.proof.start().as_millis(), system.proof.end().as_millis());
        let own = [
            format!("--confirmers={}", system.confirmers),
            format!("--wallets={}", workload.wallets() + flood.wallets()),
            format!("--banks={}", (population.banks + flood.banks()).max(USUAL_BANKS)),
            format!("--block-time={}ms", system.block_interval.as_millis()),
            format!("--proof-latency={fastest}ms..{slowest}ms"),
        ];
        let own =
            own.into_iter().chain((sites.count > 1).then(|| format!("--sites={}", sites.count)));
        let within_ms = Some(system.settle_within.as_millis()).filter(|ms| *ms > 0);
        let own = own.chain(within_ms.map(|ms| format!("--settle-within={ms}ms")));
        let own = own.chain(system.private.then(|| "--private".into()));
        let mut flags = Vec::from_iter(flags.iter().cloned().chain(own.map(OsString::from)));
        if stock.tls && !has_tls_flag(kestrel_exe)? {
            drop(Self::launch(kestrel_exe, dir, &flags, interrupted)?);
            let authority = give_certificates(&Cluster::read(dir)?)?;
            let devnet = Self::launch(kestrel_exe, dir, &flags, interrupted)?;
            list_as_https(&devnet.cluster_file(), &authority)?;
            return Ok(devnet);
        }
        flags.extend(stock.tls.then(|| "--tls=true".into()));
        Self::launch(kestrel_exe, dir, &flags, interrupted)
    }

    fn launch(
        kestrel_exe: &Path,
        dir: &Path,
        flags: &[OsString],
        interrupted: &AtomicBool,
    ) -> anyhow::Result<Self> {
        let mut output = tempfile::tempfile()?;
        let written =
            || std::fs::metadata(dir.join("cluster.json")).and_then(|m| m.modified()).ok();
        let earlier = written();
        let child = Command::new(kestrel_exe)
            .args(["devnet", "--supervised", "--dir"])
            .arg(dir)
            .args(flags)
            .stdin(Stdio::piped())
            .stdout(output.try_clone()?)
            .stderr(output.try_clone()?)
            .spawn()
            .with_context(|| format!("cannot run {}", kestrel_exe.display()))?;
        let (mut devnet, started) = (Self { child, dir: dir.to_owned() }, Instant::now());
        while written().is_none_or(|now| Some(now) == earlier) {
            ensure!(!interrupted.load(Relaxed), Interrupted);
            if devnet.child.try_wait()?.is_some() || started.elapsed() > START_LIMIT {
                bail!("the cluster did not start:\n{}", read_from_start(&mut output)?.trim_end());
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(devnet)
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.dir.join("cluster.json")
    }
}

fn read_from_start(file: &mut File) -> std::io::Result<String> {
    std::io::Seek::rewind(file)?;
    std::io::read_to_string(file)
}

impl Drop for Devnet {
    fn drop(&mut self) {
        // Closing its input would stop it too, but without waiting for its nodes to end.
        let _parent_pipe = self.child.stdin.take();
        if let Ok(None) = self.child.try_wait() {
            kill(Pid::from_raw(self.child.id().cast_signed()), Signal::SIGTERM).ok();
            self.child.wait().ok();
        }
    }
}
