//! The verifier's process: it stands by until it is needed. Then one thread derives the blocks, and
//! calls read the verdicts.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use kestrel_chain::{Chain, ChainOptions, Event, ExecutorKind, Mode};
use kestrel_follower::{
    Chase, Follower, Options, follow_log_recoveries, longest_gather, on_own_thread,
};
use kestrel_net::{CallError, Net};
use kestrel_node::Node;
use kestrel_protocol::ledger::{ConfirmersVersion, Heartbeat};
use kestrel_protocol::log::CheckLog;
use kestrel_protocol::mandates::RecordSeals;
use kestrel_protocol::proving::{Confirm, Unconfirmed};
use kestrel_protocol::{Confirmation, NodeTag, Position, Role, terms::Timing};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior, timeout_at};

use crate::effort::Effort;
use crate::provisional;
use crate::standby::{Progress, Standby};
use crate::twin::{self, Watcher};
use crate::{Report, Reporter, SealRecorder, Verifier, false_block};

const LONGEST_TURN: Duration = Duration::from_secs(1);
/// With a proof too short for turns this long, a verifier executes whatever arrives at once.
const SHORTEST_TURN: Duration = Duration::from_millis(25);
/// It then still looks at its readiness this often.
const READINESS_CHECK: Duration = Duration::from_millis(100);
/// How long a call for a confirmation waits for the block's verdict. A builder pauses before it asks
/// again, so an answer just too early would cost the block all of that pause.
const VERDICT_WAIT: Duration = Duration::from_millis(250);

pub(crate) struct Shared {
    pub verifier: RwLock<Verifier>,
    /// Changes whenever `verifier` may have a new verdict of its own.
    has_sealed: watch::Sender<()>,
    pub progress: Mutex<Progress>,
    pub confirmers_version: watch::Sender<ConfirmersVersion>,
    /// What `verifier` has been told of the log's last recovery.
    pub log_forced_s: watch::Sender<Option<u64>>,
    /// Whether a builder has asked for a block that has no verdict from the twin.
    is_missed: AtomicBool,
    is_standing_by: AtomicBool,
}

impl Shared {
    fn new(verifier: Verifier) -> Self {
        Self {
            verifier: RwLock::new(verifier),
            has_sealed: watch::Sender::default(),
            progress: Mutex::default(),
            confirmers_version: watch::Sender::new(Heartbeat::default().confirmers_version()),
            log_forced_s: watch::Sender::new(None),
            is_missed: AtomicBool::new(false),
            is_standing_by: AtomicBool::new(true),
        }
    }

    pub fn note_confirmers(&self, heartbeat: &Heartbeat) {
        let new = heartbeat.confirmers_version();
        self.confirmers_version.send_if_modified(|old| std::mem::replace(old, new) != new);
    }

    fn note_log_forced(&self, unix_s: u64) {
        self.verifier.write().set_log_forced(unix_s);
        self.log_forced_s.send_if_modified(|old| old.replace(unix_s) != Some(unix_s));
    }

    async fn confirm(self: Arc<Self>, call: Confirm) -> Result<Confirmation, Unconfirmed> {
        let (mut seals, deadline) = (self.has_sealed.subscribe(), Instant::now() + VERDICT_WAIT);
        self.is_missed.fetch_or(!self.verifier.read().twin_confirms(call.block), Relaxed);
        loop {
            let answer = self.verifier.read().confirm(&call);
            let may_come = matches!(answer, Err(Unconfirmed::Unknown)) && !self.is_standing_by();
            if !may_come || timeout_at(deadline, seals.changed()).await.is_err() {
                let (hash, is_given) = (call.block, answer.is_ok());
                tracing::debug!(target: "kestrel::blocks", %hash, is_given, "confirmed");
                return answer;
            }
        }
    }

    pub fn take_missed(&self) -> bool {
        self.is_missed.swap(false, Relaxed)
    }

