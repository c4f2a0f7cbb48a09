//! Asking nodes how they are, and what the chain lacks. `kestrel status` and the page share it.

use std::{collections::BTreeMap, time::Duration};

use kestrel_net::Net;
use kestrel_protocol::{
    Role,
    ledger::{GetConfirmers, GetHead},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Map, Value};

use crate::{Alarm, Slowness, Status};

/// A node that takes longer than this to answer counts as down.
const TIMEOUT: Duration = Duration::from_secs(2);
/// How many nodes are asked at once.
pub const FAN_OUT: usize = 256;
/// Ends what is missing when disks are why a group has no quorum.
pub const RECOVERY_ADVICE: &str = "; see `kestrel replica recover`";

#[derive(Serialize)]
pub struct NodeReport {
    pub name: String,
    pub role: Role,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub participant: Option<String>,
    pub state: State,
    pub pid: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub alarm: Option<Alarm>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slow: Option<Slowness>,
    pub details: Map<String, Value>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Ready,
    NotReady,
    Down,
}

impl NodeReport {
    pub fn new(name: &str, role: Role, participant: Option<&str>, status: Option<Status>) -> Self {
        Self {
            name: name.to_owned(),
            role,
            participant: participant.map(str::to_owned),
            state: status
                .as_ref()
                .map_or(State::Down, |s| if s.ready { State::Ready } else { State::NotReady }),
            pid: status.as_ref().map(|status| status.pid),
            alarm: status.as_ref().and_then(|status| status.alarm.clone()),
            slow: status.as_ref().and_then(|status| status.slow),
            details: status.map(|status| status.details).unwrap_or_default(),
        }
    }

    pub fn is_ready(&self) -> bool {
        self.state == State::Ready
    }

    /// What its drain waits for, if it is draining.
    pub fn draining(&self) -> Option<Vec<String>> {
        Vec::deserialize(self.details.get("draining")?).ok()
    }

    /// A builder, prover or verifier needs no disk to do its work, and does it while it drains.
    pub(crate) fn works(&self) -> bool {
        self.is_ready() || self.slow == Some(Slowness::StuckDisk) || self.draining().is_some()
    }

    pub fn detail(&self, key: &str) -> Option<&str> {
        self.details.get(key)?.as_str()
    }

    pub fn leads(&self) -> bool {
        self.is_ready() && self.is_elected()
    }

    fn is_elected(&self) -> bool {
        self.details.get("leader") == Some(&Value::Bool(true))
    }
}

/// The status at the base URL `ops`. `None` if nothing answers there, or another node does.
pub async fn ask(http: &reqwest::Client, name: &str, ops: &str) -> Option<Status> {
    let status: Status = get(http, &format!("{ops}/status")).await?;
    (status.name == name).then_some(status)
}

/// `None` after [`TIMEOUT`]. Ticks are counted, so that a stall of this process is not taken for
/// the silence of every node.
async fn get<T: DeserializeOwned>(http: &reqwest::Client, url: &str) -> Option<T> {
    const TICKS: u32 = 20;
    let silence = async {
        for _ in 0..TICKS {
            tokio::time::sleep(TIMEOUT / TICKS).await;
        }
    };
    tokio::select! {
        reply = async { http.get(url).send().await.ok()?.json().await.ok() } => reply,
        () = silence => None,
    }
}

/// The participants that must confirm now, if Harrowgate can say.
pub async fn confirmers(net: &Net, nodes: &[NodeReport]) -> Option<Vec<String>> {
    nodes.iter().find(|node| node.role == Role::Ledger && node.leads())?;
    let confirmers = net.group(Role::Ledger).call(&GetConfirmers, TIMEOUT).await.ok()?;
    Some(confirmers.into_keys().collect())
}

/// The participants in the status of Harrowgate's leader, for a caller with no operator's keys.
pub fn shown_confirmers(nodes: &[NodeReport]) -> Option<Vec<String>> {
    let mut leaders = nodes.iter().filter(|node| node.role == Role::Ledger && node.leads());
    leaders.find_map(|node| Vec::deserialize(node.details.get("confirmers")?).ok())
}

/// The active protocol version, if Harrowgate can say.
pub async fn protocol_version(net: &Net, nodes: &[NodeReport]) -> Option<u32> {
    let leader = nodes.iter().find(|node| node.role == Role::Ledger && node.leads())?;
    // A leader that is far away may not answer a first call in time, but its status has come.
    match net.group(Role::Ledger).call(&GetHead, TIMEOUT).await {
        Ok(head) => Some(head.active_version),
        Err(_) => leader.details.get("activeVersion")?.as_u64()?.try_into().ok(),
    }
}

