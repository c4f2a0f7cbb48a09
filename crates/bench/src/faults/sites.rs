//! Putting a distance between a cluster's sites, for the whole of a run.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::try_join_all;
use kestrel_faults::Fault;

use super::{FaultError, pick::Place, process::Process};
use crate::workload::Sites;

const NAME: &str = "bench-sites";

/// Each node delays what it sends to or gets from another site by a quarter of the round trip. A
/// client is at no site, so it is half a round trip from every node.
pub async fn spread(
    processes: &[Arc<Process>],
    places: &[Place],
    sites: Sites,
) -> Result<(), FaultError> {
    let found = BTreeSet::from_iter(places.iter().map(|place| &place.site)).len();
    if sites.count > 1 && found != sites.count as usize {
        return Err(FaultError::OtherSites { wanted: sites.count, found });
    }
    let placed = || processes.iter().zip(places);
    let spread = placed().filter(|_| sites.are_apart()).map(async |(process, place)| {
        let near = placed().filter(|(_, other)| other.site == place.site);
        let except = near.map(|(other, _)| other.node.name.clone()).collect();
        let delay_ms = u64::from(sites.round_trip_ms).div_ceil(4);
        process.inject(NAME, &Fault::SlowLink { delay_ms, except }).await
    });
    try_join_all(spread).await.map(drop)
}
