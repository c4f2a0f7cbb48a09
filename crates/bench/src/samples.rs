//! Each role's memory and disk through a run, which show whether they stay flat.

use std::{
    collections::{BTreeMap, HashSet},
    os::unix::fs::MetadataExt,
    path::Path,
};

use futures::{StreamExt, stream};
use kestrel_node::{Status, cluster::ClusterNode};

use crate::{
    client::Api,
    machine::pss_mib,
    usage::{AT_ONCE, TIMEOUT},
};

/// The PSS of each role's processes, of those that are on this machine.
pub async fn pss_mib_by_role(api: &Api) -> BTreeMap<String, f64> {
    let status = async |node: &ClusterNode| {
        let request = api.http.get(format!("{}/status", node.ops)).timeout(TIMEOUT);
        request.send().await.ok()?.json::<Status>().await.ok()
    };
    let local = api.cluster.nodes.iter().filter(|node| node.data_dir.is_dir());
    let statuses: Vec<_> =
        stream::iter(Vec::from_iter(local.map(status))).buffered(AT_ONCE).collect().await;
    kestrel_net::blocking(move || {
        let mut mib = BTreeMap::<String, f64>::new();
        for Status { role, pid, .. } in statuses.into_iter().flatten() {
            *mib.entry(role.to_string()).or_default() += pss_mib(pid).unwrap_or(0.0);
        }
        mib
    })
    .await
}

/// The room that each role's data folders take, of those that are on this machine. It may block.
pub fn disk_mib_by_role(nodes: &[ClusterNode]) -> BTreeMap<String, f64> {
    let mut mib = BTreeMap::<String, f64>::new();
    for node in nodes.iter().filter(|node| node.data_dir.is_dir()) {
        let bytes = allocated_bytes(&node.data_dir, &mut HashSet::new());
        *mib.entry(node.role.to_string()).or_default() += bytes as f64 / f64::from(1 << 20);
    }
    mib
}

/// A file with several names counts once, and one that goes meanwhile does not count.
fn allocated_bytes(folder: &Path, seen: &mut HashSet<u64>) -> u64 {
    let entries = folder.read_dir().into_iter().flatten().flatten();
    let size = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(found) if found.is_dir() => allocated_bytes(&entry.path(), seen),
        Ok(found) if seen.insert(found.ino()) => found.blocks() * 512,
        _ => 0,
    };
    entries.map(size).sum()
}