/// A sentence for each node that another cannot work with or reach,
/// that has been caught sending false data, that cannot use the archive, or that votes unlisted.
pub fn refusals(nodes: &[NodeReport]) -> Vec<String> {
    let (mut by_peer, mut others) = (BTreeMap::new(), Vec::new());
    for node in nodes {
        let named = |key| node.details.get(key).and_then(Value::as_object).into_iter().flatten();
        let text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
        for (peer, why) in named("incompatible") {
            by_peer.insert((peer, "incompatible"), text(why));
        }
        for (peer, what) in named("falseSources") {
            by_peer
                .insert((peer, "false"), format!("{} says that {peer} {}", node.name, text(what)));
        }
        for (peer, role) in named("outOfReach") {
            if *peer != node.name && nodes.iter().any(|it| it.name == *peer && it.leads()) {
                let (name, role) = (&node.name, text(role));
                let why = format!("{name} cannot reach {peer}, the {role}'s leader");
                by_peer.entry((peer, "out of reach")).or_insert(why);
            }
        }
        let keys = [
            "olderLedger",
            "olderLog",
            "archiveProblem",
            "archiveTailProblem",
            "coldProblem",
            "coldArchiveProblem",
            "epochProblem",
            "votersProblem",
            "snapshotProblem",
            "timeProblem",
            "timeSourceProblem",
            "markProblem",
            "certificateProblem",
            "keyProblem",
            "outputProblem",
            "forcingProblem",
        ]
        .into_iter();
        others.extend(keys.filter_map(|key| node.detail(key)).map(str::to_owned));
    }
    others.extend([Role::Ledger, Role::Log].into_iter().filter_map(|it| lease_problem(nodes, it)));
    others.extend(unlisted_voters(nodes).map(|voter| {
        format!(
            "{voter} has a vote but is not in the topology: run `kestrel replica replace`, unless \
             it was added after this list of nodes was made"
        )
    }));
    by_peer.into_values().chain(others).collect()
}

/// The replicas that have a vote, as their leader says, and are not among `nodes`.
pub(crate) fn unlisted_voters(nodes: &[NodeReport]) -> impl Iterator<Item = &str> {
    let leaders = nodes.iter().filter(|node| node.leads());
    let voters = leaders.filter_map(|node| node.details.get("voters")?.as_array()).flatten();
    voters.filter_map(Value::as_str).filter(|voter| nodes.iter().all(|node| node.name != *voter))
}

/// Why a group does not start, if none of its running replicas is a member of it.
fn not_started(nodes: &[NodeReport], role: Role, group: &str) -> Option<String> {
    let running = nodes.iter().filter(|node| node.role == role && node.state != State::Down);
    let folders: Vec<_> = running.map(|node| node.detail("data")).collect();
    if folders.contains(&Some("restored")) {
        return Some(format!("`kestrel bootstrap`, to start {group} from its restored backup"));
    }
    (!folders.is_empty() && !folders.contains(&None)).then(|| {
        format!(
            "the data of {group} (every running replica has an empty data folder: mount their \
             volumes and restart them, or for a new chain run `kestrel bootstrap`)"
        )
    })
}

/// The replicas whose data is not of the history that the others have, each with what it holds.
pub fn strays(nodes: &[NodeReport]) -> Vec<String> {
    let support = |identity: &&str| {
        let holders = nodes.iter().filter(|node| node.detail("identity") == Some(identity));
        (holders.clone().filter(|node| node.is_ready()).count(), holders.count())
    };
    let chains = nodes.iter().filter_map(|node| node.detail("identity")).max_by_key(support);
    let stray = |node: &NodeReport| {
        let held = match node.detail("data") {
            Some("restored") => "a restored backup",
            _ => node.detail("identity")?,
        };
        let chains = chains.filter(|chains| *chains != held)?;
        Some(format!("{} is refused: it holds {held}, and the others hold {chains}", node.name))
    };
    nodes.iter().filter_map(stray).collect()
}

/// Whether Harrowgate's leader says that this builder is barred.
pub fn is_barred(builder: &NodeReport, nodes: &[NodeReport]) -> bool {
    let leaders = nodes.iter().filter(|node| node.role == Role::Ledger && node.leads());
    let mut barred = leaders.filter_map(|node| node.details.get("barredBuilders")?.as_array());
    barred.any(|names| names.iter().any(|name| *name == builder.name))
}

