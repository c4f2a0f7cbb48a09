//! The prover's process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use kestrel_net::Net;
use kestrel_node::{Health, Node};
use kestrel_protocol::Role;
use kestrel_protocol::jobs::{Assign, Deliver, HEARTBEAT_MS, Job, Proofs, Renew};
use kestrel_protocol::log::{ControlRecord, Publish};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::{AbortHandle, JoinHandle};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::calls::GROUP_LIMIT;
use super::stand_in::LiveStandIn;
use crate::{ProofSystem, Prover, StandIn};

/// How long a control record is tried for. Builders also get proofs directly, so a lost one costs
/// little.
const PUBLISH_LIMIT: Duration = Duration::from_secs(30);
/// A draining prover waits this long for the log to take its last proofs.
const LAST_PUBLISH: Duration = Duration::from_secs(3);
/// How often it looks whether an overdue renewal can start, or its drain is over.
const TICK: Duration = Duration::from_millis(50);

struct Workshop<P> {
    began: Instant,
    net: Net,
    health: Health,
    system: P,
    /// The prover, and the task working on its job.
    state: Mutex<(Prover, Option<AbortHandle>)>,
    /// The table must hear of a change at once.
    changed: Notify,
}

pub async fn run_prover(node: Node) -> anyhow::Result<()> {
    let key = node.secrets.prover_key.clone().context("a prover needs the prover key")?;
    let stand_in = StandIn::new(&node.genesis.params, key.clone());
    let system = LiveStandIn::serve(&node.net, stand_in, key);
    serve(node, system).await
}

async fn serve(node: Node, system: impl ProofSystem) -> anyhow::Result<()> {
    let workshop = Arc::new(Workshop {
        began: Instant::now(),
        net: node.net.clone(),
        health: node.health.clone(),
        system,
        state: Mutex::new((Prover::new(&node.name, kestrel_net::unix_ms()), None)),
        changed: Notify::new(),
    });
    let shop = workshop.clone();
    node.net.handle(move |_, call: Assign| {
        shop.obey(call);
        std::future::ready(Ok(()))
    });
    node.net.spawn(node.health.drain().hand_over("its proof", workshop.clone().drain()));
    workshop.report_reach(false);
    // On the main thread, each timer would wake two.
    AbortOnDropHandle::new(tokio::spawn(workshop.keep_renewing())).await?
}

impl<P: ProofSystem> Workshop<P> {
    async fn keep_renewing(self: Arc<Self>) -> ! {
        let mut due = Instant::now();
        loop {
            let renewal = self.state.lock().0.renewal(self.now_ms());
            if let Some(call) = renewal {
                due = Instant::now() + Duration::from_millis(HEARTBEAT_MS);
                tokio::spawn(self.clone().renew(call));
            }
            timeout(TICK.max(due - Instant::now()), self.changed.notified()).await.ok();
        }
    }

    async fn renew(self: Arc<Self>, call: Renew) {
        let sent_ms = self.now_ms();
        let reply = self.net.group(Role::Log).call(&call, GROUP_LIMIT).await;
        self.state.lock().0.on_renewed(reply.is_ok().then(|| self.now_ms() - sent_ms));
        self.report_reach(reply.is_ok());
        match reply {
            Ok(assignment) => assignment.into_iter().for_each(|call| self.obey(call)),
            Err(error) => tracing::debug!(%error, "cannot renew its lease"),
        }
    }

    fn obey(self: &Arc<Self>, call: Assign) {
        let (prover, task) = &mut *self.state.lock();
        let running = prover.job().map(|job| job.header.hash());
        if !prover.obey(self.now_ms(), call) {
            return;
        }
        if let Some(block) = running {
            task.take().inspect(AbortHandle::abort);
            metrics::counter!("kestrel_proofs_cancelled_total").increment(1);
            tracing::info!(%block, "proof cancelled");
        }
        if let Some(job) = prover.job() {
            *task = Some(tokio::spawn(self.clone().work(job.clone())).abort_handle());
            self.publish(prover.announcement());
        }
        self.report(prover);
    }

    async fn work(self: Arc<Self>, job: Job) {
        let (number, block, blocks) = (job.header.number, job.header.hash(), job.headers().count());
        metrics::counter!("kestrel_proofs_started_total").increment(1);
        tracing::info!(number, %block, blocks, "proof started");
        let proofs = self.system.prove(&job).await;
        let _hold = self.health.drain().hold("the log to take its proof");
        self.deliver(&proofs);
        let published = {
            let (prover, _) = &mut *self.state.lock();
            let records = prover.finish(self.now_ms(), &job, &proofs);
            self.report(prover);
            self.publish(records)
        };
        metrics::counter!("kestrel_proofs_finished_total").increment(1);
        timeout(LAST_PUBLISH, published).await.ok();
    }

    /// A builder that misses this gets the proofs from the table or the log.
    fn deliver(&self, proofs: &Proofs) {
        for node in self.net.topology().of_role(Role::Builder) {
            let (builder, call) = (self.net.peer(&node.name), Deliver { proofs: proofs.clone() });
            tokio::spawn(async move { builder.call(&call, GROUP_LIMIT).await });
        }
    }

    /// Returns once it has finished its job, or the table has left that to another prover.
    async fn drain(self: Arc<Self>) {
        self.state.lock().0.drain();
        self.changed.notify_one();
        while self.state.lock().0.job().is_some() {
            sleep(TICK).await;
        }
    }

    fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    /// A prover that cannot reach the table gets no job, so nobody may count on it.
    fn report_reach(&self, is_answered: bool) {
        self.health.set("waitingFor", (!is_answered).then_some("the log's leader"));
        self.health.set_ready(is_answered);
    }

    fn report(&self, prover: &Prover) {
        self.changed.notify_one();
        let job = prover.job().and_then(|job| job.headers().next());
        self.health.set("proving", job.map(|header| header.number));
        self.health.set("oldestOpenMs", job.map(|header| header.timestamp * 1000));
    }

    fn publish(&self, records: Vec<ControlRecord>) -> JoinHandle<()> {
        let log = self.net.group(Role::Log);
        tokio::spawn(async move {
            if let Err(error) = log.call(&Publish(records), PUBLISH_LIMIT).await {
                tracing::warn!(%error, "cannot publish to the log");
            }
        })
    }
}
