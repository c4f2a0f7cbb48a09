//! What passes between a participant's verifiers.

use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kestrel_follower::Mirror;
use kestrel_net::{CallError, Caller, Topology};
use kestrel_node::Node;
use kestrel_protocol::ledger::{FollowLedger, GetHead};
use kestrel_protocol::{Role, call};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::node::Shared;
use crate::standby::{Checkpointed, Need, Progress, Standby};
use crate::verifier::Verdict;

const TICK: Duration = Duration::from_millis(250);
/// A stream that brings nothing for this long is opened again.
pub const SILENCE: Duration = Duration::from_secs(3);
/// About how long a standby watches its machine for room, before it verifies beside a twin that is well.
const ROOM_WINDOW: Duration = Duration::from_secs(20);
/// A verifier stands by again once its twin has been well for this many proofs.
const PROOFS_TO_REST: u32 = 4;
/// How often a verifier looks whether proofs have become long enough for it to stand by.
const TIMING_CHECK: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowTwin;
call!(FollowTwin => Update, "/verifier/FollowTwin", &[Role::Verifier]);

#[derive(Serialize, Deserialize)]
pub struct Update {
    generation: u64,
    pub progress: Progress,
    verdicts: Vec<Verdict>,
}

/// The verifier that `name` stands by for, unless it is the one that always verifies. Participants
/// take turns in the choice, so that hosts which each have one verifier of all share the work.
fn first_choice(topology: &Topology, name: &str) -> Option<String> {
    let mut participants = Vec::new();
    for verifier in topology.of_role(Role::Verifier) {
        if !participants.contains(&&verifier.participant) {
            participants.push(&verifier.participant);
        }
    }
    let own = &topology.node(name)?.participant;
    let turn = participants.iter().position(|participant| *participant == own)?;
    let twins =
        Vec::from_iter(topology.of_role(Role::Verifier).filter(|it| it.participant == *own));
    Some(twins[turn % twins.len()].name.clone()).filter(|first| first != name)
}

/// Tells this participant's other verifiers, and nobody else, all that a standby needs.
pub fn serve(node: &Node, shared: &Arc<Shared>) {
    let net = node.net.clone();
    let admit = move |caller: &Caller| {
        let topology = net.topology();
        let participant = |name| topology.node(name).and_then(|node| node.participant.as_ref());
        let is_twin =
            participant(&caller.name).is_some_and(|it| participant(net.name()) == Some(it));
        is_twin.then_some(()).ok_or_else(|| CallError::Denied("it is another participant's".into()))
    };
    kestrel_follower::share_checkpoints(node, admit.clone());

    let (own, shared) = (node.clone(), shared.clone());
    let update = move || {
        let mut progress = *shared.progress.lock();
        progress.is_ready &= own.health.is_ready();
        progress.is_draining = own.health.drain().has_begun();
        let verdicts = shared.verifier.read().verdicts().to_vec();
        Update { generation: own.data.generation(), progress, verdicts }
    };
    node.net.handle_stream(move |caller, FollowTwin| {
        let updates =
            stream::unfold((update.clone(), sleep(Duration::ZERO)), async |(update, pause)| {
                pause.await;
                Some((Ok(update()), (update, kestrel_net::next_tick(TICK))))
            });
        ready(admit(&caller).map(|()| updates))
    });
}

/// Follows the first choice among this participant's verifiers.
pub struct Watcher {
    node: Node,
    shared: Arc<Shared>,
    /// With its clock, which stands still while this process does.
    standby: Mutex<(Standby, Duration)>,
    /// The twin's last.
    checkpoint: watch::Sender<Option<Checkpointed>>,
}

impl Watcher {
    pub fn new(node: &Node, shared: &Arc<Shared>, standby: Standby) -> Self {
        let (standby, checkpoint) = (Mutex::new((standby, Duration::ZERO)), Default::default());
        Self { node: node.clone(), shared: shared.clone(), standby, checkpoint }
    }

    /// Returns once this verifier is needed.
    pub async fn stand_by(&self, has_key: &watch::Receiver<bool>) -> Need {
        if !self.tell(|standby, _| standby.is_possible()) {
            return Need::SlowStart;
        }
        let Some(twin) = self.twin() else { return Need::Chosen };
        let (health, mirror) = (&self.node.health, Mirror::new(&self.node));
        health.set("standbyFor", &twin);
        let (copied, window) =
            (Mutex::new(None), ROOM_WINDOW.mul_f64(rand::random_range(0.5..1.5)));
        let decide = self.each_tick(|standby, now| {
            standby.on_copied(now, *copied.lock());
            health.set_ready(standby.has_twin() && copied.lock().is_some() && *has_key.borrow());
            metrics::gauge!("kestrel_standby_start_seconds").set(standby.start_time());
            standby.decide(now, window, crate::effort::idle)
        });
        let need = tokio::select! {
            need = decide => need,
            () = self.until_twin_is_not(Some(&twin)) => Need::Chosen,
            never = self.listen(&twin) => never,
            never = self.keep_copying(&twin, &mirror, &copied) => never,
        };
        health.set("standbyFor", ());
        mirror.stop().await;
        need
    }

