//! Putting a distance between a cluster's sites, for the whole of a run.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::try_join_all;
use kestrel_faults::Fault;

use super::{FaultError, pick::Place, process::Process};
use crate::workload::Sites;

pub async fn spread(
    processes: &[Arc<Process>],
    places: &[Place],
    sites: &Sites,
) -> Result<(), FaultError> {
    let names = Vec::from_iter(BTreeSet::from_iter(places.iter().map(|place| &place.site)));
    if sites.count > 1 && names.len() != sites.count as usize {
        return Err(FaultError::OtherSites { wanted: sites.count, found: names.len() });
    }
    let site_of = |place: &Place| names.partition_point(|name| **name < place.site) as u32;
    let nodes = processes.iter().map(|process| process.node.name.as_str());
    let nodes = Vec::from_iter(nodes.zip(places.iter().map(site_of)));
    let spread = processes.iter().zip(&nodes).map(async |(process, (_, site))| {
        for (layer, fault) in delays(sites, *site, &nodes).iter().enumerate() {
            process.inject(&format!("bench-sites-{layer}"), fault).await?;
        }
        Ok(())
    });
    try_join_all(spread).await.map(drop)
}

/// The faults for each node at `site`. `nodes` has every node's name and site.
///
/// The two ends of a link each add half of its delay. Delays add up, so each fault adds the way from one
/// site to the next farther one, and spares those that are nearer. A client is at no site, and is spared
/// by none, so it is half of the site's longest round trip away.
fn delays(sites: &Sites, site: u32, nodes: &[(&str, u32)]) -> Vec<Fault> {
    let own_ms =
        |other| u64::from(sites.round_trip_ms(site, other) / 2 + u32::from(site < other)) / 2;
    let steps = Vec::from_iter(BTreeSet::from_iter((0..sites.count).map(own_ms)));
    let layer = |step: &[u64]| {
        let nearer = nodes.iter().filter(|(_, other)| own_ms(*other) < step[1]);
        let except = nearer.map(|(name, _)| name.to_string()).collect();
        Fault::SlowLink { delay_ms: step[1] - step[0], except }
    };
    steps.windows(2).map(layer).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    const NODES: [(&str, u32); 4] = [("a", 0), ("b", 1), ("c", 2), ("beside-a", 0)];

    /// The round trips from node `a` to each node, from `b` to `c`, and from a client to `a`.
    fn round_trips_ms(keys: &str) -> [u64; 5] {
        let sites = Workload::parse(&format!("[sites]\n{keys}"), "w.toml".as_ref()).unwrap().sites;
        let added = |site, remote: &str| -> u64 {
            let delay_ms = |fault| match fault {
                Fault::SlowLink { delay_ms, except } if !except.contains(remote) => delay_ms,
                _ => 0,
            };
            delays(&sites, site, &NODES).into_iter().map(delay_ms).sum()
        };
        let between = |one: usize, other: usize| {
            2 * (added(NODES[one].1, NODES[other].0) + added(NODES[other].1, NODES[one].0))
        };
        [between(0, 1), between(0, 2), between(0, 3), between(1, 2), 2 * added(0, "a client")]
    }

    #[test]
    fn the_delays_add_up_to_each_pairs_round_trip() {
        assert_eq!(round_trips_ms("round_trips_ms = [20, 70, 90]"), [20, 70, 0, 90, 36]);
        assert_eq!(round_trips_ms("round_trips_ms = [90, 0, 2]"), [90, 0, 0, 2, 46]);
        assert_eq!(round_trips_ms("count = 3\nround_trip_ms = 78"), [80, 80, 0, 80, 40]);
        assert_eq!(round_trips_ms("count = 3"), [0; 5]);
    }
}
