//! Applies one fault to the processes that it has picked, and undoes it.

use std::{collections::BTreeSet, future::pending, sync::Arc, time::Duration};

use futures::future::{join_all, try_join_all};
use kestrel_faults::{Fault as Injected, Syncs};
use kestrel_protocol::{Call, Submission, log::Append};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, sleep_until},
};

use super::{
    Event, FaultError,
    process::{Disk, Process},
};
use crate::workload::{Action, Fault};

/// Block and transaction submissions, between nodes and on the public endpoints.
const SUBMISSIONS: [&str; 4] =
    [Submission::PATH, "harrowgate_commit", Append::PATH, "eth_sendRawTransaction"];
const CPU_PERIOD: Duration = Duration::from_millis(100);

/// Whether the nodes must be started with a fault injector.
pub fn needs_injector(faults: &[Fault]) -> bool {
    use Action::{FewCores, Kill, Pause, RestartEmpty, RestartOld, SlowCpu, SlowExecution, Stop};
    let from_outside =
        [FewCores, Kill, Pause, RestartEmpty, RestartOld, SlowCpu, SlowExecution, Stop];
    faults.iter().any(|fault| !from_outside.contains(&fault.action))
}

/// One fault, with the processes that it has picked.
pub struct Strike {
    pub number: usize,
    pub fault: Fault,
    pub targets: Vec<Arc<Process>>,
    /// The names of all nodes.
    pub everyone: BTreeSet<String>,
    pub start: Instant,
    pub events: mpsc::UnboundedSender<Event>,
}

impl Strike {
    pub async fn play(self) -> Result<(), FaultError> {
        let disks = self.each(|target| self.next_disk(target)).await?;
        sleep_until(self.start + self.fault.at).await;
        let Fault { delay, kbit_s, leap_ms, drop_share, files, .. } = &self.fault;
        let (delay_ms, only) = (delay.as_millis() as u64, Syncs::of(files));
        let picked = self.targets.iter().map(|target| target.node.name.clone()).collect();
        match self.fault.action {
            Action::Kill | Action::Reboot | Action::RestartEmpty | Action::RestartOld => {
                self.each(Process::kill).await?;
                self.last().await;
                self.restart(disks).await
            }
            Action::Stop => {
                let (drained, ()) = tokio::join!(self.each(Process::drain), self.last());
                drained?;
                self.restart(disks).await
            }
            Action::FailSync => {
                join_all(self.targets.iter().map(|target| target.excuse())).await;
                self.inject(Injected::FailSync { only }).await?;
                self.each(Process::kill_excused).await?;
                self.restart(disks).await
            }
            Action::Pause => self.pause_during(self.last()).await,
            Action::SlowCpu => self.throttle().await,
            Action::SlowExecution | Action::FewCores => self.hamper_threads().await,
            Action::CutOff => self.inject(Injected::Cut { peers: &self.everyone - &picked }).await,
            Action::SlowLink => self.inject(Injected::SlowLink { delay_ms, except: picked }).await,
            Action::CappedLink => self.inject(Injected::CappedLink { kbit_s: *kbit_s }).await,
            Action::SlowDisk => self.inject(Injected::SlowSync { delay_ms, only }).await,
            Action::StuckSync => self.inject(Injected::StuckSync { only }).await,
            Action::ClockLeap => self.inject(Injected::Clock { offset_ms: *leap_ms }).await,
            Action::SlowProofs => {
                self.inject(Injected::SlowProofs { factor: self.fault.factor }).await
            }
            Action::Compete => self.inject(Injected::Compete).await,
            Action::DropReplies => {
                let calls = SUBMISSIONS.map(String::from).into();
                self.inject(Injected::DropReplies { calls, share: *drop_share }).await
            }
        }?;
        self.announce(true);
        Ok(())
    }

    async fn each<'a, T, F: Future<Output = Result<T, FaultError>>>(
        &'a self,
        act: impl Fn(&'a Process) -> F,
    ) -> Result<Vec<T>, FaultError> {
        let mut acts = Vec::new();
        for target in &self.targets {
            acts.push(act(target));
        }
        try_join_all(acts).await
    }

    async fn next_disk(&self, target: &Process) -> Result<Disk, FaultError> {
        match self.fault.action {
            Action::RestartOld => target.copy_disk(self.number).await,
            Action::RestartEmpty => Ok(Disk::Empty),
            Action::Reboot => Ok(Disk::Synced),
            _ => Ok(Disk::Own),
        }
    }

    async fn restart(&self, disks: Vec<Disk>) -> Result<(), FaultError> {
        let restarts = self.targets.iter().zip(disks).map(|(target, disk)| target.restart(disk));
        try_join_all(restarts).await.map(drop)
    }

    async fn inject(&self, fault: Injected) -> Result<(), FaultError> {
        let name = format!("bench-{}", self.number);
        self.each(|target| target.inject(&name, &fault)).await?;
        self.last().await;
        self.each(|target| target.heal(&name)).await.map(drop)
    }

    async fn pause_during(&self, wait: impl Future<Output = ()>) -> Result<(), FaultError> {
        self.each(Process::pause).await?;
        wait.await;
        self.each(Process::resume).await.map(drop)
    }

    async fn throttle(&self) -> Result<(), FaultError> {
        self.announce(false);
        let running = CPU_PERIOD.mul_f64(self.fault.cpu_share);
        while self.end().is_none_or(|end| Instant::now() < end) {
            self.pause_during(sleep(CPU_PERIOD - running)).await?;
            sleep(running).await;
        }
        Ok(())
    }

    #[cfg(target_os = "linux")]
    async fn hamper_threads(&self) -> Result<(), FaultError> {
        let Fault { action, factor, cores, .. } = self.fault;
        let hampered = self.targets.iter().enumerate().map(async |(turn, target)| match action {
            Action::FewCores => super::threads::confine(target, turn, cores as usize).await,
            _ => super::threads::slow_execution(target, factor).await,
        });
        tokio::select! {
            failed = try_join_all(hampered) => failed.map(drop),
            () = self.last() => Ok(()),
        }
    }

    #[cfg(not(target_os = "linux"))]
    async fn hamper_threads(&self) -> Result<(), FaultError> {
        Err(FaultError::NeedsLinux(self.fault.action))
    }

    fn end(&self) -> Option<Instant> {
        self.fault.lasts.map(|lasts| self.start + self.fault.at + lasts)
    }

    /// Announces the fault, and waits until it is to be undone.
    async fn last(&self) {
        self.announce(false);
        match self.end() {
            Some(end) => sleep_until(end).await,
            None => pending().await,
        }
    }

    fn announce(&self, undone: bool) {
        let at_s = self.start.elapsed().as_secs_f64();
        let nodes = self.targets.iter().map(|target| target.node.name.clone()).collect();
        let _ =
            self.events.send(Event { at_s, action: self.fault.action.to_string(), nodes, undone });
    }
}