    /// For a verifier that has started: returns once it could stand by again.
    pub async fn until_spare(&self) {
        while !self.could_stand_by() {
            sleep(TIMING_CHECK).await;
        }
        let rest = || PROOFS_TO_REST * Duration::from_millis(self.node.timing().proof_ms.0);
        loop {
            self.until_twin_is_not(None).await;
            let Some(twin) = self.twin() else { continue };
            self.tell(|standby, _| standby.stop_copying());
            // A node that cannot write checkpoints could not copy any.
            let own = || self.shared.progress.lock().checkpoint;
            let mut since = None;
            let decide = self.each_tick(|standby, now| {
                since = standby.could_rest(now).then(|| since.unwrap_or((now, own())));
                since.filter(|(at, saved)| now >= *at + rest() && own() != *saved).map(drop)
            });
            tokio::select! {
                () = decide => return,
                () = self.until_twin_is_not(Some(&twin)) => {}
                never = self.listen(&twin) => never,
            }
        }
    }

    fn twin(&self) -> Option<String> {
        first_choice(&self.node.net.topology(), &self.node.name)
    }

    async fn until_twin_is_not(&self, twin: Option<&str>) {
        let mut topology = self.node.net.watch_topology();
        if topology
            .wait_for(|it| first_choice(it, &self.node.name).as_deref() != twin)
            .await
            .is_err()
        {
            pending().await
        }
    }

    fn could_stand_by(&self) -> bool {
        self.tell(|standby, _| standby.is_possible())
    }

    fn tell<T>(&self, tell: impl FnOnce(&mut Standby, Duration) -> T) -> T {
        let (standby, now) = &mut *self.standby.lock();
        let timing = self.node.timing();
        standby.on_timing(timing, crate::node::lag(timing));
        tell(standby, *now)
    }

    async fn each_tick<T>(&self, mut decide: impl FnMut(&mut Standby, Duration) -> Option<T>) -> T {
        loop {
            let before = Instant::now();
            kestrel_net::next_tick(TICK).await;
            self.standby.lock().1 += before.elapsed().min(2 * TICK);
            if self.shared.take_missed() {
                self.tell(Standby::on_missed);
            }
            if let Some(decided) = self.tell(&mut decide) {
                return decided;
            }
        }
    }

    async fn listen(&self, twin: &str) -> ! {
        tokio::select! {
            never = self.follow_twin(twin) => never,
            never = self.follow_ledger() => never,
        }
    }

    async fn follow_twin(&self, twin: &str) -> ! {
        loop {
            if let Ok(mut updates) = self.node.net.peer(twin).stream(&FollowTwin, SILENCE).await {
                while let Ok(Some(Ok(update))) = timeout(SILENCE, updates.next()).await
                    && update.generation == self.node.data.generation()
                {
                    let Update { progress, verdicts, .. } = update;
                    self.shared.verifier.write().take(verdicts);
                    self.tell(|standby, now| standby.on_progress(now, progress));
                    let new = progress.checkpoint;
                    self.checkpoint.send_if_modified(|old| std::mem::replace(old, new) != new);
                }
            }
            sleep(TICK).await;
        }
    }

    async fn follow_ledger(&self) -> ! {
        let Node { net, genesis, data, .. } = &self.node;
        net.follow_only(data.generation());
        let head = loop {
            match net.group(Role::Ledger).call(&GetHead, SILENCE).await {
                Ok(head) => break head,
                Err(_) => sleep(TICK).await,
            }
        };
        net.note_terms(&head);
        self.tell(|standby, now| standby.on_ledger(now, head.number, head.holds.len));
        let mut position =
            FollowLedger { commit: head.number + 1, holds_epoch: 0, holds_len: head.holds.len };
        let mut feed = net.ledger_feed(position, &genesis.params);
        loop {
            let update = feed.next().await.update;
            position.advance(&update);
            let head = position.commit - 1;
            self.tell(|standby, now| standby.on_ledger(now, head, position.holds_len));
            self.tell(|standby, _| standby.on_mandates(update.heartbeat.may_have_mandates));
            self.shared.note_confirmers(&update.heartbeat);
            if self.shared.is_standing_by() {
                crate::node::report_head(&self.node, head);
            }
        }
    }

    async fn keep_copying(
        &self,
        twin: &str,
        mirror: &Mirror,
        copied: &Mutex<Option<Checkpointed>>,
    ) -> ! {
        let (source, mut latest) =
            (self.node.net.peer(twin).for_bulk(), self.checkpoint.subscribe());
        loop {
            let is_new = |latest: &Option<_>| latest.is_some() && *latest != *copied.lock();
            let wanted = *latest.wait_for(is_new).await.expect("`self` holds the sender");
            match mirror.copy(&source).await {
                Ok(()) => *copied.lock() = wanted,
                Err(error) => {
                    tracing::warn!(twin, %error, "cannot copy the twin's checkpoints");
                    sleep(4 * TICK).await;
                }
            }
        }
    }
}
