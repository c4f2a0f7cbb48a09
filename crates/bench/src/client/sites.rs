//! Which rpc nodes each listener takes turns at, so that the loss of a site leaves some listener undisturbed.

use kestrel_net::Topology;
use kestrel_node::cluster::Cluster;

/// The site of each of the wallets' URLs. A generator that has no topology goes by their hosts.
pub fn of_rpc_nodes(cluster: &Cluster) -> Vec<String> {
    let topology = Topology::read(&cluster.topology).ok();
    let site = |url: &String| {
        let node = cluster.nodes.iter().find(|node| node.url.as_ref() == Some(url))?;
        let site = topology.as_ref().and_then(|it| it.site(&node.name));
        Some(site.unwrap_or(&node.host).to_owned())
    };
    cluster.rpc.iter().map(|url| site(url).unwrap_or_default()).collect()
}

/// Deals the nodes out to at most so many listeners. No two share a site while there are sites enough.
pub fn deal(sites: &[String], listeners: usize) -> Vec<Vec<usize>> {
    let mut hands: Vec<Vec<usize>> = Vec::new();
    for (node, site) in sites.iter().enumerate() {
        match hands.iter_mut().find(|hand| sites[hand[0]] == *site) {
            Some(hand) => hand.push(node),
            None => hands.push(vec![node]),
        }
    }
    for (turn, spare) in hands.split_off(listeners.min(hands.len())).into_iter().enumerate() {
        hands[turn % listeners].extend(spare);
    }
    // Neighbours in the list often share a host, so a site is split into runs.
    while hands.len() < listeners.min(sites.len()) {
        let largest = hands.iter_mut().max_by_key(|hand| hand.len()).expect("there is a node");
        let half = largest.split_off(largest.len() / 2);
        hands.push(half);
    }
    hands
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listeners_are_at_different_sites_and_every_node_has_one() {
        let dealt =
            |sites: &str, count| deal(&Vec::from_iter(sites.chars().map(String::from)), count);
        assert_eq!(dealt("abcabc", 2), [vec![0, 3, 2, 5], vec![1, 4]]);
        assert_eq!(dealt("aaaaab", 3), [vec![0, 1], vec![5], vec![2, 3, 4]]);
        assert_eq!(dealt("aa", 3), [[0], [1]]);
    }
}