/// What the chain cannot move without, and does not have. This is known before any wallet waits.
pub(crate) fn missing(nodes: &[NodeReport], confirmers: &[String]) -> Vec<String> {
    let of = |role| nodes.iter().filter(move |node| node.role == role);
    let mut missing = Vec::new();
    for (role, group) in [(Role::Ledger, "Harrowgate"), (Role::Log, "the log")] {
        let quorum = missing_quorum(group, &voters(of(role).collect()));
        let is_unleased =
            |node: &NodeReport| node.is_elected() && node.details.contains_key("leaseNeeds");
        let lease = of(role).any(is_unleased).then(|| format!("the lease of {group}"));
        missing.extend(
            quorum.map(|quorum| not_started(nodes, role, group).or(lease).unwrap_or(quorum)),
        );
    }
    if !missing.is_empty() {
        // The other roles wait for these two, so naming them as well would mislead.
        return missing;
    }
    let leader_has = |key| of(Role::Ledger).any(|it| it.leads() && it.details.contains_key(key));
    if leader_has("awaitsActivation") {
        let activation = "`kestrel operator activate`, since this release serves nothing below \
                          protocol version 5";
        missing.push(activation.into());
    }
    if leader_has("closedForReview") {
        let review = "the operator to review the restored cash, banks, days, tokens and freezes, and then to run \
                      `kestrel operator reopen`";
        missing.push(review.into());
    }
    if let Some(gaps) =
        of(Role::Ledger).filter(|it| it.leads()).find_map(|it| it.detail("expiryGaps"))
    {
        missing.push(format!(
            "the record of what had expired before the log was recovered ({gaps}), or else `kestrel \
             operator reopen --accept-lost-refusals`"
        ));
    }
    for role in [Role::Builder, Role::Prover] {
        if !of(role).any(NodeReport::works) {
            missing.push(format!("a {role} (none is ready)"));
        }
    }
    let (barred, free): (Vec<_>, Vec<_>) =
        of(Role::Builder).partition(|node| is_barred(node, nodes));
    if !barred.is_empty() && !free.into_iter().any(NodeReport::is_ready) {
        let names: Vec<_> = barred.iter().map(|node| node.name.as_str()).collect();
        missing.push(format!("the operator to lift the bar on {}", names.join(" or ")));
    }
    missing.extend(crate::participants::awaited(nodes, confirmers));
    missing
}

/// A group's replicas mostly have the same trouble with their lease, so its leader speaks for them.
fn lease_problem(nodes: &[NodeReport], role: Role) -> Option<String> {
    let problems = nodes.iter().filter(|node| node.role == role).filter_map(|node| {
        Some((node.is_elected(), format!("On {}, {}", node.name, node.detail("leaseProblem")?)))
    });
    problems.max().map(|(_, problem)| problem)
}

/// Leaves out the newcomers, which the topology lists and no running replica knows to have a vote.
pub fn voters(mut replicas: Vec<&NodeReport>) -> Vec<&NodeReport> {
    // A replica that has been removed may never hear of it, so a leader's list is the only one.
    let is_led = replicas.iter().any(|node| node.leads());
    let informed = replicas.iter().filter(|node| node.leads() || !is_led);
    let lists = informed.filter_map(|node| node.details.get("voters")?.as_array());
    let names = Vec::from_iter(lists.flatten());
    if !names.is_empty() {
        replicas.retain(|node| names.iter().any(|name| **name == node.name));
    }
    replicas
}

