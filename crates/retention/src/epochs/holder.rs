//! Looks at the epochs for as long as a replica leads, and reports where its history stands.

use std::{future::ready, time::Duration};

use kestrel_archive::{Archive, Error};
use kestrel_net::CallError;
use kestrel_node::{Alarm, Node};
use kestrel_protocol::{Role, call};
use kestrel_raft::{Machine, Replica};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

use super::{
    ClaimError, Extents, Own, Past, Reach, Reaches, Timeline, epochs_archive,
    lease::Keeper,
    store::Store,
    tenure::{Standing, Tenure},
};

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// It is in the status until a leader has had its first look.
const PENDING: &str = "epochPending";

/// Asks a group's leader which history it has.
#[derive(Clone, Serialize, Deserialize)]
pub struct AskTimeline;
call!(AskTimeline => Timeline, "/retention/AskTimeline", &[Role::Operator]);

/// Has the log store the nonce of an epoch that is about to declare it the chain. A copy of its disks
/// has the same history's name, and only the lack of this nonce can tell it to stop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Declare {
    pub nonce: u64,
}
call!(Declare => (), "/retention/Declare", &[Role::Operator]);

/// Runs beside a replica's uploads. `extents` reads how much of each history the chain's folder
/// holds, for the replica's own group at least.
pub async fn hold_epoch<M: Machine, Reading: Future<Output = Result<Extents, Error>>>(
    (node, replica): (&Node, &Replica<M>),
    read_own: impl Fn() -> Own,
    extents: impl Fn(Archive) -> Reading,
) {
    // The role has opened the same archive, and does not start if it cannot.
    let Some(chain) = node.open_archive().ok().flatten() else { return };
    let (store, extents) = (epochs_archive(&chain), || extents(chain.clone()));
    tokio::join!(
        Keeper::run((node, replica), &store, || read_own().timeline),
        look_while_leading((node, replica), &store, &read_own, extents)
    );
}

async fn look_while_leading<M: Machine, Reading: Future<Output = Result<Extents, Error>>>(
    (node, replica): (&Node, &Replica<M>),
    store: &impl Store,
    read_own: &impl Fn() -> Own,
    extents: impl Fn() -> Reading,
) {
    let (led, leading) = watch::channel(None);
    node.net.handle(move |_, AskTimeline| {
        let unknown = || CallError::Unavailable("this replica does not lead".into());
        ready(leading.borrow().ok_or_else(unknown))
    });
    let (mut tenure, mut report) = (Tenure::default(), Report::default());
    let mut term = 0;
    loop {
        // A leader that has been deposed, or has yet to apply its own recovery, speaks for nobody.
        let is_leading = replica.status().borrow().leading;
        if !is_leading || replica.barrier_without_permit().await.is_err() {
            led.send_replace(None);
            node.health.set(PENDING, true);
            Report::default().publish(node);
            sleep(RETRY_PAUSE).await;
            replica.status().wait_for(|status| status.leading).await.ok();
            continue;
        }
        // One that has only lost touch for a moment keeps what it has found.
        let now = replica.status().borrow().term;
        if std::mem::replace(&mut term, now) != now {
            report = Report::default();
        }
        let (own, had_lease) = (read_own(), replica.may_serve());
        led.send_replace(Some(own.timeline));
        match tenure.look(store, &own, extents(), rand::random()).await {
            Ok(standing @ (Standing::Chain(number) | Standing::Contested(number))) => {
                let is_contested = standing != Standing::Chain(number);
                // The extents of a long archive take a while to read.
                if !is_contested && report.problem.is_none() {
                    node.health.set(PENDING, ());
                }
                if tenure.has_just_read() || report.epoch != Some(number) {
                    let extents = extents().await.unwrap_or_default();
                    let past = Past::new(tenure.epochs.clone(), extents);
                    report = report.next(&past, &own, is_contested);
                }
            }
            Ok(Standing::Replaced(by)) => node.health.raise(replaced(own.timeline, by)),
            Ok(Standing::Conflicting(with)) => node.health.raise(conflict(own.timeline, with)),
            Ok(Standing::Unrecorded) | Err(ClaimError::Lost) => report = Report::default(),
            Err(ClaimError::Archive(why)) => {
                let problem = format!("the {} cannot check its epoch: {why}", node.role);
                report = Report { problem: Some(problem), ..Report::default() };
            }
        }
        // The nonce is committed before the epoch is claimed, so a barrier now shows it if it exists.
        let copied = |own: Own| tenure.epochs.declared_without(own.timeline, &own.declarations?);
        if copied(own.clone()).is_some()
            && replica.barrier_without_permit().await.is_ok()
            && let Some(by) = copied(read_own())
        {
            node.health.raise(is_a_copy(by));
        }
        report.publish(node);
        node.health.set(PENDING, ());
        // What kept the lease from it may have failed this look too.
        let next = Instant::now() + LOOK_INTERVAL;
        while !had_lease && !replica.may_serve() && Instant::now() < next {
            sleep(RETRY_PAUSE).await;
        }
        if had_lease {
            sleep_until(next).await;
        }
    }
}