    pub fn is_standing_by(&self) -> bool {
        self.is_standing_by.load(Relaxed)
    }
}

/// Returns `Ok` when the process should start over: to stand by again, which frees the state, or to
/// leave a provisional start.
pub async fn run(node: Node) -> anyhow::Result<()> {
    let participant = node.secrets.participant.clone().context("a verifier needs a participant")?;
    if node.is_reference {
        kestrel_chain::use_only_reference_code();
    }
    node.health.set("reference", node.is_reference.then_some(true));
    metrics::gauge!("kestrel_verifier_reference").set(u8::from(node.is_reference));
    let ring = crate::KeyRing::load(&node.keys_dir, &participant, &node.genesis)?;
    let key = participant.key.clone().unwrap_or_else(|| ring.first());
    let shared = Arc::new(Shared::new(Verifier::new(participant.name.clone(), key)));
    let has_key = crate::keys::follow(&node, participant, ring, shared.clone());
    let (told, asked) = (shared.clone(), shared.clone());
    node.net.spawn(follow_log_recoveries(node.clone(), move |unix_s| told.note_log_forced(unix_s)));
    let note_confirmed = kestrel_follower::keep_last_confirmed(&node);
    node.net.handle(move |_, call: Confirm| {
        let (shared, note_confirmed, block) = (asked.clone(), note_confirmed.clone(), call.block);
        async move {
            let answer = shared.clone().confirm(call).await;
            if let Some(number) = shared.verifier.read().number_of(block).filter(|_| answer.is_ok())
            {
                note_confirmed(number, block);
            }
            Ok(answer)
        }
    });

    let watcher = Watcher::new(&node, &shared, new_standby(&node, node.timing()));
    metrics::gauge!("kestrel_verifier_standby").set(1);
    let need = watcher.stand_by(&has_key).await;
    tracing::info!("verifying, because {need}");
    metrics::gauge!("kestrel_verifier_standby").set(0);
    shared.is_standing_by.store(false, Relaxed);

    twin::serve(&node, &shared);
    let (own, verifying) = (node.clone(), shared.clone());
    let replaced = async move { crate::drain::until_replaced(&own, &verifying).await };
    node.net.spawn(node.health.drain().hand_over("its twin to catch up", replaced));
    let (health, started) = (node.health.clone(), shared.clone());
    let proof = Duration::from_millis(node.timing().proof_ms.0);
    node.net.spawn(async move {
        // A standby that was ready stays so while it catches up, until its twin's verdicts run out.
        tokio::time::sleep(proof / 2).await;
        if !started.progress.lock().is_ready {
            health.set_ready(false);
        }
    });
    tokio::select! {
        ended = verify(node, shared, has_key) => ended,
        () = watcher.until_spare() => {
            tracing::info!("the twin is well again; standing by");
            Ok(())
        }
    }
}

fn new_standby(node: &Node, timing: Timing) -> Standby {
    Standby::new(timing, lag(timing), node.cores)
}

/// The longest that a verifier which keeps up leaves a record unexecuted.
pub(crate) fn lag(timing: Timing) -> Duration {
    turn_period(timing) + longest_gather(timing)
}

async fn verify(
    node: Node,
    shared: Arc<Shared>,
    has_key: watch::Receiver<bool>,
) -> anyhow::Result<()> {
    // It has a whole proof's time, so on a shared machine a builder's heavy work goes first.
    kestrel_chain::set_up_long_thread(kestrel_net::threads::yielding());
    let options = Options { mode: Mode::Verify, latest_start: None };
    let follower = kestrel_follower::start(&node, options).await?;
    let regret = provisional::watch(&node, &shared, &follower, has_key.clone());
    tokio::select! {
        ended = derive(node.clone(), shared.clone(), follower, has_key) => ended,
        why = regret => {
            tracing::warn!("starting again from a committed block, because {why}");
            Ok(kestrel_follower::discard_provisional(&node)?)
        }
    }
}

