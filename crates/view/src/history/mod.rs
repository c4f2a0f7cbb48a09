//! Fills the node's [history](kestrel_history): with the blocks that it executes, and with those
//! that it has missed.

pub mod asked;
pub mod backfill;
pub mod borrow;
pub mod committed;
pub mod mend;
mod recall;
pub mod recorder;
pub mod restored;
pub mod undone;
mod verify;
pub mod writer;

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use kestrel_archive::Archive;
use kestrel_history::{History, Key, Setup, Upkeep};
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_protocol::{Leg, Role, result::Outcome};

use crate::{
    follow::driver::TICK,
    read::{blocks::Blocks, legs::legs_of},
};

/// Opens the history, and starts its work in the background.
pub async fn open(node: &Node) -> anyhow::Result<(Arc<History>, Upkeep)> {
    let folder = node.data_dir.join("history");
    let in_folder = format!("cannot use {}", folder.display());
    let drill_mark = folder.join(undone::DRILL_MARK);
    let setup = setup(node, folder, node.open_archive()?);
    let history = Arc::new(blocking(move || History::open(setup)).await.context(in_folder)?);
    if node.is_drill() {
        std::fs::File::create(drill_mark)?.sync_all()?;
    }
    Ok((history.clone(), Upkeep::start(history)?))
}

fn setup(node: &Node, folder: PathBuf, archive: Option<Archive>) -> Setup {
    let (chain, chain_id) = (node.genesis.hash, node.genesis.params.chain_id);
    let topology = node.net.topology();
    let names = Vec::from_iter(topology.of_role(Role::Rpc).map(|it| &it.name));
    let before = names.iter().filter(|name| ***name < node.name).count();
    Setup {
        folder,
        chain,
        node: node.name.clone(),
        secret: node.own_secret,
        archive,
        may_upload: !node.is_drill(),
        window: node.archive.as_ref().map(|it| it.retain).unwrap_or_default().0,
        check_limit: node.archive.as_ref().map_or(Duration::MAX, |it| it.check_limit()),
        turn: (before as u64, names.len() as u64),
        more_keys: Box::new(move |outcome| leg_keys(chain_id, outcome)),
    }
}

fn leg_keys(chain_id: u64, outcome: &Outcome) -> Vec<Key> {
    let is_settled = outcome.ending.executed().is_some_and(|ran| ran.success);
    let key = if is_settled { Key::settled } else { Key::asked };
    legs_of(chain_id, outcome).iter().map(|Leg { kind, id, .. }| key(*kind, *id)).collect()
}

/// Keeps `kestrel status` told of what is wrong with the history or the archive.
pub async fn report(upkeep: &Upkeep, blocks: &Blocks, node: &Node) -> anyhow::Result<()> {
    let Node { name, health, .. } = node;
    loop {
        let recorded = blocks.past.now();
        let is_behind = recorded.is_behind(&blocks.view());
        metrics::gauge!("kestrel_rpc_history_failing", "task" => "past_behind")
            .set(u8::from(is_behind));
        let behind = is_behind
            .then(|| format!("{name} has recorded the past only up to block {}", recorded.newest));
        let problem = upkeep.problem().or(recorded.problem).or(behind);
        health.set("historyDamaged", upkeep.has_found_damage().then_some(true));
        health.set("historyFailing", upkeep.problem().map(|_| true));
        health.set("holdsStartingState", (blocks.start.strong_count() > 0).then_some(true));
        health.set("archiveProblem", problem);
        tokio::time::sleep(10 * TICK).await;
    }
}
