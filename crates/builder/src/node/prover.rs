//! The prover's process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use kestrel_net::{Caller, Net};
use kestrel_node::{Health, Node};
use kestrel_protocol::log::{ControlRecord, Publish};
use kestrel_protocol::proving::{Cancel, GetJob, Prove};
use kestrel_protocol::{BlockHeader, Role};
use parking_lot::Mutex;
use tokio::task::{AbortHandle, JoinHandle};
use tokio::time::{sleep, timeout};

use super::drain;
use super::stand_in::LiveStandIn;
use crate::{ProofSystem, Prover, StandIn};

/// How long a control record is tried for. Builders also ask provers directly, so a lost control
/// record costs little.
const PUBLISH_LIMIT: Duration = Duration::from_secs(30);
/// A draining prover waits this long for the log to take its last proofs.
const LAST_PUBLISH: Duration = Duration::from_secs(3);
const DRAIN_POLL: Duration = Duration::from_millis(20);

struct Workshop<P> {
    began: Instant,
    net: Net,
    health: Health,
    system: P,
    /// The prover, and the task working on its job.
    state: Mutex<(Prover, Option<AbortHandle>)>,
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
        state: Mutex::default(),
    });

    let shop = workshop.clone();
    node.net.handle(move |caller: Caller, call: Prove| {
        let (prover, task) = &mut *shop.state.lock();
        let (answer, is_new) = prover.order(shop.now_ms(), &caller.name, &call);
        if is_new {
            *task = Some(tokio::spawn(shop.clone().work(call)).abort_handle());
        }
        std::future::ready(Ok(answer))
    });
    let shop = workshop.clone();
    node.net.handle(move |_, GetJob {}| {
        let (prover, _) = &*shop.state.lock();
        std::future::ready(Ok(prover.work(shop.now_ms())))
    });
    node.net.spawn(node.health.drain().hand_over("its proof", workshop.clone().drain()));
    node.net.handle(move |caller: Caller, Cancel { block }| {
        let (prover, task) = &mut *workshop.state.lock();
        if prover.cancel(&caller.name, block) {
            task.take().inspect(AbortHandle::abort);
            workshop.report(None);
            metrics::counter!("kestrel_proofs_cancelled_total").increment(1);
            tracing::info!(%block, "proof cancelled");
        }
        std::future::ready(Ok(()))
    });
    node.health.set_ready(true);
    std::future::pending().await
}

impl<P: ProofSystem> Workshop<P> {
    async fn work(self: Arc<Self>, job: Prove) {
        let (number, block, blocks) = (job.header.number, job.header.hash(), job.headers().count());
        metrics::counter!("kestrel_proofs_started_total").increment(1);
        tracing::info!(number, %block, blocks, "proof started");
        self.publish(Prover::announcement(self.net.name(), &job));
        self.report(job.headers().next());
        let proofs = self.system.prove(&job).await;
        self.report(None);
        let _hold = self.health.drain().hold("the log to take its proof");
        let records = self.state.lock().0.finish(block, proofs);
        metrics::counter!("kestrel_proofs_finished_total").increment(1);
        timeout(LAST_PUBLISH, self.publish(records)).await.ok();
    }

    /// Returns once it has no job, or one that another prover will finish as soon.
    async fn drain(self: Arc<Self>) {
        self.state.lock().0.drain();
        let is_covered = |other: &_| self.state.lock().0.is_covered_by(self.now_ms(), other);
        let finished = async {
            while self.state.lock().0.job().is_some() {
                sleep(DRAIN_POLL).await;
            }
        };
        tokio::select! {
            biased;
            () = finished => {}
            Some(other) = drain::find_prover(&self.net, is_covered) => {
                tracing::info!(other, "leaving its job to a prover that has it too");
            }
        }
    }

    fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    fn report(&self, job: Option<&BlockHeader>) {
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