async fn derive(
    node: Node,
    shared: Arc<Shared>,
    Follower { head, mut inputs, checkpoints, .. }: Follower,
    has_key: watch::Receiver<bool>,
) -> anyhow::Result<()> {
    anyhow::ensure!(head.state.is_reference() || !node.is_reference, "it has the wrong trie");
    let executor = if node.is_reference { ExecutorKind::Reference } else { ExecutorKind::Fast };
    let mut chain = Chain::with(head, ChainOptions { executor, keeps_receipts: false });
    inputs.watch_seals(&mut chain);
    let (mut turns, mut reporter, started) = (turns(&node), Reporter::default(), Instant::now());
    on_own_thread(async move {
        let (mut has_turn, mut is_ready, mut effort) = (false, false, Effort::new());
        let mut chase = Chase::default();
        let recorder = Arc::new(Mutex::new(SealRecorder::default()));
        loop {
            let now_ms = started.elapsed().as_millis() as u64;
            for report in reporter.reports(now_ms, &chain) {
                tokio::spawn(send(node.net.clone(), report, chain.ledger().log_forced_s));
            }
            if let Some(call) = recorder.lock().due(now_ms, &chain) {
                tokio::spawn(record(node.net.clone(), call, recorder.clone(), started));
            }
            let timing = node.timing();
            if turns.period() != tick_period(timing) {
                turns = self::turns(&node);
            }
            let takes_turns = turn_period(timing) > SHORTEST_TURN;
            // A commit is applied at once, since the log waits behind it.
            has_turn |= !takes_turns || !chain.has_capacity() || !inputs.has_caught_up(&chain);
            has_turn &= chain.is_busy();
            if !has_turn || !chain.has_work() {
                tokio::select! {
                    biased;
                    _ = turns.tick() => has_turn = true,
                    input = inputs.next(&chain) => {
                        input.feed(&mut chain);
                        shared.note_confirmers(chain.ledger());
                        continue;
                    }
                }
            }
            let events = chain.advance().inspect_err(|diverged| {
                false_block(diverged, chain.ledger())
                    .into_iter()
                    .for_each(|it| node.health.raise(it));
            });
            for event in events? {
                match event {
                    Event::Proposed(block) => effort.on_sealed(block.header.number),
                    Event::Finalized(block) => {
                        report_head(&node, block.header.number);
                        checkpoints.offer(block);
                    }
                    Event::Voided { origin, .. } => accuse(&node.net, origin),
                    _ => {}
                }
            }
            {
                let mut verifier = shared.verifier.write();
                verifier.learn(&chain);
                verifier.vouch_for(inputs.log_forced_s());
            }
            shared.has_sealed.send_replace(());
            // A checkpoint of the blocks in flight spares a standby executing those.
            if new_standby(&node, timing).is_possible() {
                provisional::offer(&chain, &shared, &checkpoints);
            }
            if inputs.has_caught_up(&chain) {
                let is_behind =
                    node.health.note_heads(chain.head().header.number, inputs.heard.number());
                is_ready = chase.has_closed_in(&chain) && !is_behind && *has_key.borrow();
                node.health.set_ready(is_ready);
            }
            *shared.progress.lock() = effort.progress(is_ready, &chain, checkpoints.saved());
        }
    })
    .await
}

pub(crate) fn report_head(node: &Node, number: u64) {
    node.health.set("head", number);
    metrics::gauge!("kestrel_head_number").set(number as f64);
}

/// `log_forced_s` names the history of the log that this node's copy of the hold list is for.
async fn send(net: Net, report: Report, log_forced_s: Option<u64>) {
    if let Err(error) = deliver(&net, report, log_forced_s).await {
        tracing::warn!(%error, "a report did not arrive, and will be made again");
    }
}

async fn record(net: Net, call: RecordSeals, recorder: Arc<Mutex<SealRecorder>>, started: Instant) {
    let reply = net.group(Role::Ledger).call_patiently(&call).await;
    let reply = reply.inspect_err(|error| tracing::warn!(%error, "cannot record a seal yet"));
    recorder.lock().on_reply(started.elapsed().as_millis() as u64, reply.ok());
}

