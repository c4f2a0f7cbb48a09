//! A replica that has just started, was frozen, or has had no leader reads the epochs before it serves.
//!
//! The chain may have been restored meanwhile. A leader finds that out at its next look, but would
//! answer clients until then, and so would each replica that is elected after it.
//!
//! If the archive cannot be read, another replica may read it instead. Failing that, a group goes on by
//! itself only after a pause too short for anybody to have given it up. Otherwise the operator must say.
//! The same goes for an archive that leaves a [`Doubt`].

use std::{future::ready, pin::pin, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_archive::{Archive, Error};
use kestrel_net::CallError;
use kestrel_node::{Node, Status};
use kestrel_protocol::{Role, call};
use kestrel_raft::{Machine, Permit, Replica, Voters};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::{
    OBJECTION_WAIT, Timeline,
    recognition::Recognition,
    store::{self, Store},
    voters,
};

/// A replica that has not run, or not been in touch with its group, for this long has to check again.
const PERMIT_TIME: Duration = Duration::from_secs(2);
/// After a short silence, the archive is waited for only this long.
const PATIENCE: Duration = Duration::from_secs(2);
/// A group that has taken no command for this long may have been given up.
const LONG_SILENCE: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_millis(100);
const ASK_INTERVAL: Duration = Duration::from_millis(500);
const ASK_LIMIT: Duration = Duration::from_secs(10);
const PROBLEM: &str = "wakingProblem";
const UNREAD: &str = "cannot read the archive";

/// Has another replica read the archive.
#[derive(Clone, Serialize, Deserialize)]
struct LookUp {
    timeline: Timeline,
}
call!(LookUp => Finding, "/retention/LookUp", &[Role::Log, Role::Ledger]);

/// What the archive says of one history.
#[derive(Clone, Serialize, Deserialize)]
struct Finding {
    is_replaced: bool,
    voters: Option<Voters>,
    has_group: bool,
    /// The epoch of a later recovery, which may have been unable to name this history.
    forced_past: Option<u64>,
}

/// Why a replica cannot tell whether it has been replaced.
#[derive(Clone, Copy)]
enum Doubt {
    Unread,
    Emptied,
    ForcedPast(u64),
}

impl Doubt {
    fn explain(self, role: Role) -> String {
        let (cause, remedy) = match self {
            Self::Unread => (UNREAD.into(), "bring the archive back"),
            Self::Emptied => ("finds its archive emptied".into(), "bring the archive back"),
            Self::ForcedPast(epoch) => {
                (format!("finds a later recovery in epoch {epoch}"), "power these hosts off")
            }
        };
        format!(
            "the {role} has been stopped and {cause}, so it cannot tell whether a restore or a \
             recovery has replaced it: {remedy}, or if none has, run `kestrel replica confirm-epoch`"
        )
    }
}

/// Whether a replica waits for the operator although it has read the archive, which did not name it.
pub fn doubts_what_it_read(status: &Status) -> bool {
    status.details.get(PROBLEM).and_then(|it| it.as_str()).is_some_and(|it| !it.contains(UNREAD))
}

/// The operator's word that nothing has replaced a replica's history. It counts only while that waits.
#[derive(Clone, Serialize, Deserialize)]
pub struct ConfirmEpoch {}
call!(ConfirmEpoch => (), "/retention/ConfirmEpoch", &[Role::Operator]);

pub(super) struct Guard<'a, M: Machine, F> {
    pub node: &'a Node,
    pub replica: &'a Replica<M>,
    pub store: &'a Archive,
    pub recognition: &'a Recognition,
    pub own: F,
}

