//! The time that a leader stamps on entries, which no leap of a wall clock can move.
//!
//! `rule` decides it. This module feeds that the readings of other clocks, and keeps its offset in a
//! file. The offset means nothing after the boot in which it was written, so it is not synced.
//! A file that fails its checksum counts as one from another boot.

mod sources;
#[cfg(test)]
mod tests;

use std::{fs::File, io::Read, os::unix::fs::FileExt, path::Path, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use kestrel_net::{CallError, Net, boot_id, checked, unix_ms};
use kestrel_node::Health;
use kestrel_protocol::{Role, call};
use kestrel_raft_rules::clock as rule;
use nix::time::{ClockId, clock_gettime};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, sleep_until},
};

use crate::{Fatal, Machine, Replica};
use rule::{GroupClock, Outside, Reading};

const ASK_INTERVAL: Duration = Duration::from_millis(500);
/// While the clock is not set, the replica serves nobody.
const ASK_INTERVAL_UNTIL_SET: Duration = Duration::from_millis(50);
const ASK_LIMIT: Duration = Duration::from_secs(4);
const SAVE_INTERVAL: Duration = Duration::from_millis(100);
/// The file is written again once the offset has moved this far.
const SAVED_ERROR_MS: u64 = 20;
/// Every version of the file has this size, so each replaces the last in one write.
const FILE_BYTES: usize = 200;
/// A file of another format counts as one from another boot.
const FORMAT: u32 = 2;

#[derive(Clone, Serialize, Deserialize)]
pub struct ReadClock;
call!(ReadClock => Reading, "/raft/ReadClock", &[Role::Log, Role::Ledger]);

/// The same from a replica of the other group.
#[derive(Clone, Serialize, Deserialize)]
struct WitnessClock;
call!(WitnessClock => Reading, "/raft/WitnessClock", &[Role::Log, Role::Ledger]);

/// Says that the Unix time is this many milliseconds.
#[derive(Clone, Serialize, Deserialize)]
struct ConfirmTime(u64);
call!(ConfirmTime => (), "/raft/ConfirmTime", &[Role::Operator]);

/// Tells each replica of both groups that this machine's clock is right, and returns its answer.
pub async fn confirm_time(net: &Net) -> Vec<(String, Result<(), CallError>)> {
    confirm_time_by(net, unix_ms).await
}

/// The same for a test's clock.
#[doc(hidden)]
pub async fn confirm_time_by(
    net: &Net,
    unix_ms: fn() -> u64,
) -> Vec<(String, Result<(), CallError>)> {
    let topology = net.topology();
    let replicas = topology.of_role(Role::Ledger).chain(topology.of_role(Role::Log));
    let tell = async |name: String| {
        let answer = net.peer(&name).call(&ConfirmTime(unix_ms()), ASK_LIMIT).await;
        (name, answer)
    };
    join_all(replicas.map(|node| tell(node.name.clone()))).await
}

/// The last word of an operator that this replica's own wall clock agreed with.
pub type OperatorsClock = Arc<Mutex<Option<Outside>>>;

/// It is served from the start of the process, so that a restored replica can be told before it opens.
pub fn hear_operator(net: &Net) -> OperatorsClock {
    let heard = OperatorsClock::default();
    let last = heard.clone();
    net.handle(move |_, ConfirmTime(said_ms)| {
        std::future::ready(if_agreed(said_ms).map(|clock| *last.lock() = Some(clock)))
    });
    heard
}

fn if_agreed(said_ms: u64) -> Result<Outside, CallError> {
    let (wall_ms, now_ms) = (unix_ms() as i64, uptime_ms());
    let sent_ms = now_ms.saturating_sub(ASK_LIMIT.as_millis() as u64);
    let operator = Outside::new([said_ms; 2], [sent_ms, now_ms]);
    operator.confirms(wall_ms - now_ms as i64).then_some(operator).ok_or_else(|| {
        let ahead_s = (wall_ms - said_ms as i64) / 1000;
        CallError::Invalid(format!("its clock differs from yours by {ahead_s:+} s"))
    })
}

/// Answers the other group.
pub fn serve<M: Machine>(replica: &Replica<M>, net: &Net) {
    let applier = replica.0.applier.clone();
    net.handle(move |_, WitnessClock| std::future::ready(Ok(applier.clock.reading(false))));
}

