//! Whether some nodes can be stopped now, without stopping the chain or using up its slack.

use std::collections::BTreeSet;

use kestrel_protocol::{Role, mandates::Tally};
use serde::Serialize;

use crate::participants::mandates;
use crate::survey::{NodeReport, State, shown_confirmers, unlisted_voters, voters};

/// Why some nodes should not be stopped. With neither of the first two, they can be.
#[derive(Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Obstacles {
    /// What the chain would lack however long the operator waited.
    pub would_lack: Vec<String>,
    /// What other nodes have yet to do.
    pub waiting_for: Vec<String>,
    /// What the chain would give up in order to go on.
    pub costs: Vec<String>,
}

impl Obstacles {
    /// Every node that stays must be ready, unless it is named as `gone`. Those that are ready must
    /// be enough for the chain. That holds even if those to stop do not answer, since they may run.
    /// No link between nodes that stay may be `broken`, which lists callers with their callees.
    pub fn find(
        nodes: &[NodeReport],
        stopping: &BTreeSet<String>,
        gone: &BTreeSet<String>,
        broken: &[[String; 2]],
    ) -> Self {
        let is_stopping = |node: &NodeReport| stopping.contains(&node.name);
        let goes_on = |name: &String| {
            !stopping.contains(name) && nodes.iter().any(|it| it.name == *name && it.is_ready())
        };
        let broken = Vec::from_iter(broken.iter().filter(|ends| ends.iter().all(goes_on)));
        let is_fit = |node: &NodeReport| {
            unfitness(node).is_none() && broken.iter().all(|ends| !ends.contains(&node.name))
        };
        let stays =
            |node: &NodeReport| !is_stopping(node) && (!gone.contains(&node.name) || is_fit(node));
        let mut obstacles = Self { waiting_for: unlisted(nodes), ..Self::default() };
        let mut counted = Vec::new();
        let stand_ins = StandIns::find(nodes, stays, is_stopping);
        obstacles.costs.extend(stand_ins.costs.into_iter().chain(shortage(
            nodes,
            stays,
            is_stopping,
        )));
        for Need { what, among, least } in needs(nodes, &stand_ins.excused) {
            let left = among.iter().filter(|node| stays(node)).count();
            if left < least && among.iter().any(|node| is_stopping(node)) {
                obstacles.would_lack.push(format!("{what} ({left} of {} left)", among.len()));
            }
            counted.extend(among);
        }
        let awaited = counted.into_iter().filter(|node| stays(node));
        let sentence = |node: &NodeReport| Some(format!("{} {}", node.name, unfitness(node)?));
        obstacles.waiting_for.extend(awaited.filter_map(sentence));
        let links = broken.iter().filter(|ends| ends.iter().all(|end| !gone.contains(end)));
        obstacles
            .waiting_for
            .extend(links.map(|[caller, callee]| format!("{caller} to reach {callee}")));
        let balancer = |role: &Role| awaited_balancer(nodes, *role, is_stopping);
        obstacles.waiting_for.extend(Role::SERVING_WALLETS.iter().filter_map(balancer));
        obstacles
    }

    pub fn is_empty(&self) -> bool {
        self.would_lack.is_empty() && self.waiting_for.is_empty()
    }
}

/// The chain needs at least `least` of these nodes.
struct Need<'a> {
    what: String,
    among: Vec<&'a NodeReport>,
    least: usize,
}

fn needs<'a>(nodes: &'a [NodeReport], excused: &[String]) -> Vec<Need<'a>> {
    let of = |role| nodes.iter().filter(move |node| node.role == role);
    let groups = [(Role::Ledger, "Harrowgate"), (Role::Log, "the log")].map(|(role, group)| {
        let among = voters(of(role).collect());
        Need { what: format!("a quorum of {group}"), least: among.len() / 2 + 1, among }
    });
    let roles = [
        (Role::Builder, "a builder"),
        (Role::Prover, "a prover"),
        (Role::Rpc, "an rpc node"),
        (Role::Front, "a front"),
    ];
    let roles =
        roles.map(|(role, what)| Need { what: what.into(), among: of(role).collect(), least: 1 });
    let participants = confirmers(nodes).into_iter().filter(|name| !excused.contains(name));
    let participants = participants.map(|name| Need {
        among: verifiers_of(nodes, &name).collect(),
        what: format!("a verifier of {name}"),
        least: 1,
    });
    groups.into_iter().chain(roles).chain(participants).collect()
}

