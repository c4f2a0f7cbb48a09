//! What the chain waits for. `kestrel status` and the page both find it here.

use kestrel_protocol::Role;
use serde_json::Value;

use crate::survey::{NodeReport, missing};

/// What a builder waits for once the next block has every confirmation.
const COMMIT: &str = "Harrowgate to commit";

/// What the nodes' own statuses add to an rpc node's view of the pipeline.
pub struct Cause {
    /// What the chain cannot move without, or wallets cannot be served without.
    pub missing: Vec<String>,
    has_confirmations: bool,
}

impl Cause {
    pub fn find(nodes: &[NodeReport], confirmers: &[String], has_rpc_node: bool) -> Self {
        let mut missing = missing(nodes, confirmers);
        if !has_rpc_node {
            missing.push("an rpc node (none answers)".into());
        }
        let fronts = Vec::from_iter(nodes.iter().filter(|node| node.role == Role::Front));
        // Fronts wait for the other roles, so naming them as well would mislead.
        if missing.is_empty() && !fronts.is_empty() && !fronts.iter().any(|it| it.is_ready()) {
            missing.push("a front (none is ready, so no wallet is served)".into());
        }
        Self { missing, has_confirmations: has_confirmations(nodes) }
    }

    /// `stage` is the `waitingFor` of `kestrel_getPipeline`.
    pub fn waiting_for(&self, stage: &str) -> String {
        match stage {
            _ if !self.missing.is_empty() => self.missing.join("; "),
            "confirmations" if self.has_confirmations => COMMIT.into(),
            _ => stage.into(),
        }
    }
}

/// Whether the next block has them all. An rpc node cannot tell, since only builders see them.
fn has_confirmations(nodes: &[NodeReport]) -> bool {
    let builders = nodes.iter().filter(|node| node.role == Role::Builder);
    let head = |node: &NodeReport| node.details.get("head").and_then(Value::as_u64);
    let newest = builders.clone().map(head).max().flatten();
    let mut current = builders.filter(|node| head(node) == newest);
    current.any(|node| node.details.get("waitingFor").is_some_and(|it| it == COMMIT))
}
