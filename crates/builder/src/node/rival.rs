//! A builder that competes with the others, for benchmarks and tests. `kestrel node` never runs one.

use kestrel_node::Node;
use tokio::sync::watch;

use super::builder::{peers, run};

/// Runs the usual builder, but hides the other builders from it while `competes` is true. It then
/// takes every step at once, and so races them to extend the hold list, order proofs and commit.
pub async fn run_builder(node: Node, mut competes: watch::Receiver<bool>) -> anyhow::Result<()> {
    let mut topology = node.net.watch_topology();
    topology.mark_changed();
    let new_peers = move || {
        let has_changed = [topology.has_changed(), competes.has_changed()];
        has_changed.into_iter().any(|changed| changed.unwrap_or(false)).then(|| {
            let mut peers = peers(&topology.borrow_and_update());
            if *competes.borrow_and_update() {
                peers.builders.clear();
            }
            peers
        })
    };
    run(node, new_peers).await
}