/// Until Harrowgate's leader says who confirms, any participant may.
fn confirmers(nodes: &[NodeReport]) -> BTreeSet<String> {
    let listed = || nodes.iter().filter_map(|node| node.participant.clone()).collect();
    shown_confirmers(nodes).map_or_else(listed, BTreeSet::from_iter)
}

fn verifiers_of<'a>(nodes: &'a [NodeReport], name: &str) -> impl Iterator<Item = &'a NodeReport> {
    nodes.iter().filter(move |node| node.participant.as_deref() == Some(name))
}

/// The participants that the chain can do without, by their mandates.
#[derive(Default)]
struct StandIns {
    excused: Vec<String>,
    costs: Vec<String>,
}

impl StandIns {
    /// Participants that are away already are waited for only if another would join them, so that
    /// maintenance does not use up the absences that the chain can bear.
    fn find(
        nodes: &[NodeReport],
        stays: impl Fn(&NodeReport) -> bool,
        is_stopping: impl Fn(&NodeReport) -> bool,
    ) -> Self {
        let (confirmers, covers) = (confirmers(nodes), mandates(nodes).covers);
        let has =
            |name: &String, is: &dyn Fn(&NodeReport) -> bool| verifiers_of(nodes, name).any(is);
        let works_on = |name: &String| has(name, &|node| stays(node) && node.is_ready());
        let one_leaves = confirmers.iter().any(|name| has(name, &is_stopping) && !works_on(name));
        let is_counted =
            |name: &String| if one_leaves { has(name, &stays) } else { works_on(name) };
        let tally = Tally::new(confirmers.iter(), &covers, is_counted);
        if tally.check().is_err() {
            return Self::default();
        }
        let leaving = tally.absent.iter().filter(|name| has(name, &is_stopping));
        let costs = leaving.map(|name| format!("deputies will stand in for {name}")).collect();
        Self { costs, excused: tally.absent.into_iter().cloned().collect() }
    }
}

/// Says so if the provers that stay are too few for each block to find one free.
fn shortage(
    nodes: &[NodeReport],
    stays: impl Fn(&NodeReport) -> bool,
    is_stopping: impl Fn(&NodeReport) -> bool,
) -> Option<String> {
    let needed =
        nodes.iter().filter_map(|node| node.details.get("proversNeeded")?.as_u64()).max()?;
    let provers = || nodes.iter().filter(|node| node.role == Role::Prover);
    let left = provers().filter(|node| stays(node)).count() as u64;
    (provers().any(is_stopping) && (1..needed).contains(&left)).then(|| {
        format!("blocks will wait for a prover, since {needed} are needed and {left} will be left")
    })
}

/// An old list cannot say where a newer node runs, or whether it does.
fn unlisted(nodes: &[NodeReport]) -> Vec<String> {
    let mut participants = shown_confirmers(nodes).unwrap_or_default();
    participants.retain(|name| nodes.iter().all(|node| node.participant.as_ref() != Some(name)));
    let verifiers = participants.iter().map(|name| format!("a verifier of {name}"));
    let lacking = unlisted_voters(nodes).map(|name| format!("the voter {name}")).chain(verifiers);
    lacking.map(|what| format!("a cluster file that lists {what}")).collect()
}

/// A balancer may take longer to add a node than to drop one, and would then be left with none.
fn awaited_balancer(
    nodes: &[NodeReport],
    role: Role,
    is_stopping: impl Fn(&NodeReport) -> bool,
) -> Option<String> {
    let ready = nodes.iter().filter(|node| node.role == role && node.is_ready());
    let (leaving, staying): (Vec<_>, Vec<_>) = ready.partition(|node| is_stopping(node));
    let is_in = |node: &&NodeReport| node.details.get("inBalancer") == Some(&true.into());
    let is_new = |node: &&&NodeReport| node.details.get("inBalancer") == Some(&false.into());
    let new = staying.iter().find(is_new).filter(|_| !staying.iter().any(is_in))?;
    leaving.iter().any(is_in).then(|| format!("balancers to notice {}", new.name))
}

