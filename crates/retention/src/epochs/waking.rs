//! A replica that has just started, was frozen, or has had no leader reads the epochs before it serves.
//!
//! The chain may have been restored meanwhile. A leader finds that out at its next look, but would
//! answer clients until then, and so would each replica that is elected after it.
//!
//! If the archive cannot be read, another replica may read it instead. Failing that, a group goes on by
//! itself only after a pause too short for anybody to have given it up. Otherwise the operator must say.

use std::{future::ready, pin::pin, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use kestrel_archive::{Archive, Error};
use kestrel_net::CallError;
use kestrel_node::Node;
use kestrel_protocol::{Role, call};
use kestrel_raft::{Machine, Permit, Replica, Voters};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::sleep};

use super::{
    Timeline,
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
}

/// The operator's word that nothing has replaced a replica's history. It counts only while that waits.
#[derive(Clone, Serialize, Deserialize)]
pub struct ConfirmEpoch {}
call!(ConfirmEpoch => (), "/retention/ConfirmEpoch", &[Role::Operator]);

pub(super) struct Guard<'a, M: Machine, F> {
    pub node: &'a Node,
    pub replica: &'a Replica<M>,
    pub store: &'a Archive,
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
            let mut check = pin!(self.until_clear(confirmations.subscribe()));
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

    async fn until_clear(&self, mut confirmations: watch::Receiver<()>) {
        let timeline = (self.own)();
        let finding = tokio::select! {
            biased;
            finding = self.read(timeline) => Some(finding),
            finding = self.ask_others(timeline) => Some(finding),
            _ = confirmations.changed() => None,
            () = self.until_pause_is_short() => None,
        };
        self.node.health.set(PROBLEM, ());
        let Some(Finding { is_replaced, voters }) = finding else { return };
        voters.into_iter().for_each(|voters| self.replica.hear_of(voters));
        // Only a leader stops for good, since a survivor may yet bring this replica into its own history.
        while is_replaced && (self.own)() == timeline || self.replica.outgrown_by().is_some() {
            sleep(TICK).await;
        }
    }

    async fn read(&self, timeline: Timeline) -> Finding {
        loop {
            match look_up(self.store, timeline).await {
                Ok(finding) => return finding,
                Err(_) => sleep(TICK).await,
            }
        }
    }

    async fn ask_others(&self, timeline: Timeline) -> Finding {
        let (net, call) = (&self.node.net, &LookUp { timeline });
        loop {
            sleep(ASK_INTERVAL).await;
            let (topology, mut answers) = (net.topology(), FuturesUnordered::new());
            for node in topology.of_role(Role::Log).chain(topology.of_role(Role::Ledger)) {
                if node.name != net.name() {
                    let peer = net.peer(&node.name);
                    answers.push(async move { peer.call(call, ASK_LIMIT).await });
                }
            }
            while let Some(answer) = answers.next().await {
                if let Ok(finding) = answer {
                    return finding;
                }
            }
        }
    }

    /// That is also how a replica goes on whose leader serves already.
    async fn until_pause_is_short(&self) {
        let Self { node, replica, .. } = self;
        sleep(PATIENCE).await;
        // A log that rests is silent whenever nobody uses it.
        while replica.silence().is_some_and(|it| it >= LONG_SILENCE) && !node.rests_when_idle {
            let problem = format!(
                "the {} has been stopped and cannot read the archive, so it cannot tell whether a \
                 restore or a recovery has replaced it: bring the archive back, or if none has, run \
                 `kestrel replica confirm-epoch`",
                node.role
            );
            node.health.set(PROBLEM, problem);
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
    Ok(Finding { is_replaced: epochs.replacing(timeline).is_some(), voters })
}