fn replaced(own: Timeline, by: u64) -> Alarm {
    let detail = format!("Epoch {by} in the archive has replaced this replica's history, {own}.");
    Alarm::new("superseded", detail)
}

fn is_a_copy(by: u64) -> Alarm {
    let detail = format!(
        "Epoch {by} in the archive has declared another log to be the chain's. This replica runs \
         on a copy of that log's disks, from before then."
    );
    Alarm::new("superseded", detail)
}

fn conflict(own: Timeline, with: u64) -> Alarm {
    let detail = format!(
        "This replica's history, {own}, began without the archive, where epoch {with} has given \
         its generation to another restore."
    );
    Alarm::new("epoch_conflict", detail)
}

/// What a leader's status says of its epoch.
#[derive(Default)]
struct Report {
    epoch: Option<u64>,
    problem: Option<String>,
    /// Something to know before a restore, which is no fault.
    note: Option<String>,
    /// What the archive held at the last reading.
    reaches: Reaches,
}

impl Report {
    fn next(&self, past: &Past, Own { timeline, jumps, .. }: &Own, is_contested: bool) -> Self {
        let heads = past.heads(*timeline);
        let (flag, number) = (past.replace_flag(&heads), past.epochs.number_of(*timeline));
        let problem = is_contested.then(|| {
            let cause = match past.epochs.lost_marks.range(number + 1..).next() {
                Some(later) => format!(
                    "the archive has lost the mark of epoch {later}, which may have replaced"
                ),
                None => "another cluster has written to this archive beside".into(),
            };
            format!(
                "{cause} epoch {number}, so a restore would need --history. If this one is the \
                 chain, run `kestrel bootstrap {flag}`, which stops the other"
            )
        });
        // Hosts of releases up to 0.3.0 neither contest an epoch nor stop for one.
        let reaches = past.reaches();
        let is_writing = |(other, reach): &(&Timeline, &Reach)| {
            let has_moved = self.reaches.get(other).is_some_and(|was| was.index < reach.index);
            let is_recent = reaches.get(timeline).is_some_and(|own| reach.is_near(*own));
            other.role == timeline.role && *other != timeline && has_moved && is_recent
        };
        let problem = problem.or(reaches.iter().find(is_writing).map(|(other, _)| {
            format!(
                "the history {other} was still writing to this archive within the last minute: \
                 stop its hosts if they run"
            )
        }));
        let would_ask = timeline.role == Role::Ledger
            && !past.dropped(&Vec::from_iter(heads), jumps).is_empty();
        let note = would_ask.then(|| {
            format!(
                "The archive has events of another history that nobody has given up, so restore \
                 with --history {}, or give them up now with `kestrel bootstrap {flag}`",
                timeline.lineage
            )
        });
        Self { epoch: Some(number), problem, note, reaches }
    }

    fn publish(&self, node: &Node) {
        let failing = metrics::gauge!(format!("kestrel_{}_epoch_failing", node.role));
        failing.set(u8::from(self.problem.is_some()));
        node.health.set("epoch", self.epoch);
        node.health.set("epochProblem", &self.problem);
        node.health.set("archiveNote", &self.note);
    }
}
