//! What the activation of a later protocol version waits for.

use std::fmt;

use kestrel_node::survey::NodeReport;
use serde::Serialize;

use super::SHOWN;

#[derive(Debug, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Upgrade {
    /// The newest that any node supports.
    protocol_version: u64,
    /// The nodes that lack it, or are down.
    waiting_for: Vec<String>,
}

impl Upgrade {
    /// `None` unless some node supports a version past the `active` one.
    pub fn pending(active: u32, nodes: &[NodeReport]) -> Option<Self> {
        let newest = |node: &NodeReport| node.details.get("protocolVersion")?.as_u64();
        let best = nodes.iter().filter_map(newest).max().filter(|best| *best > active.into())?;
        let behind = nodes.iter().filter(|node| newest(node) < Some(best));
        let waiting_for = behind.map(|node| node.name.clone()).collect();
        Some(Self { protocol_version: best, waiting_for })
    }
}

impl fmt::Display for Upgrade {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Protocol version {} waits for ", self.protocol_version)?;
        match self.waiting_for.len() {
            0 => f.write_str("`kestrel operator activate`"),
            1..=SHOWN => write!(f, "{} to run it", self.waiting_for.join(", ")),
            count => write!(f, "{count} nodes to run it"),
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_node::Health;
    use kestrel_protocol::Role;

    use super::*;

    #[test]
    fn it_waits_for_nodes_that_are_older_or_down_and_then_for_the_operator() {
        let nodes = [("new", Some(5)), ("old", Some(4)), ("down", None)].map(|(name, version)| {
            let health = Health::new(name, Role::Rpc);
            health.set("protocolVersion", version);
            NodeReport::new(name, Role::Rpc, None, version.map(|_| health.status()))
        });
        let said = |nodes| Upgrade::pending(4, nodes).unwrap().to_string();
        assert_eq!(said(&nodes), "Protocol version 5 waits for old, down to run it");
        assert_eq!(said(&nodes[..1]), "Protocol version 5 waits for `kestrel operator activate`");
        assert_eq!(Upgrade::pending(5, &nodes), None);
    }
}
