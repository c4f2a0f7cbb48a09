//! What a node says about itself at `/ready` and `/status`.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use kestrel_net::SetupError;
use kestrel_protocol::Role;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{Alarm, behind::Awaited, drain::Drain, heartbeat::Heartbeats};

/// A disk is stuck while any sync has taken this long.
const STUCK_AFTER: Duration = Duration::from_secs(5);

/// Why a node is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Slowness {
    Link,
    Cpu,
    Disk,
    StuckDisk,
    Frozen,
    Behind,
    CutOff,
}

impl Slowness {
    /// What follows the node's name in a sentence.
    pub fn describe(self) -> &'static str {
        match self {
            Self::Link => "answers much later than its peers: its link is slow, or it lacks CPU",
            Self::Cpu => "lacks CPU: its timers fire late",
            Self::CutOff => "is cut off: it does not hear the log",
            Self::Disk => "syncs much more slowly than its peers",
            Self::StuckDisk => "has a stuck disk: a sync or a write has not returned for seconds",
            Self::Frozen => "is partly frozen: one of its main tasks has not run for seconds",
            Self::Behind => "is behind its peers",
        }
    }
}

/// The body of `/status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    pub role: Role,
    pub pid: u32,
    pub ready: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub alarm: Option<Alarm>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slow: Option<Slowness>,
    /// Whatever the role has [set](Health::set).
    #[serde(flatten)]
    pub details: serde_json::Map<String, serde_json::Value>,
}

