//! Who reads the feeds from whom. Every node works this out from the topology alone.
//!
//! In a small cluster every follower reads from a replica. In a large one a few rpc nodes do, and
//! relay to the other rpc nodes and to the verifiers. Builders always read from a replica, since
//! every block waits on them. A relay cannot forge but it can delay, so only rpc nodes relay: no
//! verifier waits on a builder or on another participant.

use std::collections::HashMap;

use kestrel_protocol::Role;

use crate::{NodeInfo, Topology};

/// Up to this many rpc nodes and verifiers read from the replicas themselves.
const MOST_DIRECT: usize = 96;
const RELAYS: usize = 16;
/// There are more relays if each would have more followers than this.
const FOLLOWERS_PER_RELAY: usize = 32;
/// Relays that a follower tries before it turns to the replicas.
const CHOICES: usize = 3;

/// Where one follower looks for a feed, in order.
pub(crate) struct Sources {
    pub relays: Vec<String>,
    pub replicas: Vec<String>,
}

impl Sources {
    pub fn new(topology: &Topology, follower: &str, role: Role) -> Self {
        let me = topology.node(follower);
        let Fanout { relays, followers } = Fanout::new(topology);
        let mut neighbours =
            followers.iter().filter(|node| me.is_some_and(|me| me.site == node.site));
        let turn = neighbours.position(|node| node.name == follower);
        let mut relays = turn.map_or(Vec::new(), |turn| near_first(relays.into_iter(), me, turn));
        relays.truncate(CHOICES);
        Self { relays, replicas: Self::replicas(topology, follower, role) }
    }

    pub fn replicas(topology: &Topology, follower: &str, role: Role) -> Vec<String> {
        let me = topology.node(follower);
        let turn = topology.rank(follower).unwrap_or(0) + me.map_or(0, |me| me.role as usize);
        near_first(topology.of_role(role), me, turn)
    }
}

#[derive(Default)]
pub(crate) struct Fanout<'a> {
    pub relays: Vec<&'a NodeInfo>,
    /// The nodes that read from a relay.
    pub followers: Vec<&'a NodeInfo>,
}

impl<'a> Fanout<'a> {
    pub fn new(topology: &'a Topology) -> Self {
        let mut relays: Vec<_> = topology.of_role(Role::Rpc).collect();
        let count = relays.len() + topology.of_role(Role::Verifier).count();
        let needed = count.div_ceil(FOLLOWERS_PER_RELAY + 1);
        if count <= MOST_DIRECT || relays.len() < needed {
            return Self::default();
        }
        interleave(&mut relays, |node| &node.host);
        interleave(&mut relays, |node| &node.site);
        let mut followers = relays.split_off(needed.max(RELAYS).min(relays.len()));
        followers.extend(topology.of_role(Role::Verifier));
        Self { relays, followers }
    }

    pub fn is_relay(&self, name: &str) -> bool {
        self.relays.iter().any(|node| node.name == name)
    }
}

/// Puts the first node of every group first, then the second of every group, and so on.
fn interleave<'a>(nodes: &mut [&'a NodeInfo], group: impl Fn(&'a NodeInfo) -> &'a str) {
    let (mut sizes, mut places) = (HashMap::new(), HashMap::new());
    for node in nodes.iter().copied() {
        places.insert(&node.name, *sizes.entry(group(node)).and_modify(|n| *n += 1).or_insert(0));
    }
    nodes.sort_by_key(|node| places[&node.name]);
}

/// The sources at `me`'s site, then the others. Successive turns have different first choices, and
/// those that share one have different second choices, so that a dead source's load is spread.
fn near_first<'a>(
    sources: impl Iterator<Item = &'a NodeInfo>,
    me: Option<&NodeInfo>,
    turn: usize,
) -> Vec<String> {
    let (mut near, mut far): (Vec<_>, Vec<_>) =
        sources.partition(|node| me.is_some_and(|me| me.site == node.site));
    for sources in [&mut near, &mut far] {
        let len = sources.len();
        if len > 1 {
            sources.rotate_left(turn % len);
            sources[1..].rotate_left(turn / len % (len - 1));
        }
    }
    near.into_iter().chain(far).map(|node| node.name.clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Five log replicas and 20 builders, with ten nodes to a host and the hosts over three sites.
    fn topology(rpcs: usize, verifiers: usize) -> Topology {
        let roles =
            [(Role::Log, 5), (Role::Builder, 20), (Role::Rpc, rpcs), (Role::Verifier, verifiers)];
        let nodes = roles.into_iter().flat_map(|(role, count)| {
            (0..count).map(move |i| {
                let host = if role == Role::Log { i } else { i / 10 };
                NodeInfo {
                    name: format!("{role}-{i}"),
                    role,
                    host: format!("host-{host}"),
                    site: format!("site-{}", host % 3),
                    address: String::new(),
                    ops: String::new(),
                    url: None,
                    participant: None,
                }
            })
        });
        Topology::new(nodes.collect())
    }

    /// How many followers each node serves while `dead` is down.
    fn load(topology: &Topology, dead: &str) -> HashMap<String, usize> {
        let mut load = HashMap::new();
        for node in topology.nodes.iter().filter(|node| node.role != Role::Log) {
            let Sources { relays, replicas } = Sources::new(topology, &node.name, Role::Log);
            let source = relays.into_iter().chain(replicas).find(|name| name != dead);
            *load.entry(source.unwrap()).or_default() += 1;
        }
        load
    }

    fn on_replicas(load: &HashMap<String, usize>) -> usize {
        load.iter().filter(|(name, _)| name.starts_with("log")).map(|(_, count)| count).sum()
    }

    #[test]
    fn a_small_cluster_reads_from_the_replicas() {
        assert_eq!(on_replicas(&load(&topology(3, 80), "")), 103);
    }

    #[test]
    fn the_replicas_serve_no_more_as_the_cluster_grows() {
        for (rpcs, verifiers) in [(30, 80), (300, 120), (400, 120)] {
            assert_eq!(on_replicas(&load(&topology(rpcs, verifiers), "")), 20 + RELAYS);
        }
    }

    #[test]
    fn relays_are_on_separate_hosts_and_share_a_dead_ones_load() {
        let topology = topology(300, 120);
        let relays = Fanout::new(&topology).relays;
        let hosts: std::collections::HashSet<_> = relays.iter().map(|node| &node.host).collect();
        assert_eq!(hosts.len(), RELAYS);
        assert!(load(&topology, "").values().all(|count| *count <= FOLLOWERS_PER_RELAY));
        for dead in relays {
            let load = load(&topology, &dead.name);
            assert_eq!(on_replicas(&load), 20 + RELAYS);
            assert!(load.values().all(|count| *count <= FOLLOWERS_PER_RELAY * 5 / 4));
        }
    }
}