/// Says so if too few of a group's replicas are ready, with the cause if their disks are the cause.
fn missing_quorum(group: &str, replicas: &[&NodeReport]) -> Option<String> {
    let count = |is: &dyn Fn(&NodeReport) -> bool| replicas.iter().filter(|node| is(node)).count();
    let says = |key: &str, value: bool| count(&|node| node.details.get(key) == Some(&value.into()));
    let (all, ready) = (replicas.len(), count(&NodeReport::is_ready));
    let (running, minority) = (count(&|node| node.state != State::Down), all / 2);
    let (vouching, unproven) = (says("vouches", true), says("vouches", false));
    let cause = if says("lostData", true) > minority {
        format!(
            ": {} have an empty or old disk, which is too many unless they are still copying",
            says("lostData", true)
        )
    } else if vouching <= minority && (minority + 1..all).contains(&(vouching + unproven)) {
        format!(
            ": {unproven} cannot vouch for their disks after a reboot or a change of disk, so \
             every replica is needed"
        )
    } else {
        String::new()
    };
    let remedy = if cause.is_empty() { "" } else { RECOVERY_ADVICE };
    // A leader is ready only while its entries commit.
    (ready <= minority && count(&NodeReport::leads) == 0).then(|| {
        format!("a quorum of {group} ({running} of {all} running, {ready} ready){cause}{remedy}")
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Health,
        testing::{TestCluster, empty_genesis},
    };

    #[test]
    fn a_group_with_a_ready_leader_has_its_quorum_however_many_newcomers_wait() {
        for leads in [true, false] {
            let report = |number: usize| {
                let health = Health::new("log", Role::Log);
                health.set_ready(number < 2);
                health.set("leader", leads && number == 0);
                NodeReport::new("log", Role::Log, None, Some(health.status()))
            };
            let reports = [0, 1, 2, 3].map(report);
            assert_eq!(missing_quorum("the log", &reports.each_ref()).is_none(), leads);
        }
    }

    #[test]
    fn empty_disks_are_not_called_lost_without_a_word_on_copies() {
        let reports = [false, true, true].map(|is_empty| {
            let health = Health::new("log", Role::Log);
            health.set("lostData", is_empty);
            NodeReport::new("log", Role::Log, None, Some(health.status()))
        });
        let said = missing_quorum("the log", &reports.each_ref()).unwrap();
        assert!(said.contains("too many unless they are still copying"), "{said}");
    }

    #[tokio::test]
    async fn the_protocol_version_is_known_from_a_leader_too_far_away_to_answer_a_call_in_time() {
        let dir = tempfile::tempdir().unwrap();
        let cluster = TestCluster::new(dir.path(), &empty_genesis().0, &[("a", Role::Ledger)]);
        let health = Health::new("a", Role::Ledger);
        health.set_ready(true);
        health.set("leader", true);
        health.set("activeVersion", 2);
        let nodes = [NodeReport::new("a", Role::Ledger, None, Some(health.status()))];
        let net = cluster.client("operator", Role::Operator);
        assert_eq!(protocol_version(&net, &nodes).await, Some(2));
    }

    #[test]
    fn a_halted_group_is_counted_without_its_newcomers() {
        let report = |(name, runs): (&str, bool)| {
            let health = Health::new(name, Role::Log);
            health.set("voters", (name == "a").then_some(["a", "b", "c"]));
            health.set("lostData", name != "a");
            NodeReport::new(name, Role::Log, None, runs.then(|| health.status()))
        };
        let nodes = [("a", true), ("b", false), ("c", false), ("d", true), ("e", true)].map(report);
        let expected = "a quorum of the log (1 of 3 running, 0 ready)".to_owned();
        assert!(missing(&nodes, &[]).contains(&expected), "{:?}", missing(&nodes, &[]));
    }

    #[test]
    fn a_voter_that_a_recovery_has_brought_back_is_named() {
        let report = |name: &str| {
            let health = Health::new(name, Role::Log);
            health.set_ready(true);
            health.set("leader", name == "b");
            health.set("voters", ["a", "b", "c"]);
            NodeReport::new(name, Role::Log, None, Some(health.status()))
        };
        assert!(refusals(&["a", "b", "c", "d"].map(report)).is_empty());
        let said = refusals(&["b", "c", "d"].map(report));
        assert!(matches!(&said[..], [one] if one.starts_with("a has a vote")), "{said:?}");
    }

    #[test]
    fn a_bar_stalls_the_chain_only_when_no_other_builder_is_ready() {
        let missing_with = |barred: &[&str]| {
            let others = [("log-1", Role::Log), ("ledger-1", Role::Ledger), ("p", Role::Prover)];
            let builders = ["builder-1", "builder-2"].map(|name| (name, Role::Builder));
            let report = |&(name, role): &(&str, Role)| {
                let health = Health::new(name, role);
                health.set_ready(true);
                health.set("leader", true);
                health.set("barredBuilders", (role == Role::Ledger).then_some(barred));
                NodeReport::new(name, role, None, Some(health.status()))
            };
            missing(&others.iter().chain(&builders).map(report).collect::<Vec<_>>(), &[])
        };
        assert!(missing_with(&["builder-1"]).is_empty());
        let expected = "the operator to lift the bar on builder-1 or builder-2";
        assert_eq!(missing_with(&["builder-1", "builder-2"]), [expected]);
    }

    #[tokio::test]
    async fn a_stall_of_the_asker_is_not_a_silent_node() {
        // It shares the asker's only thread, so both stand still, as on a machine that stalls.
        let stall = async || {
            std::thread::sleep(2 * TIMEOUT);
            tokio::time::sleep(TIMEOUT / 10).await;
            "true"
        };
        let router = axum::Router::new()
            .route("/stalled", axum::routing::get(stall))
            .route("/silent", axum::routing::get(std::future::pending::<()>));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let base = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        assert_eq!(get(&http, &format!("{base}/stalled")).await, Some(true));
        assert_eq!(get::<bool>(&http, &format!("{base}/silent")).await, None);
    }
}
