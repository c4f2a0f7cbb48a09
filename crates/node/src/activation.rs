//! Moving a chain to the newest protocol version that all of its nodes support.
//!
//! Every node first records that it will not go back. The log then activates, and the ledger last,
//! because the ledger's amendment is what makes followers change their rules. Each step can be
//! repeated, so an attempt that fails halfway is finished by the next.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use futures::future::join_all;
use kestrel_net::{CallError, Net};
use kestrel_protocol::{
    Call, Role,
    activation::{Activate, GetSupport, KnownVersion, RequireVersion},
};

/// Four steps of this length end before a client gives up, after 30 s.
const STEP_LIMIT: Duration = Duration::from_secs(6);

#[derive(Debug, PartialEq, Eq)]
pub struct Activated {
    pub version: u32,
    /// The nodes that lack a later version which some other node has.
    pub outdated: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("gone: the topology has no node named {0:?}")]
    UnknownNode(String),
    #[error(
        "every node must promise to support the new version, and these did not: {}. Start them, \
         or name each as gone (`--gone NAME`)",
        Vec::from_iter(.0.iter().map(|(name, why)| format!("{name} ({why})"))).join(", ")
    )]
    Missing(BTreeMap<String, CallError>),
    #[error("the {0} did not confirm the activation ({1}); try again to finish it")]
    Unfinished(Role, CallError),
}

/// `versions` go from the ledger's active one to the highest that it can take. Nodes that are named as
/// `gone` need not answer, but count if they do.
pub async fn activate(
    net: &Net,
    versions: RangeInclusive<u32>,
    gone: &BTreeSet<String>,
) -> Result<Activated, Error> {
    let (active, highest) = versions.into_inner();
    if let Some(name) = gone.iter().find(|name| net.topology().node(name).is_none()) {
        return Err(Error::UnknownNode(name.clone()));
    }
    let (supported, missing) = ask_all(net, &GetSupport {}, gone).await;
    let newest = || supported.values().map(|support| support.newest);
    let target = newest().fold(highest, u32::min).max(active);
    let version = KnownVersion::try_from(target).expect("this replica runs the active version");
    if target > active {
        missing?;
        ask_all(net, &RequireVersion { version }, gone).await.1?;
    }
    // Even with nothing new, since a recovery of one group may have taken it back.
    for role in [Role::Log, Role::Ledger] {
        let activated = net.group(role).call(&Activate { version }, STEP_LIMIT).await;
        activated.map_err(|error| Error::Unfinished(role, error))?;
    }
    let best = newest().fold(target, u32::max);
    let outdated = supported.iter().filter(|(_, support)| support.newest < best);
    Ok(Activated { version: target, outdated: outdated.map(|(name, _)| name.clone()).collect() })
}

/// Each node's reply, and whether all that are not `gone` gave one.
async fn ask_all<C: Call>(
    net: &Net,
    call: &C,
    gone: &BTreeSet<String>,
) -> (BTreeMap<String, C::Reply>, Result<(), Error>) {
    let topology = net.topology();
    let names = topology.nodes.iter().map(|node| node.name.clone());
    let ask = |name: String| async move { (net.peer(&name).call(call, STEP_LIMIT).await, name) };
    let (mut replies, mut missing) = (BTreeMap::new(), BTreeMap::new());
    for (reply, name) in join_all(Vec::from_iter(names.map(ask))).await {
        match reply {
            Ok(reply) => _ = replies.insert(name, reply),
            Err(_) if gone.contains(&name) => {}
            Err(error) => _ = missing.insert(name, error),
        }
    }
    (replies, if missing.is_empty() { Ok(()) } else { Err(Error::Missing(missing)) })
}