/// What a node must do before it can be counted on, in words that follow its name.
fn unfitness(node: &NodeReport) -> Option<String> {
    match node.state {
        State::Down => Some("to start".into()),
        State::NotReady if node.draining().is_some() => {
            Some("to finish draining, and start again".into())
        }
        State::NotReady => Some(match (&node.alarm, node.detail("waitingFor")) {
            (Some(alarm), _) => format!("to be rid of the alarm {}", alarm.name),
            (None, Some(what)) => format!("to be ready (it waits for {what})"),
            (None, None) => "to be ready".into(),
        }),
        State::Ready if node.details.get("vouches") == Some(&false.into()) => {
            Some("to vouch for its disk".into())
        }
        State::Ready => None,
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::mandates::{Cover, Mandates};

    use super::*;
    use crate::Health;

    /// Three of each group, and two of every other role. A name's last digit is its host.
    fn obstacles(
        stopping: &str,
        gone: &[&str],
        change: impl Fn(&str, &Health) -> bool,
    ) -> Obstacles {
        let groups = [Role::Ledger, Role::Log].map(|role| (role, 3));
        let others = [Role::Builder, Role::Prover, Role::Verifier, Role::Rpc].map(|role| (role, 2));
        let mut nodes = Vec::new();
        for (role, count) in groups.into_iter().chain(others) {
            for name in (1..=count).map(|host| format!("{role}-{host}")) {
                let health = Health::new(&name, role);
                health.set_ready(true);
                let status = change(&name, &health).then(|| health.status());
                let participant = (role == Role::Verifier).then_some("alder");
                nodes.push(NodeReport::new(&name, role, participant, status));
            }
        }
        let names = nodes.iter().map(|node| node.name.clone());
        let stopping =
            names.filter(|name| name.ends_with(|host| stopping.contains(host))).collect();
        Obstacles::find(&nodes, &stopping, &gone.iter().map(|name| name.to_string()).collect(), &[])
    }

    #[test]
    fn a_host_waits_until_every_other_node_is_back_and_vouches() {
        assert!(obstacles("1", &[], |_, _| true).is_empty());
        let found = obstacles("1", &[], |name, health| {
            health.set("vouches", name != "log-2");
            health.set_ready(!["rpc-1", "rpc-2"].contains(&name));
            name != "ledger-3"
        });
        let expected = ["ledger-3 to start", "log-2 to vouch for its disk", "rpc-2 to be ready"];
        assert_eq!(found.waiting_for, expected);
        assert!(found.would_lack.is_empty());
    }

    #[test]
    fn a_node_that_is_gone_is_neither_waited_for_nor_counted() {
        let without = |host, gone| obstacles(host, &[gone], |name, _| name != gone);
        assert!(without("3", "verifier-2").is_empty());
        assert_eq!(without("1", "verifier-2").would_lack, ["a verifier of alder (0 of 2 left)"]);
        assert_eq!(without("1", "log-3").would_lack, ["a quorum of the log (1 of 3 left)"]);
        assert!(obstacles("1", &["log-3"], |_, _| true).is_empty(), "it has come back");
    }

    #[test]
    fn the_last_rpc_node_in_a_balancer_waits_until_the_next_is_there() {
        let with = |host, is_in: bool| {
            let set = |name: &str, health: &Health| {
                health.set("inBalancer", is_in || name == "rpc-1");
                true
            };
            obstacles(host, &[], set).waiting_for
        };
        assert_eq!(with("1", false), ["balancers to notice rpc-2"]);
        assert!(with("1", true).is_empty() && with("3", false).is_empty());
    }

    #[test]
    fn a_host_that_does_not_answer_may_be_running_and_is_judged_like_any_other() {
        let silent = |hosts: &'static str| {
            move |name: &str, _: &Health| !name.ends_with(|host| hosts.contains(host))
        };
        assert!(obstacles("2", &[], silent("2")).is_empty());
        assert!(obstacles("2", &[], silent("12")).waiting_for.contains(&"log-1 to start".into()));
        assert!(!obstacles("2", &[], silent("123")).is_empty());
    }

    #[test]
    fn a_removed_replica_that_still_runs_does_not_make_its_group_seem_larger() {
        let found = obstacles("", &[], |name, health| {
            let voters =
                if name == "log-3" { &["log-1", "log-2", "log-3"][..] } else { &["log-1"] };
            health.set("voters", name.starts_with("log").then_some(voters));
            health.set("leader", name == "log-1");
            health.set_ready(name != "log-3");
            true
        });
        assert_eq!(found, Obstacles::default());
    }

    #[test]
    fn no_host_may_stop_by_a_list_that_lacks_a_voter_or_a_participant() {
        let found = obstacles("3", &[], |name, health| {
            health.set("leader", name.ends_with('1'));
            match name {
                "log-1" => health.set("voters", ["log-1", "log-2", "log-3", "log-4"]),
                "ledger-1" => health.set("confirmers", ["alder", "birch"]),
                _ => {}
            }
            true
        });
        let lacking = ["the voter log-4", "a verifier of birch"];
        assert_eq!(found.waiting_for, lacking.map(|it| format!("a cluster file that lists {it}")));
    }

    #[test]
    fn too_few_provers_are_a_cost_and_no_obstacle() {
        let needing = |provers: u64| {
            obstacles("1", &[], |_, health| {
                health.set("proversNeeded", provers);
                true
            })
        };
        assert_eq!(needing(1), Obstacles::default());
        assert!(needing(2).is_empty() && needing(2).costs[0].contains("2 are needed and 1 will"));
    }

    /// Seven participants, a to g, each have one verifier of that name. All but `a` have a mandate
    /// for any one of `b` and `c`.
    fn with_mandates(stopping: &str, down: &str, gone: &str) -> Obstacles {
        let set = |names: &str| BTreeSet::from_iter(names.chars().map(String::from));
        let cover = Cover { any: 1, deputies: set("bc") };
        let covers = set("bcdefg").into_iter().map(|name| (name, cover.clone())).collect();
        let health = Health::new("node", Role::Ledger);
        health.set_ready(true);
        health.set("leader", true);
        health.set("mandates", Mandates { covers, ..Mandates::default() });
        let mut nodes = vec![NodeReport::new("ledger", Role::Ledger, None, Some(health.status()))];
        for name in set("abcdefg") {
            let status = (!down.contains(&name)).then(|| health.status());
            nodes.push(NodeReport::new(&name, Role::Verifier, Some(&name), status));
        }
        Obstacles::find(&nodes, &set(stopping), &set(gone), &[])
    }

    #[test]
    fn a_participants_last_verifier_may_stop_only_if_those_that_stay_meet_every_mandate() {
        let found = with_mandates("bg", "", "");
        assert!(found.is_empty());
        assert_eq!(found.costs, ["b", "g"].map(|it| format!("deputies will stand in for {it}")));
        for (stopping, gone) in [("a", ""), ("bc", ""), ("efg", ""), ("b", "c"), ("e", "fg")] {
            assert!(!with_mandates(stopping, gone, gone).would_lack.is_empty(), "{stopping}");
        }
    }

    #[test]
    fn a_participant_that_is_stood_in_for_is_waited_for_only_before_another_leaves() {
        assert_eq!(with_mandates("", "g", ""), Obstacles::default());
        assert_eq!(with_mandates("", "a", "").waiting_for, ["a to start"]);
        assert_eq!(with_mandates("f", "g", "").waiting_for, ["g to start"]);
        assert!(with_mandates("f", "g", "g").is_empty());
    }

    #[test]
    fn two_hosts_would_take_every_role_with_them() {
        assert_eq!(obstacles("12", &[], |_, _| true).would_lack.len(), 6);
    }
}
