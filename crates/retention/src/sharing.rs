//! Checks that every replica of both groups has the archive to which a leader writes.
//!
//! One that a move has missed, or whose folder is not shared, would leave a restore only a part.

use std::time::Duration;

use futures::future::join_all;
use kestrel_archive::Archive;
use kestrel_node::Node;
use kestrel_protocol::{Role, call};
use serde::{Deserialize, Serialize};

use crate::group_archive;

const CALL_LIMIT: Duration = Duration::from_secs(10);
const GROUPS: [Role; 2] = [Role::Log, Role::Ledger];

/// Asks a replica whether its own archive answers, and has no such object of that group.
#[derive(Clone, Serialize, Deserialize)]
struct LacksArchived(Role, String);
call!(LacksArchived => bool, "/retention/LacksArchived", &GROUPS);

pub(crate) fn serve(node: &Node) {
    let open = |role| group_archive(&node.archive.as_ref()?.url, node.genesis.hash, role).ok();
    let archives = GROUPS.map(|role| (role, open(role)));
    node.net.handle(move |_, LacksArchived(group, name)| {
        let archive = archives.iter().find(|it| it.0 == group).and_then(|it| it.1.clone());
        async move {
            let Some(archive) = archive else { return Ok(false) };
            Ok(lacks(&archive, &name).await)
        }
    });
}

async fn lacks(archive: &Archive, name: &str) -> bool {
    matches!(archive.find(name).await, Ok(None))
}

/// A sentence that names the replicas which lack what this one stored last. Silence counts for nothing.
pub(crate) async fn problem(node: &Node, archive: &Archive) -> Option<String> {
    let (ask, topology) = (&LacksArchived(node.role, archive.last_stored()?), node.net.topology());
    let replicas = GROUPS.into_iter().flat_map(|role| topology.of_role(role));
    let asks = replicas.filter(|other| other.name != node.name).map(|other| async move {
        let is_lacking = node.net.peer(&other.name).call(ask, CALL_LIMIT).await == Ok(true);
        is_lacking.then(|| other.name.to_string())
    });
    let lacking = Vec::from_iter(join_all(Vec::from_iter(asks)).await.into_iter().flatten());
    // An object that has been lost for all is the other checks' business.
    if lacking.is_empty() || archive.size(&ask.1).await.is_err() {
        return None;
    }
    Some(format!(
        "{} leads, and its archive is not that of {}; give every replica the same one",
        node.name,
        lacking.join(", ")
    ))
}
