//! Starts the parts of an rpc node, and stops when one of them fails.

use std::sync::{Arc, mpsc};

use anyhow::Context;
use kestrel_chain::{Chain, Mode};
use kestrel_follower::{Follower, Options};
use kestrel_node::Node;
use tokio::sync::oneshot;

use crate::{
    api,
    follow::{
        driver::Driver,
        publisher::{Publisher, QUEUED_TURNS},
    },
    history::{History, backfill, writer},
    read::pending,
    shared::Shared,
};

/// Runs an rpc node until it fails.
pub async fn run(node: Node) -> anyhow::Result<()> {
    let folder = node.data_dir.join("history");
    let in_folder = format!("cannot use {}", folder.display());
    let history = tokio::task::spawn_blocking(move || History::open(&folder)).await?;
    let history = history.context(in_folder.clone())?;

    let options = Options { mode: Mode::Speculate, latest_start: history.last()? };
    let Follower { head, inputs, checkpoints } = kestrel_follower::start(&node, options).await?;
    let (params, (pending, questions)) = (Arc::new(node.genesis.params.clone()), pending::pair());
    let chain = Chain::new(params.clone(), head.clone(), Mode::Speculate);
    let shared = Arc::new(Shared::new(params, head, history, pending)?);
    backfill::serve(&node.net, shared.clone());

    let (writer, writing) = writer::pair(shared.clone(), checkpoints);
    let (caught_up, ready) = oneshot::channel();
    let (turns, taken) = mpsc::sync_channel(QUEUED_TURNS);
    let driver = Driver { shared: shared.clone(), chain, inputs, questions, turns };
    let (health, caught_up) = (node.health.clone(), Some(caught_up));
    let publisher = Publisher { shared: shared.clone(), writer, health, caught_up };
    let publishing = spawn_thread("publisher", move |_| {
        publisher.run(taken);
        Ok(())
    })?;
    let driving = spawn_thread("driver", move |is_wanted| driver.run(is_wanted))?;
    let writing = spawn_thread("history", move |_| writing.run().context(in_folder))?;

    let serving = async {
        // If the driver stops first, its own error is the one to report.
        if ready.await.is_ok() {
            node.serve_public(api::router(shared.clone(), &node.net))?;
            node.health.set_ready(true);
        }
        Ok(())
    };
    tokio::try_join!(writing, driving, publishing, serving, backfill::fill(&node, &shared))?;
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