/// Works out some of a status's details.
pub type Probe = dyn Fn() -> Vec<(&'static str, serde_json::Value)> + Send + Sync;

/// A role's handle on its node's status. A node starts not ready.
#[derive(Clone, Debug)]
pub struct Health {
    status: Arc<Mutex<Status>>,
    /// Each [age](Health::set_age), and when it was set.
    ages: Arc<Mutex<BTreeMap<&'static str, (Duration, Instant)>>>,
    probes: Arc<Mutex<Vec<Weak<Probe>>>>,
    awaited: Arc<Mutex<Awaited>>,
    noticed: Arc<Mutex<Noticed>>,
    heartbeats: Arc<Heartbeats>,
    drain: Drain,
    /// Set once the alarm is stored, or storing it has failed.
    raised: watch::Sender<Option<Alarm>>,
    /// Where an alarm is stored. Without it, one lasts only as long as the process.
    data_dir: Option<Arc<Path>>,
}

/// What is noticed in the same way whatever the role.
#[derive(Clone, Copy, Debug, Default)]
struct Noticed {
    pulse: Option<Slowness>,
    is_cut_off: bool,
    is_isolated: bool,
    awaits_port: bool,
}

impl Health {
    pub fn new(name: &str, role: Role) -> Self {
        let (name, pid, details) = (name.to_owned(), std::process::id(), Default::default());
        let status = Status { name, role, pid, ready: false, alarm: None, slow: None, details };
        let (status, raised) = (Arc::new(status.into()), watch::Sender::new(None));
        let health = Self {
            status,
            ages: Arc::default(),
            probes: Arc::default(),
            awaited: Arc::default(),
            noticed: Arc::default(),
            heartbeats: Arc::default(),
            drain: Drain::default(),
            raised,
            data_dir: None,
        };
        health.set("version", crate::RELEASE);
        health.set("protocolVersion", kestrel_protocol::VERSION);
        health
    }

    /// Takes over the alarm that is stored in `data_dir`, and stores any new one there.
    pub(crate) fn stored_in(self, data_dir: &Path) -> Result<Self, SetupError> {
        Alarm::stored(data_dir)?.into_iter().for_each(|alarm| self.raise(alarm));
        Ok(Self { data_dir: Some(data_dir.into()), ..self })
    }

    /// A node with an alarm stays not ready.
    pub fn set_ready(&self, ready: bool) {
        let mut status = self.status.lock();
        let ready = ready && status.alarm.is_none();
        if std::mem::replace(&mut status.ready, ready) != ready {
            tracing::info!(ready, "readiness changed");
        }
    }

    /// Says how the node compares with its peers. A stuck disk is noticed without this.
    pub fn set_slow(&self, slow: Option<Slowness>) {
        self.status.lock().slow = slow;
    }

    /// Notes a follower's head and Harrowgate's. True if it is behind, which also marks it slow.
    pub fn note_heads(&self, own: u64, committed: u64) -> bool {
        let is_behind = self.awaited.lock().is_overdue(own, committed, Instant::now());
        self.set_slow(is_behind.then_some(Slowness::Behind));
        is_behind
    }

    pub(crate) fn set_pulse(&self, pulse: Option<Slowness>) {
        self.noticed.lock().pulse = pulse;
    }

    pub(crate) fn set_cut_off(&self, is_cut_off: bool) {
        self.noticed.lock().is_cut_off = is_cut_off;
    }

    /// Whether neither group's majority answers. That is known sooner than being cut off, and less
    /// surely, so it only sends work elsewhere.
    pub fn is_isolated(&self) -> bool {
        self.noticed.lock().is_isolated
    }

    pub(crate) fn set_isolated(&self, is_isolated: bool) {
        if !std::mem::replace(&mut self.noticed.lock().is_isolated, is_isolated) && is_isolated {
            tracing::warn!("neither group's majority answers, so this node now fails /ready");
        }
    }

    /// Says whether it has a public port that still refuses connections.
    pub(crate) fn set_awaits_port(&self, awaits_port: bool) {
        self.noticed.lock().awaits_port = awaits_port;
    }

    /// Poll this in a task that the node cannot do without, and the node [is stuck](Self::is_stuck)
    /// whenever something blocks that task for seconds.
    pub async fn heartbeat(&self) -> ! {
        self.heartbeats.beat().await
    }

    /// Whether its disk is stuck or one of its main tasks is frozen. Such a node must not lead.
    pub fn is_stuck(&self) -> bool {
        self.is_disk_stuck() || self.heartbeats.any_frozen()
    }

    pub fn is_disk_stuck(&self) -> bool {
        self.longest_open_sync() >= STUCK_AFTER
    }

    pub fn longest_open_sync(&self) -> Duration {
        kestrel_faults::longest_open_sync()
    }

    /// Stops the node for good, because it holds evidence that history has been lost. The first
    /// alarm stays. `kestrel node` then drops the role and all its connections, and from then on
    /// serves only the ops endpoints, also after a restart. The caller must not act on the evidence.
    pub fn raise(&self, alarm: Alarm) {
        {
            let mut status = self.status.lock();
            if status.alarm.is_some() {
                return;
            }
            (status.ready, status.alarm) = (false, Some(alarm.clone()));
        }
        tracing::error!(alarm = alarm.name, "this node has stopped serving: {}", alarm.detail);
        if let Some(Err(error)) = self.data_dir.as_ref().map(|data_dir| alarm.store(data_dir)) {
            tracing::error!(%error, "the alarm cannot be stored");
        }
        self.raised.send_replace(Some(alarm));
    }

    pub fn alarm(&self) -> Option<Alarm> {
        self.status.lock().alarm.clone()
    }

    /// Waits for an alarm.
    pub async fn alarmed(&self) -> Alarm {
        let mut raised = self.raised.subscribe();
        let alarm = raised.wait_for(Option::is_some).await.ok().and_then(|alarm| alarm.clone());
        alarm.expect("`self` holds the sender")
    }

    /// Sets one key of the status; `None` removes it. `kestrel status` reads these:
    ///
    /// | Key | From | Value |
    /// | --- | --- | --- |
    /// | `leader` | log, ledger | whether this replica leads now |
    /// | `head` | ledger, builder, verifier, rpc, front | the committed block number |
    /// | `version`, `protocolVersion` | any | its release, and the newest protocol version that it knows |
    /// | `incompatible` | any | the nodes that share no protocol version with it, each with a message |
    /// | `outOfReach` | any | the leaders, as it last knew them, that do not answer it, each with its role |
    /// | `falseSources` | any | the nodes that it has caught sending false data, each with what they did |
    /// | `olderLedger`, `olderLog` | builder, verifier, rpc | why it refuses that group, whose generation is lower |
    /// | `coldRuns`, `coldRunsToFetch` | ledger | how many runs of old rows it reads, and how many of those its disk lacks in part |
    /// | `coldProblem`, `coldArchiveProblem` | ledger | why it cannot fetch or read those runs; why the leader cannot store them |
    /// | `archiveProblem` | log, ledger, rpc | why it can archive or drop no more, or what damage it has found |
    /// | `snapshotProblem` | log | why it has failed to archive the state, several times in a row |
    /// | `expiryProblem`, `delayProblem`, `sheddingProblem`, `rightsProblem` | rpc | [how its wallets fare](crate::problems) |
    /// | `crowdProblem` | rpc, front | the same for wallets that have yet to sign |
    /// | `hasArchive` | log, ledger | true if its config names an archive |
    /// | `archiveDamage` | log, ledger | which dropped segments the archive has lost |
    /// | `historyDamaged` | rpc | true while an object of its history has no good copy |
    /// | `historyFailing` | rpc | true while it cannot archive, check or drop its history |
    /// | `keyProblem` | ledger | that it lacks the secret behind a rotated key |
    /// | `archiveTailProblem` | log, ledger | why a restore from the archive would lack its newest records |
    /// | `epoch` | log, ledger | the leader's epoch in the archive |
    /// | `epochPending` | log, ledger | true unless it leads, and has looked at the epochs since it began to |
    /// | `epochProblem` | log, ledger | that the leader's epoch is contested, or cannot be read |
    /// | `leaseSeconds` | log, ledger | for how long it may serve with no further renewal |
    /// | `leaseProblem` | log, ledger | why a store does not renew its lease, and what to do |
    /// | `leaseNeeds` | log, ledger | while it has no lease, what that takes: `archive`, `operator` or `time` |
    /// | `votersProblem` | log, ledger | the replicas that may have gone on as voters without it |
    /// | `forcingProblem` | log, ledger | what its forced start is waiting for |
    /// | `timeProblem` | log, ledger | why its group does not take the time from its wall clocks |
    /// | `timeSourceProblem` | log, ledger | a time source that cannot be read, or is wrong |
    /// | `markProblem` | log, ledger | that its mark was deleted, or cannot be kept |
    /// | `certificates` | any | which it has [in use](crate::certificates::InUse) |
    /// | `certificateProblem` | any | that one of them is due for renewal |
    /// | `outputProblem` | any | that its standard error takes no lines |
    /// | `generation` | any | the generation of its data folder |
    /// | `identity` | log, ledger | its group and generation, once it has them |
    /// | `data` | log, ledger | `empty` or `restored`, until it has an identity |
    /// | `activeVersion`, `versionInForce` | ledger | the active protocol version, and that of the next block to commit; a log shows the first after an activation |
    /// | `expiryGaps` | ledger | why the list of what had expired may be incomplete, after a recovery of the log |
    /// | `barredBuilders` | ledger | the names of the builders that may not extend the hold list |
    /// | `deadlinesNote` | ledger | the time to settle, how near a miss is, and how many there were |
    /// | `holdTimeNote` | ledger | that lapses have raised the hold time |
    /// | `officersNote` | ledger | what is left to do before no one officer can take cash |
    /// | `mandates` | ledger | the mandates in force, and who is being stood in for, once anybody has signed one |
    /// | `dissenter` | builder | the participant whose recorded seal keeps the next block from committing |
    /// | `reference` | verifier | true if it runs only the reference executor and library cryptography |
    /// | `standbyFor` | verifier | the twin that verifies in its place |
    /// | `issuedKey` | verifier | the participant's key whose seed is in `keys.json`, which the operator wrote |
    /// | `wrongKey` | verifier | why Harrowgate would not take its confirmations |
    /// | `inFlight` | builder | the number of uncommitted blocks on its preferred chain |
    /// | `proversNeeded` | builder | how many provers it takes for each block to find one free |
    /// | `oldestOpenMs` | builder | the log's timestamp on the oldest transaction past the head |
    /// | `draining` | any | what its drain waits for, as a list of phrases |
    /// | `rpcNodes`, `asks` | front | how fit each rpc node is that it has a session with, and those that it asks |
    /// | `inBalancer` | ledger, rpc, front | false until its port has been open for a drain's notice, and then true if `/ready` has been asked |
    /// | `waitingFor` | any | a short phrase, such as "a free prover" |
    pub fn set(&self, key: &str, value: impl Serialize) {
        let value = serde_json::to_value(value).unwrap_or_default();
        let details = &mut self.status.lock().details;
        if value.is_null() {
            details.remove(key);
        } else {
            details.insert(key.to_owned(), value);
        }
    }

    /// Sets a key to an age in milliseconds, which goes on growing until it is set again. So work that
    /// has stopped shows in the status, even if it can no longer say so.
    ///
    /// | Key | From | The time since |
    /// | --- | --- | --- |
    /// | `archiveLagMs` | log, ledger | the archive had all that the group had, or with `archivePending` this leader's election |
    /// | `archiveWaitMs` | log, ledger | a sealed segment was archived, or none waited |
    /// | `archiveCheckAgeMs` | log, ledger | the oldest check of a segment, which `archiveCheckLimitMs` bounds |
    /// | `snapshotFailingMs` | log | the first of its failures in a row to archive the state |
    pub fn set_age(&self, key: &'static str, age: Option<Duration>) {
        let mut ages = self.ages.lock();
        match age {
            Some(age) => ages.insert(key, (age, Instant::now())),
            None => ages.remove(key),
        };
    }

    /// Has `probe` run for each status, until it is dropped. It is for details on which a command decides
    /// something, and which therefore must be no older than `ready`.
    pub fn probe_with(&self, probe: &Arc<Probe>) {
        self.probes.lock().push(Arc::downgrade(probe));
    }

    /// The protocol version that this replica's group has activated, or 0.
    pub(crate) fn active_version(&self) -> u32 {
        let status = self.status.lock();
        status.details.get("activeVersion").and_then(|it| u32::deserialize(it).ok()).unwrap_or(0)
    }

    pub fn drain(&self) -> &Drain {
        &self.drain
    }

    /// Whether it should be sent new work, which is what `/ready` says.
    pub fn is_in_service(&self) -> bool {
        let Noticed { is_isolated, awaits_port, .. } = *self.noticed.lock();
        self.is_ready() && !self.drain.has_begun() && !is_isolated && !awaits_port
    }

    /// Whether it can do its job, as a node that drains still can.
    pub fn is_ready(&self) -> bool {
        let is_cut_off = self.noticed.lock().is_cut_off;
        let ready = self.status.lock().ready;
        ready && !is_cut_off && !self.is_stuck()
    }

    pub fn status(&self) -> Status {
        let ready = self.is_in_service();
        let Noticed { pulse, is_cut_off, is_isolated, .. } = *self.noticed.lock();
        let mut status = self.status.lock().clone();
        for (key, (age, set_at)) in self.ages.lock().iter() {
            let age_ms = (*age + set_at.elapsed()).as_millis() as u64;
            status.details.insert((*key).to_owned(), age_ms.into());
        }
        let probes = Vec::from_iter(self.probes.lock().iter().filter_map(Weak::upgrade));
        let probed = probes.iter().flat_map(|probe| probe());
        status.details.extend(probed.map(|(key, value)| (key.into(), value)));
        status.details.extend(self.drain.waiting_for().map(|it| ("draining".into(), it.into())));
        status
            .details
            .extend(self.drain.is_in_balancer().map(|it| ("inBalancer".into(), it.into())));
        let slow = (self.is_disk_stuck().then_some(Slowness::StuckDisk))
            .or(self.heartbeats.any_frozen().then_some(Slowness::Frozen))
            .or(status.slow)
            .or((is_cut_off || is_isolated).then_some(Slowness::CutOff))
            .or(pulse);
        Status { ready, slow, ..status }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_first_alarm_keeps_a_node_not_ready_until_it_is_cleared() {
        let data = tempfile::tempdir().unwrap();
        let start = || {
            let health = Health::new("log-1", Role::Log).stored_in(data.path()).unwrap();
            health.set_ready(true);
            health
        };
        let (health, first) = (start(), Alarm::new("first", "Some evidence."));
        assert!(health.is_ready());
        health.raise(first.clone());
        health.raise(Alarm::new("second", "More evidence."));
        for health in [health, start()] {
            assert_eq!(health.alarmed().await, first);
            assert!(!health.is_ready());
        }
        Alarm::clear(data.path()).unwrap();
        assert!(start().is_ready());
    }
}