/// The time since this machine's boot, in any process. It counts the time spent suspended.
pub fn uptime_ms() -> u64 {
    let uptime = clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has this clock");
    Duration::from(uptime).as_millis() as u64
}

#[derive(Serialize, Deserialize)]
struct Saved {
    version: u32,
    boot: String,
    offset_ms: i64,
}

impl Saved {
    fn encode(offset_ms: i64) -> String {
        let saved = Self { version: FORMAT, boot: boot_id().to_string(), offset_ms };
        format!("{:FILE_BYTES$}", checked::encode(&saved))
    }

    /// The offset, if the file is whole and of this boot.
    fn decode(file: &[u8]) -> Option<i64> {
        let Self { version, boot, offset_ms } = checked::decode(file).ok()?.value;
        (version == FORMAT && boot == boot_id()).then_some(offset_ms)
    }

    /// The same for the file of release 0.2.0, which has no checksum.
    fn decode_format_1(file: &[u8]) -> Option<i64> {
        let offset_ms = str::from_utf8(file).ok()?.strip_prefix(&format!("1 {} ", boot_id()))?;
        offset_ms.trim().parse().ok()
    }
}

pub struct Clock {
    state: Mutex<GroupClock>,
    file: Arc<File>,
}

impl Clock {
    /// `last_ms` is the time of the last entry on the disk, applied or not.
    pub fn open(path: &Path, last_ms: u64) -> Result<Self, Fatal> {
        let open = || {
            let mut options = File::options();
            let file = options.read(true).write(true).create(true).truncate(false).open(path)?;
            let mut saved = Vec::new();
            let offset_ms =
                (&file).read_to_end(&mut saved).ok().and_then(|_| Saved::decode(&saved));
            let mut state = GroupClock::new(offset_ms, uptime_ms());
            state.observe(last_ms);
            // A flipped bit in that cannot move the time ahead, since the wall clocks bound it too.
            let is_plausible = |it: &i64| uptime_ms().saturating_add_signed(*it) >= last_ms;
            if let Some(offset_ms) = Saved::decode_format_1(&saved).filter(is_plausible) {
                state.limit_step(offset_ms);
            }
            Ok(Self { state: state.into(), file: file.into() })
        };
        open().map_err(|error| Fatal::io(path, &error))
    }

    pub fn now_ms(&self) -> u64 {
        self.state.lock().now_ms(uptime_ms())
    }

    pub fn is_set(&self) -> bool {
        self.state.lock().offset_ms().is_some()
    }

    /// Notes the time of an applied entry.
    pub fn observe(&self, entry_ms: u64) {
        self.state.lock().observe(entry_ms);
    }

    pub fn reading(&self, leads: bool) -> Reading {
        self.state.lock().reading(unix_ms(), leads, uptime_ms())
    }

    pub fn found_group(&self) {
        self.state.lock().found_group();
    }

    /// Keeps the file current. If it cannot be written, the next start asks the other members.
    pub async fn keep_saved(&self) -> ! {
        let mut saved_ms: Option<i64> = None;
        loop {
            let offset_ms = self.state.lock().offset_ms();
            let has_moved =
                |now: &i64| saved_ms.is_none_or(|was| was.abs_diff(*now) > SAVED_ERROR_MS);
            if let Some(offset_ms) = offset_ms.filter(has_moved) {
                let (line, file) = (Saved::encode(offset_ms), self.file.clone());
                let written = spawn_blocking(move || file.write_all_at(line.as_bytes(), 0)).await;
                saved_ms = matches!(written, Ok(Ok(()))).then_some(offset_ms);
            }
            kestrel_net::next_tick(SAVE_INTERVAL).await;
        }
    }

    /// Takes this replica's own wall clock, and `heard` if there is such a reading.
    fn adjust(&self, me: &str, voters: &[String], heard: Option<(String, Reading, [u64; 2])>) {
        let (mut state, now_ms) = (self.state.lock(), uptime_ms());
        let (was_set, own) = (state.offset_ms().is_some(), state.reading(unix_ms(), false, now_ms));
        state.hear(me, own, [now_ms, uptime_ms()]);
        if let Some((member, reading, between)) = heard {
            state.hear(&member, reading, between);
        }
        state.adjust(voters, uptime_ms());
        if let Some(offset_ms) = state.offset_ms() {
            let wall_ahead_ms = own.wall_ms as i64 - state.now_ms(now_ms) as i64;
            metrics::gauge!("kestrel_raft_wall_clock_ahead_seconds")
                .set(wall_ahead_ms as f64 / 1e3);
            if !was_set {
                // A process that stamped an entry and died before this would need an outside clock.
                self.file.write_all_at(Saved::encode(offset_ms).as_bytes(), 0).ok();
                tracing::info!(wall_ahead_ms, "set the group's clock");
            }
        }
    }
}