async fn deliver(net: &Net, report: Report, log_forced_s: Option<u64>) -> Result<(), CallError> {
    let (log, ledger) = (net.group(Role::Log), net.group(Role::Ledger));
    let check = CheckLog { before: Position(0) };
    match report {
        Report::Forged(call) => log.call_patiently(&call).await,
        // An entry for records that the log has since lost is no lie. Harrowgate drops it as soon as
        // it hears of that recovery.
        _ if Some(log.call_patiently(&check).await?.forced_s) != log_forced_s => Ok(()),
        Report::FalseEntry(call) => {
            tracing::error!(index = call.entry.len - 1, "objecting to an entry of the hold list");
            ledger.call_patiently(&call).await
        }
        Report::LostOrder(call) => ledger.call_patiently(&call).await,
    }
}

fn accuse(net: &Net, origin: NodeTag) {
    let topology = net.topology();
    let sender = topology
        .nodes
        .iter()
        .find(|it| it.role.serves_wallets() && NodeTag::of(&it.name) == origin);
    let name = sender.map_or("an rpc or front node that has been removed", |node| &node.name);
    net.accuse(name, "appended a transaction with a false hash or sender");
}

/// When this verifier executes what has arrived. It has a whole proof time to do that, so
/// verifiers take turns, rather than all rush a shared machine at once.
fn turns(node: &Node) -> Interval {
    let topology = node.net.topology();
    let period_ms = tick_period(node.timing()).as_millis() as u64;
    let verifiers = topology.of_role(Role::Verifier).count().max(1) as u64;
    let phase_ms = period_ms * topology.rank(&node.name).unwrap_or(0) as u64 / verifiers;
    let unix_ms = kestrel_net::unix_ms();
    let first = Duration::from_millis((phase_ms + period_ms - unix_ms % period_ms) % period_ms);
    let mut turns =
        tokio::time::interval_at(Instant::now() + first, Duration::from_millis(period_ms));
    turns.set_missed_tick_behavior(MissedTickBehavior::Skip);
    turns
}

fn tick_period(timing: Timing) -> Duration {
    Some(turn_period(timing)).filter(|period| *period > SHORTEST_TURN).unwrap_or(READINESS_CHECK)
}

fn turn_period(timing: Timing) -> Duration {
    let period_ms = timing.block_interval_ms.min(timing.proof_ms.0 / 4);
    Duration::from_millis(period_ms).clamp(SHORTEST_TURN, LONGEST_TURN)
}

#[cfg(test)]
mod tests {
    use kestrel_chain::testing;
    use kestrel_protocol::Proof;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_early_call_is_answered_as_its_verdict_comes_or_after_a_bounded_wait() {
        let (block, key) = (testing::genesis(testing::params(), &[]).1, testing::prover_key());
        let proof =
            Proof::sign(block.params.chain_id, block.header.parent_hash, block.hash(), &key);
        let shared = Arc::new(Shared::new(Verifier::new("alder".into(), key)));
        let ask = async || {
            let began = Instant::now();
            let answer = shared.clone().confirm(Confirm { block: block.hash(), proof }).await;
            (answer.is_ok(), began.elapsed())
        };
        assert_eq!(ask().await, (false, Duration::ZERO), "a standby seals nothing");
        shared.is_standing_by.store(false, Relaxed);
        assert_eq!(ask().await, (false, VERDICT_WAIT));

        let seal = async {
            sleep(VERDICT_WAIT / 10).await;
            let verdict = shared.verifier.read().sign(&block);
            let mut verifier = shared.verifier.write();
            verifier.set_log_forced(0);
            verifier.take(vec![verdict]);
            shared.has_sealed.send_replace(());
        };
        assert_eq!(tokio::join!(ask(), seal).0, (true, VERDICT_WAIT / 10));
    }
}
