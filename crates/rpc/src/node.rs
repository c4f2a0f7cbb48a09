//! The whole pipeline of an rpc node. It stops when any part fails.
//!
//! ```text
//!  wallet -> front -> admission --> LOG --> arrivals --> driver <-- HARROWGATE: commits, hold list
//!              |                               |          |  owns the Chain, and only executes
//!              |                               v          v
//!              +-- reads, pushes <-- open transactions <- publisher --> view of recent blocks
//!              |                                          |
//!              |                                          v
//!              +-- reads <------------------- history <-- encoder, and backfill <-- other rpc nodes
//!                                               ^
//!                                               +--> ARCHIVE: what is older than the window
//! ```

use std::sync::{Arc, mpsc};

use anyhow::Context;
use futures::{FutureExt, executor::block_on};
use kestrel_chain::{Chain, Mode};
use kestrel_follower::{Follower, Options};
use kestrel_history::HistoryError;
use kestrel_node::{Node, resting};
use kestrel_view::{
    backoff::SavedDebts,
    follow::{
        arrivals::Arrivals,
        doubts,
        driver::Driver,
        peer_heads,
        publisher::{Publisher, QUEUED_TURNS},
        refusals::Refusals,
        shedding, syncing, vouching,
    },
    history::{self, backfill, committed, recorder, writer},
    parts::Parts,
    read::pending,
};
use tokio::sync::oneshot;

use crate::{api, server};

/// Runs an rpc node until it fails.
pub async fn run(node: Node) -> anyhow::Result<()> {
    let health = node.health.clone();
    follow_and_serve(node).await.inspect_err(|error| {
        if let Some(undone @ HistoryError::Undone(_)) = error.downcast_ref() {
            health.raise(committed::alarm(undone));
        }
    })
}

async fn follow_and_serve(node: Node) -> anyhow::Result<()> {
    let (history, upkeep) = history::open(&node).await?;
    let options =
        Options { mode: Mode::Speculate, latest_start: backfill::latest_start(&node, &history) };
    let Follower { head, mut inputs, checkpoints, .. } =
        kestrel_follower::start(&node, options).await?;
    backfill::note_start(&node, &history, head.header.number);
    node.health.set("waitingFor", "Harrowgate");
    committed::check(&node, &history).await?;
    history::restored::take_back(&node, &history, head.header.number).await;
    let (chain, (pending, questions)) = (Chain::new(head.clone()), pending::pair());
    let (doubted, doubts) = tokio::sync::mpsc::channel(doubts::QUEUED_DOUBTS);
    let parts = Parts::new(&node, head, history, pending, doubted)?;
    let Parts { blocks, txs, sync, load, backoff, .. } = &parts;
    let debts = node.data_dir.join("history/debts");
    let debts = SavedDebts::load(debts, node.data.recovery(), backoff);
    backfill::serve(&node.net, blocks.clone());

    let recording = recorder::record(&node, &parts);

    // Each stage is a thread, with a bounded queue to the next.
    let arrivals = Arrivals::before(&mut inputs.log, &parts, node.net.name());
    let heard = inputs.heard.clone();
    let (turns, taken) = mpsc::sync_channel(QUEUED_TURNS);
    let driver = Driver { progress: sync.progress.clone(), chain, inputs, questions, turns };
    let (writer, encoding, storing) = writer::stages(&parts, checkpoints, debts);
    let (refusals, storing_refusals) = Refusals::open(&node).await?;
    let (caught_up, ready) = oneshot::channel();
    let (health, caught_up) = (node.health.clone(), Some(caught_up));
    let publisher = Publisher { parts: parts.clone(), writer, health, caught_up };

    let serving = async {
        // If the driver stops first, its own error is the one to report.
        if ready.await.is_ok() {
            let backend = Arc::new(api::spawn(&parts, &node));
            let front = kestrel_front::serve(&node, backend.clone())?;
            server::serve(&node, backend.clone());
            let vouching = vouching::find_start(txs, &backend.barrier);
            tokio::select! {
                never = vouching.then(|()| std::future::pending()) => never,
                () = front => {}
                never = backend.reads.keep_filters() => never,
                never = backend.reads.report_pipeline(&node.health) => never,
                never = syncing::watch(blocks, sync, load, &heard, &node.health) => never,
                never = peer_heads::watch(blocks, sync, &node.net) => never,
                never = shedding::watch(load, sync, &node.net, &node.health) => never,
            }
        }
        Ok(())
    };
    let waking = async {
        if node.rests_when_idle {
            resting::keep_log_awake(&node.net, || !txs.open.is_empty()).await;
        }
        Ok(())
    };
    tokio::try_join!(
        spawn_thread("arrivals", move |_| block_on(arrivals.run().map(Ok)))?,
        spawn_thread("driver", move |is_wanted| driver.run(is_wanted))?,
        spawn_thread("publisher", move |_| {
            publisher.run(taken, refusals);
            Ok(())
        })?,
        spawn_thread("encoder", move |_| Ok(encoding.run()?))?,
        spawn_thread("history", move |_| storing.run().context("cannot write the history"))?,
        storing_refusals,
        backfill::fill(&node, blocks),
        history::mend::mend(&node, blocks, &upkeep),
        recording,
        waking,
        history::report(&upkeep, blocks, &node),
        doubts::settle(txs, doubts).map(Ok),
        serving,
    )?;
    Ok(())
}

/// Runs `work` on its own thread. Its argument says whether anyone still waits for the result.
fn spawn_thread(
    name: &'static str,
    work: impl FnOnce(&dyn Fn() -> bool) -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<impl Future<Output = anyhow::Result<()>>> {
    let (done, result) = oneshot::channel();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        let result = work(&|| !done.is_closed());
        let _ = done.send(result);
    })?;
    Ok(async move { result.await.with_context(|| format!("the {name} thread panicked"))? })
}
