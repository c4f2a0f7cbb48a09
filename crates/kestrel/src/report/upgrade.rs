//! Which release each node runs, and what the activation of a later protocol version waits for.

use std::{collections::BTreeMap, fmt};

use kestrel_node::survey::NodeReport;
use kestrel_protocol::Fork;
use serde::Serialize;

use super::{SHOWN, some_of};

/// The running nodes that have one release.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Release {
    version: String,
    /// The newest that it supports.
    protocol_version: u64,
    nodes: Vec<String>,
}

impl Release {
    /// Those with the oldest protocol version first.
    pub fn all(nodes: &[NodeReport]) -> Vec<Self> {
        let mut releases = BTreeMap::<_, Vec<_>>::new();
        for node in nodes {
            if let Some(release) = newest(node).zip(node.detail("version")) {
                releases.entry(release).or_default().push(node.name.clone());
            }
        }
        Vec::from_iter(releases.into_iter().map(|((protocol_version, version), nodes)| Self {
            version: version.into(),
            protocol_version,
            nodes,
        }))
    }

    /// Whether it is the release of the program that asks.
    pub fn is_own(&self) -> bool {
        self.version == kestrel_node::RELEASE
            && self.protocol_version == u64::from(kestrel_protocol::VERSION)
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { version, protocol_version, nodes } = self;
        write!(
            f,
            "Release {version}, up to protocol version {protocol_version}: {}",
            some_of(nodes)
        )
    }
}

fn newest(node: &NodeReport) -> Option<u64> {
    node.details.get("protocolVersion")?.as_u64()
}

#[derive(Debug, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Upgrade {
    /// The newest that any node supports.
    protocol_version: u64,
    /// The nodes that lack it, or are down.
    waiting_for: Vec<String>,
    /// An activation would stop short of it, since a participant has no key of its own yet.
    #[serde(skip)]
    awaits_own_keys: bool,
}

impl Upgrade {
    /// `None` unless some node supports a version past the `active` one.
    pub fn pending(active: u32, nodes: &[NodeReport]) -> Option<Self> {
        let best = nodes.iter().filter_map(newest).max().filter(|best| *best > active.into())?;
        let behind = nodes.iter().filter(|node| newest(node) < Some(best));
        let waiting_for = behind.map(|node| node.name.clone()).collect();
        let says_so =
            |it: &NodeReport| it.details.get("awaitsOwnKeys").is_some_and(|it| *it == true);
        let awaits_own_keys = Fork::TwoOfficers.is_active_in(active)
            && nodes.iter().any(|it| it.leads() && says_so(it));
        Some(Self { protocol_version: best, waiting_for, awaits_own_keys })
    }
}

impl fmt::Display for Upgrade {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Protocol version {} waits for ", self.protocol_version)?;
        match self.waiting_for.len() {
            0 if self.awaits_own_keys => f.write_str("the officers, and then for an activation"),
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
        let releases = Vec::from_iter(Release::all(&nodes).iter().map(Release::to_string));
        let line =
            |rest| format!("Release {}, up to protocol version {rest}", kestrel_node::RELEASE);
        assert_eq!(releases, [line("4: old"), line("5: new")]);
    }
}
