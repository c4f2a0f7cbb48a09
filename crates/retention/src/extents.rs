//! How much of each of the log's histories the archive holds.

use kestrel_archive::{Archive, Error};
use kestrel_protocol::Role;

use crate::{
    epochs::{Extent, Extents, Reach, Timeline},
    group_archive, last_stored,
};

pub async fn log_extents(chain: Archive) -> Result<Extents, Error> {
    let extent = |(lineage, (index, time_ms))| {
        let extent = Extent { first_ms: time_ms, reach: Reach { index, time_ms } };
        (Timeline { role: Role::Log, lineage }, extent)
    };
    Ok(last_stored(&group_archive(&chain, Role::Log)).await?.into_iter().map(extent).collect())
}
