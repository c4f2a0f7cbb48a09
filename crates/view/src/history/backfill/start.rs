//! Which checkpoints a node may start from.
//!
//! It drops those that are past its history, since executing the blocks again is the cheapest way to
//! get them. But a history that is still being filled can end anywhere, and going back there would
//! need records that the log may have dropped. So a node notes where it began to fill a gap.

use std::fs;

use kestrel_history::History;
use kestrel_net::files::{self, Access};
use kestrel_node::Node;

const FILE: &str = "history/gap-end";

pub fn latest_start(node: &Node, history: &History) -> Option<u64> {
    let noted = fs::read_to_string(node.data_dir.join(FILE)).ok().and_then(|it| it.parse().ok());
    history.last().map(|last| last.max(noted.unwrap_or(0)))
}

pub fn note_start(node: &Node, history: &History, number: u64) {
    if number > history.last().unwrap_or(0)
        && let Err(error) = files::replace(
            &node.data_dir.join(FILE),
            number.to_string().as_bytes(),
            Access::Everyone,
        )
    {
        tracing::warn!(%error, "a restart may cost this node its checkpoint");
    }
}