impl<M: Machine, F: Fn() -> Timeline> Guard<'_, M, F> {
    /// Keeps renewing the replica's permit.
    pub async fn run(&self) {
        let confirmations = self.serve();
        loop {
            self.replica.serve_under(Permit::ENDED);
            self.node.health.set(PROBLEM, ());
            let (mut permit, mut is_clear) = (Permit::lasting(PERMIT_TIME), false);
            let mut check = pin!(self.until_clear(&confirmations));
            loop {
                tokio::select! {
                    () = &mut check, if !is_clear => is_clear = true,
                    () = kestrel_net::next_tick(TICK) => {}
                }
                // In this order, a freeze between the two cannot go unnoticed.
                let renewed = Permit::lasting(PERMIT_TIME);
                if permit.has_ended() {
                    break;
                }
                if self.replica.status().borrow().in_touch {
                    permit = renewed;
                }
                if is_clear {
                    self.replica.serve_under(permit);
                }
            }
        }
    }

    fn serve(&self) -> watch::Sender<()> {
        let (store, confirmations) = (self.store.clone(), watch::Sender::new(()));
        self.node.net.handle(move |_, LookUp { timeline }| {
            let store = store.clone();
            let unavailable = |error: Error| CallError::Unavailable(error.to_string());
            async move { look_up(&store, timeline).await.map_err(unavailable) }
        });
        let confirm = confirmations.clone();
        self.node.net.handle(move |_, ConfirmEpoch {}| {
            confirm.send_replace(());
            ready(Ok(()))
        });
        confirmations
    }

    async fn until_clear(&self, confirmations: &watch::Sender<()>) {
        until_unreplaced(&self.own, || self.find_replaced(confirmations.subscribe())).await;
        while self.replica.outgrown_by().is_some() {
            sleep(TICK).await;
        }
    }

    /// This replica's history, if that has been replaced.
    async fn find_replaced(&self, mut confirmations: watch::Receiver<()>) -> Option<Timeline> {
        let doubt = &Mutex::new(Doubt::Unread);
        let found = tokio::select! {
            biased;
            found = self.find_settled(doubt) => Some(found),
            _ = confirmations.changed() => None,
            () = self.until_pause_is_short(doubt) => None,
        };
        self.node.health.set(PROBLEM, ());
        let (timeline, finding) = found?;
        finding.is_replaced.then_some(timeline)
    }

    /// A group that was forced while the archive was away claims its epoch once that is back, so it
    /// is given the time to.
    async fn find_settled(&self, doubt: &Mutex<Doubt>) -> (Timeline, Finding) {
        let began = Instant::now();
        let found = self.find(doubt).await;
        if found.1.is_replaced || began.elapsed() < PATIENCE {
            return found;
        }
        sleep(OBJECTION_WAIT).await;
        self.find(doubt).await
    }

    async fn find(&self, doubt: &Mutex<Doubt>) -> (Timeline, Finding) {
        tokio::select! {
            biased;
            found = self.read(doubt) => found,
            found = self.ask_others(doubt) => found,
        }
    }

    /// Says whether a finding settles the question, and if not, notes why.
    fn weigh(&self, finding: &Finding, doubt: &Mutex<Doubt>) -> bool {
        finding.voters.iter().for_each(|voters| self.replica.hear_of(voters.clone()));
        let is_emptied = !finding.has_group && self.recognition.has_seen_group();
        let left =
            finding.forced_past.map(Doubt::ForcedPast).or(is_emptied.then_some(Doubt::Emptied));
        left.filter(|_| !finding.is_replaced).inspect(|left| *doubt.lock() = *left).is_none()
    }

    async fn read(&self, doubt: &Mutex<Doubt>) -> (Timeline, Finding) {
        loop {
            let timeline = (self.own)();
            match look_up(self.store, timeline).await {
                Ok(finding) if self.weigh(&finding, doubt) => return (timeline, finding),
                Ok(_) => sleep(ASK_INTERVAL).await,
                Err(_) => sleep(TICK).await,
            }
        }
    }

    async fn ask_others(&self, doubt: &Mutex<Doubt>) -> (Timeline, Finding) {
        let net = &self.node.net;
        loop {
            sleep(ASK_INTERVAL).await;
            let call = &LookUp { timeline: (self.own)() };
            let (topology, mut answers) = (net.topology(), FuturesUnordered::new());
            for node in topology.of_role(Role::Log).chain(topology.of_role(Role::Ledger)) {
                if node.name != net.name() {
                    let peer = net.peer(&node.name);
                    answers.push(async move { peer.call(call, ASK_LIMIT).await });
                }
            }
            while let Some(answer) = answers.next().await {
                if let Some(finding) = answer.ok().filter(|it| self.weigh(it, doubt)) {
                    return (call.timeline, finding);
                }
            }
        }
    }

    /// That is also how a replica goes on whose leader serves already.
    async fn until_pause_is_short(&self, doubt: &Mutex<Doubt>) {
        let Self { node, replica, .. } = self;
        sleep(PATIENCE).await;
        let began = Instant::now();
        // The group's time stands still with paused virtual machines, whose wall clocks then leap.
        let is_long = |silence: Duration| {
            silence >= began.elapsed().min(LONG_SILENCE)
                && silence + replica.lead_of_wall_clocks() >= LONG_SILENCE
        };
        // A log that rests is silent whenever nobody uses it.
        while replica.silence().is_some_and(is_long) && !node.rests_when_idle {
            let problem = doubt.lock().explain(node.role);
            node.health.set(PROBLEM, problem);
            sleep(TICK).await;
        }
    }
}

/// Only a leader stops for good, since a survivor may yet bring a replica into its own history. That
/// may have been replaced too.
async fn until_unreplaced<Found: Future<Output = Option<Timeline>>>(
    own: impl Fn() -> Timeline,
    find_replaced: impl Fn() -> Found,
) {
    while let Some(replaced) = find_replaced().await {
        while own() == replaced {
            sleep(TICK).await;
        }
    }
}

async fn look_up(store: &impl Store, timeline: Timeline) -> Result<Finding, Error> {
    let names = store.names().await?;
    let (epochs, voters) = tokio::try_join!(
        store::read_listed(store, &names),
        voters::latest(store, &names, timeline)
    )?;
    Ok(Finding {
        is_replaced: epochs.replacing(timeline).is_some(),
        voters,
        has_group: voters::has_group(&names, timeline.role),
        forced_past: epochs.forced_past(timeline).map(|it| it.number),
    })
}

#[cfg(test)]
mod tests {
    use kestrel_raft::Identity;

    use super::*;
    use crate::Lineage;

    #[tokio::test(start_paused = true)]
    async fn a_replica_that_is_brought_into_another_replaced_history_still_waits() {
        let (identity, began) = (Identity::random(), Instant::now());
        let own = || {
            let lineage = Lineage { identity, forced_s: began.elapsed().as_secs() / 60 };
            Timeline { role: Role::Ledger, lineage }
        };
        until_unreplaced(own, || ready(Some(own()).filter(|it| it.lineage.forced_s < 2))).await;
        assert_eq!(own().lineage.forced_s, 2, "it serves a replaced history");
    }
}