/// Reads the other members' clocks for ever. It makes connections, so it runs on the group's thread.
pub async fn follow<M: Machine>(
    replica: Replica<M>,
    net: Net,
    role: Role,
    health: Health,
    operator: OperatorsClock,
) {
    tokio::join!(
        follow_members(&replica, &net, role, &operator),
        until_set(&replica, &net, role, &health),
        sources::follow(&replica.0.applier.clock, &net, &health),
    );
}

/// Asks the other group for its time, and says in the status if only an operator can help.
async fn until_set<M: Machine>(replica: &Replica<M>, net: &Net, role: Role, health: &Health) {
    let (clock, other) =
        (&replica.0.applier.clock, if role == Role::Log { Role::Ledger } else { Role::Log });
    let ask = async |name: String| {
        let asked_ms = uptime_ms();
        if let Ok(reading) = net.peer(&name).call(&WitnessClock, ASK_LIMIT).await {
            clock.state.lock().hear_witness(reading, [asked_ms, uptime_ms()]);
        }
    };
    while !clock.is_set() {
        join_all(net.topology().of_role(other).map(|node| ask(node.name.clone()))).await;
        sleep(ASK_INTERVAL).await;
        let voters = voter_names(replica, net, role).len();
        let step_ms = clock.state.lock().unconfirmed_step_ms(voters, uptime_ms());
        let problem = step_ms.map(|step_ms| {
            format!(
                "{}'s group has rebooted or been restored, and no time source confirms its clocks, \
                 which show {:+} s since its last entry: correct them, or if they are right run \
                 `kestrel replica confirm-time`",
                net.name(),
                step_ms / 1000
            )
        });
        health.set("timeProblem", problem);
    }
    health.set("timeProblem", ());
}

async fn follow_members<M: Machine>(
    replica: &Replica<M>,
    net: &Net,
    role: Role,
    operator: &OperatorsClock,
) {
    let clock = &replica.0.applier.clock;
    let (mut asking, mut due, mut voters) = (FuturesUnordered::new(), Instant::now(), Vec::new());
    loop {
        let heard = tokio::select! {
            Some(heard) = asking.next() => heard,
            () = sleep_until(due) => {
                let interval = if clock.is_set() { ASK_INTERVAL } else { ASK_INTERVAL_UNTIL_SET };
                due = kestrel_net::next_tick(interval).deadline();
                voters = voter_names(replica, net, role);
                let others = voters.iter().filter(|name| *name != net.name());
                asking.extend(others.map(|name| ask(net, name.clone())));
                None
            }
        };
        // A deposed leader that has not yet heard of it must not move its successor's clock.
        let leads = replica.0.raft.is_leader();
        let heard = heard.map(|(member, reading, between): (_, Reading, _)| {
            (member, Reading { leads: reading.leads && !leads, ..reading }, between)
        });
        if replica.0.quorum.sender().has_rejoined() {
            clock.state.lock().rejoined(uptime_ms());
        }
        let said = operator.lock().take();
        said.inspect(|said| clock.state.lock().hear_operator(*said));
        clock.adjust(net.name(), &voters, heard);
    }
}

async fn ask(net: &Net, member: String) -> Option<(String, Reading, [u64; 2])> {
    let asked_ms = uptime_ms();
    let reading = net.peer(&member).call(&ReadClock, ASK_LIMIT).await.ok()?;
    Some((member, reading, [asked_ms, uptime_ms()]))
}

/// An empty replica knows of no voters, and goes by the topology.
fn voter_names<M: Machine>(replica: &Replica<M>, net: &Net, role: Role) -> Vec<String> {
    let stored = replica.0.raft.server_metrics().borrow_watched().membership_config.clone();
    let voters = stored.voter_ids().filter_map(|id| stored.get_node(&id));
    let voters: Vec<_> = voters.map(|member| member.name.clone()).collect();
    match voters.is_empty() {
        true => net.topology().of_role(role).map(|node| node.name.clone()).collect(),
        false => voters,
    }
}
